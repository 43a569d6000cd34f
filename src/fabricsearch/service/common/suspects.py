"""Tasks that keep losing their workers, and their trials. It has no clock.

Either such a task ends its worker, or something else kills workers. So it is tried alone, on a
worker that has lived for a while without it, and each time for longer than the last one did in all.
"""

from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass
from itertools import islice
from random import Random
from typing import Generic, TypeVar

from fabricsearch.service.wire.protocol import Report

Name = TypeVar("Name", bound=Hashable)
Work = TypeVar("Work")

_TRIALS = 3
_STEADY_S = 3.0
"""How long the worker of a first trial must have lived."""
_MOST_AT_ONCE = 64
"""So a campaign all of whose tasks are fatal is found out before each has had its trials."""


@dataclass(slots=True)
class _Suspect(Generic[Work]):
    task: Work
    problem: str
    trials_left: int = _TRIALS
    steady_s: float = _STEADY_S
    stretch: float = 1
    """Of `steady_s`, by lot. Otherwise two campaigns' trials would share each worker."""
    waits: bool = True
    has_appealed: bool = False
    has_crashed: bool = False
    """In a trial. That says more than a later kill does."""


class Suspects(Generic[Name, Work]):
    """One that fails all its trials gets another if anything is saved after them."""

    def __init__(self, seed: str) -> None:
        self._random = Random(seed)
        self._open: dict[Name, _Suspect[Work]] = {}
        self._convicted: dict[Name, _Suspect[Work]] = {}
        self._steady_since: dict[str, float] = {}
        self.trials: dict[str, tuple[Name, float]] = {}
        """Those under way, by worker, and when each began."""

    def __len__(self) -> int:
        return len(self._open)

    def __contains__(self, name: Name) -> bool:
        return name in self._open

    def heard(self, worker: str, now: float) -> None:
        self._steady_since.setdefault(worker, now)

    def stumbled(self, worker: str) -> None:
        """It has gone, or has lost a task or an evaluator."""
        self._steady_since.pop(worker, None)

    def add(self, name: Name, task: Work, problem: str) -> None:
        self._open[name] = _Suspect(task, problem, stretch=self._random.uniform(1, 2))

    def lost(self, name: Name, worker: str, report: Report, alive_at: float) -> None:
        """It waits again. A worker that was cut off says nothing of it."""
        suspect = self._open[name]
        suspect.waits = True
        if worker in self.trials and self.trials[worker][0] == name:
            _, began_at = self.trials.pop(worker)
            if report.setback != "cut off":
                if report.setback != "interrupted" or not suspect.has_crashed:
                    suspect.problem = report.problem
                suspect.has_crashed |= report.setback != "interrupted"
                suspect.trials_left -= 1
                suspect.steady_s = 2 * (suspect.steady_s + alive_at - began_at)
                suspect.stretch = self._random.uniform(1, 2)

    def trial(self, worker: str, fits: Callable[[Work], bool], now: float) -> Work | None:
        """For a worker that has nothing else to do."""
        lived_s = now - self._steady_since.get(worker, now)
        ready = [
            (name, suspect)
            for name, suspect in self._first()
            if suspect.waits and suspect.trials_left and fits(suspect.task)
            if suspect.steady_s * suspect.stretch <= lived_s
        ]
        if not ready:
            return None
        name, suspect = max(ready, key=lambda pair: pair[1].trials_left)
        suspect.waits, self.trials[worker] = False, (name, now)
        return suspect.task

    def convict(self, is_in_the_way: Callable[[Work], bool]) -> Iterator[tuple[Name, Work, str]]:
        """Once all have failed their trials: those that hold the search up, or else the rest."""
        failed = self._first()
        if not any(suspect.trials_left for _, suspect in failed):
            for name, suspect in [each for each in failed if is_in_the_way(each[1].task)] or failed:
                self._convicted[name] = self._open.pop(name)
                yield name, suspect.task, suspect.problem

    def appeal(self) -> list[Name]:
        """Workers have just saved something. Returns the convicted that the search must offer."""
        appealing = [
            (name, suspect)
            for name, suspect in (self._open | self._convicted).items()
            if not (suspect.trials_left or suspect.has_appealed)
        ]
        for _, suspect in appealing:
            suspect.trials_left, suspect.steady_s, suspect.has_appealed = 1, _STEADY_S, True
        return [name for name, _ in appealing if name in self._convicted]

    def reopen(self, name: Name, task: Work) -> None:
        """The search has offered one that was convicted, and it has lost its worker again."""
        if suspect := self._convicted.pop(name, None):
            suspect.task, self._open[name] = task, suspect

    def settle(self, name: Name) -> None:
        self._convicted.pop(name, None)
        if self._open.pop(name, None):
            self.trials = {w: trial for w, trial in self.trials.items() if trial[0] != name}

    def _first(self) -> list[tuple[Name, _Suspect[Work]]]:
        return list(islice(self._open.items(), _MOST_AT_ONCE))
