"""How many further draws each job gets in the final stage.

A job's mean is that of many paced draws, corrected by a few replayed ones. If one draw of a kind
adds the variance v to the score and takes the work w, the least error for some work has draws in
proportion to sqrt(v / w). That is Neyman's allocation. journal/noisy-finalists.md has the figures.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from fabricsearch.simulate.fine.estimates import mean
from fabricsearch.simulate.fine.means import Draws
from fabricsearch.simulate.fine.stage import ENOUGH_DRAWS, PlacedJob

_WORTHWHILE = 0.75
"""A round of draws must lower the variance to this share of what it was."""
_LONGEST_S = 0.7
"""A draw of more counted work is not repeated, since the whole score would wait for it."""
_HALVINGS, _LARGEST_SCALE = 50, 1e9


class Kind(NamedTuple):
    """The paced or the replayed draws of one job."""

    job: PlacedJob
    replayed: bool
    done: int
    most: int
    variance: float
    """That of the score's logarithm, if there were one such draw."""
    work_s: float
    """Of one draw."""


def kinds_of(job: PlacedJob, draws: Draws, weight: float, most: Mapping[bool, int]) -> list[Kind]:
    """`most` limits the draws that are replayed, and those that are not."""
    mean_s, (paced, replayed) = draws.estimate()
    if draws.paced:
        levels = [(True, draws.replayed, replayed), (False, draws.paced, paced)]
    else:
        levels = [(True, draws.replayed, paced + replayed)]
    kinds, share = [], weight / mean_s
    for is_replayed, runs, variance in levels:
        done, work_s = len(runs), mean([run.work_s for run in runs])
        limit = most[is_replayed] if work_s <= _LONGEST_S else done
        kinds.append(Kind(job, is_replayed, done, limit, share * share * variance * done, work_s))
    return kinds


def lacking_draws(kind: Kind, most_s: float) -> int:
    """A job gets `ENOUGH_DRAWS` paced ones whatever their spread, within so much counted work.

    A few placements can agree exactly, though one in four is far slower.
    """
    least = min(ENOUGH_DRAWS, kind.most, int(most_s / kind.work_s))
    return 0 if kind.replayed else max(0, least - kind.done)


def further_draws(kinds: Sequence[Kind], variance: float, most_s: float) -> dict[Kind, int]:
    """The cheapest that lower the kinds' variance to the one given.

    They are fewer if all draws, old and new, would then take more counted work than `most_s`.
    """

    def counts(scale: float) -> dict[Kind, int]:
        wanted = {kind: int(scale * math.sqrt(kind.variance / kind.work_s)) for kind in kinds}
        return {kind: max(kind.done, min(count, kind.most)) for kind, count in wanted.items()}

    def variance_at(scale: float) -> float:
        return math.fsum(kind.variance / count for kind, count in counts(scale).items())

    def fits(scale: float) -> bool:
        return math.fsum(kind.work_s * count for kind, count in counts(scale).items()) <= most_s

    low, high = 0.0, _LARGEST_SCALE
    for _ in range(_HALVINGS):
        middle = (low + high) / 2
        is_short = fits(middle) and variance_at(middle) > variance
        low, high = (middle, high) if is_short else (low, middle)
    scale = high if fits(high) else low
    if variance_at(scale) > _WORTHWHILE * variance_at(0):
        return {}
    return {kind: count - kind.done for kind, count in counts(scale).items() if count > kind.done}
