"""Context parallelism and sharded weights: counts by hand, both twins, and published runs."""

import random

import pytest

from fabricsearch.calibration.attention import unstated_attention
from fabricsearch.campaign.errors import InputError
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.summary import summarize
from tests.simulate.workload.test_job import TINY, pairs, workload_and_cluster
from validation.fine.cases import Case, small_campaign, textbook
from validation.fine.short_cuts import EXPOSED_TOLERANCE, STEP_TOLERANCE, errors
from validation.fine.training_runs import GROUPS, TOLERANCE, predictions
from validation.screen import twin
from validation.screen.cases import Case as ScreenCase

WEIGHTS = 24 * 12 * 1024**2 + 2 * 1024


@pytest.mark.parametrize(
    ("order", "ring"),
    [(["tp", "dp", "pp"], [8, 10, 12, 14]), (["tp", "pp", "dp"], [16, 18, 20, 22])],
)
def test_context_groups_come_next_after_tensor_groups(order, ring):
    parallel = {"tp": 2, "cp": 4, "pp": 2, "order": order}
    job = place_job(*workload_and_cluster(32, TINY, parallel, 2))
    assert job.workload.parallel.dp == 2
    sent = set(pairs(job.traffic("context").of_stage(0)))
    assert set(zip(ring, [*ring[1:], ring[0]], strict=True)) <= sent
    reduced = pairs(job.traffic("all_reduce").of_stage(0))
    assert [gpu for gpu, _ in reduced[:8]] == [0, 2, 4, 6, *ring]


@pytest.mark.parametrize(("recompute", "laps"), [("none", 3), ("selective", 4), ("full", 4)])
def test_keys_and_values_go_round_once_forward_and_twice_backward(recompute, laps):
    model = TINY | {"kv_ratio": 1 / 4}
    shared = workload_and_cluster(4, model, {"cp": 4}, 1, global_batch=1, recompute=recompute)
    block_bytes = 256 * 2 * 256 * 2
    assert summarize(*shared).fabric_bytes["context"] == 24 * laps * 3 * block_bytes
    alone = workload_and_cluster(4, model, {}, 1, global_batch=4, recompute=recompute)
    assert 4 * place_job(*shared).program.least_s == pytest.approx(
        place_job(*alone).program.least_s
    )


@pytest.mark.parametrize("shards", [2, 4, 8])
def test_each_micro_batch_gathers_twice_and_scatters_once(shards):
    job = workload_and_cluster(8, TINY, {"fsdp": shards}, 1, global_batch=24)
    sent, others, copies = summarize(*job).fabric_bytes, (shards - 1) / shards, 8 // shards
    between_copies = 2 * (copies - 1) / copies * WEIGHTS * 4 / shards
    assert sent["weights"] == pytest.approx(3 * 2 * others * WEIGHTS * 2)
    assert sent["gradients"] == pytest.approx(3 * others * WEIGHTS * 4 + between_copies)


def test_experts_are_sharded_over_their_replicas_in_the_same_ranks():
    model = TINY | {"experts": 4, "top_k": 2}
    job = place_job(*workload_and_cluster(16, model, {"ep": 4, "fsdp": 8}, 1))
    assert pairs(job.traffic("shards", 1))[:4] == [(0, 4), (4, 0), (8, 12), (12, 8)]
    assert pairs(job.traffic("all_reduce", 1))[:2] == [(0, 8), (8, 0)]


@pytest.mark.parametrize(
    ("parallel", "words"),
    [
        ({"cp": 3}, "tp x cp x pp = 1 x 3 x 1 = 3 must divide"),
        ({"cp": 2, "dp": 8}, "use 4"),
        ({"cp": 2, "fsdp": 3}, r"3 must divide cp x dp \(8\)"),
    ],
)
def test_sizes_that_do_not_fit_are_refused(parallel, words):
    with pytest.raises(InputError, match=words):
        workload_and_cluster(8, TINY, parallel)


@pytest.mark.parametrize("seed", range(16))
def test_both_stages_agree_with_their_twins(seed):
    draw = random.Random(seed)
    cp, fsdp = draw.choice([(2, 1), (4, 1), (8, 1), (1, 4), (1, 8), (2, 8), (4, 2)])
    parallel = {"tp": draw.choice([1, 2]), "pp": draw.choice([1, 2]), "ep": draw.choice([1, 1, 8])}
    parallel |= {"cp": cp, "fsdp": fsdp, "order": ["tp", *draw.sample(["dp", "pp"], 2)]}
    model = {"layers": 4, "hidden": 4096, "seq_len": 4096}
    model |= {"experts": 8, "top_k": 2} if parallel["ep"] > 1 else {}
    workload = {"model": model, "parallel": parallel, "global_batch": 64 // cp}
    workload["collective"] = draw.choice(["ring", "halving-doubling"])
    campaign = small_campaign(32, workload, 8, draw.choice(["ecmp", "spray"]), gpus_per_server=4)
    graph = textbook(draw.choice(["fat-tree", "rail-optimized", "hpn"]), campaign).graph
    assert max(twin.differences(ScreenCase(campaign, graph)).values()) <= twin.TOLERANCE
    for shuffle in None, SCREEN_DRAW:
        step, exposed = errors(Case(campaign, graph, shuffle))
        assert abs(step) < STEP_TOLERANCE
        assert abs(exposed) < EXPOSED_TOLERANCE


@pytest.mark.parametrize("group", ["torchtitan 8b", "nemo 70b"])
def test_published_runs_are_predicted_from_the_first_of_their_series(group):
    for run, _, fine_s, _ in predictions(GROUPS[group]):
        assert fine_s == pytest.approx(run.measured_s, rel=TOLERANCE), run.name


def test_llama_3s_long_run_takes_as_long_at_the_rate_of_its_short_one():
    shares = []
    for run in GROUPS["long llama"].runs:
        own = small_campaign(run.gpus, run.workload, gpu_tflops=496, scale_up_gbps=3600)
        shares.append(place_job(own.workloads[0], own.cluster).program.least_s / run.measured_s)
    assert shares == pytest.approx([0.975, 0.975], abs=0.02)


@pytest.mark.parametrize("group", ["nemo 8b", "torchtitan 405b", "long nemo"])
def test_long_sequences_are_predicted_with_attentions_rate_from_two_other_lengths(group):
    for run, _, fine_s, _ in predictions(GROUPS[group])[1:]:
        assert fine_s == pytest.approx(run.measured_s, rel=TOLERANCE), run.name


def test_llama_3s_long_run_is_predicted_at_the_default_rate():
    run = GROUPS["long llama"].runs[-1]
    own = small_campaign(run.gpus, run.workload, gpu="h100")
    least_s = place_job(own.workloads[0], own.cluster).program.least_s
    assert least_s == pytest.approx(run.measured_s, rel=TOLERANCE)


@pytest.mark.parametrize(
    "group", ["long llama", "long nemo", "torchtitan 405b", "long torchtitan 8b", "deepseek"]
)
def test_no_published_run_of_long_sequences_is_taken_with_no_rate_stated(group):
    for run in GROUPS[group].runs:
        own = small_campaign(run.gpus, run.workload, gpu="h100")
        assert any(unstated_attention(own)) == (own.workloads[0].model.seq_len > 8192), run.name
