"""Flapping links and simulated dead ones in the time lost to failures, by hand."""

import json

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.claims import stated_claims
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.failures import Failures
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.downtime import downtime
from fabricsearch.decision.filters import Question
from fabricsearch.decision.question import Evidence
from fabricsearch.service.pool.requote import changes_to_scores
from tests.cli.support import small
from tests.report.test_pick import RATES, YEAR_MINUTES, homed, overview
from tests.report.test_question import PRICE, at

NO_FAILURES = {"link_per_year": 0, "optic_per_year": 0, "switch_per_year": 0}
RETRY_S = 4.096e-6 * 2**20


def lost(wiring, failover=True, **flaps):
    """A year's stops, and its lost seconds."""
    rates = Failures(**NO_FAILURES, port_failover=failover, flaps={"per_year": 2} | flaps)
    found = downtime(wiring, overview([], rates=rates).campaign)
    return found.stops, pytest.approx(found.lost * YEAR_MINUTES * 60, rel=1e-4)


@pytest.mark.parametrize(("seconds", "retries"), [(0.01, 1), (4.2, 1), (4.4, 2), (30, 7)])
@pytest.mark.parametrize("failover", [False, True])
def test_a_short_flap_stalls_the_job_until_the_next_retry(seconds, retries, failover):
    """Switches route round the ten links between them, which then cost one retry each."""
    wiring = homed(1, 2, link_slowdowns=(0.25, 0.0))
    expected_s = 2 * (128 * retries + 10) * RETRY_S
    assert lost(wiring, failover, seconds=seconds) == (0, expected_s)


def test_past_the_timeout_a_flap_is_a_dead_port():
    wiring, trunks_s = homed(1, 2, link_slowdowns=(0.25, 0.25)), 10 * (RETRY_S + 31 / 5)
    assert lost(wiring, False, seconds=31) == (256, 2 * (128 * 25 * 60 + trunks_s))
    assert lost(wiring, True, seconds=31) == (0, 2 * (128 * (7 * RETRY_S + 3600 / 5) + trunks_s))
    assert lost(wiring, False, seconds=31, timeout_s=60)[0] == 0


def test_a_link_that_nothing_stands_in_for_is_not_routed_round():
    wiring = homed(1, 1, lifelines=(64, 4), link_slowdowns=(0.0, 0.0))
    assert lost(wiring, seconds=5) == (0, 2 * (68 * 2 + 6) * RETRY_S)
    assert lost(wiring, seconds=60) == (136, 2 * (68 * 25 * 60 + 6 * RETRY_S))


def test_a_finalists_own_slowdowns_replace_the_fixed_shares():
    campaign = overview([], rates=RATES).campaign
    minutes = 100 * (128 * 5 * 0.08 / 1.08 + 10 * 5 * 0.001 / 1.001 + 2 * 3 * 0.1 / 1.1)
    found = downtime(homed(1, 2, link_slowdowns=(0.08, 0.001)), campaign)
    assert found.lost == pytest.approx(minutes / YEAR_MINUTES)


def read(**sections):
    return parse_campaign(json.dumps(small(**sections), indent=1).encode(), "c.json")


def test_an_offer_claims_only_the_flaps_that_it_states_and_no_score_changes():
    offers = [{"name": "a", "failures": {"flaps": {"per_year": 1}}}, {"name": "b"}]
    campaign = read(failures={"flaps": {"per_year": 4, "seconds": 40}}, offers=offers)
    stored = Campaign.model_validate_json(campaign.model_dump_json())
    flaps = [own.failures.flaps for own in stored.by_offer().values()]
    assert [(each.per_year, each.seconds) for each in flaps] == [(1, 40), (4, 40)]
    assert [claim.name for claim in stated_claims(stored)] == ["failures.flaps.per_year"]
    assert not changes_to_scores(read(offers=[{"name": "a"}, {"name": "b"}]), stored)


@pytest.mark.parametrize(
    ("flaps", "message"),
    [({"seconds": 0}, "must be at least"), ({"second": 3}, "did you mean seconds")],
)
def test_a_mistake_names_its_line(flaps, message):
    with pytest.raises(InputError, match=rf"c.json:\d+: failures.flaps.*{message}"):
        read(failures={"flaps": flaps})


@pytest.mark.parametrize(("slowdown", "is_challenged"), [(0.04, False), (0.5, True)])
def test_a_finalist_whose_dead_links_prove_dear_meets_more_rivals(slowdown, is_challenged):
    """Each further wiring is 0.1% slower than the one before, and no cheaper."""
    campaign = overview([], rates=RATES, gpu_price=PRICE).campaign
    wirings = [replace(homed(n, 2), step_time_s=1 + n / 1000) for n in range(1, 30)]
    log = [at(stage, each) for stage in ("screen", "fine") for each in wirings]
    while (plan := Evidence(campaign, log).plan(Question())).keys:
        asked = (each for each in wirings if each.key in plan.keys)
        log += (at(plan.stage, each, link_slowdowns=(slowdown, 0.005)) for each in asked)
    assert (sum(each.stage == "final" for each in log) > 10) == is_challenged
