"""How far every node is from every leaf.

Leaves that have the same links are *twins*, and of one type. No shortest path from or to a leaf
crosses its twin, so one row of distances serves them all. In it a type's own leaves are 2 away.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, clear, empty, new, release, zeros
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.structs import Int16, Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Groups,
    counting,
    grouped,
    lowest_bit,
    mix,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.wiring.network import (
    Network,
    edges_of,
    link_keys,
    numbered,
    own_colours,
)

_DIGITS = 15
_EDGE_NS = 1
_FEW_EDGES = 2
"""Traffic to a leaf that has only so many is spread about as fast as it is compared."""


class Digits(Struct):
    """The last bit of a node's distances from 64 types, and the bit before that."""

    ones: int
    twos: int


class Detour(Struct):
    """A node is so much farther from some type of leaf, or its `excess` is UNREACHABLE."""

    node: Int32
    excess: Int32


class Detours(Struct):
    """All that a failure makes on the way to one type."""

    listed: Vector[Detour]
    leaves: int
    """The first so many of those are other leaves."""
    farther: Vector[Int16]
    """By leaf, how much farther it is. There are none if no other leaf is."""
    fork: int
    """If any are listed: the distance of the nodes that pass traffic on and lose only some ways.

    It is UNREACHABLE if there are none, and NONE if traffic can meet two nodes that lose ways.
    """


class Distances(Struct):
    """In a table of bits, bit i of `[word x nodes + node]` is about type 64 word + i."""

    nodes: int
    switches: int
    types: int
    type_of: Vector[Int32]
    """By leaf. Types that are near each other mostly have near numbers."""
    twins: Groups
    """Each type's leaves."""
    twin_place: Vector[Int32]
    """By leaf: where it stands among those."""
    pod_of: Vector[Int32]
    """By leaf: a number for those with the same neighbours, which have equal rows, or else NONE."""
    table: Vector[Int16]
    """By type and switch. GPUs that forward are left out, since they are so many."""
    digits: Vector[Digits]
    """A table of bits."""


@inlined
def row_of(distances: Distances, leaf_type: int) -> Vector[Int16]:
    """Every switch's distance from a leaf of that type. The leaf's own is not 0."""
    return distances.table[leaf_type * distances.switches :][: distances.switches]


@inlined
def repeats_a_twin(distances: Distances, node: int) -> bool:
    """Whether it is a leaf, and not the first of its type."""
    twins = distances.twins
    return node < len(twins.members) and twins.members[twins.first[distances.type_of[node]]] != node


@inlined
def digits_of(distances: Distances, word: int) -> Vector[Digits]:
    """By node."""
    return distances.digits[word * distances.nodes : (word + 1) * distances.nodes]


@inlined
def nearer_types(tail: Digits, head: Digits) -> int:
    """Those to which an edge leads. Its ends' distances differ by 1 at most, so two bits tell."""
    return (tail.ones ^ head.ones) & (tail.twos ^ tail.ones ^ head.twos)


@helper
def sort_by_type(scratch: Arena, distances: Distances, leaves: Vector[Int32]) -> None:
    """No leaf may come twice."""
    present, count = zeros(scratch, np.int64, (len(distances.type_of) + 63) >> 6), 0
    for leaf in leaves:
        present[distances.twin_place[leaf] >> 6] |= 1 << (distances.twin_place[leaf] & 63)
    for word, bits in enumerate(present):
        while bits:
            leaves[count] = distances.twins.members[64 * word + lowest_bit(bits)]
            bits, count = bits & plus(bits, -1, 1), count + 1


@helper
def distances_of(workspace: Workspace, network: Network) -> Distances:
    """Search from 64 types at once, and keep each binary digit of the distances as a word."""
    lasting, scratch, nodes = workspace.lasting, workspace.scratch, len(network.size)
    distances, leaves = new(lasting, Distances), network.leaves
    keys = link_keys(scratch, network, own_colours(scratch, nodes), 0)
    distances.nodes, distances.type_of = nodes, empty(lasting, np.int32, leaves)
    types = distances.types = _number_types(scratch, network, keys, distances.type_of)
    distances.twins = grouped(lasting, distances.type_of, counting(scratch, leaves), types)
    distances.twin_place = empty(lasting, np.int32, leaves)
    for place, leaf in enumerate(distances.twins.members):
        distances.twin_place[leaf] = place
    distances.pod_of = _pods(workspace, network)
    words, distances.table = (types + 63) // 64, empty(lasting, np.int16, types * network.switches)
    distances.switches = network.switches
    distances.digits = empty(lasting, Digits, words * nodes)
    for word in range(words):
        top = scratch.top
        seen, digits = zeros(scratch, np.int64, nodes), zeros(scratch, np.int64, _DIGITS * nodes)
        farthest = _search(workspace, network, distances, word, seen, digits)
        for node, last in enumerate(digits_of(distances, word)):
            last.ones, last.twos = digits[node], digits[nodes + node]
        _write_rows(scratch, distances, word, seen, digits, farthest)
        release(scratch, top)
    return distances


@helper
def _number_types(
    scratch: Arena, network: Network, keys: Vector[int], type_of: Vector[Int32]
) -> int:
    """Each leaf is followed by those that share a neighbour with it. Returns the count."""
    numbering, seen = new_numbering(scratch, len(type_of)), zeros(scratch, np.int8, len(keys))
    for leaf in range(len(type_of)):
        type_of[leaf] = number_of(numbering, keys[leaf])
        for edge in edges_of(network, leaf):
            above = network.head[edge]
            for other in edges_of(network, above) if not seen[above] else range(0):
                if network.head[other] < len(type_of):
                    number_of(numbering, keys[network.head[other]])
            seen[above] = 1
    return numbering.count


@helper
def _pods(workspace: Workspace, network: Network) -> Vector[Int32]:
    keys = zeros(workspace.scratch, np.int64, network.leaves)
    for leaf in range(network.leaves):
        last = NONE
        for edge in edges_of(network, leaf):
            if network.head[edge] != last:
                keys[leaf], last = mix(keys[leaf], network.head[edge]), network.head[edge]
    pod_of = empty(workspace.lasting, np.int32, network.leaves)
    sizes = zeros(workspace.scratch, np.int32, numbered(workspace.scratch, keys, pod_of))
    for pod in pod_of:
        sizes[pod] += 1
    for leaf, pod in enumerate(pod_of):
        if sizes[pod] == 1 or len(edges_of(network, leaf)) <= _FEW_EDGES:
            pod_of[leaf] = NONE
    return pod_of


@helper
def _search(
    workspace: Workspace,
    network: Network,
    distances: Distances,
    word: int,
    seen: Vector[int],
    digits: Vector[int],
) -> int:
    """Breadth first. Returns the greatest distance."""
    scratch, nodes, twins = workspace.scratch, len(seen), distances.twins
    frontier, arriving = zeros(scratch, np.int64, nodes), zeros(scratch, np.int64, nodes)
    for bit in range(min(64, distances.types - 64 * word)):
        for edge in edges_of(network, twins.members[twins.first[64 * word + bit]]):
            frontier[network.head[edge]] |= 1 << bit
    length, growing = 0, True
    while growing:
        length, growing = length + 1, False
        for node in range(nodes):
            news = frontier[node] & ~seen[node]
            if news:
                seen[node], growing, digit = seen[node] | news, True, 0
                while length >> digit:
                    digits[digit * nodes + node] |= news * (length >> digit & 1)
                    digit += 1
                if not repeats_a_twin(distances, node):
                    for edge in edges_of(network, node):
                        arriving[network.head[edge]] |= news
        clear(frontier)
        frontier, arriving = arriving, frontier
    workspace.work_ns += _EDGE_NS * (length * nodes + min(length, 64) * len(network.head))
    return length - 1


@helper
def _write_rows(
    scratch: Arena,
    distances: Distances,
    word: int,
    seen: Vector[int],
    digits: Vector[int],
    farthest: int,
) -> None:
    """Those of a word's types, from quarters of words, which are as narrow as the rows."""
    switches, count = distances.switches, 1
    while farthest >> count:
        count += 1
    quarters = empty(scratch, np.int16, (count + 1) * switches)
    masks = empty(scratch, np.int16, 3)
    for bit in range(min(64, distances.types - 64 * word)):
        row, masks[0] = row_of(distances, 64 * word + bit), 1 << (bit & 15)
        clear(row)
        for digit in range(count + 1):
            quarter = quarters[digit * switches :][:switches]
            if not bit & 15:
                _narrow(digits[digit * len(seen) :] if digit < count else seen, bit, quarter)
            masks[1], masks[2] = (1 << digit, 0) if digit < count else (0, UNREACHABLE)
            _add_digit(quarter, masks, row)


@vectorised
def _narrow(words: Vector[int], shift: int, quarters: Vector[Int16]) -> None:
    for node in range(len(quarters)):
        quarters[node] = words[node] >> shift


@vectorised
def _add_digit(quarters: Vector[Int16], masks: Vector[Int16], row: Vector[Int16]) -> None:
    """`masks` has a bit, and what to add where it is set and where not. They keep lanes narrow."""
    bit, if_set, if_not = masks[0], masks[1], masks[2]
    for node in range(len(row)):
        row[node] |= if_set if quarters[node] & bit else if_not
