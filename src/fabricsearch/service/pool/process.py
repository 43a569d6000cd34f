"""One evaluator process, as the agent sees it."""

import asyncio
import contextlib

import msgspec
import psutil

from fabricsearch.service.pool.blame import own_fault
from fabricsearch.service.pool.events import Crashed, Event, Interrupted
from fabricsearch.service.pool.forker import Child, Forker
from fabricsearch.service.pool.job import Job
from fabricsearch.service.system.frames import frame, receive_frame

STALLED_CHECKS = 30
"""Checks in a row that find an evaluator stopped or asleep before it is replaced. Counting checks
and not seconds means that pausing the whole agent, or changing the clock, costs nothing."""

_DECODER: msgspec.msgpack.Decoder[Event] = msgspec.msgpack.Decoder(Event)


class EvaluatorProcess:
    """Runs one job at a time. After a crash or an interruption it is no longer `alive`."""

    def __init__(
        self,
        forker: Forker,
        child: Child,
        streams: tuple[asyncio.StreamReader, asyncio.StreamWriter],
    ) -> None:
        self._forker = forker
        self._child = child
        self._reader, self._writer = streams
        self._reported_cpu_s = 0.0
        self._busy = False
        self._stalled_checks = 0
        self._checked_cpu_s = 0.0
        self._deadlocked = False
        self.alive = True

    @classmethod
    async def start(cls, forker: Forker) -> "EvaluatorProcess":
        """A freshly forked evaluator."""
        child = await forker.fork()
        return cls(forker, child, await asyncio.open_unix_connection(sock=child.connection))

    async def run(self, job: Job) -> Event:
        """What came of the job."""
        self._busy, self._stalled_checks = True, 0
        try:
            if self._writer.is_closing():
                raise ConnectionResetError
            self._writer.write(frame(job))
            event = _DECODER.decode(await receive_frame(self._reader))
        except (asyncio.IncompleteReadError, ConnectionError):
            return await self._explain_death(job)
        finally:
            self._busy = False
        self._reported_cpu_s += event.cpu_s
        if isinstance(event, Crashed):  # Whatever state it left behind goes with the process.
            self.close()
            await self._forker.end(self._child)
        return event

    def check(self) -> None:
        """Give up on a job that gets no processor time and is not waiting for any."""
        if not self._busy:
            return
        self._stalled_checks += 1
        if self._stalled_checks == 1:  # Most jobs end before a second check.
            return
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(self._child.pid)
            status, cpu_s = process.status(), sum(process.cpu_times()[:2])
            idle = status in (psutil.STATUS_SLEEPING, psutil.STATUS_STOPPED)
            if not idle or cpu_s != self._checked_cpu_s:
                self._stalled_checks, self._checked_cpu_s = 1, cpu_s
            elif self._stalled_checks > STALLED_CHECKS:
                self._deadlocked = status == psutil.STATUS_SLEEPING
                self.close()

    def close(self) -> None:
        """Hang up."""
        self.alive = False
        self._writer.transport.abort()

    async def _explain_death(self, job: Job) -> Event:
        self.close()
        ending = await self._forker.end(self._child)
        if ending is None:
            return Interrupted(job.task, 0)
        cpu_s = max(0, ending.cpu_s - self._reported_cpu_s)
        if self._deadlocked:
            return Crashed(job.task, cpu_s, "hung: it waited for something that never came")
        reason = own_fault(ending, self._forker.memory_limit_bytes)
        return Crashed(job.task, cpu_s, reason) if reason else Interrupted(job.task, cpu_s)
