"""Rules for memory, `parallel: auto` and traffic, over random jobs that mix the features."""

import json
import random

import numpy as np
import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.layouts import in_each_layout
from fabricsearch.service.server.calibrating import parse_new
from fabricsearch.simulate.workload.costs import model_weights
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.memory import GB, fullest, stage_memory
from fabricsearch.simulate.workload.parallelism.experts import busiest_message, usual_message
from fabricsearch.simulate.workload.summary import summarize
from tests.cli.support import small
from tests.open_bugs import open_bug
from validation.fine.cases import small_campaign
from validation.memory import FIGURES, estimate, recipes

MODEL = {"layers": 8, "hidden": 2048, "seq_len": 2048, "gated": True}
EXPERTS = {"experts": 64, "top_k": 4, "expert_hidden": 4096}
ONE_EXPERT = 3 * 2048 * 4096


def random_jobs(seed, count, **fixed):
    dice = random.Random(seed)
    while count:
        sizes = {"tp": [1, 2, 8], "pp": [1, 2, 4], "cp": [1, 2], "ep": [1, 2, 8, 16, 64]}
        sizes |= {"etp": [1, 1, 2], "fsdp": [1, 1, 4], "schedule": ["1f1b"] * 3 + ["zero-bubble"]}
        routers = [{}, {"expert_groups": 8, "top_groups": 2}, {"node_limit": 2}]
        job = {
            "model": MODEL | EXPERTS | dice.choice(routers),
            "parallel": {name: dice.choice(own) for name, own in sizes.items()} | fixed,
            "global_batch": 256,
            "dispatcher": dice.choice(["deepep", "alltoall"]),
            "expert_imbalance": dice.choice([1, 3, 16]),
            "recompute": dice.choice(["none", "full"]),
            "distributed_optimizer": dice.choice([True, False]),
        }
        try:
            campaign = small_campaign(64, job)
        except InputError:
            continue
        count -= 1
        yield campaign.workloads[0], campaign.cluster


def test_only_ep_and_etp_share_the_experts_of_a_job_without_fsdp():
    for job, cluster in random_jobs(1, 40, fsdp=1):
        own, experts = job.parallel, 8 * 64 * ONE_EXPERT
        held = (model_weights(job.model) - experts) / own.tp + experts / (own.ep * own.etp)
        stages = stage_memory(job, cluster)
        assert sum(each.weights_gb for each in stages) == pytest.approx(2 * held / GB)
        assert sum(each.gradients_gb for each in stages) == pytest.approx(4 * held / GB)


def test_tensor_groups_do_not_shrink_the_gradients_that_a_server_sends_for_whole_experts():
    def sent(tp):
        job = {"model": MODEL | EXPERTS, "parallel": {"tp": tp}, "global_batch": 64}
        campaign = small_campaign(64, job)
        return summarize(campaign.workloads[0], campaign.cluster)

    assert sent(8).fabric_bytes == pytest.approx(sent(1).fabric_bytes, rel=0.05)
    assert sent(8).memory.gradients_gb > 0.95 * sent(1).memory.gradients_gb


@pytest.mark.parametrize("replicas", [1, 2, 8])
@pytest.mark.parametrize(
    ("weight", "gradient", "own", "shared"), [(2, 2, 4, 16), (2, 4, 6, 12), (4, 4, 8, 8)]
)
def test_a_weight_takes_what_megatrons_table_says(replicas, weight, gradient, own, shared):
    job = {"model": MODEL, "parallel": {"tp": 8}, "global_batch": 8}
    job |= {"weight_bytes": weight, "gradient_bytes": gradient}
    for is_shared, sharers in (True, replicas), (False, 1):
        campaign = small_campaign(8 * replicas, job | {"distributed_optimizer": is_shared})
        memory = fullest(campaign.workloads[0], campaign.cluster)
        held = model_weights(campaign.workloads[0].model) / 8
        each = (memory.total_gb - memory.activations_gb) * GB / held
        assert each == pytest.approx(own + shared / sharers)


def test_a_sharded_job_holds_two_whole_layers_and_their_gradients():
    for job, cluster in random_jobs(2, 40, fsdp=4):
        own = job.parallel
        is_gathered = 4 * own.tp > own.ep * own.etp
        layer = 4 * 2048**2 / own.tp + is_gathered * 64 * ONE_EXPERT / (own.ep * own.etp)
        ends = 2 * 2048 * 51200 / own.tp
        for stage in stage_memory(job, cluster):
            assert 10 * layer <= stage.gathered_gb * GB <= 10.1 * layer + 4 * ends


def test_a_long_sharded_run_is_near_what_torchtitan_reserved():
    [figure] = (each for each in FIGURES if "32K" in each.name)
    assert 0.9 < estimate(figure.gpus, figure.workload).total_gb / figure.total_gb < 1


def test_no_layout_of_a_published_run_would_be_left_out():
    assert all(memory.least_gb <= most_gb for _, memory, most_gb in recipes())


@open_bug("memory-is-overstated-for-leaner-software")
def test_every_published_run_fits_its_gpus():
    assert all(memory.total_gb <= most_gb for _, memory, most_gb in recipes())


def test_no_token_goes_twice_to_a_server_or_an_expert():
    for job, cluster in random_jobs(3, 60):
        own = job.parallel
        here = max(1, min(own.ep, 8 // own.etp))
        copies = own.ep // here - 1 if job.dispatcher == "deepep" else 64 * (1 - here / own.ep)
        runs = 2 * (3 if job.recompute == "full" else 2) * 8 / own.pp
        tokens = job.micro_batches * 2048 / (own.tp * own.cp)
        most = runs * tokens * 2048 * 2 * copies
        assert summarize(job, cluster).fabric_bytes.get("all_to_all", 0) <= most * (1 + 1e-9)


def test_uneven_experts_add_nothing_to_the_bytes_of_a_whole_all_to_all():
    def whole_bytes(imbalance):
        job = {"model": MODEL | EXPERTS, "parallel": {"ep": 64}, "global_batch": 64}
        job |= {"dispatcher": "alltoall", "expert_imbalance": imbalance}
        campaign = small_campaign(64, job)
        sent = place_job(campaign.workloads[0], campaign.cluster).collective("all_to_all")
        return sum(
            steps * max(1, width * (width - 1)) * one.message_bytes.sum()
            for one, steps in sent.rounds
            for width in one.senders.shape[1:]
        )

    assert whole_bytes(4) == pytest.approx(whole_bytes(1))


@pytest.mark.parametrize("imbalance", [1, 2, 8, 16])
@pytest.mark.parametrize("servers", [2, 8])
def test_a_hot_experts_server_gets_the_tokens_that_a_drawn_router_sends_it(imbalance, servers):
    job = {"model": MODEL | EXPERTS, "parallel": {"ep": 64}, "global_batch": 64}
    [job] = small_campaign(64, job | {"expert_imbalance": imbalance}).workloads
    dice = np.random.default_rng(1)
    scores = dice.random((40_000, 64))
    scores[:, 0] = np.where(dice.random(len(scores)) < imbalance * 4 / 64, -1, 2)
    server = np.argsort(scores)[:, :4] // (64 // servers)
    visits, others = ((server == number).any(axis=1).mean() for number in (0, 1))
    assert usual_message(job, 1 / servers) * 4 / servers == pytest.approx(others, rel=0.02)
    assert busiest_message(job, 1 / servers) * 4 / servers == pytest.approx(visits, rel=0.02)


@pytest.mark.parametrize("seed", range(10))
def test_auto_lists_only_what_megatron_starts_and_a_gpu_holds(seed):
    dice = random.Random(seed)
    heads, groups = dice.choice([(28, 4), (48, 8), (64, 4), (36, 6), (64, 64)])
    model = {"layers": dice.choice([24, 61]), "hidden": 128 * heads, "kv_ratio": groups / heads}
    model |= {"seq_len": dice.choice([2048, 4100, 8192]), "gated": True}
    job = {"name": "job", "model": model}
    job |= {"parallel": "auto", "global_batch": dice.choice([16, 48, 96, 256])}
    job |= {"recompute": dice.choice(["none", "full"]), "gradient_bytes": dice.choice([2, 4])}
    if seed % 2:
        job |= {"model": model | EXPERTS | {"expert_hidden": 1024}, "dispatcher": "alltoall"}
        job |= {"ep_overlap": dice.choice([0, 1])}
    file = small(cluster={"gpus": 128, "gpu": "h200"}, workloads=[job])
    campaign = parse_new(json.dumps(file).encode(), "c.json")
    for each in in_each_layout(campaign.workloads[0]):
        own = each.parallel
        assert groups % own.tp == 0 and model["seq_len"] % (own.tp * own.cp) == 0
        if own.virtual_stages > 1:
            assert each.micro_batches % own.pp == 0
        else:
            assert not (job.get("ep_overlap") and own.pp > 1 and own.ep > 1)
        experts = each.model.moe_layers * 64 * 3 * model["hidden"] * 1024
        least = (2 + each.gradient_bytes) * experts / (own.pp * own.ep * own.etp) * (own.fsdp == 1)
        assert least / GB < fullest(each, campaign.cluster).total_gb < 0.9 * 141
