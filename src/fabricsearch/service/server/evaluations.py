"""Users' own evaluations. The server that is asked leases each one to a worker."""

import asyncio
import itertools
from collections import Counter
from dataclasses import dataclass, field
from weakref import WeakSet

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.task import Task
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import Conflict, NoWorker
from fabricsearch.service.common.suspects import Suspects
from fabricsearch.service.common.timing import RENEW_S, Terms, wait
from fabricsearch.service.common.tries import LAPSED, Tries
from fabricsearch.service.common.versions import is_outdated, refusal
from fabricsearch.service.log import layout
from fabricsearch.service.log.asked import Asking
from fabricsearch.service.log.records import Control, Header, decode
from fabricsearch.service.wire.protocol import (
    CLOSED,
    USER_LEASE,
    Hello,
    Renew,
    Report,
    Revoke,
    Tasks,
)
from fabricsearch.store.base import Span

_NO_WORKER_S = 5.0
_MOST_CUT_OFF = 3
"""Workers that could not save the result. Another server may have workers that can."""
_MOST_OVERRUNS_KEPT = 1024


@dataclass
class _Evaluation:
    worker: str
    renewed_at: float
    report: Report | None = None
    reported: asyncio.Event = field(default_factory=asyncio.Event)


class UserEvaluations:
    """The work lasts only as long as its request. Its result is saved as any is."""

    def __init__(self, context: Context) -> None:
        self._context = context
        self._evaluations: dict[str, _Evaluation] = {}
        self._numbers, self._requests = itertools.count(), itertools.count()
        self._ended: asyncio.Queue[Asking] = asyncio.Queue()
        self._load: Counter[str] = Counter()
        self._terms = Terms()
        self._on_trial: WeakSet[Suspects[str, Task]] = WeakSet()
        self._overruns: dict[int, int] = {}
        """Of earlier requests, by a hash of the campaign and task. To ask again is to go on."""

    async def run(self, campaign: str, header: Header, task: Task) -> str | None:
        """The key of the task's saved result, or None if the campaign takes no more."""
        if is_outdated(header.simulators):
            raise Conflict(refusal(campaign, header.simulators))
        with self._context.workers.wanting(header.team):
            await self._able(header.team)
            name = f"{self._context.settings.run}-{next(self._requests)}"
            asking = Asking(self._context.store, campaign, header, task, name)
            try:
                await asking.begin()
                return await self._run(campaign, header, task)
            finally:
                self._ended.put_nowait(asking)

    async def withdraw_ended(self) -> None:
        """Take requests out of their notes, so that no worker can save under them any longer."""
        async with asyncio.TaskGroup() as group:
            while True:
                group.create_task((await self._ended.get()).end())

    async def _run(self, campaign: str, header: Header, task: Task) -> str | None:
        name = hash((campaign, task.stage, task.design))
        tries = Tries(self._overruns.get(name, 0))
        try:
            return await self._try_in_turn(campaign, header, task, tries)
        finally:
            if tries.overruns:
                self._overruns[name] = max(tries.overruns, self._overruns.pop(name, 0))
            if len(self._overruns) > _MOST_OVERRUNS_KEPT:
                del self._overruns[next(iter(self._overruns))]

    async def _try_in_turn(
        self, campaign: str, header: Header, task: Task, tries: Tries
    ) -> str | None:
        while worker := self._choose(able := await self._able(header.team), tries):
            report, _ = await self._try(worker, campaign, header, task, tries.overruns)
            if not report.setback:
                return _key_in(report)
            _count(tries, worker, report, len(able))
        if not tries.blames_the_task and (
            last := await self._trials(campaign, header, task, tries)
        ):
            return _key_in(last)
        problem = f"No worker could score it, and nothing is saved. Try {tries.count}"
        raise Unbuildable("workers", f"{problem} {tries.problem}.")

    def receive(self, worker: str, message: Renew | Report) -> None:
        if isinstance(message, Renew):
            for lease in self._evaluations.keys() & message.leases:
                if self._evaluations[lease].worker == worker:
                    self._evaluations[lease].renewed_at = self._context.clock.now()
            users = [lease for lease in message.leases if lease.startswith(USER_LEASE)]
            if unwanted := [lease for lease in users if lease not in self._evaluations]:
                self._context.workers.send(worker, Revoke(unwanted))
        elif (evaluation := self._evaluations.get(message.lease)) and evaluation.worker == worker:
            evaluation.report = message
            evaluation.reported.set()

    def left(self, worker: str, for_good: bool) -> None:
        self._terms.left(worker, self._context.clock.now(), for_good)
        for evaluation in self._evaluations.values():
            if for_good and evaluation.worker == worker:
                evaluation.reported.set()
        self.stumbled(worker)

    def stumbled(self, worker: str) -> None:
        for suspects in self._on_trial:
            suspects.stumbled(worker)

    async def _trials(
        self, campaign: str, header: Header, task: Task, tries: Tries
    ) -> Report | None:
        """For one that keeps losing its workers. None if it fails them all."""
        suspects = Suspects[str, Task](f"{self._context.settings.run}-{next(self._numbers)}")
        suspects.add(campaign, task, tries.problem)
        self._on_trial.add(suspects)
        while not list(suspects.convict(lambda _: True)):
            able = [each.worker for each in await self._able(header.team)]
            now = self._context.clock.now()
            for each in able:
                suspects.heard(each, now)
            if worker := next((w for w in able if suspects.trial(w, lambda _: True, now)), None):
                report, alive_at = await self._try(worker, campaign, header, task, tries.overruns)
                if not report.setback:
                    return report
                _count(tries, worker, report, len(able))
                suspects.stumbled(worker)
                suspects.lost(campaign, worker, report, alive_at)
            elif await self._is_closed(campaign):
                return Report(campaign, "", limit=CLOSED)
            else:
                await asyncio.sleep(RENEW_S / 2)
        return None

    async def _able(self, team: str) -> list[Hello]:
        workers, clock = self._context.workers, self._context.clock
        self._context.room.check()
        began = clock.now()
        while not (able := workers.serving(team)):
            if clock.now() > began + _NO_WORKER_S:
                workers.found_none(team, clock.now())
                raise NoWorker(workers.problem(team, clock.now()))
            await asyncio.sleep(0.1)
        return able

    def _choose(self, able: list[Hello], tries: Tries) -> str | None:
        chosen = set(tries.next_workers(each.worker for each in able))
        if not (able := [each for each in able if each.worker in chosen]):
            return None
        turn = next(self._numbers) % len(able)
        in_turn = able[turn:] + able[:turn]
        return min(
            in_turn, key=lambda each: self._load[each.worker] / max(1, each.evaluators)
        ).worker

    async def _try(
        self, worker: str, campaign: str, header: Header, task: Task, overruns: int
    ) -> tuple[Report, float]:
        """How it ended, and when the worker was last known to have it."""
        clock = self._context.clock
        lease = f"{USER_LEASE}{self._context.settings.run}-{next(self._numbers)}"
        evaluation = self._evaluations[lease] = _Evaluation(worker, clock.now())
        self._load[worker] += 1
        try:
            tasks = Tasks(campaign, header.team, None, {lease: task}, overruns={lease: overruns})
            self._context.workers.send(worker, tasks)
            while not self._terms.lapsed(worker, evaluation.renewed_at, clock.now()):
                await wait(evaluation.reported, RENEW_S)
                if evaluation.report:
                    return evaluation.report, clock.now()
                self._terms.lag_s = self._context.workers.lag_s
                self._context.room.check()
                if await self._is_closed(campaign):
                    return Report(campaign, lease, limit=CLOSED), clock.now()
            return LAPSED, evaluation.renewed_at
        finally:
            self._load -= Counter([worker])
            del self._evaluations[lease]

    async def _is_closed(self, campaign: str) -> bool:
        """With no majority this refuses, rather than wait for one."""
        control = Span(layout.named(layout.CONTROLS, campaign))
        [entries] = (await self._context.store.read(control)).spans
        return not entries or decode(entries[0], Control).archived


def _count(tries: Tries, worker: str, report: Report, workers: int) -> None:
    tries.add(worker, report)
    if report.setback == "cut off" and len(tries.cut_off) >= min(workers, _MOST_CUT_OFF):
        raise NoWorker(f"this server's workers {report.problem}: try another")


def _key_in(report: Report) -> str | None:
    if not report.key and report.limit != CLOSED:
        raise Unbuildable(report.limit, report.problem)
    return report.key or None
