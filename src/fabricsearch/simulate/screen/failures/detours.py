"""Find how much farther nodes are from the leaves once one node has failed.

A node is *stranded* if its every shortest path to a type of leaf crosses the failed one. Its
*excess* is then what its distance grows by. Types that are near each other mostly strand the same
nodes, so a word of 64 is searched at once, and those with the same detours share them.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, copied, empty, new, release, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int16, Int32, Struct, Vector
from fabricsearch.kernels.tables import lowest_bit, members_of, mix, new_numbering, number_of, plus
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.loads.convoy import Level, wait
from fabricsearch.simulate.screen.wiring.distances import (
    Detour,
    Detours,
    Digits,
    digits_of,
    nearer_types,
    row_of,
)
from fabricsearch.simulate.screen.wiring.network import Network, neighbours_of

_WORD, _LEVELS = 64, 3
_EDGE_NS, _DETOUR_NS, _WORD_NS = 2, 2, 300


class _Excess(Struct):
    """A node is so much farther from some types."""

    node: Int32
    excess: Int32
    types: int


class Search(Struct):
    """The levels are empty between searches. The fields after them are of the search in hand."""

    stranded: Level
    levels: Vector[Level]
    failed: int
    lengths: Vector[Int16]
    """By type, this is the failed node's healthy distance."""
    word: int
    needed: int
    """For these types, the failed node is the only way on from some other."""
    digits: Vector[Digits]
    detours: Vector[Detours]
    """By bit of the word."""
    edges: int
    """So many have been looked at."""


@helper
def new_search(arena: Arena, nodes: int) -> Search:
    """Allocate one for a network of so many nodes."""
    search, levels = new(arena, Search), zeros(arena, Level, 1 + _LEVELS)
    for level in levels:
        level.nodes, level.types = empty(arena, np.int32, nodes + 1), zeros(arena, np.int64, nodes)
    search.stranded, search.levels = levels[0], levels[1:]
    return search


@helper
def find_detours(engine: Engine, search: Search, passes: Vector[int]) -> None:
    """Fill in the detours of the needed types. `passes` is the word's part of that in `Ways`."""
    arena, top = engine.workspace.demands, engine.workspace.demands.top
    search.digits, search.edges = digits_of(engine.distances, search.word), 0
    _strand(engine.network, search, passes)
    _share_out(engine, search, arena, _measure(engine.network, search, arena))
    engine.workspace.work_ns += _WORD_NS + _EDGE_NS * search.edges
    release(arena, top)


@inlined
def _offer(level: Level, node: int, types: int) -> None:
    if types:
        wait(level, node, types)


@helper
def _strand(network: Network, search: Search, passes: Vector[int]) -> None:
    """Go outward from the failed node. The nodes that lose only some ways give the forks."""
    digits, stranded = search.digits, search.stranded
    here, doubtful, depth, forked = search.levels[0], search.levels[1], 0, 0
    wait(stranded, search.failed, search.needed)
    wait(here, search.failed, search.needed)
    _set_forks(search, search.needed, UNREACHABLE)
    while here.count:
        for below in here.nodes[: here.count]:
            types, here.types[below] = here.types[below], 0
            for above in neighbours_of(network, below):
                _offer(doubtful, above, nearer_types(digits[above], digits[below]) & types)
            search.edges += len(neighbours_of(network, below))
        here.count, depth, forks, sources = 0, depth + 1, 0, 0
        for above in doubtful.nodes[: doubtful.count]:
            types, doubtful.types[above] = doubtful.types[above], 0
            lost = _without_a_way(network, search, above, types)
            _offer(stranded, above, lost)
            _offer(here, above, lost)
            forks |= types & ~lost & passes[above]
            sources |= types & ~lost if above < network.leaves else 0
        _set_forks(search, (forks | sources) & forked, NONE)
        _set_forks(search, forks & ~forked, depth)
        doubtful.count, forked = 0, forked | forks


@inlined
def _without_a_way(network: Network, search: Search, node: int, types: int) -> int:
    """Those of some types to which all of a node's next hops are stranded."""
    digits, stranded = search.digits, search.stranded.types
    for other in neighbours_of(network, node):
        types &= ~nearer_types(digits[node], digits[other]) | stranded[other]
        search.edges += 1
        if not types:
            break
    return types


@helper
def _set_forks(search: Search, types: int, depth: int) -> None:
    """They are so much farther than the failed node, unless that is NONE or UNREACHABLE."""
    while types:
        bit, types, fork = lowest_bit(types), types & plus(types, -1, 1), depth
        if NONE < depth < UNREACHABLE:
            fork += search.lengths[_WORD * search.word + bit]
        search.detours[bit].fork = fork


@helper
def _measure(network: Network, search: Search, arena: Arena) -> Vector[_Excess]:
    """Reach the stranded nodes from outside, in the order of their excesses.

    A hop adds 0 to the excess if it leads nearer, 1 if it keeps its distance, and else 2. So three
    levels in rotation hold all that wait.
    """
    digits, levels, unreached = search.digits, search.levels, search.stranded.types
    nodes = search.stranded.nodes[1 : search.stranded.count]
    for node in nodes:
        level = farther = 0
        for other in neighbours_of(network, node):
            level |= ~(digits[node].ones ^ digits[other].ones) & ~unreached[other]
            farther |= nearer_types(digits[other], digits[node]) & ~unreached[other]
        _offer(levels[1], node, level & unreached[node])
        _offer(levels[2], node, farther & unreached[node])
        search.edges += len(neighbours_of(network, node))
    found, count, excess = empty(arena, _Excess, _WORD * len(nodes)), 0, 0
    unreached[search.failed] = search.stranded.count = 0
    while levels[0].count + levels[1].count + levels[2].count:
        here, top = levels[excess % _LEVELS], arena.top
        waiting, here.count = copied(arena, here.nodes[: here.count]), 0
        for node in waiting:
            types, here.types[node] = here.types[node] & unreached[node], 0
            if types:
                count = _note(found, count, node, excess, types)
                _reach(network, search, node, excess, types)
        release(arena, top)
        excess += not here.count
    for node in nodes:
        if unreached[node]:
            count, unreached[node] = _note(found, count, node, UNREACHABLE, unreached[node]), 0
    return found[:count]


@inlined
def _note(found: Vector[_Excess], count: int, node: int, excess: int, types: int) -> int:
    found[count].node, found[count].excess, found[count].types = node, excess, types
    return count + 1


@inlined
def _reach(network: Network, search: Search, node: int, excess: int, types: int) -> None:
    """Offer a way through a node to its neighbours that have none yet."""
    digits, levels, unreached = search.digits, search.levels, search.stranded.types
    unreached[node] &= ~types
    for other in neighbours_of(network, node):
        wanting = unreached[other] & types
        if wanting:
            nearer = wanting & nearer_types(digits[other], digits[node])
            farther = wanting & nearer_types(digits[node], digits[other])
            _offer(levels[excess % _LEVELS], other, nearer)
            _offer(levels[(excess + 1) % _LEVELS], other, wanting & ~nearer & ~farther)
            _offer(levels[(excess + 2) % _LEVELS], other, farther)
    search.edges += len(neighbours_of(network, node))


@helper
def _share_out(engine: Engine, search: Search, arena: Arena, found: Vector[_Excess]) -> None:
    """Only the first of the types that have the same excesses gets vectors of its own."""
    keys, counts = zeros(arena, np.int64, _WORD), zeros(arena, np.int32, _WORD)
    common, unlike, numbering = 0, 0, new_numbering(arena, _WORD)
    for each in found:
        common += each.types == search.needed
        types, token = each.types * (each.types != search.needed), mix(each.node, each.excess)
        while types:
            bit, types = lowest_bit(types), types & plus(types, -1, 1)
            keys[bit], counts[bit] = plus(keys[bit], token, 1), counts[bit] + 1
            engine.workspace.work_ns += _DETOUR_NS
        if each.node < engine.network.leaves:
            own = _own_bit(engine, search, each.node)
            unlike |= each.types if each.excess == UNREACHABLE else each.types & own
    examples, types = empty(arena, np.int32, _WORD), search.needed
    example_of, filled = empty(arena, np.int32, _WORD), 0
    for bit in range(_WORD):
        if types >> bit & 1:
            known = numbering.count
            number = number_of(numbering, mix(keys[bit], bit if unlike >> bit & 1 else NONE))
            if number == known:
                examples[number], filled, counts[bit] = bit, filled | 1 << bit, counts[bit] + common
                search.detours[bit].listed = empty(engine.workspace.scratch, Detour, counts[bit])
            example_of[bit] = examples[number]
    for each in found:
        _list(engine, search, each, each.types & filled, counts)
    for bit in range(_WORD):
        if (types & ~filled) >> bit & 1:
            same, like = search.detours[bit], search.detours[example_of[bit]]
            same.listed, same.leaves, same.farther = like.listed, like.leaves, like.farther


@inlined
def _own_bit(engine: Engine, search: Search, leaf: int) -> int:
    """That of a leaf's type, if it has no twin and is of the word. No path leads to it from it."""
    leaf_type = engine.distances.type_of[leaf]
    is_alone = len(members_of(engine.distances.twins, leaf_type)) == 1
    return (is_alone and leaf_type >> 6 == search.word) << (leaf_type & 63)


@inlined
def _list(engine: Engine, search: Search, each: _Excess, types: int, ends: Vector[Int32]) -> None:
    """Other leaves fill a type's list from its start, and the rest from its end."""
    node, workspace, leaves = each.node, engine.workspace, engine.network.leaves
    others = ~_own_bit(engine, search, node) if node < leaves else 0
    while types:
        bit, types = lowest_bit(types), types & plus(types, -1, 1)
        own = search.detours[bit]
        if others >> bit & 1:
            if not own.leaves:
                own.farther = zeros(workspace.scratch, np.int16, leaves)
                workspace.work_ns += leaves >> 4
            place, own.leaves, own.farther[node] = own.leaves, own.leaves + 1, each.excess
            if each.excess == UNREACHABLE:
                own.farther[node] -= row_of(engine.distances, _WORD * search.word + bit)[node]
        else:
            place = ends[bit] = ends[bit] - 1
        own.listed[place].node, own.listed[place].excess = node, each.excess
        workspace.work_ns += _DETOUR_NS
