"""The failures of leaves, of which each orbit's lowest is simulated.

A stage alone is never taken to be slower than with the others sending. That bounds a failure's step
before any load of a lone stage is routed again, and most failures need no more.
"""

from collections.abc import Collection, Iterable
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.jobs import Load, ScreenedJob
from fabricsearch.simulate.screen.keys import number_keys, row_keys
from fabricsearch.simulate.screen.pacing import Pacer
from fabricsearch.simulate.screen.rerouting import UNKNOWN
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.costs import Floats

Orbits = dict[Load, Indices]
"""For each load and node of the merged network, the lowest node that is just like it."""

_PROBES = np.array([0.0, 0.3, 0.6, 0.9])
"""Where among the leaves to try a failure first."""
_FIRST_ROUND, _ROUND_GROWTH = 2, 16


class Failure(NamedTuple):
    """A job's step time with one node of the network down."""

    step_s: float
    node: int


class Leaves:
    """Each load's pace with each leaf down, as far as it has been asked for."""

    def __init__(self, screen: Screen, orbits: Orbits, pacer: Pacer) -> None:
        self._screen, self._pacer = screen, pacer
        self._every = np.arange(screen.fabric.network.leaves, dtype=np.int32)
        self._orbits = {load: orbit[: len(self._every)] for load, orbit in orbits.items()}
        self._paces = {k: np.full((len(self._every), k.stages.lanes + 1), UNKNOWN) for k in orbits}

    def failures(self, jobs: Collection[ScreenedJob], every: bool) -> list[list[Failure]]:
        """Each job's unlike failures: `every` one, or else only some, of which one is the worst."""
        probes = (_PROBES * len(self._every)).astype(np.int32)
        self._simulate(probes, self._orbits)
        self._pacer.worst_s = [self._steps_s(job, probes).max() for job in jobs]
        together = {transfer.load for job in jobs for transfer in job.transfers}
        self._simulate(self._every, self._orbits, () if every else self._orbits.keys() - together)
        return [self._settled(job, index) for index, job in enumerate(jobs)]

    def _settled(self, job: ScreenedJob, index: int) -> list[Failure]:
        """Simulate the rest of the failures with the highest bounds, until no bound is higher."""
        leaves, count = self._unlike(job), _FIRST_ROUND
        steps_s, doubtful = self._steps_s(job, leaves), np.zeros(len(leaves), np.bool_)
        for load in job.loads:
            doubtful |= self._paces[load][self._orbits[load][leaves], 0] == UNKNOWN
        while True:
            worst_s = self._pacer.worst_s[index] = steps_s.max(initial=0, where=~doubtful)
            places = np.flatnonzero(steps_s > worst_s)
            if not len(places):
                return list(map(Failure, steps_s[~doubtful].tolist(), leaves[~doubtful].tolist()))
            places = places[np.argsort(-steps_s[places], kind="stable")[:count]]
            self._simulate(leaves[places], job.loads)
            steps_s[places], doubtful[places] = self._steps_s(job, leaves[places]), False
            count *= _ROUND_GROWTH

    def _unlike(self, job: ScreenedJob) -> Indices:
        if not job.loads:
            return self._every[:1]
        return number_keys(row_keys(np.stack([self._orbits[k] for k in job.loads], axis=1)))[1]

    def _steps_s(self, job: ScreenedJob, leaves: Indices) -> Floats:
        return job.steps_s(lambda load: self._paces[load][self._orbits[load][leaves]], len(leaves))

    def _simulate(
        self, leaves: Indices, loads: Iterable[Load], put_off: Collection[Load] = ()
    ) -> None:
        missing = {}
        for load in loads:
            lowest = np.zeros(len(self._every), np.bool_)
            lowest[self._orbits[load][leaves]] = True
            if len(some := self._every[lowest & (self._paces[load][:, 0] == UNKNOWN)]):
                missing[load] = some
        if missing:
            nodes = np.unique(np.concatenate(list(missing.values())))
            wanted = {
                k: np.searchsorted(nodes, some).astype(np.int32) for k, some in missing.items()
            }
            found = self._pacer.paces_without(self._screen, nodes, wanted, put_off)
            for load, paces in found.items():
                self._paces[load][missing[load]] = paces
