"""What a step loses because it waits for the stage whose hashes are the unluckiest.

A pace is a stage's mean over the hashes, but a longest path is longer on average than the longest
path of the means. By how much depends on the slack of each stage. So the path is followed in eight
cases, in which the stages take turns at the quantiles of a maximum's usual law, which is Gumbel's.
Their spread makes the slowest stage as slow as the busiest link of all stages is expected to be.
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
from fabricsearch.simulate.screen.sums import Pooled, Sum
from fabricsearch.simulate.screen.terms import record
from fabricsearch.simulate.screen.transfers import Transfer
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.longest_path import follow
from fabricsearch.simulate.workload.step import LATENCY

_POOL = record("row first end pooled")
"""The load of the transfer in `row` has its lanes from `first` up to `end`, and its `Pooled` at
`pooled`."""
_GOLDEN = 0.6180339887
_UNFELT = 1e-4
"""A collective whose unluckiest stage is slower by a smaller share than this has no luck."""


class Luck(NamedTuple):
    """This much is known of a job's before any wiring."""

    pools: NDArray[np.void]
    draws: Floats
    """By case and stage. Each stage's mean is 0, and the mean of the cases' greatest is 1."""

    @classmethod
    def of(cls, pools: Mapping[int, Pooled], columns: Mapping[Load, slice], stages: int) -> "Luck":
        """`pools` are by transfer, and each load begins at its one of `columns`."""
        places = [
            (row, own.start, own.stop - 1, columns[pooled].start)
            for row, pooled in pools.items()
            for own in [columns[pooled.parts[0].load]]
        ]
        return cls(np.array(places, _POOL), _draws(stages))


def pools_of(transfers: Sequence[Transfer]) -> Iterator[tuple[int, Pooled]]:
    """By transfer, for each hashed load in which several stages have lanes of their own."""
    known: dict[Load, Pooled] = {}
    for row, (_, load, lane, *_) in enumerate(transfers):
        if load.flows and lane.any() and not isinstance(load, Sum):
            yield row, known.setdefault(load, Pooled(load))


@cache
def _draws(stages: int) -> Floats:
    """Neighbours have unlike quantiles. Those are rounded, so that all machines have the same."""
    count = max(stages, DOUBLES)
    quantiles = np.round([-math.log(-math.log((at + 0.5) / count)) for at in range(count)], 3)
    rank = np.argsort(np.argsort(np.arange(count) * _GOLDEN % 1))[:stages]
    draws = quantiles[(rank + np.arange(DOUBLES)[:, None] * count // DOUBLES) % count]
    draws -= [math.fsum(own) / DOUBLES for own in draws.T]
    return np.asarray(draws * DOUBLES / math.fsum(draws.max(axis=1)) if stages > 1 else draws)


@kernel
def unlucky_s(job: Timetable, luck: Luck, paces: Floats, detours: Floats) -> float:
    """What the longest path gains on average, under a healthy row of paces.

    A collective's rounds have hashes of their own, so their spreads add as squares.
    """
    staggering, terms = job.staggering, job.staggering.terms
    collectives, _, stages = staggering.least_s.shape
    sent_s, squares = np.zeros(collectives * stages), np.zeros(collectives * stages)
    for row in range(len(terms)):
        for term in terms[row]:
            sent_s[term["rule"]] += term["gigabits"] * paces[term["together"]]
    is_felt = False
    for pool in luck.pools:
        slowest = 0.0
        for place in range(pool["first"], pool["end"]):
            slowest = max(slowest, paces[place])
        share = paces[pool["pooled"]] / slowest - 1 if slowest else 0.0
        if share > _UNFELT:
            is_felt = True
            for term in terms[pool["row"]]:
                lost_s = share * term["gigabits"] * paces[term["together"]]
                squares[term["rule"]] += lost_s * lost_s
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
