import numpy as np
import pytest

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.estimates import Estimate, Level
from fabricsearch.simulate.fine.lengths import step_lengths
from fabricsearch.simulate.fine.runs import PACED, REPLAYED, SKETCHED, Aim, Run
from fabricsearch.simulate.workload.job import place_job
from tests.simulate.elsewhere import Elsewhere
from validation.fine.cases import Case, finalist, small_campaign, textbook
from validation.fine.failures import overstated_resilience
from validation.fine.short_cuts import random_case
from validation.software import UNTUNED, as_in_0_7_0

DENSE = {"layers": 16, "hidden": 4096, "seq_len": 4096, "causal": False}
PIPELINED = UNTUNED | {"model": DENSE, "parallel": {"tp": 4, "pp": 2}, "global_batch": 128}


HEALTHY = Aim(0.001, 0.3, 0.8)


def fine_times(campaign, family, keys, failures=()):
    graph = textbook(family, campaign).graph
    return [finalist(campaign, graph, failures, f"{key << 24:012x}").times() for key in keys]


def test_a_score_is_the_same_to_the_last_bit_on_every_machine():
    model = {**DENSE, "layers": 4, "experts": 16, "top_k": 2}
    workload = UNTUNED | {
        "model": model,
        "parallel": {"tp": 2, "pp": 2, "ep": 16},
        "global_batch": 64,
    }
    campaign = small_campaign(64, {**workload, "dp_overlap": 0.5, "ep_overlap": 0.5}, radix=8)
    (times,) = fine_times(as_in_0_7_0(campaign), "rail-optimized", [1], failures=[0])
    score = times.workloads[0]
    found = score.packed_s, score.scattered_s, score.failure_s, times.relative_error
    assert [number.hex() for number in found] == [
        "0x1.0fffaee855ab4p-3",
        "0x1.33ddc80853272p-3",
        "0x1.24f0c5cc1a060p-3",
        "0x1.cf5d31d29a4f6p-9",
    ]


def test_seeds_are_added_until_the_error_is_small_and_the_error_is_honest():
    campaign = small_campaign(64, PIPELINED, radix=8, scattered_share=0, drained_share=0)
    results = fine_times(campaign, "fat-tree", range(0, 20_000, 1000))
    errors = np.array([times.relative_error for times in results])
    packed_s = np.array([times.workloads[0].packed_s for times in results])
    assert (errors > 0).all()
    assert errors.mean() <= HEALTHY.error
    assert packed_s.std() / packed_s.mean() == pytest.approx(errors.mean(), rel=0.5)
    assert results[0].workloads[0].scattered_s is None


def test_spraying_has_no_luck_in_it():
    one, other = fine_times(small_campaign(64, PIPELINED, 8, "spray"), "fat-tree", [1, 5000])
    assert one == other
    assert one.relative_error < 1e-7  # A few placements have a longer route's latency.
    assert one.workloads[0].failure_s is None
    unscattered = small_campaign(64, PIPELINED, 8, "spray", scattered_share=0)
    assert fine_times(unscattered, "fat-tree", [1])[0].relative_error == 0


def test_a_failure_never_helps_and_a_leaf_hurts():
    campaign = small_campaign(
        32, PIPELINED, radix=8, scattered_share=0, drained_share=0, gpus_per_server=4
    )
    switches = textbook("rail-optimized", campaign).graph.switches
    for node in (0, switches - 1):
        score = fine_times(campaign, "rail-optimized", [1], [node])[0].workloads[0]
        assert score.failure_s > score.packed_s if node == 0 else score.failure_s >= score.packed_s


def experts(count):
    return {**DENSE, "layers": 4, "experts": count, "top_k": 2}


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
@pytest.mark.parametrize(
    ("gpus", "gpus_per_server", "radix", "workload"),
    [
        (1016, 8, 64, {"model": DENSE, "parallel": {"tp": 8}}),
        (1016, 8, 64, {"model": DENSE, "parallel": {"tp": 4, "pp": 2}, "gpus": 1000}),
        (3000, 6, 144, {"model": experts(20), "parallel": {"pp": 3, "ep": 20}}),
        (576, 72, 144, {"model": experts(64), "parallel": {"tp": 2, "pp": 3, "ep": 64}}),
        (240, 4, 16, {"model": DENSE, "parallel": {"pp": 2}, "copies": 5}),
        (16, 8, 16, {"model": DENSE, "parallel": {"tp": 8}, "copies": 2}),
    ],
)
def test_odd_shapes_score_near_the_screen(gpus, gpus_per_server, radix, workload, routing):
    workload = {**workload, "global_batch": 4 * gpus, "collective": "halving-doubling"}
    cluster = {"gpus_per_server": gpus_per_server, "nic_failover": "server"}
    campaign = small_campaign(gpus, workload, radix, routing, **cluster)
    evaluator, candidate = Evaluator(campaign), named_baseline("rail-optimized", campaign).candidate
    fine, screen = (evaluator.score(candidate, stage) for stage in ("fine", "screen"))
    assert fine.step_time_s == pytest.approx(screen.step_time_s, rel=0.1)
    assert fine.resilience == pytest.approx(screen.resilience, abs=0.1)


@pytest.mark.parametrize("family", ["rail-only", "fat-tree:switch:1x400G:4:1"])
def test_the_stages_agree_on_experts_that_share_links_with_other_stages(family):
    """Sends must not starve beside all-to-alls, and the screen must not run all stages at once."""
    model = {**experts(32), "layers": 16}
    workload = {"model": model, "parallel": {"pp": 4, "ep": 32}, "global_batch": 256}
    campaign = small_campaign(128, {**workload, "ep_overlap": 0.7}, routing="spray")
    evaluator, candidate = Evaluator(campaign), named_baseline(family, campaign).candidate
    fine, screen = (evaluator.score(candidate, s).workloads["job"] for s in ("fine", "screen"))
    assert fine.packed_s == pytest.approx(screen.packed_s, rel=0.02)
    assert fine.scattered_s == pytest.approx(screen.scattered_s, rel=0.1)


def test_the_failure_chosen_is_under_the_stage_that_it_harms_most():
    workload = {"model": experts(16), "parallel": {"pp": 4, "ep": 16}, "global_batch": 256}
    campaign = small_campaign(64, workload, 4, "spray", gpus_per_server=4, nic_failover="server")
    design = named_baseline("rail-only", campaign).candidate.design
    assert overstated_resilience(Evaluator(campaign), design) < 0.002


def level_of(own_s, below_s):
    level = Level()
    for pair in zip(own_s, below_s, strict=True):
        level.add(*pair, 1.0)
    return level


@pytest.mark.parametrize("slope", [0.0, 0.5, 1.0])
def test_a_cheaper_level_lends_its_seeds_and_the_error_stays_honest(slope):
    random, misses, errors = np.random.default_rng(0), [], []
    for _ in range(2000):
        below_s = random.normal(1, 0.03, 400)
        own_s = 2 + slope * (below_s[:12] - 1) + random.normal(0, 0.003, 12)
        below = level_of(below_s, 0 * below_s).estimate(Estimate(0.0), 0.0, 0.0, 0.0)
        found = level_of(own_s, below_s[:12]).estimate(below, 0.0, 1.0, 0.005)
        misses.append(found.mean_s - 2)
        errors.append(found.error * found.mean_s)
    assert np.std(misses) < 0.002
    assert abs(np.mean(misses)) < 1e-4
    assert np.std(misses) == pytest.approx(np.mean(errors), rel=0.15)


def blocking_run():
    parallel = {"tp": 8, "pp": 2, "virtual_stages": 8}
    workload = PIPELINED | {"parallel": parallel, "global_batch": 1024}
    campaign = small_campaign(128, workload, radix=16)
    case = Case(campaign, textbook("fat-tree:switch:1x400G:4:1", campaign).graph, shuffle=0)
    return case, Run(case.lengths, case.routed, 0, 1.0)


def test_the_luck_of_the_replays_is_part_of_the_error():
    run = blocking_run()[1]
    run.levels = level_of([1.0], [0.0]), level_of([0.98, 1.02] * 200, [1.0] * 400), Level()
    for own_s, error in (([1.0], 0.0), ([0.95], 0.01), ([0.99, 1.01] * 256, 0.01 / 511**0.5)):
        run.levels = *run.levels[:REPLAYED], level_of(own_s, [1.0] * len(own_s))
        assert run.estimate().variances[REPLAYED] == pytest.approx(error**2, rel=0.01)


def test_a_few_seeds_that_agree_do_not_claim_a_small_error():
    run = blocking_run()[1]
    run._begin_sketches(HEALTHY)
    run.levels = level_of([1.0] * 3, [0.0] * 3), level_of([2.0] * 3, [1.0] * 3), Level()
    assert run.estimate().variances[PACED] >= (0.01 * 2.0) ** 2 / 6
    assert run.estimate().variances[SKETCHED] > 0
    assert run.estimate().error > HEALTHY.error
    run._collision_s = run._often_s = 0.0
    assert run.estimate().error ** 2 == pytest.approx(0.01**2 / 6)


def test_sketches_save_most_seeds_and_leave_the_mean_as_it_is():
    case, run = blocking_run()
    run.replay_first()
    found = run.refine(HEALTHY._replace(error=0.0005))
    plain_s = np.array([case.fine_s(seed) for seed in range(10_000, 10_400)])
    assert len(run.levels[PACED].own_s) < len(run.levels[SKETCHED].own_s) / 2
    both = np.hypot(found.error, plain_s.std() / plain_s.mean() / 20)
    assert found.mean_s == pytest.approx(plain_s.mean(), rel=3 * both)


@pytest.mark.parametrize("stage", ["fine", "final"])
@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_a_recheck_has_the_same_bits_wherever_its_runs_are_made(routing, stage):
    workload = {"model": experts(16), "parallel": {"pp": 2, "ep": 16}, "global_batch": 128}
    campaign = small_campaign(64, workload, 8, routing, gpus_per_server=4, nic_failover="server")
    evaluator, candidate = Evaluator(campaign), named_baseline("rail-optimized", campaign).candidate
    result = evaluator.score(candidate, stage)
    assert result.workloads["job"].failure_s
    assert Elsewhere.score(campaign, candidate.design, stage) == result


def test_a_workload_has_the_same_plans_in_every_placement():
    for seed in range(20):
        case = random_case(seed)[1]
        jobs = (place_job(case.workload, case.campaign.cluster, shuffle) for shuffle in (None, 1))
        np.testing.assert_equal(*map(step_lengths, jobs))


def test_a_packed_time_that_has_no_weight_in_the_score_is_still_a_mean_over_seeds():
    campaigns = (small_campaign(64, PIPELINED, 8, scattered_share=share) for share in (0, 1))
    weighty, weightless = (fine_times(one, "fat-tree", range(0, 50_000, 5000)) for one in campaigns)
    usual_s = np.mean([times.workloads[0].packed_s for times in weighty])
    for times in weightless:
        assert times.workloads[0].packed_s == pytest.approx(usual_s, rel=0.01)
