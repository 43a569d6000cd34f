"""Pipeline schedules against their published bubbles and memory, and uneven experts."""

import random

import numpy as np
import pytest
from msgspec.structs import astuple

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.result import Rivals, is_sound
from fabricsearch.simulate.workload.costs import workload_costs
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.memory import stage_memory
from fabricsearch.simulate.workload.schedules import schedule_of
from fabricsearch.simulate.workload.schedules.base import Part
from fabricsearch.simulate.workload.summary import summarize
from tests.fabric.campaigns import cable_list
from tests.simulate.workload.test_job import workload_and_cluster
from validation.screen.bounds import scores_of
from validation.screen.cases import random_case

EVEN = {"layers": 48, "hidden": 4096, "seq_len": 4096, "vocab": 1}
PUBLISHED = {
    "1f1b": (lambda pp, f, b, w: (pp - 1) * (f + b), 1, 0),
    "zero-bubble": (lambda pp, f, b, w: (pp - 1) * (f + b - 2 * w), 1, 0),
    "dualpipe": (lambda pp, f, b, w: (pp / 2 - 1) * ((f + b) + b - 3 * w), 2, 1),
}
"""From the table in DualPipe's README: the bubble, the copies of the weights, and the micro-batches
beyond pp whose activations are held."""
EXPERTS = {"layers": 2, "hidden": 1024, "seq_len": 1024, "experts": 64, "top_k": 2}


def pipeline(schedule, pp, micro_batches, dp=1, **more):
    parallel = {"pp": pp, "schedule": schedule}
    more |= {"global_batch": micro_batches * dp}
    return workload_and_cluster(pp * dp, EVEN, parallel, 1, **more)


@pytest.mark.parametrize("schedule", PUBLISHED)
@pytest.mark.parametrize(("pp", "micro_batches"), [(2, 4), (4, 8), (6, 14), (8, 20), (16, 120)])
@pytest.mark.parametrize("pp_overlap", [False, True])
def test_the_bubble_and_the_memory_are_the_published_ones(schedule, pp, micro_batches, pp_overlap):
    workload, cluster = pipeline(schedule, pp, micro_batches, pp_overlap=pp_overlap)
    (bubble, copies, more_held), costs = PUBLISHED[schedule], workload_costs(workload, cluster)
    f, b, w = costs.forward_s[0], costs.backward_s[0], costs.weights_s[0]
    program = place_job(workload, cluster).program
    idle_s = program.least_s - micro_batches * (f + b)
    saved_s = (pp / 2 - 1) * (f - w) * (schedule == "dualpipe")  # Its formula is exact if F = W.
    assert idle_s == pytest.approx(bubble(pp, f, b, w) - saved_s, abs=5e-3 * f)
    assert program.schedule.bubble == pytest.approx(bubble(pp, 1, 2, 1) / 3)
    assert program.schedule.most_held(np.ones(2 * pp)).max() == pp + more_held
    ours, plain = (stage_memory(*pipeline(each, pp, 2 * pp))[1] for each in (schedule, "1f1b"))
    assert ours.weights_gb == pytest.approx(copies * plain.weights_gb, rel=1e-4)
    assert ours.optimizer_gb == pytest.approx(plain.optimizer_gb, rel=1e-4)


@pytest.mark.parametrize("schedule", ["zero-bubble", "dualpipe"])
@pytest.mark.parametrize("pp", [2, 4, 6, 8])
def test_a_step_of_any_length_makes_each_pass_once_and_does_not_deadlock(schedule, pp):
    for pp_overlap in False, True:
        workload, cluster = pipeline(schedule, pp, 2 * pp, pp_overlap=pp_overlap)
        program = place_job(workload, cluster).program
        for count in range(2, 3 * pp, 2):
            own = schedule_of(workload.parallel, count)
            for parts in (
                [Part.FORWARD],
                [Part.BACKWARD, Part.INPUTS],
                [Part.BACKWARD, Part.WEIGHTS],
            ):
                chosen = np.isin(own.parts, parts)
                passes = {*zip(own.turns.chunk[chosen], own.turns.micro_batch[chosen], strict=True)}
                assert len(passes) == chosen.sum() == count * pp
            sent = program.with_micro_batches(count).times_sent.sum(axis=1)
            assert sent[:2].sum() == 2 * count * (pp - 1)


@pytest.mark.parametrize("dp", [1, 2, 8])
def test_dualpipe_reduces_as_one_ring_through_both_copies_would(dp):
    workload, cluster = pipeline("dualpipe", 4, 8, dp, collective="ring")
    held = workload_costs(workload, cluster).held_weights.reshape(2, -1).sum(axis=0).max()
    sent = summarize(workload, cluster).fabric_bytes
    assert sent["gradients"] == pytest.approx(4 * held * (2 * dp - 1) / (2 * dp))


def uneven(imbalance, ep, dispatcher="alltoall"):
    more = {"expert_imbalance": imbalance, "dispatcher": dispatcher}
    return workload_and_cluster(64, EXPERTS, {"ep": ep}, **more)


@pytest.mark.parametrize(("ep", "load"), [(64, 4), (32, (4 + 60 / 63) / 2), (1, 1)])
def test_the_gpu_of_the_busiest_expert_sets_the_pace(ep, load):
    even, skewed = (workload_costs(*uneven(each, ep)).forward_s[0] for each in (1, 4))
    experts_s = 2 * 1024 * 2 * 2 * (2 * 1024 * 4096) / 500e12
    assert skewed - even == pytest.approx((load - 1) * experts_s)
    even, skewed = (
        summarize(*uneven(each, ep)).fabric_bytes.get("all_to_all", 1) for each in (1, 4)
    )
    assert skewed == pytest.approx(load * even)


def test_deepep_spreads_the_busiest_experts_tokens_over_its_servers_nics():
    even, skewed = (summarize(*uneven(each, 64, "deepep")).fabric_bytes for each in (1, 4))
    # A token's two experts miss the server's eight if they miss the busiest, and then seven of 63.
    even_visits, visits = (1 - (1 - each * 2 / 64) * 56 * 55 / (63 * 62) for each in (1, 4))
    assert skewed["all_to_all"] == pytest.approx(visits / even_visits * even["all_to_all"])


@pytest.mark.parametrize(
    ("parallel", "more", "words"),
    [
        ({"schedule": "zero-bubble"}, {}, "schedule: zero-bubble needs a pipeline"),
        ({"schedule": "dualpipe", "pp": 3}, {}, "schedule: dualpipe needs an even number"),
        ({"schedule": "dualpipe", "pp": 4}, {"global_batch": 54}, "batch that does is 60"),
        ({"schedule": "zero-bubble", "pp": 2, "virtual_stages": 2}, {}, "virtual_stages: is"),
        ({"schedule": "zero-bubble", "pp": 2, "fsdp": 2}, {}, "fsdp: is modelled only"),
        ({}, {"expert_imbalance": 2}, "expert_imbalance: needs a model with experts"),
    ],
)
def test_what_cannot_run_is_refused(parallel, more, words):
    with pytest.raises(InputError, match=words):
        workload_and_cluster(24, EVEN, parallel, **more)


def scheduled_case(seed):
    """A random small wiring and job, under a schedule that splits its backward passes."""
    dice = random.Random(seed)
    while True:
        campaign, graph = random_case(dice.randrange(1000))
        [job] = campaign.workloads
        if (pp := job.parallel.pp) == 1:
            continue
        schedule = "zero-bubble" if pp % 2 or seed % 2 else "dualpipe"
        job = job.varied(
            parallel={"schedule": schedule, "virtual_stages": 1},
            global_batch=job.parallel.dp * 2 * dice.randint(pp, 3 * pp),
            pp_overlap=dice.random() < 0.7,
            expert_imbalance=dice.choice([1, 1.5]) if job.model.experts else 1,
        )
        evaluator = Evaluator(campaign.varied(workloads=[job]))
        try:
            return evaluator, evaluator.prepare(CableList(cable_list(graph)))
        except Unbuildable:
            continue


@pytest.mark.parametrize("seed", range(12))
def test_every_stage_runs_them_and_a_bound_is_sound(seed):
    evaluator, candidate = scheduled_case(seed)
    screen, fine = (evaluator.score(candidate, stage) for stage in ("screen", "fine"))
    assert screen.step_time_s >= evaluator.placed.ideal_s * (1 - 1e-9)
    if fine.outcome == "scored":
        assert screen.step_time_s == pytest.approx(fine.step_time_s, rel=0.25)
    bound = evaluator.score(candidate, "screen", Rivals.of([(0, screen.step_time_s * 0.999, 1)]))
    assert is_sound(scores_of(bound), scores_of(screen))
    [explained] = evaluator.explain(candidate).workloads.values()
    assert sum(astuple(explained.parts)) == pytest.approx(screen.workloads["job"].packed_s)
