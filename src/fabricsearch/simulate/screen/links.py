"""Spread demands between leaves over the links of a network.

A flow of size w crosses a link with some chance p. A link's row has four sums: of w over the flows
that have had no choice so far, and of w p, w^2 p and w^2 p^2 over the rest. All four are linear in
the demand, so an outage takes some demands away and adds others. (Where a flow's paths meet again
its p^2 is the sum of theirs, which is too low; `collisions` mends the case that matters.)
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import (
    UNREACHABLE,
    Distances,
    Indices,
    Network,
    group_by,
)
from fabricsearch.simulate.screen.access import Demand
from fabricsearch.simulate.workload.costs import Floats

CERTAIN, MEAN, SQUARE, SQUARED_MEAN, _CERTAIN_SQUARE = range(5)


class LinkLoads(NamedTuple):
    """Row i is for one of the parallel links of `edges[i]`, for i below `used[0]`."""

    used: Indices
    row_of: Indices
    """For each edge, 1 + its row, or 0."""
    edges: Indices
    moments: Floats


def no_loads(network: Network) -> LinkLoads:
    """Loads to add to."""
    edges = len(network.head)
    rows = np.zeros(edges, np.int32), np.empty(edges, np.int32), np.empty((edges, 4))
    return LinkLoads(np.zeros(1, np.int32), *rows)


@kernel
def spread(
    network: Network, merged: Indices, distance: Distances, demand: Demand, loads: LinkLoads
) -> None:
    """Add a demand to `loads`. Node u stands for `merged[u]` switches that carry equal loads.

    All traffic to one leaf moves together, farthest nodes first. `waiting[d]` starts the list of
    the nodes at distance d that hold some, which `behind` continues; both hold 1 + the node.
    """
    nodes = distance.shape[1]
    held, is_listed = np.zeros((nodes, 5)), np.zeros(nodes, np.int32)
    waiting, behind = np.zeros(nodes + 1, np.int32), np.zeros(nodes, np.int32)
    hops = np.empty(len(network.head), np.int32)
    first, members = group_by(demand.target, network.leaves)
    for leaf in range(network.leaves):
        away, farthest = distance[leaf], 0
        for index in range(first[leaf], first[leaf + 1]):
            row = members[index]
            node = demand.source[row]
            if away[node] != UNREACHABLE:
                _enlist(node, away[node], is_listed, waiting, behind)
                held[node, CERTAIN] += demand.sizes[row, 0]
                held[node, _CERTAIN_SQUARE] += demand.sizes[row, 1]
                farthest = max(farthest, away[node])
        for length in range(farthest, 0, -1):
            while waiting[length]:
                node = waiting[length] - 1
                waiting[length], is_listed[node] = behind[node], 0
                count = _next_hops(network, away, node, leaf, hops)
                _pass_on(network, merged[node], node, hops, count, held, loads)
                for index in range(count if length > 1 else 0):
                    _enlist(network.head[hops[index]], length - 1, is_listed, waiting, behind)
        for column in range(5):
            held[leaf, column] = 0.0


@kernel
def _enlist(node: int, length: int, is_listed: Indices, waiting: Indices, behind: Indices) -> None:
    if not is_listed[node]:
        is_listed[node], behind[node], waiting[length] = 1, waiting[length], node + 1


@kernel
def _next_hops(network: Network, away: Distances, node: int, leaf: int, hops: Indices) -> int:
    start, stop = network.first[node], network.first[node + 1]
    count = 0
    if away[node] == 1:
        width = stop - start
        while width > 1:
            half = width // 2
            start += half * (network.head[start + half - 1] < leaf)
            width -= half
        while start + count < stop and network.head[start + count] == leaf:
            hops[count] = start + count
            count += 1
        return count
    for edge in range(start, stop):
        hops[count] = edge
        count += away[network.head[edge]] < away[node]
    return count


@kernel
def _pass_on(
    network: Network,
    merged: int,
    node: int,
    hops: Indices,
    count: int,
    held: Floats,
    loads: LinkLoads,
) -> None:
    certain, certain_square = held[node, CERTAIN], held[node, _CERTAIN_SQUARE]
    mean, square, squared_mean = held[node, MEAN], held[node, SQUARE], held[node, SQUARED_MEAN]
    for column in range(5):
        held[node, column] = 0.0
    if count > 1 or network.links[hops[0]] > merged:
        mean, square = mean + certain, square + certain_square
        squared_mean, certain, certain_square = squared_mean + certain_square, 0.0, 0.0
    total_gbps = 0.0
    for index in range(count):
        total_gbps += float(network.gbps[hops[index]]) * network.links[hops[index]]
    for index in range(count):
        edge = hops[index]
        if not loads.row_of[edge]:
            loads.edges[loads.used[0]] = edge
            for column in range(4):
                loads.moments[loads.used[0], column] = 0.0
            loads.used[0] += 1
            loads.row_of[edge] = loads.used[0]
        row, below, links = loads.row_of[edge] - 1, network.head[edge], network.links[edge]
        share = network.gbps[edge] / total_gbps
        loads.moments[row, CERTAIN] += certain * share
        loads.moments[row, MEAN] += mean * share
        loads.moments[row, SQUARE] += square * share
        loads.moments[row, SQUARED_MEAN] += squared_mean * share * share * merged
        held[below, CERTAIN] += certain
        held[below, _CERTAIN_SQUARE] += certain_square
        held[below, MEAN] += mean * share * links
        held[below, SQUARE] += square * share * links
        held[below, SQUARED_MEAN] += squared_mean * share * share * merged * links
