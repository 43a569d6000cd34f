"""Run each breeder and planner in a process of its own, so that none delays acknowledgements."""

import asyncio
import contextlib
from collections import deque
from collections.abc import AsyncIterator
from typing import TypeVar

import msgspec
import zstandard
from msgspec.structs import replace

from fabricsearch.service.server.breeder.briefs import Advice, Brief
from fabricsearch.service.server.breeder.steps import Outcome, Start, Step, Stepper
from fabricsearch.service.system.forks import Child, Forks
from fabricsearch.service.system.frames import frame

T = TypeVar("T")

_OUTCOME = msgspec.msgpack.Decoder(Outcome)
_PLANNED = msgspec.msgpack.Decoder(Advice | bytes)
_COMPRESSOR = zstandard.ZstdCompressor(1)


class BreederProcesses:
    """Forks them, so that a takeover does not wait for Python to start."""

    def __init__(self) -> None:
        self._forks = Forks("fabricsearch.service.server.breeder.process")
        self._forks.start()

    @contextlib.asynccontextmanager
    async def __call__(self, start: Start) -> AsyncIterator[Stepper]:
        with contextlib.ExitStack() as children:
            breeder = await self._forks.fork()
            children.callback(breeder.end)
            breeder.write(frame(start))
            planner = await self._forks.fork()
            children.callback(planner.end)
            planner.write(frame([start.campaign, start.campaign_json]))
            yield _Children(breeder, planner)

    async def aclose(self) -> None:
        self._forks.close()


class _Children:
    def __init__(self, breeder: Child, planner: Child) -> None:
        self._breeder, self._planner = breeder, planner
        self._advice, self._cuts, self._reading = deque[Advice](), deque[bytes](), asyncio.Lock()

    async def __call__(self, step: Step) -> Outcome:
        """Uncompressed, a page of results would take a dozen turns of the event loop to send."""
        step = replace(step, results=step.results and _COMPRESSOR.compress(step.results))
        own = replace(step, segment=(step.segment[0], b"")) if step.segment else step
        self._breeder.write(frame(own))
        if step.results or step.segment or step.wants_cut:
            self._planner.write(frame(step.heard()))
        return _OUTCOME.decode(await self._breeder.answer())

    def brief(self, brief: Brief) -> None:
        self._planner.write(frame(brief))

    async def advice(self) -> Advice:
        return await self._next_in(self._advice)

    async def cut(self) -> bytes:
        return await self._next_in(self._cuts)

    async def _next_in(self, answers: deque[T]) -> T:
        """The planner's two kinds of answer come on one connection."""
        while not answers:
            async with self._reading:
                if answers:
                    break
                answer = _PLANNED.decode(await self._planner.answer())
                (self._cuts if isinstance(answer, bytes) else self._advice).append(answer)  # type: ignore[arg-type]
        return answers.popleft()
