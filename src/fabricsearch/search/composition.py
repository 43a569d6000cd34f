"""Put parts of two good single networks side by side, each on some of a GPU's ports.

Networks side by side each carry their share of the traffic, and the slowest sets the pace. So the
two should come from wirings of the same bandwidth and about the same step time.
"""

from collections import defaultdict, deque

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Dimension, Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Find
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import Editor, attached_count, side_by_side
from fabricsearch.search.niches import Parent
from fabricsearch.search.steps import with_dimensions

_MOST_BEHIND = 2
"""In tolerances."""
_KEPT, _SUITORS = 1024, 6


class Composer(Editor):
    """Keeps the latest finds that have one network."""

    def __init__(self, space: Space, dice: Dice) -> None:
        super().__init__(space, dice)
        self._singles: deque[tuple[Attached, Parent]] = deque(maxlen=_KEPT)
        self._by_gbps: dict[int, deque[tuple[Attached, Parent]]] = defaultdict(
            lambda: deque(maxlen=_KEPT)
        )

    def tell(self, find: Find) -> None:
        """Take in a find, whoever proposed it."""
        genome = find.parent.genome
        is_single = attached_count(genome) == 1 and not genome.bundles
        if is_single and find.gap < _MOST_BEHIND and isinstance(own := genome.tiers[0], Attached):
            self._by_gbps[own.gbps * own.copies].append((own, find.parent))
            if own.copies > 1:
                self._singles.append((own, find.parent))

    def propose(self) -> Genome | None:
        """A genome of networks side by side, or None if this attempt fails."""
        if not self._singles:
            return None
        pick = self._dice.pick
        own, mother = pick(self._singles)
        suitors = [pick(self._by_gbps[own.gbps * own.copies]) for _ in range(_SUITORS)]
        other, father = min(suitors, key=lambda each: abs(each[1].point[1] - mother.point[1]))
        if other == own:
            return None
        given = pick((1, own.copies // 2))
        fewer = replace(own, copies=own.copies - given)
        added = replace(other, copies=max(1, given * own.gbps // other.gbps))
        first = self._with_leaves(mother.genome, 0, fewer)
        second = self._with_leaves(father.genome, 0, added)
        rails = self._planes(fewer) // fewer.copies, self._planes(added) // added.copies
        if not self._space.may_cross and rails[0] == 1 < rails[1]:
            # Ports pair by position, so the second must join every two rails that the first does.
            across = Dimension("mesh", second.tiers[-1].gbps, rails[1], added.copies)
            second = with_dimensions(second, 0, len(added.dimensions), across)
        return self._space.snap(side_by_side(first.tiers, second.tiers))
