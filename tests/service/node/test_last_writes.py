"""A log notes a commit only with a later entry, so its last writes may have been saved."""

import os
import shutil

import pytest
from msgspec.structs import replace

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.log_entries import MESSAGES
from fabricsearch.service.node.etcd_files.raft_log import append, read_log
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.policy.decide import Fetch, View, decide, refusal_of_trust
from fabricsearch.service.node.policy.eras import Era
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE, Disk
from fabricsearch.service.node.supervise import deposed
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_backups import commit
from tests.service.node.test_decide import held, roster
from tests.service.node.test_fetching import flush, leader_first, store_file, strand_a_write
from tests.waiting import eventually

LAST = b"the last write"


def cut_the_log(nodes, name, *, has_last, last=LAST):
    """As if its node had died just before or just after that write."""
    [path] = etcd_log.segments(nodes.data(name) / "etcd")
    records = [*etcd_log.records(content := path.read_bytes())]
    at = next(at for at, (_, data, _, _) in enumerate(records) if last in data)
    os.truncate(path, records[at - 1 + has_last][-1])
    os.truncate(path, len(content))


@pytest.mark.parametrize(
    ("death", "trusted"),
    [
        ("power", "quiet"),
        ("kill", "quiet"),
        ("kill and restart", "quiet"),
        ("power", "snapshots_before_it_records_an_era"),
        ("power", "purges_before_it_records_an_era"),
    ],
)
async def test_a_wrong_trust_that_loses_only_the_last_write_deletes_no_copy(
    cluster, monkeypatch, death, trusted
):
    make_all_odd(monkeypatch, "quiet")
    nodes, stores = await cluster(), {}
    for name in nodes.processes:
        await flush(nodes, name)
        nodes.pause(name)
        stores[name] = store_file(nodes, name).read_bytes()
        nodes.resume(name)
    await commit(nodes, puts=[(b"key", LAST)])
    for name in nodes.processes:
        await flush(nodes, name)
    nodes.cut_power()
    for name, data in stores.items():
        store_file(nodes, name).write_bytes(data)
        cut_the_log(nodes, name, has_last=name == "n3")
    if death != "power":  # It has the mark for which the acknowledgement waited.
        monkeypatch.setenv(MARKS_VARIABLE, str(nodes.folder / "n3.memory"))
        (disk := Disk(Site.load(nodes.folder / "n3"), Roster(0, ()))).proof.renew(disk.log.end)
        disk.proof.advance(disk.log.end, disk.log.end.position)
    if death == "kill and restart":
        nodes.start("n3")
        await nodes.reaches("n3", lambda each: not each.stopped)
        nodes.kill("n3")
    make_all_odd(monkeypatch, trusted)
    nodes.start("n1", "n2")
    make_all_odd(monkeypatch, "quiet")
    await nodes.trust("n1")
    await nodes.serving("n1", "n2")
    nodes.start("n3")
    report = await nodes.reaches("n3", lambda each: each.serving or "stays out" in each.awaiting)
    assert not report.serving


def append_unsaved_writes(log, count):
    """Each request begins with an id, without which etcd cannot apply it."""
    write, end = MESSAGES["Request"](put={"key": b"unsaved"}).SerializeToString(), log.end
    body = MESSAGES["Entry"](data=etcd_log.numbers(1) + write).SerializeToString()
    positions = range(end.position + 1, end.position + 1 + count)
    append(log, [(etcd_log.ENTRY, etcd_log.numbers(0, end.term, at) + body) for at in positions])


async def test_a_wrong_trust_of_a_longer_log_of_an_earlier_term_deletes_no_copy(
    cluster, monkeypatch
):
    make_all_odd(monkeypatch, "quiet")
    nodes = await cluster()
    await nodes.save()
    nodes.pause(*nodes.processes)
    nodes.cut_power("n1")
    nodes.kill()
    append_unsaved_writes(read_log(nodes.data("n1") / "etcd"), 2000)
    nodes.start("n2", "n3")
    await nodes.serving("n2", "n3")
    await commit(nodes, puts=[(b"key", LAST)])
    nodes.cut_power()
    shutil.rmtree(nodes.data("n2"))
    nodes.start("n1", "n2")
    await nodes.trust("n1")
    await nodes.serving("n1", "n2")
    nodes.start("n3")
    report = await nodes.reaches("n3", lambda each: each.serving or "stays out" in each.awaiting)
    assert not report.serving


async def test_a_leader_that_knew_its_last_write_to_be_unsaved_rejoins_after_a_trust(cluster):
    nodes = await cluster()
    leader, *others = await leader_first(nodes)
    await strand_a_write(nodes, leader)
    await eventually((nodes.data(leader) / "etcd" / deposed.FILE).exists)
    nodes.cut_power()
    nodes.start(*others)
    await nodes.trust(others[0])
    await nodes.serving(*others)
    nodes.start(leader)
    await nodes.check()


@pytest.mark.parametrize("committed", [9, 10])
def test_only_a_node_that_knows_its_writes_were_saved_advises_restoring_its_disk(committed):
    agreed = roster("abc", 99, eras=(Era(1, 9, term=2),))
    me = replace(held("a", 11), committed=committed, last_write=11)
    for view in View(me=me, agreed=agreed), View(me=me, peers=[held("b", members=agreed)]):
        reason = decide(view).reason
        assert "stays out" in reason and refusal_of_trust(view) == reason
        assert ("holds saved data" in reason) == ("Then restore" in reason) == (committed == 10)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/unsaved-write-keeps-a-node-out.md"
)
def test_a_node_with_an_unsaved_write_rejoins_after_a_correct_trust():
    me = held("a", 10, committed=9, last_write=10, saved_term=2)
    assert decide(View(me=me, agreed=roster("abc", 99, eras=(Era(1, 9, term=2),)))) == Fetch()


async def test_a_node_with_an_unsaved_write_rejoins_those_that_needed_no_trust(cluster):
    nodes = await cluster()
    await nodes.grow(1)
    await nodes.save()
    nodes.pause(*nodes.processes)
    nodes.kill()
    logs = {name: read_log(nodes.data(name) / "etcd") for name in nodes.plan.nodes}
    *others, leader = sorted(logs, key=lambda name: logs[name].end)
    append_unsaved_writes(logs[leader], 1)
    for name in leader, others[0]:
        shutil.rmtree(nodes.folder / f"{name}.memory")
    nodes.start(*others)
    await nodes.serving(*others)
    nodes.start(leader)
    report = await nodes.reaches(leader, lambda each: each.serving or "stays out" in each.awaiting)
    assert report.serving


async def test_disks_that_owe_their_proof_to_a_wrong_trust_prove_no_era(cluster, monkeypatch):
    """When n3 takes its step, it is the only one of three that is held, and the word has lapsed."""
    make_all_odd(monkeypatch, "late_to_vouch")
    nodes = await cluster()
    await nodes.grow(1)
    nodes.cut_power()
    (late := nodes.folder / "n3/late").touch()
    nodes.start("n1", "n2", "n3")
    await nodes.trust("n1")
    for name in "n1", "n2":
        await nodes.reaches(name, lambda each: each.paused)
    nodes.kill("n1")
    nodes.start("n1")
    late.unlink()
    await nodes.serving("n1", "n2", "n3")
    assert [era.proved for era in (await nodes.agreement()).roster.eras] == [False]
