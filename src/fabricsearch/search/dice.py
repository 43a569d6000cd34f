"""Random choices, among them choices of operators by their recent success."""

from bisect import bisect
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import accumulate
from random import Random
from typing import Generic, TypeVar

from fabricsearch.fabric.space.values import ladder_step

T = TypeVar("T")

_FACTORS = (2, 2, 2, 1 / 2, 1 / 2, 1 / 2, 3 / 2, 2 / 3, 4 / 3, 3 / 4, 4, 1 / 4)
_DOUBLINGS = (2, 2, 2, 1 / 2, 1 / 2, 1 / 2, 4, 1 / 4, 8, 1 / 8, 16, 1 / 16)
_PRIOR_TRIES = 50
_MEMORY = 0.95
"""The share of an option's record that is left after each reweighing."""
_SPINS_A_REWEIGHING = 256


@dataclass(slots=True, eq=False)
class Record:
    """How the children that an option had a hand in have fared."""

    tries: float = 0
    reward: float = 0


class Wheel(Generic[T]):
    """Options, each drawn in proportion to its weight and to its children's mean reward."""

    def __init__(self, weights: dict[T, float]) -> None:
        self.options = tuple(weights)
        self.records = [Record() for _ in weights]
        self.edges = list(accumulate(weights.values()))
        self.spins = 0
        self._weights = tuple(weights.values())

    def reweigh(self, floor: float) -> None:
        """Move the odds toward the options that paid. None falls below `floor` of its weight."""
        tries, reward = sum(r.tries for r in self.records), sum(r.reward for r in self.records)
        if reward > 0 and tries > _PRIOR_TRIES:
            merits = [
                (record.reward * tries / reward + _PRIOR_TRIES) / (record.tries + _PRIOR_TRIES)
                for record in self.records
            ]
            odds = (
                w * max(floor, min(m, 1 / floor))
                for w, m in zip(self._weights, merits, strict=True)
            )
            self.edges = list(accumulate(odds))
            for record in self.records:
                record.tries *= _MEMORY
                record.reward *= _MEMORY


class Dice:
    """The breeder's one source of chance."""

    def __init__(self, random: Random, floor: float = 0.2, rounding: float = 0.8) -> None:
        self.random = random.random
        self.trail: list[Record] = []
        """The records of the options drawn since this was last emptied."""
        self._floor = floor
        self._rounding = rounding

    def spin(self, wheel: Wheel[T]) -> T:
        """One of the wheel's options."""
        wheel.spins += 1
        if wheel.spins % _SPINS_A_REWEIGHING == 0:
            wheel.reweigh(self._floor)
        index = bisect(wheel.edges, self.random() * wheel.edges[-1])
        self.trail.append(wheel.records[index])
        return wheel.options[index]

    def below(self, limit: int) -> int:
        """A whole number from 0 up to the limit."""
        return int(self.random() * limit)

    def pick(self, options: Sequence[T]) -> T:
        """Any of the options, with equal chances."""
        return options[int(self.random() * len(options))]

    def step(self, count: int) -> int:
        """A count that is one or two steps away. Steps mostly grow with the count."""
        steps = self.pick((-2, -1, -1, 1, 1, 2))
        size = ladder_step(count - (steps < 0)) if self.random() < self._rounding else 1
        return max(1, (count // size + steps) * size)

    def scale(self, count: int) -> int:
        """A simple multiple of a count."""
        return self.rounded(count * self.pick(_FACTORS))

    def rounded(self, amount: float) -> int:
        """A count near the amount, and mostly a round one."""
        size = ladder_step(int(amount)) if self.random() < self._rounding else 1
        return max(1, round(amount / size) * size)

    def redouble(self, size: int) -> int:
        """A size that is doubled or halved one or more times."""
        factor = self.pick(_DOUBLINGS)
        return max(1, round(size * factor if size > 1 else max(factor, 1 / factor)))
