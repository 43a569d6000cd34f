"""Sort a transfer's flows into classes by the hot spots that they pass through.

The flows of a class have the same rate at every moment, so they end together.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.ends import Servers
from fabricsearch.simulate.fine.legs import (
    OWN_STEPS,
    Legs,
    Messages,
    Routes,
    messages_a_sender,
    spell_legs,
)
from fabricsearch.simulate.fine.paths import (
    NEXT_FLOW,
    Paths,
    Wave,
    draw_links,
    drop_arrived,
    empty_wave,
    flow_name,
)
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.keys import Keys, empty_table
from fabricsearch.simulate.workload.costs import Floats

_LEGS_AT_ONCE = 2064
"""No power of two, or the rows of a table would compete for the same places in the cache."""
_ODD = 0x5851F42D4C957F2D


class Map(NamedTuple):
    """Where the hot spots lie. NONE marks what is not one."""

    servers: Servers
    paths: Paths
    of_gpu: Indices
    """Indexed by GPU and its own resource."""
    of_link: Indices
    """A row, or two if GPUs forward: such a GPU's link takes a port and a host link."""
    spray_keys: NDArray[np.int32]
    """Indexed by target and source leaf. Sprayed flows with equal keys load the spots alike."""
    routes: Routes


class Hashing(NamedTuple):
    """With no bundles to hash, a transfer is sprayed."""

    seed: int
    salt: int
    bundles: int
    longest: int
    """Links on a path."""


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


class _Marks(NamedTuple):
    """For each leg."""

    spray_key: Indices
    key: NDArray[np.uint64]
    """Of its spray key and its spots, in their order."""
    spots: Indices
    """How many it meets."""
    hot: Indices
    """Room for a list of legs."""


@kernel
def sort_flows(
    messages: Messages, where: Map, hashing: Hashing, most_uses: int
) -> tuple[Classes, int]:
    """The classes and their number, which is NONE if they would have over `most_uses` spots."""
    servers, paths, width = where.servers, where.paths, where.servers.ports.leaf.shape[1]
    sent = messages.senders.size * messages_a_sender(messages)
    legs_each = messages.flows_per_pair * (width * width if servers.turn[0] == NONE else width)
    most, at_once = min(sent * legs_each, most_uses), max(1, _LEGS_AT_ONCE // legs_each)
    room, steps = at_once * legs_each, OWN_STEPS + len(where.of_link) * hashing.longest
    of_class, of_leg = np.empty((4, most + 1), np.int32), np.empty((6, room), np.int32)
    spots = np.empty(min(most_uses, most * steps) + steps + 1, np.int32)
    classes = Classes(of_class[0], spots, of_class[1], of_class[2], np.empty(most), of_class[3])
    names = np.zeros((len(empty_table(hashing.bundles)), 2), np.int64)
    tables = _Tables(empty_table(most), np.empty(most, np.uint64), names)
    legs = Legs(np.empty((steps, room), np.int32), of_leg[0], of_leg[1], np.empty(room))
    marks = _Marks(of_leg[2], np.empty(room, np.uint64), of_leg[3], of_leg[4])
    wave = empty_wave(of_leg[5])
    count = classes.first[0] = 0
    for start in range(0, sent, at_once):
        end = min(start + at_once, sent)
        spelled = spell_legs(
            messages, start, end, servers, paths.distance, where.routes, where.of_gpu, legs
        )
        steps = _hash_legs(legs, spelled, where, hashing, names, wave)
        hot = _mark(legs, spelled, steps, where, hashing, marks)
        count = _join(legs, hot, steps, paths, marks, classes, tables, count, most_uses + 1)
        if count == NONE:
            break
    return classes, count


@inner_kernel
def _hash_legs(
    legs: Legs, count: int, where: Map, hashing: Hashing, names: Keys, wave: Wave
) -> int:
    """Add the steps between the leaves, if they are hashed. Returns the number of steps in all."""
    going, step = 0, OWN_STEPS
    for leg in range(count if hashing.bundles else 0):
        source, target, place = legs.source[leg], legs.target[leg], np.uint64(going)
        if source != target:
            wave.node[place], wave.leaf[place], wave.cargo[place] = source, target, leg
            wave.name[place] = _next_name(names, hashing, source, target, legs.share[leg])
            going += 1
    while going:
        draw_links(where.paths, wave, going)
        for side in range(len(where.of_link)):
            row = np.uint64(step + side)
            for leg in range(count):
                legs.spots[row, leg] = NONE
            for flow in range(going):
                legs.spots[row, np.uint32(wave.cargo[flow])] = where.of_link[side, wave.link[flow]]
        for flow in range(going):
            wave.node[flow] = where.paths.links.head[wave.link[flow]]
        going, step = drop_arrived(wave, going), step + len(where.of_link)
    return step


@inner_kernel
def _mark(legs: Legs, count: int, steps: int, where: Map, hashing: Hashing, marks: _Marks) -> int:
    """List the legs that meet any spot, and count them."""
    spray_key, key, spots, hot = marks
    for leg in range(count):
        spray_key[leg] = 0
    for leg in range(count if len(where.spray_keys) and not hashing.bundles else 0):
        source, target = max(legs.source[leg], 0), max(legs.target[leg], 0)
        spray_key[leg] = where.spray_keys[np.uint32(target), np.uint32(source)]
    for leg in range(count):
        key[leg], spots[leg] = _first_key(spray_key[leg]), 0
    for step in range(steps):
        for leg in range(count):
            spot, before = legs.spots[step, leg], key[leg]
            after = _folded(before, spot)
            key[leg] = before if spot == NONE else after
            spots[leg] += spot != NONE
    found = 0
    for leg in range(count):
        hot[np.uint64(found)] = leg
        found += (spots[leg] | spray_key[leg]) != 0
    return found


@inner_kernel
def _join(
    legs: Legs,
    hot: int,
    steps: int,
    paths: Paths,
    marks: _Marks,
    classes: Classes,
    tables: _Tables,
    count: int,
    full: int,
) -> int:
    """Put the listed legs in their classes, and return the number of classes.

    A leg's spots would follow the last class's. Those past the place `full` do not count, and a
    new class that reaches it does not fit.
    """
    start = classes.first[count] + 0
    for place in range(hot):
        leg = np.uint32(marks.hot[place])
        key, source, target = marks.key[leg], legs.source[leg], legs.target[leg]
        if start + marks.spots[leg] > full:
            _copy_spots(legs, leg, steps, classes.spot, start)
            key = _first_key(marks.spray_key[leg])
            for counted in range(start, full):
                key = _folded(key, classes.spot[counted])
        slot = _slot(tables, key)
        if not tables.class_at[slot]:
            start = _copy_spots(legs, leg, steps, classes.spot, start)
            if start >= full or count == len(classes.messages):
                return NONE
            classes.source[count] = source if marks.spray_key[leg] else NONE
            classes.target[count], tables.class_key[count] = target, key
            classes.messages[count], classes.links[count] = 0, 0
            count += 1
            tables.class_at[slot], classes.first[count] = count, start
        joined = np.uint32(tables.class_at[slot] - 1)
        classes.messages[joined] += legs.share[leg]
        if source != NONE:
            links = paths.distance[np.uint32(target), np.uint32(source)] + 2
            classes.links[joined] = max(classes.links[joined], links)
    return count


@inner_kernel
def _copy_spots(legs: Legs, leg: np.uint32, steps: int, spots: Indices, end: int) -> int:
    for step in range(steps):
        spots[np.uint64(end)] = legs.spots[step, leg]
        end += legs.spots[step, leg] != NONE
    return end


@inner_kernel
def _first_key(spray_key: int) -> np.uint64:
    return _folded(np.uint64(_ODD), spray_key)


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
