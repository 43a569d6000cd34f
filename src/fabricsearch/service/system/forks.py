"""Child processes forked from a template, which has done their imports once for all of them.

The imports take a third of a second or more, and many children start just after a takeover.
"""

import asyncio
import contextlib
import json
import os
import socket
import subprocess
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import psutil

from fabricsearch.service.system.lifetime import child_environment, end_within, module_command
from fabricsearch.service.system.template import Ending
from fabricsearch.service.system.watch import answer_of

_TEMPLATE = "fabricsearch.service.system.template"
_REAPING_S = 5
"""A process that a debugger holds, or that waits for a disk, outlasts its killing."""
_ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}


class Child(NamedTuple):
    """A forked process, its template, and the two directions of the socket that it serves."""

    process: psutil.Process
    template: psutil.Process
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    news: tuple[asyncio.StreamReader, asyncio.StreamWriter]
    """From the template."""

    def write(self, data: bytes) -> None:
        """Raise ConnectionError if the child is known to have died, where uvloop would not."""
        if self.writer.is_closing():
            raise ConnectionResetError("a child process has died")
        self.writer.write(data)

    def kill(self) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            self.process.kill()
        self.writer.transport.abort()

    def end(self) -> None:
        """Kill it, and hear no more of it."""
        self.kill()
        self.news[1].transport.abort()

    async def answer(self) -> bytes:
        """Its next frame. Raises EOFError or ConnectionError if it has died or is stuck."""
        return await answer_of(self.process, self.reader)

    async def ending(self) -> Ending | None:
        """End it if it lives, and say how it ended. None if that cannot be learnt."""
        self.kill()
        try:
            async with asyncio.timeout(_REAPING_S):
                ending = await answer_of(self.template, self.news[0])
            return msgspec.msgpack.decode(ending, type=Ending)
        except (EOFError, ConnectionError, TimeoutError):
            return None
        finally:
            self.end()


class Forks:
    """Each child runs the first module's `serve(inward, outward)`. The others are only imported.

    Given settings, the template calls that module's `prepare` with them, which returns the `serve`.
    Children die with their template, and the next fork then starts another.
    """

    def __init__(self, *modules: str, settings: Sequence[object] = ()) -> None:
        self._arguments = json.dumps(settings), *modules
        self._template: subprocess.Popen[bytes] | None = None
        self._control = socket.socket(socket.AF_UNIX)

    def start(self) -> int:
        """Start the template unless it runs, so that no fork need wait. Returns its process ID."""
        if self._template is None or self._template.poll() is not None:
            self._control.close()
            self._control, theirs = socket.socketpair()
            with theirs:
                self._template = subprocess.Popen(
                    module_command(_TEMPLATE, os.getpid(), *self._arguments),
                    stdin=theirs.fileno(),
                    stdout=subprocess.DEVNULL,
                    env=child_environment() | _ONE_THREAD,
                )
        return self._template.pid

    async def fork(self) -> Child:
        """Raises ConnectionError if the template dies first."""
        try:
            template = psutil.Process(self.start())
        except psutil.NoSuchProcess:
            raise ConnectionResetError("a template died as it started") from None
        ours, theirs = zip(socket.socketpair(), socket.socketpair(), strict=True)
        with contextlib.ExitStack() as on_failure:
            for connection in ours:
                on_failure.enter_context(connection)
            with theirs[0], theirs[1]:
                socket.send_fds(self._control, [b"."], [each.fileno() for each in theirs])
            served, news = [await _streams(each.detach(), on_failure) for each in ours]
            try:
                pid = await answer_of(template, news[0], with_children=True)
                process = psutil.Process(msgspec.msgpack.decode(pid))
            except ConnectionAbortedError:
                if self._template and self._template.pid == template.pid:
                    self._template = None  # It may be unable to die.
                raise
            except (EOFError, psutil.NoSuchProcess):
                raise ConnectionResetError("a child process died as it started") from None
            on_failure.pop_all()
        return Child(process, template, *served, news)

    def close(self, grace_s: float = 0.1) -> None:
        """End the template, and with it every child. Those that end in time are waited for."""
        self._control.close()
        if self._template:
            end_within(self._template, grace_s)


async def _streams(
    descriptor: int, on_failure: contextlib.ExitStack
) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    reader, writer = await asyncio.open_unix_connection(sock=socket.socket(fileno=descriptor))
    on_failure.callback(writer.transport.abort)
    return reader, writer
