"""What the loss of one switch does to shortest paths."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import UNREACHABLE, Distances, Indices, Network
from fabricsearch.simulate.workload.costs import Floats


class Outage(NamedTuple):
    """The distances before and after `node` fails."""

    node: int
    before: Distances
    after: Distances
    stretched: Indices
    """1 for each leaf that is now farther from another live leaf."""


class Paths(NamedTuple):
    """A healthy network and its shortest paths."""

    network: Network
    distance: Distances
    onward_gbps: Floats
    """By leaf and node, the capacity that leads nearer to the leaf. 0 until it is first needed."""


class _Walk(NamedTuple):
    """Scratch space. `lost_gbps` is all 0 between walks."""

    stranded: Indices
    touched: Indices
    lost_gbps: Floats


def shortest_paths(network: Network, distance: Distances) -> Paths:
    """Get ready to fail the nodes of a network."""
    return Paths(network, distance, np.zeros(distance.shape))


@kernel
def outage_of(paths: Paths, node: int) -> Outage:
    """Fail a node. Only the distances of nodes that it strands are worked out again."""
    after, stretched = paths.distance.copy(), np.zeros(len(paths.distance), np.int32)
    walk = _new_walk(after.shape[1])
    for leaf in range(len(after)):
        if leaf == node:
            after[leaf].fill(UNREACHABLE)
        elif after[leaf, node] != UNREACHABLE:
            count = _strand(paths, leaf, node, walk)[0]
            _measure_again(paths.network, after[leaf], walk.stranded[:count])
            for index in range(1, count):
                stretched[leaf] |= walk.stranded[index] < len(after)
    return Outage(node, paths.distance, after, stretched)


@kernel
def load_growth(paths: Paths, nodes: Indices, leaves: Indices) -> Floats:
    """For each node, a factor by which its loss can at most multiply any link's load.

    It is infinite if the loss lengthens a path between leaves. Otherwise the same traffic enters
    the network, and uses only paths that it used before. `leaves` must have one of each set of
    leaves that have the same links.
    """
    growth, walk = np.empty(len(nodes)), _new_walk(paths.distance.shape[1])
    for index in range(len(nodes)):
        growth[index] = 1.0
        for leaf in leaves:
            if paths.distance[leaf, nodes[index]] != UNREACHABLE and growth[index] < np.inf:
                growth[index] = max(growth[index], _strand(paths, leaf, nodes[index], walk)[1])
    return growth


@kernel
def _new_walk(nodes: int) -> _Walk:
    return _Walk(np.empty(nodes, np.int32), np.empty(nodes, np.int32), np.zeros(nodes))


@kernel
def _strand(paths: Paths, leaf: int, node: int, walk: _Walk) -> tuple[int, float]:
    """List `node`, then the nodes whose every shortest path to `leaf` crosses it, nearest first.

    Returns their count, and the most by which the chance of a remaining path can grow. A node
    that loses `lost` of its `onward` capacity sends onward / (onward - lost) times as much down
    the rest, and a path meets one node at each distance.
    """
    network, distance, (stranded, touched, lost_gbps) = paths.network, paths.distance, walk
    stranded[0], done, count, growth = node, 0, 1, 1.0
    while done < count:
        upstream, most = 0, 1.0
        for lost in stranded[done:count]:
            for edge in range(network.first[lost], network.first[lost + 1]):
                above = network.head[edge]
                if distance[leaf, above] == distance[leaf, lost] + 1:
                    if lost_gbps[above] == 0:
                        touched[upstream] = above
                        upstream += 1
                    lost_gbps[above] += float(network.gbps[edge]) * network.links[edge]
        done = count
        for above in touched[:upstream]:
            if paths.onward_gbps[leaf, above] == 0:
                paths.onward_gbps[leaf, above] = _onward_gbps(network, distance[leaf], above)
            onward_gbps = paths.onward_gbps[leaf, above]
            if lost_gbps[above] == onward_gbps:
                stranded[count] = above
                count += 1
            if lost_gbps[above] < onward_gbps or above < network.leaves:
                most = max(most, onward_gbps / (onward_gbps - lost_gbps[above]))
            lost_gbps[above] = 0
        growth *= most
    return count, growth


@kernel
def _onward_gbps(network: Network, distance: NDArray[np.int16], node: int) -> float:
    total_gbps = 0.0
    for edge in range(network.first[node], network.first[node + 1]):
        if distance[network.head[edge]] < distance[node]:
            total_gbps += float(network.gbps[edge]) * network.links[edge]
    return total_gbps


@kernel
def _measure_again(network: Network, distance: NDArray[np.int16], stranded: Indices) -> None:
    """Relax the distances of the stranded nodes, but for the failed one, until none shortens."""
    for node in stranded:
        distance[node] = UNREACHABLE
    shortened = True
    while shortened:
        shortened = False
        for node in stranded[1:]:
            for edge in range(network.first[node], network.first[node + 1]):
                if distance[network.head[edge]] + 1 < distance[node]:
                    distance[node], shortened = distance[network.head[edge]] + 1, True
