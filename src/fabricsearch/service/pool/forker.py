"""The agent's side of the template process."""

import asyncio
import os
import socket
import subprocess
from dataclasses import dataclass
from typing import Any

import msgspec

from fabricsearch.service.pool.job import FORK, Ending
from fabricsearch.service.system.frames import LENGTH
from fabricsearch.service.system.lifetime import child_environment, end_within, module_command

_EXIT_S = 1
_TEMPLATE = "fabricsearch.service.pool.template"
_ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1", "MKL_NUM_THREADS": "1"}


class ProofFailed(Exception):
    """This machine does not give known wirings their known scores, so it must take no work."""

    def __init__(self, why: str) -> None:
        super().__init__(f"This machine failed its proof of known scores: {why}")


@dataclass(frozen=True)
class Child:
    """An evaluator process, the template that forked it, and the socket that it serves."""

    pid: int
    template_pid: int
    connection: socket.socket


class Forker:
    """Starts and ends evaluator processes. If the template dies, the next fork starts another."""

    def __init__(self, engine: str, memory_limit_bytes: int, cores: int) -> None:
        self._engine, self._cores = engine, cores
        self.memory_limit_bytes = memory_limit_bytes
        self._template: subprocess.Popen[bytes] | None = None
        self._control = socket.socket(socket.AF_UNIX)
        self._turn = asyncio.Lock()

    async def fork(self) -> Child:
        """A new evaluator. The first call waits for the kernels and the proof."""
        async with self._turn:
            while True:
                template_pid = self._template.pid if self._template else await self._start()
                ours, theirs = socket.socketpair()
                try:
                    with theirs:
                        socket.send_fds(self._control, [LENGTH.pack(FORK)], [theirs.fileno()])
                    return Child(await self._receive(int), template_pid, ours)
                except ConnectionError:
                    ours.close()
                    self.close()

    async def end(self, child: Child) -> Ending | None:
        """Kill an evaluator if it lives, and say how it ended. None if its template died."""
        async with self._turn:
            if self._template is None or self._template.pid != child.template_pid:
                return None
            try:
                self._control.send(LENGTH.pack(child.pid))
                ending: Ending = await self._receive(Ending)
            except ConnectionError:
                self.close()
                return None
            return ending

    def close(self) -> None:
        """End the template, and with it every evaluator."""
        self._control.close()
        if self._template:
            end_within(self._template, _EXIT_S)  # It may be compiling.
            self._template = None

    async def _start(self) -> int:
        self._control.close()
        self._control, theirs = socket.socketpair()
        self._control.setblocking(False)
        with theirs:
            arguments = [self._engine, theirs.fileno(), os.getpid(), self.memory_limit_bytes]
            self._template = subprocess.Popen(
                module_command(_TEMPLATE, *arguments, self._cores),
                pass_fds=[theirs.fileno()],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                env=child_environment() | _ONE_THREAD,
            )
        try:
            failure = await self._receive(str | None)
        except ConnectionError:
            failure = "the process that ran it died"
        if failure:
            self.close()
            raise ProofFailed(failure)
        return self._template.pid

    async def _receive(self, kind: Any) -> Any:
        [size] = LENGTH.unpack(await self._receive_bytes(LENGTH.size))
        return msgspec.msgpack.decode(await self._receive_bytes(size), type=kind)

    async def _receive_bytes(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            more = await asyncio.get_running_loop().sock_recv(self._control, size - len(data))
            if not more:
                raise ConnectionResetError
            data += more
        return data
