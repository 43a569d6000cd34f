"""Score a wiring in each phase of a growing cluster."""

from collections.abc import Callable, Sequence
from functools import cached_property, partial
from typing import Generic, Protocol, TypeVar

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate, in_phase
from fabricsearch.simulate.phases import Objectives, overall, phase_score, with_phases
from fabricsearch.simulate.result import SIMULATOR, Result, Rivals, Stage
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screened import Screened


class PhaseEvaluator(Protocol):
    """What scores one phase, as a campaign of its own."""

    campaign: Campaign

    @property
    def placed(self) -> Placed: ...

    def check_routes(self, candidate: Candidate) -> None: ...

    def score(
        self,
        candidate: Candidate,
        stage: Stage,
        rivals: Rivals | None,
        overall: Callable[[Objectives], Objectives],
        screened: Screened | None,
    ) -> Result: ...


E = TypeVar("E", bound=PhaseEvaluator)


class Phased(Generic[E]):
    """Has an evaluator for each phase. The last one's campaign is the whole one."""

    def __init__(self, evaluators: Sequence[E]) -> None:
        self.evaluators, self._campaign = evaluators, evaluators[-1].campaign

    def evaluator_of(self, phase: Candidate) -> E:
        """The evaluator for one of a candidate's `phases`."""
        gpus = phase.wiring.compact.gpus
        return next(each for each in self.evaluators if each.campaign.cluster.gpus == gpus)

    def check_routes(self, candidate: Candidate) -> None:
        """Raise Unbuildable if a job has no route in some phase before the last."""
        for index, phase in enumerate(candidate.phases[:-1]):
            with in_phase(index):
                self.evaluators[index].check_routes(phase)

    def score(
        self, candidate: Candidate, stage: Stage, rivals: Rivals | None, screened: Screened | None
    ) -> Result:
        """The last phase goes first, as it weighs most.

        Rivals are held against the whole, in which a phase that is still to be scored has no
        delay at all. So once one phase stops at a bound the rest do too, and the whole is a bound.
        """
        known, results = list(self._at_best), list[Result]()

        def whole(index: int, own: Objectives) -> Objectives:
            return overall(self._campaign, [*known[:index], own, *known[index + 1 :]])

        for index, phase in reversed([*enumerate(candidate.phases)]):
            saved = screened.in_phase(index) if screened else None
            own = self.evaluators[index].score(phase, stage, rivals, partial(whole, index), saved)
            if own.step_time_s is None or own.resilience is None:
                reason = f"in phase {index + 1}, {own.reason}"
                return replace(own, key=candidate.wiring.key, reason=reason)
            known[index] = own.step_time_s, own.resilience
            results.insert(0, own)
        stage = "bound" if any(each.stage == "bound" for each in results) else stage
        to_gpus, between = zip(*(each.lifelines or (0, 0) for each in results), strict=True)
        last = replace(
            results[-1],
            stage=stage,
            simulator=SIMULATOR[stage],
            lifelines=(max(to_gpus), max(between)),
            bridges=max(each.bridges or 0 for each in results),
            failure_error=max(each.failure_error or 0 for each in results) or None,
            work_s=round(sum(each.work_s or 0 for each in results), 3) or None,
        )
        scores = map(phase_score, results, (each.gpus for each in self._campaign.cluster.phases))
        assert candidate.rollout
        return with_phases(last, self._campaign, [*scores], candidate.rollout.orders)

    @cached_property
    def _at_best(self) -> list[Objectives]:
        return [(least_step_s(placed), 1.0) for placed in self.placed]

    @property
    def placed(self) -> list[Placed]:
        """Each phase's jobs."""
        return [evaluator.placed for evaluator in self.evaluators]


def least_step_s(placed: Placed) -> float:
    """The step time on an infinitely fast fabric, over all placements."""
    least_s = ([job.program.least_s for job in jobs] for jobs in (placed.packed, placed.moved))
    return placed.objectives(placed.scores(*least_s), 0)[0]
