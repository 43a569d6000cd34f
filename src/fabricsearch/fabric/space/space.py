"""Draw, snap and enumerate legal genomes."""

from collections import Counter
from collections.abc import Iterator
from functools import cached_property, lru_cache, partial
from itertools import combinations, pairwise, permutations, product
from random import Random
from typing import Literal, NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import tier_sizes
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.fabric.space.layout import REMEMBERED, Layout, spanning_tier
from fabricsearch.fabric.space.legal import Legal
from fabricsearch.fabric.space.plain import Plain
from fabricsearch.fabric.space.regular import Outline, Regular
from fabricsearch.fabric.space.values import (
    MOST,
    Choose,
    DeadEnd,
    Odometer,
    at_random,
    divisors,
    nearest,
)

DIMENSION_KINDS: tuple[Literal["mesh", "ring", "global"], ...] = ("mesh", "ring", "global")
_GPU_EIGHTHS = (2, 3, 4, 4, 4, 5, 6, 6, 7, 8)
_MOST_REGULAR_PARTS = 4


class Scope(NamedTuple):
    """The most parts of each kind that a genome may have."""

    attached: int = 4
    tiers: int = 5
    dimensions: int = 2
    bundles: int = 3


FULL_SCOPE = Scope()


class Space:
    """The genomes that the search may propose for one campaign."""

    def __init__(self, campaign: Campaign, scope: Scope = FULL_SCOPE) -> None:
        self._scope = scope
        self.campaign = campaign
        self._bounds = Bounds(campaign)
        self._legal = Legal(campaign)
        self.regular = Regular(campaign, self._legal)
        self.plain = Plain(campaign, self._legal, self.regular)
        self._snapping = self._layout(nearest)
        self._snapping.remember()
        self.sizes = lru_cache(REMEMBERED)(partial(tier_sizes, gpus=campaign.cluster.gpus))
        """The switches in each of some tiers."""
        self.speeds, self.folds = self._legal.speeds, self._legal.folds
        self.gpus, self.server = campaign.cluster.gpus, campaign.cluster.gpus_per_server
        self.nics_cost = self._legal.nics_cost
        self.may_cross = campaign.cluster.port_pairing == "best" or campaign.limits.gpu_forwarding
        """Whether a network may leave servers apart that another one joins."""
        self.dead_ends: Counter[str] = Counter()
        """How often each limit has stopped a genome."""
        self._max_depth = campaign.limits.max_tiers
        self._max_attached = max(
            (min(n[-1], scope.attached) for s in self.speeds if (n := self._legal.copies((), s))),
            default=1,
        )

    def snap(self, wish: Genome) -> Genome | None:
        """The nearest legal genome with the same structure, if there is one."""
        return self._settle(wish, self._snapping) if self.allows(wish) else None

    def draw(self, random: Random) -> Genome | None:
        """A random legal genome, or None after a dead end. Simple structures come most often."""
        if not self.allows(wish := self._sketch(random)):
            return None
        # Without side links, several networks seldom join all servers unless one does so alone.
        plain = not wish.bundles and not any(tier.dimensions for tier in wish.tiers)
        spanning = len(wish.tiers) - 1 if plain and random.random() < 0.8 else None
        return self._settle(wish, self._layout(at_random(random)), spanning)

    @cached_property
    def outlines(self) -> list[Outline]:
        """The outlines of the regular wirings, simplest first."""
        return [
            outline
            for parts in range(1, _MOST_REGULAR_PARTS + 1)
            for outline in self.regular.outlines(self._structures(parts), parts)
        ]

    def _sketch(self, random: Random) -> Genome:
        scope, chance = self._scope, random.random
        gbps = random.choice(self._legal.nic_speeds(()))
        roots = [self._likely_attached(gbps, random)]
        while len(roots) < self._max_attached and chance() < 0.35:
            roots[-1] = replace(roots[-1], copies=1)
            roots.append(self._likely_attached(gbps, random))
        attached = len(roots)
        tiers: list[Attached | Upper] = [*roots]
        while len(tiers) < scope.tiers and chance() < 0.8 / (len(tiers) - attached + 1):
            parent = len(tiers) - 1 if chance() < 0.7 else random.randrange(len(tiers))
            tiers.append(blank_upper(parent))
        for _ in range(scope.dimensions):
            if chance() < (0.7 if len(tiers) == 1 else 0.1):
                index = random.randrange(len(tiers))
                tiers[index] = with_dimension(tiers[index], random.choice(DIMENSION_KINDS))
        bundles = [
            replace(blank_bundle(lower, upper), gbps=gbps)
            for lower, upper in combinations(range(len(tiers)), 2)
            if chance() < (0.6 / (attached - 1) if upper < attached else 0.06)
        ]
        return Genome(tuple(tiers), tuple(bundles[: scope.bundles]))

    def bulk(self, genome: Genome) -> float:
        """Its switches over those of a three-tier Clos of the largest switch, on the same ports."""
        leaves = 0.0
        for tier in genome.tiers:
            if isinstance(tier, Attached):
                leaves += self.gpus * tier.copies / self._legal.free_ports((), tier.gbps)
        return sum(self.sizes(genome.tiers)) / (5 * leaves + 8)

    def everything(self) -> Iterator[Genome | None]:
        """Every legal genome, simplest structures first, and None for each dead end."""
        scope = self._scope
        for parts in range(1, scope.tiers + scope.dimensions + scope.bundles + 1):
            for wish in self._structures(parts):
                layout = self._layout((odometer := Odometer()).choose)
                yield self._settle(wish, layout)
                while odometer.advance():
                    yield self._settle(wish, layout)

    def _layout(self, choose: Choose) -> Layout:
        return Layout(self.campaign, self._legal, self._bounds, choose)

    def _settle(self, wish: Genome, layout: Layout, spanning: int | None = None) -> Genome | None:
        try:
            return _in_order(layout.settle(wish, spanning or spanning_tier(wish)))
        except DeadEnd as dead_end:
            self.dead_ends[dead_end.limit] += 1
            return None

    def allows(self, wish: Genome) -> bool:
        """Whether the structure has its attached tiers first, and is within scope and limits."""
        depths: list[int] = []
        attached = dimensions = 0
        for tier in wish.tiers:
            if isinstance(tier, Upper):
                depths.append(depths[tier.parent] + 1)
            elif len(depths) == attached:
                depths.append(1)
                attached += 1
            else:
                return False
            dimensions += len(tier.dimensions)
        return (
            len(depths) <= self._scope.tiers
            and max(depths) <= self._max_depth
            and attached <= self._max_attached
            and dimensions <= self._scope.dimensions
            and len(wish.bundles) <= self._scope.bundles
        )

    def _likely_attached(self, gbps: int, random: Random) -> Attached:
        """A wish for a share of some switch's ports, more often a large one's, on some rails."""
        radixes = [model.ports.get(gbps, 0) for model in self.campaign.hardware.switches]
        group = random.choices(radixes, weights=radixes)[0] * random.choice(_GPU_EIGHTHS) // 8
        stride = random.choice(divisors(self.campaign.cluster.gpus_per_server))
        return Attached(gbps, group, random.choice((1, 2, MOST)), stride)

    def _structures(self, parts: int) -> Iterator[Genome]:
        """Those with so many tiers, dimensions and bundles together."""
        tiers: tuple[Attached | Upper, ...]
        for size in range(1, min(parts, self._scope.tiers) + 1):
            for attached in range(1, size + 1):
                for parents in product(*map(range, range(attached, size))):
                    tiers = (*[Attached(1, 1)] * attached, *map(blank_upper, parents))
                    if self.allows(Genome(tiers)):
                        yield from _with_side_links(tiers, parts - size, self._scope)


def blank_upper(parent: int) -> Upper:
    """A wish for one block with all the uplinks that fit, and as few switches as will do."""
    return Upper(parent, MOST, MOST, 1)


def blank_bundle(lower: int, upper: int) -> Bundle:
    """A wish for one block with all the links that fit."""
    return Bundle(lower, upper, MOST, MOST)


def plane_count(tier: Attached | Upper) -> int:
    """The distance between a switch of the tier and the next one on the same rail and plane."""
    return tier.stride * tier.copies if isinstance(tier, Attached) else tier.planes


def with_dimension(
    tier: Attached | Upper, kind: Literal["mesh", "ring", "global"]
) -> Attached | Upper:
    """The tier with a wish for one more dimension, as large as fits."""
    return replace(
        tier, dimensions=(*tier.dimensions, Dimension(kind, MOST, MOST, plane_count(tier)))
    )


def _with_side_links(
    tiers: tuple[Attached | Upper, ...], count: int, scope: Scope
) -> Iterator[Genome]:
    pairs = [blank_bundle(*pair) for pair in permutations(range(len(tiers)), 2)]
    places = list(product(range(len(tiers)), DIMENSION_KINDS))
    for bundles in range(max(0, count - scope.dimensions), min(count, scope.bundles) + 1):
        for chosen, added in product(
            product(pairs, repeat=bundles), product(places, repeat=count - bundles)
        ):
            if all(first[0] <= second[0] for first, second in pairwise(added)):
                linked = list(tiers)
                for index, kind in added:
                    linked[index] = with_dimension(linked[index], kind)
                yield Genome(tuple(linked), chosen)


def _in_order(genome: Genome) -> Genome:
    """The genome with its attached tiers sorted, so that fewer genomes repeat a wiring.

    Each tier above then follows the order of its parent.
    """
    tiers = genome.tiers
    if len(tiers) == 1 or not isinstance(tiers[1], Attached):
        return genome
    keys = [(t.stride, t.fold, t.group, t.gbps) for t in tiers if isinstance(t, Attached)]
    order = sorted(range(len(keys)), key=keys.__getitem__)
    above = [(index, tier.parent) for index, tier in enumerate(tiers) if isinstance(tier, Upper)]
    for below in order if above else ():
        order += [index for index, parent in above if parent == below]
    return genome if order == list(range(len(tiers))) else rearranged(genome, order)


def rearranged(genome: Genome, order: list[int]) -> Genome:
    """The listed tiers in that order, without what hangs from any that are left out."""
    places: dict[int, int] = {}
    tiers: list[Attached | Upper] = []
    for old in order:
        tier = genome.tiers[old]
        if isinstance(tier, Attached) or tier.parent in places:
            places[old] = len(tiers)
            tiers.append(
                tier if isinstance(tier, Attached) else replace(tier, parent=places[tier.parent])
            )
    bundles = [
        replace(bundle, lower=places[bundle.lower], upper=places[bundle.upper])
        for bundle in genome.bundles
        if bundle.lower in places and bundle.upper in places
    ]
    return Genome(tuple(tiers), tuple(bundles))
