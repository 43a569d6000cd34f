"""What staggering needs to know of a job, whatever the wiring, in tables that a kernel can read."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.covers import opening_cover, whole_cover
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.pattern import lane_of_stage
from fabricsearch.simulate.screen.transfers import Meeting, Transfer, leaves_servers, peers
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.step import Moment
from fabricsearch.simulate.workload.traffic import Timing

MIXED = len(Timing)
"""The timing of the mix."""
TINY = 1e-30


def _record(places: str, numbers: str, **records: np.dtype[np.void]) -> np.dtype[np.void]:
    fields = dict.fromkeys(places.split(), "u4") | dict.fromkeys(numbers.split(), "f8")
    return np.dtype([*fields.items(), *records.items()], align=True)


_TERM = _record(
    "rule together alone standing longest pooled evened neighbour first_pair pairs pair_step apart"
    " is_met",
    "gigabits latency_s opening whole last neighbour_size steps direct_s spared",
)
"""One stage's part in a transfer. Its places in a table of paces are: its own with all stages
sending; the lone stage's that stands for it, and that stage's with all sending; the longest route;
and all stages' in one lane, or 0 if there is none. Then come its gigabits in `covers`, and in the
mix. If its transfer has a `Smaller`, `evened` and `neighbour` are its own and that stage's places
in that load, and its places in its `pairs` are `pair_step` apart from `first_pair` on.
Each of its `steps` waits for `direct_s`, and for the row `apart` of the job's table of detours.
A send between passes `is_met` if a collective of its stage's passes has a `Meeting` with it."""
_OVERLAP = _record("", "share sends compute_s hidden")
"""A `share` of the all-reduce, beside which so many of a stage's `sends` may be made. The last two
are as in a rule, for those sends."""
_RULE = _record(
    "timing collective stage reduced reduced_alone",
    "least_s busy crowd having count compute_s free_s period_s hidden closing most_held lone"
    " last_crowd pause_s",
    gather=_OVERLAP,
    scatter=_OVERLAP,
)
"""One stage's part in a collective. `least_s` is its time within servers. The rules `reduced` and
`reduced_alone` have the time of its all-reduce with all stages sending, and with one, which
counts `lone` times.

In passes, `busy` is the share of the step that the average stage spends in them, `crowd` the share
of the other senders that are in one meanwhile, `having` the share of its passes that send it,
`compute_s` the computation that goes with each of its `count` sends, and `free_s` all that goes
with no send. `most_held` is the share of the all-reduce that has as many bytes as one send,
and `last_crowd` the `crowd` that a send which it holds up cannot avoid.
Between them, `period_s` is the computation of a forward and a backward pass, if sends dovetail.
Otherwise `pause_s` is that of the mean pass, if a stage waits for each send.
After them, `closing` is the share that ends the step.
In the mix, `crowd` is 1 if the stage waits for the other stages' mixes, and else 0."""
_PART = _record("held", "own others")
"""A term's size in a `Meeting`, whose pace is at `held`, as the rule's own part or as the other."""
_MEETING = _record("rule", "sends sends_latency_s", reduction=_PART, pipeline=_PART)
"""What a transfer's term is to a rule in the passes: its gigabits and latency between passes that
fall on one send, and its parts in the rule's meetings with the all-reduce and with those sends."""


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
    terms, rules = _terms_of(job, transfers, columns), _rules_of(job)
    collective = np.array([transfer.collective for transfer in transfers], np.int32)
    timing, gigabits = rules["timing"][collective, 0], terms["gigabits"]
    in_passes = np.unique(collective[timing == Timing.IN_PASSES]).tolist()
    meetings = np.zeros((len(in_passes), *terms.shape), _MEETING)
    for index, own in zip(in_passes, meetings, strict=True):
        _write_sends(job, index, timing, terms, own)
    for index, of_others, load, sizes in met:
        is_reduction, others = of_others == Timing.AFTER_PASSES, timing == of_others
        own = meetings[in_passes.index(index)]["reduction" if is_reduction else "pipeline"]
        own["held"] = columns[load].start + lane_of_stage(terms.shape[1]) % load.lanes
        own["own"], own["others"] = (sizes * ~others)[:, None], (sizes * others)[:, None]
        if is_reduction:
            sent, reduced = (gigabits[rows].sum(axis=0) for rows in (collective == index, others))
            _write_overlap(job, index, sent, reduced, rules[index])
        else:
            terms["is_met"] |= others[:, None] & leaves_servers(job, index)
    return Tables(terms, rules.ravel(), meetings)


def _terms_of(
    job: Job, transfers: Sequence[Transfer], columns: Mapping[Load, slice]
) -> NDArray[np.void]:
    """A lane's pace is that of whole servers, so a stage that stays within them has no part.

    In its passes, each stage of a packed job is routed alone, so it has its own longest route.
    """
    parallel, stages = job.workload.parallel, job.workload.parallel.pp
    every, sets = np.zeros((len(transfers), stages), _TERM), 0
    leaves = [leaves_servers(job, index) for index in range(len(job.collectives))]
    in_passes = [n for n, one in enumerate(job.collectives) if one.timing == Timing.IN_PASSES]
    for terms, transfer in zip(every, transfers, strict=True):
        terms["rule"] = transfer.collective * stages + np.arange(stages)
        together = columns[transfer.load].start + transfer.lane
        terms["together"] = terms["alone"] = terms["standing"] = together
        terms["longest"] = columns[transfer.load].stop - 1
        terms["pooled"] = columns[transfer.pooled].start if transfer.pooled else 0
        terms["gigabits"], terms["latency_s"] = transfer.gigabits, transfer.latency_s
        terms["spared"] = transfer.spared
        if transfer.smaller:
            evened, lane, terms["neighbour_size"], pairs = transfer.smaller
            terms["evened"] = columns[evened].start + transfer.lane
            terms["neighbour"] = columns[evened].start + lane
            for load, stage, like in transfer.alone:
                terms["first_pair"][like] = columns[pairs[load][0]].start + transfer.lane[stage]
                terms["pairs"][like], terms["pair_step"][like] = len(pairs[load]), load.lanes + 1
        if len(transfer.delays.direct_s):
            terms["steps"], terms["direct_s"] = transfer.steps, transfer.delays.direct_s
            terms["apart"], sets = sets + np.arange(stages), sets + stages
        for load, stage, like in transfer.alone:
            terms["alone"][like] = columns[load].start + transfer.lane[stage]
            terms["standing"][like] = together[stage]
            if transfer.collective in in_passes and not job.shuffled:
                terms["longest"][like] = columns[load].stop - 1
        if (index := transfer.collective) == len(job.collectives):
            continue
        last = job.program.times_sent[index, Moment.LAST]
        if job.collectives[index].timing == Timing.AFTER_PASSES and parallel.stages_side_by_side:
            terms["last"] = last * transfer.gigabits[-1]  # That prefix has all the stages.
        else:
            terms["gigabits"] *= leaves[index]
            terms["latency_s"] *= leaves[index]
            terms["steps"] *= leaves[index]
            terms["last"] = last * terms["gigabits"]
    rows = [transfer.collective for transfer in transfers]
    every["opening"] = opening_cover(job)[rows] * every["gigabits"]
    if stages == 1 or any(transfer.load.flows for transfer in transfers):
        every["whole"] = whole_cover(job)[rows] * every["gigabits"]
    return every


def _rules_of(job: Job) -> NDArray[np.void]:
    """By collective and stage."""
    program, stages = job.program, job.workload.parallel.pp
    rules = np.zeros((len(job.collectives) + 1, stages), _RULE)
    rules["collective"], rules["stage"] = np.indices(rules.shape)
    rules["timing"] = np.array([*(one.timing for one in job.collectives), MIXED])[:, None]
    rules["least_s"] = program.least_times_s[:, Moment.USUAL]
    [reduced] = np.arange(rules.size).reshape(rules.shape)[
        rules["timing"][:, 0] == Timing.AFTER_PASSES
    ]
    prefixes = job.workload.parallel.stages_side_by_side
    rules["reduced"], rules["reduced_alone"] = reduced[[-1, 0]] if prefixes else (reduced, reduced)
    passes, bubble = program.schedule.passes, program.schedule.bubble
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
    rules["crowd"][-1, : 1 if prefixes else stages] = 1.0
    for index, (row, times) in enumerate(zip(rules, program.times_sent, strict=False)):
        count = times.sum(axis=0)
        row["busy"] = passes / (passes + bubble) * count.mean() / max(count.max(), TINY)
        row["crowd"] = _crowd(job, index)
        row["count"] = np.maximum(count, TINY)
        row["compute_s"] /= row["count"]
        row["hidden"] /= row["count"]
        row["closing"] = np.maximum(times[Moment.USUAL] + times[Moment.LAST], TINY)
    return rules


def _crowd(job: Job, index: int) -> float:
    """Of a collective's other senders, the share that is in a pass beside one on the longest path.

    Each counts by its bytes, since a stage that has fewer ends sooner and then waits. Side by side
    a stage meets all the others. Otherwise it meets its neighbours, which more nearly keep step.
    A send between passes meets only those of other micro-batches.
    """
    parallel, schedule = job.workload.parallel, job.program.schedule
    passes, micro_batches = schedule.passes, schedule.micro_batches
    if job.collectives[index].timing == Timing.BETWEEN_PASSES:
        return (passes - schedule.chunks_per_stage) / (passes + schedule.bubble)
    sent = np.zeros(parallel.pp)
    for traffic, steps in job.collectives[index].rounds:
        sent += steps * np.bincount(traffic.stage, traffic.message_bytes, parallel.pp)
    sent *= job.program.times_sent[index].sum(axis=0)
    in_pass = passes / schedule.length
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


def _write_overlap(
    job: Job, index: int, sent: Floats, reduced: Floats, rules: NDArray[np.void]
) -> None:
    """Of a collective in the passes, given each stage's gigabits in it and in the all-reduce."""
    times, stages = job.program.times_sent, len(rules)
    [reductions] = times[[one.timing == Timing.AFTER_PASSES for one in job.collectives]]
    rules["lone"] = 1.0
    if job.program.schedule.chunks_per_stage > 1:  # Else later stages end before its last pass.
        rules["last_crowd"] = rules["hidden"] * rules["crowd"]
    if job.workload.parallel.stages_side_by_side:  # Each has the mean of their sizes.
        rules["lone"] = reduced[-1] / max(reduced[0], TINY)
        reduced = np.full(stages, reduced[-1])
    rules["most_held"] = peers(job.collectives[index]) * sent / np.maximum(reduced, TINY)
    # The other stages wait for the first one's passes, and so for most of the gather.
    rules["gather"]["share"][0] = reductions[Moment.FIRST, 0] * job.workload.dp_overlap
    rules["scatter"]["share"] = reductions[Moment.LAST]
    for name, moment in ("gather", Moment.FIRST), ("scatter", Moment.LAST):
        overlap = rules[name]
        overlap["sends"] = np.maximum(times[index, moment], TINY)
        for stage, stretch, send, count in job.program.step.sends():
            if (send.collective, send.moment) == (job.collectives[index].name, moment):
                overlap["compute_s"][stage] += stretch.compute_s * count / send.share
                overlap["hidden"][stage] += stretch.hidden * count
        overlap["compute_s"] /= overlap["sends"]
        overlap["hidden"] /= overlap["sends"]
        overlap["sends"] /= job.program.schedule.busy_at_ends
