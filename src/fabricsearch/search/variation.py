"""Mutation and crossover. They make wishes, which the space then snaps to legal genomes."""

from collections.abc import Callable
from random import Random
from typing import TypeVar

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import ceil_div, tier_sizes
from fabricsearch.fabric.space.space import (
    DIMENSION_KINDS,
    MOST,
    Space,
    blank_bundle,
    blank_upper,
    rearranged,
    with_dimension,
)
from fabricsearch.fabric.space.values import ladder_step

T = TypeVar("T")
Links = TypeVar("Links", Upper, Bundle)

_FACTORS = (2, 2, 2, 1 / 2, 1 / 2, 1 / 2, 3 / 2, 2 / 3, 4 / 3, 3 / 4, 4, 1 / 4)
_DOUBLINGS = (2, 2, 2, 1 / 2, 1 / 2, 1 / 2, 4, 1 / 4, 8, 1 / 8, 16, 1 / 16)


class Variation:
    """Changes genomes in the ways that a designer would."""

    def __init__(self, space: Space, random: Random) -> None:
        self._space = space
        self._random = random.random
        weighted: list[tuple[Callable[[Genome], Genome], int]] = [
            (self._change_tier, 14),
            (self._change_side_link, 3),
            (self._add_upper, 1),
            (self._add_attached, 1),
            (self._add_side_link, 1),
            (self._drop_part, 1),
        ]
        self._operators = tuple(operator for operator, weight in weighted for _ in range(weight))

    def mutate(self, genome: Genome) -> Genome:
        """A wish that differs in one respect."""
        while (wish := self._pick(self._operators)(genome)) is genome:
            pass
        return wish

    def cross(self, mother: Genome, father: Genome) -> Genome:
        """The mother, with one of the father's tiers or all that he has above some level."""
        index = self._below(min(len(mother.tiers), len(father.tiers)))
        ours, theirs = mother.tiers[index], father.tiers[index]
        if type(ours) is not type(theirs):
            return self.mutate(mother)
        if self._random() < 0.5:
            return self._with_tier(mother, index, theirs)
        tiers = mother.tiers[: index + 1] + father.tiers[index + 1 :]
        return self._follow(father, Genome(tiers, father.bundles), index)

    def _below(self, limit: int) -> int:
        return int(self._random() * limit)

    def _pick(self, options: tuple[T, ...]) -> T:
        return options[int(self._random() * len(options))]

    def _nudge(self, count: int) -> int:
        """A count that is a step or two away, or a simple multiple."""
        if self._random() < 0.5:
            return max(1, round(count * self._pick(_FACTORS)))
        steps = self._pick((-2, -1, -1, 1, 1, 2))
        return max(1, count + steps * ladder_step(count - (steps < 0)))

    def _redouble(self, size: int) -> int:
        """A size that is doubled or halved one or more times."""
        factor = self._pick(_DOUBLINGS)
        return max(1, round(size * factor if size > 1 else max(factor, 1 / factor)))

    def _change_tier(self, genome: Genome) -> Genome:
        index = self._below(len(genome.tiers))
        tier = genome.tiers[index]
        changed = (
            self._change_attached(tier)
            if isinstance(tier, Attached)
            else self._change_upper(tier, genome)
        )
        return self._with_tier(genome, index, changed)

    def _with_tier(self, genome: Genome, index: int, tier: Attached | Upper) -> Genome:
        tiers = (*genome.tiers[:index], tier, *genome.tiers[index + 1 :])
        return self._follow(genome, Genome(tiers, genome.bundles), index)

    def _change_attached(self, tier: Attached) -> Attached:
        luck = self._random()
        if luck < 0.4:
            return replace(tier, group=self._nudge(tier.group // tier.fold) * tier.fold)
        if luck < 0.6:
            return replace(tier, stride=self._redouble(tier.stride))
        if luck < 0.8:
            fold = self._redouble(tier.fold)
            return replace(tier, fold=fold, group=max(1, tier.group // fold) * fold)
        gbps, copies = self._pick(self._space.speeds), self._pick((1, 2, tier.copies * 2))
        run = tier.group // tier.fold
        run = self._pick((run, max(1, run * tier.gbps // gbps)))
        return replace(tier, gbps=gbps, copies=copies, group=run * tier.fold)

    def _change_upper(self, tier: Upper, genome: Genome) -> Upper:
        luck = self._random()
        if luck < 0.2:
            return replace(
                tier, switches=self._pick((1, tier.uplinks, *[self._nudge(tier.switches)] * 4))
            )
        parent_size = tier_sizes(genome.tiers[: tier.parent + 1], self._space.gpus)[-1]
        changed = self._change_links(tier, parent_size)
        if self._random() < 0.3:
            return changed
        return _refilled(changed, tier, parent_size, parent_size)

    def _change_links(self, part: Links, lower_size: int) -> Links:
        luck = self._random()
        if luck < 0.5:
            return replace(part, uplinks=self._nudge(part.uplinks))
        if luck < 0.6:
            gbps = self._pick(self._space.speeds)
            return replace(part, gbps=gbps, uplinks=max(1, part.uplinks * part.gbps // gbps))
        if luck < 0.78:
            return replace(part, planes=self._redouble(part.planes))
        if luck < 0.86 and part.planes > 1:
            return replace(part, plane_stride=self._redouble(part.plane_stride))
        return replace(part, pod_size=self._nudge(min(lower_size, part.pod_size or lower_size)))

    def _follow(self, before: Genome, wish: Genome, index: int) -> Genome:
        """Often, resize the tiers above `index` so that they keep their proportions."""
        if index + 1 == len(wish.tiers) or self._random() < 0.25:
            return wish
        gpus, tiers = self._space.gpus, list(wish.tiers)
        old_sizes = tier_sizes(before.tiers, gpus)
        keep_bandwidth = self._random() < 0.6
        for place in range(index + 1, len(tiers)):
            if isinstance(old := tiers[place], Upper):
                old_size, size = (
                    old_sizes[old.parent],
                    tier_sizes(tiers[: old.parent + 1], gpus)[-1],
                )
                tier = replace(old, pod_size=old.pod_size * size // old_size)
                if keep_bandwidth:
                    tier = replace(tier, uplinks=max(1, round(old.uplinks * old_size / size)))
                tiers[place] = _refilled(tier, old, size, old_size)
        return Genome(tuple(tiers), wish.bundles)

    def _change_side_link(self, genome: Genome) -> Genome:
        places = [
            (i, j) for i, tier in enumerate(genome.tiers) for j in range(len(tier.dimensions))
        ]
        choice = self._below(len(places) + len(genome.bundles))
        if choice < len(places):
            index, place = places[choice]
            dimensions = list(genome.tiers[index].dimensions)
            dimensions[place] = self._change_dimension(dimensions[place])
            return _swapped(
                genome, index, replace(genome.tiers[index], dimensions=tuple(dimensions))
            )
        if not genome.bundles:
            return genome
        bundles = list(genome.bundles)
        bundle = bundles[choice - len(places)]
        if bundle.planes > 1 and self._random() < 0.15:
            bundle = replace(bundle, upper_plane_stride=self._redouble(bundle.upper_plane_stride))
        else:
            bundle = self._change_links(
                bundle, tier_sizes(genome.tiers, self._space.gpus)[bundle.lower]
            )
        bundles[choice - len(places)] = bundle
        return Genome(genome.tiers, tuple(bundles))

    def _change_dimension(self, dimension: Dimension) -> Dimension:
        luck = self._random()
        if luck < 0.3:
            return replace(dimension, links=self._nudge(dimension.links))
        if luck < 0.55:
            return replace(dimension, size=self._nudge(dimension.size))
        if luck < 0.8:
            return replace(dimension, stride=self._redouble(dimension.stride))
        if luck < 0.9:
            return replace(dimension, kind=self._pick(DIMENSION_KINDS))
        gbps = self._pick(self._space.speeds)
        return replace(dimension, gbps=gbps, links=max(1, dimension.links * dimension.gbps // gbps))

    def _add_upper(self, genome: Genome) -> Genome:
        parent = max(self._below(len(genome.tiers)), self._below(len(genome.tiers)))
        below = genome.tiers[parent]
        if isinstance(below, Upper):
            # Make room for the uplinks, by halving the pods.
            size = tier_sizes(genome.tiers, self._space.gpus)[below.parent]
            pod_size = max(1, (below.pod_size or size) // self._pick((2, 4, 8)))
            genome = _swapped(genome, parent, replace(below, pod_size=pod_size))
        uplinks = 1 << self._below(7)
        tier = replace(
            blank_upper(parent),
            gbps=self._pick(self._space.speeds),
            uplinks=uplinks,
            switches=self._pick((1, 2, uplinks)),
        )
        return Genome((*genome.tiers, tier), genome.bundles)

    def _add_attached(self, genome: Genome) -> Genome:
        """Move one port of each GPU to a tier of its own, with another pattern."""
        first = genome.tiers[0]
        assert isinstance(first, Attached)
        stride = self._pick((1, first.group * first.stride, self._redouble(first.stride)))
        tier = Attached(first.gbps, first.group, 1, stride)
        last = len(genome.tiers)
        tiers = (replace(first, copies=max(1, first.copies - 1)), *genome.tiers[1:], tier)
        bundles = (*genome.bundles, blank_bundle(0, last))[: len(genome.bundles) + self._below(2)]
        return rearranged(Genome(tiers, bundles), [0, last, *range(1, last)])

    def _add_side_link(self, genome: Genome) -> Genome:
        lower, upper = sorted((self._below(len(genome.tiers)), self._below(len(genome.tiers))))
        if lower == upper:
            tier = with_dimension(genome.tiers[lower], self._pick(DIMENSION_KINDS))
            dimension = replace(
                tier.dimensions[-1],
                gbps=self._pick(self._space.speeds),
                size=self._pick((MOST, 2 << self._below(5))),
                stride=1 << self._below(5),
                links=1 << self._below(3),
            )
            return _swapped(
                genome, lower, replace(tier, dimensions=(*tier.dimensions[:-1], dimension))
            )
        bundle = Bundle(lower, upper, self._pick(self._space.speeds), 1 << self._below(7))
        return Genome(genome.tiers, (*genome.bundles, bundle))

    def _drop_part(self, genome: Genome) -> Genome:
        index = self._below(len(genome.tiers) + len(genome.bundles))
        if (place := index - len(genome.tiers)) >= 0:
            return Genome(genome.tiers, genome.bundles[:place] + genome.bundles[place + 1 :])
        tier = genome.tiers[index]
        if tier.dimensions:
            return _swapped(genome, index, replace(tier, dimensions=tier.dimensions[:-1]))
        rest = rearranged(genome, [other for other in range(len(genome.tiers)) if other != index])
        return rest if rest.tiers else genome


def _swapped(genome: Genome, index: int, tier: Attached | Upper) -> Genome:
    return Genome((*genome.tiers[:index], tier, *genome.tiers[index + 1 :]), genome.bundles)


def _refilled(tier: Upper, old: Upper, parent_size: int, old_parent_size: int) -> Upper:
    """The tier with as many switches as keeps each of them as full as it was."""
    gbps = (tier.pod_size or parent_size) * tier.uplinks * tier.gbps * old.planes
    old_gbps = (old.pod_size or old_parent_size) * old.uplinks * old.gbps * tier.planes
    return replace(tier, switches=ceil_div(old.switches * gbps, old_gbps))
