"""Plan every pair of members, and gather the demands that they make, for a few leaves at a time.

A *pass* takes a stretch of the ranked leaves, and every class that receives on them. A class whose
leaves lie in several stretches is planned in each, so that no leaf's demands are spread twice. Its
own loads count in the stretch of its first leaf.
"""

import numpy as np

from fabricsearch.kernels.arena import clear, empty, new, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.parts import separate
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import counting, members_of, plus
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.loads.circles import Circles
from fabricsearch.simulate.screen.loads.demands import Demands, add_demand
from fabricsearch.simulate.screen.loads.drafting import LoadPlan
from fabricsearch.simulate.screen.loads.exchanges import exchanges_to
from fabricsearch.simulate.screen.loads.plans import (
    Planner,
    expect_sources,
    forget_plans,
    is_full,
    plan_between,
)
from fabricsearch.simulate.screen.loads.profiles import Sum, add_profile, settle
from fabricsearch.simulate.screen.wiring.servers import first_rank

FEW_PAIRS = 1 << 13
"""So many are worth a pass of their own. Their demands then fit the processor's cache."""
_MOST_ROWS = 1 << 20
_PAIR_NS, _EXCHANGE_NS, _SENDER_NS, _TERM_NS = 4, 8, 15, 4


class _Sender(Struct):
    """The exchanges of one motif from one class, to the class in hand."""

    server_class: Int32
    motif: Int32
    stages: int
    exchanges: int
    plan: LoadPlan


class Gatherer(Struct):
    """One pass through a pattern's circles."""

    planner: Planner
    circles: Circles
    demands: Demands
    weight: Vector[Int32]
    """By leaf: how many times to count the demand to it. See `Folding`."""
    sums: Vector[Sum]
    """By member. There are none if only the demands are wanted."""
    tokens: Vector[int]
    """In their place, if each server is a member: a key for its loads."""
    longest: int
    relayed: int
    indirect: int
    """Those three are the most of any plan."""
    senders: Vector[_Sender]
    count: int
    sender_of: Vector[Int32]
    """By class: its latest sender, if that is of this class."""
    first: int
    end: int
    """The ranks of the pass in hand."""
    pairs: int
    """Planned so far."""
    measures: int
    """Whether any plan depends on its geometry."""
    geometry_ns: int
    """The work of one sender's geometry with the class in hand."""


@helper
def new_gatherer(
    planner: Planner, circles: Circles, demands: Demands, weight: Vector[Int32]
) -> Gatherer:
    """Allocate a gatherer in the scratch space."""
    scratch, classes = planner.workspace.scratch, len(planner.servers.classes)
    gatherer = new(scratch, Gatherer)
    gatherer.planner, gatherer.circles = planner, circles
    gatherer.demands, gatherer.weight = demands, weight
    gatherer.senders = empty(scratch, _Sender, 2 * classes)
    gatherer.sender_of = zeros(scratch, np.int32, classes)
    for motif in circles.pattern.motifs:
        gatherer.measures |= not (motif.local or motif.on_rails & planner.has_fixed_rails)
    clear(planner.recent)
    return gatherer


@separate
def gather(gatherer: Gatherer, first: int, end: int, most_pairs: int) -> int:
    """Make one pass from the rank `first`, of about so many pairs at most. Returns its end."""
    planner, circles, servers = gatherer.planner, gatherer.circles, gatherer.planner.servers
    gatherer.first, gatherer.end, scratch = first, end, planner.workspace.scratch
    is_small = circles.all_pairs <= min(FEW_PAIRS, most_pairs) and end - first == len(servers.rank)
    if is_small and _counts_servers(gatherer):
        classes = counting(scratch, len(servers.classes))
    else:
        classes = _choose_pass(gatherer, most_pairs)
    for target in classes:
        if not circles.pairs[target]:
            continue
        if is_full(planner.cache):
            for total in gatherer.sums:
                settle(scratch, total)
            forget_plans(planner)
        owned = first <= first_rank(servers, target) < gatherer.end
        if gatherer.measures:
            sources = min(circles.pairs[target], len(servers.classes))
            gatherer.geometry_ns = expect_sources(planner, target, sources)
        for member in members_of(circles.receivers, target):
            if len(circles.members):
                _receive(gatherer, member, gatherer.sums if owned else gatherer.sums[:0])
            else:
                _receive_exchanges(gatherer, member, target, int(owned))
        _add_demands(gatherer, target)
    return gatherer.end


@inlined
def _counts_servers(gatherer: Gatherer) -> bool:
    return len(gatherer.sums) + len(gatherer.tokens) > 0


@helper
def _choose_pass(gatherer: Gatherer, most_pairs: int) -> Vector[Int32]:
    """Lower the pass's end, and list its classes. It is best ended where few go on."""
    servers, circles, scratch = (
        gatherer.planner.servers,
        gatherer.circles,
        gatherer.planner.workspace.scratch,
    )
    classes, chosen = (
        empty(scratch, np.int32, len(circles.pairs)),
        zeros(scratch, np.int8, len(circles.pairs)),
    )
    count = pairs = last_rank = 0
    for rank in range(gatherer.first, gatherer.end):
        leaf, leaves = servers.ranked[rank], rank + 1 - gatherer.first
        for number in members_of(servers.on_leaf, leaf):
            own = servers.classes[number]
            if (
                circles.pairs[number]
                and not chosen[number]
                and (gatherer.weight[leaf] or (own.leaves[0] == leaf and _counts_servers(gatherer)))
            ):
                chosen[number], classes[count], count = 1, number, count + 1
                pairs, last_rank = pairs + circles.pairs[number], max(last_rank, own.last_rank)
        rows = min(leaves * len(servers.rank), pairs * servers.most_places)
        if (
            pairs >= most_pairs
            or rows >= _MOST_ROWS
            or (pairs >= FEW_PAIRS and 16 * (last_rank - rank) <= leaves)
        ):
            gatherer.end = rank + 1
            break
    gatherer.pairs += pairs
    return classes[:count]


@inlined
def _receive(gatherer: Gatherer, number: int, sums: Vector[Sum]) -> None:
    """Plan all that one member receives. Servers of one member send to each other too."""
    planner, circles = gatherer.planner, gatherer.circles
    pattern, scratch, receiver = circles.pattern, planner.workspace.scratch, circles.members[number]
    target, circle = receiver.server_class, circles.listed[receiver.circle]
    if len(sums) and pattern.local_motif[receiver.role] != NONE:
        local = plan_between(
            planner, target, target, pattern.motifs[pattern.local_motif[receiver.role]]
        )
        add_profile(scratch, sums[number], local.source, 1)
    motif_from = pattern.motif_to[receiver.role * len(pattern.local_motif) :]
    for index in range(circle.first, circle.end):
        member = circles.members[index]
        motif, partners = motif_from[member.role], member.servers - (index == number)
        if motif == NONE or not partners:
            continue
        sender = _sender(gatherer, member.server_class, target, motif)
        sender.exchanges += circle.copies * partners * receiver.servers
        sender.stages |= member.sends & receiver.receives
        if len(sums):
            add_profile(scratch, sums[number], sender.plan.target, partners)
            add_profile(
                scratch, sums[index], sender.plan.source, receiver.servers - (index == number)
            )
    planner.workspace.work_ns += _PAIR_NS * (circle.end - circle.first)


@inlined
def _receive_exchanges(gatherer: Gatherer, server: int, target: int, owned: int) -> None:
    """`_receive`, where each server is a member."""
    class_of, tokens = gatherer.planner.servers.class_of, gatherer.tokens
    exchanges = exchanges_to(gatherer.circles.pattern, server)
    for each in exchanges:
        sender = _sender(gatherer, class_of[each.source], target, each.motif)
        sender.exchanges, sender.stages = sender.exchanges + 1, sender.stages | each.stages
        tokens[each.source] = plus(tokens[each.source], sender.plan.source.token, owned)
        tokens[server] = plus(tokens[server], sender.plan.target.token, owned)
    gatherer.planner.workspace.work_ns += _EXCHANGE_NS * len(exchanges)


@inlined
def _sender(gatherer: Gatherer, source: int, target: int, motif: int) -> _Sender:
    """The latest of that class if it has this motif, or else a new one."""
    place = gatherer.sender_of[source]
    sender = gatherer.senders[place]
    if place < gatherer.count and sender.server_class == source and sender.motif == motif:
        return sender
    if gatherer.count == len(gatherer.senders):
        _add_demands(gatherer, target)
    sender, gatherer.sender_of[source] = gatherer.senders[gatherer.count], gatherer.count
    gatherer.count += 1
    sender.server_class, sender.motif, sender.stages, sender.exchanges = source, motif, 0, 0
    plan = plan_between(gatherer.planner, source, target, gatherer.circles.pattern.motifs[motif])
    sender.plan = plan
    gatherer.longest = max(gatherer.longest, plan.longest)
    gatherer.relayed |= plan.relayed
    gatherer.indirect |= plan.indirect
    return sender


@helper
def _add_demands(gatherer: Gatherer, target: int) -> None:
    """Those of all the senders, which are then forgotten."""
    classes, demands, terms = gatherer.planner.servers.classes, gatherer.demands, 0
    for place, end in enumerate(classes[target].leaves):
        weight = gatherer.weight[end] * (
            gatherer.first <= gatherer.planner.servers.rank[end] < gatherer.end
        )
        for sender in gatherer.senders[: gatherer.count * (weight > 0)]:
            plan, starts = sender.plan, classes[sender.server_class].leaves
            if not len(plan.terms):  # One within a server serves classes with any number of places.
                continue
            times, stages = plan.size * (sender.exchanges * weight), sender.stages
            flow_size = gatherer.circles.pattern.motifs[sender.motif].flow_size
            for term in plan.terms[plan.first_term[place] : plan.first_term[place + 1]]:
                size, square, terms = term.size * times, term.square * times * flow_size, terms + 1
                add_demand(demands, starts[term.source], end, stages, size, square)
    gatherer.planner.workspace.work_ns += (
        _TERM_NS * terms + (_SENDER_NS + gatherer.geometry_ns) * gatherer.count
    )
    gatherer.count = 0
