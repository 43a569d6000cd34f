"""When the other nodes would keep serving without one."""

import pytest

from fabricsearch.service.node.policy.address import Address, Member
from fabricsearch.service.node.policy.report import Report, Roster
from fabricsearch.service.node.policy.stopping import why_needed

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
    reports = [Report(name=name, run=name, **well | changes.get(name, {})) for name in names]
    said = why_needed("n1", roster, reports)
    assert why in said if why else not said
