"""Mean path lengths between GPUs, as the ATOP paper defines them. Any node may forward.

The figures are exact. They are quick because GPUs that an automorphism exchanges need one search
between them, and because two of any set of interchangeable GPUs or servers can stand for all.
"""

from collections import Counter, defaultdict
from functools import cache
from itertools import combinations
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Graph, Integers, components, gpu_rows, plain_graph
from fabricsearch.fabric.path_kernels import Network, hop_sums

_WORTH_SEEKING_SYMMETRY = 500_000_000
"""Edges to look at, beyond which BLISS is likely to save more time than it takes."""

_Edges = list[tuple[int, int]]
_Server = tuple[tuple[tuple[int, ...], int], ...]
"""Each distinct set of switches in a server, and the number of its GPUs that have it."""


class PathLengths(NamedTuple):
    """Mean links on a shortest path between two GPUs, or None where some pair has no path.

    The `fail` forms are the mean over every single-switch failure. The `star` forms add a link
    between any two GPUs of a server.
    """

    apl: float | None
    apl_fail: float | None
    apl_star: float | None
    apl_star_fail: float | None


def path_lengths(graph: Graph, gpus_per_server: int) -> PathLengths:
    """All four figures."""
    model = _Model(graph, gpus_per_server)
    return PathLengths(*model.means(star=False), *model.means(star=True))


class _Model:
    """The switches, numbered from 0, and then at most two of each kind of GPU and server."""

    def __init__(self, graph: Graph, gpus_per_server: int) -> None:
        split = gpu_rows(graph)
        self._graph = graph
        self._switch_edges = np.column_stack((graph.a[split:], graph.b[split:])) - graph.gpus
        self._servers = _kinds_of_server(graph, gpus_per_server)
        self._gpus = [0] * graph.switches
        self._gpu_edges: _Edges = []
        self._star_edges: _Edges = []
        self._sources: list[tuple[int, int]] = []
        """A node for each kind of GPU in each kind of server, and the GPUs of that kind."""
        for server, servers in self._servers.items():
            firsts = [self._add_server(server, copies) for copies in _one_and_the_rest(servers)]
            self._sources += [
                (node, gpus * servers) for node, (_, gpus) in zip(firsts[0], server, strict=True)
            ]
        self._distinct_sources = cache(self._merge_symmetric_sources)

    def means(self, star: bool) -> tuple[float | None, float | None]:
        """The healthy mean, and the mean over failures."""
        network = self._network(self._gpu_edges + self._star_edges if star else self._gpu_edges)
        sources = self._sources
        total, added, work = hop_sums(network, sources[0][0], True)
        if total >= 0 and work * len(sources) > _WORTH_SEEKING_SYMMETRY:
            sources = self._distinct_sources()
        all_hops, all_added = 0, 0
        for source, gpus in sources:
            total, added, _ = hop_sums(network, source, added >= 0)
            if total < 0:
                return None, None
            all_hops += total * gpus
            all_added += added * gpus
        pairs, switches = self._graph.gpus * (self._graph.gpus - 1), self._graph.switches
        failed = (all_hops * switches + all_added) / (pairs * switches) if added >= 0 else None
        return all_hops / pairs, failed

    def _add_server(self, server: _Server, servers: int) -> list[int]:
        start, firsts = len(self._gpus), []
        for switches, gpus in server:
            firsts.append(len(self._gpus))
            for copies in _one_and_the_rest(gpus):
                self._gpu_edges += [(len(self._gpus), switch) for switch in switches]
                self._gpus.append(copies * servers)
        self._star_edges += combinations(range(start, len(self._gpus)), 2)
        return firsts

    def _network(self, gpu_edges: _Edges) -> Network:
        edges = np.concatenate((self._switch_edges, np.array(gpu_edges, np.int32)))
        one, other = np.concatenate((edges, edges[:, ::-1])).T
        order = np.argsort(one, kind="stable")
        start = np.searchsorted(one[order], np.arange(len(self._gpus) + 1))
        return Network(start.astype(np.int32), other[order], np.array(self._gpus, np.int32))

    def _merge_symmetric_sources(self) -> list[tuple[int, int]]:
        orbits = _source_orbits(self._servers, self._switch_edges, self._graph.switches)
        merged: Counter[int] = Counter()
        for orbit, (_, gpus) in zip(orbits.tolist(), self._sources, strict=True):
            merged[self._sources[orbit][0]] += gpus
        return list(merged.items())


def _one_and_the_rest(count: int) -> list[int]:
    return [1, count - 1] if count > 1 else [1]


def _kinds_of_server(graph: Graph, gpus_per_server: int) -> Counter[_Server]:
    split = gpu_rows(graph)
    leaves = (graph.b[:split] - graph.gpus).tolist()
    bounds = np.searchsorted(graph.a[:split], np.arange(graph.gpus + 1)).tolist()
    gpus = [tuple(leaves[bounds[gpu] : bounds[gpu + 1]]) for gpu in range(graph.gpus)]
    return Counter(
        tuple(sorted(Counter(gpus[first : first + gpus_per_server]).items()))
        for first in range(0, graph.gpus, gpus_per_server)
    )


def _source_orbits(servers: Counter[_Server], switch_edges: Integers, switches: int) -> Integers:
    """For each source, the first one that an automorphism of the wiring maps it to.

    Twins are one vertex, coloured by their number, since BLISS is slow to find that they are alike.
    """
    kinds = [kind for server in servers for kind in server]
    neighbours: dict[int, set[int]] = defaultdict(set)
    for source, (leaves, _) in enumerate(kinds):
        for leaf in leaves:
            neighbours[leaf].add(-1 - source)
    for one, other in switch_edges.tolist():
        neighbours[one].add(other)
        neighbours[other].add(one)
    twins = Counter(frozenset(neighbours[switch]) for switch in range(switches))
    vertex = {around: len(kinds) + index for index, around in enumerate(twins)}
    vertex_of = [vertex[frozenset(neighbours[switch])] for switch in range(switches)]
    edges = {
        (min(ends), max(ends))
        for around, one in vertex.items()
        for ends in ((one, vertex_of[other] if other >= 0 else -1 - other) for other in around)
    }
    owners = np.repeat(np.arange(len(servers)), [len(server) for server in servers])
    edges.update(enumerate((owners + len(kinds) + len(twins)).tolist()))
    counts = ([gpus for _, gpus in kinds], twins.values(), servers.values())
    colours = [3 * count + role for role, each in enumerate(counts) for count in each]
    graph = plain_graph(len(colours), *np.array(sorted(edges)).T)
    generators = graph.automorphism_group(sh="fl", color=colours)
    orbits: Integers = np.arange(len(kinds))
    for generator in generators:
        orbits = components(len(kinds), orbits, orbits[generator[: len(kinds)]])[orbits]
    return orbits
