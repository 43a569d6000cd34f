"""No layout of a list is special, and one that cannot fit in memory never wins."""

import json
import random

import pytest
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.layouts import with_each_choice
from fabricsearch.campaign.phases import phase_campaigns
from fabricsearch.campaign.tenants import jobs_of
from fabricsearch.decision.futures.usual import usual_futures
from fabricsearch.fabric.baselines import baselines, named_baseline
from fabricsearch.service.pool.requote import changes_to_scores
from fabricsearch.service.server.calibrating import calibrated, parse_new
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.survival import fails_over
from fabricsearch.simulate.workload.memory import memory_notes
from tests.cli.support import command as command
from tests.cli.support import small, write_campaign
from tests.simulate.test_layouts import DENSE, JOB, LAYOUTS, PHASES, read, screened

TWINS = [{"ep": 8}, {"ep": 8, "order": ["dp", "tp", "pp"]}]
"""They put every rank on the same GPU, and so tie on every wiring."""
LARGE = JOB | {"model": JOB["model"] | {"expert_hidden": 65536}}
WHOLE, SHARED = {"tp": 8}, {"pp": 8, "ep": 8}


def both_ways(seed):
    dice = random.Random(seed)
    layouts = TWINS if seed == 0 else dice.sample(LAYOUTS, 3)
    cluster = {"nic_failover": dice.choice(["port", "server"]), "gpu_memory_gb": 30}
    cluster |= PHASES if seed % 2 else {}
    for step in 1, -1:
        jobs = [JOB | {"parallel": layouts[::step], "expert_imbalance": 1 + seed % 3}]
        if seed % 4 == 2:
            dense = DENSE | {"gpus": 32, "parallel": [{"tp": 4, "pp": 2}, {"tp": 8}][::step]}
            moe = jobs[0] | {"gpus": 32}
            jobs = [moe, dense, {"name": "mix", "together": ["moe", dense["name"]]}]
        yield read(*jobs, **cluster)


@pytest.mark.parametrize("seed", range(5))
def test_reordering_the_list_changes_nothing(seed):
    one, other = both_ways(seed)
    assert not changes_to_scores(one, other)

    def seen(campaign):
        design = random.Random(seed).choice(list(baselines(campaign))).candidate.design
        phases = [[job.gpus for job in jobs_of(each)] for each in phase_campaigns(campaign)]
        notes = sorted(memory_notes(campaign))
        return screened(campaign, design), phases, notes, fails_over(campaign)

    assert seen(one) == seen(other)
    futures = [{each.name: each for each in usual_futures(own, "")} for own in (one, other)]
    assert futures[0].keys() == futures[1].keys()
    assert not any(changes_to_scores(own, futures[1][name]) for name, own in futures[0].items())


def test_nothing_can_take_the_first_layout_for_the_only_one():
    [job] = read(JOB | {"parallel": TWINS}).workloads
    with pytest.raises(TypeError, match="several layouts"):
        _ = job.parallel


@pytest.mark.parametrize("routing", ["ecmp", "spray"])
def test_the_stress_test_tells_what_a_campaign_with_the_other_routing_scores(routing):
    campaign = read(JOB | {"parallel": [{"pp": 8, "ep": 8}, {"ep": 32}]}, nic_failover="server")
    evaluator = Evaluator(campaign.varied(routing=routing))
    for build in list(baselines(campaign))[:4]:
        if ours := screened(evaluator.campaign, build.candidate.design):
            stress = evaluator.stress(evaluator.prepare(build.candidate.design))
            theirs = screened(campaign.varied(routing=stress.other_routing), ours.design)
            assert (stress.step_time_s, stress.resilience) == (ours.step_time_s, ours.resilience)
            assert stress.other_routing_step_time_s == theirs.step_time_s
            assert stress.other_routing_resilience == theirs.resilience


def fitted(layouts, *runs, **more):
    job = JOB | {"parallel": layouts, "dp_overlap": 0.9} | more
    run = {"design": "fat-tree:6.4T:1x400G", "routing": "spray", "gpus": 16}
    file = small(cluster={"gpus": 64}, workloads=[job], measured=[run | own for own in runs])
    data = json.dumps(file).encode()
    return calibrated(parse_new(data, "c.json"), data, "c.json")


@pytest.mark.parametrize("step", [1, -1])
def test_a_measurement_says_which_layout_ran_and_fits_no_overlap_that_it_does_not_show(step):
    layouts = [{"pp": 2, "ep": 8}, {"pp": 4, "ep": 16}][::step]
    run = {"global_batch": 64, "step_s": 0.3}
    with pytest.raises(InputError, match="state pp under this measurement's parallel"):
        fitted(layouts, run | {"parallel": {"ep": 8}})
    run["parallel"] = {"pp": 2, "ep": 8}
    ours, alone = fitted(layouts, run), fitted(run["parallel"], run)
    assert ours.workloads[0].gpu_tflops == alone.workloads[0].gpu_tflops
    assert ours.derived.fitted == ("moe: gpu_tflops",)
    with pytest.raises(InputError, match="Add `ep_overlap: 0`"):
        fitted(layouts, run, run | {"global_batch": 128, "step_s": 0.57}, ep_overlap=None)


def test_a_layout_that_cannot_fit_is_left_out_however_fast_it_is():
    job = LARGE | {"parallel": [WHOLE, SHARED], "global_batch": 64, "gpu_tflops": 1}
    roomy, tight = read(job, gpu="h100", gpu_memory_gb=999), read(job, gpu="h100")
    design = named_baseline("fat-tree", tight).candidate.design
    unfit = screened(roomy, design).layouts["moe"]
    assert unfit == WHOLE | {"dp": 8}
    ours, alone = screened(tight, design), screened(with_each_choice(tight)[1], design)
    assert ours.layouts["moe"] == SHARED | {"dp": 8} and replace(ours, layouts={}) == alone
    [note] = memory_notes(tight)
    assert "cannot run as tp 8, dp 8" in note and "left out" in note
    assert changes_to_scores(roomy, tight) == ["cluster.gpu_memory_gb"]


@pytest.mark.parametrize("verb", [["evaluate"], ["evaluate", "--json"], ["explain", "--json"]])
def test_a_wiring_is_not_scored_in_silence_in_a_layout_that_may_not_fit(command, tmp_path, verb):
    job = LARGE | {"gpus": 16, "parallel": [WHOLE, {"tp": 4}], "global_batch": 8}
    file = small(cluster={"gpus": 16, "gpu": "h100"}, workloads=[job])
    outcome = command(*verb, write_campaign(tmp_path / "c.json", file), "fat-tree")
    assert outcome.status == 0 and "moe may not run as tp 8" in outcome.out + outcome.err


def test_layouts_are_compared_for_the_same_work_in_every_phase():
    phases = [{"gpus": 96}, {"gpus": 128, "months": 12}]
    job = DENSE | {"parallel": [{"tp": 8, "pp": 8}, {"tp": 8}], "global_batch": 256}
    choices = with_each_choice(read(job, gpus=128, phases=phases))
    one, other = (phase_campaigns(each)[0].workloads[0] for each in choices)
    assert (one.gpus, other.gpus) == (64, 96)
    assert one.global_batch == other.global_batch == 192
