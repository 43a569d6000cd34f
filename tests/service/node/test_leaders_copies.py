"""A node is too far behind for the leader's log, and the leader's file has a changed key."""

import shutil
import signal

import pytest

from fabricsearch.store.base import prefix
from tests.service.node.odd_node import REFUSAL
from tests.service.node.test_audit import BLAME, is_mended, own_copy
from tests.service.node.test_damage_in_outages import hide_a_record
from tests.service.node.test_fetching import PAST_THE_LOG, flush, leader_first, put, store_file
from tests.service.node.test_fetching_faults import odd as odd
from tests.service.node.test_joining import members_of
from tests.service.node.test_second_opinions import KEY, change_the_key, with_a_header
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


async def run_ahead(nodes):
    await put(nodes, PAST_THE_LOG, b"small")
    await nodes.save()
    for name in nodes.processes:
        await flush(nodes, name)


async def test_a_changed_key_does_not_spread_by_the_leader_s_copy(cluster):
    nodes = await cluster()
    sound = await with_a_header(nodes)
    *_, late = await leader_first(nodes)
    nodes.kill(late)
    await run_ahead(nodes)
    leader, other = await leader_first(nodes)
    change_the_key(nodes, leader)
    nodes.start(late)
    await nodes.serving(late)
    assert await own_copy(nodes, late, KEY) == sound
    assert BLAME not in nodes.log(other) + nodes.log(late)


async def test_no_copy_is_taken_while_the_supervisor_does_not_look(cluster):
    nodes = await cluster()
    *_, late = await leader_first(nodes)
    nodes.kill(late)
    await run_ahead(nodes)
    others = [*nodes.processes]
    nodes.pause(*others)
    nodes.start(late)
    await nodes.reaches(late, lambda report: not report.stopped)
    [member] = members_of(nodes, late)
    nodes.processes[late].send_signal(signal.SIGSTOP)
    nodes.resume(*others)
    await eventually(lambda: member.status() == "zombie")
    assert b"fill/" not in store_file(nodes, late).read_bytes()
    nodes.resume(late)
    await nodes.check()
    assert REFUSAL in nodes.log(late)


@pytest.mark.parametrize("disk", ["cramped", "cramped_later"])
async def test_a_node_with_no_room_for_a_second_store_fetches_into_its_own(cluster, odd, disk):
    nodes = await cluster()
    await nodes.save()
    *_, late = await leader_first(nodes)
    nodes.kill(late)
    await run_ahead(nodes)
    odd(disk)
    nodes.start(late)
    await nodes.check()
    assert REFUSAL in nodes.log(late) and not (await nodes.report(late)).copied


async def with_a_needed_copy(cluster, harm):
    """The header is written while the late node is away, so only the absent one has it whole."""
    nodes = await cluster()
    *_, late = await leader_first(nodes)
    nodes.kill(late)
    await put(nodes, PAST_THE_LOG, b"small")
    sound = await with_a_header(nodes)
    leader, absent = await leader_first(nodes)
    nodes.kill()
    harm(nodes, leader)
    nodes.start(leader, late)
    await nodes.serving(leader, late)
    assert (await nodes.report(late)).copied
    return nodes, sound, late, absent


async def test_a_copy_that_the_majority_needs_is_taken_and_counts_once_it_is_compared(cluster):
    nodes, sound, late, absent = await with_a_needed_copy(cluster, lambda *_: None)
    await nodes.save()
    nodes.start(absent)
    await nodes.reaches(late, lambda report: not report.copied)
    assert "given up" not in nodes.log(late)
    await flush(nodes, absent)
    nodes.kill(absent)
    change_the_key(nodes, absent)
    nodes.start(absent)
    await is_mended(nodes, absent, KEY, sound)


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("harm", [change_the_key, hide_a_record])
async def test_such_a_copy_never_outvotes_the_whole_store(cluster, harm, is_rebooted):
    nodes, sound, late, absent = await with_a_needed_copy(cluster, harm)
    if is_rebooted:
        shutil.rmtree(nodes.folder / f"{absent}.memory")
    nodes.start(absent)
    await nodes.waits(late, "takes neither")
    assert await own_copy(nodes, absent, KEY) == sound
    data = store_file(nodes, absent).read_bytes()
    assert all(key in data for key in nodes.saved)
    assert BLAME not in nodes.log(absent)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the only whole copy is out of reach")
async def test_such_a_copy_confirms_no_changed_key(cluster):
    nodes, *_ = await with_a_needed_copy(cluster, change_the_key)
    async with nodes.store() as store:
        [found] = (await patiently(lambda: store.read(prefix(KEY[:2])))).spans
    assert [entry.key for entry in found] == [KEY]
