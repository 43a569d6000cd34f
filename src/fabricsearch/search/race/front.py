"""The fine front's goal: to match every saved wiring's true scores.

A wiring's *risk* is what the front is expected to lose by it: its chance of being unmatched, times
what such a miss counts for. The bar is set by the re-checked wirings' estimates, and never by their
luck. The race is over once the risks add up to less than the front may lose.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.match import (
    MATCH,
    NEAR_FASTEST,
    Staircase,
    Tolerance,
    reached,
    reaches,
    slackened,
)
from fabricsearch.search.race import probes
from fabricsearch.search.race.estimates import Estimate, Estimates
from fabricsearch.search.race.table import Mask, Places, Values

NEAR_SHARE, FAR_SHARE = 0.25, 0.85
"""These shares of a match's tolerances hold near the fastest, where people buy, and elsewhere. The
rest is for slightly better wirings that the search has not found."""
NEAR_CHEAPEST = 0.05
"""Within this share of the least cost, a front is so steep that one tolerance of cost spans many
of its members. So only `NEAR_SHARE` of that tolerance holds there."""
NEAR_MARGIN = 0.02
"""A wiring this far outside the fast end may turn out to be inside it."""


class Aim(NamedTuple):
    """The front may fail to match so many wirings, and such a share of its own number."""

    tolerance: Tolerance
    is_near: bool
    """Whether it is only for the fast end."""
    wirings: float
    share: float


AIMS = (
    Aim(MATCH.scaled(FAR_SHARE), False, 0, 0.01),
    Aim(MATCH.scaled(FAR_SHARE), True, 0, 0.01),
    Aim(MATCH.scaled(NEAR_SHARE), True, 0, 0.025),
    Aim(MATCH._replace(cost=0.03), True, 0.5, 0),
)
"""Meeting all these at once would be a risk of four, and the race goes on until it is one. They
allow for an unmatched wiring that is itself beaten by another: see journal/race.md."""
LEAST_CHANCE = 0.005
"""A smaller one is no risk, since so thin a tail cannot be measured. Probes sample those."""
LEAST_RISK = 0.002
"""A re-check is not worth making for less, which is a fifty-thousandth of the front."""
PROBES, _PROBED_GAIN = 60, 0.1
"""So many are sampled of the wirings that would extend the screen's front if so much faster, or a
twentieth of a short search."""
_ROUND_LEAVES = 0.5
"""A round aims at this risk, so that a little news does not call for another."""
_MOST_ERRORS, _HALVINGS = 8.0, 6
_MOST_CONSIDERED = 3000
"""The work grows with the square of the candidates, so any beyond these wait for a later round."""
_COST, _TIME, _ROUNDING = 0, 1, 1e-6


def cover(screen: Points, members: Places, asked: Places) -> Places:
    """Members of the screen's front that match all the others, with the help of those `asked`."""
    if not len(members):
        return members
    near_s = (1 + NEAR_FASTEST + _ROUNDING) * screen[:, _TIME].min()
    close, far = (
        slackened(screen[members], MATCH.scaled(share - _ROUNDING))
        for share in (NEAR_SHARE, FAR_SHARE)
    )
    is_cheap = screen[members, _COST] <= (1 + NEAR_CHEAPEST) * screen[:, _COST].min()
    far[is_cheap, _COST] = close[is_cheap, _COST]
    targets = np.where(screen[members, _TIME, None] <= near_s, close, far)
    missing = np.flatnonzero(~reached(screen[asked], targets))
    missing = missing[:: 1 + len(missing) // _MOST_CONSIDERED]
    ones, settles = np.ones(len(missing)), reaches(screen[members[missing]], targets[missing])
    return members[missing[greedy_cover(settles, ones, ones, ones, 0, len(missing))]]


def blind_spots(estimates: Estimates) -> Places:
    """A sample of the wirings behind the screen's front, whether they have been scored or not."""
    points = estimates.points
    screens = points[~estimates.is_bound]
    front = screens[non_dominated(screens)]
    could_matter = ~reached(front, slackened(points * [1, 1 - _PROBED_GAIN, 1], MATCH))
    could_matter[: len(screens)] &= ~non_dominated(screens)
    wirings = len(points) - len(estimates.screened_bounds)
    return probes.sample(estimates, could_matter, min(PROBES, 1 + wirings // 20))


def riskiest(estimates: Estimates, is_open: Mask, pending: Places, most: int) -> Places:
    """Up to `most` open wirings whose scores would take most risk away, for their work.

    There are none once the race is over. A pending re-check counts at its likely scores.
    """
    bar = estimates.of(np.concatenate([estimates.checked, pending])).likely
    bar = bar[non_dominated(bar)]
    near_s = (1 + NEAR_FASTEST + NEAR_MARGIN) * bar[:, _TIME].min()
    places, stairs = np.flatnonzero(is_open), Staircase(bar, len(is_open))
    places = places[_could_escape(stairs, estimates.best_case()[places], near_s)]
    places = places[_could_escape(stairs, estimates.of(places).better_by(_MOST_ERRORS), near_s)]
    estimate, risks = estimates.of(places), np.zeros(len(places))
    least_errors = np.full(len(places), _MOST_ERRORS)
    for aim in AIMS:
        most_s = near_s if aim.is_near else np.inf
        errors = _errors_to_escape(stairs, estimate, aim.tolerance, most_s)
        chances = estimates.chance(errors)
        chances[(chances < LEAST_CHANCE) | (errors >= _MOST_ERRORS)] = 0
        risks += chances / (aim.wirings + aim.share * np.sum(bar[:, _TIME] <= most_s))
        least_errors = np.minimum(least_errors, np.where(chances > 0, errors, np.inf))
    risks[risks < LEAST_RISK] = 0
    if risks.sum() < 1:
        return places[:0]
    some = np.lexsort((estimates.rows["lot"][places], -risks))
    some = some[: min(_MOST_CONSIDERED, np.count_nonzero(risks))]
    hopes = estimate.pick(some).better_by(np.maximum(0, least_errors[some] + 0.5))
    settles = reaches(hopes, slackened(hopes, MATCH.scaled(NEAR_SHARE)))
    terms = risks[some], estimates.chance(least_errors[some]), estimates.work(places[some])
    return places[some[greedy_cover(settles, *terms, _ROUND_LEAVES, most)]]


def greedy_cover(
    settles: NDArray[np.bool_], risks: Values, chances: Values, work: Values, left: float, most: int
) -> Places:
    """Wirings in turn, each taking most risk away for its work, until at most so much is `left`.

    One takes its own risk away, and with its chance that of each row that its column `settles`.
    """
    risks, chosen = risks.copy(), list[int]()
    reach, is_open = np.einsum("i,ij->j", risks, settles), np.ones(len(risks))
    while len(chosen) < most and risks.sum() > left + 1e-9:
        gains = is_open * (risks + chances * (reach - risks)) / work
        chosen.append(best := int(gains.argmax()))
        rows = np.flatnonzero(settles[:, best])
        taken = risks[rows] * np.where(rows == best, 1, chances[best])
        reach -= taken @ settles[rows]
        risks[rows] -= taken
        is_open[best] = 0
    return np.array(chosen, np.intp)


def _could_escape(bar: Staircase, scores: Points, near_s: float) -> Mask:
    """Whether any aim would count those scores as a miss."""
    close, far = (slackened(scores, MATCH.scaled(share)) for share in (NEAR_SHARE, FAR_SHARE))
    return ~bar.reaches(np.where(scores[:, _TIME, None] <= near_s, close, far))


def _errors_to_escape(
    bar: Staircase, estimate: Estimate, tolerance: Tolerance, most_s: float
) -> Values:
    """How many errors better each must be, to be unmatched and within `most_s`."""

    def escapes(some: Estimate, errors: float | Values) -> Mask:
        scores = some.better_by(errors)
        found = scores[:, _TIME] <= most_s
        found[found] = ~bar.reaches(slackened(scores[found], tolerance))
        return np.asarray(found)

    errors = np.full(len(estimate.likely), _MOST_ERRORS)
    places = np.flatnonzero(escapes(estimate, _MOST_ERRORS))
    some, step = estimate.pick(places), 1.5 * _MOST_ERRORS
    for _ in range(_HALVINGS):
        step /= 2
        errors[places] -= step * escapes(some, errors[places] - step)
    errors[places] -= step / 2
    return errors
