"""The breeder's settings. The search benchmark chose them, and varies them to show what pays."""

from typing import NamedTuple


class Tuning(NamedTuple):
    """Shares are of all proposals."""

    population: int = 64
    first_draws: int = 300
    draw_share: float = 0.05
    population_share: float = 0.2
    crossover_share: float = 0.15
    further_mutation: float = 0.3
    brood: int = 4
    wear: float = 0.2
    alpha: float = 0.1
    floor: float = 0.2
    rounding: float = 0.8
    parsimony: float = 0.3
    niche_wear: float = 0.03
    niche_kind: int = 1
    reward_gap: float = 0.5
    candidates: int = 1
    rate: float = 0.3
    thrift: float = 0.03
    inherit: float = 0


TUNED = Tuning()
