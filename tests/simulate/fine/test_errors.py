"""The saved error covers what other seeds give, and what the short cuts miss."""

from argparse import Namespace
from itertools import islice
from random import Random

import numpy as np
import pytest

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine import details, final, runs
from fabricsearch.simulate.fine.details import FULL, LIGHT
from fabricsearch.simulate.fine.means import Draws
from fabricsearch.simulate.fine.quick import quick_times
from fabricsearch.simulate.fine.runs import Run
from fabricsearch.simulate.fine.stage import Part, PlacedJob, Recheck
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.scores import mean_step_s
from tests.attack.jobs import heavy_case, with_cluster
from validation.attack.campaigns import TEAMS
from validation.fine.at_scale import cut_down, every_flow_s, wirings
from validation.fine.cases import Case, site_of, small_campaign, textbook
from validation.software import BOTH_RELEASES, as_in_0_7_0

DENSE = TEAMS / "06-always-on.yaml", 0, 1024
EXPERTS = TEAMS.parents[1] / "examples" / "16k.yaml", 1, 512, 16, 8, 32


def misses(campaign, graph, keys):
    """How far each key's fine step is from the mean of all, in its own errors."""
    found = [quick_times(site_of(campaign, graph, f"{key << 32:012x}"), {}) for key in range(keys)]
    steps_s = np.array([mean_step_s(campaign, times.workloads) for times in found])
    errors = np.array([times.relative_error for times in found])
    return np.abs(steps_s / steps_s.mean() - 1) / np.maximum(errors, 1e-12)


def test_first_seeds_that_agree_do_not_hide_a_collision_that_costs_a_tenth_of_the_step():
    model = {"layers": 32, "hidden": 8192, "seq_len": 4096}
    workload = {"model": model, "parallel": {"tp": 8, "pp": 2}, "global_batch": 128}
    campaign = small_campaign(256, workload, 64)
    pairs = Attached(400, 28, stride=8, dimensions=(Dimension("mesh", 400, 2, 8, links=10),))
    assert misses(campaign, build_graph(Genome((pairs,)), 256), 60).max() < 4


@pytest.mark.parametrize("seed", range(10))
def test_no_key_is_many_errors_from_the_mean(seed):
    campaign, graph = heavy_case(seed)
    campaign = with_cluster(campaign, scattered_share=0.1).model_copy(update={"routing": "ecmp"})
    assert misses(campaign, graph, 10).max() < 4


def cut(path, workload, gpus, layers=None, micro_batches=None, ep=None):
    sizes = {"gpus": gpus, "layers": layers, "micro_batches": micro_batches, "ep": ep}
    return cut_down(Namespace(campaign=path, workload=workload, nic_failover="server", **sizes))


def miss_and_error(case, effort=FULL, weight=0.1):
    """Of one seed's step, against a replay of every flow."""
    run = Run(case.lengths, case.routed, case.seed, weight, effort)
    run.replay_first()
    return abs(run.estimate().mean_s / every_flow_s(case) - 1), run.short_cut_error()


@pytest.fixture(scope="module")
def scattered():
    """A sprayed job whose flows only the final stage follows."""
    campaign = cut(*DENSE).model_copy(update={"routing": "spray"})
    return Case(campaign, textbook("multi-plane:25.6T:2x400G:4:1", campaign).graph, shuffle=0)


def test_the_error_covers_a_replay_that_follows_no_flows(scattered):
    miss, error = miss_and_error(scattered, LIGHT)
    assert miss / 2 < error < 2 * miss


def test_a_final_scattered_run_is_within_the_tolerance_of_the_short_cuts(scattered):
    assert miss_and_error(scattered)[0] < 0.001


@pytest.mark.parametrize("build", ["fat-tree:25.6T:2x400G", "fat-tree:51.2T:1x800G"])
@pytest.mark.parametrize("software", BOTH_RELEASES)
def test_pools_hide_collisions_only_in_a_light_replay_whose_error_covers_them(build, software):
    """Under today's defaults a light replay may miss next to nothing."""
    campaign = software(cut(*EXPERTS))
    single_flows = campaign.workloads[0].model_copy(update={"flows_per_pair": 1})
    campaign = campaign.model_copy(update={"workloads": (single_flows,)})
    case = Case(campaign, textbook(build, campaign).graph)
    miss, error = miss_and_error(case, LIGHT, weight=1.0)
    assert miss / 3 < error < (miss if software is as_in_0_7_0 else max(miss, 0.0005))
    miss, error = miss_and_error(case)
    assert miss / 3 < error < 0.0025 > miss


def test_a_final_run_of_experts_is_within_the_tolerance_of_the_short_cuts():
    campaign = cut(*EXPERTS)
    graph = textbook("fat-tree:25.6T:2x400G", campaign).graph
    assert miss_and_error(Case(campaign, graph))[0] < 0.005


def test_a_final_run_heeds_resources_that_pacing_leaves_half_idle():
    campaign = cut(*EXPERTS)
    graph = textbook("dragonfly:51.2T:1x800G", campaign).graph
    assert miss_and_error(Case(campaign, graph, drain=0))[0] < 0.005


def test_a_final_run_with_too_many_flows_to_follow_is_within_the_tolerance():
    campaign = cut(TEAMS / "09-everything-on-offer.yaml", 1, 1024, 32, 16, 16)
    graph = textbook("fat-tree:12.8T:1x200G", campaign).graph
    assert miss_and_error(Case(campaign, graph, shuffle=0))[0] < 0.005


def coarse_site(monkeypatch, software=as_in_0_7_0):
    """A job whose usual replays leave out resources that fill, as on a larger cluster."""
    monkeypatch.setattr(details, "CLOSELY", details.CLOSELY[-1:])
    campaign = software(cut(*EXPERTS)).varied(cluster={"drained_share": 1, "scattered_share": 0})
    return site_of(campaign, textbook("dragonfly:51.2T:1x800G", campaign).graph)


@pytest.mark.parametrize("software", BOTH_RELEASES)
def test_checks_correct_a_whole_score_whose_replays_are_coarse(monkeypatch, software):
    monkeypatch.setattr(final, "_DRAWS_S", 0.0)
    site = coarse_site(monkeypatch, software)
    found = final.Finalist(site, [[]])._run(list(site.stage.weights))[0]
    drained = Draws(found, PlacedJob(0, "drained"))
    monkeypatch.undo()
    truth_s = Draws(site.outcomes(found, 0), PlacedJob(0, "drained")).outcome().step_s
    if software is as_in_0_7_0:  # Only then are this job's replays far off.
        assert len(drained.checked) > 1 and drained.estimate().mean_s < 0.99 * truth_s
    miss = abs(drained.outcome().step_s / truth_s - 1)
    assert miss < min(0.0025, drained.outcome().short_cut_error)


@pytest.mark.parametrize(
    ("build", "weight", "effort"),
    [("fat-tree:51.2T:1x800G", 1.0, ()), ("fat-tree:51.2T:2x400G:4:1", 0.1, (3,))],
)
def test_a_long_check_shows_progress_and_one_that_is_given_up_leaves_the_error(
    monkeypatch, build, weight, effort
):
    campaign, marks = cut(*EXPERTS), []
    case = Case(campaign, textbook(build, campaign).graph, shuffle=0)
    plain, checked, given_up = (Run(case.lengths, case.routed, 1, weight) for _ in range(3))
    plain.replay_first(checking=0)
    checked.replay_first(*effort, getting_on=lambda: marks.append(None))
    assert len(marks) > 2 and checked.short_cut_error() < plain.short_cut_error() / 2
    slight = Run(case.lengths, case.routed, 1, 0.01)
    slight.replay_first()
    assert checked.check and not slight.check
    monkeypatch.setattr(runs, "CHECK_READS", 0)
    given_up.replay_first()
    assert given_up.estimate() == plain.estimate()
    assert given_up.short_cut_error() == plain.short_cut_error()


def test_final_scores_tell_apart_oversubscribed_wirings_that_differ_by_half_a_percent():
    """By the saved error, whose part for short cuts no draw can lower."""
    evaluator = Evaluator(load_campaign(TEAMS / "01-dense-ethernet.yaml"))
    mesh = Dimension(kind="mesh", gbps=400, size=2, stride=28, links=33)
    spines = Upper(
        parent=0, gbps=400, uplinks=14, switches=14, pod_size=172, planes=2, dimensions=(mesh,)
    )
    genome = Genome(tiers=(Attached(gbps=200, group=96, copies=2), spines))
    result = evaluator.score(evaluator.prepare(genome), "final")
    error = result.step_time_error_s / result.step_time_s
    assert 2 * np.hypot(error, error) < 0.005


@pytest.mark.parametrize("seed", range(8))
def test_no_run_on_a_random_build_misses_by_three_errors(seed):
    """The reference is allowed 0.05%. A replay that is not coarse is within half the tolerance."""
    random = Random(seed)
    campaign = cut(*random.choice([DENSE, EXPERTS]))
    _, graph = next(islice(wirings(campaign), random.randrange(40), None))
    miss, error = miss_and_error(Case(campaign, graph, random.choice([None, 0]), seed=seed))
    assert miss < (3 * error + 0.0005 if error else 0.0025)


def test_a_light_replay_that_takes_much_off_pacing_follows_the_flows():
    """Without following them, this job of experts on a thin fabric comes out 11% too fast."""
    evaluator = Evaluator(load_campaign(TEAMS / "09-everything-on-offer.yaml"))
    uppers = (Upper(0, 800, uplinks, switches=2, planes=2) for uplinks in (6, 4))
    genome = Genome((Attached(100, 410, stride=2), *uppers), (Bundle(0, 2, 800, 2, planes=2),))
    site = evaluator.site(evaluator.rebuild(genome), Recheck)
    light, full = (
        site.run(Part(NONE, PlacedJob(1, "drained"), 1, effort, runs.Aim(1, 0, 0)))
        for effort in (LIGHT, FULL)
    )
    assert full.step_s < 0.8 * full.paced_s
    assert light.step_s == pytest.approx(full.step_s, rel=0.03)
