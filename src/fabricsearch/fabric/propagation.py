"""Propagation delay: the time that a signal spends in cables.

A message takes the *direct* distance between its GPUs' racks, which no wiring changes, and a
*detour* if the wiring's paths lead it through a hall that is out of its way.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.compact import Compact, ServerClasses
from fabricsearch.fabric.floor import Floor, Grid, Places, distance_mm
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.trunks import Trunks
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, Int64s, inner, zeros

Detours = NDArray[np.float64]
"""Seconds, by `Delays.apart` and by the links on a path. The last row and column go on for ever."""
NO_DETOURS: Detours = np.zeros((1, 1))
_MOST_LINKS = 15


class Delays(NamedTuple):
    """For each of some sets of messages, the most that any of them has."""

    direct_s: NDArray[np.float64]
    apart: Int32s
    """The rank of the distance between its GPUs' halls, among those of all pairs of halls."""

    def total_s(self, sets: Int32s | slice, links: Int32s, detours: Detours) -> NDArray[np.float64]:
        """The propagation delay of some of the sets, on paths of so many links."""
        rows, columns = detours.shape
        detour_s = detours[np.minimum(self.apart[sets], rows - 1), np.minimum(links, columns - 1)]
        return np.where(links > 0, self.direct_s[sets] + detour_s, 0.0)


def delays_of(
    floor: Floor, senders: Int32s, receivers: Int32s, set_of: Int32s, sets: int
) -> Delays:
    """Each GPU in a row of `senders` sends to each in that row of `receivers`."""
    if not (floor.delay_s_per_mm and len(set_of)):
        return Delays(np.zeros(sets), np.zeros(sets, np.int32))
    from_rack, to_rack = (
        np.ravel(gpus // floor.gpus_per_rack).astype(np.int32) for gpus in (senders, receivers)
    )
    direct_mm, rows = np.zeros(sets, np.int64), np.ascontiguousarray(set_of, np.int32)
    where = floor.server_racks, floor.grid, floor.routes.apart
    apart = _farthest(direct_mm, rows, from_rack, to_rack, *where)
    return Delays(np.multiply(direct_mm, floor.delay_s_per_mm), apart)


def detours_of(compact: Compact, plan: Plan, floor: Floor) -> Detours:
    """By the longest of the paths of fewest links from the first GPU of each hall to any other."""
    if len(floor.halls) == 1 or not floor.delay_s_per_mm:
        return NO_DETOURS
    routes, hall = floor.routes, floor.grid.hall.take(plan.places.row)
    longest_mm = np.zeros((len(routes.distances_mm), _MOST_LINKS + 1), np.int64)
    paths = _Paths(*compact.switches[:2], hall, np.empty(len(hall), np.int64))
    per_rack = floor.gpus_per_rack // compact.server_gpus
    ends = compact.servers, compact.server_gpus, per_rack, plan.trunks
    _write_longest(longest_mm.ravel(), paths, *ends, floor.grid, routes.apart)
    longest_mm = np.maximum.accumulate(np.maximum.accumulate(longest_mm), axis=1)
    return np.maximum(longest_mm - routes.distances_mm[:, None], 0) * floor.delay_s_per_mm


def same_delays(old: Floor, new: Floor) -> bool:
    """Whether every message has the same `Delays` on both."""
    if not (old.delay_s_per_mm and new.delay_s_per_mm):
        return old.delay_s_per_mm == new.delay_s_per_mm
    both = ((f.delay_s_per_mm, f.gpus_per_rack, f.rows.servers, *f.grid) for f in (old, new))
    return all(map(np.array_equal, *both))


@loop
def _farthest(
    direct_mm: Int64s,
    set_of: Int32s,
    senders: Int32s,
    receivers: Int32s,
    racks: Places,
    grid: Grid,
    halls_apart: Int32s,
) -> Int32s:
    apart: Int32s = zeros(len(direct_mm))
    width, (row, column) = len(senders) // len(set_of), racks
    for at in range(len(senders)):
        own, first, a = set_of[at // width], at - at % width, senders[at]
        if at > first and a == senders[at - 1]:
            continue
        for other in range(first, first + width):
            b = receivers[other]
            run_mm = distance_mm(grid, row[a], column[a], row[b], column[b])
            halls = grid.hall[row[a]] * len(grid.first_row) + grid.hall[row[b]]
            direct_mm[own] = max(direct_mm[own], run_mm)
            apart[own] = max(apart[own], halls_apart[halls])
    return apart


class _Paths(NamedTuple):
    """The links between switches; and for each node of a plan, its hall and its path's length."""

    first: Int32s
    peer: Int32s
    hall: Int32s
    length_mm: Int64s


@loop
def _write_longest(
    longest_mm: Int64s,
    paths: _Paths,
    servers: ServerClasses,
    size: int,
    per_rack: int,
    trunks: Trunks,
    grid: Grid,
    halls_apart: Int32s,
) -> None:
    hall, length_mm, halls = paths.hall, paths.length_mm, len(grid.first_row)
    racks, queue = len(hall) - len(paths.first) + 1, zeros(len(hall))
    for rack in range(racks):
        if rack and hall[rack] == hall[rack - 1]:
            continue
        links, gpu, found = zeros(len(hall)), servers.class_of[rack * per_rack] * size, 0
        start = servers.first_row[gpu]  # If the GPU has no cable, that is the next one's.
        for row in range(start, max(start + 1, servers.first_row[gpu + 1])):
            leaf = racks + servers.leaf[row]
            if not links[leaf]:
                length_mm[leaf] = grid.between_mm[hall[rack] * halls + hall[leaf]]
                queue[found], links[leaf], found = leaf, 1, found + 1
        _search(paths, grid, racks, queue, found, links)
        for trunk in range(len(trunks.low) - len(paths.peer) // 2):
            goal, leaf = hall[trunks.low[trunk]] * halls, trunks.high[trunk]
            if links[leaf]:
                cell = halls_apart[goal + hall[rack]] * (_MOST_LINKS + 1)
                cell += min(links[leaf] + 1, _MOST_LINKS)
                whole_mm = length_mm[leaf] + grid.between_mm[goal + hall[leaf]]
                longest_mm[cell] = max(longest_mm[cell], whole_mm)


@inner
def _search(
    paths: _Paths, grid: Grid, racks: int, queue: Int32s, found: int, links: Int32s
) -> None:
    """Go breadth first from the nodes in the queue, and write each one's links and length."""
    (first, peer, hall, length_mm), done = paths, 0
    while done < found:
        node, done = queue[done], done + 1
        if found == len(first) - 1 and links[node] == links[queue[found - 1]]:
            return
        own, onward = hall[node] * len(grid.first_row), links[node] + 1
        for edge in range(first[node - racks], first[node - racks + 1]):
            other = racks + peer[edge]
            if not links[other]:
                queue[found], links[other], length_mm[other], found = other, onward, 0, found + 1
            if links[other] == onward:
                through_mm = length_mm[node] + grid.between_mm[own + hall[other]]
                length_mm[other] = max(length_mm[other], through_mm)
