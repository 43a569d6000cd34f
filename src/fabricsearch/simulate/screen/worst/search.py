"""The worst single-switch failures of some jobs."""

from collections.abc import Sequence

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.failures.rerouting import WANTED
from fabricsearch.simulate.screen.itinerary import Itinerary
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.jobs import Failure, PacedJob, Warn, least_close_s
from fabricsearch.simulate.screen.worst.leaves import Leaves
from fabricsearch.simulate.screen.worst.progress import Progress
from fabricsearch.simulate.screen.worst.uppers import UpperSwitches

GUESSES = 2
"""Those of `Guesses`."""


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


class Guesses:
    """Fails the leaves that are likeliest to be the worst for some jobs, on any wiring.

    The first guess is the first GPU's leaf, since its stage ends the step. The second has those
    of the middle server and the last, where wirings are most often uneven. The floor is left out.
    """

    def __init__(self, jobs: Sequence[PacedJob]) -> None:
        failing = (load for job in jobs for load in job.loads if load not in job.whole)
        column = {load: at for at, load in enumerate(dict.fromkeys(failing))}
        self._loads = Itinerary(column)
        self._columns = [np.array([column.get(k, NONE) for k in j.loads], np.int32) for j in jobs]

    def steps_s(self, screen: Screen, jobs: Sequence[PacedJob], guess: int) -> list[float]:
        """For each job on a wiring, a step that it reaches. No leaf may cut a GPU off."""
        servers = screen.fabric.compact.servers
        classes = servers.class_of[[len(servers.class_of) // 2, -1] if guess else [0]].tolist()
        places = (range(*servers.first_place[each : each + 2]) for each in classes)
        leaves = np.array(sorted({servers.place_leaf[own[0]] for own in places if own}), np.int32)
        if not self._loads or not len(leaves):
            return [job.healthy_s for job in jobs]
        table = screen.table(self._loads, leaves)
        table.asked[:] = WANTED
        screen.settle_all(table)
        pairs = zip(jobs, self._columns, strict=True)
        return [job.worst_step_s(table.paces, columns) for job, columns in pairs]
