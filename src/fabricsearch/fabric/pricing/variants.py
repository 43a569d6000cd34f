"""The ways to make the links of one pair of ends.

In a *variant* they all do without some rates, and each takes its cheapest assembly that is left.
A medium that serves only some of them may also be preferred there, as it may be cooler.
"""

from functools import reduce
from itertools import islice
from math import inf
from operator import gt, mul, or_
from typing import NamedTuple

from fabricsearch.fabric.pricing.assemblies import Assemblies, End, Medium, Weighed, rank
from fabricsearch.fabric.pricing.effort import Effort

_MOST = 2048
"""Of one medium's branches, and of the variants that are kept, which are the lightest."""

_MOST_JOINED = 16 * _MOST
_PAST_ANY_ROOM = 2**256

_Taken = tuple[Weighed | None, ...]
"""For each cell, unless it has nothing yet."""


class Variant(NamedTuple):
    barred: int
    usual: tuple[Weighed, ...]
    """For each of the pair's cells."""

    @property
    def used(self) -> int:
        return _rates_of(self.usual)

    @property
    def shape(self) -> tuple[object, ...]:
        return tuple(each.assembly.shape for each in self.usual)


class Variants:
    """`every` one that adds no more than each phase's `room` to the `first`, from the lightest.

    The cells have these `links`, of which each phase has `laid` so many.
    """

    def __init__(
        self,
        links: list[tuple[End, End, int]],
        laid: list[list[int]],
        first: Variant,
        room: list[float],
        assemblies: Assemblies,
        effort: Effort,
    ) -> None:
        self._links, self._laid, self._first, self._room = links, laid, first, room
        self._assemblies, self._effort = assemblies, effort
        self._heaviest = [
            each.weight + min(left / n for left, n in zip(room, numbers, strict=True) if n)
            for each, *numbers in zip(first.usual, *laid, strict=True)
        ]
        media = [*map(self._in_medium, assemblies.media_at(links[0][0].gbps))]
        found: dict[_Taken, int] = {(None,) * len(links): first.barred}
        while media:
            found = self._joined(found, media.pop(), [next(iter(each)) for each in media])
        distinct: dict[object, Variant] = {}
        for taken, barred in found.items():
            usual = tuple(filter(None, taken))
            distinct.setdefault(tuple(each.assembly for each in usual), Variant(barred, usual))
        self.every = [*distinct.values()]

    def _in_medium(self, medium: Medium) -> dict[_Taken, int]:
        """What the cells can take of it, with the first rates whose barring gives that."""
        found, branches = dict[_Taken, int](), [(self._first.barred, 0)]
        too_heavy = self._first.usual[0]._replace(weight=_PAST_ANY_ROOM, rates=0)
        for barred, kept in branches:
            self._effort.bound(len(self._links))
            offers = (
                self._assemblies.in_medium(a, b, medium, steps, barred)
                for a, b, steps in self._links
            )
            taken = tuple(
                (own[0] if own[0].weight <= most else too_heavy) if own else None
                for own, most in zip(offers, self._heaviest, strict=True)
            )
            found.setdefault(taken, barred)
            if len(branches) < _MOST and (used := _rates_of(taken)) & ~kept:
                rates = self._assemblies.rates.among(used & ~kept)
                branches += ((barred | rate.bit, kept | used & (rate.bit - 1)) for rate in rates)
        return found

    def _joined(
        self, some: dict[_Taken, int], others: dict[_Taken, int], later: list[_Taken]
    ) -> dict[_Taken, int]:
        """Each with each, if it keeps the room with the best of the `later` media."""
        found: dict[_Taken, int] = {}
        for one, barred in islice(some.items(), _MOST_JOINED // len(others)):
            self._effort.bound(len(others) * len(one) // 2)
            for other, more in others.items():
                found.setdefault(_lighter(one, other), barred | more)
                for preferred, rest in (one, other), (other, one):
                    if None in preferred:
                        taken = tuple(a or b for a, b in zip(preferred, rest, strict=True))
                        found.setdefault(taken, barred | more)
        self._effort.bound(len(found) * len(self._links))
        added = {each: self._added(reduce(_lighter, later, each)) for each in found}
        fitting = (
            each
            for each in found
            if inf not in added[each] and not any(map(gt, added[each], self._room))
        )
        return {each: found[each] for each in sorted(fitting, key=lambda e: sum(added[e]))[:_MOST]}

    def _added(self, taken: _Taken) -> list[float]:
        pairs = zip(taken, self._first.usual, strict=True)
        rises = [new.weight - old.weight for new, old in pairs if new]
        return [sum(map(mul, rises, own)) if all(taken) else inf for own in self._laid]


def _lighter(one: _Taken, other: _Taken) -> _Taken:
    pairs = zip(one, other, strict=True)
    return tuple(_least(a, b) if a and b else a or b for a, b in pairs)


def _least(a: Weighed, b: Weighed) -> Weighed:
    return a if a is b or a.weight < b.weight else b if b.weight < a.weight else min(a, b, key=rank)


def _rates_of(taken: _Taken) -> int:
    return reduce(or_, (each.rates for each in taken if each), 0)
