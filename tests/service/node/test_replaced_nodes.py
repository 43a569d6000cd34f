"""Nodes that vote though the operator's plan lacks them: replaced ones, and those added since."""

import asyncio
import shutil

from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.host.bundle import WorkerBundle
from tests.service.node.test_members import names
from tests.waiting import eventually


def published(nodes):
    """The servers that workers are given, which clients are given too."""
    servers = WorkerBundle.load(nodes.folder / layout.WORKER_FOLDER).servers
    assert ",".join(servers) in (nodes.folder / layout.CLIENT_FILE).read_text()
    return [*servers]


async def status_of(folder, holds):
    async def found():
        status = await asyncio.to_thread(Admin(folder).status)
        return holds(status) and status

    return await eventually(found)


async def test_replaced_nodes_carry_the_cluster_while_the_only_planned_voter_is_lost(cluster):
    nodes = await cluster()
    await nodes.save()
    first = published(nodes)
    await nodes.admin(Admin.replace, "n1", nodes.spare_address())
    assert first[0] not in published(nodes)
    await nodes.admin(Admin.replace, "n2", nodes.spare_address())
    assert published(nodes)[3:] == first[:2]
    nodes.kill("n3")
    status = await status_of(nodes.folder, lambda status: status.available)
    assert {node.name for node in status.nodes} == {"n1", "n2", "n3", "n4", "n5"}
    await nodes.admin(Admin.agreement)
    nodes.start("n5", "n4")
    for name in ("n1", "n2"):
        assert "was removed" in await nodes.ends(name)
    await nodes.check()
    assert await names(nodes) == ["n3", "n4", "n5"]
    status = await status_of(nodes.folder, lambda status: status.available)
    assert [node.name for node in status.nodes] == ["n3", "n4", "n5"]


async def test_a_node_that_the_folder_lacks_is_shown_and_trusted_in_an_outage(cluster, tmp_path):
    nodes = await cluster(1)
    safe = nodes.safe_copy(tmp_path / "safe")
    await nodes.grow(2)
    await nodes.save()
    await nodes.reaches("n1", lambda report: len(report.roster.voters) == 3)
    nodes.cut_power("n2", "n3")
    nodes.start("n2")
    await nodes.waits("n2", "cluster trust n2")
    status = await status_of(safe, lambda status: len(status.nodes) == 3)
    assert not status.available
    shutil.copy(safe / "plan.json", nodes.folder)
    await nodes.trust("n2")
    await status_of(safe, lambda status: status.available)


async def test_an_old_copy_keeps_a_node_whose_successor_it_knows_nothing_of(cluster, tmp_path):
    nodes = await cluster()
    safe = nodes.safe_copy(tmp_path / "safe")
    await nodes.admin(Admin.replace, "n2", nodes.spare_address())
    shutil.copy(safe / "plan.json", nodes.folder)
    added = await nodes.admin(Admin.add, nodes.spare_address())
    assert [*nodes.plan.nodes] == ["n1", "n2", "n3", added]
