"""How busy a tenant's links are while its whole mix sends. That tells which failures crowd it.

A switch may carry none of a tenant's traffic, and still drive a neighbour's onto its links. So all
the mix's traffic is one load, in which each tenant has a lane and each of its GPUs sends as much.
"""

import math
from collections.abc import Callable, Mapping
from itertools import groupby

import numpy as np

from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.echoes import Echoes
from fabricsearch.simulate.screen.jobs import Loads, PaceOf
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.transfers import leaves_servers, peers_in
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import Traffic


class Crowding:
    """A `PacedJob` whose step is the pace of one tenant's lane."""

    def __init__(self, load: Load, lane: int, healthy_s: float = 0.0) -> None:
        self.loads = self.together = self.plain = [load]
        self.whole: list[Load] = []
        self.echoes: Echoes = {}
        self._lane, self.healthy_s = lane, healthy_s

    def on(self, pace_of: PaceOf) -> "Crowding":
        """The same on the wiring that has these healthy paces."""
        return Crowding(self.loads[0], self._lane, self.step_s(pace_of))

    def step_s(self, pace_of: Callable[[Load], Floats]) -> float:
        return float(pace_of(self.loads[0])[self._lane])

    def steps_s(self, pace_of: Callable[[Load], Floats], cases: int) -> Floats:
        return np.full(cases, pace_of(self.loads[0])[..., self._lane])

    def steps_at(self, paces: Floats, rows: Indices) -> Floats:
        return np.asarray(paces[rows[:, 0], self._lane])


def crowdings(jobs: Mapping[int, Job], loads: Loads) -> list[dict[int, Crowding]]:
    """For each mix in which several packed jobs use the fabric, theirs by their places."""
    tenants = [(one.mix, n) for n, job in jobs.items() if (one := job.workload.tenancy)]
    found = []
    for _, mix in groupby(tenants, lambda tenant: tenant[0]):
        sent = {index: own for _, index in mix if (own := _sent(jobs[index]))}
        parts = [
            (traffic._replace(stage=np.full_like(traffic.stage, lane)), size)
            for lane, own in enumerate(sent.values())
            for traffic, size in own
        ]
        if len(sent) > 1:
            load = loads.joint([jobs[index] for index in sent], parts)
            found.append({index: Crowding(load, lane) for lane, index in enumerate(sent)})
    return found


def _sent(job: Job) -> list[tuple[Traffic, float]]:
    """Its rounds that cross the fabric, each sized by its share of a step's bytes."""
    rounds = [
        (
            traffic,
            traffic.mean(traffic.message_bytes * steps * times.take(traffic.stage)),
            peers_in(traffic),
        )
        for index, one in enumerate(job.collectives)
        if leaves_servers(job, index).any()
        for times in [job.program.times_sent[index].sum(axis=0)]
        for traffic, steps in one.rounds
        if len(traffic.stage)
    ]
    total = math.fsum(size * count for _, size, count in rounds)
    return [(traffic, size / total) for traffic, size, _ in rounds if size]
