"""Wirings that were refused for their cost or power. The nearest lead to ones that fit."""

import heapq
from itertools import count

from fabricsearch.fabric.genome import Genome

_WEAR = 0.0002
"""Each child counts as this share more over the limit."""


class NearMisses:
    """Parents by how far over a limit they are, and by the children that they have had."""

    def __init__(self) -> None:
        self._queue: list[tuple[float, int, Genome]] = []
        self._order = count()
        self._excesses: set[float] = set()

    def __len__(self) -> int:
        return len(self._queue)

    def add(self, genome: Genome, excess: float) -> None:
        """One that is exactly as far over as another is most likely the same wiring."""
        if excess not in self._excesses:
            self._excesses.add(excess)
            heapq.heappush(self._queue, (excess, next(self._order), genome))

    def mother(self) -> Genome:
        """Whose turn it is."""
        excess, order, genome = self._queue[0]
        heapq.heapreplace(self._queue, (excess + _WEAR, order, genome))
        return genome
