"""The fine and the final stage: their draws, their errors, and wirings that a draw strands."""

import gc
import weakref
from itertools import product
from random import Random

import numpy as np
import pytest

from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.stage import FineStage, PlacedJob, Recheck
from fabricsearch.simulate.pieces import in_turn
from fabricsearch.simulate.result import SIMULATOR
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.stranded import stranded
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from validation.fine.afresh import score_afresh
from validation.fine.cases import Case, small_campaign
from validation.screen.cases import random_case
from validation.software import BOTH_RELEASES, as_in_0_7_0

SIMULATED = "fine", "final"

DENSE = {"layers": 8, "hidden": 4096, "seq_len": 4096}
JOB = {"model": DENSE, "parallel": {"tp": 4, "pp": 2}, "global_batch": 64}
THIN = Genome((Attached(400, 16), Upper(0, 400, uplinks=2, switches=2)))


def thin(routing, spread=in_turn, **cluster):
    evaluator = Evaluator(small_campaign(128, JOB, 32, routing, **cluster), spread)
    return evaluator, evaluator.prepare(THIN)


def test_no_stage_has_a_draw_of_another_and_the_reference_has_none_of_theirs():
    draws = []

    def noting(work, parts, each_s=0, /, *given):
        if getattr(work, "__func__", None) is Recheck.runs:
            draws[-1] |= {part.draw for batch in parts for part in batch}
        return in_turn(work, parts, each_s, *given)

    evaluator, candidate = thin("spray", noting)
    for stage in SIMULATED:
        draws.append(set())
        assert evaluator.score(candidate, stage).simulator == SIMULATOR[stage]
    for seed in range(2):
        draws.append(set())
        score_afresh(evaluator, candidate, seed, repeats=2)
    assert min(map(len, draws)) >= 3
    assert len({SCREEN_DRAW}.union(*draws)) == 1 + sum(map(len, draws))


@pytest.mark.parametrize("routing", ["spray", "ecmp"])
def test_the_saved_errors_cover_what_other_draws_give(routing):
    evaluator, candidate = thin(routing)
    fine, final = (evaluator.score(candidate, stage) for stage in SIMULATED)
    others_s = [score_afresh(evaluator, candidate, seed).step_time_s for seed in range(5)]
    assert final.step_time_error_s < fine.step_time_error_s / 2
    assert 0.3 < np.std(others_s, ddof=1) / final.step_time_error_s < 2
    for result in fine, final:
        assert abs(result.step_time_s - np.mean(others_s)) < 3 * result.step_time_error_s


@pytest.mark.parametrize("stage", SIMULATED)
def test_hosts_out_of_use_slow_a_wiring_that_fits_one_placement(stage):
    (evaluator, candidate), (packed, _) = thin("spray"), thin("spray", drained_share=0)
    result = evaluator.score(candidate, stage)
    assert result.workloads["job"].drained_s > 1.01 * result.workloads["job"].packed_s
    assert result.step_time_s > 1.005 * packed.score(candidate, stage).step_time_s


@pytest.mark.parametrize("seed", range(8))
def test_a_drained_step_is_never_faster_than_the_packed_one(seed):
    """Under these hashes they differ only by luck."""
    random = Random(seed)
    campaign = small_campaign(64, JOB, random.choice([8, 16]), scattered_share=0)
    candidate = named_baseline(random.choice(["fat-tree", "hpn", "zcube"]), campaign).candidate
    score = Evaluator(campaign).score(candidate, "fine").workloads["job"]
    assert score.drained_s >= score.packed_s


@pytest.mark.parametrize("stage", SIMULATED)
def test_a_draw_with_no_route_fails_the_result(stage):
    """Each ring keeps to one rail, until half a server is out of use and the ranks shift.

    Only `prepare` would have refused the wiring.
    """
    workload = {"model": DENSE, "parallel": {"tp": 1, "pp": 8}, "gpus": 56, "global_batch": 56}
    workload["parallel"]["order"] = ["tp", "pp", "dp"]
    campaign = small_campaign(64, workload, 64, "spray", scattered_share=0, gpus_per_host=4)
    candidate = assemble(Genome((Attached(400, 8, stride=8),)), campaign)
    result = Evaluator(campaign).score(candidate, stage)
    assert (result.outcome, result.stage, result.step_time_s) == ("failed", stage, None)
    assert "has no route in draw" in result.reason


def test_a_run_is_stranded_exactly_if_the_screen_would_refuse_its_job():
    verdicts = []
    for seed in range(2, 240, 4):
        campaign, graph = random_case(seed, routed=False)
        forwarding = connectivity(graph, campaign).forwarding
        case = Case(campaign, graph, shuffle=Random(seed).choice([None, 7]))
        jobs = [Loads(campaign).screened(case.job)]
        verdicts.append(case.routed.stranded)
        assert verdicts[-1] == bool(stranded(graph, campaign.cluster, forwarding, jobs))
    assert 3 <= sum(verdicts) <= len(verdicts) - 3


@pytest.mark.parametrize("routing", ["spray", "ecmp"])
@pytest.mark.parametrize("software", BOTH_RELEASES)
def test_an_explanation_has_the_worst_failure_of_the_final_score(routing, software):
    campaign = software(small_campaign(64, JOB, 16, routing))
    evaluator, candidate = Evaluator(campaign), named_baseline("hpn", campaign).candidate
    explanation = evaluator.explain(candidate, final=True)
    [worst, *_] = explanation.workloads["job"].worst_failures
    slowdown = evaluator.score(candidate, "final").failure_slowdown
    assert explanation.failures_by == "final"
    assert worst.slowdown == pytest.approx(slowdown, rel=1e-12)
    if software is as_in_0_7_0:  # Only then do the stages differ on this wiring.
        assert slowdown != pytest.approx(evaluator.score(candidate, "screen").failure_slowdown)


@pytest.mark.parametrize("stage", SIMULATED)
def test_first_draws_that_agree_hide_no_error(stage):
    """Two servers' step is 0.12 s on one leaf, as in three shuffles of seven, and else 0.26 s."""
    true_s = 0.26**0.9 * 0.2**0.1
    for pair in (0, 4), (1, 5), (2, 6), (3, 5):
        ends = (f"{8 * server}-{8 * server + 7}" for server in pair)
        traffic = dict(zip(("from", "to"), ends, strict=True)) | {"bytes": 1e9}
        job = {"compute_s": 0.1, "traffic": traffic}
        evaluator = Evaluator(small_campaign(64, job, 64, "spray", drained_share=0))
        leaves = evaluator.prepare(Genome((Attached(400, 32), Upper(0, 400, 1, 1))))
        result = evaluator.score(leaves, stage)
        assert abs(result.step_time_s - true_s) < 3 * result.step_time_error_s


def test_like_workloads_claim_no_smaller_error_than_their_draws_give():
    """With nearly the same draws for all eight, the misses were twice their errors."""
    true_s, squares = 0.26**0.9 * 0.2**0.1, []
    for source, target in product(range(0, 32, 8), range(32, 64, 8)):
        traffic = {"from": f"{source}-{source + 7}", "to": f"{target}-{target + 7}", "bytes": 1e9}
        jobs = [{"name": name, "compute_s": 0.1, "traffic": traffic} for name in "abcdefgh"]
        campaign = small_campaign(64, jobs[0], 64, "spray", drained_share=0)
        evaluator = Evaluator(campaign.varied(workloads=jobs))
        leaves = evaluator.prepare(Genome((Attached(400, 32), Upper(0, 400, 1, 1))))
        result = evaluator.score(leaves, "fine")
        squares.append(((result.step_time_s - true_s) / result.step_time_error_s) ** 2)
    assert sum(squares) / len(squares) < 1.5**2


def test_many_draws_of_a_large_incast_are_not_all_kept():
    traffic = [{"from": "64-4095", "to": 8 * n, "bytes": 1e6} for n in range(8)] * 2
    stage = FineStage(small_campaign(4096, {"traffic": traffic}, 128))
    job = PlacedJob(0, "scattered")
    plans = [weakref.ref(stage.planned(job, draw)[1]) for draw in range(stage.fine_draws(job))]
    gc.collect()
    assert (len(plans), sum(plan() is not None for plan in plans)) == (32, 7)


def test_no_two_workloads_share_a_final_draw(monkeypatch):
    """Their errors add as independent ones."""
    drawn, run = {}, Recheck.run

    def noting(self, part):
        if part.job.placement != "packed":
            drawn.setdefault(part.draw, set()).add(part.job.workload)
        return run(self, part)

    monkeypatch.setattr(Recheck, "run", noting)
    traffic = {"from": "0-7", "to": "32-39", "bytes": 1e9}
    jobs = [{"name": name, "compute_s": 0.1, "traffic": traffic} for name in "abc"]
    evaluator = Evaluator(small_campaign(64, jobs[0], 64, "spray").varied(workloads=jobs))
    evaluator.score(evaluator.prepare(Genome((Attached(400, 32), Upper(0, 400, 1, 1)))), "final")
    assert set(map(frozenset, drawn.values())) == {frozenset([workload]) for workload in range(3)}
