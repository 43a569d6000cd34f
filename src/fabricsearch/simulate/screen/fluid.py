"""A step as a fluid: an event loop over its graph, in which each node advances at its own speed.

A pass is not cut into its layers. Its sends fill a share of its time, their *duty*, and slow those
of other nodes for that share, as `contention` says. So there is one event for each node, and not
for each send. A long step is run with fewer micro-batches, and the rest take `stagger`'s times.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import DOUBLES, lanes_at, least, lower, put, repeated, where
from fabricsearch.kernels.tables import lowest_bit
from fabricsearch.simulate.screen.contention import (
    PAIR,
    Channels,
    Contention,
    channel_keys,
    contend,
    pace_now,
)
from fabricsearch.simulate.screen.terms import TINY, record
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.longest_path import vectors
from fabricsearch.simulate.workload.step import START, Stretch, Work
from fabricsearch.simulate.workload.traffic import Timing

_MOST_PASSES = 128
"""A step with more is shortened, but keeps a micro-batch for each stage."""
_FEW_STAGES = 8
"""Among more, one stage's pass changes another's pace by little."""
_TOGETHER = 1e-10
"""Events that are closer than this share of the time so far are handled as one."""
_STRETCH = record("channel", "compute_s hidden exposed hidden_waits exposed_waits")
"""With all its repeats: how many of the channel's sends run beside the computation and after it,
and how often each part waits for the channel's latency."""
_PHASE = record("stage first end kind", "compute_s since_start_s")
"""Computation and the stretches from `first` up to `end` take turns evenly in a phase. It ends no
sooner than `since_start_s` after its node began."""
_JOIN, _PASS, _ROUND, _OTHER = range(4)
"""These are the kinds of phase. A join takes no time, and a round has a further phase after it."""
_NODE = record("phase first_follower end_follower")
_TASK = record("node phase sends", "start_s timed_s duration_s left")
"""A node began at `start_s`. When it was last timed, the share `left` of its phase remained."""
_UNTIMED = 1e300


class Fluid:
    """A job's step, whatever the wiring."""

    def __init__(self, job: Job) -> None:
        program, drafted = job.program, _Phases(job)
        stages, whole = program.schedule.stages, program.micro_batches
        rounds = max(1, _MOST_PASSES * whole // program.schedule.turns.chunk.size // stages)
        is_long = whole >= (rounds + 1) * stages
        short = program.with_micro_batches(rounds * stages) if is_long else program
        self.short = short.path.dag
        """The step that the loop runs."""
        step, awaited = short.step, short.step.after[1:].ravel()
        nodes = np.zeros(len(step.work), _NODE)
        nodes["phase"] = np.array([drafted.add(work) for work in step.works])[step.work]
        nodes["end_follower"] = np.bincount(awaited, minlength=len(nodes)).cumsum()
        nodes["first_follower"][1:] = nodes["end_follower"][:-1]
        followers = (np.argsort(awaited, kind="stable") // 2 + 1).astype(np.uint32)
        phases, stretches = np.array(drafted.phases, _PHASE), np.array(drafted.stretches, _STRETCH)
        self._graph = nodes, followers, phases, stretches

    def step_s(self, channels: Channels, paces: Floats, detours: Floats, silent: int) -> float:
        """That of the `short` step. The arguments are those of `contend`."""
        return _run(*self._graph, channels, paces, detours, silent)


class _Phases:
    """A part of the all-reduce has a phase for each round, and any other work has just one."""

    def __init__(self, job: Job) -> None:
        self._channels: dict[str, list[int]] = {one.name: [] for one in job.collectives}
        for channel, (index, _) in enumerate(channel_keys(job)):
            self._channels[job.collectives[index].name].append(channel)
        self._long = {one.name for one in job.collectives if one.timing == Timing.AFTER_PASSES}
        self.phases: list[tuple[float, ...]] = []
        self.stretches: list[tuple[float, ...]] = []

    def add(self, work: Work) -> int:
        """Returns the number of its first phase."""
        first, sent = len(self.phases), [one for one in work.stretches if one.send]
        compute_s = sum(one.compute_s * one.repeats for one in work.stretches if not one.send)
        if not any(one.send and one.send.collective in self._long for one in sent):
            kind = _PASS if work.kind == "pass" else _OTHER if work.stretches else _JOIN
            self._add_phase(work.stage, [(one, 0) for one in sent], kind, compute_s)
            return first
        for one in sent:
            assert one.send
            places = range(len(self._channels[one.send.collective]))
            for place in reversed(places) if one.send.half == "gather" else places:
                self._add_phase(work.stage, [(one._replace(compute_s=0.0), place)], _ROUND)
        within_s = sum(one.compute_s * one.repeats for one in work.stretches)
        self._add_phase(work.stage, [], _OTHER, since_start_s=within_s)
        return first

    def _add_phase(
        self,
        stage: int,
        sent: list[tuple[Stretch, int]],
        kind: int,
        compute_s: float = 0.0,
        since_start_s: float = 0.0,
    ) -> None:
        first = len(self.stretches)
        for (own_s, send, hidden, repeats), place in sent:
            assert send
            shares = hidden * repeats * send.share, (1 - hidden) * repeats * send.share
            waits = (repeats * send.steps * (share > 0) for share in shares)
            channel = self._channels[send.collective][place]
            self.stretches.append((channel, own_s * repeats, *shares, *waits))
        self.phases.append((stage, first, len(self.stretches), kind, compute_s, since_start_s))


class _State(NamedTuple):
    """Each stage has `DOUBLES` slots for the nodes that it has under way."""

    tasks: NDArray[np.void]
    ends_s: Floats
    """By slot. A free one's is infinite."""
    soonest_s: Floats
    """By stage, this is the least of those."""
    is_stale: NDArray[np.bool_]
    stale: NDArray[np.uint32]
    """These stages' traffic has changed. The first number counts them."""
    sent_s: Floats
    """By stretch, this is how long all its bytes take at their present pace."""
    duty: Floats
    """By stretch."""
    last_s: Floats
    """By phase, this is its duration when it was last timed, or 0."""


@kernel
def _run(
    nodes: NDArray[np.void],
    followers: NDArray[np.uint32],
    phases: NDArray[np.void],
    stretches: NDArray[np.void],
    channels: Channels,
    paces: Floats,
    detours: Floats,
    silent: int,
) -> float:
    """Before time moves on, the phases on stale stages are timed again for what they have left."""
    (kinds, stages), parts = channels.parts.shape, channels.parts.copy()
    pairs = np.empty((stages, kinds, kinds), PAIR)
    neighbours = np.zeros((kinds, stages, stages * (channels.beside.size > 0)))
    contention = Contention(parts, pairs, neighbours, np.zeros(kinds))
    contend(channels, paces, detours, silent, contention)
    state = _State(
        np.zeros(stages * DOUBLES, _TASK),
        vectors(stages),
        vectors(1 + stages // DOUBLES),
        np.zeros(stages, np.bool_),
        np.zeros(stages + 1, np.uint32),
        np.zeros(len(stretches)),
        np.zeros(len(stretches)),
        np.zeros(len(phases)),
    )
    state.ends_s.fill(np.inf)
    state.soonest_s.fill(np.inf)
    half_ready, ended = np.zeros(len(nodes), np.bool_), np.empty(len(nodes), np.uint32)
    now_s, count, ended[0] = 0.0, 1, START
    while True:
        while count:
            count -= 1
            node = nodes[ended[count]]
            for at in range(node["first_follower"], node["end_follower"]):
                follower = followers[at]
                number, is_ready = nodes[follower]["phase"], half_ready[follower]
                half_ready[follower] = True
                if is_ready and phases[number]["kind"] == _JOIN:
                    ended[count], count = follower, count + 1
                elif is_ready:
                    slot = _slot_ending(state, phases[number]["stage"], np.inf)
                    state.tasks[slot]["node"], state.tasks[slot]["start_s"] = follower, now_s
                    _begin(slot, number, phases, stretches, contention, state, now_s)
        next_s, stage = _soonest(state.soonest_s, stages)
        if state.stale[0] and next_s > now_s * (1 + _TOGETHER):
            _time_again(phases, stretches, contention, state, now_s)
            next_s, stage = _soonest(state.soonest_s, stages)
        if next_s == np.inf:
            return now_s
        now_s, slot = max(now_s, next_s), _slot_ending(state, stage, next_s)
        task = state.tasks[slot]
        phase = phases[task["phase"]]
        if task["sends"]:
            _set_duties(phase, stretches, contention, state, 0.0)
            _make_stale(phase, stretches, parts, state)
        if phase["kind"] == _ROUND:
            _begin(slot, task["phase"] + 1, phases, stretches, contention, state, now_s)
        else:
            task["sends"], ended[0], count = 0, task["node"], 1
            _set_end(state, slot, np.inf)


@inner_kernel
def _soonest(soonest_s: Floats, stages: int) -> tuple[float, int]:
    """The next end's time, and the first stage that has it."""
    lanes = lanes_at(soonest_s, 0)
    for others in range(DOUBLES, stages, DOUBLES):
        lanes = lower(lanes, lanes_at(soonest_s, others))
    next_s = least(lanes)
    for first in range(0, stages, DOUBLES):
        found = lanes_at(soonest_s, first) == repeated(next_s)
        if found:
            return next_s, first + lowest_bit(found)
    return np.inf, 0


@inner_kernel
def _slot_ending(state: _State, stage: int, end_s: float) -> np.uint64:
    found = lanes_at(state.ends_s, stage * DOUBLES) == repeated(end_s)
    assert found, "a stage has too many nodes under way"
    return np.uint64(stage * DOUBLES + lowest_bit(found))


@inner_kernel
def _set_end(state: _State, slot: np.uint64, end_s: float) -> None:
    """The vector is written whole, since a load must wait long for a narrower store."""
    stage, lane = divmod(np.int64(slot), DOUBLES)
    ends_s = where(1 << lane, repeated(end_s), lanes_at(state.ends_s, stage * DOUBLES))
    put(state.ends_s, stage * DOUBLES, ends_s)
    first, lane = stage // DOUBLES * DOUBLES, stage % DOUBLES
    soonest_s = where(1 << lane, repeated(least(ends_s)), lanes_at(state.soonest_s, first))
    put(state.soonest_s, first, soonest_s)


@inner_kernel
def _begin(
    slot: np.uint64,
    number: int,
    phases: NDArray[np.void],
    stretches: NDArray[np.void],
    contention: Contention,
    state: _State,
    now_s: float,
) -> None:
    """A phase that sends has its last duties, until all that begin with it are known."""
    task, phase, sends = state.tasks[slot], phases[np.uint64(number)], False
    for at in range(phase["first"], phase["end"]):
        sends |= contention.parts[stretches[at]["channel"], phase["stage"]]["crowded"] > 0
    task["phase"], task["sends"] = number, sends
    task["left"], task["timed_s"], task["duration_s"] = 1.0, now_s, 1.0
    if not sends:
        end_s = now_s + _time(phase, stretches, contention, state)
        _set_end(state, slot, max(end_s, task["start_s"] + phase["since_start_s"]))
        return
    if state.last_s[task["phase"]]:
        _set_duties(phase, stretches, contention, state, 1 / state.last_s[task["phase"]])
    else:
        state.last_s[task["phase"]] = _time(phase, stretches, contention, state)
    _make_stale(phase, stretches, contention.parts, state)
    _set_end(state, slot, _UNTIMED)


@inner_kernel
def _make_stale(
    phase: np.void, stretches: NDArray[np.void], parts: NDArray[np.void], state: _State
) -> None:
    """A round of the all-reduce concerns every stage, and so does a pass if the stages are few.

    Any other phase concerns just the stages that it joins. The others learn of it when something
    next begins or ends there, which is soon.
    """
    receiver = parts[stretches[phase["first"]]["channel"], phase["stage"]]["receiver"]
    is_long = phase["kind"] == _ROUND or (
        phase["kind"] == _PASS and len(state.is_stale) <= _FEW_STAGES
    )
    for place in range(len(state.is_stale) if is_long else 2):
        stage = np.uint32(place if is_long else receiver if place else phase["stage"])
        if not state.is_stale[stage]:
            state.stale[0] += 1
            state.stale[state.stale[0]], state.is_stale[stage] = stage, True


@inner_kernel
def _time_again(
    phases: NDArray[np.void],
    stretches: NDArray[np.void],
    contention: Contention,
    state: _State,
    now_s: float,
) -> None:
    for place in range(1, 1 + state.stale[0]):
        stage = state.stale[place]
        state.is_stale[stage] = False
        busy = repeated(np.inf) > lanes_at(state.ends_s, stage * DOUBLES)
        while busy:
            slot, busy = np.uint64(stage * DOUBLES + lowest_bit(busy)), busy & (busy - 1)
            task = state.tasks[slot]
            if task["sends"]:
                task["left"] -= (now_s - task["timed_s"]) / task["duration_s"]
                duration_s = _time(phases[task["phase"]], stretches, contention, state)
                task["timed_s"], task["duration_s"] = now_s, duration_s
                state.last_s[task["phase"]] = duration_s
                _set_end(state, slot, now_s + task["left"] * duration_s)
    state.stale[0] = 0


@inner_kernel
def _time(
    phase: np.void, stretches: NDArray[np.void], contention: Contention, state: _State
) -> float:
    """The whole phase's duration at the present paces, from which its duties then follow."""
    duration_s: float = phase["compute_s"]
    for at in range(phase["first"], phase["end"]):
        stretch, stage = stretches[at], phase["stage"]
        part, bytes_s = contention.parts[stretch["channel"], stage], 0.0
        if part["crowded"]:
            bytes_s = part["gigabits"] * pace_now(contention, stretch["channel"], stage)
        send_s = max(bytes_s + part["latency_s"], part["least_s"])
        wait_s = min(part["latency_s"], send_s - part["least_s"])
        hidden_s = stretch["hidden"] * (send_s - wait_s) + stretch["hidden_waits"] * wait_s
        duration_s += max(stretch["compute_s"], hidden_s)
        duration_s += stretch["exposed"] * (send_s - wait_s) + stretch["exposed_waits"] * wait_s
        state.sent_s[at] = bytes_s * (stretch["hidden"] + stretch["exposed"])
    _set_duties(phase, stretches, contention, state, 1 / max(duration_s, TINY))
    return duration_s


@inner_kernel
def _set_duties(
    phase: np.void, stretches: NDArray[np.void], contention: Contention, state: _State, per_s: float
) -> None:
    for at in range(phase["first"], phase["end"]):
        channel, duty = stretches[at]["channel"], state.sent_s[at] * per_s
        contention.parts[channel, phase["stage"]]["duty"] += duty - state.duty[at]
        contention.duties[channel] += duty - state.duty[at]
        state.duty[at] = duty
