"""Break a wiring's screen scores down for a reader."""

import math
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import get_args

import numpy as np
from msgspec.structs import replace

from fabricsearch.campaign.hardware import PortPairing
from fabricsearch.campaign.traffic import PlainTraffic
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.lossless import lossless_classes
from fabricsearch.fabric.reach import EXACT_LOSSES
from fabricsearch.simulate.explanation import (
    Bottleneck,
    PhaseName,
    RoutingNeeds,
    StepParts,
    SwitchFailure,
    WorkloadExplanation,
)
from fabricsearch.simulate.screen.busiest import busiest_resources
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.tenants import Tenant
from fabricsearch.simulate.screen.worst.jobs import Failure, few_unlike
from fabricsearch.simulate.workload.job import place_job
from fabricsearch.simulate.workload.step import Moment

_REDUCTIONS = {"all_reduce", "shards"}
_NO_BYTES = 1e-30


def explain_job(
    screen: Screen, job: ScreenedJob, failures: list[Failure], gpus_cut_off: Integers
) -> WorkloadExplanation:
    """`failures` is the job's from `worst_failures`."""
    step_s, graph = job.step_s(screen.pace), screen.fabric.graph
    worst = [
        SwitchFailure(graph.gpus + switch, None, int(gpus_cut_off[switch]))
        for switch in np.argsort(-gpus_cut_off, kind="stable")[:EXACT_LOSSES].tolist()
        if gpus_cut_off[switch]
    ]
    worst += [
        SwitchFailure(screen.fabric.graph_node(failure.node), failure.step_s / step_s)
        for failure in few_unlike(failures)
    ]
    return WorkloadExplanation(step_s, _parts(screen, job), list(_bottlenecks(screen, job)), worst)


def routing_needs(screen: Screen, jobs: Sequence[ScreenedJob]) -> RoutingNeeds:
    """What some jobs need of the routing."""
    loads = [load for job in jobs for load in job.loads]
    needs = np.reshape([*map(screen.needs, loads)], (-1, 3))
    longest, relayed, indirect = needs.max(axis=0, initial=0).tolist()
    indirect = indirect or screen.passes_nearest(loads)
    fabric = screen.fabric
    pairing: PortPairing | None = None
    if fabric.port_rows.shape[1] > 1:
        pairing = "position" if fabric.by_position else "best"
    classes = lossless_classes(fabric.compact)
    return RoutingNeeds(
        bool(relayed), bool(indirect), fabric.forwarding, int(longest), classes, pairing
    )


def _parts(screen: Screen, job: ScreenedJob) -> StepParts:
    """Switch the collectives on one part after another. The gradients and weights come last.

    The least time of the whole step grows with them, as far as they take that long in turn.
    If they cross the fabric, their time within servers is theirs too, since it runs meanwhile.
    """
    if isinstance(job, Tenant):
        alone = job.alone.on(screen.pace, screen.fabric.detours)
        return replace(_parts(screen, alone), neighbours_s=job.healthy_s - alone.healthy_s)
    if isinstance(job.workload, PlainTraffic):
        compute_s, least_s = job.workload.compute_s, job.program.least_s
        return StepParts(compute_s, 0, 0, 0, 0, 0, least_s - compute_s, job.healthy_s - least_s)
    program = job.program
    paces, steps_s, switched_on = job.table(screen.pace, 1), [program.least_s], []
    for names in ("context",), ("all_to_all",), ("send_forward", "send_backward"):
        rows = [row for row, one in enumerate(job.collectives) if one.name in names]
        switched_on += rows
        floor_s = job.floor_s(paces, switched_on)[0]
        silent = [row for row in range(len(job.collectives)) if row not in switched_on]
        step_s = max(steps_s[-1], floor_s, job.fluid_s(silent)) if rows else steps_s[-1]
        steps_s.append(min(float(step_s), job.healthy_s))
    steps_s.append(job.healthy_s)
    costs, stages = program.kinds[0].costs, program.step.stages
    by_stage_s = (costs.forward_s + costs.backward_s).reshape(-1, stages).sum(axis=0)
    compute_s = program.micro_batches // job.workload.parallel.ways * float(by_stage_s.max())
    workload, cluster = job.workload, program.kinds[0].cluster.with_derived(nccl_latency=0)
    if {job.collectives[t.collective].name for t in job.transfers if t.in_step} & _REDUCTIONS:
        workload = workload.with_derived(gradient_bytes=_NO_BYTES, weight_bytes=_NO_BYTES)
    unreduced_s, silent_s = (
        min(place_job(workload, each).program.least_s, steps_s[0])
        for each in (cluster, cluster.with_derived(scale_up_gbps=math.inf))
    )
    parts_s = (max(0.0, b - a) for a, b in pairwise([compute_s, silent_s, unreduced_s, *steps_s]))
    bubble_s, within_s, reducing_s, context_s, expert_s, pipeline_s, data_s = parts_s
    data_s += reducing_s
    return StepParts(compute_s, bubble_s, expert_s, pipeline_s, data_s, context_s, within_s)


def _bottlenecks(screen: Screen, job: ScreenedJob) -> Iterator[Bottleneck]:
    times_s = job.times_s(job.table(screen.pace, 1))[0]
    times_s = np.vstack([times_s[:-1, Moment.USUAL], times_s[0, Moment.LAST]])
    rows = {one.name: row for row, one in enumerate(job.collectives)}
    if isinstance(job.workload, PlainTraffic):
        rows = {"plain": len(job.collectives)}  # The mix has all of it.
    for name in get_args(PhaseName):
        if transfers := [t for t in job.transfers if t.collective == rows.get(name)]:
            longest = max(transfers, key=lambda t: screen.pace(t.load)[t.lane] @ t.gigabits)
            resources = list(busiest_resources(screen, longest.load))
            busiest = max(resources, key=lambda each: each.load)
            collisions = round(float(screen.pace(longest.load)[:-1].max()) / busiest.load, 6)
            if collisions > 1.01 and resources[-1].kind == "switch link":
                busiest = resources[-1]
            if any(one.mirrors for one in job.collectives if one.name == name):
                busiest = busiest._replace(ends=busiest.ends[::-1])
            yield Bottleneck(name, float(times_s[rows[name]].max()), *busiest[1:], collisions)
