"""A backup holds all that was acknowledged, or says what it lacks and replaces nothing."""

import asyncio
import contextlib
import fcntl
import os
import shutil
import signal
import zipfile
from random import Random

import pytest

from fabricsearch.service.log.records import encode
from fabricsearch.service.node.catch_up import donor
from fabricsearch.service.node.deploy import backup, layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.etcd_log import segments, store_file
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.store.base import Guard, Span, StoreFull, Transaction, prefix
from fabricsearch.store.etcd_gateway import Reply
from tests.cli.support import command as command
from tests.cli.support import spawn
from tests.service.node.nodes import Nodes
from tests.service.node.test_fetching import leader_first
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually, until

KEY, PRICE = b"d/quote/0", encode(b"the price is 50,000,000")


async def commit(nodes, **parts):
    async with nodes.store() as store:
        return await patiently(lambda: store.commit(Transaction(**parts)))


async def everything_in(nodes):
    async with nodes.store() as store:
        return (await patiently(lambda: store.read(Span(b"\0", b"~")))).spans[0]


@pytest.fixture
def priced(cluster):
    """Starts a cluster that holds only records with checksums."""

    async def start(count):
        nodes = await cluster(count)
        await commit(nodes, puts=[(KEY, PRICE)], deletes=[prefix(b"t/")])
        await commit(nodes, puts=[(b"d/quote/later", encode(0))])
        return nodes

    return start


@pytest.fixture
def back_up(tmp_path):
    """The command, which keeps its own event loop."""

    async def run(nodes, *options, out="latest.zip"):
        arguments = "cluster", "backup", "--data", nodes.folder, "--out", tmp_path / out, *options
        with spawn(*arguments) as process:
            _, err = await asyncio.to_thread(process.communicate)
        return process.returncode, err

    return run


@contextlib.contextmanager
def restored(file):
    nodes, settings = Nodes(file.with_suffix("")), layout.Settings(tls=False, servers=1)
    backup.restore(file, nodes.folder, free_addresses(1, 1), settings)
    try:
        nodes.found()
        yield nodes
    finally:
        nodes.kill()
        shutil.rmtree(nodes.folder)


async def held_by(file):
    with restored(file) as nodes:
        return await everything_in(nodes)


async def flip(nodes, name, marker):
    """The last bit of every such run of bytes in the node's file."""
    path = store_file(nodes.data(name) / "etcd")
    await eventually(lambda: b"d/quote/later" in path.read_bytes())
    with path.open("r+b") as file:
        data, at = file.read(), -1
        while (at := data.find(marker, at + 1)) >= 0:
            os.pwrite(file.fileno(), bytes([marker[-1] ^ 1]), at + len(marker) - 1)


@pytest.mark.parametrize("marker", [PRICE, KEY], ids=["value", "key"])
async def test_one_node_s_damage_is_left_out(priced, back_up, tmp_path, marker):
    nodes = await priced(3)
    saved = await everything_in(nodes)
    await flip(nodes, "n1", marker)
    assert (await back_up(nodes))[0] == 0
    assert await held_by(tmp_path / "latest.zip") == saved


async def test_damage_on_every_node_replaces_nothing_but_can_be_kept(priced, back_up, tmp_path):
    nodes = await priced(1)
    assert (await back_up(nodes))[0] == 0
    good = (tmp_path / "latest.zip").read_bytes()
    nodes.kill()
    path = store_file(nodes.data("n1") / "etcd")
    path.write_bytes(path.read_bytes().replace(PRICE, PRICE[:-1] + b"1"))
    for out in ("latest.zip", "other.zip"):
        status, err = await back_up(nodes, "--from-disk", nodes.data("n1"), out=out)
        assert status == 1 and "d/quote/0" in err
    assert (tmp_path / "latest.zip").read_bytes() == good
    assert len(backup.read_manifest(tmp_path / "other.zip").doubts) == 1


async def test_a_disk_s_log_is_applied_as_etcd_applies_it(priced, back_up, tmp_path):
    """The store's file is put back, so that every later write is only in the log."""
    nodes, random = await priced(1), Random(1)
    path, via = store_file(nodes.data("n1") / "etcd"), nodes.plan.nodes["n1"]
    nodes.pause("n1")
    early = path.read_bytes()
    nodes.signal(signal.SIGCONT, "n1")
    async with (
        nodes.store() as store,
        contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote,
    ):
        member = (await remote.status(via)).header.member_id
        for step in range(120):
            if step % 40 == 20:
                await remote.raise_alarm(via, member)
            if step % 40 == 30:
                await remote.clear_alarm(via, member)
            guarded, first, second = (b"d/k%d" % number for number in random.sample(range(8), 3))
            guards = [Guard(guarded, random.choice([None, encode(0), encode(1)]))] * (step % 2)
            puts = [(first, encode(random.randrange(2)))] * (random.random() < 0.7)
            deletes = [Span(second)] if puts else [Span(min(first, second), max(first, second))]
            with contextlib.suppress(StoreFull):
                await store.commit(Transaction(guards, puts, deletes))
        await remote.etcd(via, "kv/put", {"key": b"d/last", "value": encode(0)}, Reply, 30)
    saved = await everything_in(nodes)
    nodes.kill()
    path.write_bytes(early)
    status, err = await back_up(nodes, "--from-disk", nodes.data("n1"))
    assert status == 0 and "all that this node had received" in err
    assert await held_by(tmp_path / "latest.zip") == saved

    [segment] = segments(nodes.data("n1") / "etcd")
    log = segment.read_bytes()
    segment.write_bytes(log.replace(b"d/k3", b"d/k2", 1))
    status, err = await back_up(nodes, "--from-disk", nodes.data("n1"))
    assert status == 1 and "garbled" in err


async def test_a_disk_that_is_in_use_another_s_or_old_replaces_nothing(priced, back_up, tmp_path):
    nodes, other = await priced(1), Nodes.create(tmp_path / "other", 1)
    nodes.pause("n1")
    nodes.copy_disk("n1")
    nodes.signal(signal.SIGCONT, "n1")
    await commit(nodes, puts=[(b"d/newer", encode(0))])
    assert (await back_up(nodes))[0] == 0
    good = (tmp_path / "latest.zip").read_bytes()
    for cluster, disk, words in (
        (nodes, nodes.data("n1"), "in use"),
        (other, nodes.folder / "n1.copy", "holds the data of cluster"),
        (nodes, nodes.folder / "n1.copy", "reaches position"),
    ):
        status, err = await back_up(cluster, "--from-disk", disk)
        assert status == 2 and words in err
    assert (tmp_path / "latest.zip").read_bytes() == good


async def test_a_deposed_leader_s_longer_log_replaces_no_backup(priced, back_up, tmp_path):
    nodes = await priced(3)
    leader, *others = await leader_first(nodes)
    async with nodes.store(leader) as store:
        await patiently(store.read)
        nodes.kill(*others)
        writes = [Transaction(puts=[(b"d/unsaved/%d" % n, encode(n))]) for n in range(50)]
        await asyncio.gather(*map(store.commit, writes), return_exceptions=True)
    nodes.kill(leader)
    nodes.start(*others)
    await commit(nodes, puts=[(b"d/saved", encode(0))])
    assert (await back_up(nodes))[0] == 0
    status, err = await back_up(nodes, "--from-disk", nodes.data(leader))
    assert status == 2 and "in term" in err


async def test_the_nodes_are_the_cluster_s_and_not_the_folder_s(priced, back_up):
    nodes = await priced(1)
    first = nodes.plan
    added = await nodes.admin(Admin.add, nodes.spare_address())
    assert await back_up(nodes) == (0, ""), "a node that has yet to start holds nothing"
    nodes.start(added)
    await nodes.serving()

    async def both_vote():
        return len((await nodes.agreement()).roster.voters) == 2

    await eventually(both_vote)
    await flip(nodes, "n1", PRICE)
    first.save(nodes.folder)
    status, err = await back_up(nodes)
    assert status == 0, err


async def interrupted(nodes, file, monkeypatch, interrupt):
    """Back up, with a call to `interrupt` once the first values have come."""
    fetch, calls = Remote.fetch, []

    async def fetch_and_interrupt(self, address, path, *rest):
        answer = await fetch(self, address, path, *rest)
        if path == "values" and not calls:
            calls.append(address)
            interrupt(next(name for name, at in nodes.plan.nodes.items() if at == address))
        return answer

    monkeypatch.setattr(Remote, "fetch", fetch_and_interrupt)
    with file.open("wb") as out:
        made = await nodes.admin(backup.back_up, out)
    assert calls and not made.manifest.doubts


async def fill(nodes, megabytes):
    for number in range(2 * megabytes):
        await commit(nodes, puts=[(b"d/big/%d" % number, encode(bytes(500_000)))])


@pytest.mark.parametrize("fault", ["kill", "pause"])
async def test_a_node_that_is_lost_midway_is_left_out(priced, tmp_path, monkeypatch, fault):
    nodes = await priced(3)
    await fill(nodes, 5)
    saved = await everything_in(nodes)
    await interrupted(nodes, tmp_path / "b.zip", monkeypatch, getattr(nodes, fault))
    assert await held_by(tmp_path / "b.zip") == saved


async def test_a_stalled_backup_holds_nothing_open(priced, tmp_path, monkeypatch):
    nodes = await priced(1)
    await fill(nodes, 3 * donor.SMALL_BYTES // 2**20)

    async def delete_and_see_it_freed():
        await commit(nodes, deletes=[prefix(b"d/big/")])

        async def is_freed():
            await commit(nodes, puts=[(b"d/quote/later", encode(0))])
            [node] = (await nodes.admin(Admin.status)).nodes
            return node.used_bytes and node.used_bytes < donor.SMALL_BYTES

        await eventually(is_freed)

    loop = asyncio.get_running_loop()

    def stall(_):
        asyncio.run_coroutine_threadsafe(delete_and_see_it_freed(), loop).result()

    await interrupted(nodes, tmp_path / "b.zip", monkeypatch, stall)
    assert [entry.key for entry in await held_by(tmp_path / "b.zip")] == [KEY, b"d/quote/later"]


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
async def test_a_backup_that_is_ended_leaves_no_copy(priced, tmp_path, number):
    nodes = await priced(3)
    nodes.pause("n2")  # The copy from n1 then waits for this one's.
    before = set(nodes.folder.iterdir())
    with spawn("cluster", "backup", "--data", nodes.folder, "--out", tmp_path / "out/b.zip") as run:

        def has_a_copy():
            with contextlib.suppress(OSError):
                opened = map(os.readlink, os.scandir(f"/proc/{run.pid}/fd"))
                return any(path.startswith(str(nodes.folder)) for path in opened)

        until(lambda: has_a_copy() and any(tmp_path.glob("out/.*")))
        run.send_signal(number)
    assert set(nodes.folder.iterdir()) == before
    left = [path.stat().st_size for path in (tmp_path / "out").iterdir()]
    assert left == [0] * (number == signal.SIGKILL)


async def test_the_next_backup_clears_what_a_killed_one_of_any_name_left(
    priced, back_up, tmp_path, monkeypatch
):
    nodes = await priced(1)
    assert (await back_up(nodes))[0] == 0
    begun = (tmp_path / "latest.zip").read_bytes()[:500]
    left = {"monday.zip": begun, "at-work.zip": begun, "report.html": b"<html>", "latest.zip": b""}
    for name, content in left.items():
        (path := tmp_path / f".{name}.0123.partial").write_bytes(content)
        os.utime(path, (0, 0))
    (tmp_path / ".just-begun.zip.0123.partial").write_bytes(begun)
    monkeypatch.setattr("time.time", lambda: 4e9)  # Far ahead of the file system's clock.
    with (tmp_path / ".at-work.zip.0123.partial").open("rb") as held:
        fcntl.flock(held, fcntl.LOCK_EX)
        assert (await back_up(nodes))[0] == 0
    kept = sorted(path.name.split(".")[1] for path in tmp_path.glob(".*.partial"))
    assert kept == ["at-work", "just-begun", "report"]


async def test_a_restore_keeps_no_heartbeat_nor_admin_or_worker_token(priced, back_up, tmp_path):
    nodes = await priced(1)
    await commit(nodes, puts=[(b"s/n1-1", encode("a heartbeat"))])
    async with nodes.store() as store:
        for role in ("admin", "team", "worker", "monitor"):
            await Tokens(store, {}).create(Grant(role, "blue"))
    assert (await back_up(nodes))[0] == 0
    with restored(tmp_path / "latest.zip") as new:
        assert not [entry for entry in await everything_in(new) if entry.key.startswith(b"s/")]
        async with new.store() as store:
            assert [token.role for token in await Tokens(store, {}).all()] == ["team", "monitor"]


def test_a_store_that_fails_its_checksum_is_not_restored(tmp_path, command):
    write_store(tmp_path / "db", [], [], {b"meta": []})
    with zipfile.ZipFile(tmp_path / "b.zip", "w") as archive:
        archive.writestr("backup.json", '{"cluster": "old", "partitions": 1}')
        archive.writestr("snapshot.db", (tmp_path / "db").read_bytes() + bytes(32))
    outcome = command("cluster", "restore", tmp_path / "b.zip", "--data", tmp_path / "new")
    assert outcome.status == 2 and "fails its checksum" in outcome.err
    assert not (tmp_path / "new").exists()


async def test_a_backup_to_a_device_still_checks_the_store(priced, back_up):
    assert await back_up(await priced(1), out=os.devnull) == (0, "")
