"""What a node is told by its folder: that may be damaged, and the nodes in it may be gone."""

import contextlib
import json

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.host.bundle import NodeBundle, Plan
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.policy.eras import Numbering
from fabricsearch.store.etcd import EtcdStore
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


@pytest.mark.parametrize(("kind", "name"), [(NodeBundle, "n1"), (Plan, "")])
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
