"""What a record says about speed: how long saving took to resume after each fault."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from faults.clients import ENDLESS_BUDGET
from faults.history import History
from faults.record import Acknowledged, Fault, Granted, Status

SETTLE_S = 0.5
"""Work claimed sooner than this after a fault may have been leased before it, so is not counted."""
SILENCE_S, TAKEOVER_S = 1.0, 8.0
"""Held tasks and deposed breeders put a silence off, so one that begins this late counts."""
BEFORE_S, LEAST_SHARE = 5.0, 0.25


def resumed_after_s(history: History, fault: Fault) -> tuple[float, float, float]:
    """The time until the last partition, and the last endless campaign, saved new work.

    Third, the time until each such campaign kept up a quarter of its rate before the fault.
    """
    since = fault.answered if fault.stops_saving else fault.sent
    by_partition: dict[int, float] = {}
    by_campaign: dict[str, list[float]] = defaultdict(list)
    saves = [ack for ack in history.all(Acknowledged) if ack.yours]
    for ack in saves:
        if ack.sent > since + SETTLE_S:
            by_partition.setdefault(ack.partition, ack.answered - since)
            by_campaign[ack.campaign].append(ack.answered - since)
    started = {ack.campaign for ack in saves if ack.answered < since}
    endless = {s.campaign for s in history.all(Status) if s.budget == ENDLESS_BUDGET}
    later_faults_s = [later.sent - since for later in history.all(Fault) if later.sent > since]
    window_s = min([TAKEOVER_S, *(later_s - SILENCE_S for later_s in later_faults_s)])
    campaigns_s = [_steady_from_s(by_campaign[name], window_s) for name in started & endless]
    before = Counter(ack.campaign for ack in saves if 0 < fault.sent - ack.answered < BEFORE_S)
    steps = {name: 1 + int(LEAST_SHARE * before[name] / BEFORE_S) for name in started & endless}
    paces_s = [_steady_from_s(by_campaign[name][n - 1 :: n], window_s) for name, n in steps.items()]
    return (
        max(by_partition.values(), default=math.inf),
        max(campaigns_s, default=math.nan),
        max(paces_s, default=math.nan),
    )


def _steady_from_s(saves_s: list[float], window_s: float) -> float:
    """The first save, or the end of the last silence that begins within the window."""
    ends_s = [end for start, end in pairwise(saves_s) if start < min(window_s, end - SILENCE_S)]
    return max(saves_s[:1] + ends_s, default=math.inf)


def elapsed_s(history: History) -> float:
    """From the first acknowledgement until the last campaign was first seen in its final state."""
    ends: dict[tuple[str, int | None], float] = {}
    for status in history.all(Status):
        ends.setdefault((status.campaign, status.final_position), status.answered)
    start = min((ack.answered for ack in history.all(Acknowledged)), default=math.nan)
    return max(ends.values(), default=math.nan) - start


def summary(history: History) -> Iterator[str]:
    kinds = Counter(type(event).__name__ for event in history.events)
    yield ", ".join(f"{count} {kind}" for kind, count in sorted(kinds.items()))
    saved = sum(len(log.rows) for log in history.logs.values())
    grants = Counter((grant.campaign, grant.stage, grant.key) for grant in history.all(Granted))
    counted = sum({status.campaign: status.repeated for status in history.all(Status)}.values())
    yield (
        f"{saved} results in {elapsed_s(history):.1f} s; "
        f"{grants.total() - len(grants)} granted again, {counted} counted as repeated"
    )
    for fault in history.all(Fault):
        word = "mended" if fault.stops_saving else "made"
        partitions_s, campaigns_s, pace_s = resumed_after_s(history, fault)
        campaigns = f", in all campaigns {campaigns_s:4.1f} s, at a quarter pace {pace_s:4.1f} s"
        campaigns = "" if math.isnan(campaigns_s) else campaigns
        yield f"{fault.name:50} {word:6}: saving in all partitions {partitions_s:4.1f} s{campaigns}"
    times = [ack.answered for ack in history.all(Acknowledged) if ack.yours]
    silences = [f"{a:.1f} for {b - a:.1f} s" for a, b in pairwise(times) if b - a > 2]
    yield f"nothing was saved from {', '.join(silences)}" if silences else "saving never stopped"
