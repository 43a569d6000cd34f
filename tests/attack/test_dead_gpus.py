"""A server's GPUs that have no live port share the others' evenly."""

from random import Random

import numpy as np
import pytest

from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.graph import Graph
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import STAGES
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.routing.ports import Ports, gpu_distances
from tests.fabric.campaigns import cable_list
from validation.fine.cases import small_campaign
from validation.screen.cases import Case, campaign_of
from validation.screen.rules import carriers
from validation.screen.twin import TOLERANCE, differences


def stand_ins(live):
    leaf = np.tile(np.where(live, 0, NONE), 2).astype(np.int32)[:, None]
    ports, distance = Ports(len(live), False, leaf, 0 * leaf + 400), np.zeros((1, 1), np.int16)
    return gpu_distances(ports, distance, 0, 1).stand_in[0]


@pytest.mark.parametrize("seed", range(40))
def test_no_gpu_carries_more_than_it_must_wherever_the_dead_ones_lie(seed):
    random = Random(seed)
    size = random.choice([4, 8, 36, 72])
    live = np.isin(np.arange(size), random.sample(range(size), random.randint(1, size)))
    found, turn = stand_ins(live), random.randrange(size)
    assert live[found].all()
    assert np.bincount(found).max() == -(-size // live.sum())
    assert (stand_ins(np.roll(live, turn)) == (np.roll(found, turn) + turn) % size).all()
    twin = (
        carriers(lambda *_: 0, lambda gpu: live[gpu % size], size, (gpu, size), set())[0]
        for gpu in range(size)
    )
    assert found.tolist() == list(twin)


@pytest.mark.parametrize("stage", STAGES)
@pytest.mark.parametrize("seed", range(6))
def test_a_leaf_with_up_to_half_a_rack_at_most_doubles_the_step(seed, stage):
    random = Random(seed)
    group, tp = random.choice([6, 9, 12, 18]), random.choice([1, 2, 4])
    model = {"layers": 8, "hidden": 4096, "seq_len": 1024}
    workload = {"model": model, "parallel": {"tp": tp}, "global_batch": 144 // tp, "dp_overlap": 0}
    cluster = {
        "gpus_per_server": 36,
        "nic_failover": "server",
        "scattered_share": 0,
        "drained_share": 0,
    }
    cluster["scale_up_gbps"] = 36_000  # So that the NICs set the all-reduce's pace.
    evaluator = Evaluator(small_campaign(144, workload, 144, "spray", **cluster))
    graph = build_graph(Genome((Attached(400, group), Upper(0, 400, 2 * group, 3))), 144)
    result = evaluator.score(evaluator.prepare(CableList(cable_list(graph))), stage)
    assert 1.1 < result.failure_slowdown < 2.01


@pytest.mark.parametrize("seed", range(6))
def test_the_screen_agrees_with_its_twin_where_a_failure_moves_uncabled_gpus(seed):
    """Each GPU of a rack has a leaf of its own, so that a failure only patches the plans."""
    random, model = Random(seed), {"layers": 4, "hidden": 2048, "seq_len": 1024}
    workload = {"name": "job", "model": model | {"experts": 36, "top_k": 2}, "global_batch": 36}
    cluster = {"gpus": 36, "gpus_per_server": 18, "nic_failover": "server"}
    routing = random.choice(["ecmp", "spray"])
    campaign = campaign_of(cluster, workload | {"parallel": {"ep": 36}}, routing=routing)
    graph = build_graph(Genome((Attached(400, 2, stride=18), Upper(0, 200, 2, 2))), 36)
    kept = ~np.isin(graph.a, random.sample(range(18), 5))
    graph = Graph(*graph[:2], *(column[kept] for column in graph[2:]))
    assert max(differences(Case(campaign, graph)).values()) < TOLERANCE
