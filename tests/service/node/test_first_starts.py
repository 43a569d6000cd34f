"""A new cluster's nodes are killed after etcd has made its log, and before that has an entry."""

import os
import shutil

import pytest

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.host.bundle import founders
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE, Disk
from tests.service.node.nodes import Nodes
from tests.waiting import eventually


def leave_an_empty_log(site):
    plan = site.plan
    members = founders(plan.cluster, plan.nodes, plan.tls)
    [me] = (each for each in members if each.name == site.name)
    disk = Disk(site, Roster(0, members))
    disk.become(me)
    log = etcd_log.NewLog(disk.etcd, me.id, plan.etcd_cluster_id, None)
    log.add([(etcd_log.SNAPSHOT, etcd_log.numbers(0, 0))])
    log.finish()


@pytest.mark.parametrize("count", [1, 3])
async def test_it_forms_at_the_next_start(tmp_path, monkeypatch, count):
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "marks"))
    nodes = Nodes.create(tmp_path / "cluster", count)
    for name in nodes.plan.nodes:
        leave_an_empty_log(Site.load(nodes.folder / name))
    nodes.start()
    try:
        await nodes.serving()
        await nodes.save()
        await nodes.check()
    finally:
        nodes.kill()


async def test_it_forms_after_its_member_had_stalled_there(tmp_path, monkeypatch):
    monkeypatch.setenv(MARKS_VARIABLE, str(tmp_path / "marks"))
    nodes = Nodes.create(tmp_path / "cluster", 1)
    leave_an_empty_log(Site.load(nodes.folder / "n1"))
    folder = nodes.data("n1") / "etcd"
    empty = shutil.move(folder, tmp_path / "empty")
    (tmp_path / "etcd").write_text(
        f'#!/bin/sh\n[ "$1" = --version ] && exec {shutil.which("etcd")} --version\n'
        f"/bin/cp -r {empty}/. {folder}\nexec /bin/sleep 600\n"
    )
    (tmp_path / "etcd").chmod(0o700)
    try:
        with monkeypatch.context() as stalling:
            stalling.setenv("PATH", str(tmp_path), prepend=os.pathsep)
            nodes.start()
        await eventually(lambda: etcd_log.segments(folder))
        await nodes.reaches("n1", lambda report: "no majority" in report.awaiting)
        nodes.cut_power()
        assert (nodes.folder / "n1/seed").exists()
        nodes.start()
        await nodes.serving()
        assert not (nodes.folder / "n1/seed").exists()
    finally:
        nodes.kill()
