"""Classes of exchanges that are routed alike, because their servers are wired alike."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inline_kernel, inner_kernel, kernel
from fabricsearch.simulate.routing.network import Distances, Groups, Indices, group_by
from fabricsearch.simulate.screen.held import uncounted
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys, plus
from fabricsearch.simulate.screen.outage import Outage
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.rows import at
from fabricsearch.simulate.screen.servers import Servers
from fabricsearch.simulate.screen.stages import Stages

NEVER, WHATEVER_FAILS, WHILE_HEALTHY = range(3)
"""When one server may be the proxy of another."""
_SOURCE, _TARGET, _STAGES, _EXAMPLE, _EXCHANGES, _BEFORE = range(6)
_STRETCHED, _ON_IT = 1, 2
"""Flags for a class: a failure takes one of its leaves farther from another, or is one of them."""
_ODD = 0x2545F4914F6CDD1D
_BULK_GAIN = 4


class Pairs(NamedTuple):
    """Exchanges that have the same source class, target class and motif.

    Servers of one class that take the same parts in the same pairs have the same loads, whatever
    fails. If nothing is to fail, the same parts in pairs of the same signatures are enough. Only
    the first of such servers, their proxy, is followed.
    """

    source: Indices
    target: Indices
    stages: Indices
    """Those of any of its exchanges."""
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


@kernel
def class_pairs(
    pattern: Pattern, stages: Stages, servers: Servers, distance: Distances, proxies: int
) -> Pairs:
    """Sort a pattern's exchanges into pairs of classes. `proxies` says which servers may share."""
    pattern, stages, servers, distance = uncounted((pattern, stages, servers, distance))
    pair_of = np.empty(len(pattern.source), np.int32)
    columns = _number_pairs(pattern, stages.masks, servers, pair_of)
    source, target, example = columns[_SOURCE], columns[_TARGET], columns[_EXAMPLE]
    signature, token = np.empty(len(source), np.int64), np.empty(len(source), np.int64)
    _key_distances(servers, distance, source, target, np.empty(len(distance), np.int64), signature)
    for pair in range(len(source)):
        one, other = at(source[pair]), at(target[pair])
        key = plus(pattern.motif_key[pattern.motif[example[pair]]], servers.shape[one], _ODD)
        key = mix(mix(key, servers.shape[other]), signature[pair])
        signature[pair], token[pair] = key, key if proxies == WHILE_HEALTHY else mix(pair, pair)
    proxy = _first_alike(pattern, pair_of, token, stages.masks, proxies == NEVER)
    groups, exchanges = _proxies(pattern, pair_of, len(source), proxy), columns[_EXCHANGES]
    return Pairs(source, target, columns[_STAGES], example, exchanges, signature, proxy, groups)


@inline_kernel
def _number_pairs(pattern: Pattern, masks: Indices, servers: Servers, pair_of: Indices) -> Indices:
    """Fill in each exchange's pair, source class by source class, and return the pairs' columns.

    `latest` has 1 + the last pair to each class, and each pair has the one before it likewise.
    """
    sent, latest = pattern.sent_first, np.zeros(len(servers.places), np.int32)
    by_class = group_by(servers.class_of[: len(sent) - 1], len(latest))
    pairs, count = np.empty((_BEFORE + 1, len(pair_of)), np.int32), 0
    for source in range(len(latest)):
        first = count
        for server in by_class.members[by_class.first[source] : by_class.first[source + 1]]:
            for exchange in range(at(sent[server]), at(sent[server + 1])):
                receiver, motif = at(pattern.target[exchange]), pattern.motif[exchange]
                target = at(servers.class_of[receiver])
                pair = latest[target] - 1
                while pair >= first and pattern.motif[at(pairs[_EXAMPLE, at(pair)])] != motif:
                    pair = pairs[_BEFORE, at(pair)] - 1
                if pair < first:
                    pair, count = count, count + 1
                    pairs[_SOURCE, pair], pairs[_TARGET, pair] = source, target
                    pairs[_STAGES, pair] = pairs[_EXCHANGES, pair] = 0
                    pairs[_EXAMPLE, pair], pairs[_BEFORE, pair] = exchange, latest[target]
                    latest[target] = count
                pairs[_STAGES, at(pair)] |= masks[at(server), 0] & masks[receiver, 1]
                pairs[_EXCHANGES, at(pair)] += 1
                pair_of[exchange] = pair
    return pairs[:_BEFORE, :count].copy()


@inline_kernel
def _first_alike(
    pattern: Pattern, pair_of: Indices, token: Keys, masks: Indices, apart: bool
) -> Indices:
    """For each server, the first that has the same stages, and the same parts in pairs' tokens."""
    parts = np.empty(len(masks), np.int64)
    for server in range(len(masks)):
        parts[server] = server if apart else masks[server, 0] << 32 | masks[server, 1]
    for exchange in range(len(pair_of)):
        sender, receiver = at(pattern.source[exchange]), at(pattern.target[exchange])
        parts[sender] = plus(parts[sender], token[at(pair_of[exchange])])
        parts[receiver] = plus(parts[receiver], token[at(pair_of[exchange])], _ODD)
    number, first = number_keys(parts)
    for server in range(len(parts)):
        number[server] = first[number[server]]
    return number


@inline_kernel
def _proxies(pattern: Pattern, pair_of: Indices, pairs: int, proxy: Indices) -> Groups:
    group, server_of = np.empty(2 * len(pair_of), np.int32), np.empty(2 * len(pair_of), np.int32)
    count = 0
    for exchange in range(len(pair_of)):
        for side in range(2):
            server = at(pattern.target[exchange] if side else pattern.source[exchange])
            if proxy[server] == server:
                group[count], server_of[count] = 2 * pair_of[exchange] + side, server
                count += 1
    first, members = group_by(group[:count], 2 * pairs)
    for index in range(count):
        members[index] = server_of[members[index]]
    return Groups(first, members)


@inner_kernel
def _key_distances(
    servers: Servers, distance: Distances, source: Indices, target: Indices, sums: Keys, out: Keys
) -> None:
    """`_distances_key` of each pair. It is linear, so a busy source sums its rows once."""
    first, most = 0, servers.leaves.shape[1]
    while first < len(source):
        one, end = at(source[first]), first
        while end < len(source) and source[end] == one:
            end += 1
        in_bulk = (end - first) * most * _BULK_GAIN > len(sums)
        for i in range(servers.places[one] * in_bulk):
            away, token = distance[at(servers.leaves[one, i])], servers.tokens[most + i]
            for leaf in range(len(sums)):
                sums[leaf] = plus(sums[leaf] if i else 0, token, away[leaf])
        for pair in range(at(first), at(end)):
            other, key = at(target[pair]), 0
            if in_bulk and servers.places[one] and servers.places[other] == most:
                for j in range(most):
                    key = plus(key, servers.tokens[j], sums[at(servers.leaves[other, j])])
            else:
                key = _distances_key(servers, distance, one, other)
            out[pair] = key
        first = end


@inner_kernel
def _distances_key(servers: Servers, distance: Distances, source: int, target: int) -> int:
    key, ends = 0, servers.leaves[target, : servers.places[target]]
    for i in range(servers.places[source]):
        away, row = distance[at(servers.leaves[source, i])], 0
        for j in range(len(ends)):
            row = plus(row, servers.tokens[j], away[at(ends[j])])
        key = plus(key, row, servers.tokens[len(ends) + i])
    return key


@kernel
def disturbed_pairs(servers: Servers, pairs: Pairs, outage: Outage) -> tuple[Indices, Keys]:
    """The pairs whose routes an outage may change, and keys that are equal if they change alike.

    The leaves that it stretches must have been told of it.
    """
    servers, pairs, outage = uncounted((servers, pairs, outage))
    (classes, width), (first, members) = servers.leaves.shape, servers.on_leaf
    place, near = np.zeros(classes, np.int32), np.zeros(classes, np.uint8)
    if outage.node < len(outage.distance):
        for index in range(first[outage.node], first[outage.node + 1]):
            place[members[index] // width] = members[index] % width + 1
            near[members[index] // width] = _ON_IT
    for leaf in outage.stretched:
        for index in range(at(first[leaf]), at(first[leaf + 1])):
            near[at(members[index]) // at(width)] |= _STRETCHED
    chosen, keys = np.empty(len(pairs.source), np.int32), np.empty(len(pairs.source), np.int64)
    count = 0
    any_near = outage.node < len(outage.distance) or len(outage.stretched) > 0
    for pair in range(len(pairs.source) * any_near):
        source, target = at(pairs.source[pair]), at(pairs.target[pair])
        if near[source] + near[target] <= _STRETCHED:
            continue
        lengths = 0
        if near[source] & near[target] & _STRETCHED:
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
        start = at(servers.leaves[source, i])
        for j in range(servers.places[target] * outage.knows[start]):
            end = servers.leaves[target, j]
            if outage.farther[start, at(end >> 6)] >> (end & 63) & 1:
                key = plus(key, mix(i * servers.places[target] + j, outage.distance[start, end]))
    return key
