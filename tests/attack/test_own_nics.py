"""Laws that depend on no routing rule, on non-blocking sprayed fabrics of any shape."""

from collections import Counter
from itertools import product
from random import Random

import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.graph import graph_of_links
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.plan import transfers
from fabricsearch.simulate.result import STAGES
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from fabricsearch.simulate.workload.job import place_job
from validation.fine.cases import Case, small_campaign
from validation.fine.short_cuts import random_workload
from validation.screen.naive import messages_of

GBPS = 400
ONLY_NICS_BIND = {"scale_up_gbps": 100_000, "hop_latency_us": 0, "nccl_latency": 0}


def non_blocking(draw, gpus, size):
    """Leaves and pods that ignore the servers' edges, and have as much above as below them."""
    rails = draw.choice([1, size, draw.randint(1, size)])
    group, pod_leaves = draw.randint(2, 2 * size + 3), draw.randint(1, 2 * rails + 1)
    gpu = np.arange(gpus)
    leaf = gpu // (rails * group) * rails + gpu % rails
    pod = leaf // pod_leaves
    path = [gpu, gpus + leaf, 2 * gpus + rails + pod, np.full(gpus, 4 * gpus + rails)]
    nodes = np.unique(path, return_inverse=True)[1].reshape(len(path), gpus)
    return graph_of_links(gpus, nodes[:-1].ravel(), nodes[1:].ravel(), np.full(3 * gpus, GBPS))


def drawn(seed):
    draw = Random(seed)
    while True:
        size = draw.choice([2, 4, 6, 8, 12, 18])
        gpus = size * draw.randint(3, 8)
        cluster = {"gpus_per_server": size, "nic_failover": draw.choice(["port", "server"])}
        try:
            workload = random_workload(draw, gpus, size)
            campaign = small_campaign(gpus, workload, 64, "spray", **cluster, **ONLY_NICS_BIND)
        except InputError:
            continue
        return campaign, non_blocking(draw, gpus, size), draw.choice([None, SCREEN_DRAW])


def own_nic_pace(messages, size):
    """Seconds a gigabit for the busiest NIC, or scale-up link, if nothing is relayed."""
    loads = Counter()
    for sender, receiver, amount, *_ in messages:
        gbps = ONLY_NICS_BIND["scale_up_gbps"] if sender // size == receiver // size else GBPS
        loads[sender, "out", gbps] += amount / gbps * (sender != receiver)
        loads[receiver, "in", gbps] += amount / gbps * (sender != receiver)
    return max(loads.values())


@pytest.mark.parametrize("seed", range(60))
def test_no_phase_of_the_screen_is_slower_than_through_each_gpus_own_nic(seed):
    campaign, graph, shuffle = drawn(seed)
    cluster, size = campaign.cluster, campaign.cluster.gpus_per_server
    screen = Screen(fabric_of(graph, size, False), cluster)
    for load in Loads(campaign).screened(place_job(campaign.workloads[0], cluster, shuffle)).loads:
        own = own_nic_pace(messages_of(load, size), size)
        assert screen.pace(load)[:-1].max() <= own * (1 + 1e-9)


@pytest.mark.parametrize("seed", range(60))
def test_no_transfer_of_the_fine_stage_is_slower_than_through_each_gpus_own_nic(seed):
    campaign, graph, shuffle = drawn(seed)
    case = Case(campaign, graph, shuffle)
    for index, traffic in enumerate(transfers(case.job)):
        rows = zip(*(part.tolist() for part in traffic[:4]), strict=True)
        sent = [(*ends, 8e-9 * amount) for *row, _, amount in rows for ends in product(*row)]
        if sent:
            own_s = own_nic_pace(sent, campaign.cluster.gpus_per_server)
            assert case.only(index).fine_s() <= own_s * (1 + 1e-6)


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("seed", range(10))
def test_non_blocking_textbook_fabrics_take_as_long_as_one_large_switch(seed, stage):
    campaign = drawn(seed)[0]
    cluster, workload = campaign.cluster, campaign.workloads[0].model_dump(exclude_none=True)
    shape = {"gpus_per_server": cluster.gpus_per_server, **ONLY_NICS_BIND}

    def step_s(family, radix):
        campaign = small_campaign(cluster.gpus, workload, radix, "spray", [(1, GBPS)], **shape)
        candidate = named_baseline(family, campaign).candidate
        return Evaluator(campaign).score(candidate, stage).step_time_s

    one_switch_s = step_s("fat-tree", 256)
    for family in "fat-tree", "rail-optimized":
        assert step_s(family, 40) == pytest.approx(one_switch_s, rel=0.005)
