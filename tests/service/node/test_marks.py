"""Nothing is acknowledged or shown before a majority's marks cover it, on real nodes."""

import asyncio
import contextlib
import os
import signal
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import WSServerHandshakeError

from fabricsearch.service.node.etcd_files.etcd_log import segments
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE, Disk
from fabricsearch.service.node.supervise.marker import Marker
from fabricsearch.store.base import Span, Transaction
from fabricsearch.store.etcd_links import Dialler
from fabricsearch.store.etcd_marks import covered_by
from fabricsearch.store.etcd_progress import Progress
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually

_WRITE = Transaction(puts=[(b"key", b"acknowledged")])
_IMAGE_BYTES = 2**20


def signal_supervisors(nodes, number, *names):
    """Their members run on."""
    for name in names:
        os.kill(nodes.processes[name].pid, number)


def rolled_back_passes(nodes, name, monkeypatch):
    """As on a volume that went back to just before the write: the same files, and no more log."""
    [segment] = segments(nodes.data(name) / "etcd")
    with segment.open("r+b") as file:
        if (at := file.read(_IMAGE_BYTES).find(b"acknowledged")) >= 0:
            file.seek(at)
            file.write(bytes(_IMAGE_BYTES))
    monkeypatch.setenv(MARKS_VARIABLE, str(nodes.folder / f"{name}.memory"))
    disk = Disk(Site.load(nodes.folder / name), Roster(0, ()))
    return disk.proof.holds_for(disk.log.end)


@pytest.mark.parametrize(("count", "grown"), [(1, 0), (3, 0), (1, 2)])
async def test_no_majority_passes_on_disks_from_just_before_an_acknowledged_write(
    cluster, monkeypatch, count, grown
):
    nodes = await cluster(count)
    async with nodes.store() as store:
        await patiently(store.read)
        await nodes.grow(grown)
        await patiently(store.read)
        await patiently(lambda: store.commit(_WRITE))
        nodes.kill()
    passing = [name for name in nodes.plan.nodes if rolled_back_passes(nodes, name, monkeypatch)]
    assert 2 * len(passing) < count + grown


async def test_answers_wait_for_any_majority_s_marks_and_for_no_more(cluster):
    nodes = await cluster()
    async with nodes.store() as store, nodes.store() as reader:
        for name in nodes.plan.nodes:
            signal_supervisors(nodes, signal.SIGSTOP, name)
            await patiently(lambda: store.commit(_WRITE))
            signal_supervisors(nodes, signal.SIGCONT, name)
        await patiently(reader.read)
        signal_supervisors(nodes, signal.SIGSTOP, "n1", "n2")
        write = Transaction(puts=[(b"key", b"unmarked")])
        calls = [asyncio.create_task(patiently(lambda: store.commit(write)))]
        while b"unmarked" not in segments(nodes.data("n3") / "etcd")[-1].read_bytes():
            await asyncio.sleep(0.05)

        async def shown(read):
            while (await patiently(lambda: read(Span(b"key")))).spans[0][0].value != b"unmarked":
                pass

        calls.append(asyncio.create_task(shown(reader.read)))
        done, _ = await asyncio.wait(calls, timeout=1)
        assert not done
        signal_supervisors(nodes, signal.SIGCONT, "n1")
        await asyncio.gather(*calls)


async def test_a_server_that_reaches_no_majority_has_its_marks_relayed(cluster, monkeypatch):
    nodes, connect = await cluster(), Dialler.connect
    reached = nodes.plan.nodes["n1"].url(ETCD, tls=False)

    async def connect_unless_cut(dialler, endpoint, relay, timeout_s):
        if (relay or endpoint) != reached:
            raise ConnectionRefusedError
        return await connect(dialler, endpoint, relay, timeout_s)

    async with contextlib.aclosing(Dialler(nodes.plan.marks, None)) as dialler:
        with pytest.raises(WSServerHandshakeError, match="404"):
            await dialler.connect(nodes.spare_address().url(ETCD, tls=False), reached)
    monkeypatch.setattr(Dialler, "connect", connect_unless_cut)
    await nodes.save(3)
    await nodes.check()


async def test_reads_find_the_last_write_without_going_through_the_log(cluster, monkeypatch):
    nodes, logged = await cluster(), []
    async with nodes.store("n1") as store, nodes.store("n3") as reader:
        await patiently(reader.read)
        by_the_log = reader._read_newest
        monkeypatch.setattr(reader, "_read_newest", lambda x: logged.append(x) or by_the_log(x))
        for number in range(60):
            if number == 30:
                signal_supervisors(nodes, signal.SIGSTOP, "n2")
            revision = await patiently(lambda: store.commit(_WRITE))
            [[found]] = (await patiently(lambda: reader.read(Span(b"key")))).spans
            assert found.revision >= revision
        assert len(logged) < 30

        async def misses_n2():
            await patiently(reader.read)
            return [*reader.silences()] == ["n2"]

        await eventually(misses_n2)


async def test_marks_count_by_the_voters_after_two_quick_changes(tmp_path, monkeypatch):
    """Of 1, 2 and 3, the first two are a majority. They are none once 4 has replaced 1."""
    monkeypatch.setattr("fabricsearch.service.node.supervise.marker.MARK_S", 3600)
    site, marks = Site.load(Nodes.create(tmp_path / "cluster", 3).folder / "n1"), {}
    process = Mock(poll=lambda: None)
    for member in (1, 2):
        marker = Marker(site, Mock(is_touched=bool), lambda: process)
        async with contextlib.aclosing(marker._own) as own, contextlib.aclosing(marker._dialler):
            for at, voters in enumerate([(1, 2, 3), (2, 3, 4)], 1):
                own.progress = AsyncMock(return_value=Progress(member, at, 2, at, at, 3))
                own.voters = AsyncMock(return_value=dict.fromkeys(voters, ()))
                await marker._move(process)
        marks[member] = marker._marked
    assert [mark.point.revision for mark in marks.values()] == [2, 2]
    assert covered_by(marks) is None
