"""A deposed leader's last write commits after all, at a position that a client has read past."""

import pytest

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.node.supervise import deposed
from fabricsearch.service.server.reader.prefix import START, prefix_named
from fabricsearch.store.base import prefix
from tests.service.logs import CREATION, ID, readers_of, result_of, saving, streamed
from tests.service.node.test_backups import back_up as back_up
from tests.service.node.test_backups import commit, restored
from tests.service.node.test_fetching import leader_first, strand_a_write
from tests.store.etcd_cluster import patiently


async def results_in(nodes, after=START):
    async with nodes.store() as store:
        return await patiently(lambda: streamed(readers_of(store), after))


async def forked(nodes, leader, *others):
    """The leader dies with a batch in its log. Returns what a client then reads from the others."""
    await commit(nodes, puts=[*CREATION.puts, *saving([result_of(1)]).puts])
    nodes.snapshot(others[0])
    await strand_a_write(nodes, leader, saving([result_of(2)], lane=1))
    nodes.kill()
    nodes.start(*others)
    await commit(nodes, puts=saving([result_of(3)], lane=2).puts)
    return await results_in(nodes)


async def check_no_skip(nodes, shared, lost):
    for _ in range(lost["position"] - shared["position"]):  # So that it is not in the future.
        await commit(nodes, puts=[(b"later", b"")])
    kept, stranded = await results_in(nodes)
    assert kept == shared and stranded["position"] <= lost["position"]
    assert await results_in(nodes, prefix_named(shared["cursor"])) == [stranded]
    with pytest.raises(Conflict, match="again from the start"):
        await results_in(nodes, prefix_named(lost["cursor"]))
    async with nodes.store() as store:
        with pytest.raises(Conflict, match="again from the start"):
            readers, upto = readers_of(store), prefix_named(lost["cursor"])
            await patiently(lambda: readers.front(None, ID, "screen", upto))


async def test_after_a_wrong_trust_no_cursor_skips_a_result(cluster):
    nodes = await cluster()
    leader, old, absent = await leader_first(nodes)
    read = await forked(nodes, leader, old, absent)
    nodes.cut_power()
    nodes.swap_disk(old)
    nodes.start(leader, old)
    await nodes.trust(old)
    await nodes.serving(leader, old)
    await check_no_skip(nodes, *read)


async def test_after_a_restore_from_its_disk_no_cursor_skips_a_result(cluster, back_up, tmp_path):
    nodes = await cluster()
    await commit(nodes, deletes=[prefix(b"t/")])
    leader, *others = await leader_first(nodes)
    read = await forked(nodes, leader, *others)
    nodes.kill()
    (nodes.data(leader) / "etcd" / deposed.FILE).unlink(missing_ok=True)  # As if it died at once.
    status, err = await back_up(nodes, "--from-disk", nodes.data(leader))
    assert status == 0, err
    with restored(tmp_path / "latest.zip") as again:
        await check_no_skip(again, *read)
