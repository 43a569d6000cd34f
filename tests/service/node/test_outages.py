"""Real nodes that lose their majority, with old disks and changes of members in the way."""

import asyncio
import contextlib
import shutil
import signal
import socket
import subprocess
from unittest.mock import Mock

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files.etcd_log import segments, store_file
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import PEER
from fabricsearch.service.node.supervise.standing import Standing
from fabricsearch.store.base import Span, Transaction, Unavailable, prefix
from fabricsearch.store.jumps import jumped, was_jumped_over
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_fetching import own_status
from tests.service.node.test_joining import members_of
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


async def refuses(nodes):
    async with nodes.store() as store:
        with pytest.raises(Unavailable):
            await store.commit(Transaction(puts=[(b"unsaved", b"")]))


async def reboot_until_it_fetches(nodes, name):
    """It is left paused, and its store is a draft."""
    nodes.cut_power(name)
    nodes.start(name)
    await eventually(lambda: "fetched" in nodes.log(name))
    nodes.pause(name)


async def test_nodes_that_rejoin_still_count_so_two_of_five_save_nothing(cluster):
    nodes = await cluster(5)
    members = (await nodes.agreement()).roster.members
    for name in ("n4", "n5"):
        await reboot_until_it_fetches(nodes, name)
        nodes.cut_power(name)
    assert (await nodes.agreement()).roster.members == members
    nodes.cut_power("n3")
    await refuses(nodes)
    nodes.cut_power()
    nodes.start("n2", "n3", "n4", "n5")
    await nodes.waits("n2", "logs with n1.")
    await nodes.trust("n2")
    await nodes.check()


async def test_two_old_disks_wait_for_the_late_node_that_has_the_writes(cluster):
    nodes = await cluster(5)
    for name in ("n1", "n2"):
        nodes.snapshot(name)
    nodes.cut_power("n4", "n5")
    await nodes.save()
    nodes.cut_power()
    for name in ("n1", "n2"):
        nodes.swap_disk(name)
    nodes.start(*(four := ("n1", "n2", "n4", "n5")))
    for name in four:
        report = await nodes.reaches(name, lambda x: x.serving or "logs with n3." in x.awaiting)
        assert report.held
    nodes.start("n3")
    await nodes.check()


async def test_one_disk_is_lost_while_another_node_rejoins(cluster):
    nodes = await cluster()
    await reboot_until_it_fetches(nodes, "n1")
    nodes.cut_power("n1", "n2")
    shutil.rmtree(nodes.data("n2"))
    nodes.start("n1", "n2")
    await nodes.check()


async def test_an_old_disk_waits_for_the_third_even_just_after_that_has_rejoined(cluster):
    nodes = await cluster()
    nodes.snapshot("n3")
    await reboot_until_it_fetches(nodes, "n1")
    nodes.signal(signal.SIGCONT, "n1")
    await nodes.serving("n1")
    nodes.cut_power("n2")
    await nodes.save()
    nodes.cut_power()
    nodes.swap_disk("n3")
    nodes.start("n2", "n3")
    await nodes.waits("n3", "logs with n1.")
    nodes.start("n1")
    await nodes.check()


async def test_a_disk_from_before_the_cluster_grew_does_not_start_alone(cluster):
    nodes = await cluster(1)
    nodes.snapshot("n1")
    await nodes.grow(2)
    await nodes.save()
    nodes.cut_power()
    nodes.swap_disk("n1")
    nodes.start("n1")
    await nodes.waits("n1", "logs with n2, n3.")
    nodes.start("n2", "n3")
    await nodes.check()


async def test_nodes_keep_their_data_if_the_first_one_founds_the_cluster_again(
    cluster, monkeypatch
):
    nodes = await cluster(1)
    first = (nodes.folder / "n1/node.json").read_bytes()
    await nodes.grow(2)
    await nodes.save()
    nodes.cut_power()
    shutil.rmtree(nodes.folder / "n1")
    (nodes.folder / "n1").mkdir()
    (nodes.folder / "n1/node.json").write_bytes(first)
    (nodes.folder / "n1/seed").touch()
    make_all_odd(monkeypatch, "without_the_operator_s_folder")
    nodes.start("n1")
    await eventually(lambda: "and votes" in nodes.log("n1"))
    nodes.start("n2", "n3")
    assert "the cluster has grown" in await nodes.ends("n1")
    shutil.rmtree(nodes.data("n1"))
    nodes.start("n1")
    await nodes.check()


async def test_power_is_lost_just_after_a_promotion_and_just_after_a_removal(cluster):
    nodes = await cluster()
    nodes.start(await nodes.admin(Admin.add, nodes.spare_address()))
    await eventually(lambda: "step: Promote" in nodes.log("n4"))
    nodes.cut_power()
    nodes.start()
    await nodes.check()
    await nodes.admin(Admin.remove, "n3")
    nodes.cut_power()
    nodes.start()
    await nodes.check()


@pytest.mark.parametrize("harm", ["store", "tree", "log"])
async def test_a_damaged_disk_with_the_newest_log_keeps_nobody_down(cluster, harm):
    nodes = await cluster()
    nodes.cut_power("n1")
    await nodes.save()
    nodes.cut_power()
    folder = nodes.data("n3") / "etcd"
    if harm == "log":  # Reading its start fails, as on a bad sector.
        (newest := segments(folder)[-1]).unlink()
        newest.symlink_to("/proc/self/mem")
    else:
        with store_file(folder).open("r+b") as file:
            file.seek(8192 * (harm == "tree"))
            file.write(bytes(8192 if harm == "store" else 2**20))
    nodes.start()
    await nodes.check()


async def test_setting_the_mode_of_a_node_s_files_does_not_void_its_proof(cluster):
    nodes = await cluster()
    nodes.kill("n3")
    change = ["chmod", "-R", "go-rwx", nodes.data("n2")]
    await asyncio.to_thread(subprocess.run, change, check=False)
    await eventually(lambda: "step: Start" in nodes.log("n2").partition("was changed")[2])
    await nodes.check()
    nodes.processes["n2"].terminate()
    await nodes.ends("n2")
    await asyncio.to_thread(subprocess.run, change, check=True)
    nodes.start("n2")
    await nodes.check()


async def test_trust_is_refused_for_a_disk_that_is_known_to_be_old(cluster):
    nodes = await cluster()
    nodes.snapshot("n2")
    nodes.kill("n3")
    await nodes.save()
    reached = (await own_status(nodes, "n2")).raft_applied_index
    await nodes.reaches("n2", lambda report: report.reached >= reached)
    nodes.kill()
    nodes.swap_disk("n2")
    nodes.start("n2", "n3")
    await nodes.waits("n2", "logs with n1.")
    with pytest.raises(InputError, match="the disk of n2 is old"):
        await nodes.admin(Admin.trust, "n2")
    nodes.start("n1")
    await nodes.check()


async def test_trust_of_an_old_disk_reuses_no_position_and_deletes_no_copy(cluster):
    nodes = await cluster()
    nodes.kill("n3")
    nodes.snapshot("n2")
    kept = dict(nodes.saved)
    await nodes.save()
    lost, nodes.saved = max(nodes.saved.values()), dict(kept)
    nodes.kill("n1")
    nodes.cut_power("n2")
    nodes.swap_disk("n2")
    nodes.start("n2", "n3")
    await nodes.reaches("n3", lambda report: not report.stopped)
    await nodes.waits("n2", "cluster trust n2")
    await nodes.trust("n2")
    await nodes.check()
    await nodes.save(100)
    jumps = (await nodes.agreement()).jumps
    assert was_jumped_over(jumps, lost)
    assert jumped(jumps, max(kept.values())) == max(kept.values())
    before = read_log(nodes.data("n1") / "etcd")
    nodes.start("n1")
    await nodes.waits("n1", "keeps that and stays out")
    nodes.cut_power("n2")
    nodes.start("n2")
    await nodes.serving("n2", "n3")
    nodes.kill("n1", "n2", "n3")
    nodes.start("n1")
    await nodes.waits("n1", "cannot prove")
    nodes.start("n2", "n3")
    await nodes.waits("n1", "keeps that and stays out")
    assert read_log(nodes.data("n1") / "etcd") == before
    nodes.kill("n1")
    shutil.rmtree(nodes.data("n1"))
    nodes.start("n1")
    await nodes.check()


async def test_a_node_that_was_away_returns_after_trust_of_a_sound_disk(cluster):
    nodes = await cluster()
    nodes.pause("n1")
    await nodes.save()
    nodes.cut_power("n2")
    nodes.start("n2")
    await nodes.waits("n2", "cluster trust n2")
    await nodes.trust("n2")
    await nodes.save()
    nodes.signal(signal.SIGCONT, "n1")
    await nodes.check()


async def test_a_lone_node_refuses_a_disk_that_it_knows_is_old_and_else_jumps(cluster):
    nodes = await cluster(1)
    nodes.snapshot("n1")
    kept = dict(nodes.saved)
    await nodes.save()
    lost, nodes.saved = max(nodes.saved.values()), dict(kept)
    reached = (await own_status(nodes, "n1")).raft_applied_index
    await nodes.reaches("n1", lambda report: report.reached >= reached)
    nodes.kill()
    nodes.swap_disk("n1")
    nodes.start()
    await nodes.waits("n1", "is old")
    nodes.cut_power()
    nodes.start()
    await nodes.check()
    assert was_jumped_over((await nodes.agreement()).jumps, lost)


async def test_a_member_that_is_killed_again_and_again_keeps_its_store(cluster):
    nodes = await cluster()
    for count in range(1, 5):
        members_of(nodes, "n1")[0].kill()
        await eventually(lambda count=count: nodes.log("n1").count("and votes") > count)
    assert "step: Fetch" not in nodes.log("n1")


async def test_a_member_that_could_not_start_is_tried_again_beside_a_full_disk(
    cluster, monkeypatch
):
    make_all_odd(monkeypatch, "full_on_demand")
    nodes = await cluster()
    nodes.cut_power("n3")
    (nodes.folder / "n3/full").touch()
    nodes.start("n3")
    await nodes.waits("n3", "disk is full")
    nodes.kill("n2")

    def take_its_port():
        with contextlib.suppress(OSError):
            return socket.create_server(("127.0.0.1", nodes.plan.nodes["n2"].port + PEER))

    with await eventually(take_its_port):
        nodes.start("n2")
        await eventually(lambda: "the other nodes are fetching" in nodes.log("n2"))
    await nodes.serving("n2", "n1")
    await nodes.save(1)


async def test_servers_that_start_in_a_full_store_answer_only_until_the_era_is_on_record(cluster):
    nodes = await cluster(1, quota_mib=8)
    await nodes.fill()
    nodes.cut_power()
    nodes.start()
    await nodes.check()
    site = Site.load(nodes.folder / "n1")
    async with contextlib.aclosing(Remote(site.plan, site.folder)) as remote:
        standing = Standing(site, remote, Mock(roster=(await nodes.agreement()).roster), Mock())

        async def server_config():
            numbering = await patiently(lambda: follow(standing, remote, site))
            return site.server_configs((), numbering)[0]

        before = await server_config()
        async with nodes.store() as store:
            await patiently(lambda: store.commit(Transaction(deletes=[prefix(b"big/")])))
            await nodes.save(1)
            after = await server_config()
            (record,) = (await patiently(lambda: store.read(Span(before.until_key)))).spans[0]
    assert (before.etcd.jumps, after.until_key) == ((), b"")
    assert [jump.last_kept for jump in after.etcd.jumps] == [record.revision - 1]


async def follow(standing, remote, site):
    return await standing.follow(await remote.confirm(site.nearest), ())
