"""Run each breeder in a process of its own, so that it cannot delay acknowledgements."""

import contextlib
from collections.abc import AsyncIterator
from functools import partial

import msgspec
import zstandard
from msgspec.structs import replace

from fabricsearch.service.server.breeder.steps import Outcome, Start, Step, Stepper
from fabricsearch.service.system.forks import Child, Forks
from fabricsearch.service.system.frames import frame

_OUTCOME = msgspec.msgpack.Decoder(Outcome)
_COMPRESSOR = zstandard.ZstdCompressor(1)


class BreederProcesses:
    """Forks them, so that a takeover does not wait for Python to start."""

    def __init__(self) -> None:
        self._forks = Forks("fabricsearch.service.server.breeder.process")
        self._forks.start()

    @contextlib.asynccontextmanager
    async def __call__(self, start: Start) -> AsyncIterator[Stepper]:
        child = await self._forks.fork()
        try:
            child.writer.write(frame(start))
            yield partial(_step, child)
        finally:
            child.end()

    async def aclose(self) -> None:
        self._forks.close()


async def _step(child: Child, step: Step) -> Outcome:
    """Uncompressed, a page of results would take a dozen turns of the event loop to send."""
    results = step.results and _COMPRESSOR.compress(step.results)
    child.writer.write(frame(replace(step, results=results)))
    return _OUTCOME.decode(await child.answer())
