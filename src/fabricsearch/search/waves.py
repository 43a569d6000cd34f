"""Choose one wave of re-checks: the fewest wirings that would match what may still be missing."""

from collections.abc import Callable
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.match import (
    MATCH,
    NEAR_FASTEST,
    near_fastest,
    overpay,
    reached,
    reaches,
    slackened,
)
from fabricsearch.search.residuals import Guess, Indices, Residuals

NEAR_SHARE, LOOSEST = 0.25, 0.5
"""Of a match's tolerances, how much holds near the fastest, where people buy, and the most that the
band allows there if re-checks are dear."""
FAR_SHARE = 0.85
"""The same elsewhere. The rest is for slightly better wirings that the search has not found."""
NEAR_CHEAPEST = 0.05
"""Within this share of the least cost, a front is so steep that one tolerance of cost spans many
of its members. So only `NEAR_SHARE` of that tolerance holds there."""
NEAR_MARGIN = 0.02
"""A wiring this far outside the fast end may turn out to be inside it."""
WORTH, NEAR_WORTH = 0.00005, 0.0015
"""A re-check is worth making if it is expected to match this share of the fine front, or that of
its fast end. Higher ones save re-checks and lose designs: see journal/recheck-waves.md."""
_MISSES_A_TOLERANCE, _MOST_OVERPAY, _LEAST_MISS = 4, 0.08, 0.5
"""Near the fastest, an unmatched design counts as so many misses for each tolerance of overpay, up
to the second. One that is matched, though not closely, counts as one, or down to the third."""
WAVE_WORTH = 20
"""A wave must be worth so many re-checks, since it takes as long however few it has."""
MANY = 200
"""The most in a wave of the band. Their scores improve the guesses for the rest."""
_DRAWS = 32
_ODDS = (np.arange(_DRAWS) + 0.5) / (_DRAWS - 0.5 - np.arange(_DRAWS))
_ERRORS = 1.7 * np.sinh(np.log(_ODDS) / np.log(16))
"""Evenly likely ones, whose mean size is about 1. Real errors have long tails too."""
_MOST_CONSIDERED = 4000
"""The work grows with the square of the candidates, so any beyond these wait for a later wave."""
_COST, _TIME, _ROUNDING = 0, 1, 1e-6


def front_wave(screen: Points, members: Indices, asked: Indices) -> Indices:
    """Members of the screen's front that match all the others, with the help of those `asked`."""
    if not len(members):
        return members
    near_s = (1 + NEAR_FASTEST + _ROUNDING) * screen[:, _TIME].min()
    targets = _targets(screen[members], near_s, screen[:, _COST].min())
    missing = np.flatnonzero(~reached(screen[asked], targets))
    missing = missing[:: 1 + len(missing) // _MOST_CONSIDERED]
    settles = reaches(screen[members[missing]], targets[missing])
    return members[missing[greedy_cover(settles, np.ones(len(missing)), len(missing))[0]]]


def band_wave(
    residuals: Residuals, candidates: Indices, pending: Indices, fine: Points, price: float
) -> Indices:
    """The candidates that are expected to match most of what the `fine` scores so far would miss.

    Everyone's fine scores are drawn many times over, and each draw's front is to be covered.
    A pending re-check counts at its likely scores. At a `price` above 1, a match near the fastest
    may be so many times looser, up to `LOOSEST`.
    """
    front = np.concatenate([fine, residuals.guess(pending).scores()])
    front = front[non_dominated(front)]
    near_s = (1 + NEAR_FASTEST + NEAR_MARGIN) * front[:, _TIME].min()
    least_cost, near_share = front[:, _COST].min(), min(LOOSEST, price * NEAR_SHARE)
    targets = partial(_targets, near_s=near_s, least_cost=least_cost, near_share=near_share)
    hopeful = candidates[~reached(front, targets(residuals.best_case(candidates)))]
    band, draws, missed = _band(residuals.guess(hopeful), front, targets)
    near_unit = NEAR_WORTH * near_fastest(front).sum()
    settles, worths = [], []
    for scores, is_missed in zip(draws, missed, strict=True):
        members = scores[is_missed][non_dominated(scores[is_missed])]
        settles.append(reaches(scores, targets(members)))
        worths.append(np.full(len(members), 1 / (WORTH * len(front))))
        is_near = members[:, _TIME] <= near_s
        worths[-1][is_near] = _losses(front, members[is_near], price) / near_unit
    chosen, worth = greedy_cover(np.concatenate(settles), np.concatenate(worths) / _DRAWS, MANY)
    return hopeful[band[chosen if worth >= WAVE_WORTH else chosen[:0]]]


def greedy_cover(
    settles: NDArray[np.bool_], worths: NDArray[np.float64], most: int
) -> tuple[Indices, float]:
    """Columns in turn, each with the greatest worth in rows not yet settled, while that is 1.

    Also gives their worth in all.
    """
    gains, unsettled = np.einsum("i,ij->j", worths, settles), np.ones(len(settles), dtype=np.bool_)
    chosen: list[int] = []
    while len(chosen) < most and gains.max(initial=0) >= 1:
        chosen.append(best := int(gains.argmax()))
        settled = settles[:, best] & unsettled
        gains -= worths[settled] @ settles[settled]
        unsettled &= ~settled
    return np.array(chosen, dtype=np.intp), float(worths[~unsettled].sum())


def _losses(front: Points, designs: Points, price: float) -> NDArray[np.float64]:
    """How many misses each of these counts as, by what a buyer would overpay without it.

    So a small chance of a large saving is worth a re-check, even for a wiring with no near twin.
    """
    tolerances = np.minimum(overpay(front, designs), _MOST_OVERPAY) / MATCH.cost
    return np.where(tolerances > 1, _MISSES_A_TOLERANCE * tolerances, max(_LEAST_MISS, 1 / price))


def _band(
    guess: Guess, front: Points, targets: Callable[[Points], Points]
) -> tuple[Indices, Points, NDArray[np.bool_]]:
    """Those that the front misses in some draw, and by draw their scores and whether it does."""
    hopeful = np.flatnonzero(~reached(front, targets(guess.scores(_ERRORS[0]))))
    guess, random = guess.pick(hopeful), np.random.default_rng(len(front))
    errors = random.permuted(np.tile(_ERRORS[:, None, None], (len(hopeful), 2)), axis=0)
    draws = np.array([guess.scores(each) for each in errors])
    missed = ~reached(front, targets(draws.reshape(-1, 3))).reshape(_DRAWS, -1)
    counts = missed.sum(axis=0)
    band = np.argsort(-counts, kind="stable")[: min(_MOST_CONSIDERED, np.count_nonzero(counts))]
    return hopeful[band], draws[:, band], missed[:, band]


def _targets(
    points: Points, near_s: float, least_cost: float, near_share: float = NEAR_SHARE
) -> Points:
    """The worst scores that would do in place of each."""
    close, far = (
        slackened(points, MATCH.scaled(share - _ROUNDING)) for share in (near_share, FAR_SHARE)
    )
    is_cheap = points[:, _COST] <= (1 + NEAR_CHEAPEST) * least_cost
    far[is_cheap, _COST] = close[is_cheap, _COST]
    return np.where(points[:, _TIME, None] <= near_s, close, far)
