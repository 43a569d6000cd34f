"""Score a wiring in whichever of its jobs' layouts is fastest on it, by the screen.

Every stage, and every failure, is then that layout's. Resilience is measured against the best
layout on an infinitely fast fabric, or a slow layout would look resilient. A layout that cannot
fit in memory takes no part, if its job has one that may.
"""

from collections.abc import Sequence
from functools import cached_property
from typing import Generic, Protocol, TypeVar

from msgspec.structs import replace

from fabricsearch.campaign.layouts import Stated, stated
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.workload import Parallel, Workload
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.simulate.given_up import GivenUp
from fabricsearch.simulate.phased import least_step_s
from fabricsearch.simulate.phases import Overall, overall
from fabricsearch.simulate.result import BestCase, PutOff, Result, Rivals, Stage
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screened import Screened
from fabricsearch.simulate.workload.memory import left_out

_ABOVE_ANY_RESILIENCE = 2.0


class LayoutEvaluator(Protocol):
    """What scores one choice of layouts, as a campaign of its own."""

    campaign: Campaign

    @property
    def placed_by_phase(self) -> list[Placed]: ...

    def check_routes(self, candidate: Candidate) -> None: ...

    def simulate(
        self,
        candidate: Candidate,
        stage: Stage,
        rivals: Rivals | None,
        overall: Overall | None,
        screened: Screened | None = None,
    ) -> Result: ...


E = TypeVar("E", bound=LayoutEvaluator)


class Layouts(Generic[E]):
    """Has an evaluator for each way to choose the campaign's layouts."""

    def __init__(self, campaign: Campaign, evaluators: Sequence[E]) -> None:
        self._campaign, self.evaluators = campaign, evaluators
        self._last: tuple[str, E, Result] | None = None
        """A key, its choice and its screen. A wiring is often asked about several times."""

    def check_routes(self, candidate: Candidate) -> None:
        """Raise Unbuildable unless some layout has routes."""
        refusals = []
        for evaluator in self._least_s:
            if not (refusal := _unrouted(evaluator, candidate)):
                return
            refusals.append(refusal)
        raise refusals[0]

    def chosen(self, candidate: Candidate) -> E:
        """The evaluator of the wiring's own layouts."""
        return self._fastest(candidate, dict(self._least_s), None)[0]

    def score(
        self, candidate: Candidate, stage: Stage, rivals: Rivals | None, screened: Screened | None
    ) -> Result:
        """As `Evaluator.score`. A bound holds in every layout, and so names none."""
        if screened:
            evaluator = next(e for e in self._least_s if self._named(e) == screened.layouts)
            result = evaluator.simulate(candidate, stage, None, None, screened)
            return replace(result, layouts=self._named(evaluator))
        least_s, screens = dict(self._least_s), dict[E, Result]()
        if rivals and (bound := self._bound(candidate, rivals, least_s, screens)):
            return bound
        evaluator, result = self._fastest(candidate, least_s, rivals, screens)
        if stage != "screen":
            result = evaluator.simulate(candidate, stage, None, None, Screened.of(result))
        return replace(result, layouts=self._named(evaluator))

    def _bound(
        self,
        candidate: Candidate,
        rivals: Rivals,
        least_s: dict[E, float],
        screens: dict[E, Result],
    ) -> Result | None:
        """The best of the layouts' bounds, if a rival dominates that. It notes what it learns."""
        bound, beaten = None, list[Unbuildable]()
        for evaluator, own_s in self._least_s.items():
            if bound and own_s >= _step_s(bound) and bound.gpus_cut_off:
                break
            if not (own := self._screen(evaluator, candidate, rivals, least_s, beaten)):
                continue
            if own.stage == "screen":
                screens[evaluator] = own
                return None
            bound = _best_of(bound or own, own)
            if not (rivals := _dominating(rivals, bound)):
                return None
        if beaten and not bound:
            raise beaten[-1]
        return None if beaten else bound

    def _fastest(
        self,
        candidate: Candidate,
        least_s: dict[E, float],
        rivals: Rivals | None,
        screens: dict[E, Result] | None = None,
    ) -> tuple[E, Result]:
        """A layout's screen stops as soon as it is sure to be slower than the best so far."""
        if self._last and self._last[0] == candidate.wiring.key:
            return self._last[1], replace(self._last[2], design=candidate.design)
        screens, most_s = screens or {}, rivals.most_s if rivals is not None else None
        for evaluator in self._least_s:
            best_s = min(map(_step_s, screens.values()), default=None)
            if evaluator in screens or (best_s and least_s[evaluator] > best_s):
                continue
            bar = Rivals.of(
                [(0, best_s * (1 + 1e-9), _ABOVE_ANY_RESILIENCE)] if best_s else [], most_s
            )
            terms = bar if best_s or most_s else None
            own = self._screen(evaluator, candidate, terms, least_s, [])
            if own and own.stage == "screen":
                screens[evaluator] = own
        in_order = (each for each in self._least_s if each in screens)
        best = min(in_order, key=lambda each: _step_s(screens[each]))
        self._last = candidate.wiring.key, best, screens[best]
        return best, screens[best]

    def _screen(
        self,
        evaluator: E,
        candidate: Candidate,
        rivals: Rivals | None,
        least_s: dict[E, float],
        beaten: list[Unbuildable],
    ) -> Result | None:
        """None if it has no routes, or is beaten before it has a bound."""
        if _unrouted(evaluator, candidate):
            least_s[evaluator] = float("inf")
            return None
        try:
            result = evaluator.simulate(candidate, "screen", rivals, None)
        except PutOff as put_off:
            raise PutOff(_in_any_layout(put_off.best_case, evaluator, least_s)) from None
        except GivenUp as refusal:
            beaten.append(GivenUp(_in_any_layout(refusal.best_case, evaluator, least_s)))
            return None
        least_s[evaluator] = _step_s(result) * (1 - 1e-9)
        return result

    def _named(self, evaluator: E) -> dict[str, Stated]:
        jobs = zip(self._campaign.workloads, evaluator.campaign.workloads, strict=True)
        return {
            job.name: stated(own.parallel)
            for job, own in jobs
            if isinstance(job, Workload) and job.other_layouts
        }

    @cached_property
    def _least_s(self) -> dict[E, float]:
        """The step of each that can run, on an infinitely fast fabric. The shortest is first."""
        unfit = left_out(self._campaign)
        running = [each for each in self.evaluators if unfit.isdisjoint(_layouts(each))]
        for phase in zip(*(each.placed_by_phase for each in running), strict=True):
            ideal_s = min(placed.ideal_s for placed in phase)
            for placed in phase:
                placed.ideal_s = ideal_s

        def whole_s(evaluator: E) -> float:
            steps = [(least_step_s(placed), 1.0) for placed in evaluator.placed_by_phase]
            return overall(self._campaign, steps)[0] if steps[1:] else steps[0][0]

        running.sort(key=lambda each: [layout.sort_key for _, layout in _layouts(each)])
        return dict(sorted(((each, whole_s(each)) for each in running), key=lambda e: e[1]))


def _layouts(evaluator: LayoutEvaluator) -> list[tuple[str, Parallel]]:
    return [(job.name, job.parallel) for job in evaluator.campaign.workloads]


def _unrouted(evaluator: LayoutEvaluator, candidate: Candidate) -> Unbuildable | None:
    try:
        evaluator.check_routes(candidate)
    except Unbuildable as refusal:
        return refusal
    return None


def _in_any_layout(case: BestCase, evaluator: E, least_s: dict[E, float]) -> BestCase:
    """Note one layout's best case in `least_s`, and return that of the wiring."""
    least_s[evaluator] = max(least_s[evaluator], case.step_time_s)
    resilience = case.resilience if case.resilience < 0 else 1.0
    return replace(case, step_time_s=min(least_s.values()), resilience=resilience)


def _step_s(result: Result) -> float:
    return result.step_time_s or 0


def _best_of(one: Result, other: Result) -> Result:
    """The faster of two bounds, with the higher resilience and the work of both."""
    resilience = max(one.resilience or 0, other.resilience or 0)
    work_s = (one.work_s or 0) + (other.work_s or 0) * (other is not one)
    return replace(min(one, other, key=_step_s), resilience=resilience, work_s=work_s or None)


def _dominating(rivals: Rivals, bound: Result) -> Rivals:
    own = cost, step_s, resilience = bound.cost or 0, _step_s(bound), bound.resilience or 0
    kept = (r for r in rivals.scores if r[0] <= cost and r[1] <= step_s and r[2] >= resilience)
    return Rivals.of((rival for rival in kept if rival != own), rivals.most_s)
