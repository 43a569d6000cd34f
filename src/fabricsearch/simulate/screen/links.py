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
    NONE,
    UNREACHABLE,
    Distances,
    Indices,
    Network,
    group_by,
)
from fabricsearch.simulate.screen.demand import Demand, unpacked
from fabricsearch.simulate.screen.held import uncounted
from fabricsearch.simulate.screen.rows import Rows, at, row_for
from fabricsearch.simulate.workload.costs import Floats

CERTAIN, MEAN, SQUARE, SQUARED_MEAN, _CERTAIN_SQUARE = range(5)
MOMENTS = 4
_NODE_WORK, _HOP_WORK = 15, 5


class Front(NamedTuple):
    """The traffic on its way to one leaf, and scratch space. It is empty between two spreads."""

    held: Floats
    """By node: the four sums, then that of w^2 over the flows that have had no choice."""
    stages: Indices
    """By node: a mask of the stages whose traffic it holds, which is 0 only if it holds none."""
    waiting: Indices
    """By distance: a node there that holds traffic, or NONE."""
    behind: Indices
    """By node: the next such node, or NONE."""
    hops: Indices
    last_row: Indices
    """By leaf: the last row of the demand that goes to it, or NONE."""
    opposite: Indices
    """By edge: the one that runs the other way."""


class _Traffic(NamedTuple):
    """What one node held."""

    certain: float
    mean: float
    square: float
    squared_mean: float
    certain_square: float
    stages: int


class _Step(NamedTuple):
    """A node, the switches that it stands for, its count of `hops`, and their ends' distance."""

    node: int
    merged: int
    hops: int
    length: int


def empty_front(network: Network) -> Front:
    """Room to spread demands over a network."""
    nodes = len(network.first) - 1
    return Front(
        held=np.zeros((nodes, 5)),
        stages=np.zeros(nodes, np.int32),
        waiting=np.full(nodes + 1, NONE, np.int32),
        behind=np.empty(nodes, np.int32),
        hops=np.empty(len(network.head), np.int32),
        last_row=np.full(network.leaves, NONE, np.int32),
        opposite=group_by(network.head, nodes).members,
    )


@kernel
def spread(
    network: Network,
    merged: Indices,
    distance: Distances,
    demand: Demand,
    sign: float,
    hashed: bool,
    front: Front,
    loads: Rows,
    avoided: int,
) -> None:
    """Add `sign` times a demand to each edge's row, which is for one of its links.

    Node u stands for `merged[u]` switches that carry equal loads. Only `hashed` needs squares.
    If a node is `avoided`, add only what changes when the traffic goes round it. Then it must be
    on a path of every demand, but at neither end, and no node's only way.
    """
    network, demand, front, loads = uncounted((network, demand, front, loads))
    earlier = np.empty(len(demand.rows), np.int32)
    for row in range(len(earlier)):
        leaf = unpacked(demand, row)[2]
        earlier[row], front.last_row[leaf] = front.last_row[leaf], row
    if hashed:  # As a constant, it gives each case its own loops.
        _spread(network, merged, distance, demand, sign, earlier, True, front, loads, avoided)
    else:
        _spread(network, merged, distance, demand, sign, earlier, False, front, loads, avoided)


@inner_kernel
def _spread(
    network: Network,
    merged: Indices,
    distance: Distances,
    demand: Demand,
    sign: float,
    earlier: Indices,
    hashed: bool,
    front: Front,
    loads: Rows,
    avoided: int,
) -> None:
    """All traffic to one leaf moves together, from the farthest nodes first."""
    for row in range(len(earlier)):
        leaf = unpacked(demand, row)[2]
        if front.last_row[leaf] == NONE:
            continue
        away = distance[leaf]
        farthest = _enter(demand, sign, earlier, away, leaf, front)
        fork = farthest + 1 if avoided == NONE else away[avoided] + 1
        for length in range(farthest, 1, -1):
            while front.waiting[length] != NONE:
                node = at(front.waiting[length])
                front.waiting[length] = front.behind[node]
                count = _next_hops(network, away, node, front.hops)
                scanned = network.first[node + 1] - network.first[node]
                loads.used[1] += _NODE_WORK + _HOP_WORK * count + scanned
                step = _Step(node, merged[node] + 0, count, length - 1)
                if length == fork:
                    _go_round(network, step, avoided, hashed, front, loads)
                elif length > fork:
                    _pass_on(network, step, _take(front, node), False, hashed, front, loads)
                else:
                    _pass_on(network, step, _take(front, node), True, hashed, front, loads)
        if farthest:
            _arrive(network, merged, leaf, hashed, front, loads)


@inner_kernel
def _enter(
    demand: Demand, sign: float, earlier: Indices, away: Distances, leaf: int, front: Front
) -> int:
    """Put the traffic to a leaf on the leaves that send it. Returns the farthest one's distance."""
    row, farthest, front.last_row[leaf] = front.last_row[leaf], 0, NONE
    while row != NONE:
        kind, node, _ = unpacked(demand, row)
        if away[node] != UNREACHABLE:
            _hold(front, node, away[node], demand.stages[kind])
            front.held[node, CERTAIN] += sign * demand.sizes[kind, 0]
            front.held[node, _CERTAIN_SQUARE] += sign * demand.sizes[kind, 1]
            farthest = max(farthest, away[node])
        row = earlier[at(row)]
    return farthest


@inner_kernel
def _hold(front: Front, node: int, length: int, stages: int) -> None:
    """The target's neighbours wait in no list, as `_arrive` finds them."""
    if length > 1 and not front.stages[node]:
        front.behind[node], front.waiting[at(length)] = front.waiting[at(length)], node
    front.stages[node] |= stages


@inner_kernel
def _arrive(
    network: Network, merged: Indices, leaf: int, hashed: bool, front: Front, loads: Rows
) -> None:
    count, stop = 0, at(network.first[leaf + 1])
    for edge in range(at(network.first[leaf]), stop):
        node = at(network.head[edge])
        if front.stages[node]:
            front.hops[at(count)] = front.opposite[edge]
            if at(edge + at(1)) < stop and network.head[edge + at(1)] == node:
                count += 1
            elif count:
                step = _Step(node, merged[node] + 0, count + 1, 0)
                _pass_on(network, step, _take(front, node), True, hashed, front, loads)
                count = 0
            else:
                step = _Step(node, merged[node] + 0, 1, 0)
                _pass_on(network, step, _take(front, node), True, hashed, front, loads)
    loads.used[1] += _NODE_WORK + _HOP_WORK * (stop - network.first[leaf]) // 2


@inner_kernel
def _next_hops(network: Network, away: Distances, node: int, hops: Indices) -> int:
    count, length = 0, away[node]
    for edge in range(at(network.first[node]), at(network.first[node + 1])):
        hops[at(count)] = edge
        count += away[at(network.head[edge])] < length
    return count


@inner_kernel
def _take(front: Front, node: int) -> _Traffic:
    held = front.held[node]
    traffic = _Traffic(held[0], held[1], held[2], held[3], held[4], front.stages[node] + 0)
    held[0] = held[1] = held[2] = held[3] = held[4] = front.stages[node] = 0
    return traffic


@inner_kernel
def _go_round(
    network: Network, step: _Step, avoided: int, hashed: bool, front: Front, loads: Rows
) -> None:
    """If a node's hops lead to `avoided`, take its traffic off them all and put it on the rest."""
    traffic, hops, count = _take(front, step.node), front.hops, 0
    for index in range(step.hops):
        if network.head[at(hops[index])] != avoided:
            hops[index], hops[count], count = hops[count], hops[index], count + 1
    if count < step.hops:
        certain, mean, square, squared_mean, certain_square, stages = traffic
        opposite = _Traffic(-certain, -mean, -square, -squared_mean, -certain_square, stages)
        _pass_on(network, step, opposite, True, hashed, front, loads)
        fewer = _Step(step.node, step.merged, count, step.length)
        _pass_on(network, fewer, traffic, True, hashed, front, loads)


@inner_kernel
def _pass_on(
    network: Network,
    step: _Step,
    traffic: _Traffic,
    loading: bool,
    hashed: bool,
    front: Front,
    loads: Rows,
) -> None:
    """Split a node's traffic between its hops, and if `loading`, add it to their rows."""
    held, hops, (_, merged, count, length) = front.held, front.hops, step
    certain, mean, square, squared_mean, certain_square, stages = traffic
    if count > 1 or network.links[at(hops[0])] > merged:
        mean, square = mean + certain, square + certain_square
        squared_mean += certain_square
    else:
        if loading:
            loads.sums[row_for(loads, hops[0]), CERTAIN] += certain / merged
        if length:
            held[network.head[hops[0]], CERTAIN] += certain
            held[network.head[hops[0]], _CERTAIN_SQUARE] += certain_square
    total_gbps = 0
    for index in range(count):
        total_gbps += network.gbps[at(hops[index])] * network.links[at(hops[index])]
    share_per_gbps, squared_mean = 1 / total_gbps, squared_mean * merged
    for index in range(count):
        edge = at(hops[index])
        share = network.gbps[edge] * share_per_gbps
        crossing = mean * share, square * share, squared_mean * share * share
        if loading:
            row = row_for(loads, edge)
            loads.stages[row] |= stages
            for column in range(3 if hashed else 1):
                loads.sums[row, MEAN + column] += crossing[column]
        if length:
            below, links = at(network.head[edge]), float(network.links[edge])
            _hold(front, below, length, stages)
            for column in range(3 if hashed else 1):
                held[below, MEAN + column] += crossing[column] * links


@inner_kernel
def edge_between(network: Network, tail: int, head: int, gbps: int) -> int:
    """An edge that is known to exist."""
    edge, width = network.first[tail], network.first[tail + 1] - network.first[tail]
    while width > 1:
        half = width >> 1
        edge += half * (network.head[edge + half - 1] < head)
        width -= half
    while network.gbps[edge] != gbps:
        edge += 1
    return int(edge)
