"""Searches bred wirings on which a failure makes two stages' all-to-alls share a link."""

from pathlib import Path

import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.workload.job import place_job

CAMPAIGN = load_campaign(Path(__file__).parents[2] / "examples" / "256.yaml")


def test_the_screen_charges_for_the_crowding_that_a_failure_brings():
    evaluator = Evaluator(CAMPAIGN)
    candidate = evaluator.prepare(Genome((Attached(200, 52, 2), Upper(0, 400, 6, 1, planes=2))))
    screen, fine = (evaluator.score(candidate, stage) for stage in ("screen", "fine"))
    assert screen.resilience == pytest.approx(fine.resilience, abs=0.04)


@pytest.mark.parametrize("order", [("tp", "dp", "pp"), ("tp", "pp", "dp")])
@pytest.mark.parametrize("ep_overlap", [0.0, 0.7, 1.0])
def test_a_staggered_time_never_falls_when_a_pace_rises(ep_overlap, order):
    workload = CAMPAIGN.workloads[1]
    parallel = workload.parallel.model_copy(update={"order": order})
    workload = workload.model_copy(update={"ep_overlap": ep_overlap, "parallel": parallel})
    job = Loads(CAMPAIGN).screened(place_job(workload, CAMPAIGN.cluster))
    random = np.random.default_rng(0)
    paces, more = 10 ** random.uniform(-4, 0, (2, 500, job.width))
    job = job.on(lambda load: 10 ** random.uniform(-4, 0, load.lanes + 1))
    slower = paces + more * (random.random(more.shape) < 0.1)
    assert (job.times_s(slower) >= job.times_s(paces)).all()
