import math

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate import giving_up
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.result import Rivals
from fabricsearch.simulate.screen import router, stage
from tests.fabric.campaigns import cable_list
from tests.simulate.screen.test_short_cuts import FORWARDING, campaign_with
from tests.simulate.test_evaluator import MOE, RELAYING, TOP_OF_RACK, UNEVEN
from tests.simulate.test_evaluator import scored as scored_among
from validation.screen.bounds import TOLERANCE, best_cases, excess
from validation.screen.cases import campaign_of, random_case

BEATS_ALL = ((0, 0, 1),)


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(giving_up, "LEAST_PATIENCE_S", -1.0)
    monkeypatch.setattr(giving_up, "PATIENCE_S", -1.0)
    monkeypatch.setattr(giving_up, "NEWS_S", -1.0)
    monkeypatch.setattr(stage, "FIRST_S", 0.0)


def scored(campaign, design, rivals=None, most_s=None):
    return scored_among(campaign, design, None if rivals is None else Rivals.of(rivals, most_s))


def refusal(campaign, design, *terms):
    with pytest.raises(Unbuildable) as error:
        scored(campaign, design, *terms)
    return error.value.limit


@pytest.mark.parametrize("seed", range(200, 260))
def test_no_bound_passes_the_score_or_changes_it(seed):
    campaign, graph = random_case(seed)
    design = CableList(cable_list(graph))
    evaluator = Evaluator(campaign)
    result, found = best_cases(evaluator, evaluator.prepare(design))
    assert result == scored(campaign, design)
    assert not found or excess(result, found) <= TOLERANCE


@pytest.mark.usefixtures("impatient")
def test_a_dear_wiring_is_given_up_only_if_even_its_best_case_is_beaten():
    campaign = campaign_of(RELAYING, MOE)
    exact = scored(campaign, UNEVEN)
    cost, step_s, resilience = exact.cost, exact.step_time_s, exact.resilience
    ideal_share = Evaluator(campaign).placed.ideal_s / step_s
    step_margin, margin = ((1 - share) / 3 for share in (ideal_share, resilience))
    assert step_margin > 1e-3
    near_misses = (
        (cost + 1, 0, 1),
        (0, step_s / (1 + 0.99 * step_margin), 1),
        (0, 0, resilience * (1 + 0.99 * margin)),
    )
    assert scored(campaign, UNEVEN, near_misses) == exact
    assert refusal(campaign, UNEVEN, ((cost, step_s / (1 + 1.01 * step_margin), 1),)) == "beaten"
    when_healthy = resilience * exact.failure_slowdown
    beyond = when_healthy * (1 + 1.01 * (1 - when_healthy) / 3)
    assert refusal(campaign, UNEVEN, ((cost, 0, beyond),)) == "beaten"


@pytest.mark.usefixtures("impatient")
def test_no_wiring_is_given_up_for_a_rival_that_the_fine_stage_would_find_slower():
    """On racks, the fine stage may add a quarter to a rival's delay."""
    campaign = campaign_of(RELAYING, MOE)
    exact, ideal_s = scored(campaign, UNEVEN), Evaluator(campaign).placed.ideal_s
    rival_s = ideal_s + (exact.step_time_s - ideal_s) / 1.25
    assert scored(campaign, UNEVEN, ((exact.cost, rival_s, 1),)) == exact


@pytest.mark.usefixtures("impatient")
def test_a_rival_may_lose_as_many_servers_but_no_more():
    campaign = campaign_of({"gpus": 64}, MOE)
    exact = scored(campaign, TOP_OF_RACK)
    assert exact.resilience < 0
    assert refusal(campaign, TOP_OF_RACK, ((0, 0, exact.resilience),)) == "beaten"
    assert scored(campaign, TOP_OF_RACK, ((0, 0, exact.resilience - 1e-6),)) == exact


@pytest.mark.parametrize("stages", [1, 2])
def test_a_glance_at_the_traffic_shows_most_of_the_delay(stages):
    workload = MOE | {"parallel": {"pp": stages, "ep": 32}, "model": MOE["model"] | {"experts": 32}}
    workload |= {"ep_overlap": 0, "global_batch": 2048}
    campaign = campaign_of(
        RELAYING | {"scattered_share": 0, "drained_share": 0}, workload, routing="spray"
    )
    evaluator = Evaluator(campaign)
    result, found = best_cases(evaluator, evaluator.prepare(UNEVEN))
    ideal_s, glances = evaluator.placed.ideal_s, len(evaluator.agenda.telling_packed)
    assert found[0][0] == ideal_s
    assert found[glances][0] - ideal_s > 0.5 * (result.step_time_s - ideal_s)


def test_a_cheap_wiring_is_scored_even_if_it_is_beaten():
    campaign = campaign_of(RELAYING, MOE)
    assert scored(campaign, TOP_OF_RACK, BEATS_ALL) == scored(campaign, TOP_OF_RACK)


def test_a_wiring_is_handed_back_only_if_it_promises_more_than_a_limit():
    campaign = campaign_of(RELAYING, MOE)
    assert refusal(campaign, UNEVEN, (), 1e-6) == "effort"
    assert refusal(campaign, UNEVEN, BEATS_ALL, 1e-6) == "effort"
    assert scored(campaign, UNEVEN, (), 1.0) == scored(campaign, UNEVEN)


@pytest.mark.usefixtures("impatient")
def test_very_dear_loads_make_few_rounds_and_the_same_score(monkeypatch):
    monkeypatch.setattr(stage, "SHARE_S", 2e-7)
    campaign, rounds = campaign_with("ecmp"), []

    def spread(work, *arguments):
        rounds.append(work.__name__)
        return in_turn(work, *arguments)

    def routing_rounds(together_s):
        monkeypatch.setattr(giving_up, "TOGETHER_S", together_s)
        rounds.clear()
        evaluator = Evaluator(campaign, spread)
        result = evaluator.score(evaluator.prepare(FORWARDING), "screen", Rivals.of(((0, 9e9, 1),)))
        assert result == scored(campaign, FORWARDING)
        return rounds.count("_share")

    monkeypatch.setattr(giving_up, "GLANCE_S", -1.0)
    assert routing_rounds(0) < routing_rounds(math.inf)


def test_a_large_wiring_may_pause_between_the_first_shares_of_its_loads(monkeypatch):
    monkeypatch.setattr(router, "_LIGHT", 0)
    campaign, rounds = campaign_with("ecmp"), []

    def spread(work, parts, *arguments):
        rounds.append((work.__name__, len(parts)))
        return in_turn(work, parts, *arguments)

    evaluator = Evaluator(campaign, spread)
    assert evaluator.score(evaluator.prepare(FORWARDING), "screen") == scored(campaign, FORWARDING)
    assert rounds[0] == ("_begin", len({k for job in evaluator.agenda.jobs for k in job.loads}))
