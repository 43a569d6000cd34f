"""Where a cluster went on from logs that were not proven to hold all that it had saved.

Such a start first raises Raft's term into the next *era*, so that the history which follows shares
no term with one that may have been lost. The store then records where the era began, with a jump,
so that it shares no position either.
"""

from collections.abc import Iterable
from datetime import UTC, datetime
from itertools import product
from typing import NamedTuple

from fabricsearch.store.jumps import CLOCK_BEGINS, Jump, with_jump

TERMS = 2**32
"""In each era."""
_EARLIEST = CLOCK_BEGINS.replace(year=2024)


class Era(NamedTuple):
    """The first is on record only in a restored cluster."""

    number: int
    kept: int
    """The position in Raft's log up to which it shares the history before it."""
    to: int | None = None
    """Its jump, which tells it from another of its number. None while it has no record."""


class Numbering(NamedTuple):
    """How the store's revisions count in one era. A server holds to one for as long as it runs."""

    era: int
    jumps: tuple[Jump, ...]
    until_key: bytes = b""
    """That of the era's record, while the store is too full to take it."""
    lone_jumps: tuple[int, ...] = ()
    """The `last_kept` of those that the cluster made while it had one node."""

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
        one.kept != other.kept or len({one.to, other.to} - {None}) > 1
        for one, other in product(ours, theirs)
        if one.number == other.number
    )


def has_forked(term: int, committed: int, eras: Iterable[Era]) -> bool:
    """Whether a log whose last entry is of `term` has commits that a later era went on without."""
    return any(era.number > era_of(term) and committed > era.kept for era in eras)


def jump_target() -> int:
    """Where positions go on from. A clock that was never set does not hold a node up."""
    return with_jump((), 0, max(datetime.now(UTC), _EARLIEST))[-1].to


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
