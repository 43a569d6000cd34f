"""The fine stage: two rounds of light runs, under draws that the screen never saw.

The first runs each packed job, and so measures how well the screen knows this wiring. The second
runs the other placements and the screen's worst failure, wherever that is worth its work: see
`carried`. A failure is only paced, and never counts as milder than in the screen. If any switch
cuts GPUs off, the screen's slowdown stands. Each placement gets one light replay, or none if pacing
is within 0.5% of a lower bound, over the root of the job's weight.
"""

from collections.abc import Mapping, Sequence

from fabricsearch.simulate.fine.carried import Carrier
from fabricsearch.simulate.fine.details import LIGHT
from fabricsearch.simulate.fine.estimates import mean
from fabricsearch.simulate.fine.means import FineTimes, fine_times
from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Outcome, Part, PlacedJob, Recheck
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.routing.network import NONE

FIRST_DRAW = 1000
"""Those below are the screen's and the stress test's."""
_AIM = Aim(0.003, 0.1, 0.15, of_exposed=0.03)
_OF_FAILURE = 0.25
"""A failure's run counts for this share of its weight, as resilience has twice the tolerance."""
_UNTRIED = 0.1
"""The error from failing only one switch, as a share of the delay that it causes."""


def quick_times(
    site: Recheck,
    worst: Mapping[int, int],
    screened: Sequence[WorkloadScore] = (),
    survives: bool = True,
    first_draw: int = FIRST_DRAW,
) -> FineTimes:
    """`worst` has, by workload, the node whose loss slows it most in its `screened` scores.

    That node is failed only if the wiring `survives` any switch, since resilience then rests on it.
    With no such scores, every placement is run.
    """
    stage = site.stage
    firsts = [_draws(site, job, first_draw)[0] for job in stage.weights if job == PlacedJob(job[0])]
    found = _outcomes(site, firsts)
    carrier = Carrier(site, screened, [found[part] for part in firsts], _AIM)
    carried, unfailed = carrier.placements(), carrier.failures(worst if survives else ())
    moved = (job for job in stage.weights if job.placement != "packed" and job not in carried)
    failed = {
        first.job.workload: first._replace(
            node=worst[workload], replay=0.0, weight=_OF_FAILURE * weight
        )
        for workload, (first, weight) in enumerate(zip(firsts, stage.workload_weights, strict=True))
        if survives and workload in worst and workload not in unfailed
    }
    parts = [part for job in moved for part in _draws(site, job, first_draw)]
    found, failures = found | _outcomes(site, [*parts, *failed.values()]), {}
    for workload in worst:
        packed, score = found[firsts[workload]], screened[workload]
        run = found[failed[workload]] if workload in failed else packed
        slowdown = max((score.failure_s or 0) / score.packed_s, run.paced_s / packed.paced_s)
        missed = packed.short_cut_error + _UNTRIED * (1 - 1 / slowdown) + unfailed.get(workload, 0)
        failures[workload] = Outcome(slowdown * packed.step_s, run.paced_s, run.error, missed)
    return fine_times(stage, found, failures, carried)


def _draws(site: Recheck, job: PlacedJob, first_draw: int) -> list[Part]:
    """The first is replayed."""
    stage = site.stage
    draws, first = stage.fine_draws(job), first_draw + stage.draws_before(job)
    further = (Part(NONE, job, first + draw) for draw in range(1, draws))
    return [Part(NONE, job, first, LIGHT, _AIM, stage.importance(job) / draws), *further]


def _outcomes(site: Recheck, parts: list[Part]) -> dict[Part, Outcome]:
    return site.outcomes(parts, mean([site.likely_s(part.job) for part in parts])) if parts else {}
