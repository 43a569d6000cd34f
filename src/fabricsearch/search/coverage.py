"""What a search must try before it can have settled, whatever chance has brought it."""

from collections.abc import Callable, Container

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.family import family_of
from fabricsearch.search.survey import MOST_ALIGNED, MOST_LISTED, Survey
from fabricsearch.search.tried import Tried

_EARNED, _REFUND = 0.5, 0.9
"""A proposal of its own costs 1. It earns the first by each other one, and gets the second share
back for one that is not saved. So it has a third of the budget, and a successor soon catches up."""
_OVERDUE = 4 * (MOST_LISTED + MOST_ALIGNED)
"""Once the search has spent so much, a copy that is behind with its part gives that every turn."""
_MOST_CREDIT = 64
_NAMED_FROM = 200
"""The families still to try are named from so many of the list's wishes."""


class Coverage:
    """Goes through the survey's list.

    A successor that is told what was `tried` owes nothing. Any other starts again, and skips what
    is saved.
    """

    def __init__(
        self, survey: Survey, claim: Callable[[Genome], bool], in_flight: Container[object]
    ) -> None:
        self._survey, self._is_new, self._in_flight = survey, claim, in_flight
        self._credit = 0.0
        self._out: set[object] = set()
        self.tried: Tried | None = None
        """None until the list is done. What is in flight could be lost, so it does not count."""
        self._unended: set[object] = set()
        """The listed wirings that are in flight, whoever proposed them."""

    def inherit(self, tried: Tried) -> None:
        """Go on from a predecessor. This comes before all else."""
        self.tried, self._survey.is_inherited = tried, True

    def propose(self, spent: int) -> Genome | None:
        """None if it is the breeder's turn, or nothing is owed."""
        if (self._credit >= 1 or spent > _OVERDUE) and (genome := self.next_listed()):
            self._credit = max(0, self._credit - 1)
            self._out.add(genome)
            return genome
        self._note_tried()
        self._credit = min(_MOST_CREDIT, self._credit + _EARNED)
        return None

    def ended(self, design: object, is_saved: bool) -> None:
        """Take in how anyone's proposal ended."""
        self._credit += _REFUND * (design in self._out and not is_saved)
        self._out.discard(design)
        if design in self._unended:
            self._unended.remove(design)
            self._note_tried()

    def open_families(self) -> list[str]:
        """Those with listed wirings still to try."""
        listed = self._survey.listed
        return sorted({family_of(listed[n]) for n in range(min(len(listed), _NAMED_FROM))})

    def next_listed(self) -> Genome | None:
        """The list's next new genome, whoever's turn it is."""
        return next(filter(self._claim, iter(self._survey.next_listed, None)), None)

    def _claim(self, genome: Genome) -> bool:
        if (is_new := self._is_new(genome)) or genome in self._in_flight:
            self._unended.add(genome)
        return is_new

    def _note_tried(self) -> None:
        if not (self._unended or self._survey.listed):
            self.tried = Tried()
