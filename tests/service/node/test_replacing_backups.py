"""A backup takes the place of an earlier one only if it holds all that the other does."""

import json
import zipfile
from pathlib import Path

import pytest

from fabricsearch import __version__
from fabricsearch.service.log.records import encode
from fabricsearch.service.node.deploy import backup
from fabricsearch.service.node.host.bundle import FORMAT
from tests.service.node.test_backups import back_up as back_up
from tests.service.node.test_backups import commit, restored
from tests.service.node.test_backups import priced as priced


def rewrite_manifest(file, change):
    with zipfile.ZipFile(file) as archive:
        manifest, store = json.loads(archive.read("backup.json")), archive.read("snapshot.db")
    with zipfile.ZipFile(file, "w") as archive:
        archive.writestr("backup.json", json.dumps(change(manifest)))
        archive.writestr("snapshot.db", store)


def as_of_0_4_0(manifest):
    return {field: manifest[field] for field in ("format", "cluster", "partitions", "jumps")}


async def test_another_cluster_s_backup_is_kept_and_so_is_a_later_format(priced, back_up, tmp_path):
    nodes, file = await priced(1), tmp_path / "latest.zip"
    assert (await back_up(nodes, out="older.zip"))[0] == 0
    await commit(nodes, puts=[(b"d/newer", encode(0))])
    assert (await back_up(nodes))[0] == 0
    good = file.read_bytes()
    with restored(tmp_path / "older.zip") as other:
        await commit(other, puts=[(b"d/other", encode(0))])
        status, err = await back_up(other)
        assert status == 2 and "a backup of cluster" in err
        other.kill()
        status, err = await back_up(other, "--from-disk", other.data("n1"))
        assert status == 2 and "a backup of cluster" in err
    assert file.read_bytes() == good

    rewrite_manifest(file, lambda manifest: manifest | {"format": 99})
    status, err = await back_up(nodes)
    assert status == 2 and "no backup that this release can read" in err


@pytest.mark.parametrize("form", [dict, as_of_0_4_0])
async def test_the_backup_of_what_an_old_disk_forgot_is_kept(priced, back_up, tmp_path, form):
    nodes, file = await priced(1), tmp_path / "latest.zip"
    assert (await back_up(nodes, out="older.zip"))[0] == 0
    nodes.snapshot("n1")
    await commit(nodes, puts=[(b"d/forgotten", encode(0))])
    assert (await back_up(nodes))[0] == 0
    revision = backup.read_manifest(file).revision
    for each in (file, tmp_path / "older.zip"):
        rewrite_manifest(each, form)
    good = file.read_bytes()
    nodes.cut_power()
    nodes.swap_disk("n1")
    nodes.start()
    await nodes.serving()
    for number in range(revision):
        await commit(nodes, puts=[(b"d/later", encode(number))])
    status, err = await back_up(nodes)
    assert status == 2 and "old disks" in err
    assert file.read_bytes() == good
    assert (await back_up(nodes, out="older.zip"))[0] == 0


async def test_an_earlier_release_s_backup_is_kept_beside_the_new_one(priced, back_up, tmp_path):
    nodes, file, olds = await priced(1), tmp_path / "latest.zip", {}
    assert (await back_up(nodes))[0] == 0
    for name in "latest.format4-1.zip", "latest.format4-2.zip":  # Gone back, and upgraded again.
        rewrite_manifest(file, lambda manifest: manifest | {"format": 4})
        olds[name] = file.read_bytes()
        await commit(nodes, puts=[(b"d/newer", encode(name))])
        status, err = await back_up(nodes)
        assert status == 0 and name in err
        assert backup.read_manifest(file).format > 4
    assert (await back_up(nodes))[0] == 0
    assert {path.name: path.read_bytes() for path in tmp_path.glob("latest.*.zip")} == olds
    assert all((tmp_path / name).stat().st_mode & 0o077 == 0 for name in olds)


async def test_a_link_is_no_copy_of_an_earlier_release_s_backup(priced, back_up, tmp_path):
    nodes, file = await priced(1), tmp_path / "latest.zip"
    assert (await back_up(nodes))[0] == 0
    rewrite_manifest(file, lambda manifest: manifest | {"format": 4})
    old = file.read_bytes()
    (tmp_path / "latest.format4-1.zip").symlink_to(file)
    (tmp_path / "latest.format4-2.zip").symlink_to(tmp_path / "unmounted/latest.zip")
    status, err = await back_up(nodes)
    assert status == 0 and "latest.format4-3.zip" in err
    assert (tmp_path / "latest.format4-3.zip").read_bytes() == old


def test_each_release_s_backups_have_a_format_of_their_own():
    """A store refuses earlier releases, so only the format can keep them off its folders."""
    for file in Path(__file__).parents[2].glob("fixtures/*/backup.zip"):
        is_own = backup.read_manifest(file).format == FORMAT
        assert is_own == (file.parent.name == __version__), file
