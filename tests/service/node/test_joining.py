"""A node that copies the store again, while its peers or its own member fail."""

import contextlib
import re
import shutil
import signal

import psutil
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Member
from fabricsearch.store.base import Transaction
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually


def members_of(nodes, name):
    found = []
    for child in psutil.Process(nodes.processes[name].pid).children():
        with contextlib.suppress(psutil.NoSuchProcess):
            found += [child] if "--data-dir" in " ".join(child.cmdline()) else []
    return found


@pytest.mark.parametrize("hung", ["node", "member"])
@pytest.mark.parametrize("disk", ["empty", "old"])
async def test_a_node_joins_while_the_first_of_its_peers_hangs(cluster, hung, disk):
    """Left to itself, etcd asks that one for the members, and then waits for its version."""
    nodes = await cluster(5)
    nodes.cut_power("n5")
    if disk == "empty":
        shutil.rmtree(nodes.data("n5"))
    if hung == "node":
        nodes.pause("n1")
    else:
        members_of(nodes, "n1")[0].suspend()
    await nodes.save(100)
    nodes.start("n5")
    await nodes.serving("n5")
    nodes.signal(signal.SIGCONT, "n1")
    await nodes.check()
    assert len({*re.findall(r"Inherit.*n5\.(\w+)@", nodes.log("n5"))}) == 1


async def test_a_fetched_member_that_is_killed_goes_on_under_the_same_identity(cluster):
    nodes = await cluster()
    nodes.cut_power("n3")
    async with nodes.store() as store:
        for number in range(50):
            write = Transaction(puts=[(b"big/%d" % number, bytes(1_000_000))])
            await patiently(lambda write=write: store.commit(write))
    shutil.rmtree(nodes.data("n3"))
    nodes.start("n3")
    (member,) = await eventually(lambda: members_of(nodes, "n3"))
    member.kill()
    await nodes.check()
    assert "etcd ended" in nodes.log("n3")
    assert nodes.log("n3").count("step: Inherit") == 1


async def test_a_learner_whose_node_is_gone_gives_its_place_to_the_next(cluster):
    nodes = await cluster()
    for _ in range(2):
        await nodes.admin(Admin.add, nodes.spare_address())
    gone = Member.of("n4", "gone", nodes.plan.nodes["n4"], tls=False)
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        await remote.add_learner(nodes.plan.nodes["n1"], gone)
    nodes.start("n5")
    await nodes.check()
    assert "n4 is first" in nodes.log("n5")


async def test_the_lead_can_be_handed_over(cluster):
    nodes = await cluster()
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:

        async def hand_over():
            via, roster, *_ = await remote.confirm(nodes.plan.nodes["n1"])
            leader_id = (await remote.status(via)).leader
            leader, heir, _ = sorted(roster.members, key=lambda member: member.id != leader_id)
            await remote.hand_lead_over(leader.address, heir)
            return heir

        heir = await patiently(hand_over)
        assert (await remote.status(heir.address)).leader == heir.id


async def test_three_nodes_become_five_only_once_all_three_know_of_it(cluster):
    nodes = await cluster()
    nodes.cut_power("n3")
    nodes.start(await nodes.admin(Admin.add, nodes.spare_address()))
    await nodes.serving("n4")
    nodes.start(await nodes.admin(Admin.add, nodes.spare_address()))
    report = await nodes.reaches("n5", lambda each: each.serving or "start n3, or" in each.awaiting)
    assert not report.serving
    nodes.start("n3")
    await nodes.check()


async def test_the_dead_voter_that_holds_back_a_fifth_vote_can_be_removed(cluster):
    nodes = await cluster()
    await nodes.grow(1)
    await nodes.save()
    nodes.cut_power("n3")
    await nodes.admin(Admin.add, nodes.spare_address())
    with pytest.raises(InputError, match="too few nodes"):
        await nodes.admin(Admin.remove, "n3")
    nodes.start("n5")
    await nodes.reaches("n5", lambda each: "start n3, or remove" in each.awaiting)
    await nodes.admin(Admin.remove, "n3")
    voters = (await nodes.agreement()).roster.voters
    assert {each.name for each in voters} == {"n1", "n2", "n4", "n5"}
    await nodes.check()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/removed-node-revives-old-members.md"
)
async def test_a_removed_node_and_two_old_disks_of_five_do_not_go_on_as_three(cluster):
    nodes, old = await cluster(), ("n1", "n2")
    nodes.cut_power()
    for name in *old, "n3":
        without = shutil.ignore_patterns("ballast", "*.tmp")
        shutil.copytree(nodes.folder / name, nodes.folder / f"{name}.old", ignore=without)
    nodes.start()
    await nodes.serving()
    nodes.cut_power("n3")
    await nodes.admin(Admin.remove, "n3")
    await nodes.grow(3)
    await nodes.save()
    nodes.cut_power()
    for name in *old, "n3":
        shutil.rmtree(nodes.folder / name, ignore_errors=True)
        (nodes.folder / f"{name}.old").rename(nodes.folder / name)
    nodes.start(*old, "n3")
    assert not (await nodes.reaches("n1", lambda x: x.serving or "n4" in x.awaiting)).serving
