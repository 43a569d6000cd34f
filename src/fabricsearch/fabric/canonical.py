"""The canonical order of a graph's switches, and the key that follows from it.

GPUs keep their labels, so colour refinement tells most switches apart at once, and twins (switches
with the very same neighbours) can go in any order. BLISS orders what is left. Refinement compares
64-bit hashes: a collision could give one wiring two keys, but never two wirings one key, because
the key is a digest of the whole relabelled graph.
"""

import hashlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.graph import Graph, Integers, Wiring, gpu_rows, graph_of_links

_Hashes = Integers  # Unsigned, of 64 bits.
_MAX_ROUNDS = 16


class _Edges(NamedTuple):
    """Rows between switches, which are numbered from 0. A label stands for speed and links."""

    a: Integers
    b: Integers
    label: _Hashes

    def where(self, keep: NDArray[np.bool_]) -> "_Edges":
        return _Edges(self.a[keep], self.b[keep], self.label[keep])


def canonical_wiring(graph: Graph, tiers: Integers) -> Wiring:
    """The graph with its switches in canonical order: by tier, then by the first GPU below them.

    `tiers` is `node_tiers(graph)`.
    """
    split = gpu_rows(graph)
    label = _mix(graph.gbps.astype(np.uint64) << 32 | graph.links.astype(np.uint64)) | 1
    switch = graph.b.astype(np.intp) - graph.gpus
    edges = _Edges(graph.a[split:].astype(np.intp) - graph.gpus, switch[split:], label[split:])
    colour: _Hashes = np.zeros(graph.switches, np.uint64)
    np.add.at(colour, switch[:split], _mix(graph.a[:split].astype(np.uint64)) * label[:split])
    colour, edges = _refine(colour, edges)
    first_gpu = _first_gpus(graph, tiers)
    order = np.lexsort((_break_ties(colour, edges), colour, first_gpu, tiers[graph.gpus :]))
    relabelled = _relabel(graph, order)
    return Wiring(_digest(relabelled), relabelled)


def _mix(values: _Hashes) -> _Hashes:
    """The output function of the SplitMix64 generator."""
    mixed = values + np.uint64(0x9E3779B97F4A7C15)
    mixed = (mixed ^ mixed >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    mixed = (mixed ^ mixed >> 27) * np.uint64(0x94D049BB133111EB)
    return mixed ^ mixed >> 31


def _with_neighbours(own: _Hashes, shown: _Hashes, edges: _Edges) -> _Hashes:
    """A hash of each switch's `own` value and the multiset of what its neighbours show."""
    total, shown = _mix(_mix(own)), _mix(shown)
    np.add.at(total, edges.a, shown[edges.b] * edges.label)
    np.add.at(total, edges.b, shown[edges.a] * edges.label)
    return total


def _refine(colour: _Hashes, edges: _Edges) -> tuple[_Hashes, _Edges]:
    """Refined colours, and the edges that they do not already imply.

    Once a switch with a colour of its own has shown it to its neighbours, its edges say no more.
    """
    colours = 0
    for _ in range(_MAX_ROUNDS):
        _, cell, sizes = np.unique(colour, return_inverse=True, return_counts=True)
        if len(sizes) in (colours, len(colour)):
            break
        colours = len(sizes)
        colour = _with_neighbours(colour, colour, edges)
        shared = sizes[cell] > 1
        if not shared.all():
            edges = edges.where(shared[edges.a] & shared[edges.b])
    else:
        return colour, edges
    return colour, edges.where(np.full(len(edges.a), len(sizes) < len(colour)))


def _break_ties(colour: _Hashes, edges: _Edges) -> Integers:
    """A canonical rank among switches of one colour. Twins share a rank."""
    neighbourhood = _with_neighbours(colour, np.arange(len(colour), dtype=np.uint64), edges)
    _, leader, twin_set, twins = np.unique(
        neighbourhood, return_index=True, return_inverse=True, return_counts=True
    )
    leads = np.zeros(len(colour), np.bool_)
    leads[leader] = True
    edges = edges.where(leads[edges.a] & leads[edges.b])
    merged = _Edges(twin_set[edges.a], twin_set[edges.b], edges.label)
    _, cell = np.unique(_mix(colour[leader]) + twins.astype(np.uint64), return_inverse=True)
    return _bliss_ranks(cell, merged)[twin_set]


def _bliss_ranks(cell: Integers, edges: _Edges) -> Integers:
    """BLISS's canonical ranks. It knows no edge labels, so those become coloured vertices."""
    if len(edges.a) == 0:
        return cell
    from igraph import GraphBase

    low, high = np.minimum(cell[edges.a], cell[edges.b]), np.maximum(cell[edges.a], cell[edges.b])
    kind = _mix((low * len(cell) + high).astype(np.uint64)) + edges.label
    _, first, kind_index, count = np.unique(
        kind, return_index=True, return_inverse=True, return_counts=True
    )
    # Between two cells, the commonest label goes without saying.
    cells = (low * len(cell) + high)[first]
    by_rarity = np.lexsort((-count, cells))
    plain = np.zeros(len(first), np.bool_)
    plain[by_rarity[np.unique(cells[by_rarity], return_index=True)[1]]] = True
    marked = ~plain[kind_index]
    middle = len(cell) + np.arange(marked.sum())
    one = np.concatenate((edges.a[~marked], edges.a[marked], edges.b[marked]))
    other = np.concatenate((edges.b[~marked], middle, middle))
    colours = np.concatenate((cell, len(cell) + kind_index[marked]))
    graph = GraphBase(len(colours), np.column_stack((one, other)).data)
    order = graph.canonical_permutation(sh="fl", color=colours.tolist())
    return np.argsort(order)[: len(cell)]


def _first_gpus(graph: Graph, tiers: Integers) -> Integers:
    """For each switch, the lowest rank among the GPUs nearest to it."""
    first = np.arange(graph.gpus + graph.switches, dtype=np.int32)
    first[graph.gpus :] = graph.gpus
    split = gpu_rows(graph)
    np.minimum.at(first, graph.b[:split], graph.a[:split])
    a, b = graph.a[split:], graph.b[split:]
    for tier in range(2, int(tiers.max()) + 1):
        offered, above = np.where(tiers == tier - 1, first, graph.gpus), first.copy()
        np.minimum.at(above, a, offered.take(b))
        np.minimum.at(above, b, offered.take(a))
        first = np.where(tiers == tier, above, first)
    return first[graph.gpus :]


def _relabel(graph: Graph, order: Integers) -> Graph:
    node = np.arange(graph.gpus + graph.switches, dtype=np.int32)
    node[graph.gpus + order] = node[graph.gpus :].copy()
    columns = (node.take(graph.a), node.take(graph.b), graph.gbps)
    return graph_of_links(graph.gpus, *(np.repeat(column, graph.links) for column in columns))


def _digest(graph: Graph) -> str:
    digest = hashlib.sha256(graph.gpus.to_bytes(4, "little"))
    for column in (graph.a, graph.b, graph.gbps, graph.links):
        digest.update(column.astype("<i4", copy=False).data)
    return digest.hexdigest()[:32]
