"""Propagation delay: the time that a signal spends in cables.

A message takes the *direct* distance between its GPUs' racks, which no wiring changes, and a
*detour* if the wiring's paths lead it through a hall that is out of its way.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.compact import Compact, ServerClasses
from fabricsearch.fabric.floor import Floor, Grid, Places, distance_mm
from fabricsearch.fabric.placing import PlacedWiring
from fabricsearch.fabric.trunks import Trunks
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, Int64s, inner, zeros

Seconds = NDArray[np.float64]
_MOST_LINKS = 15


class Detours(NamedTuple):
    """What a wiring's paths add to the direct distance. Last rows and columns go on for ever."""

    longest_s: Seconds
    """It is indexed by `Delays.apart` and by the links on a path."""
    reach: Int32s
    """By links, the first GPU reaches so many servers on shorter paths, and at least its own."""


NO_DETOURS = Detours(np.zeros((1, 1)), np.ones(1, np.int32))


class Delays(NamedTuple):
    """What a step waits for, in each of some sets of messages.

    A step of a ring has its share of a chunk's way round. Any other waits for its farthest message.
    """

    direct_s: Seconds
    apart: Int32s
    """This is the rank of the longest distance between its halls, among all pairs of halls."""
    far: NDArray[np.float64]
    """This share of a ring's steps goes between halls. It is 1 in any other set."""
    stride: NDArray[np.float64]
    """A ring's usual step goes so many servers ahead."""
    least: NDArray[np.float64]
    """A ring leaves a part of the wiring and comes back in this share of its steps."""

    def of_prefixes(self) -> "Delays":
        """Each set's, if it also waits for the sets before it."""
        return Delays._make(np.maximum.accumulate(np.asarray(one)) for one in self)

    def detours_s(self, detours: Detours) -> Seconds:
        """A step's mean detour, by set and by the links on its longest path.

        Of a ring's steps within a hall, those that lead beyond the `reach` take the longer paths.
        """
        if detours is NO_DETOURS or not detours.longest_s.any():
            return NO_DETOURS.longest_s
        longest_s, far = detours.longest_s, self.far[:, None]
        leaving = np.clip(self.stride[:, None] / detours.reach, self.least[:, None], 1)
        near_s = np.cumsum(np.diff(longest_s[0], prepend=0) * np.maximum(leaving - far, 0), axis=1)
        far_s = longest_s[np.minimum(self.apart, len(longest_s) - 1)]
        return np.asarray(far * far_s + near_s)


def joined(parts: Iterable[Delays]) -> Delays:
    """The sets of all the parts, in turn."""
    return Delays._make(map(np.concatenate, zip(no_delays(0), *parts, strict=True)))


def no_delays(sets: int) -> Delays:
    """So many sets that wait for no cable."""
    return Delays(np.zeros(sets), np.zeros(sets, np.int32), *np.ones((3, sets)))


def delays_of(
    floor: Floor,
    senders: Int32s,
    receivers: Int32s,
    set_of: Int32s,
    sets: int,
    rings: NDArray[np.intp] | None = None,
    server_gpus: int = 1,
) -> Delays:
    """Each GPU in a row of `senders` sends to each in that row of `receivers`.

    If the rows are the steps of rings, `rings` lists the first row of each.
    """
    found = no_delays(sets)
    if not (floor.delay_s_per_mm and len(set_of)):
        return found
    from_rack, to_rack = (
        np.ravel(gpus // floor.gpus_per_rack).astype(np.int32) for gpus in (senders, receivers)
    )
    direct_mm = np.zeros(len(set_of), np.int64)
    where = floor.server_racks, floor.grid, floor.routes.apart
    apart = _farthest(direct_mm, from_rack, to_rack, *where)
    np.maximum.at(found.apart, set_of, apart)
    if rings is None:
        np.maximum.at(found.direct_s, set_of, direct_mm * floor.delay_s_per_mm)
        return found
    # A chunk takes all the steps of its ring but one, and the unluckiest skips the shortest.
    steps, own = np.diff(rings, append=len(set_of)) - 1, set_of[rings]
    round_mm = np.add.reduceat(direct_mm, rings) - np.minimum.reduceat(direct_mm, rings)
    np.maximum.at(found.direct_s, own, round_mm * floor.delay_s_per_mm / steps)
    ahead = np.abs(receivers // server_gpus - senders // server_gpus).ravel()
    usual = np.add.reduceat(ahead, rings) - np.maximum.reduceat(ahead, rings)  # But the way back.
    far, least = (
        np.minimum(1, np.add.reduceat(np.sign(apart), rings) / steps),
        np.minimum(1, 2 / steps),
    )
    for column, values in (found.far, far), (found.stride, usual / steps), (found.least, least):
        column[own] = 0
        np.maximum.at(column, own, values)
    return found


def detours_of(compact: Compact, plan: PlacedWiring, floor: Floor) -> Detours:
    """By the longest of the paths of fewest links from the first GPU of each hall to any other."""
    if len(floor.halls) == 1 or not floor.delay_s_per_mm:
        return NO_DETOURS
    routes, hall = floor.routes, floor.grid.hall.take(plan.places.row)
    longest_mm = np.zeros((len(routes.distances_mm), _MOST_LINKS + 1), np.int64)
    paths = _Paths(*compact.switches[:2], hall, np.empty(len(hall), np.int64))
    per_rack = floor.gpus_per_rack // compact.server_gpus
    ends = compact.servers, compact.server_gpus, per_rack, plan.trunks
    reach = np.zeros(_MOST_LINKS + 2, np.int32)
    _write_longest(longest_mm.ravel(), reach, paths, *ends, floor.grid, routes.apart)
    longest_mm = np.maximum.accumulate(np.maximum.accumulate(longest_mm), axis=1)
    detours_s = np.maximum(longest_mm - routes.distances_mm[:, None], 0) * floor.delay_s_per_mm
    return Detours(detours_s, np.maximum(1, reach[:-1].cumsum(dtype=np.int32)))


def same_delays(old: Floor, new: Floor) -> bool:
    """Whether every message has the same `Delays` on both."""
    if not (old.delay_s_per_mm and new.delay_s_per_mm):
        return old.delay_s_per_mm == new.delay_s_per_mm
    both = ((f.delay_s_per_mm, f.gpus_per_rack, f.rows.servers, *f.grid) for f in (old, new))
    return all(map(np.array_equal, *both))


@loop
def _farthest(
    direct_mm: Int64s,
    senders: Int32s,
    receivers: Int32s,
    racks: Places,
    grid: Grid,
    halls_apart: Int32s,
) -> Int32s:
    apart: Int32s = zeros(len(direct_mm))
    width, (row, column) = len(senders) // len(direct_mm), racks
    for at in range(len(senders)):
        own, first, a = at // width, at - at % width, senders[at]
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
    reach: Int32s,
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
        for own in range(0 if rack else len(servers.size)):
            leaf = racks + servers.leaf[servers.first_row[own * size]]
            if links[leaf]:
                reach[min(links[leaf] + 1, _MOST_LINKS) + 1] += servers.size[own]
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
