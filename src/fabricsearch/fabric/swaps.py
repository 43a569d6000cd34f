"""Where a site's cabling pairs ports otherwise than they are scored, and the swaps that mend it."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

import numpy as np

from fabricsearch.fabric.canonical import canonical_wiring
from fabricsearch.fabric.compact import Compact, compact_of, graph_of_compact
from fabricsearch.fabric.graph import gpu_rows, graph_of_links
from fabricsearch.fabric.positions import of_ports, port_rows

Cabling = list[tuple[int, int]]
"""The switch and the speed of each of a GPU's ports, in order."""
_Order = tuple[int, ...]
"""For each of a GPU's ports, the position at which it is scored."""


def misplaced_ports(compact: Compact, cabled: Mapping[int, Cabling]) -> dict[int, list[int]]:
    """For each GPU that needs a swap, and each of its ports, the port whose cable belongs there.

    Any order will do that all GPUs have, so the commonest is kept. The GPUs of some leaves may keep
    another, if that only gives like switches each other's names.
    """
    scored, orders, by_leaves = scored_cablings(compact), {}, defaultdict(list)
    for gpu, own in cabled.items():
        if sorted(own) == sorted(scored[gpu]):
            ports, positions = (np.lexsort(np.transpose(each)) for each in (own, scored[gpu]))
            orders[gpu] = tuple(positions[ports.argsort()].tolist())
            by_leaves[tuple(scored[gpu])].append(gpu)
    usual = _commonest(orders.values())
    local = {own: _commonest(orders[gpu] for gpu in gpus) for own, gpus in by_leaves.items()}
    if set(local.values()) - {usual}:
        kept = [[own[p] for p in local.get(tuple(own), usual)] for own in scored]
        if _key(compact, kept) != _key(compact, [[own[p] for p in usual] for own in scored]):
            local = {}
    moves = {
        gpu: [*map(order.index, local.get(tuple(scored[gpu]), usual))]
        for gpu, order in orders.items()
    }
    return {gpu: own for gpu, own in moves.items() if [cabled[gpu][p] for p in own] != cabled[gpu]}


def scored_cablings(compact: Compact) -> list[Cabling]:
    """By GPU. Both numbers are negative at a position that has no cable."""
    servers, rows = compact.servers, port_rows(compact, True)
    ends = np.dstack([of_ports(servers.leaf, rows), of_ports(servers.gbps, rows)])
    by_gpu = ends.reshape(len(servers.size), -1)[servers.class_of].reshape(compact.gpus, -1, 2)
    return [[(switch, gbps) for switch, gbps in own] for own in by_gpu.tolist()]


def _commonest(orders: Iterable[_Order]) -> _Order:
    counts = Counter(orders)
    return max(counts, key=counts.__getitem__, default=())


def _key(compact: Compact, cablings: list[Cabling]) -> str:
    """Of the wiring in which each GPU's links have a speed for each position and true speed."""
    graph, (leaf, gbps) = graph_of_compact(compact), np.array(cablings).transpose(2, 0, 1)
    (gpu, port), trunks = np.nonzero(leaf >= 0), slice(gpu_rows(graph), None)
    label = np.unique(gbps[gpu, port], return_inverse=True)[1] * leaf.shape[1] + port + 1
    columns = zip((gpu, graph.gpus + leaf[gpu, port], label), graph[2:5], strict=True)
    links = (np.append(own, np.repeat(more[trunks], graph.links[trunks])) for own, more in columns)
    return canonical_wiring(compact_of(graph_of_links(graph.gpus, *links), compact.server_gpus)).key
