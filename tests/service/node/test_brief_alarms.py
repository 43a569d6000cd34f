"""A fetched log begins at Raft's snapshot, so it cannot show that no alarm stood there."""

import contextlib
import shutil

import pytest

from fabricsearch.service.node.catch_up.log_gap import fill_gap
from fabricsearch.service.node.catch_up.recovery import Recovery
from fabricsearch.service.node.deploy.history import Spool
from fabricsearch.service.node.deploy.salvage import read_disk
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE, Disk
from fabricsearch.store.base import Unavailable
from tests.service.node.test_fetching import flush, store_file
from tests.store.etcd_cluster import patiently


async def sound_an_alarm(nodes):
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        own = await nodes.agreement()
        await patiently(lambda: remote.raise_alarm(own.via, own.member))
        await patiently(lambda: remote.clear_alarm(own.via, own.member))


async def pass_a_snapshot(nodes):
    folder = store_file(nodes, "n1").parent
    earlier = {*folder.glob("*.snap")}
    while {*folder.glob("*.snap")} <= earlier:
        await nodes.agreement()


async def test_nodes_that_fetch_in_an_outage_keep_the_writes_before_a_brief_alarm(cluster):
    nodes = await cluster()
    nodes.cut_power("n2")
    await nodes.save()
    await pass_a_snapshot(nodes)
    await flush(nodes, "n1")
    await nodes.save(2)
    await sound_an_alarm(nodes)
    nodes.cut_power()
    shutil.rmtree(nodes.data("n3"))
    nodes.start("n1", "n2", "n3")
    await nodes.check()


@pytest.mark.parametrize("moment", ["while it fetches", "once it has fetched", "with no note"])
async def test_a_store_whose_log_begins_at_its_place_keeps_the_writes_before_a_brief_alarm(
    cluster, monkeypatch, tmp_path, moment
):
    """The test takes n3's steps. A leader's copy of the store comes with no note."""
    nodes = await cluster()
    nodes.cut_power("n3")
    shutil.rmtree(nodes.data("n3"))
    monkeypatch.setenv(MARKS_VARIABLE, str(nodes.folder / "n3.memory"))
    monkeypatch.setattr("fabricsearch.service.node.catch_up.fetch._SNAPSHOTS_APART", 1)
    site, giver = Site.load(nodes.folder / "n3"), nodes.plan.nodes["n1"]

    async def save_before_an_alarm():
        await nodes.save(2)
        await sound_an_alarm(nodes)
        await patiently(lambda: remote.settle(giver))

    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        agreed = await patiently(lambda: remote.confirm(giver))
        recovery = Recovery(site, remote, disk := Disk(site, agreed.roster))
        facts = agreed.roster.find("n3"), LogEnd(agreed.term, agreed.roster.position), agreed
        await patiently(lambda: recovery.fetch(agreed, None, ()))
        await pass_a_snapshot(nodes)  # The first round began with a put.
        await patiently(lambda: recovery.fetch(agreed, None, ()))
        if moment == "while it fetches":
            await save_before_an_alarm()
        with contextlib.suppress(Unavailable):
            await recovery.inherit(*facts, (), False)
        if not disk.proven:
            await patiently(lambda: recovery.fetch(agreed, None, ()))
            await recovery.inherit(*facts, (), False)
        if moment != "while it fetches":  # As if its member were killed before syncing its store.
            await save_before_an_alarm()
            await fill_gap(remote, giver, disk)
    if moment == "with no note":
        (disk.etcd / "alarms").unlink(missing_ok=True)
    disk.examine()

    with (tmp_path / "spool").open("w+b") as file:
        salvaged = read_disk(nodes.plan, nodes.data("n3"), Spool(file))
    assert {each.key for each in salvaged.changes} >= {*nodes.saved}
    is_doubted = any("whether the store was full" in each for each in salvaged.doubts)
    assert is_doubted == (not disk.whole) == (moment == "with no note")
    nodes.start("n3")
    await nodes.check()
    assert "given up" not in nodes.log("n3")
