"""Route one exchange between two servers, as a plan that holds for all with the same signature."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Distances, Indices
from fabricsearch.simulate.routing.ports import Ports, choose_gpus, gpu_distances, pair_ports
from fabricsearch.simulate.screen.keys import Keys
from fabricsearch.simulate.screen.pattern import Pattern
from fabricsearch.simulate.screen.servers import Pairs, Servers
from fabricsearch.simulate.screen.stages import Stages
from fabricsearch.simulate.workload.costs import Floats

LONGEST, RELAYED, INDIRECT = range(3)
"""What routes need: their most links, and whether any has a scale-up hop or a farther port pair."""

_CACHE_FLOATS = 200_000


class Wired(NamedTuple):
    """A pattern on a wiring."""

    ports: Ports
    servers: Servers
    pattern: Pattern
    stages: Stages
    pairs: Pairs


class Plans(NamedTuple):
    """The plans last made, each in the slot that its key chooses."""

    key: Keys
    loads: Floats
    """By slot, then for the source and the target server: the loads out of each port, out of each
    GPU's scale-up link, into each scale-up link, and into each port."""
    sizes: Floats
    """By slot and the places of two leaves: the sum of the flows' sizes, and of their squares."""
    needs: Indices


@kernel
def no_plans(ports: Ports, servers: Servers) -> Plans:
    """An empty cache."""
    terms = servers.leaves.shape[1] ** 2
    width = 2 * (servers.place.shape[1] + ports.gpus_per_server)
    slots = 1 + _CACHE_FLOATS // (2 * (terms + width))
    loads, sizes = np.empty((slots, 2, width)), np.empty((slots, terms, 2))
    return Plans(np.zeros(slots, np.int64), loads, sizes, np.empty((slots, 3), np.int32))


@kernel
def add_exchange(
    wired: Wired, distance: Distances, exchange: int, sign: float, plans: Plans, slot: int
) -> None:
    """Add `sign` times one exchange to a plan."""
    ports, servers, pattern = wired.ports, wired.servers, wired.pattern
    gpus, count = ports.gpus_per_server, ports.leaf.shape[1]
    scale_out, scale_in, port_in = gpus * count, gpus * (count + 1), gpus * (count + 2)
    source, target = pattern.source[exchange], pattern.target[exchange]
    starts, ends = servers.place[servers.class_of[source]], servers.place[servers.class_of[target]]
    pair, motif = gpu_distances(ports, distance, source, target), pattern.motif[exchange]
    loads, sizes, needs = plans.loads[slot], plans.sizes[slot], plans.needs[slot]
    shares = np.empty((count, count))
    for message in range(pattern.first[motif], pattern.first[motif + 1]):
        sender, receiver = pattern.sender[message], pattern.receiver[message]
        size, out, into = pattern.size[message], receiver, receiver
        if source != target:
            out, into = choose_gpus(pair, sender, receiver)
        loads[0, scale_out + sender] += sign * size * (out != sender)
        loads[0, scale_in + out] += sign * size * (out != sender)
        loads[1, scale_out + into] += sign * size * (into != receiver)
        loads[1, scale_in + receiver] += sign * size * (into != receiver)
        if source == target:
            continue
        hops = (out != sender) + (into != receiver)
        leaving, entering = source * gpus + out, target * gpus + into
        pair_ports(ports, distance, leaving, entering, shares)
        for i in range(count):
            for j in range(count):
                flow = size * shares[i, j]
                if flow > 0:
                    loads[0, out * count + i] += sign * flow
                    loads[1, port_in + into * count + j] += sign * flow
                    term = (
                        starts[out * count + i] * servers.leaves.shape[1] + ends[into * count + j]
                    )
                    sizes[term, 0] += sign * flow
                    sizes[term, 1] += sign * flow * flow
                    links = distance[ports.leaf[leaving, i], ports.leaf[entering, j]]
                    needs[LONGEST] = max(needs[LONGEST], links + 2 + hops)
                    needs[RELAYED] |= hops > 0
                    needs[INDIRECT] |= links > pair.length[out, into]
