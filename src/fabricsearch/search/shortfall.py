"""Estimate how much of the best possible front a search's front lacks.

There are two causes. The search may have more to find, which shows in what its first half misses of
its whole front. And a lucky fine score may push a better wiring off the front, which shows in the
errors of the race's estimates. journal/missing-share.md has the calibration.
"""

from itertools import product

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from fabricsearch.search.evidence import Missing
from fabricsearch.search.front import Points, non_dominated
from fabricsearch.search.match import Tolerance, matched, near_fastest
from fabricsearch.search.race.estimates import Estimate

MOST_MISSING, MOST_OVERPAY = 0.01, 0.03
"""The aims: the share unmatched, of all members and near the fastest, and the overpay there."""
_LEAST, _MOST = (0, 0.35), (2, 1.5)
"""What is missing, in multiples of what the first half misses and of what luck hides."""
_TO_SETTLE = _MOST, (0.8, 1)
"""The multiples that must stay within the aim: of the whole front, and near the fastest."""
_UNSEEN = 0.005
"""Even a front that has long stood still may lack this share."""
_GPUS_OVER_FABRIC = 3, 10, 30
"""A pick is tried where the GPUs cost so many times the cheapest fabric near the fastest."""
_PICK_MOVES = 0.0025
"""A pick may still change if the second half took this share off its training cost."""
_WORLDS = 8
_COST, _TIME, _FRAGILITY = range(3)

Shares = tuple[float, float]
"""One is of the whole front, and the other of its members near the fastest."""


class Shortfall(Struct, frozen=True):
    """The evidence of one front."""

    late: Shares = 0, 0
    """What the first half of the search does not match."""
    luck: Shares = 0, 0
    """What the noise of fine scores is likely to have pushed off the front."""
    is_overpaid: bool = False
    """Whether the first half overpays by more than the aim."""
    pick_gain: float = 0
    """The most that the second half took off the training cost of a pick without filters."""

    @property
    def is_still(self) -> bool:
        """Whether a longer search is not needed, though luck may still cost the front its aims."""
        return not self.is_overpaid and all(map(_is_spent, _TO_SETTLE, self.late, self.luck))

    @property
    def meets_aims(self) -> bool:
        """Whether the front is likely to meet them."""
        missing = map(_weighed, _TO_SETTLE, self.late, self.luck)
        return not self.is_overpaid and max(missing) <= MOST_MISSING

    def missing(self, is_long: bool) -> Missing:
        """What users are told. A search that is not long may have stalled, so it bounds nothing."""
        least, most = (_weighed(each, self.late[0], self.luck[0]) for each in (_LEAST, _MOST))
        return Missing(
            share=(least, min(1, most + _UNSEEN) if is_long else 1),
            is_noise=self.is_still and not self.meets_aims,
            pick_gain=self.pick_gain,
            pick_may_change=self.pick_gain > _PICK_MOVES or not is_long,
        )


def _weighed(weights: tuple[float, float], late: float, luck: float) -> float:
    return weights[0] * late + weights[1] * luck


def _is_spent(weights: tuple[float, float], late: float, luck: float) -> bool:
    """Where luck alone takes most of the aim, the search is held to half of it."""
    return weights[0] * late <= max(MOST_MISSING - weights[1] * luck, MOST_MISSING / 2)


def shortfall(
    earlier: Points, front: Points, luck: Shares = (0, 0)
) -> tuple[Shortfall, NDArray[np.bool_]]:
    """That of a front whose first half had the earlier points, and which finds keep it moving."""
    near, missed = near_fastest(front), ~matched(earlier, front)
    finds = missed & near
    finds[finds] = ~matched(earlier, front[finds], Tolerance(cost=MOST_OVERPAY))
    late = _shares(missed, near)
    found = Shortfall(late, luck, bool(finds.any()), _pick_gain(earlier, front))
    is_spent = map(_is_spent, _TO_SETTLE, late, luck)
    for among, is_still in zip((np.ones_like(near), near), is_spent, strict=True):
        if not is_still:
            finds |= missed & among
    return found, finds


def luck_of(rechecked: Estimate, is_member: NDArray[np.bool_]) -> Shares:
    """What the members miss of all re-checked wirings, over worlds that the estimates allow."""
    random, shares = np.random.default_rng(0), list[Shares]()
    for _ in range(_WORLDS):
        world = rechecked.better_by(random.standard_normal(len(is_member)))
        best = world[non_dominated(world)]
        shares.append(_shares(~matched(world[is_member], best), near_fastest(best)))
    whole, near = np.mean(shares, axis=0).tolist()
    return whole, near


def first_part(size: int, reused: int, quarters: int) -> tuple[int, int]:
    """Where the first so many quarters of a log end, among its reused results and among its own.

    Reused results come first in a log, in their order. So the late finds of an earlier campaign
    stay late until as much has followed them as in an extension.
    """
    return min(reused, size * quarters // 4), reused + (size - reused) * quarters // 4


def _shares(missed: NDArray[np.bool_], near: NDArray[np.bool_]) -> Shares:
    return float(missed.sum() / max(1, len(near))), float(missed[near].sum() / max(1, near.sum()))


def _pick_gain(earlier: Points, front: Points) -> float:
    """The most at several GPU prices, among all wirings and among those that lose no GPU."""
    fabric, gain = front[near_fastest(front), _COST].min(initial=np.inf), 0.0
    for times, most in product(_GPUS_OVER_FABRIC, (np.inf, 0)):
        before, now = (
            ((times * fabric + some[:, _COST]) * some[:, _TIME]).min(initial=np.inf)
            for some in (points[points[:, _FRAGILITY] < most] for points in (earlier, front))
        )
        if 0 < now < before:
            gain = max(gain, float(1 - now / before))
    return gain
