"""The breeder's settings. The search benchmark chose them, and varies them to show what pays."""

from typing import NamedTuple


class Tuning(NamedTuple):
    """Shares are of all proposals."""

    population: int = 64
    first_draws: int = 200
    draw_share: float = 0.05
    population_share: float = 0.3
    crossover_share: float = 0.15
    further_mutation: float = 0.3
    brood: int = 4
    wear: float = 0.2
    alpha: float = 0.1


TUNED = Tuning()
