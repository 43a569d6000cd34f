"""The least time of a pipeline's step: its busiest resource must carry what all the stages send.

Staggering charges a stage for only a share of the others' traffic, so it can fall short of that.
"""

from collections.abc import Callable, Container, Mapping, Sequence
from statistics import fmean
from typing import NamedTuple

import numpy as np

from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.sums import Sum
from fabricsearch.simulate.screen.transfers import Transfer, by_spread, gigabits_per_byte
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job
from fabricsearch.simulate.workload.traffic import Traffic


class Whole(NamedTuple):
    """All the traffic of a step as one load, with one lane."""

    load: Load
    gigabits: float
    """What a message of size 1 stands for."""


def whole_of(job: Job, load_of: Callable[..., Load]) -> Whole | None:
    """Each message is as large as all its repeats. A job of one stage needs only its `covers`."""
    if job.workload.parallel.pp == 1:
        return None
    parts = []
    for collective, times in zip(job.collectives, job.program.times_sent.sum(axis=1), strict=True):
        for traffic, steps in collective.rounds:
            sent_bytes = traffic.message_bytes * steps * times[traffic.stage]
            pooled = traffic._replace(stage=0 * traffic.stage)
            for size in np.unique(sent_bytes[sent_bytes > 0]).tolist():
                parts.append((Traffic._make(part[sent_bytes == size] for part in pooled), size))
    if not parts:
        return None
    most_bytes = max(size for _, size in parts)
    load = load_of(*((traffic, size / most_bytes) for traffic, size in parts))
    return Whole(load, most_bytes * gigabits_per_byte(job))


def summed_whole(job: Job, load_of: Callable[..., Load]) -> Whole | None:
    """The same from loads that have one lane, each at the mean of its stages' sizes."""
    sized = []
    for collective, times in zip(job.collectives, job.program.times_sent.sum(axis=1), strict=True):
        for traffic, steps in collective.rounds:
            for part in by_spread(traffic):
                sent_bytes = fmean((part.message_bytes * steps * times[part.stage]).tolist())
                sized.append((load_of((part, 1.0)), sent_bytes * gigabits_per_byte(job)))
    if job.workload.parallel.pp == 1 or not sized:
        return None
    most = max(size for _, size in sized)
    return Whole(Sum([(load, size / most) for load, size in sized], flows=0), most)


class Floor:
    """For tables of paces in which each load has its `columns`.

    The floor is never more than the rounds take in turn. That bounds it without the whole load,
    which a failure or a scattered job then seldom needs.
    """

    def __init__(
        self, whole: Whole, transfers: Sequence[Transfer], columns: Mapping[Load, slice]
    ) -> None:
        self._whole, self._columns = whole, columns.get(whole.load)
        self._rounds = [
            (one.collective, columns[one.load], one.in_step) for one in transfers if one.in_step
        ]

    def least_s(self, paces: Floats, collectives: Container[int] | None = None) -> Floats:
        """By row, as far as some collectives account for it, or 0 if the table lacks the load."""
        if self._columns is None:
            return np.zeros(len(paces))
        whole_s = paces[:, self._columns.start] * self._whole.gigabits
        least_s: Floats = np.minimum(whole_s, self._in_turn_s(paces, collectives))
        return least_s

    def raised_s(self, step_s: float, paces: Floats, pace_of: Callable[[Load], Floats]) -> float:
        """The step of a table's one row. The whole load is routed only if it may count."""
        if (in_turn_s := self._in_turn_s(paces)[0]) <= step_s:
            return step_s
        whole_s = pace_of(self._whole.load)[0] * self._whole.gigabits
        return max(step_s, float(min(whole_s, in_turn_s)))

    def _in_turn_s(self, paces: Floats, collectives: Container[int] | None = None) -> Floats:
        in_turn_s = np.zeros(len(paces))
        for collective, columns, gigabits in self._rounds:
            if collectives is None or collective in collectives:
                in_turn_s += paces[:, columns.start : columns.stop - 1].max(axis=1) * gigabits
        return in_turn_s
