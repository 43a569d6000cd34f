"""The worst single-switch failures of some jobs."""

from collections.abc import Sequence

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.screen.failures.jobs import Failure, PacedJob, Warn, least_close_s
from fabricsearch.simulate.screen.failures.leaves import Leaves
from fabricsearch.simulate.screen.failures.progress import Progress
from fabricsearch.simulate.screen.failures.uppers import UpperSwitches
from fabricsearch.simulate.screen.stage import Screen


def worst_failures(
    screen: Screen,
    jobs: Sequence[PacedJob],
    warn: Warn | None = None,
    listed: int = 0,
    cut_off: Integers | None = None,
) -> list[list[Failure]]:
    """For each job its worst failure, and if any are to be `listed` some runners-up, in order.

    No leaf is then missing from `few_unlike(failures, listed)`, nor any kind of switch from those
    above `least_close_s`. If any switch cuts GPUs off, `cut_off` must say which do. Those are not
    failed.
    """
    nodes, loads = screen.fabric.node_of, list(dict.fromkeys(k for job in jobs for k in job.loads))
    nodes = np.sort(nodes if cut_off is None else nodes[cut_off == 0])
    split, healthy_s = np.searchsorted(nodes, screen.router.leaves), [job.healthy_s for job in jobs]
    found = [[Failure(step_s, int(node)) for node in nodes[:1]] for step_s in healthy_s]
    progress = Progress(warn, list(healthy_s))
    if loads and split:
        found = Leaves(screen, loads, nodes[:split], progress).failures(jobs, listed)
    if loads and split < len(nodes):
        progress.tell(0.0)
        worst_s = progress.worst_s
        limits_s = [*(map(least_close_s, healthy_s, worst_s) if listed else worst_s)]
        uppers = UpperSwitches(screen, loads, nodes[split:], progress)
        worse = uppers.failures(list(jobs), limits_s, every=bool(listed))
        found = [
            own + more if split else more or own for own, more in zip(found, worse, strict=True)
        ]
    ranked = (sorted(failures, key=lambda each: (-each.step_s, each.node)) for failures in found)
    return [failures if listed else failures[:1] for failures in ranked]


def first_leaf_steps_s(screen: Screen, jobs: Sequence[PacedJob]) -> list[float]:
    """For each job, a step that it reaches without the first GPU's leaf, which may cut none off.

    That GPU's stage ends the step, so no failure is more often the worst. The floor is left out.
    """
    whole = {load: np.zeros(load.lanes + 1) for job in jobs for load in job.whole}
    loads = [load for job in jobs for load in job.loads if load not in job.whole]
    if not loads or not screen.router.leaves:
        return [job.healthy_s for job in jobs]
    leaf = screen.fabric.compact.servers.leaf[:1]
    paces = whole | screen.paces_without(leaf, dict.fromkeys(loads, np.zeros(1, np.int32)))
    return [float(job.steps_s(paces.__getitem__, 1)[0]) for job in jobs]
