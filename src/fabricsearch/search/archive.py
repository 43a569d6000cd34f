"""The parents to breed from: NSGA-II's population, and a front for each niche."""

import heapq
import math
from collections import defaultdict, deque
from itertools import count
from typing import NamedTuple

import moocore
import numpy as np

from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import part_count
from fabricsearch.search.front import Point, Points, as_points
from fabricsearch.search.match import MATCH, NEAR_FASTEST
from fabricsearch.search.niches import Niche, Parent, niche_of
from fabricsearch.search.tuning import Tuning

_LEAST_POPULATION = 64
_NEWCOMERS_SHARE = 1 / 32
"""The population is sorted again once it has this share of newcomers."""
_BREADTH_WEIGHT = 0.2
_STALE_PRIORITY = 0.1
_LEADERS = 128
_SLOW = 0.2
"""A step that is this share longer than the fastest is as slow as any."""
_HALF_TUNED = 100
"""The children that half tune a niche."""


class Find(NamedTuple):
    """A genome that its niche has taken in, and how it then stood to the front."""

    parent: Parent
    gap: float
    is_fast: bool


class Archive:
    """Keeps the genomes that no other of their niche is about as good as.

    A niche that is behind the front today may be a few mutations from leading it, and the
    population alone would forget it.
    """

    def __init__(self, tuning: Tuning, dice: Dice) -> None:
        self._tuning = tuning
        self._dice = dice
        self._niches: dict[tuple[object, ...], Niche] = defaultdict(Niche)
        self._queue: list[tuple[float, int, Parent, Niche]] = []
        """A heap of the niches' members by priority, the newest first among equals."""
        self._order = count(0, -1)
        self._population: list[Parent] = []
        """Fittest first: by rank, then by crowding distance."""
        self._newcomers: list[Parent] = []
        self._leaders: dict[tuple[int, int], deque[Genome]] = {}
        self._front = np.zeros((3, 0), dtype=np.float32)
        self._fastest_s = math.inf

    def add(self, genome: Genome, scores: Point) -> Find | None:
        """Take in a scored genome."""
        point, niche = self._in_tolerances(scores), self._niches[niche_of(genome)]
        if niche.beats(point):
            return None
        gap, self._fastest_s = self.gap(point), min(self._fastest_s, scores[1])
        parent = Parent(genome, point, self._handicap(genome, scores[1], gap), scores)
        if is_admitted := niche.admit(parent, self._tuning.grain):
            entry = self._priority(parent, niche, gap), next(self._order), parent, niche
            heapq.heappush(self._queue, entry)
            if gap <= 0:
                self._leaders.setdefault(_ports(genome), deque(maxlen=_LEADERS)).append(genome)
        if gap <= 0 or self._front.shape[1] < _LEAST_POPULATION:
            self._newcomers.append(parent)
            if len(self._newcomers) > _NEWCOMERS_SHARE * len(self._population):
                self._survive()
        return Find(parent, gap, self.is_fast(parent)) if is_admitted else None

    def is_fast(self, parent: Parent) -> bool:
        """Return whether it is near the fastest so far."""
        return parent.scores[1] <= (1 + NEAR_FASTEST) * self._fastest_s

    def tournament(self) -> Parent:
        """The fitter of two members of the population."""
        size = len(self._population)
        return self._population[min(self._dice.below(size), self._dice.below(size))]

    def leader_like(self, genome: Genome) -> Genome | None:
        """One of the latest to advance the front with as many GPU ports of as much bandwidth."""
        leaders = self._leaders.get(_ports(genome))
        return self._dice.pick(leaders) if leaders else None

    def most_promising(self, children: int) -> Parent:
        """The parent nearest the front, allowing for its handicap and its wear.

        Priorities only worsen, so the heap's are lower bounds, which are checked when on top.
        """
        while True:
            known, order, parent, niche = self._queue[0]
            if not parent.alive:
                heapq.heappop(self._queue)
                continue
            gap = self.gap(parent.point)
            if chosen := self._priority(parent, niche, gap) <= known + _STALE_PRIORITY:
                parent.children += children
                niche.children += children
            heapq.heapreplace(
                self._queue, (self._priority(parent, niche, gap), order, parent, niche)
            )
            if chosen:
                return parent

    def gap(self, point: Point) -> float:
        """How far the point must move in every objective to reach the front; less than 0 beyond it.

        A little is added for its whole distance, or a tie in one objective would excuse the rest.
        """
        if not self._front.size:
            return 0
        behind = np.array(point, dtype=np.float32)[:, None] - self._front
        least = behind.min(axis=0)
        nearest = least.argmax()
        if (gap := float(least[nearest])) < 0:
            return gap
        return gap + _BREADTH_WEIGHT * math.sqrt(sum(behind[:, nearest].tolist()))

    def behind(self, scores: Point) -> float:
        """The `gap` of any scores."""
        return self.gap(self._in_tolerances(scores))

    def _handicap(self, genome: Genome, step_time_s: float, gap: float) -> float:
        """Most finds are children of recent finds, and people buy near the fastest."""
        tuning = self._tuning
        slowness = min(1, (step_time_s / self._fastest_s - 1) / _SLOW)
        lead = min(1, max(0, -gap / tuning.full_lead))
        return tuning.parsimony * part_count(genome) + tuning.focus * slowness - tuning.lead * lead

    def _priority(self, parent: Parent, niche: Niche, gap: float) -> float:
        tuning = self._tuning
        weight = tuning.youth + niche.children / (niche.children + _HALF_TUNED)
        return weight * max(0, gap) + parent.handicap + tuning.wear * math.sqrt(parent.children)

    def _in_tolerances(self, scores: Point) -> Point:
        """Cost is also charged to the other two, so that paying more for nothing is dominated."""
        cost, step_time_s, fragility = scores
        cost = math.log(cost + 1e-9) / MATCH.cost
        charge = self._tuning.thrift * cost
        return (
            cost,
            math.log(step_time_s) / MATCH.step_time + charge,
            fragility / MATCH.resilience + charge,
        )

    def _survive(self) -> None:
        """NSGA-II's survival: whole ranks in turn, and never less than the whole first rank."""
        members = self._population + self._newcomers
        points = as_points(member.point for member in members)
        ranks = moocore.pareto_rank(points)
        self._population, self._newcomers = [], []
        for rank in np.unique(ranks):
            if len(self._population) < _LEAST_POPULATION:
                layer = np.flatnonzero(ranks == rank)
                order = np.argsort(-crowding(points[layer]), kind="stable")
                self._population += [members[index] for index in layer[order].tolist()]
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


def _ports(genome: Genome) -> tuple[int, int]:
    attached = [tier for tier in genome.tiers if isinstance(tier, Attached)]
    return len(attached), sum([tier.gbps * tier.copies for tier in attached])
