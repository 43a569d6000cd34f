"""Spread the demands to some leaves over the shortest paths to them.

All the traffic to one leaf moves together, from the farthest nodes first, and each node splits it
between the links that lead one step nearer. Where a flow's paths meet again its p² is taken as the
sum of theirs, which is too low. That is mended after a leaf's parallel links, and on the last hop.

Eight leaves' traffic makes a *convoy*, with a place for each in the processor's vectors. Their
types are of one word of the `Distances`, so a few bits tell for which of them an edge leads on.
Leaves that are near each other share most of their hops.
"""

from fabricsearch.kernels.arena import address_of, clear
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.lanes import DOUBLES, lanes_at, lanes_meeting
from fabricsearch.kernels.moments import moments
from fabricsearch.kernels.parts import separate
from fabricsearch.kernels.structs import Int32, Vector
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.loads.convoy import (
    HASHED,
    SURE,
    Spreader,
    Start,
    add_to_slot,
    let_go,
    wait,
)
from fabricsearch.simulate.screen.loads.demands import Demand
from fabricsearch.simulate.screen.loads.hops import (
    hops_of,
    last_hops_of,
    list_last_hops,
    without_dead_ends,
)
from fabricsearch.simulate.screen.loads.splitting import arrive, pass_on
from fabricsearch.simulate.screen.loads.spraying import note_visit, spray
from fabricsearch.simulate.screen.wiring.distances import (
    Detour,
    Detours,
    Digits,
    digits_of,
    row_of,
)
from fabricsearch.simulate.screen.wiring.network import edges_of

_TARGET_NS, _ROW_NS, _NODE_NS, _HOP_NS = 30, 3, 25, 5
_CACHED_NODES = 4096
"""With more, most of what a hop reads is not in the processor's cache, and none of a node."""


@helper
def steer(spreader: Spreader, failed: int, avoided: int) -> None:
    """Spread what has entered, and set the way for what follows. At most one is not NONE.

    Demands from a `failed` node or to it take their old paths. With an `avoided` one, only what
    changes is added when the traffic goes round it. It must then be on a path of every demand, but
    at neither end. No source may be stranded, the detours must have a `fork`, and the
    traffic may not be weighed.
    """
    spread(spreader)
    for ways, node in enumerate((spreader.avoided, avoided)):
        if node != NONE:
            spreader.dead_ends[node] = -ways
    spreader.failed, spreader.avoided = failed, avoided


@helper
def enter(
    spreader: Spreader, targets: Vector[Int32], rows: Vector[Demand], sign: float, detours: Detours
) -> None:
    """Give each of some leaves these demands, or with a sign of -1 take them off.

    The leaves must have the same neighbours. The demands may wait until the next `spread`, and are
    quickest if they come in the order of their targets' types. `detours` may be unset.
    """
    leaf_type, times = spreader.distances.type_of[targets[0]], sign * len(targets)
    away, bit = row_of(spreader.distances, leaf_type), 1 << (leaf_type & 63)
    fork, listed = UNREACHABLE, detours.listed if detours else spreader.places[0].stranded[:0]
    if spreader.avoided != NONE:
        fork = detours.fork if len(listed) else away[spreader.avoided] + 1
    if spreader.count == DOUBLES or spreader.word != leaf_type >> 6 or spreader.fork != fork:
        spread(spreader)
    place, farther = spreader.count, away[:0]
    spreader.count, spreader.word, spreader.fork = place + 1, leaf_type >> 6, fork
    spreader.places[place].targets, spreader.bits[place] = targets, bit
    spreader.places[place].stranded = listed if spreader.avoided != NONE else listed[:0]
    for detour in spreader.places[place].stranded:
        spreader.dead_ends[detour.node] |= bit
    spreader.places[place].detours = listed if spreader.avoided == NONE else listed[:0]
    if len(spreader.places[place].detours):
        spreader.has_detours, farther = 1, detours.farther
    sure, stages, starts = spreader.sure[place:], spreader.stages[place:], spreader.starts
    is_plain, longest = spreader.avoided == NONE and not len(listed), spreader.longest
    for row in rows:
        source = row.source
        length = away[source] + (farther[source] if len(farther) else 0)
        longest = max(longest, length)
        if is_plain and spreader.uplink_of[source] != NONE and 1 < length < UNREACHABLE:
            _send_up(spreader, place, row, times, length - 1)
        elif length != UNREACHABLE:
            start = starts[spreader.start_of[source]]
            if not spreader.sure_types[source] or start.length != length:
                spreader.start_of[source] = spreader.start_count
                start = _new_start(spreader, source, length)
            start.types |= bit
            spreader.sure_types[source] |= bit
            sure[SURE * source] += times * row.size
            sure[SURE * source + DOUBLES] += times * row.square
            stages[DOUBLES * source] |= row.stages
    spreader.longest = longest
    spreader.workspace.work_ns += _TARGET_NS + _ROW_NS * len(rows)


@inlined
def _send_up(spreader: Spreader, place: int, row: Demand, times: float, length: int) -> None:
    """Over its source's only edge. A convoy has few demands from one leaf, so each goes alone."""
    edge = spreader.uplink_of[row.source]
    head, style = spreader.network.head[edge], spreader.styles.listed[spreader.styles.of_edge[edge]]
    if head == spreader.failed:
        return
    load = moments(0.0, row.size, row.square, row.square) * style.arriving * times
    add_to_slot(spreader.sums, spreader.folding.of_edge[edge], load, row.stages)
    if not spreader.stages[DOUBLES * head + place]:
        _new_start(spreader, head, length).types = spreader.bits[place]
    spreader.stages[DOUBLES * head + place] |= row.stages
    hashed = spreader.hashed[HASHED * head + place :]
    hashed[0] += load.mean
    hashed[DOUBLES] += load.square
    hashed[2 * DOUBLES] += load.squared_mean * style.parallel


@inlined
def _new_start(spreader: Spreader, source: int, length: int) -> Start:
    number, start = spreader.start_count, spreader.starts[spreader.start_count]
    start.node, start.length, start.types = source, length, 0
    start.behind, spreader.waiting[length] = spreader.waiting[length], number
    spreader.start_count = number + 1
    spreader.farthest = max(spreader.farthest, length)
    return start


@helper
def _with_detours(spreader: Spreader, healthy: Vector[Digits]) -> Vector[Digits]:
    """Add each place's excesses to a copy of the digits. Neighbours often have the same."""
    digits, places, types = spreader.detoured, spreader.places[: spreader.count], 0
    _copy_digits(healthy, digits)
    spreader.workspace.work_ns += len(digits) >> 2
    for place, own in enumerate(places):
        after, types = places[min(place + 1, len(places) - 1)].detours, types | spreader.bits[place]
        if place + 1 == len(places) or not _are_one(own.detours, after):
            for detour in own.detours:
                old, new = healthy[detour.node], digits[detour.node]
                one, two = -(detour.excess & 1), -(detour.excess >> 1 & 1)
                reached = types * (detour.excess != UNREACHABLE)
                new.ones = new.ones & ~types | (old.ones ^ one) & reached
                new.twos = new.twos & ~types | (old.twos ^ two ^ old.ones & one) & reached
            types = 0
    return digits


@inlined
def _are_one(some: Vector[Detour], others: Vector[Detour]) -> bool:
    return len(some) == len(others) > 0 and address_of(some[0]) == address_of(others[0])


@vectorised
def _copy_digits(old: Vector[Digits], into: Vector[Digits]) -> None:
    for node in range(len(old)):
        into[node].ones, into[node].twos = old[node].ones, old[node].twos


@separate
def spread(spreader: Spreader) -> None:
    """Take all that has entered to its targets, and add it to the links' sums."""
    if not spreader.count:
        return
    here, nearer, fork, work_ns = spreader.here, spreader.nearer, spreader.fork, 0
    bits, healthy = lanes_at(spreader.bits, 0), digits_of(spreader.distances, spreader.word)
    digits = _with_detours(spreader, healthy) if spreader.has_detours else healthy
    slowdown = 1 + (len(healthy) > _CACHED_NODES)
    for length in range(spreader.farthest, 0, -1):
        while spreader.waiting[length] != NONE:
            start = spreader.starts[spreader.waiting[length]]
            spreader.waiting[length] = start.behind
            wait(here, start.node, start.types)
        if length == 1 and not spreader.weighs:
            arrive(spreader)
        is_listed = length == 2 and list_last_hops(spreader, here, nearer)
        for node in here.nodes[: here.count]:
            types, here.types[node], hops = here.types[node], 0, spreader.hops[:0]
            if length > 1:
                if is_listed:
                    hops = last_hops_of(spreader, node)
                else:
                    hops = hops_of(
                        spreader, healthy if node == spreader.failed else digits, node, types
                    )
                    work_ns += len(edges_of(spreader.network, node))
                lost, may_be_source = hops[:0], spreader.sure_types[node] & types * (length < fork)
                if spreader.avoided != NONE and (length == fork or may_be_source):
                    hops, lost = without_dead_ends(spreader, node, hops, length == fork)
                if len(hops) and not spreader.weighs:
                    pass_on(spreader, nearer, node, hops, lost, length <= fork)
                work_ns += _HOP_NS * len(hops)
            spreader.last_hop_of[node] = NONE
            if spreader.weighs:
                note_visit(spreader, nearer, node, types, length, hops)
            else:
                let_go(spreader, node, types, lanes_meeting(bits, types))
        work_ns, here.count = work_ns + slowdown * _NODE_NS * here.count, 0
        here, nearer = nearer, here
    if spreader.weighs:
        spray(spreader)
    clear(spreader.bits)
    for place in spreader.places[: spreader.count]:
        for detour in place.stranded:
            spreader.dead_ends[detour.node] = 0
    spreader.count = spreader.farthest = spreader.start_count = spreader.has_detours = 0
    spreader.workspace.work_ns += slowdown * work_ns
