"""Mutation: a wish that differs from one parent in one respect."""

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.space import (
    DIMENSION_KINDS,
    Space,
    blank_bundle,
    plane_count,
    rearranged,
)
from fabricsearch.fabric.space.values import MOST
from fabricsearch.search.dice import Dice, Wheel
from fabricsearch.search.edits import (
    Editor,
    attached_count,
    networks_of,
    replaned,
    side_by_side,
    swapped,
)
from fabricsearch.search.genes import GeneMutation, refilled, refitted


class Variation(Editor):
    """Changes genomes in the ways that a designer would. What doesn't apply changes nothing.

    `boldness` weighs the changes that open new families, but seldom improve the front at once.
    """

    def __init__(self, space: Space, dice: Dice, boldness: float = 1) -> None:
        super().__init__(space, dice)
        self._genes = GeneMutation(dice, space, boldness)
        self._mutations = Wheel(
            {
                self._change_tier: 12,
                self._change_dimension: 5,
                self._change_bundle: 4,
                self._add_upper: 0.7 * boldness,
                self._add_attached: boldness,
                self._fill_switch: 2,
                self._rebuild: 5 * boldness,
                self._add_dimension: 0.7,
                self._sprinkle: 2.5,
                self._add_bundle: 0.5 * boldness,
                self._drop_tier: 1,
                self._drop_side_link: 1,
                self._flatten: 0.5 * boldness,
                self._split_leaves: 0.75 * boldness,
            }
        )

    def mutate(self, genome: Genome) -> Genome:
        """A wish that differs in one respect."""
        wish = genome
        while wish is genome:
            wish = self._dice.spin(self._mutations)(genome)
        return wish

    def mutate_together(self, genome: Genome) -> Genome:
        """Each of its networks is mutated by the same throws of the dice."""
        random, wishes = self._dice.source, []
        state = random.getstate()
        for network in networks_of(genome):
            random.setstate(state)
            wishes.append(self.mutate(network).tiers)
        return side_by_side(*wishes)

    def tidied(self, wish: Genome) -> Genome:
        """With the fewest switches in its top tier, or one for each uplink."""
        if isinstance(top := wish.tiers[-1], Attached):
            return wish
        switches = self._dice.pick((1, top.uplinks))
        return swapped(wish, len(wish.tiers) - 1, replace(top, switches=switches))

    def _change_tier(self, genome: Genome) -> Genome:
        tier = genome.tiers[index := self._any_tier(genome)]
        if isinstance(tier, Attached):
            old, tier = tier, self._genes.attached(tier, gpus := self._space.gpus)
            if old.dimensions and self._dice.random() < 0.75:
                tier = refitted(tier, old, gpus)
            if self._planes(tier) != self._planes(old) and self._dice.random() < 0.75:
                wish = replaned(genome, index, self._planes(old), self._planes(tier))
                return self._follow(genome, swapped(wish, index, tier), index)
        else:
            tier = self._genes.upper(tier, self._sizes(genome)[tier.parent])
        return self._follow(genome, swapped(genome, index, tier), index)

    def _fill_switch(self, genome: Genome) -> Genome:
        """Give GPUs all the ports that some switch has left, often after changing its links."""
        dice, gpus = self._dice, self._space.gpus
        if dice.random() < 0.5:
            genome = self._step_links(genome)
        old = genome.tiers[index := dice.below(attached_count(genome))]
        assert isinstance(old, Attached)
        model = dice.pick(self._space.regular.models)
        if (run := self._gpu_room(genome, index, model) // old.fold) < 2:
            return genome
        if dice.random() < 0.67:
            rail = ceil_div(gpus, old.stride * old.fold)
            run = ceil_div(rail, ceil_div(rail, run))
        tier = refitted(replace(old, group=run * old.fold), old, gpus)
        return self._follow(genome, swapped(genome, index, tier), index, "sizes")

    def _step_links(self, genome: Genome) -> Genome:
        top = genome.tiers[index := min(attached_count(genome), len(genome.tiers) - 1)]
        if isinstance(top, Attached):
            return self._change_bundle(genome) if genome.bundles else self._change_dimension(genome)
        size = self._sizes(genome)[top.parent]
        tier = refilled(replace(top, uplinks=self._dice.step(top.uplinks)), top, size, size)
        return self._follow(genome, swapped(genome, index, tier), index)

    def _rebuild(self, genome: Genome) -> Genome:
        """The same attached tiers, under any regular structure."""
        attached = [tier for tier in genome.tiers if isinstance(tier, Attached)]
        outline = self._dice.pick(self._space.outlines)
        if len(outline.ways[0]) != len(attached) or outline.parts > len(attached) + 2:
            return genome
        return self._space.regular.rebuilt(attached, outline, self._dice.source)

    def _change_dimension(self, genome: Genome) -> Genome:
        linked = [index for index, tier in enumerate(genome.tiers) if tier.dimensions]
        if not linked:
            return genome
        tier = genome.tiers[index := self._dice.pick(linked)]
        dimensions = list(tier.dimensions)
        place = self._dice.below(len(dimensions))
        dimensions[place] = self._genes.dimension(dimensions[place])
        return swapped(genome, index, replace(tier, dimensions=tuple(dimensions)))

    def _change_bundle(self, genome: Genome) -> Genome:
        if not genome.bundles:
            return genome
        bundles = list(genome.bundles)
        bundle = bundles[place := self._dice.below(len(bundles))]
        bundles[place] = self._genes.bundle(bundle, self._sizes(genome)[bundle.lower])
        return Genome(genome.tiers, tuple(bundles))

    def _add_upper(self, genome: Genome) -> Genome:
        dice = self._dice
        below = genome.tiers[parent := max(self._any_tier(genome), self._any_tier(genome))]
        if isinstance(below, Upper):
            # Smaller pods make room for the uplinks.
            pod_size = below.pod_size or self._sizes(genome)[below.parent]
            below = replace(below, pod_size=max(1, pod_size >> 1 + dice.below(3)))
        elif dice.random() < 0.5:
            below = replace(below, dimensions=())
        uplinks = 1 << dice.below(7)
        switches, planes = dice.pick((1, 2, uplinks)), dice.pick((1, 2, MOST))
        tier = Upper(parent, dice.pick(self._space.speeds), uplinks, switches, planes=planes)
        return Genome((*swapped(genome, parent, below).tiers, tier), genome.bundles)

    def _add_attached(self, genome: Genome) -> Genome:
        """Move one port of each GPU to a tier of its own, with another pattern."""
        dice, first, last = self._dice, genome.tiers[0], len(genome.tiers)
        assert isinstance(first, Attached)
        stride = dice.pick((1, first.group * first.stride, dice.redouble(first.stride)))
        tier = Attached(first.gbps, dice.pick((first.group, dice.redouble(first.group))), 1, stride)
        tiers = (replace(first, copies=max(1, first.copies - 1)), *genome.tiers[1:], tier)
        bundles = (*genome.bundles, blank_bundle(0, last))[: len(genome.bundles) + dice.below(2)]
        return rearranged(Genome(tiers, bundles), [0, last, *range(1, last)])

    def _add_dimension(self, genome: Genome) -> Genome:
        dice = self._dice
        tier = genome.tiers[index := self._any_tier(genome)]
        added = Dimension(
            kind=dice.pick(DIMENSION_KINDS),
            gbps=dice.pick(self._space.speeds),
            size=dice.pick((MOST, 2 << dice.below(5))),
            stride=dice.pick((plane_count(tier), 1 << dice.below(5))),
            links=1 << dice.below(4),
        )
        return swapped(genome, index, replace(tier, dimensions=(*tier.dimensions, added)))

    def _sprinkle(self, genome: Genome) -> Genome:
        """A few links within the planes of a tier, over any distance, in place of its last ones."""
        dice = self._dice
        tier = genome.tiers[index := min(self._any_tier(genome), self._any_tier(genome))]
        stride = plane_count(tier) * dice.pick((1, 1, 1, 2, 4))
        members = self._sizes(genome)[index] // stride
        kind = dice.pick(DIMENSION_KINDS[1:])
        size = 2 + dice.below(members // 2 if kind == "global" else members)
        added = Dimension(
            kind, dice.pick(self._space.speeds), size, stride, 1 + dice.below(dice.pick((2, 8)))
        )
        kept = tier.dimensions[: max(len(genome.tiers) == 1, len(tier.dimensions) - 1)]
        wish = swapped(genome, index, replace(tier, dimensions=(*kept, added)))
        if dice.random() < 0.5:
            return wish
        return self._follow(
            genome, replaned(wish, index, 2, dice.pick((1, 4, 4, 6))), index, "sizes"
        )

    def _flatten(self, genome: Genome) -> Genome:
        """Replace the top tier by links within the tier below it."""
        if isinstance(top := genome.tiers[-1], Attached):
            return genome
        below = genome.tiers[top.parent]
        kind = self._dice.pick(DIMENSION_KINDS)
        size = 2 << self._dice.below(3) if kind == "global" else MOST
        links = {"global": top.uplinks, "ring": max(1, top.uplinks // 2), "mesh": 1}[kind]
        added = Dimension(kind, top.gbps, size, top.planes * top.plane_stride, links)
        wish = swapped(genome, top.parent, replace(below, dimensions=(*below.dimensions, added)))
        return rearranged(wish, list(range(len(genome.tiers) - 1)))

    def _split_leaves(self, genome: Genome) -> Genome:
        """Join the halves of each leaf, and give each half the uplinks, to a plane of its own."""
        leaf, *others = genome.tiers
        assert isinstance(leaf, Attached)
        group, gbps = max(leaf.fold, leaf.group // 2), self._dice.pick(self._space.speeds)
        links = max(1, group * leaf.gbps // gbps // self._dice.pick((2, 4)))
        pair = Dimension("mesh", gbps, 2, plane_count(leaf), links)
        above = (_halved(t) if isinstance(t, Upper) and t.parent == 0 else t for t in others)
        return Genome((replace(leaf, group=group, dimensions=(pair,)), *above), genome.bundles)

    def _add_bundle(self, genome: Genome) -> Genome:
        lower, upper = self._any_tier(genome), self._any_tier(genome)
        if lower == upper:
            return genome
        bundle = Bundle(lower, upper, self._dice.pick(self._space.speeds), 1 << self._dice.below(7))
        return Genome(genome.tiers, (*genome.bundles, bundle))

    def _drop_tier(self, genome: Genome) -> Genome:
        index = self._any_tier(genome)
        rest = rearranged(genome, [other for other in range(len(genome.tiers)) if other != index])
        return rest if rest.tiers else genome

    def _drop_side_link(self, genome: Genome) -> Genome:
        tier = genome.tiers[index := self._any_tier(genome)]
        if tier.dimensions:
            kept = list(tier.dimensions)
            del kept[self._dice.below(len(kept))]
            return swapped(genome, index, replace(tier, dimensions=tuple(kept)))
        if not genome.bundles:
            return genome
        place = self._dice.below(len(genome.bundles))
        return Genome(genome.tiers, genome.bundles[:place] + genome.bundles[place + 1 :])


def _halved(tier: Upper) -> Upper:
    half = max(1, tier.uplinks // 2)
    pod_size, planes = 2 * tier.pod_size, 2 * tier.planes
    return replace(tier, uplinks=half, switches=half, pod_size=pod_size, planes=planes)
