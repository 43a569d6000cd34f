"""What a node takes from one peer alone never outvotes another node's store."""

import asyncio
import contextlib
import re
import shutil
from itertools import product
from types import SimpleNamespace

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.catch_up.later_writes import LaterWrites
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files.bolt import tree_in
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.etcd_log import segments
from fabricsearch.service.node.etcd_files.raft_log import RaftLog
from fabricsearch.service.node.etcd_files.tables import ROLES
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.service.node.scrub.audit import WATCH_S
from fabricsearch.service.node.storage import copy_gate
from fabricsearch.service.node.storage.copy_gate import CopyGate
from fabricsearch.store.base import Transaction, Unavailable
from tests.service.node.bare_node import SNAPSHOT_COUNT
from tests.service.node.test_audit import BLAME, own_copy
from tests.service.node.test_damage_in_outages import change_a_bit
from tests.service.node.test_fetching import PRICE, flush, leader_first, store_file, strand_a_write
from tests.service.node.test_fetching_faults import odd as odd
from tests.service.node.test_last_writes import cut_the_log
from tests.service.node.test_second_opinions import KEY, VALUE, change_the_key, with_a_header
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually

COMPARED = "has been compared with the other nodes' stores"


async def with_a_key_whole_in_one_log(cluster):
    nodes = await cluster()
    leader, witness, emptied = await leader_first(nodes)
    await flush(nodes, witness)
    nodes.pause(witness)
    earlier = store_file(nodes, witness).read_bytes()
    nodes.resume(witness)
    sound = await with_a_header(nodes)
    await strand_a_write(nodes, leader)
    nodes.cut_power()
    store_file(nodes, witness).write_bytes(earlier)
    store_file(nodes, emptied).unlink()
    change_the_key(nodes, leader)
    return nodes, leader, witness, emptied, sound


async def trust_all(nodes, name):
    """With every node in sight no era begins, so this only lets an emptied one copy a store."""

    async def covers_all():
        with contextlib.suppress(InputError):
            return len(await nodes.admin(Admin.trust, name)) == len(nodes.processes)

    await nodes.reaches(name, lambda report: len(report.sees) == len(nodes.processes) - 1)
    await eventually(covers_all)


@pytest.mark.parametrize("last", ["leader", "witness", "emptied"])
async def test_entries_that_the_witness_has_only_in_its_log(cluster, odd, last):
    """Two serve before the last takes a step. The emptied node copies the damage unless it is last.

    It ends with one store against one, and with the emptied node left out. Only the operator's
    word lets that node go first, here and in the tests that follow.
    """
    odd("quiet_and_late")
    nodes, leader, witness, emptied, sound = await with_a_key_whole_in_one_log(cluster)
    late = {"leader": leader, "witness": witness, "emptied": emptied}[last]
    (sign := nodes.folder / late / "late").touch()
    (unhurried := nodes.folder / emptied / "late_to_compare").touch()
    if late == leader:  # A witness that took the leader's log first could be the one to be copied.
        (held := nodes.folder / witness / "late").touch()
    nodes.start()
    if late != emptied:
        await trust_all(nodes, leader)
    if late == leader:
        await eventually(lambda: "step: Fetch" in nodes.log(emptied))
        held.unlink()
    await nodes.serving(*({*nodes.processes} - {late}))
    sign.unlink()
    await nodes.serving(leader, witness)
    unhurried.unlink()
    await nodes.waits(emptied, "takes neither")
    await eventually(lambda: "none has a majority" in nodes.log(leader) + nodes.log(witness))
    third = nodes.log(emptied)
    assert ("step: Inherit" in third) == ("given up" in third) == (late != emptied)
    assert "given up" not in nodes.log(leader) + nodes.log(witness)
    assert BLAME not in nodes.log(witness)
    assert await own_copy(nodes, witness, KEY) == sound


@pytest.mark.parametrize(
    ("lack", "is_last"),
    [*product(["room", "log"], [False, True]), ("room_beside_purged_logs", True)],
)
async def test_a_late_witness_that_cannot_keep_its_store_keeps_the_key(cluster, odd, lack, is_last):
    odd("quiet_and_late")
    nodes, leader, witness, emptied, sound = await with_a_key_whole_in_one_log(cluster)
    if is_last:
        cut_the_log(nodes, witness, has_last=True, last=VALUE)
    (sign := nodes.folder / witness / "late").touch()
    odd(f"late_and_short_of_{lack}")
    nodes.start()
    await trust_all(nodes, leader)
    await nodes.serving(leader, emptied)
    if lack == "log":
        await nodes.save(4 * SNAPSHOT_COUNT)
    sign.unlink()
    await nodes.serving(witness)
    assert await own_copy(nodes, witness, KEY) == sound


@pytest.mark.parametrize("lack", ["room", "log", "room_beside_purged_logs"])
async def test_an_emptied_node_waits_for_the_witness(cluster, odd, lack):
    odd("quiet_and_late")
    nodes, leader, witness, emptied, sound = await with_a_key_whole_in_one_log(cluster)
    cut_the_log(nodes, witness, has_last=True, last=VALUE)
    (sign := nodes.folder / witness / "late").touch()
    odd(f"late_and_short_of_{lack}")
    nodes.start(witness)
    odd("late_and_short_of_log")
    nodes.start(leader, emptied)
    report = await nodes.reaches(emptied, lambda x: x.serving or "two stores" in x.awaiting)
    assert not report.serving
    sign.unlink()
    await nodes.serving(witness)
    assert await own_copy(nodes, witness, KEY) == sound


class LostKeyError(Exception):
    pass


_UNNOTED = pytest.mark.xfail(
    strict=True, raises=LostKeyError, reason="journal/bugs/late-witness-fetches-the-damage.md"
)


@pytest.mark.parametrize("has_snapshot", [False, pytest.param(True, marks=_UNNOTED)])
async def test_a_late_witness_keeps_its_last_write_beside_a_later_copy(cluster, odd, has_snapshot):
    odd("quiet_and_late")
    nodes, leader, witness, emptied, sound = await with_a_key_whole_in_one_log(cluster)
    cut_the_log(nodes, witness, has_last=True, last=VALUE)
    (sign := nodes.folder / witness / "late").touch()
    odd("late_and_short_of_room_beside_purged_logs")
    nodes.start(witness)
    odd("late_and_short_of_log" if has_snapshot else "quiet_and_late")
    nodes.start(leader, emptied)
    await trust_all(nodes, leader)
    await nodes.serving(leader, emptied)
    if has_snapshot:
        await nodes.save(4 * SNAPSHOT_COUNT)
    nodes.cut_power(leader, emptied)
    store_file(nodes, emptied).unlink()
    nodes.start(leader, emptied)
    await trust_all(nodes, leader)
    await nodes.serving(leader, emptied)
    sign.unlink()
    await nodes.serving(witness)
    if await own_copy(nodes, witness, KEY) != sound:
        raise LostKeyError


@pytest.mark.parametrize(
    ("origin", "committed"),
    [((3, 11), 11), ((3, 12), 12), ((3, 40), 12), ((2, 12), 10), ((4, 12), 10), ((4, 40), 10)],
)
async def test_a_copy_s_origin_shows_only_the_writes_that_its_log_had(tmp_path, origin, committed):
    async def purged(*_):
        raise Withheld("its log is purged")

    write_store(store := tmp_path / "db", [], [], {b"meta": []})
    own = RaftLog(1, 1, LogEnd(3, 12), 3, 10, None, {2: 1, 3: 11}, (), None, last_write=12)
    later = LaterWrites(SimpleNamespace(fetch=purged), store, tmp_path, own)
    later._apply = lambda _, position: position
    assert await later.apply(None, None, [LogEnd(*origin)]) == committed


@pytest.mark.parametrize(
    ("committed", "ends"), [(10, [(2, 10)]), (11, [(2, 10), (3, 11)]), (7, [(2, 7)])]
)
def test_a_mark_notes_only_commits_and_a_changed_one_notes_none(
    tmp_path, monkeypatch, committed, ends
):
    own = RaftLog(1, 1, LogEnd(3, 12), 3, committed, None, {2: 1, 3: 11}, (), None)
    monkeypatch.setattr(copy_gate, "read_log", lambda _: own)
    (gate := CopyGate(tmp_path)).note_origins()
    assert not gate.marked()
    gate.mark()
    assert gate.origins() == []
    gate.note_origins()
    assert gate.origins() == [(0, 0), *ends]
    sound = (tmp_path / "copied").read_bytes()
    for at, bit in product(range(len(sound)), range(8)):
        (tmp_path / "copied").write_bytes(
            sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :]
        )
        assert gate.marked() and gate.origins() == []


async def test_a_copy_does_not_vouch_for_a_write_that_a_later_leader_has_replaced(cluster, odd):
    """Two copy the old leader's log, but the one who had replaced its last write is elected."""
    odd("quiet")
    nodes = await cluster(5)
    old, witness, new, *emptied = await leader_first(nodes)
    async with nodes.store(old) as store:
        await patiently(store.read)
        nodes.kill(new, *emptied)
        with pytest.raises(Unavailable):
            await store.commit(Transaction(puts=[(b"never", PRICE)]))
    nodes.cut_power(old, witness)
    assert PRICE in segments(nodes.data(witness) / "etcd")[-1].read_bytes()
    nodes.start(new, *emptied)
    async with nodes.store() as store:
        await patiently(lambda: store.commit(Transaction(puts=[(b"saved", PRICE)])))
    sound = await own_copy(nodes, new, b"saved")
    nodes.kill(new)
    nodes.cut_power()
    for name in emptied:
        shutil.rmtree(nodes.data(name))
        (nodes.folder / name / "members.json").unlink()
    odd("late_to_start")
    nodes.start(old, *emptied)
    await nodes.trust(old)
    for name in emptied:
        await nodes.waits(name, "it is late")
    nodes.kill()
    odd("quiet")
    nodes.start(new, *emptied)
    await nodes.serving(new, *emptied)
    odd("late_and_short_of_room_beside_purged_logs")
    nodes.start(witness)
    await nodes.serving(witness)
    assert await own_copy(nodes, witness, b"never") == []
    assert await own_copy(nodes, witness, b"saved") == sound


async def test_a_late_witness_of_an_earlier_era_keeps_the_key(cluster, odd):
    odd("quiet")
    nodes, leader, witness, emptied, sound = await with_a_key_whole_in_one_log(cluster)
    nodes.start(leader, emptied)
    await nodes.trust(leader)
    await nodes.serving(leader, emptied)
    nodes.start(witness)
    await nodes.serving(witness)
    assert await own_copy(nodes, witness, KEY) == sound


async def test_three_copies_of_one_store_never_outvote_the_fifth_node(cluster):
    """n2, n3 and n4 are as they would be, had they fetched from n1 alone."""
    nodes, copies = await cluster(5), ("n2", "n3", "n4")
    sound = await with_a_header(nodes)
    nodes.kill()
    for name in ("n1", *copies):
        change_the_key(nodes, name)
    for name in copies:
        CopyGate(nodes.data(name) / "etcd").mark()
    nodes.start("n1", *copies)
    await nodes.serving("n1", *copies)
    for name in copies:
        await eventually(lambda name=name: re.search(f"{COMPARED}|more nodes", nodes.log(name)))
    await asyncio.sleep(3 * WATCH_S)  # The others may not have answered at its first try.
    nodes.start("n5")
    await eventually(lambda: re.search(f"{BLAME}|none has a majority", nodes.log("n5")))
    assert BLAME not in nodes.log("n5")
    assert await own_copy(nodes, "n5", KEY) == sound


async def test_a_store_that_is_fetched_under_trust(cluster):
    nodes = await cluster()
    leader, absent, emptied = await leader_first(nodes)
    nodes.kill(emptied)
    await nodes.save()
    nodes.cut_power()
    store_file(nodes, emptied).unlink()
    nodes.start(leader, emptied)
    await nodes.trust(leader)
    await nodes.serving(leader, emptied)
    assert (await nodes.report(emptied)).copied
    nodes.start(absent)
    await nodes.reaches(emptied, lambda report: not report.copied)


def roles_of(nodes, name):
    with store_file(nodes, name).open("rb") as file:
        return dict(tree_in(file).pairs(ROLES))


async def test_a_role_that_one_peer_has_lost_comes_from_the_other(cluster, odd):
    nodes = await cluster()
    await nodes.add_roles()
    await flush(nodes, "n1")
    nodes.cut_power("n3")
    nodes.kill("n1")
    roles = roles_of(nodes, "n1")
    change_a_bit(nodes, "n1", lambda tree: (tree.tables[ROLES].offset + 26, 2))
    assert len(roles_of(nodes, "n1")) == 1
    nodes.start("n1")
    await nodes.serving("n1", "n2")
    odd("asking_n1")
    nodes.start("n3")
    await nodes.serving("n3")
    assert roles_of(nodes, "n3") == roles
