"""Which workers are so starved that an idle one should have their tasks. It has no clock."""

from collections import Counter
from collections.abc import Hashable, Iterable

from fabricsearch.service.wire.protocol import TIMES_SLOWER

PATIENCE_S = 0.5
"""A younger lease may be nearly done, even there."""
MOST_MOVES = 8
"""The starved worker may be the next to ask, and so get the same task again."""


class Stragglers:
    """Each worker states its pace. It is only compared, so a pool that is all slow has none."""

    def __init__(self) -> None:
        self._paces: dict[str, float] = {}
        """Of those that could be stragglers."""
        self._moves = Counter[Hashable]()

    def __bool__(self) -> bool:
        return bool(self._paces)

    def heard(self, worker: str, pace: float) -> None:
        if TIMES_SLOWER * pace <= 1:
            self._paces[worker] = pace
        else:
            self._paces.pop(worker, None)

    def gone(self, worker: str) -> None:
        self._paces.pop(worker, None)

    def may_move(self, task: Hashable) -> bool:
        """An idle worker's pace may be out of date, and a long task must still end."""
        self._moves[task] += 1
        return self._moves[task] <= MOST_MOVES

    def beside(self, idle: Iterable[str]) -> set[str]:
        """Those that are far slower than one of these workers."""
        best = max((self._paces.get(worker, 1) for worker in idle), default=0)
        return {worker for worker, pace in self._paces.items() if TIMES_SLOWER * pace < best}
