"""Attention has a rate of its own, which runs of two lengths fit."""

import json
from itertools import permutations

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.service.pool.requote import changes_to_scores
from fabricsearch.service.server.calibrating import submission_problems
from fabricsearch.simulate.workload.costs import attention_slowdown, workload_costs
from tests.calibration.test_fit import fitted, log, stated, step_s

DENSE = {"layers": 4, "hidden": 2048}
TRUTH = {"gpu_tflops": 700, "attention_tflops": 180}


def file(seq_len, *runs, model=DENSE, cluster=(), **more):
    sizes = {"model": model | {"seq_len": seq_len}, "parallel": {}} | more
    return stated(*runs, cluster={"gpus": 16, **dict(cluster)}, **sizes)


def job(*given, **more):
    return fitted(file(*given, **more))


def at_default(seq_len, **more):
    """Past the refusal of a new campaign."""
    return parse_campaign(json.dumps(file(seq_len, **more)).encode())


def run(seq_len, truth=TRUTH, model=DENSE, **sizes):
    time_s = step_s(job(seq_len, model=model, **truth, **sizes))
    return {"design": "fat-tree", "seq_len": seq_len, "step_s": time_s, **sizes}


def values(campaign, truth=TRUTH):
    return campaign.workloads[0].model_dump(include=truth.keys())


@pytest.mark.parametrize("attention", [60, 180, 900])
def test_two_lengths_give_both_rates_back_in_any_order(attention):
    truth = TRUTH | {"attention_tflops": attention}
    for runs in permutations([run(4096, truth), run(32768, truth)]):
        assert values(job(65536, *runs)) == pytest.approx(truth, rel=0.01)


def test_a_third_run_gives_an_overlap_too():
    truth, model = TRUTH | {"ep_overlap": 0.3}, DENSE | {"experts": 16, "top_k": 4}
    sizes = (4096, 8), (32768, 8), (4096, 16)
    software = {"dispatcher": "alltoall", "dp_overlap": 0.9}
    runs = [run(length, truth | software, model, parallel={"ep": ep}) for length, ep in sizes]
    found = job(16384, *runs, model=model, **software)
    assert values(found, truth) == pytest.approx(truth, rel=0.02)


def test_no_rate_is_carried_to_a_length_that_its_runs_do_not_reach():
    for runs in [run(4096)], [run(2048), run(4096)]:
        with pytest.raises(InputError, match=r"seq_len, 131072.*state the workload's attention"):
            job(131072, *runs)
    assert values(job(131072, run(4096), attention_tflops=180)) == pytest.approx(TRUTH, rel=0.01)
    with pytest.raises(InputError, match="its traffic and its attention alone take"):
        job(131072, run(131072), attention_tflops=180)
    with pytest.raises(InputError, match="no attention_tflops gives both"):
        job(4096, run(4096), run(32768) | {"step_s": run(4096)["step_s"]})


@pytest.mark.parametrize("attention", [180, 900])
def test_one_run_at_the_jobs_own_length_is_met_whatever_its_kernels(attention):
    own = run(65536, TRUTH | {"attention_tflops": attention})
    assert step_s(job(65536, own)) == pytest.approx(own["step_s"], rel=0.002)


def test_a_configs_chunks_follow_the_length_of_the_run():
    config = {"model_type": "llama4_text", "num_hidden_layers": 4, "hidden_size": 2048}
    config |= {"intermediate_size": 8192, "num_attention_heads": 16, "vocab_size": 32000}
    model = {"config": config | {"attention_chunk_size": 8192}}
    runs = [run(length, model=model) for length in (8192, 131072)]
    assert values(job(8192, *runs, model=model)) == pytest.approx(TRUTH, rel=0.01)


def test_a_rate_beyond_bf16_does_not_speed_up_the_scores_that_a_long_sequence_adds():
    def added_s(rate):
        campaigns = {length: at_default(length, gpu_tflops=rate) for length in (8192, 65536)}
        short_s, long_s = (
            workload_costs(own.workloads[0], own.cluster).scores_s / length
            for length, own in campaigns.items()
        )
        return long_s - short_s

    assert added_s(900) == pytest.approx(added_s(500)) == added_s(250) / 2


def test_a_new_quote_keeps_no_score_whose_attention_another_gpu_would_change():
    for length, changes in (8192, []), (65536, ["cluster.gpu"]):
        rest = {"gpu_tflops": 900, "scale_up_gbps": 3600}
        old, new = (at_default(length, cluster=rest | {"gpu": gpu}) for gpu in ("h100", "b200"))
        assert changes_to_scores(old, new) == changes


@pytest.mark.parametrize("rate", [None, 900])
def test_a_campaign_stored_without_the_field_keeps_its_one_rate(rate):
    campaign = at_default(65536, gpu_tflops=rate)
    plain = {"name": "plain", "traffic": {"from": 0, "to": 8, "bytes": 1}}
    campaign = campaign.varied(workloads=[*campaign.workloads, plain])
    stored = json.loads(campaign.model_dump_json())
    assert Campaign.model_validate(stored) == campaign
    del stored["workloads"][0]["attention_tflops"]
    old = Campaign.model_validate(stored)
    assert attention_slowdown(old.workloads[0], old.cluster) == 1


def test_a_stored_campaign_means_the_same_when_it_is_given_as_a_file():
    stored = at_default(65536).model_dump(mode="json")
    with pytest.raises(InputError, match="Add `attention_tflops`"):
        fitted(stored)
    del stored["workloads"][0]["attention_tflops"]
    assert values(fitted(stored)) == {"gpu_tflops": None, "attention_tflops": 500}
    own = run(65536)
    assert values(fitted(stored | {"measured": [own]})) == values(job(65536, own))


def test_a_stored_job_keeps_its_one_rate_if_only_something_else_is_measured():
    stored = at_default(65536).model_dump(mode="json")
    del stored["workloads"][0]["attention_tflops"]
    stored["workloads"] += file(4096, name="short")["workloads"]
    test = {"design": "fat-tree", "nccl_tests": log(2, 1, 45.0)}
    for other in test, run(4096) | {"workload": "short"}:
        assert values(fitted(stored | {"measured": [other]}))["attention_tflops"] == 500


def test_a_new_campaign_of_long_sequences_states_or_fits_attentions_rate():
    with pytest.raises(InputError, match=r"c.yaml:\d+: .*seq_len of 65536.*Add `attention_tflops`"):
        job(65536, gpu_tflops=700)
    assert [each.path for each in submission_problems(at_default(65536))] == [("workloads", 0)]
    for own in job(65536, attention_tflops=180), job(65536, run(65536)), job(8192), job(9000):
        assert fitted(own.model_dump(mode="json")).model_dump() == own.model_dump()


def test_another_jobs_step_gives_no_rate_of_attention():
    both = file(65536, run(4096) | {"workload": "short"})
    both["workloads"] += file(4096, name="short")["workloads"]
    with pytest.raises(InputError, match=r"FLOPs of 'moe'.*Add `attention_tflops`"):
        fitted(both)


def test_long_sequences_in_a_short_window_need_no_rate():
    assert job(131072, model=DENSE | {"window": 1024, "window_share": 1})
