"""Real nodes that come back with a current, old, empty or garbled disk."""

import contextlib
import shutil

import aiohttp
import pytest

from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files.etcd_log import segments
from fabricsearch.store.base import Unavailable
from tests.service.node.test_joining import members_of
from tests.waiting import eventually


def is_waiting(words):
    return lambda report: report.held and words in report.awaiting


async def test_a_majority_of_plain_restarts_serves_without_the_rest(cluster):
    nodes = await cluster()
    nodes.kill()
    nodes.start("n1", "n2")
    await nodes.check()
    nodes.start("n3")
    await nodes.check()
    assert not any("step: Fetch" in nodes.log(name) for name in nodes.processes)


async def test_an_empty_old_or_garbled_disk_is_replaced_while_the_others_serve(cluster):
    nodes = await cluster(tls=True)

    def garble(path):
        with path.open("r+b") as file:
            file.write(b"\xff" * 20_000)

    nodes.snapshot("n2")
    for name, harm in [
        ("n1", lambda: shutil.rmtree(nodes.data("n1"))),
        ("n2", lambda: nodes.roll_back("n2")),
        ("n3", lambda: garble(segments(nodes.data("n3") / "etcd")[-1])),
        ("n1", lambda: garble(nodes.data("n1") / "etcd/member/snap/db")),
    ]:
        nodes.kill(name)
        await nodes.save()
        harm()
        nodes.start(name)
        await nodes.check()
        assert "step: Fetch" in nodes.log(name)


@pytest.mark.parametrize("fault", ["kill", "cut_power"])
@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_a_bad_disk_and_a_lagging_member_do_not_elect_a_leader(cluster, fault, disk):
    """Plain etcd loses the second writes here: only n1 still has them, and it is down."""
    nodes = await cluster()
    stop = getattr(nodes, fault)
    nodes.snapshot("n2")
    stop("n3")
    await nodes.save(100)
    stop("n1", "n2")
    nodes.roll_back("n2") if disk == "old" else shutil.rmtree(nodes.data("n2"))
    nodes.start("n2", "n3")
    await nodes.reaches("n2", is_waiting("logs with n1." if disk == "old" else "no data"))
    async with nodes.store() as store:
        with pytest.raises(Unavailable):
            await store.read()
    url = nodes.plan.server_urls()[1] + "/healthz"

    async def says_why():
        """Another process answers there, which starts after the node and hears of it later."""
        with contextlib.suppress(aiohttp.ClientConnectorError):
            async with aiohttp.ClientSession() as keeps_alive, keeps_alive.get(url) as reply:
                assert (reply.status, reply.headers["Connection"]) == (503, "close")
                return "n2 is not serving yet: this node" in (await reply.json())["error"]

    await eventually(says_why)
    nodes.start("n1")
    await nodes.check()


async def test_five_nodes_lose_power_and_two_come_back_on_old_disks(cluster):
    nodes = await cluster(5)
    for name in ("n4", "n5"):
        nodes.snapshot(name)
    nodes.cut_power("n2", "n3")
    await nodes.save()
    nodes.cut_power()
    nodes.roll_back("n4")
    nodes.roll_back("n5")
    nodes.start()
    await nodes.check()
    nodes.cut_power()
    nodes.start("n2", "n3", "n4", "n5")
    await nodes.waits("n2", "logs with n1.")
    await nodes.trust("n2")
    await nodes.check()


@pytest.mark.parametrize("step", ["step: Fetch", "step: Inherit", "and votes"])
async def test_power_is_lost_everywhere_in_the_middle_of_rejoining(cluster, step):
    nodes = await cluster()
    nodes.cut_power("n3")
    await nodes.save()
    nodes.start("n3")
    await eventually(lambda: step in nodes.log("n3"))
    nodes.cut_power()
    nodes.start()
    await nodes.check()
    await nodes.save(1)


async def test_the_operator_can_vouch_for_a_disk(cluster):
    nodes = await cluster()
    nodes.kill("n1")
    nodes.cut_power("n2")
    nodes.start("n2")
    await nodes.reaches("n2", is_waiting("cluster trust n2"))
    await nodes.admin(Admin.trust, "n2")
    await nodes.check()


async def test_a_lone_node_survives_power_loss_but_never_starts_again_from_nothing(cluster):
    nodes = await cluster(1)
    nodes.cut_power()
    nodes.start()
    await nodes.check()
    nodes.kill()
    shutil.rmtree(nodes.data("n1"))
    nodes.start()
    await nodes.reaches("n1", is_waiting("cluster restore"))


async def test_a_running_node_mends_a_dead_member_and_a_wiped_folder(cluster):
    nodes = await cluster()
    [etcd] = members_of(nodes, "n1")
    etcd.kill()
    await eventually(lambda: "step: Start" in nodes.log("n1").partition("etcd ended")[2])
    await nodes.check()
    shutil.rmtree(nodes.data("n2"), ignore_errors=True)
    await eventually(lambda: "step: Inherit" in nodes.log("n2"))
    await nodes.check()
