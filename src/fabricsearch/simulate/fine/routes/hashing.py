"""Carry flows from leaf to leaf, each down one hashed path.

Each switch hashes on its own, so a failure moves only the flows whose choices it changes.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel
from fabricsearch.simulate.fine.routes.bundles import Bundles
from fabricsearch.simulate.fine.routes.paths import HEADER, SIZE, TOP_GBPS, Paths, onward
from fabricsearch.simulate.routing.keys import Keys, mix, whole
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.costs import Floats

NEXT_FLOW = 1 << 32
"""What each flow of a bundle adds to the name of the one before."""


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
    paths: Paths,
    bundles: Bundles,
    group: int,
    salt: np.uint64,
    wave: Wave,
    at: Indices,
    out: Floats,
) -> None:
    """Add the share of each flow of a group to out[at[:, link]], for each link of its path."""
    bundle, end, sent = bundles.first[group] + 0, bundles.first[group + 1], 0
    while bundle < end:
        count = whole(0)
        while count < len(wave.node) and bundle < end:
            own = np.uint64(bundle)
            source, target, share = bundles.source[own], bundles.target[own], bundles.share[own]
            name = flow_name(salt, source, target, share) + np.uint64(sent * NEXT_FLOW)
            joining = min(bundles.flows[own] - sent, len(wave.node) - count)
            for flow in range(joining):
                place = np.uint64(count + flow)
                wave.node[place], wave.leaf[place], wave.cargo[place] = source, target, share
                wave.name[place] = name + np.uint64(flow * NEXT_FLOW)
            count, sent = count + joining, sent + joining
            if sent == bundles.flows[own]:
                bundle, sent = bundle + 1, 0
        while count:
            draw_links(paths, wave, count)
            _load_links(wave, count, at, out)
            count = move_on(paths, wave, count)


@inner_kernel
def _load_links(wave: Wave, count: int, at: Indices, out: Floats) -> None:
    """The idle resource is left out, as each addition to it would wait for the last."""
    for flow in range(count):
        out[np.uint32(at[0, wave.link[flow]])] += wave.cargo[flow]
    for flow in range(count * (len(at) - 1)):
        host = at[1, wave.link[flow]]
        if host != at.shape[1]:
            out[np.uint32(host)] += wave.cargo[flow]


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
            links[flow] = _drawn_link(paths.sets, links[flow], bits[flow])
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
    top_gbps = paths.sets[np.uint64(start + TOP_GBPS)]
    while True:
        link = _drawn_link(paths.sets, start, bits)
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
