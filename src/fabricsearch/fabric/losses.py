"""The fewest servers that a job must do without, once a switch has failed.

Two members are *parted* if they shared an island and share none without the switch, and a member
with no link left is parted from itself. A server of each parted pair must go. Every such pair has
a *stray*, which has lost its way into the bulk of the switch's island, so it is enough to lose the
strays' servers. Nearly always that is plainly the least. Otherwise the least is searched for.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cache, cached_property, reduce
from itertools import pairwise
from operator import or_
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.islands import Contacts, Islands, Members, sole_members
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros

_LEAST_LOOKS, _LOOKS_A_RIFT = 20_000, 8
"""The problem is NP-hard, so a search looks at only so many rifts, and gives the least it found."""


@inner
def _share(members: Members, island: Int32s, down: int, one: int, other: int) -> bool:
    """Whether two members touch one island by switches other than `down`."""
    first, leaf = members.first, members.leaf
    for row in range(first[one], first[one + 1]):
        for far in range(first[other], first[other + 1]):
            if leaf[row] != down and leaf[far] != down and island[leaf[row]] == island[leaf[far]]:
                return True
    return False


@inner
def _is_past_saving(
    members: Members, before: Int32s, after: Int32s, size: Int32s, down: int, stray: int, lost: int
) -> bool:
    """Whether a stray is parted within its own server, or from `lost` servers or more."""
    foes, mates = size[before[down]], stray - stray % members.a_class
    if not _share(members, after, down, stray, stray):
        return True
    for row in range(members.first[stray], members.first[stray + 1]):
        if members.leaf[row] != down:
            foes -= size[after[members.leaf[row]]]
    if foes >= lost * members.a_class:
        return True
    for mate in range(mates, mates + members.a_class):
        if _share(members, before, -1, stray, mate) and not _share(
            members, after, down, stray, mate
        ):
            return True
    return False


class FirstLosses(NamedTuple):
    """The servers `lost` to each switch, and the switches for which that is not yet sure."""

    lost: Int32s
    splitting: Int32s
    """They split an island that is needed."""
    doubtful: Int32s
    """They split none, but fewer servers might do."""


@loop
def first_losses(
    members: Members, islands: Islands, contacts: Contacts, needed: Int32s
) -> FirstLosses:
    """If each switch took only the servers of the members that have no other way in."""
    lost, switches = sole_members(members, islands.of, contacts, needed), len(islands.of)
    is_doubtful = _doubtful_leaves(members, islands.of, contacts, needed, lost)
    is_needed, splitting, doubtful = zeros(switches), zeros(switches), zeros(switches)
    for at in range(len(needed)):
        if needed[at]:
            is_needed[contacts.islands[at]] = 1
    splits = doubts = 0
    for switch in range(switches):
        if islands.splits[switch] > 0 and is_needed[islands.of[switch]]:
            splitting[splits], splits = switch, splits + 1
        elif is_doubtful[switch]:
            doubtful[doubts], doubts = switch, doubts + 1
    return FirstLosses(lost, splitting[:splits], doubtful[:doubts])


@inner
def _doubtful_leaves(
    members: Members, island: Int32s, contacts: Contacts, needed: Int32s, lost: Int32s
) -> Int32s:
    """For each switch, if it splits nothing: whether fewer than its `lost` servers might do."""
    first, leaf = members.first, members.leaf
    doubtful: Int32s = zeros(len(island))
    for member in range(len(members.size)):
        start = contacts.kind[member] * contacts.width
        for row in range(first[member], first[member + 1]):
            down, is_stray = leaf[row], False
            if doubtful[down] or not lost[down]:
                continue
            for at in range(start, start + contacts.width):
                is_stray |= contacts.islands[at] == island[down] and needed[at] > 0
            for other in range(first[member], first[member + 1]):
                is_stray &= leaf[other] == down or island[leaf[other]] != island[down]
            if is_stray and not _is_past_saving(
                members, island, island, contacts.size, down, member, lost[down]
            ):
                doubtful[down] = 1
    return doubtful


@loop
def is_doubtful_split(
    members: Members,
    before: Int32s,
    after: Int32s,
    size: Int32s,
    down: int,
    strays: Int32s,
    lost: int,
) -> bool:
    """Whether fewer might do than the `lost` servers of a `Split`'s strays."""
    sure = 0
    while sure < len(strays) and _is_past_saving(
        members, before, after, size, down, strays[sure], lost
    ):
        sure += 1
    return sure < len(strays)


class Losses:
    """One wiring's members as sets of bits. Bit `j * servers + s` is member j of a server s.

    Servers are numbered class by class.
    """

    def __init__(self, members: Members, island: Int32s) -> None:
        self._a_class, self._island = members.a_class, island
        sizes = members.size[:: members.a_class]
        self._servers, self._sizes = int(sizes.sum()), sizes.tolist()
        self._starts = (sizes.cumsum() - sizes).tolist()
        self._members = members
        self._on_switch = cache(self._gather_switch)
        self._on_island = cache(lambda home: self._gather(island, home))

    def least(self, down: int, lost: int, after: Int32s, strays: Iterable[int] = ()) -> int:
        """The servers that `down` costs, where `lost` would do. `after` is each switch's island.

        The strays on the switch itself need not be given.
        """
        rifts = defaultdict[int, int](int)
        for member, parted in self._parted(down, after, strays):
            rifts[parted] |= self._servers_of(member)
        sides = [(own, self._folded(parted)) for parted, own in rifts.items()]
        return min(
            lost, self._servers - most_kept(sides, self._servers, self._servers - lost).bit_count()
        )

    def parts_any(self, down: int, after: Int32s, strays: Iterable[int] = ()) -> bool:
        """Whether `least` is above 0, which is much quicker to tell."""
        return any(self._parted(down, after, strays))

    def _parted(self, down: int, after: Int32s, strays: Iterable[int]) -> Iterator[tuple[int, int]]:
        """Each stray that is parted from some members, and those."""
        home, on_piece = self._island[down], cache(lambda piece: self._gather(after, piece))
        for member in sorted({*strays, *self._seated[down]}):
            left = [leaf for leaf in self._leaves[member] if leaf != down]
            if any(after[leaf] == home for leaf in left):
                continue
            parted = self._on_island(home)
            for leaf in left:
                gathered = on_piece if self._island[leaf] == home else self._on_island
                parted &= ~gathered(after[leaf])
            if parted:
                yield member, parted

    def least_of(self, rifts: Iterable[tuple[Integers, Integers]]) -> int:
        """The servers to lose if each rift parts one set of members from another."""
        sides = [(self._all_servers(one), self._all_servers(other)) for one, other in rifts]
        return self._servers - most_kept(sides, self._servers, 0).bit_count()

    @cached_property
    def _leaves(self) -> list[list[int]]:
        """Each member's leaves."""
        leaf = self._members.leaf.tolist()
        return [leaf[first:end] for first, end in pairwise(self._members.first.tolist())]

    @cached_property
    def _seated(self) -> dict[int, list[int]]:
        """Each leaf's members."""
        seated = defaultdict(list)
        for member, leaves in enumerate(self._leaves):
            for leaf in leaves:
                seated[leaf].append(member)
        return seated

    def _all_servers(self, members: Integers) -> int:
        has_one = np.bincount(members // self._a_class, minlength=len(self._sizes)) > 0
        bits = np.repeat(has_one, self._members.size[:: self._a_class])
        return int.from_bytes(np.packbits(bits, bitorder="little").tobytes(), "little")

    def _servers_of(self, member: int) -> int:
        own = member // self._a_class
        return int((1 << self._sizes[own]) - 1 << self._starts[own])

    def _gather_switch(self, switch: int) -> int:
        bits = (
            self._servers_of(m) << m % self._a_class * self._servers for m in self._seated[switch]
        )
        return reduce(or_, bits, 0)

    def _gather(self, island: Int32s, home: int) -> int:
        return reduce(or_, map(self._on_switch, np.flatnonzero(island == home).tolist()), 0)

    def _folded(self, members: int) -> int:
        """The servers that have one of them."""
        shifted = (members >> place * self._servers for place in range(self._a_class))
        return reduce(or_, shifted) & (1 << self._servers) - 1


def most_kept(rifts: list[tuple[int, int]], servers: int, kept: int) -> int:
    """A *rift* is two sets of servers, of which one must go whole.

    Returns the largest set that it finds to keep, or the empty one if none has more than `kept`.
    """
    alive, best = (1 << servers) - 1, 0
    for one, other in rifts:
        alive &= ~(one & other)
    choices, looks = [(alive, 0)], _LEAST_LOOKS + _LOOKS_A_RIFT * len(rifts)
    while choices and looks:
        (alive, place), looks = choices.pop(), looks - 1
        if alive.bit_count() <= kept:
            continue
        if place == len(rifts):
            kept, best = alive.bit_count(), alive
            continue
        left = sorted((alive & ~side for side in rifts[place]), key=int.bit_count)
        choices += [(each, place + 1) for each in ([alive] if alive in left else left)]
    return best
