"""Where to try a task again after an evaluator has failed at it, and when to stop."""

from collections.abc import Iterable

from fabricsearch.service.common.errors import SIGNALLED
from fabricsearch.service.wire.protocol import Report, Setback

_WEIGHTS: dict[Setback, int] = {
    "crash": 10,
    "memory": 10,
    "overrun": 15,
    "interrupted": 1,
    "cut off": 0,
}
_ENOUGH = 30
"""Three crashes, or two overruns, which take three limits. Kills from outside say much less."""
_MOST_WORKERS = 32
LAPSED = Report("", "", problem="lost its worker", setback="interrupted")
"""Stands for the report that never came. The task may be what ended the worker."""


class Tries:
    """One task's setbacks. None of them is saved, since any may be the machine's own."""

    def __init__(self, overruns: int = 0) -> None:
        self.overruns = overruns
        """Its tries that have used up their time, with those from before it was last given up.

        Nothing tells a long step from one that never ends, so each try gets longer than the last.
        """
        self.count = 0
        self.problem = ""
        """The last try's."""
        self.cut_off: set[str] = set()
        """The workers that could not reach its partition."""
        self._weight = self._sure_weight = _WEIGHTS["overrun"] if overruns else 0
        self._workers: set[str] = set()
        self._wants_memory = False

    @property
    def blames_the_task(self) -> bool:
        """Whether it would be hopeless had no worker or evaluator been killed.

        A signal such as SIGSEGV counts as a kill here, since a failing machine sends it too.
        """
        return self._sure_weight >= _ENOUGH

    def add(self, worker: str, report: Report) -> None:
        assert report.setback
        self.count += 1
        self.overruns += report.setback == "overrun"
        self.problem = report.problem
        self._weight += _WEIGHTS[report.setback]
        if report.setback != "interrupted" and not report.problem.startswith(SIGNALLED):
            self._sure_weight += _WEIGHTS[report.setback]
        self._workers.add(worker)
        if report.setback == "cut off":
            self.cut_off.add(worker)
        self._wants_memory |= report.setback not in ("crash", "overrun")

    def next_workers(self, present: Iterable[str]) -> list[str]:
        """Those that should try it, and none once it is hopeless.

        A worker has a second try only after all have had one. If memory may be what the task
        lacks, it goes on to further workers, since the next may be larger.
        """
        present = list(present)
        fresh = [worker for worker in present if worker not in self._workers]
        if self._weight < _ENOUGH:
            return fresh or present
        return fresh if self._wants_memory and len(self._workers) < _MOST_WORKERS else []
