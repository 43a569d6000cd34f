"""Route again the healthy demands that have a failed switch on one of their paths.

The leaves of a pod often have the same demands. Those then go together until their last hop.
"""

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    copied,
    empty,
    new,
    release,
    struct_at,
    zeros,
)
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.parts import separate
from fabricsearch.kernels.structs import Int16, Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Groups,
    bits_of,
    grouped,
    members_of,
    mix,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.failures.outage import Outage
from fabricsearch.simulate.screen.loads.circles import Circles
from fabricsearch.simulate.screen.loads.demands import (
    Demand,
    copy_demand,
    forget_demands,
    merged_rows,
    rows_to,
)
from fabricsearch.simulate.screen.loads.gathering import gather, new_gatherer
from fabricsearch.simulate.screen.loads.share import NO_LIMIT
from fabricsearch.simulate.screen.loads.spreading import enter, steer
from fabricsearch.simulate.screen.wiring.distances import Detours, row_of, sort_by_type
from fabricsearch.simulate.screen.wiring.slots import Folding

_ODD = 0x2545F4914F6CDD1D
_ROW_NS, _RUN_NS, _KEY_NS = 12, 5, 3
_ROUND, _BEFORE, _AFTER = range(3)
MOST_KEPT_BYTES = 200 << 20
"""Past this, demands are listed again for every failure."""


class Run(Struct):
    """The demands to one leaf end before this row."""

    target: Int32
    end: Int32


class Row(Struct):
    """A demand. Millions of them come in a few thousand kinds, which are kept once."""

    source: Int32
    kind: Int32


class Listing(Struct):
    """The unfolded demands to the leaves that rank before `end`, but for earlier listings'."""

    end: int
    runs: Vector[Run]
    rows: Vector[Row]
    kinds: Vector[Demand]
    """In place of a source, each has the distance between its leaves."""
    following: "Listing"
    """Not set if there was no room to keep it."""


class _Crossing(Struct):
    """The demands of a listing that have a node on their paths, grouped by their targets."""

    targets: Groups
    """Each group's are of one pod, and have the same demands."""
    first: Vector[Int32]
    """By group: where its rows begin."""
    rows: Vector[Row]
    kinds: Vector[Demand]
    room: Vector[Demand]


@helper
def listing_from(
    engine: Engine, arena: Arena, circles: Circles, wanted: Vector[Int32], first: int, end: int
) -> Listing:
    """For some of the ranks from `first` up to `end`, and only to leaves that are `wanted`."""
    demands, listing, count = engine.demands, new(arena, Listing), 0
    gatherer = new_gatherer(engine.planner, circles, demands, wanted)
    listing.end = gather(gatherer, first, end, NO_LIMIT)
    listing.runs = empty(arena, Run, demands.count)
    sort_by_type(demands.arena, engine.distances, demands.targets[: demands.count])
    for index, run in enumerate(listing.runs):
        run.target = demands.targets[index]
        count = run.end = count + len(merged_rows(demands, run.target))
    numbering, kinds = new_numbering(demands.arena, count), empty(demands.arena, Demand, count)
    listing.rows, count = empty(arena, Row, count), 0
    for run in listing.runs:
        away = row_of(engine.distances, engine.distances.type_of[run.target])
        for demand in rows_to(demands, run.target):
            row, count = listing.rows[count], count + 1
            row.source, demand.source = demand.source, away[demand.source]
            row.kind = number_of(numbering, _demand_key(demand))
            copy_demand(demand, kinds[row.kind])
    listing.kinds = copied(arena, kinds[: numbering.count])
    engine.workspace.work_ns += _ROW_NS * count
    forget_demands(demands)
    return listing


@inlined
def _demand_key(demand: Demand) -> int:
    key = plus(bits_of(demand.size), demand.stages << 32 | demand.source, _ODD)
    return mix(key, bits_of(demand.square))


@kernel
def listed(
    engine: Engine, arena: Arena, circles: Circles, unfolded: Folding, first: int, end: int
) -> tuple[Listing, int, int]:
    """`listing_from`, its end and its bytes."""
    top = engine.workspace.scratch.top
    listing = listing_from(engine, arena, circles, unfolded.weight, first, end)
    if arena.start != engine.workspace.scratch.start:
        release(engine.workspace.scratch, top)
    return listing, listing.end, 8 * len(listing.rows) + 24 * len(listing.kinds)


@separate
def reroute_crossing(engine: Engine, outage: Outage, circles: Circles, listing: Listing) -> None:
    """Add what changes to the spreader's sums. Past the kept listings, it lists what it needs."""
    scratch, done = engine.workspace.scratch, 0
    top = scratch.top
    while done < engine.network.leaves:
        if not listing:
            listing = listing_from(
                engine, scratch, circles, outage.passes, done, engine.network.leaves
            )
        _reroute(engine, outage, listing)
        listing, done = listing.following, listing.end
        release(scratch, top)


@helper
def _reroute(engine: Engine, outage: Outage, listing: Listing) -> None:
    """Most hashed traffic that keeps its distance need only go round. The rest is spread twice."""
    spreader, type_of = engine.spreader, engine.distances.type_of
    crossing = _crossing(engine, outage.from_leaf, outage.to_leaf, listing)
    for way in (_ROUND, _BEFORE, _AFTER):
        steer(spreader, outage.node if way == _AFTER else NONE, NONE if way else outage.node)
        for group in range(len(crossing.first) - 1):
            targets = members_of(crossing.targets, group)
            detours = outage.detours[type_of[targets[0]]]
            is_tangled = spreader.weighs > 0 or (len(detours.listed) > 0 and detours.fork == NONE)
            if not is_tangled if way == _ROUND else is_tangled or len(detours.farther):
                farther = detours.farther[: 0 if is_tangled else len(detours.farther)]
                rows = _demands_of(crossing, group, farther, way != _ROUND)
                sign, taken = (-1.0, struct_at(Detours, 0)) if way == _BEFORE else (1.0, detours)
                if len(rows):
                    enter(spreader, targets, rows, sign, taken)
    steer(spreader, NONE, NONE)


@helper
def _crossing(
    engine: Engine, from_leaf: Vector[Int16], to_leaf: Vector[Int16], listing: Listing
) -> _Crossing:
    scratch, runs, kinds = engine.workspace.scratch, listing.runs, listing.kinds
    crossing, numbering = new(scratch, _Crossing), new_numbering(scratch, len(runs))
    group, targets = empty(scratch, np.int32, len(runs)), empty(scratch, np.int32, len(runs))
    rows, first = (
        empty(scratch, Row, len(listing.rows) + 1),
        zeros(scratch, np.int32, len(runs) + 1),
    )
    start = count = work_ns = 0
    for run in runs:
        rest, own, start = to_leaf[run.target], listing.rows[start : run.end], run.end
        known = numbering.count
        end = first[known]
        for row in own if rest != UNREACHABLE else own[:0]:
            rows[end].source, rows[end].kind = row.source, row.kind
            end += from_leaf[row.source] + rest <= kinds[row.kind].source
        work_ns += _RUN_NS + len(own) * (rest != UNREACHABLE)
        if end > first[known]:
            pod, key = _pod_of(engine, run.target), run.target
            if pod != NONE:
                key, work_ns = mix(pod, NONE), work_ns + _KEY_NS * (end - first[known])
                for row in rows[first[known] : end]:
                    key = plus(key, mix(row.kind, row.source), 1)
            group[count], targets[count], count = number_of(numbering, key), run.target, count + 1
            first[known + 1] = end
    crossing.targets = grouped(scratch, group[:count], targets[:count], numbering.count)
    crossing.first, crossing.rows, crossing.kinds = first[: numbering.count + 1], rows, kinds
    crossing.room = empty(scratch, Demand, len(from_leaf))
    engine.workspace.work_ns += work_ns
    return crossing


@inlined
def _pod_of(engine: Engine, leaf: int) -> int:
    """Weighed traffic depends on the last links' capacities, so only twins go together."""
    pod = engine.distances.pod_of[leaf]
    return engine.distances.type_of[leaf] if engine.spreader.weighs and pod != NONE else pod


@inlined
def _demands_of(
    crossing: _Crossing, group: int, farther: Vector[Int16], moved: bool
) -> Vector[Demand]:
    """If some leaves are `farther`, only those whose sources have `moved`, or have not."""
    count = 0
    for row in crossing.rows[crossing.first[group] : crossing.first[group + 1]]:
        copy_demand(crossing.kinds[row.kind], crossing.room[count])
        crossing.room[count].source = row.source
        count += (farther[row.source] != 0) == moved if len(farther) else 1
    return crossing.room[:count]


@helper
def spread_waiting(engine: Engine, outage: Outage) -> None:
    """Spread the engine's demands with the node down."""
    scratch, demands, distances = engine.workspace.scratch, engine.demands, engine.distances
    top, targets = scratch.top, demands.targets[: demands.count]
    numbering, group = new_numbering(scratch, len(targets)), empty(scratch, np.int32, len(targets))
    sort_by_type(scratch, distances, targets)
    for index, target in enumerate(targets):
        key = target
        if _pod_of(engine, target) != NONE:
            key = mix(_pod_of(engine, target), NONE)
            for demand in rows_to(demands, target):
                key = plus(key, _demand_key(demand), 1)
            engine.workspace.work_ns += _KEY_NS * len(rows_to(demands, target))
        group[index] = number_of(numbering, key)
    groups = grouped(scratch, group, targets, numbering.count)
    steer(engine.spreader, outage.node, NONE)
    for number in range(numbering.count):
        alike = members_of(groups, number)
        detours = outage.detours[distances.type_of[alike[0]]]
        enter(engine.spreader, alike, rows_to(demands, alike[0]), 1.0, detours)
    steer(engine.spreader, NONE, NONE)
    release(scratch, top)
