"""Jobs as teams really run them, each with a value that is known from outside the model."""

import json
from pathlib import Path

import pytest

from fabricsearch.campaign.load import load_campaign, parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.workload.costs import workload_costs
from fabricsearch.simulate.workload.summary import Group, summarize
from validation.fine.training_runs import GROUPS, TOLERANCE, predict, predictions

HARDWARE = {
    "switches": [{"name": "sw", "price": 37000, "ports": {800: 64, 400: 128}}],
    "nics": [{"name": f"{g}G", "ports": 1, "gbps": g, "price": 3 * g} for g in (400, 800)],
    "cables": [{"name": f"{g}G", "gbps": g, "max_m": 500, "price": 3 * g} for g in (400, 800)],
}
BY_HAND = {"layers": 61, "hidden": 7168, "seq_len": 4096, "ffn_hidden": 18432, "gated": True}
BY_HAND |= {"vocab": 129_280, "experts": 256, "top_k": 8, "expert_hidden": 2048, "moe_layers": 58}


def campaign(cluster, **workload):
    document = {"name": "real", "cluster": cluster, "hardware": HARDWARE}
    return parse_campaign(
        json.dumps(document | {"workloads": [{"name": "job", **workload}]}).encode()
    )


def packed_and_scattered_s(question, design, stage="screen"):
    evaluator = Evaluator(question)
    candidate = evaluator.prepare(named_baseline(design, question).candidate.design)
    score = evaluator.score(candidate, stage).workloads["job"]
    return score.packed_s, score.scattered_s


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_64_gpus_of_each_72_are_as_fast_as_racks_of_64(stage):
    parallel = {"pp": 4, "virtual_stages": 4, "ep": 64}
    job = {"gpus": 256, "model": BY_HAND, "parallel": parallel, "global_batch": 4096}
    of_72, of_64 = (
        packed_and_scattered_s(campaign(cluster | {"gpu": "gb200"}, **job), "fat-tree", stage)
        for cluster in ({"gpus": 288}, {"gpus": 256, "gpus_per_server": 64})
    )
    assert of_72 == pytest.approx(of_64, rel=0.02)


@pytest.mark.parametrize(("model", "most_gain"), [("deepseek-v3", 0.02), (BY_HAND, 0.03)])
def test_deepseek_v3_takes_its_measured_time_and_has_no_use_for_800g(model, most_gain):
    cluster = {"gpus": 2048, "gpu": "h800", "gpu_tflops": 470, "host_gbps": 900}
    question = campaign(cluster, model=model, parallel={"pp": 16, "ep": 64}, global_batch=15360)
    slow_s, fast_s = (
        packed_and_scattered_s(question, f"rail-only:sw:{nic}")[0] for nic in ("400G", "800G")
    )
    assert slow_s == pytest.approx(19.93, rel=TOLERANCE)
    assert 0 < 1 - fast_s / slow_s < most_gain


@pytest.mark.parametrize(("model", "gflop"), [("qwen3-235b", 147.8), ("deepseek-v3", 249.7)])
def test_a_token_costs_the_published_flops(model, gflop):
    """The published TFLOP/s over tokens a second: 178 / 1,204, and 385 / 1,542."""
    question = campaign({"gpus": 8, "gpu": "h100"}, model=model, global_batch=8)
    costs = workload_costs(question.workloads[0], question.cluster)
    step_s = (costs.forward_s + costs.backward_s).sum()
    assert step_s * 500e12 / 4096 / 1e9 == pytest.approx(gflop, rel=0.005)
    summary = summarize(question.workloads[0], question.cluster)
    assert summary.token_flops == pytest.approx(step_s * 500e12 / 4096)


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
def test_a_preset_has_its_published_weights(model, billions):
    question = campaign({"gpus": 8, "gpu": "h100"}, model=model, global_batch=8)
    weights = summarize(question.workloads[0], question.cluster).weights
    assert weights / 1e9 == pytest.approx(billions, rel=0.005)


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_a_workloads_own_rate_stands_for_the_clusters(stage):
    job = {"model": "llama3-70b", "parallel": {"tp": 8, "pp": 2}, "global_batch": 16}
    cluster = {"gpus": 64, "gpu": "h100"}
    usual, of_cluster, own = (
        packed_and_scattered_s(question, "fat-tree", stage)
        for question in (
            campaign(cluster, **job),
            campaign(cluster | {"gpu_tflops": 900}, **job),
            campaign(cluster | {"gpu_tflops": 100}, **job, gpu_tflops=900),
        )
    )
    assert own == of_cluster and own[0] < 0.7 * usual[0]


@pytest.mark.parametrize(("etp", "servers"), [(1, 1), (4, 4)])
def test_experts_that_are_sharded_as_tensors_are_span_four_servers(etp, servers):
    parallel = {"tp": 4, "pp": 4, "ep": 8, "etp": etp}
    job = {"model": "mixtral-8x22b", "parallel": parallel, "global_batch": 256}
    question = campaign({"gpus": 256, "gpu": "h100"}, **job)
    summary = summarize(question.workloads[0], question.cluster)
    assert summary.groups["ep"] == Group(8, servers)
    assert ("all_to_all" in summary.fabric_bytes) == (servers > 1)


@pytest.mark.parametrize("name", ["llama", "deepseek"])
def test_a_published_run_is_predicted_at_the_presets_own_rate(name):
    run = GROUPS[name].runs[0]
    assert predict(GROUPS[name], run, 500)[0] == pytest.approx(run.measured_s, rel=TOLERANCE)


def test_qwen3_is_predicted_from_deepseek_v3_on_the_same_racks():
    for run, _, fine_s, _ in predictions(GROUPS["gb200"]):
        assert fine_s == pytest.approx(run.measured_s, rel=TOLERANCE)


def test_through_pcie_5_the_examples_800g_fabric_gains_little_on_a_400g_one():
    example = load_campaign(Path(__file__).parents[3] / "examples" / "16k.yaml")
    example = example.model_copy(update={"routing": "spray"})
    undrained = example.cluster.model_copy(update={"drained_share": 0})
    evaluator = Evaluator(example.model_copy(update={"cluster": undrained}))
    slower, faster = (
        evaluator.score(evaluator.prepare(named_baseline(name, example).candidate.design), "screen")
        for name in ("hpn:51.2T:2x200G", "rail-optimized:51.2T:1x800G")
    )
    assert slower.step_time_s == pytest.approx(faster.step_time_s, rel=0.02)
