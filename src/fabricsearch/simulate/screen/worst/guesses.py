"""The leaves whose failures are likeliest to be the worst, on any wiring of a cluster.

They are those of the first GPU of a pipeline stage. The first stage ends the step, the second is
nearly as late, and the last has the largest gradients. Wirings are also often uneven at their ends.
"""

from collections.abc import Sequence
from itertools import zip_longest
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.compact import ServerClasses
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.failures.rerouting import WANTED
from fabricsearch.simulate.screen.itinerary import Itinerary
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.traffic import placement, rank_grid

GUESSES = 2
_PLACES = np.array([0, 1, -1])
"""Of a server's leaves, these stand for its rails and its planes."""


class Guessed(NamedTuple):
    """What some leaves' failures do to one job, by its `worst_path_s`."""

    path_s: float
    kindest_s: float
    leaf: int
    """This one has that path."""


class _Guess(NamedTuple):
    """Some servers, and by server and load whether its first leaf is to fail under that load."""

    servers: list[int]
    wanted: np.ndarray


class Guesses:
    """For some packed jobs. The floor is left out of their steps."""

    def __init__(self, jobs: Sequence[ScreenedJob], cluster: Cluster) -> None:
        failing = (load for job in jobs for load in job.loads if load not in job.whole)
        column = {load: at for at, load in enumerate(dict.fromkeys(failing))}
        self._loads = Itinerary(column)
        self._columns = [np.array([column.get(k, NONE) for k in j.loads], np.int32) for j in jobs]
        count, stages = cluster.gpus // cluster.gpus_per_server, []
        for job in jobs:
            grid = rank_grid(job.workload, placement(job.workload, cluster))
            stages.append((grid[:, 0, 0, 0] // cluster.gpus_per_server).tolist())
        ends = [count // 2, count - 1]
        seconds = [sorted({own[1], own[-1]} - {0}) if own[1:] else [] for own in stages]
        firsts = [own[:1] for own in stages]
        self._guesses = self._guess(firsts), self._guess([own or ends for own in seconds])
        from_the_end = (n for each in zip_longest(*(own[:0:-1] for own in stages)) for n in each)
        self._likely = [*dict.fromkeys([0, *ends, *filter(None, from_the_end)])]

    def _guess(self, of_jobs: list[list[int]]) -> _Guess:
        servers = sorted({server for own in of_jobs for server in own})
        wanted = np.zeros((len(servers), len(self._loads)), np.int8)
        for own, columns in zip(of_jobs, self._columns, strict=True):
            wanted[np.ix_(np.searchsorted(servers, own), columns[columns != NONE])] = WANTED
        return _Guess(servers, wanted)

    def tried(self, screen: Screen, jobs: Sequence[ScreenedJob], guess: int) -> list[Guessed]:
        """Fail one guess's leaves under each job on a wiring. No leaf may cut a GPU off.

        The first guess is the leaf of each job's first server. The second has those of its second
        and last stage, or if it has no pipeline those of the middle and the last server.
        """
        servers, wanted = self._guesses[guess]
        of_servers = _leaves(screen.fabric.compact.servers, servers)
        leaves = sorted(set(of_servers))
        table = screen.table(self._loads, np.array(leaves, np.int32))
        for leaf, own in zip(of_servers, wanted, strict=True):
            table.asked[leaves.index(leaf)] |= own
        if self._loads:
            screen.settle_all(table)
        pairs = zip(jobs, self._columns, strict=True)
        found = (job.worst_path_s(table.paces, columns) for job, columns in pairs)
        return [Guessed(path_s, kindest_s, leaves[row]) for path_s, kindest_s, row in found]

    def likely_leaves(self, servers: ServerClasses) -> Indices:
        """Those that the search for the worst should try first, in order. Some may be repeated."""
        classes = servers.class_of[self._likely]
        first, end = servers.first_place[classes], servers.first_place[classes + 1]
        places = first[:, None] + _PLACES % (end - first)[:, None]
        return np.asarray(servers.place_leaf[np.append(places[0], places.T)], np.int32)


def _leaves(servers: ServerClasses, some: list[int]) -> list[int]:
    leaves: list[int] = servers.place_leaf[servers.first_place[servers.class_of[some]]].tolist()
    return leaves
