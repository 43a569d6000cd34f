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
from fabricsearch.simulate.routing.network import NONE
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


class Floor(NamedTuple):
    """For rows of paces. The whole load's is in the `column`, or that is NONE.

    The floor is never more than the rounds take in turn. That bounds it without the whole load,
    which a failure or a scattered job then seldom needs.
    """

    rounds: NDArray[np.void]
    column: int
    gigabits: float

    @classmethod
    def of(
        cls, whole: Whole | None, transfers: Sequence[Transfer], columns: Mapping[Load, slice]
    ) -> "Floor":
        """Each load has its `columns`. Without a whole load, the floor is 0."""
        if not whole:
            return cls(np.zeros(0, _ROUND), NONE, 0.0)
        rounds = [(one.collective, columns[one.load], one.in_step) for one in transfers]
        rows = [(index, at.start, at.stop - 1, size) for index, at, size in rounds if size]
        column = columns[whole.load].start if whole.load in columns else NONE
        return cls(np.array(rows, _ROUND), column, float(whole.gigabits))

    def only(self, collectives: Container[int]) -> "Floor":
        """As far as some collectives account for it."""
        is_kept = [index in collectives for index in self.rounds["collective"].tolist()]
        return self._replace(rounds=self.rounds[np.array(is_kept, np.bool_)])


@kernel
def floor_s(floor: Floor, paces: Floats) -> float:
    """That of one row, or 0 if it lacks the whole load."""
    if floor.column == NONE:
        return 0.0
    whole_s: float = paces[floor.column] * floor.gigabits
    return min(whole_s, in_turn_s(floor, paces))


@kernel
def in_turn_s(floor: Floor, paces: Floats) -> float:
    """The rounds' time, each at the pace of its slowest lane."""
    total_s = 0.0
    for one in floor.rounds:
        pace = 0.0
        for column in range(one["first"], one["end"]):
            pace = max(pace, paces[column])
        total_s += pace * one["gigabits"]
    return total_s
