"""The re-checks that a fine front is owed whatever the estimates: a cover, and probes."""

import numpy as np
from numpy.typing import NDArray

from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.match import (
    MATCH,
    NEAR_FASTEST,
    reached,
    reaches,
    slackened,
)
from fabricsearch.search.race import probes
from fabricsearch.search.race.aims import DENSE_SHARE, FAR_SHARE, NEAR_SHARE
from fabricsearch.search.race.estimates import Estimates
from fabricsearch.search.race.table import Places, Values

NEAR_CHEAPEST = 0.05
"""Within this share of the least cost, a front is so steep that one tolerance of cost spans many
of its members. So only `NEAR_SHARE` of that tolerance holds there."""
PROBES, _PROBED_GAIN = 60, 0.1
"""So many are sampled of the wirings that would extend the screen's front if so much faster, or a
twentieth of a short search."""
MOST_CONSIDERED = 3000
"""The work grows with the square of the candidates, so any beyond these wait for a later round."""
_COST, _TIME, _ROUNDING = 0, 1, 1e-6


def cover(screen: Points, members: Places, asked: Places, is_dense: bool = False) -> Places:
    """Members of the screen's front that match all the others, with the help of those `asked`."""
    if not len(members):
        return members
    near_s = (1 + NEAR_FASTEST + _ROUNDING) * screen[:, _TIME].min()
    close, far = (
        slackened(screen[members], MATCH.scaled(share - _ROUNDING))
        for share in (NEAR_SHARE, DENSE_SHARE if is_dense else FAR_SHARE)
    )
    is_cheap = screen[members, _COST] <= (1 + NEAR_CHEAPEST) * screen[:, _COST].min()
    far[is_cheap, _COST] = close[is_cheap, _COST]
    targets = np.where(screen[members, _TIME, None] <= near_s, close, far)
    theirs = screen[asked]
    missing = np.flatnonzero(~reached(theirs[non_dominated(theirs)], targets))
    missing = missing[:: 1 + len(missing) // MOST_CONSIDERED]
    ones, settles = np.ones(len(missing)), reaches(screen[members[missing]], targets[missing])
    return members[missing[greedy_cover(settles, ones, ones, ones, 0, len(missing))]]


def blind_spots(estimates: Estimates) -> Places:
    """A sample of the wirings behind the screen's front, whether they have been scored or not."""
    could_matter = estimates.behind < _PROBED_GAIN
    could_matter[estimates.front] = False
    wirings = len(could_matter) - len(estimates.screened_bounds)
    return probes.sample(estimates, could_matter, min(PROBES, 1 + wirings // 20))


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
