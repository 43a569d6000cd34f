"""How a dead leaf changes a plan, from only the messages of the GPUs that had ports on it.

Where each GPU of a rack has its own leaves, those are a thirtieth of an all-to-all's. No other
message changes, so long as no distance grows and none is `DETOURED`, before or after.
"""

import numpy as np

from fabricsearch.kernels.arena import (
    clear,
    copied,
    empty,
    new,
    nones,
    struct_at,
    table_of,
    zeros,
)
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int8, Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Numbering,
    new_numbering,
    number_of,
)
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.routing.ports import DETOURED, SWAPPED, ServerPair, lend_ports, way_of
from fabricsearch.simulate.screen.loads.drafting import (
    LoadPlan,
    Term,
    hop,
    load_ports,
    profile_of,
    take_off,
)
from fabricsearch.simulate.screen.loads.pairings import pairing_of
from fabricsearch.simulate.screen.loads.plans import Planner
from fabricsearch.simulate.screen.pattern import Motif
from fabricsearch.simulate.screen.wiring.distances import row_of
from fabricsearch.simulate.screen.wiring.servers import ServerClass

_PATCH_NS, _MESSAGE_NS, _PORTS_NS = 1500, 60, 25


class _Side(Struct):
    """One server, before the failure or after it."""

    own: ServerClass
    dead: int
    """A place, or NONE."""
    stand_in: Vector[Int32]


class _State(Struct):
    """The messages so far, before the failure or after it."""

    source: _Side
    target: _Side
    sign: int
    along_rail: Vector[Int32]
    """By GPU: the length to the same GPU of the other server, or NONE until it is needed."""
    terms: Vector[Term]


class _Patch(Struct):
    planner: Planner
    plan: LoadPlan
    before: _State
    after: _State
    loads: Vector[float]
    """The change to the source's profile and then to the target's, in messages."""
    numbering: Numbering
    """Of the terms, by their two places."""
    members: Vector[Int8]
    """By side and GPU, those of the all-to-all in hand."""
    ends: Vector[Int32]
    """A `ServerPair`'s kinds and stand-ins, for servers of just its sender and its receiver."""
    lengths: Vector[Int32]
    team: Vector[Int8]
    """Those two are of the same servers."""


@helper
def patched(
    planner: Planner,
    classes: tuple[ServerClass, ServerClass],
    dead: tuple[int, int],
    motif: Motif,
    before: LoadPlan,
) -> LoadPlan:
    """The change when each class loses a place, or NONE. It is unset if a new plan is better."""
    servers, scratch, nothing = planner.servers, planner.workspace.scratch, struct_at(LoadPlan, 0)
    if before.detoured or planner.forwarding:
        return nothing
    patch, gpus = new(scratch, _Patch), servers.gpus
    patch.before = _state(planner, classes, NONE, NONE, -1)
    patch.planner, patch.after = planner, _state(planner, classes, dead[0], dead[1], 1)
    touched = zeros(scratch, np.int8, gpus)
    _mark_touched(patch.before.source, patch.after.source, servers.ports, touched)
    _mark_touched(patch.before.target, patch.after.target, servers.ports, touched)
    messages = _count_messages(motif, touched)
    work_ns = (
        _PATCH_NS + 4 * servers.width + messages * (_MESSAGE_NS + _PORTS_NS * servers.ports**2)
    )
    if work_ns >= before.work_ns:
        return nothing
    marked = empty(scratch, np.int32, gpus + 1)
    _make_room(patch, 2 * messages * servers.ports**2)
    for batch in range(0, len(motif.first) - 1, 2):
        senders = motif.gpus[motif.first[batch] : motif.first[batch + 1]]
        receivers = motif.gpus[motif.first[batch + 1] : motif.first[batch + 2]]
        if motif.relays:
            clear(patch.members)
            for gpu in senders:
                patch.members[gpu] = 1
            for gpu in receivers:
                patch.members[gpus + gpu] = 1
        count = 0
        for receiver in receivers:
            marked[count], count = receiver, count + touched[receiver]
        for sender in senders:
            for receiver in receivers if touched[sender] else marked[:count]:
                if not (
                    _carry(patch, patch.before, sender, receiver)
                    and _carry(patch, patch.after, sender, receiver)
                ):
                    return nothing
    return _finished(patch, work_ns)


@helper
def _state(
    planner: Planner, classes: tuple[ServerClass, ServerClass], source: int, target: int, sign: int
) -> _State:
    state = new(planner.workspace.scratch, _State)
    state.source, state.sign = _side(planner, classes[0], source), sign
    state.target = _side(planner, classes[1], target)
    state.along_rail = nones(planner.workspace.scratch, np.int32, planner.servers.gpus)
    return state


@helper
def _side(planner: Planner, own: ServerClass, dead: int) -> _Side:
    scratch, gpus, ports = planner.workspace.scratch, planner.servers.gpus, planner.servers.ports
    side = new(scratch, _Side)
    side.own, side.dead, side.stand_in = own, dead, nones(scratch, np.int32, gpus)
    for gpu in range(gpus):
        for place in own.place[gpu * ports : (gpu + 1) * ports]:
            if place != NONE and place != dead:
                side.stand_in[gpu] = gpu
    lend_ports(table_of(side.stand_in, (1, gpus))[0])
    return side


@helper
def _mark_touched(before: _Side, after: _Side, ports: int, touched: Vector[Int8]) -> None:
    """A GPU that dies can also move others to new stand-ins."""
    for gpu, carrier in enumerate(before.stand_in[: len(touched) * (after.dead != NONE)]):
        touched[gpu] |= after.stand_in[gpu] != carrier
        for place in before.own.place[carrier * ports : (carrier + 1) * ports]:
            touched[gpu] |= place == after.dead


@helper
def _count_messages(motif: Motif, touched: Vector[Int8]) -> int:
    messages = 0
    for batch in range(0, len(motif.first) - 1, 2):
        every = spared = 1
        for side in range(batch, batch + 2):
            gpus, count = motif.gpus[motif.first[side] : motif.first[side + 1]], 0
            for gpu in gpus:
                count += touched[gpu]
            every, spared = every * len(gpus), spared * (len(gpus) - count)
        messages += every - spared
    return messages


@helper
def _make_room(patch: _Patch, terms: int) -> None:
    planner, scratch = patch.planner, patch.planner.workspace.scratch
    patch.plan, patch.numbering = new(scratch, LoadPlan), new_numbering(scratch, terms)
    patch.before.terms, patch.after.terms = empty(scratch, Term, terms), empty(scratch, Term, terms)
    patch.loads = zeros(scratch, np.float64, 2 * planner.servers.width)
    patch.members = zeros(scratch, np.int8, 2 * planner.servers.gpus)
    patch.ends, patch.lengths = zeros(scratch, np.int32, 4), zeros(scratch, np.int32, 4)
    patch.ends[1] = patch.ends[3] = 1
    patch.team = zeros(scratch, np.int8, 4)


@inlined
def _distance(planner: Planner, state: _State, out: int, into: int) -> int:
    """Between the leaves of two ports."""
    source, target, distances = state.source, state.target, planner.distances
    start, end = source.own.place[out], target.own.place[into]
    if (start | end < 0) | (start == source.dead) | (end == target.dead):
        return UNREACHABLE
    start, end = source.own.leaves[start], target.own.leaves[end]
    return row_of(distances, distances.type_of[end])[start] * (start != end)


@inlined
def _length(planner: Planner, state: _State, sender: int, receiver: int) -> int:
    ports, least = planner.servers.ports, UNREACHABLE
    out, into = state.source.stand_in[sender] * ports, state.target.stand_in[receiver] * ports
    for port in range(ports * planner.servers.by_position):
        least = min(least, _distance(planner, state, out + port, into + port))
    for end in range(into, into + ports * (least == UNREACHABLE)):
        for start in range(out, out + ports):
            least = min(least, _distance(planner, state, start, end))
    return least


@inlined
def _rail_length(planner: Planner, state: _State, gpu: int) -> int:
    if state.along_rail[gpu] == NONE:
        state.along_rail[gpu] = _length(planner, state, gpu, gpu)
    return state.along_rail[gpu]


@inlined
def _way(patch: _Patch, state: _State, sender: int, receiver: int) -> int:
    planner, lengths, team = patch.planner, patch.lengths, patch.team
    team[1], team[2] = patch.members[receiver], patch.members[planner.servers.gpus + sender]
    lengths[1] = _length(planner, state, sender, receiver)
    if team[1] and team[2]:
        lengths[0] = _rail_length(planner, state, sender)
        lengths[2] = _length(planner, state, receiver, sender)
        lengths[3] = _rail_length(planner, state, receiver)
    ends, length = table_of(patch.ends, (2, 2)), table_of(lengths, (2, 2))
    pair, zero = ServerPair(ends, ends, length, length[0], ends), sender * 0  # Not a constant.
    return way_of(pair, table_of(team, (2, 2)), zero, zero + 1)


@helper
def _carry(patch: _Patch, state: _State, sender: int, receiver: int) -> bool:
    """Add one message to a state, unless it is detoured."""
    way, planner, two = _way(patch, state, sender, receiver), patch.planner, patch.planner.two_gpus
    if way == DETOURED:
        return False
    gpus, ports, width = planner.servers.gpus, planner.servers.ports, planner.servers.width
    source, target, loads = state.source, state.target, patch.loads
    out, into = source.stand_in[receiver if way == SWAPPED else sender], target.stand_in[receiver]
    hops = hop(loads[2 * ports * gpus :], gpus, sender, out, state.sign)
    hops += hop(loads[width + 2 * ports * gpus :], gpus, into, receiver, state.sign)
    for i in range(ports):
        two.gbps[i] = source.own.gbps[out * ports + i]
        two.gbps[ports + i] = target.own.gbps[into * ports + i]
        for j in range(ports):
            two.lengths[i * ports + j] = _distance(
                planner, state, out * ports + i, into * ports + j
            )
    pairing = pairing_of(two)
    load_ports(loads, gpus, out, pairing.sent, state.sign)
    load_ports(loads[width + ports * gpus :], gpus, into, pairing.received, state.sign)
    for pair in pairing.pairs:
        start, end = (
            source.own.place[out * ports + pair.out],
            target.own.place[into * ports + pair.into],
        )
        term = state.terms[_term_number(patch, start, end)]
        term.size, term.square = term.size + pair.share, term.square + pair.square
    patch.plan.longest = max(patch.plan.longest, (pairing.farthest + 2 + hops) * state.sign)
    return True


@inlined
def _term_number(patch: _Patch, source: int, target: int) -> int:
    known, number = patch.numbering.count, number_of(patch.numbering, source << 20 | target)
    if number == known:
        old, term = patch.before.terms[number], patch.after.terms[number]
        term.source, term.target = source, target
        old.size = old.square = term.size = term.square = 0.0
    return number


@helper
def _finished(patch: _Patch, work_ns: int) -> LoadPlan:
    arena, width, count = patch.planner.cache.changes.arena, patch.planner.servers.width, 0
    plan, terms = new(arena, LoadPlan), patch.after.terms
    plan.longest, plan.size, plan.work_ns = patch.plan.longest, 1.0, work_ns
    plan.source = profile_of(arena, patch.loads[:width])
    plan.target = profile_of(arena, patch.loads[width:])
    for number, old in enumerate(patch.before.terms[: patch.numbering.count]):
        term, listed = terms[number], terms[count]
        listed.source, listed.target = term.source, term.target
        take_off(plan, term, old)
        listed.size, listed.square = term.size, term.square
        count += listed.size != 0 or listed.square != 0
    plan.terms = copied(arena, terms[:count])
    return plan
