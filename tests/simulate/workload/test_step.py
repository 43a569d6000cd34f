"""The longest path against a plain walk through the pipeline, and through the fine stage's plan."""

import math
import random
from functools import cache

import numpy as np
import pytest

from fabricsearch.simulate.fine.plan import COMPUTE, step_plan
from fabricsearch.simulate.workload.costs import workload_costs
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.schedules import schedule_of
from fabricsearch.simulate.workload.step import START, Draft, Work
from fabricsearch.simulate.workload.traffic import Timing, most_sent
from tests.simulate.workload.test_job import TINY, workload_and_cluster

PLAIN_JOBS = 100
"""The first seeds have neither context parallelism nor sharded weights."""


def random_job(seed):
    """One GPU a server, so that all traffic crosses the fabric, and each collective's times."""
    draw = random.Random(seed)
    pp, ep = draw.choice([1, 2, 3, 4]), draw.choice([1, 2, 4])
    parallel = {"pp": pp, "ep": ep, "virtual_stages": draw.choice([1, 2, 3]) if pp > 1 else 1}
    settings = {name: draw.choice([0, 0.6, 1]) for name in ("dp_overlap", "ep_overlap")}
    settings |= {name: draw.random() < 0.5 for name in ("pp_overlap", "distributed_optimizer")}
    settings |= {"global_batch": 4 * draw.randint(1, 9), "recompute": draw.choice(["none", "full"])}
    settings["collective"] = draw.choice(["auto", "halving-doubling"])
    settings["dp_schedule"] = "megatron" if seed % 4 else "eager"
    degrees = [1] if seed < PLAIN_JOBS else [1, 1, 2, 4]
    parallel |= {"cp": draw.choice(degrees), "fsdp": draw.choice(degrees)}
    model = TINY | {"experts": 4, "top_k": 2, "moe_layers": draw.choice([2, 24])}
    job = place_job(*workload_and_cluster(4 * pp, model, parallel, 1, **settings))
    times = np.random.default_rng(seed)
    times_s = {c.name: bool(c.rounds) * 10 ** times.uniform(-5, -2, pp) for c in job.collectives}
    if parallel["fsdp"] > 1:  # Shards fill the gaps between other sends if all have one rate.
        byte_s = 10 ** times.uniform(-12, -9, pp)
        for one in (c for c in job.collectives if c.timing == Timing.IN_PASSES):
            rounds = [(traffic, np.full(pp, steps)) for traffic, steps in one.rounds]
            times_s[one.name] = byte_s * most_sent(rounds, job.cluster)
    return job, times_s


def walked_s(job, times_s):
    """The rules of docs/model.md, pass by pass."""
    workload, parallel = job.workload, job.workload.parallel
    costs, chunks = workload_costs(workload, job.cluster), parallel.pp * parallel.virtual_stages
    schedule = np.stack(schedule_of(parallel, workload.micro_batches).turns, axis=-1).tolist()
    early, hidden = workload.dp_overlap, workload.ep_overlap
    gather_s = workload.gather_share * times_s["all_reduce"]
    laps, is_eager = parallel.virtual_stages, workload.dp_schedule == "eager"
    by_chunk = laps > 1 and not is_eager
    held = costs.held_weights.reshape(laps, -1).T
    shares = held / held.sum(axis=1, keepdims=True)

    def turns_of(stage, backward):
        return [turn for turn, own in enumerate(schedule[stage]) if own[2] == backward]

    def ahead(stage):
        """The share of its weights that it needs before its first pass."""
        return max(1 - early, shares[stage, 0] * (by_chunk and stage > 0))

    @cache
    def gathered_s(stage, lap):
        ready_s = gathered_s(stage, lap - 1) if lap else ahead(stage) * gather_s[stage]
        if lap > 1:
            forward = turns_of(stage, False)
            used = schedule[stage].index([0, (lap - 1) * parallel.pp + stage, 0])
            if (place := forward.index(used) - stage) > 0:
                ready_s = max(ready_s, end_s(stage, forward[place] - 1))
        left = np.clip(shares[stage, : lap + 1].sum() - ahead(stage), 0, shares[stage, lap])
        return ready_s + left * gather_s[stage]

    def sends(chunk, backward):
        return parallel.pp > 1 and chunk != (0 if backward else chunks - 1)

    def laps_s(backward):
        """The computation beside each lap of a layer's keys and values."""
        forward = [costs.scores_s * (parallel.cp - 1) / parallel.cp]
        again = forward if workload.recompute != "none" else []
        return [] if parallel.cp == 1 else 2 * [costs.scores_s] + again if backward else forward

    @cache
    def begin_s(stage, turn):
        micro_batch, chunk, backward = schedule[stage][turn]
        ready_s = free_s(stage, turn - 1) if turn else ahead(stage) * gather_s[stage]
        if by_chunk and not micro_batch and not backward and chunk >= parallel.pp:
            ready_s = max(ready_s, gathered_s(stage, chunk // parallel.pp))
        if not sends(chunk, not backward):
            return ready_s
        source = chunk + (1 if backward else -1)
        own = schedule[source % parallel.pp].index([micro_batch, source, backward])
        return max(ready_s, arrival_s(source % parallel.pp, own))

    def end_s(stage, turn):
        micro_batch, chunk, backward = schedule[stage][turn]
        count = 2 * costs.moe_layers[chunk] * (parallel.ep > 1)
        count *= 2 if backward and workload.recompute == "full" else 1
        experts_s = count * times_s["all_to_all"][stage]
        compute_s = (costs.backward_s if backward else costs.forward_s)[chunk]
        laps = laps_s(backward) * costs.layers[chunk]
        parts = [(beside_s, times_s["context"][stage]) for beside_s in laps]
        parts.append((compute_s - sum(laps), hidden * experts_s))
        pass_s = sum(map(max, parts)) + (1 - hidden) * experts_s
        if parallel.fsdp > 1:
            sent = workload.weight_bytes + backward * workload.gradient_bytes
            layer_s = times_s["shards"][stage] / 2 * 3 * sent / (2 * 2 + 4)
            beside = math.floor(early * costs.layers[chunk])
            idle_s = sum(max(0, own_s - send_s) for own_s, send_s in parts)
            pass_s += costs.layers[chunk] * layer_s - min(idle_s, beside * layer_s)
        now_s = begin_s(stage, turn) + pass_s
        if by_chunk:
            return now_s if turn else max(now_s, gathered_s(stage, 0))
        last_weights = not micro_batch and not backward and chunk >= chunks - parallel.pp
        return max(now_s, gather_s[stage]) if last_weights else now_s

    @cache
    def arrival_s(stage, turn):
        _, chunk, backward = schedule[stage][turn]
        if not sends(chunk, backward):
            return end_s(stage, turn)
        before = enumerate(schedule[stage][:turn])
        queue = [arrival_s(stage, t) for t, (_, c, b) in before if b == backward and sends(c, b)]
        send_s = times_s["send_backward" if backward else "send_forward"][stage]
        return max([end_s(stage, turn), *queue]) + send_s

    def free_s(stage, turn):
        return (end_s if workload.pp_overlap else arrival_s)(stage, turn)

    def stage_s(stage):
        scatter_s = times_s["all_reduce"][stage] - gather_s[stage]
        last, sent_s, sent = workload.micro_batches - 1, 0, 0
        if by_chunk:
            backward = turns_of(stage, True)
            for lap in reversed(range(laps)):
                done = schedule[stage].index([last, lap * parallel.pp + stage, 1])
                if (place := backward.index(done) + stage) < len(backward) - 1:
                    share = min(shares[stage, lap], early - sent)
                    sent_s = max(sent_s, end_s(stage, backward[place])) + share * scatter_s
                    sent += share
        elif is_eager or not stage:
            turn, sent = schedule[stage].index([last, chunks - parallel.pp + stage, 1]), early
            sent_s = begin_s(stage, turn) + early * scatter_s
        return max(free_s(stage, len(schedule[stage]) - 1), sent_s) + (1 - sent) * scatter_s

    for turn, stage in np.ndindex(len(schedule[0]), parallel.pp):  # Keeps the recursion shallow.
        arrival_s(stage, turn)
    return max(map(stage_s, range(parallel.pp)))


@pytest.mark.parametrize("seed", range(PLAIN_JOBS + 100))
def test_the_longest_path_is_that_of_a_walk_through_the_pipeline(seed):
    job, times_s = random_job(seed)
    assert job.program.step_s(**times_s) == pytest.approx(walked_s(job, times_s), rel=1e-12)


@pytest.mark.parametrize("seed", range(PLAIN_JOBS + 100))
def test_the_plan_takes_as_long_if_its_transfers_share_nothing(seed):
    job, times_s = random_job(seed)
    each_step_s, stages = [], np.arange(job.workload.parallel.pp)
    for one in job.collectives:
        own = sum(steps * np.isin(stages, traffic.stage) for traffic, steps in one.rounds)
        each_step_s += [times_s[one.name] / np.maximum(own, 1)] * max(1, len(one.rounds))
    plan = step_plan(job)
    each_s = np.where(plan.transfer == COMPUTE, 1, np.ravel(each_step_s)[plan.transfer])
    ends_s = np.zeros(len(each_s))
    for task, task_s in enumerate(each_s * plan.size * plan.steps):
        ends_s[task] += task_s
        followers = plan.followers[plan.first_follower[task] : plan.first_follower[task + 1]]
        ends_s[followers] = np.maximum(ends_s[followers], ends_s[task])
    assert ends_s.max() == pytest.approx(job.program.step_s(**times_s), rel=1e-12)


def test_a_case_has_the_same_bits_in_any_company():
    path = random_job(5)[0].program.path
    times_s = np.random.default_rng(0).uniform(0, 0.01, (21, *path.shape))
    assert path.steps_s(times_s).tolist() == [path.steps_s(one[None])[0] for one in times_s]


def test_a_graph_with_a_cycle_is_not_followed_for_ever():
    draft = Draft()
    first = draft.add(draft.numbers([Work(0, ())]), START)
    draft.wait(first, draft.add(np.zeros_like(first), first))
    with pytest.raises(AssertionError, match="deadlocks"):
        draft.step(first)
