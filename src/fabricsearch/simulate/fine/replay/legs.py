"""Spell a batch's messages out: a leg for each flow between two ports, with its hot spots."""

import math
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.fine.routes.blocks import block_between
from fabricsearch.simulate.fine.routes.hashing import (
    NEXT_FLOW,
    Wave,
    drawn_link,
    flow_name,
    move_on,
)
from fabricsearch.simulate.fine.routes.loads import RoutedBatch
from fabricsearch.simulate.fine.routes.paths import Paths, onward
from fabricsearch.simulate.fine.routes.resources import (
    HOST_IN,
    HOST_OUT,
    PORT_IN,
    PORT_OUT,
    SCALE_UP_IN,
    SCALE_UP_OUT,
)
from fabricsearch.simulate.fine.routes.server_pairs import Routes
from fabricsearch.simulate.routing.keys import ODD, mix, whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.workload.costs import Floats

_SAMPLED_FLOWS = 1 << 17
_MANY_LEGS = 3
"""If a message has so many on average, half as many are sampled."""
OWN_STEPS = 8
"""A leg's first steps are in its GPUs: a scale-up hop at each end, two host links and two ports."""
_NAME = np.dtype([("salt", np.uint64), ("bundle", np.uint64), ("next", np.uint64)], align=True)


class Messages(NamedTuple):
    """Each sender starts with the receiver after itself, which numbers the hashed flows."""

    first: Indices
    """Of each transfer."""
    source: Indices
    """A server."""
    target: Indices
    route: Indices
    """Its message in `routes`."""
    routes: Routes
    copies: Indices
    """For each transfer, the flows of a leg. With none it is left out."""
    flows_per_pair: int
    """What a leg's share is divided by."""


class Map(NamedTuple):
    """Where the hot spots lie. NONE marks what is not one."""

    paths: Paths
    leaf: Indices
    """Indexed by server and port."""
    of_gpu: Indices
    """Indexed by server, GPU and its own resource."""
    of_link: Indices
    """As in `resource_of_link`."""
    hashed: bool
    spray_keys: Indices
    """Indexed by target and source leaf. Sprayed flows with equal keys load the spots alike."""


class Legs(NamedTuple):
    """Room for some. A message that stays in its server is one leg, whose leaves are NONE."""

    spots: Indices
    """Indexed by step and leg: a hot spot that it meets, or NONE."""
    source: Indices
    target: Indices
    share: Floats
    wave: Wave
    names: np.ndarray
    """An open table of the transfer's bundles, each with the name of its next flow."""


def messages_of(routed: RoutedBatch, size: int, flows_per_pair: int, sampled: bool) -> Messages:
    """Of a large all-to-all one message in so many is enough. They reach every rail alike."""
    batch, (source, target), kinds = routed.batch, routed.batch.runs.server, routed.kinds
    width, run, place, each = batch.run.shape[1], batch.run.ravel(), batch.place.ravel(), 1
    block = into = run
    if routed.parties:
        thinner = 1 + (len(kinds.routes.share) >= _MANY_LEGS * len(kinds.routes.sender))
        stride = max(1, thinner * batch.stride * sampled)
        stride = next(one for one in range(stride, 0, -1) if math.gcd(one, size) == 1)
        beside = (np.arange(width)[:, None] + np.arange(1, width, stride)) % width
        into, each = batch.run.take(beside, axis=1).ravel(), beside.shape[1]
        run = run.repeat(each)
        block = block_between(routed.parties, run, into)
        place = place.repeat(each) * batch.team_size.take(batch.runs.team[1]).take(into)
        place += batch.place.take(beside, axis=1).ravel()
    route = kinds.routes.first_message.take(kinds.of_block.take(block)) + place
    ends, first = (source.take(run), target.take(into)), batch.first_row * np.int32(width * each)
    copies = np.where(routed.longest > 2, routed.copies, np.int32(1))  # Or all go the same way.
    if routed.parties and sampled:
        legs = int(np.diff(first).max()) * len(kinds.routes.share) // len(kinds.routes.sender)
        copies = np.minimum(copies, np.int32(max(1, _SAMPLED_FLOWS // max(1, legs))))
    return Messages(first, *ends, route, kinds.routes, copies, flows_per_pair)


def no_names(bundles: int) -> np.ndarray:
    """Room for so many in a transfer."""
    return np.zeros(2 << int(bundles).bit_length(), _NAME)


@inner_kernel
def spell_legs(
    messages: Messages, start: int, end: int, copies: int, where: Map, legs: Legs
) -> int:
    """Write the legs of the messages from `start` up to `end`, and count them."""
    routes, of_gpu, spots, count = messages.routes, where.of_gpu, legs.spots, 0
    width, each = (of_gpu.shape[2] - PORT_OUT) // 2, messages.flows_per_pair
    for message in range(np.uint32(start), np.uint32(end)):
        source, target = np.uint32(messages.source[message]), np.uint32(messages.target[message])
        route = np.uint32(messages.route[message])
        sender, out = np.uint32(routes.sender[route]), np.uint32(routes.out[route])
        into, receiver = np.uint32(routes.into[route]), np.uint32(routes.receiver[route])
        first, last = np.uint32(routes.first_leg[route]), np.uint32(routes.first_leg[route + 1])
        # NONE has every bit set, so no branch is needed.
        unless_before, unless_after = NONE * (sender == out), NONE * (into == receiver)
        for flow in range(max(1, (np.int64(last) - first) * copies)):
            leg = np.uint64(count + flow)
            spots[0, leg] = of_gpu[source, sender, SCALE_UP_OUT] | unless_before
            spots[1, leg] = of_gpu[source, out, SCALE_UP_IN] | unless_before
            spots[2, leg] = of_gpu[target, into, SCALE_UP_OUT] | unless_after
            spots[3, leg] = of_gpu[target, receiver, SCALE_UP_IN] | unless_after
        if first == last:
            leg, count = np.uint64(count), count + 1
            spots[4, leg] = spots[5, leg] = spots[6, leg] = spots[7, leg] = NONE
            legs.source[leg], legs.target[leg], legs.share[leg] = NONE, NONE, copies / each
        for part in range(first, last):
            port_out, port_in = np.uint32(routes.port_out[part]), np.uint32(routes.port_in[part])
            leaving = np.uint32(PORT_OUT + 2 * (port_out - np.int64(out) * width))
            entering = np.uint32(PORT_IN + 2 * (port_in - np.int64(into) * width))
            for _ in range(copies):
                leg, count = np.uint64(count), count + 1
                spots[4, leg], spots[5, leg] = (
                    of_gpu[source, out, HOST_OUT],
                    of_gpu[target, into, HOST_IN],
                )
                spots[6, leg], spots[7, leg] = (
                    of_gpu[source, out, leaving],
                    of_gpu[target, into, entering],
                )
                legs.source[leg], legs.target[leg] = (
                    where.leaf[source, port_out],
                    where.leaf[target, port_in],
                )
                legs.share[leg] = routes.share[part] / each
    return count


@inner_kernel
def hash_legs(legs: Legs, count: int, where: Map, salt: np.uint64) -> int:
    """Add the steps between the leaves, if they are hashed. Returns the number of steps in all."""
    paths, wave, going, step = where.paths, legs.wave, whole(0), whole(OWN_STEPS)
    bundle, slot, start = (whole(NONE), whole(NONE), 0.0), np.uint64(0), np.uint32(0)
    for leg in range(count if where.hashed else 0):
        source, target, place = legs.source[leg] + 0, legs.target[leg] + 0, np.uint64(going)
        if source == target:
            continue
        if bundle != (source, target, legs.share[leg]):
            bundle = source, target, legs.share[leg]
            slot, start = _slot_of(legs.names, salt, *bundle), onward(paths, target, source)
        name = legs.names[slot].next
        wave.link[place] = drawn_link(paths, start, mix(name, source), paths.even)
        wave.leaf[place], wave.cargo[place], wave.name[place] = target, leg, name
        legs.names[slot].next, going = name + NEXT_FLOW, going + 1
    while going:
        for side in range(len(where.of_link)):
            row = np.uint64(step + side)
            for leg in range(count):
                legs.spots[row, leg] = NONE
            for flow in range(going):
                legs.spots[row, np.uint32(wave.cargo[flow])] = where.of_link[side, wave.link[flow]]
        going, step = move_on(paths, wave, going, paths.even), step + len(where.of_link)
    return step


@inner_kernel
def quick_key(value: np.uint64) -> np.uint64:
    """A hash with two multiplications, which leaves 0 as it is."""
    product = value * ODD
    product = (product ^ product >> np.uint64(32)) * ODD
    return product ^ product >> np.uint64(32)


@inner_kernel
def _slot_of(
    names: np.ndarray, salt: np.uint64, source: int, target: int, share: float
) -> np.uint64:
    bundle = quick_key(np.uint64(target << 32 | source)) + np.uint64(share * 2**40)
    mask = np.uint64(len(names) - 1)
    slot = bundle & mask
    while names[slot].salt == salt and names[slot].bundle != bundle:
        slot = (slot + np.uint64(1)) & mask
    entry = names[slot]
    if entry.salt != salt:
        entry.salt, entry.bundle, entry.next = salt, bundle, flow_name(salt, source, target, share)
    return np.uint64(slot)
