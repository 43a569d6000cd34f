"""Reading a real etcd log, and what does and does not prove a disk current."""

import contextlib
import dataclasses
import shutil

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node import proof
from fabricsearch.service.node.disk import MARKS_VARIABLE, Disk
from fabricsearch.service.node.etcd_log import LogEnd, segments
from fabricsearch.service.node.raft_log import read_log
from fabricsearch.service.node.remote import Remote
from fabricsearch.service.node.report import Roster
from fabricsearch.service.node.site import Site
from fabricsearch.store.base import Transaction
from tests.store.etcd_cluster import EtcdCluster, patiently


async def written(folder, values):
    """A killed member's folder, and the last position that it reported."""
    with contextlib.closing(EtcdCluster(folder, tls=False)) as cluster:
        async with cluster.store() as store:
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
    disk.proof.advance(position, position)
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
