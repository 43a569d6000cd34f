"""Sort a transfer's flows into classes by the hot spots that they pass through.

The flows of a class have the same rate at every moment, so they end together.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.ends import Servers
from fabricsearch.simulate.fine.legs import (
    OWN_RESOURCES,
    Legs,
    Messages,
    Routes,
    messages_a_sender,
    room_for_legs,
    spell_legs,
)
from fabricsearch.simulate.fine.paths import NEXT_FLOW, Paths, flow_name, next_link
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.keys import Keys, empty_table
from fabricsearch.simulate.workload.costs import Floats

_MESSAGES_AT_ONCE = 512
_ODD = 0x5851F42D4C957F2D


class Map(NamedTuple):
    """Where the hot spots lie. NONE marks what is not one."""

    servers: Servers
    paths: Paths
    of_own: Indices
    """Indexed as `Legs.own` counts the GPUs' resources."""
    of_link: Indices
    """A row, or two if GPUs forward: such a GPU's link takes a port and a host link."""
    spray_keys: NDArray[np.int32]
    """Indexed by target and source leaf. Sprayed flows with equal keys load the spots alike."""
    routes: Routes


class Hashing(NamedTuple):
    """With no flows for a pair of ports, messages are sprayed."""

    flows_per_pair: int
    seed: int
    salt: int
    bundles: int


class Classes(NamedTuple):
    """Class c passes through spot[first[c]:first[c + 1]], and may be sprayed between two leaves."""

    first: Indices
    spot: Indices
    source: Indices
    target: Indices
    messages: Floats
    links: Indices
    """On its longest path."""


class _Tables(NamedTuple):
    """Two open tables, whose sizes are powers of two."""

    class_at: Indices
    """1 + a class, or 0."""
    class_key: NDArray[np.uint64]
    """Of each class."""
    names: Keys
    """Rows of: a bundle's key, and the name of its next flow."""


@kernel
def sort_flows(
    messages: Messages, where: Map, hashing: Hashing, most_uses: int
) -> tuple[Classes, int]:
    """The classes and their number, which is NONE if they would have over `most_uses` spots."""
    paths, width = where.paths, where.servers.ports.leaf.shape[1]
    sent = messages.senders.size * messages_a_sender(messages)
    legs_each = width * width if where.servers.turn[0] == NONE else width
    most = min(sent * legs_each * max(1, hashing.flows_per_pair), most_uses)
    longest = OWN_RESOURCES + 2 * paths.distance.shape[1]
    classes = Classes(
        np.empty(most + 1, np.int32),
        np.empty(min(most_uses, most * longest) + 1 + longest, np.int32),
        np.empty(most, np.int32),
        np.empty(most, np.int32),
        np.empty(most),
        np.empty(most, np.int32),
    )
    classes.first[0] = 0
    names = np.zeros((len(empty_table(hashing.bundles)), 2), np.int64)
    tables = _Tables(empty_table(most), np.empty(most, np.uint64), names)
    legs, count = room_for_legs(_MESSAGES_AT_ONCE * legs_each), 0
    for start in range(0, sent, _MESSAGES_AT_ONCE):
        end = min(start + _MESSAGES_AT_ONCE, sent)
        spelled = spell_legs(
            messages, start, end, where.servers, paths.distance, where.routes, legs
        )
        count = _sort_legs(legs, spelled, where, hashing, classes, tables, count, most_uses + 1)
        if count == NONE:
            break
    return classes, count


@inner_kernel
def _sort_legs(
    legs: Legs,
    spelled: int,
    where: Map,
    hashing: Hashing,
    classes: Classes,
    tables: _Tables,
    count: int,
    full: int,
) -> int:
    """Returns the number of classes. A flow's spots are noted after those of the last class.

    Those past the place `full` are dropped, and a new class that reaches it does not fit.
    """
    paths, spots, flows = where.paths, classes.spot, max(1, hashing.flows_per_pair)
    for leg in range(spelled):
        source, target, share = legs.source[leg], legs.target[leg], legs.share[leg]
        within = source == NONE
        if flows > 1 and not within:
            share /= flows
        links = 0 if within else paths.distance[np.uint32(target), np.uint32(source)] + 2
        spray_key = 0
        if len(where.spray_keys) and not (within or hashing.flows_per_pair):
            spray_key = where.spray_keys[np.uint32(target), np.uint32(source)]
        for _ in range(1 if within else flows):
            start = end = classes.first[np.uint32(count)] + 0
            for place in range(OWN_RESOURCES):
                end = _note(where.of_own[np.uint32(legs.own[leg, place])], spots, end)
            if hashing.flows_per_pair and source != target:
                name, node = _next_name(tables.names, hashing, source, target, share), source
                while node != target:
                    link = next_link(paths, node, target, name)
                    end = _note(where.of_link[0, link], spots, end)
                    if len(where.of_link) > 1:
                        end = _note(where.of_link[1, link], spots, end)
                    node = paths.links.head[link]
            end = min(end, full)
            if end == start and not spray_key:
                continue
            key = _folded(np.uint64(0), spray_key + (1 << 32))
            for place in range(start, end):
                key = _folded(key, spots[np.uint32(place)])
            slot = _slot(tables, key)
            if not tables.class_at[slot]:
                if end == full or count == len(classes.messages):
                    return NONE
                classes.source[count], classes.target[count] = source if spray_key else NONE, target
                classes.messages[count], classes.links[count], tables.class_key[count] = 0, 0, key
                count += 1
                tables.class_at[slot], classes.first[count] = count, end
            joined = np.uint32(tables.class_at[slot] - 1)
            classes.messages[joined] += share
            classes.links[joined] = max(classes.links[joined], links)
    return count


@inner_kernel
def _note(spot: int, spots: Indices, end: int) -> int:
    spots[np.uint64(end)] = spot
    return end + (spot != NONE)


@inner_kernel
def _folded(key: np.uint64, value: int) -> np.uint64:
    """A hash with one multiplication, which is enough for a few small numbers."""
    product = (key + np.uint64(value)) * np.uint64(_ODD)
    return product ^ product >> np.uint64(32)


@inner_kernel
def _slot(tables: _Tables, key: np.uint64) -> np.uint64:
    """Where the class with this key is, or would go."""
    at, mask = tables.class_at, np.uint64(len(tables.class_at) - 1)
    slot = key & mask
    while at[slot] and tables.class_key[np.uint32(at[slot] - 1)] != key:
        slot = (slot + np.uint64(1)) & mask
    return slot


@inner_kernel
def _next_name(names: Keys, hashing: Hashing, source: int, target: int, share: float) -> np.uint64:
    key = np.int64(_folded(_folded(np.uint64(1), target << 32 | source), int(share * 2**40)))
    slot = np.uint32(key & (len(names) - 1))
    while names[slot, 0] != key:
        if not names[slot, 0]:
            names[slot, 0] = key
            names[slot, 1] = flow_name(hashing.seed, hashing.salt, source, target, share)
            break
        slot = np.uint32((slot + 1) & (len(names) - 1))
    name = np.uint64(names[slot, 1])
    names[slot, 1] = name + np.uint64(NEXT_FLOW)
    return name
