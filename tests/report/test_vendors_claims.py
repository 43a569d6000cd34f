"""Offers run as they claim, and the winner really changes where it is said to."""

import json
import math
from random import Random

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.claims import stated_claims
from fabricsearch.campaign.dump import campaign_json
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.claims import crossing
from fabricsearch.decision.downtime import downtime
from fabricsearch.decision.filters import UNFILTERED
from fabricsearch.decision.futures.usual import usual_futures
from fabricsearch.decision.offers import best_by_offer
from fabricsearch.report.claims import claim_notes, trials, weighed
from fabricsearch.report.overview import Overview
from fabricsearch.service.pool.requote import Requote, changes_to_scores
from fabricsearch.simulate.evaluator import Evaluator
from tests.report import samples
from tests.report.test_cuts import GENOME, campaign, offer

OWNERSHIP = {"years": 5, "price_per_kwh": 0.1}


def screened(question):
    own = question.by_offer().items()
    evaluators = {name: Evaluator(each) for name, each in own}
    return [e.score(e.prepare(replace(GENOME, offer=n)), "screen") for n, e in evaluators.items()]


def overview(question):
    front = samples.front(results := screened(question), stage="screen")
    front = replace(front, simulator=results[0].simulator)
    return Overview(question, samples.status(), front, [], every_result=results)


def winner(question):
    return next(iter(best_by_offer(overview(question).ranking)))


def test_an_offer_scores_as_a_campaign_with_its_claims_would():
    cluster = {"link_efficiency": 0.8, "hop_latency_us": 3, "port_pairing": "best"}
    failures = {"restart_minutes": 40, "port_failover": True}
    both = campaign(offer("a", 1) | cluster | {"failures": failures}, offer("b", 1))
    assert parse_campaign(campaign_json(both.model_dump(mode="json"))) == both
    alone = campaign(offer("a", 1), cluster=cluster, failures=failures)
    (a, b), [same] = screened(both), screened(alone)
    assert a == same and a.step_time_s > b.step_time_s
    assert downtime(a, both) == downtime(a, alone) and downtime(a, both).lost > 0
    assert downtime(b, both).lost == 0


def test_a_changed_claim_costs_only_the_scores_that_it_changes():
    old = campaign(offer("a", 1) | {"link_efficiency": 0.9}, offer("b", 1))
    failing = {"failures": {"link_per_year": 1}}
    new = campaign(offer("a", 1) | {"link_efficiency": 0.8}, offer("b", 1) | failing)
    a, b = screened(old)
    assert not changes_to_scores(old, new) and Requote(old, new, "b").reprice(b, b.design) == b
    with pytest.raises(InputError):
        Requote(old, new, "a").reprice(a, a.design)


def rivals(seed):
    rng, found = Random(seed), []
    for name in "ab":
        found.append(own := offer(name, rng.uniform(1, 1.3)))
        own |= {
            "link_efficiency": rng.choice([0.9, 0.93, 0.96]),
            "hop_latency_us": rng.choice([1, 2]),
        }
        own["failures"] = {"switch_per_year": rng.choice([0.01, 0.5]), "port_failover": True}
        own["failures"]["flaps"] = {"per_year": rng.choice([0, 4, 40])}
        own["hardware"]["cables"][0]["failures_per_year"] = rng.choice([0.001, 0.05])
    more = {"ownership": OWNERSHIP if seed % 2 else None, "failures": {}}
    phases = [{"gpus": 64}, {"gpus": 128, "months": 12}] * (seed % 3 == 0)
    return campaign(*found, cluster={"phases": phases}, **more)


@pytest.mark.parametrize("seed", range(6))
def test_the_winner_changes_at_each_stated_value_and_nowhere_else(seed):
    question = rivals(seed)
    now = winner(question)
    for trial in trials(overview(question), UNFILTERED):
        stated, claim = trial.stated, weighed(trial)

        def winner_at(value, stated=stated):
            offers = [
                stated.changed(o, value) if o.name == stated.offer else o for o in question.offers
            ]
            return winner(question.varied(offers=offers))

        assert (winner_at(claim.rivals) != now) == claim.decides, claim
        if isinstance(claim.turns_at, float):
            way = claim.turns_at - claim.stated
            slack = math.copysign(max(0.05 * abs(way), 0.006 * claim.turns_at), way)
            most = 1 if claim.field == "link_efficiency" else math.inf
            beyond = min(max(0, claim.turns_at + slack), most)
            assert (winner_at(claim.turns_at - slack), winner_at(beyond)) == (
                now,
                claim.winner_then,
            )
        elif stated.offer != now and isinstance(claim.stated, float):
            assert winner_at(float(claim.field == "link_efficiency")) == now


@pytest.mark.parametrize(("nic_failover", "loser"), [("port", "a"), ("server", "b")])
def test_a_timer_decides_whichever_way_it_harms(nic_failover, loser):
    """A stall of five minutes saves a restart, but is longer than going round the port."""
    failures = {"repair_minutes": 5, "flaps": {"per_year": 9, "seconds": 300}}
    a, b = (offer(name, 1 if name == loser else 1.01) for name in "ab")
    b["failures"] = {"flaps": {"timeout_s": 600}}
    question = campaign(a, b, cluster={"nic_failover": nic_failover}, failures=failures)
    [claim] = map(weighed, trials(overview(question), UNFILTERED))
    assert winner(question) != loser and claim.decides
    assert 30 < claim.turns_at < 310


def test_the_deciding_claim_is_named_and_doubted_by_a_usual_future():
    question = campaign(offer("fast", 1.1), offer("slow", 1) | {"link_efficiency": 0.5})
    claims = [*map(weighed, trials(overview(question), UNFILTERED))]
    assert claim_notes(claims) == [
        "Offer slow's link_efficiency of 0.5 decides the winner: slow wins if it is over about "
        f"{claims[0].turns_at}."
    ]
    question = rivals(0)
    [future] = (each for each in usual_futures(question, "a") if "rivals" in each.name)
    for before, after in zip(stated_claims(question), stated_claims(future), strict=True):
        assert not before.is_better(after.value, before.value)
    assert future.offers[0] != question.offers[0] and future.offers[1] == question.offers[1]


@pytest.mark.parametrize(
    ("margin", "expected"),
    [
        (lambda x: 7 - x, 7),
        (lambda x: 49 - x * x, 7),
        (lambda x: 1 if x < 7 else -math.inf, 7),
        (lambda x: 1, None),
        (lambda x: 200 - x, None),
    ],
)
def test_a_crossing_is_found_from_either_side_of_the_first_try(margin, expected):
    for first in 1.1, 50:
        assert crossing(margin, 1, first, 100) == (expected and pytest.approx(expected, rel=0.01))


@pytest.mark.parametrize(
    ("claim", "message"),
    [
        ({"link_efficiency": 95}, "link_efficiency: must be at most 1,"),
        (
            {"failures": {"link_per_yaer": 1}},
            "failures.link_per_yaer: .*did you mean link_per_year",
        ),
        ({"failures": {"restart_minutes": -1}}, "failures.restart_minutes: must be at least 0"),
        ({"port_pairing": "any"}, "port_pairing: must be"),
    ],
)
def test_a_mistake_names_its_line(claim, message):
    values = campaign(offer("a", 1)).model_dump(mode="json")
    values["offers"][0] |= claim
    with pytest.raises(InputError, match=rf"quote:\d+: offers\[0\].{message}"):
        parse_campaign(json.dumps(values, indent=1).encode(), "quote")
