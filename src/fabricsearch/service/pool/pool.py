"""The pool: one evaluator process a core and a spare, and the choice of what each does next."""

import asyncio
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

from fabricsearch.fabric.design import Design
from fabricsearch.service.pool.events import Crashed, Event, Interrupted, Keyed, Stalled
from fabricsearch.service.pool.job import Job, Scoring, Step
from fabricsearch.service.pool.process import EvaluatorProcess, ProofFailed
from fabricsearch.service.system.forks import Forks
from fabricsearch.service.system.resources import default_memory_limit_bytes
from fabricsearch.simulate.result import Rivals

log = logging.getLogger(__name__)

_TEMPLATE = "fabricsearch.service.pool.template"
_EXIT_S = 1
_PATIENCE_S = 0.25
"""How long a task waits for the evaluator that has its wiring, while others have work to do."""


@dataclass(slots=True)
class _Task:
    id: int
    campaign_json: bytes
    design: Design
    urgent: bool
    step: Step = "key"
    rivals: Rivals | None = None
    home: int = -1
    """The evaluator that built its wiring."""
    queued_at_s: float = 0


class EvaluatorPool:
    """Runs tasks in two steps, `key` and then `score` or `drop`, and reports each by `on_event`.

    Any event but `Keyed` and `Stalled` takes the task out of the pool. Keep `capacity` tasks in it,
    so that an evaluator has another wiring to build while the first one's claim is on its way.
    """

    def __init__(
        self,
        processes: int,
        on_event: Callable[[Event], None],
        *,
        engine: str = "fabricsearch.service.pool.engine:ScoringEngine",
        memory_limit_bytes: int | None = None,
        check_interval_s: float = 1,
    ) -> None:
        self.processes = processes
        self.capacity = 2 * processes
        self._on_event = on_event
        limit_bytes = memory_limit_bytes or default_memory_limit_bytes()
        self._forks = Forks(_TEMPLATE, settings=[engine, limit_bytes, processes])
        self._fork = partial(EvaluatorProcess.start, self._forks, limit_bytes)
        self._check_interval_s = check_interval_s
        self._evaluators: list[EvaluatorProcess] = []
        self._loops: list[asyncio.Task[None]] = []
        self._tasks: dict[int, _Task] = {}
        self._to_key: dict[int, _Task] = {}
        self._to_score: dict[int, _Task] = {}
        self._idle: dict[int, asyncio.Future[_Task]] = {}

    async def start(self) -> None:
        """Return once every evaluator is ready. Raises ProofFailed."""
        try:
            for _ in range(self.processes + 1):
                self._evaluators.append(await self._fork())
        except BaseException:
            await self.close()
            raise
        self._loops = [asyncio.create_task(self._work(slot)) for slot in range(self.processes + 1)]
        self._loops.append(asyncio.create_task(self._watch()))

    async def failure(self) -> None:
        """Never return, but raise if the pool breaks, as when the machine fails a later proof."""
        for loop in (await asyncio.wait(self._loops, return_when=asyncio.FIRST_COMPLETED))[0]:
            loop.result()

    def key(self, task: int, campaign_json: bytes, design: Design, urgent: bool = False) -> None:
        """Build a wiring. `campaign_json` is a checked campaign's `model_dump_json`.

        Both steps of an urgent task go to the first evaluator that is free. The spare takes no
        other tasks, so it usually is.
        """
        self._tasks[task] = _Task(task, campaign_json, design, urgent)
        self._enqueue(self._tasks[task], self._to_key)

    def score(self, task: int, step: Scoring, rivals: Rivals | None = None) -> None:
        """Score a task that has been keyed. Given rivals, a slow one may be refused instead."""
        self._tasks[task].step, self._tasks[task].rivals = step, rivals
        self._enqueue(self._tasks[task], self._to_score)

    def drop(self, task: int) -> None:
        """Forget a task at any point. No more is heard of it, and a long one is soon stopped."""
        for tasks in (self._tasks, self._to_key, self._to_score):
            tasks.pop(task, None)

    async def close(self) -> None:
        """End every process at once."""
        for loop in self._loops:
            loop.cancel()
        await asyncio.gather(*self._loops, return_exceptions=True)
        for evaluator in self._evaluators:
            evaluator.close()
        self._idle.clear()
        self._forks.close(_EXIT_S)

    def _enqueue(self, task: _Task, queue: dict[int, _Task]) -> None:
        slots = range(self.processes + task.urgent)
        if free := [
            slot for slot in (task.home, *self._idle) if slot in slots and slot in self._idle
        ]:
            self._idle.pop(free[0]).set_result(task)
        else:
            task.queued_at_s = time.monotonic()
            queue[task.id] = task

    async def _next(self, slot: int) -> _Task:
        if task := self._take_urgent() or (slot < self.processes and self._take_usual(slot)):
            return task
        self._idle[slot] = asyncio.get_running_loop().create_future()
        return await self._idle[slot]

    def _take_urgent(self) -> _Task | None:
        for queue in (self._to_score, self._to_key):
            if urgent := next((task for task in queue.values() if task.urgent), None):
                return queue.pop(urgent.id)
        return None

    def _take_usual(self, slot: int) -> _Task | None:
        overdue_s = time.monotonic() - _PATIENCE_S
        for task in self._to_score.values():
            if task.home == slot or task.queued_at_s < overdue_s:
                return self._to_score.pop(task.id)
        queue = self._to_key or self._to_score
        return queue.pop(next(iter(queue))) if queue else None

    async def _work(self, slot: int) -> None:
        while True:
            task = await self._next(slot)
            job = Job(task.id, task.step, task.campaign_json, task.design, task.rivals)
            event = await self._evaluators[slot].run(job, partial(self._stalled, task))
            if isinstance(event, Crashed):
                event = await self._prove_machine(slot, job, event)
            if self._tasks.get(task.id) is task:
                task.home = slot
                if not isinstance(event, Keyed):
                    del self._tasks[task.id]
                self._on_event(event)
            if not self._evaluators[slot].alive:
                self._evaluators[slot] = await self._fork()

    def _stalled(self, task: _Task, event: Stalled) -> None:
        if self._tasks.get(task.id) is task:
            design = msgspec.json.encode(task.design).decode()
            log.warning("a %s step has stalled, on %.2000s", task.step, design)
            self._on_event(event)

    async def _prove_machine(self, slot: int, job: Job, crash: Crashed) -> Event:
        """A task is blamed only by a machine that still scores the known wirings in good time."""
        evaluator = self._evaluators[slot] = await self._fork()
        proof = await evaluator.run(replace(job, step="proof"), lambda _: None)
        if isinstance(proof, Crashed):
            raise ProofFailed(f"it {proof.reason}")
        return crash if isinstance(proof, Keyed) else Interrupted(job.task, crash.cpu_s)

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(self._check_interval_s)
            for evaluator in self._evaluators:
                evaluator.check(self._tasks)
