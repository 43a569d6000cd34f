"""The screen's healthy step is a fluid, in which transfers slow each other only while they meet."""

from pathlib import Path

import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.screen.bounds import least_step_s
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.stress import StressTest
from fabricsearch.simulate.workload.job import place_job
from tests.attack.builds import SIDE_BY_SIDE, STAGES_APART, built_job, steps_s
from tests.attack.jobs import with_cluster
from tests.open_bugs import open_bug
from validation.fine.cases import small_campaign
from validation.software import BOTH_RELEASES

PACKED = {"scattered_share": 0, "drained_share": 0}
TEAMS = Path(__file__).parents[3] / "benchmarks/teams"


def opened(campaign, genome):
    evaluator = Evaluator(campaign)
    graph = evaluator.prepare(genome).wiring.graph
    return evaluator.placed, StressTest(evaluator.placed).screen(graph, forwarding=False)


@pytest.mark.parametrize("micro_batches", [1, 4, 64])
def test_a_step_whose_transfers_never_meet_is_its_longest_path(micro_batches):
    """One replica sends no gradients, and each stage waits for its own sends."""
    model = {"layers": 16, "hidden": 4096, "seq_len": 4096}
    workload = {"model": model, "parallel": {"tp": 8, "pp": 2}, "global_batch": micro_batches}
    campaign = small_campaign(16, workload, 32, "spray", hop_latency_us=0, **PACKED)
    placed, screen = opened(campaign, Genome((Attached(400, 16),)))
    send_s = 4096 / 8 * 4096 * 2 * 8 / 400e9 / campaign.cluster.link_efficiency
    expected_s = placed.packed[0].program.step_s(send_forward=send_s, send_backward=send_s)
    assert placed.packed[0].on(screen.pace).healthy_s == pytest.approx(expected_s, rel=1e-9)


@pytest.mark.parametrize("software", BOTH_RELEASES)
def test_a_stages_own_scatter_holds_up_its_all_to_alls_where_leaves_are_folded(software):
    """Folded leaves serve two stages each, which slows the all-reduce only with both sending."""
    campaign = software(load_campaign(TEAMS / "03-multiplane-experts.yaml"))
    folded = Genome((Attached(100, 128, 5, stride=4, fold=4), Upper(0, 400, 20, 5, planes=20)))
    screen_s, fine_s = steps_s(with_cluster(campaign, **PACKED), folded)
    assert screen_s == pytest.approx(fine_s, rel=0.01)


def test_scattered_stages_are_held_up_by_each_others_gradients():
    model = {"layers": 32, "hidden": 4096, "seq_len": 4096}
    workload = {"model": model, "parallel": {"tp": 8, "pp": 8}, "global_batch": 128}
    campaign = small_campaign(512, workload, 64, "spray", scattered_share=1, drained_share=0)
    screen_s, fine_s = steps_s(campaign, Genome((Attached(400, 32), Upper(0, 400, 4, 4))))
    assert screen_s == pytest.approx(fine_s, rel=0.04)


def test_sends_are_not_held_up_by_rings_that_take_other_links_of_a_mesh():
    model = {"layers": 18, "hidden": 1024, "seq_len": 4096, "vocab": 1000}
    parallel = {"tp": 8, "pp": 3, "virtual_stages": 3}
    workload = {"model": model, "parallel": parallel, "global_batch": 15}
    campaign = small_campaign(120, workload, 32, "spray", **PACKED)
    mesh = Genome((Attached(400, 8, dimensions=(Dimension("mesh", 400, 15, 1, 1),)),))
    screen_s, fine_s = steps_s(campaign, mesh)
    assert screen_s == pytest.approx(fine_s, rel=0.02)


def test_each_stages_sends_take_their_own_time():
    """A search bred these leaves, on which only the first two stages are near each other."""
    campaign = with_cluster(load_campaign(TEAMS / "07-thrifty-forwarding.yaml"), **PACKED)
    tiers = Attached(100, 103, stride=8), Upper(0, 400, 2, 2, planes=8)
    screen_s, fine_s = steps_s(campaign, Genome(tiers, (Bundle(1, 0, 400, 5, planes=8),)))
    assert screen_s == pytest.approx(fine_s, rel=0.015)


PODS = Upper(0, 400, 17, 17, 93, dimensions=(Dimension("mesh", 400, 2, 17, 34),))
MESHED_PODS = Genome((Attached(200, 89), PODS))


@open_bug("screen-overrates-unlucky-hashes")
def test_the_wait_for_the_unluckiest_hashes_is_that_of_a_final_score():
    """A final score takes the mean of many hashes, so it is the reference for the next test."""
    campaign = load_campaign(TEAMS / "01-dense-ethernet.yaml").varied(routing="ecmp")
    evaluator = Evaluator(with_cluster(campaign, **PACKED))
    candidate = evaluator.prepare(MESHED_PODS)
    screen_s, final_s = (evaluator.score(candidate, x).step_time_s for x in ("screen", "final"))
    assert screen_s == pytest.approx(final_s, rel=0.01)


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_a_step_waits_for_the_stage_with_the_unluckiest_hashes(routing):
    """Under ECMP, the mean of many hashes is about 4% above the fluid step."""
    campaign = load_campaign(TEAMS / "01-dense-ethernet.yaml").varied(routing=routing)
    placed, screen = opened(with_cluster(campaign, **PACKED), MESHED_PODS)
    job = placed.packed[0].on(screen.pace)
    lost = job.healthy_s / job.fluid_s() - 1
    assert lost == (pytest.approx(0.04, abs=0.015) if routing == "ecmp" else pytest.approx(0))


@pytest.mark.parametrize(
    ("leaves", "spines"),
    [
        (Attached(100, 96, 4), Upper(0, 400, 8, 8, 344, 4, 1, (Dimension("mesh", 400, 2, 32, 8),))),
        (Attached(400, 94, stride=2), Upper(0, 400, 34, 34, planes=2)),
    ],
)
def test_the_next_stages_gradients_hold_up_all_to_alls_as_far_as_they_fill_a_link(leaves, spines):
    """Leaves straddle the stages."""
    campaign = with_cluster(load_campaign(TEAMS / "03-multiplane-experts.yaml"), **PACKED)
    screen_s, fine_s = steps_s(campaign, Genome((leaves, spines)))
    assert screen_s == pytest.approx(fine_s, rel=0.03)


def test_stages_that_share_a_mesh_cost_each_other_nothing_until_they_fill_it():
    """All eight at once take 17% longer than one, which waits for its NICs."""
    campaign = with_cluster(load_campaign(TEAMS / "03-multiplane-experts.yaml"), **PACKED)
    sides = Dimension("mesh", 400, 8, 56, 5), Dimension("ring", 400, 8, 56, 14)
    screen_s, fine_s = steps_s(campaign, Genome((Attached(100, 256, 7, 16, 8, sides),)))
    assert screen_s == pytest.approx(fine_s, rel=0.015)


@pytest.mark.parametrize("seed", range(12))
def test_no_bound_from_any_of_a_jobs_paces_passes_its_fluid_step(seed):
    order, routing = [STAGES_APART, SIDE_BY_SIDE][seed % 2], ["spray", "ecmp"][seed // 6]
    campaign, genome = built_job(seed, order, routing=routing, light=seed % 3 == 0)
    _, screen = opened(campaign, genome)
    placed = place_job(campaign.workloads[0], campaign.cluster)
    for kind in "packed", "scattered":
        job, random = Loads(campaign).screened(placed.placed(kind)), np.random.default_rng(seed)
        step_s = job.on(screen.pace).healthy_s
        for share in 0.3, 0.7, 1:
            known = {load: screen.pace(load) for load in job.loads if random.random() < share}
            exact = job.table(lambda load, known=known: known.get(load, 0.0), 1)[0]
            assert least_step_s(job, exact, {}) <= step_s * (1 + 1e-12)


def test_the_drained_draw_is_no_luckier_than_uniform_ones_on_leaves_in_rings():
    """A search bred this wiring, which is fast only while no two missing hosts are close."""
    leaves = Attached(200, 32, stride=4, dimensions=(Dimension("ring", 400, 32, 4, 1),))
    spines = (Upper(parent, 400, 84, 84, planes=4) for parent in range(2))
    campaign = load_campaign(TEAMS / "01-dense-ethernet.yaml")
    placed, screen = opened(campaign, Genome((leaves, leaves, *spines)))
    [own_s, *uniform_s] = (
        jobs[0].on(screen.pace).healthy_s
        for jobs in [placed.drained, *(placed.drawn("drained", draw) for draw in range(1, 7))]
    )
    assert own_s == pytest.approx(np.mean(uniform_s), rel=0.025)


def test_what_the_table_overrates_in_a_healthy_step_is_not_taken_off_a_failed_one():
    """The fine stage's slowdown is 4.6%."""
    evaluator = Evaluator(load_campaign(TEAMS / "05-tenants.yaml"))
    leaves = Attached(200, 64, stride=4), Attached(200, 32, stride=128)
    candidate = evaluator.prepare(Genome(leaves, (Bundle(0, 1, 400, 96, planes=4),)))
    job = evaluator.placed.packed[1].on(evaluator.site(candidate, Screen).pace)
    assert job.added_s < -0.03 * job.healthy_s
    score = evaluator.score(candidate, "screen").workloads["mixtral"]
    assert score.failure_s / score.packed_s == pytest.approx(1.046, abs=0.01)
