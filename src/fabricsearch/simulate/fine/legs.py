"""Spell a transfer's messages out, one leg for each pair of ports that carries part of one."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.ends import (
    HOST_IN,
    HOST_OUT,
    PORT_IN,
    PORT_OUT,
    SCALE_UP_IN,
    SCALE_UP_OUT,
    Servers,
    route_message,
    signature,
)
from fabricsearch.simulate.routing.network import NONE, Distances, Indices
from fabricsearch.simulate.routing.ports import gpu_distances
from fabricsearch.simulate.screen.keys import Keys, plus
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.traffic import Gpus

OWN_RESOURCES = 8
"""A scale-up hop at each end takes two, and the host links and the ports two each."""
_REMEMBERED_ROUTES = 1 << 15


class Messages(NamedTuple):
    """Each sender sends to one in `stride` of the others in its row, or to its row's one receiver.

    It starts with the receiver after itself, which fixes the numbers of hashed flows.
    """

    senders: Gpus
    receivers: Gpus
    stride: int


class Legs(NamedTuple):
    """A message that stays in its server is one leg, whose leaves are NONE."""

    own: Indices
    """For each leg, the GPUs' resources that it takes, counted from 1. The rest are 0."""
    source: Indices
    target: Indices
    share: Floats


class Routes(NamedTuple):
    """How recent kinds of message route on one fabric, each in the slot given by its key."""

    key: Keys
    relays: Indices
    """The GPUs whose ports carry it, and then the number of its legs."""
    ports: NDArray[np.uint8]
    shares: Floats
    server_of: Indices
    """Of each GPU."""
    signed: Keys
    """For each server, 1 + the last to send to it, and the signature of the two."""


def no_routes(servers: Servers) -> Routes:
    """For servers that keep their `turn`."""
    gpus, width = servers.ports.leaf.shape
    return Routes(
        np.zeros(_REMEMBERED_ROUTES, np.int64),
        np.empty((_REMEMBERED_ROUTES, 3), np.int32),
        np.empty((_REMEMBERED_ROUTES, width * width, 2), np.uint8),
        np.empty((_REMEMBERED_ROUTES, width * width)),
        np.arange(gpus, dtype=np.int32) // servers.ports.gpus_per_server,
        np.zeros((len(servers.leaf), 2), np.int64),
    )


@kernel
def room_for_legs(most: int) -> Legs:
    """Tables for `spell_legs` to fill."""
    own = np.empty((most, OWN_RESOURCES), np.int32)
    return Legs(own, np.empty(most, np.int32), np.empty(most, np.int32), np.empty(most))


@inner_kernel
def messages_a_sender(messages: Messages) -> int:
    """How many each sends."""
    return max(0, messages.senders.shape[1] - 2) // messages.stride + 1


@kernel
def spell_legs(
    messages: Messages,
    start: int,
    end: int,
    servers: Servers,
    distance: Distances,
    routes: Routes,
    legs: Legs,
) -> int:
    """Write the legs of the messages from `start` up to `end`, and count them."""
    size, width = servers.ports.gpus_per_server, servers.ports.leaf.shape[1]
    measured, pair = (0, 0), gpu_distances(servers.ports, distance, 0, 0)
    shares, count = np.empty((width, width)), 0
    while True:
        start, count, sender, receiver = _spell_known(
            messages, start, end, servers, distance, routes, legs, count
        )
        if start == end:
            return count
        source, target = sender // size, receiver // size
        if measured != (source, target):
            measured, pair = (
                (source, target),
                gpu_distances(servers.ports, distance, source, target),
            )
        gpus = sender - source * size, receiver - target * size
        relays = route_message(servers, distance, pair, measured, gpus, shares)
        key = plus(routes.signed[target, 1], gpus[0] * size + gpus[1])
        _remember(routes, key, relays, shares)


@inner_kernel
def _spell_known(
    messages: Messages,
    start: int,
    end: int,
    servers: Servers,
    distance: Distances,
    routes: Routes,
    legs: Legs,
    count: int,
) -> tuple[int, int, int, int]:
    """Stops at a message whose route is not remembered. Returns it, the count, and its two GPUs.

    Routing makes arrays, and a loop that could would count references at every message.
    """
    (senders, receivers, stride), signed = messages, routes.signed
    size, members = servers.ports.gpus_per_server, senders.shape[1]
    turn, sent = divmod(start, messages_a_sender(messages))
    row, place = divmod(turn, members)
    ahead = (members > 1) + sent * stride
    for message in range(start, end):
        beside = place + ahead - members * (place + ahead >= members)
        sender = senders[np.uint32(row), np.uint32(place)] + 0
        receiver = receivers[np.uint32(row), np.uint32(beside)] + 0
        source = routes.server_of[np.uint32(sender)] + 0
        target = routes.server_of[np.uint32(receiver)] + 0
        if source == target:
            count = _add_leg_within(servers, sender, receiver, legs, count)
        else:
            if signed[np.uint32(target), 0] != 1 + source:
                signed[target, 0] = 1 + source
                signed[target, 1] = np.int64(signature(servers, distance, source, target))
            gpus = (sender - source * size) * size + receiver - target * size
            key = plus(signed[np.uint32(target), 1], gpus)
            slot = key & (_REMEMBERED_ROUTES - 1)
            if routes.key[slot] != key:
                return message, count, sender, receiver
            out = source * size + routes.relays[slot, 0]
            into = target * size + routes.relays[slot, 1]
            count = _add_legs(servers, (sender, out, into, receiver), routes, slot, legs, count)
        ahead += stride
        if ahead >= members:
            ahead, place = int(members > 1), place + 1
            if place == members:
                row, place = row + 1, 0
    return end, count, NONE, NONE


@inner_kernel
def _add_leg_within(servers: Servers, sender: int, receiver: int, legs: Legs, count: int) -> int:
    leg = np.uint64(count)
    for place in range(OWN_RESOURCES):
        legs.own[leg, place] = 0
    _hop(servers, sender, receiver, legs, leg, 0)
    legs.source[leg], legs.target[leg], legs.share[leg] = NONE, NONE, 1.0
    return count + 1


@inner_kernel
def _add_legs(
    servers: Servers,
    gpus: tuple[int, int, int, int],
    routes: Routes,
    slot: int,
    legs: Legs,
    count: int,
) -> int:
    """Of a message that leaves its server by one GPU and enters by another."""
    (sender, out, into, receiver), leaf, own = gpus, servers.ports.leaf, legs.own
    for pair in range(routes.relays[slot, 2]):
        i, j = routes.ports[slot, pair, 0], routes.ports[slot, pair, 1]
        leg = np.uint64(count + pair)
        _hop(servers, sender, out, legs, leg, 0)
        _hop(servers, into, receiver, legs, leg, 2)
        own[leg, 4], own[leg, 5] = _own(servers, out, HOST_OUT), _own(servers, into, HOST_IN)
        own[leg, 6] = _own(servers, out, PORT_OUT + 2 * i)
        own[leg, 7] = _own(servers, into, PORT_IN + 2 * j)
        legs.source[leg], legs.target[leg] = leaf[np.uint32(out), i], leaf[np.uint32(into), j]
        legs.share[leg] = routes.shares[slot, pair]
    return int(count + routes.relays[slot, 2])


@inner_kernel
def _hop(servers: Servers, sender: int, receiver: int, legs: Legs, leg: np.uint64, at: int) -> None:
    legs.own[leg, at] = _own(servers, sender, SCALE_UP_OUT) * (sender != receiver)
    legs.own[leg, at + 1] = _own(servers, receiver, SCALE_UP_IN) * (sender != receiver)


@inner_kernel
def _own(servers: Servers, gpu: int, resource: int) -> int:
    return int(1 + gpu * (PORT_OUT + 2 * servers.ports.leaf.shape[1]) + resource)


@inner_kernel
def _remember(routes: Routes, key: int, relays: tuple[int, int], shares: Floats) -> None:
    slot, legs = key & (_REMEMBERED_ROUTES - 1), 0
    for i in range(len(shares)):
        for j in range(len(shares)):
            if shares[i, j]:
                routes.ports[slot, legs, 0], routes.ports[slot, legs, 1] = i, j
                routes.shares[slot, legs] = shares[i, j]
                legs += 1
    routes.key[slot] = key
    routes.relays[slot, 0], routes.relays[slot, 1], routes.relays[slot, 2] = *relays, legs
