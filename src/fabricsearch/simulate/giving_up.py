"""Do a screen's cheap work first, and give a dear wiring up as soon as it is sure to be beaten.

Most wirings take milliseconds, but where leaves or GPUs carry transit they can take minutes. A
wiring that is given up is not saved, so every score that is saved is exact. All times here are
counted work, in seconds of a typical core, and so alike on every machine.
"""

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import takewhile
from typing import Any

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.agenda import Agenda, Errand, Forecast, Kind
from fabricsearch.simulate.pieces import Outcome, Spread
from fabricsearch.simulate.result import Rivals
from fabricsearch.simulate.scores import mean_step_s, over_workloads
from fabricsearch.simulate.screen.bounds import least_step_s
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.stage import Pace, Screen

PATIENCE_S, LEAST_PATIENCE_S, _USUAL_GPUS = 0.04, 0.005, 16_384
"""A wiring that is given up must be replaced. So it is dear only if what is left of it promises
more than a saved wiring takes on average, which is about this much for so many GPUs."""
GLANCE_S = 0.001
"""On a dear wiring, a load that promises more gets a glance before it is routed."""
TOGETHER_S = 0.25
"""If each load promises more, the rest are routed in one round of pieces, and not in one each."""
DELAY_MARGIN = 1 / 3
"""The stages differ in what the fabric costs, in step time and in resilience. Between two members
of a front that gap has varied by up to 0.27 of the cost, so a rival must win by this share."""
NEWS_S = 0.001
"""Bounds are worked out again only around so much work."""
_FAILURES = 6.0
"""Until some have been tried, failures are expected to take so many times the packed routing."""


class Race:
    """One wiring against a search's rivals. Any method may raise Unbuildable.

    `lost` is the largest share of the GPUs that one switch cuts off.
    """

    def __init__(
        self, agenda: Agenda, rivals: Rivals | None, cost: float, lost: float, spread: Spread
    ) -> None:
        self._agenda, self._lost, self._spread = agenda, lost, spread
        self._rivals = [
            (step_s, resilience)
            for rival_cost, step_s, resilience in (rivals.scores if rivals else ())
            if rival_cost <= cost and resilience >= (-lost if lost else 0.0)
        ]
        """Those that could beat it."""
        scale = agenda.placed.campaign.cluster.gpus / _USUAL_GPUS
        most_s = None if rivals is None else rivals.most_s
        self._most_s = math.inf if most_s is None else most_s * max(1.0, scale)
        self._patience_s = max(LEAST_PATIENCE_S, PATIENCE_S * scale)
        self.may_give_up = bool(self._rivals) or most_s is not None
        self._known: dict[Load, Pace] = {}
        self._glimpsed: dict[Load, Pace] = {}
        self._least_s = [job.program.least_s for job in agenda.jobs]
        self._failed_s = self._least_s[: len(agenda.placed.packed)]
        self._stale: set[int] = set()
        self._forecast, self._unjudged_s = Forecast(agenda), 0.0
        self._failures, self._failures_s = 0.0 if lost else _FAILURES, 0.0

    def spread(
        self, work: Callable[..., Outcome], parts: Sequence[Any], each_s: float = 0, /, *given: Any
    ) -> Iterator[Outcome]:
        """The `Spread` for the wiring's screen, since a round tells of work before it is done."""
        if self.may_give_up:
            self._judge_before(len(parts) * each_s)
        return self._spread(work, parts, each_s, *given)

    def before_failures(self, screen: Screen) -> None:
        """Route the packed jobs."""
        agenda = self._agenda
        self._route(screen, agenda.telling_packed, glancing=True)
        for errand in takewhile(lambda _: self._is_dear(), agenda.telling_moved):
            self._route(screen, [errand], glancing=True)
        self._route(screen, agenda.packed)
        self._failures = 0.0

    def during_failures(
        self, screen: Screen, left_s: float, failed_s: Callable[[], list[float]]
    ) -> None:
        """Hear how much more work they promise. Each job's worst step so far takes some too."""
        self._failures_s = left_s
        if self._rivals and self._is_dear():
            self._failed_s, self._unjudged_s = failed_s(), math.inf
        if self._judge_before(0) and left_s > self._patience_s / 2:
            self._route_moved(screen)
            self._judge_before(left_s)

    def after_failures(self, screen: Screen, failed_s: list[float]) -> None:
        """Route the scattered and the drained jobs."""
        self._failures_s, self._failed_s = 0.0, failed_s or self._failed_s
        self._route_moved(screen)

    def best_case(self) -> tuple[float, float]:
        """A step time that the wiring cannot beat, and a resilience that it cannot exceed.

        No failure lowers a pace, so a job's worst step is at least its healthy one.
        """
        placed, jobs, count = self._agenda.placed, self._agenda.jobs, len(self._failed_s)
        for index in self._stale:
            self._least_s[index] = least_step_s(jobs[index], self._known, self._glimpsed)
        self._stale.clear()
        packed_s = self._least_s[:count]
        scores = placed.scores(packed_s, self._least_s[count:])
        failed_s = over_workloads(placed.campaign, map(max, packed_s, self._failed_s))
        resilience = -self._lost if self._lost else min(1.0, placed.ideal_s / failed_s)
        return mean_step_s(placed.campaign, scores), resilience

    def _route_moved(self, screen: Screen) -> None:
        self._route(screen, self._agenda.telling_moved, glancing=True)
        self._route(screen, self._agenda.moved)

    def _route(self, screen: Screen, errands: list[Errand], glancing: bool = False) -> None:
        """If `glancing`, the loads that promise much work get only a glance.

        So does the first scattered all-to-all, since no packed load shows what it will take.
        """
        forecast = self._forecast
        for load, kind, jobs, pooled in errands if self.may_give_up else ():
            if load in self._known or (glancing and load in self._glimpsed):
                continue
            is_long = self._judge_before(work_s := forecast.each_s(kind)) and work_s > GLANCE_S
            is_doubtful = kind == Kind("scattered", all_to_all=True) and not forecast.knows(kind)
            if glancing and (is_long or is_doubtful):
                self._glimpsed[load], work_s = screen.router.glance(load)
            else:
                if work_s > TOGETHER_S and not glancing:
                    screen.route(each.load for each in errands)
                routed = screen.routed(screen.router, load)
                self._known[load], work_s = routed.pace, routed.work_s
                self._known |= {each: screen.pace(each) for each in pooled}
            forecast.learn(kind, work_s, load in self._known)
            self._stale.update(jobs)
            self._unjudged_s += work_s

    def _is_dear(self) -> bool:
        return self._left_s() > self._patience_s

    def _left_s(self) -> float:
        return self._forecast.left_s(self._failures) + self._failures_s

    def _judge_before(self, next_s: float) -> bool:
        """Returns whether it is dear enough to be given up."""
        done_s, left_s = self._forecast.done_s, max(next_s, self._left_s())
        if done_s + left_s > self._most_s:
            raise Unbuildable("effort", f"it would take about {left_s:,.0f} s to screen")
        if left_s <= self._patience_s:
            return False
        if self._rivals and self._unjudged_s + next_s > NEWS_S:
            self._unjudged_s, (step_s, resilience) = 0.0, self.best_case()
            step_s /= 1 + _margin(self._agenda.placed.ideal_s / step_s)
            if not self._lost:  # Both stages agree on the servers that are lost.
                resilience *= 1 + _margin(resilience)
            if any(s <= step_s and r >= resilience for s, r in self._rivals):
                raise Unbuildable("beaten", "even at best, a known wiring beats it")
        return True


def _margin(ideal_share: float) -> float:
    """For a step of which so much would remain on an infinitely fast fabric."""
    return DELAY_MARGIN * max(0.0, 1 - ideal_share)
