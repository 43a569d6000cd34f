"""A lone node resumes by itself, so no disk of one may belong to a cluster that has grown."""

import shutil

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.host.bundle import ClusterPlan, NodeBundle
from fabricsearch.service.node.policy.address import Address


def move_out(nodes, name, machine):
    """From now on it runs as on a machine of its own, out of sight of the operator's folder."""
    nodes.cut_power(name)
    (nodes.folder / name).symlink_to(shutil.move(nodes.folder / name, machine))


async def test_a_folder_and_disk_from_before_the_cluster_grew_do_not_serve_alone(cluster):
    nodes = await cluster(1)
    nodes.snapshot("n1")
    first = (nodes.folder / "n1/node.json").read_bytes()
    await nodes.grow(2)
    await nodes.save()
    nodes.cut_power()
    nodes.swap_disk("n1")
    (nodes.folder / "n1/node.json").write_bytes(first)
    nodes.start("n1")
    report = await nodes.reaches("n1", lambda each: each.serving or "trust" in each.awaiting)
    assert not report.serving
    nodes.start("n2", "n3")
    await nodes.check()


async def test_a_lone_node_on_its_own_machine_resumes_by_itself_and_gets_no_peer(cluster, tmp_path):
    nodes = await cluster(1)
    move_out(nodes, "n1", tmp_path / "machine")
    nodes.start()
    await nodes.check()
    (nodes.folder / "n1").unlink()
    with pytest.raises(InputError, match="cluster restore"):
        await nodes.admin(Admin.add, nodes.spare_address())
    with pytest.raises(InputError, match="cluster restore"):
        await nodes.admin(Admin.replace, "n1", nodes.spare_address())
    assert [*nodes.plan.nodes] == ["n1"]


async def test_no_replacement_goes_by_way_of_a_lone_node(cluster):
    nodes = await cluster()
    await nodes.admin(Admin.remove, "n3")
    await nodes.reaches("n1", lambda report: len(report.roster.voters) == 2)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(InputError, match="cluster restore"):
        patch.setattr(layout, "MEMBERS", "on another machine")
        await nodes.admin(Admin.replace, "n2", nodes.plan.nodes["n2"])
    assert len((await nodes.agreement()).roster.voters) == 2


def test_an_operator_s_folder_on_the_first_of_several_machines_is_no_witness(tmp_path):
    layout.create(tmp_path, [Address("a.example", 7400)], layout.Settings())
    (tmp_path / "n1/members.json").touch()
    with pytest.raises(InputError, match="cluster restore"):
        layout.check_may_grow(tmp_path, ClusterPlan.load(tmp_path))


async def test_an_older_release_s_lone_disk_is_trusted_once(cluster, tmp_path):
    nodes = await cluster(1)
    move_out(nodes, "n1", machine := tmp_path / "machine")
    replace(NodeBundle.load(machine), format=4).save(machine)
    nodes.start()
    report = await nodes.reaches("n1", lambda each: each.serving or "trust n1" in each.awaiting)
    assert not report.serving
    await nodes.trust("n1")
    await nodes.check()
    nodes.cut_power()
    nodes.start()
    await nodes.check()
