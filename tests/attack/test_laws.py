"""Laws that the scores of both stages keep, on random wirings given as cable lists."""

import msgspec
import numpy as np
import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from tests.attack.jobs import with_cluster
from tests.fabric.campaigns import cable_list, renamed
from validation.attack.first_principles import least_step_s
from validation.screen.cases import random_case

pytestmark = [pytest.mark.parametrize("stage", STAGES), pytest.mark.parametrize("seed", range(12))]


def scored(campaign, graph, stage):
    evaluator = Evaluator(campaign)
    return evaluator.score(evaluator.prepare(CableList(cable_list(graph))), stage)


def test_names_and_row_order_change_no_bit(seed, stage):
    campaign, graph = random_case(seed)
    result = scored(campaign, graph, stage)
    again = scored(campaign, renamed(graph, np.random.default_rng(seed)), stage)
    assert result == msgspec.structs.replace(again, design=result.design)


def test_no_step_beats_its_ports_and_no_failure_helps(seed, stage):
    campaign, graph = random_case(seed)
    (score,) = scored(campaign, graph, stage).workloads.values()
    least_s = least_step_s(campaign.workloads[0], campaign.cluster, graph)
    assert least_s <= score.packed_s <= (score.failure_s or np.inf)


def test_doubling_every_speed_halves_the_step(seed, stage):
    """Under spraying, since the fine stage's hash seeds follow from the key, which has speeds.

    So does the order of leaves that have the same first GPU, and with it their ports' positions.
    """
    campaign, graph = random_case(seed)
    campaign = with_cluster(campaign, port_pairing="best")
    document, cluster = campaign.model_dump(), campaign.cluster
    for name in "host_gbps", "scale_up_gbps", "gpu_tflops":
        document["cluster"][name] *= 2
    document["cluster"]["hop_latency_us"] = cluster.hop_latency_us / 2
    document["cluster"]["nccl_latency"] = cluster.nccl_latency / 2
    for part in *document["hardware"]["nics"], *document["hardware"]["cables"]:
        part["gbps"] *= 2
    for switch in document["hardware"]["switches"]:
        switch["ports"] = {2 * gbps: count for gbps, count in switch["ports"].items()}
    spray = {"routing": "spray"}
    slow = scored(campaign.model_copy(update=spray), graph, stage)
    fast = scored(
        campaign.model_validate(document | spray), graph._replace(gbps=2 * graph.gbps), stage
    )
    assert 2 * fast.step_time_s == pytest.approx(slow.step_time_s, rel=1e-9)
    assert fast.resilience == pytest.approx(slow.resilience, rel=1e-9)
