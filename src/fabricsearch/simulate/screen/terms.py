"""What staggering needs to know of a job, whatever the wiring, in tables that a kernel can read."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.pattern import lane_of_stage
from fabricsearch.simulate.screen.transfers import Meeting, Transfer, leaves_servers
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.step import Moment
from fabricsearch.simulate.workload.traffic import Timing

MIXED = len(Timing)
"""This is the timing of plain traffic's mix."""
TINY = 1e-30


def record(places: str, numbers: str = "") -> np.dtype[np.void]:
    """A record of some unsigned integers and some floats, whose names are given as words."""
    fields = dict.fromkeys(places.split(), "u4") | dict.fromkeys(numbers.split(), "f8")
    return np.dtype([*fields.items()], align=True)


_TERM = record(
    "rule together alone standing longest evened neighbour first_pair pairs pair_step apart mixed "
    "links thin thick sampled drifts",
    "gigabits latency_s neighbour_size steps direct_s spared mixed_size",
)
"""One stage's part in a transfer. Its places in a table of paces are: its own with all stages
sending; the lone stage's that stands for it, and that stage's with all sending; and the longest
route. If its transfer has a `Smaller`, `evened` and `neighbour` are its own and that stage's places
in that load, and its places in its `pairs` are `pair_step` apart from `first_pair` on.
Each of its `steps` waits for `direct_s`, and for the row `apart` of the job's table of detours.
If its collective has a `Meeting` with itself, that pace is at `mixed`, and has it at that size.
Its links' J is at `links`. For `links_alone`, some like links have their A at `thin` and their J at
`thick`. Its own A may be only `sampled`, and it has a `slack` if its stage `drifts`."""
_RULE = record(
    "timing collective stage",
    "least_s busy crowd having count compute_s free_s period_s hidden closing pause_s",
)
"""One stage's part in a collective. `least_s` is its time within servers.

In passes, `busy` is the share of the step that the average stage spends in them, `crowd` the share
of the other senders that are in one meanwhile, `having` the share of its passes that send it,
`compute_s` the computation that goes with each of its `count` sends, and `free_s` all that goes
with no send.
Between them, `period_s` is the computation of a forward and a backward pass, if sends dovetail.
Otherwise `pause_s` is that of the mean pass, if a stage waits for each send.
After them, `closing` is the share that ends the step."""
_MEETING = record("rule held", "sends sends_latency_s own others")
"""What a transfer's term is to a rule in the passes: its gigabits and latency between passes that
fall on one send, and its size in the rule's `Meeting` with those sends, whose pace is at `held`, as
the rule's `own` part or as one of the `others`."""


class Tables(NamedTuple):
    """In each, the mix comes after the collectives."""

    terms: NDArray[np.void]
    """By transfer and stage."""
    rules: NDArray[np.void]
    """By collective and stage, flattened."""
    meetings: NDArray[np.void]
    """By collective in the passes, and then as the terms."""


def tables_of(
    job: Job, transfers: Sequence[Transfer], met: Sequence[Meeting], columns: Mapping[Load, slice]
) -> Tables:
    """For tables of paces in which each load begins at its one of `columns`."""
    terms, rules = _terms_of(job, transfers, columns), rules_of(job)
    collective = np.array([transfer.collective for transfer in transfers], np.int32)
    timing = rules["timing"][collective, 0]
    in_passes = np.unique(collective[timing == Timing.IN_PASSES]).tolist()
    meetings = np.zeros((len(in_passes), *terms.shape), _MEETING)
    for index, own in zip(in_passes, meetings, strict=True):
        _write_sends(job, index, timing, terms, own)
    for index, other, _, load, sizes, *_ in met:
        held = columns[load].start + lane_of_stage(terms.shape[1]) % load.lanes
        if other == index:
            terms["mixed"][sizes > 0], terms["mixed_size"][sizes > 0] = held, sizes[sizes > 0, None]
        elif job.collectives[other].timing == Timing.BETWEEN_PASSES:
            own, others = meetings[in_passes.index(index)], timing == Timing.BETWEEN_PASSES
            own["held"] = held
            own["own"], own["others"] = (sizes * ~others)[:, None], (sizes * others)[:, None]
    return Tables(terms, rules.ravel(), meetings)


def _terms_of(
    job: Job, transfers: Sequence[Transfer], columns: Mapping[Load, slice]
) -> NDArray[np.void]:
    """A lane's pace is that of whole servers, so a stage that stays within them has no part.

    A stage that is routed alone for itself has its own longest route.
    """
    parallel, stages = job.workload.parallel, job.workload.parallel.pp
    every, sets = np.zeros((len(transfers), stages), _TERM), 0
    leaves = [leaves_servers(job, index) for index in range(len(job.collectives))]
    for terms, transfer in zip(every, transfers, strict=True):
        terms["rule"] = transfer.collective * stages + np.arange(stages)
        together = columns[transfer.load].start + transfer.lane
        terms["together"] = terms["alone"] = terms["standing"] = terms["links"] = together
        terms["longest"] = columns[transfer.load].stop - 1
        terms["gigabits"], terms["latency_s"] = transfer.gigabits, transfer.latency_s
        terms["spared"] = transfer.spared
        if transfer.smaller:
            evened, lane, terms["neighbour_size"], pairs, _ = transfer.smaller
            terms["evened"] = columns[evened].start + transfer.lane
            terms["neighbour"] = columns[evened].start + lane
            for load, stage, like, *_ in transfer.alone:
                terms["first_pair"][like] = columns[pairs[load][0]].start + transfer.lane[stage]
                terms["pairs"][like], terms["pair_step"][like] = len(pairs[load]), load.lanes + 1
        if len(transfer.delays.direct_s):
            terms["steps"], terms["direct_s"] = transfer.steps, transfer.delays.direct_s
            terms["apart"], sets = sets + np.arange(stages), sets + stages
        for load, stage, like, *_ in transfer.alone:
            terms["alone"][like] = columns[load].start + transfer.lane[stage]
            terms["standing"][like] = together[stage]
            if like != slice(None):
                terms["longest"][like] = columns[load].stop - 1
        if (index := transfer.collective) < len(job.collectives) and not (
            job.collectives[index].timing == Timing.AFTER_PASSES and parallel.stages_side_by_side
        ):
            for field in "gigabits", "latency_s", "steps":
                terms[field] *= leaves[index]
    plain = [row for row, one in enumerate(transfers) if one.alone and not one.load.relays]
    for terms, transfer in zip(every, transfers, strict=True):
        if transfer.links:
            alone, together = (columns[load].start + transfer.lane for load in transfer.links)
            stage = transfer.alone[0].stage
            terms["thin"], terms["thick"] = alone[stage], together[stage]
            terms["links"], terms["drifts"] = together, True
        elif job.shuffled and plain and transfer.load.relays:
            terms["thin"], terms["thick"] = every[plain[0]]["alone"], every[plain[0]]["standing"]
            terms["sampled"] = any(one.is_sample for one in transfer.alone)
            terms["drifts"] = job.program.schedule.chunks_per_stage > 1
    return every


@inner_kernel
def links_alone(term: np.void, healthy: Floats) -> float:
    """The pace of its links between switches with one stage sending, or 0 if that is unknown.

    They have the same share of their J as those of the first lone stage. In a scattered all-to-all,
    those of a round of pairs stand for these.
    """
    if term["thin"] == term["thick"] or not healthy[term["thick"]]:
        return 0.0
    pace: float = healthy[term["links"]] * healthy[term["thin"]] / healthy[term["thick"]]
    return pace


@inner_kernel
def slack(term: np.void, healthy: Floats, alone: float) -> float:
    """What the other stages add to its `links_alone` before those are as slow as its pace `alone`.

    A stage alone mostly waits for its NICs, so other stages cost it nothing until they have filled
    that. Scattered stages have none unless they are interleaved, since they send in step.
    """
    links, filled = links_alone(term, healthy), min(alone, healthy[term["links"]])
    return max(0.0, filled - links) if term["drifts"] and links else 0.0


def rules_of(job: Job, steady: bool = False) -> NDArray[np.void]:
    """By collective and stage. A `steady` pipeline is full, so all its stages are in passes."""
    program, stages = job.program, job.workload.parallel.pp
    rules = np.zeros((len(job.collectives) + 1, stages), _RULE)
    rules["collective"], rules["stage"] = np.indices(rules.shape)
    rules["timing"] = np.array([*(one.timing for one in job.collectives), MIXED])[:, None]
    rules["least_s"] = program.least_times_s[:, Moment.USUAL]
    prefixes = job.workload.parallel.stages_side_by_side
    passes, bubble = program.schedule.passes, 0.0 if steady else program.schedule.bubble
    rows = dict(zip((one.name for one in job.collectives), rules, strict=False))
    for work, nodes in program.step.counted_works():
        stretches = work.stretches if work.kind == "pass" else ()
        for name in {one.send.collective for one in stretches if one.send}:
            rows[name]["having"][work.stage] += nodes
        for compute_s, send, hidden, repeats in stretches:
            rules["period_s"][:, work.stage] += nodes * repeats * compute_s / passes
            if send:
                rows[send.collective]["compute_s"][work.stage] += nodes * repeats * compute_s
                rows[send.collective]["hidden"][work.stage] += nodes * repeats * send.share * hidden
            else:
                rules["free_s"][:, work.stage] += nodes * repeats * compute_s
    rules["having"] /= 2 * passes
    rules["pause_s"] = rules["period_s"] / 2 * (not prefixes and not job.workload.pp_overlap)
    rules["period_s"] *= prefixes
    for index, (row, times) in enumerate(zip(rules, program.times_sent, strict=False)):
        count = times.sum(axis=0)
        row["busy"] = passes / (passes + bubble) * count.mean() / max(count.max(), TINY)
        row["crowd"] = _crowd(job, index, steady)
        row["count"] = np.maximum(count, TINY)
        row["compute_s"] /= row["count"]
        row["hidden"] /= row["count"]
        row["closing"] = np.maximum(times[Moment.USUAL] + times[Moment.LAST], TINY)
    return rules


def _crowd(job: Job, index: int, steady: bool) -> float:
    """Of a collective's other senders, the share that is in a pass beside one on the longest path.

    Each counts by its bytes, since a stage that has fewer ends sooner and then waits. Side by side
    a stage meets all the others. Otherwise it meets its neighbours, which more nearly keep step.
    A send between passes meets only those of other micro-batches.
    """
    parallel, schedule = job.workload.parallel, job.program.schedule
    passes, micro_batches = schedule.passes, schedule.micro_batches
    if job.collectives[index].timing == Timing.BETWEEN_PASSES:
        behind = passes - schedule.chunks_per_stage
        return 1.0 if steady else behind / (passes + schedule.bubble)
    sent = np.zeros(parallel.pp)
    for traffic, steps in job.collectives[index].rounds:
        sent += steps * np.bincount(traffic.stage, traffic.message_bytes, parallel.pp)
    sent *= job.program.times_sent[index].sum(axis=0)
    in_pass = 1.0 if steady else passes / schedule.length
    senders = math.fsum(sent) / max(float(sent.max()), TINY)
    others = senders * in_pass - 1 if parallel.stages_side_by_side else (senders - 1) * in_pass
    return max(0.0, others) * (micro_batches > 1) / max(1, int(np.count_nonzero(sent)) - 1)


def _write_sends(
    job: Job, index: int, timing: Indices, terms: NDArray[np.void], meetings: NDArray[np.void]
) -> None:
    """Those that fall on a collective in the passes, by term. `timing` is each transfer's.

    A lone micro-batch's sends and passes only follow each other.
    """
    workload, count = job.workload, job.program.times_sent[index].sum(axis=0)
    passes = job.program.schedule.passes * workload.pp_overlap
    between = (timing[:, None] == Timing.BETWEEN_PASSES) & (workload.micro_batches > 1)
    sends = between * leaves_servers(job, index) * passes / np.maximum(count, 1)
    meetings["rule"] = index * len(count) + np.arange(len(count))
    meetings["sends"] = sends * terms["gigabits"]
    meetings["sends_latency_s"] = sends * terms["latency_s"]


@inner_kernel
def latency_s(term: np.void, links: float, detours: Floats) -> float:
    """Of all a term's messages in turn, on routes of so many links."""
    apart = min(int(term["apart"]), len(detours) - 1)
    delay_s = term["direct_s"] + detours[apart, int(min(links, detours.shape[1] - 1))]
    all_s: float = links * term["latency_s"] + (links > 0) * term["steps"] * delay_s
    return all_s


@inner_kernel
def rounds_met(terms: NDArray[np.void], stage: int, rule: int, healthy: Floats) -> float:
    """How far the rounds of a rule use the same links: their time at once over that in turn."""
    at_once = in_turn = 0.0
    for row in range(len(terms)):
        term = terms[row, stage]
        if term["rule"] == rule and term["mixed_size"]:
            at_once = healthy[term["mixed"]]
            in_turn += term["mixed_size"] * healthy[term["together"]]
    return min(1.0, at_once / in_turn) if in_turn else 1.0
