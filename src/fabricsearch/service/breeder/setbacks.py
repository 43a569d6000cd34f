"""A breeder's tasks that workers have handed back unscored. It has no clock."""

from collections import Counter
from collections.abc import Iterable, Iterator

import msgspec

from fabricsearch.fabric.design import Design
from fabricsearch.search.evidence import LeftOut
from fabricsearch.search.task import Task
from fabricsearch.service.common.tries import LAPSED, Tries
from fabricsearch.service.wire.protocol import Report
from fabricsearch.simulate.result import Result, Stage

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


class Setbacks:
    """Such a task waits for another worker. If none can score it, it is left out, and named."""

    def __init__(self, left_out: Iterable[LeftOut]) -> None:
        self._left_out = {_name(each): each for each in left_out}
        self.is_overrun = False
        self._tries: dict[_Name, Tries] = {}
        self._waiting: dict[_Name, Leased] = {}
        self._lapses: Counter[_Name] = Counter()
        self._heard_at: dict[str, float] = {}

    @property
    def left_out(self) -> list[LeftOut]:
        return list(self._left_out.values())

    def heard(self, worker: str, now: float) -> None:
        self._heard_at[worker] = now

    def gone(self, worker: str) -> None:
        self._heard_at.pop(worker, None)

    def add(self, task: Leased, worker: str, report: Report) -> None:
        name = _name(task)
        self._tries.setdefault(name, Tries()).add(worker, report)
        self._waiting[name] = task

    def lapsed(self, task: Leased, worker: str) -> bool:
        """Count a lease that ended without a report. Whether the task now waits here."""
        name = _name(task)
        self._lapses[name] += 1
        if is_suspect := self._lapses[name] > _USUAL_LAPSES:
            self.add(task, worker, LAPSED)
        return is_suspect

    def take(self, worker: str, fine: bool, now: float) -> Leased | None:
        """A task that this worker should try."""
        for name, task in self._waiting.items():
            fits = fine or task.stage == "screen"
            if fits and worker in self._tries[name].next_workers(self._present(now)):
                return self._waiting.pop(name)
        return None

    def hopeless(self, now: float) -> Iterator[tuple[Leased, str]]:
        """Those that wait no longer, each with its last problem. Without workers, all wait."""
        if not (present := self._present(now)):
            return
        for name in [n for n in self._waiting if not self._tries[n].next_workers(present)]:
            if self.is_overrun:
                return
            task, problem = self._waiting.pop(name), self._tries.pop(name).problem
            self._left_out[name] = LeftOut.of(task, problem)
            self.is_overrun |= len(msgspec.msgpack.encode(self.left_out)) > _MOST_BYTES
            yield task, problem

    def settle(self, task: Leased) -> None:
        """It is saved, or has been refused for a reason of its own."""
        if self._tries or self._left_out or self._lapses:
            for name in _name(task), (task.stage, task.design):
                for table in self._lapses, self._tries, self._left_out, self._waiting:
                    table.pop(name, None)

    def message(self) -> str | None:
        """About the tasks that are still being tried."""
        if not (tries := max(self._tries.values(), key=lambda each: each.count, default=None)):
            return None
        return (
            f"workers have handed back {len(self._tries):,} of its tasks, which are being tried"
            f" again (try {tries.count} of one {tries.problem})"
        )

    def _present(self, now: float) -> list[str]:
        self._heard_at = {w: at for w, at in self._heard_at.items() if now < at + _PRESENT_S}
        return list(self._heard_at)
