"""A flap's timeout is seven retries, unless it is stated."""

import json
from itertools import product

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.service.server.calibrating import parse_new, submission_problems
from tests.cli.support import small

TIMERS = [{}, {"retry_s": 1}, {"retry_s": 2}, {"timeout_s": 70}, {"retry_s": 0.5, "timeout_s": 21}]


def read(shared, claimed):
    offers = [{"name": "a"}, {"name": "b", "failures": {"flaps": claimed}}]
    file = small(failures={"flaps": shared | {"per_year": 4}}, offers=offers)
    return parse_new(json.dumps(file).encode(), "c.json", submission_problems)


@pytest.mark.parametrize(("shared", "claimed"), [*product(TIMERS, TIMERS)])
def test_a_timeout_that_is_left_out_follows_the_retry_timer_also_once_stored(shared, claimed):
    fresh = read(shared, claimed)
    for campaign in fresh, Campaign.model_validate_json(fresh.model_dump_json()):
        for offer, given in ("a", shared), ("b", shared | claimed):
            retry_s = given.get("retry_s", 4.295)
            wanted = retry_s, given.get("timeout_s", 7 * retry_s)
            for own in campaign.for_offer(offer), campaign.failing_as(offer):
                flaps = own.failures.flaps
                assert (flaps.retry_s, flaps.timeout_s) == pytest.approx(wanted)


def test_timers_that_an_earlier_release_stored_keep_their_meaning():
    stored = read({"retry_s": 1}, {"retry_s": 2}).model_dump(mode="json")
    stored["failures"]["flaps"]["timeout_s"] = 30.065
    stored["offers"][1]["failures"]["flaps"]["timeout_s"] = None
    for own in Campaign.model_validate(stored).by_offer().values():
        assert own.failures.flaps.timeout_s == 30.065


@pytest.mark.parametrize(
    ("shared", "claimed", "field"),
    [
        ({"retry_s": 9, "timeout_s": 8}, {}, ": failures.flaps"),
        ({"timeout_s": 8}, {"retry_s": 9}, r"offers\[1\].failures.flaps"),
    ],
)
def test_a_timeout_before_the_first_retry_is_refused(shared, claimed, field):
    with pytest.raises(InputError, match=rf"{field}: retry_s \(9\) is more than timeout_s \(8\)"):
        read(shared, claimed)
