"""Every wish that differs from a genome in one gene, with those that depend on it."""

from collections.abc import Iterator
from typing import TypeVar

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.regular import MOST_FOLD
from fabricsearch.fabric.space.space import DIMENSION_KINDS
from fabricsearch.fabric.space.values import MOST, divisors
from fabricsearch.search.edits import Editor, replaned, swapped
from fabricsearch.search.genes import refilled, refitted

Links = TypeVar("Links", Upper, Bundle)


class Neighbours(Editor):
    """Counts move by one and by a factor of two. Ports, rails, folds and kinds take every value."""

    def of(self, genome: Genome) -> Iterator[Genome]:
        """It leaves nothing to chance."""
        for index, tier in enumerate(genome.tiers):
            if isinstance(tier, Attached):
                yield from self._attached(genome, index, tier)
            else:
                yield from self._upper(genome, index, tier)
            for place, dimension in enumerate(dimensions := tier.dimensions):
                for others in [(), *((each,) for each in self._dimensions(dimension))]:
                    changed = (*dimensions[:place], *others, *dimensions[place + 1 :])
                    yield swapped(genome, index, replace(tier, dimensions=changed))
        for place, bundle in enumerate(bundles := genome.bundles):
            far = (
                replace(bundle, upper_plane_stride=n) for n in _scaled(bundle.upper_plane_stride)
            )
            for each in (*self._links(bundle, self._sizes(genome)[bundle.lower]), *far):
                yield Genome(genome.tiers, (*bundles[:place], each, *bundles[place + 1 :]))

    def _attached(self, genome: Genome, index: int, old: Attached) -> Iterator[Genome]:
        space, run = self._space, old.group // old.fold
        rail = ceil_div(space.gpus, old.stride * old.fold)
        balanced = [ceil_div(rail, max(1, ceil_div(rail, run) + more)) for more in (-1, 0, 1)]
        strides = sorted({*divisors(space.server), *_scaled(old.stride)})
        folds = [fold for fold in space.folds(old.gbps, old.stride) if fold <= MOST_FOLD]
        for tier in (
            *(replace(old, group=each * old.fold) for each in (*_near(run), *balanced)),
            *(replace(old, stride=stride) for stride in strides),
            *(replace(old, fold=fold, group=max(1, old.group // fold) * fold) for fold in folds),
            *(
                replace(old, gbps=gbps, copies=n, group=max(1, run * old.gbps // gbps) * old.fold)
                for ((gbps, n),) in space.regular.ways(1)
            ),
        ):
            wish = replaned(genome, index, self._planes(old), self._planes(tier))
            wish = swapped(wish, index, refitted(tier, old, space.gpus))
            yield self._follow(genome, wish, index, "sizes")

    def _upper(self, genome: Genome, index: int, old: Upper) -> Iterator[Genome]:
        size = self._sizes(genome)[old.parent]
        for tier in (
            *(replace(old, switches=n) for n in (*_near(old.switches), 1, old.uplinks)),
            *(refilled(each, old, size, size) for each in self._links(old, size)),
            *(replace(old, uplinks=n) for n in _near(old.uplinks)[:2]),
        ):
            yield self._follow(genome, swapped(genome, index, tier), index, "sizes")

    def _links(self, part: Links, lower_size: int) -> Iterator[Links]:
        yield from (replace(part, uplinks=n) for n in (*_near(part.uplinks), MOST))
        yield from (replace(part, planes=n) for n in _near(part.planes))
        yield from (replace(part, plane_stride=n) for n in _scaled(part.plane_stride))
        yield from (replace(part, pod_size=n) for n in _scaled(part.pod_size or lower_size))
        for gbps in self._space.speeds:
            yield replace(part, gbps=gbps, uplinks=max(1, part.uplinks * part.gbps // gbps))

    def _dimensions(self, old: Dimension) -> Iterator[Dimension]:
        yield from (replace(old, links=n) for n in (*_near(old.links), MOST))
        yield from (replace(old, size=n) for n in (*_near(old.size), MOST))
        yield from (replace(old, stride=n) for n in _scaled(old.stride))
        yield from (replace(old, kind=kind) for kind in DIMENSION_KINDS)
        for gbps in self._space.speeds:
            yield replace(old, gbps=gbps, links=max(1, old.links * old.gbps // gbps))


def _near(count: int) -> list[int]:
    return [max(1, count - 1), count + 1, *_scaled(count)]


def _scaled(count: int) -> list[int]:
    return [max(1, count // 2), 2 * count]
