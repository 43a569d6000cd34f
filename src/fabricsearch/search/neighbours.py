"""The wishes near a genome, by the kind of move that leads to them."""

from collections.abc import Iterator
from itertools import permutations, product

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.space import DIMENSION_KINDS, Space, plane_count, rearranged
from fabricsearch.fabric.space.values import MOST
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import attached_count, swapped
from fabricsearch.search.genes import refilled
from fabricsearch.search.steps import Move, Steps, near, scaled, stepped, with_dimensions

_SIZES = (2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 16, 18, 20, 22, 24, 28, 32)


class Neighbours(Steps):
    """Besides the steps, moves go further, change two genes, or add a part. None draws a lot."""

    def __init__(self, space: Space, dice: Dice) -> None:
        super().__init__(space, dice)
        sides = self._any_sizes, self._sizes_and_links, self._kinds_and_sizes
        self.moves: list[Move] = [
            *self._steps(),
            *map(self._of_leaves, (self._far_groups, self._spans)),
            *map(self._of_dimensions, sides),
            self._groups_and_links,
            self._trades,
            self._halves_and_links,
            self._added_dimensions,
            self._added_tiers,
            self._split_planes,
            self._split_pods,
            self._flattened,
            self._second_networks,
        ]

    def of(self, genome: Genome) -> Iterator[Genome]:
        """All that the moves lead to."""
        for move in self.moves:
            yield from move(genome)

    def _far_groups(self, old: Attached) -> Iterator[Attached]:
        yield from self._balanced(old, (-2, 2, -3, 3))
        run = old.group // old.fold
        for n in (run - 2, run + 2, run * 7 // 8, run * 9 // 8, run * 3 // 4, run * 4 // 3):
            yield from self._balanced(replace(old, group=max(1, n) * old.fold), (0,))

    def _spans(self, old: Attached) -> Iterator[Attached]:
        """Other rails over the same servers, on the same ports or with as full a switch."""
        span = old.group // old.fold * old.stride
        for stride in scaled(old.stride):
            yield replace(old, stride=stride, group=ceil_div(span, stride) * old.fold)
        for ((gbps, copies),) in self._space.regular.ways(1):
            stride = max(1, old.stride * gbps // old.gbps)
            group = ceil_div(span, stride) * old.fold
            yield replace(old, gbps=gbps, copies=copies, stride=stride, group=group)

    def _groups_and_links(self, genome: Genome) -> Iterator[Genome]:
        for wish in (*self._relinked(genome, -1), *self._relinked(genome, 1)):
            yield from self._of_leaves(self._groups)(wish)

    def _trades(self, genome: Genome) -> Iterator[Genome]:
        """Fewer links in one set, and more in another."""
        fewer = self._relinked(genome, -1)
        for (one, other), more in product(permutations(range(len(fewer)), 2), (1, 2)):
            yield self._relinked(fewer[one], more)[other]

    def _relinked(self, genome: Genome, more: int) -> list[Genome]:
        """For each set of links in turn, the genome with so many more of them."""
        return [
            *self._of_cuts(lambda c, _: [replace(c, uplinks=max(1, c.uplinks + more))])(genome),
            *self._of_dimensions(lambda d: [replace(d, links=max(1, d.links + more))])(genome),
        ]

    def _any_sizes(self, old: Dimension) -> Iterator[Dimension]:
        return (replace(old, size=n) for n in (old.size + 2, max(1, old.size - 2), *_SIZES))

    def _sizes_and_links(self, old: Dimension) -> Iterator[Dimension]:
        for size, links in product(near(old.size), stepped(old.links)):
            yield replace(old, size=size, links=links)

    def _kinds_and_sizes(self, old: Dimension) -> Iterator[Dimension]:
        """On about as many ports."""
        ports = old.links * _peers(old)
        for kind, size in product(DIMENSION_KINDS, (2, 3, 4, 6, 8, 16, old.size)):
            new = replace(old, kind=kind, size=size)
            if _peers(new) <= ports + 1:
                yield replace(new, links=max(1, round(ports / _peers(new))))

    def _halves_and_links(self, genome: Genome) -> Iterator[Genome]:
        """Leaves of half or twice the size, with half or twice the links on each."""
        relink = self._of_cuts(
            lambda part, _: [replace(part, uplinks=n) for n in scaled(part.uplinks)]
        )
        for wish in self._of_leaves(self._halves)(genome):
            yield from relink(wish)

    def _added_dimensions(self, genome: Genome) -> Iterator[Genome]:
        """One link of the fastest, within a plane."""
        for index, tier in enumerate(genome.tiers):
            if isinstance(tier, Attached):
                stride, gbps = self._planes(tier), self._link_gbps(genome)
                members = self._sizes(genome)[index] // stride
                groups = 2, 4, members // 4, members // 3, members // 2
                for added in (
                    *(Dimension("mesh", gbps, n, stride) for n in (2, 3)),
                    *(Dimension("ring", gbps, n, stride) for n in (4, 6, 8, 16, MOST)),
                    *(Dimension("global", gbps, max(2, n), stride) for n in groups),
                ):
                    yield with_dimensions(genome, index, len(tier.dimensions), added)

    def _added_tiers(self, genome: Genome) -> Iterator[Genome]:
        """A few switches above a tier that has none."""
        parents = {tier.parent for tier in genome.tiers if isinstance(tier, Upper)}
        for index, tier in enumerate(genome.tiers):
            if isinstance(tier, Attached) and index not in parents:
                for uplinks, planes in product((1, 2, 4), sorted({1, self._planes(tier)})):
                    added = Upper(index, self._link_gbps(genome), uplinks, 1, planes=planes)
                    yield Genome((*genome.tiers, added), genome.bundles)

    def _second_networks(self, genome: Genome) -> Iterator[Genome]:
        """One more port, or one of those it has, on leaves with no other links or with a mesh."""
        old, last, server = genome.tiers[0], len(genome.tiers), self._space.server
        if attached_count(genome) > 1 or not isinstance(old, Attached):
            return
        added = [Attached(old.gbps, MOST, stride=n) for n in sorted({1, old.stride, server})]
        mesh = Dimension("mesh", self._link_gbps(genome), MOST, server)
        for gbps in sorted({gbps for ((gbps, _),) in self._space.regular.ways(1)}):
            group = max(model.get(gbps, 0) for model in self._space.regular.models) * 5 // 8
            added.append(Attached(gbps, max(2, group), stride=server, dimensions=(mesh,)))
        fewer = self._of_leaves(lambda tier: [replace(tier, copies=max(1, tier.copies - 1))])
        for rest, tier in product(dict.fromkeys((genome, *fewer(genome))), added):
            yield rearranged(Genome((*rest.tiers, tier), rest.bundles), [0, last, *range(1, last)])

    def _split_planes(self, genome: Genome) -> Iterator[Genome]:
        """More planes of spines than of leaves, and a ring of leaves to join them."""
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and not genome.tiers[old.parent].dimensions:
                size = self._sizes(genome)[old.parent]
                for more, fewer, length in product((2, 3), (0, 2), (4, 16)):
                    tier = replace(
                        old, planes=old.planes * more, uplinks=max(1, old.uplinks - fewer)
                    )
                    wish = swapped(genome, index, refilled(tier, old, size, size))
                    ring = Dimension("ring", old.gbps, length, old.planes)
                    yield with_dimensions(wish, old.parent, 0, ring)

    def _split_pods(self, genome: Genome) -> Iterator[Genome]:
        """The top tier in pods, and a mesh over their like switches."""
        if isinstance(top := genome.tiers[-1], Upper) and not top.dimensions:
            members = ceil_div(self._sizes(genome)[top.parent], top.planes)
            for pods, share in product((2, 3, 4, 6), (2, 4)):
                block = ceil_div(members, pods)
                links = ceil_div(block, share * (pods - 1))
                mesh = Dimension("mesh", top.gbps, pods, top.uplinks * top.planes, links)
                pod_size = block * top.planes
                tier = replace(top, switches=top.uplinks, pod_size=pod_size, dimensions=(mesh,))
                yield swapped(genome, len(genome.tiers) - 1, tier)

    def _flattened(self, genome: Genome) -> Iterator[Genome]:
        """The top tier's ports go to links within the tier below it."""
        if isinstance(top := genome.tiers[-1], Upper):
            rest = rearranged(genome, list(range(len(genome.tiers) - 1)))
            below = rest.tiers[top.parent]
            links = Dimension("global", top.gbps, 2, plane_count(below), top.uplinks)
            for added in self._kinds_and_sizes(links):
                yield with_dimensions(rest, top.parent, len(below.dimensions), added)

    def _link_gbps(self, genome: Genome) -> int:
        """That of its fastest links."""
        tiers = genome.tiers
        parts = (*tiers, *genome.bundles, *(each for tier in tiers for each in tier.dimensions))
        return max([part.gbps for part in parts])


def _peers(dimension: Dimension) -> int:
    return {"mesh": max(1, dimension.size - 1), "ring": 2, "global": 1}[dimension.kind]
