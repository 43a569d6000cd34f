"""No single switch is worse than a score's worst, and each stage keeps to its own runs."""

import math

import pytest

from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.report.trials import Trials
from fabricsearch.simulate.damage import with_switches_down
from fabricsearch.simulate.result import Rivals, is_sound
from tests.fabric.campaigns import cable_list
from tests.simulate.failure_cases import HARDWARE, PACKED, plain, random_trials, trials_of
from tests.simulate.test_tenants import DENSE, mix, read
from validation.fine.cases import small_campaign
from validation.screen.bounds import scores_of
from validation.screen.cases import random_case


def scores(trials, stage):
    return trials.evaluator.score(trials.candidate, stage)


def harmless(trials):
    """The names of the switches that cut no GPU off."""
    cut_off = trials.evaluator.outages(trials.candidate).reach.gpus_cut_off
    return [name for name, lost in zip(trials.names[64:], cut_off, strict=True) if not lost]


def slowest_s(trials, stage):
    """By job, its step in the worst outage of one switch."""
    outages = [trials.outage([name], stage).workloads for name in harmless(trials)]
    return {job: max(own[job].step_s for own in outages) for job in outages[0]}


@pytest.mark.parametrize("seed", [*range(24), 39, 73, 75, 79, 97])
def test_the_screen_s_worst_switch_is_its_worst_outage(seed):
    trials = random_trials(seed)
    found, explained = scores(trials, "screen"), trials.evaluator.explain(trials.candidate)
    for job, step_s in slowest_s(trials, "screen").items():
        assert found.workloads[job].failure_s == pytest.approx(step_s, rel=0.04)
        own = explained.workloads[job]
        slowdown = max(failure.slowdown or 0 for failure in own.worst_failures)
        assert slowdown * own.step_s == pytest.approx(found.workloads[job].failure_s, rel=0.04)
    for slack in 1.0, 1.02:
        cost, step_s, resilience = scores_of(found)
        rivals = Rivals.of([[cost - 1, step_s * 0.99, resilience * slack]])
        searched = trials.evaluator.score(trials.candidate, "screen", rivals)
        assert searched == found or is_sound(scores_of(searched), scores_of(found))


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 39, 75, 79])
def test_the_final_worst_switch_is_the_worst_final_outage(seed):
    trials = random_trials(seed, scattered_share=0, drained_share=0)
    found, steps_s = scores(trials, "final"), slowest_s(trials, "final")
    for job, step_s in steps_s.items():
        error = math.hypot(0.003, (found.failure_error or 0) * math.sqrt(len(steps_s)))
        assert found.workloads[job].failure_s == pytest.approx(step_s, rel=4 * error)


@pytest.mark.parametrize("seed", range(16))
def test_a_spine_s_outage_is_the_cable_list_without_it(seed):
    """Its leaves keep their order, and so their GPUs' ports their positions."""
    trials = random_trials(seed, port_pairing="best")
    for name in [name for name in harmless(trials) if "spine" in name][:2]:
        graph = with_switches_down(trials.candidate.wiring.graph, [trials.names.index(name)])
        without = scores(Trials(trials.campaign, CableList(cable_list(graph))), "screen")
        for job, own in trials.outage([name]).workloads.items():
            step_s = max(own.healthy_s, without.workloads[job].packed_s)
            assert own.step_s == pytest.approx(step_s, rel=1e-6) and not own.must_restart


@pytest.mark.parametrize("stage", ["screen", "fine", "final"])
def test_a_switch_that_carries_only_a_neighbour_can_be_a_tenant_s_worst(stage):
    """The neighbour has a short cut of its own. Without that, it shares the tenant's two links."""
    rows = [(f"gpu{g}", f"leaf{g // 8 % 2}-{g // 16 > 0}", 1) for g in range(64)]
    rows += [(f"leaf{n}-True", "own", 8) for n in (0, 1)]
    rows += [(f"leaf{n}-{own}", f"side{n}", 8) for n in (0, 1) for own in (True, False)]
    jobs = plain("a", 1, "0-7", "8-15", 1e8), plain("b", 1e-3, "0-7", "8-15", 1e8)
    trials = trials_of([*rows, ("side0", "side1", 2)], *jobs, mix("a", "b"), routing="spray")
    own = scores(trials, stage).workloads["mix: a"]
    assert (own.packed_s, own.failure_s) == pytest.approx((1.032, 1.064), rel=2e-3)


@pytest.mark.parametrize("stage", ["screen", "fine"])
def test_a_dead_spine_slows_a_pipeline_as_its_outage_does(stage):
    model = {"layers": 8, "hidden": 4096, "seq_len": 2048}
    job = DENSE | {"gpus": 128, "model": model, "parallel": {"tp": 8, "pp": 2}, "global_batch": 16}
    campaign = read(job, hardware=HARDWARE, cluster=PACKED | {"gpus": 128}, routing="spray")
    trials = Trials(campaign, Genome((Attached(100, 12, stride=4), Upper(0, 100, 4, switches=4))))
    slowdown = trials.outage(["spine001"], stage).slowdown
    assert scores(trials, stage).failure_slowdown == pytest.approx(slowdown, rel=0.02)


def test_the_fine_stage_keeps_its_run_of_a_failure_where_the_screen_missed_the_healthy_step():
    hardware = {
        "switches": [{"name": "6.4T", "price": 7000, "ports": {"200": 32}}],
        "nics": [{"name": "2x200G", "ports": 2, "gbps": 200, "price": 1800}],
        "cables": [{"name": "optic", "gbps": 200, "max_m": 500, "price": 700}],
    }
    model = {"layers": 16, "hidden": 2048, "seq_len": 4096, "vocab": 32000}
    model |= {"experts": 64, "top_k": 8, "expert_hidden": 2048}
    job = {"name": "moe", "model": model, "global_batch": 1024, "dispatcher": "deepep"}
    job |= {"parallel": {"ep": 32, "pp": 8, "schedule": "zero-bubble"}, "ep_overlap": 1}
    cluster = {"gpus": 256, "gpu": "h100", "scattered_share": 0, "drained_share": 0}
    campaign = read(job, hardware=hardware, cluster=cluster, routing="spray")
    trials = Trials(campaign, named_baseline("zcube", campaign).candidate.design)
    fine, final = (scores(trials, stage) for stage in ("fine", "final"))
    assert fine.resilience == pytest.approx(final.resilience, rel=0.04)
    assert abs(fine.resilience / final.resilience - 1) < 2 * fine.failure_error


def test_a_sprayed_failure_is_its_outage_where_it_takes_a_widest_trunk():
    campaign, graph = random_case(155)
    trials = Trials(campaign, CableList(cable_list(graph)))
    slowdown = max(
        trials.outage([name], "final").slowdown or 0 for name in trials.names[graph.gpus :]
    )
    assert scores(trials, "final").failure_slowdown == pytest.approx(slowdown, rel=0.02)


@pytest.mark.parametrize("later", ["final", "fine"])
def test_two_sprayed_spines_that_tie_in_the_screen_are_both_failed(later):
    """Each word has a leaf's cables to the four spines. Traffic can be steered round the first."""
    planes = (
        "2410 4112 4222 4210 4202 1420 4422 2224 4204",
        "1411 4104 1414 4224 1112 1420 2410 1421 1220",
    )
    rows = ["a,b,gbps,quantity"]
    for plane, words in enumerate(planes):
        rows += [f"gpu{gpu},l{plane}x{gpu // 4},200,1" for gpu in range(36)]
        for leaf, word in enumerate(words.split()):
            rows += [f"l{plane}x{leaf},s{at},200,{n}" for at, n in enumerate(word) if n != "0"]
    job = {"model": {"layers": 12, "hidden": 1024, "seq_len": 2048}, "parallel": {"tp": 4}}
    cluster = {
        "gpus_per_server": 4,
        "port_pairing": "best",
        "scattered_share": 0,
        "drained_share": 0,
    }
    campaign = small_campaign(36, job | {"global_batch": 72}, 128, "spray", **cluster)
    trials = Trials(campaign, CableList("\n".join(rows)))
    screened_s, final_s = (
        [trials.outage([name], stage).workloads["job"].step_s for name in ("s0", "s1")]
        for stage in ("screen", "final")
    )
    assert screened_s[0] == pytest.approx(screened_s[1]) and final_s[1] > 1.1 * final_s[0]
    assert scores(trials, later).workloads["job"].failure_s == pytest.approx(final_s[1], rel=0.01)
