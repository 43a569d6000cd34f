"""A node that is short of processor time is slow, and no timeout throws its work away."""

import asyncio
import contextlib
import json
import os
import subprocess
import time
from datetime import datetime
from types import SimpleNamespace

import msgspec
import pytest

from fabricsearch.service.node.catch_up import donor, log_tail
from fabricsearch.service.node.deploy import backup, copying
from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.bolt import tree_in
from fabricsearch.service.node.etcd_files.contents import Contents
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.etcd_log import LogPlace, NewLog, store_file
from fabricsearch.service.node.etcd_files.revisions import name_of
from fabricsearch.service.node.host import children
from fabricsearch.service.node.host.listening import listening
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import SUPERVISOR
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.storage.copy_gate import CopyGate
from fabricsearch.store.base import Unavailable
from tests.service.node.nodes import Nodes
from tests.service.node.test_backups import priced as priced
from tests.service.node.test_withdrawn_keys import hinder
from tests.waiting import eventually


async def test_a_starved_peer_gives_all_of_its_log_and_is_never_silent_for_long(
    tmp_path, monkeypatch
):
    """Each record takes it a second to read."""
    entries = [(etcd_log.ENTRY, etcd_log.numbers(0, 1, at)) for at in range(1, 60)]
    NewLog(tmp_path / "etcd", 1, 1, None).add(entries)
    read, records = [], etcd_log.records
    monkeypatch.setattr(etcd_log, "records", lambda *x: (read.append(r) or r for r in records(*x)))
    clock = SimpleNamespace(monotonic=lambda: len(read))
    monkeypatch.setattr(etcd_log, "time", clock, raising=False)
    peer = donor.Donor(None, SimpleNamespace(disk=SimpleNamespace(etcd=tmp_path / "etcd")))
    given, place, has_more = [], LogPlace(20), True
    while has_more:
        began = clock.monotonic()
        more, place, has_more = await peer._log(msgspec.msgpack.encode(place))
        assert clock.monotonic() - began < log_tail.PATIENCE_S / 2
        given += more
    assert given == entries[20:]


@pytest.mark.parametrize("disk", ["sound", "garbled", "stuck"])
async def test_a_list_of_a_store_is_waited_for_while_the_peer_reads(tmp_path, monkeypatch, disk):
    plan, names = Nodes.create(tmp_path / "cluster", 1).plan, [*map(name_of, range(100))]
    store_file(tmp_path).parent.mkdir(parents=True)
    write_store(store_file(tmp_path), [(name, bytes(40_000)) for name in names], names, {})
    reads, pread, patience_s = [], os.pread, 2

    def slowly(*arguments):
        reads.append(arguments)
        is_stuck = disk == "stuck" and len(reads) == 10
        time.sleep(2 * patience_s if is_stuck else 0.04 * (len(reads) < 70 and disk != "stuck"))
        if disk == "garbled" and len(reads) == 70:
            raise ValueError("a page is garbled")
        return pread(*arguments)

    async def examine_store():
        pass

    monkeypatch.setattr(os, "pread", slowly)
    monkeypatch.setattr(donor, "STRETCH_S", 0.1, raising=False)
    log, folders = SimpleNamespace(snapshot=None), SimpleNamespace(etcd=tmp_path)
    folders.gate = CopyGate(tmp_path)
    keeper = SimpleNamespace(disk=folders, still_log=lambda: log, examine_store=examine_store)
    keeper.connections = object()
    peer = donor.Donor(SimpleNamespace(plan=plan, nearest=plan.nodes["n1"]), keeper)
    async with (
        peer._holding,
        listening(plan.nodes["n1"], [SUPERVISOR], peer.routes(), None),
        contextlib.aclosing(Remote(plan, tmp_path)) as remote,
    ):
        asking = remote.fetch(plan.nodes["n1"], "contents", None, Contents, patience_s)
        if disk == "sound":
            assert [*(await asking).sizes] == names
        else:
            with pytest.raises(Unavailable) as raised:
                await asking
            assert isinstance(raised.value, Withheld) == (disk == "garbled")
        await eventually(lambda: not peer._turn.locked())


async def test_a_slow_peer_still_has_what_it_listed_and_then_lets_it_go(tmp_path, monkeypatch):
    names, holds, contents_of = [*map(name_of, range(1, 9))], [], donor.contents_of

    @contextlib.asynccontextmanager
    async def held():
        """Each commit has compacted one more value."""
        kept, path = names[len(holds) :], tmp_path / str(len(holds))
        holds.append(path)
        write_store(path, [(name, b"value") for name in kept], kept, {})
        with path.open("rb") as file:
            yield tree_in(file)

    monkeypatch.setattr(donor, "HOLD_S", 0.05)
    monkeypatch.setattr(donor, "contents_of", lambda *x: time.sleep(2) or contents_of(*x))
    monkeypatch.setattr(etcd_log, "newest_snapshot", lambda _: None)
    folders = SimpleNamespace(etcd=tmp_path, gate=CopyGate(tmp_path))
    peer = donor.Donor(None, SimpleNamespace(disk=folders, still_log=lambda: None, connections=1))
    peer._held, letting_go = held, asyncio.create_task(peer.run())
    listed = [*(await peer._contents(b"")).sizes]
    assert [name for name, _ in await peer._values(msgspec.msgpack.encode(listed))] == names
    await eventually(lambda: peer._tree is None)
    letting_go.cancel()


@pytest.mark.parametrize("slow", ["n1", "n1 n2 n3"])
async def test_a_backup_waits_for_a_slow_node_only_if_it_needs_it(
    priced, monkeypatch, tmp_path, slow
):
    hinder(monkeypatch, "slow_to_read")
    monkeypatch.setenv("SLOW", slow)
    monkeypatch.setenv("LISTING", str(listing := tmp_path / "listing"))
    nodes, fetch, waited_for = await priced(3), Remote.fetch, []
    slow_ones = [nodes.plan.nodes[name] for name in slow.split()]

    def fetch_sooner(self, at, path, request, answer, silence_s, is_patient=True):
        if is_patient:
            waited_for.append(at)
            return fetch(self, at, path, request, answer, silence_s)
        return fetch(self, at, path, request, answer, 0.5 if at in slow_ones else silence_s, False)

    monkeypatch.setattr(Remote, "fetch", fetch_sooner)
    monkeypatch.setattr(copying, "_PAUSE_S", 0.2)
    listing.touch()
    with (tmp_path / "b.zip").open("wb") as out:
        making = asyncio.create_task(nodes.admin(backup.back_up, out))
        if slow != "n1":
            await eventually(lambda: waited_for)
            listing.unlink()
        done, _ = await asyncio.wait([making], timeout=60)
        listing.unlink(missing_ok=True)
        await making
    assert done and bool(waited_for) == (slow != "n1")


async def test_a_member_that_waits_for_a_processor_has_longer_to_catch_up(cluster, monkeypatch):
    nodes = await cluster()
    nodes.kill("n3")
    await nodes.save()
    hinder(monkeypatch, "starved")
    nodes.start("n3")
    await eventually(lambda: "step: Refetch" in nodes.log("n3"))
    lines = nodes.log("n3").splitlines()
    steps = (next(x for x in lines if f"step: {step}" in x) for step in ("Start", "Refetch"))
    started, given_up = (datetime.fromisoformat(json.loads(line)["time"]) for line in steps)
    assert (given_up - started).total_seconds() >= 3


async def test_children_that_share_a_core_are_seen_to_wait_for_it():
    core = str(min(os.sched_getaffinity(0)))
    with contextlib.ExitStack() as stack:
        for _ in range(2):
            spinning = subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"])
            stack.callback(stack.enter_context(spinning).kill)
        await eventually(lambda: children.starved_s(spinning) > 0.1, 30)
