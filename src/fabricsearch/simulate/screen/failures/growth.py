"""A bound on what the loss of a switch with no GPUs does to any link's load.

If the loss lengthens no path between leaves, the same traffic enters the network, and uses only
paths that it used before. A node that loses `lost` of its `onward` capacity sends
onward / (onward - lost) times as much down the rest, or is lost too. A path meets one node at each
distance, so its chance grows by at most the product of each distance's greatest factor. A leaf that
passes no traffic on can only be the first of those nodes.
"""

import numpy as np

from fabricsearch.kernels.arena import clear, empty, new, release, vector_of
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.portable import Int64s
from fabricsearch.kernels.structs import Int8, Int32, Struct, Vector
from fabricsearch.kernels.tables import members_of
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.failures.crossing import Listing
from fabricsearch.simulate.screen.failures.outage import Ways, follow_paths
from fabricsearch.simulate.screen.loads.convoy import Level, new_level, wait
from fabricsearch.simulate.screen.wiring.distances import (
    Digits,
    digits_of,
    nearer_types,
    repeats_a_twin,
)
from fabricsearch.simulate.screen.wiring.network import edges_of
from fabricsearch.simulate.workload.costs import Floats

_BLOCK = 32
_NO_WAY = 2**31 - 1
_EDGE_NS, _BLOCK_NS = 4, 25


class _Paths(Struct):
    """Shortest paths to a block of types, each of which has a bit or a lane."""

    digits: Vector[Digits]
    passes: Vector[int]
    """As in `Ways`, for the same word."""
    shift: int
    """The block's place in the word that those are of."""
    busy: Vector[int]
    """By merged node: the types to which it has traffic."""
    onward_gbps: Vector[Int32]
    """By merged node and type: the capacity that leads nearer from one of the node's switches."""
    measured: Vector[Int8]
    """By merged node: whether that is filled in."""
    strands: Vector[Int32]
    """By type: whether the switch in hand is some neighbour's only way."""
    lost: Level
    upstream: Level
    """Those are the switches that are lost at one distance, and those that send to them."""
    place_of: Vector[Int32]
    lost_gbps: Vector[Int32]
    """By an upstream switch's place and by type, this is the capacity that it loses."""
    factors: Vector[float]
    """By type, it has three blocks: the product so far, the greatest at this distance, and the
    greatest whole product of a path that starts at a leaf which passes no traffic on."""


@kernel
def mark_reached(engine: Engine, listing: Listing, table: Int64s) -> None:
    """Set the bits, as in `Distances`, of the nodes that some demands start from or pass."""
    scratch, distances, reached = engine.workspace.scratch, engine.distances, vector_of(table)
    top, nodes, twins = scratch.top, distances.nodes, distances.twins
    while listing:
        start = 0
        for run in listing.runs:
            leaf_type = distances.type_of[run.target]
            for row in listing.rows[start : run.end]:
                source = twins.members[twins.first[distances.type_of[row.source]]]
                reached[(leaf_type >> 6) * nodes + source] |= 1 << (leaf_type & 63)
            start = run.end
        listing = listing.following
    for word in range(len(reached) // nodes):
        own = reached[word * nodes :]
        follow_paths(engine.network, distances, word, own, own, empty(scratch, np.int64, nodes))
    release(scratch, top)


@kernel
def raise_growth(
    engine: Engine,
    ways: Ways,
    switches: Indices,
    first: int,
    end: int,
    reached: Int64s,
    growth: Floats,
) -> None:
    """Each switch's factor, for paths to some types of leaf. Infinite if one is lengthened.

    Only paths from nodes that are `reached` count, unless that table is empty.
    """
    scratch, top, factors = (
        engine.workspace.scratch,
        engine.workspace.scratch.top,
        vector_of(growth),
    )
    paths, count = new(scratch, _Paths), len(engine.switches.size)
    paths.busy = empty(scratch, np.int64, engine.distances.nodes)
    paths.measured = empty(scratch, np.int8, len(paths.busy))
    paths.onward_gbps = empty(scratch, np.int32, _BLOCK * len(paths.busy))
    paths.strands = empty(scratch, np.int32, _BLOCK)
    paths.lost, paths.upstream = new_level(scratch, count), new_level(scratch, count)
    paths.place_of = empty(scratch, np.int32, count)
    paths.lost_gbps = empty(scratch, np.int32, _BLOCK * count)
    paths.factors = empty(scratch, np.float64, 3 * _BLOCK)
    for start in range(first, end, _BLOCK):
        _begin_block(engine, paths, start, end, vector_of(reached))
        paths.passes = ways.passes[(start >> 6) * engine.distances.nodes :]
        for index, switch in enumerate(vector_of(switches)):
            if factors[index] < np.inf and paths.busy[engine.cell_of[switch]]:
                factors[index] = max(factors[index], _neighbours_growth(engine, paths, switch))
                types = 0
                for lane, strands in enumerate(paths.strands):
                    types |= strands << lane
                if types:
                    factors[index] = max(factors[index], _growth(engine, paths, types, switch))
    release(scratch, top)


@helper
def _begin_block(engine: Engine, paths: _Paths, start: int, end: int, reached: Vector[int]) -> None:
    distances, twins, count = engine.distances, engine.distances.twins, min(_BLOCK, end - start)
    paths.digits, paths.shift = digits_of(distances, start >> 6), start & 63
    for node in range(distances.nodes):
        types = reached[(start >> 6) * distances.nodes + node] if len(reached) else -1
        paths.busy[node] = (types >> paths.shift & (1 << count) - 1) * (
            not repeats_a_twin(distances, node)
        )
    for lane in range(count):
        if len(members_of(twins, start + lane)) == 1:
            paths.busy[members_of(twins, start + lane)[0]] &= ~(1 << lane)
    clear(paths.measured)
    engine.workspace.work_ns += 2 * distances.nodes


@inlined
def _sent(paths: _Paths, tail: int, head: int) -> int:
    """The types whose traffic goes from one merged node to its neighbour."""
    return nearer_types(paths.digits[tail], paths.digits[head]) >> paths.shift & paths.busy[tail]


@inlined
def _onward_gbps(engine: Engine, paths: _Paths, node: int) -> Vector[Int32]:
    network, onward = engine.network, paths.onward_gbps[_BLOCK * node : _BLOCK * (node + 1)]
    if not paths.measured[node]:
        paths.measured[node] = 1
        clear(onward)
        for edge in edges_of(network, node):
            types = _sent(paths, node, network.head[edge])
            if types:
                _add_to(
                    onward, types, network.gbps[edge] * network.links[edge] // network.size[node]
                )
        engine.workspace.work_ns += _EDGE_NS * len(edges_of(network, node))
    return onward


@vectorised
def _add_to(onward: Vector[Int32], types: int, gbps: int) -> None:
    for lane in range(_BLOCK):
        onward[lane] += gbps if types & 1 << lane else 0


@vectorised
def _least_onward(onward: Vector[Int32], types: int, lost: int, strands: Vector[Int32]) -> int:
    """Of a neighbour, for the types that it sends to the switch. Where it has no other, mark it."""
    least = _NO_WAY
    for lane in range(_BLOCK):
        capacity = onward[lane]
        gbps = capacity if types & 1 << lane else _NO_WAY
        strands[lane] |= gbps == lost
        other = _NO_WAY if gbps == lost else gbps
        least = other if other < least else least
    return least


@helper
def _neighbours_growth(engine: Engine, paths: _Paths, switch: int) -> float:
    """The greatest factor at a switch's own neighbours, for a whole block at once.

    There is more only for the types that it marks in `strands`.
    """
    network, strands, most, lost = engine.switches, paths.strands, 1.0, 0
    own, end = engine.cell_of[switch], network.first[switch + 1]
    clear(strands)
    for edge in edges_of(network, switch):
        above = network.head[edge]
        types = _sent(paths, engine.cell_of[above], own)
        if not types:
            continue
        lost += network.gbps[edge] * network.links[edge]
        if edge + 1 < end and network.head[edge + 1] == above:
            continue
        onward = _onward_gbps(engine, paths, engine.cell_of[above])
        least = _least_onward(onward, types, lost, strands)
        most, lost = most if least == _NO_WAY else max(most, least / (least - lost)), 0
    engine.workspace.work_ns += _EDGE_NS * len(edges_of(network, switch))
    return most


@helper
def _growth(engine: Engine, paths: _Paths, types: int, switch: int) -> float:
    """The greatest whole factor of some types. Each step goes one link farther from them."""
    network, cell_of, lost, upstream = engine.switches, engine.cell_of, paths.lost, paths.upstream
    factors, most = paths.factors, 1.0
    for lane in range(len(factors)):
        factors[lane] = 1.0
    wait(lost, switch, types)
    while lost.count:
        for below in lost.nodes[: lost.count]:
            types, lost.types[below] = lost.types[below], 0
            for edge in edges_of(network, below):
                above = network.head[edge]
                sent = _sent(paths, cell_of[above], cell_of[below]) & types
                if sent:
                    gbps = network.gbps[edge] * network.links[edge]
                    _add_to(_lost_gbps(paths, above, sent), sent, gbps)
            engine.workspace.work_ns += _EDGE_NS * len(edges_of(network, below))
        lost.count = 0
        for place, above in enumerate(upstream.nodes[: upstream.count]):
            onward, upstream.types[above] = _onward_gbps(engine, paths, cell_of[above]), 0
            passed = paths.passes[cell_of[above]] >> paths.shift
            lost_gbps, may_strand = paths.lost_gbps[_BLOCK * place :], above >= network.leaves
            stranded = _raise_factors(onward, lost_gbps, passed, may_strand, factors)
            if stranded:
                wait(lost, above, stranded)
        engine.workspace.work_ns += _BLOCK_NS * (1 + upstream.count)
        upstream.count = 0
        for lane in range(_BLOCK):
            factors[lane], factors[_BLOCK + lane] = factors[lane] * factors[_BLOCK + lane], 1.0
    for factor in factors:
        most = max(most, factor)
    return most


@inlined
def _lost_gbps(paths: _Paths, switch: int, types: int) -> Vector[Int32]:
    """Put a switch upstream, and give it a row of zeros if it is new there."""
    if not paths.upstream.types[switch]:
        paths.place_of[switch] = paths.upstream.count
        clear(paths.lost_gbps[_BLOCK * paths.upstream.count :][:_BLOCK])
    wait(paths.upstream, switch, types)
    return paths.lost_gbps[_BLOCK * paths.place_of[switch] :]


@vectorised
def _raise_factors(
    onward: Vector[Int32],
    lost: Vector[Int32],
    passed: int,
    may_strand: bool,
    factors: Vector[float],
) -> int:
    """Count one switch that loses some capacity. Returns the types for which it is lost too."""
    stranded = 0
    for lane in range(_BLOCK):
        capacity, loss = onward[lane], lost[lane]
        is_stranded = (loss > 0) & (loss == capacity) & may_strand
        factor = capacity / (capacity - loss)
        counts, is_passed = (loss > 0) & (not is_stranded), passed >> lane & 1 != 0
        step, first = factors[_BLOCK + lane], factors[2 * _BLOCK + lane]
        whole = factors[lane] * factor
        factors[_BLOCK + lane] = factor if counts & is_passed & (factor > step) else step
        factors[2 * _BLOCK + lane] = whole if counts & (not is_passed) & (whole > first) else first
        stranded |= int(is_stranded) << lane
    return stranded
