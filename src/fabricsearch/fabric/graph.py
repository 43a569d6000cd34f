"""A wiring as a graph."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros

Integers = NDArray[np.integer[Any]]

_NODE_BITS = 20
_SPEED_BITS = 20
DEEPEST_TIER = 32


class Graph(NamedTuple):
    """Nodes 0 to gpus - 1 are the GPUs in rank order, and the switches follow.

    Row i stands for `links[i]` parallel links of `gbps[i]` between `a[i]` and `b[i]`. Rows have
    a < b, are distinct, and are sorted by (a, b, gbps). No link joins two GPUs, and every switch
    has a link.
    """

    gpus: int
    switches: int
    a: NDArray[np.int32]
    b: NDArray[np.int32]
    gbps: NDArray[np.int32]
    links: NDArray[np.int32]


def graph_of_links(gpus: int, ends: Integers, other_ends: Integers, gbps: Integers) -> Graph:
    """The graph of single links given in any order. Unused switch numbers are closed up."""
    low, high = np.minimum(ends, other_ends), np.maximum(ends, other_ends)
    packed = ((low.astype(np.int64) << _NODE_BITS | high) << _SPEED_BITS) | gbps
    packed, links = count_distinct(packed)
    a = (packed >> (_NODE_BITS + _SPEED_BITS)).astype(np.int32)
    b = (packed >> _SPEED_BITS).astype(np.int32) & (2**_NODE_BITS - 1)
    used = np.zeros(int(b.max()) + 1, np.bool_)
    used[:gpus] = used[a] = used[b] = True
    if not used.all():
        node = np.cumsum(used, dtype=np.int32) - 1
        a, b = node[a], node[b]
    speeds = packed.astype(np.int32) & (2**_SPEED_BITS - 1)
    return Graph(gpus, int(used.sum()) - gpus, a, b, speeds, links.astype(np.int32))


def count_distinct(values: Integers) -> tuple[Integers, Integers]:
    """The distinct values in order, and how often each occurs.

    A fabric's arrays are long runs in order, on which the stable sort beats `np.unique` many times.
    """
    ordered = np.sort(values, kind="stable")
    bound = np.ones(len(values) + 1, np.bool_)
    np.not_equal(ordered[1:], ordered[:-1], out=bound[1:-1])
    bounds = np.flatnonzero(bound)
    return ordered[bounds[:-1]], np.diff(bounds)


def gpu_rows(graph: Graph) -> int:
    """The number of rows that join a GPU. They come first."""
    return int(np.searchsorted(graph.a, np.int32(graph.gpus)))


def node_tiers(graph: Graph) -> NDArray[np.int32]:
    """Each node's hops from the nearest GPU: 0 for a GPU, 1 for a leaf, -1 if none is within 32."""
    tiers = np.full(graph.gpus + graph.switches, -1, np.int32)
    split = gpu_rows(graph)
    tiers[: graph.gpus] = 0
    tiers[graph.b[:split]] = tier = 1
    a, b = graph.a[split:], graph.b[split:]
    while tier < DEEPEST_TIER and (tiers < 0).any():
        newest = tiers == tier
        reached = np.zeros_like(newest)
        reached[b[newest.take(a)]] = reached[a[newest.take(b)]] = True
        reached &= tiers < 0
        if not reached.any():
            break
        tiers[reached] = tier = tier + 1
    return tiers


def components(nodes: int, a: Integers, b: Integers) -> Int32s:
    """For each node, the lowest node of its connected component."""
    return _roots(int(nodes), np.ascontiguousarray(a, np.int32), np.ascontiguousarray(b, np.int32))


@inner
def roots_of(nodes: int, a: Int32s, b: Int32s) -> Int32s:
    """`components`, for loops."""
    root: Int32s = zeros(nodes)
    for node in range(nodes):
        root[node] = node
    for edge in range(len(a)):
        one, other = a[edge], b[edge]
        while root[one] != root[other]:  # Rem's union, which splices the two paths as it climbs.
            if root[one] < root[other]:
                one, other = other, one
            above, root[one] = root[one], root[other]
            one = above
    for node in range(nodes):
        root[node] = root[root[node]]
    return root


_roots = loop(roots_of)


def plain_graph(nodes: int, a: Integers, b: Integers, directed: bool = False) -> Any:
    """The edges as an igraph graph. igraph is imported only now, because that takes a while."""
    from igraph import GraphBase

    # Given an array, igraph would make a list for each edge, and set off the garbage collector.
    return GraphBase(nodes, zip(a.tolist(), b.tolist(), strict=True), directed)
