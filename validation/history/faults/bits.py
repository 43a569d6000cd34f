"""One changed bit anywhere in the first node's files. The other copies stay whole."""

import asyncio
import contextlib
import re

PAGE_BYTES = 4096
NAMES = (
    rb"consistent_index",
    rb"finishedCompactRev",
    rb"scheduledCompactRev",
    rb"clusterVersion",
    rb'"peerURLs"',
    rb"~key/",
    rb"authRevision",
    rb"tokens/[0-9a-f]{16}",
    rb"[ncpoh]/[0-9a-f]{12}",
    rb"\x03[oh]/\d",
    rb"d/[0-9a-f]{12}/",
)


def _places(dice, node):
    """A file, what is hit, and offsets in it. Old pages have copies too, and all are changed."""
    kind = dice.choice(["name", "name", "name", "page", "log", "snapshot", "record"])
    paths = {
        "log": sorted(node.data.glob("etcd/member/wal/*.wal")),
        "snapshot": sorted(node.store_file.parent.glob("*.snap")),
        "record": [node.data / "member.json"],
    }.get(kind)
    path = paths[-1] if paths else node.store_file
    data = path.read_bytes().rstrip(b"\0")
    if paths:
        return (
            path,
            kind,
            [len(data) - 1 - dice.randrange(min(len(data), dice.choice([999, 10**9])))],
        )
    if kind == "page":
        pages = range(0, len(data), PAGE_BYTES)
        shift = dice.randrange(48)
        return (
            path,
            f"page+{shift}",
            [at + shift for at in dice.sample(pages, len(pages) // 30 + 1)],
        )
    name = dice.choice(NAMES)
    if not (found := list(re.finditer(name, data))):
        return path, "nothing", []
    one = dice.choice(found)[0]
    shift = dice.randrange(-20 * (b"/" in one), len(one) + 17)
    return path, f"{one}{shift:+}", [each.start() + shift for each in found if each[0] == one][:200]


def _changer(striker, facts):
    def change(node):
        with contextlib.suppress(FileNotFoundError):  # It is fetching.
            path, facts["what"], offsets = _places(striker.dice, node)
            facts["mask"] = 1 << striker.dice.randrange(8)
            with path.open("r+b", buffering=0) as file:
                for offset in offsets:
                    file.seek(offset)
                    if byte := file.read(1):
                        file.seek(offset)
                        file.write(bytes([byte[0] ^ facts["mask"]]))

    return change


async def bit_under_a_node(striker):
    """Another node then reboots, and may fetch from it."""
    first, *rest = striker.cluster.nodes
    _changer(striker, facts := {})(first)
    await asyncio.sleep(striker.dice.uniform(0, 2))
    return facts | await striker.down([striker.dice.choice(rest)], reboot=True)


async def bit_at_a_restart(striker):
    facts, reboot = {}, striker.dice.random() < 0.5
    hit = await striker.down(striker.cluster.nodes[:1], reboot, _changer(striker, facts))
    return facts | hit | {"reboot": reboot}


async def bit_in_an_outage(striker):
    """The others go first, so it may have the newest log."""
    facts, (first, *rest) = {}, striker.cluster.nodes
    await striker.kill(rest, reboot=True)
    await striker.down([first], True, _changer(striker, facts))
    return facts | await striker.start(rest)


FAULTS = (bit_under_a_node, bit_at_a_restart, bit_in_an_outage)
