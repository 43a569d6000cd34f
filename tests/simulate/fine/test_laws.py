"""What must hold of any step, whatever the wiring, the routing and the hash."""

import numpy as np
import pytest

from fabricsearch.simulate.fine.plan import COMPUTE, transfers
from fabricsearch.simulate.routing.network import NONE
from validation.fine.cases import Case
from validation.fine.short_cuts import random_case

SEEDS = range(2000, 2024)


def rebuilt(case, graph=None, **cluster):
    cluster = case.campaign.cluster.model_copy(update=cluster)
    campaign = case.campaign.model_copy(update={"cluster": cluster})
    shuffle = 0 if case.job.shuffled else None
    return Case(campaign, graph or case.graph, shuffle, case.failed, case.seed)


def test_the_cases_cover_both_routings_and_failures():
    kinds = {(c.campaign.routing, c.failed != NONE) for _, c in map(random_case, SEEDS)}
    assert len(kinds) == 4


@pytest.mark.parametrize("seed", SEEDS)
def test_doubling_every_speed_halves_each_transfer_and_the_step(seed):
    slow = random_case(seed)[1]
    cluster, graph = slow.campaign.cluster, slow.graph._replace(gbps=2 * slow.graph.gbps)
    faster = {name: 2 * getattr(cluster, name) for name in ("host_gbps", "scale_up_gbps")}
    faster |= {name: getattr(cluster, name) / 2 for name in ("hop_latency_us", "nccl_latency")}
    fast = rebuilt(slow, graph, **faster, gpu_tflops=2 * cluster.gpu_tflops)
    assert slow.fine_s() == pytest.approx(2 * fast.fine_s(), rel=1e-9)
    fast = rebuilt(slow, graph, **faster)
    for transfer in set(slow.plan.transfer.tolist()) - {COMPUTE}:
        assert slow.only(transfer).fine_s() == pytest.approx(2 * fast.only(transfer).fine_s())


@pytest.mark.parametrize("seed", SEEDS)
def test_no_step_beats_the_nics_or_a_cut(seed):
    """The cuts are round each server, and round the first half of them with their leaves."""
    case = random_case(seed)[1]
    graph, size, plan = case.graph, case.campaign.cluster.gpus_per_server, case.plan
    sent_bytes = np.zeros((graph.gpus, graph.gpus))
    for index, (senders, receivers, _, message_bytes) in enumerate(transfers(case.job)):
        steps = (plan.size * plan.steps)[plan.transfer == index].sum()
        pairs = senders[:, :, None], receivers[:, None, :]
        np.add.at(sent_bytes, pairs, steps * message_bytes[:, None, None])
    server = np.arange(graph.gpus + graph.switches) // size
    server[graph.gpus :] = NONE
    half = (server != NONE) & (server <= server.max() // 2)
    with_leaves = half.copy()
    with_leaves[graph.b[half[graph.a]]] = True
    step_s = case.fine_s()
    assert step_s >= case.least_s * (1 - 1e-9)
    for inside in (with_leaves, *(server == one for one in range(server.max() + 1))):
        gbps = (graph.gbps * graph.links)[inside[graph.a] != inside[graph.b]].sum()
        gpus = inside[: graph.gpus]
        assert step_s * gbps * 1e9 / 8 >= sent_bytes[gpus][:, ~gpus].sum() * (1 - 1e-9)
