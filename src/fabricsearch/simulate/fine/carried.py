"""Which terms of a fine score are *carried over* from the screen, and with what error.

Such a term is the screen's own, corrected by how far the screen missed the workload's packed run.
Its error follows from that miss and from the delay that the term has. It is carried over if a run
would remove too little error for its work, and only while all such errors together are within the
score's aim. journal/carried-terms.md has the measurements.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, TypeVar

from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Outcome, PlacedJob, Recheck
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.scores import steps_by_placement

Key = TypeVar("Key")


class _Kind(NamedTuple):
    """How one kind of term behaves."""

    corrected: float
    """The share of the packed run's miss that it has too."""
    error: float
    """A factor on its error."""
    of_change: float
    """It may be wrong by this share of how far it is from the packed step."""
    work: float
    """Of its runs, over that of the packed one."""


_KINDS = {"drained": _Kind(1.0, 0.6, 0.5, 1.5), "scattered": _Kind(0.5, 1.8, 0.0, 2.5)}
_FAILURE = _Kind(1.0, 1.0, 0.0, 1.0)
_OF_DELAY = 0.1
"""Any term may be wrong by this share of its exposed communication."""
_WIDE = 128
_MOST_ERROR = 0.008
"""Of all carried terms together, however slow the wiring is."""
_WORTH_S = 0.5
"""No term is run that would take longer than this to remove the variance that is aimed at."""


class Carrier:
    """Has one wiring's `screened` scores, or none, and the run of each of its `packed` jobs."""

    def __init__(
        self,
        site: Recheck,
        screened: Sequence[WorkloadScore],
        packed: Sequence[Outcome],
        aim: Aim,
    ) -> None:
        self._site, self._screened, self._packed = site, screened, packed
        self._weights = site.stage.workload_weights
        exposed = (w * self._exposed(n, packed[n].step_s) for n, w in enumerate(self._weights))
        self._allowed = min(max(aim.error, aim.of_exposed * math.fsum(exposed)), _MOST_ERROR)

    def placements(self) -> dict[PlacedJob, Outcome]:
        """The jobs that need no run. One is always run if a single draw could surprise."""
        stage, terms, costs = self._site.stage, {}, {}
        for job, weight in stage.weights.items() if self._screened else ():
            if job.placement != "packed" and not stage.is_chancy(job):
                step_s = steps_by_placement(self._screened[job.workload])[job.placement]
                term = terms[job] = self._term(job.workload, step_s, _KINDS[job.placement])
                costs[job] = weight * term.short_cut_error, term.work_s * self._pairs(job)
        chosen = (job for job in self._chosen(costs) if not self._site.may_strand(job))
        return {job: _as_saved(terms[job], job) for job in chosen}

    def failures(self, workloads: Iterable[int]) -> dict[int, float]:
        """Those of the workloads whose worst failure needs no run, each with its error."""
        terms = {n: self._term(n, self._screened[n].failure_s or 0, _FAILURE) for n in workloads}
        costs = {n: (self._weights[n] * t.short_cut_error, t.work_s) for n, t in terms.items()}
        return {workload: terms[workload].short_cut_error for workload in self._chosen(costs)}

    def _term(self, workload: int, step_s: float, kind: _Kind) -> Outcome:
        """From its time in the screen. The work is that which its runs would take."""
        packed, screened_s = self._packed[workload], self._screened[workload].packed_s
        miss, delay = packed.step_s / screened_s - 1, _OF_DELAY * self._exposed(workload, step_s)
        change = kind.of_change * (1 - screened_s / step_s)
        error = kind.error * math.sqrt(miss * miss + delay * delay + change * change)
        step_s *= 1 + kind.corrected * miss
        return Outcome(step_s, step_s, 0.0, error, kind.work * packed.work_s)

    def _pairs(self, job: PlacedJob) -> int:
        """A wide all-to-all has far more pairs of leaves to route once it is scattered."""
        ep = self._site.stage.campaign.workloads[job.workload].parallel.ep
        return 1 + (job.placement == "scattered" and ep >= _WIDE)

    def _exposed(self, workload: int, step_s: float) -> float:
        lengths = self._site.stage.planned(PlacedJob(workload), 0)[0]
        return 1 - lengths.least_s / lengths.steps / step_s

    def _chosen(self, costs: Mapping[Key, tuple[float, float]]) -> list[Key]:
        """Given each term's error in the score and its work, those that save the most for it."""
        rates = {key: error * error / work_s for key, (error, work_s) in costs.items()}
        chosen, left = [], (allowed := self._allowed * self._allowed)
        for key in sorted(rates, key=rates.__getitem__):
            variance = costs[key][0] * costs[key][0]
            if rates[key] * _WORTH_S <= allowed and variance <= left:
                chosen.append(key)
                left -= variance
        return chosen


def _as_saved(term: Outcome, job: PlacedJob) -> Outcome:
    """A drained term errs by its draw's luck, and scattered ones mostly in the same direction."""
    if job.placement == "scattered":
        return term
    return term._replace(error=term.short_cut_error, short_cut_error=0.0)
