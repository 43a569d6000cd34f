"""Compacting and defragmenting, in the ways that etcd's older releases survive."""

import contextlib
import operator
import os
import re
import shutil
from functools import partial

import aiohttp
import pytest

from fabricsearch.service.log import layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.host import etcd_command
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.service.node.supervise.compaction import Compactor
from fabricsearch.service.node.supervise.log_thinner import LogThinner
from fabricsearch.service.node.supervise.upkeep import is_wasteful
from fabricsearch.store.base import Span, StoreFull, Transaction, Unavailable, prefix
from fabricsearch.store.etcd_gateway import Header, Reply, Status
from fabricsearch.store.etcd_member import Outlived
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_fetching import own_status
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually

GIB = 2**30


@pytest.fixture(autouse=True)
def counting_rounds(monkeypatch):
    make_all_odd(monkeypatch, "counting_rounds")


@pytest.mark.parametrize(
    ("file_gib", "used_gib", "free_gib", "expected"),
    [
        (3, 0.1, 20, False),
        (7, 1, 20, False),
        (7.5, 1, 20, True),
        (7.5, 7.4, 20, False),
        (3, 0.1, 1.5, True),
        (3, 2.9, 3.5, False),
    ],
)
def test_only_free_pages_that_are_in_the_way_are_waste(file_gib, used_gib, free_gib, expected):
    status = Status(Header(), db_size=int(file_gib * GIB), db_size_in_use=int(used_gib * GIB))
    assert is_wasteful(status, 8 * GIB, int(free_gib * GIB)) == expected


def tries(nodes):
    return [nodes.log(name).count("defragmenting this") for name in nodes.plan.nodes]


def rounds(nodes):
    return [(nodes.folder / name / "rounds").stat().st_size for name in nodes.plan.nodes]


async def tries_at_rest(nodes):
    """How often each node has defragmented, if none did in the last three rounds."""
    await nodes.serving()
    before, due = tries(nodes), [count + 3 for count in rounds(nodes)]
    await eventually(lambda: all(map(operator.ge, rounds(nodes), due)))
    reports = [await nodes.report(name) for name in nodes.plan.nodes]
    busy = any(not each or each.defragmenting or each.wants_defragmenting for each in reports)
    return not busy and tries(nodes) == before and before


async def fill(nodes, store):
    """Until defragmenting no longer makes room. While it does, a node may miss its turn."""

    async def is_refused():
        try:
            await store.commit(Transaction(puts=[(b"big/" + os.urandom(8), bytes(60_000))]))
        except Unavailable as error:
            return isinstance(error, StoreFull)

    async def stays_full():
        await eventually(is_refused)
        have_all_tried = all(await eventually(lambda: tries_at_rest(nodes)))
        alarms = (await own_status(nodes, "n1")).out_of_space
        return have_all_tried and alarms and await is_refused()

    await eventually(stays_full)


async def is_compacted(nodes, revision):
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:

        async def ask():
            request = {"key": b"any", "revision": revision}
            with contextlib.suppress(Outlived):
                return not await remote.etcd(nodes.plan.nodes["n1"], "kv/range", request, Reply, 9)
            return True

        return await patiently(ask)


async def test_a_full_store_is_freed_without_compacting_at_a_deletion_or_defragmenting_live(
    cluster,
):
    nodes = await cluster(1, quota_mib=8)
    async with nodes.store() as store:
        await eventually(lambda: has_spares(store))
        await fill(nodes, store)
        deleted = await patiently(lambda: store.commit(Transaction(deletes=[prefix(b"big/")])))
        await eventually(lambda: is_compacted(nodes, deleted - 1))
        newest = (await patiently(store.read)).revision
    assert not await is_compacted(nodes, newest - 1)
    await nodes.save()
    await nodes.check()
    [node] = (await nodes.admin(Admin.status)).nodes
    assert node.file_bytes < 2**20
    url = nodes.plan.nodes["n1"].url(ETCD, False) + "/metrics"
    async with aiohttp.ClientSession() as session, session.get(url) as reply:
        [live] = re.findall(r"backend_defrag_duration_seconds_count (\d+)", await reply.text())
    assert live == "0"


async def test_spare_keys_outlast_all_that_can_be_deleted_from_a_full_store(cluster):
    nodes, warning = await cluster(1, quota_mib=8), "freed only by a further one"
    campaigns = [layout.named(layout.HEADERS, number) for number in range(100)]
    tokens = [layout.token(str(number)) for number in range(40)]
    async with nodes.store() as store, contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as ask:
        via = nodes.plan.nodes["n1"]
        for keys in (campaigns, tokens):
            await patiently(partial(store.commit, Transaction(puts=[(key, b"1") for key in keys])))
        await patiently(lambda: tended(Compactor(ask, via), ask, via))
        await fill(nodes, store)
        compactor = Compactor(ask, via)
        for span in (*map(Span, campaigns + tokens), prefix(b"big/")):
            deleted = await patiently(partial(store.commit, Transaction(deletes=[span])))
            await patiently(lambda: tended(compactor, ask, via))
        await eventually(lambda: is_compacted(nodes, deleted - 1))
    assert warning not in nodes.log("n1")


async def tended(compactor, remote, via):
    """As the node itself would within a second."""
    await compactor.tend(await remote.status(via))


def test_a_tool_that_makes_no_progress_is_ended(monkeypatch):
    monkeypatch.setattr(etcd_command, "STALL_S", 0.05)
    with pytest.raises(OSError, match="no progress"):
        etcd_command.run_tool([shutil.which("sleep"), "600"])


async def has_spares(store):
    return (await patiently(lambda: store.read(prefix(b"~spare/")))).spans[0]


async def test_a_store_that_stays_full_is_defragmented_once_for_each_deletion(cluster):
    nodes = await cluster(quota_mib=8)
    async with nodes.store() as store:
        await fill(nodes, store)
        first = await eventually(lambda: tries_at_rest(nodes))
        await patiently(lambda: store.commit(Transaction(deletes=[Span(b"t/00000")])))
    await eventually(lambda: all(map(operator.gt, tries(nodes), first)))
    assert await eventually(lambda: tries_at_rest(nodes)) == [count + 1 for count in first]


async def test_an_idle_store_loses_its_history_but_for_the_newest_revision(cluster):
    nodes = await cluster(1)
    async with nodes.store() as store:
        await eventually(lambda: has_spares(store))
        deleted = await patiently(lambda: store.commit(Transaction(deletes=[prefix(b"t/")])))
    await eventually(lambda: is_compacted(nodes, deleted - 2))
    assert not await is_compacted(nodes, deleted - 1)


@pytest.mark.parametrize(("commit_bytes", "needs_more"), [(20_000, False), (10**6, True)])
def test_the_entries_that_etcd_keeps_are_bounded_in_bytes(commit_bytes, needs_more):
    thinner, sizes, written = LogThinner(None, None, None), [], 0
    for _ in range(100):
        sizes += [commit_bytes] * (40 * 10**6 // commit_bytes)
        written += 40 * 10**6
        sizes += [0] * thinner.excess(written // (64 * 10**6), len(sizes))
        assert sum(sizes[-15_000:]) < 750 * 10**6
    assert (0 in sizes) == needs_more


async def test_empty_entries_follow_large_ones_and_change_no_revision(cluster, tmp_path):
    nodes = await cluster(1)
    (folder := tmp_path / "member/wal").mkdir(parents=True)
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        thinner = LogThinner(remote, via := nodes.plan.nodes["n1"], tmp_path)
        before = await remote.status(via)
        for number in (0, 5):
            (folder / f"{number:016x}-{0:016x}.wal").touch()
            thinner.tend(before)
        await thinner._adding
        after = await remote.status(via)
    assert after.raft_index - before.raft_index > 2400
    assert after.header.revision - before.header.revision < 1000
