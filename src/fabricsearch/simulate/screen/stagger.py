"""From the paces of a job's loads to the time of each send.

Pipeline stages do not all send at once. A collective takes J with every stage sending, and A for a
stage alone. What a stage waits in a real step lies between the two.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.screen.covers import opening_cover, whole_cover
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.transfers import Transfer
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.longest_path import add_durations
from fabricsearch.simulate.workload.step import Moment
from fabricsearch.simulate.workload.traffic import Timing

_USUAL, _FIRST, _LAST = map(int, Moment)
_BETWEEN, _IN_PASSES, _AFTER = map(int, Timing)
_MIXED = len(Timing)
_TOGETHER, _ALONE, _REDUCED, _OPENING, _WHOLE, _IDLE = range(_SUMS := 6)
"""Rows of sums. By rule: J and A. By stage: the all-reduce's J, each cover's time, and the
computation that outlasts the sends beside it."""
_REFINEMENTS = 3
_TINY = 1e-30


def _record(places: str, numbers: str) -> np.dtype[np.void]:
    fields = [(name, np.uint32) for name in places.split()]
    return np.dtype([*fields, *((name, np.float64) for name in numbers.split())], align=True)


_TERM = _record("rule together alone standing longest pooled", "gigabits latency_s opening whole")
"""One stage's part in a transfer. Its places in a table of paces are: its own with all stages
sending; the lone stage's that stands for it, and that stage's with all sending; the longest route;
and all stages' in one lane, or 0 if there is none. Last come its gigabits in `covers`."""
_RULE = _record(
    "timing collective stage", "least_s busy count compute_s free_s hidden closing most_held"
)
"""One stage's part in a collective. `least_s` is its time within servers.

In passes, `busy` is the share of the step that the average stage spends in them, `compute_s` the
computation that goes with each of its `count` sends, `free_s` all that goes with no send, and
`most_held` the share of the all-reduce that is sent while one of the last sends is.
 After them, `closing` is the share that ends the step."""
_MEETING = _record("rule", "sends sends_latency_s mixed own others")
"""What a transfer's term is to a rule in the passes: its gigabits and latency between passes that
fall on one send; and its gigabits as the mix, as the rule's part of that, and as another part."""


class _Stagger(NamedTuple):
    """What follows from the healthy paces. A failure is taken not to change it."""

    likeness: Floats
    """By term: its pace over that of the lone stage that stands for it, with all stages sending."""
    sends_s: Floats
    """By rule: the time of the stage's sends between passes that falls on one send in them."""
    held_up: Floats
    """By rule: the share of the all-reduce's J that one of the last sends in a pass loses."""
    unlucky_s: float
    """What hashing costs the unluckiest stage's all-reduce, beyond what any one stage expects."""


class Staggering:
    """A job's transfers, for tables of paces in which each load begins at its one of `columns`."""

    def __init__(
        self, job: Job, transfers: Sequence[Transfer], columns: Mapping[Load, slice]
    ) -> None:
        program, stages = job.program, job.workload.parallel.pp
        self._shape, self._rules = program.path.shape, _rules_of(job)
        self._side_by_side = job.workload.parallel.stages_side_by_side
        self._terms = np.zeros((len(transfers), stages), _TERM)
        for terms, transfer in zip(self._terms, transfers, strict=True):
            terms["rule"] = transfer.collective * stages + np.arange(stages)
            together = columns[transfer.load].start + transfer.lane
            terms["together"] = terms["alone"] = terms["standing"] = together
            terms["longest"] = columns[transfer.load].stop - 1
            terms["pooled"] = columns[transfer.pooled].start if transfer.pooled else 0
            terms["gigabits"], terms["latency_s"] = transfer.gigabits, transfer.latency_s
            for load, stage, like in transfer.alone:
                terms["alone"][like] = columns[load].start + transfer.lane[stage]
                terms["standing"][like] = together[stage]
        rows = [transfer.collective for transfer in transfers]
        self._terms["opening"] = opening_cover(job)[rows] * self._terms["gigabits"]
        self._terms["whole"] = whole_cover(job)[rows] * self._terms["gigabits"]
        self._at_once = [
            *(index for index, one in enumerate(job.collectives) if one.timing == _AFTER),
            len(job.collectives),
        ]
        meeting = [
            index
            for index, one in enumerate(job.collectives)
            if one.timing == Timing.IN_PASSES and one.rounds and stages > 1
        ]
        self._meetings = np.zeros((len(meeting), *self._terms.shape), _MEETING)
        for index, meetings in zip(meeting, self._meetings, strict=True):
            most_held = _write_meetings(job, index, transfers, self._terms, meetings)
            self._rules["most_held"][index * stages : (index + 1) * stages] = most_held
        self._leading = program.path.stretches_of(program.step.first_gradients[:-1].tolist())
        self._least_s = program.least_times_s.ravel()

    def times_s(self, paces: Floats, healthy: Floats, kindest: bool = False) -> Floats:
        """For each row of paces, the table that `LongestPath` takes. None falls if a pace rises.

        `healthy` is one row that has the pooled loads' paces too, or is empty for an infinitely
        fast fabric. If `kindest`, it need only be at most the healthy row, and no time is more than
        under that. Each load's paces in it must then be the healthy ones, or 0 but for one lane.
        """
        times_s = np.zeros((len(paces), *self._shape))
        job = self._terms, self._rules, self._meetings, self._leading, self._least_s
        _write_times(*job, healthy, kindest, paces, times_s)
        if self._side_by_side:  # Only the last stage's time is that of all stages together.
            rows = self._at_once
            times_s[:, rows, _FIRST] = times_s[:, rows, _FIRST].max(axis=2, keepdims=True)
        return times_s


def _rules_of(job: Job) -> NDArray[np.void]:
    """By collective and stage, and then the mix's."""
    program, stages = job.program, job.workload.parallel.pp
    rules = np.zeros((len(job.collectives) + 1, stages), _RULE)
    rules["collective"], rules["stage"] = np.indices(rules.shape)
    rules["timing"] = np.array([*(one.timing for one in job.collectives), _MIXED])[:, None]
    rules["least_s"] = program.least_times_s[:, _USUAL]
    passes = program.micro_batches * job.workload.parallel.virtual_stages
    rows = dict(zip((one.name for one in job.collectives), rules, strict=False))
    for work, nodes in program.step.counted_works():
        for compute_s, send, hidden, repeats in work.stretches if work.kind == "pass" else ():
            if send:
                rows[send.collective]["compute_s"][work.stage] += nodes * repeats * compute_s
                rows[send.collective]["hidden"][work.stage] += nodes * repeats * send.share * hidden
            else:
                rules["free_s"][:, work.stage] += nodes * repeats * compute_s
    for row, times in zip(rules, program.times_sent, strict=False):
        count = times.sum(axis=0)
        row["busy"] = passes / (passes + stages - 1) * count.mean() / max(count.max(), _TINY)
        row["count"] = np.maximum(count, _TINY)
        row["compute_s"], row["hidden"] = (
            row["compute_s"] / row["count"],
            row["hidden"] / row["count"],
        )
        row["closing"] = np.maximum(times[_USUAL] + times[_LAST], _TINY)
    return rules.ravel()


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
    timing = np.array([*(one.timing for one in job.collectives), _MIXED])[collective, None]
    own, gigabits = collective[:, None] == index, terms["gigabits"]
    passes = workload.micro_batches * workload.parallel.virtual_stages * workload.pp_overlap
    leaves = _leaves_servers(job, index)
    sends = (timing == _BETWEEN) * leaves * passes / np.maximum(times[index].sum(axis=0), 1)
    last = np.append(times[:, _LAST].max(axis=1), 1.0)[collective, None]
    in_mix, mixed = last * gigabits.max(axis=1, keepdims=True), timing == _MIXED
    in_mix = in_mix * np.array([np.broadcast_to(one.serves, stages) for one in transfers])
    meetings["rule"] = index * stages + np.arange(stages)
    meetings["sends"], meetings["sends_latency_s"] = sends * gigabits, sends * terms["latency_s"]
    meetings["mixed"], meetings["own"] = in_mix * mixed, in_mix * own
    # Where stages lie side by side, only the all-reduce that ends at the last one has them all.
    prefix = (timing == _AFTER) & workload.parallel.stages_side_by_side & (gigabits[:, -1:] == 0)
    meetings["others"] = in_mix * ~(mixed | own | prefix)
    others = max(1, job.collectives[index].rounds[0].traffic.receivers.shape[1] - 1)
    sent, reduced = ((gigabits * part).sum(axis=0) for part in (own, timing == _AFTER))
    if workload.parallel.stages_side_by_side:
        reduced[:] = reduced[-1]
    early = (last * (timing == _AFTER)).max() / np.maximum(times[index, _LAST], 1)
    most: Floats = leaves * np.minimum(others * sent / np.maximum(reduced, _TINY), early)
    return most


def _leaves_servers(job: Job, index: int) -> NDArray[np.bool_]:
    """By stage, for a collective. One that stays within servers meets nothing on the fabric."""
    leaves, size = np.zeros(job.workload.parallel.pp, np.bool_), job.cluster.gpus_per_server
    for traffic, _ in job.collectives[index].rounds:
        apart = traffic.senders[:, :1] // size != traffic.receivers // size
        leaves[traffic.stage[apart.any(axis=1)]] = True
    return leaves


@kernel
def _write_times(
    terms: NDArray[np.void],
    rules: NDArray[np.void],
    meetings: NDArray[np.void],
    leading: NDArray[np.void],
    least_s: Floats,
    healthy: Floats,
    kindest: bool,
    paces: Floats,
    times_s: Floats,
) -> None:
    """The lead is by how much the last stage has its gradients before the first.

    It is the time of the `leading` stretches. If sends meet, that is in a healthy step that has the
    lead of an infinitely fast fabric.
    """
    fitted, sums_s = len(healthy) > 0 and not kindest, np.empty((_SUMS, len(rules)))
    stagger = _Stagger(
        np.empty(terms.shape),
        np.zeros(len(rules)),
        np.zeros(len(rules)),
        _unlucky_s(terms, healthy) if fitted else 0.0,
    )
    _write_likeness(terms, healthy, stagger.likeness)
    lead_s = np.inf if kindest else _lead_s(leading, least_s, sums_s[0])
    meet = fitted and len(meetings) > 0
    if meet:
        _meet(terms, rules, meetings, healthy, stagger)
    for case in range(-meet, len(paces)):
        table = times_s[max(case, 0)]
        _stagger(terms, rules, stagger, lead_s, healthy if case < 0 else paces[case], sums_s, table)
        if case < 0:
            lead_s = _lead_s(leading, table.reshape(-1), sums_s[0])


@inner_kernel
def _lead_s(leading: NDArray[np.void], times_s: Floats, passes_s: Floats) -> float:
    for stage in range(len(passes_s)):
        passes_s[stage] = 0.0
    add_durations(leading, times_s, passes_s, 1)
    lead_s = 0.0
    for pass_s in passes_s:
        lead_s += pass_s
    return lead_s


@inner_kernel
def _write_likeness(terms: NDArray[np.void], healthy: Floats, likeness: Floats) -> None:
    for row in range(len(terms)):
        for stage in range(terms.shape[1]):
            own, standing = terms[row, stage]["together"], terms[row, stage]["standing"]
            if own == standing or not len(healthy):
                likeness[row, stage] = 1.0
            else:
                likeness[row, stage] = healthy[own] / healthy[standing] if healthy[standing] else 0


@inner_kernel
def _unlucky_s(terms: NDArray[np.void], healthy: Floats) -> float:
    unlucky_s = 0.0
    for row in range(len(terms)):
        first = terms[row, 0]
        if first["pooled"]:
            pace = gigabits = 0.0
            for stage in range(terms.shape[1]):
                term = terms[row, stage]
                pace, gigabits = (
                    max(pace, healthy[term["together"]]),
                    max(gigabits, term["gigabits"]),
                )
            unlucky_s += max(0.0, healthy[first["pooled"]] - pace) * gigabits
    return unlucky_s


@inner_kernel
def _meet(
    terms: NDArray[np.void],
    rules: NDArray[np.void],
    meetings: NDArray[np.void],
    healthy: Floats,
    stagger: _Stagger,
) -> None:
    """Write `sends_s` and `held_up`.

    Senders share a link equally, so there a send waits for as many bytes of the all-reduce as
    it has itself. The two share their busiest links as far as the mix outlasts either part.
    """
    for index in range(len(meetings)):
        for stage in range(terms.shape[1]):
            sends_s = mixed_s = own_s = others_s = 0.0
            for row in range(len(terms)):
                term, met = terms[row, stage], meetings[index, row, stage]
                pace, longest = healthy[term["together"]], healthy[term["longest"]]
                sends_s += met["sends"] * pace + met["sends_latency_s"] * longest
                mixed_s, own_s = mixed_s + met["mixed"] * pace, own_s + met["own"] * pace
                others_s += met["others"] * pace
            rule, added_s = meetings[index, 0, stage]["rule"], mixed_s - max(own_s, others_s)
            shared = max(0.0, added_s) / max(min(own_s, others_s), added_s, _TINY)
            stagger.sends_s[rule], stagger.held_up[rule] = (
                sends_s,
                rules[rule]["most_held"] * shared,
            )


@inner_kernel
def _stagger(
    terms: NDArray[np.void],
    rules: NDArray[np.void],
    stagger: _Stagger,
    lead_s: float,
    paces: Floats,
    sums_s: Floats,
    times_s: Floats,
) -> None:
    """Between passes, a send takes J.

    In a pass it takes A + (J - A + S) u, for the sends S and the share u of the step that sends of
    that length fill. The last of them are also held up by the all-reduce.

    After the passes, the last stage starts a lead L before the first, so it takes max(A, J - L).
    So does the mix. The unluckiest stage has a lead of L / 2 on average. The weights' gather has
    none, since it starts on all stages at once. The covers set the least that it and the step take.
    """
    likeness, sends_s, held_up, unlucky_s = stagger
    for row in range(_SUMS):
        for place in range(len(rules)):
            sums_s[row, place] = 0.0
    for row in range(len(terms)):
        for stage in range(terms.shape[1]):
            term = terms[row, stage]
            crowded = paces[term["together"]]
            lone = min(crowded, paces[term["alone"]] * likeness[row, stage])
            wait_s = paces[term["longest"]] * term["latency_s"]
            sums_s[_TOGETHER, term["rule"]] += crowded * term["gigabits"] + wait_s
            sums_s[_ALONE, term["rule"]] += lone * term["gigabits"] + wait_s
            sums_s[_OPENING, stage] += lone * term["opening"]
            sums_s[_WHOLE, stage] += lone * term["whole"]
            if rules[term["rule"]]["timing"] == _AFTER:
                sums_s[_REDUCED, stage] += crowded * term["gigabits"] + wait_s
    for stage in range(1, terms.shape[1]):
        if not sums_s[_REDUCED, stage]:  # It lies side by side with the one before.
            sums_s[_REDUCED, stage] = sums_s[_REDUCED, stage - 1]
    for place in range(len(rules)):
        sums_s[_IDLE, rules[place]["stage"]] += _idle_s(rules, sums_s, place)
    for place in range(len(rules)):
        rule, together_s, alone_s = rules[place], sums_s[_TOGETHER, place], sums_s[_ALONE, place]
        time_s, collective, stage = together_s, rule["collective"], rule["stage"]
        if rule["timing"] == _MIXED:
            times_s[collective, _USUAL, stage] = sums_s[_WHOLE, stage]
            times_s[collective, _FIRST, stage] = sums_s[_OPENING, stage]
            times_s[collective, _LAST, stage] = max(alone_s, together_s - lead_s)
            continue
        if rule["timing"] == _AFTER:
            own_s = lead_s / rule["closing"]  # Only that share has to fit into the lead.
            time_s = max(alone_s, together_s - own_s) + max(0.0, unlucky_s - own_s / 2)
        elif rule["timing"] == _IN_PASSES and time_s:
            quiet_s = rule["free_s"] + (sums_s[_IDLE, stage] - _idle_s(rules, sums_s, place))
            for _ in range(_REFINEMENTS):
                hidden_s = rule["hidden"] * time_s
                stretch_s = max(rule["compute_s"], hidden_s) + time_s - hidden_s
                share = time_s / (stretch_s + quiet_s / rule["count"])
                time_s = alone_s + (together_s - alone_s + sends_s[place]) * rule["busy"] * share
        time_s = max(time_s, rule["least_s"])
        times_s[collective, _USUAL, stage] = time_s
        at_once_s = together_s if rule["timing"] == _AFTER else 0.0
        times_s[collective, _FIRST, stage] = max(time_s, at_once_s)
        times_s[collective, _LAST, stage] = time_s + held_up[place] * sums_s[_REDUCED, stage]


@inner_kernel
def _idle_s(rules: NDArray[np.void], sums_s: Floats, place: int) -> float:
    """In a step, the computation that goes with a rule's sends while none of them is under way."""
    rule = rules[place]
    hidden_s = rule["hidden"] * max(sums_s[_TOGETHER, place], rule["least_s"])
    idle_s: float = rule["count"] * max(0.0, rule["compute_s"] - hidden_s)
    return idle_s
