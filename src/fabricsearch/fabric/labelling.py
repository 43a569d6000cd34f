"""Canonical labelling of a graph with coloured vertices and labelled edges.

BLISS alone is slow on fabrics, which are large and very symmetric. Five exact steps shrink its
input first: refine the colours, merge twins, drop edges that the colours imply, label each
connected component by itself, and tell unlike orbits apart. Colours, labels and neighbourhoods are
compared as 64-bit hashes.
"""

from typing import Any, NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers, components, plain_graph
from fabricsearch.fabric.numbering import groups_of, kinds_of_hashes
from fabricsearch.kernels.portable import Hashes, Int32s, loop, scramble, wrap, zero_hashes, zeros

_MAX_ROUNDS = 16
_MAX_PROBES, _MAX_PROBED_EDGES = 1000, 8_000_000
_FEW_VERTICES = 4000
_MAX_IMAGES = 4_000_000


class Edges(NamedTuple):
    """Undirected edges. Labels are odd, and two edges between the same vertices differ in them."""

    a: Int32s
    b: Int32s
    label: Hashes


def mix(values: Integers) -> Hashes:
    """A hash of each value."""
    return _mixed(values.astype(np.uint64, copy=False))


@loop
def _mixed(values: Hashes) -> Hashes:
    hashes: Hashes = zero_hashes(len(values))
    for index in range(len(values)):
        hashes[index] = scramble(values[index])
    return hashes


def canonical_ranks(colour: Hashes, edges: Edges) -> Integers:
    """A place for each vertex, such that isomorphic graphs become equal."""
    colour, edges = _refine(colour, edges)
    twin_set, twin_colour, edges = _merge_twins(colour, edges)
    if len(edges.a):
        cell, edges = _without_complete_kinds(twin_colour, edges)
    ties = _tie_breakers(cell, edges) if len(edges.a) else ()
    keys = twin_set, *(each[twin_set] for each in (*ties, twin_colour))
    return _inverse(np.lexsort(keys))


def _inverse(order: Integers) -> Integers:
    ranks = np.empty_like(order)
    ranks[order] = np.arange(len(order))
    return ranks


@loop
def _with_neighbours(own: Hashes, shown: Hashes, edges: Edges) -> Hashes:
    """A hash of each vertex's `own` value and the multiset of what its neighbours show."""
    total: Hashes = zero_hashes(len(own))
    token = zero_hashes(len(own))
    for vertex in range(len(own)):
        total[vertex], token[vertex] = scramble(scramble(own[vertex])), scramble(shown[vertex])
    for edge in range(len(edges.a)):
        a, b, label = edges.a[edge], edges.b[edge], edges.label[edge]
        total[a] = wrap(total[a] + token[b] * label)
        total[b] = wrap(total[b] + token[a] * label)
    return total


@loop
def _among(edges: Edges, vertex: Int32s) -> Edges:
    """The edges with each vertex v called `vertex[v]`, and without those for which that is -1."""
    a, b, label = zeros(len(edges.a)), zeros(len(edges.a)), zero_hashes(len(edges.a))
    kept = 0
    for edge in range(len(a)):
        one, other = vertex[edges.a[edge]], vertex[edges.b[edge]]
        if one >= 0 and other >= 0:
            a[kept], b[kept], label[kept], kept = one, other, edges.label[edge], kept + 1
    return Edges(a[:kept], b[:kept], label[:kept])


def _refine(colour: Hashes, edges: Edges) -> tuple[Hashes, Edges]:
    """Refined colours, and the edges that they do not already imply.

    Once a vertex with a colour of its own has shown it to its neighbours, its edges say no more.
    """
    cells = 0
    for _ in range(_MAX_ROUNDS):
        cell, example, sizes = kinds_of_hashes(colour)
        if len(sizes) == len(colour):
            return colour, Edges(edges.a[:0], edges.b[:0], edges.label[:0])
        if len(sizes) == cells:
            break
        cells = len(sizes)
        colour = _with_neighbours(colour, colour, edges)
        if len(edges.a) and len(alone := example[sizes == 1]):
            vertex = np.arange(len(cell), dtype=np.int32)
            vertex[alone] = -1
            edges = _among(edges, vertex)
    return colour, edges


def _merge_twins(colour: Hashes, edges: Edges) -> tuple[Int32s, Hashes, Edges]:
    """Each vertex's set of twins (same colour, same neighbours), and the graph of those sets.

    Sets keep their leaders' order, so that repeated components come out equal, not just alike.
    """
    neighbourhood = _with_neighbours(colour, np.arange(len(colour), dtype=np.uint64), edges)
    twin_set, leaders, sizes = kinds_of_hashes(neighbourhood)
    if len(edges.a) and len(leaders) < len(colour):
        vertex = np.full_like(twin_set, -1)
        vertex[leaders] = twin_set[leaders]
        edges = _among(edges, vertex)
    return twin_set, mix(colour[leaders]) + sizes.astype(np.uint64), edges


def _without_complete_kinds(colour: Hashes, edges: Edges) -> tuple[Int32s, Edges]:
    """Each vertex's cell, in order of colour, and the edges that the cells do not imply."""
    kind, example, _ = kinds_of_hashes(colour)
    cell = _inverse(colour[example].argsort()).astype(np.int32).take(kind)
    kinds = kinds_of_hashes(_edge_hashes(cell, edges))
    return cell, _incomplete(cell, edges, kinds.of, kinds.size)


@loop
def _edge_hashes(cell: Int32s, edges: Edges) -> Hashes:
    """Edges are of one kind if they have the same label and join the same two cells."""
    hashes: Hashes = zero_hashes(len(edges.a))
    for edge in range(len(hashes)):
        one, other = cell[edges.a[edge]], cell[edges.b[edge]]
        pair = min(one, other) * len(cell) + max(one, other)
        hashes[edge] = wrap(scramble(pair) + edges.label[edge])
    return hashes


@loop
def _incomplete(cell: Int32s, edges: Edges, kind: Int32s, kind_size: Int32s) -> Edges:
    """The edges whose kind does not join every pair from its two cells."""
    a, b, label = zeros(len(edges.a)), zeros(len(edges.a)), zero_hashes(len(edges.a))
    size, kept = zeros(len(cell)), 0
    for vertex in range(len(cell)):
        size[cell[vertex]] += 1
    for edge in range(len(a)):
        one, other = cell[edges.a[edge]], cell[edges.b[edge]]
        pairs = size[one] * (size[one] - 1) // 2 if one == other else size[one] * size[other]
        if kind_size[kind[edge]] < pairs:
            a[kept], b[kept], label[kept] = edges.a[edge], edges.b[edge], edges.label[edge]
            kept += 1
    return Edges(a[:kept], b[:kept], label[:kept])


def _tie_breakers(cell: Int32s, edges: Edges) -> tuple[Integers, ...]:
    """Keys that order each cell, the weightiest last. Vertices that tie can go in any order."""
    vertices = len(cell)
    component = components(vertices, edges.a, edges.b)
    if not component.any():
        return (_bliss_ranks(cell, edges),)
    first, members = groups_of(component, vertices)
    place = (_inverse(members) - first[component]).astype(np.int32)
    like, examples, _ = kinds_of_hashes(_component_hashes(component, place, cell, edges))
    first_edge, own_edges = groups_of(component.take(edges.a), vertices)
    form, rank = np.zeros(vertices, np.uint64), np.zeros(vertices, np.intp)
    for root in examples[first_edge[examples] < first_edge[examples + 1]].tolist():
        own = members[first[root] : first[root + 1]]
        rows = own_edges[first_edge[root] : first_edge[root + 1]]
        part = Edges(place.take(edges.a[rows]), place.take(edges.b[rows]), edges.label[rows])
        rank[own], form[root] = _ranks_and_form(cell[own], part)
    example = examples[like[component]]
    return rank[members[first[example] + place]], component, form[example]


@loop
def _component_hashes(component: Int32s, place: Int32s, cell: Int32s, edges: Edges) -> Hashes:
    """At each component's lowest vertex, a hash of its cells and edges as its places name them."""
    hashes: Hashes = zero_hashes(len(cell))
    for vertex in range(len(cell)):
        token = scramble(-1 - place[vertex] * len(cell) - cell[vertex])
        hashes[component[vertex]] = wrap(hashes[component[vertex]] + token)
    for edge in range(len(edges.a)):
        a, b = edges.a[edge], edges.b[edge]
        token = scramble(place[a] * len(cell) + place[b])
        hashes[component[a]] = wrap(hashes[component[a]] + token * edges.label[edge])
    return hashes


def _ranks_and_form(cell: Int32s, edges: Edges) -> tuple[Integers, int]:
    """A component's canonical ranks, and a hash of the graph that they make."""
    ranks = canonical_ranks(mix(cell), edges)
    shown = ranks.astype(np.uint64)
    own = cell.astype(np.uint64) * np.uint64(len(cell)) + shown
    return ranks, int(mix(_with_neighbours(own, shown, edges)).sum())


def _bliss_ranks(cell: Int32s, edges: Edges) -> Integers:
    """BLISS finds orbits quickly, but can take exponential time to label a cell that has several.

    It then tries every order of the unlike parts. So cells are split by their orbits first.
    """
    graph, colours = _bliss_graph(cell, edges)
    if _has_few_generators(graph, colours):
        images = [image[: len(cell)] for image in graph.automorphism_group(sh="fl", color=colours)]
        vertices = np.tile(np.arange(len(cell)), len(images))
        orbit = components(len(cell), vertices, np.array(images, np.intp).ravel())
        finer = np.unique(_orbit_colours(cell, edges, orbit), return_inverse=True)[1]
        if finer.max() >= len(np.unique(cell)):
            colours[: len(cell)] = (max(colours) + 1 + finer).tolist()
    return np.argsort(graph.canonical_permutation(sh="fl", color=colours))[: len(cell)]


def _has_few_generators(graph: Any, colours: list[int]) -> bool:
    """igraph lists each one's every image. There are no more than the group's order has bits."""
    if len(colours) <= _FEW_VERTICES:
        return True
    try:
        order: int = graph.count_automorphisms(sh="fl", color=colours)
    except ValueError:  # Python refuses to read a number of thousands of digits.
        return False
    return order.bit_length() * len(colours) <= _MAX_IMAGES


def _orbit_colours(cell: Int32s, edges: Edges, orbit: Integers) -> Hashes:
    """Colours by cell and size of orbit. `orbit` has the lowest vertex of each vertex's orbit.

    Orbits that still tie are probed: mark one vertex, and see what refinement makes of the graph.
    """
    colour = mix(mix(cell) + np.bincount(orbit)[orbit].astype(np.uint64))
    leaders = np.unique(orbit)
    _, tie, sizes = np.unique(colour[leaders], return_inverse=True, return_counts=True)
    most = min(_MAX_PROBES, _MAX_PROBED_EDGES // len(edges.a))
    probed = (sizes > 1) & (sizes <= most)
    probed &= np.cumsum(sizes * probed) <= most
    seen = np.zeros_like(colour)
    for leader in leaders[probed[tie]]:
        marked = colour ^ (np.arange(len(cell)) == leader)
        seen[leader] = mix(_refine(marked, edges)[0]).sum()
    return colour + seen[orbit]


def _bliss_graph(cell: Int32s, edges: Edges) -> tuple[Any, list[int]]:
    """BLISS knows no edge labels, so an edge gets a coloured vertex in its middle.

    Between two cells, the commonest kind of edge can do without.
    """
    _, example, kind, count = np.unique(_edge_hashes(cell, edges), True, True, True)
    ends = np.sort([cell[edges.a[example]], cell[edges.b[example]]], axis=0).astype(np.int64)
    cells = ends[0] * len(cell) + ends[1]
    commonest_first = np.lexsort((-count, cells))
    plain = np.zeros(len(cells), np.bool_)
    plain[commonest_first[np.unique(cells[commonest_first], return_index=True)[1]]] = True
    marked = ~plain[kind]
    middle = len(cell) + np.arange(marked.sum())
    one = np.concatenate((edges.a[~marked], edges.a[marked], edges.b[marked]))
    other = np.concatenate((edges.b[~marked], middle, middle))
    colours = np.concatenate((cell, len(cell) + kind[marked]))
    return plain_graph(len(colours), one, other), colours.tolist()
