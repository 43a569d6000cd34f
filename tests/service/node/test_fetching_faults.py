"""What the hash of a fetched file does not show, and what could keep a node fetching for ever."""

import contextlib
import shutil

import psutil
import pytest
from msgspec.structs import replace

from fabricsearch.service.node.catch_up.fetch import Fetcher
from fabricsearch.service.node.etcd_files.contents import Contents
from fabricsearch.service.node.etcd_files.etcd_log import (
    Snapshot,
    Stretch,
    newest_snapshot,
    segments,
)
from fabricsearch.service.node.etcd_files.etcd_log import store_file as file_in
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.service.node.supervise.member import COPIES_TO_REFUSE
from fabricsearch.store.base import Span, StoreFull, Transaction, Unavailable
from tests.service.node.links import relayed
from tests.service.node.nodes import Nodes
from tests.service.node.odd_node import REFUSAL
from tests.service.node.test_fetching import (
    PRICE,
    change_the_price,
    flush,
    holds_itself,
    leave_behind,
    own_status,
    put,
    slow_copy,
    store_file,
    values_at,
)
from tests.service.node.test_joining import members_of
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually, pause


@pytest.fixture
def odd(monkeypatch):
    """Give an oddity to the nodes that start from now on."""

    def choose(oddity):
        monkeypatch.setattr(Nodes, "module", "tests.service.node.odd_node")
        monkeypatch.setenv("ODDITY", oddity)

    return choose


async def refuse_a_write(nodes, remote):
    """After a deletion, which is the last entry whose place etcd 3.4 saves. Returns the alarm."""
    via, member_id = nodes.plan.nodes["n1"], (await own_status(nodes, "n1")).header.member_id
    async with nodes.store() as store:

        async def is_refused():
            try:
                await store.commit(Transaction(puts=[(b"refused", b"")]))
            except Unavailable as error:
                return isinstance(error, StoreFull)

        await patiently(lambda: store.commit(Transaction(puts=[(b"old", b"")])))
        await patiently(lambda: remote.raise_alarm(via, member_id))
        await patiently(lambda: store.commit(Transaction(deletes=[Span(b"old")])))
        await eventually(is_refused)
    return via, member_id


async def returns_without_the_write(nodes):
    nodes.start("n3")
    await nodes.check()
    assert await values_at(nodes, "n3", b"refused") == []
    await holds_itself(nodes, "n3", b"refused", [])
    assert "given up" not in nodes.log("n3")


async def test_a_node_that_fetches_after_an_alarm_does_not_apply_what_was_refused(cluster, odd):
    """etcd 3.4 saves the end of an alarm but not its place, and so applies what it had refused."""
    odd("quiet")
    nodes = await cluster()
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        via, member_id = await refuse_a_write(nodes, remote)
        await patiently(lambda: remote._alarm(via, "DEACTIVATE", member_id))
    nodes.cut_power("n3")
    await returns_without_the_write(nodes)


async def test_a_node_that_is_killed_after_an_alarm_does_not_apply_what_was_refused(cluster, odd):
    odd("quiet")
    nodes = await cluster()
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        alarm = await refuse_a_write(nodes, remote)
        await patiently(lambda: remote.clear_alarm(*alarm))
    await flush(nodes, "n3")
    nodes.kill("n3")
    await returns_without_the_write(nodes)


async def test_a_damaged_voter_does_not_make_a_node_give_up_good_data(cluster, odd):
    nodes = await cluster()
    await put(nodes, 1, PRICE)
    for name in ("n1", "n3"):
        await flush(nodes, name)
    nodes.kill("n1")
    change_the_price(nodes, "n1")
    nodes.start("n1")
    await nodes.serving()
    nodes.cut_power("n3")
    odd("asking_n1")
    nodes.start("n3")
    await nodes.check()
    assert await values_at(nodes, "n3", b"fill/0") == [PRICE]
    for name in nodes.processes:
        await holds_itself(nodes, name, b"fill/0", [PRICE])
    assert "data differs" not in nodes.log("n3")
    assert "given up" not in nodes.log("n3")


async def test_a_node_that_reaches_one_of_two_peers_asks_the_other_through_it(cluster, odd):
    nodes = await cluster()
    nodes.cut_power("n3")
    async with nodes.store() as store:
        await patiently(lambda: store.commit(Transaction(puts=[(b"missed", PRICE)])))
    odd("cut_off_from_n2")
    nodes.start("n3")
    await nodes.check()
    assert "step: Inherit" in nodes.log("n3")


async def test_the_log_comes_from_another_peer_if_the_quickest_has_a_damaged_one(cluster, odd):
    nodes = await cluster()
    await put(nodes, 1, PRICE)
    await flush(nodes, "n1")
    with segments(nodes.data("n1") / "etcd")[-1].open("r+b") as file:
        file.seek(file.read().index(PRICE))
        file.write(b"?")
    nodes.cut_power("n3")
    odd("asking_n1")
    nodes.start("n3")
    await nodes.check()
    assert "ends too soon" in nodes.log("n3")


@pytest.mark.parametrize(
    ("oddity", "is_kept"),
    [("unreadable", False), ("losing_a_sync", False), ("full_at_times", True)],
)
async def test_a_file_is_given_up_if_the_disk_may_not_hold_it(cluster, odd, oddity, is_kept):
    """After a failed sync, memory holds what the disk does not, so the hash would pass."""
    nodes = await cluster()
    nodes.cut_power("n3")
    await nodes.save()
    odd(oddity)
    with store_file(nodes, "n3").open("rb") as first:
        nodes.start("n3")
        await nodes.check()
        assert store_file(nodes, "n3").samefile(f"/proc/self/fd/{first.fileno()}") == is_kept
    assert "[Errno" in nodes.log("n3")


async def test_a_node_that_is_always_outrun_takes_the_leader_s_copy_in_the_end(cluster, odd):
    nodes = await cluster()
    nodes.cut_power("n3")
    odd("outrun")
    nodes.start("n3")
    await nodes.check()
    assert nodes.log("n3").count(REFUSAL) == COPIES_TO_REFUSE
    assert "takes_copy=True" in nodes.log("n3")


async def test_even_the_last_copy_is_given_up_once_it_crowds_the_leader_s_store(cluster, odd):
    """Here the copy would take minutes."""
    nodes = await cluster(quota_mib=64)
    await leave_behind(nodes, "n3", stored_mb=51)
    odd("out_of_tries")
    async with relayed(nodes, "n3", slow_copy):
        nodes.start("n3")
        await nodes.check()
    assert "step: Hold(damaged=False)" in nodes.log("n3")


@pytest.mark.parametrize("loses_a_peer", [False, True])
async def test_a_stalled_member_keeps_its_data_until_it_has_new(cluster, odd, loses_a_peer):
    nodes = await cluster()
    nodes.kill("n3")
    odd("impatient")
    nodes.start("n3")
    await nodes.check()
    children = psutil.Process(nodes.processes["n3"].pid).children()
    pause(next(child.pid for child in children if child.name() == "etcd"))
    await nodes.reaches("n3", lambda report: not report.serving)
    (late := nodes.folder / "n3" / "late").touch()
    await nodes.waits("n3", "the fetch takes long")
    if loses_a_peer:
        nodes.kill("n1")
        late.with_name("outage").touch()
    else:
        late.unlink()
    await nodes.check()
    since = nodes.log("n3").partition("the fetch takes long")[2]
    assert ("step: Inherit" in since) != loses_a_peer


@pytest.mark.parametrize("hung", ["node", "member"])
async def test_an_emptied_node_fetches_while_the_first_of_its_peers_hangs(cluster, hung):
    nodes = await cluster(5)
    nodes.cut_power("n5")
    shutil.rmtree(nodes.data("n5"))
    pause((nodes.processes["n1"] if hung == "node" else members_of(nodes, "n1")[0]).pid)
    await nodes.save(100)
    nodes.start("n5")
    await nodes.serving("n5")
    nodes.resume("n1")
    await nodes.check()


async def test_a_node_of_another_cluster_is_given_no_data(cluster):
    """Or it could join on a log that is not its cluster's."""
    nodes = await cluster(1)
    question = nodes.plan.nodes["n1"], "contents", None, Contents, 60
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        await patiently(lambda: remote.fetch(*question))
    other = replace(nodes.plan, cluster="another")
    async with contextlib.aclosing(Remote(other, nodes.folder)) as remote:
        with pytest.raises(Withheld):
            await remote.fetch(*question)


@pytest.mark.parametrize(("saved_place", "expected"), [(101, 101), (103, 103), (200, 103)])
async def test_the_log_begins_no_later_than_the_file_ends(tmp_path, saved_place, expected):
    """Or etcd panics. 3.4 saves its place only at a write or a snapshot, and peers' differ."""

    class Peers:
        async def fetch(self, peer, path, request, *_):
            if path == "log":
                return Stretch([], request, has_more=False)
            position, place = {"first": (103, 103), "second": (101, saved_place)}[peer]
            tables = {b"meta": [(b"consistent_index", place.to_bytes(8))]}
            return Contents({}, tables, Snapshot(LogEnd(2, position), b""))

    file_in(tmp_path).parent.mkdir(parents=True)
    with contextlib.closing(Fetcher(Peers(), tmp_path)) as fetcher:
        for peer in ("first", "second"):
            await fetcher.go_round(peer, [])
        await fetcher.fetch_log(1, 1)
    assert newest_snapshot(tmp_path).end.position == expected
