"""Remember how ports were paired. Few GPUs differ in their ports' speeds and distances."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inline_kernel, inner_kernel
from fabricsearch.simulate.routing.network import NONE, UNREACHABLE, Distances
from fabricsearch.simulate.routing.ports import Ports, pair_ports
from fabricsearch.simulate.screen.keys import Keys, mix, plus
from fabricsearch.simulate.screen.rows import at
from fabricsearch.simulate.workload.costs import Floats

_SLOTS = 1 << 11


class Pairings(NamedTuple):
    """By slot, the last that fell into it."""

    key: Keys
    """Odd, or 0 if the slot is free."""
    gbps: Floats
    shares: Floats


def no_pairings(ports: Ports) -> Pairings:
    """An empty cache."""
    count = ports.leaf.shape[1]
    return Pairings(np.zeros(_SLOTS, np.int64), np.empty(_SLOTS), np.empty((_SLOTS, count, count)))


@inline_kernel
def paired(
    ports: Ports, distance: Distances, sender: int, receiver: int, known: Pairings, out: Floats
) -> float:
    """As `pair_ports`, with equally good pairings sharing evenly."""
    key = _key(ports, distance, sender, receiver)
    slot = at(key >> 1 & _SLOTS - 1)
    if known.key[slot] != key:
        known.gbps[slot] = pair_ports(ports, distance, sender, receiver, NONE, known.shares[slot])
        known.key[slot] = key
    for i in range(len(out)):
        for j in range(len(out)):
            out[i, j] = known.shares[slot, i, j]
    return float(known.gbps[slot])


@inner_kernel
def _key(ports: Ports, distance: Distances, sender: int, receiver: int) -> int:
    key, sender, receiver = 0, at(sender), at(receiver)
    for i in range(ports.leaf.shape[1]):
        for j in range(ports.leaf.shape[1]):
            start, end = ports.leaf[sender, i], ports.leaf[receiver, j]
            length = UNREACHABLE if min(start, end) == NONE else distance[at(start), at(end)]
            gbps = min(ports.gbps[sender, i], ports.gbps[receiver, j])
            key = plus(
                key, mix(i * ports.leaf.shape[1] + j + 1, int(np.int64(gbps)) << 16 | length)
            )
    return key | 1
