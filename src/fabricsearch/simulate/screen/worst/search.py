"""The worst single-switch failures of some jobs."""

from collections.abc import Sequence

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.jobs import Failure, PacedJob, Warn, least_close_s
from fabricsearch.simulate.screen.worst.leaves import Leaves
from fabricsearch.simulate.screen.worst.progress import Progress
from fabricsearch.simulate.screen.worst.uppers import UpperSwitches

GUESSES = 2
"""Those of `likely_steps_s`."""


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


def likely_steps_s(screen: Screen, jobs: Sequence[PacedJob], guess: int) -> list[float]:
    """For each job, a step that it reaches without some likely leaf. None may cut a GPU off.

    The first guess is the first GPU's leaf, since its stage ends the step. The second has those
    of the middle server and the last, where wirings are most often uneven. The floor is left out.
    """
    whole = {load: np.zeros(load.lanes + 1) for job in jobs for load in job.whole}
    loads = [load for job in jobs for load in job.loads if load not in job.whole]
    servers = screen.fabric.compact.servers
    classes = servers.class_of[[len(servers.class_of) // 2, -1] if guess else [0]].tolist()
    places = (range(*servers.first_place[each : each + 2]) for each in classes)
    leaves = np.array(sorted({servers.place_leaf[own[0]] for own in places if own}), np.int32)
    if not loads or not len(leaves):
        return [job.healthy_s for job in jobs]
    paces = whole | screen.paces_without(leaves, dict.fromkeys(loads, slice(None)))
    return [float(job.steps_s(paces.__getitem__, len(leaves)).max()) for job in jobs]
