"""The lossless classes that a wiring's shortest paths need if they are never to deadlock.

Under PFC or InfiniBand credits a full buffer stops the link that feeds it, so a cycle of such waits
can stop for good. Give every switch a height. Routes that go up and then down make no cycle, so let
a packet move to the next class at each *valley*, where it arrives from above and leaves upwards.
A switch can tell that from the two ports alone. A GPU that forwards takes the message into its
memory, which ends the wait, so only links between switches count.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.graph import Graph, Integers, components, gpu_rows, node_tiers, plain_graph
from fabricsearch.fabric.labelling import mix

_LeafSets = NDArray[np.uint64]
"""For each switch, a set of leaves as bits."""
_LEAVES_AT_ONCE = 1024


class Slopes(NamedTuple):
    """The links between switches, each of which goes by its height. The leaves are the lowest.

    Twins, which have the same neighbours, share a height. A shortest path can hold two of them only
    as its ends, so one stands for all.
    """

    height: Integers
    """For each switch of the graph."""
    leaves: int
    levels: int
    low: Integers
    high: Integers


def lossless_classes(graph: Graph) -> int:
    """One more than the most valleys on a shortest path between leaves, under the better order."""
    return min(1 + max(_valleys(slopes)) for slopes in orders(graph, node_tiers(graph)))


def classes_suffice(graph: Graph, tiers: Integers, classes: int) -> bool:
    """Whether `lossless_classes` is at most so many, which is quicker to tell."""
    return any(
        _most_valleys(slopes) < classes or all(valleys < classes for valleys in _valleys(slopes))
        for slopes in orders(graph, tiers)
    )


def orders(graph: Graph, tiers: Integers) -> Iterator[Slopes]:
    """Two ways to give heights. Both go by tier first, and by the switches' numbers last.

    Within a tier, one goes by the stride of a switch's GPUs, which keeps a cube's levels apart. The
    other goes by hops from the tier's first switch, which leaves a ring one valley.
    """
    split, tiers = gpu_rows(graph), tiers[graph.gpus :]
    a, b = (ends[split:] - np.intp(graph.gpus) for ends in (graph.a, graph.b))
    distinct = np.diff(a * graph.switches + b, prepend=-1) > 0
    a, b = a[distinct], b[distinct]
    yield _slopes(a, b, tiers, _strides(graph))
    if (within := tiers.take(a) == tiers.take(b)).any():
        yield _slopes(a, b, tiers, _hops(graph.switches, a[within], b[within]))


def _slopes(a: Integers, b: Integers, tiers: Integers, place: Integers) -> Slopes:
    """Twins take the height of the lowest."""
    token, neighbours = mix(np.arange(len(tiers))), tiers.astype(np.uint64)
    np.add.at(neighbours, a, token.take(b))
    np.add.at(neighbours, b, token.take(a))
    order = np.lexsort((place, tiers))
    _, firsts, twins = np.unique(neighbours[order], return_index=True, return_inverse=True)
    height, lowest = np.empty_like(order), np.zeros(len(tiers), np.bool_)
    height[order], lowest[order[firsts]] = np.argsort(np.argsort(firsts))[twins], True
    kept = lowest.take(a) & lowest.take(b)
    a, b, leaves = height[a[kept]], height[b[kept]], int((tiers[lowest] == 1).sum())
    return Slopes(height, leaves, len(firsts), np.minimum(a, b), np.maximum(a, b))


def _hops(switches: int, a: Integers, b: Integers) -> Integers:
    """For each switch, its distance from the first of its component, plus one."""
    firsts = np.unique(components(switches, a, b))
    a, b = np.append(a, firsts), np.append(b, np.full_like(firsts, switches))
    return np.array(plain_graph(switches + 1, a, b).distances(switches)[0][:-1])


def _most_valleys(slopes: Slopes) -> int:
    """A bound: only a switch with two higher neighbours can be a valley."""
    can_dip = np.bincount(slopes.low, minlength=slopes.levels) > 1
    most = np.bincount(components(slopes.levels, slopes.low, slopes.high), can_dip).max()
    return max(int(most), _twins_dip(slopes))


def _strides(graph: Graph) -> Integers:
    """For each switch, the ranks between its first two GPUs."""
    split = gpu_rows(graph)
    gpu, switch = graph.a[:split], graph.b[:split] - np.intp(graph.gpus)
    first, second = np.full((2, graph.switches), graph.gpus, np.int32)
    np.minimum.at(first, switch, gpu)
    np.minimum.at(second, switch, np.where(gpu > first.take(switch), gpu, np.int32(graph.gpus)))
    strides: Integers = second - first
    return strides


def _twins_dip(slopes: Slopes) -> bool:
    """Whether a path between two twin leaves goes through a lower switch."""
    return bool((np.bincount(slopes.height)[slopes.high[slopes.high < slopes.leaves]] > 1).any())


def _valleys(slopes: Slopes) -> Iterator[int]:
    """Counts of valleys that some path has, the most among them, as the search comes on them."""
    yield _twins_dip(slopes)
    up, down = _Hop(slopes.low, slopes.high), _Hop(slopes.high, slopes.low)
    for start in range(0, slopes.leaves, _LEAVES_AT_ONCE):
        leaves = np.arange(start, min(start + _LEAVES_AT_ONCE, slopes.leaves))
        yield from _search(slopes, up, down, leaves)


class _Hop:
    """Carries sets of leaves along the edges of one direction."""

    def __init__(self, tail: Integers, head: Integers) -> None:
        tail, count = tail[np.argsort(head, kind="stable")], np.bincount(head)
        first, size = np.cumsum(count) - count, np.frexp(np.maximum(count - 1, 0))[1]
        self._groups = []
        """Heads of like degree, and a column of tails for each, which repeats the last to fill up.

        numpy joins whole rows of sets several times as fast as it joins runs of them.
        """
        for each in np.unique(size[count > 0]):
            heads = np.flatnonzero((size == each) & (count > 0))
            turn = np.minimum(np.arange(count[heads].max())[:, None], count[heads] - 1)
            self._groups.append((heads, tail.take(first[heads] + turn)))

    def carry(self, sets: _LeafSets) -> _LeafSets:
        busy, carried = sets.any(axis=1), np.zeros_like(sets)
        for heads, tails in self._groups:
            reached = busy.take(tails).any(axis=0)
            offered = sets.take(tails.compress(reached, axis=1), axis=0)
            carried[heads[reached]] = np.bitwise_or.reduce(offered, axis=0)
        return carried


def _search(slopes: Slopes, up: _Hop, down: _Hop, leaves: Integers) -> Iterator[int]:
    """Breadth first from many leaves at once.

    `turned[t]` holds, for each switch, the leaves that have just reached it by some path with at
    least t turns. A path starts upwards, so it goes up after an even number and has t // 2 valleys.
    """
    bit = np.arange(len(leaves), dtype=np.uint64)
    seen = np.zeros((slopes.levels, (len(leaves) + 63) // 64), np.uint64)
    seen[leaves, bit // 64] = 1 << bit % 64
    turned, everyone = [seen.copy()], np.bitwise_or.reduce(seen)
    while turned and (seen[: slopes.leaves] != everyone).any():
        exits = [(up if turns % 2 else down).carry(sets) for turns, sets in enumerate(turned)]
        arrived = np.bitwise_or.accumulate([*exits[::-1], up.carry(turned[0])])[::-1] & ~seen
        seen |= arrived[0]
        turned = [sets for sets in arrived if sets.any()]
        yield from (turns // 2 for turns, sets in enumerate(turned) if sets[: slopes.leaves].any())
