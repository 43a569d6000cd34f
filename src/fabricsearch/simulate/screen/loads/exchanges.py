"""Route a pattern of small groups exchange by exchange.

On scattered servers hardly two groups are alike, so sorting them into circles only costs time. The
share that this gives has a member for each server, and no switch can be failed under it.
"""

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    struct_at,
    zeros,
)
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import plus
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.load import Pattern
from fabricsearch.simulate.screen.loads.demands import add_demand
from fabricsearch.simulate.screen.loads.drafting import Plan
from fabricsearch.simulate.screen.loads.gathering import Gatherer, note_needs
from fabricsearch.simulate.screen.loads.plans import (
    Planner,
    forget_plans,
    is_full,
    plan_between,
    plan_key,
    sized_plan,
)
from fabricsearch.simulate.screen.loads.profiles import Profiles, add_loads, unloaded_profiles

_MOST_PAIRS = 1 << 11
_EXCHANGE_NS, _PAIR_NS, _TERM_NS = 8, 20, 4


class _Pair(Struct):
    """The latest exchanges of one motif between two classes, whose demands are merged."""

    source: Int32
    target: Int32
    motif: Int32
    stages: Int32
    exchanges: int
    plan: Plan
    """Unset if the cache has forgotten it."""


@helper
def gather_exchanges(arena: Arena, gatherer: Gatherer) -> Profiles:
    """Gather all the demands. Returns each server's loads."""
    planner, pattern = gatherer.planner, gatherer.circles.pattern
    scratch, class_of, classes = (
        planner.workspace.scratch,
        planner.servers.class_of,
        len(planner.servers.classes),
    )
    room = 1
    while room < min(_MOST_PAIRS, classes * classes, len(pattern.exchanges)):
        room *= 2
    pairs, tokens = zeros(scratch, _Pair, room), zeros(scratch, np.int64, len(class_of))
    for each in pattern.exchanges:
        source, target = class_of[each.source], class_of[each.target]
        pair = pairs[source * classes + target + 61 * each.motif & room - 1]
        differs = pair.source ^ source | pair.target ^ target | pair.motif ^ each.motif
        if differs or not pair.exchanges:
            _add_demands(gatherer, pairs, pair)
            _make_room(planner, pairs)
            pair.source, pair.target, pair.motif, pair.stages = source, target, each.motif, 0
            pair.plan = plan_between(planner, source, target, pattern.motifs[each.motif])
        elif not pair.plan:
            _plan_again(gatherer, pairs, pair)
        pair.exchanges, pair.stages = pair.exchanges + 1, pair.stages | each.stages
        tokens[each.source] = plus(tokens[each.source], pair.plan.source.token, 1)
        tokens[each.target] = plus(tokens[each.target], pair.plan.target.token, 1)
    for pair in pairs:
        _add_demands(gatherer, pairs, pair)
    planner.workspace.work_ns += _EXCHANGE_NS * len(pattern.exchanges)
    return _profiles(arena, planner, pattern, tokens)


@helper
def _make_room(planner: Planner, pairs: Vector[_Pair]) -> None:
    """When the cache fills depends on earlier wirings, so it must change no sum and no count."""
    if is_full(planner.cache):
        for pair in pairs:
            pair.plan = struct_at(Plan, 0)
        forget_plans(planner)


@helper
def _plan_again(gatherer: Gatherer, pairs: Vector[_Pair], pair: _Pair) -> None:
    planner, motif = gatherer.planner, gatherer.circles.pattern.motifs[pair.motif]
    _make_room(planner, pairs)
    source, target = int(pair.source), int(pair.target)
    pair.plan = sized_plan(planner, source, target, motif, plan_key(planner, source, target, motif))


@inlined
def _add_demands(gatherer: Gatherer, pairs: Vector[_Pair], pair: _Pair) -> None:
    if not pair.exchanges:
        return
    if not pair.plan:
        _plan_again(gatherer, pairs, pair)
    plan, classes, weight = pair.plan, gatherer.planner.servers.classes, gatherer.weight
    starts, ends = classes[pair.source].leaves, classes[pair.target].leaves
    for term in plan.terms:
        times = plan.size * (pair.exchanges * weight[ends[term.target]])
        if times:
            size, square = term.size * times, term.square * times * plan.size
            add_demand(
                gatherer.demands, starts[term.source], ends[term.target], pair.stages, size, square
            )
    note_needs(gatherer, plan)
    pair.exchanges = 0
    gatherer.planner.workspace.work_ns += _PAIR_NS + _TERM_NS * len(plan.terms)


@helper
def _profiles(arena: Arena, planner: Planner, pattern: Pattern, tokens: Vector[int]) -> Profiles:
    """Add up the loads of one server for each token."""
    scratch, servers = planner.workspace.scratch, planner.servers
    profiles, width = unloaded_profiles(arena, scratch, tokens, servers.width), servers.width
    for each in pattern.exchanges:
        sent, received = profiles.example_of[each.source], profiles.example_of[each.target]
        if max(sent, received) != NONE:
            source, target = servers.class_of[each.source], servers.class_of[each.target]
            plan = plan_between(planner, source, target, pattern.motifs[each.motif])
            if sent != NONE:
                add_loads(profiles.loads[sent * width : (sent + 1) * width], plan.source.loads, 1)
            if received != NONE:
                add_loads(
                    profiles.loads[received * width : (received + 1) * width], plan.target.loads, 1
                )
    return profiles
