"""The work that pricing one wiring may take, over all its placings, protocols and phasings.

It is counted and never timed, so a bill is the same everywhere. A unit is about a microsecond.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from copy import copy
from functools import cached_property

_PLENTY = 6_000_000
_BEFORE_A_REFUSAL = 2 * _PLENTY
_FOR_BLENDS = 100_000
_A_COUNT, _LINKS_A_UNIT = 500, 8
_A_BOUND, _A_CELL = 25, 2


class Effort:
    """Once none is `left`, the best deal so far stands."""

    def __init__(self, links: int, phases: int) -> None:
        self._spent, self._a_count = 0, (_A_COUNT + links // _LINKS_A_UNIT) * (1 + phases)
        self._plenty, self._reserve = _PLENTY, _PLENTY // 2

    @property
    def left(self) -> int:
        return self._plenty - self._spent

    @cached_property
    def for_sparse_cages(self) -> "Effort":
        """A smaller budget beside this one."""
        return self._aside(_PLENTY // 3)

    @cached_property
    def for_free_cages(self) -> "Effort":
        """Another."""
        return self._aside(_PLENTY // 3)

    @cached_property
    def for_a_refusal(self) -> "Effort":
        """And one to find the least power, if no outfit keeps the limit."""
        return self._aside(_PLENTY // 24)

    def _aside(self, share: int) -> "Effort":
        own = copy(self)
        own._plenty, own._reserve = _BEFORE_A_REFUSAL, share // 2
        own._spent = own._plenty - share
        return own

    def is_over(self, has_deal: bool) -> bool:
        """A wiring that would be refused gets more."""
        return self._spent >= (self._plenty if has_deal else _BEFORE_A_REFUSAL)

    def write_off(self) -> None:
        """The work so far has given no deal that stands, so the next search needs its own."""
        self._plenty = min(self._spent + _PLENTY, _BEFORE_A_REFUSAL)

    @contextmanager
    def for_blends(self, may_borrow: bool) -> Iterator[int]:
        """Gives what must be `left`. It borrows from a reserve, lest other searches starve."""
        before, lent = self._spent, self._reserve // 2 * (may_borrow and self.left > 0)
        yield max(0, self.left - _FOR_BLENDS) - lent
        used = min(lent, self._spent - before)
        self._spent, self._reserve = self._spent - used, self._reserve - used

    def count(self, times: int = 1) -> None:
        """For a pass over all the links."""
        self._spent += times * self._a_count

    def change(self, links: int) -> None:
        """For those that were upgraded or lengthened, beyond the few that a count covers."""
        self._spent += max(0, links - _A_COUNT)

    def bound(self, cells: int) -> None:
        self._spent += _A_BOUND + cells * _A_CELL
