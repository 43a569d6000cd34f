"""Wirings that the screen could make too slow, so that they would never be re-checked."""

from pathlib import Path
from statistics import fmean

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Rivals
from fabricsearch.simulate.screen.stage import Screen
from validation.fine.cases import Case, small_campaign

CAMPAIGN = Path(__file__).parents[3] / "benchmarks/search/campaigns/256-hashed.yaml"


@pytest.fixture(scope="module")
def evaluator():
    return Evaluator(load_campaign(CAMPAIGN))


def test_flows_that_took_parallel_links_are_sure_to_cross_the_one_link_after_them(evaluator):
    sides = Dimension("mesh", 400, 3, 4, 4), Dimension("global", 200, 2, 4, 1)
    candidate = evaluator.prepare(Genome((Attached(200, 15, stride=4, dimensions=sides),)))
    screen, fine = (evaluator.score(candidate, s).workloads["mixtral"] for s in ("screen", "fine"))
    assert screen.packed_s < 1.06 * fine.packed_s


def test_the_drained_step_does_not_hang_on_where_one_host_is_out(evaluator):
    sides = Dimension("mesh", 200, 8, 1, 1), Dimension("global", 200, 8, 1, 8)
    candidate = evaluator.prepare(Genome((Attached(200, 16, dimensions=sides),)))
    pace = evaluator.site(candidate, Screen).pace
    jobs = (job for draw in range(1, 41) for job in evaluator.placed.drawn("drained", draw))
    drained_s = evaluator.score(candidate, "screen").workloads["mixtral"].drained_s
    assert drained_s == pytest.approx(fmean(job.on(pace).healthy_s for job in jobs), rel=0.08)


def test_a_drained_draw_that_a_second_does_not_confirm_is_not_believed():
    """The first draw puts a ring on one side link, and is 30% slower than any of twenty others."""
    evaluator = Evaluator(load_campaign(CAMPAIGN.parents[2] / "teams/01-dense-ethernet.yaml"))
    leaves = Attached(200, 128, 2, dimensions=(Dimension("global", 400, 29, 2, 6),))
    candidate = evaluator.prepare(Genome((leaves, Upper(0, 400, 26, 26, planes=2))))
    pace, placed = evaluator.site(candidate, Screen).pace, evaluator.placed
    first_s, other_s = (jobs[0].on(pace).healthy_s for jobs in (placed.drained, placed.seconds))
    result = evaluator.score(candidate, "screen")
    assert first_s > 1.25 * other_s
    assert result.workloads["gpt3"].drained_s == pytest.approx(1.02 * other_s, rel=1e-3)
    assert evaluator.score(candidate, "screen", Rivals()) == result


DRIFTING = {
    "halving": {
        "model": {"layers": 32, "hidden": 8192, "seq_len": 2048},
        "parallel": {"tp": 8, "pp": 8, "virtual_stages": 2},
        "collective": "halving-doubling",
        "global_batch": 512,
    },
    "experts": {
        "model": {"layers": 16, "hidden": 4096, "seq_len": 4096, "experts": 256, "top_k": 8},
        "parallel": {"pp": 8, "ep": 256, "virtual_stages": 2},
        "dispatcher": "deepep",
        "ep_overlap": 0,
        "global_batch": 4096,
    },
}


@pytest.mark.parametrize(("name", "uplinks"), [("halving", 16), ("experts", 32)])
def test_scattered_stages_that_drift_apart_are_as_fast_as_in_a_replay(name, uplinks):
    """Taken to be in step, these jobs would be 8% and 4% too slow."""
    evaluator = Evaluator(campaign := small_campaign(2048, DRIFTING[name], 128))
    candidate = evaluator.prepare(Genome((Attached(400, 64, stride=8), Upper(0, 400, uplinks, 32))))
    step_s = evaluator.placed.scattered[0].on(evaluator.site(candidate, Screen).pace).healthy_s
    cases = (Case(campaign, candidate.wiring.graph, draw, seed=draw) for draw in range(1, 5))
    assert step_s == pytest.approx(fmean(case.fine_s() for case in cases), rel=0.025)
