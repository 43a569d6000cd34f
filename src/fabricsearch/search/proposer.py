"""Steady-state NSGA-II: propose one new genome at a time, with no generation barrier."""

import math
from collections import Counter
from collections.abc import Hashable
from itertools import islice
from random import Random

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive, Parent, _in_tolerances
from fabricsearch.search.dice import Dice, Record, Wheel
from fabricsearch.search.front import point_of
from fabricsearch.search.surrogate import Surrogate, features
from fabricsearch.search.tuning import TUNED, Tuning
from fabricsearch.search.variation import Variation
from fabricsearch.simulate.result import Result

_FREE_BULK = 1.25
_BULK_STEP = 1.5
_BREEDING_TRIES = 200
_MAX_BARREN_STEPS = 300_000


class Proposer:
    """Proposes legal genomes, none of them twice."""

    def __init__(self, space: Space, seed: int, tuning: Tuning = TUNED) -> None:
        self.exhausted = False
        self._tuning = tuning
        self._random = Random(seed)
        self._space = space
        self._dice = Dice(self._random, tuning.floor, tuning.rounding)
        self._variation = Variation(space, self._dice)
        self._surrogate = Surrogate(tuning.rate)
        self._trails: dict[Design, tuple[list[Record], list[Hashable]]] = {}
        self._parent_gap = 0
        self._crossing = Wheel({True: tuning.crossover_share, False: 1 - tuning.crossover_share})
        self._archive = Archive(tuning)
        self._seen: set[Design] = set()
        self._wished: set[Genome] = set()
        self._sweep = self._space.everything()
        self._brood: list[Parent] = []
        self._scored = 0
        self._tries = _BREEDING_TRIES

    @property
    def dead_ends(self) -> Counter[str]:
        """How often each limit has stopped a genome before it was proposed."""
        return self._space.dead_ends

    def exclude(self, design: Design) -> None:
        """Never propose this design."""
        self._seen.add(design)

    def tell(self, result: Result) -> None:
        """Take in a saved screen result."""
        self._seen.add(result.design)
        trail = self._trails.pop(result.design, None)
        if (point := point_of(result)) and isinstance(result.design, Genome):
            self._scored += 1
            gap = self._archive.add(result.design, point)
            if trail is not None:
                reward = 0 if gap is None else 1 / (1 + max(0, gap + 0.2) / self._tuning.reward_gap)
                for record in trail[0]:
                    record.tries += 1
                    record.reward += reward
                if trail[1]:
                    self._surrogate.learn(
                        trail[1],
                        -math.log1p(
                            max(
                                0,
                                self._archive.gap(_in_tolerances(point, self._tuning.thrift)) + 0.3,
                            )
                            / self._tuning.reward_gap
                        )
                        - 0.5 * (gap is None)
                        + 2,
                    )

    def forget(self, design: Design) -> None:
        """The design will have no result."""
        self._trails.pop(design, None)

    def propose(self) -> Genome | None:
        """A new genome, or None if there is none left."""
        if genome := self._best_child() or self._next_in_sweep():
            self._seen.add(genome)
        self.exhausted = genome is None
        return genome

    def _best_child(self) -> Genome | None:
        tuning, dice = self._tuning, self._dice
        best, best_guess, wanted = None, -math.inf, tuning.candidates
        drawing = dice.random() < max(tuning.draw_share, 1 - self._scored / tuning.first_draws)
        for _ in range(self._tries):
            dice.trail = []
            wish = None if drawing else self._wish()
            if wish in self._wished:
                continue
            genome = self._space.snap(wish) if wish else self._space.draw(self._random)
            if genome is None or genome in self._seen or self._too_bulky(genome, drawing):
                if wish:
                    self._wished.add(wish)
                continue
            found: list[Hashable] = (
                [*features(genome), *dice.trail, self._parent_gap if wish else -9]
                if tuning.candidates > 1
                else []
            )
            if (guess := self._surrogate.guess(found)) > best_guess:
                best, best_guess, best_trail = genome, guess, (dice.trail, found)
            wanted -= 1
            if not wanted or drawing:
                break
        if best is None:
            self._tries = self._tries // 2 + 1
            return None
        self._tries = min(_BREEDING_TRIES, 2 * self._tries)
        self._trails[best] = best_trail
        return best

    def _too_bulky(self, genome: Genome, drawn: bool) -> bool:
        """Sprawling wirings are slow to score and seldom good, so they must be reached in steps."""
        bulk = self._space.bulk(genome)
        return bulk > _FREE_BULK and (drawn or bulk > _BULK_STEP * self._space.bulk(self._mother))

    def _next_in_sweep(self) -> Genome | None:
        """Breeding finds only repeats, so the space is small: go through all of it."""
        genomes = filter(None, islice(self._sweep, _MAX_BARREN_STEPS))
        return next((genome for genome in genomes if genome not in self._seen), None)

    def _wish(self) -> Genome:
        tuning, dice = self._tuning, self._dice
        parent = self._parent()
        wish = self._mother = parent.genome
        self._parent_gap = parent.level
        if dice.spin(self._crossing):
            wish = self._variation.cross(wish, self._archive.tournament(self._random).genome)
        else:
            wish = self._variation.mutate(wish)
        while dice.random() < tuning.further_mutation:
            wish = self._variation.mutate(wish)
        return wish

    def _parent(self) -> Parent:
        if self._random.random() < self._tuning.population_share:
            return self._archive.tournament(self._random)
        if not self._brood:
            self._brood = [self._archive.most_promising(self._tuning.brood)] * self._tuning.brood
        return self._brood.pop()
