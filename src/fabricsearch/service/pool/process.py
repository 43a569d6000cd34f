"""One evaluator process, as the agent sees it."""

import asyncio
import contextlib
from collections.abc import Callable, Container

import msgspec
import psutil

from fabricsearch.service.pool.blame import own_fault
from fabricsearch.service.pool.events import Crashed, Event, Interrupted, Stalled
from fabricsearch.service.pool.job import EVENT_FOLLOWS, Job
from fabricsearch.service.system.forks import Child, Forks, killed_if_stopped
from fabricsearch.service.system.frames import frame, receive_frame

IDLE_CHECKS = 30
"""Checks in a row that find an evaluator stopped or asleep before it is replaced. Counting checks
and not seconds means that pausing the whole agent, or changing the clock, costs nothing."""
_SUSPECT_CHECKS = 10
_FORKS = 3
"""Tries, since a template may be killed from outside."""

_IDLE = {psutil.STATUS_SLEEPING, psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE}
_DECODER: msgspec.msgpack.Decoder[Event] = msgspec.msgpack.Decoder(Event)


class ProofFailed(Exception):
    """This machine does not give known wirings their known scores, so it must take no work."""

    def __init__(self, why: str) -> None:
        super().__init__(f"This machine failed its proof of known scores: {why}")


class EvaluatorProcess:
    """Runs one job at a time. After a crash or an interruption it is no longer `alive`."""

    def __init__(self, child: Child, memory_limit_bytes: int) -> None:
        self._child, self._memory_limit_bytes = child, memory_limit_bytes
        self._reader, self._writer = child.reader, child.writer
        self._reported_cpu_s = 0.0
        self._task: int | None = None
        self._on_stall: Callable[[Stalled], None] = lambda _: None
        self._idle_checks = 0
        self._checked_cpu_s = 0.0
        self._deadlocked = False
        self.alive = True

    @classmethod
    async def start(cls, forks: Forks, memory_limit_bytes: int) -> "EvaluatorProcess":
        """A freshly forked evaluator. The first waits for the kernels and the proof."""
        for _ in range(_FORKS):
            with contextlib.suppress(EOFError, ConnectionError), contextlib.ExitStack() as failing:
                child = await forks.fork()
                failing.callback(child.end)
                with killed_if_stopped(child.process):
                    if failure := msgspec.msgpack.decode(await receive_frame(child.reader)):
                        raise ProofFailed(failure)
                failing.pop_all()
                return cls(child, memory_limit_bytes)
            await asyncio.sleep(0.1)
        raise ProofFailed("the process that ran it died")

    async def run(self, job: Job, on_stall: Callable[[Stalled], None]) -> Event:
        """What came of the job."""
        self._task, self._on_stall, self._idle_checks = job.task, on_stall, 0
        try:
            if self._writer.is_closing():
                raise ConnectionResetError
            self._writer.write(frame(job))
            while await self._reader.readexactly(1) != EVENT_FOLLOWS:
                self._report_stall(job.task)
            event = _DECODER.decode(await receive_frame(self._reader))
        except (asyncio.IncompleteReadError, ConnectionError):
            return await self._explain_death(job)
        finally:
            self._task = None
        self._reported_cpu_s += event.cpu_s
        if isinstance(event, Crashed):  # Whatever state it left behind goes with the process.
            self.close()
        return event

    def check(self, wanted: Container[int]) -> None:
        """Give up on a task that is not wanted, or gets no processor time and waits for none."""
        if self._task is None:
            return
        self._idle_checks += 1
        if self._idle_checks == 1:  # Most jobs end before a second check.
            return
        if self._task not in wanted:
            self._kill()
            return
        with contextlib.suppress(psutil.NoSuchProcess):
            family = [self._child.process]
            if family[0].status() in _IDLE:  # It may be waiting for helpers.
                family += family[0].children(recursive=True)
            statuses = {process.status() for process in family}
            cpu_s, is_stopped = sum(map(_cpu_s, family)), psutil.STATUS_STOPPED in statuses
            if not statuses <= _IDLE or cpu_s != self._checked_cpu_s:
                self._idle_checks, self._checked_cpu_s = 1, cpu_s
            elif self._idle_checks == _SUSPECT_CHECKS and not is_stopped:
                self._report_stall(self._task)
            elif self._idle_checks > IDLE_CHECKS:
                self._deadlocked = not is_stopped
                self._kill()

    def close(self) -> None:
        """End it at once."""
        self.alive = False
        self._child.end()

    def _kill(self) -> None:
        self.alive = False
        self._child.kill()

    def _report_stall(self, task: int) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            cpu_s = _cpu_s(self._child.process) - self._reported_cpu_s
            self._on_stall(Stalled(task, max(0, cpu_s)))

    async def _explain_death(self, job: Job) -> Event:
        self.alive = False
        ending = await self._child.ending()
        if ending is None:
            return Interrupted(job.task, 0)
        cpu_s = max(0, ending.cpu_s - self._reported_cpu_s)
        if self._deadlocked:
            return Crashed(job.task, cpu_s, "hung: it waited for something that never came")
        reason = own_fault(ending, self._memory_limit_bytes)
        return Crashed(job.task, cpu_s, reason) if reason else Interrupted(job.task, cpu_s)


def _cpu_s(process: psutil.Process) -> float:
    return sum(process.cpu_times()[:4])
