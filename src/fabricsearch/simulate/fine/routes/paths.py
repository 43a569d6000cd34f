"""The physical links between switches, and which of them lead toward each leaf.

Leaves with the same links are *twins*. The paths to them differ only in the last link, so they
share a row of each table.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.routes.ways import (
    HEADER,
    NEXT_TWIN,
    SIZE,
    Links,
    Twins,
    Ways,
    find_ways,
    search_from,
)
from fabricsearch.simulate.routing.keys import firsts_of, keys_of, numbered, row_keys, scrambled
from fabricsearch.simulate.routing.network import (
    NONE,
    UNREACHABLE,
    Distances,
    Indices,
    Network,
    group_by,
    trunks_gbps,
)
from fabricsearch.simulate.workload.costs import Floats

_ROWS_AT_ONCE = 64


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
    """Indexed by row and node: how far that is from the row's first leaf. If traffic is hashed,
    it has only the leaves."""
    island_links: Indices
    """Of each row: the links that it reaches."""
    ways: Ways
    even: bool
    """Are the links of each set all of one speed?"""
    ahead: Ahead


def shortest_paths(network: Network, failed: int = NONE, weighs: bool = False) -> Paths:
    """Each of an edge's parallel links counts on its own, since ECMP tells them apart."""
    head, gbps = np.repeat(network.head, network.links), np.repeat(network.gbps, network.links)
    links, twins = (
        Links(firsts_of(network.links)[network.first], head, gbps),
        _twins(network, failed),
    )
    kept = len(network.first) - 1 if weighs else network.leaves
    to_row, thirds = search_from(network, failed, twins.first, kept)
    ahead = Ahead(np.empty((0, 0)), np.empty(0), np.empty(0))
    tables = _between_leaves(to_row, twins), to_row, _island_links(links, twins, thirds)
    paths = Paths(links, twins, *tables, *find_ways(links, twins, thirds), ahead)
    if weighs:
        trunk_gbps, widest_gbps = trunks_gbps(network)
        ahead = Ahead(np.zeros(to_row.shape), widest_gbps, np.repeat(trunk_gbps, network.links))
        _measure_ahead(paths, np.argsort(to_row, kind="stable"), ahead)
    return paths._replace(ahead=ahead)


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
    return Twins(row, place - rows.first.take(row), place, first, np.diff(rows.first))


def _between_leaves(to_row: Distances, twins: Twins) -> Distances:
    """A later twin's distances are the first's, with those two changing places."""
    distance = to_row[:, : len(twins.row)].take(twins.row, axis=0)
    later = np.flatnonzero(twins.rank)
    distance[later, twins.first[twins.row[later]]] = distance[later, later]
    distance[later, later] = 0
    return distance


def _island_links(links: Links, twins: Twins, thirds: np.ndarray) -> Indices:
    """The nodes of an island are reached by the same rows."""
    reached = (thirds[:, 0] | thirds[:, 1] | thirds[:, 2]).view(np.uint64)
    island = numbered(row_keys(reached ^ reached >> np.uint64(32))).number
    return np.bincount(island, np.diff(links.first)).astype(np.int32)[island[twins.first]]


@inner_kernel
def onward(paths: Paths, leaf: int, node: int) -> np.uint32:
    """Where the set of links from a node toward a leaf starts. Unsigned indices spare a test."""
    row, rank = paths.twins.row[np.uint32(leaf)], paths.twins.rank[np.uint32(leaf)]
    return toward(paths.ways, np.uint32(row), np.uint32(rank), np.uint32(node))


@inner_kernel
def toward(ways: Ways, row: np.uint32, rank: np.uint32, node: np.uint32) -> np.uint32:
    """The same, for the leaf of that rank in a row."""
    way = np.uint32(ways.first_way[node]) + np.uint32(ways.way[node, row])
    start = np.uint32(ways.starts[way])
    return np.uint32(start + np.uint32(ways.sets[start + np.uint64(NEXT_TWIN)]) * rank)


@inner_kernel
def places_in(sets: Indices, start: np.uint32) -> range:
    """Where the links of a set are."""
    first = np.uint32(start + HEADER)
    return range(first, np.uint32(first + np.uint32(sets[np.uint32(start + SIZE)])))


@kernel
def _measure_ahead(paths: Paths, nearest: np.ndarray, ahead: Ahead) -> None:
    """Each row of `nearest` has the nodes in order of their distance."""
    (_, head, gbps), sets = paths.links, paths.ways.sets
    for row, target in enumerate(paths.twins.first):
        trunks = ahead.trunks[row]
        for node in nearest[row]:
            if 0 < paths.to_row[row, node] < UNREACHABLE:
                total = 0.0
                for choice in places_in(sets, onward(paths, target, node)):
                    link = np.uint32(sets[choice])
                    total += gbps[link] * (1.0 if head[link] == target else trunks[head[link]])
                trunks[node] = total / ahead.widest_gbps[node]
