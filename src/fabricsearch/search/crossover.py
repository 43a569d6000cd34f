"""Crossover: a wish with parts of two parents."""

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.dice import Dice, Wheel
from fabricsearch.search.edits import (
    Editor,
    Tier,
    attached_count,
    networks_of,
    replaned,
    side_by_side,
    swapped,
)


class Crossover(Editor):
    """`boldness` weighs putting two networks side by side, which opens a new family."""

    def __init__(self, space: Space, dice: Dice, boldness: float = 1) -> None:
        super().__init__(space, dice)
        self._crossovers = Wheel(
            {
                self._swap_tier: 1,
                self._swap_top: 1,
                self._swap_bottom: 1,
                self._graft: 3 * boldness**2,
                self._swap_dimensions: 0.5,
            }
        )

    def cross(self, mother: Genome, father: Genome) -> Genome:
        """The mother, with some part of the father."""
        return self._dice.spin(self._crossovers)(mother, father)

    def _swap_tier(self, mother: Genome, father: Genome) -> Genome:
        index = self._any_tier(mother)
        ours, theirs = mother.tiers[index], self._dice.pick(father.tiers)
        if isinstance(ours, Upper) and isinstance(theirs, Upper):
            theirs = replace(theirs, parent=ours.parent)
        elif isinstance(ours, Upper) or isinstance(theirs, Upper):
            return mother
        return self._follow(mother, swapped(mother, index, theirs), index)

    def _swap_top(self, mother: Genome, father: Genome) -> Genome:
        """The mother's attached tiers under everything else of the father's."""
        ours, theirs = attached_count(mother), attached_count(father)
        tiers = (*mother.tiers[: min(ours, theirs)], *father.tiers[min(ours, theirs) :])
        wish = replaned(
            Genome(tiers, father.bundles), 0, self._planes(father.tiers[0]), self._planes(tiers[0])
        )
        return self._follow(father, wish, min(ours, theirs) - 1)

    def _swap_bottom(self, mother: Genome, father: Genome) -> Genome:
        return self._swap_top(father, mother)

    def _swap_dimensions(self, mother: Genome, father: Genome) -> Genome:
        index, dimensions = self._any_tier(mother), self._dice.pick(father.tiers).dimensions
        return swapped(mother, index, replace(mother.tiers[index], dimensions=dimensions))

    def _graft(self, mother: Genome, father: Genome) -> Genome:
        """Two networks side by side: one attached tier of each parent, with all above it."""
        ours, theirs = self._branch(mother), self._branch(father)
        # A bundle between a cube's two levels still has a meaning if one level is replaced.
        is_cube = len(ours) == len(theirs) == 1 and len(mother.tiers) == 2
        return side_by_side(ours, theirs, bundles=mother.bundles[:1] if is_cube else ())

    def _branch(self, genome: Genome) -> tuple[Tier, ...]:
        root, *above = self._dice.pick(networks_of(genome)).tiers
        assert isinstance(root, Attached)
        return (replace(root, copies=max(1, root.copies // self._dice.pick((1, 2)))), *above)
