"""What the loss of one switch does to shortest paths, and which servers it can concern."""

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    clear,
    empty,
    new,
    zeros,
)
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int8, Int16, Int32, Struct, Vector
from fabricsearch.kernels.tables import members_of
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.failures.detours import Search, find_detours, new_search
from fabricsearch.simulate.screen.wiring.distances import (
    Detours,
    Digits,
    Distances,
    digits_of,
    nearer_types,
    repeats_a_twin,
    row_of,
)
from fabricsearch.simulate.screen.wiring.network import Network, edges_of, neighbours_of
from fabricsearch.simulate.screen.wiring.servers import place_of

_OUTAGE_NS, _LEAF_NS = 300, 2


class Ways(Struct):
    """Tables of bits, as in `Distances`, about the shortest paths to each type of leaf."""

    passes: Vector[int]
    """The node is on one that starts at another leaf."""
    needed: Vector[int]
    """The node is the only way on from some other."""
    search: Search


class Outage(Struct):
    """The failure of one node."""

    node: int
    transit: int
    """Whether it `passes` for any type."""
    from_leaf: Vector[Int16]
    """If so, its healthy distance from each leaf, but UNREACHABLE from itself."""
    to_leaf: Vector[Int16]
    """And to each leaf, but UNREACHABLE where it is on no path."""
    passes: Vector[Int32]
    """By leaf: 0 there, and else 1."""
    detours: Vector[Detours]
    """By type."""
    classes: Vector[Int32]
    """These are concerned. No plan changes between two others."""
    is_concerned: Vector[Int8]
    dead: Vector[Int16]
    """By class: 1 + the node's place in it, or 0."""
    stretches: int
    """Whether any two leaves are now farther apart."""


@helper
def ways_of(arena: Arena, network: Network, distances: Distances) -> Ways:
    """For 64 types at once."""
    ways, nodes = new(arena, Ways), distances.nodes
    ways.passes = zeros(arena, np.int64, len(distances.digits))
    ways.needed = zeros(arena, np.int64, len(distances.digits))
    ways.search = new_search(arena, nodes)
    sources, passed = zeros(arena, np.int64, nodes), empty(arena, np.int64, nodes)
    for leaf in range(network.leaves):
        sources[leaf] = -1
    for word in range(len(distances.digits) // nodes):
        follow_paths(network, distances, word, sources, ways.passes[word * nodes :], passed)
        for node in range(nodes):
            if not repeats_a_twin(distances, node):
                _mark_needed(network, digits_of(distances, word), node, ways.needed[word * nodes :])
    return ways


@helper
def follow_paths(
    network: Network,
    distances: Distances,
    word: int,
    sources: Vector[int],
    passes: Vector[int],
    passed: Vector[int],
) -> None:
    """Mark the nodes that paths from some sources pass, for a word of types. `passed` is spoilt."""
    clear(passed)
    digits, growing = digits_of(distances, word), True
    while growing:
        growing = False
        for node in range(len(passed)):
            reached = passes[node] | sources[node]
            if reached != passed[node] and not repeats_a_twin(distances, node):
                passed[node], growing = reached, True
                for edge in edges_of(network, node):
                    head = network.head[edge]
                    passes[head] |= nearer_types(digits[node], digits[head]) & reached


@inlined
def _mark_needed(network: Network, digits: Vector[Digits], node: int, needed: Vector[int]) -> None:
    some, several, last = 0, 0, NONE
    heads = neighbours_of(network, node)
    for head in heads:
        nearer = nearer_types(digits[node], digits[head]) * (head != last)
        some, several, last = some | nearer, several | some & nearer, head
    if some & ~several:
        for head in heads:
            needed[head] |= nearer_types(digits[node], digits[head]) & ~several


@helper
def outage_of(engine: Engine, ways: Ways, node: int) -> Outage:
    """What changes when a node fails. The result is in the scratch space."""
    scratch, distances, leaves = engine.workspace.scratch, engine.distances, engine.network.leaves
    outage, search = new(scratch, Outage), ways.search
    outage.node = search.failed = node
    outage.detours = zeros(scratch, Detours, distances.types)
    for word in range(len(ways.passes) // distances.nodes):
        outage.transit = outage.transit or ways.passes[word * distances.nodes + node]
    if outage.transit:
        search.lengths = _lengths(engine, node)
    for word in range(len(ways.passes) // distances.nodes):
        passes = ways.passes[word * distances.nodes :]
        search.needed = passes[node] & ways.needed[word * distances.nodes + node]
        if search.needed:
            search.word, search.detours = word, outage.detours[64 * word :]
            find_detours(engine, search, passes)
    _concerned(engine, outage)
    outage.from_leaf = empty(scratch, np.int16, leaves if outage.transit else 0)
    outage.to_leaf = empty(scratch, np.int16, len(outage.from_leaf))
    outage.passes = empty(scratch, np.int32, len(outage.from_leaf))
    for leaf, leaf_type in enumerate(distances.type_of[: len(outage.from_leaf)]):
        length, words = search.lengths[leaf_type], ways.passes[node:]
        is_passed = words[(leaf_type >> 6) * distances.nodes] >> (leaf_type & 63) & 1
        outage.from_leaf[leaf] = UNREACHABLE if leaf == node else length
        outage.to_leaf[leaf], outage.passes[leaf] = length if is_passed else UNREACHABLE, is_passed
    engine.workspace.work_ns += _OUTAGE_NS + 3 * len(outage.from_leaf)
    return outage


@inlined
def _lengths(engine: Engine, node: int) -> Vector[Int16]:
    """A switch's distance from each type. A leaf's own row has them all, in far fewer lines."""
    distances, twins = engine.distances, engine.distances.twins
    lengths = empty(engine.workspace.scratch, np.int16, distances.types)
    for leaf_type in range(distances.types):
        if node < engine.network.leaves:
            leaf = twins.members[twins.first[leaf_type]]
            lengths[leaf_type] = row_of(distances, distances.type_of[node])[leaf]
        else:
            lengths[leaf_type] = row_of(distances, leaf_type)[node]
    return lengths


@helper
def _concerned(engine: Engine, outage: Outage) -> None:
    """List the classes that are dead, and then those that have hubs."""
    scratch, servers = engine.workspace.scratch, engine.servers
    outage.dead = zeros(scratch, np.int16, len(servers.classes))
    outage.is_concerned = zeros(scratch, np.int8, len(servers.classes))
    classes, count = empty(scratch, np.int32, len(servers.classes)), 0
    if outage.node < engine.network.leaves:
        for number in members_of(servers.on_leaf, outage.node):
            outage.dead[number] = 1 + place_of(servers.classes[number], outage.node)
            classes[count], outage.is_concerned[number], count = number, 1, count + 1
    if outage.transit:
        for leaf, is_hub in enumerate(_hubs(engine, outage.detours)):
            for number in members_of(servers.on_leaf, leaf) if is_hub else classes[:0]:
                outage.stretches = 1
                if not outage.is_concerned[number]:
                    classes[count], outage.is_concerned[number], count = number, 1, count + 1
    outage.classes = classes[:count]


@inlined
def _hubs(engine: Engine, detours: Vector[Detours]) -> Vector[Int8]:
    """Mark a leaf of each two that have moved apart: the one that has moved away from more.

    A failure mostly moves a few leaves away from all, so few are marked.
    """
    distances = engine.distances
    is_hub = zeros(engine.workspace.scratch, np.int8, engine.network.leaves)
    for leaf_type, own in enumerate(detours):
        is_covered = True
        for detour in own.listed[: own.leaves]:
            has_more = detours[distances.type_of[detour.node]].leaves > own.leaves
            is_hub[detour.node], is_covered = is_hub[detour.node] | has_more, is_covered & has_more
        for leaf in members_of(distances.twins, leaf_type):
            is_hub[leaf] |= not is_covered
        engine.workspace.work_ns += _LEAF_NS * (1 + own.leaves)
    return is_hub
