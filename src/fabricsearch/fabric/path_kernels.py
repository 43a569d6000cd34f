"""Shortest paths from one node, with every switch up and with each one down in turn.

A failed switch lengthens the path only to the nodes that it dominates: those whose every shortest
path crosses it. So one search finds the dominator tree, and each failure repairs one subtree.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel

_Array = NDArray[np.int32]
_UNREACHED = 2**30


class Network(NamedTuple):
    """Node v's neighbours are `neighbours[start[v]:start[v + 1]]`.

    It stands for `gpus[v]` GPUs, so a node that stands for none is a switch.
    """

    start: _Array
    neighbours: _Array
    gpus: _Array


class _Search(NamedTuple):
    hops: _Array
    order: _Array
    dominator: _Array


@kernel
def hop_sums(network: Network, source: int, failures: bool) -> tuple[int, int, int]:
    """Total hops to all GPUs, what all failures together add to it, and the edges looked at.

    Either sum is -1 if some GPU is out of reach. The second is also -1 unless `failures`.
    """
    search = _search(network, source)
    work = len(network.neighbours)
    if len(search.order) < len(network.gpus):
        return -1, -1, work
    total = 0
    for node in search.order:
        total += search.hops[node] * np.int64(network.gpus[node])
    if not failures:
        return total, -1, work
    place, size, by_place = _preorder(search)
    added = 0
    repaired = search.hops.copy()
    for switch in search.order:
        if network.gpus[switch] == 0 and size[switch] > 1:
            subtree = by_place[place[switch] : place[switch] + size[switch]]
            work += _repair(network, subtree, repaired)
            for node in subtree:
                if network.gpus[node] > 0 and repaired[node] == _UNREACHED:
                    return total, -1, work
                added += (repaired[node] - search.hops[node]) * np.int64(network.gpus[node])
                repaired[node] = search.hops[node]
    return total, added, work


@kernel
def _search(network: Network, source: int) -> _Search:
    """Breadth first. A node's dominator is its parents' nearest common one."""
    hops = np.full(len(network.gpus), _UNREACHED, np.int32)
    order, dominator = np.empty_like(hops), np.empty_like(hops)
    hops[source], order[0], dominator[source] = 0, source, source
    done, found = 0, 1
    while done < found:
        node = order[done]
        done += 1
        for edge in range(network.start[node], network.start[node + 1]):
            other = network.neighbours[edge]
            if hops[other] == _UNREACHED:
                hops[other], dominator[other], order[found] = hops[node] + 1, node, other
                found += 1
            elif hops[other] > hops[node] and dominator[other] != source:
                one, two = dominator[other], node
                while one != two:
                    if hops[one] > hops[two]:
                        one = dominator[one]
                    else:
                        two = dominator[two]
                dominator[other] = one
    return _Search(hops, order[:found], dominator)


@kernel
def _preorder(search: _Search) -> tuple[_Array, _Array, _Array]:
    """Each node's place in a walk of the dominator tree, its subtree's size, and the walk."""
    order, dominator = search.order, search.dominator
    size = np.full(len(order), 1, np.int32)
    for index in range(len(order) - 1, 0, -1):
        size[dominator[order[index]]] += size[order[index]]
    place, next_place, by_place = np.empty_like(size), np.empty_like(size), np.empty_like(size)
    next_place[order[0]] = 0
    for node in order:
        place[node] = next_place[dominator[node]]
        next_place[dominator[node]] += size[node]
        next_place[node] = place[node] + 1
        by_place[place[node]] = node
    return place, size, by_place


@kernel
def _repair(network: Network, subtree: _Array, hops: _Array) -> int:
    """Take out the subtree's root, and relax the rest, back and forth, until nothing changes."""
    for node in subtree:
        hops[node] = _UNREACHED
    work, sweep, changed = 0, 0, True
    while changed:
        changed = False
        sweep += 1
        for index in range(1, len(subtree)):
            node = subtree[index if sweep % 2 else len(subtree) - index]
            nearest = _UNREACHED
            for edge in range(network.start[node], network.start[node + 1]):
                nearest = min(nearest, hops[network.neighbours[edge]])
            work += network.start[node + 1] - network.start[node]
            if nearest + 1 < hops[node]:
                hops[node], changed = nearest + 1, True
    return work
