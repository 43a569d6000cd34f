"""The moves that go further than a step, or change two genes."""

from collections.abc import Iterator
from functools import partial
from itertools import islice, permutations, product

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.values import divisors
from fabricsearch.search.edits import swapped
from fabricsearch.search.genes import refilled
from fabricsearch.search.parts import Parts
from fabricsearch.search.steps import near, scaled, stepped, with_dimensions

_SIZES = (2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 14, 16, 18, 20, 22, 24, 28, 32)
_FACTORS = (0.35, 0.5, 0.6, 0.7, 0.8, 0.9, 1.1, 1.25, 1.45, 1.7, 2.2)


class Neighbours(Parts):
    """They keep a genome's parts, and change their numbers."""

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
        for wish in self._some((*self._relinked(genome, -1), *self._relinked(genome, 1))):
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

    def _halves_and_links(self, genome: Genome) -> Iterator[Genome]:
        """Leaves of half or twice the size, with half or twice the links on each."""
        relink = self._of_cuts(
            lambda part, _: [replace(part, uplinks=n) for n in scaled(part.uplinks)]
        )
        for wish in self._of_leaves(self._halves)(genome):
            yield from relink(wish)

    def _full_leaves(self, genome: Genome) -> Iterator[Genome]:
        """GPUs on every port that some switch has left, also with a link more or less."""
        for wish in (genome, *self._relinked(genome, -1), *self._relinked(genome, 1)):
            for index, old in enumerate(wish.tiers):
                if isinstance(old, Attached):
                    rooms = (self._gpu_room(wish, index, m) for m in self._space.regular.models)
                    for room in sorted(set(rooms)):
                        if old.group / 2 < room < 2 * old.group and room >= old.fold:
                            full = replace(old, group=room // old.fold * old.fold)
                            for tier in (full, *self._balanced(full, (0,))):
                                yield self._with_leaves(wish, index, tier)

    def _ratios(self, genome: Genome) -> Iterator[Genome]:
        """Far more or fewer uplinks on the same switch, and GPUs on the rest of its ports.

        That stakes out a niche's part of the front at once, where steps would take many rounds.
        """
        for place, top in enumerate(genome.tiers):
            if isinstance(top, Upper) and isinstance(old := genome.tiers[top.parent], Attached):
                room, size = (
                    partial(self._gpu_room, genome, top.parent),
                    self._sizes(genome)[top.parent],
                )
                fitting = [
                    model for model in self._space.regular.models if room(model) >= old.group
                ]
                for model, factor in product(sorted(fitting, key=room)[:1], self._some(_FACTORS)):
                    tier = replace(top, uplinks=max(1, round(top.uplinks * factor)))
                    wish = swapped(genome, place, refilled(tier, top, size, size))
                    if (run := self._gpu_room(wish, top.parent, model) // old.fold) > 1:
                        [leaves] = self._balanced(replace(old, group=run * old.fold), (0,))
                        yield self._with_leaves(wish, top.parent, leaves)

    def _full_meshes(self, genome: Genome) -> Iterator[Genome]:
        """The fewest leaves of each model, or one more, for a mesh with more or fewer links.

        A mesh grows with its leaves, so neither gene can move alone.
        """
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Attached) and old.dimensions and old.dimensions[0].kind == "mesh":
                mesh = old.dimensions[0]
                for links in sorted({mesh.links, *near(mesh.links)}):
                    wish = with_dimensions(genome, index, 0, replace(mesh, links=links))
                    yield from self._fewest_leaves(wish, index)

    def _meshed_planes(self, genome: Genome) -> Iterator[Genome]:
        """A mesh over each plane in place of the spines, on as many ports or on fewer."""
        match genome.tiers:
            case (Attached() as old, Upper() as top) if not genome.bundles:
                planes = self._planes(old)
                if 1 < (size := self._sizes(genome)[0] // planes) <= top.uplinks + 1:
                    mesh = Dimension("mesh", top.gbps, size, planes, top.uplinks // (size - 1))
                    yield (wish := Genome((replace(old, dimensions=(mesh,)),)))
                    yield from self._full_meshes(wish)

    def _fewest_leaves(self, genome: Genome, index: int) -> Iterator[Genome]:
        old = genome.tiers[index]
        assert isinstance(old, Attached)
        tiers = self._balanced(old, range(-4, 5))
        wishes = {tier.group: self._with_leaves(genome, index, tier) for tier in tiers}
        for model in self._space.regular.models:
            fitting = (g for group, g in wishes.items() if group <= self._gpu_room(g, index, model))
            yield from islice(fitting, 2)

    def _both_sizes(self, genome: Genome) -> Iterator[Genome]:
        """Two dimensions of a tier grow or shrink together, or exchange their sizes."""
        for index, tier in enumerate(genome.tiers):
            if len(tier.dimensions) == 2:
                one, other = tier.dimensions
                for sizes in (
                    (other.size, one.size),
                    *product(stepped(one.size), stepped(other.size)),
                    *zip(scaled(one.size), scaled(other.size), strict=True),
                ):
                    pair = replace(one, size=sizes[0]), replace(other, size=sizes[1])
                    yield swapped(genome, index, replace(tier, dimensions=pair))

    def _full_spines(self, genome: Genome) -> Iterator[Genome]:
        """The fewest upper switches of each model, also with an uplink more or less."""
        sizes = self._sizes(genome)
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper):
                block = ceil_div(old.pod_size or sizes[old.parent], old.planes)
                radixes = {m[old.gbps] for m in self._space.regular.models if old.gbps in m}
                counts = old.uplinks, *stepped(old.uplinks)
                for uplinks, radix in product(counts, sorted(radixes)):
                    tier = replace(old, uplinks=uplinks, switches=ceil_div(block * uplinks, radix))
                    yield self._follow(genome, swapped(genome, index, tier), index, "sizes")

    def _cuts(self, genome: Genome) -> Iterator[Genome]:
        """Planes by port, by rail or by both, with as full switches or the fewest."""
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and isinstance(below := genome.tiers[old.parent], Attached):
                size = self._sizes(genome)[old.parent]
                for rails in divisors(self._planes(below) // below.copies):
                    for planes, stride in ((rails * below.copies, 1), (rails, below.copies)):
                        cut = replace(old, planes=planes, plane_stride=stride)
                        for tier in (refilled(cut, old, size, size), replace(cut, switches=1)):
                            yield self._follow(genome, swapped(genome, index, tier), index, "sizes")
