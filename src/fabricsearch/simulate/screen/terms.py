"""What staggering needs to know of a job, whatever the wiring, in tables that a kernel can read."""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.screen.covers import opening_cover, whole_cover
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.transfers import Transfer
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.step import Moment
from fabricsearch.simulate.workload.traffic import Timing

MIXED = len(Timing)
"""The timing of the mix."""
TINY = 1e-30


def _record(places: str, numbers: str) -> np.dtype[np.void]:
    fields = [(name, np.uint32) for name in places.split()]
    return np.dtype([*fields, *((name, np.float64) for name in numbers.split())], align=True)


_TERM = _record(
    "rule together alone standing longest pooled", "gigabits latency_s opening whole last"
)
"""One stage's part in a transfer. Its places in a table of paces are: its own with all stages
sending; the lone stage's that stands for it, and that stage's with all sending; the longest route;
and all stages' in one lane, or 0 if there is none. Last come its gigabits in `covers`, and in the
mix."""
_RULE = _record(
    "timing collective stage",
    "least_s busy crowd having count compute_s free_s period_s hidden closing most_held",
)
"""One stage's part in a collective. `least_s` is its time within servers.

In passes, `busy` is the share of the step that the average stage spends in them, `crowd` the share
of the other senders that are in one meanwhile, `having` the share of its passes that send it,
`compute_s` the computation that goes with each of its `count` sends, `free_s` all that goes with no
send, and `most_held` the share of the all-reduce that is sent while one of the last sends is.
Between them, `period_s` is the computation of a forward and a backward pass.
After them, `closing` is the share that ends the step."""
_MEETING = _record("rule", "sends sends_latency_s mixed own others")
"""What a transfer's term is to a rule in the passes: its gigabits and latency between passes that
fall on one send; and its gigabits as the mix, as the rule's part of that, and as another part."""


class Tables(NamedTuple):
    """In each, the mix comes after the collectives."""

    terms: NDArray[np.void]
    """By transfer and stage."""
    rules: NDArray[np.void]
    """By collective and stage, flattened."""
    meetings: NDArray[np.void]
    """By collective in the passes, and then as the terms."""


def tables_of(job: Job, transfers: Sequence[Transfer], columns: Mapping[Load, slice]) -> Tables:
    """For tables of paces in which each load begins at its one of `columns`."""
    terms, rules = _terms_of(job, transfers, columns), _rules_of(job)
    meeting = [
        index
        for index, one in enumerate(job.collectives)
        if one.timing == Timing.IN_PASSES and one.rounds and job.workload.parallel.pp > 1
    ]
    meetings = np.zeros((len(meeting), *terms.shape), _MEETING)
    for index, own in zip(meeting, meetings, strict=True):
        rules["most_held"][index] = _write_meetings(job, index, transfers, terms, own)
    return Tables(terms, rules.ravel(), meetings)


def _terms_of(
    job: Job, transfers: Sequence[Transfer], columns: Mapping[Load, slice]
) -> NDArray[np.void]:
    """A lane's pace is that of whole servers, so a stage that stays within them has no part."""
    parallel, stages = job.workload.parallel, job.workload.parallel.pp
    every = np.zeros((len(transfers), stages), _TERM)
    leaves = [_leaves_servers(job, index) for index in range(len(job.collectives))]
    for terms, transfer in zip(every, transfers, strict=True):
        terms["rule"] = transfer.collective * stages + np.arange(stages)
        together = columns[transfer.load].start + transfer.lane
        terms["together"] = terms["alone"] = terms["standing"] = together
        terms["longest"] = columns[transfer.load].stop - 1
        terms["pooled"] = columns[transfer.pooled].start if transfer.pooled else 0
        terms["gigabits"], terms["latency_s"] = transfer.gigabits, transfer.latency_s
        for load, stage, like in transfer.alone:
            terms["alone"][like] = columns[load].start + transfer.lane[stage]
            terms["standing"][like] = together[stage]
        if (index := transfer.collective) == len(job.collectives):
            continue
        last = job.program.times_sent[index, Moment.LAST]
        if job.collectives[index].timing == Timing.AFTER_PASSES and parallel.stages_side_by_side:
            terms["last"] = last * transfer.gigabits[-1]  # That prefix has all the stages.
        else:
            terms["gigabits"] *= leaves[index]
            terms["latency_s"] *= leaves[index]
            terms["last"] = last * terms["gigabits"]
    rows = [transfer.collective for transfer in transfers]
    every["opening"] = opening_cover(job)[rows] * every["gigabits"]
    every["whole"] = whole_cover(job)[rows] * every["gigabits"]
    return every


def _rules_of(job: Job) -> NDArray[np.void]:
    """By collective and stage."""
    program, stages = job.program, job.workload.parallel.pp
    rules = np.zeros((len(job.collectives) + 1, stages), _RULE)
    rules["collective"], rules["stage"] = np.indices(rules.shape)
    rules["timing"] = np.array([*(one.timing for one in job.collectives), MIXED])[:, None]
    rules["least_s"] = program.least_times_s[:, Moment.USUAL]
    passes = program.micro_batches * job.workload.parallel.virtual_stages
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
    for index, (row, times) in enumerate(zip(rules, program.times_sent, strict=False)):
        count = times.sum(axis=0)
        row["busy"] = passes / (passes + stages - 1) * count.mean() / max(count.max(), TINY)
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
    """
    parallel, micro_batches = job.workload.parallel, job.program.micro_batches
    sent, chunks = np.zeros(parallel.pp), parallel.pp * parallel.virtual_stages
    for traffic, steps in job.collectives[index].rounds:
        sent += steps * np.bincount(traffic.stage, traffic.message_bytes, parallel.pp)
    sent *= job.program.times_sent[index].sum(axis=0)
    passes = micro_batches * parallel.virtual_stages
    in_pass = passes / (max(passes + parallel.pp, chunks + micro_batches) - 1)
    senders = math.fsum(sent) / max(float(sent.max()), TINY)
    others = senders * in_pass - 1 if parallel.stages_side_by_side else (senders - 1) * in_pass
    return max(0.0, others) * (micro_batches > 1) / max(1, int(np.count_nonzero(sent)) - 1)


def _write_meetings(
    job: Job,
    index: int,
    transfers: Sequence[Transfer],
    terms: NDArray[np.void],
    meetings: NDArray[np.void],
) -> Floats:
    """Those of a collective in the passes, by term. Returns each stage's `most_held`."""
    workload, times, stages = job.workload, job.program.times_sent, job.workload.parallel.pp
    collective = np.array([transfer.collective for transfer in transfers])
    timing = np.array([*(one.timing for one in job.collectives), MIXED])[collective, None]
    own, gigabits = collective[:, None] == index, terms["gigabits"]
    between, after = timing == Timing.BETWEEN_PASSES, timing == Timing.AFTER_PASSES
    passes = workload.micro_batches * workload.parallel.virtual_stages * workload.pp_overlap
    leaves = _leaves_servers(job, index)
    sends = between * leaves * passes / np.maximum(times[index].sum(axis=0), 1)
    last = np.append(times[:, Moment.LAST].max(axis=1), 1.0)[collective, None]
    most = np.array([np.broadcast_to(one.serves, stages) * one.gigabits.max() for one in transfers])
    in_mix, mixed = last * most, timing == MIXED
    meetings["rule"] = index * stages + np.arange(stages)
    meetings["sends"], meetings["sends_latency_s"] = sends * gigabits, sends * terms["latency_s"]
    meetings["mixed"], meetings["own"] = in_mix * mixed, in_mix * own
    # Where stages lie side by side, only the all-reduce that ends at the last one has them all.
    prefix = after & workload.parallel.stages_side_by_side & (gigabits[:, -1:] == 0)
    meetings["others"] = in_mix * ~(mixed | own | prefix)
    others = max(1, job.collectives[index].rounds[0].traffic.receivers.shape[1] - 1)
    sent, reduced = ((gigabits * part).sum(axis=0) for part in (own, after))
    if workload.parallel.stages_side_by_side:
        reduced[:] = reduced[-1]
    early = (last * after).max() / np.maximum(times[index, Moment.LAST], 1)
    held: Floats = leaves * np.minimum(others * sent / np.maximum(reduced, TINY), early)
    return held


def _leaves_servers(job: Job, index: int) -> NDArray[np.bool_]:
    """By stage, for a collective. One that stays within servers meets nothing on the fabric."""
    leaves, size = np.zeros(job.workload.parallel.pp, np.bool_), job.cluster.gpus_per_server
    for traffic, _ in job.collectives[index].rounds:
        apart = traffic.senders[:, :1] // size != traffic.receivers // size
        leaves[traffic.stage[apart.any(axis=1)]] = True
    return leaves
