"""The worst single-switch failures of some jobs."""

from collections.abc import Sequence

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.damage import whole_planes
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.jobs import Failure, PacedJob, Warn, least_close_s
from fabricsearch.simulate.screen.worst.leaves import Leaves
from fabricsearch.simulate.screen.worst.progress import Progress
from fabricsearch.simulate.screen.worst.uppers import UpperSwitches

_NO_LEAVES: Indices = np.zeros(0, np.int32)


def worst_failures(
    screen: Screen,
    jobs: Sequence[PacedJob],
    warn: Warn | None = None,
    listed: int = 0,
    cut_off: Integers | None = None,
    likely: Indices = _NO_LEAVES,
) -> list[list[Failure]]:
    """For each job its worst failure, and if any are to be `listed` some runners-up, in order.

    No leaf is then missing from `few_unlike(failures, listed)`, nor any kind of switch from those
    above `least_close_s`. If any switch cuts GPUs off, `cut_off` must say which do. Those are not
    failed. The `likely` leaves are tried first, which changes only what `warn` is told.
    A leaf that is a whole plane has the healthy step here, and is left to `confirming`.
    """
    nodes, loads = screen.fabric.node_of, list(dict.fromkeys(k for job in jobs for k in job.loads))
    nodes = np.sort(nodes if cut_off is None else nodes[cut_off == 0])
    planes = np.intersect1d(nodes, own) if (own := whole_planes(screen.fabric)) else _NO_LEAVES
    nodes = np.setdiff1d(nodes, planes) if len(planes) else nodes
    split, healthy_s = np.searchsorted(nodes, screen.router.leaves), [job.healthy_s for job in jobs]
    found = [[Failure(step_s, int(node)) for node in nodes[:1]] for step_s in healthy_s]
    progress = Progress(warn, list(healthy_s))
    if loads and split:
        found = Leaves(screen, loads, nodes[:split], progress, likely).failures(jobs, listed)
    if loads and split < len(nodes):
        progress.tell(0.0)
        worst_s = progress.worst_s
        limits_s = [*(map(least_close_s, healthy_s, worst_s) if listed else worst_s)]
        uppers = UpperSwitches(screen, loads, nodes[split:], progress)
        worse = uppers.failures(list(jobs), limits_s, every=bool(listed))
        found = [
            own + more if split else more or own for own, more in zip(found, worse, strict=True)
        ]
    for failures, step_s in zip(found, healthy_s, strict=True):
        failures += (Failure(step_s, node) for node in planes.tolist())
    ranked = (sorted(failures, key=lambda each: (-each.step_s, each.node)) for failures in found)
    return [failures if listed else failures[:1] for failures in ranked]
