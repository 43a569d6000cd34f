"""What the loss of one switch does to shortest paths."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, Distances, Indices, Network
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


class Outages:
    """Fails one node after another. Each outage is good until the next, as they share a table."""

    def __init__(self, paths: Paths) -> None:
        self._paths, self._changed = paths, np.zeros(len(paths.distance), np.int32)
        self._outage = Outage(NONE, paths.distance, paths.distance.copy(), self._changed)

    def of(self, node: int) -> Outage:
        """The distances with this node down."""
        if (mended := self._outage.node) != node:
            stretched = _fail(self._paths, mended, node, self._outage.after, self._changed)
            self._outage = self._outage._replace(node=node, stretched=stretched)
        return self._outage


@kernel
def _fail(paths: Paths, mended: int, node: int, after: Distances, changed: Indices) -> Indices:
    """Only stranded nodes are measured again. `changed` marks the rows that have some."""
    before, stretched = paths.distance, np.zeros(len(after), np.int32)
    walk = _new_walk(after.shape[1])
    for leaf in range(len(after)):
        after[leaf, mended] = before[leaf, mended]
        for other in range(after.shape[1] * changed[leaf]):
            after[leaf, other] = before[leaf, other]
        changed[leaf] = leaf == node
        if leaf == node:
            for other in range(after.shape[1]):
                after[leaf, other] = UNREACHABLE
        elif before[leaf, node] != UNREACHABLE:
            count = _strand(paths, leaf, node, walk)[0]
            _measure_again(paths.network, after, leaf, walk.stranded, count)
            for index in range(1, count):
                changed[leaf] = 1
                stretched[leaf] |= walk.stranded[index] < len(after)
    return stretched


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


@inner_kernel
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
                paths.onward_gbps[leaf, above] = _onward_gbps(network, distance, leaf, above)
            onward_gbps = paths.onward_gbps[leaf, above]
            if lost_gbps[above] == onward_gbps:
                stranded[count] = above
                count += 1
            if lost_gbps[above] < onward_gbps or above < network.leaves:
                most = max(most, onward_gbps / (onward_gbps - lost_gbps[above]))
            lost_gbps[above] = 0
        growth *= most
    return count, growth


@inner_kernel
def _onward_gbps(network: Network, distance: Distances, leaf: int, node: int) -> float:
    total_gbps = 0
    for edge in range(network.first[node], network.first[node + 1]):
        nearer = distance[leaf, network.head[edge]] < distance[leaf, node]
        total_gbps += nearer * network.gbps[edge] * network.links[edge]
    return float(total_gbps)


@inner_kernel
def _measure_again(
    network: Network, distance: Distances, leaf: int, stranded: Indices, count: int
) -> None:
    """Relax the distances of the stranded nodes, but for the failed one, until none shortens."""
    for index in range(count):
        distance[leaf, stranded[index]] = UNREACHABLE
    shortened = True
    while shortened:
        shortened = False
        for node in stranded[1:count]:
            for edge in range(network.first[node], network.first[node + 1]):
                if distance[leaf, network.head[edge]] + 1 < distance[leaf, node]:
                    distance[leaf, node], shortened = distance[leaf, network.head[edge]] + 1, True
