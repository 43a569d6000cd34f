"""The rates of computation that give measured steps: one from one run, or two from two lengths."""

from functools import cache
from typing import NamedTuple

from fabricsearch.calibration.attention import apart
from fabricsearch.calibration.curves import MODEL_ERROR, root, rounded
from fabricsearch.calibration.training import TrainingRun
from fabricsearch.campaign.workload import Workload
from fabricsearch.simulate.workload.costs import bf16_slowdown, scores_share

SLOWEST, FASTEST = 10, 20_000
"""In TFLOP/s. At the fastest, a step is all but its traffic alone."""
_LEAST_SLOWDOWN, _MOST_SLOWDOWN = 0.2, 50
_MOST_GAIN = 2.5
"""By which a job's time may multiply the relative errors of the two runs that predict it."""

Overlap = tuple[str, float]


class Rates(NamedTuple):
    """Of the matrices, and of attention."""

    tflops: float
    slowdown: float | None = None
    """Attention's. With none it has its stated rate, or else keeps its default proportion."""

    def fields(self, job: Workload) -> dict[str, float]:
        """Those that the job must be given."""
        default = bf16_slowdown(job.model)
        if not self.slowdown and (job.attention_tflops or default == 1):
            return {"gpu_tflops": self.tflops}
        attention = rounded(self.tflops / (self.slowdown or default))
        return {"gpu_tflops": self.tflops, "attention_tflops": attention}


class Anchors(NamedTuple):
    """The run that gives the rate, and any of another length that gives attention's."""

    first: TrainingRun
    second: TrainingRun | None = None

    @property
    def runs(self) -> list[TrainingRun]:
        """One or both."""
        return [run for run in self if run]

    def reach(self, job: Workload, rates: Rates) -> bool:
        """Whether their rates hold at its length. Beyond their own span, their errors multiply."""
        if not (self.second and rates.slowdown):
            return apart(self.first.job, job) <= 1 + MODEL_ERROR
        shares = [scores_share(each.model) for each in (self.first.job, self.second.job, job)]
        first, second, own = (1 + (rates.slowdown - 1) * share for share in shares)
        along = (shares[2] - shares[0]) / (shares[1] - shares[0])
        return abs(1 - along) * first + abs(along) * second <= _MOST_GAIN * own


class Simulated:
    """Measured runs under other values. None is simulated twice."""

    def __init__(self, link_efficiency: float) -> None:
        @cache
        def step_s(run: TrainingRun, rates: Rates, *overlaps: Overlap) -> float:
            return run.step_s(link_efficiency, dict(overlaps) | rates.fields(run.job))

        self.step_s = step_s

    def miss(self, run: TrainingRun, rates: Rates, *overlaps: Overlap) -> float:
        """The share by which it is slower than was measured."""
        return self.step_s(run, rates, *overlaps) / run.measured_s - 1

    def rates(self, anchors: Anchors, *overlaps: Overlap) -> Rates:
        """Those that give the anchors' steps, or come nearest."""
        (first, second), flops = anchors, scores_share(anchors.first.job.model)

        def of_first(slowdown: float | None) -> Rates:
            def miss(factor: float) -> float:
                return self.miss(first, Rates(FASTEST / factor, slowdown), *overlaps)

            return Rates(rounded(FASTEST / root(miss, 1, FASTEST / SLOWEST)), slowdown)

        # The second's step is nearly linear in attention's share of the first's time.
        def at_share(time: float) -> Rates:
            return of_first(time / (1 - time) * (1 - flops) / flops)

        if not second:
            return of_first(None)
        ends = (k * flops / (k * flops + 1 - flops) for k in (_LEAST_SLOWDOWN, _MOST_SLOWDOWN))
        return at_share(root(lambda time: self.miss(second, at_share(time), *overlaps), *ends))
