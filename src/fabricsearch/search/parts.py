"""The moves that add a part to a genome, or turn one part into another."""

from collections.abc import Iterator
from itertools import product

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.space import DIMENSION_KINDS, plane_count, rearranged
from fabricsearch.fabric.space.values import MOST
from fabricsearch.search.edits import attached_count, side_by_side
from fabricsearch.search.steps import Steps, near, scaled, with_dimensions


class Parts(Steps):
    """A part is a tier, a dimension or a bundle."""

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

    def _flattened(self, genome: Genome) -> Iterator[Genome]:
        """The top tier's ports go to links within the tier below it."""
        if isinstance(top := genome.tiers[-1], Upper):
            rest = rearranged(genome, list(range(len(genome.tiers) - 1)))
            below = rest.tiers[top.parent]
            links = Dimension("global", top.gbps, 2, plane_count(below), top.uplinks)
            for added in self._kinds_and_sizes(links):
                yield with_dimensions(rest, top.parent, len(below.dimensions), added)

    def _parted_networks(self, genome: Genome) -> Iterator[Genome]:
        """A GPU's ports go to two like networks, whose leaves have different sets of GPUs.

        The traffic of a failed leaf is then spread over several of the other network's.
        """
        old = genome.tiers[0]
        if attached_count(genome) > 1 or not isinstance(old, Attached):
            return
        for copies in sorted({1, old.copies // 2}) if old.copies > 1 else ():
            first = self._with_leaves(genome, 0, replace(old, copies=old.copies - copies)).tiers
            leaves, *above = self._with_leaves(genome, 0, replace(old, copies=copies)).tiers
            assert isinstance(leaves, Attached)
            for tier in (leaves, *self._shuffles(leaves)):
                yield side_by_side(first, (tier, *above))
                if self._space.may_cross:
                    yield side_by_side(first, self._with_leaves(genome, 0, tier).tiers)
                    yield side_by_side(first, (replace(tier, dimensions=()),))

    def _joined_networks(self, genome: Genome) -> Iterator[Genome]:
        """The leaves of two networks are linked to each other, in place of their spines."""
        for wish in (genome, *self._parted_networks(genome)):
            match wish.tiers:
                case (Attached() as one, Attached() as other, Upper() as top, Upper()):
                    if one.copies == other.copies and one != other:
                        across = Bundle(top.parent, 1 - top.parent, top.gbps, top.uplinks)
                        yield Genome((one, other), (replace(across, planes=top.planes),))

    def _shuffles(self, old: Attached) -> Iterator[Attached]:
        """About as many GPUs on a leaf, from half or twice the stride, the folds or both."""
        for stride, fold in product(*({n, *scaled(n)} for n in (old.stride, old.fold))):
            if (stride, fold) != (old.stride, old.fold) and fold < old.group:
                yield replace(old, stride=stride, fold=fold, group=old.group // fold * fold)

    def _split_dimensions(self, genome: Genome) -> Iterator[Genome]:
        """Some of a dimension's links go to a ring of another length."""
        for index, tier in enumerate(genome.tiers):
            for place, old in enumerate(tier.dimensions):
                for size, links in product(near(old.size), sorted({1, old.links // 2})):
                    if 0 < links < old.links:
                        ring = replace(old, kind="ring", size=size, links=links)
                        rest = replace(old, links=old.links - links)
                        yield with_dimensions(genome, index, place, rest, ring)

    def _twin_dimensions(self, genome: Genome) -> Iterator[Genome]:
        """Slower links beside a dimension's, on ports that are left or that it gives up."""
        for index, tier in enumerate(genome.tiers):
            for place, old in enumerate(tier.dimensions):
                slower = [gbps for gbps in self._space.speeds if gbps < old.gbps]
                for gbps, fewer, links in product(slower, (0, 1), (1, 2)):
                    rest = replace(old, links=max(1, old.links - fewer))
                    twin = replace(old, gbps=gbps, links=links)
                    yield with_dimensions(genome, index, place, rest, twin)

    def _twin_uplinks(self, genome: Genome) -> Iterator[Genome]:
        """A few more links beside an upper tier's, laid from either end or to one more switch."""
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and not old.pod_size:
                below, cut = old.parent, (0, old.planes, old.plane_stride)
                half = ceil_div(self._sizes(genome)[below], 2 * old.planes)
                for gbps in (gbps for gbps in self._space.speeds if gbps <= old.gbps):
                    yield Genome((*genome.tiers, Upper(below, gbps, 1, 1, *cut)), genome.bundles)
                    for bundle in (
                        *(Bundle(below, index, gbps, links, *cut) for links in (1, 2)),
                        Bundle(index, below, gbps, half, 0, old.planes, 1, old.plane_stride),
                    ):
                        yield Genome(genome.tiers, (*genome.bundles, bundle))

    def _kinds_and_sizes(self, old: Dimension) -> Iterator[Dimension]:
        """On about as many ports."""
        ports = old.links * _peers(old)
        for kind, size in product(DIMENSION_KINDS, (2, 3, 4, 6, 8, 16, old.size)):
            new = replace(old, kind=kind, size=size)
            if _peers(new) <= ports + 1:
                yield replace(new, links=max(1, round(ports / _peers(new))))

    def _link_gbps(self, genome: Genome) -> int:
        """That of its fastest links."""
        tiers = genome.tiers
        parts = (*tiers, *genome.bundles, *(each for tier in tiers for each in tier.dimensions))
        return max([part.gbps for part in parts])


def _peers(dimension: Dimension) -> int:
    return {"mesh": max(1, dimension.size - 1), "ring": 2, "global": 1}[dimension.kind]
