"""A hot expert moves tokens: its NIC carries more, and a link that all experts share does not."""

import random

import pytest

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.workload.costs import workload_costs
from tests.simulate.failure_cases import PACKED, trials_of
from tests.simulate.test_tenants import MODEL, MOE
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.twin import twin_s
from validation.screen import twin
from validation.screen.cases import Case as ScreenCase

JOB = MOE | {"gpus": 64, "model": MODEL | {"experts": 64}, "parallel": {"ep": 64}}
RAILS = [(f"gpu{g}", f"leaf{g % 8}", 1) for g in range(64)]


def all_to_alls_s(rows, imbalance, stage, **cluster):
    """With no latency, and gradients and computation that take next to no time."""
    job = JOB | {"expert_imbalance": imbalance, "global_batch": 64 * 512, "gpu_tflops": 1e6}
    cluster = PACKED | {"hop_latency_us": 0} | cluster
    trials = trials_of(rows, job, cluster=cluster, routing="spray")
    costs = workload_costs(trials.campaign.workloads[0], trials.campaign.cluster)
    step_s = trials.evaluator.score(trials.candidate, stage).step_time_s
    return step_s - 512 * float((costs.forward_s + costs.backward_s).sum())


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
@pytest.mark.parametrize("pxn", [True, False])
def test_a_thin_trunk_carries_only_the_tokens_that_move_across_it(pxn, stage):
    """Of the 32 GPUs on one side, one has four times the load and the others 60/63 of it.

    Eight links join the sides. Once the others' messages have ended, the hot GPU's own link sets
    the pace: it has 56 messages left, where each of the trunk's links had 128 at first.
    """
    rows = [(f"gpu{g}", f"leaf{g // 32}", 1) for g in range(64)] + [("leaf0", "leaf1", 8)]
    even_s, uneven_s = (all_to_alls_s(rows, each, stage, pxn=pxn) for each in (1, 4))
    assert uneven_s / even_s == pytest.approx(60 / 63 + (4 - 60 / 63) * 56 / 128, rel=0.01)


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
def test_on_rails_that_nothing_joins_the_hot_gpu_s_nic_sets_the_pace(stage):
    even_s, uneven_s = (all_to_alls_s(RAILS, each, stage) for each in (1, 4))
    assert uneven_s / even_s == pytest.approx(4, rel=0.01)


@pytest.mark.parametrize("seed", range(12))
def test_the_simulators_agree_with_their_twins_on_a_hot_expert_s_traffic(seed):
    dice = random.Random(seed)
    stages, model = dice.choice([1, 2]), MODEL | {"layers": 2, "experts": 16}
    job = {"model": model, "parallel": {"ep": dice.choice([4, 8, 16]), "pp": stages}}
    job |= {"global_batch": 32, "expert_imbalance": dice.choice([1.5, 4, 8])}
    job |= {"dispatcher": dice.choice(["alltoall", "deepep"]), "ep_overlap": dice.choice([0, 1])}
    cluster = {"gpus_per_server": dice.choice([2, 4]), "pxn": dice.random() < 0.7}
    campaign = small_campaign(32, job, 8, ["ecmp", "spray"][seed % 2], **cluster)
    graph = textbook(dice.choice(["fat-tree", "rail-optimized"]), campaign).graph
    assert max(twin.differences(ScreenCase(campaign, graph)).values()) <= twin.TOLERANCE
    case = Case(campaign, graph, dice.choice([None, 0]))
    assert case.fine_s() - case.least_s == pytest.approx(twin_s(case) - case.least_s, rel=0.01)


@pytest.mark.parametrize("dispatcher", ["alltoall", "deepep"])
@pytest.mark.parametrize("rails", [2, 4, 8])
def test_a_group_that_straddles_racks_keeps_to_its_rails(rails, dispatcher):
    """The other rack's part of a group may lack the hot GPU's place, but has its rail."""
    job = {"model": JOB["model"], "parallel": {"ep": 64}, "global_batch": 576}
    job |= {"dispatcher": dispatcher, "expert_imbalance": 4}
    cluster = {"gpus_per_server": 72, "hosts_out": 0, "scattered_share": 0}
    evaluator = Evaluator(small_campaign(576, job, 512, nics=((1, 400),), **cluster))
    candidate = evaluator.prepare(Genome((Attached(400, 576 // rails, stride=rails),)))
    assert evaluator.score(candidate, "screen").networks == rails
