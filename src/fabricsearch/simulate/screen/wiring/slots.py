"""Where the loads of edges are added up, and how each edge takes its share of a node's traffic.

Automorphisms that keep the traffic give the edges of an orbit equal loads. So it is enough to route
the traffic to one leaf of each orbit, say one rail of eight, times the orbit's size, and to give
each orbit of edges one *slot*. That is a *folding*. A failure is worked out unfolded.
"""

import numpy as np

from fabricsearch.kernels.arena import copied, empty, new, nones, release, zeros
from fabricsearch.kernels.calls import helper
from fabricsearch.kernels.moments import Moments, moments
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import counting, mix, new_numbering, number_of
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.wiring.network import Network, edges_of
from fabricsearch.simulate.screen.wiring.symmetry import Automorphism, join

_MANY_LEAVES = 1 / 16
"""An automorphism is worth folding by if it moves this share of the leaves."""


class Style(Struct):
    """What many edges have in common.

    A node stands for n switches. If an edge has k links and capacity c, of the capacity C that
    leads on, its links take moments x of the node's together as x (0, c/C, c/C, (c/C)² n/k).
    """

    split: Moments
    """That factor without C."""
    arriving: Moments
    """That factor for the last hop, where C is the capacity to the edge's head."""
    arriving_sure: Moments
    """The same for the traffic that has had no choice, which may have none here either."""
    parallel: float
    """The links between two of its switches, if either is a leaf, and else 1. Paths over them meet
    again at once, so the next switch has so many times their Σ w² p²."""
    per_gbps: float
    per_trunk_gbps: float
    """If either end is a leaf: 1 over all the capacity between two of its switches."""
    least_chance: float
    """A flow must enter its last leaf by one of that leaf's links, so it has at least their share
    of this one."""
    single: int
    """Whether each of the node's switches has one link."""


class Styles(Struct):
    """The styles of a network's edges."""

    listed: Vector[Style]
    of_edge: Vector[Int32]
    of_opposite: Vector[Int32]


class Slot(Struct):
    """An orbit of edges."""

    edge: Int32
    """One of them."""
    style: Int32
    links: Int32
    """Of them all. 0 for GPUs' links, which count with their servers."""
    last_node: Int32
    """The orbit of the higher of an edge's ends, which is the GPU if either is one."""
    per_link: float
    """1 over their links, also if they are GPUs'."""


class Folding(Struct):
    """The orbits of some automorphisms."""

    weight: Vector[Int32]
    """For the lowest leaf of each orbit, the orbit's size. For other leaves, 0."""
    slots: Vector[Slot]
    of_node: Vector[Int32]
    """The lowest node of its orbit."""
    of_edge: Vector[Int32]
    of_opposite: Vector[Int32]


@helper
def styles_of(workspace: Workspace, network: Network) -> Styles:
    """Edges are met from their heads."""
    lasting, scratch, edges = workspace.lasting, workspace.scratch, len(network.head)
    styles, numbering = new(lasting, Styles), new_numbering(scratch, edges)
    styles.of_edge, styles.of_opposite = (
        empty(lasting, np.int32, edges),
        empty(lasting, np.int32, edges),
    )
    listed, between = empty(scratch, Style, edges), zeros(scratch, np.int64, len(network.size))
    last_key = style = 0
    for head in range(len(network.size)):
        all_gbps = 0
        for edge in edges_of(network, head):
            between[network.head[edge]] += network.gbps[edge] * network.links[edge]
            all_gbps += network.gbps[edge] * network.links[edge] * (head < network.leaves)
        for edge in edges_of(network, head):
            tail, gbps, links = network.head[edge], network.gbps[edge], network.links[edge]
            key = mix(mix(between[tail] << 21 | gbps, all_gbps), links << 24 | network.size[tail])
            pairs = network.size[tail] * network.size[head]
            key = mix(key, pairs := pairs if min(tail, head) < network.leaves else links)
            if key != last_key:
                known, last_key, style = numbering.count, key, number_of(numbering, key)
                if style == known:
                    _describe(listed[style], gbps, links, network.size[tail], between[tail])
                    listed[style].least_chance = gbps / all_gbps if all_gbps else 0.0
                    listed[style].parallel = links / pairs
                    listed[style].per_trunk_gbps = pairs / between[tail]
            styles.of_opposite[edge] = styles.of_edge[network.opposite[edge]] = style
        for edge in edges_of(network, head):
            between[network.head[edge]] = 0
    styles.listed = copied(lasting, listed[: numbering.count])
    return styles


@helper
def _describe(style: Style, gbps: int, links: int, switches: int, gbps_to_head: int) -> None:
    capacity, narrowing, share = float(gbps * links), switches / links, gbps * links / gbps_to_head
    style.per_gbps, style.single = 1 / gbps, links == switches
    style.split = moments(0.0, capacity, capacity, capacity * capacity * narrowing)
    style.arriving = moments(0.0, share, share, share * share * narrowing)
    sure = style.single and share == 1
    style.arriving_sure = moments(1.0, 0.0, 0.0, 0.0) if sure else style.arriving


@helper
def folding_of(
    workspace: Workspace, network: Network, styles: Styles, by: Vector[Automorphism]
) -> Folding:
    """Slots are numbered so that those out of a leaf, and those into it, stand together."""
    lasting, scratch, edges = workspace.lasting, workspace.scratch, len(network.head)
    folding, top = new(lasting, Folding), scratch.top
    folding.of_node, edge_orbit = counting(lasting, len(network.size)), counting(scratch, edges)
    leaf_orbit = folding.of_node[: network.leaves]
    for automorphism in by:
        image, moved = automorphism.image, 0
        for leaf in range(network.leaves):
            moved += leaf_orbit[image[leaf]] != leaf_orbit[leaf]
        if moved > _MANY_LEAVES * network.leaves and join(folding.of_node, image):
            join(edge_orbit, _edge_images(workspace, network, image))
    folding.weight = zeros(lasting, np.int32, network.leaves)
    for leaf in leaf_orbit:
        folding.weight[leaf] += 1
    folding.of_edge = empty(lasting, np.int32, edges)
    folding.of_opposite = empty(lasting, np.int32, edges)
    slot_of, slots, count = nones(scratch, np.int32, edges), empty(scratch, Slot, edges), 0
    for node in range(len(network.size)):
        for outward in range(2):
            for edge in edges_of(network, node):
                own = edge if outward else network.opposite[edge]
                if slot_of[edge_orbit[own]] == NONE:
                    slot_of[edge_orbit[own]], slot, count = count, slots[count], count + 1
                    slot.edge, slot.style, slot.links = own, styles.of_edge[own], 0
        for edge in edges_of(network, node):
            folding.of_edge[edge] = slot_of[edge_orbit[edge]]
            folding.of_opposite[edge] = slot_of[edge_orbit[network.opposite[edge]]]
            slots[folding.of_edge[edge]].links += network.links[edge]
    for slot in slots[:count]:
        last = max(network.head[slot.edge], network.head[network.opposite[slot.edge]])
        slot.last_node = folding.of_node[last]
        slot.per_link, slot.links = 1 / slot.links, slot.links * (last < network.switches)
    folding.slots = copied(lasting, slots[:count])
    release(scratch, top)
    return folding


@helper
def _edge_images(workspace: Workspace, network: Network, image: Vector[Int32]) -> Vector[Int32]:
    moved = empty(workspace.scratch, np.int32, len(network.head))
    first_to = empty(workspace.scratch, np.int32, len(image))
    for node in range(len(image)):
        for edge in range(network.first[image[node] + 1] - 1, network.first[image[node]] - 1, -1):
            first_to[network.head[edge]] = edge
        for edge in edges_of(network, node):
            moved[edge] = first_to[image[network.head[edge]]]
            first_to[image[network.head[edge]]] += 1
    return moved
