"""Old disks never go on as the cluster that they were once all of."""

import shutil

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.host.bundle import NodeBundle
from fabricsearch.service.node.host.site import Site
from tests.service.node.nodes import Nodes, make_all_odd
from tests.service.node.test_members import names

SKIPPED = shutil.ignore_patterns("ballast", "*.tmp")


def keep_folder(nodes, name):
    nodes.pause(name)
    shutil.copytree(nodes.folder / name, nodes.folder / f"{name}.old", ignore=SKIPPED)
    nodes.resume(name)


def put_back(nodes, name):
    shutil.rmtree(nodes.folder / name)
    (nodes.folder / f"{name}.old").rename(nodes.folder / name)


async def with_two_voters(cluster):
    nodes = await cluster()
    nodes.cut_power("n3")
    await nodes.admin(Admin.remove, "n3")  # As `replace` does first, for a dead node.
    shutil.rmtree(nodes.folder / "n3", ignore_errors=True)
    await nodes.save()
    for name in "n1", "n2":
        await nodes.reaches(name, lambda x: len(x.roster.voters) == 2)
    return nodes


@pytest.mark.parametrize("replaced", [[], ["n2"]], ids=["both vote", "one was replaced"])
async def test_two_old_disks_of_five_do_not_go_on_as_two(cluster, replaced):
    nodes, old = await with_two_voters(cluster), ("n1", "n2")
    for name in old:
        keep_folder(nodes, name)
    await nodes.grow(3)
    for name in replaced:
        nodes.start(await nodes.admin(Admin.replace, name, nodes.spare_address()))
        await nodes.ends(name)
    await nodes.save()
    nodes.cut_power()
    for name in old:
        put_back(nodes, name)
    nodes.start(*old)
    assert not (
        await nodes.reaches("n1", lambda x: x.serving or "added since" in x.awaiting)
    ).serving
    nodes.start(*nodes.plan.nodes.keys() - {*old})
    for name in replaced:
        assert "was removed" in await nodes.ends(name)
    await nodes.check()


async def test_two_voters_that_both_reboot_go_on_by_trust_or_beside_a_third(cluster):
    nodes = await with_two_voters(cluster)
    nodes.cut_power("n1")
    nodes.start("n1")
    await nodes.check()
    nodes.cut_power()
    nodes.start()
    await nodes.waits("n1", "cluster trust n1")
    await nodes.trust("n1")
    await nodes.check()
    await nodes.admin(Admin.add, nodes.spare_address())
    nodes.cut_power()
    nodes.start()
    await nodes.check()


async def test_a_removed_node_and_one_old_disk_of_five_do_not_go_on_as_three(cluster):
    nodes = await cluster()
    keep_folder(nodes, "n1")
    nodes.kill("n3")
    await nodes.admin(Admin.remove, "n3")
    await nodes.grow(3)
    await nodes.save()
    nodes.cut_power()
    put_back(nodes, "n1")
    nodes.start("n1", "n3")
    assert not (await nodes.reaches("n1", lambda x: x.serving or "with n2." in x.awaiting)).serving
    nodes.start("n2", "n4", "n5", "n6")
    assert "was removed" in await nodes.ends("n3")
    await nodes.check()


async def test_a_first_node_s_folder_from_before_its_first_start_founds_nothing(cluster):
    nodes = await cluster(1)
    first = (nodes.folder / "n1/node.json").read_bytes()
    await nodes.grow(2)
    nodes.cut_power()
    shutil.rmtree(nodes.folder / "n1")
    (nodes.folder / "n1").mkdir()
    (nodes.folder / "n1/node.json").write_bytes(first)
    (nodes.folder / "n1/seed").touch()
    nodes.start("n1")
    assert not (await nodes.reaches("n1", lambda x: x.serving or "n2, n3" in x.awaiting)).serving
    nodes.start("n2", "n3")
    await nodes.check()


def test_a_lone_disk_also_waits_for_the_nodes_that_are_being_replaced(tmp_path):
    nodes = Nodes.create(tmp_path, 3)
    plan, (first, second, third) = nodes.plan, nodes.plan.nodes.items()
    NodeBundle.of("n1", replace(plan, nodes=dict([first]))).save(tmp_path / "n1")
    replace(plan, nodes=dict([first, second]), replaced=dict([third])).save(tmp_path)
    assert Site.load(tmp_path / "n1").planned() == ["n1", "n2", "n3"]


async def test_no_removal_leaves_one_voter_once_a_replaced_node_has_gone(cluster, monkeypatch):
    """A disk from that moment would serve alone."""
    nodes = await cluster()
    await nodes.admin(Admin.remove, "n3")
    make_all_odd(monkeypatch, "late_to_succeed")
    nodes.start(await nodes.admin(Admin.replace, "n2", nodes.spare_address()))
    await nodes.serving("n4")
    await nodes.admin(Admin.add, nodes.spare_address())
    with pytest.raises(InputError, match="too few nodes"):
        await nodes.admin(Admin.remove, "n1")
    assert await names(nodes) == ["n1", "n2", "n4"]


async def test_replace_knows_which_nodes_are_missing_and_which_hold_back_a_vote(cluster):
    nodes = await cluster(5)
    nodes.kill("n2", "n3")
    await nodes.admin(Admin.replace, "n2", nodes.plan.nodes["n2"])
    assert await nodes.admin(Admin.absent) == (["n3", "n6"], ["n3"])
    nodes.start("n6")
    await nodes.reaches("n6", lambda report: "start n3, or" in report.awaiting)
    await nodes.admin(Admin.replace, "n3", nodes.plan.nodes["n3"])
    assert await nodes.admin(Admin.absent) == (["n7"], [])
