"""Canonical labelling of a graph with coloured vertices and labelled edges.

BLISS alone is slow on fabrics, which are large and very symmetric. Five exact steps shrink its
input first: refine the colours, merge twins, drop edges that the colours imply, label each
connected component by itself, and tell unlike orbits apart. Colours, labels and neighbourhoods are
compared as 64-bit hashes.
"""

from itertools import pairwise
from typing import Any, NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers, components, plain_graph, roots_of
from fabricsearch.fabric.numbering import Kinds, ascending, number_hashes
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import (
    Hashes,
    Int32s,
    inner,
    scramble,
    wrap,
    zero_hashes,
    zeros,
)

_MAX_ROUNDS = 16
_RANK_BITS = 32
_MAX_PROBES, _MAX_PROBED_EDGES = 1000, 8_000_000
_FEW_VERTICES, _FEW_EDGES = 4000, 1000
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


class _Examples(NamedTuple):
    """One of each set of equal components.

    Example k has the vertices from `first[k]`, and the `edges` from `first_edge[k]`, which name
    them from 0. Vertex v of the whole graph is in one like `kind[v]`, where `like[v]` is its image.
    """

    first: Int32s
    cell: Int32s
    first_edge: Int32s
    edges: Edges
    kind: Int32s
    like: Int32s


class _Ties(NamedTuple):
    """The graph of the sets of `twins`, with only the edges that their cells do not imply.

    If no edge is left, nothing ties, and only `twins` has any elements.
    """

    twins: Kinds
    cell: Int32s
    component: Int32s
    examples: _Examples


def canonical_ranks(colour: Hashes, edges: Edges) -> Int32s:
    """A place for each vertex, such that isomorphic graphs become equal."""
    ranks, ties = _ranks_or_ties(colour, edges)
    return ranks if len(ranks) else _ranks_after(ties, *_tie_breakers(ties))


@loop
def _ranks_or_ties(colour: Hashes, edges: Edges) -> tuple[Int32s, _Ties]:
    """The ranks are empty if anything ties."""
    twins, keys, edges = _merge_twins(*_refined(colour, edges))
    order = ascending(keys)
    cell, edges = _without_complete_kinds(keys, order, edges)
    ranks, cell = _ranks_of_twins(twins, order), cell[: len(cell) if len(edges.a) else 0]
    component = roots_of(len(cell), edges.a, edges.b)
    ties = _Ties(twins, cell, component, _examples(component, cell, edges))
    return ranks[: 0 if len(cell) else len(ranks)], ties


@inner
def _ranks_of_twins(twins: Kinds, order: Int32s) -> Int32s:
    """Given the order of their sets."""
    ranks: Int32s = zeros(len(twins.of))
    start, taken = zeros(len(order)), 0
    for place in range(len(order)):
        start[order[place]], taken = taken, taken + twins.size[order[place]]
    for vertex in range(len(ranks)):
        ranks[vertex] = start[twins.of[vertex]]
        start[twins.of[vertex]] += 1
    return ranks


@inner
def _with_neighbours(own: Hashes, shown: Hashes, edges: Edges) -> Hashes:
    """A hash of each vertex's `own` value and the multiset of what its neighbours show."""
    total: Hashes = zero_hashes(len(own))
    token = zero_hashes(len(own))
    for vertex in range(len(own)):
        total[vertex], token[vertex] = scramble(scramble(own[vertex])), scramble(shown[vertex])
    edge = 0
    while edge < len(edges.a):
        a, gathered = edges.a[edge], wrap(0)
        own_token = token[a]
        while edge < len(edges.a) and edges.a[edge] == a:
            b, label, edge = edges.b[edge], edges.label[edge], edge + 1
            gathered = wrap(gathered + token[b] * label)
            total[b] = wrap(total[b] + own_token * label)
        total[a] = wrap(total[a] + gathered)
    return total


@inner
def _room_for(edges: int) -> Edges:
    return Edges(zeros(edges), zeros(edges), zero_hashes(edges))


@inner
def _sliced(edges: Edges, start: int, end: int) -> Edges:
    return Edges(edges.a[start:end], edges.b[start:end], edges.label[start:end])


@inner
def _among(edges: Edges, vertex: Int32s, out: Edges) -> Edges:
    """The edges with each vertex v called `vertex[v]`, and without those for which that is -1."""
    kept = 0
    for edge in range(len(edges.a)):
        one, other = vertex[edges.a[edge]], vertex[edges.b[edge]]
        if one >= 0 and other >= 0:
            out.a[kept], out.b[kept], out.label[kept] = one, other, edges.label[edge]
            kept += 1
    return _sliced(out, 0, kept)


@inner
def _refined(colour: Hashes, edges: Edges) -> tuple[Hashes, Edges]:
    """Refined colours, and the edges that they do not already imply.

    Once a vertex with a colour of its own has shown it to its neighbours, its edges say no more.
    """
    cells, room = 0, _room_for(len(edges.a))
    for _ in range(_MAX_ROUNDS):
        kinds = number_hashes(colour)
        if len(kinds.size) == len(colour):
            return colour, _sliced(edges, 0, 0)
        if len(kinds.size) == cells:
            break
        cells, colour, name = len(kinds.size), _with_neighbours(colour, colour, edges), kinds.of
        has_lone = False
        for vertex in range(len(colour)):
            name[vertex] = vertex if kinds.size[kinds.of[vertex]] > 1 else -1
            has_lone |= name[vertex] < 0
        if has_lone:
            edges = _among(edges, name, room)
    return colour, edges


_refine = loop(_refined)


@inner
def _merge_twins(colour: Hashes, edges: Edges) -> tuple[Kinds, Hashes, Edges]:
    """The sets of twins (same colour, same neighbours), and the coloured graph of those sets.

    Sets keep their leaders' order, so that repeated components come out equal, not just alike.
    """
    own, name = zero_hashes(len(colour)), zeros(len(colour))
    for vertex in range(len(colour)):
        own[vertex], name[vertex] = vertex, -1
    twins = number_hashes(_with_neighbours(colour, own, edges))
    for each in range(len(twins.size)):
        name[twins.example[each]] = each
        own[each] = wrap(scramble(colour[twins.example[each]]) + wrap(twins.size[each]))
    if len(twins.size) < len(colour):
        edges = _among(edges, name, _room_for(len(edges.a)))
    return twins, own[: len(twins.size)], edges


@inner
def _without_complete_kinds(colour: Hashes, order: Int32s, edges: Edges) -> tuple[Int32s, Edges]:
    """Each vertex's cell, in `order` of colour, and the edges that the cells do not imply.

    They imply a kind of edge that joins every pair from its two cells.
    """
    cell, size, cells = zeros(len(colour)), zeros(len(colour)), 0
    for place in range(len(order)):
        cells += place > 0 and colour[order[place]] != colour[order[place - 1]]
        cell[order[place]], size[cells] = cells, size[cells] + 1
    kinds, out, kept = number_hashes(_kind_hashes(cell, edges)), _room_for(len(edges.a)), 0
    for edge in range(len(edges.a)):
        one, other = cell[edges.a[edge]], cell[edges.b[edge]]
        pairs = size[one] * (size[one] - 1) // 2 if one == other else size[one] * size[other]
        if kinds.size[kinds.of[edge]] < pairs:
            out.a[kept], out.b[kept] = edges.a[edge], edges.b[edge]
            out.label[kept], kept = edges.label[edge], kept + 1
    return cell, _sliced(out, 0, kept)


@inner
def _kind_hashes(cell: Int32s, edges: Edges) -> Hashes:
    """Edges are of one kind if they have the same label and join the same two cells."""
    hashes: Hashes = zero_hashes(len(edges.a))
    for edge in range(len(hashes)):
        one, other = cell[edges.a[edge]], cell[edges.b[edge]]
        pair = min(one, other) * len(cell) + max(one, other)
        hashes[edge] = wrap(scramble(pair) + edges.label[edge])
    return hashes


_edge_hashes = loop(_kind_hashes)


def _tie_breakers(ties: _Ties) -> tuple[Int32s, Int32s]:
    """Each example's place among the forms, and the ranks of its vertices."""
    examples = ties.examples
    first, first_edge = examples.first.tolist(), examples.first_edge.tolist()
    if first[1] == len(ties.cell):
        return np.zeros(1, np.int32), _bliss_ranks(ties.cell, examples.edges).astype(np.int32)
    rank, forms = np.zeros(first[-1], np.int32), [0] * (len(first) - 1)
    for kind, (start, end) in enumerate(pairwise(first_edge)):
        if start < end:
            own, part = slice(first[kind], first[kind + 1]), _sliced(examples.edges, start, end)
            rank[own], forms[kind] = _ranks_and_form(examples.cell[own], part)
    place = {form: place for place, form in enumerate(sorted(forms))}
    return np.array([place[f] for f in forms], np.int32), rank


@loop
def _ranks_after(ties: _Ties, form: Int32s, rank: Int32s) -> Int32s:
    """By cell, and then by their component's form, name and ranks. The four fit in one number."""
    twins, cell, component, examples = ties
    keys = zero_hashes(len(cell))
    for vertex in range(len(cell)):
        high = cell[vertex] * len(cell) + form[examples.kind[vertex]]
        low = component[vertex] * len(cell) + rank[examples.like[vertex]]
        keys[vertex] = wrap(high) << wrap(_RANK_BITS) | wrap(low)
    return _ranks_of_twins(twins, ascending(keys))


@inner
def _examples(component: Int32s, cell: Int32s, edges: Edges) -> _Examples:
    vertices, count = len(cell), 0
    number, place, size, rows = zeros(vertices), zeros(vertices), zeros(vertices), zeros(vertices)
    for vertex in range(vertices):
        number[vertex] = count if component[vertex] == vertex else number[component[vertex]]
        place[vertex], count = size[number[vertex]], count + (component[vertex] == vertex)
        size[number[vertex]] += 1
    for edge in range(len(edges.a)):
        rows[number[edges.a[edge]]] += 1
    of, example, _ = number_hashes(_component_hashes(number, place, cell, edges)[:count])
    first, first_edge = zeros(len(example) + 1), zeros(len(example) + 2)
    for each in range(len(example)):
        first[each + 1] = first[each] + size[example[each]]
        first_edge[each + 2] = first_edge[each + 1] + rows[example[each]]
    kind, like, cells = zeros(vertices), zeros(vertices), zeros(first[len(example)])
    for vertex in range(vertices):
        kind[vertex], like[vertex] = of[number[vertex]], first[of[number[vertex]]] + place[vertex]
        cells[like[vertex]] = cell[vertex]
    out = _room_for(first_edge[len(example) + 1])
    for edge in range(len(edges.a)):
        a, b = edges.a[edge], edges.b[edge]
        if example[kind[a]] == number[a]:
            at = first_edge[kind[a] + 1]
            out.a[at], out.b[at], out.label[at] = place[a], place[b], edges.label[edge]
            first_edge[kind[a] + 1] = at + 1
    return _Examples(first, cells, first_edge[: len(first)], out, kind, like)


@inner
def _component_hashes(component: Int32s, place: Int32s, cell: Int32s, edges: Edges) -> Hashes:
    """For each component, a hash of its cells and edges as its places name them."""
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
    return ranks, _form(cell, ranks, edges)


@loop
def _form(cell: Int32s, ranks: Int32s, edges: Edges) -> int:
    own, shown = zero_hashes(len(cell)), zero_hashes(len(cell))
    for vertex in range(len(cell)):
        own[vertex], shown[vertex] = cell[vertex] * len(cell) + ranks[vertex], ranks[vertex]
    hashes = _with_neighbours(own, shown, edges)
    form: int = wrap(0)
    for vertex in range(len(cell)):
        form = wrap(form + scramble(hashes[vertex]))
    return form


def _bliss_ranks(cell: Int32s, edges: Edges) -> Integers:
    """BLISS finds orbits quickly, but can take exponential time to label a cell that has several.

    It then tries every order of the unlike parts. So cells are split by their orbits first.
    """
    graph, colours = _bliss_graph(cell, edges)
    if _has_few_generators(graph, colours):
        sparse, its_colours = graph, colours
        if len(edges.a) > _FEW_EDGES and len((hubbed := _with_hubs(cell, edges))[0]) > len(cell):
            sparse, its_colours = _bliss_graph(*hubbed)
        images = sparse.automorphism_group(sh="fl", color=its_colours)
        images = [image[: len(cell)] for image in images]
        vertices = np.tile(np.arange(len(cell)), len(images))
        orbit = components(len(cell), vertices, np.array(images, np.intp).ravel())
        finer = np.unique(_orbit_colours(cell, edges, orbit), return_inverse=True)[1]
        if finer.max() >= len(np.unique(cell)):
            colours[: len(cell)] = (max(colours) + 1 + finer).tolist()
    return np.argsort(graph.canonical_permutation(sh="fl", color=colours))[: len(cell)]


@loop
def _with_hubs(cell: Int32s, edges: Edges) -> tuple[Int32s, Edges]:
    """A graph with the same orbits and fewer edges, in which BLISS finds them several times faster.

    A *fan* is a vertex's edges of one label into one larger cell. Equal fans are replaced by a hub,
    which is joined to their vertices and to their far ends.
    """
    size, cells, a, b = zeros(len(cell)), 0, zeros(len(edges.a)), zeros(len(edges.a))
    for vertex in range(len(cell)):
        size[cell[vertex]], cells = size[cell[vertex]] + 1, max(cells, cell[vertex] + 1)
    keys = zero_hashes(len(a))
    for edge in range(len(a)):
        one, other = edges.a[edge], edges.b[edge]
        is_up = size[cell[one]] * cells + cell[one] < size[cell[other]] * cells + cell[other]
        a[edge], b[edge] = (one, other) if is_up else (other, one)
        own = a[edge] * cells + cell[b[edge]] if cell[one] != cell[other] else -1 - edge
        keys[edge] = wrap(scramble(own) * edges.label[edge])
    fans = number_hashes(keys)
    ends = zero_hashes(len(fans.size))
    for edge in range(len(a)):
        ends[fans.of[edge]] = wrap(ends[fans.of[edge]] + scramble(b[edge]) * edges.label[edge])
    for fan in range(len(ends)):  # Edges within a cell have no direction, so each stays alone.
        edge = fans.example[fan]
        ends[fan] = keys[edge] if cell[a[edge]] == cell[b[edge]] else ends[fan]
    alike = number_hashes(ends)
    hub, all_cells, count = zeros(len(alike.size)), zeros(len(cell) + len(alike.size)), len(cell)
    for vertex in range(len(cell)):
        all_cells[vertex] = cell[vertex]
    cell_for = zeros(cells)  # Hubs have a new cell for each that their fans go into.
    for each in range(len(hub)):
        height, width = alike.size[each], fans.size[alike.example[each]]
        if height * width > 2 * (height + width):
            far = cell[b[fans.example[alike.example[each]]]]
            if not cell_for[far]:
                cell_for[far], cells = cells, cells + 1
            hub[each], all_cells[count], count = count, cell_for[far], count + 1
    out, kept = _room_for(len(a)), 0
    for edge in range(len(a)):
        fan, label = fans.of[edge], edges.label[edge]
        own = hub[alike.of[fan]]
        if not own or fans.example[fan] == edge:
            out.a[kept], out.b[kept], out.label[kept] = a[edge], own if own else b[edge], label
            kept += 1
        if own and alike.example[alike.of[fan]] == fan:
            out.a[kept], out.b[kept], out.label[kept], kept = own, b[edge], label, kept + 1
    return all_cells[:count], _sliced(out, 0, kept)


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
