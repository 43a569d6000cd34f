"""Can shortest paths deadlock a lossless fabric?

A link waits on another if some packet crosses the two in turn. With one lossless class, as under
RoCE's PFC or InfiniBand's credits, a cycle of such waits can stop all its links for good.
"""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.simulate.routing.network import Distances, Indices, Network

_LeafSets = NDArray[np.uint8]
"""A set of leaves in each row, eight to a byte."""
_LEAVES_AT_ONCE = 64


def can_deadlock(network: Network, distance: Distances) -> bool:
    """Whether the routes between all leaves, with every switch up, have a cycle of waits.

    Edges that wait on no other are taken away, again and again. Only a cycle is left.
    """
    tail, head, targets = network.tail, network.head, _targets(network, distance)
    while True:
        waits = (targets & _union(targets, tail, distance.shape[1])[head]).any(axis=1)
        if waits.all():
            return len(tail) > 0
        tail, head, targets = tail[waits], head[waits], targets[waits]


def _targets(network: Network, distance: Distances) -> _LeafSets:
    """For each edge, the leaves to which it carries traffic from some leaf."""
    blocks = np.split(distance, range(_LEAVES_AT_ONCE, len(distance), _LEAVES_AT_ONCE))
    nearer = np.vstack(
        [np.packbits(away[:, network.tail] > away[:, network.head], axis=0) for away in blocks]
    ).T
    targets = nearer * (network.tail < network.leaves)[:, None]
    while True:
        more = targets | nearer & _union(targets, network.head, distance.shape[1])[network.tail]
        if np.array_equal(more, targets):
            return targets
        targets = more


def _union(sets: _LeafSets, node: Indices, nodes: int) -> _LeafSets:
    """For each node, the union of its edges' sets."""
    order = np.argsort(node, kind="stable")
    present, first = np.unique(node[order], return_index=True)
    united = np.zeros((nodes, sets.shape[1]), np.uint8)
    united[present] = np.bitwise_or.reduceat(sets[order], first)
    return united
