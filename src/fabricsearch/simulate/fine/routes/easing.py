"""Spray some traffic when each link has an *ease*, which is at most 1.

A path's share is its usual one times the ease of all its links, scaled so that a source's shares
add up to 1. No path is listed: a node's *onward ease* is the mean of that product over its paths to
the target, and each link is weighed by its own ease times that of its head.

Like links keep the same ease and the same load. So each sheaf of them is taken as one link, and the
first node of each colour stands for the others. The *steps* of the traffic to a few twins are
listed at its first spraying, and kept for the next as far as there is room.
"""

from typing import Any, NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import lanes_at, put, repeated
from fabricsearch.kernels.moments import summed
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.evenness import LikeLinks
from fabricsearch.simulate.fine.routes.paths import Paths, onward, places_in
from fabricsearch.simulate.fine.routes.spraying import (
    LANES,
    UNCHAINED,
    Spray,
    hold_for_twins,
    no_spray,
    weigh,
)
from fabricsearch.simulate.routing.keys import whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.workload.costs import Floats

_TINY = 1e-250
"""Every onward ease counts as so much more, so that no product along a long path reaches 0."""
_KEPT_STEPS = 1 << 21
_STEP = np.dtype([("share", "f8"), ("tail", "u4"), ("head", "u4"), ("sheaf", "u4")], align=True)
"""A sheaf's usual share of what leaves a node. Its ends are places among the nodes' lanes."""
_TRIP = np.dtype(
    [(name, "u4") for name in ("first", "last_hops", "end", "end_bundle", "is_kept")], align=True
)
"""The traffic to a few twins, whose steps are listed from the farthest inward."""


class Easing(NamedTuple):
    """Some bundles on a fabric, with room to spray them."""

    paths: Paths
    like: LikeLinks
    bundles: Bundles
    spray: Spray
    onward: Floats
    """For each node, a lane for each twin."""
    trips: np.ndarray
    """Each is in the place of its first bundle."""
    steps: np.ndarray
    kept: Indices
    """How many steps are, and how many may be."""
    latest: Indices
    """For each sheaf, its step out of the node at hand, or NONE."""


def easing_of(paths: Paths, like: LikeLinks, bundles: Bundles) -> Easing:
    """Each group's bundles must be in order of their targets' places among the twins."""
    sheaves, nodes = len(like.first) - 1, len(like.node)
    of_trip = sheaves + LANES * int(np.diff(paths.links.first).max())
    most = min(_KEPT_STEPS, of_trip * len(bundles.flows))
    listed = np.zeros(len(bundles.flows), _TRIP), np.empty(most + of_trip, _STEP)
    room = np.array([0, most], np.int32), np.full(sheaves, NONE, np.int32)
    return Easing(paths, like, bundles, no_spray(paths), np.ones(nodes * LANES), *listed, *room)


@kernel
def spray_eased(easing: Easing, group: int, ease: Floats, load: Floats) -> int:
    """Add a group's bundles to each sheaf's `load`, and count the steps."""
    bundles, taken = easing.bundles, 0
    bundle, end = bundles.first[group] + 0, bundles.first[group + 1] + 0
    while bundle < end:
        trip = easing.trips[bundle]
        if not trip.is_kept:
            _list_steps(easing, bundle, end, trip)
        lane = 0
        for one in range(np.uint32(bundle), trip.end_bundle):
            lane += one > bundle and bundles.target[one] != bundles.target[np.uint32(one - 1)]
            place = np.uint64(bundles.source[one] * LANES + lane)
            easing.spray.held[place] += bundles.flows[one] * bundles.share[one]
        _ease_outward(easing, trip, ease)
        _send_inward(easing, trip, ease, load)
        bundle, taken = whole(trip.end_bundle), taken + whole(trip.end - trip.first)
    return taken


@inner_kernel
def _list_steps(easing: Easing, bundle: int, end: int, trip: Any) -> None:
    """Those of the trip that starts with a bundle."""
    paths, spray, count = easing.paths, easing.spray, easing.kept[0] + 0
    trip.end_bundle, lanes, farthest = hold_for_twins(paths, spray, easing.bundles, bundle, end)
    trip.first, trip.last_hops = count, count
    for length in range(farthest, 0, -1):
        node, spray.first_at_length[length] = spray.first_at_length[length] + 0, NONE
        trip.last_hops = count
        while node != NONE:
            for lane in range(lanes if length == 1 else 1):
                count = _list_choices(easing, node, length, lane, count)
            put(spray.held, node * LANES, repeated(0.0))
            spray.next_alike[node], node = UNCHAINED, spray.next_alike[node] + 0
    trip.end, trip.is_kept = count, count <= easing.kept[1]
    if trip.is_kept:
        easing.kept[0] = count


@inner_kernel
def _list_choices(easing: Easing, node: int, length: int, lane: int, first: int) -> int:
    """List a step for each sheaf out of a node, and chain their heads. Returns where they end."""
    (paths, like, _, spray), count = easing[:4], first
    sets, target = paths.ways.sets, spray.target[lane] + 0
    start, each = onward(paths, target, node), 1 / weigh(paths, target, node, length, spray.weight)
    for place, choice in enumerate(places_in(sets, start)):
        link = np.uint32(sets[choice])
        sheaf, head = np.uint32(like.sheaf[link]), like.node[np.uint32(paths.links.head[link])]
        if easing.latest[sheaf] == NONE:
            step, easing.latest[sheaf], count = easing.steps[np.uint64(count)], count, count + 1
            step.tail, step.head, step.sheaf = node * LANES + lane, head * LANES, sheaf
            step.share = 0.0
            if length > 1 and spray.next_alike[np.uint32(head)] == UNCHAINED:
                spray.next_alike[head] = spray.first_at_length[length - 1]
                spray.first_at_length[length - 1] = head
        easing.steps[np.uint32(easing.latest[sheaf])].share += each * spray.weight[place]
    for listed in range(np.uint32(first), np.uint32(count)):
        easing.latest[easing.steps[listed].sheaf] = NONE
    return count


@inner_kernel
def _ease_outward(easing: Easing, trip: Any, ease: Floats) -> None:
    steps, onward_ease, tail, alone = easing.steps, easing.onward, NONE, 0.0
    for place in range(trip.last_hops, trip.end):
        step = steps[place]
        alone = (alone if step.tail == tail else 0.0) + step.share * ease[step.sheaf]
        onward_ease[step.tail], tail = alone, whole(step.tail)
    total, tail = repeated(0.0), NONE
    for back in range(np.int64(trip.last_hops) - 1, np.int64(trip.first) - 1, -1):
        step = steps[np.uint64(back)]
        ahead = lanes_at(onward_ease, step.head) + repeated(_TINY)
        total = total if step.tail == tail else repeated(0.0)
        total, tail = total + ahead * repeated(step.share * ease[step.sheaf]), whole(step.tail)
        put(onward_ease, tail, total)


@inner_kernel
def _send_inward(easing: Easing, trip: Any, ease: Floats, load: Floats) -> None:
    steps, onward_ease, held = easing.steps, easing.onward, easing.spray.held
    each, tail, alone = repeated(0.0), NONE, 0.0
    for place in range(trip.first, trip.last_hops):
        step = steps[place]
        if step.tail != tail:
            tail = whole(step.tail)
            each = lanes_at(held, tail) / lanes_at(onward_ease, tail)
            put(held, tail, repeated(0.0))
        ahead = lanes_at(onward_ease, step.head) + repeated(_TINY)
        sent = each * (ahead * repeated(step.share * ease[step.sheaf]))
        put(held, step.head, lanes_at(held, step.head) + sent)
        load[step.sheaf] += summed(sent, sent, sent, sent).mean
    for place in range(trip.last_hops, trip.end):
        step = steps[place]
        if step.tail != tail:
            tail = whole(step.tail)
            alone, held[step.tail] = held[step.tail] / onward_ease[step.tail], 0.0
        load[step.sheaf] += alone * (step.share * ease[step.sheaf])
