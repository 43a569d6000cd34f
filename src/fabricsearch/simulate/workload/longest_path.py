"""A step's time if every send takes a fixed time: the longest path through its graph."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import DOUBLES, higher, lanes_at, put, repeated
from fabricsearch.kernels.portable import Int64s
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.step import LATENCY, Moment, Step

_STRETCH = np.dtype(
    [
        ("work", np.uint32),
        ("time", np.uint32),
        ("latency", np.uint32),
        ("compute_s", np.float64),
        ("hidden", np.float64),
        ("exposed", np.float64),
        ("hidden_waits", np.float64),
        ("exposed_waits", np.float64),
    ],
    align=True,
)
"""With all its repeats. `time` and `latency` are places in a table of times. The last two are how
often each part of the send waits for the latency, beyond what its share of the time holds."""
_NODE = np.dtype([(name, np.uint32) for name in ("work", "after", "also_after", "end")])
"""Places in the arrays of durations and of ends, where each number has `DOUBLES` cases."""


class Dag(NamedTuple):
    """A step's graph as `follow` takes it. Only so many ends are `kept` at a time."""

    stretches: NDArray[np.void]
    nodes: NDArray[np.void]
    works: int
    kept: int
    floors: NDArray[np.uint32]
    """The places in a table of the times that no step is shorter than."""


class LongestPath:
    """One step, ready for tables of times. A table is indexed by collective, `Moment` and stage.

    It has one more row after the collectives, whose `Moment.USUAL` is the least time of the whole
    step. After the moments comes `LATENCY`. No result falls when a time rises, or when a latency
    rises with its times.
    """

    def __init__(self, step: Step, collectives: Sequence[str]) -> None:
        self.shape = len(collectives) + 1, LATENCY + 1, step.stages
        """Of a table."""
        place = np.arange(np.prod(self.shape)).reshape(self.shape).tolist()
        floors = np.array(place[-1][Moment.USUAL], np.uint32)
        rows, stretches = dict(zip(collectives, place, strict=False)), []
        for number, (stage, own, _) in enumerate(step.works):
            for compute_s, send, hidden, repeats in own:
                time = rows[send.collective][send.moment][stage] if send else 0
                latency = rows[send.collective][LATENCY][stage] if send else 0
                sent, steps = (repeats * send.share, repeats * send.steps) if send else (0.0, 0.0)
                shares = hidden * sent, (1 - hidden) * sent
                waits = (steps - share if share else 0.0 for share in shares)
                stretches.append((number, time, latency, repeats * compute_s, *shares, *waits))
        nodes = np.empty(len(step.work), _NODE)
        kept = _list_nodes(step.work.astype(np.int64), step.after.astype(np.int64, "C"), nodes)
        self._stretches = np.array(stretches, _STRETCH)
        self.dag = Dag(self._stretches, nodes, len(step.works), kept, floors)

    def stretches_of(self, works: Sequence[int]) -> NDArray[np.void]:
        """For `add_durations`: those of some works, which are numbered anew in this order."""
        own = [self._stretches[self._stretches["work"] == work] for work in works]
        for number, stretches in enumerate(own):
            stretches["work"] = number
        return np.concatenate([self._stretches[:0], *own], dtype=_STRETCH)

    def steps_s(self, times_s: Floats) -> Floats:
        """The step's time under each of some tables."""
        steps_s, tables = np.empty(len(times_s)), times_s.reshape(len(times_s), -1)
        follow(self.dag, tables, steps_s)
        return steps_s


@kernel
def _list_nodes(work: Int64s, after: Int64s, nodes: NDArray[np.void]) -> int:
    """Returns how many ends are kept. Each is only until its last use, so they stay in the cache.

    The nodes go by their depth, so that neighbours seldom wait for each other.
    """
    depth, uses = np.zeros(len(work), np.int64), np.zeros(len(work), np.int64)
    first = np.zeros(len(work) + 2, np.int64)
    for node in range(len(work)):
        for earlier in after[node, : 2 * (node > 0)]:
            depth[node], uses[earlier] = max(depth[node], depth[earlier] + 1), uses[earlier] + 1
        first[depth[node] + 1] += 1
    for level in range(len(work)):
        first[level + 1] += first[level]
    order, place, free = np.empty_like(work), np.zeros_like(work), np.empty_like(work)
    for node in range(len(work)):
        order[first[depth[node]]] = node
        first[depth[node]] += 1
    kept = count = 0
    for index, node in enumerate(order):
        for earlier in after[node, : 2 * (node > 0)]:
            free[count], uses[earlier] = place[earlier], uses[earlier] - 1
            count += uses[earlier] == 0
        place[node] = free[count - 1] if count else kept
        kept += count == 0
        count -= (count > 0) - (uses[node] == 0)
        if not uses[node]:
            free[count - 1] = place[node]
        own = nodes[index]
        own["work"], own["end"] = work[node] * DOUBLES, place[node] * DOUBLES
        own["after"] = place[after[node, 0]] * DOUBLES
        own["also_after"] = place[after[node, 1]] * DOUBLES
    return kept


@inner_kernel
def add_durations(
    stretches: NDArray[np.void], times_s: Floats, durations_s: Floats, stride: int
) -> None:
    """With computation C, a send T and its hidden share h, a stretch lasts max(C, h T) + (1 - h) T.

    Only the bytes in T are shared out so: either part has all the latency. Under one flattened
    table, each work's time is added to every `stride`th of `durations_s`.
    """
    for stretch in stretches:
        send_s = times_s[stretch["time"]]
        latency_s, compute_s = times_s[stretch["latency"]], stretch["compute_s"]
        hidden_s = stretch["hidden"] * send_s + stretch["hidden_waits"] * latency_s
        exposed_s = stretch["exposed"] * send_s + stretch["exposed_waits"] * latency_s
        own_s = (hidden_s if hidden_s > compute_s else compute_s) + exposed_s
        durations_s[stretch["work"] * stride] += own_s


@kernel
def vectors(count: int) -> Floats:
    """Room for so many, each in one line of the cache. A load waits long for a store across two."""
    room = np.empty((count + 1) * DOUBLES)
    first = -(np.int64(room.ctypes.data) // 8) % DOUBLES
    return room[first : first + count * DOUBLES]


@kernel
def follow(dag: Dag, tables: Floats, steps_s: Floats) -> None:
    """Write the step under each flattened table, a block of cases at a time."""
    stretches, nodes, works, kept, floors = dag
    ends_s, durations_s = vectors(kept), vectors(works)
    for first in range(0, len(tables), DOUBLES):
        cases, latest_s = min(DOUBLES, len(tables) - first), repeated(0.0)
        for work in range(works):
            put(durations_s, work * DOUBLES, latest_s)
        for case in range(cases):
            add_durations(stretches, tables[first + case], durations_s[case:], DOUBLES)
        put(ends_s, 0, latest_s)
        for node in nodes:
            begin_s = higher(lanes_at(ends_s, node["after"]), lanes_at(ends_s, node["also_after"]))
            end_s = begin_s + lanes_at(durations_s, node["work"])
            put(ends_s, node["end"], end_s)
            latest_s = higher(latest_s, end_s)
        put(ends_s, 0, latest_s)
        for case in range(cases):
            step_s = ends_s[case]
            for floor in floors:
                step_s = max(step_s, tables[first + case, floor])
            steps_s[first + case] = step_s
