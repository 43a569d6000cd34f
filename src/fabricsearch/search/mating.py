"""From parents to a legal child. It needs none of a search's state, so any machine can do it."""

from collections.abc import Callable

from msgspec import Struct

from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.crossover import Crossover
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import has_twins, is_composed
from fabricsearch.search.tuning import TUNED, Tuning
from fabricsearch.search.variation import Variation

FREE_BULK = 1.25
_BULK_STEP = 1.5
"""Sprawling wirings are slow to score and seldom good, so they must be reached in steps."""


class Couple(Struct, frozen=True, array_like=True, gc=False):
    """The parents of one child. Without a father, it is a mutant of its mother."""

    mother: Genome
    father: Genome | None = None
    bold: bool = True
    """If not, the child most likely stays in its mother's niche."""


class Mating:
    """Makes one try at a child of each couple."""

    def __init__(self, space: Space, dice: Dice, tuning: Tuning = TUNED) -> None:
        self._space = space
        self._chance = dice.random
        self._further_mutation = tuning.further_mutation
        self._together_share = tuning.together_share
        self._tidy_share = tuning.tidy_share
        self._crossovers = Crossover(space, dice, tuning.caution), Crossover(space, dice)
        self._variations = Variation(space, dice, tuning.caution), Variation(space, dice)

    def child(self, couple: Couple, is_new: Callable[[Genome], bool] = bool) -> Genome | None:
        """None after a dead end, or if the wish is not new, which spares its snapping."""
        space, variation, mother = self._space, self._variations[couple.bold], couple.mother
        if couple.father:
            wish = self._crossovers[couple.bold].cross(mother, couple.father)
        elif is_composed(mother) and self._chance() < self._together_share:
            wish = variation.mutate_together(mother)
        else:
            wish = variation.mutate(mother)
        while self._chance() < self._further_mutation:
            wish = variation.mutate(wish)
        if self._chance() < self._tidy_share:
            wish = variation.tidied(wish)
        child = space.snap(wish) if is_new(wish) else None
        return child if child and child != mother and is_lean(space, child, mother) else None


def is_lean(space: Space, child: Genome, mother: Genome) -> bool:
    """Whether the child has few switches, or not many more than its mother, and no twins."""
    bulk = space.bulk(child)
    return (bulk <= FREE_BULK or bulk <= _BULK_STEP * space.bulk(mother)) and not has_twins(child)
