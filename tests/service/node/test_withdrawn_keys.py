"""A removed node's key opens none of the ports that take a certificate."""

import asyncio
import shutil

import httpx
import pytest

from fabricsearch.service.deploy import certificates
from fabricsearch.service.deploy.admin import Admin
from fabricsearch.service.node.peers.remote import OWN_RELEASE
from fabricsearch.service.node.policy.address import ETCD, PEER, SUPERVISOR
from tests.service.node.test_fetching_faults import odd as odd
from tests.waiting import eventually


async def opened_by(nodes, folder, name):
    """The ports of that node which answer the holder of the folder."""
    plan, opened = nodes.plan, []
    paths = {ETCD: "version", PEER: "members", SUPERVISOR: f"{plan.cluster}/report"}
    context = plan.tls_files(folder).client_context()
    async with httpx.AsyncClient(verify=context, timeout=60, trust_env=False) as client:
        for port, path in paths.items():
            asking = client.get(
                f"{plan.nodes[name].url(port, tls=True)}/{path}", headers=OWN_RELEASE
            )
            [reply] = await asyncio.gather(asking, return_exceptions=True)
            opened += [port] * (isinstance(reply, httpx.Response) and reply.is_success)
    return opened


async def is_shut_out(nodes, folder, name):
    async def only_others_get_in():
        is_up = len(await opened_by(nodes, nodes.folder, name)) == 3
        return is_up and not await opened_by(nodes, folder, name)

    await eventually(only_others_get_in, 60)


async def test_every_node_refuses_it_though_away_restarted_or_new(cluster):
    nodes = await cluster(5, tls=True)
    removed = nodes.folder / "n5"
    assert len(await opened_by(nodes, removed, "n1")) == 3
    nodes.kill("n4")
    await nodes.admin(Admin.remove, "n5")
    assert "was removed" in await nodes.ends("n5")
    nodes.kill("n2")
    shutil.rmtree(nodes.data("n2"))
    (nodes.folder / "n2/withdrawn.crl").write_bytes(b"garbled")
    nodes.start("n2", "n4")
    await nodes.grow(1)
    for name in nodes.plan.nodes:
        await is_shut_out(nodes, removed, name)
    nodes.cut_power()
    nodes.start(*nodes.plan.nodes, "n5")
    assert "was removed" in await nodes.ends("n5")
    await nodes.check()


@pytest.mark.parametrize("case", ["never ran", "issued again by 0.4.0"])
async def test_each_certificate_that_it_can_have_had_is_refused(cluster, tmp_path, case):
    nodes = await cluster(tls=True)
    name = "n3"
    if case == "never ran":
        name = await nodes.admin(Admin.add, nodes.spare_address())
    copy = shutil.copytree(nodes.folder / name, tmp_path / "copy", ignore=lambda *_: ["data"])
    if case != "never ran":
        certificates.issue(nodes.folder, nodes.folder / name, name, ["127.0.0.1"])
    await nodes.admin(Admin.add, nodes.spare_address())
    await nodes.admin(Admin.remove, f"n{nodes.plan.names_used}")
    await nodes.admin(Admin.remove, name)
    for folder in copy, nodes.folder / name:
        await is_shut_out(nodes, folder, "n1")


async def test_a_list_that_is_lost_under_a_running_node_is_written_again(cluster):
    """etcd refuses every new caller meanwhile."""
    nodes = await cluster(tls=True)
    await nodes.admin(Admin.remove, "n3")
    for name in nodes.plan.nodes:
        await is_shut_out(nodes, nodes.folder / "n3", name)
    (nodes.folder / "n1/withdrawn.crl").unlink()
    (nodes.folder / "n2/withdrawn.crl").write_bytes(b"garbled")
    for name in nodes.plan.nodes:
        await is_shut_out(nodes, nodes.folder / "n3", name)


async def test_a_node_that_cannot_write_its_first_list_serves_and_refuses_later(cluster, odd):
    nodes = await cluster(5, tls=True)
    nodes.kill("n1")
    (nodes.folder / "n1/withdrawn.crl").unlink()
    (nodes.folder / "n1/full").touch()
    odd("with_a_full_folder")
    nodes.start("n1")
    await nodes.check()
    (nodes.folder / "n1/full").unlink()
    await nodes.admin(Admin.remove, "n5")
    await is_shut_out(nodes, nodes.folder / "n5", "n1")
