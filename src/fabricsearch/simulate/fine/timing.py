"""A step's time under one hash seed: paced, and then replayed flow by flow over its hot spots."""

import math
from itertools import islice
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.fine.classes import Flows, hot_flows
from fabricsearch.simulate.fine.contention import Loads
from fabricsearch.simulate.fine.events import TOGETHER, Scouted, scout, simulate
from fabricsearch.simulate.fine.hot_spots import HotSpotFinder
from fabricsearch.simulate.fine.lengths import Lengths
from fabricsearch.simulate.fine.loads import RoutedJob
from fabricsearch.simulate.fine.plan import COMPUTE, Plan
from fabricsearch.simulate.fine.pools import refined_pools
from fabricsearch.simulate.fine.replay import replay
from fabricsearch.simulate.workload.costs import Floats

CLOSE_STEP, CLOSE_EXPOSED = 0.001, 0.01
"""Pacing stands if it is this near a lower bound, on the step and on exposed communication."""


class Detail(NamedTuple):
    """How closely a replay follows the flows."""

    least_peak: float
    """The load under pacing that makes a resource a hot spot."""
    pooled: bool
    """Are resources that every transfer loads alike one spot, wherever else their flows go?"""
    window: float
    """Classes that end within this share of a step of each other end together."""
    most_work: float
    """Uses of spots, counted for every step and for each transfer under way beside it."""


DETAILS = (
    Detail(0.6, False, 0.02, 2e6),
    Detail(0.6, True, 0.05, 3e6),
    Detail(0.9, True, 0.1, 6e6),
    Detail(0.999, True, 0.1, 1e8),
)
"""The first within its work is used, or else the last on fewer micro-batches, or else none."""
MINOR_SHARE = 0.1
"""Of the last detail's work, all that a run of little weight gets while it can still be halved."""
_MOST_UNPOOLED_USES = 600_000
_FIRST_ROUND_WORK = 5


class Timing(NamedTuple):
    """The two are equal if there was no replay."""

    paced_s: float
    replayed_s: float
    work: int
    """Of the replay's event loop."""


def paced_time_s(lengths: Lengths, loads: Loads) -> float:
    """With each transfer's flows paced together."""
    plan, least_s = lengths.halvings[0]
    return _whole_s(lengths, loads, simulate(plan, loads, least_s))


def time_step(lengths: Lengths, routed: RoutedJob, seed: int, minor: bool) -> Timing:
    """Pace, and then replay as closely as the work allows.

    A replay of fewer micro-batches scales the whole step's exposed communication like its own.
    """
    loads, longest = routed.loads(seed), lengths.halvings[0]
    scouted = scout(longest.plan, loads, longest.least_s)
    paced_s, bound_s = _whole_s(lengths, loads, scouted.paced_s), scouted.bound_s
    close_s = min(CLOSE_STEP * bound_s, CLOSE_EXPOSED * (bound_s - longest.least_s))
    close_s += TOGETHER * bound_s
    for length in lengths.halvings if scouted.paced_s - bound_s > close_s else ():
        *details, last = DETAILS
        if length is not longest:
            details, scouted = [], scout(length.plan, loads, length.least_s)
        if minor and length is not lengths.halvings[-1]:
            last = last._replace(most_work=MINOR_SHARE * last.most_work)
        if replayed := _replay(length.plan, routed, seed, loads, scouted, [*details, last]):
            exposed_s = max(scouted.paced_s - length.least_s, TOGETHER * paced_s)
            change = (replayed[0] - scouted.paced_s) / exposed_s
            return Timing(paced_s, paced_s + change * (paced_s - lengths.least_s), replayed[1])
    return Timing(paced_s, paced_s, 0)


def _whole_s(lengths: Lengths, loads: Loads, longest_s: float) -> float:
    """Micro-batches that were not run expose as much communication as the last ones that were."""
    if not lengths.beyond:
        return longest_s
    longest, (plan, least_s) = lengths.halvings[:2]
    exposed_s = longest_s - longest.least_s
    gained_s = exposed_s - (simulate(plan, loads, least_s) - least_s)
    return lengths.least_s + exposed_s + lengths.beyond * max(0.0, gained_s)


def _replay(
    plan: Plan, routed: RoutedJob, seed: int, loads: Loads, scouted: Scouted, details: list[Detail]
) -> tuple[float, int] | None:
    finder, sent = HotSpotFinder(loads, scouted.peak, routed.alike), plan.transfer != COMPUTE
    steps = np.bincount(plan.transfer[sent], plan.steps[sent], len(loads.latency_s))
    repeats, used = steps * scouted.crowd, steps > 0
    for least_peak, pooled, window, most_work in details:
        most = int(
            most_work / (scouted.crowd * steps.sum())
            if pooled
            else _MOST_UNPOOLED_USES / used.sum()
        )
        spots = finder.find(least_peak, pooled, most)
        flows = hot_flows(routed, spots, seed, used, most) if spots else None
        if flows and not pooled:
            flows = _within(flows, repeats, most_work)
        if flows:
            return replay(plan, flows, loads.sender_bytes, window)
    return None


def _within(flows: Flows, repeats: Floats, most_work: float) -> Flows | None:
    """The flows as they are, or else after two rounds of pooling, or else after one."""
    coarse, fine = islice(refined_pools(flows), 2)
    for choice, share in ((flows, 1), (fine, 1), (coarse, _FIRST_ROUND_WORK)):
        if math.fsum(repeats * np.diff(choice.uses.first[choice.first])) <= share * most_work:
            return choice
    return None
