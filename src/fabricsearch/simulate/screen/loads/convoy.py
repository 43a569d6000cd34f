"""The traffic to eight leaves on its way, and the sums of the links that it has crossed."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.lanes import DOUBLES, lanes_at, only, put
from fabricsearch.kernels.moments import Moments, moments
from fabricsearch.kernels.structs import Int16, Int32, Struct, Vector
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.wiring.distances import (
    Detour,
    Digits,
    Distances,
)
from fabricsearch.simulate.screen.wiring.network import Network, edges_of
from fabricsearch.simulate.screen.wiring.slots import Folding, Styles

HASHED, SURE = 3 * DOUBLES, 2 * DOUBLES
"""The numbers that each node has in those two vectors."""


class LinkSums(Struct):
    """By slot, the loads of all its links together. It is empty between uses."""

    loads: Vector[Moments]
    stages: Vector[Int32]
    """Those whose traffic crosses it. None only if it has no load."""
    touched: Vector[Int32]
    count: int


class Hop(Struct):
    """An edge, and the types of leaf whose traffic takes it from the node in hand."""

    head: Int32
    style: Int32
    slot: Int32
    behind: Int32
    """Among the `last_hops`: another from the same node, or NONE."""
    types: int


class Start(Struct):
    """A source, and the types of leaf that it is so far from."""

    node: Int32
    length: Int32
    types: int
    behind: int
    """The next that is as far, or NONE."""


class Level(Struct):
    """The nodes that hold traffic which is at one distance from its targets."""

    nodes: Vector[Int32]
    count: int
    types: Vector[int]
    """By node, those of that traffic's targets."""


class Visit(Struct):
    """A node at one distance from some types of leaf, and its hops toward them."""

    node: Int32
    length: Int32
    types: int
    hops: Vector[Hop]


class _Place(Struct):
    targets: Vector[Int32]
    stranded: Vector[Detour]
    detours: Vector[Detour]
    """The first are dead ends, round an avoided node. These are taken, round a failed one."""


class Spreader(Struct):
    """One convoy on its way. It holds nothing after a `spread`."""

    workspace: Workspace
    network: Network
    distances: Distances
    styles: Styles
    folding: Folding
    sums: LinkSums
    merged_edge: Vector[Int32]
    """By edge: the one that it is part of, in the network on which healthy loads were routed."""

    failed: int
    """A node that is no longer a way on, or NONE."""
    avoided: int
    """A node that the traffic is taken off, or NONE."""
    dead_ends: Vector[int]
    """By node: the types to which it has no way but through that one."""

    count: int
    places: Vector[_Place]
    bits: Vector[int]
    """By place, that of its type."""
    word: int
    fork: int
    """The distance at which its traffic may turn off for a dead end. Sources may be nearer."""
    digits: Vector[Digits]
    detoured: Vector[Digits]
    """Room for digits that have detours in them."""
    has_detours: int

    hashed: Vector[float]
    """By node, the last three moments of flows that have had a choice, each by place."""
    sure: Vector[float]
    """The same for Σ w and Σ w² of the rest."""
    stages: Vector[Int16]
    """By node and place."""
    sure_types: Vector[int]
    """By node: those to which it holds any sure traffic."""
    starts: Vector[Start]
    start_count: int
    start_of: Vector[Int32]
    """By leaf: its latest."""
    uplink_of: Vector[Int32]
    """By leaf: its edge, if it has only one and that has several links. Or else NONE."""
    waiting: Vector[Int32]
    """By distance: a start, or NONE."""
    farthest: int
    longest: int
    """The greatest distance of any demand since this was set."""
    here: Level
    nearer: Level
    hops: Vector[Hop]
    last_hops: Vector[Hop]
    """Those to the targets' neighbours, if they were found from there."""
    last_hop_of: Vector[Int32]
    """By node: one of its own among those, or NONE."""

    weighs: int
    """Whether traffic is sprayed by the capacity ahead. Only then are the fields below in use."""
    visits: Vector[Visit]
    visit_count: int
    visited_hops: Vector[Hop]
    hop_count: int
    trunks_ahead: Vector[float]
    """By node and place: the capacity ahead of one of its switches, over its widest trunk."""


@helper
def new_spreader(
    workspace: Workspace, network: Network, distances: Distances, styles: Styles
) -> Spreader:
    """Allocate a spreader. Set its `folding` before use."""
    lasting, nodes, edges = workspace.lasting, len(network.size), len(network.head)
    own, sums = new(lasting, Spreader), new(lasting, LinkSums)
    own.workspace, own.network, own.distances, own.styles = workspace, network, distances, styles
    own.failed = own.avoided = NONE
    own.dead_ends, own.detoured = zeros(lasting, np.int64, nodes), empty(lasting, Digits, nodes)
    own.places, own.bits = zeros(lasting, _Place, DOUBLES), zeros(lasting, np.int64, DOUBLES)
    own.hashed = zeros(lasting, np.float64, HASHED * nodes)
    own.sure = zeros(lasting, np.float64, SURE * nodes)
    own.stages = zeros(lasting, np.int16, DOUBLES * nodes)
    own.sure_types = zeros(lasting, np.int64, nodes)
    own.starts = empty(lasting, Start, DOUBLES * network.leaves)
    own.start_of = zeros(lasting, np.int32, network.leaves)
    own.uplink_of, most_edges = nones(lasting, np.int32, network.leaves), 0
    for leaf, edge in enumerate(network.first[: network.leaves]):
        if len(edges_of(network, leaf)) == 1 and network.links[edge] > 1:
            own.uplink_of[leaf] = edge
    for node in range(nodes):
        most_edges = max(most_edges, len(edges_of(network, node)))
    own.waiting, own.hops = (
        nones(lasting, np.int32, nodes + 2),
        empty(lasting, Hop, 2 * most_edges + 1),
    )
    own.last_hops, own.last_hop_of = (
        empty(lasting, Hop, min(edges, DOUBLES * most_edges**2) + 1),
        nones(lasting, np.int32, nodes),
    )
    own.here, own.nearer = new_level(lasting, nodes), new_level(lasting, nodes)
    sums.loads, sums.stages = zeros(lasting, moments, edges), zeros(lasting, np.int32, edges)
    own.sums, sums.touched = sums, empty(lasting, np.int32, edges + 1)
    return own


@helper
def new_level(arena: Arena, nodes: int) -> Level:
    """Allocate an empty level for a network of so many nodes."""
    level = new(arena, Level)
    level.nodes, level.types = empty(arena, np.int32, nodes + 1), zeros(arena, np.int64, nodes)
    return level


@inlined
def wait(level: Level, node: int, types: int) -> None:
    """Put a node on a level, for the traffic to some types."""
    level.nodes[level.count] = node
    level.count += level.types[node] == 0
    level.types[node] |= types


@inlined
def add_to_slot(sums: LinkSums, slot: int, load: Moments, stages: int) -> None:
    """The load is of all its links."""
    sums.touched[sums.count] = slot
    sums.count += sums.stages[slot] == 0
    sums.stages[slot] |= stages
    sums.loads[slot] += load


@inlined
def let_go(spreader: Spreader, node: int, types: int, places: int) -> None:
    """Empty some of a node's places. Its others are of a later level."""
    for at in range(HASHED * node, HASHED * (node + 1), DOUBLES):
        put(spreader.hashed, at, only(lanes_at(spreader.hashed, at), ~places))
    put(spreader.stages, DOUBLES * node, only(lanes_at(spreader.stages, DOUBLES * node), ~places))
    if spreader.sure_types[node] & types:
        spreader.sure_types[node] &= ~types
        for at in range(SURE * node, SURE * (node + 1), DOUBLES):
            put(spreader.sure, at, only(lanes_at(spreader.sure, at), ~places))
