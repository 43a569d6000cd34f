"""From the outcomes of runs to each job's mean time, and from those to a wiring's scores.

The saved standard errors join three parts:

- Seeds and draws: Their spread. A few can agree by chance, so the sum of squares gains that of one
  more collision (at least 1% of the step), and that of a quarter of what draining costs or a tenth
  of what scattering does.
- Short cuts of a replay that pools resources by their loads: 0.2 times its correction of pacing,
  and with an all-to-all 1.5% of exposed communication. These add up between runs. The final stage's
  closer replays have a tenth to a half of that, and its checks add their own spread.
- What `fine` takes from the screen: See `priors`.
- Switches that `fine` does not fail: A tenth of the worst delay, and more if the screen's worst
  proved milder than it said.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from fabricsearch.simulate.fine.estimates import Estimate, Level, mean
from fabricsearch.simulate.fine.runs import corrected
from fabricsearch.simulate.fine.stage import FineStage, Outcome, Part, PlacedJob
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.routing.network import NONE

_UNSEEN = {"packed": 0.0, "drained": 0.25, "scattered": 0.1}
"""A few draws can agree by chance. So their sum of squares gains the square of this share of what
the placement costs, and that of one run's error from its seeds."""
_UNSEEN_CHECKED = 0.5
"""The same for checks, as a share of what they correct."""


class FineTimes(NamedTuple):
    """The scores of each workload, in the campaign's order."""

    workloads: tuple[WorkloadScore, ...]
    relative_error: float
    """The standard error of their geometric mean, over that mean."""
    failure_error: float
    """The same, each with its worst switch down."""
    work_s: float
    """Counted."""


class Draws:
    """One job's runs, with the same node down or none. All are paced, and some replayed too."""

    def __init__(
        self, found: Mapping[Part, Outcome], job: PlacedJob, node: int = NONE, luck: float = 0.0
    ) -> None:
        """Its draws are expected to spread by the share `luck`, if that is known."""
        own = sorted(part for part in found if part[:2] == (node, job))
        self.all = [found[part] for part in own]
        self.replayed = [found[part] for part in own if part.replay]
        self.paced = [found[part] for part in own if not part.replay]
        self._node = node
        self.checked = [o for p, o in found.items() if p.job == job and o.check]
        """Those of the healthy job."""
        packed = (o.paced_s for p, o in found.items() if p[:2] == (NONE, PlacedJob(job.workload)))
        paced_s = mean([one.paced_s for one in self.all])
        placed_s = max(_UNSEEN[job.placement] * abs(paced_s - mean([*packed])), luck * paced_s)
        seeds_s = mean([one.error * one.step_s for one in self.replayed or self.all])
        self._unseen_s = math.sqrt(_sum_of_squares([placed_s, seeds_s]))

    def estimate(self) -> Estimate:
        """Its variances are those that more draws would remove: paced ones, and replayed ones."""
        paced, replayed = Level(), Level()
        for one in self.all:
            paced.add(one.paced_s, 0.0, one.work_s)
        for one in self.replayed:
            replayed.add(one.step_s, one.paced_s, one.work_s)
        below = paced.estimate(Estimate(0.0), self._unseen_s, 0.0, 0.0)
        if not self.replayed:
            return below
        return corrected(below, replayed, below.variances[0] * len(self.all))

    def check(self) -> Estimate:
        """The factor that its replayed times need."""
        checks = Level()
        for factor in [one.check for one in self.checked] or [1.0]:
            checks.add(factor, 0.0, 0.0)
        return checks.estimate(Estimate(0.0), _UNSEEN_CHECKED * (mean(checks.own_s) - 1), 0.0, 0.0)

    def outcome(self) -> Outcome:
        """Of all the draws together, with the work of one that is replayed.

        A failure takes the healthy job's check, but keeps the error of its own replays.
        """
        check, paced_s = self.check(), mean([one.paced_s for one in self.all])
        closest = self.checked if self.checked and self._node == NONE else self.replayed or self.all
        errors = mean([one.short_cut_error for one in closest]), check.error
        found, short_cut_error = (
            self.estimate().times(check.mean_s),
            math.sqrt(_sum_of_squares(errors)),
        )
        work_s = mean([one.work_s for one in self.replayed or self.all])
        return Outcome(found.mean_s, paced_s, found.error, short_cut_error, work_s)


def fine_times(
    stage: FineStage,
    found: Mapping[Part, Outcome],
    worst: Mapping[int, Outcome],
    known: Mapping[PlacedJob, tuple[Outcome, float]] | None = None,
) -> FineTimes:
    """`worst` has each workload's worst failure, if any cuts no GPU off.

    Neither that nor a drained job counts as faster than the packed one. `known` has the means of
    some jobs, each with the share of it that rests on the packed run.
    """
    means, weights = {}, dict(stage.weights)
    for job, weight in stage.weights.items():
        means[job], leaning = (known or {}).get(job) or (Draws(found, job).outcome(), 0.0)
        weights[PlacedJob(job.workload)] += leaning * weight
    scores, failed = [], []
    for workload in range(len(stage.workload_weights)):
        packed = means[PlacedJob(workload)]
        scattered = means.get(PlacedJob(workload, "scattered"))
        drained = means.get(PlacedJob(workload, "drained"))
        failed.append(max(packed, worst.get(workload, packed)))
        score = WorkloadScore(
            packed_s=packed.step_s,
            scattered_s=scattered.step_s if scattered else None,
            failure_s=failed[-1].step_s if workload in worst else None,
            drained_s=max(packed, drained).step_s if drained else None,
        )
        scores.append(score)
    error = _error_of_mean(weights.values(), [*means.values()])
    work_s = math.fsum(outcome.work_s for outcome in found.values())
    return FineTimes(tuple(scores), error, _error_of_mean(stage.workload_weights, failed), work_s)


def _error_of_mean(weights: Iterable[float], outcomes: Sequence[Outcome]) -> float:
    weighed = list(zip(weights, outcomes, strict=True))
    errors = [weight * outcome.error for weight, outcome in weighed]
    # Short cuts nearly always err the same way, so theirs do not cancel between runs.
    errors.append(math.fsum(weight * outcome.short_cut_error for weight, outcome in weighed))
    return math.sqrt(_sum_of_squares(errors))


def _sum_of_squares(values: Iterable[float]) -> float:
    return math.fsum(value * value for value in values)
