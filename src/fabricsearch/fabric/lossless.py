"""The lossless classes that a wiring's shortest paths need if they are never to deadlock.

Under PFC or InfiniBand credits a full buffer stops the link that feeds it, so a cycle of such waits
can stop for good. Give every switch a height. Routes that go up and then down make no cycle, so let
a packet move to the next class at each *valley*, where it arrives from above and leaves upwards.
A switch can tell that from the two ports alone. A GPU that forwards takes the message into its
memory, which ends the wait, so only links between switches count.
"""

from bisect import bisect_left
from collections.abc import Iterator
from itertools import count
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.canonical import first_two_gpus
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.islands import islands_of
from fabricsearch.fabric.numbering import ascending, number_hashes, rows_at
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import (
    Hashes,
    Int32s,
    inner,
    scramble,
    set_size,
    wrap,
    zero_hashes,
    zero_sets,
    zeros,
)


class Slopes(NamedTuple):
    """The links between switches, each of which goes by its height. The leaves are the lowest.

    Twins, which have the same neighbours, share a height. A shortest path can hold two of them only
    as its ends, so one stands for all. Height h has the neighbours `peer[first[h] : first[h + 1]]`.
    """

    height: Int32s
    """For each switch."""
    leaves: int
    island: Int32s
    """For each height, one that names its connected set of switches."""
    first: Int32s
    peer: Int32s
    twins_dip: bool
    """Whether a path between two twin leaves goes through a lower switch."""


def lossless_classes(compact: Compact) -> int:
    """One more than the most valleys on a shortest path between leaves, under the better order."""
    every = list(orders(compact))

    def suffice(classes: int) -> bool:
        return any(suffice_for(slopes, classes) for slopes in every)

    enough = next(filter(suffice, (2**power for power in count())))
    return bisect_left(range(enough), True, enough // 2 + 1, key=suffice)


def classes_suffice(compact: Compact, classes: int) -> bool:
    """Whether `lossless_classes` is at most so many, which is quicker to tell."""
    return most_valleys(compact) < classes or any(
        suffice_for(slopes, classes) for slopes in orders(compact)
    )


def suffice_for(slopes: Slopes, classes: int) -> bool:
    """Whether no shortest path between leaves has so many valleys."""
    if classes == 1 and slopes.twins_dip:
        return False
    return not _has_turns(slopes.leaves, slopes.first, slopes.peer, slopes.island, 2 * classes)


def orders(compact: Compact) -> Iterator[Slopes]:
    """Two ways to give heights. Both go by tier first, and by the switches' numbers last.

    Within a tier, one goes by the stride of a switch's GPUs, which keeps a cube's levels apart. The
    other goes by hops from the tier's first switch, which leaves a ring one valley.
    """
    island = islands_of(compact, False).of
    yield _slopes(compact, island, _strides(compact))
    hops = _hops(*compact.switches[:2], compact.tier)
    if hops.max() > 1:
        yield _slopes(compact, island, hops)


@loop
def _strides(compact: Compact) -> Int32s:
    first, second = first_two_gpus(compact)
    for switch in range(len(first)):
        second[switch] -= first[switch]
    return second


@loop
def _slopes(compact: Compact, island: Int32s, place: Int32s) -> Slopes:
    """By tier and then by `place`. Twins take the height of the lowest."""
    tier, first, peer = compact.tier, compact.switches.first, compact.switches.peer
    keys, height, leaves = zero_hashes(len(tier)), zeros(len(tier)), 0
    for switch in range(len(tier)):
        keys[switch] = wrap((tier[switch] + 1) * 2**32 + place[switch])
    order, hashes = ascending(keys), _neighbourhoods(first, peer, tier)
    for at in range(len(order)):
        keys[at] = hashes[order[at]]
    twins = number_hashes(keys)
    for at in range(len(order)):
        height[order[at]] = twins.of[at]
    lowest = rows_at(order, 1, twins.example)
    for own in range(len(lowest)):
        leaves += tier[lowest[own]] == 1
    first, peer, twins_dip = _among_lowest(first, peer, height, lowest, twins.size, leaves)
    named = rows_at(height, 1, rows_at(island, 1, lowest))
    return Slopes(height, leaves, named, first, peer, twins_dip)


def most_valleys(compact: Compact) -> int:
    """A bound, under any heights that go by tier.

    Two leaves are at most twice as far apart as the furthest is from the first switch.
    Valleys are two links apart, and two from each end unless some leaves are linked to each other.
    """
    tier, links = compact.tier, compact.switches[:2]
    return _valleys_within(_hops(*links, np.zeros(len(tier), np.int32)), *links, tier)


@loop
def _valleys_within(hops: Int32s, first: Int32s, peer: Int32s, tier: Int32s) -> int:
    furthest, flat = 0, False
    for switch in range(len(tier)):
        if tier[switch] == 1:
            furthest = max(furthest, hops[switch] - 1)
            for edge in range(first[switch], first[switch + 1]):
                flat |= tier[peer[edge]] == 1
    return furthest if flat else furthest - 1


@loop
def _hops(first: Int32s, peer: Int32s, group: Int32s) -> Int32s:
    """One more than each switch's distance from the first that it reaches within its group."""
    hops: Int32s = zeros(len(group))
    queue, done, found = zeros(len(group)), 0, 0
    for root in range(len(group)):
        if not hops[root]:
            hops[root], queue[found], found = 1, root, found + 1
        while done < found < len(group):
            switch, done = queue[done], done + 1
            for edge in range(first[switch], first[switch + 1]):
                if not hops[peer[edge]] and group[peer[edge]] == group[switch]:
                    hops[peer[edge]], queue[found], found = hops[switch] + 1, peer[edge], found + 1
    return hops


@inner
def _neighbourhoods(first: Int32s, peer: Int32s, tier: Int32s) -> Hashes:
    hashes: Hashes = zero_hashes(len(tier))
    token = zero_hashes(len(tier))
    for switch in range(len(tier)):
        token[switch] = scramble(switch)
    for switch in range(len(tier)):
        total = wrap(tier[switch])
        for edge in range(first[switch], first[switch + 1]):
            if edge == first[switch] or peer[edge] != peer[edge - 1]:
                total = wrap(total + token[peer[edge]])
        hashes[switch] = total
    return hashes


@inner
def _among_lowest(
    old_first: Int32s, old_peer: Int32s, height: Int32s, lowest: Int32s, twins: Int32s, leaves: int
) -> tuple[Int32s, Int32s, bool]:
    first, peer, at, twins_dip = zeros(len(lowest) + 1), zeros(len(old_peer)), 0, False
    for own in range(len(lowest)):
        for edge in range(old_first[lowest[own]], old_first[lowest[own] + 1]):
            other = height[old_peer[edge]]
            if lowest[other] == old_peer[edge]:
                peer[at], at = other, at + 1
                twins_dip |= other < own < leaves and twins[own] > 1
        first[own + 1] = at
    return first, peer[:at], twins_dip


@loop
def _has_turns(leaves: int, first: Int32s, peer: Int32s, island: Int32s, most: int) -> bool:
    """Whether a shortest path between leaves turns `most` times. Breadth first, many at once.

    `turned[h * (most + 1) + t]` holds the leaves that have just reached h by some path with t
    turns or more. A path starts upwards, so it goes up after an even number and has t // 2 valleys.
    Each island has its own leaves in the bits of a set.
    """
    heights, width = len(first) - 1, most + 1
    turned, offered = zero_sets(heights * width), zero_sets(heights * width)
    seen, everyone, at_once = zero_sets(heights), zero_sets(heights), set_size(leaves)
    newest, touched, is_touched = zeros(heights), zeros(heights), zeros(heights)
    place, size, largest = zeros(leaves), zeros(heights), 0
    for leaf in range(leaves):
        place[leaf], largest = size[island[leaf]], max(largest, size[island[leaf]] + 1)
        size[island[leaf]] += 1
    for start in range(0, largest, at_once):
        active = unfinished = 0
        for own in range(heights):
            seen[own] = everyone[own] = turned[own * width] = turned[own * width + 1] = 0
        for leaf in range(leaves):
            if start <= place[leaf] < start + at_once:
                seen[leaf] = turned[leaf * width] = wrap(1) << wrap(place[leaf] - start)
                everyone[island[leaf]] |= seen[leaf]
                newest[active], active = leaf, active + 1
        for leaf in range(leaves):
            unfinished += seen[leaf] != everyone[island[leaf]]
        while active and unfinished:
            reached = 0
            for index in range(active):
                own = newest[index]
                for turns in range(width):
                    sets = turned[own * width + turns]
                    if not sets:
                        break
                    for edge in range(first[own], first[own + 1]):
                        other = peer[edge]
                        if sets & ~seen[other]:
                            after = min(most, turns + (turns % 2 == (other > own)))
                            offered[other * width + after] |= sets
                            if not is_touched[other]:
                                is_touched[other], touched[reached], reached = 1, other, reached + 1
            for index in range(reached):
                own, sets = touched[index], wrap(0)
                for turns in range(most, -1, -1):
                    sets |= offered[own * width + turns] & ~seen[own]
                    turned[own * width + turns], offered[own * width + turns] = sets, 0
                if own < leaves and turned[own * width + most]:
                    return True
                seen[own] |= sets
                unfinished -= own < leaves and seen[own] == everyone[island[own]]
                newest[index], is_touched[own] = own, 0
            active = reached
    return False
