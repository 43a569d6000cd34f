"""Run each breeder and planner in a process of its own, so that none delays acknowledgements."""

import contextlib
from collections.abc import AsyncIterator
from typing import NamedTuple

import msgspec
import zstandard
from msgspec.structs import replace

from fabricsearch.service.server.breeder.briefs import Advice, Brief
from fabricsearch.service.server.breeder.steps import Outcome, Start, Step, Stepper
from fabricsearch.service.system.forks import Child, Forks
from fabricsearch.service.system.frames import frame

_OUTCOME = msgspec.msgpack.Decoder(Outcome)
_ADVICE = msgspec.msgpack.Decoder(Advice)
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
            breeder.writer.write(frame(start))
            planner = await self._forks.fork()
            children.callback(planner.end)
            planner.writer.write(frame([start.campaign, start.campaign_json]))
            yield _Children(breeder, planner)

    async def aclose(self) -> None:
        self._forks.close()


class _Children(NamedTuple):
    breeder: Child
    planner: Child

    async def __call__(self, step: Step) -> Outcome:
        """Uncompressed, a page of results would take a dozen turns of the event loop to send."""
        results = step.results and _COMPRESSOR.compress(step.results)
        self.breeder.writer.write(frame(replace(step, results=results)))
        if results:
            self.planner.writer.write(frame(results))
        return _OUTCOME.decode(await self.breeder.answer())

    def brief(self, brief: Brief) -> None:
        self.planner.writer.write(frame(brief))

    async def advice(self) -> Advice:
        return _ADVICE.decode(await self.planner.answer())
