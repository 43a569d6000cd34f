"""A removed node's key opens none of the ports that take a certificate."""

import asyncio
import contextlib
import shutil

import httpx
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.catch_up import donor
from fabricsearch.service.node.deploy import certificates
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files.contents import Contents
from fabricsearch.service.node.peers.remote import OWN_RELEASE, Remote
from fabricsearch.service.node.policy.address import ETCD, PEER, SUPERVISOR
from fabricsearch.store.base import Unavailable
from tests.service.node.nodes import Nodes
from tests.service.node.test_fetching import put
from tests.service.node.test_fetching_faults import odd as odd
from tests.service.node.test_joining import members_of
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


def hinder(monkeypatch, oddity):
    monkeypatch.setenv("ODDITY", oddity)
    monkeypatch.setattr(Nodes, "module", "tests.service.node.hindered_node")


@pytest.mark.parametrize("oddity", ["none", "on_an_old_kernel"])
async def test_its_open_connections_end(cluster, monkeypatch, oddity):
    hinder(monkeypatch, oddity)
    nodes = await cluster(tls=True)
    plan, before = nodes.plan, members_of(nodes, "n1")
    at, context = plan.nodes["n1"], plan.tls_files(nodes.folder / "n3").client_context()
    async with contextlib.AsyncExitStack() as stack:
        remote = Remote(plan, nodes.folder / "n3")
        stack.push_async_callback(remote.aclose)
        marks = await remote._gateway.session.ws_connect(at.url(SUPERVISOR, True) + plan.marks.path)
        ends = [asyncio.create_task(marks.receive())]
        for port in ETCD, PEER:
            reader, writer = await asyncio.open_connection(at.host, at.port + port, ssl=context)
            stack.callback(writer.transport.abort)
            await ask_the_version(reader, writer, 1)
            ends.append(asyncio.create_task(ask_the_version(reader, writer, 10_000)))
        assert not any(end.done() for end in ends)
        await nodes.admin(Admin.remove, "n3")
        await asyncio.wait_for(asyncio.gather(*ends, return_exceptions=True), 30)
    assert "was removed" in await nodes.ends("n3")
    await nodes.save()
    await nodes.check()
    assert (members_of(nodes, "n1") == before) == (oddity == "none")


async def test_a_list_of_the_store_is_dropped_if_the_call_that_kept_it_still_has_ended(
    cluster, monkeypatch, tmp_path
):
    """etcd then writes over the pages that are being read."""
    hinder(monkeypatch, "slow_to_list")
    monkeypatch.setenv("LISTING", str(listing := tmp_path / "listing"))
    nodes = await cluster(tls=True)
    await put(nodes, donor.SMALL_BYTES // 10**6 + 1, bytes(10**6))
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        at = nodes.plan.nodes["n1"]
        asking = asyncio.create_task(remote.fetch(at, "contents", None, Contents, 120))
        await eventually(listing.exists)
        await nodes.admin(Admin.remove, "n3")
        await nodes.reaches("n1", lambda report: "n3" in report.withdrawn)
        listing.unlink()
        with pytest.raises(Unavailable, match="did not give"):
            await asking
    assert "no longer keeps" in nodes.log("n1")


async def ask_the_version(reader, writer, times):
    for _ in range(times):
        writer.write(b"GET /version HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
        await reader.readuntil(b"etcdserver")
        await asyncio.sleep(0.1)


async def after_an_absence(cluster):
    """n3 was away while n4, which never ran, was removed."""
    nodes = await cluster(tls=True)
    await nodes.admin(Admin.add, nodes.spare_address())
    nodes.kill("n3")
    await nodes.admin(Admin.remove, "n4")
    return nodes


async def test_a_node_that_was_away_refuses_it_before_it_catches_up(cluster, monkeypatch):
    nodes = await after_an_absence(cluster)
    hinder(monkeypatch, "never_catching_up")
    nodes.start("n3")
    await nodes.waits("n3", "never catches up")

    async def is_refused():
        return not await opened_by(nodes, nodes.folder / "n4", "n3")

    await eventually(is_refused, 30)
    assert await opened_by(nodes, nodes.folder, "n3") == [SUPERVISOR]


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="nobody in reach can tell it")
async def test_a_node_that_was_away_refuses_it_though_it_reaches_no_majority(cluster):
    nodes = await after_an_absence(cluster)
    nodes.kill()
    nodes.start("n3")
    await nodes.reaches("n3", lambda report: "no majority" in report.awaiting)
    address = nodes.plan.nodes["n3"]
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder / "n4")) as remote:
        with contextlib.suppress(InputError):
            await eventually(lambda: remote.reports([address]))
            raise PermissionError("the removed node's key was taken")
