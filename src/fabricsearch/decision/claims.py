"""The value of a vendor's claim at which another offer wins."""

import math
from collections.abc import Callable

from msgspec import Struct

_MOST_TRIES = 12
_NEAR_ENOUGH = 0.03
"""A margin within this share of today's is so near 0 that a straight line gives the rest."""
_OVERSHOOT, _LONGEST_STRIDE = 1.1, 30


class Claim(Struct, frozen=True, kw_only=True):
    """One field that an offer states, and what rests on it while all else stays as stated."""

    offer: str
    field: str
    stated: float | bool | str
    rival: str
    """The winning offer, or for the winner's own claim the runner-up."""
    rivals: float | bool | str
    """The value under that offer. For a part it is the usual rate of its kind."""
    turns_at: float | bool | str | None = None
    """The value at which the winner changes. None if there is none."""
    winner_then: str | None = None
    decides: bool = False
    """Whether the winner would change if the offer had its rival's value."""


def crossing(
    margin: Callable[[float], float], start: float, first: float, end: float
) -> float | None:
    """Where a margin that is at least 0 at the `start` falls below it, on the way to the `end`.

    Each try may simulate, and margins are nearly straight, so it goes by secants from `first` on.
    An infinite margin, as of a wiring that leaves the filters, is closed in on by halves.
    """
    near, near_margin = start, margin(start)
    far, far_margin, enough = first, margin(first), _NEAR_ENOUGH * near_margin
    for _ in range(_MOST_TRIES):
        if far_margin < 0 or far == end:
            break
        fall = near_margin - far_margin
        stride = (
            min(_OVERSHOOT * far_margin / fall, _LONGEST_STRIDE) if fall > 0 else _LONGEST_STRIDE
        )
        ahead = far + (far - near) * max(stride, _OVERSHOOT - 1)
        near, near_margin = far, far_margin
        far_margin = margin(far := min(ahead, end) if end > start else max(ahead, end))
    if far_margin >= 0:
        return None
    for tries in range(_MOST_TRIES + 1):
        is_straight = math.isfinite(near_margin - far_margin)
        share = near_margin / (near_margin - far_margin) if is_straight else 0.5
        if tries == _MOST_TRIES or (is_straight and min(near_margin, -far_margin) <= enough):
            break
        # A bent margin would have the secant creep along one end.
        middle = near + (far - near) * (min(max(share, 0.25), 0.75) if tries else share)
        if (own := margin(middle)) < 0:
            far, far_margin = middle, own
        else:
            near, near_margin = middle, own
    return near + (far - near) * share
