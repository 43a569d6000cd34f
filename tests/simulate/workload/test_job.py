from itertools import product

import numpy as np
import pytest

from fabricsearch.simulate.workload.algorithms.halving_doubling import HalvingDoubling
from fabricsearch.simulate.workload.algorithms.pat import Pat
from fabricsearch.simulate.workload.algorithms.ring import Ring
from fabricsearch.simulate.workload.costs import layers_of_chunks, workload_costs
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.schedules import schedule_of
from fabricsearch.simulate.workload.traffic import shuffled_gpus
from validation.fine.cases import small_campaign

GPT3 = {"layers": 96, "hidden": 12288, "seq_len": 2048}
TINY = {"layers": 24, "hidden": 1024, "seq_len": 1024, "vocab": 1}


def passes_s(job):
    """By stage: the computation in all its passes."""
    totals_s = [0.0] * job.workload.parallel.pp
    for (stage, stretches, kind), count in job.program.step.counted_works():
        totals_s[stage] += (
            count * sum(s.compute_s * s.repeats for s in stretches) * (kind == "pass")
        )
    return totals_s


def workload_and_cluster(gpus, model, parallel, gpus_per_server=8, nccl_latency=0, **more):
    """Times that are worked by hand leave NCCL's latency to `test_algorithms.py`."""
    workload = {"model": model, "parallel": parallel, "global_batch": gpus, **more}
    campaign = small_campaign(
        gpus, workload, gpus_per_server=gpus_per_server, nccl_latency=nccl_latency
    )
    return campaign.workloads[0], campaign.cluster


def pairs(traffic):
    return list(zip(traffic.senders.ravel().tolist(), traffic.receivers.ravel(), strict=True))


def test_flops_follow_the_megatron_formula():
    workload, cluster = workload_and_cluster(8, GPT3 | {"causal": False}, {"tp": 8}, tp_overlap=1)
    costs = workload_costs(workload, cluster)
    layers, h, s, vocab = 96, 12288, 2048, 51200
    flops = 72 * layers * s * h**2 * (1 + s / (6 * h) + vocab / (12 * layers * h))
    assert (costs.forward_s + costs.backward_s).sum() == pytest.approx(flops / 8 / 500e12)


@pytest.mark.parametrize(
    ("model", "billions"),
    [
        ("gpt3-175b", 175),
        ("llama3-70b", 70.6),
        ("llama3-405b", 405),
        ("mixtral-8x22b", 141),
        ("qwen3-235b", 235),
        ("deepseek-v3", 671),
    ],
)
def test_gradients_add_up_to_the_published_model_size(model, billions):
    costs = workload_costs(
        *workload_and_cluster(8, model, {"pp": 8}, gradient_bytes=1, weight_bytes=1)
    )
    held = costs.dense_gradient_bytes.sum() + costs.expert_gradient_bytes.sum()
    assert held / 1e9 == pytest.approx(billions, rel=0.005)


def test_layers_left_over_avoid_the_embeddings():
    model = {**TINY, "layers": 61, "experts": 8, "top_k": 2, "moe_layers": 58}
    layers, moe = layers_of_chunks(workload_and_cluster(16, model, {"pp": 16})[0].model, 16)
    assert layers.tolist() == [3, *[4] * 13, 3, 3]
    assert moe.sum() == 58
    assert (moe <= layers).all()


@pytest.mark.parametrize(("pp", "virtual"), [(1, 1), (2, 1), (4, 1), (2, 3), (4, 2), (8, 3)])
def test_any_number_of_micro_batches_goes_through_every_chunk_both_ways(pp, virtual):
    for micro_batches in range(1, 3 * pp + 2):
        parallel = {"tp": 8, "pp": pp, "virtual_stages": virtual}
        workload, cluster = workload_and_cluster(8 * pp, TINY, parallel, global_batch=micro_batches)
        micro_batch, chunk, backward = schedule_of(workload.parallel, micro_batches).turns
        passes = sorted(zip(micro_batch.flat, chunk.flat, backward.flat, strict=True))
        assert passes == list(product(range(micro_batches), range(pp * virtual), (False, True)))
        assert (chunk % pp == np.arange(pp)[:, None]).all()
        after = place_job(workload, cluster).program.step.after
        assert (after[1:] < np.arange(1, len(after))[:, None]).all()


@pytest.mark.parametrize(("pp", "virtual", "micro_batches"), [(4, 1, 4), (4, 3, 8), (8, 3, 24)])
def test_the_bubble_is_the_textbook_one(pp, virtual, micro_batches):
    parallel = {"tp": 8, "pp": pp, "virtual_stages": virtual}
    job = place_job(*workload_and_cluster(8 * pp, TINY, parallel, global_batch=micro_batches))
    busy_s = sum(passes_s(job)) / pp
    bubble = (pp - 1) / (virtual * micro_batches)
    assert job.program.least_s == pytest.approx(busy_s * (1 + bubble), rel=1e-3)


@pytest.mark.parametrize("size", [2, 3, 5, 6, 8, 12, 16, 127])
@pytest.mark.parametrize("algorithm", [Ring(), HalvingDoubling(), Pat()])
def test_an_all_reduce_sends_the_least_possible_and_reaches_everyone(size, algorithm):
    members = np.arange(size, dtype=np.int32).reshape(1, size)
    rounds = algorithm.rounds([[members]], np.array([1.0]), size)
    sent = sum(one.steps * one.traffic.message_bytes for one in rounds)
    assert sent == pytest.approx(2 * (size - 1) / size)
    heard = np.eye(size, dtype=bool)
    for traffic, steps in rounds:
        for _ in range(steps // 2):
            heard[traffic.receivers.ravel()] |= heard[traffic.senders.ravel()]
    assert heard.all()


def test_rank_order_decides_the_neighbours():
    for order, next_stage, next_replica in (
        (["tp", "dp", "pp"], 32, 8),
        (["tp", "pp", "dp"], 8, 16),
    ):
        job = place_job(*workload_and_cluster(64, TINY, {"tp": 8, "pp": 2, "order": order}))
        assert (3, 3 + next_stage) in pairs(job.traffic("send_forward"))
        assert (3 + next_stage, 3) in pairs(job.traffic("send_backward"))
        assert (3, 3 + next_replica) in pairs(job.traffic("all_reduce"))


def test_replicas_in_one_server_each_send_their_own_share():
    workload, cluster = workload_and_cluster(32, TINY, {})
    ((traffic, steps),) = place_job(workload, cluster).collective("all_reduce").rounds
    held_bytes = workload_costs(workload, cluster).dense_gradient_bytes[0]
    assert sorted(pairs(traffic)) == [(gpu, (gpu + 8) % 32) for gpu in range(32)]
    assert steps * traffic.message_bytes == pytest.approx(2 * 31 / 32 * held_bytes / 8)


@pytest.mark.parametrize("algorithm", ["ring", "halving-doubling"])
def test_a_group_sends_on_as_many_nics_as_its_emptiest_server_has_members(algorithm):
    """The stages have 8 + 8 + 3, 5 + 8 + 6, 2 + 8 + 8 + 1 and 7 + 8 + 4 GPUs in their servers."""
    workload = {"gpus": 76, "model": TINY, "parallel": {"pp": 4}, "global_batch": 76}
    campaign = small_campaign(80, {**workload, "collective": algorithm})
    held_bytes = workload_costs(campaign.workloads[0], campaign.cluster).dense_gradient_bytes
    rounds = place_job(campaign.workloads[0], campaign.cluster).collective("all_reduce").rounds
    for stage, (nics, servers) in enumerate([(3, 3), (5, 3), (1, 4), (4, 3)]):
        sent_bytes = np.zeros(80)
        for traffic, steps in rounds:
            own = traffic.of_stage(stage)
            assert (own.senders // 19 == stage).all()
            assert (own.senders // 8 != own.receivers // 8).all()
            sent_bytes[own.senders.ravel()] += steps * own.message_bytes
        assert np.count_nonzero(sent_bytes) == nics * servers
        parts = 19 if algorithm == "ring" else servers
        each_bytes = 2 * (parts - 1) / parts * held_bytes[stage] / nics
        assert sent_bytes[sent_bytes > 0] == pytest.approx(each_bytes)


def test_copies_keep_to_themselves_and_spares_stay_idle():
    model = {**TINY, "experts": 4, "top_k": 2}
    parallel = {"tp": 1, "pp": 2, "ep": 4}
    workload = {"gpus": 48, "copies": 2, "model": model, "parallel": parallel, "global_batch": 48}
    campaign = small_campaign(60, workload, gpus_per_server=6)
    job = place_job(campaign.workloads[0], campaign.cluster)
    for traffic in (one.traffic for each in job.collectives for one in each.rounds):
        copy = np.hstack([traffic.senders, traffic.receivers]) // 24
        assert (copy == copy[:, :1]).all()
        assert copy.max() == 1
    assert [4, 5, 6, 7] in job.traffic("all_to_all").senders.tolist()
    assert (0, 8) in pairs(job.traffic("all_reduce", -1))  # 0 and 4 reduce within their server.


def test_the_shuffle_is_fixed_and_keeps_servers_whole():
    _, cluster = workload_and_cluster(64, TINY, {})
    servers = shuffled_gpus(cluster, 0).reshape(8, 8)
    assert (servers == servers[:, :1] + np.arange(8)).all()
    assert (servers[:, 0] // 8).tolist() == [7, 4, 3, 2, 6, 0, 5, 1]
    assert shuffled_gpus(cluster, 1).tolist() != servers.ravel().tolist()


def test_overlap_hides_communication_only_behind_computation():
    model = {**TINY, "experts": 16, "top_k": 2}
    job = place_job(*workload_and_cluster(16, model, {"ep": 16}, ep_overlap=1, dp_overlap=1))
    [compute_s], step_s = passes_s(job), job.program.step_s
    assert step_s(all_reduce=1e-4, all_to_all=1e-6) == pytest.approx(compute_s)
    assert step_s(all_to_all=1.0) == pytest.approx(4 * TINY["layers"])


@pytest.mark.parametrize(
    ("overlap", "reduce_s", "exposed_s"),
    [(0, 0.003, 0.003), (0.9, 0.003, 0.0003), (1, 0.003, 0)],
)
def test_the_weights_gather_overlaps_as_the_gradients_do(overlap, reduce_s, exposed_s):
    job = place_job(*workload_and_cluster(2, GPT3, {}, gpus_per_server=1, dp_overlap=overlap))
    step_s = job.program.step_s
    assert step_s(all_reduce=reduce_s) == pytest.approx(step_s() + exposed_s, rel=1e-9)


def test_the_weights_gather_hides_only_behind_the_first_forward_pass():
    """FP32 gradients are two thirds of the bytes, and BF16 weights the rest."""
    workload, cluster = workload_and_cluster(2, TINY, {}, 1, dp_overlap=1, global_batch=6)
    job = place_job(workload, cluster)
    between_s = 2 / 3 * passes_s(job)[0]
    assert job.program.step_s(all_reduce=3.0) == pytest.approx(1.0 + between_s + 2.0, rel=1e-9)
