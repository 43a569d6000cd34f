"""Merge switches that must carry equal loads, by colour refinement.

If every leaf has a colour of its own, and nodes of one colour have the same links to each colour,
then they are equally far from every leaf and are sent equal shares of all traffic. Routing on one
node for each colour is therefore exact. It turns a Clos network into a small tree.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Indices, Network, network_of_edges
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys, packed, plus


class Merged(NamedTuple):
    """A network whose nodes stand for cells of another's. `links` counts all of a cell's."""

    network: Network
    cell_of: Indices
    sizes: Indices

    def edges_for(self, whole: Network) -> NDArray[np.intp]:
        """The edge here that each edge of the whole network is part of."""
        wanted = packed(self.cell_of[whole.tail], self.cell_of[whole.head], whole.gbps)
        return np.searchsorted(packed(*self.network[3:6]), wanted)


def merge_alike(network: Network, apart: Indices) -> Merged:
    """Merge all that can be merged, with the leaves and the nodes `apart` left on their own."""
    colours = np.zeros(len(network.first) - 1, np.int64)
    single = np.concatenate([np.arange(network.leaves), apart])
    colours[single] = single + 1
    return _merge(network, refined(network, colours))


def merge_twins(network: Network) -> Merged:
    """Merge the nodes that have exactly the same links, but no leaf with another kind of node."""
    nodes = np.arange(len(network.first) - 1)
    return _merge(network, link_keys(network, nodes) + (nodes < network.leaves))


def _merge(network: Network, colours: Keys) -> Merged:
    cell_of, example = number_keys(colours)
    sizes = np.bincount(cell_of).astype(np.int32)
    if len(example) == len(cell_of):
        return Merged(network, cell_of, sizes)
    edges = np.flatnonzero(example[cell_of[network.tail]] == network.tail)
    tail, head, gbps = (
        cell_of[network.tail[edges]],
        cell_of[network.head[edges]],
        network.gbps[edges],
    )
    bundle, first = number_keys(packed(tail, head, gbps))
    links = (np.bincount(bundle, network.links[edges]) * sizes[tail[first]]).astype(np.int32)
    order = np.argsort(gbps[first], kind="stable")
    columns = (column[first[order]] for column in (tail, head, gbps))
    leaves = int(np.searchsorted(example, network.leaves))
    merged = network_of_edges(leaves, len(example), network.node_of, *columns, links[order])
    return Merged(merged, cell_of, sizes)


@kernel
def link_keys(network: Network, colours: Keys) -> Keys:
    """For each node, a key for how many links of each speed it has to each colour."""
    token, keys = np.empty_like(colours), np.empty_like(colours)
    for node in range(len(colours)):
        token[node] = mix(1, colours[node])
    gbps = speed_token = 0
    for node in range(len(colours)):
        key = 0
        for edge in range(network.first[node], network.first[node + 1]):
            if network.gbps[edge] != gbps:
                gbps = network.gbps[edge]
                speed_token = mix(2, gbps) | 1
            key = plus(key, plus(0, token[network.head[edge]], speed_token), network.links[edge])
        keys[node] = key
    return keys


@kernel
def refined(network: Network, colours: Keys) -> Keys:
    """Split colours by their links until none splits. Node numbers play no part in the result."""
    count = len(number_keys(colours)[1])
    while count < len(colours):
        finer = link_keys(network, colours)
        for node in range(len(colours)):
            finer[node] = mix(colours[node], finer[node])
        colours, coarser, count = finer, count, len(number_keys(finer)[1])
        if count == coarser:
            break
    return colours
