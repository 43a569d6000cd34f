"""The network between leaves, and the merging of switches that must carry equal loads.

If every leaf has a colour of its own, and nodes of one colour have the same links to each colour,
then they are equally far from every leaf and are sent equal shares of all traffic. Routing on one
node for each colour is therefore exact. It turns a Clos network into a small tree.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, copied, empty, new, release, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    counting,
    grouped,
    mix,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.wiring.servers import Servers


class Network(Struct):
    """Nodes are the leaves, then the other switches, then the GPUs if they forward.

    Edges are directed. Those out of node u run from `first[u]` up to `first[u + 1]`, sorted by head
    and speed.
    """

    leaves: int
    switches: int
    """The nodes that are not GPUs."""
    size: Vector[Int32]
    """By node: the switches or GPUs that it stands for."""
    first: Vector[Int32]
    head: Vector[Int32]
    gbps: Vector[Int32]
    links: Vector[Int32]
    """Between all that its two nodes stand for."""
    opposite: Vector[Int32]
    widest_gbps: Vector[int]
    """By node: its widest trunk, as `routing.network` defines that."""


class _Edges(Struct):
    """A list of edges in any order, and with repeats."""

    count: int
    tail: Vector[Int32]
    head: Vector[Int32]
    gbps: Vector[Int32]
    links: Vector[Int32]


@inlined
def edges_of(network: Network, node: int) -> range:
    """The edges out of a node."""
    return range(network.first[node], network.first[node + 1])


@inlined
def neighbours_of(network: Network, node: int) -> Vector[Int32]:
    """The heads of the edges out of a node."""
    return network.head[network.first[node] : network.first[node + 1]]


@helper
def edge_between(network: Network, tail: int, head: int, gbps: int) -> int:
    """One that is known to exist."""
    edge, width = network.first[tail], network.first[tail + 1] - network.first[tail]
    while width > 1:
        half = width >> 1
        edge, width = edge + half * (network.head[edge + half - 1] < head), width - half
    while network.gbps[edge] != gbps:
        edge += 1
    return edge


@helper
def find_widest_trunks(arena: Arena, network: Network) -> None:
    """Fill them in, for a network in which no switches are merged."""
    network.widest_gbps = empty(arena, np.int64, len(network.size))
    for node in range(len(network.size)):
        widest, trunk, last = 0, 0, NONE
        for edge in edges_of(network, node):
            head = network.head[edge]
            if head >= network.leaves > last != NONE:
                break
            gbps = network.gbps[edge] * (network.links[edge] // network.size[max(node, head)])
            trunk, last = gbps + trunk * (head == last), head
            widest = max(widest, trunk)
        network.widest_gbps[node] = widest


@helper
def link_keys(arena: Arena, network: Network, colours: Vector[int], start: int) -> Vector[int]:
    """For each node from `start` on, a key for its links of each speed to each colour."""
    keys, tokens = zeros(arena, np.int64, len(colours)), empty(arena, np.int64, len(colours))
    for node in range(len(colours)):
        tokens[node] = mix(1, colours[node])
    gbps = speed = 0
    for node in range(start, len(colours)):
        key = 0
        for edge in edges_of(network, node):
            if network.gbps[edge] != gbps:
                gbps, speed = network.gbps[edge], mix(2, network.gbps[edge]) | 1
            key = plus(key, tokens[network.head[edge]], plus(0, speed, network.links[edge]))
        keys[node] = key
    return keys


@helper
def numbered(arena: Arena, keys: Vector[int], numbers: Vector[Int32]) -> int:
    """Give each key a number, in the order that they appear, and count the distinct ones."""
    top, numbering = arena.top, new_numbering(arena, len(keys))
    for index in range(len(keys)):
        numbers[index] = number_of(numbering, keys[index])
    count = numbering.count
    release(arena, top)
    return count


@helper
def refine(scratch: Arena, network: Network, colours: Vector[int], start: int) -> None:
    """Split colours by their links until none splits. Node numbers play no part in the result.

    The nodes before `start` must have colours of their own.
    """
    top, numbers = scratch.top, empty(scratch, np.int32, len(colours))
    coarser, count = 0, numbered(scratch, colours[start:], numbers)
    while coarser < count < len(colours) - start:
        keys = link_keys(scratch, network, colours, start)
        for node in range(start, len(colours)):
            colours[node] = mix(colours[node], keys[node])
        coarser, count = count, numbered(scratch, colours[start:], numbers)
    release(scratch, top)


@helper
def own_colours(arena: Arena, nodes: int) -> Vector[int]:
    """A different one for each node."""
    colours = empty(arena, np.int64, nodes)
    for node in range(nodes):
        colours[node] = node + 1
    return colours


@helper
def alike_cells(workspace: Workspace, network: Network, apart: Vector[Int32]) -> Vector[Int32]:
    """Each node's cell, with all merged that can be. The switches `apart` stay on their own."""
    scratch, cell_of = workspace.scratch, empty(workspace.lasting, np.int32, len(network.size))
    colours = own_colours(scratch, len(network.size))
    for node in range(network.leaves, network.switches):
        colours[node] = -network.widest_gbps[node]
    for node in apart:
        colours[node] = node + 1
    refine(scratch, network, colours, network.leaves)
    numbered(scratch, colours, cell_of)
    return cell_of


@helper
def merged(workspace: Workspace, network: Network, cell_of: Vector[Int32]) -> Network:
    """A node for each cell. Cells are numbered in the order of their first nodes."""
    if cell_of[len(cell_of) - 1] == len(cell_of) - 1:
        return network
    members, cells = zeros(workspace.scratch, np.int32, len(cell_of)), 0
    size, switches = zeros(workspace.lasting, np.int32, len(cell_of)), 0
    for node in range(len(cell_of)):
        members[cell_of[node]] += 1
        size[cell_of[node]] += network.size[node]
    edges = _no_edges(workspace.scratch, len(network.head))
    for node in range(len(cell_of)):
        if cell_of[node] == cells:
            for edge in edges_of(network, node):
                links = network.links[edge] * members[cells]
                _add(edges, cells, cell_of[network.head[edge]], network.gbps[edge], links)
            cells, switches = cells + 1, switches + (node < network.switches)
    result = _network_of(workspace, size[:cells], edges)
    result.leaves, result.switches = network.leaves, switches
    result.widest_gbps = empty(workspace.lasting, np.int64, cells)
    for node, cell in enumerate(cell_of):
        result.widest_gbps[cell] = network.widest_gbps[node]
    return result


@helper
def with_gpus(
    workspace: Workspace, network: Network, servers: Servers, node_of: Vector[Int32]
) -> Network:
    """Add a node for all the GPUs that have the same ports. `node_of` gets each class's GPUs'."""
    scratch, switches, gpus, ports = (
        workspace.scratch,
        network.switches,
        servers.gpus,
        servers.ports,
    )
    numbering = new_numbering(scratch, len(node_of))
    size = zeros(workspace.lasting, np.int32, switches + len(node_of))
    edges = _no_edges(scratch, len(network.head) + 2 * len(node_of) * ports)
    for node in range(switches):
        size[node] = 1
        for edge in edges_of(network, node):
            _add(edges, node, network.head[edge], network.gbps[edge], network.links[edge])
    for gpu in range(len(node_of)):
        own, first, key = servers.classes[gpu // gpus], gpu % gpus * ports, 0
        for port in range(first, first + ports):
            if own.place[port] != NONE:
                key = mix(mix(key, own.leaves[own.place[port]]), own.gbps[port])
        node = node_of[gpu] = switches + number_of(numbering, key)
        size[node] += own.size
        for port in range(first, first + ports):
            if own.place[port] != NONE:
                _add(edges, node, own.leaves[own.place[port]], own.gbps[port], own.size)
                _add(edges, own.leaves[own.place[port]], node, own.gbps[port], own.size)
    result = _network_of(workspace, size[: switches + numbering.count], edges)
    result.leaves, result.switches = network.leaves, switches
    return result


@helper
def _no_edges(arena: Arena, room: int) -> _Edges:
    edges = new(arena, _Edges)
    edges.tail, edges.head = empty(arena, np.int32, room), empty(arena, np.int32, room)
    edges.gbps, edges.links = empty(arena, np.int32, room), empty(arena, np.int32, room)
    return edges


@helper
def _add(edges: _Edges, tail: int, head: int, gbps: int, links: int) -> None:
    at = edges.count - 1
    if at < 0 or edges.head[at] != head or edges.tail[at] != tail or edges.gbps[at] != gbps:
        at, edges.count = at + 1, edges.count + 1
        edges.tail[at], edges.head[at], edges.gbps[at], edges.links[at] = tail, head, gbps, 0
    edges.links[at] += links


@helper
def _network_of(workspace: Workspace, size: Vector[Int32], edges: _Edges) -> Network:
    """Sort the edges by speed, head and tail in turn, and add up the repeats."""
    lasting, scratch, nodes = workspace.lasting, workspace.scratch, len(size)
    order, keys = counting(scratch, edges.count), empty(scratch, np.int32, edges.count)
    for column in (edges.gbps, edges.head, edges.tail):
        most = 0
        for index in range(len(order)):
            keys[index] = column[order[index]]
            most = max(most, keys[index])
        order = grouped(scratch, keys, order, most + 1).members
    bundles = _no_edges(scratch, edges.count)
    for edge in order:
        _add(bundles, edges.tail[edge], edges.head[edge], edges.gbps[edge], edges.links[edge])
    network, count = new(lasting, Network), bundles.count
    network.size, network.head = size, copied(lasting, bundles.head[:count])
    network.gbps = copied(lasting, bundles.gbps[:count])
    network.links = copied(lasting, bundles.links[:count])
    by_head = grouped(lasting, network.head, counting(scratch, count), nodes)
    network.first, network.opposite = by_head.first, by_head.members
    return network
