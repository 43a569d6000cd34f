"""Recombine the members that the sweep has reached, which are spread evenly along the front.

Most missed wirings have two networks, or two unusual genes, that other members have one each of.
No single move leads to them. The population's own children seldom do either, since it is crowded
where the front is dense, and its mates come from anywhere.
"""

import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import attached_count, networks_of, side_by_side
from fabricsearch.search.mating import Couple, Mating, is_lean
from fabricsearch.search.niches import Parent
from fabricsearch.search.preselection import Candidate
from fabricsearch.search.redesigns import Redesigns
from fabricsearch.search.transplants import Transplants
from fabricsearch.search.tuning import Tuning

_SUITORS = (1, 3, 6, 16)
"""The father is the nearest to the mother of one of these numbers of members."""
_LATEST, _LATEST_SHARE = 32, 0.3
"""So many of the mothers are among the latest members, since a new family spreads from those."""
_SOURCES = 12
"""In preselection, each way to recombine counts as so many of the sweep's moves."""


class Pairings(Redesigns):
    """Each child is ranked with the surrogate's error on its mother."""

    def __init__(
        self, space: Space, dice: Dice, archive: Archive, tuning: Tuning, cover: Sequence[Parent]
    ) -> None:
        super().__init__(space, dice)
        transplanted = Transplants(space, dice, archive).transplanted
        self._mating, self._cover = Mating(space, dice, tuning), cover
        self._ways: list[tuple[str, Callable[[Genome, Genome], Genome | None]]] = [
            ("children", lambda mother, father: self._mating.child(Couple(mother, father))),
            ("children", lambda mother, _: self._mating.child(Couple(mother))),
            ("children", lambda mother, father: self._legal(self.grafted(mother, father), mother)),
            ("transplants", lambda own, host: self._legal(transplanted(own, host), host)),
        ]

    def propose(self, is_new: Callable[[Genome], bool]) -> Candidate | None:
        """Return a child of two swept members, or None if this attempt fails."""
        dice, cover = self._dice, self._cover
        if not cover:
            return None
        mother = dice.pick(cover[-_LATEST:] if dice.random() < _LATEST_SHARE else cover)
        suitors = (dice.pick(cover) for _ in range(dice.pick(_SUITORS)))
        father = min(suitors, key=lambda each: math.dist(each.point, mother.point) or math.inf)
        origin, way = self._ways[(source := dice.below(_SOURCES * len(self._ways))) // _SOURCES]
        child = way(mother.genome, father.genome)
        return Candidate(child, origin, source, mother=mother) if child and is_new(child) else None

    def grafted(self, mother: Genome, father: Genome) -> Genome | None:
        """One of the father's networks takes over some of the mother's ports.

        It may also take on the oversubscription of the network that had them.
        """
        dice, is_single = self._dice, attached_count(mother) == 1
        partings = [*self._shares(mother)] if is_single else [tuple(networks_of(mother))]
        if mother.bundles or not partings:
            return None
        kept = list(dice.pick(partings))
        old, new = kept.pop(dice.below(len(kept))), dice.pick(networks_of(father))
        was, now = old.tiers[0], new.tiers[0]
        assert isinstance(was, Attached) and isinstance(now, Attached)
        copies = max(1, was.copies * was.gbps // now.gbps)
        new = self._with_leaves(new, 0, replace(now, copies=copies))
        if dice.random() < 0.5 and (wanted := self._up_share(old)) and (has := self._up_share(new)):
            new = self._with_links_times(new, wanted / has)
        return side_by_side(*(each.tiers for each in kept), new.tiers)

    def _up_share(self, network: Genome) -> float:
        """Return a leaf's bandwidth to other switches, over that to its GPUs."""
        base = self._base(network, 0)
        return base.links * base.gbps / (base.leaves.group * base.leaves.gbps) if base else 0

    def _legal(self, wish: Genome | None, parent: Genome) -> Genome | None:
        child = wish and self._space.snap(wish)
        return child if child and is_lean(self._space, child, parent) else None
