"""Reductions have NCCL's algorithms and latency, and overlap as Megatron-Core's do."""

import json
from functools import cache
from unittest.mock import patch

import numpy as np
import pytest

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Rivals
from fabricsearch.simulate.workload.algorithms import ALGORITHMS, tuned
from fabricsearch.simulate.workload.algorithms.nccl import Call
from fabricsearch.simulate.workload.algorithms.pat import Pat
from fabricsearch.simulate.workload.algorithms.ring import Ring
from fabricsearch.simulate.workload.algorithms.tree import Tree
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.schedules import schedule_of
from tests.simulate.workload.test_job import TINY, workload_and_cluster
from tests.simulate.workload.test_stock_nccl import ONE_ALL_REDUCE, campaign, packed_s
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.short_cuts import STEP_TOLERANCE, errors
from validation.screen import twin
from validation.screen.cases import Case as ScreenCase

STAGES = ["screen", "fine", "final"]
PACKED = {"scattered_share": 0, "drained_share": 0}
LLAMA_7B = {"layers": 32, "hidden": 4096, "ffn_hidden": 11008, "gated": True, "vocab": 32000}
LLAMA_8B = LLAMA_7B | {"ffn_hidden": 14336, "kv_ratio": 0.25, "vocab": 128256, "seq_len": 8192}


def interleaved(**more):
    job = {"model": "llama3-70b", "parallel": {"tp": 4, "pp": 4, "virtual_stages": 2}}
    return campaign({"gpus": 1024, "gpu": "h100", **PACKED}, job | {"global_batch": 512, **more})


@pytest.mark.parametrize("stage", STAGES)
def test_the_first_chunks_gradients_are_scattered_after_the_last_pass(stage):
    """Its 2.4e9 weights a GPU put 4.73 GB on each NIC."""
    none = interleaved(gradient_bytes=1e-9, weight_bytes=1e-9)
    added_s = packed_s(interleaved(), "rail-optimized", stage) - packed_s(
        none, "rail-optimized", stage
    )
    assert 0.095 < added_s < 0.125


def test_the_explanation_books_those_gradients_as_gradient_traffic():
    evaluator = Evaluator(question := interleaved())
    explained = evaluator.explain(named_baseline("rail-optimized", question).candidate)
    assert 0.095 < explained.workloads["job"].parts.data_s < 0.125


def test_all_stages_launch_a_chunks_exchange_at_the_same_time():
    """These are Megatron-Core's indices, for 4 stages of 3 chunks and 8 micro-batches."""
    parallel = workload_and_cluster(4, TINY, {"pp": 4, "virtual_stages": 3}, 1)[0].parallel
    schedule, stage = schedule_of(parallel, 8), np.arange(4)[:, None]
    backward = schedule.turns.backward
    backwards, forwards = (way.cumsum(axis=1) - 1 for way in (backward, ~backward))
    assert backwards[stage, schedule.scatter_turns].tolist() == [
        [15 + rank, 19 + rank, 23] for rank in range(4)
    ]
    assert forwards[stage, schedule.gather_turns].tolist() == [[0, 0, 4 - n] for n in range(4)]


@pytest.mark.parametrize("stage", STAGES)
def test_sharding_over_2048_gpus_is_as_much_slower_than_over_128_as_was_published(stage):
    """Llama 7B lost 37% of its throughput (arXiv 2411.13055)."""

    def step_s(gpus):
        job = {"model": LLAMA_7B | {"seq_len": 4096}, "parallel": {"fsdp": gpus}, "micro_batch": 2}
        job |= {"gpus": gpus, "global_batch": 2 * gpus}
        question = campaign({"gpus": 2048, "gpu": "h100", **PACKED}, job)
        return packed_s(question, "rail-optimized", stage)

    assert step_s(2048) / step_s(128) == pytest.approx(1.6, rel=0.05)


@pytest.mark.parametrize("stage", ["screen", "fine"])
@pytest.mark.parametrize(
    ("gpus", "tp", "each_half_us"),
    [(64, 1, 8.4 + 56 * 3.4 + 7 * 14), (64, 8, 8.4 + 7 * 14), (8, 1, 8.4 + 7 * 3.4)],
)
def test_a_ring_waits_for_every_rank(gpus, tp, each_half_us, stage):
    def step_s(times):
        job = ONE_ALL_REDUCE | {"collective": "ring", "parallel": {"tp": tp}, "gpus": gpus}
        return packed_s(campaign({"gpus": 64, "nccl_latency": times}, job), "fat-tree", stage)

    assert step_s(1) - step_s(0) == pytest.approx(2e-6 * each_half_us)


@pytest.mark.parametrize(
    ("members", "servers", "each_bytes", "is_split", "expected"),
    [
        (128, 128, 0.9e6, True, Pat),
        (128, 128, 1.3e6, True, Ring),
        (256, 128, 1e4, True, Ring),
        (8, 1, 1e4, True, Ring),
    ],
)
def test_pat_is_chosen_for_small_messages_with_one_rank_a_server(
    members, servers, each_bytes, is_split, expected
):
    call = Call(members, servers, members // servers, members * each_bytes)
    assert type(tuned("auto", call, is_split)) is expected
    assert type(tuned("auto", call, is_split=False)) is not Pat
    assert type(tuned("ring", call, is_split)) is Ring


def test_pat_sends_half_its_bytes_to_the_next_server_and_the_rest_farther():
    job = place_job(*workload_and_cluster(128, TINY, {"tp": 8, "fsdp": 16}))
    sent = [traffic for traffic, _ in job.collective("shards").rounds]
    assert [int(one.receivers[0, 0] - one.senders[0, 0]) // 8 for one in sent] == [1, 2, 4, 8]
    assert [one.message_bytes[0] / sent[-1].message_bytes[0] for one in sent] == [8, 4, 2, 1]


@pytest.mark.parametrize("servers", [2, 3, 8, 13, 14, 64])
def test_a_tree_adds_up_every_member_and_sends_at_most_twice_its_bytes(servers):
    ring = np.arange(servers, dtype=np.int32)[None]
    [(traffic, steps)] = Tree().rounds([[ring]], np.ones(1), servers)
    sent = np.bincount(traffic.senders.ravel(), traffic.message_bytes * steps)
    assert sent.sum() == pytest.approx(2 * (servers - 1)) and sent.max() <= 2 + 1e-9
    heard = np.eye(servers, dtype=bool)
    for _ in range(steps):
        np.logical_or.at(heard, traffic.receivers.ravel(), heard[traffic.senders.ravel()])
    assert heard.all()


@pytest.mark.parametrize("stage", STAGES)
def test_a_large_plain_all_reduce_takes_a_tree_and_saves_the_rings_latency(stage):
    """Each NIC carries 2 x 0.4 GB at 92% of 50 GB/s, and a ring adds 10 ms."""
    job, cluster = ONE_ALL_REDUCE | {"gradient_bytes": 1}, {"gpus": 1024, "gpu": "h100", **PACKED}
    tree_s, ring_s = (
        packed_s(campaign(cluster, job | {"collective": name}), "rail-optimized", stage)
        for name in ("auto", "ring")
    )
    assert tree_s == pytest.approx(0.0185, rel=0.05) and ring_s > tree_s + 0.007


@pytest.mark.parametrize("routing", ["spray", "ecmp"])
@pytest.mark.parametrize("family", ["fat-tree", "hpn"])
def test_both_stages_agree_with_their_twins_on_trees(family, routing):
    job = {"model": TINY | {"layers": 2}, "global_batch": 28, "distributed_optimizer": False}
    question = small_campaign(28, job | {"parallel": {"pp": 2}}, 16, routing, gpus_per_server=2)
    with patch.dict(ALGORITHMS, auto=(Tree(),)):
        graph = textbook(family, question).graph
        assert max(twin.differences(ScreenCase(question, graph)).values()) <= twin.TOLERANCE
        for shuffle in None, 0:
            assert abs(errors(Case(question, graph, shuffle))[0]) < STEP_TOLERANCE


@cache
def two_sites(metres, gpus=4096, ports=128):
    halls = [{"name": name, "racks": gpus // 64} for name in "AB"]
    hardware = {
        "switches": [{"name": "SW", "price": 60000, "ports": {800: ports}}],
        "nics": [{"name": "NIC", "ports": 1, "gbps": 800, "price": 2200}],
        "cables": [{"name": "ZR", "gbps": 800, "max_m": 80000, "price": 2000}],
    }
    job = {"name": "job", "model": LLAMA_8B, "global_batch": gpus}
    values = {"name": "far", "cluster": {"gpus": gpus, "gpu": "b300", **PACKED}, "routing": "spray"}
    values["site"] = {"halls": halls, "routes": [{"between": ["A", "B"], "metres": metres}]}
    return parse_campaign(json.dumps(values | {"hardware": hardware, "workloads": [job]}).encode())


FLIGHT_S = 49_800 * 4.5e-9


@pytest.mark.parametrize("stage", STAGES)
def test_a_ring_pays_for_a_long_link_only_when_a_chunk_crosses_it(stage):
    """The exposed parts of the gather and of the scatter each cross twice."""
    near_s, far_s = (
        packed_s(two_sites(metres), "rail-optimized:SW:NIC:halls-3", stage)
        for metres in (200, 50_000)
    )
    assert (far_s - near_s) / FLIGHT_S == pytest.approx(4, abs=0.1)


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_a_ring_pays_for_a_detour_only_when_it_leaves_a_leaf(stage):
    """Of its 64 steps, 8 go between leaves, and may do so through a spine in the other hall."""
    times_s = []
    for metres in 200, 50_000:
        evaluator = Evaluator(two_sites(metres, 512))
        wiring = evaluator.prepare(Genome((Attached(800, 64), Upper(0, 800, 64, 8))))
        times_s.append(evaluator.score(wiring, stage).step_time_s)
        bound = evaluator.score(wiring, "screen", Rivals.of([(0, 0, 1)]))
        assert bound.step_time_s <= times_s[-1] * (1 + 1e-9)
    assert (times_s[1] - times_s[0]) / FLIGHT_S == pytest.approx(2 * (2 + 6 * 2), rel=0.2)
