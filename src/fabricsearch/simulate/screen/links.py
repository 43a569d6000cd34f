"""Spread demands between leaves over the links of a network.

A flow of size w crosses a link with some chance p. A link's row has four sums: of w over the flows
that have had no choice so far, and of w p, w^2 p and w^2 p^2 over the rest. All four are linear in
the demand, so an outage takes some demands away and adds others. (Where a flow's paths meet again
its p^2 is the sum of theirs, which is too low; `collisions` mends the case that matters.)
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import (
    UNREACHABLE,
    Distances,
    Groups,
    Indices,
    Network,
    group_by,
)
from fabricsearch.simulate.screen.access import Demand
from fabricsearch.simulate.screen.rows import Rows, row_for
from fabricsearch.simulate.workload.costs import Floats

CERTAIN, MEAN, SQUARE, SQUARED_MEAN, _CERTAIN_SQUARE = range(5)
MOMENTS = 4
_NODE_WORK, _HOP_WORK = 20, 8


class _Front(NamedTuple):
    """The traffic on its way to one leaf, and scratch space."""

    held: Floats
    """By node: the four sums, then that of w^2 over the flows that have had no choice."""
    stages: Indices
    """By node: a mask of the stages whose traffic it holds."""
    waiting: Indices
    """By distance: 1 + a node there that holds traffic, or 0."""
    behind: Indices
    """By node: 2 + the next such node, 1 if it is the last, and 0 if it holds none."""
    hops: Indices


@kernel
def spread(
    network: Network, merged: Indices, distance: Distances, demand: Demand, loads: Rows
) -> None:
    """Add a demand to each edge's row, which is for one of its links.

    Node u stands for `merged[u]` switches that carry equal loads.
    """
    nodes = distance.shape[1]
    lists = np.zeros(nodes, np.int32), np.zeros(nodes + 1, np.int32), np.zeros(nodes, np.int32)
    front = _Front(np.zeros((nodes, 5)), *lists, np.empty(len(network.head), np.int32))
    _spread(
        network, merged, distance, demand, group_by(demand.target, network.leaves), front, loads
    )


@inner_kernel
def _spread(
    network: Network,
    merged: Indices,
    distance: Distances,
    demand: Demand,
    by_target: Groups,
    front: _Front,
    loads: Rows,
) -> None:
    """All traffic to one leaf moves together, from the farthest nodes first."""
    held, stages, waiting, behind, hops = front
    for leaf in range(network.leaves):
        away, farthest = distance[leaf], 0
        for row in by_target.members[by_target.first[leaf] : by_target.first[leaf + 1]]:
            node = demand.source[row]
            if away[node] != UNREACHABLE:
                if not behind[node]:
                    behind[node], waiting[away[node]] = waiting[away[node]] + 1, node + 1
                held[node, CERTAIN] += demand.sizes[row, 0]
                held[node, _CERTAIN_SQUARE] += demand.sizes[row, 1]
                stages[node] |= demand.stages[row]
                farthest = max(farthest, away[node])
        for length in range(farthest, 0, -1):
            while waiting[length]:
                node = waiting[length] - 1
                waiting[length], behind[node] = behind[node] - 1, 0
                count = _next_hops(network, away, node, leaf, hops)
                scanned = network.first[node + 1] - network.first[node] if length > 1 else 0
                loads.used[1] += _NODE_WORK + _HOP_WORK * count + scanned
                _pass_on(network, merged[node], node, count, front, loads)
                for index in range(count if length > 1 else 0):
                    below = network.head[hops[index]]
                    if not behind[below]:
                        behind[below], waiting[length - 1] = waiting[length - 1] + 1, below + 1
        for column in range(5 if farthest else 0):
            held[leaf, column], stages[leaf] = 0.0, 0


@inner_kernel
def edge_between(network: Network, tail: int, head: int, gbps: int) -> int:
    """An edge that is known to exist."""
    edge = _first_edge(network, tail, head)
    while network.gbps[edge] != gbps:
        edge += 1
    return edge


@inner_kernel
def _first_edge(network: Network, tail: int, head: int) -> int:
    """The slowest of the edges between two neighbours."""
    edge, width = network.first[tail], network.first[tail + 1] - network.first[tail]
    while width > 1:
        half = width >> 1
        edge += half * (network.head[edge + half - 1] < head)
        width -= half
    return int(edge)


@inner_kernel
def _next_hops(network: Network, away: Distances, node: int, leaf: int, hops: Indices) -> int:
    stop, count = network.first[node + 1], 0
    if away[node] == 1:
        start = _first_edge(network, node, leaf)
        while start + count < stop and network.head[start + count] == leaf:
            hops[count] = start + count
            count += 1
        return count
    for edge in range(network.first[node], stop):
        hops[count] = edge
        count += away[network.head[edge]] < away[node]
    return count


@inner_kernel
def _pass_on(
    network: Network, merged: int, node: int, count: int, front: _Front, loads: Rows
) -> None:
    held, hops = front.held, front.hops
    stages, front.stages[node] = front.stages[node], 0
    certain, certain_square = held[node, CERTAIN], held[node, _CERTAIN_SQUARE]
    mean, square, squared_mean = held[node, MEAN], held[node, SQUARE], held[node, SQUARED_MEAN]
    for column in range(5):
        held[node, column] = 0.0
    if count > 1 or network.links[hops[0]] > merged:
        mean, square = mean + certain, square + certain_square
        squared_mean += certain_square
    else:
        loads.sums[row_for(loads, hops[0]), CERTAIN] += certain / merged
        held[network.head[hops[0]], CERTAIN] += certain
        held[network.head[hops[0]], _CERTAIN_SQUARE] += certain_square
    total_gbps = 0
    for index in range(count):
        total_gbps += network.gbps[hops[index]] * network.links[hops[index]]
    share_per_gbps = 1 / total_gbps
    for index in range(count):
        edge = hops[index]
        share, links = network.gbps[edge] * share_per_gbps, float(network.links[edge])
        crossing = mean * share, square * share, squared_mean * merged * share * share
        row, below = row_for(loads, edge), network.head[edge]
        loads.stages[row] |= stages
        front.stages[below] |= stages
        for column in range(3):
            loads.sums[row, MEAN + column] += crossing[column]
            held[below, MEAN + column] += crossing[column] * links
