"""A wrong `trust` deletes no copy, whatever the era is called and however full the store is."""

import asyncio
import contextlib
import os
import shutil

import pytest

from fabricsearch.service.node.deploy import backup, layout
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.store.base import prefix
from tests.service.node.nodes import Nodes, make_all_odd
from tests.service.node.test_backups import commit
from tests.store.etcd_cluster import patiently


def forget_the_eras(nodes, name):
    (nodes.data(name) / "member.json").unlink()
    (nodes.folder / name / "members.json").unlink()


@pytest.mark.parametrize("remembers", [True, False])
async def test_a_wrong_trust_deletes_no_copy_that_an_earlier_trust_went_on_from(cluster, remembers):
    nodes = await cluster()
    nodes.cut_power("n3")
    nodes.snapshot("n1")
    nodes.cut_power("n2")
    nodes.start("n2")
    await nodes.waits("n2", "cluster trust n2")
    await nodes.trust("n2")
    await nodes.serving("n1", "n2")
    await nodes.save()
    nodes.cut_power("n1", "n2")
    nodes.swap_disk("n1")
    nodes.start("n1", "n3")
    await nodes.waits("n3", "cluster trust n3")
    await nodes.trust("n3")
    await nodes.serving("n1", "n3")
    await nodes.save(200)
    if not remembers:
        forget_the_eras(nodes, "n2")
    nodes.start("n2")
    report = await nodes.reaches("n2", lambda each: each.serving or "stays out" in each.awaiting)
    assert not report.serving
    nodes.cut_power()
    nodes.start()
    await nodes.waits("n2", "stays out")
    await nodes.serving("n1", "n3")
    nodes.kill("n2")
    shutil.rmtree(nodes.data("n2"))
    nodes.start("n2")
    await nodes.serving()
    async with nodes.store() as store:
        [found] = (await patiently(lambda: store.read(prefix(b"t/")))).spans
    assert len(found) == 220


@pytest.mark.parametrize("oddity", ["none", "quiet"], ids=["from its store", "from its log"])
async def test_a_node_that_has_forgotten_its_era_reads_that_and_rejoins(
    cluster, monkeypatch, oddity
):
    make_all_odd(monkeypatch, oddity)
    nodes = await cluster()
    nodes.cut_power()
    nodes.start("n1", "n2")
    await nodes.trust("n1")
    shutil.rmtree(nodes.data("n3"))
    await nodes.serving("n1", "n2")
    await nodes.save(50)
    nodes.cut_power()
    forget_the_eras(nodes, "n2")
    nodes.start()
    await nodes.check()
    nodes.cut_power("n3")
    forget_the_eras(nodes, "n3")
    nodes.start("n3")
    await nodes.check()


@pytest.mark.parametrize("has_no_majority", [True, False])
async def test_a_wrong_trust_deletes_no_copy_if_power_fails_before_its_record(
    cluster, monkeypatch, has_no_majority
):
    nodes = await cluster()
    nodes.cut_power("n1")
    await nodes.save()
    nodes.cut_power()
    shutil.rmtree(nodes.data("n2"))
    make_all_odd(monkeypatch, "late_to_record_an_era")
    nodes.start("n1", "n2")
    await nodes.trust("n1")
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        for _ in range(200):
            await patiently(lambda: remote.confirm(nodes.plan.nodes["n1"]))
    nodes.cut_power()
    make_all_odd(monkeypatch, "late_to_vouch")
    late = nodes.folder / "n2/late"
    if has_no_majority:
        late.touch()
    nodes.start()
    report = await nodes.reaches("n3", lambda each: each.serving or "stays out" in each.awaiting)
    assert not report.serving
    late.unlink(missing_ok=True)
    await nodes.serving("n1", "n2")


async def test_a_wrong_trust_of_full_stores_deletes_no_copy(cluster):
    nodes = await cluster(quota_mib=8)
    await nodes.fill()
    await asyncio.sleep(1)
    nodes.cut_power("n3")
    nodes.kill("n1")
    nodes.copy_disk("n1")
    nodes.start("n1")
    await commit(nodes, deletes=[prefix(b"big/")])
    await nodes.save()
    nodes.cut_power("n1", "n2")
    nodes.swap_disk("n1")
    nodes.start("n1", "n3")
    await nodes.trust("n3")
    await nodes.serving("n1", "n3")
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        goal = (await nodes.agreement()).roster.position + 1000
        while (await nodes.agreement()).roster.position < goal:  # As a minute of reads would.
            await asyncio.gather(*(remote.agreement([nodes.plan.nodes["n1"]]) for _ in range(50)))
    nodes.start("n2")
    report = await nodes.reaches("n2", lambda each: each.serving or "stays out" in each.awaiting)
    assert not report.serving


async def test_a_node_of_a_cluster_that_was_restored_full_rejoins(cluster, tmp_path):
    """Such a store has only a note of its first era."""
    old, new = await cluster(1, quota_mib=64), Nodes(tmp_path / "new")
    for number in range(40):
        await commit(old, puts=[(b"big/%d" % number, os.urandom(500_000))])
    with (tmp_path / "backup").open("wb") as file:
        await old.admin(backup.back_up, file)
    old.kill()
    settings = layout.Settings(tls=False, servers=1, quota_mib=8)
    backup.restore(tmp_path / "backup", new.folder, free_addresses(3, 1), settings)
    try:
        new.found()
        await new.serving()
        new.kill("n3")
        new.start("n3")
        report = await new.reaches("n3", lambda each: each.serving or "stays out" in each.awaiting)
        assert report.serving
    finally:
        new.kill()
