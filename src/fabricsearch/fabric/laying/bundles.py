"""Gather the links that share a shuffle or a straight fibre.

A connector holds one leg, so an assembly's links all run between a few connectors on each side.
The programme only counts those legs. Here links that really meet are found.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import repeat
from typing import Literal, NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.laying.columns import distinct, members_of
from fabricsearch.fabric.laying.draft import Draft, Runs
from fabricsearch.fabric.pricing.wanted import sums
from fabricsearch.fabric.pricing.ways import Way, is_symmetric
from fabricsearch.fabric.shape import ceil_div

Shape = tuple[tuple[int, int], tuple[int, int]]
"""A way's legs and its widths."""
Mixing = Literal["none", "fibres", "singles"]
"""What a bundle may mix: nothing, fibres of one shape, or also links that have a cable or a fibre
of their own. Those keep it unless the rest need another, so a few do not break the pattern."""


class Bundles(NamedTuple):
    """A bundle has the number of its first link, and a connector that of its first end.

    Ends count through all the links' low ends, and then their high ends.
    """

    bundle: Integers
    connector: Integers
    """Two rows: at each link's low end, and at its high end."""
    shape: Integers
    """Among the `shapes`, the one that its bundle fits, or -1 if it is alone."""
    shapes: list[Shape]
    is_turned: Integers
    """Whether its high end is on the near side of its shuffle, as a link within a tier may be."""


def is_bundled(way: Way) -> bool:
    return way.is_shuffle or way.is_straight


def bundled(draft: Draft, runs: Runs, tier: Integers, mixing: Mixing) -> Bundles:
    """All the links of a bundle are given the way of its longest."""
    alone, shapes = (
        np.arange(len(draft.way)),
        sorted({way[3:] for way in draft.ways if is_bundled(way)}),
    )
    shape = draft.column([shapes.index(way[3:]) if is_bundled(way) else -1 for way in draft.ways])
    found = Bundles(alone, np.arange(2 * len(alone)).reshape(2, -1), shape, shapes, 0 * alone)
    if not shapes:
        return found
    is_single = draft.column([way.widths == (1, 1) for way in draft.ways]).astype(bool)
    length = draft.column([way.steps for way in draft.ways]) * ~is_single
    level = np.append(tier, 0).take(runs.ends[0])
    in_cage = np.bincount(draft.cage).take(draft.cage)
    for links in members_of(distinct(level, runs.gbps)[0].of) if mixing == "singles" else ():
        if (own := shape[links]).max() >= 0:
            used = enumerate(np.bincount(own[own >= 0]).tolist())
            *_, usual = max((shapes[at][0] != (1, 1), n, at) for at, n in used if n)
            singles = links[is_single[links]]
            singles = singles[runs.steps[singles] <= length[links[own == usual]].min()]
            if not level[links[0]]:
                singles = singles[in_cage[singles] % (width := shapes[usual][1][0]) == 0]
                draft.width[singles] = width
            shape[singles] = usual
    sort = draft.way if mixing == "none" else runs.gbps
    kinds, table = distinct(shape, level, level == tier[runs.ends[1]], sort)
    for links, (at, is_between, is_level, _) in zip(members_of(kinds.of), table, strict=True):
        if at >= 0:
            may_turn = bool(is_level) and is_symmetric(*shapes[at])
            near = (
                _blocks(runs, links, shapes[at], may_turn)
                if is_between
                else _in_hosts(draft, links)
            )
            _pack(found, near, runs, length, shapes[at])
    in_turn = np.lexsort((length, found.bundle))
    longest = np.empty_like(in_turn)
    longest[found.bundle[in_turn]] = in_turn
    own = longest[found.bundle]
    draft.way = np.where(is_single[own], draft.way, draft.way[own])
    return found


def _in_hosts(draft: Draft, links: Integers) -> list[list[int]]:
    connectors = defaultdict(list)
    places = (draft.slot // draft.width)[links].tolist()
    for link, cage, place in zip(links.tolist(), draft.cage[links].tolist(), places, strict=True):
        connectors[cage, place].append(link)
    return [*connectors.values()]


def _blocks(runs: Runs, links: Integers, shape: Shape, may_turn: bool) -> list[list[int]]:
    """The ends in each connector on the near side, so that like connectors can fill an assembly.

    Each switch in turn takes the partners that have most peers in common with it, the nearest
    first, and they part those peers alike. The near end is the low one, unless links `may_turn`.
    """
    ends = links = links[np.argsort(-runs.steps[links], kind="stable")]
    own, others = runs.ends[:, links]
    if may_turn:
        ends = np.column_stack((links, links + len(runs.steps))).ravel()
        own, others = runs.ends[:, links].T.ravel(), runs.ends[::-1, links].T.ravel()
    near, far = (np.unique(each, return_inverse=True)[1] for each in (own, others))
    left = sums((far, near), (far.max() + 1, near.max() + 1)).astype(np.int16)
    stacks = defaultdict[tuple[int, int], list[int]](list)
    for end, switch, peer in zip(ends.tolist(), near.tolist(), far.tolist(), strict=True):
        stacks[switch, peer].append(end)
    steps, (legs, (width, far_width)), found = runs.steps.tolist() * 2, shape, list[list[int]]()

    def take(switch: int, peers: list[int]) -> None:
        np.subtract.at(left[:, switch], peers, 1)
        found.extend(_chunks([stacks[switch, peer].pop() for peer in peers], width))
        for peer in peers if may_turn else ():
            left[switch, peer] -= 1
            stacks[peer, switch].pop()

    def by_length(team: list[int], peers: Integers) -> list[int]:
        own = peers.tolist()
        lengths = ([steps[stacks[switch, peer][0]] for peer in own] for switch in team)
        return [peer for _, peer in sorted(zip(map(max, *lengths, repeat(0)), own, strict=True))]

    if legs == (1, 1):
        return [each for own in stacks.values() for each in _chunks(own, width)]
    for size in range(min(legs[0], far_width), 1, -1):
        for switch in range(left.shape[1]):
            while len(peers := _common(left, team := [switch], size, width)):
                whole = by_length(team, peers)[len(peers) % width :]
                for each in team:
                    take(each, whole)
    for switch in np.flatnonzero(left.any(axis=0)).tolist():
        take(switch, by_length([switch], np.arange(len(left)).repeat(left[:, switch])))
    return found


def _chunks(ends: list[int], size: int) -> list[list[int]]:
    return [ends[at : at + size] for at in range(0, len(ends), size)]


def _common(left: Integers, team: list[int], size: int, least: int) -> Integers:
    """Add partners up to this size. Returns the team's common peers, if at `least` so many."""
    peers = np.flatnonzero(left[:, team[0]])
    links = left[peers, team[0]]
    while len(team) < size and links.sum() >= least:
        shared = np.minimum(left[peers], links[:, None]).sum(axis=0)
        shared[team] = -1
        team.append(int((np.roll(shared, -team[0]).argmax() + team[0]) % len(shared)))
        links = np.minimum(links, left[peers, team[-1]]) * (shared[team[-1]] > 0)
    return peers.repeat(links) if links.sum() >= least else peers[:0]


def _pack(
    found: Bundles, connectors: list[list[int]], runs: Runs, length: Integers, shape: Shape
) -> None:
    """Connectors that go to the same switches fill assemblies, from the shortest up."""
    count, peer = len(length), runs.ends[::-1].ravel().tolist()
    steps, phase = length.tolist() * 2, runs.phase.tolist() * 2
    keyed = [
        (sorted([peer[end] for end in own]), max([steps[end] for end in own]), phase[own[0]], own)
        for own in connectors
    ]
    ends, bundle, near, far = [], [], [], []
    for assembly in _assemblies(sorted(keyed), shape):
        legs = defaultdict[int, list[int]](list)
        for own in assembly:
            for end in own:
                (held := legs[peer[end]]).append(end)
                far.append(held[(len(held) - 1) // shape[1][1] * shape[1][1]])
            ends += own
            near += own[:1] * len(own)
            bundle += assembly[0][:1] * len(own)
    side, links = np.divmod(ends, count)
    found.bundle[links], found.is_turned[links] = np.remainder(bundle, count), side
    found.connector[side, links] = near
    found.connector[1 - side, links] = np.add(far, count) % (2 * count)


def _assemblies(
    keyed: list[tuple[list[int], int, int, list[int]]], shape: Shape
) -> Iterator[list[list[int]]]:
    """Like connectors fill whole assemblies. What they leave over shares the legs that are free."""
    (legs, (_, width)), alike = shape, defaultdict[tuple[int, ...], list[list[int]]](list)

    def fits(peers: Counter[int], connectors: int) -> bool:
        return connectors <= legs[0] and sum(ceil_div(n, width) for n in peers.values()) <= legs[1]

    for peers, _, _, own in keyed:
        alike[tuple(peers)].append(own)
    assembly, load = list[list[int]](), Counter[int]()
    for key, every in alike.items():
        most = next(n for n in range(legs[0], 0, -1) if n == 1 or fits(Counter(key * n), n))
        rest = len(every) % most
        yield from (every[at : at + most] for at in range(rest, len(every), most))
        if rest and not fits(load + Counter(key * rest), len(assembly) + rest):
            yield assembly
            assembly, load = [], Counter()
        assembly += every[:rest]
        load.update(key * rest)
    yield assembly
