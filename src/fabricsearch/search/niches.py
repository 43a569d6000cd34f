"""A niche is a way of attaching the GPUs under some kinds of links. Each keeps a thinned front."""

from dataclasses import dataclass, field

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.front import Point

_MINOR = 5
"""Links with under one part in so many of the main ones' bandwidth make no niche of their own."""


@dataclass(slots=True, eq=False)
class Parent:
    """A scored genome. Its point is in units of a match's tolerance."""

    genome: Genome
    point: Point
    handicap: float
    """How much further from the front it counts as being, before it has any children."""
    scores: Point
    """Its cost, step time and fragility."""
    children: int = 0
    alive: bool = True


@dataclass(slots=True, eq=False)
class Niche:
    """Its members, and the children that they and those before them have had."""

    members: list[Parent] = field(default_factory=list)
    children: int = 0

    def beats(self, point: Point) -> bool:
        """Whether one of the members is as good as the point."""
        members, (cost, time, fragility) = self.members, point
        for place, member in enumerate(members):
            its_cost, its_time, its_fragility = member.point
            if its_cost <= cost and its_time <= time and its_fragility <= fragility:
                # Siblings come together, and the same member is likely to stop the next one.
                members[0], members[place] = member, members[0]
                return True
        return False

    def admit(self, new: Parent, grain: float) -> bool:
        """Put it in place of the members that it matches within the grain, unless one matches it.

        Of two that match each other the better stays, with half the other's children to its name.
        """
        cost, time, fragility = (value - grain for value in new.point)
        span, replaced = 2 * grain, []
        for member in self.members:
            its_cost, its_time, its_fragility = member.point
            outdoes = cost <= its_cost and time <= its_time and fragility <= its_fragility
            if (
                its_cost <= cost + span
                and its_time <= time + span
                and its_fragility <= fragility + span
            ):
                if not outdoes or _overall(new) >= _overall(member):
                    return False
                new.children = max(new.children, member.children // 2)
                new.handicap = min(new.handicap, member.handicap)
            if outdoes:
                replaced.append(member)
        for member in replaced:
            member.alive = False
            self.members.remove(member)
        self.members.append(new)
        return True


def _overall(parent: Parent) -> float:
    return sum(parent.point) + parent.handicap / 2


def niche_of(genome: Genome) -> tuple[object, ...]:
    """The genes that attach the GPUs, with the group's octave, and the kinds of the main links."""
    genes: list[object] = []
    links: list[tuple[int, object]] = [(b.uplinks * b.gbps, b.lower) for b in genome.bundles]
    for tier in genome.tiers:
        if isinstance(tier, Attached):
            genes += (tier.gbps, tier.copies, tier.stride, tier.fold, (tier.group - 1).bit_length())
        else:
            links.append((tier.uplinks * tier.gbps, -1 - tier.parent))
        for dimension in tier.dimensions:
            kind = dimension.kind
            peers = dimension.size - 1 if kind == "mesh" else 2 if kind == "ring" else 1
            links.append((peers * dimension.links * dimension.gbps, kind))
    if len(links) == 1:
        return (*genes, links[0][1])
    least = max([gbps for gbps, _ in links], default=0) // _MINOR
    return (*genes, *[kind for gbps, kind in links if gbps > least])
