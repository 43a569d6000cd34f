"""What a step loses because it waits for the stage whose hashes are the unluckiest.

A pace is a stage's mean over the hashes, but a longest path is longer on average than the longest
path of the means. By how much depends on the slack of each stage. So the path is followed in eight
cases, in which the stages take turns at the quantiles of a maximum's usual law, which is Gumbel's.
Each stage's deviation is that of its busiest link.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel
from fabricsearch.kernels.lanes import DOUBLES
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.stagger import write_times
from fabricsearch.simulate.screen.steps import Timetable
from fabricsearch.simulate.screen.sums import Deviation, Sum
from fabricsearch.simulate.screen.terms import TINY, record
from fabricsearch.simulate.screen.transfers import Transfer
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.longest_path import follow
from fabricsearch.simulate.workload.step import LATENCY

_HASHED = record("row ahead")
"""The load of the transfer in `row` has its `Deviation` so many places further on."""
_GOLDEN = 0.6180339887
_UNFELT = 1e-4
"""A collective whose deviation is a smaller share of its time than this has no luck."""


class Luck(NamedTuple):
    """This much is known of a job's before any wiring."""

    hashed: NDArray[np.void]
    draws: Floats
    """By case and stage, in standard deviations. Each stage's mean is 0."""

    @classmethod
    def of(cls, by_row: Mapping[int, Load], columns: Mapping[Load, slice], stages: int) -> "Luck":
        """From `deviations_of`. Each load begins at its one of `columns`."""
        starts = {load: columns[load].start for load in columns}
        places = [(row, starts[own] - starts[own.parts[0].load]) for row, own in by_row.items()]
        return cls(np.array(places, _HASHED), _draws(stages))


def deviations_of(transfers: Sequence[Transfer]) -> Iterator[tuple[int, Deviation]]:
    """By transfer, for each hashed load in which several stages have lanes of their own."""
    known: dict[Load, Deviation] = {}
    for row, (_, load, lane, *_) in enumerate(transfers):
        if load.flows and lane.any() and not isinstance(load, Sum):
            yield row, known.setdefault(load, Deviation(load))


@cache
def _draws(stages: int) -> Floats:
    """Neighbours have unlike quantiles, and a case's greatest is on average what the law expects.

    Logarithms are rounded, so that all machines have the same.
    """
    count = max(stages, DOUBLES)
    quantiles = np.round([-math.log(-math.log((at + 0.5) / count)) for at in range(count)], 3)
    rank = np.argsort(np.argsort(np.arange(count) * _GOLDEN % 1))[:stages]
    draws = quantiles[(rank + np.arange(DOUBLES)[:, None] * count // DOUBLES) % count]
    draws -= [math.fsum(own) / DOUBLES for own in draws.T]
    greatest = round(math.log(stages) * math.sqrt(6) / math.pi, 3)
    return np.asarray(draws * greatest * DOUBLES / (math.fsum(draws.max(axis=1)) + TINY))


@kernel
def unlucky_s(job: Timetable, luck: Luck, paces: Floats, detours: Floats) -> float:
    """What the longest path gains on average, under a healthy row of paces.

    A collective's rounds have hashes of their own, so their deviations add as squares.
    """
    staggering, terms = job.staggering, job.staggering.terms
    collectives, _, stages = staggering.least_s.shape
    sent_s, squares = np.zeros(collectives * stages), np.zeros(collectives * stages)
    for row in range(len(terms)):
        for term in terms[row]:
            sent_s[term["rule"]] += term["gigabits"] * paces[term["together"]]
    is_felt = False
    for hashed in luck.hashed:
        for term in terms[hashed["row"]]:
            lost_s = term["gigabits"] * paces[term["together"] + hashed["ahead"]]
            squares[term["rule"]] += lost_s * lost_s
            is_felt |= lost_s > _UNFELT * sent_s[term["rule"]]
    if not is_felt:
        return 0.0
    times_s, steps_s = np.zeros((DOUBLES + 1, *staggering.least_s.shape)), np.empty(DOUBLES + 1)
    row_of = paces.reshape(1, -1)
    write_times(staggering, staggering.rules, paces, detours, False, row_of, times_s[DOUBLES:])
    mean_s, least_s = times_s[DOUBLES], staggering.least_s
    for case in range(DOUBLES):
        for index in range(collectives):
            for stage in range(stages):
                rule, wait_s = index * stages + stage, mean_s[index, LATENCY, stage]
                share = math.sqrt(squares[rule]) / sent_s[rule] if squares[rule] else 0.0
                share *= luck.draws[(case + 3 * index) % DOUBLES, stage]
                times_s[case, index, LATENCY, stage] = wait_s
                for moment in range(LATENCY):
                    own_s = mean_s[index, moment, stage]
                    floor_s = min(own_s, least_s[index, moment, stage] + wait_s)
                    times_s[case, index, moment, stage] = max(
                        floor_s, own_s + share * (own_s - wait_s)
                    )
    follow(job.whole, times_s.reshape(DOUBLES + 1, -1), steps_s)
    gained_s = 0.0
    for case in range(DOUBLES):
        gained_s += steps_s[case] - steps_s[DOUBLES]
    return max(0.0, gained_s / DOUBLES)
