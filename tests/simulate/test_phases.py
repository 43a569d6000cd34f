"""The scores of a wiring that is built in phases, and the pick among such wirings."""

import random
from functools import partial

import msgspec
import pytest

from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.decision.contest import Contest
from fabricsearch.decision.filters import UNFILTERED
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportOptions
from fabricsearch.search.race.estimates import Estimates
from fabricsearch.search.race.table import Tables
from fabricsearch.service.log.validation import check_result
from fabricsearch.service.pool.engine import ScoringEngine
from fabricsearch.service.pool.job import Job
from fabricsearch.service.pool.requote import Requote, changes_to_scores
from fabricsearch.service.pool.sites import Sites
from fabricsearch.service.pool.turns import Turns, cut
from fabricsearch.service.worker.pieces.ledger import Ledger
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.pieces import as_divisible, in_turn
from fabricsearch.simulate.result import Result, Rivals, is_sound
from tests.fabric.campaigns import campaign, growing
from validation.screen.bounds import is_dominated, scores_of

PLANES = Genome((Attached(200, 16, 2), Upper(0, 200, 8, 4, planes=2)))
MODEL = {"layers": 4, "hidden": 1024, "seq_len": 1024}


def question(*sizes, weight=1, **growth):
    flat = campaign(256, 16, {"gpu_price": 30_000}, lossless_classes=2)
    experts = {"model": MODEL | {"experts": 32, "top_k": 2}, "parallel": {"ep": 32}}
    jobs = [
        flat.workloads[0].model_dump(),
        {"name": "moe", "global_batch": 256, "weight": weight, **experts},
    ]
    rates = dict.fromkeys(("link_per_year", "optic_per_year", "switch_per_year"), 0)
    return growing(flat, *sizes, sections={"workloads": jobs, "failures": rates}, **growth)


def scored(quote, design, stage="screen", spread=in_turn):
    evaluator = Evaluator(quote, spread)
    return evaluator.score(evaluator.prepare(design), stage)


def test_a_phase_scores_as_its_exported_cable_list_does_in_a_cluster_of_that_size():
    quote = question(64, 128, 256, price_per_move=0)
    result = scored(quote, PLANES)
    check_result(result)
    assert msgspec.json.decode(msgspec.json.encode(result), type=Result) == result
    assert all(phase.moved_cables for phase in result.phases[1:])
    for number, (phase, own) in enumerate(zip(result.phases, phase_campaigns(quote), strict=True)):
        text = export(quote, PLANES, "cables", ExportOptions(phase=number + 1)).packed()[1]
        alone = scored(own, CableList(text.decode()))
        for name in ("step_time_s", "resilience", "switches", "links"):
            assert getattr(phase, name) == pytest.approx(getattr(alone, name), rel=1e-9)
    assert result.resilience == min(phase.resilience for phase in result.phases)


def test_a_switch_that_cuts_gpus_off_counts_by_its_worst_phase():
    quote = question(64, 256)
    result = scored(quote, named_baseline("fat-tree", quote).candidate.design)
    first, last = (phase.resilience for phase in result.phases)
    assert result.resilience == first == -result.gpus_cut_off / 64 < last


@pytest.mark.parametrize("rate", [0, 0.1, 0.8])
def test_the_ranking_is_by_discounted_money_over_discounted_training(rate):
    quote = question(64, 160, 256, discount_rate=rate, life_months=36, price_per_move=10)
    evaluator = Evaluator(quote)
    wirings = points(evaluator.score(each.candidate, "screen") for each in [*baselines(quote)][::3])

    def by_the_day(result):
        paid = trained = owned = 0
        for year, phase in enumerate(result.phases):
            paid += (phase.cost + 30_000 * (phase.gpus - owned)) / (1 + rate) ** year
            days, owned = (year + (day + 0.5) / 365 for day in range(365)), phase.gpus
            trained += sum(phase.gpus / phase.step_time_s / (1 + rate) ** day for day in days)
        return paid / trained

    ranking = Ranking(quote, wirings)
    ratios = [ranking.training_cost(point, 30_000) / by_the_day(point.result) for point in wirings]
    assert len(wirings) > 5 and ratios == pytest.approx(ratios[:1] * len(ratios), rel=1e-8)
    screens, nothing = Tables(), Ranking(quote, [])
    for point in wirings:
        screens.add(point.result, ranking.useful_step_s(point) / point.step_time_s - 1)
    estimates = Estimates(screens)
    contest = Contest(estimates, nothing, nothing, ranking.gpus * 30_000, UNFILTERED, ())
    keys = [point.key for point in ranking.order]
    assert contest.best_of(keys, 3) == keys[:3]


def test_a_bound_is_sound_and_dominated_and_any_other_result_is_exact():
    quote, chance, stages = question(96, 256, life_months=18), random.Random(1), set()
    evaluator = Evaluator(quote)
    for build in [*baselines(quote)][::3]:
        exact = evaluator.score(build.candidate, "screen")
        for spread in 0, 1e-3, 0.03, 0.3:
            rivals = Rivals.of(
                [x + abs(x) * chance.gauss(0, spread) for x in scores_of(exact)] for _ in "abcdef"
            )
            try:
                result = evaluator.score(build.candidate, "screen", rivals)
                assert is_sound(scores_of(result), scores_of(exact))
                assert result == exact or is_dominated(scores_of(result), rivals)
                assert result == exact or result.stage == "bound"
                stages.add(result.stage)
            except Unbuildable:
                assert is_dominated(scores_of(exact), rivals)
    assert stages == {"bound", "screen"}


def test_pieces_of_an_earlier_phase_are_done_on_that_phase():
    quote, sites, phases = question(128, 256), Sites(ScoringEngine(in_turn), Turns()), set()
    job = Job(0, "piece", quote.model_dump_json().encode(), PLANES)

    def elsewhere(work, parts, each_s=0, /, *given):
        if not (method := as_divisible(work)):
            return in_turn(work, parts, each_s, *given)
        phases.add(method.phase)
        ledger = Ledger(cut(method.name, parts, 1, given))
        outcomes = map(partial(sites.do, job), map(ledger.piece, ledger.waiting))
        return (each for outcome in outcomes for each in method.outcomes(outcome))

    assert scored(quote, PLANES, "fine", elsewhere) == scored(quote, PLANES, "fine")
    assert phases == {0, -1}


@pytest.mark.parametrize(
    ("stage", "terms"),
    [("fine", {"discount_rate": 0.3, "life_months": 30}), ("screen", {"weight": 3})],
)
def test_other_terms_reuse_a_score_unless_other_cables_would_move(stage, terms):
    old, new = question(128, 256, price_per_move=0), question(128, 256, price_per_move=1, **terms)
    saved = scored(old, PLANES, stage)
    assert Requote(old, new).reprice(saved, PLANES) == scored(new, PLANES, stage) != saved
    with pytest.raises(Unbuildable, match="other cables"):
        Requote(old, question(128, 256, max_moved_cables=0)).reprice(saved, PLANES)
    assert changes_to_scores(old, question(64, 256)) == ["cluster.phases[0].gpus"]


def test_other_parts_give_a_reused_score_their_own_power_in_every_phase():
    old = question(128, 256)
    hotter = tuple(each.model_copy(update={"watts": 1234}) for each in old.hardware.switches)
    new = old.model_copy(update={"hardware": old.hardware.model_copy(update={"switches": hotter})})
    reused = Requote(old, new).reprice(saved := scored(old, PLANES), PLANES)
    assert reused == scored(new, PLANES) and reused.phases[0].watts != saved.phases[0].watts


def test_phases_errors_do_not_cancel():
    result = scored(question(128, 256), PLANES, "fine")
    least = min(phase.step_time_error_s / phase.step_time_s for phase in result.phases)
    assert len(result.phases) > 1 and result.step_time_error_s / result.step_time_s >= least > 0
