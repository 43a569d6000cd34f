"""Distances in a network, by a plain search that shares nothing with either simulator."""

import numpy as np

from fabricsearch.simulate.routing.network import NONE, UNREACHABLE


def distances(network, failed=NONE):
    """From each leaf to every node. A failed leaf is UNREACHABLE even from itself."""
    nodes = len(network.first) - 1
    joined = np.zeros((nodes, nodes), np.float32)
    joined[network.tail, network.head] = 1
    distance = np.full((network.leaves, nodes), UNREACHABLE, np.int16)
    frontier, is_live = np.eye(network.leaves, nodes, dtype=bool), np.arange(nodes) != failed
    for length in range(nodes):
        frontier &= is_live & (distance == UNREACHABLE)
        if not frontier.any():
            break
        distance[frontier] = length
        frontier = frontier @ joined > 0
    return distance
