"""Make a plan, by the rules of `routing.ports`, on a fabric of just two servers."""

from typing import Any

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    clear,
    copied,
    empty,
    new,
    nones,
    table_of,
    vector_of,
    zeros,
)
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.parts import separate
from fabricsearch.kernels.structs import Int8, Int16, Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Groups,
    grouped,
    members_of,
    mix,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.routing.ports import (
    DETOURED,
    SWAPPED,
    Ports,
    ServerPair,
    carriers,
    gpu_distances,
    way_of,
)
from fabricsearch.simulate.screen.loads.pairings import Pairing, TwoGpus, pairing_of
from fabricsearch.simulate.screen.pattern import Motif

UNIT = 720_720.0 * 3**12
"""Loads within servers are whole numbers of 1 / UNIT messages, so they add up alike in any order.
It has few factors of 2, since each would take a bit from the tokens."""

_NEGLIGIBLE = 1e-12
"""A term that changes by less than this share has changed by rounding error."""
_SELDOM = 4
"""A plan of another size finds that of size 1 at hand, but for one time in so many."""
_BULK = 4
"""So many messages are worth carrying together."""
_PLAN_NS, _MESSAGE_NS, _ROUTE_NS, _TERM_NS = 2000, 22, 25, 10


class Profile(Struct):
    """Loads on one server, in rows that have a column for each GPU.

    With P ports, rows 0 to P - 1 are out of each port and the next P into each. Then come out of
    the scale-up link and into it.
    """

    token: int
    """A key that is linear in the loads."""
    loads: Vector[int]


class Term(Struct):
    """The flows from one place of the source to one of the target."""

    source: Int32
    target: Int32
    size: float
    square: float
    """The sums of their sizes, and of those squared."""


class LoadPlan(Struct):
    """What one exchange loads, or how a failure changes that."""

    source: Profile
    target: Profile
    first_term: Vector[Int32]
    """By the target's place. A change may have none."""
    terms: Vector[Term]
    """For messages of size 1. Plans that differ only in the next share them."""
    size: float
    growth: float
    """Of a change: no term, nor the size of its flows, grows by a greater factor."""
    longest: int
    """The links on its longest route."""
    relayed: int
    """Whether any route has a scale-up hop."""
    indirect: int
    """Whether any uses ports that are farther apart than its GPUs' nearest."""
    detoured: int
    """Whether any message is `DETOURED`."""
    work_ns: int


class TwoServers(Struct):
    """Their leaves are their places, the source's first."""

    arena: Arena
    """For the plan."""
    scratch: Arena
    two_gpus: TwoGpus
    gpus: int
    ports: int
    sources: int
    places: int
    place: Vector[Int32]
    """By server, GPU and port, like the next."""
    gbps: Vector[Int32]
    distance: Vector[Int16]
    """Between places. A failed one is UNREACHABLE even from itself."""
    before: LoadPlan
    """If it is set, the plan is to be the change from this one."""


class _Route(Struct):
    """The messages that one kind of sending GPU and one kind of receiving GPU carry."""

    messages: Int32
    hops: Int32
    """The most scale-up hops that one has."""
    out: Int32
    into: Int32
    """The first ports of a GPU of each kind."""
    pairing: Pairing


class _Draft(Struct):
    exchange: TwoServers
    scratch: Arena
    gpus: int
    plan: LoadPlan
    loads: Vector[float]
    """The source's profile and then the target's, in messages."""
    terms: Vector[Term]
    term_count: int
    term_of: Vector[Int32]
    """By the target's place and the source's, or NONE."""
    sent: Vector[float]
    """The rows of those loads that are out of the source's ports."""
    received: Vector[float]
    source_scale_up: Vector[float]
    target_scale_up: Vector[float]
    kind: Vector[Int32]
    stand_in: Vector[Int32]
    """Those two are a `ServerPair`'s."""
    members: Vector[Int8]
    """The `Team` of the batch in hand."""
    sort: Vector[Int32]
    """By sending GPU: the first of those that it was last carried with."""
    receivers: int
    """Their kinds."""
    routes: Vector[_Route]
    route_count: int
    route_of: Vector[Int32]
    """By the two kinds, or NONE."""


@separate
def drafted(exchange: TwoServers, motif: Motif) -> LoadPlan:
    """Route every message of a motif, as if it had size 1."""
    scratch, gpus, ports = exchange.scratch, exchange.gpus, exchange.ports
    draft, width = new(scratch, _Draft), 2 * (ports + 1) * gpus
    plan = draft.plan = new(exchange.arena, LoadPlan)
    plan.size, plan.work_ns = 1.0, _PLAN_NS + width
    draft.loads = zeros(scratch, np.float64, 2 * width)
    draft.exchange, draft.scratch, draft.gpus = exchange, scratch, gpus
    draft.sent, draft.received = draft.loads, draft.loads[width + ports * gpus :]
    draft.source_scale_up = draft.loads[2 * ports * gpus :]
    draft.target_scale_up = draft.source_scale_up[width:]
    draft.term_of = nones(
        scratch, np.int32, exchange.sources * (exchange.places - exchange.sources)
    )
    draft.terms = empty(scratch, Term, len(draft.term_of))
    if motif.local:
        for batch in range(0, len(motif.first) - 1, 2):
            for sender in motif.gpus[motif.first[batch] : motif.first[batch + 1]]:
                for receiver in motif.gpus[motif.first[batch + 1] : motif.first[batch + 2]]:
                    hop(draft.source_scale_up, gpus, sender, receiver, 1)
    else:
        _route_messages(exchange, motif, draft)
    plan.source = profile_of(exchange.arena, draft.loads[:width])
    plan.target = profile_of(exchange.arena, draft.loads[width:])
    if exchange.before:
        _subtract(plan.source, exchange.before.source)
        _subtract(plan.target, exchange.before.target)
    _list_terms(exchange, draft)
    return plan


@inlined
def hop(scale_up: Vector[float], gpus: int, sender: int, receiver: int, messages: int) -> int:
    """Load the scale-up links between two GPUs of a server, if they differ. Returns the hops."""
    if sender == receiver:
        return 0
    scale_up[sender] += messages
    scale_up[gpus + receiver] += messages
    return 1


@helper
def _route_messages(exchange: TwoServers, motif: Motif, draft: _Draft) -> None:
    """Choose the GPUs that carry each message, then the ports of each two kinds of GPU."""
    scratch, gpus = exchange.scratch, exchange.gpus
    distance = table_of(exchange.distance, (exchange.places, exchange.places))
    ports, zero = _ports_of(exchange), gpus * 0  # Not a constant.
    measured = gpu_distances(ports, distance, zero, zero + 1)
    draft.kind = copied(scratch, vector_of(measured.kind))
    draft.stand_in = copied(scratch, vector_of(measured.stand_in))
    # Its own arrays would have their references counted at every call.
    kind, stand_in = table_of(draft.kind, (2, gpus)), table_of(draft.stand_in, (2, gpus))
    length = table_of(copied(scratch, vector_of(measured.length)), measured.length.shape)
    nearest = table_of(copied(scratch, vector_of(measured.nearest)), (1, length.shape[1]))[0]
    pair = ServerPair(kind, table_of(draft.kind, (0, 0)), length, nearest, stand_in)
    draft.receivers, draft.routes = pair.length.shape[1], empty(scratch, _Route, pair.length.size)
    draft.route_of = nones(scratch, np.int32, pair.length.size)
    draft.members, draft.sort = zeros(scratch, np.int8, 2 * gpus), nones(scratch, np.int32, gpus)
    draft.plan.work_ns += exchange.places**2 // 2 + pair.length.size * (1 + exchange.ports**2)
    for batch in range(0, len(motif.first) - 1, 2):
        senders = motif.gpus[motif.first[batch] : motif.first[batch + 1]]
        receivers = motif.gpus[motif.first[batch + 1] : motif.first[batch + 2]]
        if motif.relays:
            _carry_all_to_all(draft, pair, senders, receivers)
        else:
            _carry_each(draft, pair, senders, receivers)
    for route in draft.routes[: draft.route_count]:
        _add_route(exchange, draft, route)


@inlined
def _route_of(draft: _Draft, out: int, into: int) -> _Route:
    cell = draft.kind[out] * draft.receivers + draft.kind[draft.gpus + into]
    if draft.route_of[cell] == NONE:
        draft.route_of[cell], draft.route_count = draft.route_count, draft.route_count + 1
        _begin_route(draft.exchange, draft.routes[draft.route_of[cell]], out, draft.gpus + into)
    return draft.routes[draft.route_of[cell]]


@helper
def _begin_route(exchange: TwoServers, route: _Route, sender: int, receiver: int) -> None:
    two, ports = exchange.two_gpus, exchange.ports
    route.messages, route.hops, route.out, route.into = 0, 0, sender * ports, receiver * ports
    for out in range(ports):
        two.gbps[out] = exchange.gbps[route.out + out]
        two.gbps[ports + out] = exchange.gbps[route.into + out]
        for into in range(ports):
            start, end = exchange.place[route.out + out], exchange.place[route.into + into]
            two.lengths[out * ports + into] = (
                UNREACHABLE if start | end < 0 else exchange.distance[start * exchange.places + end]
            )
    route.pairing = pairing_of(two)


@inlined
def load_ports(rows: Vector[float], gpus: int, gpu: int, shares: Vector[float], times: int) -> None:
    """Add so many messages to one GPU's, in the rows of a profile that are for one direction."""
    for port, share in enumerate(shares):
        rows[port * gpus + gpu] += times * share


@helper
def _carry_each(
    draft: _Draft, pair: ServerPair, senders: Vector[Int32], receivers: Vector[Int32]
) -> None:
    gpus, team = draft.gpus, table_of(draft.members, (2, draft.gpus))
    for sender in senders:
        for receiver in receivers:
            out, into = carriers(pair, team, sender, receiver)
            if out != sender or into != receiver:
                draft.plan.detoured |= way_of(pair, team, sender, receiver) == DETOURED
            route, hops = (
                _route_of(draft, out, into),
                hop(draft.source_scale_up, gpus, sender, out, 1),
            )
            hops += hop(draft.target_scale_up, gpus, into, receiver, 1)
            route.messages, route.hops = route.messages + 1, max(route.hops, hops)
            load_ports(draft.sent, gpus, out, route.pairing.sent, 1)
            load_ports(draft.received, gpus, into, route.pairing.received, 1)
    draft.plan.work_ns += _MESSAGE_NS * len(senders) * len(receivers)


@helper
def _carry_all_to_all(
    draft: _Draft, pair: ServerPair, senders: Vector[Int32], receivers: Vector[Int32]
) -> None:
    """In a rack, most GPUs' messages go the same way, and those are carried in bulk."""
    gpus, team = draft.gpus, table_of(draft.members, (2, draft.gpus))
    clear(draft.members)
    for gpu in senders:
        draft.members[gpu] = 1
    for gpu in receivers:
        draft.members[gpus + gpu] = 1
    sending, receiving = _sorted(draft, senders), _sorted(draft, receivers)
    if _BULK * (len(sending.first) - 1) * (len(receiving.first) - 1) > len(senders) * len(
        receivers
    ):
        _carry_each(draft, pair, senders, receivers)
        return
    for one in range(len(sending.first) - 1):
        for other in range(len(receiving.first) - 1):
            some, others = members_of(sending, one), members_of(receiving, other)
            way = way_of(pair, team, some[0], others[0])
            if way == DETOURED:
                _carry_each(draft, pair, some, others)
            else:
                _carry_alike(draft, some, others, way == SWAPPED)


@helper
def _sorted(draft: _Draft, gpus: Vector[Int32]) -> Groups:
    """Group GPUs by all that `way_of` knows of them."""
    sorts, numbering = (
        empty(draft.scratch, np.int32, len(gpus)),
        new_numbering(draft.scratch, len(gpus)),
    )
    for index, gpu in enumerate(gpus):
        other = draft.gpus + gpu
        kinds = (
            draft.kind[draft.stand_in[gpu]] << 20 | draft.kind[draft.gpus + draft.stand_in[other]]
        )
        sorts[index] = number_of(
            numbering, kinds * 4 + draft.members[gpu] * 2 + draft.members[other]
        )
    return grouped(draft.scratch, sorts, gpus, numbering.count)


@helper
def _carry_alike(
    draft: _Draft, senders: Vector[Int32], receivers: Vector[Int32], swapped: bool
) -> None:
    """Every sender's message to every receiver, all direct or all by the receivers' rails."""
    gpus, stand_in, scale_up, first_hop = draft.gpus, draft.stand_in, draft.source_scale_up, 0
    out = stand_in[receivers[0] if swapped else senders[0]]
    route = _route_of(draft, out, stand_in[gpus + receivers[0]])
    route.messages += len(senders) * len(receivers)
    for sender in senders:
        draft.sort[sender] = senders[0]
        if swapped:
            scale_up[sender] += len(receivers)
        else:
            load_ports(draft.sent, gpus, stand_in[sender], route.pairing.sent, len(receivers))
            first_hop |= hop(scale_up, gpus, sender, stand_in[sender], len(receivers))
    for receiver in receivers:
        out, into = stand_in[receiver], stand_in[gpus + receiver]
        if swapped:
            own = int(draft.sort[out] == senders[0])
            first_hop = int(len(senders) > own)
            load_ports(draft.sent, gpus, out, route.pairing.sent, len(senders))
            scale_up[out] -= own
            scale_up[gpus + out] += len(senders) - own
        load_ports(draft.received, gpus, into, route.pairing.received, len(senders))
        last_hop = hop(draft.target_scale_up, gpus, into, receiver, len(senders))
        route.hops = max(route.hops, first_hop + last_hop)
    draft.plan.work_ns += _MESSAGE_NS + 3 * (len(senders) + len(receivers))


@inlined
def _ports_of(exchange: TwoServers) -> Ports:
    shape = (2 * exchange.gpus, exchange.ports)
    leaf, gbps = table_of(exchange.place, shape), table_of(exchange.gbps, shape)
    two = exchange.two_gpus
    return Ports(exchange.gpus, two.forwarding > 0, leaf, gbps, two.by_position > 0)


@inlined
def _term_of(draft: _Draft, source: int, target: int) -> Term:
    cell = target * draft.exchange.sources + source
    if draft.term_of[cell] == NONE:
        term, draft.term_of[cell] = draft.terms[draft.term_count], draft.term_count
        term.source, term.target, term.size, term.square = source, target, 0.0, 0.0
        draft.term_count += 1
    return draft.terms[draft.term_of[cell]]


@inlined
def _add_route(exchange: TwoServers, draft: _Draft, route: _Route) -> None:
    plan, pairing = draft.plan, route.pairing
    for pair in pairing.pairs:
        end = exchange.place[route.into + pair.into] - exchange.sources
        term = _term_of(draft, exchange.place[route.out + pair.out], end)
        term.size += route.messages * pair.share
        term.square += route.messages * pair.square
    plan.longest = max(plan.longest, pairing.farthest + 2 + route.hops)
    plan.relayed, plan.indirect = plan.relayed or route.hops, plan.indirect | pairing.indirect
    plan.work_ns += _ROUTE_NS + 2 * exchange.ports**2 + _TERM_NS * len(pairing.pairs)


@helper
def profile_of(arena: Arena, messages: Vector[float]) -> Profile:
    """From so many messages in each column, which may be fewer than none."""
    profile = new(arena, Profile)
    profile.loads = empty(arena, np.int64, len(messages))
    profile.token = _round_loads(messages, UNIT, profile.loads)
    return profile


@vectorised
def _round_loads(loads: Vector[Any], factor: float, rounded: Vector[int]) -> int:
    """Scale and round the loads into `rounded`, and return their hash."""
    token = 0
    for column in range(len(rounded)):
        load = loads[column] * factor
        rounded[column] = int(load + (0.5 if load > 0 else -0.5))
        token = plus(token, rounded[column], mix(column, 3) | 1)
    return token


@helper
def resized(arena: Arena, unit: LoadPlan, size: float) -> LoadPlan:
    """The same routes, for messages of another size than 1."""
    if size == 1:
        return unit
    plan = new(arena, LoadPlan)
    plan.source, plan.target = new(arena, Profile), new(arena, Profile)
    for profile, old in ((plan.source, unit.source), (plan.target, unit.target)):
        profile.loads = empty(arena, np.int64, len(old.loads))
        profile.token = _round_loads(old.loads, size, profile.loads)
    plan.first_term, plan.terms, plan.size = unit.first_term, unit.terms, size
    plan.growth, plan.longest, plan.relayed = unit.growth, unit.longest, unit.relayed
    plan.indirect, plan.detoured = unit.indirect, unit.detoured
    plan.work_ns = 2 * len(unit.source.loads) + unit.work_ns // _SELDOM
    return plan


@helper
def _subtract(profile: Profile, other: Profile) -> None:
    profile.token = plus(profile.token, other.token, -1)
    for column in range(len(profile.loads)):
        profile.loads[column] -= other.loads[column]


@helper
def _list_terms(exchange: TwoServers, draft: _Draft) -> None:
    plan, fresh = draft.plan, draft.term_count
    for old in exchange.before.terms if exchange.before else draft.terms[:0]:
        term = _term_of(draft, old.source, old.target)
        fresh -= term.size > 0
        take_off(plan, term, old)
    plan.growth = np.inf if fresh else plan.growth
    ends = zeros(exchange.arena, np.int32, exchange.places - exchange.sources + 2)
    for term in draft.terms[: draft.term_count]:
        ends[term.target + 2] += (term.size != 0) | (term.square != 0)
    for place in range(1, len(ends) - 1):
        ends[place + 1] += ends[place]
    plan.first_term, plan.terms = ends, empty(exchange.arena, Term, ends[len(ends) - 1])
    for term in draft.terms[: draft.term_count]:
        if term.size or term.square:
            listed = plan.terms[ends[term.target + 1]]
            listed.source, listed.target = term.source, term.target
            listed.size, listed.square = term.size, term.square
            ends[term.target + 1] += 1


@inlined
def take_off(plan: LoadPlan, term: Term, old: Term) -> None:
    """Make a term the change from an old one, and note its growth in the plan."""
    if term.size:
        more = term.size / old.size
        growth = max(more, term.square / old.square / more) if old.size else np.inf
        plan.growth = max(plan.growth, growth)
    term.size, term.square = _less(term.size, old.size), _less(term.square, old.square)


@inlined
def _less(new: float, old: float) -> float:
    """Their difference, unless that is only rounding error."""
    return new - old if abs(new - old) > _NEGLIGIBLE * old else 0.0
