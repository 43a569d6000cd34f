"""After a restore, a store's revisions jump ahead, so that none is ever used for two commits.

etcd goes on counting from the backup, and before 3.4.27 and 3.5.10 cannot be told otherwise. So a
cluster carries its jumps, and `EtcdStore` adds them to what etcd says. Restores know nothing of
each other. The clock usually tells them apart, but no answer rests on that: readers hold cursors.
"""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import NamedTuple

CLOCK_BEGINS = datetime(2020, 1, 1, tzinfo=UTC)
"""Microseconds from here stay below 2^53, and so exact in JavaScript, until the year 2305."""
LEAST_JUMP = 10**14
"""No cluster counts this far without a restore, and the clock passed it in 2023."""


class Jump(NamedTuple):
    """etcd's revisions after `last_kept` count on from `to`."""

    last_kept: int
    to: int


def jumped(jumps: Sequence[Jump], etcd_revision: int) -> int:
    """The store's revision for one of etcd's. Jumps are oldest first."""
    for jump in reversed(jumps):
        if etcd_revision > jump.last_kept:
            return jump.to + etcd_revision - jump.last_kept
    return etcd_revision


def with_jump(jumps: Sequence[Jump], last_kept: int, now: datetime) -> tuple[Jump, ...]:
    """The jumps of a cluster that is restored now, from a backup that ends at `last_kept`."""
    to = (now - CLOCK_BEGINS) // timedelta(microseconds=1)
    if to < LEAST_JUMP:
        raise ValueError(f"this machine's clock says {now:%Y-%m-%d}")
    kept = [jump for jump in jumps if jump.last_kept < last_kept]
    if to <= (reached := jumped(kept, last_kept)):  # This clock or an earlier one was wrong.
        to += reached
    return (*kept, Jump(last_kept, to))


def was_jumped_over(jumps: Sequence[Jump], revision: int) -> bool:
    """Whether it is not this store's, but perhaps that of a cluster which it replaced."""
    return any(jumped(jumps, jump.last_kept) < revision <= jump.to for jump in jumps)
