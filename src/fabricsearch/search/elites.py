"""The best find of each kind, as in MAP-Elites."""

from collections.abc import Callable
from dataclasses import dataclass

from fabricsearch.fabric.genome import Genome
from fabricsearch.search.archive import Archive, Find
from fabricsearch.search.dice import Dice
from fabricsearch.search.niches import Parent

_SAMPLE, _DRAWS_A_LOOK = 24, 4
_PROGRESS = 0.3
"""In tolerances. A find that is so much better than the last of its kind counts as unworn."""


@dataclass(slots=True, eq=False)
class Elite:
    """A find, how far behind the front it was last seen, and how often it has been drawn."""

    kind: object
    parent: Parent
    gap: float
    draws: int = 0
    weight: float = 0
    """It is worked out again whenever the rest changes."""


class Elites:
    """Of each kind, the find that is nearest the front, if it is within so many tolerances."""

    def __init__(
        self, dice: Dice, archive: Archive, most_behind: float, weight: Callable[[Elite], float]
    ) -> None:
        self._random, self._archive = dice.source, archive
        self._most_behind, self._weight = most_behind, weight
        self._by_kind: dict[object, Elite] = {}
        self._elites: list[Elite] = []

    def tell(self, kind: object, find: Find) -> None:
        """Take in a find of that kind."""
        if find.gap > self._most_behind:
            return
        if not (elite := self._by_kind.get(kind)):
            self._by_kind[kind] = elite = Elite(kind, find.parent, find.gap)
            self._elites.append(elite)
        elif (gain := max(0, self._archive.gap(elite.parent.point)) - find.gap) >= 0:
            elite.parent, elite.gap = find.parent, find.gap
            elite.draws *= gain < _PROGRESS
        elite.weight = self._weight(elite)

    def draw(self) -> Genome | None:
        """About in proportion to its weight. One that the front has left behind then goes."""
        if not self._elites:
            return None
        sample = self._random.choices(self._elites, k=_SAMPLE)
        [elite] = self._random.choices(sample, [each.weight for each in sample])
        if not elite.draws % _DRAWS_A_LOOK:
            elite.gap = self._archive.gap(elite.parent.point)
        elite.draws += 1
        elite.weight = self._weight(elite)
        if elite.gap > self._most_behind:
            self._elites.remove(self._by_kind.pop(elite.kind))
        return elite.parent.genome
