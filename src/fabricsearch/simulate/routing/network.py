"""The part of a wiring that carries traffic between leaves, and its shortest paths.

A leaf is a switch with a GPU on it. Between two leaves traffic follows shortest paths: each node
splits it between the links that lead one step nearer. Hashed flows go by those links' speeds.

Sprayed traffic also goes by the *capacity ahead*. A *trunk* is all the links between two nodes. A
node's *widest* is the widest to any leaf, or to any node if it has no leaf. Next to the target, the
capacity ahead A is that of the trunk to it. Elsewhere a link to w weighs its speed x A(w) /
widest(w), and A is the sum of those weights. So a narrow trunk counts however far ahead it lies.

A leaf's trunks mirror the target's, and a product would count a narrowing at both ends twice. So a
leaf weighs each trunk by the lesser of its own capacity and A(w). Over two links from the target, A
is first scaled so that the most of any next hop equals the widest of any. The widest trunks stay as
they are when a switch fails.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.numbering import sort_by_group
from fabricsearch.kernels.jit import inner_kernel, kernel

Indices = NDArray[np.int32]
Distances = NDArray[np.int16]
"""Links on a shortest path, indexed by leaf and node."""

NONE = -1
UNREACHABLE = 32_000


class Groups(NamedTuple):
    """Group g has the members from first[g] to first[g + 1] - 1."""

    first: Indices
    members: Indices


class Network(NamedTuple):
    """Nodes are the leaves, then the other switches, then the GPUs if they forward.

    Edges are directed. Those out of node u are first[u] to first[u + 1] - 1, sorted by head and
    speed, and each stands for `links` parallel links of `gbps`.
    """

    leaves: int
    node_of: Indices
    """For each node of the graph, its node here. NONE for a GPU that does not forward."""
    first: Indices
    tail: Indices
    head: Indices
    gbps: Indices
    links: Indices


def switch_network(graph: Graph, forwarding: bool) -> Network:
    """The network of a whole wiring."""
    is_leaf = np.zeros(graph.gpus + graph.switches, np.bool_)
    is_leaf[graph.b[graph.a < graph.gpus]] = True
    switches = np.arange(graph.gpus, len(is_leaf))
    leaves, others = switches[is_leaf[switches]], switches[~is_leaf[switches]]
    members = np.concatenate([leaves, others, np.arange(graph.gpus if forwarding else 0)])
    node_of = np.full(len(is_leaf), NONE, np.int32)
    node_of[members] = np.arange(len(members))
    start = 0 if forwarding else np.searchsorted(graph.a, graph.gpus)
    a, b = node_of[graph.a[start:]], node_of[graph.b[start:]]
    edges = np.append(a, b), np.append(b, a), *(np.tile(x[start:], 2) for x in graph[4:])
    return network_of_edges(len(leaves), len(members), node_of, *edges)


def network_of_edges(leaves: int, nodes: int, node_of: Indices, *edges: Indices) -> Network:
    """A network from the tails, heads, speeds and link counts of its edges.

    Edges with the same ends must come in order of speed.
    """
    tail, head = edges[:2]
    by_head = group_by(head, nodes).members
    first, by_tail = group_by(tail[by_head], nodes)
    order = by_head[by_tail]
    return Network(leaves, node_of, first, *(column[order] for column in edges))


def trunks_gbps(network: Network) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The capacity of each edge's trunk, and of each node's widest."""
    is_new = (np.diff(network.tail, prepend=NONE) | np.diff(network.head, prepend=NONE)) != 0
    trunk = is_new.cumsum() - 1
    gbps = np.bincount(trunk, network.gbps * network.links.astype(np.float64))[trunk]
    to_leaf, to_any = np.zeros((2, len(network.first) - 1))
    np.maximum.at(to_leaf, network.tail, gbps * (network.head < network.leaves))
    np.maximum.at(to_any, network.tail, gbps)
    return gbps.astype(np.float64), np.where(to_leaf > 0, to_leaf, to_any)


_sort_by_group = inner_kernel(sort_by_group)


@kernel
def group_by(group: Indices, groups: int) -> Groups:
    """Sort indices by their `group`, which is below `groups`. Equals keep their order."""
    ends, members = np.zeros(groups + 2, np.int32), np.empty(len(group), np.int32)
    _sort_by_group(group, ends, members)
    return Groups(ends[:-1], members)
