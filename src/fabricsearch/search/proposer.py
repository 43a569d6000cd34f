"""Steady-state NSGA-II: propose one new genome at a time, with no generation barrier."""

from collections import Counter
from random import Random

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Genome
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.archive import Archive, Parent
from fabricsearch.search.front import point_of
from fabricsearch.search.tuning import TUNED, Tuning
from fabricsearch.search.variation import Variation
from fabricsearch.simulate.result import Result

_BREEDING_TRIES = 200
_MAX_BARREN_STEPS = 300_000


class Proposer:
    """Proposes legal genomes, none of them twice."""

    def __init__(self, space: Space, seed: int, tuning: Tuning = TUNED) -> None:
        self.exhausted = False
        self._tuning = tuning
        self._random = Random(seed)
        self._space = space
        self._variation = Variation(self._space, self._random)
        self._archive = Archive(tuning)
        self._seen: set[Design] = set()
        self._wished: set[int] = set()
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
        if (point := point_of(result)) and isinstance(result.design, Genome):
            self._scored += 1
            self._archive.add(result.design, point)

    def propose(self) -> Genome | None:
        """A new genome, or None if there is none left."""
        for _ in range(self._tries):
            if (genome := self._breed()) and genome not in self._seen:
                self._tries = min(_BREEDING_TRIES, 2 * self._tries)
                self._seen.add(genome)
                return genome
        # Breeding finds only repeats, so the space is small: go through all of it.
        self._tries = self._tries // 2 + 1
        for _, genome in zip(range(_MAX_BARREN_STEPS), self._sweep, strict=False):
            if genome and genome not in self._seen:
                self._seen.add(genome)
                return genome
        self.exhausted = True
        return None

    def _breed(self) -> Genome | None:
        tuning, random = self._tuning, self._random
        if self._scored < 1 or random.random() < max(
            tuning.draw_share, 1 - self._scored / tuning.first_draws
        ):
            return self._space.draw(random)
        wish = self._parent().genome
        if random.random() < tuning.crossover_share:
            wish = self._variation.cross(wish, self._archive.tournament(random).genome)
        else:
            wish = self._variation.mutate(wish)
        while random.random() < tuning.further_mutation:
            wish = self._variation.mutate(wish)
        if (mark := hash(wish)) in self._wished:
            return None
        self._wished.add(mark)
        return self._space.snap(wish)

    def _parent(self) -> Parent:
        if self._random.random() < self._tuning.population_share:
            return self._archive.tournament(self._random)
        if not self._brood:
            self._brood = [self._archive.most_promising(self._tuning.brood)] * self._tuning.brood
        return self._brood.pop()
