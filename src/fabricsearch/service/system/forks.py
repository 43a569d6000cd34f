"""Child processes forked from a template, which has done their imports once for all of them.

The imports take a third of a second or more, and many children start just after a takeover.
"""

import asyncio
import contextlib
import json
import os
import socket
import subprocess
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import psutil

from fabricsearch.service.system.frames import receive_frame
from fabricsearch.service.system.lifetime import child_environment, end_within, module_command
from fabricsearch.service.system.template import Ending

_TEMPLATE = "fabricsearch.service.system.template"
_STOPPED_LOOKS = 3
_ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}


class Child(NamedTuple):
    """A forked process, its template, and the two directions of the socket that it serves."""

    process: psutil.Process
    template: psutil.Process
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    news: tuple[asyncio.StreamReader, asyncio.StreamWriter]
    """From the template."""

    def kill(self) -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            self.process.kill()
        self.writer.transport.abort()

    def end(self) -> None:
        """Kill it, and hear no more of it."""
        self.kill()
        self.news[1].transport.abort()

    async def ending(self) -> Ending | None:
        """End it if it lives, and say how it ended. None if its template died."""
        self.kill()
        try:
            with killed_if_stopped(self.template):
                return msgspec.msgpack.decode(await receive_frame(self.news[0]), type=Ending)
        except (EOFError, ConnectionError):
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
        template = psutil.Process(self.start())
        ours, theirs = zip(socket.socketpair(), socket.socketpair(), strict=True)
        with contextlib.ExitStack() as on_failure:
            for connection in ours:
                on_failure.enter_context(connection)
            with theirs[0], theirs[1]:
                socket.send_fds(self._control, [b"."], [each.fileno() for each in theirs])
            served, news = [await _streams(each.detach(), on_failure) for each in ours]
            try:
                with killed_if_stopped(template):
                    process = psutil.Process(msgspec.msgpack.decode(await receive_frame(news[0])))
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


@contextlib.contextmanager
def killed_if_stopped(process: psutil.Process) -> Iterator[None]:
    """A process that is paused by itself would hold its work up, behind a live heartbeat."""

    async def watch() -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            looks = 0
            while looks < _STOPPED_LOOKS:
                await asyncio.sleep(0.3)
                looks = looks + 1 if process.status() == psutil.STATUS_STOPPED else 0
            process.kill()

    watching = asyncio.create_task(watch())
    try:
        yield
    finally:
        watching.cancel()
