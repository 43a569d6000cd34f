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
from fabricsearch.simulate.fine.routes.paths import Paths, onward, toward
from fabricsearch.simulate.fine.routes.ways import HEADER, SIZE, TOP_GBPS
from fabricsearch.simulate.routing.keys import ODD, Keys, mix, whole
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.workload.costs import Floats

NEXT_FLOW = np.uint64(1 << 32)
"""What each flow of a bundle adds to the name of the one before."""
_FEWEST_DEALT, _DEALT_A_LINK, _PARCELS = 8, 2, 1024
_HALF, _LOWER = np.uint64(32), np.uint64(0xFFFFFFFF)
_PARCEL = np.dtype([("name", np.uint64), ("node", np.int32), ("flows", np.int32)], align=True)
"""Some flows of one bundle that have come the same way."""


class Wave(NamedTuple):
    """Flows that move together, a hop at a time, so that their look-ups overlap."""

    node: NDArray[np.uint32]
    leaf: NDArray[np.uint32]
    link: NDArray[np.uint32]
    """The one that it takes next."""
    cargo: Floats
    """What its sender needs to know of it."""
    name: Keys
    bits: Keys


class Counter(NamedTuple):
    """Room to count messages on resources."""

    paths: Paths
    resource_of_link: Indices
    idle: int
    """The resource that stands for none."""
    is_plain: bool
    """Whether each link is the resource of its own number, and each set is of one speed."""
    messages: Floats
    touched: NDArray[np.uint8]
    """1 for each resource that may have any."""
    wave: Wave
    parcels: np.ndarray
    drawn: NDArray[np.uint32]
    """For each link of a set. All are 0 between parcels."""


class _Goal(NamedTuple):
    """What a bundle's flows have in common."""

    leaf: np.uint32
    row: np.uint32
    rank: np.uint32
    share: float


class _Sent(NamedTuple):
    """So many flows leave a node by the set of links at `start`."""

    node: int
    start: np.uint32
    flows: int


def empty_counter(paths: Paths, resource_of_link: Indices, idle: int, resources: int) -> Counter:
    """With no messages, for at least so many resources: whole runs of 64."""
    room, choices = -(-resources // 64) * 64, int(np.diff(paths.links.first).max())
    is_plain = paths.even and np.array_equal(resource_of_link, [np.arange(len(paths.links.head))])
    counts = np.zeros(room), np.zeros(room, np.uint8)
    dealing = np.empty(_PARCELS + choices + 1, _PARCEL), np.zeros(choices, np.uint32)
    return Counter(paths, resource_of_link, idle, is_plain, *counts, empty_wave(), *dealing)


def empty_wave(room: int = 528) -> Wave:
    """The default is no power of two, or the columns would compete for places in the cache."""
    node, leaf, link = np.empty((3, room), np.uint32)
    return Wave(node, leaf, link, np.empty(room), *np.empty((2, room), np.uint64))


@inner_kernel
def salt_of(seed: int, transfer: int) -> np.uint64:
    """What the names of a transfer's flows have in common."""
    return mix(mix(np.uint64(0), seed), transfer)


@inner_kernel
def flow_name(salt: np.uint64, source: int, target: int, share: float) -> np.uint64:
    """What switches hash, for the first flow of a bundle."""
    return mix(mix(salt, target << 32 | source), int(share * 2**40))


@inner_kernel
def drawn_link(paths: Paths, start: np.uint32, bits: np.uint64, is_even: bool) -> np.uint32:
    """One of the set at `start`. A slower link turns some flows down, and they draw again."""
    while True:
        choice, is_taken = _draw(paths, start, bits, is_even)
        if is_taken:
            return np.uint32(paths.ways.sets[start + np.uint64(HEADER) + choice])
        bits = mix(bits, 0)


@inner_kernel
def _draw(paths: Paths, start: np.uint32, bits: np.uint64, is_even: bool) -> tuple[np.uint64, bool]:
    """A place in a set, and whether its link takes the flow."""
    sets = paths.ways.sets
    choice = (bits >> _HALF) * np.uint32(sets[start + np.uint64(SIZE)]) >> _HALF
    if is_even:
        return choice, True
    link = np.uint32(sets[start + np.uint64(HEADER) + choice])
    least_gbps = np.int64(bits & _LOWER) * sets[start + np.uint64(TOP_GBPS)] >> 32
    return choice, least_gbps < paths.links.gbps[link]


@inner_kernel
def hash_flows(
    counter: Counter, bundles: Bundles, group: int, salt: np.uint64, deals: bool
) -> None:
    """Add the share of each flow of a group to the resources of each link of its path."""
    if counter.is_plain:  # This compiles a loop of its own, with fewer look-ups.
        _hash_flows(counter, bundles, group, salt, deals, counter.is_plain)
    else:
        _hash_flows(counter, bundles, group, salt, deals, counter.is_plain)


@inner_kernel
def _hash_flows(
    counter: Counter, bundles: Bundles, group: int, salt: np.uint64, deals: bool, is_plain: bool
) -> None:
    twins, ways, count = counter.paths.twins, counter.paths.ways, whole(0)
    for bundle in range(np.uint32(bundles.first[group]), np.uint32(bundles.first[group + 1])):
        node, target, share = bundles.source[bundle], bundles.target[bundle], bundles.share[bundle]
        name, flows, waiting = flow_name(salt, node, target, share), bundles.flows[bundle], whole(0)
        leaf = np.uint32(target)
        goal = _Goal(leaf, np.uint32(twins.row[leaf]), np.uint32(twins.rank[leaf]), share)
        while True:
            start = toward(ways, goal.row, goal.rank, np.uint32(node))
            size = np.uint32(ways.sets[start + np.uint64(SIZE)])
            if deals and flows >= max(_FEWEST_DEALT, _DEALT_A_LINK * size) and waiting < _PARCELS:
                if is_plain or not ways.sets[start + np.uint64(TOP_GBPS)]:
                    _draw_counts(counter.drawn, size, flows, name)
                else:
                    _draw_uneven_counts(counter, start, flows, name)
                waiting = _deal(counter, start, goal, name, waiting, is_plain)
            else:
                sent = _Sent(node + 0, start, flows + 0)
                count = _send(counter, sent, goal, name, count, is_plain)
            if not waiting:
                break
            waiting -= 1
            parcel = counter.parcels[np.uint32(waiting)]
            name, node, flows = parcel.name, parcel.node, parcel.flows
    _carry(counter, count, is_plain)


@inner_kernel
def _send(
    counter: Counter, sent: _Sent, goal: _Goal, name: np.uint64, count: int, is_plain: bool
) -> int:
    """Draw the first links of some flows, and add them to the `count` that are under way."""
    wave, is_even, (node, start, flows) = counter.wave, is_plain or counter.paths.even, sent
    while flows:
        joining = min(flows, len(wave.node) - count)
        for flow in range(np.uint64(count), np.uint64(count + joining)):
            wave.link[flow] = drawn_link(counter.paths, start, mix(name, node), is_even)
            wave.leaf[flow], wave.cargo[flow], wave.name[flow] = goal.leaf, goal.share, name
            name += NEXT_FLOW
        flows, count = flows - joining, count + joining
        if count == len(wave.node):
            count = _carry(counter, count, is_plain)
    return count


@inner_kernel
def _carry(counter: Counter, count: int, is_plain: bool) -> int:
    """Take the flows that are under way to their leaves. Returns how many are left, which is 0."""
    paths, wave = counter.paths, counter.wave
    while count:
        for flow in range(np.uint64(count)):
            _add(counter, wave.link[flow], wave.cargo[flow], is_plain)
        count = move_on(paths, wave, count, is_plain or paths.even)
    return count


@inner_kernel
def move_on(paths: Paths, wave: Wave, count: int, is_even: bool) -> int:
    """Take the first `count` flows over their links, and draw the next of those that go on.

    Returns how many do, and they now come first. With a loop for each step, the hashing compiles
    to vector code.
    """
    nodes, leaves, links, cargo, names, bits = wave
    going = kept = 0
    for flow in range(np.uint64(count)):
        nodes[flow] = paths.links.head[links[flow]]
        going += nodes[flow] != leaves[flow]
    for flow in range(np.uint64(count if 0 < going < count else 0)):
        place, node, leaf = np.uint64(kept), nodes[flow], leaves[flow]
        nodes[place], leaves[place] = node, leaf
        names[place], cargo[place] = names[flow], cargo[flow]
        kept += node != leaf
    for flow in range(np.uint64(going)):
        bits[flow] = mix(names[flow], nodes[flow])
    for flow in range(np.uint64(going)):
        links[flow] = onward(paths, leaves[flow], nodes[flow])
    for flow in range(np.uint64(going)):
        links[flow] = drawn_link(paths, links[flow], bits[flow], is_even)
    return going


@inner_kernel
def _add(counter: Counter, link: np.uint32, amount: float, is_plain: bool) -> None:
    if is_plain:
        add_to(counter, link, amount)
    else:
        add_to_link(counter, link, amount)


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
    """Count the flows that draw each link of a set. Each state of a generator serves two."""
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
def _draw_uneven_counts(counter: Counter, start: np.uint32, flows: int, name: np.uint64) -> None:
    """Do the same for a set whose links differ in speed."""
    taken = 0
    while taken < flows:
        name += NEXT_FLOW
        choice, is_taken = _draw(counter.paths, start, mix(name, 0), counter.paths.even)
        counter.drawn[choice] += np.uint32(is_taken)
        taken += is_taken


@inner_kernel
def _deal(
    counter: Counter, start: np.uint32, goal: _Goal, name: np.uint64, waiting: int, is_plain: bool
) -> int:
    """Load a set's links with the flows that drew them. Returns how many parcels now wait."""
    sets, head = counter.paths.ways.sets, counter.paths.links.head
    target = last = np.int32(goal.leaf)
    flows = np.int32(0)
    for choice in range(np.uint32(sets[start + np.uint64(SIZE)])):
        link, drawn = np.uint32(sets[start + np.uint64(HEADER) + choice]), counter.drawn[choice]
        _add(counter, link, goal.share * drawn, is_plain)
        counter.drawn[choice] = 0
        if head[link] != target:
            is_new = head[link] != last
            waiting += is_new & (flows > 0)
            last, flows = head[link], np.int32(drawn + (0 if is_new else flows))
            parcel = counter.parcels[np.uint32(waiting)]
            parcel.name, parcel.node, parcel.flows = mix(name, last), last, flows
    return int(waiting + (flows > 0))
