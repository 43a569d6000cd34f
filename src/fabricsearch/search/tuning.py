"""The breeder's settings. The search benchmark chose them, and varies them to show what pays."""

from typing import NamedTuple


class Tuning(NamedTuple):
    """Distances are in tolerances of a match."""

    draw_share: float = 0.08
    """Of proposals, those drawn at random."""
    population_share: float = 0.4
    """Of mothers, those from the population rather than from the niches' fronts."""
    crossover_share: float = 0.25
    """Of children, those with a father."""
    further_mutation: float = 0.2
    """The chance, each time, that a child is mutated once more."""
    tournament: int = 2
    """Members of the population in one tournament."""
    wear: float = 0.2
    """A parent counts as this much further from the front, times the root of its children."""
    parsimony: float = 1
    """A parent counts as this much further from the front for each tier or set of side links."""
    thrift: float = 0.06
    """What a tolerance of cost must buy, in step time or resilience, to be worth breeding from."""
    regional: int = 1


TUNED = Tuning()
