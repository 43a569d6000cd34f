"""What a node is told by its folder: that may be damaged, and the nodes in it may be gone."""

import asyncio
import contextlib
import io
import json

import google_crc32c
import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import backup
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.host.bundle import FORMAT, ClusterPlan, DataFormat, NodeBundle
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.policy.eras import Era, Numbering
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE, Disk
from fabricsearch.store.etcd import EtcdStore
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


@pytest.mark.parametrize(("kind", "name"), [(NodeBundle, "n1"), (ClusterPlan, "")])
def test_no_changed_bit_gives_other_settings(tmp_path, kind, name):
    folder = Nodes.create(tmp_path / "cluster", 1).folder / name
    sound, data = kind.load(folder), (folder / kind.FILE).read_bytes()
    for bit in range(8 * len(data)):
        changed = bytearray(data)
        changed[bit // 8] ^= 1 << bit % 8
        (folder / kind.FILE).write_bytes(changed)
        with contextlib.suppress(InputError):
            assert kind.load(folder) == sound


async def test_an_older_release_s_folder_gets_a_checksum_and_today_s_format(cluster):
    nodes = await cluster(1)
    path = nodes.folder / "n1/node.json"
    sealed = json.loads(path.read_text())
    nodes.kill()
    path.write_text(
        json.dumps({key: sealed[key] for key in sealed.keys() - {"checksum", "format"}})
    )
    nodes.start()
    await nodes.serving()
    assert json.loads(path.read_text()) == sealed


async def test_the_operator_s_folder_gets_today_s_format_once_this_release_serves(cluster):
    nodes = await cluster(1)
    nodes.kill()
    replace(nodes.plan, format=1).save(nodes.folder)
    await nodes.admin(Admin.status)
    assert nodes.plan.format == 1
    nodes.start()

    async def is_seen_to_serve():
        return (await nodes.admin(Admin.status)).available

    await eventually(is_seen_to_serve)
    assert nodes.plan.format == FORMAT


async def test_a_later_release_s_data_is_neither_served_nor_backed_up(cluster):
    nodes = await cluster(1)
    nodes.kill()
    DataFormat(format=FORMAT + 1).save(data := nodes.data("n1"))
    nodes.start()
    assert "a later release" in await nodes.ends("n1")
    with pytest.raises(InputError, match="a later release"):
        backup.salvage(Admin(nodes.folder), data, io.BytesIO())


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/old-release-reads-a-newer-disk.md",
)
async def test_a_release_that_reads_no_format_cannot_back_up_this_one_s_disk(cluster, monkeypatch):
    """0.6.0 makes the same checks of a disk, but for that one."""
    nodes = await cluster(1)
    nodes.kill()
    nodes.copy_disk("n1")  # Its member may hold the original for a moment yet.
    monkeypatch.setattr(DataFormat, "check", lambda _: None)
    with pytest.raises(InputError):
        await asyncio.to_thread(
            backup.salvage, Admin(nodes.folder), nodes.folder / "n1.copy", io.BytesIO()
        )


def test_no_changed_bit_passes_for_a_later_release_s_mark(tmp_path):
    DataFormat.upgrade(tmp_path)
    data = (path := tmp_path / DataFormat.FILE).read_bytes()
    for bit in range(8 * len(data)):
        changed = bytearray(data)
        changed[bit // 8] ^= 1 << bit % 8
        path.write_bytes(changed)
        assert DataFormat.check(tmp_path) in (None, FORMAT)


@pytest.mark.parametrize("name", ["client.env", "cluster.json", "founded.json", "unformed.json"])
def test_a_new_cluster_replaces_no_file(tmp_path, name):
    (tmp_path / name).write_text("the only copy")
    with pytest.raises(InputError, match="is in the way"):
        Nodes.create(tmp_path, 1)
    assert (tmp_path / name).read_text() == "the only copy"


def test_the_eras_that_an_older_release_remembered_are_kept(tmp_path, monkeypatch):
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "marks"))
    site = Site.load(Nodes.create(tmp_path / "cluster", 1).folder / "n1")
    roster = {"position": 9, "members": [], "retired": [], "eras": [[1, 5]]}
    fields = {"format": 1, "cluster": site.plan.cluster, "name": "n1", "peer_url": None}
    fields |= {"roster": roster, "etcd_version": [3, 4, 23], "checksum": None}
    fields["checksum"] = google_crc32c.value(json.dumps(fields, separators=(",", ":")).encode())
    (site.folder / "members.json").write_text(json.dumps(fields))
    assert Disk(site, Roster(0, ())).roster.eras == (Era(1, 5),)


async def test_a_server_finds_the_nodes_that_came_after_it_started(cluster):
    nodes = await cluster(1)
    site = Site.load(nodes.folder / "n1")
    [config] = site.server_configs([], Numbering(0, (), b""))
    async with contextlib.aclosing(Closing(config.etcd)) as store:
        await nodes.grow(2)

        async def knows_both():
            await patiently(store.read)
            return sum(bool(each.endpoint) for each in await store._witnesses.others(0)) == 3

        await eventually(knows_both)
        nodes.kill("n1")
        await patiently(store.read)


class Closing(EtcdStore):
    aclose = EtcdStore.close
