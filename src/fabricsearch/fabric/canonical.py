"""The canonical order of a graph's switches, and the key that follows from it."""

import hashlib

import numpy as np

from fabricsearch.fabric.graph import Graph, Integers, Wiring, gpu_rows
from fabricsearch.fabric.labelling import Edges, canonical_ranks, mix


def canonical_wiring(graph: Graph, tiers: Integers) -> Wiring:
    """The graph with its switches in canonical order: by tier, then by the first GPU below them.

    `tiers` is `node_tiers(graph)`. GPUs keep their labels, so a switch's GPUs are its colour, and
    only the links between switches need labelling. The key is a digest of the whole relabelled
    graph, so two different wirings never share one, whatever the labelling does.
    """
    split = gpu_rows(graph)
    label = mix(graph.gbps.astype(np.int64) << 32 | graph.links) | 1
    switch = graph.b - np.intp(graph.gpus)
    edges = Edges(graph.a[split:] - np.intp(graph.gpus), switch[split:], label[split:])
    colour = np.zeros(graph.switches, np.uint64)
    np.add.at(colour, switch[:split], mix(graph.a[:split]) * label[:split])
    ranks = canonical_ranks(colour, edges)
    order = np.lexsort((ranks, _first_gpus(graph, tiers), tiers[graph.gpus :]))
    relabelled = _relabel(graph, order)
    return Wiring(_digest(relabelled), relabelled)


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
    one, other = node.take(graph.a), node.take(graph.b)
    a, b = np.minimum(one, other), np.maximum(one, other)
    rows = np.argsort(a * np.int64(len(node)) + b, kind="stable")
    columns = (column.take(rows) for column in (a, b, graph.gbps, graph.links))
    return Graph(graph.gpus, graph.switches, *columns)


def _digest(graph: Graph) -> str:
    digest = hashlib.sha256(graph.gpus.to_bytes(4, "little"))
    for column in (graph.a, graph.b, graph.gbps, graph.links):
        digest.update(column.astype("<i4", copy=False).data)
    return digest.hexdigest()[:32]
