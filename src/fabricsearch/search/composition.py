"""Put the best single networks side by side, for each way of sharing a GPU's ports among them.

Networks side by side each carry their share of the traffic, so their costs add up, and the slowest
sets the pace. That gives an estimate of a combination's scores, by which it is pruned and ordered.
"""

import heapq
import math
from bisect import bisect
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cached_property, partial
from itertools import islice, product
from operator import attrgetter
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.space.regular import Networks
from fabricsearch.fabric.space.space import Space
from fabricsearch.fabric.space.values import MOST, divisors
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import Editor, Tier, attached_count, side_by_side
from fabricsearch.search.front import Point
from fabricsearch.search.share import Share

_BATCH, _OFFERS, _LONGEST_REST = 4, 9, 8
_MOST_PORTS_OF_THREE = 4
_MOST_BEHIND = 1.0
"""In tolerances. A combination whose estimate is further behind the front is not tried."""
_WEAR = 0.3
"""A way counts as this much further behind, times the root of the turns that it has had."""


class _Rails(NamedTuple):
    stride: int
    fold: int
    apart: int
    """The sets of rails that the network does not join to each other."""


class _Single(NamedTuple):
    """A scored wiring of one network."""

    step_s: float
    port_cost: float
    """Of its switches and cables, for each of a GPU's ports."""
    fragility: float
    gpu_gbps: int
    rails: _Rails
    genome: Genome


_Shelf = dict[_Rails, list[_Single]]
_STEP, _PORT_COST = attrgetter("step_s"), attrgetter("port_cost")


@dataclass(slots=True, eq=False)
class _Way:
    """A way of sharing the ports, and the nearest to the front that it has come."""

    networks: Networks
    turns: int = 0
    best: Point | None = None
    behind: float = 0

    def __lt__(self, other: "_Way") -> bool:
        return self._priority() < other._priority()

    def _priority(self) -> tuple[float, int]:
        return self.behind + _WEAR * math.sqrt(self.turns), sum(n for _, n in self.networks)


class Composer(Editor):
    """Keeps a front of cost and step time for each speed, number of ports and rails."""

    def __init__(self, space: Space, dice: Dice, behind: Callable[[Point], float]) -> None:
        """`behind` gives the distance of some scores from the front, in tolerances."""
        super().__init__(space, dice)
        self._behind, self._fastest_s = behind, math.inf
        self._singles: dict[tuple[int, int], _Shelf] = defaultdict(dict)
        self._batch: Iterator[Genome] = iter(())
        self._rest = self._barren = 0
        self._out: dict[Genome, _Way] = {}

    @cached_property
    def _ways(self) -> list[_Way]:
        """A heap."""
        ways = self._space.regular.ways
        threes = [way for way in ways(3) if sum(n for _, n in way) <= _MOST_PORTS_OF_THREE]
        return sorted(map(_Way, [*ways(2), *threes]))

    def take_share(self, share: Share) -> None:
        """Leave the other ways to other copies."""
        self._ways, self._batch = sorted(share.of(self._ways)), iter(())

    def tell(self, genome: Genome, point: Point) -> None:
        """Take in a scored genome, whoever proposed it."""
        if way := self._out.pop(genome, None):
            way.best = min(point, way.best or point, key=self._behind)
        self._fastest_s = min(self._fastest_s, point[1])
        leaves = genome.tiers[0]
        if isinstance(leaves, Attached) and attached_count(genome) == 1 and not genome.bundles:
            ports, (cost, step_s, fragility) = (leaves.gbps, leaves.copies), point
            try:
                port_cost = max(0, cost - self._space.nics_cost((ports,))) / leaves.copies
            except Unbuildable:  # A saved design is not checked against the catalogue.
                return
            stairs = self._singles[ports].setdefault(rails := self._rails(leaves, genome), [])
            _insert(stairs, _Single(step_s, port_cost, fragility, math.prod(ports), rails, genome))

    def propose(self, is_new: Callable[[Genome], bool]) -> Genome | None:
        """None if the way whose turn it is has nothing new that is near enough to the front.

        It then lets one more call pass for each such turn in a row.
        """
        if genome := next(self._batch, None):
            return genome
        self._rest -= 1
        if self._rest > 0 or not self._ways:
            return None
        way = self._ways[0]
        way.turns += 1
        if way.best:
            way.behind = max(0, self._behind(way.best))
        heapq.heapreplace(self._ways, way)
        self._batch = islice(self._combinations(way, is_new), _BATCH)
        genome = next(self._batch, None)
        self._rest = self._barren = 0 if genome else min(_LONGEST_REST, self._barren + 1)
        return genome

    def _rails(self, leaves: Attached, genome: Genome) -> _Rails:
        rails = self._planes(leaves) // leaves.copies
        above = [t for t in genome.tiers if isinstance(t, Upper) and t.parent == 0]
        cuts = [t.planes * t.plane_stride for t in above] + [d.stride for d in leaves.dimensions]
        apart = math.gcd(rails, *(max(1, cut // leaves.copies) for cut in cuts))
        return _Rails(leaves.stride, leaves.fold, apart)

    def _combinations(self, way: _Way, is_new: Callable[[Genome], bool]) -> Iterator[Genome]:
        """The way's new genomes, those with the best estimates first."""
        total = sum(map(math.prod, way.networks))
        shelves = [self._shelf(gbps, copies, total) for gbps, copies in way.networks]
        if not all(shelves):
            return
        drawn = self._balanced(shelves, total)
        behind = {parts: self._behind(self._estimate(way.networks, parts)) for parts in drawn}
        for parts in sorted(behind, key=behind.__getitem__):
            if behind[parts] > _MOST_BEHIND:
                return
            for genome in map(self._space.snap, self._wishes(way.networks, parts)):
                if genome and is_new(genome):
                    self._out[genome] = way
                    yield genome

    def _shelf(self, gbps: int, copies: int, total: int) -> _Shelf:
        """The fronts of so many ports of a speed, or of as many as give about the total."""
        counts = [n for speed, n in self._singles if speed == gbps and n >= copies]
        wanted = self._dice.pick((copies, total / gbps, total / gbps))
        count = min(counts, key=lambda n: abs(n - wanted), default=0)
        return self._singles.get((gbps, count), {})

    def _balanced(self, shelves: list[_Shelf], total: int) -> Iterator[tuple[_Single, ...]]:
        """Unlike networks, among each share's cheapest few that keep up with one that is drawn."""
        pick, step_s = self._dice.pick, partial(self._step_s, total=total)
        pace_s = step_s(pick(pick(list(pick(shelves).values()))))
        offers = []
        for shelf in shelves:
            fitting = [f[n - 1] for f in shelf.values() if (n := bisect(f, pace_s, key=step_s))]
            offers.append(heapq.nsmallest(_OFFERS // len(shelves), fitting, key=_PORT_COST))
        for parts in product(*offers):
            if len({(part.genome.tiers[0].gbps, part.rails) for part in parts}) == len(parts) and (
                self._space.may_cross or len({part.rails.apart for part in parts}) == 1
            ):
                yield parts

    def _step_s(self, single: _Single, total: int) -> float:
        """If it carried only its share of the traffic of GPUs with that much bandwidth."""
        return self._fastest_s + (single.step_s - self._fastest_s) * single.gpu_gbps / total

    def _estimate(self, networks: Networks, parts: tuple[_Single, ...]) -> Point:
        total = sum(map(math.prod, networks))
        cost = sum(part.port_cost * n for part, (_, n) in zip(parts, networks, strict=True))
        step_s = max(self._step_s(part, total) for part in parts)
        left = 1 - max(networks)[0] / total
        fragility = min(-left * self._fastest_s / step_s, *(part.fragility for part in parts))
        return cost + self._space.nics_cost(networks), step_s, fragility

    def _wishes(self, networks: Networks, parts: tuple[_Single, ...]) -> Iterator[Genome]:
        """Where a network need not join all servers, one may also be leaves with no links."""
        sides = [self._cut(part.genome, n) for part, (_, n) in zip(parts, networks, strict=True)]
        yield side_by_side(*sides)
        if self._space.may_cross:
            gbps, copies = networks[place := self._dice.below(len(sides))]
            rails = self._dice.pick(divisors(self._space.server))
            sides[place] = (Attached(gbps, MOST, copies, rails),)
            yield side_by_side(*sides)

    def _cut(self, genome: Genome, copies: int) -> tuple[Tier, ...]:
        """The planes of a network that so many of a GPU's ports reach."""
        leaves = genome.tiers[0]
        assert isinstance(leaves, Attached)
        return self._with_leaves(genome, 0, replace(leaves, copies=copies)).tiers


def _insert(front: list[_Single], new: _Single) -> None:
    """Its steps rise and its costs fall."""
    place = end = bisect(front, new.step_s, key=_STEP)
    if not place or new.port_cost < front[place - 1].port_cost:
        while end < len(front) and front[end].port_cost >= new.port_cost:
            end += 1
        front[place:end] = [new]
