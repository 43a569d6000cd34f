"""The pool: one evaluator process a core, a spare, and one more for each score that has paused."""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine
from functools import partial

import msgspec
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList, Design
from fabricsearch.service.pool.events import (
    Crashed,
    Event,
    Interrupted,
    Keyed,
    Paused,
    Refused,
    Worked,
)
from fabricsearch.service.pool.job import Earlier, Job, Piece
from fabricsearch.service.pool.pace import Pace
from fabricsearch.service.pool.process import EvaluatorProcess, ProofFailed
from fabricsearch.service.pool.queues import REST_S, Queues, Seat, Task, can_rest
from fabricsearch.service.system.forks import Forks
from fabricsearch.service.system.resources import (
    allow_more_open_files,
    default_memory_limit_bytes,
    usable_cores,
)
from fabricsearch.simulate.result import RECHECKS, Rivals, Stage

log = logging.getLogger(__name__)

_TEMPLATE = "fabricsearch.service.pool.template"
_EXIT_S = 1
_MOST_THREADS, _BUSY_SHARE = 4, 0.75
_SURPLUS_CHECKS = 120
"""A process that has held a score is kept this long, since a new one has met no campaign."""
_NO_DESIGN = CableList()


class EvaluatorPool:
    """Runs a task as `key`, then `score` and any number of `resume`, and reports by `on_event`.

    A task stays in the pool after `Keyed` and `Paused`, and after a piece that its holder did.
    Fill the `room`, so that evaluators have wirings to build while claims are on their way.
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
        self.kills = 0
        self.steps_s = defaultdict[str, float](float)
        """Processor time by step, since its reader last cleared it."""
        self._threads = min(_MOST_THREADS, processes) if processes >= usable_cores() else 1
        """Threads could take cores that the pool was not given."""
        self._on_event = on_event
        limit_bytes = memory_limit_bytes or default_memory_limit_bytes()
        self._forks = Forks(_TEMPLATE, settings=[engine, limit_bytes])
        self._fork = partial(EvaluatorProcess.start, self._forks, limit_bytes)
        self._check_interval_s = check_interval_s
        self._evaluators: dict[Seat, EvaluatorProcess] = {}
        self._free: list[Seat] = []
        """Those that hold no score. The first get the work."""
        self._forking = 0
        self._tasks: dict[int, Task] = {}
        self._queues, self._pace = Queues(processes), Pace()
        self._loops: set[asyncio.Task[None]] = set()
        self._errors: asyncio.Queue[BaseException] = asyncio.Queue()
        self._send_is_due = self._is_closed = False

    @property
    def room(self) -> int:
        """For more tasks. Those that have paused or are held back take none."""
        queues = self._queues
        return queues.capacity - len(self._tasks) + queues.holders.total() + len(queues.held_back)

    @property
    def pace(self) -> float:
        """The share of a core that a busy evaluator has lately had."""
        return self._pace.share

    @property
    def idle(self) -> int:
        """How many cores have no step to do."""
        return max(0, self.processes - sum(bool(seat.sent) for seat in self._evaluators))

    def is_backed_up(self, team: str) -> bool:
        """Whether the team's next task would wait for a paused score, or repeat a set-up."""
        now = asyncio.get_running_loop().time()
        return self._queues.is_backed_up(team) or self._queues.is_setting_up(team, now)

    async def start(self) -> None:
        """Return once every evaluator is ready. Raises ProofFailed."""
        allow_more_open_files()
        self._forking = self.processes + 1
        try:
            while self._forking:
                await self._add_evaluator()
        except BaseException:
            await self.close()
            raise
        self._spawn(self._watch())

    async def failure(self) -> None:
        """Never return, but raise if the pool breaks, as when the machine fails a later proof."""
        raise await self._errors.get()

    def key(
        self,
        task: int,
        campaign_json: bytes,
        design: Design,
        urgent: bool = False,
        team: str = "",
        overruns: int = 0,
    ) -> None:
        """Build a wiring. `campaign_json` is a checked campaign's `model_dump_json`.

        Both steps of an urgent task go to the first evaluator that is free. The spare usually is.
        """
        self._admit(Task(Job(task, "key", campaign_json, design, overruns=overruns), team, urgent))

    def score(
        self, task: int, stage: Stage, rivals: Rivals | None = None, screened: bytes = b""
    ) -> None:
        """Score a task that has been keyed. Given rivals, a slow one may be refused instead."""
        held = self._tasks[task]
        held.job = replace(held.job, step=stage, rivals=rivals, screened=screened)
        self._enqueue(held)

    def reprice(
        self,
        task: int,
        campaign_json: bytes,
        design: Design,
        earlier: Earlier,
        team: str = "",
        overruns: int = 0,
    ) -> None:
        """Carry an earlier campaign's result over, as a task of one step."""
        job = Job(task, "reprice", campaign_json, design, earlier=earlier, overruns=overruns)
        self._admit(Task(job, team))

    def resume(self, task: int, outcomes: list[bytes]) -> None:
        """Let a paused score go on at once."""
        self._tell_holder(Job(task, "resume", b"", _NO_DESIGN, outcomes=outcomes))

    def own_piece(self, task: int, parts: bytes) -> None:
        """Have a paused score do one of its round's pieces at once."""
        self._tell_holder(Job(task, "piece", b"", _NO_DESIGN, piece=Piece("", parts, [], 0)))

    def piece(self, task: int, campaign_json: bytes, design: Design, piece: Piece) -> None:
        """Do a piece of any score, as a task of one step, before all others."""
        self._admit(Task(Job(task, "piece", campaign_json, design, piece=piece)))

    def drop(self, task: int) -> None:
        """Forget a task at any point. No more is heard of it, and a long one is soon stopped."""
        self._queues.remove(task)
        if dropped := self._tasks.pop(task, None):
            self._queues.step_ended(dropped)
        if dropped and (home := dropped.home):
            home.forget.append(task)
            if home.holds is dropped:
                self._dismiss(home)
                self._release(home)

    async def close(self) -> None:
        """End every process at once."""
        self._is_closed, loops = True, list(self._loops)
        for evaluator in self._evaluators.values():
            evaluator.close()
        for loop in loops:
            loop.cancel()
        await asyncio.gather(*loops, return_exceptions=True)
        self._forks.close(_EXIT_S)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        def ended(loop: asyncio.Task[None]) -> None:
            self._loops.remove(loop)
            if not loop.cancelled() and (error := loop.exception()):
                self._errors.put_nowait(error)

        self._loops.add(loop := asyncio.create_task(work))
        loop.add_done_callback(ended)

    async def _add_evaluator(self) -> None:
        evaluator, seat = await self._fork(), Seat()
        self._forking -= 1
        self._evaluators[seat], evaluator.on_event = evaluator, partial(self._answered, seat)
        self._free.append(seat)
        self._spawn(self._bury(seat))
        self._send_soon()

    def _admit(self, task: Task) -> None:
        """Answers are matched to steps by their order, so every step must be sure to arrive."""
        self._tasks[task.job.task] = task
        try:
            msgspec.msgpack.encode(task.job)
        except (OverflowError, UnicodeError):
            problem = "The design holds a number beyond 64 bits, or text that is not Unicode."
            self._call_soon(self._refuse, task, Refused(task.job.task, 0, "input", problem))
        else:
            self._enqueue(task)

    def _refuse(self, task: Task, refusal: Refused) -> None:
        if self._tasks.get(refusal.task) is task:
            del self._tasks[refusal.task]
            self._on_event(refusal)

    def _call_soon(self, call: Callable[..., None], *arguments: object) -> None:
        """An error breaks the pool, which could otherwise go on out of step with its evaluators."""

        def checked() -> None:
            try:
                call(*arguments)
            except Exception as error:
                self._errors.put_nowait(error)

        asyncio.get_running_loop().call_soon(checked)

    def _enqueue(self, task: Task) -> None:
        self._queues.add(task, asyncio.get_running_loop().time())
        self._send_soon()

    def _tell_holder(self, job: Job) -> None:
        task = self._tasks[job.task]
        if (home := task.home) and home.holds is task:  # Or its death is about to be reported.
            home.give(task)
            self._evaluators[home].send([self._hurried(job)])
            self._count_the_busy()

    def _count_the_busy(self) -> None:
        self._pace.count(self.processes - self.idle, asyncio.get_running_loop().time())

    def _send_soon(self) -> None:
        if not self._send_is_due:
            self._send_is_due = True
            self._call_soon(self._send)

    def _send(self) -> None:
        self._send_is_due = False
        if self._is_closed:
            return
        while len(self._free) + self._forking <= self.processes:
            self._forking += 1
            self._spawn(self._add_evaluator())
        cores = self.processes
        if self._queues.holders:
            cores -= sum(bool(seat.holds and seat.sent) for seat in self._evaluators)
        seats, others = self._free[: max(cores, 0)], self._free[max(cores, 0) :]
        now = asyncio.get_running_loop().time()
        for seat, tasks in self._queues.assign(seats, next(iter(others), None), now).items():
            jobs = [self._hurried(task.job) for task in tasks]
            for task in tasks:
                if task.home and task.home is not seat:
                    task.home.forget.append(task.job.task)
            if seat.forget:
                jobs[0], seat.forget = replace(jobs[0], forget=seat.forget), []
            self._evaluators[seat].send(jobs)
        self._count_the_busy()
        if can_rest(seats) and not any(task.urgent for task in self._tasks.values()):
            self._rest()

    def _rest(self) -> None:
        """Block the agent's whole event loop, so that frames from servers gather too."""
        time.sleep(REST_S)

    def _hurried(self, job: Job) -> Job:
        """A search ends with its slowest re-check, and by then no screens are left to do."""
        if not (job.piece or job.step in RECHECKS) or not self._queues.is_empty:
            return job
        if any(task.job.step == "screen" for seat in self._free for task in seat.sent):
            return job
        has_idle = len(self._tasks) <= _BUSY_SHARE * self.processes
        return replace(job, is_hurried=has_idle, threads=self._threads)

    def _answered(self, seat: Seat, event: Event) -> None:
        self._take(seat, event)
        self._send_soon()  # After the agent's own turn, so that one round of sending does for both.

    def _take(self, seat: Seat, event: Event) -> None:
        self._queues.step_ended(task := seat.answered())
        self.steps_s["piece" if task.job.piece else task.job.step] += event.cpu_s
        if not seat.holds and not task.job.piece:
            self._queues.learn(task.job, event.cpu_s)
        if self._tasks.get(event.task) is not task:
            seat.forget.append(event.task)
            if isinstance(event, Paused):
                self._dismiss(seat)
            return
        task.home = seat
        if isinstance(event, Paused):
            if not seat.holds:
                seat.holds = task
                self._queues.holders[task.team] += 1
                self._free.remove(seat)
                self._take_back(seat)
        elif not isinstance(event, Keyed) and not (seat.holds and isinstance(event, Worked)):
            del self._tasks[event.task]
            if seat.holds:
                self._release(seat)
                self._free.insert(0, seat)
        try:
            self._on_event(event)
        except Exception as error:  # It would otherwise only close this evaluator's socket.
            self._errors.put_nowait(error)

    def _dismiss(self, seat: Seat) -> None:
        seat.is_dismissed = True
        self._evaluators[seat].kill()

    def _release(self, seat: Seat) -> None:
        if seat.holds:
            self._queues.holder_ended(seat.holds.team, asyncio.get_running_loop().time())
            seat.holds = None
            self._send_soon()

    def _take_back(self, seat: Seat) -> None:
        """Queue again the steps that the evaluator will not do. None of them has begun."""
        for task in self._tasks.values():
            if task.home is seat and task is not seat.holds:
                task.home = None
        while seat.sent:
            if self._tasks.get((task := seat.answered()).job.task) is task:
                self._enqueue(task)

    async def _bury(self, seat: Seat) -> None:
        """Wait for an evaluator's end, and tell of it for the task that it was doing or holding."""
        evaluator = self._evaluators[seat]
        await evaluator.ended.wait()
        was_busy = bool(seat.sent)
        task = seat.answered() if was_busy else seat.holds
        self._forget(seat)
        if seat in self._free:
            self._free.remove(seat)
        self._release(seat)
        self._take_back(seat)
        self._send_soon()
        event = await evaluator.verdict()
        for orphan in [each for each in self._free if self._evaluators[each].is_orphan()]:
            self._free.remove(orphan)  # Or the next step would be lost to the same death.
            self._evaluators[orphan].kill()
        is_dropped = task is not None and self._tasks.get(task.job.task) is not task
        is_blameless = isinstance(event, Interrupted) or not was_busy
        self.kills += is_blameless and not (seat.is_dismissed or is_dropped)
        if task is None or is_dropped:
            return
        if isinstance(event, Crashed):
            design = msgspec.json.encode(task.job.design).decode()
            log.warning("a %s step %s, on %.2000s", task.job.step, event.reason, design)
            if not was_busy or not await self._is_sound():
                event = Interrupted(event.task, event.cpu_s)
        if self._tasks.get(task.job.task) is task:
            del self._tasks[task.job.task]
            self._on_event(replace(event, task=task.job.task))

    def _forget(self, seat: Seat) -> None:
        del self._evaluators[seat]
        self._pace.spoil()
        self._count_the_busy()

    async def _is_sound(self) -> bool:
        """A task is blamed only by a machine that still scores the known wirings in good time."""
        evaluator, seat = await self._fork(), Seat()
        answers: list[Event] = []

        def answered(event: Event) -> None:
            answers.append(event)
            evaluator.kill()

        seat.give(proof := Task(Job(0, "proof", b"", _NO_DESIGN)))
        self._evaluators[seat], evaluator.on_event = evaluator, answered
        evaluator.send([proof.job])
        await evaluator.ended.wait()
        self._forget(seat)
        if isinstance(verdict := await evaluator.verdict(), Crashed) and not answers:
            raise ProofFailed(f"it {verdict.reason}")
        return bool(answers)

    async def _watch(self) -> None:
        surplus_checks = 0
        while True:
            await asyncio.sleep(self._check_interval_s)
            gained_s = sum(evaluator.gained_s() for evaluator in self._evaluators.values())
            self._pace.measure(gained_s, asyncio.get_running_loop().time())
            for seat, evaluator in self._evaluators.items():
                if seat.sent:
                    job = seat.sent[0].job
                    evaluator.check(job.task in self._tasks or job.step == "proof")
                elif not seat.holds and evaluator.is_stopped():
                    evaluator.kill()
            surplus = [seat for seat in self._free[self.processes + 1 :] if not seat.sent]
            surplus_checks = surplus_checks + 1 if surplus else 0
            if surplus_checks > _SURPLUS_CHECKS:
                self._dismiss(surplus[-1])
