"""Carry flows from leaf to leaf, each down one hashed path.

Each switch hashes on its own, so a failure moves only the flows whose choices it changes.
Where nothing will ask for a single flow's path, a large bundle is *dealt* instead: each node counts
how many of its flows draw each link, and passes those for one neighbour on together. That gives
the loads the same distribution.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.paths import Paths, onward
from fabricsearch.simulate.fine.routes.ways import HEADER, SIZE, TOP_GBPS
from fabricsearch.simulate.routing.keys import ODD, Keys, mix, whole
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.costs import Floats

NEXT_FLOW = 1 << 32
"""What each flow of a bundle adds to the name of the one before."""
_FEWEST_DEALT, _DEALT_A_LINK, _PARCELS = 8, 2, 1024
_HALF, _LOWER = np.uint64(32), np.uint64(0xFFFFFFFF)
_PARCEL = np.dtype([("name", np.uint64), ("node", np.int32), ("flows", np.int32)], align=True)
"""Some flows of one bundle that have come the same way."""


class Wave(NamedTuple):
    """Flows that move together, a hop at a time."""

    node: Indices
    leaf: Indices
    name: Keys
    cargo: Floats
    """What its sender needs to know of it."""
    bits: Keys
    link: NDArray[np.uint32]
    """The one that it takes next."""


class Counter(NamedTuple):
    """Room to count messages on resources."""

    paths: Paths
    resource_of_link: Indices
    idle: int
    """The resource that stands for none."""
    messages: Floats
    touched: NDArray[np.uint8]
    """1 for each resource that may have any."""
    wave: Wave
    parcels: np.ndarray
    drawn: NDArray[np.uint32]
    """For each link of a set. All are 0 between parcels."""


def empty_counter(paths: Paths, resource_of_link: Indices, idle: int, resources: int) -> Counter:
    """With no messages, for at least so many resources: whole runs of 64."""
    room, choices = -(-resources // 64) * 64, int(np.diff(paths.links.first).max())
    counts = np.zeros(room), np.zeros(room, np.uint8), empty_wave()
    dealing = np.empty(_PARCELS + choices + 1, _PARCEL), np.zeros(choices, np.uint32)
    return Counter(paths, resource_of_link, idle, *counts, *dealing)


def empty_wave(room: int = 528) -> Wave:
    """The default is no power of two, or the columns would compete for places in the cache."""
    nodes, hashes = np.empty((2, room), np.int32), np.empty((2, room), np.uint64)
    return Wave(nodes[0], nodes[1], hashes[0], np.empty(room), hashes[1], np.empty(room, np.uint32))


@inner_kernel
def salt_of(seed: int, transfer: int) -> np.uint64:
    """What the names of a transfer's flows have in common."""
    return mix(mix(np.uint64(0), seed), transfer)


@inner_kernel
def flow_name(salt: np.uint64, source: int, target: int, share: float) -> np.uint64:
    """What switches hash, for the first flow of a bundle."""
    return mix(mix(salt, target << 32 | source), int(share * 2**40))


@inner_kernel
def hash_flows(
    counter: Counter, bundles: Bundles, group: int, salt: np.uint64, deals: bool
) -> None:
    """Add the share of each flow of a group to the resources of each link of its path."""
    wave, parcels, sets, count = counter.wave, counter.parcels, counter.paths.ways.sets, whole(0)
    for bundle in range(np.uint32(bundles.first[group]), np.uint32(bundles.first[group + 1])):
        node, target, share = bundles.source[bundle], bundles.target[bundle], bundles.share[bundle]
        name, flows, waiting = flow_name(salt, node, target, share), bundles.flows[bundle], whole(0)
        while True:
            if deals and flows >= _FEWEST_DEALT and waiting < _PARCELS:
                start = onward(counter.paths, target, node)
                size, top_gbps = sets[start + np.uint64(SIZE)], sets[start + np.uint64(TOP_GBPS)]
                if flows >= _DEALT_A_LINK * size and not top_gbps:
                    _draw_counts(counter.drawn, np.uint32(size), flows, name)
                    waiting, flows = (
                        _deal(counter, start, target, share, name, waiting),
                        np.int32(0),
                    )
            while flows:
                joining = min(flows, len(wave.node) - count)
                for flow in range(joining):
                    place = np.uint64(count + flow)
                    wave.node[place], wave.leaf[place], wave.cargo[place] = node, target, share
                    wave.name[place] = name + np.uint64(flow * NEXT_FLOW)
                name, flows = name + np.uint64(joining * NEXT_FLOW), np.int32(flows - joining)
                count += joining
                if count == len(wave.node):
                    count = _carry(counter, count)
            if not waiting:
                break
            waiting -= 1
            parcel = parcels[np.uint32(waiting)]
            name, node, flows = parcel.name, parcel.node, parcel.flows
    _carry(counter, count)


@inner_kernel
def add_to_link(counter: Counter, link: np.uint32, amount: float) -> None:
    """The idle resource is left out, as each addition to it would wait for the last."""
    at = counter.resource_of_link
    add_to(counter, np.uint32(at[0, link]), amount)
    if len(at) > 1 and at[1, link] != counter.idle:
        add_to(counter, np.uint32(at[1, link]), amount)


@inner_kernel
def add_to(counter: Counter, resource: np.uint32, amount: float) -> None:
    """Count so many messages on it."""
    counter.messages[resource] += amount
    counter.touched[resource] = 1


@inner_kernel
def _draw_counts(drawn: NDArray[np.uint32], size: np.uint32, flows: int, name: np.uint64) -> None:
    """Each state of a congruential generator serves two flows."""
    if size == 1:
        drawn[0] = flows
        return
    for _ in range(flows >> 1):
        name = name * ODD + np.uint64(1)
        scaled = (name >> _HALF) * size
        drawn[scaled >> _HALF] += np.uint32(1)
        drawn[(scaled & _LOWER) * size >> _HALF] += np.uint32(1)
    drawn[(name * ODD >> _HALF) * size >> _HALF] += np.uint32(flows & 1)


@inner_kernel
def _deal(
    counter: Counter, start: np.uint32, target: int, share: float, name: np.uint64, waiting: int
) -> int:
    """Load a set's links with the flows that drew them. Returns how many parcels now wait."""
    sets, head, last, flows = counter.paths.ways.sets, counter.paths.links.head, target, np.int32(0)
    for choice in range(np.uint32(sets[start + np.uint64(SIZE)])):
        link, drawn = np.uint32(sets[start + np.uint64(HEADER) + choice]), counter.drawn[choice]
        add_to_link(counter, link, share * drawn)
        counter.drawn[choice] = 0
        if head[link] != target:
            is_new = head[link] != last
            waiting += is_new & (flows > 0)
            last, flows = head[link], np.int32(drawn + (0 if is_new else flows))
            parcel = counter.parcels[np.uint32(waiting)]
            parcel.name, parcel.node, parcel.flows = mix(name, last), last, flows
    return int(waiting + (flows > 0))


@inner_kernel
def _carry(counter: Counter, count: int) -> int:
    """Take the flows of the wave to their leaves. Returns how many are left, which is 0."""
    while count:
        draw_links(counter.paths, counter.wave, count)
        for flow in range(count):
            add_to_link(counter, counter.wave.link[flow], counter.wave.cargo[flow])
        count = move_on(counter.paths, counter.wave, count)
    return count


@inner_kernel
def draw_links(paths: Paths, wave: Wave, count: int) -> None:
    """Hash each of the first `count` flows to a link out of its node.

    With a loop for each step the hashing compiles to vector code, and the look-ups overlap.
    """
    nodes, leaves, names, _, bits, links = wave
    for flow in range(count):
        bits[flow] = mix(names[flow], nodes[flow])
    for flow in range(count):
        links[flow] = onward(paths, leaves[flow], nodes[flow])
    if paths.even:
        for flow in range(count):
            links[flow] = _drawn_link(paths.ways.sets, links[flow], bits[flow])
    else:
        for flow in range(count):
            links[flow] = _weighed_link(paths, links[flow], bits[flow])


@inner_kernel
def _drawn_link(sets: Indices, start: np.uint32, bits: np.uint64) -> np.uint32:
    choices = np.uint32(sets[start + np.uint64(SIZE)])
    choice = (bits >> np.uint64(32)) * choices >> np.uint64(32)
    return np.uint32(sets[start + np.uint64(HEADER) + choice])


@inner_kernel
def _weighed_link(paths: Paths, start: np.uint32, bits: np.uint64) -> np.uint32:
    """A slower link turns down some of the flows that draw it, and they draw again."""
    top_gbps = paths.ways.sets[np.uint64(start + TOP_GBPS)]
    while True:
        link = _drawn_link(paths.ways.sets, start, bits)
        if not top_gbps or (np.int64(bits) & 0xFFFFFFFF) * top_gbps >> 32 < paths.links.gbps[link]:
            return link
        bits = mix(bits, 0)


@inner_kernel
def move_on(paths: Paths, wave: Wave, count: int) -> int:
    """Take the links that were drawn, and keep and count the flows that have yet to arrive."""
    nodes, leaves, names, cargo, _, links = wave
    going = kept = 0
    for flow in range(count):
        nodes[flow] = paths.links.head[links[flow]]
        going += nodes[flow] != leaves[flow]
    for flow in range(count if 0 < going < count else 0):
        place, node, leaf = np.uint64(kept), nodes[flow], leaves[flow]
        nodes[place], leaves[place] = node, leaf
        names[place], cargo[place] = names[flow], cargo[flow]
        kept += node != leaf
    return going
