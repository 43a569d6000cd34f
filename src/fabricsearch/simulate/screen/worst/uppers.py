"""The failures of switches that have no GPUs. Most are bounded, by `growth`, and not simulated."""

from collections.abc import Iterator
from functools import cache, partial
from itertools import zip_longest

import numpy as np

from fabricsearch.simulate.routing.keys import numbered, row_keys
from fabricsearch.simulate.routing.network import Indices
from fabricsearch.simulate.screen.failures.rerouting import UNKNOWN, WANTED
from fabricsearch.simulate.screen.load import Load
from fabricsearch.simulate.screen.stage import Pace, Screen
from fabricsearch.simulate.screen.worst.alike import twin_numbers, write_remainder_keys
from fabricsearch.simulate.screen.worst.jobs import Failure, PacedJob
from fabricsearch.simulate.screen.worst.progress import Progress
from fabricsearch.simulate.workload.costs import Floats

_MANY_SUSPECTS, _MANY_TRIED = 8, 32
_GROWTH_STEPS = 64
"""Growths are rounded up to this many steps a unit, so that few bounds are worked out."""

_Request = tuple[list[Load], Indices]
"""Some loads, under the failure of each of some suspects."""


class UpperSwitches:
    """Those that are alike for every load count once."""

    def __init__(
        self, screen: Screen, loads: list[Load], failed: Indices, progress: Progress
    ) -> None:
        router, self._screen, self._progress = screen.router, screen, progress
        twins = np.asarray(twin_numbers(router.engine))
        first = numbered(twins[failed - router.leaves])[1]
        nodes, cells = failed[first], router.cell_of[failed[first]]
        # An automorphism of the merged network says nothing of one member of a cell, unless the
        # members are twins.
        all_twins = (
            np.bincount(router.cell_of)[cells] == np.bincount(twins)[twins[nodes - router.leaves]]
        )
        orbits = np.array([router.orbits(load) for load in loads]).take(cells, axis=1)
        like = np.ascontiguousarray(np.where(all_twins, orbits, -nodes).T)
        unlike = numbered(row_keys(like))[1]
        self._nodes, self._all_twins = nodes[unlike], all_twins[unlike]
        self._like = dict(zip(loads, like[unlike].T, strict=True))
        self._growth = np.ceil(screen.growth(self._nodes) * _GROWTH_STEPS) / _GROWTH_STEPS
        self._bound = cache(partial(_bound, screen))

    def failures(
        self, jobs: list[PacedJob], limits_s: list[float], every: bool
    ) -> list[list[Failure]]:
        """For each job, `every` one that takes its step past a limit, or at least the worst."""
        suspects = list(map(self._suspects, jobs, limits_s))
        if not len(places := np.flatnonzero(np.any(suspects, axis=0))):
            return [[] for _ in jobs]
        keys, mixed = self._nodes[places].astype(np.int64), np.flatnonzero(~self._all_twins[places])
        if len(mixed) > 1:
            found = np.empty(len(mixed), np.int64)
            write_remainder_keys(self._screen.router.engine, self._nodes[places[mixed]], found)
            keys[mixed] = found
        number, first = numbered(keys)
        trial = _Trial(self, places[first].astype(np.int32), every)
        worse: list[list[Failure]] = [[] for _ in jobs]
        chosen = [np.unique(number[of_job[places]]) for of_job in suspects]
        # The jobs' rounds go together, so that they share each failure's detours and its pieces.
        for requests in zip_longest(*map(trial.rounds, jobs, limits_s, chosen, worse)):
            trial.simulate([*filter(None, requests)])
        return worse

    def _suspects(self, job: PacedJob, limit_s: float) -> np.ndarray:
        """Whether each one's growth may take a job's step past a limit, by bisection."""
        factors = [1.0, *np.unique(self._growth[self._growth < np.inf]).tolist()]
        low, high = 0, len(factors)
        while high - low > 1:
            middle = high - 1 if high == len(factors) else (low + high) // 2
            harmless = job.step_s(partial(self._bound, factors[middle])) <= limit_s
            low, high = (middle, high) if harmless else (low, middle)
        return self._growth > factors[low] if job.loads else self._growth < 0


class _Trial:
    """Some suspects, of which no two leave the same network."""

    def __init__(self, uppers: UpperSwitches, places: Indices, every: bool) -> None:
        self._screen, self._every = uppers._screen, every
        self._uppers, self._places, self._nodes = uppers, places, uppers._nodes[places]
        self._growth: dict[Load, Floats] = {}
        self._paces: dict[Load, dict[int, Pace]] = {}

    def rounds(
        self, job: PacedJob, limit_s: float, chosen: Indices, found: list[Failure]
    ) -> Iterator[_Request]:
        """Add the failures past a limit to `found`. The caller must `simulate` each request.

        The most exposed load comes first, and the next only where bounds leave a doubt.
        """
        if not len(chosen):
            return
        growths = self._growths(job, chosen)
        paces = {load: self._bounds(load, growth) for load, growth in growths.items()}
        together = _by_exposure(self._screen, job)
        unbounded = [load for load in together if np.isinf(growths[load]).all()]
        lone = [load for load in job.loads if load not in together]
        doubtful = np.arange(len(chosen))

        for turn, loads in enumerate([unbounded, *([load] for load in together), lone]):
            if turn and not loads:
                continue
            yield loads, chosen[doubtful]
            for load in loads:
                paces[load][doubtful] = self._simulated(load, chosen[doubtful])
            steps_s = job.steps_s(lambda load: paces[load][doubtful], len(doubtful))  # noqa: B023
            if (steps_s > limit_s).sum() >= _MANY_TRIED and self._paces and not self._every:
                found.append(self._failure(job, chosen[doubtful[[steps_s.argmax()]]]))
                limit_s = max(limit_s, found[-1].step_s)
            doubtful, steps_s = doubtful[steps_s > limit_s], steps_s[steps_s > limit_s]
            if not len(doubtful):
                break
        found += map(Failure, steps_s.tolist(), self._nodes[chosen[doubtful]].tolist())

    def _failure(self, job: PacedJob, chosen: Indices) -> Failure:
        """That of one suspect, which may raise the limit for the rest."""
        self.simulate([(job.loads, chosen)])
        step_s = job.step_s(lambda load: self._simulated(load, chosen)[0])
        return Failure(step_s, int(self._nodes[chosen[0]]))

    def _growths(self, job: PacedJob, chosen: Indices) -> dict[Load, Floats]:
        """Each load's own, if there are enough suspects to pay for them."""
        common = self._uppers._growth[self._places[chosen]]
        if len(chosen) < _MANY_SUSPECTS:
            return dict.fromkeys(job.loads, common)
        for load in job.together:
            if load not in self._growth:
                mantissa, exponent = np.frexp(self._screen.growth(self._nodes, load) - 1)
                self._growth[load] = 1 + np.ldexp(np.ceil(16 * mantissa) / 16, exponent)
        own = {load: np.minimum(common, self._growth[load][chosen]) for load in job.together}
        lone = dict.fromkeys(job.loads, np.max(list(own.values()), axis=0))
        return lone | dict.fromkeys(job.whole, common) | own

    def _bounds(self, load: Load, growths: Floats) -> Floats:
        factors, level = np.unique(growths, return_inverse=True)
        return np.array([self._uppers._bound(factor, load) for factor in factors.tolist()])[level]

    def simulate(self, requests: list[_Request]) -> None:
        """In one table, as far as they are not known yet."""
        missing: dict[Load, dict[int, int]] = {}
        for loads, chosen in requests:
            for load in loads:
                known = self._paces.setdefault(load, {})
                likes = zip(self._likes(load, chosen), chosen.tolist(), strict=True)
                new = {alike: row for alike, row in likes if alike not in known}
                missing[load] = new | missing.get(load, {})
        if missing := {load: rows for load, rows in missing.items() if rows}:
            table = self._screen.table(list(missing), self._nodes)
            for column, rows in enumerate(missing.values()):
                table.asked[list(rows.values()), column] = WANTED
            self._uppers._progress.follow(self._screen.settle(table))
            for column, (load, rows) in enumerate(missing.items()):
                found = table.paces[list(rows.values()), column, : load.lanes + 1]
                self._paces[load].update(zip(rows, found, strict=True))

    def _simulated(self, load: Load, chosen: Indices) -> Floats:
        return np.array([self._paces[load][each] for each in self._likes(load, chosen)])

    def _likes(self, load: Load, chosen: Indices) -> list[int]:
        likes: list[int] = self._uppers._like[load][self._places[chosen]].tolist()
        return likes


def _bound(screen: Screen, growth: float, load: Load) -> Pace:
    return screen.bound(load, growth) if growth < np.inf else screen.pace(load) + UNKNOWN


def _by_exposure(screen: Screen, job: PacedJob) -> list[Load]:
    """Those that are not a lone stage's, by what the step gains if one's pace is halved."""
    together = job.together
    divisors = dict(zip(together, 1 + np.eye(len(together))[..., None], strict=True))
    steps_s = job.steps_s(lambda load: screen.pace(load) / divisors.get(load, 1), len(together))
    return [together[index] for index in np.argsort(steps_s, kind="stable")]
