"""A node whose member has stalled may hold the only store that can settle a dispute."""

from fabricsearch.service.node.storage.copy_gate import CopyGate
from tests.service.node.test_audit import BLAME, is_mended, own_copy
from tests.service.node.test_fetching_faults import odd as odd
from tests.service.node.test_joining import members_of
from tests.service.node.test_second_opinions import KEY, change_the_key, with_a_header
from tests.waiting import pause


async def with_n3_stalled(cluster, odd):
    nodes = await cluster()
    sound = await with_a_header(nodes)
    nodes.kill("n3")
    odd("impatient")
    nodes.start("n3")
    await nodes.check()
    [member] = members_of(nodes, "n3")
    pause(member.pid)
    return nodes, sound


async def have_n3_fetch(nodes):
    await nodes.serving("n1", "n2")
    (late := nodes.folder / "n3" / "late").touch()
    await nodes.waits("n3", "the fetch takes long")
    late.unlink()


async def test_a_stalled_member_starts_on_its_own_store_if_its_peers_differ(cluster, odd):
    nodes, sound = await with_n3_stalled(cluster, odd)
    nodes.kill("n1")
    change_the_key(nodes, "n1")
    nodes.start("n1")
    await have_n3_fetch(nodes)
    await is_mended(nodes, "n1", KEY, sound)
    assert BLAME not in nodes.log("n2") + nodes.log("n3")


async def test_a_stalled_member_s_store_gives_no_way_to_damage_and_its_copy(cluster, odd):
    nodes, sound = await with_n3_stalled(cluster, odd)
    nodes.kill("n1", "n2")
    for name in ("n1", "n2"):
        change_the_key(nodes, name)
    CopyGate(nodes.data("n2") / "etcd").mark()
    nodes.start("n1", "n2")
    await have_n3_fetch(nodes)
    await nodes.serving("n3")
    assert await own_copy(nodes, "n3", KEY) == sound
