"""`trust` and `replace` act only on what is so, and say what they have done."""

import asyncio
import os
import signal

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.store.base import Unavailable
from tests.service.node.nodes import make_all_odd
from tests.service.node.test_joining import members_of


async def test_trust_is_refused_beside_a_majority_and_works_as_soon_as_that_is_lost(cluster):
    nodes = await cluster()
    with pytest.raises(InputError, match="no disk was trusted"):
        await nodes.admin(Admin.trust, "n1")
    os.kill(nodes.processes["n1"].pid, signal.SIGSTOP)  # It still takes itself to serve.
    nodes.cut_power("n2", "n3")
    nodes.start("n2")
    await nodes.waits("n2", "cannot prove")
    nodes.resume("n1")
    await nodes.trust("n1")
    await asyncio.to_thread(Admin(nodes.folder).await_trusted, "n1")
    await nodes.check()


@pytest.mark.parametrize("is_restarted", [False, True])
async def test_trust_does_not_cover_a_disk_that_is_swapped_in(cluster, monkeypatch, is_restarted):
    make_all_odd(monkeypatch, "slow_to_obey")
    nodes = await cluster()
    nodes.cut_power("n3")
    nodes.snapshot("n2")
    await nodes.save()
    nodes.cut_power()
    (late := nodes.folder / "late").touch()
    nodes.start("n2", "n3")
    await nodes.waits("n3", "logs with n1.")
    await nodes.trust("n3")
    for name in ("n2", "n3"):
        await nodes.waits(name, "it is slow")
    (nodes.cut_power if is_restarted else nodes.pause)("n2")
    nodes.swap_disk("n2")
    (nodes.start if is_restarted else nodes.resume)("n2")
    await nodes.reaches("n3", lambda report: not report.trusted)
    late.unlink()
    for name in ("n2", "n3"):
        await nodes.waits(name, "logs with n1.")
    monkeypatch.setattr("fabricsearch.service.node.deploy.admin.NOTICE_S", 0)
    with pytest.raises(Unavailable, match="the trust has lapsed"):
        await asyncio.to_thread(Admin(nodes.folder).await_trusted, "n3")
    nodes.start("n1")
    await nodes.check()


@pytest.mark.parametrize("what", ["member", "node"])
async def test_a_node_that_is_away_for_a_moment_keeps_its_vote_when_replaced(cluster, what):
    nodes = await cluster()
    if what == "member":
        members_of(nodes, "n2")[0].suspend()
    else:
        nodes.kill("n2")
        nodes.start("n2")
    await nodes.admin(Admin.replace, "n2", nodes.spare_address())
    assert [*nodes.plan.replaced] == ["n2"]
    roster = (await nodes.agreement()).roster
    assert (len(roster.voters), roster.retired) == (3, ())
