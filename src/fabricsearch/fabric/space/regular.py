"""Regular wirings: every way of attaching the GPUs, under every structure of few parts.

Some wirings are good only if many genes agree, such as that links stay within a rail, that a mesh
covers a whole plane and that links fill the ports that are left. Chance seldom gets them all right,
and changing one gene at a time does not lead there. Here they follow from a few free choices.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from functools import cache
from math import gcd
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.pricing.catalogue import Ports
from fabricsearch.fabric.shape import attached_size, ceil_div, upper_size
from fabricsearch.fabric.space.legal import Legal, with_ports
from fabricsearch.fabric.space.values import MOST, between, divisors, nearest

Networks = tuple[tuple[int, int], ...]
"""For each attached tier, the speed and the number of the ports that a GPU has on it."""
Model = dict[int, int]
"""A switch's ports at each speed."""

_GPU_EIGHTHS = (2, 3, 4, 4, 4, 4, 5, 6, 6, 7)
_FILLS = (1, 1, 1, 1, 2, 2, 4, 8)
"""Links between switches take one part in so many of the ports that are left."""
MOST_FOLD = 32
_MOST_WAYS = 400
"""Many NICs give far more ways to share ports among several tiers, so those are sampled."""


class Outline(NamedTuple):
    """Structures that differ only in their dimensions' kinds, and the ways to attach GPUs."""

    parts: int
    is_joined: bool
    """If not, some attached tier has no links to other switches, so GPUs must relay for it."""
    structures: list[Genome]
    ways: list[Networks]


class _Cut(NamedTuple):
    """A tier, as the links from it see it."""

    size: int
    planes: int
    links: int
    """On each switch, for each set of links."""


class Regular:
    """Makes wishes for regular wirings."""

    def __init__(self, campaign: Campaign, legal: Legal) -> None:
        self._legal = legal
        self._gpus = campaign.cluster.gpus
        self._rails = divisors(campaign.cluster.gpus_per_server)
        self._folds = between(2, MOST_FOLD, divisors(self._gpus), (2, 4, 8, 16, 32))
        self.models: list[Model] = [model.ports for model in campaign.hardware.switches]
        self.ways = cache(self._ways)
        """The ways to share a GPU's ports among so many attached tiers."""

    def outlines(self, structures: Iterable[Genome], parts: int) -> Iterator[Outline]:
        """Of these structures of so many parts, those in which no links double others."""
        alike: dict[object, list[Genome]] = defaultdict(list)
        for structure in filter(_is_whole, structures):
            tiers = [(getattr(t, "parent", None), len(t.dimensions)) for t in structure.tiers]
            alike[*tiers, structure.bundles].append(structure)
        for group in alike.values():
            if ways := self.ways(sum(isinstance(t, Attached) for t in group[0].tiers)):
                yield Outline(parts, 1 not in _link_sets(group[0])[: len(ways[0])], group, ways)

    def _ways(self, count: int) -> list[Networks]:
        if not count:
            return [()]
        ways = [way for rest in self.ways(count - 1) for way in self._with_one_more(rest)]
        is_long = count > 1 and len(ways) > _MOST_WAYS
        return sorted(Random(count).sample(ways, _MOST_WAYS)) if is_long else ways

    def _with_one_more(self, networks: Networks) -> Iterator[Networks]:
        """A further tier has no faster ports than the last, and no more if they are as fast."""
        load: Ports = ()
        for ports in networks:
            load = with_ports(load, *ports)
        last = networks[-1] if networks else (MOST, MOST)
        for gbps in self._legal.speeds:
            for copies in self._legal.copies(load, gbps) if gbps <= last[0] else ():
                if (gbps, copies) <= last:
                    yield (*networks, (gbps, copies))

    def wish(self, outline: Outline, networks: Networks, random: Random) -> Genome:
        """One on those ports, with any switch, rails and fold.

        A further network crosses the one before it, by its stride or by a fold, or lies beside it.
        """
        structure, gbps = random.choice(outline.structures), networks[0][0]
        model, eighths = self._model(gbps, 1, random), random.choice(_GPU_EIGHTHS)
        evenly = model[gbps] // _link_sets(structure)[0]
        group = evenly if eighths == 4 else model[gbps] * eighths // 8
        rails = random.choice((*self._rails, 1, self._rails[-1], self._rails[-1]))
        fold = random.choice(self._folds) if random.random() < 0.4 / len(networks) ** 2 else 1
        attached = [self._attached(networks[0], group, rails, fold, random)]
        for ports in networks[1:]:
            last, luck = attached[-1], random.random()
            stride, fold = last.stride, 1
            across = ceil_div(self._gpus, stride * last.group)
            if luck < 0.35:
                any_fold = random.choice(self._folds)
                stride *= random.choice((last.group, last.group, across, any_fold))
            elif luck < 0.75:
                fold = random.choice((across, 2 * across, *self._folds))
                fold = max(1, min(last.group // 2, fold))
            else:
                stride = random.choice(self._rails)
            attached.append(self._attached(ports, group * gbps // ports[0], stride, fold, random))
        return self._above(attached, structure, model, random)

    def rebuilt(self, attached: Sequence[Attached], outline: Outline, random: Random) -> Genome:
        """One on these attached tiers."""
        model = self._model(attached[0].gbps, attached[0].group + 1, random)
        return self._above(attached, random.choice(outline.structures), model, random)

    def _above(
        self, attached: Sequence[Attached], structure: Genome, model: Model, random: Random
    ) -> Genome:
        """Links between switches have one speed, and each tier's sets of them share its ports."""
        speeds = [gbps for gbps in self._legal.speeds if gbps in model] or [attached[0].gbps]
        gbps = max(random.choice(speeds), random.choice((attached[0].gbps, speeds[-1], speeds[-1])))
        radix, fill = model.get(gbps, 1), random.choice(_FILLS)
        tiers: list[Attached | Upper] = []
        cuts: list[_Cut] = []
        for blank, sets in zip(structure.tiers, _link_sets(structure), strict=True):
            tier: Attached | Upper
            if isinstance(blank, Attached):
                tier = attached[len(tiers)]
                down = ceil_div(tier.group * radix, model.get(tier.gbps, MOST))
                size, planes = attached_size(tier, self._gpus), self._planes(tier, random)
            else:
                down = max(1, random.choice((radix // sets, radix * 3 // 4))) if sets > 1 else radix
                below = cuts[blank.parent]
                if tiers[
                    blank.parent
                ].dimensions:  # They can join planes that no upper switch does.
                    below = below._replace(planes=below.planes * random.choice((1, 2, 3)))
                tier = _upper(replace(blank, gbps=gbps), below, down, sets == 1, random)
                size, fill = upper_size(tier, below.size), random.choice(_FILLS)
                planes = tier.planes * random.choice((1, tier.switches, tier.switches))
            cuts.append(_Cut(size, planes, max(1, (radix - down) // max(1, sets - 1) // fill)))
            dimensions = _dimensions(blank.dimensions, gbps, cuts[-1], random)
            tiers.append(replace(tier, dimensions=tuple(dimensions)))
        bundles = []
        for bundle in structure.bundles:
            lower, upper = cuts[bundle.lower], cuts[bundle.upper]
            planes = min(lower.planes, upper.planes)
            bundles.append(replace(bundle, gbps=gbps, uplinks=lower.links, planes=planes))
        return Genome(tuple(tiers), tuple(bundles))

    def _model(self, gbps: int, ports: int, random: Random) -> Model:
        """A switch with so many ports of the speed if there is one, and more often a large one."""
        counts = [model.get(gbps, 0) for model in self.models]
        return random.choices(self.models, [n * n * (n >= ports or 1e-9) for n in counts])[0]

    def _attached(
        self, ports: tuple[int, int], group: int, stride: int, fold: int, random: Random
    ) -> Attached:
        """A leaf tier whose switches are about equally full."""
        floor = self._legal.floor
        rail, run = ceil_div(floor.leaf_span, stride * fold), max(1, group // fold)
        if random.random() < 0.7:
            run = ceil_div(rail, ceil_div(rail, run))
        else:
            run = nearest(divisors(rail), run)
        return floor.in_halls(Attached(ports[0], run * fold, ports[1], stride, fold))

    def _planes(self, tier: Attached, random: Random) -> int:
        """Mostly one for each rail and port."""
        rails = gcd(tier.stride, self._rails[-1])
        return tier.copies * (rails if random.random() < 0.65 else random.choice(divisors(rails)))


def top_switches(block: int, uplinks: int, down: int) -> int:
    """The fewest switches, of so many ports down, that each get the same links from one below."""
    least = ceil_div(block * uplinks, down)
    return next((count for count in divisors(uplinks) if count >= least), least)


def _upper(blank: Upper, below: _Cut, down: int, is_top: bool, random: Random) -> Upper:
    block = ceil_div(below.size, below.planes)
    if not is_top:
        block = ceil_div(block, max(random.choice((1, 2, 4, 8)), ceil_div(block, down)))
    switches = top_switches(block, below.links, down)
    pod_size = 0 if is_top else block * below.planes
    return Upper(blank.parent, blank.gbps, below.links, switches, pod_size, below.planes)


def _dimensions(
    blanks: tuple[Dimension, ...], gbps: int, tier: _Cut, random: Random
) -> Iterator[Dimension]:
    """Together they span a plane: each joins the groups of the one before it."""
    size, stride = 1, tier.planes
    for place, blank in enumerate(blanks, 1):
        members, links = ceil_div(tier.size, stride * size), tier.links
        if blank.kind != "global":
            stride *= size
            root = nearest(divisors(members), round(members**0.5))
            size = max(2, members if place == len(blanks) else root)
            links //= size - 1 if blank.kind == "mesh" else 2
        elif size == 1:
            size = max(2, members // random.choice((2, 4, 8, 16, members, members)))
        yield Dimension(blank.kind, gbps, size, stride, max(1, links))


def _is_whole(structure: Genome) -> bool:
    """Whether no tier has two above it, and each bundle joins another pair of attached tiers."""
    parents = [tier.parent for tier in structure.tiers if isinstance(tier, Upper)]
    pairs = [(bundle.lower, bundle.upper) for bundle in structure.bundles]
    attached = len(structure.tiers) - len(parents)
    joins = {(low, high) for low, high in pairs if low < high < attached}
    return parents == sorted(set(parents)) and pairs == sorted(joins)


def _link_sets(structure: Genome) -> list[int]:
    """For each tier: its links down, those to each tier above, its dimensions and its bundles."""
    sets = [1 + len(tier.dimensions) for tier in structure.tiers]
    for tier in structure.tiers:
        if isinstance(tier, Upper):
            sets[tier.parent] += 1
    for bundle in structure.bundles:
        sets[bundle.lower] += 1
        sets[bundle.upper] += 1
    return sets
