"""Keep the proposals that were put off or given up, while their rivals' costs may be floors.

The proposer forgets those that its front of prices beats. An order can undo that.
"""

from itertools import compress

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.search.allowances import Waiting
from fabricsearch.search.front import Points, as_points
from fabricsearch.search.match import matched
from fabricsearch.simulate.result import BestCase


class PassedOver:
    """The best cases of wirings that have no saved result."""

    def __init__(self) -> None:
        self._waiting: dict[Design, Waiting] = {}

    def add(self, design: Design, best_case: BestCase) -> None:
        if isinstance(design, Genome):
            self._waiting[design] = Waiting.of(design, best_case)

    def forget(self, design: Design) -> None:
        """The wiring has been saved, or has ended in some other way."""
        if self._waiting:
            self._waiting.pop(design, None)

    def promising(self, front: Points) -> list[Waiting]:
        """Return those whose best cases the front does not match, the fastest first."""
        is_open = ~matched(front, as_points(each.best for each in self._waiting.values()))
        return sorted(compress(self._waiting.values(), is_open), key=lambda each: each.best[1])
