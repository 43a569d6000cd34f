"""No team is starved while the others are served."""

from collections import Counter
from statistics import mean

from validation.history.checks.campaign import is_running, saved_in_all
from validation.history.checks.states import LONGEST_STALL_S

NOT_SCORES = "unsaved", "proposing"
TIME_LAGS_S = 3
"""A list may count a score about a second before its time."""
SCORES_UNDER_WAY = 4
"""Time is counted only as a score is saved. Each of two workers may have one, on half a share."""


def shares(history, c):
    """No campaign stands still while other teams save in each of nine spans of 5 s in a row.

    Shares are of processor time, so one whose next scores are long may take what they need.
    """
    first = None
    for line, status in c.statuses:
        if line["op"] == "list":
            continue
        state = is_running(status), saved_in_all(status), status["budget"], status.get("idle_s")
        if first is None or first[1] != state:
            first = line["t1"], state
        began = line["t0"] - LONGEST_STALL_S
        is_starved = (
            is_running(status)
            and began > first[0]
            and all(_others_save(history, c, began + s) for s in range(0, LONGEST_STALL_S, 5))
            and _others_had(history, c, first[0], line["t0"])
            >= SCORES_UNDER_WAY * _next_score_s(c, status)
        )
        history.expect("fair_shares", not is_starved, "only other teams were served", line)


def _others(history, c):
    return [other for other in history.campaigns.values() if other.team != c.team]


def _others_save(history, c, since):
    return any(o.known.before(since + 5) > o.known.before(since) for o in _others(history, c))


def _others_had(history, c, since, until):
    """The mean core-seconds of the other teams that had any."""
    had = Counter()
    for other in _others(history, c):
        had[other.team] += _used_by(other, until) - _used_by(other, since)
    return mean((+had).values() or [0])


def _used_by(c, time):
    return max((_used(status) for line, status in c.statuses if line["t1"] < time), default=0)


def _used(status):
    return sum(s for what, s in status["core_seconds"].items() if what not in NOT_SCORES)


def _next_score_s(c, status):
    """The mean core-seconds of the scores that ended the wait, or 0 if nothing did."""
    later = [(line["t1"], s) for line, s in c.statuses if saved_in_all(s) > saved_in_all(status)]
    if not later:
        return 0
    ended = min(at for at, _ in later)
    then = max((s for at, s in later if at < ended + TIME_LAGS_S), key=_used)
    return max(0, _used(then) - _used(status)) / (saved_in_all(then) - saved_in_all(status))
