"""Spray some traffic when each link has an *ease*, which is at most 1.

A path's share is its usual one times the ease of all its links, scaled so that a source's shares
add up to 1. No path is listed: a node's *onward ease* is the mean of that product over its paths to
the target, and each link is weighed by its own ease times that of its head.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import lanes_at, put, repeated
from fabricsearch.kernels.moments import summed
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.paths import Paths, onward, places_in
from fabricsearch.simulate.fine.routes.spraying import (
    LANES,
    UNCHAINED,
    Spray,
    hold,
    no_spray,
    weigh,
)
from fabricsearch.simulate.fine.routes.ways import TOTAL_GBPS
from fabricsearch.simulate.routing.keys import whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.workload.costs import Floats

_TINY = 1e-250
"""Every onward ease counts as so much more, so that no product along a long path reaches 0."""


class Easing(NamedTuple):
    """Room for the traffic to a few twins. The spray lists its links, with their usual shares."""

    spray: Spray
    node: Indices
    """Those that it passes, from the farthest inward."""
    first: Indices
    """The first listed link of each of those."""
    onward: Floats
    """For each node, a lane for each twin."""


def no_easing(paths: Paths) -> Easing:
    """Nothing is on its way, as is so again after each `spray_eased`."""
    nodes = len(paths.links.first) - 1
    node, first = np.empty((2, nodes + 1), np.int32)
    return Easing(no_spray(paths), node, first, np.ones(nodes * LANES))


@kernel
def spray_eased(
    paths: Paths, bundles: Bundles, group: int, ease: Floats, room: Easing, load: Floats
) -> int:
    """Add a group's bundles to each link's `load`, and count the links taken.

    They must be in order of their targets' places among the twins.
    """
    row, spray, taken = paths.twins.row, room.spray, 0
    farthest, lanes, end = whole(0), whole(0), bundles.first[group + 1]
    for bundle in range(bundles.first[group], end):
        source, target = bundles.source[bundle] + 0, bundles.target[bundle] + 0
        amount = bundles.flows[bundle] * bundles.share[bundle]
        farthest = max(farthest, hold(paths, spray, source, target, lanes, amount))
        then = bundles.target[bundle + 1] if bundle + 1 < end else NONE
        lanes += then != target
        if then == NONE or lanes == LANES or row[then] != row[target]:
            visits = _list_links(paths, room, farthest)
            _ease_last_hops(paths, ease, room, lanes)
            _ease_outward(paths, ease, room, visits)
            _send_inward(paths, ease, room, visits, load)
            taken += room.first[visits] + _deliver(paths, ease, room, lanes, load)
            farthest, lanes = whole(0), whole(0)
    return taken


@inner_kernel
def _list_links(paths: Paths, room: Easing, farthest: int) -> int:
    """List all but the last hops, whose nodes stay chained. Returns how many nodes are listed."""
    spray, head, visits, count = room.spray, paths.links.head, whole(0), whole(0)
    target = spray.target[0]
    for length in range(farthest, 1, -1):
        node, spray.first_at_length[length] = spray.first_at_length[length] + 0, NONE
        while node != NONE:
            room.node[visits], room.first[visits], visits = node, count, visits + 1
            each = 1 / weigh(paths, target, node, length, spray.weight)
            for place, choice in enumerate(places_in(paths.ways.sets, onward(paths, target, node))):
                link = np.uint32(paths.ways.sets[choice])
                if spray.next_alike[np.uint32(head[link])] == UNCHAINED:
                    spray.next_alike[head[link]] = spray.first_at_length[length - 1]
                    spray.first_at_length[length - 1] = head[link]
                spray.link[np.uint64(count)] = link
                spray.amount[np.uint64(count)], count = each * spray.weight[place], count + 1
            spray.next_alike[node], node = UNCHAINED, spray.next_alike[node] + 0
    room.first[visits] = count
    return visits


@inner_kernel
def _ease_last_hops(paths: Paths, ease: Floats, room: Easing, lanes: int) -> None:
    sets, node = paths.ways.sets, room.spray.first_at_length[1] + 0
    while node != NONE:
        for lane in range(lanes):
            start, gbps = onward(paths, room.spray.target[lane], node), 0.0
            for choice in places_in(sets, start):
                link = np.uint32(sets[choice])
                gbps += ease[link] * paths.links.gbps[link]
            room.onward[node * LANES + lane] = gbps / np.uint32(sets[np.uint64(start + TOTAL_GBPS)])
        node = room.spray.next_alike[node] + 0


@inner_kernel
def _ease_outward(paths: Paths, ease: Floats, room: Easing, visits: int) -> None:
    for visit in range(visits - 1, -1, -1):
        total = repeated(0.0)
        for step in range(np.uint32(room.first[visit]), np.uint32(room.first[visit + 1])):
            link = np.uint32(room.spray.link[step])
            ahead = lanes_at(room.onward, paths.links.head[link] * LANES) + repeated(_TINY)
            total = total + ahead * repeated(room.spray.amount[step] * ease[link])
        put(room.onward, room.node[visit] * LANES, total)


@inner_kernel
def _send_inward(paths: Paths, ease: Floats, room: Easing, visits: int, load: Floats) -> None:
    held = room.spray.held
    for visit in range(visits):
        own = room.node[visit] * LANES
        each = lanes_at(held, own) / lanes_at(room.onward, own)
        put(held, own, repeated(0.0))
        for step in range(np.uint32(room.first[visit]), np.uint32(room.first[visit + 1])):
            link = np.uint32(room.spray.link[step])
            beyond = paths.links.head[link] * LANES
            ahead = lanes_at(room.onward, beyond) + repeated(_TINY)
            sent = each * (ahead * repeated(room.spray.amount[step] * ease[link]))
            put(held, beyond, lanes_at(held, beyond) + sent)
            load[link] += summed(sent, sent, sent, sent).mean


@inner_kernel
def _deliver(paths: Paths, ease: Floats, room: Easing, lanes: int, load: Floats) -> int:
    spray, sets, count = room.spray, paths.ways.sets, whole(0)
    node, spray.first_at_length[1] = spray.first_at_length[1] + 0, NONE
    while node != NONE:
        for lane in range(lanes):
            start = onward(paths, spray.target[lane], node)
            each = spray.held[node * LANES + lane] / room.onward[node * LANES + lane]
            each /= np.uint32(sets[np.uint64(start + TOTAL_GBPS)])
            for choice in places_in(sets, start):
                link, count = np.uint32(sets[choice]), count + 1
                load[link] += each * ease[link] * paths.links.gbps[link]
        put(spray.held, node * LANES, repeated(0.0))
        spray.next_alike[node], node = UNCHAINED, spray.next_alike[node] + 0
    return count
