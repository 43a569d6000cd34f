"""How two GPUs' ports share a message, by `pair_ports`. Each answer is kept for all wirings."""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty, new, table_of, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import counting, mix, plus, recall
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE
from fabricsearch.simulate.routing.ports import Ports, pair_ports


class PortPair(Struct):
    """A port of the sender and one of the receiver."""

    out: Int32
    into: Int32
    share: float
    square: float
    """That times the size of its flow. A message takes one of the equally good pairings, so a flow
    is whole or is not there."""


class Pairing(Struct):
    """The pairs that have a share."""

    pairs: Vector[PortPair]
    sent: Vector[float]
    """By port, the sum of its shares, like the next."""
    received: Vector[float]
    farthest: int
    """The greatest distance of any."""
    indirect: int
    """Whether some other two ports are nearer than that."""


class KnownPairing(Struct):
    """An entry of a memo."""

    key: int
    pairing: Pairing


class TwoGpus(Struct):
    """Fill in its lengths and speeds, and ask for `pairing_of`."""

    arena: Arena
    scratch: Arena
    known: Vector[KnownPairing]
    forwarding: int
    by_position: int
    ports: int
    lengths: Vector[Int32]
    """By the sender's port and the receiver's."""
    gbps: Vector[Int32]
    """The sender's ports' and then the receiver's."""
    tokens: Vector[int]
    """Arbitrary odd numbers, for the lengths and then the speeds."""


@helper
def new_two_gpus(arena: Arena, ports: int) -> TwoGpus:
    """Its first five fields are yet to be set."""
    two = new(arena, TwoGpus)
    two.ports, two.tokens = ports, empty(arena, np.int64, ports * (ports + 2))
    two.lengths, two.gbps = empty(arena, np.int32, ports * ports), empty(arena, np.int32, 2 * ports)
    for index in range(len(two.tokens)):
        two.tokens[index] = mix(ports, index) | 1
    return two


@inlined
def pairing_of(two: TwoGpus) -> Pairing:
    """It lasts as long as what is in its `arena`."""
    key = two.forwarding + 2 * two.by_position
    for index, length in enumerate(two.lengths):
        key = plus(key, two.tokens[index], length)
    for index, gbps in enumerate(two.gbps):
        key = plus(key, two.tokens[len(two.lengths) + index], gbps)
    known = recall(two.known, mix(key, 0))
    if known.key != mix(key, 0):
        known.key, known.pairing = mix(key, 0), _paired(two)
    return known.pairing


@helper
def _paired(two: TwoGpus) -> Pairing:
    """On a fabric of two servers of one GPU, on which each port has a leaf of its own."""
    scratch, ports, one = two.scratch, two.ports, two.ports // two.ports  # Not a constant.
    between, shares = zeros(scratch, np.int16, 4 * ports**2), empty(scratch, np.float64, ports**2)
    for cell, length in enumerate(two.lengths):
        between[cell + (cell // ports + 1) * ports] = length
    leaf, speeds = (
        table_of(counting(scratch, 2 * ports), (2, ports)),
        table_of(two.gbps, (2, ports)),
    )
    fabric = Ports(one, two.forwarding > 0, leaf, speeds, two.by_position > 0)
    distance, table = table_of(between, (2 * ports, 2 * ports)), table_of(shares, (ports, ports))
    gbps = pair_ports(fabric, distance, one - 1, one, one * NONE, table)
    pairing, nearest, count = new(two.arena, Pairing), UNREACHABLE, 0
    for share in shares:
        count += share > 0
    pairing.pairs, count = empty(two.arena, PortPair, count), 0
    pairing.sent = zeros(two.arena, np.float64, ports)
    pairing.received = zeros(two.arena, np.float64, ports)
    for cell, share in enumerate(shares):
        nearest, out, into = min(nearest, two.lengths[cell]), cell // ports, cell % ports
        if share > 0:
            pair, count = pairing.pairs[count], count + 1
            pair.out, pair.into, pair.share = out, into, share
            flow = min(two.gbps[out], two.gbps[ports + into]) / gbps if gbps else share
            pair.square = share * flow
            pairing.sent[out] += share
            pairing.received[into] += share
            pairing.farthest = max(pairing.farthest, two.lengths[cell])
    pairing.indirect = pairing.farthest > nearest
    return pairing
