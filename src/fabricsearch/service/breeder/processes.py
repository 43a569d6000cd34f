"""Run each breeder in a process of its own, so that it cannot delay acknowledgements."""

import asyncio
import contextlib
import os
from asyncio.subprocess import PIPE, Process
from collections import deque
from collections.abc import AsyncIterator
from functools import partial

import msgspec
import psutil

from fabricsearch.service.breeder.steps import Outcome, Start, Step, Stepper
from fabricsearch.service.system.frames import frame, receive_frame
from fabricsearch.service.system.lifetime import module_command

_SPARES = 2
_STOPPED_LOOKS = 3
_OUTCOME = msgspec.msgpack.Decoder(Outcome)


class BreederProcesses:
    """Keeps processes ready, so that a takeover does not wait for Python to start."""

    def __init__(self) -> None:
        self._spares = deque(asyncio.create_task(_spawn()) for _ in range(_SPARES))

    @contextlib.asynccontextmanager
    async def __call__(self, start: Start) -> AsyncIterator[Stepper]:
        self._spares.append(asyncio.create_task(_spawn()))
        process = await self._spares.popleft()
        if process.returncode is not None:
            process = await _spawn()
        watching = asyncio.create_task(_kill_if_stopped(process))
        try:
            assert process.stdin
            process.stdin.write(frame(start))
            yield partial(_step, process)
        finally:
            watching.cancel()
            await _end(process)

    async def aclose(self) -> None:
        for spare in self._spares:
            await _end(await spare)


async def _spawn() -> Process:
    command = module_command("fabricsearch.service.breeder.process", os.getpid())
    return await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE)


async def _kill_if_stopped(process: Process) -> None:
    """A breeder that is paused by itself would hold its campaign up, behind a live heartbeat."""
    with contextlib.suppress(psutil.NoSuchProcess):
        watched, looks = psutil.Process(process.pid), 0
        while looks < _STOPPED_LOOKS:
            await asyncio.sleep(0.5)
            looks = looks + 1 if watched.status() == psutil.STATUS_STOPPED else 0
        watched.kill()


async def _step(process: Process, step: Step) -> Outcome:
    assert process.stdin and process.stdout
    process.stdin.write(frame(step))
    return _OUTCOME.decode(await receive_frame(process.stdout))


async def _end(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.communicate()
