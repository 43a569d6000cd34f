"""Takes callers in at a pace that leaves the process its other work, however often they call.

A TLS handshake costs a millisecond. Taken in order, a queue of them can outlast the callers'
patience. Each is then done for a caller that has left and joined the queue again, and the process
serves nobody. See journal/a-crowd-at-the-door.md.
"""

import asyncio
import contextlib
import logging
import random
import socket
import time
from collections.abc import AsyncIterator, Callable
from functools import partial
from ssl import SSLContext

from fabricsearch.service.system.callers import GRACE_S, Caller, Callers
from fabricsearch.service.system.rationed_log import RationedLog

BACKLOG = 4096
CALLERS_A_TURN = 2
"""Of the event loop. A commit or a heartbeat takes several turns."""
MOST_HANDSHAKES = 256
"""Those under way may all go on in one turn."""
_ACCEPTS_A_TURN = 32
_NO_ROOM_PAUSE_S = 0.02
_ESTABLISHED = 1
log = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def doorway(
    listener: socket.socket,
    protocol: Callable[[], asyncio.Protocol],
    tls: SSLContext | None,
    callers: Callers | None = None,
) -> AsyncIterator[None]:
    """Serve `protocol` on a bound socket, and close that at the end."""
    door = _Door(listener, protocol, tls, callers or Callers())
    with listener:
        listener.setblocking(False)
        listener.listen(BACKLOG)
        admitting = asyncio.create_task(door.admit())
        try:
            yield
        finally:
            admitting.cancel()
            await asyncio.gather(admitting, return_exceptions=True)
            await door.close()


class _Door:
    """With TLS, a caller is silent, then waits, and then is greeted. Without, it waits at once."""

    def __init__(
        self,
        listener: socket.socket,
        protocol: Callable[[], asyncio.Protocol],
        tls: SSLContext | None,
        callers: Callers,
    ) -> None:
        self._listener, self._protocol, self._tls, self._callers = listener, protocol, tls, callers
        self._loop = asyncio.get_running_loop()
        self._silent: set[socket.socket] = set()
        self._waiting: list[Caller] = []
        self._greeting: dict[asyncio.Task[None], float] = {}
        self._knocked = asyncio.Event()
        self._log = RationedLog(log, "callers that had to wait")

    async def admit(self) -> None:
        self._loop.add_reader(self._listener, self._knocked.set)
        while True:
            await (asyncio.sleep(0) if self._waiting else self._knocked.wait())
            self._knocked.clear()
            has_room = self._accept()
            greeted = [self._greet_one() for _ in range(CALLERS_A_TURN)]
            if not any(greeted) and (self._waiting or not has_room):
                self._loop.remove_reader(self._listener)
                await asyncio.sleep(_NO_ROOM_PAUSE_S)
                self._loop.add_reader(self._listener, self._knocked.set)

    async def close(self) -> None:
        self._loop.remove_reader(self._listener)
        for connection in [*self._silent, *(caller.socket for caller in self._waiting)]:
            self._turn_away(connection)
        for task in self._greeting:
            task.cancel()
        await asyncio.gather(*self._greeting, return_exceptions=True)

    def _accept(self) -> bool:
        """Take from the kernel's queue. Whether the process had room."""
        for _ in range(_ACCEPTS_A_TURN):
            if not self._callers.make_room():
                return False
            try:
                connection = self._listener.accept()[0]
            except (BlockingIOError, ConnectionAbortedError):
                break
            except OSError as error:
                self._log.warning("a caller has to wait: %s", error)
                return False
            caller = Caller(connection, time.monotonic(), partial(self._turn_away, connection))
            self._callers.add(caller)
            if self._tls:
                self._silent.add(connection)
                self._loop.add_reader(connection.fileno(), self._has_spoken, caller)
            else:
                self._waiting.append(caller)
        return True

    def _has_spoken(self, caller: Caller) -> None:
        self._stop_listening(caller.socket)
        self._waiting.append(caller)
        self._knocked.set()

    def _stop_listening(self, connection: socket.socket) -> None:
        if connection in self._silent:
            self._silent.remove(connection)
            self._loop.remove_reader(connection.fileno())

    def _turn_away(self, connection: socket.socket) -> None:
        self._stop_listening(connection)
        connection.close()

    def _greet_one(self) -> bool:
        """By lot: in order all would be about to give up, and newest first some never get in."""
        if self._waiting and len(self._greeting) >= MOST_HANDSHAKES:
            slowest, began_at_s = next(iter(self._greeting.items()))
            if time.monotonic() < began_at_s + GRACE_S:
                return False
            slowest.cancel()
            del self._greeting[slowest]
        while self._waiting:
            caller = self._waiting.pop(random.randrange(len(self._waiting)))
            if caller.is_open and (not self._tls or _is_there(caller.socket)):
                task = asyncio.create_task(self._greet(caller))
                task.add_done_callback(lambda task: self._greeting.pop(task, None))
                self._greeting[task], caller.hang_up = time.monotonic(), task.cancel
                return True
            caller.socket.close()
        return False

    async def _greet(self, caller: Caller) -> None:
        with contextlib.suppress(OSError):
            transport, _ = await self._loop.connect_accepted_socket(
                self._protocol, caller.socket, ssl=self._tls
            )
            caller.hang_up = transport.abort


def _is_there(caller: socket.socket) -> bool:
    return caller.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _ESTABLISHED
