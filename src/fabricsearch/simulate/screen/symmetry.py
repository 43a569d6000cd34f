"""Leaves whose failures must slow a phase equally, shown by verified automorphisms.

The candidates are rotations of servers within blocks, and of GPUs within servers. One counts if it
maps the phase's traffic onto itself and some renaming of the switches then restores the wiring.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import NONE, Indices, Network, group_by
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys
from fabricsearch.simulate.screen.merging import Merged, link_keys, refined
from fabricsearch.simulate.screen.pattern import Pattern

_MAX_GUESSES = 64
_MAX_FAILED_SWAPS = 2


class Rotation(NamedTuple):
    """Move each server `step` on within its block, and each GPU `turn` on within its server."""

    block: int
    step: int
    turn: int


_STILL = Rotation(1, 0, 0)


def rotations_of(pattern: Pattern, servers: int, gpus_per_server: int) -> list[Rotation]:
    """The rotations that leave a pattern as it is."""
    turns = [Rotation(1, 0, turn) for turn in _divisors(gpus_per_server)[:-1]]
    steps = [
        Rotation(block, step, 0) for block in _divisors(servers) for step in _divisors(block)[:-1]
    ]
    original = _pattern_key(pattern, gpus_per_server, _STILL)
    return [r for r in turns + steps if _pattern_key(pattern, gpus_per_server, r) == original]


def _divisors(number: int) -> list[int]:
    return [divisor for divisor in range(1, number + 1) if number % divisor == 0]


class Symmetries:
    """The automorphisms of one wiring, each looked for when it first promises to be of use."""

    def __init__(self, ports: Ports, merged: Merged) -> None:
        self._ports, self._network = ports, merged.network
        self._blank = merged.sizes.astype(np.int64)
        self._colours = _leaf_colours(ports, _STILL, self._blank)
        self._turned: dict[Rotation, tuple[Keys, Indices]] = {}
        self._verified: dict[Rotation, Indices] = {}
        self._swaps: list[Indices] = []
        self._failed_swaps = 0
        number, example = number_keys(self._colours[: merged.network.leaves])
        self._same_gpus = example[number]

    def leaf_orbits(self, rotations: list[Rotation]) -> Indices:
        """For each leaf, the lowest that these rotations and swaps of switches map it to."""
        orbit = np.arange(self._network.leaves, dtype=np.int32)
        for swap in self._swaps:
            _join(orbit, swap)
        for rotation in rotations:
            if rotation not in self._turned:
                colours = _leaf_colours(self._ports, rotation, self._blank)
                self._turned[rotation] = colours, _match_by_rank(colours, self._colours)
            colours, guess = self._turned[rotation]
            if rotation not in self._verified and _join(orbit.copy(), guess):
                self._verified[rotation] = _automorphism(self._network, colours, self._colours)
            if rotation in self._verified:
                _join(orbit, self._verified[rotation])
        self._swap_copies(orbit)
        return orbit

    def _swap_copies(self, orbit: Indices) -> None:
        """Join leaves that have the same GPUs, as in two planes."""
        while self._failed_swaps < _MAX_FAILED_SWAPS:
            apart = np.flatnonzero(orbit != orbit[self._same_gpus])
            if not len(apart):
                return
            leaf = apart[-self._failed_swaps]
            before, after = self._colours.copy(), self._colours.copy()
            before[leaf] = after[self._same_gpus[leaf]] = 0
            swap = _automorphism(self._network, before, after)
            if _join(orbit, swap):
                self._swaps.append(swap)
            else:
                self._failed_swaps += 1


@kernel
def _rotated(server: int, rotation: Rotation) -> int:
    place = server % rotation.block
    return server - place + (place + rotation.step) % rotation.block


@kernel
def _pattern_key(pattern: Pattern, gpus_per_server: int, rotation: Rotation) -> int:
    motif_key = np.zeros(len(pattern.first) - 1, np.int64)
    for motif in range(len(motif_key)):
        for message in range(pattern.first[motif], pattern.first[motif + 1]):
            sender = (pattern.sender[message] + rotation.turn) % gpus_per_server
            receiver = (pattern.receiver[message] + rotation.turn) % gpus_per_server
            size = int(np.float64(pattern.size[message]).view(np.int64))
            motif_key[motif] += mix(mix(sender, receiver), size)
    key = 0
    for exchange in range(len(pattern.source)):
        source, target = pattern.source[exchange], pattern.target[exchange]
        ends = mix(_rotated(source, rotation), _rotated(target, rotation))
        key += mix(ends, motif_key[pattern.motif[exchange]])
    return key


@kernel
def _leaf_colours(ports: Ports, rotation: Rotation, blank: Keys) -> Keys:
    """Add to each leaf's colour a key for its GPUs, after a rotation, and their links' speeds."""
    colours, gpus = blank.copy(), ports.gpus_per_server
    for server in range(len(ports.leaf) // gpus):
        moved = _rotated(server, rotation) * gpus
        for gpu in range(gpus):
            turned = moved + gpu + rotation.turn - gpus * (gpu + rotation.turn >= gpus)
            for port in range(ports.leaf.shape[1]):
                leaf = ports.leaf[server * gpus + gpu, port]
                if leaf != NONE:
                    colours[leaf] += mix(turned, ports.gbps[server * gpus + gpu, port])
    return colours


@kernel
def _match_by_rank(before: Keys, after: Keys) -> Indices:
    """Map the k-th node of each colour in `before` to the k-th in `after`. Empty if none does."""
    nodes = len(before)
    both = np.empty(2 * nodes, np.int64)
    for node in range(nodes):
        both[node], both[nodes + node] = before[node], after[node]
    number, example = number_keys(both)
    old, new = group_by(number[:nodes], len(example)), group_by(number[nodes:], len(example))
    image = np.empty(nodes, np.int32)
    for index in range(nodes):
        image[old.members[index]] = new.members[index]
        if before[old.members[index]] != after[new.members[index]]:
            return image[:0]
    return image


@kernel
def _automorphism(network: Network, before: Keys, after: Keys) -> Indices:
    """A renaming that keeps every link and takes colours `before` to `after`, or an empty array.

    Match nodes by rank within their colours and check the links. If they differ, commit to the
    match of one node that is in doubt, refine the colours, and try again.
    """
    names = np.empty_like(before)
    for node in range(len(names)):
        names[node] = node
    links = link_keys(network, names)
    for guess in range(_MAX_GUESSES):
        before, after = refined(network, before), refined(network, after)
        image = _match_by_rank(before, after)
        if len(image) == 0:
            break
        for node in range(len(names)):
            names[node] = image[node]
        renamed, (colour, example) = link_keys(network, names), number_keys(before)
        wrong, doubtful = False, NONE
        for node in range(len(names)):
            if renamed[node] != links[image[node]]:
                wrong = True
                doubtful = node if example[colour[node]] != node else doubtful
        if not wrong:
            return image
        if doubtful == NONE:
            break
        before[doubtful] = after[image[doubtful]] = mix(before[doubtful], guess)
    return np.empty(0, np.int32)


@kernel
def _join(orbit: Indices, image: Indices) -> bool:
    """Put each leaf in the orbit of its image, if there is a map. Says whether any were apart."""
    joined = False
    for leaf in range(min(len(orbit), len(image))):
        one, other = leaf, image[leaf]
        while orbit[one] != one or orbit[other] != other:
            one, other = orbit[one], orbit[other]
        if one != other:
            orbit[max(one, other)], joined = min(one, other), True
    for leaf in range(len(orbit)):
        orbit[leaf] = orbit[orbit[leaf]]
    return joined
