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
from fabricsearch.kernels.tables import lowest_bit, members_of
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.wiring.distances import (
    Detour,
    Detours,
    Digits,
    Distances,
    digits_of,
    distance_of,
    nearer_types,
    repeats_a_twin,
    row_of,
)
from fabricsearch.simulate.screen.wiring.network import Network, edges_of
from fabricsearch.simulate.screen.wiring.servers import place_of

_OUTAGE_NS, _EDGE_NS = 300, 2


class Ways(Struct):
    """Tables of bits, as in `Distances`, about the shortest paths to each type of leaf."""

    passes: Vector[int]
    """The node is on one that starts at another leaf."""
    needed: Vector[int]
    """The node is the only way on from some other."""
    moved: Vector[Int16]
    """Scratch space, by node: the new distance of one that is stranded, or else 0."""
    stranded: Vector[Int32]
    queue: Vector[Int32]
    is_queued: Vector[Int8]
    """Those three are scratch space too."""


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
    """Those that are `dead` or `stretched`."""
    dead: Vector[Int16]
    """By class: 1 + the node's place in it, or 0."""
    stretched: Vector[Int16]
    """By class: whether one of its leaves is now farther from another leaf."""


@helper
def ways_of(arena: Arena, network: Network, distances: Distances) -> Ways:
    """For 64 types at once."""
    ways, nodes = new(arena, Ways), distances.nodes
    ways.passes = zeros(arena, np.int64, len(distances.digits))
    ways.needed = zeros(arena, np.int64, len(distances.digits))
    ways.moved, ways.is_queued = zeros(arena, np.int16, nodes), zeros(arena, np.int8, nodes)
    ways.stranded, ways.queue = empty(arena, np.int32, nodes), empty(arena, np.int32, nodes + 1)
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
    heads = _neighbours(network, node)
    for head in heads:
        nearer = nearer_types(digits[node], digits[head]) * (head != last)
        some, several, last = some | nearer, several | some & nearer, head
    if some & ~several:
        for head in heads:
            needed[head] |= nearer_types(digits[node], digits[head]) & ~several


@helper
def outage_of(engine: Engine, ways: Ways, node: int) -> Outage:
    """What changes when a node fails. The result is in the scratch space."""
    scratch, distances, servers = engine.workspace.scratch, engine.distances, engine.servers
    outage, classes, leaves = new(scratch, Outage), len(servers.classes), engine.network.leaves
    outage.node = node
    outage.detours = zeros(scratch, Detours, distances.types)
    outage.dead, outage.stretched = (
        zeros(scratch, np.int16, classes),
        zeros(scratch, np.int16, classes),
    )
    concerned, count = empty(scratch, np.int32, classes), 0
    if node < leaves:
        for number in members_of(servers.on_leaf, node):
            outage.dead[number] = 1 + place_of(servers.classes[number], node)
            concerned[count], count = number, count + 1
    for word in range(len(ways.passes) // distances.nodes):
        passes = ways.passes[word * distances.nodes + node]
        needed, outage.transit = (
            passes & ways.needed[word * distances.nodes + node],
            outage.transit or passes,
        )
        while needed:
            leaf_type, needed = 64 * word + lowest_bit(needed), needed & needed - 1
            twins = members_of(distances.twins, leaf_type)
            if _find_detours(engine, ways, outage, leaf_type):
                for leaf in twins:
                    for number in members_of(servers.on_leaf, leaf):
                        if not outage.dead[number] and not outage.stretched[number]:
                            concerned[count], count = number, count + 1
                        outage.stretched[number] = 1
    outage.classes = concerned[:count]
    outage.from_leaf = empty(scratch, np.int16, leaves if outage.transit else 0)
    outage.to_leaf = empty(scratch, np.int16, len(outage.from_leaf))
    outage.passes = empty(scratch, np.int32, len(outage.from_leaf))
    for leaf, leaf_type in enumerate(distances.type_of[: len(outage.from_leaf)]):
        length, words = row_of(distances, leaf_type)[node], ways.passes[node:]
        is_passed = words[(leaf_type >> 6) * distances.nodes] >> (leaf_type & 63) & 1
        outage.from_leaf[leaf] = UNREACHABLE if leaf == node else length
        outage.to_leaf[leaf], outage.passes[leaf] = length if is_passed else UNREACHABLE, is_passed
    engine.workspace.work_ns += _OUTAGE_NS + 3 * len(outage.from_leaf)
    return outage


@helper
def _find_detours(engine: Engine, ways: Ways, outage: Outage, leaf_type: int) -> bool:
    """Strand the nodes whose every shortest path crosses the failed one, and measure them again.

    Says whether any is another leaf.
    """
    network, scratch, distances = engine.network, engine.workspace.scratch, engine.distances
    digits, bit = digits_of(distances, leaf_type >> 6), 1 << (leaf_type & 63)
    moved, stranded, done, count, edges = ways.moved, ways.stranded, 0, 1, 0
    stranded[0], moved[outage.node] = outage.node, UNREACHABLE
    while done < count:
        below, done = stranded[done], done + 1
        for above in _neighbours(network, below):
            if nearer_types(digits[above], digits[below]) & bit and not moved[above]:
                for other in _neighbours(network, above):
                    edges += 1
                    if nearer_types(digits[above], digits[other]) & bit and not moved[other]:
                        break
                else:
                    moved[above], stranded[count], count = UNREACHABLE, above, count + 1
        edges += 4 * len(edges_of(network, below))
    _measure_again(engine, ways, leaf_type, stranded[:count])
    detours, twins = outage.detours[leaf_type], members_of(distances.twins, leaf_type)
    detours.fork = _fork(engine, ways, leaf_type, stranded[:count])
    detours.listed, moved[outage.node] = empty(scratch, Detour, count - 1), 0
    for index, node in enumerate(stranded[1:count]):
        detours.listed[index].node, detours.listed[index].distance = node, moved[node]
        if node < network.leaves and (len(twins) > 1 or node != twins[0]):
            if not len(detours.farther):
                detours.farther, edges = (
                    zeros(scratch, np.int16, network.leaves),
                    edges + (network.leaves >> 5),
                )
            detours.farther[node] = moved[node] - row_of(distances, leaf_type)[node]
        moved[node] = 0
    engine.workspace.work_ns += _EDGE_NS * edges
    return len(detours.farther) > 0


@helper
def _fork(engine: Engine, ways: Ways, leaf_type: int, stranded: Vector[Int32]) -> int:
    """See `Detours`."""
    distances, bit, fork, farthest = engine.distances, 1 << (leaf_type & 63), UNREACHABLE, 0
    digits, passes = (
        digits_of(distances, leaf_type >> 6),
        ways.passes[(leaf_type >> 6) * distances.nodes :],
    )
    for below in stranded:
        length = distance_of(distances, engine.network, leaf_type, below) + 1
        for above in _neighbours(engine.network, below):
            if nearer_types(digits[above], digits[below]) & bit and not ways.moved[above]:
                if passes[above] & bit:
                    fork, farthest = min(fork, length), max(farthest, length)
                elif above < engine.network.leaves:
                    farthest = max(farthest, length)
    return fork if farthest <= fork else NONE


@inlined
def _neighbours(network: Network, node: int) -> Vector[Int32]:
    return network.head[network.first[node] : network.first[node + 1]]


@helper
def _measure_again(engine: Engine, ways: Ways, leaf_type: int, stranded: Vector[Int32]) -> None:
    """Reach the stranded nodes from outside, and pass each gain on through a circular queue.

    Sweeping them all until none gains would take a sweep for every link of a long detour. The first
    is the failed node.
    """
    network, moved, is_queued = engine.network, ways.moved, ways.is_queued
    queue, start, end = ways.queue[: len(stranded)], 0, 0
    for node in stranded[1:]:
        for other in _neighbours(network, node):
            away = moved[other] or distance_of(engine.distances, network, leaf_type, other)
            moved[node] = min(moved[node], away + 1)
        if moved[node] < UNREACHABLE:
            queue[end], is_queued[node], end = node, 1, end + 1
    while start != end:
        node, start = queue[start], start + 1 if start + 1 < len(queue) else 0
        is_queued[node] = 0
        for other in _neighbours(network, node):
            if moved[node] + 1 < moved[other] and other != stranded[0]:
                moved[other] = moved[node] + 1
                if not is_queued[other]:
                    queue[end], is_queued[other] = other, 1
                    end = end + 1 if end + 1 < len(queue) else 0
