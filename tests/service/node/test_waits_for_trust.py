"""Sound majorities that still wait for an operator. Each is an open bug."""

import pytest

from fabricsearch.service.node.policy.decide import Wait
from tests.service.node.test_decide import held, member, paused, running, steps_of


def unmended(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@unmended("a rebooted disk may have lost what the absent node has")
def test_two_of_three_go_on_by_themselves_after_one_of_them_reboots():
    assert not isinstance(steps_of(held("a"), paused("b"), waited_s=3600)[0], Wait)


@unmended("nothing in sight could check a copy of the store")
def test_two_of_three_go_on_by_themselves_though_one_is_behind_the_other_s_log():
    stuck = {"outrun": True, "short_logs": [member("b").address], "waited_s": 3600}
    assert not isinstance(steps_of(paused("a", 5), running("b"), **stuck)[0], Wait)
