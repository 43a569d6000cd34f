"""The kernels that turn rows of paces into steps, by a job's table of times."""

from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.screen.floor import Floor, floor_s, in_turn_s
from fabricsearch.simulate.screen.stagger import Staggering, write_times
from fabricsearch.simulate.workload.costs import Floats
from fabricsearch.simulate.workload.longest_path import Dag, follow
from fabricsearch.simulate.workload.step import Moment

_USUAL = int(Moment.USUAL)
TIED = 1 - 1e-9
"""A path that has this share of another's time differs from it only by rounding."""


class Timetable(NamedTuple):
    """All that a job's table of times needs, whatever the wiring."""

    staggering: Staggering
    whole: Dag
    floor: Floor


@kernel
def write_steps(
    job: Timetable,
    healthy: Floats,
    detours: Floats,
    added_s: float,
    paces: Floats,
    steps_s: Floats,
) -> None:
    """For each row of paces, its longest path and so much more, or its floor. See `write_times`.

    Where the table overrates a healthy step, a failure may move the path off what it overrated. So
    no step is taken to be shorter than its kindest path.
    """
    write_paths(job, healthy, detours, False, paces, steps_s)
    least_s = np.zeros(len(paces))
    if added_s < 0:
        write_paths(job, healthy, np.zeros((1, 1)), True, paces, least_s)
    for row in range(len(paces)):
        steps_s[row] = max(steps_s[row] + added_s, least_s[row], floor_s(job.floor, paces[row]))


@kernel
def write_paths(
    job: Timetable, healthy: Floats, detours: Floats, kindest: bool, paces: Floats, paths_s: Floats
) -> None:
    """For each row of paces, its longest path, or its `kindest` one."""
    staggering = job.staggering
    times_s = np.zeros((len(paces), *staggering.least_s.shape))
    rules = staggering.kindest if kindest else staggering.rules
    write_times(staggering, rules, healthy, detours, kindest, paces, times_s)
    follow(job.whole, times_s.reshape(len(paces), staggering.least_s.size), paths_s)


@kernel
def worst_path_s(
    job: Timetable,
    healthy: Floats,
    detours: Floats,
    paces: Floats,
    columns: Indices,
    ends: Indices,
) -> tuple[float, float, int]:
    """The longest path of any case, the longest kindest one, and the first case with the former.

    `paces` are by case and column, and each load's part of a row `ends`.
    """
    rows, steps_s = np.zeros((len(paces), ends[-1] if len(ends) else 0)), np.empty(len(paces))
    for case in range(len(paces)):
        start = 0
        for load, column in enumerate(columns):
            for lane in range((ends[load] - start) * (column != NONE)):
                rows[case, start + lane] = paces[case, column, lane]
            start = ends[load]
    write_paths(job, healthy, detours, False, rows, steps_s)
    longest_s, worst = steps_s.max(), 0
    while steps_s[worst] < longest_s * TIED:
        worst += 1
    write_paths(job, healthy, np.zeros((1, 1)), True, rows, steps_s)
    return longest_s, steps_s.max(), worst


@kernel
def healthy_paths_s(
    job: Timetable, short: Dag, paces: Floats, detours: Floats, silent: int
) -> tuple[float, float, float, float]:
    """The longest path, the kindest one, what a `short` step leaves out, and the rounds in turn.

    The third is at the times of a full pipeline, in which the collectives in the mask `silent`
    take no time on the fabric.
    """
    staggering, row, steps_s = job.staggering, paces.reshape(1, -1), np.zeros(4)
    times_s = np.zeros((3, *staggering.least_s.shape))
    tables, is_long = times_s.reshape(3, -1), len(short.nodes) < len(job.whole.nodes)
    write_times(staggering, staggering.rules, paces, detours, False, row, times_s[:1])
    write_times(staggering, staggering.kindest, paces, np.zeros((1, 1)), True, row, times_s[1:2])
    if is_long:
        write_times(staggering, staggering.steady, paces, detours, False, row, times_s[2:])
        steady_s, least_s = times_s[2], staggering.least_s
        for stage in range(steady_s.shape[2]):
            for index in range(len(steady_s)):
                for moment in range(steady_s.shape[1] * (silent >> index & 1)):
                    steady_s[index, moment, stage] = least_s[index, moment, stage]
            steady_s[-1, _USUAL, stage] = 0.0  # That floor is for the whole step.
        follow(short, tables[2:], steps_s[3:])
    follow(job.whole, tables[: 2 + is_long], steps_s)
    return steps_s[0], steps_s[1], steps_s[2] - steps_s[3], in_turn_s(job.floor, paces)
