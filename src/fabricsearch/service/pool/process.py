"""One evaluator process, as the agent sees it."""

import asyncio
import contextlib
from collections.abc import Callable

import msgspec
import psutil

from fabricsearch.service.pool.blame import own_fault
from fabricsearch.service.pool.events import Crashed, Event, Interrupted
from fabricsearch.service.pool.interning import Sender
from fabricsearch.service.pool.job import Job
from fabricsearch.service.system.forks import Child, Forks
from fabricsearch.service.system.frames import LENGTH, frame
from fabricsearch.service.system.watch import Watch

IDLE_CHECKS = 15
"""Checks in a row at which an evaluator has done nothing, before it is replaced."""
_FORKS = 3
"""Tries, since a template may be killed from outside."""

_DECODER: msgspec.msgpack.Decoder[Event] = msgspec.msgpack.Decoder(Event)


class ProofFailed(Exception):
    """This machine does not give known wirings their known scores, so it must take no work."""

    def __init__(self, why: str) -> None:
        super().__init__(f"This machine failed its proof of known scores: {why}")


class EvaluatorProcess(asyncio.Protocol):
    """Answers its jobs in order, to `on_event`. Only a crash comes as its `verdict`."""

    def __init__(self, child: Child, memory_limit_bytes: int) -> None:
        self._child, self._memory_limit_bytes = child, memory_limit_bytes
        self._transport = child.writer.transport
        self.on_event: Callable[[Event], None] = lambda _: None
        self._unread, self._sender = bytearray(), Sender()
        self._crash: Crashed | None = None
        self.ended = asyncio.Event()
        self._reported_cpu_s = 0.0
        self._checks, self._watch = 0, Watch(child.process)
        self._deadlocked = False
        self._counted_s = 0.0
        self._streams = self._transport.get_protocol()
        self._transport.set_protocol(self)
        if child.reader.at_eof() or self._transport.is_closing():
            self.kill()

    @classmethod
    async def start(cls, forks: Forks, memory_limit_bytes: int) -> "EvaluatorProcess":
        """A freshly forked evaluator. The first waits for the kernels and the proof."""
        for _ in range(_FORKS):
            with contextlib.suppress(EOFError, ConnectionError), contextlib.ExitStack() as failing:
                child = await forks.fork()
                failing.callback(child.end)
                if failure := msgspec.msgpack.decode(await child.answer()):
                    raise ProofFailed(failure)
                failing.pop_all()
                return cls(child, memory_limit_bytes)
            await asyncio.sleep(0.1)
        raise ProofFailed("the process that ran it died")

    async def verdict(self) -> Crashed | Interrupted:
        """What its end means for the job that it was doing, whose task the caller must fill in."""
        try:
            if self._crash:
                return self._crash
            ending = await self._child.ending()
        finally:
            self.close()
        if ending is None:
            return Interrupted(0, 0)
        cpu_s = max(0, ending.cpu_s - self._reported_cpu_s)
        if self._deadlocked:
            return Crashed(0, cpu_s, "hung: it waited for something that never came")
        reason = own_fault(ending, self._memory_limit_bytes)
        return Crashed(0, cpu_s, reason) if reason else Interrupted(0, cpu_s)

    def send(self, jobs: list[Job]) -> None:
        if not self._transport.is_closing():
            self._transport.write(b"".join(map(frame, map(self._sender.shortened, jobs))))

    def data_received(self, data: bytes) -> None:
        unread = self._unread
        unread += data
        while len(unread) >= LENGTH.size and not self.ended.is_set():
            end = LENGTH.size + LENGTH.unpack_from(unread)[0]
            if end > len(unread):
                return
            event = _DECODER.decode(unread[LENGTH.size : end])
            del unread[:end]
            self._reported_cpu_s += event.cpu_s
            self._checks = self._watch.idle_looks = 0
            if isinstance(event, Crashed):  # Whatever state it left behind goes with the process.
                self._crash = event
                self.kill()
            else:
                self.on_event(event)

    def connection_lost(self, exc: Exception | None) -> None:
        self.ended.set()
        self._streams.connection_lost(exc)

    def check(self, is_wanted: bool) -> None:
        """Give up on a job that is not wanted, or that has stopped advancing."""
        self._checks += 1
        if self._checks == 1:  # Most jobs end before a second check.
            return
        if not is_wanted:
            self.kill()
            return
        with contextlib.suppress(psutil.NoSuchProcess):
            self._watch.look()
            if self._watch.idle_looks >= IDLE_CHECKS:
                self._deadlocked = self._watch.status == psutil.STATUS_SLEEPING
                self.kill()

    def gained_s(self) -> float:
        """Its processor time since the last call."""
        before_s = self._counted_s
        with contextlib.suppress(psutil.NoSuchProcess):
            self._counted_s = self._watch.cpu_s()
        return self._counted_s - before_s

    def is_stopped(self) -> bool:
        return self._watch.is_stopped()

    def is_orphan(self) -> bool:
        """Whether its template has died, which ends it too."""
        with contextlib.suppress(psutil.NoSuchProcess):
            return self._child.template.status() == psutil.STATUS_ZOMBIE
        return True

    def kill(self) -> None:
        """End it at once, with a verdict to come."""
        self.ended.set()
        self._child.kill()

    def close(self) -> None:
        """End it at once, and hear no more of it."""
        self._child.end()
