"""The fine stage: one round of light runs, under draws that the screen never saw.

Only the screen's worst switch is failed, under pacing, and it never counts as milder than in the
screen. If any switch cuts GPUs off, the screen's slowdown stands. Each placement gets one light
replay, or none if pacing is within 0.5% of a lower bound, over the root of the job's weight.
"""

from collections.abc import Mapping

from fabricsearch.simulate.fine.details import LIGHT
from fabricsearch.simulate.fine.estimates import mean
from fabricsearch.simulate.fine.means import FineTimes, fine_times
from fabricsearch.simulate.fine.runs import Aim
from fabricsearch.simulate.fine.stage import Outcome, Part, PlacedJob, Recheck
from fabricsearch.simulate.routing.network import NONE

FIRST_DRAW = 1000
"""Those below are the screen's and the stress test's."""
_AIM = Aim(0.003, 0.1, 0.15, of_exposed=0.03)
_UNTRIED = 0.1
"""The error from failing only one switch, as a share of the delay that it causes."""


def quick_times(
    site: Recheck,
    worst: Mapping[int, tuple[int, float]],
    survives: bool = True,
    first_draw: int = FIRST_DRAW,
) -> FineTimes:
    """`worst` has, by workload, the node whose loss slows it most in the screen, and by how much.

    That node is failed only if the wiring `survives` any switch, since resilience then rests on it.
    The run is only paced, with the healthy run's correction, and is never milder than the screen's.
    """
    stage = site.stage
    parts, failed = [], {}
    for job in stage.weights:
        draws = stage.fine_draws(job)
        first = first_draw + stage.draws_before(job)
        parts.append(Part(NONE, job, first, LIGHT, _AIM, stage.importance(job) / draws))
        parts += [Part(NONE, job, first + draw) for draw in range(1, draws)]
    for workload, (node, _) in worst.items() if survives else ():
        weight = stage.workload_weights[workload]
        failed[workload] = Part(node, PlacedJob(workload), first_draw, 0.0, _AIM, weight)
    runs = [*parts, *failed.values()]
    found, failures = site.outcomes(runs, mean([site.likely_s(part.job) for part in runs])), {}
    for workload, (_, slowdown) in worst.items():
        packed = next(found[part] for part in parts if part.job == PlacedJob(workload))
        run = found[failed[workload]] if survives else packed
        slowdown = max(slowdown, run.paced_s / packed.paced_s)
        missed = packed.short_cut_error + _UNTRIED * (1 - 1 / slowdown)
        failures[workload] = Outcome(slowdown * packed.step_s, run.paced_s, run.error, missed)
    return fine_times(stage, found, failures)
