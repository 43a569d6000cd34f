"""The replay in which each spot serves its transfers on its own, as if no flow met two.

That is close for a scattered job, where the flows on one spot go on to many different others.
A spot gives every sender the same rate. So a transfer with b bytes left there needs the sum over
all its transfers of usage x min(their bytes, b), unless another starts. Only a start changes any
step's end, and a spot's own events need not be met.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import (
    SINGLES,
    Lanes,
    greatest,
    higher,
    lanes_at,
    lower,
    only,
    put,
    repeated,
)
from fabricsearch.simulate.fine.pacing.contention import Singles
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph
from fabricsearch.simulate.fine.replay.steps import Tasks, begin_step, end_step, idle_tasks
from fabricsearch.simulate.fine.timers import TOGETHER, add_timer, soonest
from fabricsearch.simulate.routing.keys import whole
from fabricsearch.simulate.workload.costs import Floats

_LEFT, _NEED, _USAGE, _FIELDS = range(0, 4 * SINGLES, SINGLES)


class _Queues(NamedTuple):
    """As they stood at the latest start."""

    cells: Singles
    """Indexed by transfer. For each vector of spots: the bytes left, their time, and the usage."""
    longest_s: Singles
    """Room for a vector for each transfer."""
    listed: NDArray[np.uint32]
    """The transfers that were then under way. Those that still are come first."""
    ends_s: Floats
    """Of each of those."""
    sender_bytes: Floats
    latency_s: Floats


def replay_queues(
    plan: TaskGraph, usage: Floats, sender_bytes: Floats, latency_s: Floats, bunching: float
) -> tuple[float, int]:
    """The step's time, and the vectors that were read. `usage` is as in `HotSpots`."""
    (transfers, spots), vectors = usage.shape, -(-usage.shape[1] // SINGLES)
    padded = np.zeros((transfers, vectors * SINGLES), np.float32)
    cells = np.zeros((transfers, vectors, _FIELDS), np.float32)
    padded[:, :spots] = usage
    cells[..., _USAGE:] = padded.reshape(transfers, vectors, SINGLES)
    longest_s, listed = np.empty(transfers * SINGLES, np.float32), np.empty(transfers, np.uint32)
    rows, ends_s = cells.reshape(transfers, -1), np.empty(transfers)
    queues = _Queues(rows, longest_s, listed, ends_s, sender_bytes, latency_s)
    step_s, met = _run(plan, idle_tasks(plan, transfers, bunching), queues)
    return step_s, met * vectors


@kernel
def _run(plan: TaskGraph, tasks: Tasks, queues: _Queues) -> tuple[float, int]:
    """Also returns how many transfers the starts have met."""
    (_, _, listed, ends_s, _, latency_s), timers = queues, tasks.timers
    now_s, started_s, timed, sending, count, met = 0.0, 0.0, whole(1), whole(0), whole(0), 0
    while timed or sending:
        now_s = soonest(timers, timed)[0]
        for place in range(sending):
            now_s = ends_s[place] if ends_s[place] < now_s else now_s
        until_s = now_s * (1 + TOGETHER)
        for place in range(sending - 1, -1, -1):
            if ends_s[place] <= until_s:
                own, sending = listed[place], sending - 1
                step = tasks.latest[own]
                timed = add_timer(timers, timed, now_s + latency_s[own] * step.bunch, step.task)
                listed[place], ends_s[place], listed[sending] = (
                    listed[sending],
                    ends_s[sending],
                    own,
                )

        while timed and soonest(timers, timed)[0] <= until_s:
            done, timed = soonest(timers, timed)[1], timed - 1
            if done == plan.last:
                return now_s, met
            for place in range(end_step(plan, done, tasks, now_s) - 1, -1, -1):
                task = tasks.ready[np.uint32(place)]
                if plan.transfer[task] == COMPUTE:
                    timed = add_timer(timers, timed, now_s + plan.size[task], task)
                    continue
                own = np.uint32(plan.transfer[task])
                size_bytes = begin_step(plan, task, tasks, timed, now_s) * queues.sender_bytes[own]
                _start(queues, sending, count, now_s - started_s, own, size_bytes)
                listed[sending], met = own, met + count + 1
                started_s, sending, count = now_s, sending + 1, sending + 1
                for other in range(sending):
                    ends_s[other] = now_s + greatest(lanes_at(queues.longest_s, other * SINGLES))
    return now_s, met


@inner_kernel
def _start(
    queues: _Queues, sending: int, count: int, span_s: float, own: np.uint32, size_bytes: float
) -> None:
    """Serve the `count` listed transfers for so long, and add one to those that are `sending`."""
    zero, span, new = repeated(np.float32(0)), repeated(np.float32(span_s)), queues.cells[own]
    for place in range(sending + 1):
        put(queues.longest_s, place * SINGLES, zero)
    for at in range(0, len(new), _FIELDS):
        served, usage = _served_bytes(queues, count, at, span), lanes_at(new, at + _USAGE)
        size = only(repeated(np.float32(size_bytes)), usage > zero)
        total_s = usage * size
        for place in range(sending):
            row = queues.cells[queues.listed[place]]
            need_s = lanes_at(row, at + _NEED) - span
            left = only(higher(lanes_at(row, at + _LEFT) - served, zero), need_s > zero)
            both = lower(left, size)
            total_s = total_s + lanes_at(row, at + _USAGE) * both
            _note(queues, row, at, place, left, higher(need_s, zero) + usage * both)
        _note(queues, new, at, sending, size, total_s)


@inner_kernel
def _served_bytes(queues: _Queues, count: int, at: int, span: Lanes) -> Lanes:
    """Of each transfer that is still under way after that time. Where none is, it is no number."""
    spare_s, sharing = span, repeated(np.float32(0))
    for place in range(count):
        row = queues.cells[queues.listed[place]]
        usage, goes_on = lanes_at(row, at + _USAGE), lanes_at(row, at + _NEED) > span
        sharing = sharing + only(usage, goes_on)
        spare_s = spare_s - only(usage * lanes_at(row, at + _LEFT), ~goes_on)
    return spare_s / sharing


@inner_kernel
def _note(queues: _Queues, row: Singles, at: int, place: int, left: Lanes, need_s: Lanes) -> None:
    put(row, at + _LEFT, left)
    put(row, at + _NEED, need_s)
    longest_s = lanes_at(queues.longest_s, place * SINGLES)
    put(queues.longest_s, place * SINGLES, higher(longest_s, need_s))
