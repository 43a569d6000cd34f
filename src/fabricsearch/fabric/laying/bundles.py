"""Gather the links that share a shuffle or a straight fibre.

A connector holds one leg, so an assembly's links all run between a few connectors on each side.
The programme only counts those legs. Here links that really meet are found.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Set
from dataclasses import replace
from itertools import islice, repeat
from operator import le
from typing import Literal, NamedTuple

import numpy as np

from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.laying.columns import distinct, members_of
from fabricsearch.fabric.laying.draft import Draft, Runs
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.wanted import sums
from fabricsearch.fabric.pricing.ways import Line, Way
from fabricsearch.fabric.shape import ceil_div

Shape = tuple[tuple[int, int], tuple[int, int]]
"""A way's legs and its widths."""
Mixing = Literal["none", "fibres", "singles"]
"""What a bundle may mix: nothing, fibres of one shape, or also links that have a cable or a fibre
of their own. Those keep it unless the rest need another, so a few do not break the pattern."""
_LOOKS = 50_000
"""About how many connectors are looked at, to gather all those that have no like ones."""


class _Connector(NamedTuple):
    peers: list[int]
    steps: int
    ends: list[int]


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


def bundled(
    draft: Draft, runs: Runs, tier: Integers, mixing: Mixing, full: Set[int] = frozenset()
) -> Bundles:
    """All the links of a bundle are given the way of its longest.

    Where legs can be shared at either of two switches, those that are `full` come first.
    """
    alone, shapes = (
        np.arange(len(draft.way)),
        sorted({way[3:] for way in draft.ways if is_bundled(way)}),
    )
    shape = draft.column([shapes.index(way[3:]) if is_bundled(way) else -1 for way in draft.ways])
    found = Bundles(alone, np.arange(2 * len(alone)).reshape(2, -1), shape, shapes, 0 * alone)
    if not shapes:
        return found
    is_single = draft.column([way[3:] == ((1, 1), (1, 1)) for way in draft.ways]).astype(bool)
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
                if (width := shapes[usual][1][0]) > 1:  # A cage's links widen all together.
                    cages = draft.cage[singles]
                    is_whole = np.bincount(cages).take(cages) == in_cage[singles]
                    singles = singles[is_whole & (in_cage[singles] % width == 0)]
                draft.width[singles] = width
            shape[singles] = usual
    sort = draft.way if mixing == "none" else runs.gbps
    kinds, table = distinct(shape, level, level == tier[runs.ends[1]], sort)
    for links, (at, is_between, is_level, _) in zip(members_of(kinds.of), table, strict=True):
        if at >= 0:
            may_turn = (
                bool(is_level)
                and all(low == high for low, high in shapes[at])
                and shapes[at][0][0] > 1
            )
            near = (
                _blocks(runs, links, shapes[at], may_turn)
                if is_between
                else _in_hosts(draft, links)
            )
            _pack(found, near, runs, length, shapes[at], full)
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
    found: Bundles,
    connectors: list[list[int]],
    runs: Runs,
    length: Integers,
    shape: Shape,
    full: Set[int],
) -> None:
    """Connectors that go to the same switches fill assemblies, from the shortest up."""
    count, peer = len(length), runs.ends[::-1].ravel().tolist()
    steps, phase = length.tolist() * 2, runs.phase.tolist() * 2
    keyed = [
        (sorted([peer[end] for end in own]), max([steps[end] for end in own]), phase[own[0]], own)
        for own in connectors
    ]
    ends, bundle, near, far = [], [], [], []
    for assembly in _assemblies(sorted(keyed), shape, full):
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
    keyed: list[tuple[list[int], int, int, list[int]]], shape: Shape, full: Set[int]
) -> Iterator[list[list[int]]]:
    """Like connectors fill whole assemblies. What they leave over shares the legs that are free."""
    (legs, (_, width)), alike = shape, defaultdict[tuple[int, ...], list[_Connector]](list)
    for peers, steps, _, own in keyed:
        alike[tuple(peers)].append(_Connector(peers, steps, own))
    left = list[_Connector]()
    for key, every in alike.items():
        most = next(n for n in range(legs[0], 0, -1) if n == 1 or _legs(key * n, width) <= legs[1])
        rest = len(every) % most
        yield from (
            [each.ends for each in every[at : at + most]] for at in range(rest, len(every), most)
        )
        left += every[:rest]
    yield from _gathered(left, shape, full)


def _legs(peers: Iterable[int], width: int) -> int:
    """Those that links to these switches take."""
    return sum(ceil_div(links, width) for links in Counter(peers).values())


def _gathered(
    connectors: list[_Connector], shape: Shape, full: Set[int]
) -> Iterator[list[list[int]]]:
    """Each assembly grows by the connector that takes fewest new legs, and is most alike in length.

    It looks at those that go where it has a leg with lanes to spare, and at the next in turn.
    """
    (legs, (_, width)), left = shape, dict(enumerate(connectors))
    going_to, most = defaultdict[int, dict[int, None]](dict), _LOOKS // (len(left) + 1) + 1
    for number, connector in left.items():
        for peer in connector.peers:
            going_to[peer][number] = None

    def at_full(peers: list[int]) -> int:
        return _legs((peer for peer in peers if peer in full), width) if full else 0

    for first in range(len(connectors)):
        assembly, peers, at = [], list[int](), first if first in left else None
        while at is not None:
            assembly.append((own := left.pop(at)).ends)
            for peer in own.peers:
                going_to[peer].pop(at, None)
            if len(assembly) == legs[0]:
                break
            peers += own.peers
            spare = [going_to[peer] for peer, links in Counter(peers).items() if links % width]
            later = (each for each in range(first, len(connectors)) if each in left)
            ranked = (
                (taken, at_full(peers + left[each].peers), abs(left[each].steps - own.steps), each)
                for each in {each for some in (*spare, later) for each in islice(some, most)}
                if (taken := _legs(peers + left[each].peers, width)) <= legs[1]
            )
            at = min(ranked, default=[None])[-1]
        if assembly:
            yield assembly


def slimmed(draft: Draft, runs: Runs, bundles: Bundles, catalogue: Catalogue) -> Draft:
    """Each shuffle gives way to the cheapest fibre of its medium that holds its links as they are.

    It is never a longer one, so the same modules reach.
    """
    links = np.flatnonzero(draft.column([way.is_shuffle for way in draft.ways]))
    if not len(links):
        return draft
    each, turned = distinct(bundles.bundle[links])[0], bundles.is_turned[links]
    most = np.zeros((5, len(each.size)), np.int64)
    np.maximum.at(most[4], each.of, runs.steps[links])
    for side in 0, 1:
        connectors = distinct(bundles.connector[side ^ turned, links])[0]
        np.add.at(most[side], each.of[connectors.example], 1)
        np.maximum.at(most[2 + side], each.of[connectors.example], connectors.size)
    kinds, table = distinct(draft.way[links[each.example]], *most)
    found, numbers = replace(draft, ways=[*draft.ways], way=draft.way.copy()), []
    for at, near, far, near_links, far_links, steps in table:
        best = way = draft.ways[at]
        for part, fibre in catalogue.fibres:
            reach = int(fibre.metres * STEPS_PER_M)
            if fibre.medium == way.medium.name and steps <= reach <= way.steps:
                for low, high in fibre.ends, fibre.ends[::-1]:
                    widths = (near_links,) * 2 if low == high == 1 else (high, low)
                    fits = all(map(le, (near, far, near_links, far_links), (low, high, *widths)))
                    if fits and part < best.line.part:
                        widths = min(widths[0], way.widths[0]), min(widths[1], way.widths[1])
                        line = Line("fibre", part, reach)
                        best = Way(way.medium, reach, line, (low, high), widths)
        flipped = best._replace(legs=best.legs[::-1], widths=best.widths[::-1])
        turns = turned.any() and not is_bundled(best)
        numbers.append([found.number(best), found.number(flipped if turns else best)])
    found.way[links] = np.array(numbers)[kinds.of[each.of], turned]
    return found
