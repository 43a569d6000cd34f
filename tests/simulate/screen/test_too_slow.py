"""Wirings that the screen could make too slow, so that they would never be re-checked."""

from pathlib import Path
from statistics import fmean

import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.screen.stage import Screen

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
