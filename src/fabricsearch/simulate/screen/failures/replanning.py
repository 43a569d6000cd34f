"""How an outage changes the plans of the members whose leaves it takes away or moves apart."""

import numpy as np

from fabricsearch.kernels.arena import clear, empty, new, release, struct_at, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.parts import separate
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import mix, plus
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.screen.engine import Engine
from fabricsearch.simulate.screen.failures.outage import Outage
from fabricsearch.simulate.screen.failures.patching import patched
from fabricsearch.simulate.screen.loads.circles import Circle, Circles
from fabricsearch.simulate.screen.loads.demands import add_demand
from fabricsearch.simulate.screen.loads.drafting import (
    LoadPlan,
    Profile,
    TwoServers,
    drafted,
    resized,
)
from fabricsearch.simulate.screen.loads.plans import (
    exchange_of,
    measure,
    plan_key,
    recent_plan,
    remember,
    shelve,
    shelved,
    unit_key,
    unit_plan,
)
from fabricsearch.simulate.screen.loads.profiles import Sum, add_profile
from fabricsearch.simulate.screen.pattern import Motif
from fabricsearch.simulate.screen.wiring.distances import row_of

_PAIR_NS, _CHANGE_NS, _TERM_NS = 3, 60, 6


class Changes(Struct):
    """To the members of one pattern's circles. There are none between two outages."""

    circles: Circles
    sums: Vector[Sum]
    """By member."""
    members: Vector[Int32]
    count: int
    """Of those that have any."""
    longest: int
    """The links on the longest route of any changed plan."""
    growth: float
    """The most of any."""
    stages: int
    """Those whose demands change."""
    turn: int
    """Counts the outages."""
    last_turn: Vector[Int32]
    """By circle."""


@helper
def no_changes(engine: Engine, circles: Circles) -> Changes:
    """Allocate an empty set of changes."""
    lasting, members = engine.workspace.lasting, len(circles.members)
    changes = new(lasting, Changes)
    changes.circles, changes.sums = circles, zeros(lasting, Sum, members)
    changes.members = empty(lasting, np.int32, members)
    changes.last_turn = zeros(lasting, np.int32, len(circles.listed))
    return changes


@helper
def forget_changes(changes: Changes) -> None:
    """Once they have been counted."""
    for member in changes.members[: changes.count]:
        clear(changes.sums[member : member + 1])
    changes.count = changes.longest = changes.stages = 0
    changes.growth = 0.0


@separate
def replan(engine: Engine, outage: Outage, changes: Changes) -> None:
    """Add to the members' changes, and to the engine's demands."""
    circles = changes.circles
    changes.turn += 1
    for number in outage.classes:
        member = circles.latest[number]
        while member != NONE:
            circle, member = circles.members[member].circle, circles.members[member].earlier
            if changes.last_turn[circle] != changes.turn:
                changes.last_turn[circle] = changes.turn
                _replan_circle(engine, outage, changes, circles.listed[circle])


@inlined
def _replan_circle(engine: Engine, outage: Outage, changes: Changes, circle: Circle) -> None:
    """A pair can change if either has a dead leaf, or some of their leaves have moved apart."""
    members, pattern = changes.circles.members, changes.circles.pattern
    senders, concerned = empty(engine.workspace.scratch, np.int32, circle.end - circle.first), 0
    for index in range(circle.first, circle.end):
        source, senders[index - circle.first] = members[index].server_class, index
        if outage.is_concerned[source]:
            senders[index - circle.first], senders[concerned] = senders[concerned], index
            concerned += 1
    for number in range(circle.first, circle.end):
        target = members[number].server_class
        motif_from = pattern.motif_to[members[number].role * len(pattern.local_motif) :]
        chosen = senders if outage.is_concerned[target] else senders[:concerned]
        for index in chosen:
            source, motif, stretch = members[index].server_class, motif_from[members[index].role], 0
            if motif == NONE or members[index].servers == (index == number):
                continue
            if outage.stretches:
                stretch = _stretch(engine, outage, source, target)
            if stretch or outage.dead[source] or outage.dead[target]:
                plan = _changed_plan(engine, outage, source, target, pattern.motifs[motif], stretch)
                flow_size = pattern.motifs[motif].flow_size
                _apply(engine, changes, plan, (index, number), circle.copies, flow_size)
        engine.workspace.work_ns += _PAIR_NS * (1 + len(chosen))


@inlined
def _stretch(engine: Engine, outage: Outage, source: int, target: int) -> int:
    """How the outage changes two classes' geometry. It is 0 if it does not."""
    planner, classes, key = engine.planner, engine.servers.classes, 0
    for place, end in enumerate(classes[target].leaves):
        farther, column = outage.detours[engine.distances.type_of[end]].farther, 0
        for index, start in enumerate(classes[source].leaves[: len(farther)]):
            column = plus(column, planner.source_tokens[index], farther[start] * (start != end))
        key = plus(key, column, planner.target_tokens[place])
    engine.workspace.work_ns += _PAIR_NS * len(classes[target].leaves)
    return key


@inlined
def _changed_plan(
    engine: Engine, outage: Outage, source: int, target: int, motif: Motif, stretch: int
) -> LoadPlan:
    planner, whole_key = engine.planner, plan_key(engine.planner, source, target, motif)
    damage = mix(stretch, outage.dead[source] << 16 | outage.dead[target])
    key, shelf = mix(whole_key, damage), planner.cache.changes
    recent = recent_plan(planner, key)
    if recent.key != key or not recent.plan:
        plan = shelved(shelf, key)
        if not plan:
            whole_key = unit_key(motif, whole_key)
            plan = shelved(shelf, mix(whole_key, damage))
            if not plan:
                before = unit_plan(planner, (source, target), motif, whole_key, 0)
                plan = _new_change(engine, outage, (source, target), motif, before, stretch)
                shelve(shelf, mix(whole_key, damage), plan)
            plan = shelve(shelf, key, resized(shelf.arena, plan, motif.size))
        remember(planner, plan, key)
    return recent.plan


@helper
def _new_change(
    engine: Engine,
    outage: Outage,
    pair: tuple[int, int],
    motif: Motif,
    before: LoadPlan,
    stretch: int,
) -> LoadPlan:
    (source, target), top, plan = pair, engine.workspace.scratch.top, struct_at(LoadPlan, 0)
    if not stretch:
        classes = engine.servers.classes[source], engine.servers.classes[target]
        dead = outage.dead[source] - 1, outage.dead[target] - 1
        plan = patched(engine.planner, classes, dead, motif, before)
    if not plan:
        exchange = _exchange_during(engine, outage, source, target)
        exchange.before, exchange.arena = before, engine.planner.cache.changes.arena
        plan = drafted(exchange, motif)
    release(engine.workspace.scratch, top)
    return plan


@helper
def _exchange_during(engine: Engine, outage: Outage, source: int, target: int) -> TwoServers:
    one, other = engine.servers.classes[source], engine.servers.classes[target]
    exchange = exchange_of(engine.planner, one, other)
    for place, end in enumerate(other.leaves):
        leaf_type = engine.distances.type_of[end]
        measure(exchange, one, place, end, row_of(engine.distances, leaf_type))
        farther, cells = (
            outage.detours[leaf_type].farther,
            exchange.distance[exchange.sources + place :],
        )
        for index, start in enumerate(one.leaves[: len(farther)]):
            cells[index * exchange.places] += farther[start] * (start != end)
    if outage.dead[source]:
        _cut_off(exchange, outage.dead[source] - 1)
    if outage.dead[target]:
        _cut_off(exchange, exchange.sources + outage.dead[target] - 1)
    return exchange


@helper
def _cut_off(exchange: TwoServers, place: int) -> None:
    for other in range(exchange.places):
        exchange.distance[place * exchange.places + other] = UNREACHABLE
        exchange.distance[other * exchange.places + place] = UNREACHABLE


@inlined
def _apply(
    engine: Engine,
    changes: Changes,
    plan: LoadPlan,
    pair: tuple[int, int],
    copies: int,
    flow_size: float,
) -> None:
    sending, receiving = pair
    sender, receiver = changes.circles.members[sending], changes.circles.members[receiving]
    partners, classes = sender.servers - (sending == receiving), engine.servers.classes
    _change(engine, changes, sending, plan.source, receiver.servers - (sending == receiving))
    _change(engine, changes, receiving, plan.target, partners)
    changes.longest = max(changes.longest, plan.longest)
    starts, times = (
        classes[sender.server_class].leaves,
        plan.size * (copies * partners * receiver.servers),
    )
    ends, stages = classes[receiver.server_class].leaves, sender.sends & receiver.receives
    changes.growth = max(changes.growth, plan.growth)
    changes.stages |= stages * (len(plan.terms) > 0)
    for term in plan.terms:
        size, square = term.size * times, term.square * times * flow_size
        add_demand(engine.demands, starts[term.source], ends[term.target], stages, size, square)
    engine.workspace.work_ns += _CHANGE_NS + _TERM_NS * len(plan.terms)


@inlined
def _change(engine: Engine, changes: Changes, member: int, profile: Profile, times: int) -> None:
    if profile.token:
        if not changes.sums[member].latest:
            changes.members[changes.count], changes.count = member, changes.count + 1
        add_profile(engine.workspace.scratch, changes.sums[member], profile, times)
