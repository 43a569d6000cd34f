"""Classes of servers that are wired alike, and of exchanges that are therefore routed alike."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import NONE, Distances, Groups, Indices, group_by
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys, packed, row_keys
from fabricsearch.simulate.screen.outage import Outage
from fabricsearch.simulate.screen.pattern import Pattern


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
    """Exchanges that have the same source class, target class and motif."""

    exchanges: Groups
    source: Indices
    target: Indices
    motif: Indices
    signature: Keys
    """Equal if the motif, the shapes and the distances are, and so the routes between places."""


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


def class_pairs(pattern: Pattern, servers: Servers, distance: Distances) -> Pairs:
    """Sort a pattern's exchanges into pairs of classes."""
    source, target = servers.class_of[pattern.source], servers.class_of[pattern.target]
    pair_of, example = number_keys(packed(pattern.motif, source, target))
    source, target, motif = source[example], target[example], pattern.motif[example]
    signature = _signatures(servers, distance, source, target, motif)
    return Pairs(group_by(pair_of, len(example)), source, target, motif, signature)


@kernel
def _signatures(
    servers: Servers, distance: Distances, source: Indices, target: Indices, motif: Indices
) -> Keys:
    signature = np.empty(len(source), np.int64)
    for pair in range(len(source)):
        shapes = mix(mix(motif[pair], servers.shape[source[pair]]), servers.shape[target[pair]])
        signature[pair] = mix(shapes, _distances_key(servers, distance, source[pair], target[pair]))
    return signature


@kernel
def _distances_key(servers: Servers, distance: Distances, source: int, target: int) -> int:
    key = 0
    for i in range(servers.places[source]):
        start, row = servers.leaves[source, i], 0
        for j in range(servers.places[target]):
            row = row * 0x5851F42D4C957F2D + distance[start, servers.leaves[target, j]]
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
            lengths = _distances_key(servers, outage.after, source, target)
            lengths -= _distances_key(servers, outage.before, source, target)
        if lengths or place[source] or place[target]:
            key = mix(mix(pairs.signature[pair], place[source]), place[target])
            chosen[count], keys[count] = pair, mix(key, lengths)
            count += 1
    return chosen[:count], keys[:count]
