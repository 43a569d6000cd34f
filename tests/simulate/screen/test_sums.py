"""Loads that are added up from others, and scattered jobs that share their rounds."""

import numpy as np
import pytest

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.routing.fabric import Fabric
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.job import place_job
from tests.open_bugs import open_bug
from validation.fine.cases import small_campaign

DENSE = {"model": {"layers": 32, "hidden": 8192, "seq_len": 2048}, "global_batch": 1024}
WORKLOADS = {
    "ring": DENSE | {"parallel": {"tp": 8, "pp": 8}},
    "halving": DENSE | {"parallel": {"tp": 8, "pp": 8}, "collective": "halving-doubling"},
    "side by side": DENSE | {"parallel": {"tp": 2, "pp": 8, "order": ["tp", "pp", "dp"]}},
    "experts": {"model": "deepseek-v3", "parallel": {"pp": 8, "ep": 32}, "global_batch": 4096},
}
CLOS = Genome((Attached(400, 64, stride=8), Upper(0, 400, 16, 16)))
MESH = Genome((Attached(400, 64, dimensions=(Dimension("mesh", 400, 32),)),))


def screen_of(campaign, genome):
    compact = Evaluator(campaign).prepare(genome).wiring.compact
    return Screen(Fabric(compact, False, campaign.cluster.port_pairing), campaign.cluster)


def scattered(campaign, draw=0, **options):
    job = place_job(campaign.workloads[0], campaign.cluster, draw)
    return Loads(campaign, **options).screened(job)


@pytest.mark.parametrize(("name", "most"), [("ring", 2), ("halving", 3), ("experts", 4)])
def test_a_scattered_job_routes_few_loads(name, most):
    job = scattered(small_campaign(2048, WORKLOADS[name], 128))
    assert len({base for load in (*job.healthy, *job.whole) for base in load.bases}) == most


ROUNDS_DIFFER = open_bug("shared-rounds-differ-from-true-shuffles")


@pytest.mark.parametrize("stages_drift", [True, False])
@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize(("genome", "error"), [(CLOS, 0.03), (MESH, 0.1)])
@pytest.mark.parametrize("name", WORKLOADS)
def test_shared_rounds_give_about_the_mean_step_of_true_shuffles(
    name, genome, error, routing, stages_drift, monkeypatch, request
):
    """Between two leaves the mesh has one link, so its step is nearly all the luck of the draw."""
    if not stages_drift:
        monkeypatch.setattr("fabricsearch.simulate.screen.jobs.out_of_step", lambda _, own: own)
    elif (name, genome, routing) == ("halving", CLOS, "ecmp"):
        request.applymarker(ROUNDS_DIFFER)
    campaign = small_campaign(2048, WORKLOADS[name], 128, routing)
    screen = screen_of(campaign, genome)

    def mean_s(**options):
        jobs = (scattered(campaign, draw, **options) for draw in range(8))
        return np.mean([job.on(screen.pace).healthy_s for job in jobs])

    assert mean_s() == pytest.approx(mean_s(many_servers=10**6), rel=error)


@pytest.mark.parametrize("name", WORKLOADS)
def test_a_lone_stage_is_a_part_of_its_shared_round(name):
    """Bounds take its pace for one that the whole round cannot beat."""
    campaign = small_campaign(2048, WORKLOADS[name], 128, "spray")
    screen = screen_of(campaign, MESH)
    transfers = scattered(campaign).transfers
    pairs = [(one.load, each.load) for each in transfers for one in each.alone if one.is_part]
    assert pairs
    for alone, together in pairs:
        assert screen.pace(alone)[0] <= screen.pace(together)[0] * (1 + 1e-12)


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize("error", [0.015, pytest.param(0.01, marks=ROUNDS_DIFFER)])
def test_a_very_wide_all_to_all_has_about_the_pace_of_its_narrower_groups(routing, error):
    model = {"layers": 4, "hidden": 1024, "seq_len": 1024, "experts": 2048, "top_k": 2}
    workload = {"model": model, "parallel": {"ep": 2048}, "global_batch": 2048}
    campaign = small_campaign(2048, workload, 128, routing)
    jobs = scattered(campaign), scattered(campaign, many_servers=10**6)
    narrow, wide = (job.transfers[0].load for job in jobs)
    assert np.diff(narrow.bases[0].pattern.first_seat).tolist() == [32] * 8
    screen = screen_of(campaign, CLOS)
    assert screen.pace(narrow) == pytest.approx(screen.pace(wide), rel=error)
    assert screen.router.sample(narrow, 1)[0] == pytest.approx(screen.pace(narrow))


def test_a_step_whose_floor_cannot_count_does_not_route_it():
    campaign = small_campaign(2048, WORKLOADS["experts"], 128)
    screen = screen_of(campaign, CLOS)
    job = Evaluator(campaign).placed.packed[0].on(screen.pace)
    assert job.whole[0] not in screen.router.routed
    assert job.step_s(screen.pace) == job.healthy_s


def test_pairs_of_leaves_with_the_same_gpus_are_routed_to_once():
    campaign = small_campaign(2048, WORKLOADS["ring"], 128, port_pairing="best")
    router = screen_of(campaign, Genome((Attached(200, 20, 2), Upper(0, 200, 8, 8)))).router
    folding = router.folding(scattered(campaign).loads[0])
    assert np.count_nonzero(folding.weight) == router.leaves / 2
