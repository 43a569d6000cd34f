"""The physical links between switches, and which of them lead toward each leaf.

Leaves with the same links are *twins*. The paths to them differ only in the last link, so they
share a row of each table.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.keys import (
    ODD,
    Keys,
    Numbered,
    empty_table,
    firsts_of,
    keys_of,
    mix,
    number_keys,
    numbered,
    scrambled,
    whole,
)
from fabricsearch.simulate.routing.network import (
    NONE,
    UNREACHABLE,
    Distances,
    Indices,
    Network,
    distances,
    group_by,
    trunks_gbps,
)
from fabricsearch.simulate.workload.costs import Floats

SIZE, TOTAL_GBPS, TOP_GBPS, NEXT_TWIN, HEADER = range(5)
"""A set of links starts with its size, its total speed, its fastest link's speed (0 if all are
alike), and how much further on the set is that leads to the next twin (0 if it is the same). The
total is unsigned: the largest switch allowed needs all 32 bits."""
_ROWS_AT_ONCE, _CUT_OFF, _BETWEEN_TWINS, _BITS = 64, 255, 2, 8


class Links(NamedTuple):
    """Directed physical links. Those out of node u are first[u] to first[u + 1] - 1."""

    first: Indices
    head: Indices
    gbps: Indices


class Twins(NamedTuple):
    """Rows are numbered as their first leaves come."""

    row: Indices
    """Of each leaf."""
    rank: Indices
    """Of each leaf in its row."""
    place: Indices
    """Of each leaf, if the rows follow each other."""
    first: Indices
    """Each row's first leaf."""


class Ahead(NamedTuple):
    """What sprayed traffic is weighed by: see `routing.network`. All are empty if it is hashed."""

    trunks: Floats
    """Indexed by row and node: the capacity ahead, over the node's widest trunk."""
    widest_gbps: Floats
    """Of each node."""
    trunk_gbps: Floats
    """Of each link."""


class Paths(NamedTuple):
    """Shortest paths."""

    links: Links
    twins: Twins
    distance: Distances
    """Between leaves."""
    to_row: Distances
    """Indexed by row and node: how far that is from the row's first leaf."""
    way: NDArray[np.uint16]
    """Likewise: which of the node's sets of links leads there, or from that leaf to its twins."""
    first_way: Indices
    """Of each node, in `starts`."""
    starts: Indices
    """Of each set, in `sets`."""
    sets: Indices
    even: bool
    """Are the links of each set all of one speed?"""
    ahead: Ahead


class _Ways(NamedTuple):
    """From one node most rows lie the same way. This is room to find those that do."""

    nearer: NDArray[np.uint8]
    """For each row, the length at the node's next hops."""
    leading: NDArray[np.uint8]
    """For each row, which of the node's latest few neighbours are nearer."""
    key: Keys
    table: Indices
    numbered: Numbered


def shortest_paths(network: Network, failed: int = NONE, weighs: bool = False) -> Paths:
    """Each of an edge's parallel links counts on its own, since ECMP tells them apart."""
    head, gbps = np.repeat(network.head, network.links), np.repeat(network.gbps, network.links)
    links, twins = (
        Links(firsts_of(network.links)[network.first], head, gbps),
        _twins(network, failed),
    )
    to_row, rows = distances(network, failed, twins.first), len(twins.first)
    distance, lengths = _between_leaves(to_row, twins), _lengths_by_node(to_row)
    numbers = Numbered(*np.empty((2, rows), np.int32))
    nearer, leading = np.empty((2, rows), np.uint8)
    ways = _Ways(nearer, leading, np.empty(rows, np.uint64), empty_table(rows), numbers)
    way = np.empty(to_row.shape, np.uint16)
    first_way, room = np.zeros(len(lengths) + 1, np.int32), 8 * (len(head) + len(lengths))
    ahead = Ahead(np.empty((0, 0)), np.empty(0), np.empty(0))
    while True:
        starts, sets = np.empty(room // HEADER, np.int32), np.empty(room, np.int32)
        paths = Paths(links, twins, distance, to_row, way, first_way, starts, sets, True, ahead)
        used, even = _find_ways(paths, lengths, ways)
        if used <= room:
            break
        room *= 8
    if weighs:
        trunk_gbps, widest_gbps = trunks_gbps(network)
        ahead = Ahead(np.zeros(to_row.shape), widest_gbps, np.repeat(trunk_gbps, network.links))
        _measure_ahead(paths, np.argsort(to_row, kind="stable"), ahead)
    return paths._replace(starts=starts[: first_way[-1]], sets=sets[:used], even=even, ahead=ahead)


def without_leaf(healthy: Paths, leaf: int) -> Paths | None:
    """The paths with a leaf down, if no shortest path between two others passes through it."""
    others = np.flatnonzero(healthy.distance[leaf] != UNREACHABLE)
    others = others[others != leaf]
    if _is_between(healthy.distance, leaf, others):
        return None
    distance = healthy.distance.copy()
    distance[leaf] = distance[:, leaf] = UNREACHABLE
    return healthy._replace(distance=distance)


def _is_between(distance: Distances, leaf: int, others: np.ndarray) -> bool:
    away = distance[leaf].copy()
    away[leaf] = UNREACHABLE
    for first in range(0, len(others), _ROWS_AT_ONCE):
        some = others[first : first + _ROWS_AT_ONCE]
        if (distance[some] - away[some, None] == away).any():
            return True
    return False


def _twins(network: Network, failed: int) -> Twins:
    """The failed leaf has none."""
    ends = network.first[: network.leaves + 1]
    edges = (column[: ends[-1]] for column in (network.head, network.gbps, network.links))
    keys = np.diff(np.append(np.uint64(0), scrambled(keys_of(*edges)).cumsum())[ends])
    row, first = numbered(keys, np.arange(network.leaves) == failed)
    rows, place = group_by(row, len(first)), np.empty_like(row)
    place[rows.members] = np.arange(len(row))
    return Twins(row, place - rows.first.take(row), place, first)


def _between_leaves(to_row: Distances, twins: Twins) -> Distances:
    """A later twin's distances are the first's, with those two changing places."""
    distance = to_row[:, : len(twins.row)].take(twins.row, axis=0)
    later = np.flatnonzero(twins.rank)
    distance[later, twins.first[twins.row[later]]] = distance[later, later]
    distance[later, later] = 0
    return distance


def _lengths_by_node(distance: Distances) -> NDArray[np.uint8]:
    """Modulo 4, which is enough to tell which of two neighbours is nearer to a leaf."""
    lengths = np.empty(distance.shape[::-1], np.uint8)
    _write_lengths(distance, lengths)
    return lengths


@kernel
def _write_lengths(distance: Distances, lengths: NDArray[np.uint8]) -> None:
    for first in range(0, len(distance), _ROWS_AT_ONCE):
        for node in range(len(lengths)):
            for row in range(
                np.uint32(first), np.uint32(min(first + _ROWS_AT_ONCE, len(distance)))
            ):
                away = distance[row, node]
                lengths[node, row] = _CUT_OFF if away == UNREACHABLE else away & 3


@inner_kernel
def onward(paths: Paths, leaf: int, node: int) -> np.uint32:
    """Where the set of links from a node toward a leaf starts. Unsigned indices spare a test."""
    own, row = np.uint32(node), np.uint32(paths.twins.row[np.uint32(leaf)])
    start = np.uint32(
        paths.starts[np.uint32(paths.first_way[own]) + np.uint32(paths.way[row, own])]
    )
    further = paths.sets[start + np.uint64(NEXT_TWIN)] * paths.twins.rank[np.uint32(leaf)]
    return np.uint32(start + further)


@inner_kernel
def places_in(sets: Indices, start: np.uint32) -> range:
    """Where the links of a set are."""
    first = np.uint32(start + HEADER)
    return range(first, np.uint32(first + np.uint32(sets[np.uint32(start + SIZE)])))


@kernel
def _measure_ahead(paths: Paths, nearest: np.ndarray, ahead: Ahead) -> None:
    """Each row of `nearest` has the nodes in order of their distance."""
    (_, head, gbps), sets = paths.links, paths.sets
    for row, target in enumerate(paths.twins.first):
        trunks = ahead.trunks[row]
        for node in nearest[row]:
            if 0 < paths.to_row[row, node] < UNREACHABLE:
                total = 0.0
                for choice in places_in(sets, onward(paths, target, node)):
                    link = np.uint32(sets[choice])
                    total += gbps[link] * (1.0 if head[link] == target else trunks[head[link]])
                trunks[node] = total / ahead.widest_gbps[node]


@kernel
def _find_ways(paths: Paths, length: NDArray[np.uint8], ways: _Ways) -> tuple[int, bool]:
    """Fill in the paths. Returns the room needed, or more than there is, and `even`."""
    first, end, even = paths.links.first, whole(0), True
    for node in range(len(length)):
        _key_ways(paths, length, node, ways)
        count = paths.first_way[node]
        for way in range(number_keys(ways.key, ways.table, ways.numbered)):
            if end + (HEADER + 1) * (first[node + 1] - first[node] + 1) > len(paths.sets):
                return len(paths.sets) + 1, even
            start, row = end, ways.numbered.example[way]
            paths.starts[count + way], paths.first_way[node + 1] = start, count + way + 1
            end = _add_set(paths, length, node, row, ways.nearer[row], start)
            even = even and not paths.sets[start + TOP_GBPS]
            if paths.to_row[row, node] == 1:
                end = _add_sets_to_twins(paths, node, row, start, end)
        for row in range(len(ways.key)):
            paths.way[row, node] = ways.numbered.number[row]
    return end, even


@inner_kernel
def _key_ways(paths: Paths, length: NDArray[np.uint8], node: int, ways: _Ways) -> None:
    """A key for each row, of the links that lead there. A last link's has no other row's."""
    (first, head, _), (nearer, leading, key, table, _), own = paths.links, ways, length[node]
    for row in range(len(key)):
        key[row], nearer[row] = 0, 4 if own[row] == _CUT_OFF else np.uint8(own[row] + 3) & 3
    if node < len(paths.twins.row):
        nearer[paths.twins.row[node]] = _BETWEEN_TWINS - 1
    for start in range(first[node], first[node + 1], _BITS):
        for row in range(len(key)):
            leading[row] = 0
        for link in range(start, min(start + _BITS, first[node + 1])):
            if link == first[node] or head[link] != head[link - 1]:
                bit, beyond = np.uint8(1 << link - start), length[head[link]]
                for row in range(len(key)):
                    leading[row] |= bit if beyond[row] == nearer[row] else np.uint8(0)
                if head[link] < len(paths.twins.row) and not paths.twins.rank[head[link]]:
                    key[paths.twins.row[head[link]]] += mix(ODD, link)
        mark = mix(np.uint64(0), start) | np.uint64(1)
        for row in range(len(key)):
            key[row] += mark * leading[row]
    for slot in range(len(table)):
        table[slot] = 0


@inner_kernel
def _add_set(
    paths: Paths, length: NDArray[np.uint8], node: int, row: int, nearer: int, start: int
) -> int:
    """Returns where it ends."""
    (first, head, gbps), sets = paths.links, paths.sets
    end, total_gbps, top_gbps = start + HEADER, 0, 0
    for link in range(first[node], first[node + 1]):
        if length[head[link], row] == nearer:
            sets[end], end = link, end + 1
            total_gbps, top_gbps = total_gbps + gbps[link], max(top_gbps, gbps[link])
    alike = total_gbps == (end - start - HEADER) * top_gbps
    sets[start + SIZE], sets[start + TOTAL_GBPS] = end - start - HEADER, total_gbps
    sets[start + TOP_GBPS], sets[start + NEXT_TWIN] = 0 if alike else top_gbps, 0
    return end


@inner_kernel
def _add_sets_to_twins(paths: Paths, node: int, row: int, start: int, end: int) -> int:
    """After the set of last links to a row's first leaf. Returns where they end."""
    (first, head, _), (row_of, rank, _, _), sets = paths.links, paths.twins, paths.sets
    sets[start + NEXT_TWIN] = end - start
    for link in range(first[node], first[node + 1]):
        leaf = head[link]
        if leaf < len(row_of) and row_of[leaf] == row and rank[leaf]:
            if leaf != head[link - 1]:
                for field in range(HEADER):
                    sets[end], end = sets[start + field], end + 1
            sets[end], end = link, end + 1
    return end
