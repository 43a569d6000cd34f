"""Sort a batch's flows into classes by the hot spots that they pass through.

The flows of a class have the same rate at every moment, so they end together.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.replay.legs import (
    OWN_STEPS,
    Legs,
    Map,
    Messages,
    hash_legs,
    no_names,
    quick_key,
    spell_legs,
)
from fabricsearch.simulate.fine.routes.hashing import empty_wave, salt_of
from fabricsearch.simulate.fine.routes.loads import RoutedBatch
from fabricsearch.simulate.fine.routes.spraying import Spray, hold, no_spray, spray_inward
from fabricsearch.simulate.routing.keys import Keys, empty_table, whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats

_LEGS_AT_ONCE = 1040
"""No power of two, or the rows of a table would compete for the same places in the cache."""
_MOST_USES = 1 << 26


class Classes(NamedTuple):
    """Of a batch."""

    first: Indices
    """Of each transfer."""
    uses: Uses
    """What one of a class's flows puts on each spot."""
    messages: Floats
    """That its flows add up to."""
    links: Indices
    """On its longest path."""


class _Sorter(NamedTuple):
    """In the two tables, what an earlier transfer or class left counts as empty."""

    legs: Legs
    leg_key: Keys
    spray: Spray
    class_at: Indices
    """An open table of 1 + a class."""
    class_key: Keys
    use_at: Indices
    """For each spot, its latest use."""
    at_once: int
    """Messages whose legs there is room for."""
    most_uses: int
    """Of a transfer."""


def sort_flows(
    routed: RoutedBatch, messages: Messages, where: Map, spots: int, seed: int, most_uses: int
) -> Classes | None:
    """None if some transfer's classes would have over `most_uses` uses of the `spots`."""
    legs_each = int(np.diff(messages.routes.first_leg).max(initial=1) * messages.copies.max()) or 1
    at_once, transfers = max(1, _LEGS_AT_ONCE // legs_each), len(messages.copies)
    room, longest = at_once * legs_each, int(routed.longest.max())
    steps = OWN_STEPS + len(where.of_link) * longest
    most_legs = int(np.diff(messages.first).max()) * legs_each
    each, names = (
        min(most_legs, most_uses) + 1,
        no_names(where.hashed * min(most_legs, routed.bundles)),
    )
    source, target = np.empty((2, room), np.int32)
    legs = Legs(
        np.empty((steps, room), np.int32), source, target, np.empty(room), empty_wave(room), names
    )
    count = each * transfers
    uses = (
        min(count * (steps if where.hashed else spots), most_uses * transfers, _MOST_USES) + spots
    )
    listed = Uses(np.zeros(count + 1, np.int32), np.empty(uses, np.int32), np.empty(uses))
    out = Classes(
        np.zeros(transfers + 1, np.int32), listed, np.empty(count), np.empty(count, np.int32)
    )
    tables = empty_table(each), np.empty(count, np.uint64), np.full(spots, NONE, np.int32)
    sorter = _Sorter(
        legs, np.empty(room, np.uint64), no_spray(where.paths), *tables, at_once, most_uses
    )
    if not _sort(messages, where, routed.batch.transfers.start, seed, sorter, out):
        return None
    count = int(out.first[-1])
    return Classes(out.first, listed.used(count), out.messages[:count], out.links[:count])


@kernel
def _sort(
    messages: Messages, where: Map, first: int, seed: int, sorter: _Sorter, out: Classes
) -> bool:
    for transfer in range(len(messages.copies)):
        salt, copies = salt_of(seed, first + transfer), messages.copies[transfer]
        out.first[transfer + 1], last = out.first[transfer], messages.first[transfer + 1]
        for start in range(messages.first[transfer], last if copies else 0, sorter.at_once):
            end = min(start + sorter.at_once, last)
            count = spell_legs(messages, start, end, copies, where, sorter.legs)
            steps = hash_legs(sorter.legs, count, where, salt)
            _key_legs(sorter.legs, count, steps, where, sorter.leg_key)
            if not _join(sorter, count, steps, where, transfer, out):
                return False
    return True


@inner_kernel
def _key_legs(legs: Legs, count: int, steps: int, where: Map, key: Keys) -> None:
    """By the spots that they meet, in whatever order. A leg that meets none has the key 0."""
    for leg in range(count):
        key[leg] = 0
    for leg in range(count if len(where.spray_keys) else 0):
        source, target = max(legs.source[leg], 0), max(legs.target[leg], 0)
        key[leg] = where.spray_keys[np.uint32(target), np.uint32(source)]
    for step in range(steps):
        for leg in range(count):
            key[leg] += quick_key(np.uint64(legs.spots[step, leg] - NONE))


@inner_kernel
def _join(sorter: _Sorter, count: int, steps: int, where: Map, transfer: int, out: Classes) -> bool:
    """Put the legs in their classes. Returns False if those no longer fit."""
    legs, class_at, own = sorter.legs, sorter.class_at, out.first[transfer]
    mask = np.uint64(len(class_at) - 1)
    most = min(out.uses.first[own] + sorter.most_uses, len(out.uses.usage) - len(sorter.use_at))
    for leg in range(count):
        key, source, target = sorter.leg_key[leg], legs.source[leg], legs.target[leg]
        if not key:
            continue
        slot = key & mask
        while class_at[slot] > own and sorter.class_key[np.uint32(class_at[slot] - 1)] != key:
            slot = (slot + np.uint64(1)) & mask
        if class_at[slot] <= own:
            new = out.first[transfer + 1]
            class_at[slot] = out.first[transfer + 1] = new + 1
            sorter.class_key[new], out.messages[new], out.links[new] = key, 0, 0
            if _list_uses(sorter, leg, steps, where, new, out.uses) > most:
                return False
        joined = np.uint32(class_at[slot] - 1)
        out.messages[joined] += legs.share[leg]
        if source != NONE:
            links = where.paths.distance[np.uint32(target), np.uint32(source)] + 2
            out.links[joined] = max(out.links[joined], links)
    return True


@inner_kernel
def _list_uses(sorter: _Sorter, leg: int, steps: int, where: Map, new: int, out: Uses) -> int:
    """Those of a new class, from its first leg. Returns where they end."""
    legs, spray, start = sorter.legs, sorter.spray, out.first[new] + 0
    source, target, end = legs.source[leg] + 0, legs.target[leg] + 0, start
    for step in range(steps):
        end = _add_use(sorter.use_at, legs.spots[step, leg], 1.0, start, end, out)
    if len(where.spray_keys) and source != target and where.spray_keys[target, source]:
        length = hold(where.paths, spray, source, target, whole(0), 1.0)
        taken = spray_inward(where.paths, spray, whole(1), length)
        for side in range(len(where.of_link)):
            for step in range(taken):
                spot = where.of_link[side, np.uint32(spray.link[step])]
                end = _add_use(sorter.use_at, spot, spray.amount[step], start, end, out)
    out.first[new + 1] = end
    return int(end)


@inner_kernel
def _add_use(use_at: Indices, spot: int, amount: float, start: int, end: int, out: Uses) -> int:
    if spot == NONE:
        return end
    if use_at[np.uint32(spot)] < start:
        use_at[np.uint32(spot)], out.resource[np.uint64(end)], out.usage[np.uint64(end)] = (
            end,
            spot,
            0,
        )
        end += 1
    out.usage[np.uint32(use_at[np.uint32(spot)])] += amount
    return end
