"""One node's copy of the cluster's own records changes: its eras, retired nodes and roles."""

import asyncio
import contextlib
import errno
import random
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files import bolt
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.service.node.storage import disk as disks
from fabricsearch.service.node.supervise.standing import Standing
from fabricsearch.store.base import Transaction, Unavailable, prefix
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_fetching import flush, own_status
from tests.store.damage import flip_a_bit
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


def remote_of(nodes):
    return contextlib.aclosing(Remote(nodes.plan, nodes.folder))


async def shift_era(nodes, name):
    async with nodes.store() as store:
        [[era]] = (await patiently(lambda: store.read(prefix(b"~era/")))).spans
    await flush(nodes, name)
    path = store_file(nodes.data(name) / "etcd")
    assert flip_a_bit(path, era.key, era.value, "revision", random.Random(1))


async def rewrite(nodes, name, old, new):
    await flush(nodes, name)
    with store_file(nodes.data(name) / "etcd").open("r+b", buffering=0) as file:
        data, at = file.read(), -1
        assert old.encode() in data
        while (at := data.find(old.encode(), at + 1)) >= 0:
            file.seek(at)
            file.write(new.encode())


async def test_a_node_whose_era_has_shifted_gives_its_servers_no_numbering(cluster, monkeypatch):
    make_all_odd(monkeypatch, "telling_its_numbering")
    nodes = await cluster()
    nodes.cut_power("n2", "n3")
    nodes.start("n2")
    await nodes.waits("n2", "cluster trust n2")
    await nodes.trust("n2")
    await nodes.serving("n1", "n2")
    nodes.start("n3")
    await nodes.serving()

    def numberings():
        return {*(nodes.folder / "n3/numberings").read_text().splitlines()}

    before = numberings()
    await shift_era(nodes, "n3")
    await nodes.reaches("n3", lambda report: numberings() != before or not report.serving)
    assert numberings() == before
    await nodes.serving("n1", "n2")
    (nodes.folder / "n3/late").touch()
    await eventually(lambda: "step: Refetch(everything=True)" in nodes.log("n3"))
    await nodes.check()
    assert numberings() == before


async def test_a_lone_node_finds_by_itself_that_its_era_has_shifted(cluster):
    nodes = await cluster(1)
    nodes.cut_power()
    nodes.start()
    await nodes.serving()
    await shift_era(nodes, "n1")
    async with remote_of(nodes) as remote:
        with pytest.raises(Unavailable):
            await remote.confirm(nodes.plan.nodes["n1"])
    await nodes.reaches("n1", lambda report: "is damaged" in report.awaiting)


async def test_a_changed_name_on_one_node_retires_and_replaces_nobody(cluster):
    nodes = await cluster()
    name, via = nodes.plan.cluster, nodes.plan.nodes["n1"]
    await nodes.admin(Admin.replace, "n2", nodes.spare_address())
    async with remote_of(nodes) as remote:
        ledger = Ledger(remote, name, via)
        await patiently(lambda: ledger.retire("n7"))
        await rewrite(nodes, "n1", f"~succeeded/{name}/n2", f"~succeeded/{name}/n3")
        assert await patiently(ledger.successions) == [("n2", "n4")]
        own = await patiently(lambda: remote.confirm(via))
        assert (await patiently(lambda: remote.second(own))).roster.retired == ("n7",)
        for retired in [("n3",), ()]:
            with pytest.raises(Unavailable):
                await remote.second(own._replace(roster=replace(own.roster, retired=retired)))


async def test_a_node_forgets_a_retirement_that_the_cluster_does_not_have(cluster):
    nodes = await cluster(1)
    site, own = Site.load(nodes.folder / "n1"), await nodes.agreement()
    disk = Mock(roster=replace(own.roster, retired=("n3",)))
    async with remote_of(nodes) as remote:
        await patiently(lambda: Standing(site, remote, disk, Mock()).follow(own, ()))
    disk.remember.assert_called_once_with(own.roster)


async def test_each_era_of_a_full_store_is_recorded_where_it_began(cluster, monkeypatch):
    make_all_odd(monkeypatch, "with_a_long_log")
    nodes = await cluster(1, quota_mib=8)
    await nodes.fill()
    reached = []
    for _ in range(2):
        reached.append((await own_status(nodes, "n1")).raft_applied_index)
        nodes.cut_power()
        nodes.start()
        await nodes.check()
    async with nodes.store() as store:
        await patiently(lambda: store.commit(Transaction(deletes=[prefix(b"big/")])))

    async def recorded():
        agreement = await nodes.agreement()
        return agreement.jumps and agreement

    first, second = (agreement := await eventually(recorded)).roster.eras
    assert reached[0] <= first.kept < reached[1] <= second.kept
    assert len(agreement.jumps) == 1


async def test_a_read_that_fails_for_a_while_does_not_condemn_a_store(cluster, monkeypatch):
    nodes = await cluster(1)
    nodes.processes["n1"].terminate()
    await nodes.ends("n1")
    monkeypatch.setenv(disks.MARKS_VARIABLE, str(nodes.folder / "n1.memory"))
    monkeypatch.setattr(disks, "REREAD_S", 0)
    disk = await asyncio.to_thread(disks.Disk, Site.load(nodes.folder / "n1"), Roster(0, ()))
    with monkeypatch.context() as failing:
        failing.setattr(bolt, "tree_in", Mock(side_effect=OSError(errno.EIO, "I/O error")))
        disk.examine(thoroughly=True)
    assert not (disk.whole or disk.proven or (disk.etcd / "damaged").exists())
    disk.watch()
    assert disk.proven
    nodes.start()
    await nodes.check()
