"""Forecast a campaign's time until it is done, re-checks included. It has no clock."""

import math
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

_RECHECKS_BY_ROOT, _FINALISTS = 55, 25
"""The usual fine scores for the cube root of a budget, and the usual number of final ones."""
_FINE_SCREENS, _FINAL_FINES = 12, 20
"""Until they are measured, a fine score costs so many screens, and a final one so many of those."""
_GUESS_WEIGHT = 3
_LATER_ROUNDS = 1.5
"""The re-checks that are pending lead to so many times as many."""
_STEADY_AFTER = 200
"""Screens. The first ones include start-up, so they say little of the pace."""
_WINDOW = 20


class Tally(NamedTuple):
    """The saved scores, and the core-seconds that this breeder has seen each stage take."""

    at: float
    screens: int
    fine: int
    final: int
    used_s: Mapping[str, float]


class TimeLeft:
    """The work that is left, at the pace at which workers have lately served the campaign."""

    def __init__(self) -> None:
        self._first: Tally | None = None
        self._recent: deque[Tally] = deque(maxlen=_WINDOW)

    def seconds(self, now: Tally, to_screen: int, pending: int) -> float | None:
        """With so many screens to come and re-checks pending. None while the pace is unknown."""
        self._first = first = self._first or now
        self._recent.append(now)
        then, used_s = self._recent[0], now.used_s
        served_s = _served_s(now) - _served_s(then)
        is_starting = now.screens < min(_STEADY_AFTER, to_screen / 9)
        if is_starting or served_s <= 0 or now.at <= then.at:
            return None
        screening_s = used_s["screen"] + used_s["unsaved"]
        screen_s = screening_s / max(1, now.screens - first.screens)
        fine_s = _mean_s(used_s["fine"], now.fine - first.fine, _FINE_SCREENS * screen_s)
        final_s = _mean_s(used_s["final"], now.final - first.final, _FINAL_FINES * fine_s)
        total = now.screens + to_screen
        usual = min(total / 2, _RECHECKS_BY_ROOT * math.cbrt(total)) - now.fine
        fine = max(usual * (1 if to_screen else 0.5), _LATER_ROUNDS * pending)
        finals = max(min(_FINALISTS, total / 4) - now.final, _FINALISTS / 5)
        left_s = to_screen * screen_s + fine * fine_s + finals * final_s
        return round(left_s * (now.at - then.at) / served_s, 1)


def _served_s(tally: Tally) -> float:
    return sum(tally.used_s[use] for use in ("screen", "unsaved", "fine", "final"))


def _mean_s(total_s: float, count: int, guess_s: float) -> float:
    return (total_s + _GUESS_WEIGHT * guess_s) / (count + _GUESS_WEIGHT)
