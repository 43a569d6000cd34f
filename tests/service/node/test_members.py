"""Only the operator changes who the nodes are, and a node runs once, in its own place."""

import asyncio
import contextlib
import json
import shutil
import socket
from unittest.mock import Mock

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import backup, founding, layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.service.node.storage.disk import Disk
from fabricsearch.store.base import Unavailable
from fabricsearch.store.jumps import jumped, was_jumped_over
from tests.service.node.nodes import Nodes
from tests.service.node.test_fetching import own_status
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


async def names(nodes):
    return sorted(member.name for member in (await nodes.agreement()).roster.members)


async def test_working_nodes_keep_their_votes_until_those_that_replace_them_vote(cluster):
    nodes = await cluster()
    for name in ("n2", "n3"):
        await nodes.admin(Admin.replace, name, nodes.spare_address())
    assert await names(nodes) == ["n1", "n2", "n3"]
    assert [*nodes.plan.nodes] == ["n1", "n4", "n5"]
    with pytest.raises(InputError, match="n4 is to take the place of n2"):
        await nodes.admin(Admin.replace, "n2", nodes.spare_address())
    with pytest.raises(InputError, match="only planned node that votes"):
        await nodes.admin(Admin.replace, "n1", nodes.spare_address())
    nodes.start("n4", "n5")
    for name in ("n2", "n3"):
        assert "was removed" in await nodes.ends(name)
    assert await names(nodes) == ["n1", "n4", "n5"]
    await nodes.check()


async def test_a_successor_that_never_ran_passes_its_place_on_or_gives_it_back(cluster):
    nodes = await cluster()
    await nodes.admin(Admin.replace, "n2", nodes.spare_address())
    await nodes.admin(Admin.remove, "n4")
    assert [*nodes.plan.nodes] == ["n1", "n2", "n3"]
    for name in ("n2", "n5"):
        await nodes.admin(Admin.replace, name, nodes.spare_address())
    nodes.start("n6")
    assert "was removed" in await nodes.ends("n2")
    assert await names(nodes) == [*nodes.plan.nodes] == ["n1", "n3", "n6"]
    await nodes.check()


async def test_no_removal_leaves_a_smaller_majority_than_that_of_the_planned_nodes(cluster):
    nodes = await cluster()
    nodes.kill("n2")
    await nodes.admin(Admin.replace, "n2", nodes.spare_address())
    for change in ((Admin.replace, "n3", nodes.plan.nodes["n3"]), (Admin.remove, "n3")):
        with pytest.raises(InputError, match="too few nodes"):
            await nodes.admin(*change)
    assert await names(nodes) == ["n1", "n3"]


async def test_a_dead_node_of_four_is_replaced(cluster):
    nodes = await cluster()
    await nodes.grow(1)
    nodes.kill("n1")
    nodes.start(await nodes.admin(Admin.replace, "n1", nodes.spare_address()))
    await nodes.check()


async def test_an_emptied_node_finds_peers_that_its_folder_never_named(cluster):
    nodes = await cluster()
    first = (nodes.folder / "n1/node.json").read_bytes()
    for name in ("n2", "n3"):
        nodes.kill(name)
        nodes.start(await nodes.admin(Admin.replace, name, nodes.spare_address()))
        await nodes.serving()
    nodes.cut_power("n1")
    shutil.rmtree(nodes.data("n1"))
    (nodes.folder / "n1/members.json").unlink()
    (nodes.folder / "n1/node.json").write_bytes(first)
    nodes.start("n1")
    await nodes.check()


async def test_no_name_is_given_twice_from_one_folder_or_from_an_old_copy(cluster, tmp_path):
    nodes = await cluster(1, tls=True)
    safe = nodes.safe_copy(tmp_path / "safe")
    *first, last = free_addresses(3, 1, taken=nodes.plan.nodes.values())
    added = await asyncio.gather(*(nodes.admin(Admin.add, address) for address in first))
    assert sorted(added) == ["n2", "n3"] == [*nodes.plan.nodes][1:]
    nodes.start("n2")
    await nodes.serving("n2")
    status = await asyncio.to_thread(Admin(safe).status)
    assert [node.name for node in status.nodes] == ["n1", "n2"]
    assert await patiently(lambda: asyncio.to_thread(Admin(safe).add, last)) == "n4"
    (nodes.folder / "ca.key").unlink()
    with pytest.raises(InputError, match=r"ca\.key is missing"):
        await nodes.admin(Admin.replace, "n2", last)
    assert await names(nodes) == ["n1", "n2"]


async def test_a_node_that_is_retired_as_it_joins_gets_no_vote(cluster):
    nodes = await cluster()
    nodes.start(await nodes.admin(Admin.add, nodes.spare_address()))
    await eventually(lambda: "step: Inherit" in nodes.log("n4"))
    nodes.pause("n4")
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        ledger = Ledger(remote, nodes.plan.cluster, nodes.plan.nodes["n1"])
        await patiently(lambda: ledger.retire("n4"))
    if "step: Promote" in nodes.log("n4"):  # Then it is the command that finds it among the voters.
        await nodes.admin(Admin.remove, "n4")
    nodes.resume("n4")
    assert "was removed" in await nodes.ends("n4")
    assert await names(nodes) == ["n1", "n2", "n3"]


async def test_a_node_that_is_upgraded_while_it_has_left_to_rejoin_comes_back(cluster):
    """One of 0.4.0 has its member removed after a reboot, and notes no version of etcd."""
    nodes = await cluster()
    nodes.cut_power("n3")
    path = nodes.data("n3") / "member.json"
    record = json.loads(path.read_bytes())
    del record["etcd_version"], record["checksum"]
    path.write_text(json.dumps(record))
    via, roster, *_ = await nodes.agreement()
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        while member := roster.find("n3"):
            with contextlib.suppress(Unavailable):
                await remote.remove(via, member)
            via, roster, *_ = await nodes.agreement()
    nodes.start("n3")
    await nodes.check()


async def test_a_lost_node_is_replaced_while_the_store_is_full(cluster):
    nodes = await cluster(quota_mib=8)
    nodes.kill("n3")
    await nodes.fill()
    nodes.start(await nodes.admin(Admin.replace, "n3", nodes.spare_address()), "n3")
    assert "was removed" in await nodes.ends("n3")
    await nodes.check()


@pytest.mark.parametrize("original", ["runs", "is down"])
async def test_a_node_s_folder_on_another_machine_does_no_harm(cluster, tmp_path, original):
    nodes = await cluster()
    twin = Nodes(tmp_path / "twin")
    nodes.safe_copy(twin.folder)
    twin.listen["n1"] = str(nodes.spare_address())
    if original == "is down":
        nodes.kill("n1")
    try:
        twin.start("n1")
        if original == "is down":
            await eventually(lambda: "the right folder" in twin.log("n1"))
            nodes.start("n1")
        assert "another process is node n1" in await twin.ends("n1")
    finally:
        twin.kill()
    assert "step: Inherit" not in twin.log("n1")
    await nodes.check()


@pytest.fixture
async def restored(cluster, tmp_path):
    old = await cluster(1)
    with (tmp_path / "backup").open("wb") as file:
        await old.admin(backup.back_up, file)
    old.kill()
    new, settings = Nodes(tmp_path / "new"), layout.Settings(tls=False, servers=1)
    backup.restore(tmp_path / "backup", new.folder, free_addresses(3, 1), settings)
    new.saved = old.saved
    yield new
    new.kill()
    shutil.rmtree(new.folder)


async def test_a_node_whose_seed_was_cut_short_fetches_the_store_instead(restored):
    (restored.folder / "n3/seed").write_bytes(b"")
    restored.found()
    await restored.check()
    assert "step: Inherit" in restored.log("n3")


async def test_the_operator_s_seeds_go_once_a_command_has_seen_the_cluster(restored, tmp_path):
    operator = shutil.copytree(restored.folder, tmp_path / "operator")
    restored.found()
    await restored.serving()
    await patiently(lambda: asyncio.to_thread(Admin(operator).agreement))
    assert not [*operator.glob("*/seed")]


async def test_seeds_do_not_form_a_cluster_again_on_machines_that_have_served(restored):
    seed = (restored.folder / "n1/seed").read_bytes()
    restored.found()
    await restored.serving()
    restored.cut_power()
    for name in restored.plan.nodes:
        shutil.rmtree(restored.data(name))
        (restored.folder / name / "seed").write_bytes(seed)
    restored.start()
    await restored.waits("n1", "no current data on n1, n2, n3")


async def lose_every_disk(nodes, tmp_path):
    """New machines get copies of the nodes' folders that were made before the first start.

    Returns the last position that the first cluster gave out.
    """
    shutil.copytree(nodes.folder, tmp_path / "early")
    nodes.found()
    await nodes.serving()
    await nodes.save(1)
    last = jumped((await nodes.agreement()).jumps, (await own_revision(nodes)))
    nodes.cut_power()
    for name in nodes.plan.nodes:
        shutil.rmtree(nodes.folder / name)
        shutil.copytree(tmp_path / "early" / name, nodes.folder / name)
    nodes.start()
    return last


async def own_revision(nodes):
    return (await own_status(nodes, "n1")).header.revision


async def test_seeds_that_are_used_twice_give_no_position_twice(restored, tmp_path):
    """The operator insists, from a copy of the folder that has no record of the first time."""
    last = await lose_every_disk(restored, tmp_path)
    await asyncio.to_thread(Admin(tmp_path / "early").found, 120, never_ran=True)
    await restored.serving()
    assert was_jumped_over((await restored.agreement()).jumps, last)


async def test_a_cluster_that_has_lost_every_disk_stays_down(restored, tmp_path):
    await lose_every_disk(restored, tmp_path)
    for name in restored.plan.nodes:
        await restored.reaches(name, lambda x: not x.held or "cluster found" in x.awaiting)
    with pytest.raises(InputError, match="was founded before"):
        await asyncio.to_thread(Admin(restored.folder).found, 120)
    assert not any("step: Found" in restored.log(name) for name in restored.processes)


async def test_an_early_copy_of_the_operator_s_folder_founds_nothing(restored, tmp_path):
    await lose_every_disk(restored, tmp_path)
    with pytest.raises(InputError, match=r"is a copy.* after the backup of 2\d\d\d-"):
        await asyncio.to_thread(Admin(tmp_path / "early").found, 120)
    assert not any("step: Found" in restored.log(name) for name in restored.processes)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/rolled-back-operator-founds-again.md",
)
def test_an_operator_s_folder_that_is_rolled_back_in_place_founds_nothing(tmp_path):
    founding.await_command(tmp_path, "a backup")
    founding._record(tmp_path, {"n1": "first run"}, never_ran=False)
    (tmp_path / founding.RECORD).unlink()
    with pytest.raises(InputError):
        founding._record(tmp_path, {"n1": "on a new machine"}, never_ran=False)


async def test_founding_is_repeated_after_seeds_were_copied_again(restored):
    seed = (restored.folder / "n1/seed").read_bytes()
    for name in ("n2", "n3"):
        (restored.folder / name / "seed").write_bytes(seed[:1000])
    restored.start()
    for name in restored.plan.nodes:
        await restored.reaches(name, lambda x: "found`" in x.awaiting or "seed" in x.awaiting)
    with pytest.raises(Unavailable, match="has not formed"):
        await asyncio.to_thread(Admin(restored.folder).found, 0)
    restored.kill("n2", "n3")
    for name in ("n2", "n3"):
        (restored.folder / name / "seed").write_bytes(seed)
    restored.start("n2", "n3")
    assert "the backup of" in await asyncio.to_thread(Admin(restored.folder).found, 120)
    await restored.check()


async def test_a_founding_that_nobody_may_remember_needs_the_operator_s_word(restored, monkeypatch):
    admin = Admin(restored.folder)
    restored.start()
    with monkeypatch.context() as cut:
        cut.setattr("fabricsearch.service.node.deploy.founding.tell", Mock(side_effect=EOFError))
        for restarted in (["n3"], ["n2", "n3"]):
            with pytest.raises(EOFError):
                await asyncio.to_thread(admin.found, 120)
            restored.kill(*restarted)
            restored.start(*restarted)
    with pytest.raises(InputError, match="were restarted"):
        await asyncio.to_thread(admin.found, 120)
    await asyncio.to_thread(admin.found, 120, never_ran=True)
    await restored.check()


async def test_founding_waits_for_all_nodes_and_may_be_asked_for_again(restored):
    restored.start("n1", "n2")
    await restored.waits("n1", "start n3")
    with pytest.raises(Unavailable, match="n3: it does not answer"):
        await asyncio.to_thread(Admin(restored.folder).found, 0)
    restored.start("n3")
    await restored.waits("n3", "cluster found")
    for timeout_s in (0, 120, 120):  # The first is over before the cluster has formed.
        with contextlib.suppress(*[Unavailable] * (not timeout_s)):
            await asyncio.to_thread(Admin(restored.folder).found, timeout_s)
    await restored.check()


@pytest.mark.parametrize("name", ["etcd", "etcd.old", "etcd.new", "etcd.next"])
def test_a_folder_that_is_not_the_node_s_is_left_alone(tmp_path, name):
    nodes = Nodes.create(tmp_path / "cluster", 1)
    theirs = tmp_path / "lib" / name / "default/member/snap/db"
    theirs.parent.mkdir(parents=True)
    theirs.write_bytes(b"another service's")
    with pytest.raises(InputError, match="is not this node's"):
        Disk(Site.load(nodes.folder / "n1", tmp_path / "lib"), Roster(0, ()))
    assert [path for path in (tmp_path / "lib").rglob("*") if path.is_file()] == [theirs]


def test_a_name_to_listen_on_becomes_the_address_that_etcd_needs(tmp_path, monkeypatch):
    def resolve(host, *_, **__):
        if host != "node.example":
            raise socket.gaierror("unknown")
        return [
            (socket.AF_INET6, 0, 0, "", ("::1", 0)),
            (socket.AF_INET, 0, 0, "", ("127.0.0.9", 0)),
        ]

    nodes = Nodes.create(tmp_path / "cluster", 1, tls=True)
    monkeypatch.setattr(socket, "getaddrinfo", resolve)
    assert str(Site.load(nodes.folder / "n1", listen="node.example:7").listen) == "127.0.0.9:7"
    with pytest.raises(InputError, match=r"cannot listen on other\.example"):
        Site.load(nodes.folder / "n1", listen="other.example")


async def test_a_node_left_alone_in_a_full_store_waits_for_no_removed_one(cluster):
    nodes = await cluster(1, quota_mib=8)
    await nodes.grow(1)
    listing_both = (nodes.folder / "n1/node.json").read_bytes()
    await nodes.fill()
    await nodes.admin(Admin.remove, "n2")
    await nodes.reaches("n1", lambda report: len(report.roster.members) == 1)
    nodes.cut_power()
    (nodes.folder / "n1/node.json").write_bytes(listing_both)
    nodes.start("n1")
    report = await nodes.reaches("n1", lambda each: each.serving or "n2" in each.awaiting)
    assert report.serving
