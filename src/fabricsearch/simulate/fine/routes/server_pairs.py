"""Route messages from GPUs to leaves, once for each kind of block.

Two blocks route alike if they have the same teams, the same live ports and the same distances
between their ports. Even 500,000 blocks come in a few dozen kinds.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.routes.blocks import Blocks
from fabricsearch.simulate.fine.routes.messages import Batch
from fabricsearch.simulate.routing.keys import (
    Keys,
    firsts_of,
    keys_of,
    mix,
    numbered,
    row_keys,
    scrambled,
    spelled_out,
)
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, Distances, Indices
from fabricsearch.simulate.routing.ports import (
    Ports,
    ServerPair,
    Team,
    carriers,
    gpu_distances,
    pair_ports,
    turns_of,
)
from fabricsearch.simulate.workload.costs import Floats


class Servers(NamedTuple):
    """A server's ports are numbered through all its GPUs. Servers of a class have the same."""

    ports: Ports
    distance: Distances
    leaf: Indices
    """Indexed by server and port. NONE if the port is dead."""
    turn: Indices
    """Indexed by server and GPU: which of equal pairings of ports its messages take. NONE if
    they are sprayed."""
    twinned: NDArray[np.bool_]
    """By server: whether all the ports of each GPU lead to live leaves that are twins."""
    class_of: Indices
    same_leaf: Indices
    """Indexed by class and port: the first port that has the same leaf."""
    distinct_leaf: Indices
    """Likewise: the leaves of those first ports, and else NONE."""
    shape: Keys
    """Of each class: its ports, but for which leaves they lead to."""


class Routes(NamedTuple):
    """How each message of each kind routes. GPUs and ports are numbered within their servers.

    It goes from `sender` to `out` within the first server, in legs between ports of `out` and of
    `into`, and on to `receiver`. One that stays in its server ends at `out`, and has no legs.
    """

    first_message: Indices
    """Of each kind. An all-to-all's are in order of sender, and then of receiver."""
    sender: Indices
    out: Indices
    into: Indices
    receiver: Indices
    first_leg: Indices
    """Of each message."""
    port_out: Indices
    port_in: Indices
    share: Floats
    """Of its message."""


class Kinds(NamedTuple):
    """A batch's blocks, sorted into kinds."""

    of_block: Indices
    server: Indices
    """Indexed by side and kind: those of its first block."""
    routes: Routes
    stranded: bool
    """Some message is relayed by a GPU outside its communicator, which stock NCCL cannot do."""


def servers_of(ports: Ports, distance: Distances, twin_row: Indices, hashed: bool) -> Servers:
    """As hashed or as sprayed messages see them."""
    size, width = ports.gpus_per_server, ports.leaf.shape[1]
    is_live = np.append(distance.diagonal() == 0, False)
    leaf = np.where(is_live.take(ports.leaf), ports.leaf, NONE).reshape(-1, size * width)
    gbps, turn = ports.gbps.reshape(leaf.shape), np.full((len(leaf), size), hashed - 1, np.int32)
    if hashed and (width > 2 or not ports.by_position):  # Otherwise no two pairings are equal.
        turn = turns_of(len(leaf), width)[:, None] + turns_of(size, width)
    class_of, example = numbered(row_keys(leaf), row_keys(gbps), turn[:, 0])
    own = leaf[example]
    place, first = numbered(np.arange(len(own)).repeat(size * width), own.ravel())
    same = (first.take(place) % (size * width)).reshape(own.shape)
    distinct = np.where(same == np.arange(size * width), own, NONE)
    shape = keys_of(row_keys(np.where(own == NONE, NONE, same)), row_keys(gbps[example]))
    rows = np.append(twin_row, NONE).take(leaf).reshape(-1, size, width)
    twinned = (rows == rows[..., :1]).all(axis=(1, 2))
    shape = scrambled(keys_of(shape, twinned[example].astype(np.int32)))
    return Servers(ports, distance, leaf, turn, twinned, class_of, same, distinct, shape)


def route_blocks(batch: Batch, blocks: Blocks, servers: Servers) -> Kinds:
    """Route each message of one block of each kind."""
    runs = batch.runs
    classes = [servers.class_of.take(runs.server[side]).take(blocks.run[side]) for side in range(2)]
    pair, example = numbered(*classes)
    source, target = (side.take(example) for side in classes)
    lengths, factor = np.empty(len(example), np.uint64), scrambled(np.arange(servers.leaf.shape[1]))
    _sign_lengths(servers.distinct_leaf, servers.distance, source, target, factor, lengths)
    turn = servers.turn[runs.server[0].take(blocks.run[0].take(example)), 0]
    ports = keys_of(lengths, servers.shape[source], servers.shape[target], turn).take(pair)
    teams = (runs.team[side].take(blocks.run[side]) for side in range(2))
    of_block, example = numbered(ports * ~blocks.within, *teams)

    run = blocks.run.take(example, axis=1)
    server, team = (np.take_along_axis(table, run, 1) for table in (runs.server, runs.team))
    routes = _unrouted(batch, team, servers)
    within, width = blocks.within.take(example), servers.ports.leaf.shape[1]
    members = np.zeros((len(example), 2, servers.ports.gpus_per_server + 1), np.bool_)
    for side in range(2):
        np.put_along_axis(members[:, side], batch.members[team[side]], batch.relays, 1)
    relaying = np.ascontiguousarray(members[..., :-1])
    legs, stranded = _route(servers, server, within, relaying, np.empty((width, width)), routes)
    cut = {name: getattr(routes, name)[:legs].copy() for name in ("port_out", "port_in", "share")}
    return Kinds(of_block, server, routes._replace(**cut), stranded)


def _unrouted(batch: Batch, team: Indices, servers: Servers) -> Routes:
    """The messages between each two teams, with room for their legs."""
    senders, receivers = batch.team_size.take(team)
    counts = senders * receivers if batch.is_all_to_all else senders
    kind, place = spelled_out(counts)
    places = np.divmod(place, receivers.take(kind)) if batch.is_all_to_all else (place, place)
    sender, receiver = (batch.members[team[side].take(kind), places[side]] for side in range(2))
    width = servers.ports.leaf.shape[1]
    room = len(kind) * width * (width if servers.turn[0, 0] == NONE else 1)
    first_leg, (port_out, port_in) = (
        np.zeros(len(kind) + 1, np.int32),
        np.empty((2, room), np.int32),
    )
    gpus = sender, receiver.copy(), receiver.copy(), receiver
    return Routes(firsts_of(counts), *gpus, first_leg, port_out, port_in, np.empty(room))


@kernel
def _sign_lengths(
    leaf: Indices, distance: Distances, source: Indices, target: Indices, factor: Keys, out: Keys
) -> None:
    """For each two classes, a key for the distances from the leaves of one to the other's.

    Pairs with the same target follow each other, so each leaf keeps its key for the last.
    """
    of_leaf, last = np.empty(len(distance), np.uint64), np.full(len(distance), NONE, np.int32)
    for pair in range(len(out)):
        key, sending, receiving = np.uint64(0), np.uint32(source[pair]), np.uint32(target[pair])
        for port in range(len(factor)):
            if leaf[sending, port] == NONE:
                continue
            start, row = np.uint32(leaf[sending, port]), np.uint64(0)
            if last[start] != target[pair]:
                for other in range(len(factor)):
                    end = leaf[receiving, other]
                    if end != NONE:
                        row += factor[other] * np.uint64(distance[np.uint32(end), start] + 1)
                of_leaf[start], last[start] = mix(row, 0), target[pair]
            key += factor[port] * of_leaf[start]
        out[pair] = key


@kernel
def _route(
    servers: Servers,
    server: Indices,
    within: NDArray[np.bool_],
    teams: NDArray[np.bool_],
    shares: Floats,
    routes: Routes,
) -> tuple[int, bool]:
    """Fill in each message's relays and legs. Returns how many legs, and if any is stranded.

    Hashed messages take equal pairings in turn, to load the links as the screen expects. From twins
    to twins that have no direct link, every pairing has the same choice of paths. They keep to one,
    so as to collide no more than in separate planes.
    """
    ports, distance = servers.ports, servers.distance
    size, width, legs, stranded = ports.gpus_per_server, len(shares), 0, False
    for kind in range(len(within)):
        source, target = server[0, kind] + 0, server[1, kind] + 0
        pair, team = gpu_distances(ports, distance, source, target), teams[kind]
        paired, twinned = (NONE, NONE, NONE), servers.twinned[source] and servers.twinned[target]
        for message in range(routes.first_message[kind], routes.first_message[kind + 1]):
            if not within[kind]:
                sender, receiver = routes.sender[message] + 0, routes.receiver[message] + 0
                out, into = carriers(pair, team, sender, receiver)
                stranded |= _is_stranded(pair, team, sender, receiver)
                routes.out[message], routes.into[message] = out, into
                turn = servers.turn[source, out] + 0
                one, other = pair.kind[0, out] + 0, pair.kind[1, into] + 0
                if twinned and pair.length[one, other] != 1:
                    turn = min(turn, 0)
                if paired != (one, other, turn):
                    paired, gpus = (one, other, turn), (source * size + out, target * size + into)
                    pair_ports(ports, distance, *gpus, turn, shares)
                for i in range(width):
                    for j in range(width):
                        if shares[i, j]:
                            routes.port_out[legs] = out * width + i
                            routes.port_in[legs] = into * width + j
                            routes.share[legs], legs = shares[i, j], legs + 1
            routes.first_leg[message + 1] = legs
    return legs, stranded


@inner_kernel
def _is_stranded(pair: ServerPair, team: Team, sender: int, receiver: int) -> bool:
    """Has neither the sender nor any member of the team in its server a route to the receiver?"""
    into, size = pair.kind[1, pair.stand_in[1, receiver]], pair.kind.shape[1]
    for step in range(size):
        out = (sender + step) % size
        has_route = pair.length[pair.kind[0, pair.stand_in[0, out]], into] < UNREACHABLE
        if has_route and (step == 0 or team[0, out]):
            return False
    return True
