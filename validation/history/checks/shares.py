"""No team is starved while the others are served."""

from collections import Counter

from validation.history.checks.campaign import is_running, saved_in_all
from validation.history.checks.states import LONGEST_STALL_S

NOT_SCORES = "unsaved", "proposing"
TIME_LAGS_S = 3
"""A list may count a score about a second before its time."""
SCORES_UNDER_WAY = 4
"""Time is counted only as a score is saved. Each of two workers may have one, on half a share."""
LONG_SCORE_S = 1
LEAST_SHARE = 0.5
WAITS_TO_CATCH_UP = 3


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
            and not _is_on_long_scores(history, c, status, first[0], line["t0"])
        )
        history.expect("fair_shares", not is_starved, "only other teams were served", line)


def _is_on_long_scores(history, c, status, since, until):
    """Long scores end the wait, and those saved soon after show that it did have its share."""
    later = [(line["t1"], s) for line, s in c.statuses if saved_in_all(s) > saved_in_all(status)]
    if not later:
        return False
    ended = min(at for at, _ in later)
    then = max((s for at, s in later if at < ended + TIME_LAGS_S), key=_used)
    score_s = (_used(then) - _used(status)) / (saved_in_all(then) - saved_in_all(status))
    return (
        score_s >= LONG_SCORE_S
        and _others_had(history, c, since, until) < SCORES_UNDER_WAY * score_s
        and any(
            _used(s) - _used(status) >= LEAST_SHARE * _others_had(history, c, since, at)
            for at, s in later
            if at < ended + WAITS_TO_CATCH_UP * (ended - since)
        )
    )


def _others(history, c):
    return [other for other in history.campaigns.values() if other.team != c.team]


def _others_save(history, c, since):
    return any(o.known.before(since + 5) > o.known.before(since) for o in _others(history, c))


def _others_had(history, c, since, until):
    """The other teams' mean core-seconds, weighted by themselves, so that idle ones hide no hog."""
    had = Counter()
    for other in _others(history, c):
        had[other.team] += _used_by(other, until) - _used_by(other, since)
    return sum(s * s for s in had.values()) / (had.total() or 1)


def _used_by(c, time):
    return max((_used(status) for line, status in c.statuses if line["t1"] < time), default=0)


def _used(status):
    return sum(s for what, s in status["core_seconds"].items() if what not in NOT_SCORES)
