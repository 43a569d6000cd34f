"""The parents to breed from: NSGA-II's population, and a front for each attachment pattern."""

import heapq
import math
from dataclasses import dataclass
from itertools import count
from random import Random

import moocore
import numpy as np

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.front import Point, Points, as_points
from fabricsearch.search.match import MATCH
from fabricsearch.search.tuning import Tuning


@dataclass(slots=True, eq=False)
class Parent:
    """A scored genome. Its point is in units of a match's tolerance."""

    genome: Genome
    point: Point
    niche: "Niche"
    handicap: float
    level: int
    children: float = 0
    alive: bool = True


@dataclass(slots=True, eq=False)
class Niche:
    members: list[Parent]
    children: int = 0


class Archive:
    """Keeps each genome that no other of its niche is as good as."""

    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self._niches: dict[tuple[int, ...], Niche] = {}
        self._heap: list[tuple[float, int, Parent]] = []
        self._order = count()
        self.population: list[Parent] = []
        self._fitness: list[tuple[int, float]] = []
        self._newcomers: list[Parent] = []
        self._front = np.zeros((3, 0), dtype=np.float32)

    def add(self, genome: Genome, scores: Point) -> float | None:
        """Take in a scored genome. Returns its gap to the front if it was kept."""
        cost, time, fragility = point = _in_tolerances(scores, self._tuning.thrift)
        name = _niche(genome, self._tuning.niche_kind)
        niche = self._niches.get(name) or self._niches.setdefault(name, Niche([]))
        rivals, beaten, children = niche.members, False, 0.0
        for rival in rivals:
            rival_cost, rival_time, rival_fragility = rival.point
            if rival_cost <= cost and rival_time <= time and rival_fragility <= fragility:
                return None
            if cost <= rival_cost and time <= rival_time and fragility <= rival_fragility:
                rival.alive, beaten = False, True
                if rival_cost + rival_time + rival_fragility < cost + time + fragility + 1:
                    children = max(children, rival.children * self._tuning.inherit)
        if beaten:
            rivals[:] = [rival for rival in rivals if rival.alive]
        gap = self.gap(point)
        parts = (
            len(genome.tiers) + len(genome.bundles) + sum([len(t.dimensions) for t in genome.tiers])
        )
        parent = Parent(
            genome,
            point,
            niche,
            self._tuning.parsimony * parts,
            int(2 * math.log1p(max(0, gap))),
            children,
        )
        rivals.append(parent)
        heapq.heappush(
            self._heap, (self._priority(max(0, gap), parent), -next(self._order), parent)
        )
        if gap < 0 or len(self._front[0]) < self._tuning.population:
            self._newcomers.append(parent)
            if len(self._newcomers) * 32 > len(self.population):
                self._survive()
        return gap

    def gap(self, point: Point) -> float:
        """How far the point must move in every objective to reach the front. Negative if ahead."""
        if not self._front.size:
            return -1.0
        behind = np.array(point, dtype=np.float32)[:, None] - self._front
        least = behind.min(axis=0)
        nearest = least.argmax()
        gap = float(least[nearest])
        if gap < 0:
            return gap
        return gap + self._tuning.alpha * math.sqrt(sum(behind[:, nearest].tolist()))

    def tournament(self, random: Random) -> Parent:
        """The better of two members of the population, by rank and then crowding."""
        size = len(self.population)
        first, second = int(random.random() * size), int(random.random() * size)
        return self.population[first if self._fitness[first] <= self._fitness[second] else second]

    def most_promising(self, children: int) -> Parent:
        """The parent that is nearest the front, allowing for how often it has been bred from.

        Priorities only worsen, so the heap's are lower bounds, which are checked when on top.
        """
        while True:
            known, order, parent = self._heap[0]
            if not parent.alive:
                heapq.heappop(self._heap)
                continue
            gap = max(0, self.gap(parent.point))
            if self._priority(gap, parent) <= known + 0.1:
                parent.children += children
                parent.niche.children += children
                heapq.heapreplace(self._heap, (self._priority(gap, parent), order, parent))
                return parent
            heapq.heapreplace(self._heap, (self._priority(gap, parent), order, parent))

    def _priority(self, gap: float, parent: Parent) -> float:
        tuning = self._tuning
        return (
            gap
            + parent.handicap
            + tuning.wear * math.sqrt(parent.children)
            + tuning.niche_wear * math.sqrt(parent.niche.children)
        )

    def _survive(self) -> None:
        """NSGA-II's survival: whole ranks in turn, and never less than the whole first rank."""
        members = [p for p in self.population + self._newcomers if p.alive]
        self._newcomers = []
        points = as_points(member.point for member in members)
        ranks = moocore.pareto_rank(points)
        self.population, self._fitness = [], []
        for rank in np.unique(ranks).tolist():
            if len(self.population) >= self._tuning.population:
                break
            layer = np.flatnonzero(ranks == rank)
            self.population += [members[index] for index in layer.tolist()]
            self._fitness += [(rank, -distance) for distance in crowding(points[layer]).tolist()]
        self._front = np.ascontiguousarray(points[ranks == ranks.min()].T, dtype=np.float32)


def crowding(points: Points) -> Points:
    """NSGA-II's crowding distance. An objective on which all points agree adds nothing."""
    distances = np.zeros(len(points))
    for values in points.T:
        order = np.argsort(values, kind="stable")
        if (span := values[order[-1]] - values[order[0]]) > 0:
            distances[order[1:-1]] += (values[order[2:]] - values[order[:-2]]) / span
            distances[order[[0, -1]]] = np.inf
    return distances


def _in_tolerances(scores: Point, thrift: float) -> Point:
    cost, step_time_s, fragility = scores
    cost = math.log(cost + 1e-9) / MATCH.cost
    return (
        cost,
        math.log(step_time_s) / MATCH.step_time + thrift * cost,
        fragility / MATCH.resilience + thrift * cost,
    )


def _niche(genome: Genome, kind: int) -> tuple[int, ...]:
    niche = [len(genome.tiers), len(genome.bundles)] if kind != 2 else []
    for tier in genome.tiers:
        if kind != 2:
            niche.append(len(tier.dimensions))
        if kind == 3:
            niche += [
                x for d in tier.dimensions for x in (len(d.kind), d.stride, d.size.bit_length())
            ]
            if not isinstance(tier, Attached):
                niche += (tier.planes, tier.pod_size.bit_length())
        if isinstance(tier, Attached):
            niche += (
                tier.gbps,
                tier.copies,
                tier.stride,
                tier.fold,
                tier.group if kind in (1, 2) else (tier.group - 1).bit_length(),
            )
    return tuple(niche)
