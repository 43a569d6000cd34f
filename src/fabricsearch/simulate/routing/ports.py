"""How a message between two servers leaves one and enters the other.

Route it in three steps: `gpu_distances` once for the two servers, `carriers` for the scale-up
hops, and `pair_ports` for the two GPUs chosen. No share that a message expects depends on how
switches are numbered, nor on rotating the GPUs of every server alike, or the ports of every GPU.
Unless ports pair by position, none depends on their order at all.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, Distances, Indices
from fabricsearch.simulate.workload.costs import Floats

Team = NDArray[np.bool_]
"""By side and GPU: the members of a message's all-to-all in its two servers. Only they relay for
it. A message of any other traffic has none."""

DIRECT, SWAPPED, DETOURED = range(3)
"""The ways of a message: by its own GPUs' ports, by its receiver's rail, or round a gap."""

_WORST = -(2**62)


class Ports(NamedTuple):
    """The arrays are indexed by GPU and port. One that is missing has leaf NONE and no speed."""

    gpus_per_server: int
    forwarding: bool
    leaf: Indices
    gbps: Indices
    by_position: bool = False
    """Whether port i of one GPU is paired with port i of another."""


def host_gbps(ports: Ports, cluster: Cluster) -> int:
    """A GPU's host link. It is cut to what can bind, so that no score depends on the rest."""
    return min(cluster.host_gbps, int(ports.gbps.sum(axis=1).max()))


class ServerPair(NamedTuple):
    """What `carriers` needs to know of two servers.

    GPUs are numbered within their server, and those with the same ports are of one kind. All arrays
    but `length` and `nearest` are indexed first by side: sending, then receiving.
    """

    kind: Indices
    """By GPU."""
    example: Indices
    """By kind: its first GPU."""
    length: Indices
    """Between the nearest leaves that a sending and a receiving kind can pair."""
    nearest: Indices
    """By receiving kind: its least length from the sending server."""
    stand_in: Indices
    """By GPU: itself, or if it is dead the one that `lend_ports` gives it."""


@kernel
def gpu_distances(ports: Ports, distance: Distances, source: int, target: int) -> ServerPair:
    """Measure from server `source` to another server, `target`."""
    size, leaf = ports.gpus_per_server, ports.leaf
    tables = np.empty((3, 2, size), np.int32)
    kind, example, stand_in = tables[0], tables[1], tables[2]
    senders = _sort_gpus(ports, source * size, kind[0], example[0])
    receivers = _sort_gpus(ports, target * size, kind[1], example[1])
    for side, server in enumerate((source, target)):
        for gpu in range(size):
            stand_in[side, gpu] = NONE
            for port in range(leaf.shape[1]):
                end = leaf[server * size + gpu, port]
                if end != NONE and distance[end, end] == 0:
                    stand_in[side, gpu] = gpu
        lend_ports(stand_in[side])
    length = np.full((senders, receivers), UNREACHABLE, np.int32)
    in_position = np.full((senders, receivers), UNREACHABLE, np.int32)
    nearest, ends = np.full(receivers, UNREACHABLE, np.int32), np.empty(receivers, np.int32)
    for port in range(leaf.shape[1]):
        for other in range(receivers):
            ends[other] = leaf[target * size + example[1, other], port]
        for one in range(senders):
            for own, start in enumerate(leaf[source * size + example[0, one]]):
                if start != NONE and ports.by_position and own == port:
                    _lower_lengths(distance, start, ends, in_position, one)
                elif start != NONE:
                    _lower_lengths(distance, start, ends, length, one)
    for one in range(senders):
        for other in range(receivers):
            if in_position[one, other] < UNREACHABLE:
                length[one, other] = in_position[one, other]
            nearest[other] = min(nearest[other], length[one, other])
    return ServerPair(kind, example, length, nearest, stand_in)


@kernel
def lend_ports(stand_in: Indices) -> None:
    """Of one server, whose live GPUs stand for themselves: replace each NONE by a live GPU.

    Each live one takes the nearest dead ones below it that are left, up to an even share of all.
    """
    size, live = len(stand_in), 0
    for gpu in range(size):
        live += stand_in[gpu] != NONE
    for gpu in range(size):
        if stand_in[gpu] == NONE:
            lender, waiting = gpu, min(live, 1)
            while waiting > 0:
                lender = _wrapped(lender + 1, size)
                waiting += -((size - 1) // live) if stand_in[lender] == lender else 1
            stand_in[gpu] = lender if live else 0


@inner_kernel
def _sort_gpus(ports: Ports, first: int, kind: Indices, example: Indices) -> int:
    """Sort into kinds the GPUs of the server that starts at `first`, and count the kinds."""
    kinds = 0
    for gpu in range(len(kind)):
        like = kinds - 1
        while like >= 0 and not _same_ports(ports, first + gpu, first + example[like]):
            like -= 1
        if like < 0:
            example[kinds], like, kinds = gpu, kinds, kinds + 1
        kind[gpu] = like
    return kinds


@inner_kernel
def _same_ports(ports: Ports, one: int, other: int) -> bool:
    for i in range(ports.leaf.shape[1]):
        if ports.leaf[one, i] != ports.leaf[other, i] or ports.gbps[one, i] != ports.gbps[other, i]:
            return False
    return True


@inner_kernel
def _lower_lengths(
    distance: Distances, start: int, ends: Indices, length: Indices, one: int
) -> None:
    for other in range(len(ends)):
        if ends[other] != NONE:
            away = distance[np.uint32(start), np.uint32(ends[other])]
            length[np.uint32(one), other] = min(length[np.uint32(one), other], away)


@inner_kernel
def carriers(pair: ServerPair, team: Team, sender: int, receiver: int) -> tuple[int, int]:
    """The GPUs whose ports carry a message, numbered within their servers."""
    out, into = int(np.int64(sender)), int(np.int64(receiver))
    way = way_of(pair, team, out, into)
    if way == SWAPPED:
        out = into
    elif way == DETOURED:
        out, into = _detour(pair, team, out, into)
    return pair.stand_in[0, out] + 0, pair.stand_in[1, into] + 0


@inner_kernel
def way_of(pair: ServerPair, team: Team, sender: int, receiver: int) -> int:
    """It depends only on each GPU's membership and its stand-ins' kinds, in both servers.

    Two members that send to each other's rails swap ports if that is shorter, a scale-up hop
    counting as one link. So a relay that has a choice leaves every GPU's ports their own load.
    """
    direct = _length(pair, sender, receiver)
    if team[0, receiver] and team[1, sender]:
        one, other = _length(pair, receiver, receiver), _length(pair, sender, sender)
        shorter = one + other + 2 < direct + _length(pair, receiver, sender)
        if shorter and max(one, other) < UNREACHABLE:
            return SWAPPED
    return DETOURED if direct == UNREACHABLE else DIRECT


@inner_kernel
def _detour(pair: ServerPair, team: Team, sender: int, receiver: int) -> tuple[int, int]:
    """Through the next member that has a route, or else through the next GPUs that have one.

    Under `nic_failover: port` no wiring or failure that needs the second is simulated.
    """
    size = pair.kind.shape[1]
    for step in range(size):
        out = _wrapped(sender + step, size)
        if team[0, out] and _length(pair, out, receiver) < UNREACHABLE:
            return out, receiver
    for turn in range(size):
        into = _wrapped(receiver + turn, size)
        if pair.nearest[pair.kind[1, pair.stand_in[1, into]]] < UNREACHABLE:
            for step in range(size):
                out = _wrapped(sender + step, size)
                if _length(pair, out, into) < UNREACHABLE:
                    return out, into
    raise ValueError("two servers have no route between them")


@inner_kernel
def _length(pair: ServerPair, out: int, into: int) -> int:
    one, other = pair.kind[0, pair.stand_in[0, out]], pair.kind[1, pair.stand_in[1, into]]
    return int(pair.length[one, other] + 0)


@inner_kernel
def _wrapped(gpu: int, size: int) -> int:
    return gpu - size if gpu >= size else gpu


@kernel
def turns_of(count: int, ports: int) -> Indices:
    """For so many servers or rails, what each adds to the `turn` of the messages that leave it.

    That is the sum of its number's digits in base `ports`, which is even at nearly any stride.
    """
    turns = np.zeros(count, np.int32)
    for number in range(1, count):
        turns[number] = (turns[number // ports] + number) % ports
    return turns


@kernel
def pair_ports(
    ports: Ports, distance: Distances, sender: int, receiver: int, turn: int, out: Floats
) -> float:
    """Set `out[i, j]` to the share of a message that goes from port i to port j. Returns its Gbps.

    Where `_pair_in_position` applies, speeds do not count and 0 is returned. Otherwise ports are
    paired one to one for the most bandwidth, then the least total length, then the most even
    lengths. (If GPUs forward, the least even: the even paths would pass through the two GPUs
    themselves.) A pairing shares the message by the speeds of its pairs. `turn` picks one of the
    equally good pairings, as a hashed message has one flow a port. With NONE they share evenly,
    which is also what a hashed message expects. All shares are 0 if the GPUs are not joined.
    """
    count = len(out)
    if ports.by_position and _pair_in_position(ports, distance, sender, receiver, out):
        return 0.0
    if count == 1:
        out[0, 0] = 1.0
    elif count == 2:
        lead = 0
        for i in range(count):
            for j in range(count):
                lead += _merit(ports, distance, sender, receiver, i, j) * (1 if i == j else -1)
        if lead == 0 and turn != NONE:
            lead = 1 - 2 * (turn % 2)
        out[0, 0] = out[1, 1] = lead >= 0
        out[0, 1] = out[1, 0] = lead <= 0
    else:
        merit = np.empty((count, count), np.int64)
        for i in range(count):
            for j in range(count):
                merit[i, j] = _merit(ports, distance, sender, receiver, i, j)
        _count_best_pairings(merit, False, out)
        if turn != NONE:
            _take_turn(merit, turn % count, out)
    total = pairings = 0.0
    for j in range(count):
        pairings += out[0, j]
    for i in range(count):
        for j in range(count):
            joined = _merit(ports, distance, sender, receiver, i, j) > 0
            out[i, j] *= min(ports.gbps[sender, i], ports.gbps[receiver, j]) * joined
            total += out[i, j]
    for i in range(count):
        for j in range(count):
            out[i, j] /= max(total, 1.0)
    return total / pairings


@inner_kernel
def _pair_in_position(
    ports: Ports, distance: Distances, sender: int, receiver: int, out: Floats
) -> bool:
    """As NCCL's queue pairs do, the positions share a message evenly, whatever their speeds.

    One that is not joined passes its share to the next that is. Says whether any is joined.
    """
    count, used, heir = len(out), 0, NONE
    for i in range(count - 1, -1, -1):
        for j in range(count):
            out[i, j] = 0.0
        used += max(ports.gbps[sender, i], ports.gbps[receiver, i]) > 0
        if _merit(ports, distance, sender, receiver, i, i) > 0:
            heir = i
    for i in range(count - 1 if heir != NONE else -1, -1, -1):
        if _merit(ports, distance, sender, receiver, i, i) > 0:
            heir = i
        out[heir, heir] += (max(ports.gbps[sender, i], ports.gbps[receiver, i]) > 0) / used
    return heir != NONE


@inner_kernel
def _merit(ports: Ports, distance: Distances, sender: int, receiver: int, i: int, j: int) -> int:
    start, end = ports.leaf[sender, i], ports.leaf[receiver, j]
    if start == NONE or end == NONE or distance[start, end] == UNREACHABLE:
        return 0
    length = int(np.int64(distance[start, end]))
    unevenness = min(length, 255) ** 2 * (-1 if ports.forwarding else 1)
    gbps = np.int64(min(ports.gbps[sender, i], ports.gbps[receiver, j]))
    return int((gbps << 38) - (length << 20) - unevenness)


@kernel
def _take_turn(merit: NDArray[np.int64], turn: int, out: Floats) -> None:
    """Replace the counts of best pairings by one of them. `merit` is overwritten.

    Each turn takes the pairs that are furthest behind their mean use in the turns so far. Any
    pairing that has only pairs of best pairings is a best one itself.
    """
    count, ways, pairings = len(merit), np.empty_like(merit), 0
    for i in range(count):
        pairings += int(out[0, i])
        for j in range(count):
            ways[i, j] = int(out[i, j])
            merit[i, j] = ways[i, j] if ways[i, j] else _WORST // (2 * count)
    for _ in range(turn + 1):
        _count_best_pairings(merit, True, out)
        for i in range(count):
            for j in range(count):
                merit[i, j] += ways[i, j] - pairings * int(out[i, j])


@kernel
def _count_best_pairings(merit: NDArray[np.int64], only_one: bool, out: Floats) -> None:
    """Set `out[i, j]` to the number of permutations of greatest merit that take i to j.

    A state is the set of columns given to the first rows. Going up through the states finds the
    best merit of each and the ways to it; going down counts the ways on to the best of all. With
    `only_one` it follows one way, on which row i tries column i first.
    """
    count, states = len(merit), 1 << len(merit)
    table = np.zeros((4, states), np.int64)
    row, best, ways_to, ways_on = 0, 1, 2, 3
    table[ways_to, 0] = table[ways_on, states - 1] = 1
    for state in range(1, states):
        i = table[row, state] = table[row, state & (state - 1)] + 1
        table[best, state] = _WORST
        for j in range(count):
            if state >> j & 1:
                value = table[best, state ^ 1 << j] + merit[i - 1, j]
                if value > table[best, state]:
                    table[best, state], table[ways_to, state] = value, 0
                if value == table[best, state]:
                    table[ways_to, state] += table[ways_to, state ^ 1 << j]
    out.fill(0.0)
    for state in range(states - 1, 0, -1):
        i = table[row, state] - 1
        for step in range(count if table[ways_on, state] else 0):
            j = (i + step) % count
            before = state ^ 1 << j
            if before < state and table[best, before] + merit[i, j] == table[best, state]:
                table[ways_on, before] += table[ways_on, state]
                if only_one:
                    out[i, j] = 1
                    break
                out[i, j] += table[ways_to, before] * table[ways_on, state]
