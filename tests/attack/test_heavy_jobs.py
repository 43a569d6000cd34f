"""Laws that both stages keep when a job's traffic outweighs its computation."""

from random import Random

import numpy as np
import pytest
from msgspec.structs import astuple

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.graph import Graph
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from tests.attack.builds import SIDE_BY_SIDE, STAGES_APART, built_job
from tests.attack.jobs import heavy_case, scored, through_ports_s, with_cluster
from tests.fabric.campaigns import cable_list
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.twin import twin_s

SEEDS = [*range(50), 85, 117, 142, 143, 308, 421]
each_stage = pytest.mark.parametrize("stage", STAGES)


def packed_s(campaign, graph, stage):
    return scored(campaign, graph, stage).workloads["job"].packed_s


def on_rails(gpus, workload, **cluster):
    campaign = small_campaign(gpus, workload, 64, "spray", ((1, 400),), **cluster)
    return campaign, textbook("rail-optimized", campaign).graph


@each_stage
@pytest.mark.parametrize("seed", SEEDS)
def test_no_step_is_shorter_than_its_traffic_takes_to_leave_a_server(seed, stage):
    case = heavy_case(seed)
    assert packed_s(*case, stage) >= through_ports_s(*case) * 0.999


@each_stage
@pytest.mark.parametrize("seed", SEEDS)
def test_faster_gpus_never_lengthen_the_step(seed, stage):
    """The fine stage's tolerance is 0.5%."""
    campaign, graph = heavy_case(seed)
    faster = with_cluster(campaign, gpu_tflops=2 * campaign.cluster.gpu_tflops)
    slack = 1.005 if stage == "fine" else 1.001
    assert packed_s(faster, graph, stage) <= slack * packed_s(campaign, graph, stage)


def with_few_cables_on_one_server(seed):
    """Stages lie side by side, and so share the ports that the first server has left."""
    random = Random(seed)
    size = random.choice([4, 8])
    campaign, genome = built_job(seed, SIDE_BY_SIDE, size, light=random.random() < 0.5)
    fast = {"gpu_tflops": random.choice([2000, 8000]), "scale_up_gbps": 14400}
    campaign = with_cluster(campaign, nic_failover="server", **fast)
    graph = Evaluator(campaign).prepare(genome).wiring.graph
    kept = ~np.isin(graph.a, random.sample(range(size), random.randint(size // 2, size - 1)))
    return campaign, Graph(*graph[:2], *(column[kept] for column in graph[2:]))


@each_stage
@pytest.mark.parametrize("seed", [*range(20), 179, 205, 281])
def test_no_step_is_shorter_than_its_stages_take_to_share_a_port(seed, stage):
    case = with_few_cables_on_one_server(seed)
    assert packed_s(*case, stage) >= through_ports_s(*case) * 0.999


def test_the_weights_gather_shares_a_nic_with_the_first_all_to_alls():
    model = {"layers": 16, "hidden": 6144, "seq_len": 4096, "experts": 64, "top_k": 4}
    workload = {"model": model, "parallel": {"tp": 8, "ep": 64}, "global_batch": 8}
    case = on_rails(64, workload, gpu_tflops=1500)
    assert packed_s(*case, "screen") >= through_ports_s(*case) * 0.999
    assert packed_s(*case, "screen") == pytest.approx(packed_s(*case, "fine"), rel=0.02)


def test_sends_each_way_share_a_nic():
    model = {"layers": 8, "hidden": 2048, "seq_len": 8192}
    workload = {"model": model, "parallel": {"pp": 4, "virtual_stages": 2}, "global_batch": 512}
    case = on_rails(32, workload, gpu_tflops=100_000)
    assert packed_s(*case, "screen") >= through_ports_s(*case) * 0.999


@each_stage
@pytest.mark.parametrize("stages", [1, 2])
def test_sharded_weights_wait_for_the_slower_link_and_not_for_both(stages, stage):
    model = {"layers": 32, "hidden": 4096, "seq_len": 2048}
    workload = {"model": model, "parallel": {"fsdp": 64, "pp": stages}, "global_batch": 64}
    steps_s = [
        packed_s(*on_rails(64 * stages, workload, gpu="h800", gpu_tflops=tflops), stage)
        for tflops in (250, 500, 1000, 2000)
    ]
    assert steps_s == pytest.approx(sorted(steps_s, reverse=True), rel=1e-9)


def parts_of(campaign, graph):
    evaluator = Evaluator(campaign)
    return evaluator.explain(evaluator.prepare(CableList(cable_list(graph)))).workloads["job"].parts


def test_sends_that_fill_a_nic_are_shown_as_the_pipeline_s():
    """There is one replica, so no gradient is sent."""
    model = {"layers": 16, "hidden": 2048, "seq_len": 8192}
    parallel = {"tp": 8, "pp": 4, "virtual_stages": 4}
    workload = {"model": model, "parallel": parallel, "global_batch": 64}
    case = on_rails(32, workload, gpu_tflops=100_000, scale_up_gbps=100_000)
    parts = parts_of(*case)
    assert parts.data_s == pytest.approx(0, abs=1e-12)
    assert sum(astuple(parts)) == pytest.approx(packed_s(*case, "screen"))


def experts_within_servers(tflops):
    model = {"layers": 8, "hidden": 4096, "seq_len": 512, "vocab": 1000}
    model |= {"experts": 8, "top_k": 1, "expert_hidden": 512}
    parallel = {"tp": 2, "pp": 2, "ep": 2, "virtual_stages": 3}
    workload = {"model": model, "parallel": parallel, "global_batch": 256}
    campaign = small_campaign(64, workload, 16, "spray", ((1, 400),), gpu_tflops=tflops)
    return campaign, textbook("fat-tree:switch:1x400G:4:1", campaign).graph


@pytest.mark.parametrize("tflops", [500, 1000, 2000, 4000])
def test_all_to_alls_within_servers_wait_for_no_send(tflops):
    case, faster = experts_within_servers(tflops), experts_within_servers(2 * tflops)
    assert parts_of(*case).expert_s == pytest.approx(0, abs=1e-12)
    assert packed_s(*faster, "screen") <= packed_s(*case, "screen")


def test_faster_gpus_do_not_lengthen_a_step_that_waits_for_its_sends():
    """The fine step falls by 2%."""
    model = {"layers": 24, "hidden": 1024, "seq_len": 4096, "vocab": 1000}
    model |= {"experts": 16, "top_k": 2, "expert_hidden": 512, "moe_layers": 2}
    parallel = {"tp": 4, "pp": 2, "ep": 16, "virtual_stages": 3}
    workload = {"model": model, "parallel": parallel, "global_batch": 32}
    campaign = small_campaign(64, workload, 16, "spray", ((1, 400),), gpu_tflops=1000)
    graph = textbook("fat-tree:switch:1x400G:4:1", campaign).graph
    faster = with_cluster(campaign, gpu_tflops=4000)
    assert packed_s(faster, graph, "screen") <= 1.001 * packed_s(campaign, graph, "screen")


@pytest.mark.parametrize("seed", [*range(30), 83, 224, 252, 309, 531, 544])
def test_no_faster_gpu_lengthens_a_random_step_of_sends_by_a_hundredth(seed):
    order = SIDE_BY_SIDE if seed % 3 == 2 else STAGES_APART
    (campaign, genome), steps_s = built_job(seed, order, light=True), []
    for factor in 0.5, 1, 2, 4, 8, 32:
        tflops = factor * campaign.cluster.gpu_tflops
        evaluator = Evaluator(with_cluster(campaign, gpu_tflops=tflops))
        steps_s.append(evaluator.score(evaluator.prepare(genome), "screen").step_time_s)
    assert (steps_s / np.minimum.accumulate(steps_s)).max() < 1.01


def test_faster_gpus_lengthen_a_step_of_sends_just_as_they_do_in_the_twin():
    """They change which transfers meet. Fair sharing has this anomaly, so a model of it must."""
    campaign, genome = built_job(257, SIDE_BY_SIDE, light=True)
    graph = Evaluator(campaign).prepare(genome).wiring.graph
    speeds = [with_cluster(campaign, gpu_tflops=tflops) for tflops in (1000, 4000)]
    twins_s = [twin_s(Case(one, graph)) for one in speeds]
    assert twins_s[1] > 1.03 * twins_s[0]
    for stage in "fine", "final":
        assert [packed_s(one, graph, stage) for one in speeds] == pytest.approx(twins_s, rel=0.005)
