"""Where a cluster went on from logs that were not proven to hold all that it had saved.

Such a start first raises Raft's term into the next *era*, so that the history which follows shares
no term with one that may have been lost. The store then records where the era began, with a jump,
so that it shares no position either.
"""

import secrets
from collections.abc import Collection, Iterable
from datetime import UTC, datetime
from itertools import product
from typing import NamedTuple

from fabricsearch.store.jumps import CLOCK_BEGINS, Jump, with_jump

TERMS = 2**32
"""In each era."""
_EARLIEST = CLOCK_BEGINS.replace(year=2024)
_SPREAD = 2**41
"""Positions stay exact in JavaScript for some 8,000 such jumps."""


class Era(NamedTuple):
    """The first is on record only in a restored cluster."""

    number: int
    kept: int
    """The position in Raft's log up to which it shares the history before it. 0 if unknown."""
    to: int | None = None
    """Its jump, which tells it from another of its number. None while it has no record."""
    term: int = 0
    """That of the entry at `kept`. 0 if unknown, as in the records of 0.6.0 and before."""
    proved: bool = False
    """Its nodes had proof, and not the operator's word, that it has every saved write."""


class Numbering(NamedTuple):
    """How the store's revisions count in one era. A server holds to one for as long as it runs."""

    era: int
    jumps: tuple[Jump, ...]
    until_key: bytes = b""
    """That of the era's record, while the store is too full to take it."""

    @property
    def last_term(self) -> int:
        return (self.era + 1) * TERMS - 1


def era_of(term: int) -> int:
    return term // TERMS


def next_era_term(term: int) -> int:
    """The first term of the era after that of `term`."""
    return (era_of(term) + 1) * TERMS


def eras_of(term: int, eras: Iterable[Era]) -> tuple[Era, ...]:
    """Those that a log whose last entry is of `term` has reached."""
    return tuple(era for era in eras if era.number <= era_of(term))


def are_rivals(ours: Iterable[Era], theirs: Iterable[Era]) -> bool:
    """Whether two histories each began an era of one number, knowing nothing of each other."""
    return any(
        len({one.to, other.to} - {None}) > 1
        or len({one.kept, other.kept} - {0}) > 1
        or len({one.term, other.term} - {0}) > 1
        for one, other in product(ours, theirs)
        if one.number == other.number
    )


def are_among(ours: Iterable[Era], theirs: Collection[Era]) -> bool:
    """Whether each is shown to be one of theirs.

    Nothing is saved in an era before its record, so until then it is enough to begin alike.
    """
    starts = {(era.number, era.kept, era.term) for era in theirs if era.kept}
    return all(
        era in theirs or (not era.to and (era.number, era.kept, era.term) in starts) for era in ours
    )


def jump_target(reached: int) -> int:
    """Where positions go on from, once they have come that far.

    A clock that was never set, or has gone back, tells no histories apart. Then chance does.
    """
    now = max(datetime.now(UTC), _EARLIEST)
    if (to := with_jump((), 0, now)[-1].to) > reached and now > _EARLIEST:
        return to
    return max(to, reached) + secrets.randbelow(_SPREAD)


def in_order(jumps: Iterable[Jump]) -> tuple[Jump, ...]:
    """Those of restores and of eras together. Each goes forward, whatever the clocks said.

    What makes up for a clock that went back is kept for later jumps, and not added again.
    """
    ordered, made_up = list[Jump](), 0
    for last_kept, to in sorted(jumps):
        reached = ordered[-1].to + last_kept - ordered[-1].last_kept if ordered else last_kept
        if to + made_up <= reached:
            made_up = reached
        ordered.append(Jump(last_kept, to if to > reached else to + made_up))
    return tuple(ordered)
