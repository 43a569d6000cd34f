"""What the loss of one switch does to shortest paths."""

from itertools import pairwise, starmap
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, Distances, Indices, Network
from fabricsearch.simulate.screen.held import uncounted
from fabricsearch.simulate.screen.rows import at, more_rows

_WORTH_KEEPING, _ROWS_KEPT, _ROWS_AT_ONCE = 1_000, 2_000_000, 2_000_000


class Outage(NamedTuple):
    """The failure of `node`. There is one table of distances, which trades cells with the rest.

    A leaf's distances are healthy until it is told, by `tell`.
    """

    node: int
    distance: Distances
    changes: Indices
    """The node's rows of `Detours`."""
    span: Indices
    """By leaf: where its changes begin and end."""
    to_node: Distances
    from_node: Distances
    stretched: Indices
    """The leaves that the failure takes farther from another live leaf."""
    farther: NDArray[np.int64]
    """Once a leaf is told, bit i of `[leaf, word]` says so of leaf 64 word + i."""
    told: Indices
    """How many leaves have been told, and then which."""
    knows: NDArray[np.bool_]
    """By leaf: whether it is one of them."""


class Detours(NamedTuple):
    """For each of `nodes`, the distances between other nodes that its failure lengthens."""

    nodes: Indices
    first: Indices
    changes: Indices
    """Rows first[i] to first[i + 1] - 1 are node i's: a leaf, a node and their new distance.

    They are in order of leaf.
    """


class _Ways(NamedTuple):
    """Bit i of `[word, node]` is about the shortest paths to leaf 64 word + i."""

    single: NDArray[np.int64]
    """They all leave the node by one neighbour."""
    needed: NDArray[np.int64]
    """The node is that one neighbour of some other."""


class _Walk(NamedTuple):
    """Scratch space. `lost` is all 0 between walks."""

    stranded: Indices
    touched: Indices
    lost: Indices
    """By node: how many of its nearer neighbours are stranded."""
    ways: Indices
    """By node: how many nearer neighbours it has. They are counted when the second is lost."""


@kernel
def _ways_of(network: Network, distance: Distances) -> _Ways:
    leaves, nodes = distance.shape
    single = np.zeros(((leaves + 63) // 64, nodes), np.int64)
    needed = np.zeros_like(single)
    for word in range(len(single)):
        ones, twos = np.zeros(nodes, np.int64), np.zeros(nodes, np.int64)
        for bit in range(min(64, leaves - 64 * word)):
            away = distance[64 * word + bit]
            for node in range(nodes):
                ones[node] |= (away[node] & 1) << bit
                twos[node] |= (away[node] >> 1 & 1) << bit
        _mark_ways(network, ones, twos, _Ways(single[word], needed[word]))
    return _Ways(single, needed)


@inner_kernel
def _mark_ways(
    network: Network, ones: NDArray[np.int64], twos: NDArray[np.int64], word: _Ways
) -> None:
    """Neighbours' distances differ by 1 at most, so their last two bits say which is nearer."""
    for node in range(len(ones)):
        some = several = 0
        for known in (False, True):
            for edge in range(network.first[node], network.first[node + 1]):
                head = network.head[edge]
                nearer = (ones[node] ^ ones[head]) & (twos[node] ^ twos[head] ^ ones[node])
                if known:
                    word.needed[head] |= nearer & ~several
                elif _is_first_to_its_head(network, node, edge):
                    some, several = some | nearer, several | some & nearer
        word.single[node] = some & ~several


@inner_kernel
def _is_first_to_its_head(network: Network, tail: int, edge: int) -> bool:
    return bool(edge == network.first[tail] or network.head[edge - 1] != network.head[edge])


class Detourer:
    """Finds detours, and remembers those that took long, as far as there is room."""

    def __init__(self, network: Network, distance: Distances) -> None:
        """It works in `distance`, which is as it was after each use."""
        self._network, self._distance, self._ways = network, distance, _ways_of(network, distance)
        self._walk = _Walk._make(np.zeros((4, distance.shape[1]), np.int32))
        self._known: dict[int, Indices] = {}
        self._room = _ROWS_KEPT

    def of(self, nodes: Indices) -> Detours:
        """Fail some nodes in turn. If their detours are very many, it stops after the first few."""
        new = np.array([node for node in nodes.tolist() if node not in self._known], np.int32)
        state = self._network, self._distance, self._ways
        first, changes = _detours(*state, new, self._walk, _ROWS_AT_ONCE)
        if len(first) <= len(new):
            nodes, new = nodes[: (nodes == new[len(first) - 1]).argmax()], new[: len(first) - 1]
        found = dict(zip(new.tolist(), starmap(slice, pairwise(first.tolist())), strict=True))
        if len(new) == len(nodes):
            detours = Detours(nodes, first, changes)
        else:
            rows = [changes[found[n]] if n in found else self._known[n] for n in nodes.tolist()]
            ends = np.cumsum([0, *map(len, rows)]).astype(np.int32)
            detours = Detours(nodes, ends, np.concatenate(rows))
        if _WORTH_KEEPING <= len(changes) <= self._room:
            self._room, kept = self._room - len(changes), changes.copy()
            self._known |= {node: kept[span] for node, span in found.items()}
        return detours


@kernel
def _detours(
    network: Network, distance: Distances, ways: _Ways, nodes: Indices, walk: _Walk, enough: int
) -> tuple[Indices, Indices]:
    network, distance, ways, walk = uncounted((network, distance, ways, walk))
    first, changes, used = np.zeros(len(nodes) + 1, np.int32), np.empty((0, 3), np.int32), 0
    for index, node in enumerate(nodes):
        for leaf in range(len(distance)):
            if ways.needed[leaf >> 6, node] >> (leaf & 63) & 1 and leaf != node:
                if used + distance.shape[1] > len(changes):
                    done = (index + (leaf + 1) / len(distance)) / len(nodes)
                    rows = more_rows(used, done) + distance.shape[1]
                    changes, old = np.empty((rows, 3), np.int32), changes
                    for cell in range(3 * used):
                        changes[cell // 3, cell % 3] = old[cell // 3, cell % 3]
                away = distance[leaf]
                count = _strand(network, away, ways.single[leaf >> 6], leaf & 63, node, walk)
                _measure_again(network, away, leaf, count, walk, changes[used:])
                used += count - 1
        first[index + 1] = used
        if used >= enough:
            return first[: index + 2], changes[:used]
    return first, changes[:used]


@inner_kernel
def _strand(
    network: Network, away: Distances, single: NDArray[np.int64], bit: int, node: int, walk: _Walk
) -> int:
    """List and count `node`, then the nodes whose every shortest path to a leaf crosses it."""
    stranded, touched, lost, ways = walk
    stranded[0], done, count, upstream = node, 0, 1, 0
    while done < count:
        below, done = stranded[done], done + 1
        for edge in range(network.first[below], network.first[below + 1]):
            above = network.head[edge]
            if away[above] > away[below] and _is_first_to_its_head(network, below, edge):
                lost[above] += 1
                if lost[above] == 1:
                    touched[upstream], upstream = above, upstream + 1
                    ways[above] = single[above] >> bit & 1
                elif lost[above] == 2:
                    ways[above] = _nearer_neighbours(network, away, above)
                if lost[above] == ways[above]:
                    stranded[count], count = above, count + 1
    for above in touched[:upstream]:
        lost[above] = 0
    return count


@inner_kernel
def _nearer_neighbours(network: Network, away: Distances, node: int) -> int:
    count = 0
    for edge in range(network.first[node], network.first[node + 1]):
        count += away[network.head[edge]] < away[node] and _is_first_to_its_head(
            network, node, edge
        )
    return count


@inner_kernel
def _measure_again(
    network: Network, distance: Distances, leaf: int, count: int, walk: _Walk, changes: Indices
) -> None:
    """Work out the stranded nodes' new distances, and trade them for the old ones."""
    failed, stranded = walk.stranded[0], walk.stranded[1:count]
    failed_distance, distance[failed] = distance[failed], UNREACHABLE
    for row, node in enumerate(stranded):
        changes[row, 0], changes[row, 1], changes[row, 2] = leaf, node, distance[node]
        distance[node] = UNREACHABLE
    _relax(network, distance, count, walk)
    for row, node in enumerate(stranded):
        changes[row, 2], distance[node] = distance[node], changes[row, 2]
    distance[failed] = failed_distance


@inner_kernel
def _relax(network: Network, distance: Distances, count: int, walk: _Walk) -> None:
    """Reach the stranded nodes from outside, and pass each gain on through a circular queue.

    Sweeping them all until none gains would take a sweep for every link of a long detour.
    """
    failed, queue, is_queued, start, end = walk.stranded[0], walk.touched, walk.lost, 0, 0
    for node in walk.stranded[1:count]:
        for edge in range(network.first[node], network.first[node + 1]):
            distance[node] = min(distance[node], distance[network.head[edge]] + 1)
        if distance[node] < UNREACHABLE:
            queue[end], is_queued[node], end = node, 1, end + 1
    while start != end:
        node, start = queue[start], start + 1 if start + 1 < len(queue) else 0
        is_queued[node] = 0
        for edge in range(network.first[node], network.first[node + 1]):
            other = network.head[edge]
            if distance[node] + 1 < distance[other] and other != failed:
                distance[other] = distance[node] + 1
                if not is_queued[other]:
                    queue[end], is_queued[other] = other, 1
                    end = end + 1 if end + 1 < len(queue) else 0


def no_outage(distance: Distances) -> Outage:
    """Every node is up."""
    leaves, nodes = distance.shape
    return Outage(
        node=NONE,
        distance=distance,
        changes=np.zeros((0, 3), np.int32),
        span=np.zeros((leaves, 2), np.int32),
        to_node=np.full(leaves, UNREACHABLE, np.int16),
        from_node=np.full(nodes, UNREACHABLE, np.int16),
        stretched=np.zeros(leaves, np.int32),
        farther=np.zeros((leaves, (leaves + 63) // 64), np.int64),
        told=np.zeros(leaves + 1, np.int32),
        knows=np.zeros(leaves, np.bool_),
    )


@inline_kernel
def outage_of(failures: Detours, index: int, spare: Outage) -> Outage:
    """One of the failures, in the tables of `spare`, which are in use until it is ended."""
    _, distance, _, span, to_node, from_node, stretched, farther, told, knows = spare
    changes = failures.changes[failures.first[index] : failures.first[index + 1]]
    row = count = 0
    while row < len(changes):
        leaf, nearest = changes[row, 0], len(distance)
        span[leaf, 0] = row
        while row < len(changes) and changes[row, 0] == leaf:
            nearest, row = min(nearest, changes[row, 1]), row + 1
        span[leaf, 1], stretched[count] = row, leaf
        count += nearest < len(distance)
    node, stretched = failures.nodes[index] + 0, stretched[:count]
    return Outage(
        node, distance, changes, span, to_node, from_node, stretched, farther, told, knows
    )


@inner_kernel
def tell(outage: Outage, leaf: int) -> None:
    """Write the failure into one leaf's distances, unless it is there already."""
    if not outage.knows[at(leaf)]:
        outage.knows[at(leaf)], outage.told[0] = True, outage.told[0] + 1
        outage.told[at(outage.told[0])] = leaf
        toggle(outage, leaf)


@inner_kernel
def end_outage(outage: Outage) -> None:
    """Leave the tables as they were."""
    for index in range(outage.told[0]):
        toggle(outage, outage.told[index + 1])
        outage.knows[at(outage.told[index + 1])] = False
    outage.told[0] = row = 0
    while row < len(outage.changes):
        leaf = at(outage.changes[row, 0])
        row, outage.span[leaf, 0], outage.span[leaf, 1] = outage.span[leaf, 1], 0, 0


@inner_kernel
def toggle(outage: Outage, leaf: int) -> None:
    """Write the failure into one leaf's distances, or take it out again."""
    node, distance, changes, span, to_node, from_node, _, farther, _, _ = outage
    if leaf == node:
        for other in range(len(from_node)):
            distance[leaf, other], from_node[other] = from_node[other], distance[leaf, other]
        return
    distance[leaf, node], to_node[leaf] = to_node[leaf], distance[leaf, node]
    for row in range(span[leaf, 0], span[leaf, 1]):
        other = changes[row, 1]
        distance[leaf, other], changes[row, 2] = changes[row, 2], distance[leaf, other]
        if other < len(distance):
            farther[leaf, other >> 6] ^= 1 << (other & 63)
