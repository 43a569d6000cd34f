"""A breeder's tasks that workers have handed back unscored. It has no clock."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from functools import partial

import msgspec

from fabricsearch.fabric.design import Design
from fabricsearch.search.evidence import LeftOut
from fabricsearch.search.task import Task
from fabricsearch.service.common.suspects import Suspects
from fabricsearch.service.common.tries import LAPSED, Tries
from fabricsearch.service.wire.protocol import Report
from fabricsearch.simulate.result import SCREENS, Result, Stage

_MOST_BYTES = 128 * 1024
"""The notes hold each wiring that is left out, so a campaign stops at some hundreds of them."""
_PRESENT_S = 15.0
"""A worker counts as there for this long after it last asked for a task or renewed one."""
_USUAL_LAPSES = 2
"""Workers come and go, so a task's first lapsed leases say nothing of it."""

Leased = Task | Result
"""A task of the search, or a result of an earlier campaign to price again."""
_Name = tuple[Stage, str | Design]


def _name(task: Leased | LeftOut) -> _Name:
    """By its key where that is known, since several designs may give one wiring."""
    return task.stage, task.key or task.design


def _fits(task: Leased, fine: bool) -> bool:
    return fine or task.stage in SCREENS


class Setbacks:
    """Such a task waits for another worker. If none can score it, it is left out, and named."""

    def __init__(self, left_out: Iterable[LeftOut], seed: str = "") -> None:
        self._left_out = {_name(each): each for each in left_out}
        self.is_overrun = False
        self._tries: dict[_Name, Tries] = {}
        self._waiting: dict[_Name, Leased] = {}
        self._lapses: Counter[_Name] = Counter()
        self._overruns = {name: each.overruns for name, each in self._left_out.items()}
        self._heard_at: dict[str, float] = {}
        self._suspects = Suspects[_Name, Leased](seed)

    @property
    def left_out(self) -> list[LeftOut]:
        return list(self._left_out.values())

    @property
    def is_choosy(self) -> bool:
        """Whether a task waits that only some workers may have."""
        return bool(self._waiting or self._suspects)

    def heard(self, worker: str, now: float) -> None:
        self._heard_at[worker] = now
        self._suspects.heard(worker, now)

    def gone(self, worker: str) -> None:
        self._heard_at.pop(worker, None)
        self._suspects.stumbled(worker)

    def stumbled(self, worker: str) -> None:
        self._suspects.stumbled(worker)

    def add(self, task: Leased, worker: str, report: Report, alive_at: float) -> None:
        """`alive_at` is when the worker was last known to have the task."""
        name = _name(task)
        self._suspects.stumbled(worker)
        self._suspects.reopen(name, task)
        before = self._overruns.get(name, 0)
        if report.setback == "overrun":
            self._overruns[name] = before + 1
        if name in self._suspects:
            self._suspects.lost(name, worker, report, alive_at)
        else:
            self._tries.setdefault(name, Tries(before)).add(worker, report)
            self._waiting[name] = task

    def lapsed(self, task: Leased, worker: str, renewed_at: float) -> bool:
        """Count a lease that ended without a report. Whether the task now waits here."""
        name = _name(task)
        self._lapses[name] += 1
        self._suspects.stumbled(worker)
        if waits := name in self._suspects or self._lapses[name] > _USUAL_LAPSES:
            self.add(task, worker, LAPSED, renewed_at)
        return waits

    def take(self, worker: str, fine: bool, now: float) -> Leased | None:
        """A task that this worker should try."""
        for name, task in self._waiting.items():
            if _fits(task, fine) and worker in self._tries[name].next_workers(self._present(now)):
                return self._waiting.pop(name)
        return None

    def overruns(self, leases: Mapping[str, Leased]) -> dict[str, int]:
        """As in `Tasks`."""
        if not self._overruns:
            return {}
        counts = ((lease, self._overruns.get(_name(task))) for lease, task in leases.items())
        return {lease: count for lease, count in counts if count}

    def has_a_trial(self, worker: str) -> bool:
        """Then it must get no other task."""
        return worker in self._suspects.trials

    def trial(self, worker: str, fine: bool, leases: int, now: float) -> Leased | None:
        """For when the search has no task to give. Trials wait until they are all its `leases`."""
        if not self._suspects or leases > len(self._suspects.trials):
            return None
        return self._suspects.trial(worker, partial(_fits, fine=fine), now)

    def convicted(self) -> Iterator[tuple[Leased, str]]:
        """For when nothing is leased: those that have failed their trials, as in `hopeless`."""
        for name, task, problem in self._suspects.convict(partial(_fits, fine=False)):
            if not self.is_overrun:
                self._leave_out(name, task, problem)
            yield task, problem

    def appeals(self) -> list[Task]:
        """For when results have been saved: what was left out for lost workers, to offer again."""
        names = self._suspects.appeal()
        return [self._left_out[name].task() for name in names if name in self._left_out]

    def hopeless(self, now: float) -> Iterator[tuple[Leased, str]]:
        """Those that wait no longer, each with its last problem. Without workers, all wait."""
        if not (present := self._present(now)):
            return
        for name in [n for n in self._waiting if not self._tries[n].next_workers(present)]:
            if self.is_overrun:
                return
            task, tries = self._waiting.pop(name), self._tries.pop(name)
            if tries.blames_the_task:
                self._leave_out(name, task, tries.problem)
                yield task, tries.problem
            else:
                self._suspects.add(name, task, tries.problem)

    def settle(self, task: Leased) -> None:
        """It is saved, or has been refused for a reason of its own."""
        if self._tries or self._left_out or self._lapses or self._suspects:
            asked: Stage = "screen" if task.stage == "bound" else task.stage
            for name in _name(task), (asked, task.key or task.design), (asked, task.design):
                self._suspects.settle(name)
                for table in (
                    self._lapses,
                    self._overruns,
                    self._tries,
                    self._left_out,
                    self._waiting,
                ):
                    table.pop(name, None)

    def message(self) -> str | None:
        """About the tasks that are still being tried."""
        if self._suspects:
            return (
                f"{len(self._suspects):,} of its tasks have each lost their worker or evaluator"
                " many times, and wait to be tried alone on a worker that has stayed up"
            )
        if not (tries := max(self._tries.values(), key=lambda each: each.count, default=None)):
            return None
        return (
            f"workers have handed back {len(self._tries):,} of its tasks, which are being tried"
            f" again (try {tries.count} of one {tries.problem})"
        )

    def _leave_out(self, name: _Name, task: Leased, problem: str) -> None:
        self._left_out[name] = LeftOut.of(task, problem, self._overruns.get(name, 0))
        self.is_overrun |= len(msgspec.msgpack.encode(self.left_out)) > _MOST_BYTES

    def _present(self, now: float) -> list[str]:
        self._heard_at = {w: at for w, at in self._heard_at.items() if now < at + _PRESENT_S}
        return list(self._heard_at)
