"""The breeder's settings. The search benchmark chose them, and varies them to show what pays."""

from typing import NamedTuple


class Tuning(NamedTuple):
    """Distances are in tolerances of a match. Whoever counts as nearest the front breeds."""

    first_draws: int = 5000
    """Draws give way to breeding over this many proposals, or a sixth of a smaller budget."""
    draw_share: float = 0.1
    """Of later proposals, those that are drawn. It falls as results grow."""
    regular_share: float = 0.85
    """Of draws, those of regular wirings."""
    climb_share: float = 0.65
    """Of proposals that are not drawn, those that are untried neighbours of recent finds."""
    reach: float = 0.2
    """Moves from a find that is so much further behind promise less by a factor of e."""
    simplicity: float = 0.7
    """The same factor for each of its tiers and sets of side links."""
    fairness: float = 0.6
    """A niche's moves promise less by this power of its tries."""
    fast_worth: float = 1.2
    """A find near the fastest counts for so many others."""
    transplant_share: float = 0.15
    """Of the same, those that carry a leading find's structure to another member's leaves."""
    population_share: float = 0.15
    """Of mothers, those from the population rather than from the niches' fronts."""
    crossover_share: float = 0.5
    """Of the population's children, those with a father."""
    carry_share: float = 0.2
    """Of the niches' children, those with a father: a recent leader with like ports."""
    further_mutation: float = 0.25
    """The chance, each time, that a child is mutated once more."""
    together_share: float = 0.5
    """Of the mutants of networks side by side, those with one change made to every network."""
    tidy_share: float = 0.15
    """Of children, those whose top tier gets the fewest switches, or one for each uplink."""
    caution: float = 0.25
    """For a niche member's first children, the weight of changes that leave the niche."""
    bold_after: int = 80
    """After so many children, that weight is 1."""
    grain: float = 0.4
    """A niche keeps one of the genomes that are this near each other."""
    lead: float = 2
    """A parent that advanced the front by `full_lead` counts as this much nearer."""
    full_lead: float = 0.6
    wear: float = 0.08
    """A parent counts as this much further from the front, times the root of its children."""
    parsimony: float = 0.2
    """A parent counts as this much further from the front for each tier or set of side links."""
    focus: float = 0.7
    """A parent counts as up to this much further from the front for being slow."""
    youth: float = 0.4
    """The weight of a distance from the front in an untuned niche. It grows by 1 with tuning."""
    thrift: float = 0.012
    """What a tolerance of cost must buy, in step time or resilience, to be worth breeding from."""
    doubt: float = 2
    """A bound counts as this much less resilient than it says, and a quarter as much slower."""
    least_allowance_s: float = 1 / 8
    """The counted work that any proposal may take."""
    put_off_share: float = 0.4
    """That base rises while a larger share of new proposals is put off."""
    gain_s: float = 3
    """The work that a find is worth, if the front did not match it."""
    credit_s: float = 0.002
    """The work for returns that each proposal earns."""
    return_share: float = 0.4
    """One that is put off also earns this share of the base allowance."""
    oversupply: int = 9
    """Tries at a candidate for each proposal. With 0, only the islands use the surrogate."""
    unranked_share: float = 0.05
    """Of proposals, those that the surrogate does not choose."""
    listed_share: float = 0.1
    """Of candidates, those from the part of the list that is not owed."""
    replays: int = 60
    """The examples that the surrogate is trained on for each proposal."""
    optimism: float = 2.2
    """A candidate is hoped to be so many of its spreads better than the surrogate expects."""
    noise: float = 0.15
    """The rest are weights in a candidate's promise, which is in log odds. This one is chance's."""
    nearness: float = 0.5
    """For being near the front, even where that would match it."""
    slow_fear: float = 0.3
    """Against a step that is not near the fastest."""
    most_slowness: float = 1
    """That counts up to so many times: once at 10% slower, and four times at half the speed."""
    work_fear: float = 1.5
    """Against the log of its work and the usual work together. See journal/price-of-work.md."""
    part_fear: float = 0.8
    """Against each part of a network."""
    cell_wear: float = 0.5
    """Against the log of the tries in its cell."""
    source_wear: float = 0.2
    """Against the log of its rank among the candidates of its source."""
    novelty: float = 0.55
    """For the log of the candidates that have had its shape, until that is tried."""
    record: float = 1
    """For a move that has been gaining, which the surrogate is slow to learn."""
    island_share: float = 0.5
    """Of the surrogate's choices, those from the islands, until the budget is nearly spent."""
    island_yield: float = 0.5
    """The part of that which they give up while the main search keeps finding."""
    island_supply: int = 10
    """Tries at a candidate for each of those."""
    island_climb_share: float = 0.5
    """Of those tries, the ones that vary the best find of a structure."""
    island_focus: float = 1.3
    """A mother is less likely by this power of her slowness."""
    sweep_share: float = 0.5
    """Of all the surrogate's choices, those from the sweep. The other shares are of the rest."""
    sweep_from: float = 0.1
    """The sweep waits for this share of the budget, since an early front does not last."""
    sweep_supply: int = 20
    """Tries at a candidate for each of its proposals."""
    pairing_share: float = 0.45
    """This share of those tries recombines swept members."""
    sweep_reach: float = 0.5
    """A find that is so far behind the front is not swept."""
    sweep_novelty: float = 0.7
    """A niche that has not been swept counts as leading by so much more."""
    sweep_haste: float = 0.3
    """So does a find near the fastest, where people buy."""
    sweep_parsimony: float = 0.1
    """A find counts as leading by so much less for each of its parts."""

    def in_sweeps(self) -> "Tuning":
        """The settings of the choice among their candidates, which favour no part of the front."""
        return self._replace(slow_fear=0, work_fear=0.5, part_fear=0.1, source_wear=0.5, nearness=1)

    def on_islands(self) -> "Tuning":
        """The settings of the choice among their candidates."""
        return self._replace(
            optimism=1.8,
            slow_fear=0.5,
            most_slowness=6,
            part_fear=0.3,
            cell_wear=0.8,
            source_wear=1,
            nearness=0.6,
        )


TUNED = Tuning()
