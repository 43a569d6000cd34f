"""A fetched log begins at Raft's snapshot, so it cannot show that no alarm stood there."""

import contextlib
import shutil

import pytest

from fabricsearch.service.node.etcd_files import alarms, bolt
from fabricsearch.service.node.etcd_files.tables import place_in, tables_in
from fabricsearch.service.node.peers.remote import Remote
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_fetching import flush, store_file
from tests.store.etcd_cluster import patiently


class Skipped(Exception):
    pass


async def sound_an_alarm(nodes):
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        own = await nodes.agreement()
        await patiently(lambda: remote.raise_alarm(own.via, own.member))
        await patiently(lambda: remote.clear_alarm(own.via, own.member))


async def test_nodes_that_fetch_in_an_outage_keep_the_writes_before_a_brief_alarm(cluster):
    nodes = await cluster()
    nodes.cut_power("n2")
    await nodes.save()
    folder = store_file(nodes, "n1").parent
    earlier = {*folder.glob("*.snap")}
    while {*folder.glob("*.snap")} <= earlier:
        await nodes.agreement()
    await flush(nodes, "n1")
    await nodes.save(2)
    await sound_an_alarm(nodes)
    nodes.cut_power()
    shutil.rmtree(nodes.data("n3"))
    nodes.start("n1", "n2", "n3")
    await nodes.check()


@pytest.mark.xfail(
    strict=True, raises=Skipped, reason="journal/bugs/fetched-store-skips-saved-writes.md"
)
async def test_a_store_whose_log_begins_at_its_place_keeps_the_writes_before_a_brief_alarm(
    cluster, monkeypatch
):
    make_all_odd(monkeypatch, "quiet")
    nodes = await cluster(1)
    await nodes.save()
    await flush(nodes, "n1")
    nodes.pause("n1")
    synced = store_file(nodes, "n1").read_bytes()
    nodes.resume("n1")
    await nodes.save()
    await sound_an_alarm(nodes)
    nodes.kill()
    store_file(nodes, "n1").write_bytes(synced)

    with store_file(nodes, "n1").open("rb", buffering=0) as file:
        tree, folder = bolt.tree_in(file), nodes.data("n1") / "etcd"
        place = place_in(tables_in(tree))
        assert alarms.past_cleared_alarms(place, tree, folder) == place
        monkeypatch.setattr(alarms, "_requests_up_to", lambda *_: [])
        if alarms.past_cleared_alarms(place, tree, folder) != place:
            raise Skipped
