"""From the paces of a job's loads to the time of each send.

Pipeline stages do not all send at once. A collective takes J with every stage sending, and A for a
stage alone. What a stage waits in a real step lies between the two. Each phase takes:

- All-to-all, lap or shards: E = A + ((J - A) c + S b) u, where S is the stage's send time for each
  all-to-all, and u is the share of the passes that all-to-alls fill. S is 0 without `pp_overlap`
  or with one micro-batch. In it and in a stage's floor, sends count only as far as they load the
  all-to-all's own links.
- One of those that meets the overlapped scatter, or in the first stage the gather: E + s min(K, E /
  (1 - s)). Senders share a link equally, so K is the all-reduce's time for as many bytes as the
  send has. The share s is how much those bytes lengthen the send on any link that it uses, over K.
  Sends meet it until its overlapped share ends. Its latency holds no send up.
- Those that meet the scatter take at least as long as if only its joint part held them up. That is
  the share 1 - L f / (J - A) of the first stage's scatter, where f is the share of the lead that
  sends leave free. There K is that of the all-reduce's J, and with virtual stages
  a hidden send has E + (J - E) c for E.
- All-reduce: max(A, J - L), where L is how long the last stage starts before the first. Packed
  under ECMP, add what the unluckiest stage expects to lose beyond L / 2. The first and the last
  stage have the embeddings, so for them J - A counts only as far as the others send as much.
- All-reduce, with `pp` before `dp` in `order`: Stages then share links. Stage j takes the time of
  stages 0 to j together, for j = 0, 1, 3, 7, ... and the last.
- The overlapped share of the all-reduce, with the sends and all-to-alls beside it: max(A, J - L),
  where neither A nor J is more than the stage's own parts take in turn. With `pp` before `dp` only
  the first stage has the J - L, since the others start sooner and already wait for its all-reduce.
- The weights' gather: Its share of the all-reduce's J. The L above is then set against the scatter
  alone.
- The overlapped share of the gather, with the first passes' traffic: At least the time of all that
  traffic together.
- Send: A + (J - A) c. Only other micro-batches' sends can meet it, so its c is (p - v) / (p + `pp`
  - 1), for v `virtual_stages`. With `pp` before `dp`, short sends dovetail: c is multiplied by
  min(1, 2 J / F), where F is a forward pass's computation. In the usual order with no `pp_overlap`,
  c is multiplied by the share of a stage's time that its sends fill.
- The whole step: At least the time of all that any one stage sends in it, and the time that the
  busiest resource needs for what all stages send. A sprayed pipeline has only the second, which is
  exact there.

If a stage's part in a collective stays within servers, it takes only its time on the scale-up
links, whatever other stages send from those servers.

Stages that straddle servers unevenly have unlike numbers of rings, and so unlike sizes of message.
Each such set of stages has its own J. Senders share a link equally, so in that J no other stage's
message counts as larger than the set's own. In the passes J is at least A + (Q - A) min(1, k N /
Q). Q is the round with all messages of the stage's size, N is the time of the nearest stage with
smaller ones, and k counts those that it meets on different links.

The floors of the gather and of one stage's step route nothing more. They count as much of the
overlapped all-reduce's mix as the traffic holds, and then the rest of each collective in turn, so
no link needs longer.

The floor of all stages is one more load, in which each message is as large as all its repeats in a
step. It is sprayed even under ECMP, so each link has its mean load. It counts for no more than all
the rounds take in turn, and a healthy job routes it only if they would outlast the step.

The share u is E over the time in passes for each all-to-all, less the time in which the stage's
other collectives are under way. If only some of a stage's passes have all-to-alls, u is that of
those passes, times their share of all.

With p passes each way, b is the share of the step that stages spend in passes: p / (p + `pp` - 1),
times the mean over the most of the stages' all-to-alls. c is the share of the other stages that are
in a pass beside one on the longest path. If all send equally much and there is a micro-batch for
each stage, it is p / (p + `pp` - 1), or (p - 1) / (p + `pp` - 1) with `pp` before `dp`. It is 0
with one micro-batch, and a stage that sends less counts for less. E and u are found in three
rounds, from E = J.

Under a failure J and A are routed again, and u and K follow them. The other terms keep their
healthy values. So does the ratio by which one stage alone stands for the others, where only one is
routed alone.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.propagation import NO_DETOURS
from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.peaks.tally import ROUNDING
from fabricsearch.simulate.screen.terms import MIXED, TINY, tables_of
from fabricsearch.simulate.screen.transfers import Meeting, Transfer
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.longest_path import add_durations
from fabricsearch.simulate.workload.step import LATENCY, Moment
from fabricsearch.simulate.workload.traffic import Timing

_USUAL, _FIRST, _LAST = map(int, Moment)
_BETWEEN, _IN_PASSES, _AFTER = map(int, Timing)
_TOGETHER, _ALONE, _WAIT, _OPENING, _WHOLE, _IDLE, _PARTS, _LONE_PARTS = range(_SUMS := 8)
"""Rows of sums. By rule: J and A without their latency, and that. By stage: each cover's time, the
computation that outlasts the sends beside it, and J and A of the mix's parts in turn."""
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
    sends_s: Floats
    """By rule: the time of the stage's sends between passes that falls on one send in them."""
    sends_met: Floats
    """By stage: how far those sends share links with a collective of its passes, from 0 to 1."""
    shared: Floats
    """By rule: how far a send in a pass shares its links with the all-reduce, from 0 to 1."""
    alone: Floats
    """By rule: the A over J of its stage's all-reduce, if only the first stage's is routed."""
    joint: Floats
    """By rule: the share of the first stage's scatter that is sent beside the other stages'."""
    unlucky_s: float
    """What hashing costs the unluckiest stage's all-reduce, beyond what any one stage expects."""
    detours: Floats


class Staggering:
    """A job's transfers, for tables of paces in which each load begins at its one of `columns`."""

    def __init__(
        self,
        job: Job,
        transfers: Sequence[Transfer],
        meetings: Sequence[Meeting],
        columns: Mapping[Load, slice],
    ) -> None:
        program = job.program
        self._shape, self._tables = program.path.shape, tables_of(job, transfers, meetings, columns)
        self._side_by_side = job.workload.parallel.stages_side_by_side
        self._at_once = [
            *(index for index, one in enumerate(job.collectives) if one.timing == _AFTER),
            len(job.collectives),
        ]
        self._leading = program.path.stretches_of(program.step.first_gradients[1:].tolist())
        self._least_s = program.least_times_s.ravel()

    def times_s(
        self,
        paces: Floats,
        healthy: Floats,
        kindest: bool = False,
        detours: Floats = NO_DETOURS.longest_s,
    ) -> Floats:
        """For each row of paces, the table that `LongestPath` takes. None falls if a pace rises.

        `healthy` is one row that has the pooled loads' paces too, or is empty for an infinitely
        fast fabric. If `kindest`, it need only be at most the healthy row, and no time is more than
        under that. Each load's paces in it must then be the healthy ones, or 0 but for one lane.
        """
        times_s = np.zeros((len(paces), *self._shape))
        job = *self._tables, self._leading, self._least_s
        _write_times(*job, healthy, detours, kindest, paces, times_s)
        if self._side_by_side:  # Only the last stage's time is that of all stages together.
            rows = self._at_once
            times_s[:, rows, _FIRST] = times_s[:, rows, _FIRST].max(axis=2, keepdims=True)
        return times_s


@kernel
def _write_times(
    terms: NDArray[np.void],
    rules: NDArray[np.void],
    meetings: NDArray[np.void],
    leading: NDArray[np.void],
    least_s: Floats,
    healthy: Floats,
    detours: Floats,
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
        np.ones(terms.shape),
        np.zeros(len(rules)),
        np.zeros(terms.shape[1]),
        np.zeros(len(rules)),
        np.zeros(len(rules)),
        np.zeros(len(rules)),
        _unlucky_s(terms, healthy) if fitted else 0.0,
        detours,
    )
    _write_likeness(terms, healthy, stagger.likeness)
    if fitted:
        _count_neighbours(terms, healthy, stagger.neighbours)
    lead_s = np.inf if kindest else _lead_s(leading, least_s, sums_s[0])
    meet = fitted and len(meetings) > 0
    if meet:
        _meet(terms, meetings, healthy, stagger)
    for case in range(-meet, len(paces)):
        table = times_s[max(case, 0)]
        _stagger(terms, rules, stagger, lead_s, healthy if case < 0 else paces[case], sums_s, table)
        if case < 0:
            lead_s = _lead_s(leading, table.reshape(-1), sums_s[_IDLE])
            _write_joint(rules, sums_s, table, lead_s, stagger)


@inner_kernel
def _write_joint(
    rules: NDArray[np.void], sums_s: Floats, times_s: Floats, lead_s: float, stagger: _Stagger
) -> None:
    """In their lead, the other stages' scatters have the links whenever no send of a pass does."""
    for place in range(len(rules)):
        first = rules[place - rules[place]["stage"]]
        scatter, shared = first["scatter"], stagger.shared[place]
        lone_s = first["lone"] * sums_s[_ALONE, first["reduced_alone"]]
        others_s = scatter["share"] * (sums_s[_TOGETHER, first["reduced"]] - lone_s)
        send_s = times_s[first["collective"], _USUAL, 0]
        held_s = send_s + shared * first["most_held"] * lone_s
        turn_s = held_s + max(0.0, scatter["compute_s"] - scatter["hidden"] * held_s)
        sent_s = lead_s * (1 - shared * send_s / max(turn_s, TINY))
        stagger.joint[place] = max(0.0, others_s - sent_s) / max(others_s, TINY)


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


@inner_kernel
def _count_neighbours(terms: NDArray[np.void], healthy: Floats, neighbours: Floats) -> None:
    """What each adds by itself, over what all add at once. That is 1 if all meet on one link."""
    for row in range(len(terms)):
        for stage in range(terms.shape[1]):
            term, in_turn = terms[row, stage], 0.0
            lone, place = healthy[term["alone"]], np.int64(term["first_pair"])
            for _ in range(term["pairs"]):
                in_turn, place = in_turn + healthy[place] - lone, place + term["pair_step"]
            at_once = healthy[term["evened"]] - lone
            if at_once > ROUNDING * lone:
                neighbours[row, stage] = max(1.0, in_turn / at_once)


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
    meetings: NDArray[np.void],
    healthy: Floats,
    stagger: _Stagger,
) -> None:
    """Write `sends_s`, `sends_met`, `shared` and `alone`.

    A send waits for its slowest flow. So it is held up as far as the all-reduce lengthens it on any
    link that it uses, against the all-reduce's time on its own busiest link. So it is by the sends
    between passes.
    """
    for index in range(len(meetings)):
        for stage in range(terms.shape[1]):
            sends_s = own = others = lone = unhindered = passed = 0.0
            for row in range(len(terms)):
                term, met = terms[row, stage], meetings[index, row, stage]
                pace, longest = healthy[term["together"]], healthy[term["longest"]]
                sends_s += met["sends"] * pace + met["sends_latency_s"] * longest
                reduction, pipeline = met["reduction"], met["pipeline"]
                own, others = own + reduction["own"] * pace, others + reduction["others"] * pace
                unhindered += pipeline["own"] * pace
                passed += pipeline["others"] * pace
                first = terms[row, 0]
                if term["alone"] == term["together"] and healthy[first["together"]]:
                    likeness = max(1.0, pace / healthy[first["together"]])
                    pace = min(pace, healthy[first["alone"]] * likeness)
                lone += reduction["others"] * pace
            met = meetings[index, 0, stage]
            shared = _shared(healthy[met["reduction"]["held"]], own, others)
            if passed:
                on_its_links = _shared(healthy[met["pipeline"]["held"]], unhindered, passed)
                stagger.sends_met[stage] = max(stagger.sends_met[stage], on_its_links)
                sends_s *= on_its_links
            stagger.sends_s[met["rule"]], stagger.shared[met["rule"]] = sends_s, shared
            stagger.alone[met["rule"]] = lone / max(others, TINY)


@inner_kernel
def _shared(held: float, own: float, others: float) -> float:
    return min(1.0, max(0.0, held - own) / max(others, TINY))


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
    one that has. The first and the last of them are also held up by the all-reduce.

    The mix has the largest stage's sizes, so it is cut to the time of a stage's own parts in turn.

    After the passes, the last stage starts a lead L before the first, so it takes max(A, J - L).
    So does the mix. The unluckiest stage has a lead of L / 2 on average. The weights' gather has
    none, since it starts on all stages at once. The covers set the least that it and the step take.
    """
    likeness, neighbours, sends_s, sends_met, shared, alone, joint, unlucky_s, detours = stagger
    for row in range(_SUMS):
        for place in range(len(rules)):
            sums_s[row, place] = 0.0
    for row in range(len(terms)):
        for stage in range(terms.shape[1]):
            term = terms[row, stage]
            crowded, lone = paces[term["together"]], paces[term["alone"]] * likeness[row, stage]
            if rules[term["rule"]]["timing"] == MIXED:
                crowded = min(crowded, sums_s[_PARTS, stage] / term["gigabits"])
                lone = min(lone, sums_s[_LONE_PARTS, stage] / term["gigabits"])
            lone = min(crowded, lone)
            crowded = (1 - term["spared"]) * crowded + term["spared"] * lone
            sums_s[_PARTS, stage] += crowded * term["last"]
            sums_s[_LONE_PARTS, stage] += lone * term["last"]
            if term["neighbour_size"]:
                crowded = max(crowded, _beside_smaller(term, paces, lone, neighbours[row, stage]))
            sums_s[_TOGETHER, term["rule"]] += crowded * term["gigabits"]
            sums_s[_ALONE, term["rule"]] += lone * term["gigabits"]
            sums_s[_WAIT, term["rule"]] += _latency_s(term, paces[term["longest"]], detours)
            sums_s[_OPENING, stage] += lone * term["opening"]
            sums_s[_WHOLE, stage] += (
                lone * term["whole"] * (sends_met[stage] if term["is_met"] else 1.0)
            )
    for place in range(len(rules)):
        sums_s[_IDLE, rules[place]["stage"]] += _idle_s(rules, sums_s, sends_s, place)
    for place in range(len(rules)):
        rule, wait_s = rules[place], sums_s[_WAIT, place]
        together_s, alone_s = sums_s[_TOGETHER, place] + wait_s, sums_s[_ALONE, place] + wait_s
        time_s, collective, stage = together_s, rule["collective"], rule["stage"]
        quiet_s = 0.0
        if rule["timing"] == MIXED:
            times_s[collective, _USUAL, stage] = max(sums_s[_WHOLE, stage], rule["least_s"])
            times_s[collective, _FIRST, stage] = sums_s[_OPENING, stage]
            times_s[collective, _LAST, stage] = max(alone_s, rule["crowd"] * together_s - lead_s)
            continue
        if rule["timing"] == _AFTER:
            own_s = lead_s / rule["closing"]  # Only that share has to fit into the lead.
            time_s = max(alone_s, together_s - own_s) + max(0.0, unlucky_s - own_s / 2)
        elif rule["timing"] == _BETWEEN and time_s:
            met = min(1.0, time_s / (_ROOM * rule["period_s"] + TINY))
            for _ in range(_REFINEMENTS):
                filled = time_s / (time_s + rule["pause_s"] + TINY)
                time_s = alone_s + (together_s - alone_s) * met * rule["crowd"] * filled
        elif rule["timing"] == _IN_PASSES and time_s:
            quiet_s = rule["free_s"] + (
                sums_s[_IDLE, stage] - _idle_s(rules, sums_s, sends_s, place)
            )
            having, compute_s = rule["having"], rule["compute_s"]
            quiet_s = max(0.0, having * quiet_s / rule["count"] - (1 - having) * compute_s)
            met_s = (together_s - alone_s) * rule["crowd"] + sends_s[place] * rule["busy"]
            for _ in range(_REFINEMENTS):
                hidden_s = rule["hidden"] * time_s
                stretch_s = max(compute_s, hidden_s) + time_s - hidden_s
                time_s = alone_s + met_s * having * time_s / (stretch_s + quiet_s)
        time_s = max(time_s, rule["least_s"])
        times_s[collective, _USUAL, stage] = time_s
        times_s[collective, LATENCY, stage] = min(wait_s, time_s - rule["least_s"])
        at_once_s = together_s if rule["timing"] == _AFTER else 0.0
        send, scatter = (time_s, quiet_s, rule["most_held"], shared[place]), rule["scatter"]
        reduced_s, lone_s = (
            sums_s[_TOGETHER, rule["reduced"]],
            sums_s[_ALONE, rule["reduced_alone"]],
        )
        first_s = _held_up_s(rule["gather"], reduced_s, 1.0, time_s, *send)
        times_s[collective, _FIRST, stage] = max(first_s, at_once_s)
        crowded_s = time_s + max(0.0, together_s - time_s) * rule["last_crowd"]
        joint_s = _held_up_s(scatter, reduced_s, joint[place], crowded_s, *send)
        reduced_s = max(
            alone[place] * rule["lone"] * lone_s, reduced_s - lead_s / max(scatter["share"], TINY)
        )
        times_s[collective, _LAST, stage] = max(
            joint_s, _held_up_s(scatter, reduced_s, 1.0, time_s, *send)
        )


@inner_kernel
def _beside_smaller(term: np.void, paces: Floats, lone: float, neighbours: float) -> float:
    """A stage's pace if it shares links equally with each neighbour in turn, until that has ended.

    A ring's steps wait for each other, so a link with room to spare cannot catch up afterwards.
    """
    evened, each = paces[term["evened"]], paces[term["neighbour"]] * term["neighbour_size"]
    pace: float = lone + max(0.0, evened - lone) * min(1.0, neighbours * each / max(evened, TINY))
    return pace


@inner_kernel
def _latency_s(term: np.void, links: float, detours: Floats) -> float:
    """Of all a term's messages in turn, on routes of so many links."""
    apart = min(int(term["apart"]), len(detours) - 1)
    delay_s = term["direct_s"] + detours[apart, int(min(links, detours.shape[1] - 1))]
    latency_s: float = links * term["latency_s"] + (links > 0) * term["steps"] * delay_s
    return latency_s


@inner_kernel
def _held_up_s(
    overlap: np.void,
    reduced_s: float,
    part: float,
    crowded_s: float,
    send_s: float,
    quiet_s: float,
    most: float,
    shared: float,
) -> float:
    """One time for an overlap's sends, of which the first meet an all-reduce of `reduced_s`.

    They meet the share `part` of it, and take `crowded_s` meanwhile in place of `send_s`.
    Senders share a link equally, so a send waits for the share `most` of the all-reduce, but it
    gets all of a link that the all-reduce cannot use. That goes on until the overlap's share ends.
    Computation hides a send only so far, so the mean is taken of what each adds to its stretch.
    """
    wait_s = min(most, overlap["share"]) * reduced_s
    wait_s = shared * min(wait_s, crowded_s / max(TINY, 1 - shared))
    if not wait_s:
        return send_s
    compute_s, exposed = overlap["compute_s"], max(TINY, 1 - overlap["hidden"])
    usual_s = max(exposed * send_s, send_s - compute_s)
    slow_s = max(exposed * (crowded_s + wait_s), crowded_s + wait_s - compute_s)
    turn_s = quiet_s + compute_s + slow_s - shared * crowded_s
    met = min(1.0, part * overlap["share"] * reduced_s / turn_s / overlap["sends"])
    added_s = (1 - met) * usual_s + met * slow_s
    mean_s: float = max(send_s, min(added_s + compute_s, added_s / exposed))
    return mean_s


@inner_kernel
def _idle_s(rules: NDArray[np.void], sums_s: Floats, sends_s: Floats, place: int) -> float:
    """In a step, the computation that goes with a rule's sends while none of them is under way."""
    rule = rules[place]
    longest_s = sums_s[_TOGETHER, place] + sums_s[_WAIT, place] + sends_s[place] * rule["busy"]
    hidden_s = rule["hidden"] * max(longest_s, rule["least_s"])
    idle_s: float = rule["count"] * max(0.0, rule["compute_s"] - hidden_s)
    return idle_s
