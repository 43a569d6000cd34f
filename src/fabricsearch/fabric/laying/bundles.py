"""Gather the links that share a shuffle or a straight fibre.

A connector holds one leg, so an assembly's links all run between a few connectors on each side.
The programme only counts those legs. Here links that really meet are found.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Set
from dataclasses import replace
from itertools import islice
from operator import le
from typing import Literal, NamedTuple

import numpy as np

from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.laying.columns import distinct, kinds_in, members_of, places
from fabricsearch.fabric.laying.draft import Draft, Runs
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.wanted import sums
from fabricsearch.fabric.pricing.ways import Line, Way
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.sorting import numbered_rows, sorted_rows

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
    draft: Draft,
    runs: Runs,
    tier: Integers,
    mixing: Mixing,
    full: Set[int] = frozenset(),
    spreads: bool = False,
) -> Bundles:
    """All the links of a bundle are given the way of its longest.

    Where legs can be shared at either of two switches, those that are `full` come first. The links
    that fill no connector are the shortest, or if it `spreads` them, go to each switch in turn.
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
    for links in members_of(kinds_in(level, runs.gbps).of) if mixing == "singles" else ():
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
                _blocks(runs, links, shapes[at], may_turn, spreads)
                if is_between
                else _in_hosts(draft, links)
            )
            _pack(found, near, runs, length, shapes[at], full)
    in_turn = sorted_rows(found.bundle, length)
    longest = np.empty_like(in_turn)
    longest[found.bundle[in_turn]] = in_turn
    own = longest[found.bundle]
    draft.way = np.where(is_single[own], draft.way, draft.way[own])
    return found


def _in_hosts(draft: Draft, links: Integers) -> Integers:
    """Return a row of ends for each of the hosts' connectors."""
    connector = numbered_rows(draft.cage[links], draft.slot[links] // draft.width[links])[0]
    return _table(links, connector, len(links))


def _table(ends: Integers, group: Integers, width: int) -> Integers:
    """Put each group's ends in rows of up to this width, in turn. Short rows are filled with -1."""
    in_turn = sorted_rows(group)
    place = places(group[in_turn]) % width
    row = np.cumsum(place == 0) - 1
    table = np.full((row[-1] + 1, place.max() + 1), -1)
    table[row, place] = ends[in_turn]
    return table


def _blocks(runs: Runs, links: Integers, shape: Shape, may_turn: bool, spreads: bool) -> Integers:
    """Return a row of ends for each connector on the near side, so that like ones fill an assembly.

    Each switch in turn takes the partners that have most peers in common with it, the nearest
    first, and they part those peers alike. The near end is the low one, unless links `may_turn`.
    """
    links, (legs, (width, far_width)) = links[sorted_rows(-runs.steps[links])], shape
    low, high = runs.ends[:, links]
    if legs == (1, 1):
        return _table(links, numbered_rows(low, high)[0], width)
    own, others = (np.append(low, high), np.append(high, low)) if may_turn else (low, high)
    near, far = (numbered_rows(each)[0] for each in (own, others))
    left = sums((far, near), (far.max() + 1, near.max() + 1)).astype(np.int16)
    longest, taken = np.zeros(left.shape, np.int32), list[tuple[int, Integers]]()
    np.maximum.at(longest, (far, near), np.resize(runs.steps[links].astype(np.int32), len(far)))

    def take(switch: int, peers: Integers) -> None:
        laid = np.bincount(peers, minlength=len(left))
        left[:, switch] -= laid
        if may_turn:
            left[switch] -= laid
        taken.append((switch, peers))

    def by_length(team: list[int], peers: Integers) -> Integers:
        in_turn: Integers = longest[peers[:, None], team].max(axis=1).argsort(kind="stable")
        return peers[in_turn]

    dropped = np.zeros(len(left), np.int64)
    for size in range(min(legs[0], far_width), 1, -1):
        for switch in range(left.shape[1]):
            while len(peers := _common(left, team := [switch], size, width)):
                peers = by_length(team, peers)
                odd = dropped[peers].argsort(kind="stable")[: len(peers) % width]
                dropped[peers[odd]] += spreads
                for each in team:
                    take(each, np.delete(peers, odd))
    for switch in np.flatnonzero(left.any(axis=0)).tolist():
        take(switch, by_length([switch], np.arange(len(left)).repeat(left[:, switch])))
    turn = np.arange(len(taken)).repeat([len(peers) for _, peers in taken])
    taker, peer = np.take([at for at, _ in taken], turn), np.concatenate([p for _, p in taken])
    pairs = (np.minimum(taker, peer), np.maximum(taker, peer)) if may_turn else (taker, peer)
    have = np.sort([low, high], axis=0) if may_turn else (low, high)
    link = np.empty_like(links)  # Each pair of switches gives up its shortest link first.
    link[sorted_rows(*pairs)] = links[sorted_rows(*have, -np.arange(len(links)))]
    at_high = own[numbered_rows(own)[1]][taker] != runs.ends[0, link]
    return _table(link + len(runs.steps) * at_high, turn, width)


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
    connectors: Integers,
    runs: Runs,
    length: Integers,
    shape: Shape,
    full: Set[int],
) -> None:
    """Connectors that go to the same switches fill assemblies, from the shortest up."""
    count, peer, is_used = len(length), runs.ends[::-1].ravel(), connectors >= 0
    last = np.iinfo(peer.dtype).max
    peers = np.sort(np.where(is_used, peer[connectors], last), axis=1)
    peers[peers == last] = -1
    steps, first = (length[connectors % count] * is_used).max(axis=1), connectors[:, 0]
    in_turn = sorted_rows(*peers.T, steps, runs.phase[first % count], first)
    members, assembly = _assemblies(peers[in_turn], steps[in_turn], shape, full)
    table = connectors[in_turn[members]]
    row, column = np.nonzero(table >= 0)
    ends, at = table[row, column], np.arange(len(row))
    leg = numbered_rows(assembly[row], peer[ends])[0]
    by_leg, far = sorted_rows(leg), np.empty_like(ends)
    far[by_leg] = ends[by_leg[at - places(leg[by_leg]) % shape[1][1]]]
    side, links = np.divmod(ends, count)
    found.bundle[links] = ends[at - places(assembly[row])] % count
    found.is_turned[links] = side
    found.connector[side, links] = table[row, 0]
    found.connector[1 - side, links] = (far + count) % (2 * count)


def _assemblies(
    peers: Integers, steps: Integers, shape: Shape, full: Set[int]
) -> tuple[Integers, Integers]:
    """Like connectors fill whole assemblies. What they leave over shares the legs that are free.

    Each connector has a row of `peers`, and those ascend. Returns the connectors, assembly by
    assembly, and the number of each one's assembly.
    """
    (legs, (_, width)), (kind, example) = shape, numbered_rows(*peers.T)
    own = peers[example]
    links = (own[:, :, None] == own[:, None]).sum(axis=2) * (own >= 0)
    links[:, 1:] *= own[:, 1:] != own[:, :-1]
    most = np.ones(len(own), np.int64)
    for number in range(2, legs[0] + 1):
        most += (-(-links * number // width)).sum(axis=1) <= legs[1]
    place = places(kind) - (np.bincount(kind) % most)[kind]
    alike, left = np.flatnonzero(place >= 0), np.flatnonzero(place < 0)
    rows = zip(peers[left].tolist(), steps[left].tolist(), strict=True)
    rest = [_Connector([peer for peer in row if peer >= 0], length) for row, length in rows]
    gathered = [
        (each, not at) for some in _gathered(rest, shape, full) for at, each in enumerate(some)
    ]
    members, opens = np.array(gathered, np.int64).reshape(-1, 2).T
    is_first = np.append(place[alike] % most[kind[alike]] == 0, opens)
    return np.append(alike, left[members]), is_first.cumsum()


def _legs(peers: Iterable[int], width: int) -> int:
    """Those that links to these switches take."""
    return sum(ceil_div(links, width) for links in Counter(peers).values())


def _gathered(connectors: list[_Connector], shape: Shape, full: Set[int]) -> Iterator[list[int]]:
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
            assembly.append(at)
            own = left.pop(at)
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
    each, turned = kinds_in(bundles.bundle[links]), bundles.is_turned[links]
    most = np.zeros((5, len(each.size)), np.int64)
    np.maximum.at(most[4], each.of, runs.steps[links].astype(np.int64))
    for side in 0, 1:
        connectors = kinds_in(bundles.connector[side ^ turned, links])
        np.add.at(most[side], each.of[connectors.example], 1)
        np.maximum.at(most[2 + side], each.of[connectors.example], connectors.size.astype(np.int64))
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
