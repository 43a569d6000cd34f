"""From the paces of a job's loads to one time for each send, which never falls if a pace rises.

The healthy step is `fluid`'s. These times give the micro-batches that it leaves out, what a failure
adds to it, and the least that it can be.

Pipeline stages do not all send at once. A collective takes J with every stage sending, and A for a
stage alone. What a stage waits in a real step lies between the two. Each phase takes:

- All-to-all, lap or shards: E = A + ((J - A) c + S b) u, where S is the stage's send time for each
  all-to-all, and u is the share of the passes that all-to-alls fill. S is 0 without `pp_overlap`
  or with one micro-batch. Sends count in it only as far as they load the all-to-all's own links.
  With a `slack` K, A - K stands for A in that, and E is at least A.
- All-reduce: max(A, J - L), where L is how long the last stage starts before the first. The first
  and the last stage have the embeddings, so for them J - A counts only as far as the others send as
  much.
- All-reduce, with `pp` before `dp` in `order`: Stages then share links. Stage j takes the time of
  stages 0 to j together, for j = 0, 1, 3, 7, ... and the last.
- The weights' gather: Its share of the all-reduce's J. The L above is then set against the scatter
  alone.
- Send: A + (J - A) c. Only other micro-batches' sends can meet it, so its c is (p - v) / (p + `pp`
  - 1), for v `virtual_stages`. With `pp` before `dp`, short sends dovetail: c is multiplied by
  min(1, 2 J / F), where F is a forward pass's computation. In the usual order with no `pp_overlap`,
  c is multiplied by the share of a stage's time that its sends fill.
- Plain traffic: Its first collective takes the time of the mix of them all.

If a stage's part in a collective stays within servers, it takes only its time on the scale-up
links, whatever other stages send from those servers.

Stages that straddle servers unevenly have unlike numbers of rings, and so unlike sizes of message.
Each such set of stages has its own J. Senders share a link equally, so in that J no other stage's
message counts as larger than the set's own. In the passes J is at least A + (Q - A) min(1, k N /
Q). Q is the round with all messages of the stage's size, N is the time of the nearest stage with
smaller ones, and k counts those that it meets on different links.

The share u is E over the time in passes for each all-to-all, less the time in which the stage's
other collectives are under way. If only some of a stage's passes have all-to-alls, u is that of
those passes, times their share of all.

With p passes each way, b is the share of the step that stages spend in passes: p / (p + `pp` - 1),
times the mean over the most of the stages' all-to-alls. c is the share of the other stages that are
in a pass beside one on the longest path. If all send equally much and there is a micro-batch for
each stage, it is p / (p + `pp` - 1), or (p - 1) / (p + `pp` - 1) with `pp` before `dp`. It is 0
with one micro-batch, and a stage that sends less counts for less. So do rounds that take
other links. E and u are found in three rounds, from E = J.

Under a failure J and A are routed again, and u and S follow them. The other terms keep their
healthy values. So does the ratio by which one stage alone stands for the others, where only one is
routed alone.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.peaks.tally import ROUNDING
from fabricsearch.simulate.screen.terms import (
    MIXED,
    TINY,
    latency_s,
    links_alone,
    rounds_met,
    rules_of,
    slack,
    tables_of,
)
from fabricsearch.simulate.screen.transfers import Meeting, Transfer
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.longest_path import add_durations
from fabricsearch.simulate.workload.step import LATENCY, Moment
from fabricsearch.simulate.workload.traffic import Timing

_USUAL, _FIRST, _LAST = map(int, Moment)
_BETWEEN, _IN_PASSES, _AFTER = map(int, Timing)
_TOGETHER, _ALONE, _WAIT, _IDLE = range(_SUMS := 4)
"""Rows of sums. By rule they are J and A without their latency, and that. By stage the last is the
computation that outlasts the sends beside it."""
_REFINEMENTS = 3
_ROOM = 1 / 6
"""Of the computation of a forward and a backward pass: half the first, for the sends each way."""


class _Stagger(NamedTuple):
    """What follows from the healthy paces. A failure is taken not to change it."""

    likeness: Floats
    """By term: its pace over that of the lone stage that stands for it, with all stages sending.
    It is at least 1, since what slows that stage beside the others says nothing of this one."""
    neighbours: Floats
    """By term: how many stages with smaller messages hold it up in turn, each on another link."""
    held: Floats
    """By rule: the time of the stage's sends between passes that falls on one send in them, for
    each second of that one's J. They share links, so a failure slows both alike."""
    rounds: Floats
    """By rule, this is its `rounds_met`."""
    slack_s: Floats
    """By rule, this is its `slack` as a time."""
    detours: Floats


class Staggering(NamedTuple):
    """A job's transfers. The first three are as in `Tables`."""

    terms: NDArray[np.void]
    rules: NDArray[np.void]
    meetings: NDArray[np.void]
    steady: NDArray[np.void]
    """The rules of a full pipeline."""
    kindest: NDArray[np.void]
    """Those under which no stage meets another."""
    leading: NDArray[np.void]
    least_s: Floats
    """The table of times on an infinitely fast fabric."""
    reduced: int
    """The collective that follows the passes."""
    side_by_side: bool


def staggering_of(
    job: Job,
    transfers: Sequence[Transfer],
    meetings: Sequence[Meeting],
    columns: Mapping[Load, slice],
) -> Staggering:
    """For tables of paces in which each load begins at its one of `columns`."""
    program, tables = job.program, tables_of(job, transfers, meetings, columns)
    kindest = tables.rules.copy()
    kindest["crowd"] = 0.0
    return Staggering(
        *tables,
        steady=rules_of(job, steady=True).ravel(),
        kindest=kindest,
        leading=program.path.stretches_of(program.step.first_gradients[1:].tolist()),
        least_s=program.least_times_s,
        reduced=[one.timing for one in job.collectives].index(Timing.AFTER_PASSES),
        side_by_side=bool(job.workload.parallel.stages_side_by_side),
    )


@kernel
def write_times(
    job: Staggering,
    rules: NDArray[np.void],
    healthy: Floats,
    detours: Floats,
    kindest: bool,
    paces: Floats,
    times_s: Floats,
) -> None:
    """For each row of paces, fill in the zeros of the table that `LongestPath` takes.

    No time falls if a pace rises. `healthy` is one row that has the meetings' paces too, or is
    empty for an infinitely fast fabric. If `kindest`, it need only be at most the healthy row, and
    no time is more than under that. Each load's paces in it must then be the healthy ones, or 0
    but for one lane.

    The lead is by how much the last stage has its gradients before the first. It is the time of
    the `leading` stretches. If sends meet, that is in a healthy step that has the lead of an
    infinitely fast fabric.
    """
    terms, meetings, leading, least_s = job.terms, job.meetings, job.leading, job.least_s.ravel()
    fitted, sums_s = len(healthy) > 0 and not kindest, np.empty((_SUMS, len(rules)))
    stagger = _Stagger(
        np.empty(terms.shape),
        np.ones(terms.shape),
        np.zeros(len(rules)),
        np.ones(len(rules)),
        np.zeros(len(rules)),
        detours,
    )
    _write_likeness(terms, healthy, stagger.likeness)
    if kindest:
        _forget_unrouted(terms, rules, stagger.likeness)
    if fitted:
        for row in range(len(terms)):
            for stage in range(terms.shape[1]):
                term = terms[row, stage]
                stagger.neighbours[row, stage] = _neighbours(term, healthy)
                spare = slack(term, healthy, healthy[term["alone"]])
                stagger.slack_s[term["rule"]] += spare * term["gigabits"]
    lead_s = np.inf if kindest else _lead_s(leading, least_s, sums_s[0])
    meet = fitted and len(meetings) > 0
    if meet:
        _meet(terms, meetings, healthy, stagger)
    for case in range(-meet, len(paces)):
        table = times_s[max(case, 0)]
        _stagger(terms, rules, stagger, lead_s, healthy if case < 0 else paces[case], sums_s, table)
        if case < 0:
            lead_s = _lead_s(leading, table.reshape(-1), sums_s[_IDLE])
        else:
            _time_gathers(table[job.reduced], kindest, job.side_by_side)


@inner_kernel
def _time_gathers(times_s: Floats, kindest: bool, side_by_side: bool) -> None:
    """Only the fluid step knows how far the stages' gathers meet, so the kindest meet none.

    Side by side, only the last stage's time is that of all stages together.
    """
    most_s = 0.0
    for time_s in times_s[_FIRST]:
        most_s = max(most_s, time_s)
    for stage in range(times_s.shape[1] * (kindest or side_by_side)):
        times_s[_FIRST, stage] = times_s[_USUAL, stage] if kindest else most_s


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
            is_slower = len(healthy) > 0 and healthy[own] > healthy[standing] > 0
            likeness[row, stage] = healthy[own] / healthy[standing] if is_slower else 1.0
            term = terms[row, stage]
            if term["sampled"] and len(healthy) > 0 and healthy[term["alone"]] > 0:
                likeness[row, stage] = max(1.0, links_alone(term, healthy) / healthy[term["alone"]])


@inner_kernel
def _forget_unrouted(terms: NDArray[np.void], rules: NDArray[np.void], likeness: Floats) -> None:
    """A middle stage's all-reduce is not routed alone, so it may take far less than its J."""
    for row in range(len(terms)):
        for stage in range(1, terms.shape[1]):
            term, first = terms[row, stage], terms[row, 0]
            is_unrouted = term["alone"] == term["together"] and first["alone"] != first["together"]
            if is_unrouted and rules[term["rule"]]["timing"] == _AFTER:
                likeness[row, stage] = 0.0


@inner_kernel
def _meet(
    terms: NDArray[np.void],
    meetings: NDArray[np.void],
    healthy: Floats,
    stagger: _Stagger,
) -> None:
    """Write `held` and `rounds`.

    A collective waits for its slowest flow. So it is held up as far as the sends between passes
    lengthen it on any link that it uses, against their time on their own busiest link.
    """
    for index in range(len(meetings)):
        for stage in range(terms.shape[1]):
            sends_s = unhindered = passed = own_s = 0.0
            for row in range(len(terms)):
                term, met = terms[row, stage], meetings[index, row, stage]
                pace, longest = healthy[term["together"]], healthy[term["longest"]]
                sends_s += met["sends"] * pace + met["sends_latency_s"] * longest
                unhindered += met["own"] * pace
                passed += met["others"] * pace
                own_s += term["gigabits"] * pace * (term["rule"] == met["rule"])
            met = meetings[index, 0, stage]
            if passed:
                sends_s *= min(1.0, max(0.0, healthy[met["held"]] - unhindered) / passed)
            stagger.held[met["rule"]] = sends_s / own_s if own_s else 0.0
            stagger.rounds[met["rule"]] = rounds_met(terms, stage, met["rule"], healthy)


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
    """Between passes, a send takes A + (J - A) c u, if 2 J fills the share u of a forward pass.

    Each stage starts a pass one send later than the stage before, so short sends dovetail.

    In a pass it takes A + ((J - A) c + S b) u, for the sends S, its `crowd` c and `busy` b, and the
    share u of the passes that sends of that length fill. A pass that has none counts as long as
    one that has.

    After the passes, the last stage starts a lead L before the first, so it takes max(A, J - L).
    The weights' gather has none, since it starts on all stages at once.
    """
    likeness, counts, held, rounds, slack_s, detours = stagger
    for row in range(_SUMS):
        for place in range(len(rules)):
            sums_s[row, place] = 0.0
    for row in range(len(terms)):
        for stage in range(terms.shape[1]):
            term = terms[row, stage]
            crowded, lone = paces[term["together"]], paces[term["alone"]] * likeness[row, stage]
            lone = min(crowded, lone)
            crowded = (1 - term["spared"]) * crowded + term["spared"] * lone
            if term["neighbour_size"]:
                crowded = max(crowded, _beside_smaller(term, paces, lone, counts[row, stage]))
            sums_s[_TOGETHER, term["rule"]] += crowded * term["gigabits"]
            sums_s[_ALONE, term["rule"]] += lone * term["gigabits"]
            sums_s[_WAIT, term["rule"]] += latency_s(term, paces[term["longest"]], detours)
    for place in range(len(rules)):
        sums_s[_IDLE, rules[place]["stage"]] += _idle_s(rules, sums_s, held, place)
    for place in range(len(rules)):
        rule, wait_s = rules[place], sums_s[_WAIT, place]
        together_s, alone_s = sums_s[_TOGETHER, place] + wait_s, sums_s[_ALONE, place] + wait_s
        time_s, collective, stage = together_s, rule["collective"], rule["stage"]
        if rule["timing"] == MIXED:
            times_s[collective, _USUAL, stage] = rule["least_s"]
            times_s[0, _LAST, stage] = max(times_s[0, _LAST, stage], together_s)
            continue
        if rule["timing"] == _AFTER:
            own_s = lead_s / rule["closing"]  # Only that share has to fit into the lead.
            time_s = max(alone_s, together_s - own_s)
        elif rule["timing"] == _BETWEEN and time_s:
            met = min(1.0, time_s / (_ROOM * rule["period_s"] + TINY))
            for _ in range(_REFINEMENTS):
                filled = time_s / (time_s + rule["pause_s"] + TINY)
                time_s = alone_s + (together_s - alone_s) * met * rule["crowd"] * filled
        elif rule["timing"] == _IN_PASSES and time_s:
            quiet_s = rule["free_s"] + (sums_s[_IDLE, stage] - _idle_s(rules, sums_s, held, place))
            having, compute_s = rule["having"], rule["compute_s"]
            quiet_s = max(0.0, having * quiet_s / rule["count"] - (1 - having) * compute_s)
            met_s = (together_s - alone_s + slack_s[place]) * rule["crowd"] * rounds[place]
            met_s += held[place] * sums_s[_TOGETHER, place] * rule["busy"]
            for _ in range(_REFINEMENTS):
                hidden_s = rule["hidden"] * time_s
                stretch_s = max(compute_s, hidden_s) + time_s - hidden_s
                added_s = met_s * having * time_s / (stretch_s + quiet_s)
                time_s = alone_s + max(0.0, added_s - slack_s[place])
        time_s = max(time_s, rule["least_s"])
        times_s[collective, _USUAL, stage] = time_s
        times_s[collective, LATENCY, stage] = min(wait_s, time_s - rule["least_s"])
        times_s[collective, _FIRST, stage] = max(time_s, together_s)
        times_s[collective, _LAST, stage] = time_s


@inner_kernel
def _beside_smaller(term: np.void, paces: Floats, lone: float, count: float) -> float:
    """A stage's pace if it shares links equally with each neighbour in turn, until that has ended.

    A ring's steps wait for each other, so a link with room to spare cannot catch up afterwards.
    """
    evened, each = paces[term["evened"]], paces[term["neighbour"]] * term["neighbour_size"]
    pace: float = lone + max(0.0, evened - lone) * min(1.0, count * each / max(evened, TINY))
    return pace


@inner_kernel
def _neighbours(term: np.void, healthy: Floats) -> float:
    """How many stages with smaller messages hold a term up in turn, each on another link.

    It is what each adds by itself, over what all add at once. That is 1 if all meet on one link.
    """
    lone, place, in_turn = healthy[term["alone"]], np.int64(term["first_pair"]), 0.0
    for _ in range(term["pairs"]):
        in_turn, place = in_turn + healthy[place] - lone, place + term["pair_step"]
    at_once = healthy[term["evened"]] - lone
    count: float = max(1.0, in_turn / at_once) if at_once > ROUNDING * lone else 1.0
    return count


@inner_kernel
def _idle_s(rules: NDArray[np.void], sums_s: Floats, held: Floats, place: int) -> float:
    """In a step, the computation that goes with a rule's sends while none of them is under way."""
    rule = rules[place]
    longest_s = sums_s[_TOGETHER, place] * (1 + held[place] * rule["busy"])
    longest_s += sums_s[_WAIT, place]
    hidden_s = rule["hidden"] * max(longest_s, rule["least_s"])
    idle_s: float = rule["count"] * max(0.0, rule["compute_s"] - hidden_s)
    return idle_s
