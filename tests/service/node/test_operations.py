"""Changing a real cluster's nodes, backing it up, and filling it."""

import asyncio
import os
import shutil

import pytest

from fabricsearch.service.node.deploy import backup, layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.host.etcd_command import limit_bytes
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.store.base import StoreFull, Transaction, Unavailable, prefix
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


async def test_three_nodes_become_five_and_then_survive_losing_two(cluster):
    nodes = await cluster(tls=True)
    nodes.start(*[await nodes.admin(Admin.add, nodes.spare_address()) for _ in range(2)])
    await nodes.check()
    nodes.kill("n1", "n2")
    await nodes.save()
    await nodes.check()


async def test_the_status_says_why_a_node_whose_member_is_silent_waits(cluster, monkeypatch):
    async def silent(*_):
        raise Unavailable("no answer")

    nodes = await cluster(1)
    monkeypatch.setattr(Remote, "status", silent)
    [node] = (await nodes.admin(Admin.status)).nodes
    assert node.state == "waiting" and node.awaiting


async def test_a_replaced_node_cannot_come_back(cluster):
    nodes = await cluster()
    nodes.kill("n2")
    with pytest.raises(Unavailable):
        await asyncio.to_thread(Admin(nodes.folder).remove, "n1")
    assert await nodes.admin(Admin.replace, "n2", nodes.spare_address()) == "n4"
    nodes.start("n4", "n2")
    removed = nodes.processes.pop("n2")
    await eventually(lambda: removed.poll() is not None)
    assert "was removed from the cluster" in nodes.log("n2")
    assert "ExceptionGroup" not in nodes.log("n2")
    await nodes.serving()
    nodes.kill("n1")
    await nodes.save()
    await nodes.check()


@pytest.mark.parametrize("source", ["running", "disk"])
async def test_a_restore_is_a_new_cluster_with_the_same_revisions(cluster, tmp_path, source):
    old = await cluster(1, tls=True, partitions=5)
    with (tmp_path / "backup").open("wb") as file:
        if source == "running":
            await old.admin(backup.back_up, file)
        else:
            old.processes["n1"].terminate()
            old.processes["n1"].wait()
            backup.salvage(Admin(old.folder), old.data("n1"), file)
    new = Nodes(tmp_path / "new")
    settings = layout.Settings(servers=1)
    backup.restore(tmp_path / "backup", new.folder, free_addresses(3, 1), settings)
    assert (new.plan.partitions, old.plan.partitions) == (5, 5)
    assert new.plan.cluster != old.plan.cluster
    new.saved = old.saved
    try:
        new.found()
        await new.check()
        await new.save(1)
        new.kill("n1")
        shutil.rmtree(new.data("n1"))
        new.start("n1")
        await new.check()
    finally:
        new.kill()
        shutil.rmtree(new.folder)


async def test_a_full_store_takes_writes_again_once_something_is_deleted(cluster):
    nodes = await cluster(quota_mib=8)
    async with nodes.store() as store:

        async def is_full():
            try:
                await store.commit(Transaction(puts=[(b"big/" + os.urandom(8), bytes(500_000))]))
            except Unavailable as error:
                return isinstance(error, StoreFull)

        await eventually(is_full)
        usage = await patiently(store.usage)
        assert usage.used_bytes > 0.8 * usage.quota_bytes
        await nodes.check()
        await patiently(lambda: store.commit(Transaction(deletes=[prefix(b"big/")])))
    await nodes.save()
    await nodes.check()
    status = await nodes.admin(Admin.status)
    assert all((node.file_bytes or 0) < 0.9 * limit_bytes(nodes.plan) for node in status.nodes)

    async def have_shrunk():
        sizes = [node.file_bytes for node in (await nodes.admin(Admin.status)).nodes]
        return all(size and size < 0.9 * status.quota_bytes for size in sizes)

    await eventually(have_shrunk)
