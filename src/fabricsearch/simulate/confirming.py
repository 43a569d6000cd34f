"""Screen the likeliest worst failures again as outages, so that a score agrees with `--down`.

The search for the worst switch times each failure by a table, which keeps what the healthy step
owes to its stages' timing, to unlucky hashes and to neighbours. A failure changes all three. So the
worst is screened again on what is left of the fabric, as are the switches that crowd a tenant most.
A step is never lowered by that, since bounds rest on the table.

An outage is mostly a little slower than the table, so the table alone could seldom show that a
wiring is beaten by a neighbour. The worst of the guessed leaves is therefore screened as an outage
too. It is known before the search for the worst and counts in every screen, so it can end a bound.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from typing import Any

from msgspec.structs import replace

from fabricsearch.fabric.graph import Integers
from fabricsearch.simulate.damage import whole_planes, without_switch
from fabricsearch.simulate.pieces import Outcome, Spread
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.screen.crowding import Crowding
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.steps import TIED
from fabricsearch.simulate.screen.worst.guesses import GUESSES, Guessed
from fabricsearch.simulate.screen.worst.jobs import Failure, PacedJob
from fabricsearch.simulate.screen.worst.search import worst_failures

_MILD = 1.02
"""A failure that slows a job or crowds its links by less than this factor is not screened again."""
_MOST_OF_A_MIX, _MIX_S = 8, 0.1
"""A mix has at most so many outages of either kind, and none after so much counted work."""

_Likely = tuple[float, int]
"""The table's factor for a node's failure, and that node."""
_Mix = dict[int, Crowding]


class Confirming:
    """What is known so far of the failures of one wiring's packed jobs.

    Its methods take those jobs as they are fitted to the wiring. They need not be finished yet.
    """

    def __init__(self, screen: Screen, placed: Placed, cut_off: Integers) -> None:
        self._screen, self._placed, self._cut_off = screen, placed, cut_off
        self._planes = [leaf for leaf in whole_planes(screen.fabric) if not cut_off[leaf]]
        """The table cannot drop a position of the ports, so these are only screened as outages."""
        self.guesses_left = 0 if cut_off.any() or self._planes else GUESSES
        self.spent_s = 0.0
        """This is the counted work of the outages."""
        self._guessed: list[Guessed] = []
        self._outages_s: list[dict[int, float]] = [{} for _ in placed.packed]
        self._works_s: dict[tuple[int, int], float] = {}
        """By node, and by the first job that was screened without it."""

    def least_s(self, jobs: Sequence[ScreenedJob]) -> list[float]:
        """For each job, its worst failure's step will be no shorter than this."""
        steps_s = [max(own.values(), default=0.0) for own in self._outages_s]
        for index, (path_s, kindest_s, _) in enumerate(self._guessed):
            steps_s[index] = max(steps_s[index], path_s + jobs[index].added_s, kindest_s)
        return steps_s

    def guess(self, jobs: Sequence[ScreenedJob]) -> None:
        """Try the next of the guesses by the table."""
        found = self._placed.guesses.tried(self._screen, jobs, GUESSES - self.guesses_left)
        self._guessed = [*map(_worse, self._guessed or found, found)]
        self.guesses_left -= 1

    def guessed_outages(self, jobs: Sequence[ScreenedJob]) -> Iterator[None]:
        """Screen each job without its worst guess. It yields before each outage that is new."""
        while self.guesses_left:
            self.guess(jobs)
        likely = [(g.path_s / j.path_s, g.leaf) for g, j in zip(self._guessed, jobs, strict=False)]
        return self._outages(dict(enumerate(likely)), lambda _: [])

    def worst_outages(
        self, jobs: Sequence[ScreenedJob], failures: Sequence[list[Failure]]
    ) -> Iterator[None]:
        """The same for the first of each job's `worst_failures`, and for what crowds a mix most."""
        worst = {n: _factor(jobs[n], own[0]) for n, own in enumerate(failures) if own}
        for leaf in self._planes:
            yield from self._take_down(leaf, [*range(len(jobs))])
        yield from self._outages(worst, self._crowding)

    def ranked(self, failures: Sequence[list[Failure]]) -> list[list[Failure]]:
        """Give the `worst_failures` the steps of their outages, and add any that prove worse."""
        found = []
        for own, outages_s in zip(failures, self._outages_s, strict=True):
            steps_s = {node: step_s for step_s, node in own}
            for node, step_s in outages_s.items():
                if step_s > steps_s.get(node, own[0].step_s):
                    steps_s[node] = step_s
            nodes = sorted(steps_s, key=steps_s.__getitem__, reverse=True)
            found.append([Failure(steps_s[node], node) for node in nodes])
        return found

    def _outages(
        self, likely: dict[int, _Likely], crowding: Callable[[_Mix], list[_Likely]]
    ) -> Iterator[None]:
        for mix in self._placed.crowdings if likely else ():
            work_s = 0.0
            for node in _harsh([*crowding(mix), *map(likely.pop, mix)])[:_MOST_OF_A_MIX]:
                if work_s < _MIX_S:
                    yield from self._take_down(node, [*mix])
                    work_s += self._works_s[node, min(mix)]
        for node in _harsh(likely.values()):
            slowed = [n for n, (factor, own) in likely.items() if own == node and factor > _MILD]
            yield from self._take_down(node, slowed)

    def _crowding(self, mix: _Mix) -> list[_Likely]:
        fitted = [one.on(self._screen.pace) for one in mix.values()]
        failures = worst_failures(self._screen, fitted, cut_off=self._cut_off)
        return [_factor(one, own[0]) for one, own in zip(fitted, failures, strict=True)]

    def _take_down(self, node: int, indices: list[int]) -> Iterator[None]:
        if indices := [index for index in indices if node not in self._outages_s[index]]:
            yield
            outage = _without(self._screen, node)
            for index in indices:
                job = outage.sketch(self._placed.packed[index]).finished(outage.pace)
                self._outages_s[index][node] = job.healthy_s
            self._works_s[node, indices[0]] = outage.spent_s
            self.spent_s += outage.spent_s


def confirmed(
    screen: Screen,
    placed: Placed,
    jobs: Sequence[ScreenedJob],
    failures: Sequence[list[Failure]],
    cut_off: Integers,
) -> list[list[Failure]]:
    """The `worst_failures` of the packed jobs on a screen's wiring, with those outages' steps."""
    confirming = Confirming(screen, placed, cut_off)
    deque(confirming.guessed_outages(jobs), 0)
    deque(confirming.worst_outages(jobs, failures), 0)
    return confirming.ranked(failures)


def with_worst(
    scores: Sequence[WorkloadScore], failures: Sequence[list[Failure]]
) -> list[WorkloadScore]:
    """Give each workload's scores the first of its failures, if it has any."""
    return [
        replace(score, failure_s=own[0].step_s, worst_node=int(own[0].node))
        if own
        else replace(score, failure_s=None)
        for score, own in zip(scores, failures, strict=True)
    ]


def _worse(old: Guessed, new: Guessed) -> Guessed:
    leaf = new.leaf if old.path_s < new.path_s * TIED else old.leaf
    return Guessed(max(old.path_s, new.path_s), max(old.kindest_s, new.kindest_s), leaf)


def _factor(job: PacedJob, failure: Failure) -> _Likely:
    return failure.step_s / job.healthy_s, failure.node


def _harsh(likely: Iterable[_Likely]) -> list[int]:
    """These are the nodes that are worth an outage, the worst first."""
    return [*{node: None for factor, node in sorted(likely, reverse=True) if factor > _MILD}]


def _without(screen: Screen, node: int) -> Screen:
    damaged = without_switch(screen.fabric, node)
    return Screen(damaged, screen.cluster, partial(_here, screen.spread))


def _here(
    spread: Spread,
    work: Callable[..., Outcome],
    parts: Sequence[Any],
    each_s: float = 0,
    /,
    *given: Any,
) -> Iterator[Outcome]:
    """No other machine has the damaged fabric, but each part's end shows that the score gets on."""
    return spread(lambda part: work(part, *given), parts, each_s)
