"""Carry flows from leaf to leaf over single physical links: hashed to one path, or sprayed."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inline_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Distances, Indices, Network
from fabricsearch.simulate.workload.costs import Floats

_MOST_CACHED = 1 << 22
_POOL = 1 << 22
# A set of next links in the pool starts with its size, its total speed, and its fastest link's
# speed (0 if all are alike).
_SIZE, _TOTAL_GBPS, _TOP_GBPS, _HEADER = range(4)


class Links(NamedTuple):
    """Directed physical links. Those out of node u are first[u] to first[u + 1] - 1."""

    first: Indices
    head: Indices
    gbps: Indices


class Paths(NamedTuple):
    """Shortest paths, with a cache of the links that lead from a node toward a leaf."""

    links: Links
    distance: Distances
    cached: NDArray[np.int64]
    """Entry (leaf x nodes + node) mod its length holds that number << 22 | a place in `pool`."""
    pool: Indices
    """Sets of links. pool[0] is where the next one goes."""
    latest: Indices
    """For each node, the last set stored for it. Most leaves lie the same way, and share it."""


class Bundles(NamedTuple):
    """`flows[i]` flows between two leaves each carry `share[i]` of a message. Sorted by target."""

    source: Indices
    target: Indices
    flows: Indices
    share: Floats


def physical_links(network: Network) -> Links:
    """One link for each of an edge's parallel links, since ECMP tells them apart."""
    before = np.concatenate([np.zeros(1, np.int32), np.cumsum(network.links, dtype=np.int32)])
    head, gbps = np.repeat(network.head, network.links), np.repeat(network.gbps, network.links)
    return Links(before[network.first], head, gbps)


def shortest_paths(links: Links, distance: Distances) -> Paths:
    """Paths with an empty cache."""
    pool = np.zeros(_POOL, np.int32)
    pool[0] = 1
    cached = np.zeros(min(_MOST_CACHED, 1 << distance.size.bit_length()), np.int64)
    return Paths(links, distance, cached, pool, np.zeros(distance.shape[1], np.int32))


@inline_kernel
def mix(state: np.uint64, value: int) -> np.uint64:
    """Fold a value into a hash, with the finaliser of SplitMix64."""
    bits = state + np.uint64(value) + np.uint64(0x9E3779B97F4A7C15)
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return bits ^ bits >> np.uint64(31)


@kernel
def hash_flows(paths: Paths, bundles: Bundles, seed: int, salt: int, messages: Floats) -> None:
    """Send each flow down one path, and add its share to `messages` on each link.

    Each switch hashes on its own, so a failure moves only flows whose choices it changes.
    """
    head, gbps, cached, pool = paths.links.head, paths.links.gbps, paths.cached, paths.pool
    sources, targets, flows, shares = bundles
    nodes, mask = paths.distance.shape[1], len(cached) - 1
    salted = mix(mix(np.uint64(0), seed), salt)
    for bundle in range(len(flows)):
        target, share = targets[bundle], shares[bundle]
        ends = mix(mix(salted, target * nodes + sources[bundle]), int(share * 2**40))
        for flow in range(flows[bundle]):
            node = sources[bundle]
            while node != target:
                pair = target * nodes + node
                at = cached[pair & mask] ^ pair << 22
                if not 0 < at < _POOL:
                    at = _next_links(paths, target, node)
                bits = mix(ends, flow * nodes + node)
                while True:
                    draw = np.int64(bits >> np.uint64(32))
                    link = pool[at + _HEADER + (draw * pool[at + _SIZE] >> 32)]
                    top_gbps = pool[at + _TOP_GBPS]
                    if not top_gbps or (np.int64(bits) & 0xFFFFFFFF) * top_gbps >> 32 < gbps[link]:
                        break
                    bits = mix(bits, 0)
                messages[link] += share
                node = head[link]


@kernel
def spray_flows(paths: Paths, bundles: Bundles, messages: Floats) -> None:
    """Spread each bundle over all its shortest paths, and add to `messages` on each link.

    All that is bound for one leaf moves together, from the farthest nodes inward.
    """
    head, gbps, pool = paths.links.head, paths.links.gbps, paths.pool
    sources, targets, flows, shares = bundles
    nodes = paths.distance.shape[1]
    held, next_alike = np.zeros(nodes), np.empty(nodes, np.int32)
    first_at_length = np.full(nodes, NONE, np.int32)
    farthest = 0
    for bundle in range(len(flows)):
        source, target = sources[bundle], targets[bundle]
        length = paths.distance[target, source]
        if held[source] == 0 and shares[bundle] > 0:
            next_alike[source], first_at_length[length] = first_at_length[length], source
        held[source] += flows[bundle] * shares[bundle]
        farthest = max(farthest, length)
        if bundle + 1 < len(flows) and targets[bundle + 1] == target:
            continue
        for length in range(farthest, 0, -1):
            node, nearer = first_at_length[length], first_at_length[length - 1]
            while node != NONE:
                at = paths.cached[target * nodes + node & len(paths.cached) - 1]
                at ^= target * nodes + node << 22
                if not 0 < at < _POOL:
                    at = _next_links(paths, target, node)
                each_gbps = held[node] / pool[at + _TOTAL_GBPS]
                for choice in range(at + _HEADER, at + _HEADER + pool[at + _SIZE]):
                    link = pool[choice]
                    if held[head[link]] == 0:
                        next_alike[head[link]], nearer = nearer, head[link]
                    held[head[link]] += each_gbps * gbps[link]
                    messages[link] += each_gbps * gbps[link]
                held[node], node = 0, next_alike[node]
            first_at_length[length], first_at_length[length - 1] = NONE, nearer
        held[target], first_at_length[0], farthest = 0, NONE, 0


@kernel
def _next_links(paths: Paths, target: int, node: int) -> int:
    """Find and cache the links from `node` that lead one step nearer to `target`."""
    first, head, gbps = paths.links
    pool, distance = paths.pool, paths.distance
    if pool[0] + _HEADER + first[node + 1] - first[node] > _POOL:
        paths.cached.fill(0)
        paths.latest.fill(0)
        pool[0] = 1
    at, size, nearer = int(pool[0]), 0, distance[target, node] - 1
    for link in range(first[node], first[node + 1]):
        pool[at + _HEADER + size] = link
        size += distance[target, head[link]] == nearer
    latest = paths.latest[node]
    same = latest != 0 and pool[latest + _SIZE] == size
    for choice in range(_HEADER, _HEADER + size if same else 0):
        same &= pool[latest + choice] == pool[at + choice]
    if same:
        at = latest
    else:
        total_gbps = top_gbps = 0
        for choice in range(at + _HEADER, at + _HEADER + size):
            total_gbps += gbps[pool[choice]]
            top_gbps = max(top_gbps, gbps[pool[choice]])
        pool[at + _SIZE], pool[at + _TOTAL_GBPS] = size, total_gbps
        pool[at + _TOP_GBPS] = 0 if total_gbps == size * top_gbps else top_gbps
        pool[0], paths.latest[node] = at + _HEADER + size, at
    pair = target * distance.shape[1] + node
    paths.cached[pair & len(paths.cached) - 1] = pair << 22 | at
    return at
