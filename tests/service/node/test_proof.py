"""Reading a real etcd log, and what does and does not prove a disk current."""

import contextlib
import dataclasses
import errno
import json
import os
import re
import shutil
from functools import partial
from itertools import count, product
from pathlib import Path

import google_crc32c
import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.etcd_files import bolt
from fabricsearch.service.node.etcd_files.etcd_log import (
    ENTRY,
    frame,
    numbers,
    segments,
    store_file,
)
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.report import LogEnd, Roster
from fabricsearch.service.node.storage import proof
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE, Disk
from fabricsearch.store.base import Transaction
from tests.store.etcd_cluster import EtcdCluster, patiently
from tests.waiting import eventually


def holds_its_version(etcd):
    """etcd agrees on that some time after it starts, and writes it with its next batch."""
    with store_file(etcd).open("rb") as file, contextlib.suppress(LookupError, ValueError):
        read = partial(os.pread, file.fileno())
        return bolt.Tree(read, bolt.newest_meta(read)).cluster_version()


async def written(folder, values):
    """A killed member's folder, and the last position that it reported."""
    with contextlib.closing(EtcdCluster(folder, tls=False)) as cluster:
        async with cluster.store() as store:
            await patiently(lambda: store.commit(Transaction(puts=[(b"key", b"")])))
            await eventually(lambda: holds_its_version(folder / "n1/etcd"))
            for value in values:
                write = Transaction(puts=[(b"key", value)])
                await patiently(lambda write=write: store.commit(write))
        async with contextlib.aclosing(Remote(cluster.plan, folder)) as remote:
            status = await patiently(lambda: remote.status(cluster.members[0].address))
    return folder / "n1/etcd", status.raft_index


def overwrite(path, marker, content):
    with path.open("r+b") as file:
        file.seek(file.read(2**20).rindex(marker))
        file.write(content)


async def test_the_log_ends_where_etcd_says_even_just_after_a_new_file(tmp_path):
    folder, position = await written(tmp_path / "one", [bytes(1_000_000)] * 64)
    assert len(segments(folder)) == 2
    assert read_log(folder).end == LogEnd(2, position)
    shutil.rmtree(folder)
    assert read_log(folder) is None


def disk_in(folder, **changes):
    site = Site.load(folder / "one/n1", folder / "data")
    return Disk(dataclasses.replace(site, plan=replace(site.plan, **changes)), Roster(0, ()))


@pytest.fixture
async def disk(tmp_path, monkeypatch):
    """A disk whose member was started, marked and killed."""
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "memory"))
    etcd, position = await written(tmp_path / "one", [b"first value", b"last value"])
    disk = disk_in(tmp_path)
    etcd.rename(disk.etcd)
    disk.vouch()
    disk.proof.advance(LogEnd(2, position), position)
    disk.examine()
    assert disk.proven
    yield disk
    shutil.rmtree(disk.folder)


def reboot(disk, monkeypatch):
    monkeypatch.setattr(proof, "_boot", lambda: "another boot")


def lose_the_last_entry(disk, _):
    overwrite(segments(disk.etcd)[-1], b"last value", bytes(10))


def garble_an_earlier_entry(disk, _):
    overwrite(segments(disk.etcd)[-1], b"first value", b"F")


def swap_in_a_copy_of_the_log(disk, _):
    (segment,) = segments(disk.etcd)
    shutil.copy2(segment, segment.with_suffix(".copy")).replace(segment)


def restore_the_folder_in_place(disk, _):
    copy = shutil.copytree(disk.folder, disk.folder.with_name("copy"))
    shutil.copytree(copy, disk.folder, dirs_exist_ok=True)
    shutil.rmtree(copy)


@pytest.mark.parametrize(
    "harm",
    [
        reboot,
        lose_the_last_entry,
        garble_an_earlier_entry,
        swap_in_a_copy_of_the_log,
        restore_the_folder_in_place,
    ],
)
def test_any_doubt_voids_the_proof(disk, monkeypatch, harm, tmp_path):
    harm(disk, monkeypatch)
    disk = disk_in(tmp_path)
    assert disk.log
    assert not disk.proven


def test_another_clusters_data_is_left_alone(disk, tmp_path):
    with pytest.raises(InputError, match="move it away"):
        disk_in(tmp_path, cluster="restored")


def test_etcd_3_6_is_refused_straight_after_an_early_3_5(disk, tmp_path):
    def run(*version):
        (opened := disk_in(tmp_path)).open_for(version)
        opened.vouch()

    run(3, 5, 25)
    with pytest.raises(InputError, match=r"from 3\.5\.26"):
        run(3, 6, 0)
    run(3, 5, 26)
    run(3, 6, 0)


@pytest.mark.parametrize("series", [b"3.4", b"3.5", b"3.6"])
def test_on_a_disk_of_an_older_release_etcd_3_6_starts_only_if_it_ran_there(disk, series):
    store = store_file(disk.etcd)
    noted = b"clusterVersion" + series
    content, count = re.subn(rb"clusterVersion3\.\d", noted, store.read_bytes())
    assert count
    store.write_bytes(content)
    assert disk.is_of_older_release
    refusal = pytest.raises(InputError, match=f"last ran etcd {series.decode()}:")
    with contextlib.nullcontext() if series == b"3.6" else refusal:
        disk.open_for((3, 6, 0))


def test_a_record_with_any_one_bit_changed_is_not_believed(disk, tmp_path):
    disk.remember(roster := disk.log.rosters[0])
    (tmp_path / "one/n1/members.json").unlink()
    shutil.rmtree(disk.etcd)
    sound = (path := disk.folder / "member.json").read_bytes()
    site = Site.load(tmp_path / "one/n1", disk.folder)
    for at, bit in product(range(len(sound)), range(8)):
        path.write_bytes(sound[:at] + bytes([sound[at] ^ 1 << bit]) + sound[at + 1 :])
        assert Disk(site, Roster(0, ())).roster in (roster, Roster(0, ()))


def test_a_mark_that_cannot_be_kept_up_proves_nothing(disk, monkeypatch, tmp_path):
    def no_room(*_, **__):
        raise OSError(errno.ENOSPC, "memory is full")

    with monkeypatch.context() as patch:
        patch.setattr(proof, "write_private", no_room)
        patch.setattr(Path, "open", no_room)
        disk.proof.advance(disk.log.end, 0)
    assert not disk_in(tmp_path).proven


def test_a_term_is_raised_over_a_torn_record_but_never_over_a_garbled_one(disk):
    path, offset, _ = disk.log.tail
    with path.open("r+b") as file:
        file.seek(offset)
        file.write((2000).to_bytes(8, "little") + b"half of a record")
    disk.examine()
    end = disk.log.end
    disk.fence(99)
    assert (disk.log.end, disk.log.term, disk.proven) == (end, 99, True)
    garble_an_earlier_entry(disk, None)
    disk.examine()
    assert not disk.whole


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only this machine has its mark")
def test_a_rollback_with_the_memory_voids_the_proof(disk, tmp_path):
    """A write is confirmed and marked. The volume goes back, and the mark goes too."""
    (segment,), (mark,) = segments(disk.etcd), (tmp_path / "memory").iterdir()
    image = {path: path.read_bytes() for path in (segment, mark)}
    _, offset, running = disk.log.tail
    entry = numbers(0, 2, disk.log.end.position + 1)
    with segment.open("r+b") as file:
        file.seek(offset)
        file.write(frame(ENTRY, google_crc32c.extend(running, entry), entry))
    disk.proof.advance(LogEnd(2, disk.log.end.position + 1), 0)
    for path, content in image.items():
        path.write_bytes(content)
    assert not disk_in(tmp_path).proven


END = LogEnd(2, 7)


@pytest.fixture(params=["stopped", "killed", "of 0.4.0"])
def opened(request, tmp_path, monkeypatch):
    """Reads the proof of a disk whose member has run."""
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "marks"))
    opened = partial(proof.Proof, tmp_path, tmp_path / "etcd", "n1")
    (first := opened()).renew(END)
    if request.param == "stopped":
        first.seal(END)
    elif request.param == "of 0.4.0":
        (tmp_path / "stamp").write_bytes(b"")
        mark = {"boot": proof._boot(), "stamp": first.stamp(), "segment": None, "position": 7}
        (tmp_path / "marks/n1").write_text(json.dumps(mark))
    assert opened().holds_for(END)
    return opened


def test_a_longer_log_of_an_earlier_term_does_not_pass(opened):
    """Entries of term 3 have replaced a longer tail of term 2."""
    opened().advance(LogEnd(3, 480), 480)
    assert opened().holds_for(LogEnd(3, 480))
    assert not opened().holds_for(LogEnd(2, 500))


def renew_until_killed(opened, renames):
    """The stamp and the mark change only by renames."""
    rename, calls = Path.replace, count()

    def rename_unless_killed(*paths):
        if next(calls) == renames:
            raise SystemExit
        return rename(*paths)

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(SystemExit):
        patch.setattr(Path, "replace", rename_unless_killed)
        opened().renew(END)


@pytest.mark.parametrize("kills", list(product(range(4), repeat=2)), ids=str)
def test_a_kill_between_a_new_stamp_and_its_mark_leaves_the_disk_proven(opened, kills):
    for renames in kills:
        renew_until_killed(opened, renames)
        assert opened().holds_for(END)
        assert not opened().holds_for(LogEnd(2, END.position - 1))


@pytest.mark.parametrize("renames", range(3))
def test_no_stamp_from_around_a_kill_passes_once_the_member_has_started(opened, tmp_path, renames):
    stamp = tmp_path / "stamp"
    texts = [stamp.read_text()]
    renew_until_killed(opened, renames)
    texts.append(stamp.read_text())
    (started := opened()).renew(END)
    started.seal(END)
    for text in texts:
        while not opened().is_touched() or stamp.read_text() != text:  # Change times are coarse.
            stamp.write_text(text)
        assert not opened().holds_for(END)


@pytest.mark.parametrize("renames", range(3))
def test_a_proof_that_is_voided_after_such_a_kill_stays_void(opened, renames):
    renew_until_killed(opened, renames)
    opened().void()
    assert not opened().holds_for(END)
