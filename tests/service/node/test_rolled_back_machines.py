"""A machine that goes back with its memory can hide saved writes. Their last copy is kept."""

import asyncio
import io
import random
import zipfile

import pytest

from fabricsearch.service.node.deploy import backup
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files import fingerprints
from fabricsearch.service.node.etcd_files.etcd_log import (
    ENTRY,
    SNAPSHOT,
    STATE,
    NewLog,
    field,
    numbers,
    segments,
)
from fabricsearch.service.node.etcd_files.fingerprints import Fingerprints, shared_by
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.store.base import Transaction
from tests.service.node.test_fetching import leader_first
from tests.service.node.test_fetching_faults import odd as odd
from tests.store.etcd_cluster import patiently


@pytest.mark.parametrize("holder_returns", ["restarted", "rebooted", "in an outage"])
async def test_the_last_holder_keeps_what_a_machine_s_rollback_has_lost(
    cluster, odd, holder_returns
):
    odd("quiet" if holder_returns == "restarted" else "none")
    nodes = await cluster()
    holder, rolled, lagging = await leader_first(nodes)
    nodes.kill(lagging)
    await nodes.save()
    nodes.pause(rolled)
    files = [*(nodes.data(rolled) / "etcd/member").rglob("*")]
    files += (nodes.folder / f"{rolled}.memory").iterdir()
    image = {path: path.read_bytes() for path in files if path.is_file()}
    nodes.resume(rolled)
    await nodes.save()
    if holder_returns != "restarted":
        nodes.cut_power(holder)
    nodes.kill()
    for path in (nodes.data(rolled) / "etcd/member").rglob("*.snap"):
        path.unlink()
    for path, content in image.items():
        path.write_bytes(content)
    nodes.start(rolled, lagging)
    await nodes.serving(rolled, lagging)
    async with nodes.store(rolled, lagging) as store:
        for number in range(100):
            write = Transaction(puts=[(b"later/%d" % number, b"1")])
            await patiently(lambda write=write: store.commit(write))
    if holder_returns == "in an outage":
        nodes.cut_power()
        nodes.start()
    else:
        nodes.start(holder)
    report = await nodes.reaches(holder, lambda x: x.serving or "stays out" in x.awaiting)
    assert "holds saved data" in report.awaiting and "--from-disk" in report.awaiting
    await nodes.serving(rolled, lagging)
    await asyncio.sleep(3)
    assert (await nodes.report(holder)).held
    nodes.kill(holder)
    nodes.copy_disk(holder)  # Its member may hold the original for a moment yet.
    copy, saved = nodes.folder / f"{holder}.copy", io.BytesIO()
    await asyncio.to_thread(backup.salvage, Admin(nodes.folder), copy, saved)
    with zipfile.ZipFile(saved) as archive:
        content = b"".join(map(archive.read, archive.namelist()))
    assert all(key in content for key in nodes.saved)


class Log:
    """A member's log, and its fingerprints."""

    def __init__(self, folder):
        folder.mkdir()
        self.etcd, self.prints = folder / "etcd", Fingerprints(folder / "prints", folder / "etcd")
        self._new = NewLog(self.etcd, 1, 1, None)
        self._new.add([(SNAPSHOT, numbers(0, 0)), (STATE, numbers(2, 0, 0))])

    def add(self, first, bodies, committed, term=2):
        entries = (numbers(0, term, at) + field(4, x) for at, x in enumerate(bodies, first))
        self._new.add([*((ENTRY, each) for each in entries), (STATE, numbers(term, 0, committed))])

    def take_copy(self, position, term):
        self._new.add([(SNAPSHOT, numbers(position, term)), (STATE, numbers(term, 0, position))])

    def beside(self, other, last):
        return shared_by(1, self.prints.read(1, last), other.prints.read(1, last))


@pytest.fixture
def logs(tmp_path, monkeypatch):
    monkeypatch.setattr(fingerprints, "BLOCK_ENTRIES", 4)
    return Log(tmp_path / "one"), Log(tmp_path / "other")


def test_a_fork_within_one_term_shows(logs):
    for log, last in zip(logs, (b"saved", b"other"), strict=True):
        log.add(1, [b"same", last, b"same"], committed=3)
        assert log.prints.catch_up(read_log(log.etcd)) == 3
    assert logs[0].beside(logs[1], 9) == {1: True, 2: False, 3: True}


@pytest.mark.parametrize("seed", range(20))
def test_entries_that_a_later_leader_or_its_copy_replaced_are_no_fork(logs, seed):
    (sound, log), choices, held = logs, random.Random(seed), None
    history, committed, copied = [], 0, set()
    for term in range(2, 40, 2):
        log.add(committed + 1, [b"stray"] * choices.randrange(6), committed, term)
        new = [choices.randbytes(4) for _ in range(choices.randrange(1, 6))]
        first, committed = committed + 1, len(history := history + new)
        sound.add(first, new, committed, term + 1)
        if choices.random() < 0.2:
            log.take_copy(committed, term + 1)
            copied |= {*range(first, committed + 1)}
        else:
            log.add(first, new, committed, term + 1)
        if choices.random() < 0.5:
            held = read_log(log.etcd) if not copied and choices.random() < 0.5 else held
            assert log.prints.catch_up(held) == committed
    assert sound.prints.catch_up(None) == log.prints.catch_up(held) == committed
    assert log.beside(sound, 999) == dict.fromkeys({*range(1, committed + 1)} - copied, True)


def test_a_changed_bit_makes_a_fingerprint_unknown_and_never_different(logs):
    logs[0].add(1, [b"entry"], committed=1)
    logs[0].prints.catch_up(None)
    slot = logs[0].prints.read(1, 1)
    assert shared_by(1, slot, slot) == {1: True}
    for bit in range(8 * len(slot)):
        assert not shared_by(1, slot, (int.from_bytes(slot) ^ 1 << bit).to_bytes(len(slot)))


def test_the_oldest_fingerprints_outlive_the_log_for_as_long_as_a_voter_is_away(logs, monkeypatch):
    monkeypatch.setattr(fingerprints, "MOST_BLOCKS", 5)
    for log in logs:
        log.add(1, [b"entry"] * 39, committed=39)
        log.prints.catch_up(None)
    segments(log.etcd)[0].write_bytes(b"")
    log.prints.prune(is_a_voter_away=True)
    assert [*log.beside(logs[0], 39)] == [*range(1, 8), *range(28, 40)]
    log.prints.prune(is_a_voter_away=False)
    assert [*log.beside(logs[0], 39)] == [*range(28, 40)]
