"""The moves that change one gene of a genome, with those that depend on it."""

from collections.abc import Callable, Iterable, Iterator
from typing import TypeVar

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.regular import MOST_FOLD
from fabricsearch.fabric.space.space import DIMENSION_KINDS, rearranged
from fabricsearch.fabric.space.values import MOST, divisors
from fabricsearch.search.edits import Editor, swapped
from fabricsearch.search.genes import refilled

T = TypeVar("T")
Links = Upper | Bundle
Move = Callable[[Genome], Iterable[Genome]]


class Steps(Editor):
    """Counts move by one and by a factor of two. Ports, rails, folds and kinds take every value."""

    def _some(self, values: Iterable[T]) -> Iterable[T]:
        """Those of a move's values that are worked out into wishes, which is most of its cost."""
        return values

    def _of_leaves(self, change: Callable[[Attached], Iterable[Attached]]) -> Move:
        def move(genome: Genome) -> Iterator[Genome]:
            for index, old in enumerate(genome.tiers):
                if isinstance(old, Attached):
                    for tier in self._some(change(old)):
                        yield self._with_leaves(genome, index, tier)

        return move

    def _of_cuts(self, change: Callable[[Links, int], Iterable[Links]]) -> Move:
        def move(genome: Genome) -> Iterator[Genome]:
            sizes = self._sizes(genome)
            for index, old in enumerate(genome.tiers):
                if isinstance(old, Upper):
                    size = sizes[old.parent]
                    for tier in self._some(change(old, size)):
                        assert isinstance(tier, Upper)
                        wish = swapped(genome, index, refilled(tier, old, size, size))
                        yield self._follow(genome, wish, index, "sizes")
            for place, bundle in enumerate(genome.bundles):
                for each in change(bundle, sizes[bundle.lower]):
                    assert isinstance(each, Bundle)
                    yield _with_bundles(genome, place, each)

        return move

    def _of_dimensions(self, change: Callable[[Dimension], Iterable[Dimension]]) -> Move:
        def move(genome: Genome) -> Iterator[Genome]:
            for index, tier in enumerate(genome.tiers):
                for place, old in enumerate(tier.dimensions):
                    for new in self._some(change(old)):
                        yield with_dimensions(genome, index, place, new)

        return move

    def _balanced(self, old: Attached, more: Iterable[int]) -> Iterator[Attached]:
        """With so many more switches on a rail, about equally full."""
        rail = ceil_div(self._space.gpus, old.stride * old.fold)
        switches = ceil_div(rail, old.group // old.fold)
        return (replace(old, group=ceil_div(rail, max(1, switches + n)) * old.fold) for n in more)

    def _groups(self, old: Attached) -> Iterator[Attached]:
        yield from self._balanced(old, (-1, 0, 1))
        yield from (replace(old, group=n * old.fold) for n in stepped(old.group // old.fold))

    def _halves(self, old: Attached) -> Iterator[Attached]:
        return (replace(old, group=n * old.fold) for n in scaled(old.group // old.fold))

    def _rails(self, old: Attached) -> Iterator[Attached]:
        strides = sorted({*divisors(self._space.server), *scaled(old.stride)})
        return (replace(old, stride=stride) for stride in strides)

    def _folds(self, old: Attached) -> Iterator[Attached]:
        for fold in self._space.folds(old.gbps, old.stride):
            if fold <= MOST_FOLD:
                yield replace(old, fold=fold, group=max(1, old.group // fold) * fold)

    def _ports(self, old: Attached) -> Iterator[Attached]:
        for ((gbps, copies),) in self._space.regular.ways(1):
            run = max(1, old.group // old.fold * old.gbps // gbps)
            yield replace(old, gbps=gbps, copies=copies, group=run * old.fold)

    def _switches(self, genome: Genome) -> Iterator[Genome]:
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper):
                for tier in (
                    *(replace(old, switches=n) for n in (*near(old.switches), 1, old.uplinks)),
                    *(replace(old, uplinks=n) for n in stepped(old.uplinks)),
                    *(replace(old, uplinks=n, switches=n) for n in stepped(old.uplinks)),
                ):
                    yield self._follow(genome, swapped(genome, index, tier), index, "sizes")

    def _uplinks(self, part: Links, _lower_size: int) -> Iterator[Links]:
        return (replace(part, uplinks=n) for n in (*near(part.uplinks), MOST))

    def _planes_and_pods(self, part: Links, lower_size: int) -> Iterator[Links]:
        yield from (replace(part, planes=n) for n in near(part.planes))
        yield from (replace(part, plane_stride=n) for n in scaled(part.plane_stride))
        yield from (replace(part, pod_size=n) for n in scaled(part.pod_size or lower_size))

    def _speeds(self, part: Links, _lower_size: int) -> Iterator[Links]:
        for gbps in self._space.speeds:
            yield replace(part, gbps=gbps, uplinks=max(1, part.uplinks * part.gbps // gbps))

    def _far_planes(self, genome: Genome) -> Iterator[Genome]:
        for place, bundle in enumerate(genome.bundles):
            for stride in scaled(bundle.upper_plane_stride):
                yield _with_bundles(genome, place, replace(bundle, upper_plane_stride=stride))

    def _links(self, old: Dimension) -> Iterator[Dimension]:
        return (replace(old, links=n) for n in (*near(old.links), MOST))

    def _near_sizes(self, old: Dimension) -> Iterator[Dimension]:
        return (replace(old, size=n) for n in (*near(old.size), MOST))

    def _strides(self, old: Dimension) -> Iterator[Dimension]:
        for stride in scaled(old.stride):
            yield replace(old, stride=stride)
            yield replace(old, stride=stride, size=ceil_div(old.size * old.stride, stride))

    def _kinds(self, old: Dimension) -> Iterator[Dimension]:
        return (replace(old, kind=kind) for kind in DIMENSION_KINDS)

    def _side_speeds(self, old: Dimension) -> Iterator[Dimension]:
        for gbps in self._space.speeds:
            yield replace(old, gbps=gbps, links=max(1, old.links * old.gbps // gbps))

    def _drops(self, genome: Genome) -> Iterator[Genome]:
        for index, tier in enumerate(genome.tiers):
            yield from (with_dimensions(genome, index, p) for p in range(len(tier.dimensions)))
            if isinstance(tier, Upper):
                yield rearranged(genome, [n for n in range(len(genome.tiers)) if n != index])
        yield from (_with_bundles(genome, place) for place in range(len(genome.bundles)))


def with_dimensions(genome: Genome, index: int, place: int, *new: Dimension) -> Genome:
    """The genome with one dimension of a tier replaced by the new ones, if any."""
    old = genome.tiers[index].dimensions
    dimensions = (*old[:place], *new, *old[place + 1 :])
    return swapped(genome, index, replace(genome.tiers[index], dimensions=dimensions))


def _with_bundles(genome: Genome, place: int, *new: Bundle) -> Genome:
    return Genome(genome.tiers, (*genome.bundles[:place], *new, *genome.bundles[place + 1 :]))


def near(count: int) -> list[int]:
    """One more or less, half and double."""
    return [*stepped(count), *scaled(count)]


def stepped(count: int) -> list[int]:
    """One less, and one more."""
    return [max(1, count - 1), count + 1]


def round_counts(least: int, most: int) -> list[int]:
    """Those within the bounds that are a power of two, or 3, 5, 7 or 9 times one."""
    return [n for n in range(max(1, least), most + 1) if n // (n & -n) <= 9]


def scaled(count: int) -> list[int]:
    """Half, and double."""
    return [max(1, count // 2), 2 * count]
