"""Carry flows from leaf to leaf, each over all its shortest paths."""

from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import DOUBLES, lanes_at, put, repeated
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.paths import Paths, onward, places_in
from fabricsearch.simulate.fine.routes.ways import SIZE, TOTAL_GBPS
from fabricsearch.simulate.routing.keys import Keys, mix, whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.workload.costs import Floats

LANES = DOUBLES
_ROWS_AT_ONCE, _BETWEEN_TWINS, UNCHAINED = 256, 2, -2
_KEYED_PARTS = 999_999_937
"""Shares that agree to one part in so many have the same key."""


class Spray(NamedTuple):
    """What is on its way to a few twins, or else of a few transfers to one leaf.

    Nodes that hold some are chained by their distance.
    """

    target: Indices
    held: Floats
    """For each node, a lane for each twin or transfer. An amount may be negative."""
    next_alike: Indices
    first_at_length: Indices
    link: Indices
    amount: Floats
    """What `spray_inward` last sent down each of `link`."""
    weight: Floats
    """Room for those of one node's links."""
    sent: Floats
    """If the lanes are transfers, this adds up each one's amounts by link, and none is listed."""


def no_spray(paths: Paths, by_transfer: bool = False) -> Spray:
    """Nothing is on its way, as is so again after each `spray_inward`."""
    nodes, links = len(paths.links.first) - 1, len(paths.links.head)
    target, held = np.empty(LANES, np.int32), np.zeros(nodes * LANES)
    chains = np.full(nodes, UNCHAINED, np.int32), np.full(nodes, NONE, np.int32)
    listed, (amount, weight) = np.empty(links, np.int32), np.empty((2, links))
    return Spray(
        target, held, *chains, listed, amount, weight, np.zeros(links * LANES * by_transfer)
    )


def most_sprayed_links(paths: Paths, targets: Indices) -> int:
    """About the most that are taken in spraying toward some leaves: half of each one's island.

    Equal `targets` follow each other.
    """
    twins = np.bincount(paths.twins.row[targets[np.append(True, targets[1:] != targets[:-1])]])
    return int(paths.island_links[: len(twins)] @ -(-twins // LANES)) // 2


@inner_kernel
def hold(paths: Paths, spray: Spray, source: int, target: int, lane: int, amount: float) -> int:
    """Put an amount on its way, and return the length of its paths."""
    node, spray.target[0 if len(spray.sent) else lane] = np.uint32(source), target
    length = paths.distance[np.uint32(target), node] + 0
    if spray.next_alike[node] == UNCHAINED:
        spray.next_alike[node] = spray.first_at_length[length]
        spray.first_at_length[length] = source
    spray.held[np.uint64(source * LANES + lane)] += amount
    return int(length)


@inner_kernel
def hold_for_twins(
    paths: Paths, spray: Spray, bundles: Bundles, bundle: int, end: int
) -> tuple[int, int, int]:
    """Put the next bundles on their way, as long as their targets are twins and have lanes.

    Returns the bundle after those, the lanes that are in use, and the length of the longest path.
    """
    row, farthest, lanes = paths.twins.row, whole(0), whole(0)
    while True:
        own, bundle = np.uint64(bundle), bundle + 1
        source, target = bundles.source[own] + 0, bundles.target[own] + 0
        amount = bundles.flows[own] * bundles.share[own]
        farthest = max(farthest, hold(paths, spray, source, target, lanes, amount))
        then = bundles.target[np.uint64(bundle)] if bundle < end else NONE
        lanes += then != target
        if then == NONE or lanes == LANES or row[np.uint32(then)] != row[np.uint32(target)]:
            return bundle, lanes, farthest


@inner_kernel
def spray_inward(paths: Paths, spray: Spray, lanes: int, farthest: int) -> int:
    """Move all that is held to its leaf, from the farthest nodes inward. Counts the links taken."""
    count = whole(0)
    for length in range(farthest, 0, -1):
        node, spray.first_at_length[length] = spray.first_at_length[length] + 0, NONE
        while node != NONE:
            if length > 1 or len(spray.sent):
                count = _pass_on(paths, spray, node, length, count)
            else:
                count = _deliver(paths, spray, node, lanes, count)
            put(spray.held, node * LANES, repeated(0.0))
            spray.next_alike[node], node = UNCHAINED, spray.next_alike[node] + 0
    arrived = spray.first_at_length[0] + 0
    if arrived != NONE:
        put(spray.held, arrived * LANES, repeated(0.0))
        spray.next_alike[arrived], spray.first_at_length[0] = UNCHAINED, NONE
    return count


@inner_kernel
def weigh(paths: Paths, target: int, node: int, length: int, weight: Floats) -> float:
    """Write the weight of each link of a node's set, and return their sum."""
    (_, head, gbps), (trunks, widest_gbps, trunk_gbps) = paths.links, paths.ahead
    places, row = places_in(paths.ways.sets, onward(paths, target, node)), paths.twins.row[target]
    weighs, is_leaf = len(trunks) > 0 and length > 1, node < len(paths.twins.row)
    scale, total = 1.0, 0.0
    if weighs and is_leaf and length > 2:
        widest = most = 0.0
        for choice in places:
            beyond = np.uint32(head[np.uint32(paths.ways.sets[choice])])
            widest = max(widest, widest_gbps[beyond])
            most = max(most, trunks[row, beyond] * widest_gbps[beyond])
        scale = widest / most
    for place, choice in enumerate(places):
        link = np.uint32(paths.ways.sets[choice])
        factor = trunks[row, np.uint32(head[link])] if weighs else 1.0
        if weighs and is_leaf:
            factor = min(1.0, factor * widest_gbps[head[link]] * scale / trunk_gbps[link])
        weight[place] = factor * gbps[link]
        total += weight[place]
    return total


@inner_kernel
def _pass_on(paths: Paths, spray: Spray, node: int, length: int, count: int) -> int:
    head, (target, held, next_alike, first_at_length, taken, amounts, weight, sent) = (
        paths.links.head,
        spray,
    )
    start, total, nearer = onward(paths, target[0], node), 0.0, first_at_length[length - 1]
    for lane in range(LANES):
        total += held[np.uint64(node * LANES + lane)]
    total_gbps = weigh(paths, target[0], node, length, weight)
    each_gbps, total = (
        lanes_at(held, node * LANES) / repeated(total_gbps),
        total / total_gbps,
    )
    for place, choice in enumerate(places_in(paths.ways.sets, start)):
        link = np.uint32(paths.ways.sets[choice])
        beyond, speed = np.uint32(head[link]), weight[place]
        if next_alike[beyond] == UNCHAINED:
            next_alike[beyond], nearer = nearer, head[link]
        lanes, each = head[link] * LANES, each_gbps * repeated(speed)
        put(held, lanes, lanes_at(held, lanes) + each)
        if len(sent):
            put(sent, link * LANES, lanes_at(sent, link * LANES) + each)
        else:
            taken[np.uint64(count)], amounts[np.uint64(count)] = link, total * speed
        count += 1
    first_at_length[length - 1] = nearer
    return count


@inner_kernel
def _deliver(paths: Paths, spray: Spray, node: int, lanes: int, count: int) -> int:
    for lane in range(lanes):
        start, held = (
            onward(paths, spray.target[lane], node),
            spray.held[node * LANES + lane],
        )
        each_gbps = held / np.uint32(paths.ways.sets[np.uint64(start + TOTAL_GBPS)])
        for choice in places_in(paths.ways.sets, start):
            link = spray.link[np.uint64(count)] = np.uint32(paths.ways.sets[choice])
            spray.amount[np.uint64(count)], count = each_gbps * paths.links.gbps[link], count + 1
    return count


def spray_keys(paths: Paths, marks: Keys) -> Indices:
    """A key for each target and source leaf, of how spraying meets the links that have a mark.

    The key is 0 if it meets none.
    """
    twins, leaves = paths.twins, len(paths.distance)
    keys, in_rows = np.empty((leaves, leaves), np.int32), np.argsort(twins.place).astype(np.int32)
    room = np.empty((paths.to_row.shape[1], LANES), np.uint64), np.empty(len(marks))
    for first in range(0, len(twins.first), _ROWS_AT_ONCE):
        nearest = np.argsort(paths.to_row[first : first + _ROWS_AT_ONCE], kind="stable")
        _key_rows(paths, marks, in_rows, first, nearest, *room, keys)
    return keys


@kernel
def _key_rows(
    paths: Paths,
    marks: Keys,
    in_rows: Indices,
    first: int,
    nearest: np.ndarray,
    key: Keys,
    weight: Floats,
    out: Indices,
) -> None:
    """Each row of `nearest` has the nodes in order of their distance. Twins share a pass."""
    for row in range(first, first + len(nearest)):
        start, order = paths.twins.place[paths.twins.first[row]], nearest[row - first]
        for at in range(start, start + paths.twins.size[row], LANES):
            targets = in_rows[at : min(at + LANES, start + paths.twins.size[row])]
            for place in range(1, len(key) + 1):  # The first twin comes last, as a sender.
                node = order[place if place < len(key) else 0]
                _key_node(paths, marks, targets, node, key, weight)
            for lane, target in enumerate(targets):
                for source in range(len(out)):
                    out[target, source] = key[source, lane] >> np.uint64(32)
                out[target, target] = 0


@inner_kernel
def _key_node(
    paths: Paths, marks: Keys, targets: Indices, node: int, key: Keys, weight: Floats
) -> None:
    """The paths to twins differ only in their last links."""
    head, sets, own = paths.links.head, paths.ways.sets, key[node]
    length = paths.to_row[paths.twins.row[targets[0]], node] or _BETWEEN_TWINS
    for lane in range(LANES):
        own[lane] = 0
    for lane in range(len(targets) if length == 1 else 1):
        start = onward(paths, targets[lane] + 0, node)
        if not sets[start + SIZE]:
            return
        parts = _KEYED_PARTS / weigh(paths, targets[lane] + 0, node, length, weight)
        for index, choice in enumerate(places_in(sets, start)):
            link, share = np.uint32(sets[choice]), np.uint64(weight[index] * parts + 0.5)
            if length == 1:
                own[lane] += marks[link] * share
                continue
            for each in range(LANES):
                own[each] += (marks[link] + key[np.uint32(head[link]), each]) * share
    for lane in range(len(targets)):
        own[lane] = mix(own[lane], 0) if own[lane] else own[lane]
