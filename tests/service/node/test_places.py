"""A bit changes in the number that says how far a stopped store has applied its log."""

import contextlib
import os

import pytest

from fabricsearch.service.node.etcd_files import bolt, etcd_log
from fabricsearch.service.node.etcd_files.log_entries import entries_after
from fabricsearch.service.node.etcd_files.place import mend_place
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Member
from fabricsearch.store.base import Guard, Span, StoreFull, Transaction, prefix
from tests.service.node.test_audit import BLAME
from tests.service.node.test_fetching import flush, leader_first, put, store_file, strand_a_write
from tests.service.node.test_fetching_faults import odd as odd
from tests.store.etcd_cluster import patiently


@contextlib.contextmanager
def opened(nodes, name):
    """Its place, and a way to change that."""
    with store_file(nodes, name).open("r+b", buffering=0) as file:
        tree = bolt.tree_in(file)
        entries = {each.key: each for node in tree.nodes(b"meta") for each in node.entries}
        entry = entries[b"consistent_index"]

        def move(place):
            os.pwrite(file.fileno(), place.to_bytes(8), entry.offset)
            return tree

        yield int.from_bytes(tree.value(entry)), move


async def all_of(nodes, name):
    async with nodes.store(name) as store:
        return (await patiently(lambda: store.read(prefix(b"t/")))).spans


async def leave_unapplied(nodes, name):
    """Stop all, with some writes in that node's log that its store's file has yet to get."""
    await flush(nodes, name)
    nodes.pause(name)
    earlier = store_file(nodes, name).read_bytes()
    nodes.resume(name)
    await nodes.save(10)
    saved = await all_of(nodes, name)
    if len(nodes.processes) > 1:
        await strand_a_write(nodes, name)
    nodes.cut_power()
    store_file(nodes, name).write_bytes(earlier)
    return saved


@pytest.mark.parametrize(
    "last",
    [
        Transaction(puts=[(b"a", b"1"), (b"b", b"")]),
        Transaction(deletes=[prefix(b"t/0001"), Span(b"t/00002")]),
        Transaction([Guard(b"t/00001", b"t/00001")], [(b"a", b"")], [Span(b"t/00001")]),
    ],
    ids=["puts", "deletions", "both"],
)
async def test_the_log_shows_the_place_wherever_it_has_moved(cluster, odd, last):
    odd("quiet")
    nodes = await cluster(1)
    async with nodes.store() as store:
        await patiently(lambda: store.commit(last))
    await leave_unapplied(nodes, "n1")
    with opened(nodes, "n1") as (place, move):
        held = read_log(folder := nodes.data("n1") / "etcd")
        found = {mend_place(move(at), folder, held) for at in range(1, held.end.position + 1)}
    entries = entries_after(folder, place)
    unapplied = next(each.index for each in entries if b"t/00020" in each.data)
    assert min(found) == place and max(found) < unapplied


async def add_a_member(nodes, store, remote):
    assert not await store.commit(Transaction([Guard(b"a", b"other")], [(b"a", b"2")]))
    await remote.add_learner(
        nodes.plan.nodes["n1"], Member.of("n2", "0", nodes.spare_address(), False)
    )


async def clear_an_alarm(nodes, store, remote):
    via = nodes.plan.nodes["n1"]
    member = (await remote.status(via)).header.member_id
    await remote.raise_alarm(via, member)
    await store.commit(Transaction(deletes=[Span(b"a")]))
    with pytest.raises(StoreFull):
        await store.commit(Transaction(puts=[(b"refused", b"")]))
    await remote._alarm(via, "DEACTIVATE", member)


@pytest.mark.parametrize("change", [add_a_member, clear_an_alarm])
async def test_a_sound_place_is_not_set_back_past_what_cannot_be_applied_twice(
    cluster, odd, change
):
    """From 3.5 on, etcd notes its place at every entry, and so past a write that did nothing."""
    odd("quiet")
    nodes = await cluster(1)
    async with (
        nodes.store() as store,
        contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote,
    ):
        await patiently(lambda: store.commit(Transaction(puts=[(b"a", b"1")])))
        await change(nodes, store, remote)
    await flush(nodes, "n1")
    nodes.kill()
    with opened(nodes, "n1") as (_, move):
        held = read_log(folder := nodes.data("n1") / "etcd")
        assert mend_place(move(held.end.position), folder, held) == held.end.position


@pytest.mark.parametrize("by", [-8, 8])
async def test_a_lone_node_applies_each_entry_once(cluster, odd, by):
    odd("quiet")
    nodes = await cluster(1)
    saved = await leave_unapplied(nodes, "n1")
    with opened(nodes, "n1") as (place, move):
        move(place + by)
    nodes.start()
    assert await all_of(nodes, "n1") == saved


@pytest.mark.parametrize("by", [-8, 8])
async def test_a_node_that_lags_does_not_copy_it(cluster, odd, by):
    odd("quiet")
    nodes = await cluster()
    _, lagging, _ = await leader_first(nodes)
    nodes.cut_power(lagging)
    await put(nodes, 10_100, b"small")
    await nodes.save()
    leader, _ = await leader_first(nodes)
    assert etcd_log.newest_snapshot(nodes.data(leader) / "etcd")
    saved = await leave_unapplied(nodes, leader)
    with opened(nodes, leader) as (place, move):
        move(place + by)
    nodes.start()
    await nodes.serving()
    for name in nodes.processes:
        assert await all_of(nodes, name) == saved
        assert BLAME not in nodes.log(name)
