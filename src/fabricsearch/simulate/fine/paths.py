"""Carry flows from leaf to leaf over single physical links: hashed to one path, or sprayed."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.hashing import splitmix
from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import (
    NONE,
    UNREACHABLE,
    Distances,
    Indices,
    Network,
    group_by,
)
from fabricsearch.simulate.screen.keys import number_keys
from fabricsearch.simulate.workload.costs import Floats

NEXT_FLOW = 1 << 32
"""What each flow of a bundle adds to the name of the one before."""
_WAVE = 512
# A set of links in the pool starts with its size, its total speed, and its fastest link's
# speed (0 if all are alike). The total is unsigned: the largest switch allowed needs all 32 bits.
_SIZE, _TOTAL_GBPS, _TOP_GBPS, _HEADER = range(4)


class Links(NamedTuple):
    """Directed physical links. Those out of node u are first[u] to first[u + 1] - 1."""

    first: Indices
    head: Indices
    gbps: Indices


class Paths(NamedTuple):
    """Shortest paths: the links that lead from each node toward each leaf."""

    links: Links
    distance: Distances
    onward: Indices
    """At the `_place` of a leaf and a node: where that set of links starts in `pool`."""
    pool: Indices
    even: bool
    """Are the links of each set all of one speed?"""


class Bundles(NamedTuple):
    """`flows[i]` flows from one leaf to another each carry `share[i]` of a message. By target."""

    source: Indices
    target: Indices
    flows: Indices
    share: Floats


class Wave(NamedTuple):
    """Hashed flows that are under way."""

    node: Indices
    leaf: Indices
    name: NDArray[np.uint64]
    cargo: NDArray[Any]
    """What its sender needs to know of it."""
    bits: NDArray[np.uint64]
    link: NDArray[np.uint32]
    """The one that it takes next."""


class Spray(NamedTuple):
    """What is on its way to one leaf. Nodes that hold some are chained by their distance."""

    held: Floats
    next_alike: Indices
    first_at_length: Indices
    link: Indices
    amount: Floats
    """What `spray_inward` last sent down each of `link`."""


def shortest_paths(network: Network, distance: Distances) -> Paths:
    """Each of an edge's parallel links counts on its own, since ECMP tells them apart."""
    before = np.concatenate([np.zeros(1, np.int32), np.cumsum(network.links, dtype=np.int32)])
    head, gbps = np.repeat(network.head, network.links), np.repeat(network.gbps, network.links)
    links = Links(before[network.first], head, gbps)
    onward = np.empty(distance.shape, np.int32)
    pool, even = _onward_sets(links, distance.T.copy(), onward)
    return Paths(links, distance, onward.ravel(), pool, even)


_splitmix = inner_kernel(splitmix)


@inline_kernel
def mix(state: np.uint64, value: int) -> np.uint64:
    """Fold a value into a hash."""
    return np.uint64(_splitmix(state + np.uint64(value)))


@inner_kernel
def flow_name(seed: int, salt: int, source: int, target: int, share: float) -> np.uint64:
    """What switches hash, for the first flow of a bundle."""
    salted = mix(mix(np.uint64(0), seed), salt)
    return mix(mix(salted, target << 32 | source), int(share * 2**40))


@inner_kernel
def _place(paths: Paths, leaf: int, node: int) -> np.uint32:
    """Unsigned indices spare numba a test for negatives."""
    return np.uint32(np.uint32(leaf) * np.uint32(paths.distance.shape[1]) + np.uint32(node))


@inner_kernel
def _weighed_link(paths: Paths, at: np.uint32, bits: np.uint64) -> np.uint32:
    """A slower link turns down some of the flows that draw it, and they draw again."""
    top_gbps = paths.pool[np.uint64(at + _TOP_GBPS)]
    while True:
        link = _drawn_link(paths.pool, at, bits)
        if not top_gbps or (np.int64(bits) & 0xFFFFFFFF) * top_gbps >> 32 < paths.links.gbps[link]:
            return link
        bits = mix(bits, 0)


@inner_kernel
def _drawn_link(pool: Indices, at: np.uint32, bits: np.uint64) -> np.uint32:
    choices = np.uint32(pool[at + np.uint64(_SIZE)])
    choice = (bits >> np.uint64(32)) * choices >> np.uint64(32)
    return np.uint32(pool[at + np.uint64(_HEADER) + choice])


@kernel
def hash_flows(paths: Paths, bundles: Bundles, seed: int, salt: int, messages: Floats) -> None:
    """Send each flow down one path, and add its share to `messages` on each link.

    Each switch hashes on its own, so a failure moves only flows whose choices it changes.
    """
    sources, targets, flows, shares = bundles
    names = np.empty(len(flows), np.uint64)
    for bundle in range(len(flows)):
        names[bundle] = flow_name(seed, salt, sources[bundle], targets[bundle], shares[bundle])
    _send_waves(paths, bundles, names, empty_wave(np.empty(_WAVE)), messages)


@kernel
def empty_wave(cargo: NDArray[Any]) -> Wave:
    """Room for as many flows as `cargo` has."""
    nodes, hashes = np.empty((2, len(cargo)), np.int32), np.empty((2, len(cargo)), np.uint64)
    return Wave(nodes[0], nodes[1], hashes[0], cargo, hashes[1], np.empty(len(cargo), np.uint32))


@inner_kernel
def _send_waves(
    paths: Paths, bundles: Bundles, names: NDArray[np.uint64], wave: Wave, messages: Floats
) -> None:
    """New flows take the places of those that arrive. That fixes the order of each link's sum."""
    bundle = sent = count = 0
    while count or bundle < len(names):
        while count < _WAVE and bundle < len(names):
            own = np.uint64(bundle)
            source, target, share = bundles.source[own], bundles.target[own], bundles.share[own]
            name, joining = names[own], min(bundles.flows[own] - sent, _WAVE - count)
            for flow in range(joining):
                place = np.uint64(count + flow)
                wave.node[place], wave.leaf[place], wave.cargo[place] = source, target, share
                wave.name[place] = name + np.uint64((sent + flow) * NEXT_FLOW)
            count, sent = count + joining, sent + joining
            if sent == bundles.flows[own]:
                bundle, sent = bundle + 1, 0
        draw_links(paths, wave, count)
        for flow in range(count):
            link = wave.link[flow]
            messages[link] += wave.cargo[flow]
            wave.node[flow] = paths.links.head[link]
        count = drop_arrived(wave, count)


@inner_kernel
def draw_links(paths: Paths, wave: Wave, count: int) -> None:
    """Hash each of the first `count` flows to a link out of its node.

    With a loop for each step the hashing compiles to vector code, and the look-ups overlap.
    """
    nodes, leaves, names, _, bits, links = wave
    for flow in range(count):
        bits[flow] = mix(names[flow], nodes[flow])
        links[flow] = _place(paths, leaves[flow], nodes[flow])
    if paths.even:
        for flow in range(count):
            links[flow] = _drawn_link(paths.pool, np.uint32(paths.onward[links[flow]]), bits[flow])
    else:
        for flow in range(count):
            links[flow] = _weighed_link(paths, np.uint32(paths.onward[links[flow]]), bits[flow])


@inner_kernel
def drop_arrived(wave: Wave, count: int) -> int:
    """Keep in order those of the first `count` flows that have yet to reach their leaf."""
    nodes, leaves, names, cargo, _, _ = wave
    going = kept = 0
    for flow in range(count):
        going += nodes[flow] != leaves[flow]
    for flow in range(count if 0 < going < count else 0):
        place, node, leaf = np.uint64(kept), nodes[flow], leaves[flow]
        nodes[place], leaves[place] = node, leaf
        names[place], cargo[place] = names[flow], cargo[flow]
        kept += node != leaf
    return going


@kernel
def spray_flows(paths: Paths, bundles: Bundles, messages: Floats) -> None:
    """Spread each bundle over all its shortest paths, and add to `messages` on each link.

    All that is bound for one leaf moves together.
    """
    _spray_bundles(paths, bundles, no_spray(paths), messages)


@inner_kernel
def _spray_bundles(paths: Paths, bundles: Bundles, spray: Spray, messages: Floats) -> None:
    sources, targets, flows, shares = bundles
    farthest = 0
    for bundle in range(len(flows)):
        target, amount = targets[bundle], flows[bundle] * shares[bundle]
        farthest = max(farthest, hold(paths, spray, sources[bundle], target, amount))
        if bundle + 1 == len(flows) or targets[bundle + 1] != target:
            for step in range(spray_inward(paths, spray, target, farthest)):
                messages[np.uint32(spray.link[step])] += spray.amount[step]
            farthest = 0


@kernel
def no_spray(paths: Paths) -> Spray:
    """Nothing is on its way, as is so again after each `spray_inward`."""
    nodes, links = paths.distance.shape[1], len(paths.links.head)
    chains = np.empty(nodes, np.int32), np.full(nodes, NONE, np.int32)
    return Spray(np.zeros(nodes), chains[0], chains[1], np.empty(links, np.int32), np.empty(links))


@inner_kernel
def hold(paths: Paths, spray: Spray, source: int, target: int, amount: float) -> int:
    """Put an amount on its way, and return the length of its paths."""
    node = np.uint32(source)
    length = paths.distance[np.uint32(target), node] + 0
    if spray.held[node] == 0 and amount > 0:
        spray.next_alike[node] = spray.first_at_length[length]
        spray.first_at_length[length] = source
    spray.held[node] += amount
    return int(length)


@inner_kernel
def spray_inward(paths: Paths, spray: Spray, target: int, farthest: int) -> int:
    """Move all that is held to its leaf, from the farthest nodes inward. Counts the links taken."""
    head, gbps, pool = paths.links.head, paths.links.gbps, paths.pool
    held, next_alike, first_at_length, taken, amounts = spray
    count = 0
    for length in range(farthest, 0, -1):
        node, nearer = first_at_length[length], first_at_length[length - 1]
        while node != NONE:
            at = paths.onward[_place(paths, target, node)]
            each_gbps = held[np.uint32(node)] / np.uint32(pool[np.uint64(at + _TOTAL_GBPS)])
            for choice in range(at + _HEADER, at + _HEADER + pool[np.uint64(at + _SIZE)]):
                link = np.uint32(pool[np.uint64(choice)])
                beyond, amount = np.uint32(head[link]), each_gbps * gbps[link]
                if length > 1:
                    if held[beyond] == 0:
                        next_alike[beyond], nearer = nearer, head[link]
                    held[beyond] += amount
                taken[np.uint64(count)], amounts[np.uint64(count)] = link, amount
                count += 1
            held[np.uint32(node)], node = 0, next_alike[np.uint32(node)]
        first_at_length[length], first_at_length[length - 1] = NONE, nearer
    held[target], first_at_length[0] = 0, NONE
    return count


@kernel
def spray_keys(paths: Paths, labels: Indices) -> Indices:
    """A key for each target and source leaf, of how spraying meets the labelled links.

    Each row of `labels` gives every link a label, or NONE. The key is 0 if it meets no label.
    """
    (_, head, gbps), distance, onward, pool, _ = paths
    mark = np.zeros(len(head), np.uint64)
    for row in labels:
        for index, label in enumerate(row):
            if label != NONE:
                mark[index] = mix(mark[index], label)
    leaves, nodes = distance.shape
    keys, key = np.empty((leaves, leaves), np.int32), np.zeros(nodes, np.uint64)
    for target, lengths in enumerate(distance):
        reached = (lengths * (lengths != UNREACHABLE)).astype(np.int32)
        for node in group_by(reached, reached.max() + 1).members:
            at, total = onward[_place(paths, target, node)], np.uint64(0)
            for choice in range(
                at + _HEADER, at + _HEADER + pool[at + _SIZE] * (reached[node] > 0)
            ):
                link = np.uint32(pool[np.uint64(choice)])
                total += (mark[link] + key[np.uint32(head[link])]) * np.uint64(gbps[link])
            key[node] = mix(total, pool[at + _TOTAL_GBPS]) if total else total
        for source in range(len(keys)):
            keys[target, source] = key[source] >> np.uint64(32)
    return keys


@kernel
def _onward_sets(links: Links, length: Distances, onward: Indices) -> tuple[Indices, bool]:
    """Fill `onward`, and return `pool` and `even`. `length` is indexed by node and leaf.

    From one node most leaves lie the same way, and a hash of the way finds those that do.
    """
    first, head, gbps = links
    pool, way = [np.int32(0)], np.empty(length.shape[1], np.uint64)
    even = True
    for node in range(len(length)):
        nearer = length[node] - np.int16(1)
        way.fill(0)
        for link in range(first[node], first[node + 1]):
            if link == first[node] or head[link] != head[link - 1]:
                mark, beyond = mix(np.uint64(0), link), length[head[link]]
                for leaf in range(len(way)):
                    way[leaf] += mark * np.uint64(beyond[leaf] == nearer[leaf])
        number, example = number_keys(way.view(np.int64))
        start = np.empty(len(example), np.int32)
        for index, leaf in enumerate(example):
            start[index], total_gbps, top_gbps = len(pool), 0, 0
            for _ in range(_HEADER):
                pool.append(np.int32(0))
            for link in range(first[node], first[node + 1]):
                if length[head[link], leaf] == nearer[leaf]:
                    pool.append(np.int32(link))
                    total_gbps, top_gbps = total_gbps + gbps[link], max(top_gbps, gbps[link])
            size = len(pool) - start[index] - _HEADER
            pool[start[index] + _SIZE] = np.int32(size)
            pool[start[index] + _TOTAL_GBPS] = np.int32(total_gbps)
            pool[start[index] + _TOP_GBPS] = np.int32(top_gbps * (total_gbps != size * top_gbps))
            even &= total_gbps == size * top_gbps
        for leaf in range(len(way)):
            onward[leaf, node] = start[number[leaf]]
    return np.array(pool), even
