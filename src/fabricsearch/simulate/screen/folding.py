"""Route only the traffic to one leaf of each orbit of some automorphisms: say, one rail of eight.

If they keep the traffic too, the edges of an orbit carry equal loads. Their total is that of the
traffic routed, with each leaf's weighted by the size of its orbit.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Indices, Network
from fabricsearch.simulate.screen.keys import join_orbits
from fabricsearch.simulate.screen.links import edge_between
from fabricsearch.simulate.screen.rows import Rows, at, clear, row_for


class Folding(NamedTuple):
    """The orbits of some automorphisms."""

    weight: Indices
    """For the lowest leaf of each orbit, the orbit's size. For other leaves, 0."""
    edge_orbit: Indices
    """For each edge, the lowest of its orbit."""
    edge_count: Indices
    """For such a lowest edge, the orbit's size."""
    links: Indices
    """For such a lowest edge, the links of all its orbit."""


def no_folding(leaves: int) -> Folding:
    """All traffic is routed, and edges have no orbits."""
    none = np.zeros(0, np.int32)
    return Folding(np.ones(leaves, np.int32), none, none, none)


def folding_of(network: Network, images: Iterable[Indices]) -> Folding:
    """The folding by the automorphisms that take each node to its images."""
    leaf_orbit = np.arange(network.leaves, dtype=np.int32)
    edge_orbit = np.arange(len(network.head), dtype=np.int32)
    for image in images:
        if join_orbits(leaf_orbit, image[: network.leaves]):
            join_orbits(edge_orbit, _edge_images(network, image))
    orbits = leaf_orbit, edge_orbit
    weight, edge_count = (np.bincount(o, minlength=len(o)).astype(np.int32) for o in orbits)
    return Folding(weight, edge_orbit, edge_count, network.links * edge_count)


@kernel
def _edge_images(network: Network, image: Indices) -> Indices:
    moved = np.empty(len(network.head), np.int32)
    for edge in range(len(moved)):
        tail, head = image[network.tail[edge]], image[network.head[edge]]
        moved[edge] = edge_between(network, tail, head, network.gbps[edge])
    return moved


@kernel
def orbit_means(folding: Folding, folded: Rows, means: Rows) -> None:
    """Give the lowest edge of each orbit its share of the orbit's loads, and all their stages."""
    clear(means)
    for row in range(folded.used[0]):
        orbit = at(folding.edge_orbit[at(folded.items[row])])
        mean, share = row_for(means, orbit), 1 / folding.edge_count[orbit]
        means.stages[mean] |= folded.stages[row]
        for column in range(means.sums.shape[1]):
            means.sums[mean, column] += folded.sums[row, column] * share


@kernel
def unfold(folding: Folding, means: Rows) -> None:
    """Give every edge the row of its orbit."""
    for edge, orbit in enumerate(folding.edge_orbit):
        if orbit != edge and means.row_of[orbit]:
            mean, row = means.row_of[orbit] - 1, row_for(means, edge)
            means.stages[row] = means.stages[mean]
            for column in range(means.sums.shape[1]):
                means.sums[row, column] = means.sums[mean, column]
