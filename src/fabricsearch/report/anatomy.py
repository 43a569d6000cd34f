"""Find the tiers, planes and pods of any wiring, from its graph alone."""

from collections import Counter
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.graph import Graph, Integers, components, node_tiers

_NOUNS = (("GPU", "GPUs"), ("leaf", "leaves"), ("spine", "spines"), ("core", "cores"))


class Arcs(NamedTuple):
    """Every row of a graph in both directions, sorted by source and then target."""

    source: Integers
    target: Integers
    gbps: Integers
    links: Integers

    def where(self, keep: NDArray[np.bool_] | slice) -> "Arcs":
        return Arcs(*(column[keep] for column in self))

    def leaving(self, node: int) -> "Arcs":
        return self.where(slice(*np.searchsorted(self.source, [node, node + 1]).tolist()))


class Tier(NamedTuple):
    """Nodes that play the same part. Its level is its distance from the GPUs."""

    level: int
    nodes: Integers
    noun: str
    plural: str


@dataclass(frozen=True)
class Anatomy:
    """Tier 0 is the GPUs. Arrays are indexed by node."""

    gpus: int
    gpus_per_server: int
    arcs: Arcs
    tiers: list[Tier]
    tier: Integers
    plane: Integers
    """Switches that links between switches join. -1 for GPUs."""
    pod: Integers
    """The same without the top level, which has -1 too."""


def dissect(graph: Graph, gpus_per_server: int) -> Anatomy:
    """The anatomy of a graph."""
    arcs = _arcs(graph)
    level = node_tiers(graph)
    tier = np.zeros_like(level)
    for height in range(1, int(level.max()) + 1):
        nodes = np.flatnonzero(level == height)
        kinds = _leaf_kinds(nodes, arcs, graph.gpus) if height == 1 else _feeders(nodes, arcs, tier)
        tier[nodes] = tier.max() + 1 + np.unique(kinds, return_inverse=True)[1]
    return Anatomy(
        gpus=graph.gpus,
        gpus_per_server=gpus_per_server,
        arcs=arcs,
        tiers=_named_tiers(tier, level),
        tier=tier,
        plane=groups(arcs, level > 0),
        pod=groups(arcs, (level > 0) & (level < level.max())),
    )


def _arcs(graph: Graph) -> Arcs:
    pairs = ((graph.a, graph.b), (graph.b, graph.a), (graph.gbps,) * 2, (graph.links,) * 2)
    arcs = Arcs(*(np.concatenate(pair).astype(np.int64) for pair in pairs))
    order = np.lexsort((arcs.target, arcs.source))
    return Arcs(*(column[order] for column in arcs))


def _leaf_kinds(leaves: Integers, arcs: Arcs, gpus: int) -> list[int]:
    """Tell leaves apart by how they take their GPUs: the gap between them, speed and number.

    A kind that serves under half of the GPUs, such as a partly filled last group, joins the
    most alike of the kinds that serve more.
    """
    patterns = []
    for leaf in leaves.tolist():
        own = arcs.leaving(leaf)
        served = own.target[own.target < gpus]
        gap = int(served[1] - served[0]) if len(served) > 1 else 0
        patterns.append((gap, int(own.gbps[0]), len(served)))
    ports = {pattern: number * pattern[2] for pattern, number in Counter(patterns).items()}
    threshold = min(gpus // 2 + 1, max(ports.values()))
    kinds = sorted(pattern for pattern in ports if ports[pattern] >= threshold)
    nearest = {
        pattern: kinds.index(max(kinds, key=lambda kind: list(np.equal(kind, pattern))))
        for pattern in ports
    }
    return [nearest[pattern] for pattern in patterns]


def _feeders(nodes: Integers, arcs: Arcs, tier: Integers) -> list[int]:
    """For each upper switch, the first of the tiers below it that it is linked to."""
    below = (tier[arcs.leaving(node).target] for node in nodes.tolist())
    return [int(tiers[tiers > 0].min(initial=len(tier))) for tiers in below]


def _named_tiers(tier: Integers, level: Integers) -> list[Tier]:
    members = [np.flatnonzero(tier == index) for index in range(int(tier.max()) + 1)]
    levels = [int(level[nodes[0]]) for nodes in members]
    tiers = []
    for index, (height, nodes) in enumerate(zip(levels, members, strict=True)):
        higher = (f"level-{height} switch", f"level-{height} switches")
        noun, plural = _NOUNS[height] if height < len(_NOUNS) else higher
        letter = f"{chr(ord('A') + index - levels.index(height))} " * (levels.count(height) > 1)
        tiers.append(Tier(height, nodes, letter + noun, letter + plural))
    return tiers


def groups(arcs: Arcs, included: NDArray[np.bool_]) -> Integers:
    """Number the connected sets of the included nodes from 0, and the other nodes -1."""
    inside = arcs.where(included[arcs.source] & included[arcs.target] & (arcs.source < arcs.target))
    root = components(len(included), inside.source, inside.target)
    numbers = np.full(len(included), -1, dtype=np.int64)
    numbers[included] = np.unique(root[included], return_inverse=True)[1]
    return numbers
