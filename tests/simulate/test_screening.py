import math
import pickle
import random

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.match import MATCH
from fabricsearch.search.race.aims import FAR_SHARE
from fabricsearch.simulate import confirming, giving_up, screening
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.result import SLACK, PutOff, Rivals, is_sound
from fabricsearch.simulate.screen import stage
from fabricsearch.simulate.screen.fluid import Fluid
from fabricsearch.simulate.screen.worst.guesses import Guessed, Guesses
from tests.fabric.campaigns import cable_list
from tests.simulate.failure_cases import random_trials
from tests.simulate.screen.test_short_cuts import FORWARDING, RING_OF_LEAVES, campaign_with
from tests.simulate.test_evaluator import MOE, RELAYING, TOP_OF_RACK, UNEVEN
from tests.simulate.test_evaluator import scored as scored_among
from validation.screen.bounds import (
    is_dominated,
    is_right,
    long_loops,
    noting_best_cases,
    scores_of,
)
from validation.screen.cases import campaign_of, random_case

BEATS_ALL, BEATS_NONE = [(0, 0, 1)], [(0, 9e9, 1)]


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(giving_up, "LEAST_PATIENCE_S", 0.0)
    monkeypatch.setattr(giving_up, "PATIENCE_S", 0.0)
    monkeypatch.setattr(screening, "NEWS_S", -1.0)
    monkeypatch.setattr(screening, "SAMPLE_S", 0.0)
    monkeypatch.setattr(stage, "FIRST_S", 0.0)


@pytest.fixture
def sketchy(monkeypatch):
    monkeypatch.setattr(screening, "MANY_EVENTS", 0)
    monkeypatch.setattr(screening, "ROUGHNESS", math.inf)


def scored(campaign, design, rivals=None, most_s=None):
    return scored_among(campaign, design, None if rivals is None else Rivals.of(rivals, most_s))


def refusal(campaign, design, *terms):
    with pytest.raises(Unbuildable) as error:
        scored(campaign, design, *terms)
    return error.value.limit


@pytest.mark.parametrize("seed", range(200, 280))
def test_a_bound_is_sound_and_dominated_and_any_other_result_is_exact(seed, request):
    if seed % 2:
        request.getfixturevalue("impatient")
    if seed >= 260:
        request.getfixturevalue("sketchy")
    (campaign, graph), chance = random_case(seed), random.Random(seed)
    evaluator = Evaluator(campaign)
    candidate = evaluator.prepare(CableList(cable_list(graph)))
    exact = evaluator.score(candidate, "screen")
    for spread in 0, 1e-3, 0.03, 0.3:
        nearby = [
            [x + abs(x) * chance.gauss(0, spread) for x in scores_of(exact)] for _ in "abcdef"
        ]
        rivals, found = Rivals.of(nearby), []
        with noting_best_cases(found):
            try:
                result = evaluator.score(candidate, "screen", rivals)
            except Unbuildable:
                result = None
        assert is_right(result, found, rivals, exact, long_loops(evaluator))
        assert result == exact or is_dominated(scores_of(exact), rivals)


def test_a_bound_that_is_dominated_when_healthy_takes_no_failure_and_no_drained_job(monkeypatch):
    campaign = campaign_of(RELAYING, MOE)
    [exact] = scored(campaign, UNEVEN).workloads.values()
    assert min(exact.failure_s, exact.drained_s) > exact.packed_s
    monkeypatch.delattr(stage.Screen, "table")
    result = scored(campaign, UNEVEN, BEATS_ALL)
    [bound] = result.workloads.values()
    assert (result.stage, bound.scattered_s) == ("bound", exact.scattered_s)
    assert bound.failure_s == bound.drained_s == exact.packed_s


@pytest.mark.parametrize("seed", [1, 8, 21, 25, 27])
def test_a_rival_that_is_as_resilient_by_its_outage_wins_without_the_search(seed, monkeypatch):
    trials = random_trials(seed)
    evaluator, candidate = trials.evaluator, trials.candidate
    exact = evaluator.score(candidate, "screen")
    with monkeypatch.context() as by_the_table:
        by_the_table.setattr(confirming, "_MILD", math.inf)
        assert evaluator.score(candidate, "screen").resilience > exact.resilience
    monkeypatch.delattr(screening, "worst_failures")
    bound = evaluator.score(candidate, "screen", rivals := Rivals.of([(0, 0, exact.resilience)]))
    assert bound.stage == "bound" and is_right(bound, [], rivals, exact)


def test_failures_in_pieces_stop_once_a_rival_is_sure_to_win(monkeypatch):
    monkeypatch.setattr(stage, "FIRST_S", 0)
    monkeypatch.setattr(stage, "BATCH_S", 1e-4)
    monkeypatch.setattr(Guesses, "tried", lambda _, __, jobs, ___: [Guessed(0, 0, 0)] * len(jobs))
    campaign, pieces = campaign_with("ecmp"), []

    def spread(work, *arguments):
        for outcome in in_turn(work, *arguments):
            pieces.append(work.__name__)
            yield outcome

    evaluator = Evaluator(campaign, spread)
    exact = evaluator.score(candidate := evaluator.prepare(RING_OF_LEAVES), "screen")
    every, when_healthy = pieces.count("_fail"), exact.resilience * exact.failure_slowdown
    rivals = Rivals.of([(0, 0, (exact.resilience + when_healthy) / 2)])
    bound = evaluator.score(candidate, "screen", rivals)
    assert bound.stage == "bound"
    assert is_right(bound, [], rivals, exact)
    assert pieces.count("_fail") - every < every / 2


@pytest.mark.usefixtures("impatient")
def test_a_slow_wiring_is_given_up_only_for_a_rival_that_wins_by_the_margin():
    campaign = campaign_of(RELAYING, MOE)
    exact, ideal_s = scored(campaign, UNEVEN), Evaluator(campaign).placed.ideal_s
    assert refusal(campaign, UNEVEN, [(exact.cost, ideal_s, 1)]) == "beaten"
    assert scored(campaign, UNEVEN, [(exact.cost + 1, 0, 1)]) == exact
    # On racks, the fine stage may add a quarter to a rival's delay.
    rival_s = ideal_s + (exact.step_time_s - ideal_s) / 1.25
    assert scored(campaign, UNEVEN, [(exact.cost, rival_s, 1)]).stage == "bound"


@pytest.mark.usefixtures("sketchy")
def test_a_long_fluid_loop_is_run_only_if_no_rival_wins_without_it(monkeypatch):
    campaign = campaign_of(RELAYING, MOE)
    exact = scored(campaign, UNEVEN)
    assert scored(campaign, UNEVEN, BEATS_NONE) == exact
    monkeypatch.delattr(Fluid, "step_s")
    bound = scored(campaign, UNEVEN, BEATS_ALL)
    assert is_right(bound, [], Rivals.of(BEATS_ALL), exact, rough=exact.workloads)


def test_dear_failures_are_put_off_only_for_a_near_tie_and_until_the_allowance_grows(monkeypatch):
    assert MATCH.scaled(1 - FAR_SHARE) == pytest.approx(SLACK)
    monkeypatch.setattr(stage, "FIRST_S", 0)
    campaign = campaign_with("ecmp")
    exact = scored(campaign, FORWARDING)
    tie, behind = ([(exact.cost * (1 + share * SLACK[0]), 0, 1)] for share in (0.9, 1.1))
    most_s = 0.01
    monkeypatch.setattr(giving_up, "CONTENDING", 1e6)
    with pytest.raises(PutOff) as error:
        scored(campaign, FORWARDING, tie, most_s)
    best = error.value.best_case
    assert best.is_near_tie
    assert is_sound((best.cost, best.step_time_s, best.resilience), scores_of(exact))
    for terms in (behind, most_s), (tie, None), (tie, 4 * best.work_s):
        assert scored(campaign, FORWARDING, *terms) == exact


def test_a_rival_may_lose_as_many_servers_but_no_more():
    campaign = campaign_of({"gpus": 64}, MOE)
    exact = scored(campaign, TOP_OF_RACK)
    bound = scored(campaign, TOP_OF_RACK, [(0, 0, exact.resilience)])
    assert (bound.stage, bound.failure_slowdown) == ("bound", None)
    assert bound.resilience == exact.resilience < 0
    assert scored(campaign, TOP_OF_RACK, [(0, 0, exact.resilience - 1e-6)]) == exact


@pytest.mark.usefixtures("impatient")
@pytest.mark.parametrize("stages", [1, 2])
def test_a_sample_of_the_traffic_shows_most_of_the_delay(stages):
    workload = MOE | {"parallel": {"pp": stages, "ep": 32}, "model": MOE["model"] | {"experts": 32}}
    workload |= {"ep_overlap": 0, "global_batch": 2048}
    campaign = campaign_of(
        RELAYING | {"scattered_share": 0, "drained_share": 0}, workload, routing="spray"
    )
    evaluator = Evaluator(campaign)
    with noting_best_cases(found := []):
        result = evaluator.score(evaluator.prepare(UNEVEN), "screen", Rivals.of(BEATS_NONE))
    ideal_s, samples = evaluator.placed.ideal_s, len(evaluator.agenda.packed.telling)
    assert found[0][0] == ideal_s
    assert found[samples][0] - ideal_s > 0.5 * (result.step_time_s - ideal_s)


@pytest.mark.parametrize("front", [(), BEATS_NONE])
def test_a_wiring_is_put_off_with_its_best_case_until_its_allowance_suffices(front):
    campaign, most_s, tries = campaign_with("ecmp"), 1e-7, []
    exact = scored(campaign, FORWARDING)
    for _ in range(6):
        try:
            assert scored(campaign, FORWARDING, front, most_s) == exact
            break
        except PutOff as error:
            tries.append(best := pickle.loads(pickle.dumps(error)).best_case)
        assert is_sound((best.cost, best.step_time_s, best.resilience), scores_of(exact))
        assert best.work_s > most_s
        most_s = 2 * best.work_s
    assert 0 < len(tries) < 6


def test_a_wiring_beyond_its_allowance_is_beaten_if_its_best_case_is():
    assert refusal(campaign_of(RELAYING, MOE), UNEVEN, BEATS_ALL, 1e-7) == "beaten"


@pytest.mark.usefixtures("impatient")
def test_very_dear_loads_make_few_rounds_and_the_same_score(monkeypatch):
    monkeypatch.setattr(stage, "SHARE_S", 2e-7)
    campaign, rounds = campaign_with("ecmp"), []

    def spread(work, *arguments):
        rounds.append(work.__name__)
        return in_turn(work, *arguments)

    def routing_rounds(together_s):
        monkeypatch.setattr(screening, "TOGETHER_S", together_s)
        rounds.clear()
        evaluator = Evaluator(campaign, spread)
        result = evaluator.score(evaluator.prepare(FORWARDING), "screen", Rivals.of(BEATS_NONE))
        assert result == scored(campaign, FORWARDING)
        return rounds.count("_share")

    assert routing_rounds(0) < routing_rounds(math.inf)


def test_a_large_wiring_has_the_first_shares_of_its_loads_routed_as_pieces(monkeypatch):
    monkeypatch.setattr(stage, "SHARE_S", 1e-3)
    campaign, rounds = campaign_with("ecmp"), []

    def spread(work, parts, *arguments):
        rounds.append((work.__name__, len(parts)))
        return in_turn(work, parts, *arguments)

    evaluator = Evaluator(campaign, spread)
    assert evaluator.score(evaluator.prepare(FORWARDING), "screen") == scored(campaign, FORWARDING)
    assert dict(rounds)["_begin"] > 1
