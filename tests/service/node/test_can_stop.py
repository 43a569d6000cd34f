"""When the other nodes would keep serving without one."""

from unittest.mock import AsyncMock

import pytest

from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.policy.address import Address, Member
from fabricsearch.service.node.policy.report import Report, Roster
from fabricsearch.service.node.policy.stopping import why_needed
from tests.service.node.nodes import make_all_odd
from tests.waiting import eventually

HERE = Address("127.0.0.1", 7400)


@pytest.mark.parametrize(
    ("voters", "learners", "changes", "why"),
    [
        (1, 0, {}, "a quorum is 1"),
        (3, 0, {}, ""),
        (3, 0, {"n1": {"serving": False}}, ""),
        (3, 0, {"n2": {"serving": False}}, "not ready: n2"),
        (3, 1, {"n2": {"short_of_disk": True}}, "not ready: n2"),
        (3, 0, {"n3": {"wants_defragmenting": True}}, "not ready: n3"),
        (3, 0, {"n2": {"sees": ("n1",)}}, "reach each other"),
        (3, 0, {"n2": {"links": ()}}, "reach each other"),
        (4, 0, {"n4": {"serving": False}}, "a quorum is 3"),
        (5, 0, {"n2": {"serving": False}}, ""),
        (5, 0, {"n2": {"serving": False}, "n3": {"sees": ("n1", "n4")}}, "reach each other"),
    ],
)
def test_whether_n1_can_stop(voters, learners, changes, why):
    names = tuple(f"n{number + 1}" for number in range(voters + learners))
    urls = [Member.of(name, "life", HERE, False).peer_url for name in names]
    roster = Roster(1, tuple(Member(url, learner=at >= voters) for at, url in enumerate(urls)))
    well = {"cluster": "", "roster": roster, "address": HERE, "serving": True, "sees": names}
    well["links"] = (HERE,)
    reports = [Report(name=name, run=name, **well | changes.get(name, {})) for name in names]
    said = why_needed("n1", roster, reports)
    assert why in said if why else not said


async def test_no_node_can_stop_if_the_other_two_lack_raft_s_link(cluster, monkeypatch):
    nodes = await cluster(tls=True)
    monkeypatch.setattr(
        "fabricsearch.service.node.peers.remote.Remote.servers_up", AsyncMock(return_value=1)
    )
    nodes.kill("n3")
    make_all_odd(monkeypatch, "without_raft_s_link_to_n2")
    nodes.start("n3")

    async def may_stop(name):
        return not await nodes.admin(Admin.why_needed, name)

    async def names_the_link():
        why = await nodes.admin(Admin.why_needed, "n1")
        assert why
        return "reach each other" in why

    await nodes.serving()
    await eventually(lambda: may_stop("n2"))
    await eventually(names_the_link)
