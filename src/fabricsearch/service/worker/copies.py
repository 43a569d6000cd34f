"""Run copies of busy searches' proposers for their breeders, each in a process of its own."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Container
from functools import cache

import msgspec

from fabricsearch.service.system.forks import Forks
from fabricsearch.service.system.frames import frame
from fabricsearch.service.wire.protocol import COPY_IDLE_S, Order, Proposed


@cache
def _forks() -> Forks:
    return Forks("fabricsearch.service.server.breeder.copy")


def prepare() -> None:
    """Do the imports now, which take ten times as long as a copy then takes to start."""
    _forks().start()


@contextlib.asynccontextmanager
async def _new_copy() -> AsyncIterator[Callable[[bytes], Awaitable[bytes]]]:
    async def answer(body: bytes) -> bytes:
        child.write(frame(body))
        return msgspec.msgpack.decode(await child.answer(), type=bytes)

    child = await _forks().fork()
    try:
        yield answer
    finally:
        child.end()


class Copies:
    """`send` takes a server's URL and a message for it."""

    def __init__(self, send: Callable[[str, Proposed], object]) -> None:
        self._send = send
        self._running: dict[tuple[str, str], tuple[asyncio.Task[None], asyncio.Queue[Order]]] = {}

    def receive(self, url: str, order: Order) -> None:
        if (name := (order.campaign, order.copy)) not in self._running and order.order == 1:
            orders = asyncio.Queue[Order]()
            self._running[name] = (
                (task := asyncio.create_task(self._run(url, name, orders))),
                orders,
            )
            task.add_done_callback(lambda _: self._running.pop(name))
        if name in self._running:
            self._running[name][1].put_nowait(order)
        else:
            self._send(url, Proposed(*name, order.order, b""))

    def keep_only(self, campaigns: Container[str]) -> None:
        """End the copies of all others."""
        for (campaign, _), (task, _) in self._running.items():
            if campaign not in campaigns:
                task.cancel()

    async def _run(self, url: str, name: tuple[str, str], orders: asyncio.Queue[Order]) -> None:
        answered = 0
        with contextlib.suppress(OSError, EOFError):  # Among them is the timeout.
            async with _new_copy() as answer:
                while True:
                    async with asyncio.timeout(COPY_IDLE_S):
                        order = await orders.get()
                    if order.order == answered + 1:
                        answered += 1
                        self._send(url, Proposed(*name, answered, await answer(order.body)))
        self._send(url, Proposed(*name, answered, b""))
