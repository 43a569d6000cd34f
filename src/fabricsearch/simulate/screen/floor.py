"""The least time of a step: its busiest resource must carry what all the stages send.

Staggering charges a stage for only a share of the others' traffic, so it can fall short of that.
The floor is one more load, in which each message is as large as all its repeats in a step. It is
sprayed even under ECMP, so each link has its mean load.
"""

from collections.abc import Callable, Container, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.campaign.traffic import PlainTraffic
from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.sums import Sum
from fabricsearch.simulate.screen.transfers import Transfer, by_spread, gigabits_per_byte
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.job import Job

_ROUND = np.dtype([("collective", "i8"), ("first", "u8"), ("end", "u8"), ("gigabits", "f8")])


class Whole(NamedTuple):
    """All the traffic of a step as one load, with one lane."""

    load: Load
    gigabits: float
    """What a message of size 1 stands for."""


def whole_of(job: Job, load_of: Callable[..., Load]) -> Whole | None:
    """Each message is as large as all its repeats. Plain traffic has its mix instead."""
    if isinstance(job.workload, PlainTraffic):
        return None
    parts = []
    for collective, times in zip(job.collectives, job.program.times_sent.sum(axis=1), strict=True):
        for traffic, steps in collective.rounds:
            sent_bytes = traffic.message_bytes * steps * times[traffic.stage]
            pooled = traffic._replace(stage=0 * traffic.stage)
            for size in np.unique(sent_bytes[sent_bytes > 0]).tolist():
                parts.append((pooled.where(sent_bytes == size), size))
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
                sent_bytes = part.mean(part.message_bytes * steps * times.take(part.stage))
                sized.append((load_of((part, 1.0)), sent_bytes * gigabits_per_byte(job)))
    if not sized:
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
        rounds = [(one.collective, columns[one.load], one.in_step) for one in transfers]
        rows = [(index, at.start, at.stop - 1, size) for index, at, size in rounds if size]
        self._rounds = np.array(rows, _ROUND)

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
        rounds, in_turn_s = self._rounds, np.zeros(len(paces))
        if collectives is not None:
            rounds = rounds[[index in collectives for index in rounds["collective"].tolist()]]
        _add_rounds(rounds, paces, in_turn_s)
        return in_turn_s


@kernel
def _add_rounds(rounds: NDArray[np.void], paces: Floats, in_turn_s: Floats) -> None:
    """Each at the pace of its slowest lane."""
    for row in range(len(paces)):
        for one in rounds:
            pace = 0.0
            for column in range(one["first"], one["end"]):
                pace = max(pace, paces[row, column])
            in_turn_s[row] += pace * one["gigabits"]
