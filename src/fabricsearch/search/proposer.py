"""Steady-state NSGA-II: propose one new genome at a time, with no generation barrier."""

from collections import Counter, deque
from collections.abc import Iterator
from itertools import compress, islice
from random import Random

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.allowances import Allowances
from fabricsearch.search.archive import Archive
from fabricsearch.search.climber import Climber, Scout
from fabricsearch.search.dice import Dice
from fabricsearch.search.evidence import Unscored
from fabricsearch.search.front import Point, Points, as_points, non_dominated, point_of
from fabricsearch.search.mating import FREE_BULK, Couple, Mating
from fabricsearch.search.near_misses import NearMisses
from fabricsearch.search.niches import Parent
from fabricsearch.search.survey import Survey
from fabricsearch.search.tuning import TUNED, Tuning
from fabricsearch.simulate.result import Result

_BROOD = 8
_LEAST_FIRST_DRAWS = 150
_MISSES_A_RESULT = 50
"""With so many near misses for each saved result, half the mothers are near misses."""
_WHOLE_LOG = 2000
_SIFT_EVERY = 16_384
_CATCH_UP = 8
_ROUNDS = 500
_TRIES = 60
_SWEEP_STEPS = 400


class Proposer:
    """Proposes legal genomes, none of them twice."""

    def __init__(
        self, space: Space, seed: int, tuning: Tuning = TUNED, budget: int = 100_000
    ) -> None:
        self.is_dry = False
        """Whether it has nothing more to propose."""
        self.exhausted = False
        """Whether that is because it has proposed every genome of the space."""
        self.near_misses = NearMisses()
        self.offered: deque[Genome] = deque()
        """Children of `couples`, bred elsewhere. Those that are new stand in for its own."""
        self.space = space
        self._tuning = tuning
        self._random = Random(seed)
        self._dice = Dice(self._random)
        self.survey = Survey(space, self._random)
        self._first_draws = min(tuning.first_draws, max(_LEAST_FIRST_DRAWS, budget // 6))
        self._mating = Mating(space, self._dice, tuning)
        self._archive = Archive(tuning, self._dice)
        self._climber = Climber(space, self._dice, self._archive)
        self._scout = Scout(space, self._dice, self._archive)
        self.allowances = Allowances(tuning)
        self._seen: set[Design] = set()
        self._wished: set[int] = set()
        """Hashes of the wishes so far, which spare the snapping of a repeat."""
        self._sweep = space.everything()
        self._brood: list[Parent] = []
        self.scored = 0
        self._arrivals: list[tuple[Genome, Point]] = []
        self._backlog: list[tuple[Genome, Point]] = []

    @property
    def dead_ends(self) -> Counter[str]:
        """How often each limit has stopped a genome before it was proposed."""
        return self.space.dead_ends

    def understudy(self, seed: int) -> "Proposer":
        """One with no parents yet, which will only breed. Neither repeats what the other saw."""
        tuning = self._tuning._replace(draw_share=0)
        other = Proposer(self.space, seed, tuning)
        other._seen = self._seen
        return other

    def couples(self, count: int) -> list[Couple]:
        """Parents whose children may be `offered`. Something must have been scored."""
        self._file_arrivals()
        return [self._couple() for _ in range(count)]

    def can_breed_from(self, design: Design) -> bool:
        """Whether it is a genome whose structure this campaign allows."""
        return isinstance(design, Genome) and self.space.allows(design)

    def claim(self, design: Design) -> bool:
        """Never propose this design. Whether it is new."""
        is_new = design not in self._seen
        self._seen.add(design)
        return is_new

    def tell(self, result: Result) -> None:
        """Take in a saved screen result."""
        self._seen.add(result.design)
        design, point = result.design, point_of(result)
        if (
            point
            and isinstance(design, Genome)
            and (result.source == "search" or self.space.allows(design))
        ):
            self.scored += 1
            self._arrivals.append((design, point))
            if not self.scored % _SIFT_EVERY:
                self._sift()

    def refused(self, design: Design, limit: str, excess: float = 0) -> None:
        """Take in a proposal that ended unsaved, and by what share it is over a limit."""
        if not isinstance(design, Genome):
            return
        if limit == "beaten":
            self.allowances.judged(design, 0)
        self.allowances.forget(design)
        if excess and self.space.allows(design):
            self.near_misses.add(design, excess)

    def promising(self, front: Points) -> list[Unscored]:
        """The wirings that were put off, and might extend that front."""
        self._file_arrivals()
        return self.allowances.promising(front)

    def propose(self) -> Genome | None:
        """A new genome, or None if none is left, or none has turned up in a long hunt."""
        self._file_arrivals()
        for genome in self._candidates():
            if genome and self.claim(genome):
                return genome
        self.is_dry = True
        return None

    def _sift(self) -> None:
        """Of a whole log, archive the front at once and the rest bit by bit, so as not to stall."""
        if len(arrivals := self._arrivals) > _WHOLE_LOG:
            leading = non_dominated(as_points(point for _, point in arrivals))
            self._backlog += compress(arrivals, ~leading)
            self._arrivals = list(compress(arrivals, leading))

    def _file_arrivals(self) -> None:
        self._sift()
        arrivals, self._arrivals = self._arrivals, []
        for genome, point in arrivals + self._backlog[-_CATCH_UP:]:
            find = self._archive.add(genome, point)
            self._climber.tell(genome, find)
            self._scout.tell(genome, find)
            self.allowances.judged(genome, min(1, max(0, -find.gap)) if find else 0)
        del self._backlog[-_CATCH_UP:]

    def _candidates(self) -> Iterator[Genome | None]:
        draw_share = self._draw_share()
        for _ in range(_ROUNDS):
            make = self._draw if self._dice.random() < draw_share else self._breed
            if make == self._breed and (climber := self._whose_turn()):
                yield climber.propose(lambda genome: genome not in self._seen)
            while self.offered and make == self._breed:
                yield self.offered.popleft()
            for _ in range(_TRIES):
                yield make()
            # Chance finds only repeats, so the space may be small: go through it in order.
            steps = 0
            for genome in islice(self._sweep, _SWEEP_STEPS):
                steps += 1
                yield genome
            if steps < _SWEEP_STEPS:
                self.exhausted = True
                return

    def _whose_turn(self) -> Climber | None:
        """None if a child is to be bred."""
        if (luck := self._dice.random() - self._tuning.climb_share) < 0:
            return self._climber
        return self._scout if luck < self._tuning.scout_share else None

    def _draw_share(self) -> float:
        """Draws give way to breeding as proposals are made, whether or not those are saved."""
        tuning, scored, first = self._tuning, self.scored, self._first_draws
        if not tuning.draw_share:
            return 0 if scored else 1
        parents = scored + len(self.near_misses)
        late = tuning.draw_share * min(1, first / (scored + 1))
        return max(1 - parents / _LEAST_FIRST_DRAWS, 1 - len(self._seen) / first, late)

    def _draw(self) -> Genome | None:
        regular = self._dice.random() < self._tuning.regular_share
        genome = self.survey.draw() if regular else self.space.draw(self._random)
        return genome if genome and self.space.bulk(genome) <= FREE_BULK else None

    def _breed(self) -> Genome | None:
        return self._mating.child(self._couple(), self._is_new_wish)

    def _is_new_wish(self, wish: Genome) -> bool:
        if wish in self._seen or (mark := hash(wish)) in self._wished:
            return False
        self._wished.add(mark)
        return True

    def _couple(self) -> Couple:
        archive, chance = self._archive, self._dice.random
        misses = len(self.near_misses)
        if misses and chance() * (misses + _MISSES_A_RESULT * self.scored) < misses:
            return Couple(self.near_misses.mother())
        if chance() < self._tuning.population_share:
            father = (
                archive.tournament().genome if chance() < self._tuning.crossover_share else None
            )
            return Couple(archive.tournament().genome, father)
        if not self._brood:
            self._brood = [archive.most_promising(_BROOD)] * _BROOD
        parent = self._brood.pop()
        mother = parent.genome
        leader = archive.leader_like(mother) if chance() < self._tuning.carry_share else None
        return Couple(mother, leader, parent.children > self._tuning.bold_after)
