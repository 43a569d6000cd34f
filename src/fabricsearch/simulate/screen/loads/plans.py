"""The routes of one motif between two classes of servers.

They depend only on the classes' shapes and on the distances between their leaves, which are their
*geometry*. So a plan speaks of places and not of leaves, and serves any wiring.
"""

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    bytes_in,
    clear,
    empty,
    new,
    new_arena,
    release,
    struct_at,
    zeros,
)
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.structs import Int16, Struct, Vector, dtype_of
from fabricsearch.kernels.tables import mix, plus, recall
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.drafting import LoadPlan, TwoServers, drafted, resized
from fabricsearch.simulate.screen.loads.pairings import KnownPairing, TwoGpus, new_two_gpus
from fabricsearch.simulate.screen.pattern import Motif
from fabricsearch.simulate.screen.wiring.distances import Distances, row_of
from fabricsearch.simulate.screen.wiring.servers import ServerClass, Servers

_MOST_BYTES, _MOST_CHANGE_BYTES = 20 << 20, 8 << 20
_RECENT, _GEOMETRY_BITS = 512, 18
_FEW_DISTANCES = 16
"""Reading so many takes less time than looking their key up."""


class KnownPlan(Struct):
    """An entry of a memo."""

    key: int
    plan: LoadPlan


class _KnownGeometry(Struct):
    key: int
    geometry: int


class Shelf(Struct):
    """A memo of plans. When it is full, it starts again."""

    arena: Arena
    bottom: int
    plans: Vector[KnownPlan]


class PlanCache(Struct):
    """The plans that this process has made."""

    whole: Shelf
    changes: Shelf
    """Failures make many that are used once. They must not push the others out."""
    pairings: Vector[KnownPairing]
    geometries: Vector[_KnownGeometry]
    """By pair of classes. Each planner has keys of its own, so none needs to empty it."""
    pairs: int
    """So many keys have been given out."""


class Planner(Struct):
    """Finds plans on one wiring."""

    workspace: Workspace
    cache: PlanCache
    servers: Servers
    distances: Distances
    forwarding: int
    has_fixed_rails: int
    """Whether messages along a rail take the same ports at any distance. Their plans are then not
    measured, and leave the links between switches out of their `longest`."""
    two_gpus: TwoGpus
    source_tokens: Vector[int]
    """Arbitrary odd numbers, by place."""
    target_tokens: Vector[int]
    first_key: int
    """Of its geometries."""
    wanted: int
    """A class of targets that is worth measuring once a geometry is not remembered, or NONE."""
    measured: int
    weighted: Vector[int]
    """By leaf: the sum of its distances from the measured places, each times the place's token."""
    recent: Vector[KnownPlan]
    """A few that are quick to find. Entering one counts as the work of making it, made or not."""


def new_plan_cache() -> PlanCache:
    """Allocate an empty cache of plans."""
    pairings = np.zeros(1 << 14, dtype_of(KnownPairing))
    cache = PlanCache(whole=_new_shelf(), changes=_new_shelf(), pairings=pairings)
    cache.geometries = np.zeros(1 << _GEOMETRY_BITS, dtype_of(_KnownGeometry))
    return cache


def _new_shelf() -> Shelf:
    arena = new_arena()
    return Shelf(arena=arena, bottom=arena.top, plans=np.zeros(1 << 16, dtype_of(KnownPlan)))


@helper
def new_planner(
    workspace: Workspace, cache: PlanCache, servers: Servers, distances: Distances, forwarding: int
) -> Planner:
    """Allocate the planner for one wiring."""
    lasting, places = workspace.lasting, servers.most_places
    planner, tokens = new(lasting, Planner), empty(lasting, np.int64, 2 * places)
    planner.workspace, planner.cache = workspace, cache
    planner.servers, planner.distances = servers, distances
    for index in range(len(tokens)):
        tokens[index] = mix(index % places, index // places) | 1
    planner.source_tokens, planner.target_tokens = tokens[:places], tokens[places:]
    planner.first_key = cache.pairs + 1
    cache.pairs += len(servers.classes) ** 2
    planner.wanted = planner.measured = NONE
    planner.weighted = empty(lasting, np.int64, len(servers.rank))
    planner.recent = zeros(lasting, KnownPlan, _RECENT)
    two = planner.two_gpus = new_two_gpus(lasting, servers.ports)
    two.arena, two.scratch, two.known = cache.whole.arena, workspace.scratch, cache.pairings
    two.forwarding = planner.forwarding = forwarding
    two.by_position = servers.by_position
    return planner


@helper
def is_full(cache: PlanCache) -> bool:
    """Whether it is time to `forget_plans`."""
    return bytes_in(cache.whole.arena) > _MOST_BYTES


@helper
def forget_plans(planner: Planner) -> None:
    """No plan or profile may be in use."""
    clear(planner.cache.pairings)
    _empty_shelf(planner, planner.cache.whole)


@helper
def make_room(planner: Planner) -> None:
    """Free cache space for a failure's plans. No plan or profile may be in use."""
    if is_full(planner.cache):
        forget_plans(planner)
    if bytes_in(planner.cache.changes.arena) > _MOST_CHANGE_BYTES:
        _empty_shelf(planner, planner.cache.changes)


@helper
def _empty_shelf(planner: Planner, shelf: Shelf) -> None:
    for recent in planner.recent:
        recent.plan = struct_at(LoadPlan, 0)
    clear(shelf.plans)
    release(shelf.arena, shelf.bottom)


@inlined
def _geometry(planner: Planner, source: ServerClass, number: int) -> int:
    """Σ u_i v_j d_ij over the two classes' places, for tokens u and v, with their shapes."""
    target = planner.servers.classes[number]
    distances, key = planner.distances, plus(source.shape, target.shape, 3)
    if number == planner.wanted:
        if number != planner.measured:
            _measure(planner, number)
        for index, start in enumerate(source.leaves):
            key = plus(key, planner.source_tokens[index], planner.weighted[start])
        return key
    for place, end in enumerate(target.leaves):
        away, column = row_of(distances, distances.type_of[end]), 0
        for index, start in enumerate(source.leaves):
            column = plus(column, planner.source_tokens[index], away[start] * (start != end))
        key = plus(key, column, planner.target_tokens[place])
    return key


@helper
def expect_sources(planner: Planner, target: int, sources: int) -> int:
    """Get ready for the geometries of so many classes with one. Returns the work of each.

    The sum separates. If they are many, it is taken over the target's places once for every leaf.
    """
    leaves, weighted = planner.servers.classes[target].leaves, planner.weighted
    if 2 * sources * (len(leaves) - 1) < len(weighted):
        return len(leaves) * len(leaves)
    planner.workspace.work_ns += len(leaves) * len(weighted) // 4
    planner.wanted = target
    return len(leaves)


@helper
def _measure(planner: Planner, target: int) -> None:
    distances, weighted, planner.measured = planner.distances, planner.weighted, target
    leaves = planner.servers.classes[target].leaves
    clear(weighted)
    for place, end in enumerate(leaves):
        own, away = weighted[end], row_of(distances, distances.type_of[end])
        _add_weighted(weighted, away, planner.target_tokens[place])
        weighted[end] = own


@vectorised
def _add_weighted(weighted: Vector[int], away: Vector[Int16], token: int) -> None:
    for leaf in range(len(weighted)):
        weighted[leaf] = plus(weighted[leaf], away[leaf], token)


@inlined
def plan_between(planner: Planner, source: int, target: int, motif: Motif) -> LoadPlan:
    """The plan of a motif between two classes of servers, with every switch up."""
    classes, is_fixed = planner.servers.classes, motif.on_rails & planner.has_fixed_rails
    if is_fixed:
        key = _key_of(planner, plus(classes[source].shape, classes[target].shape, 3), motif)
    else:
        key = plan_key(planner, source, target, motif)
    recent = recent_plan(planner, key)
    if recent.key != key or not recent.plan:
        remember(planner, _sized_plan(planner, (source, target), motif, key, is_fixed), key)
    return recent.plan


@inlined
def plan_key(planner: Planner, source: int, target: int, motif: Motif) -> int:
    """The cache key of a measured plan."""
    one, other = planner.servers.classes[source], planner.servers.classes[target]
    if motif.local:
        geometry = planner.servers.ports
    elif len(one.leaves) * len(other.leaves) <= _FEW_DISTANCES:
        geometry = _geometry(planner, one, target)
    else:
        pair = target * len(planner.servers.classes) + source
        seen = planner.cache.geometries[pair + (pair >> _GEOMETRY_BITS) & (1 << _GEOMETRY_BITS) - 1]
        if seen.key != planner.first_key + pair:
            seen.key, seen.geometry = planner.first_key + pair, _geometry(planner, one, target)
        geometry = seen.geometry
    return _key_of(planner, geometry, motif)


@inlined
def _key_of(planner: Planner, geometry: int, motif: Motif) -> int:
    return geometry ^ motif.key ^ (planner.forwarding + 2 * planner.servers.by_position) << 32


@inlined
def recent_plan(planner: Planner, key: int) -> KnownPlan:
    """The entry that would have it."""
    return planner.recent[key >> 40 & _RECENT - 1]


@inlined
def remember(planner: Planner, plan: LoadPlan, key: int) -> None:
    """Make a plan a recent one."""
    recent = recent_plan(planner, key)
    planner.workspace.work_ns += plan.work_ns * (recent.key != key)
    recent.key, recent.plan = key, plan


@inlined
def shelved(shelf: Shelf, key: int) -> LoadPlan:
    """The plan cached under a key, or an unset one."""
    known = recall(shelf.plans, mix(key, 0))
    return known.plan if known.key == mix(key, 0) else struct_at(LoadPlan, 0)


@helper
def shelve(shelf: Shelf, key: int, plan: LoadPlan) -> LoadPlan:
    """Cache a plan under a key, and return it."""
    known = recall(shelf.plans, mix(key, 0))
    known.key, known.plan = mix(key, 0), plan
    return plan


@inlined
def unit_key(motif: Motif, key: int) -> int:
    """From a `plan_key`, one that is the same for messages of any size."""
    return key ^ motif.key ^ motif.unit_key


@helper
def _sized_plan(
    planner: Planner, pair: tuple[int, int], motif: Motif, key: int, is_fixed: int
) -> LoadPlan:
    shelf = planner.cache.whole
    plan = shelved(shelf, key)
    if not plan:
        unit = unit_plan(planner, pair, motif, unit_key(motif, key), is_fixed)
        plan = shelve(shelf, key, resized(shelf.arena, unit, motif.size))
    return plan


@helper
def unit_plan(
    planner: Planner, pair: tuple[int, int], motif: Motif, key: int, is_fixed: int
) -> LoadPlan:
    """Find or make the plan that has a `unit_key`. No work is counted.

    One that `is_fixed` has all its distances 0.
    """
    plan = shelved(planner.cache.whole, key)
    if not plan:
        one, other = planner.servers.classes[pair[0]], planner.servers.classes[pair[1]]
        top = planner.workspace.scratch.top
        exchange = exchange_of(planner, one, other)
        for place, end in enumerate(other.leaves[: 0 if is_fixed else len(other.leaves)]):
            away = row_of(planner.distances, planner.distances.type_of[end])
            measure(exchange, one, place, end, away)
        plan = shelve(planner.cache.whole, key, drafted(exchange, motif))
        release(planner.workspace.scratch, top)
    return plan


@helper
def exchange_of(planner: Planner, source: ServerClass, target: ServerClass) -> TwoServers:
    """Two servers, with every distance yet to be measured. It is in the scratch space."""
    scratch, ports = planner.workspace.scratch, len(source.place)
    exchange = new(scratch, TwoServers)
    exchange.arena = planner.cache.whole.arena
    exchange.scratch = scratch
    exchange.two_gpus = planner.two_gpus
    exchange.gpus, exchange.ports = planner.servers.gpus, planner.servers.ports
    exchange.sources, exchange.places = len(source.leaves), len(source.leaves) + len(target.leaves)
    exchange.place = empty(scratch, np.int32, 2 * ports)
    exchange.gbps = empty(scratch, np.int32, 2 * ports)
    exchange.distance = zeros(scratch, np.int16, exchange.places * exchange.places)
    for port in range(ports):
        exchange.place[port], place = source.place[port], target.place[port]
        exchange.place[ports + port] = NONE if place == NONE else exchange.sources + place
        exchange.gbps[port], exchange.gbps[ports + port] = source.gbps[port], target.gbps[port]
    return exchange


@helper
def measure(
    exchange: TwoServers, source: ServerClass, place: int, leaf: int, away: Vector[Int16]
) -> None:
    """Fill in the distances to one place of the target, which is `leaf`."""
    for index, start in enumerate(source.leaves):
        cell = index * exchange.places + exchange.sources + place
        exchange.distance[cell] = away[start] * (start != leaf)
