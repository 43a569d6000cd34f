"""Classes of servers that are wired alike, and of exchanges that are therefore routed alike."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Distances, Groups, Indices, group_by
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys, plus, row_keys
from fabricsearch.simulate.screen.outage import Outage
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.stages import Stages


class Servers(NamedTuple):
    """Servers of one class have the same ports on the same leaves. Arrays are indexed by class."""

    class_of: Indices
    """Indexed by server."""
    places: Indices
    """How many distinct leaves it has."""
    leaves: Indices
    """Those leaves, in the order that the ports meet them."""
    place: Indices
    """For each port of each GPU, its leaf's place in `leaves`."""
    shape: Keys
    """Equal if the ports have the same places and speeds, whichever the leaves are."""


class Pairs(NamedTuple):
    """Exchanges that have the same source class, target class, motif and stages.

    Servers of one class that take the same parts in the same pairs have the same loads, whatever
    fails. Only the first of them, their proxy, is followed.
    """

    source: Indices
    target: Indices
    stages: Indices
    example: Indices
    """One of its exchanges."""
    exchanges: Indices
    """How many it has."""
    signature: Keys
    """Equal if the motif, the shapes and the distances are, and so the routes between places."""
    proxy: Indices
    """Indexed by server."""
    proxies: Groups
    """Group 2p + side has the source (0) or target (1) of each exchange of pair p, if a proxy."""


def server_classes(ports: Ports, leaves: int) -> Servers:
    """Sort the servers into classes."""
    servers = len(ports.leaf) // ports.gpus_per_server
    leaf, gbps = ports.leaf.reshape(servers, -1), ports.gbps.reshape(servers, -1)
    class_of, example = number_keys(row_keys(np.hstack([leaf, gbps])))
    count, listed, place = _list_leaves(leaf[example], leaves)
    listed = np.ascontiguousarray(listed[:, : count.max()])
    return Servers(class_of, count, listed, place, row_keys(np.hstack([place, gbps[example]])))


@kernel
def _list_leaves(leaf: Indices, leaves: int) -> tuple[Indices, Indices, Indices]:
    count, place_of = np.zeros(len(leaf), np.int32), np.zeros(leaves, np.int32)
    listed, place = leaf.copy(), leaf.copy()
    for row in range(len(leaf)):
        for port in range(leaf.shape[1]):
            end = leaf[row, port]
            if end != NONE:
                if place_of[end] >= count[row] or listed[row, place_of[end]] != end:
                    place_of[end], listed[row, count[row]] = count[row], end
                    count[row] += 1
                place[row, port] = place_of[end]
    return count, listed, place


def class_pairs(
    pattern: Pattern, stages: Stages, servers: Servers, distance: Distances, alone: bool
) -> Pairs:
    """Sort a pattern's exchanges into pairs of classes. With `alone`, every server is a proxy."""
    pair_of, example = number_keys(_pair_keys(pattern, stages.masks, servers.class_of))
    source, target = pattern.source[example], pattern.target[example]
    masks = stages.masks[source, 0] & stages.masks[target, 1]
    source, target = servers.class_of[source], servers.class_of[target]
    signature = _signatures(servers, distance, source, target, pattern.motif[example])
    start = np.arange(len(servers.class_of)) if alone else servers.class_of.astype(np.int64)
    number, first = number_keys(_parts_taken(pattern, pair_of, start))
    proxies = _proxies(pattern, pair_of, len(example), first[number])
    exchanges = np.bincount(pair_of).astype(np.int32)
    return Pairs(source, target, masks, example, exchanges, signature, first[number], proxies)


@kernel
def _pair_keys(pattern: Pattern, masks: Indices, class_of: Indices) -> Keys:
    keys = np.empty(len(pattern.source), np.int64)
    for exchange in range(len(keys)):
        source, target = pattern.source[exchange], pattern.target[exchange]
        kind = pattern.motif[exchange] << 32 | masks[source, 0] & masks[target, 1]
        keys[exchange] = mix(kind, class_of[source] << 32 | class_of[target])
    return keys


@kernel
def _parts_taken(pattern: Pattern, pair_of: Indices, keys: Keys) -> Keys:
    for exchange in range(len(pair_of)):
        key = mix(pair_of[exchange], pair_of[exchange])
        source, target = pattern.source[exchange], pattern.target[exchange]
        keys[source] = plus(keys[source], key)
        keys[target] = plus(keys[target], mix(key, key))
    return keys


@kernel
def _proxies(pattern: Pattern, pair_of: Indices, pairs: int, proxy: Indices) -> Groups:
    group, server_of = np.empty(2 * len(pair_of), np.int32), np.empty(2 * len(pair_of), np.int32)
    count = 0
    for exchange in range(len(pair_of)):
        for side, server in enumerate((pattern.source[exchange], pattern.target[exchange])):
            group[count], server_of[count] = 2 * pair_of[exchange] + side, server
            count += proxy[server] == server
    first, members = group_by(group[:count], 2 * pairs)
    for index in range(count):
        members[index] = server_of[members[index]]
    return Groups(first, members)


@kernel
def _signatures(
    servers: Servers, distance: Distances, source: Indices, target: Indices, motif: Indices
) -> Keys:
    signature = np.empty(len(source), np.int64)
    for pair in range(len(source)):
        shapes = mix(mix(motif[pair], servers.shape[source[pair]]), servers.shape[target[pair]])
        signature[pair] = mix(shapes, _distances_key(servers, distance, source[pair], target[pair]))
    return signature


@inner_kernel
def _distances_key(servers: Servers, distance: Distances, source: int, target: int) -> int:
    key = 0
    for i in range(servers.places[source]):
        start, row = servers.leaves[source, i], 0
        for j in range(servers.places[target]):
            row = plus(distance[start, servers.leaves[target, j]], row, 0x2545F4914F6CDD1D)
        key = mix(key, row)
    return key


@kernel
def disturbed_pairs(servers: Servers, pairs: Pairs, outage: Outage) -> tuple[Indices, Keys]:
    """The pairs whose routes an outage may change, and keys that are equal if they change alike."""
    classes = len(servers.places)
    place, stretched = np.zeros(classes, np.int32), np.zeros(classes, np.int32)
    for member in range(classes):
        for i in range(servers.places[member]):
            if servers.leaves[member, i] == outage.node:
                place[member] = i + 1
            stretched[member] |= outage.stretched[servers.leaves[member, i]]
    chosen, keys = np.empty(len(pairs.source), np.int32), np.empty(len(pairs.source), np.int64)
    count = 0
    for pair in range(len(pairs.source)):
        source, target = pairs.source[pair], pairs.target[pair]
        lengths = 0
        if stretched[source] and stretched[target]:
            lengths = _stretch_key(servers, outage, source, target)
        if lengths or place[source] or place[target]:
            key = mix(mix(pairs.signature[pair], place[source]), place[target])
            chosen[count], keys[count] = pair, mix(key, lengths)
            count += 1
    return chosen[:count], keys[:count]


@inner_kernel
def _stretch_key(servers: Servers, outage: Outage, source: int, target: int) -> int:
    """A key for how much farther apart two classes' live leaves are, and 0 if none is."""
    key = 0
    for i in range(servers.places[source]):
        start = servers.leaves[source, i]
        for j in range(servers.places[target] * outage.stretched[start]):
            end = servers.leaves[target, j]
            if outage.after[start, end] != outage.before[start, end] and end != outage.node:
                key = plus(key, mix(i * servers.places[target] + j, outage.after[start, end]))
    return key
