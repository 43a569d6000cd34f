"""Which versions of etcd, and releases of fabricsearch, run together."""

import asyncio
import os
import re
import shutil
from itertools import product

import aiohttp
import pytest

from fabricsearch import __version__
from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import backup, layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.etcd_files.bolt import tree_in
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.raft_log import has_members_of, read_log
from fabricsearch.service.node.etcd_files.tables import tables_in
from fabricsearch.service.node.host import children
from fabricsearch.service.node.host.etcd_command import check_installed
from fabricsearch.service.node.policy.address import SUPERVISOR
from fabricsearch.service.node.policy.decide import Fetch, Found, Start, Wait
from fabricsearch.service.node.policy.versions import refusal_by_own_disk
from fabricsearch.service.node.supervise import etcd_trial
from tests.service.node.nodes import Nodes
from tests.service.node.test_decide import THREE, beside, empty, held, paused, serving, steps_of
from tests.service.node.test_fetching import flush
from tests.service.node.test_fetching_faults import odd as odd
from tests.waiting import eventually


@pytest.fixture
def install(tmp_path, monkeypatch):
    def write(version):
        program = tmp_path / "etcd"
        program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
        program.chmod(0o700)

    monkeypatch.setenv("PATH", str(tmp_path))
    return write


@pytest.mark.parametrize(
    ("usable", "unusable"),
    [
        ("3.4.23", "3.4.22"),
        ("3.6.5", "3.6.4"),
        ("3.5.7", "3.5.2"),
        ("3.6.14", "3.7.0"),
        ("3.4.100", "3.3.27"),
    ],
)
def test_only_known_good_releases_are_used(install, usable, unusable):
    install(usable)
    check_installed()
    install(unusable)
    with pytest.raises(InputError, match=f"is etcd {unusable}, which nodes cannot use: install"):
        check_installed()


VERSIONS = (3, 4, 23), (3, 4, 45), (3, 5, 7), (3, 5, 25), (3, 5, 26), (3, 5, 37), (3, 6, 5)


def must_not_join(own, cluster):
    return own[:2] < cluster[:2] or (own >= (3, 6) and cluster < (3, 5, 26))


@pytest.mark.parametrize(("own", "theirs"), [*product(VERSIONS, repeat=2)], ids=str)
def test_a_node_joins_or_upgrades_exactly_if_the_versions_can_follow_each_other(own, theirs):
    peers = [serving(name, etcd=theirs, etcd_ran=theirs) for name in "abc"]
    for me in (empty("a", etcd=own), empty("d", etcd=own), held("a", 5, etcd=own)):
        step = beside(THREE, me, *(each for each in peers if each.name != me.name))
        assert type(step) is (Wait if must_not_join(own, theirs) else Fetch)
    assert bool(refusal_by_own_disk(own, theirs)) == must_not_join(own, theirs)


def test_the_first_3_6_starts_only_once_it_has_seen_that_all_others_can_follow():
    ready, early = ({"etcd": each, "etcd_ran": each} for each in ((3, 5, 26), (3, 5, 25)))
    me = paused("a", 5, etcd=(3, 6, 5), etcd_ran=(3, 5, 26))
    assert "start c" in beside(THREE, me, serving("b", **ready)).reason
    assert "stop c" in beside(THREE, me, serving("b", **ready), paused("c", **early)).reason
    assert beside(THREE, me, serving("b", **ready), paused("c", **ready)) == Start()
    second = serving("b", etcd=(3, 6, 5), etcd_ran=(3, 6, 5))
    assert beside(THREE, me, second) == Start()
    assert "3.5.26" in beside(THREE, paused("c", 5, **early), second).reason


def test_a_new_cluster_forms_without_a_3_6_that_would_stop_it():
    new = empty("a", etcd=(3, 6, 5)), empty("b", etcd=(3, 4, 23)), empty("c", etcd=(3, 4, 23))
    first, *rest = steps_of(*new, seeded=True, planned="abc")
    assert "would stop b, c" in first.reason and rest == [Found()] * 2


async def test_an_emptied_node_with_3_6_stays_out_of_a_cluster_of_3_4(
    cluster, tmp_path, monkeypatch
):
    """A stand-in calls itself 3.6.18, and runs the installed etcd."""
    if check_installed() >= (3, 5, 26):
        pytest.skip("3.6 may join this etcd")
    nodes = await cluster()
    nodes.cut_power("n3")
    shutil.rmtree(nodes.data("n3"))
    (program := tmp_path / "etcd").write_text(
        '#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: 3.6.18" && exit\n'
        f'exec {shutil.which("etcd")} "$@"\n'
    )
    program.chmod(0o700)
    with monkeypatch.context() as patch:
        patch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
        nodes.start("n3")
    report = await nodes.reaches("n3", lambda each: each.serving or "would stop" in each.awaiting)
    assert report.held
    await nodes.save()
    nodes.kill("n3")
    nodes.start("n3")
    await nodes.check()


def test_the_installed_etcd_passes_its_trial(tmp_path):
    with children.locked(tmp_path, 0) as lock:
        assert etcd_trial.try_out(lock)


async def test_no_node_starts_on_an_etcd_whose_status_gives_the_current_term(tmp_path, monkeypatch):
    """Stand-ins run the installed programs, but for its version and the term in a status."""
    scripts = {
        "etcd": '[ "$1" = --version ] && echo "etcd Version: 3.4.99" && exit\nexec {} "$@"',
        "etcdctl": f"""{{}} "$@" | {shutil.which("sed")} 's/"raftTerm":/&1/'""",
    }
    for name, script in scripts.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script.format(shutil.which(name))}\n")
        (tmp_path / name).chmod(0o700)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    nodes = Nodes.create(tmp_path / "cluster", 1)
    nodes.start()
    try:
        await eventually(lambda: re.search("confirm writes that they|step:", nodes.log("n1")))
    finally:
        nodes.kill()
    assert "step:" not in nodes.log("n1")


async def lists_its_log_s_members(nodes, name):
    await flush(nodes, name)
    nodes.kill(name)
    with store_file(folder := nodes.data(name) / "etcd").open("rb") as file:
        return has_members_of(read_log(folder), tables_in(tree_in(file)))


async def test_members_that_a_restore_left_in_the_store_are_found(cluster, tmp_path):
    """etcd 3.4 leaves the earlier cluster's there, and 3.6 would believe them."""
    if check_installed() >= (3, 5):
        pytest.skip("this etcd leaves none")
    old = await cluster(1)
    await old.grow(2)
    with (tmp_path / "backup").open("wb") as file:
        await old.admin(backup.back_up, file)
    assert await lists_its_log_s_members(old, "n1")
    old.kill()
    new, settings = Nodes(tmp_path / "new"), layout.Settings(tls=False, servers=1)
    backup.restore(tmp_path / "backup", new.folder, free_addresses(1, 1), settings)
    try:
        new.found()
        assert not await lists_its_log_s_members(new, "n1")
    finally:
        new.kill()
        shutil.rmtree(new.folder)


async def test_a_node_of_another_release_is_refused_until_the_majority_runs_it(cluster, odd):
    nodes = await cluster()
    odd("of_a_later_release")
    nodes.kill("n3")
    nodes.start("n3")
    assert "A cluster runs one release" in await nodes.ends("n3")
    await nodes.save()
    nodes.kill("n1", "n2")
    nodes.start("n3")
    odd("none")
    nodes.start("n1")
    await nodes.waits("n1", "runs fabricsearch 9.0.0")
    status = await asyncio.to_thread(Admin(nodes.folder).status)
    assert not status.available and "runs fabricsearch 9.0.0" in status.nodes[2].awaiting
    nodes.start("n2")
    assert "A cluster runs one release" in await nodes.ends("n3")
    await nodes.check()


async def test_a_caller_that_names_no_release_gets_the_answer_at_which_0_5_0_ends(cluster):
    nodes = await cluster(1)
    url = f"{nodes.plan.nodes['n1'].url(SUPERVISOR, tls=False)}/{nodes.plan.cluster}/report"
    async with aiohttp.ClientSession() as session, session.get(url) as reply:
        assert reply.status == 409
        assert re.search(f"runs fabricsearch {__version__}.*0.5.0 or earlier", await reply.text())
