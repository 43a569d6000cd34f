"""Carry the structure of a find that led the front by far to the rest of the front.

A new structure is found at one price, by a chain of lucky moves. It often leads at other prices
too, but a local search would have to find the whole chain again at each of them.
"""

import math
from collections import deque

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive, Find
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import part_count, swapped
from fabricsearch.search.mating import is_lean
from fabricsearch.search.redesigns import Redesigns
from fabricsearch.search.tops import times

_LEAST_LEAD, _MOST_LEAD = 0.5, 4
"""In tolerances. A donor has more turns the further it led, up to the second."""
_KEPT = 512
_HOSTS = 3
"""Of so many members of the front, the host is the one nearest the donor."""


class Transplants(Redesigns):
    """A *donor* gives the structure, and a *host* gives the leaves and their bandwidth up."""

    def __init__(self, space: Space, dice: Dice, archive: Archive) -> None:
        super().__init__(space, dice)
        self._archive = archive
        self._donors: deque[Find] = deque(maxlen=_KEPT)

    def tell(self, find: Find) -> None:
        """Take in a find, whoever proposed it."""
        if -find.gap > _LEAST_LEAD and part_count(find.parent.genome) > 2:
            self._donors += [find] * math.ceil(min(_MOST_LEAD, -find.gap) ** 2)

    def propose(self) -> Genome | None:
        """None if this attempt fails."""
        if not self._donors:
            return None
        donor = self._dice.pick(self._donors).parent
        hosts = [self._archive.tournament() for _ in range(1 + self._dice.below(_HOSTS))]
        host = min(hosts, key=lambda each: math.dist(each.point, donor.point))
        wish = self.transplanted(donor.genome, host.genome)
        child = wish and self._space.snap(wish)
        return child if child and is_lean(self._space, child, host.genome) else None

    def transplanted(self, donor: Genome, host: Genome) -> Genome | None:
        """The donor's main network becomes like the host's, and its others keep in proportion."""
        main, ours = _main_network(donor), [t for t in donor.tiers if isinstance(t, Attached)]
        old, new = self._base(donor, main), self._base(host, _main_network(host))
        if not (old and new):
            return None
        was, now = old.leaves, new.leaves
        ports = sum(t.gbps * t.copies for t in host.tiers if isinstance(t, Attached)) // now.gbps
        others = sum(t.gbps * t.copies for t in ours) // was.gbps - was.copies
        tiers = []
        for index, tier in enumerate(ours):
            fold = times(tier.fold, now.fold / was.fold)
            tiers.append(
                replace(
                    tier,
                    gbps=times(tier.gbps, now.gbps / was.gbps),
                    group=times(tier.group, now.group / was.group / fold) * fold,
                    copies=max(1, ports - others) if index == main else tier.copies,
                    stride=times(tier.stride, now.stride / was.stride),
                    fold=fold,
                )
            )
        wish = _on_links_of(self._with_all_leaves(donor, tiers), old.gbps, new.gbps)
        return self._with_links_times(wish, new.links / old.links)


def _main_network(genome: Genome) -> int:
    gbps = [t.gbps * t.copies for t in genome.tiers if isinstance(t, Attached)]
    return gbps.index(max(gbps))


def _on_links_of(genome: Genome, old: int, new: int) -> Genome:
    """Its links between switches that had the old speed have the new one."""
    for index, tier in enumerate(genome.tiers if old != new else ()):
        sides = tuple(replace(d, gbps=new) if d.gbps == old else d for d in tier.dimensions)
        if isinstance(tier, Upper) and tier.gbps == old:
            tier = replace(tier, gbps=new)
        genome = swapped(genome, index, replace(tier, dimensions=sides))
    bundles = tuple(replace(b, gbps=new) if b.gbps == old else b for b in genome.bundles)
    return Genome(genome.tiers, bundles)
