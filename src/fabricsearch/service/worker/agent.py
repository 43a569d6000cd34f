"""Run a worker's state machine, over any kind of connection."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections import defaultdict
from collections.abc import Callable, Coroutine, Iterator, Sequence
from random import Random

from fabricsearch.service.pool.events import Event
from fabricsearch.service.pool.job import Pool
from fabricsearch.service.wire.protocol import (
    Leave,
    Order,
    Proposed,
    Report,
    ServerFrame,
    ToServer,
    WorkerFrame,
)
from fabricsearch.service.worker.copies import Copies
from fabricsearch.service.worker.machine import Worker
from fabricsearch.service.worker.reconnection import Reconnection

log = logging.getLogger(__name__)

_TICK_S = 0.02
_UNHURRIED_EXCHANGES, _REPORT_EXCHANGES = 4, 12
_LAST_ANSWERS_S = 0.5
"""How long a worker that leaves waits for its finished scores to be acknowledged."""
_LEAST_IDLE_S = 1.0
"""Work takes a moment to arrive, at the start and between any two tasks."""

Send = Callable[[list[ToServer]], None]
"""Sends one frame."""


class Agent:
    """Keeps a connection to every server. `seeds` are tried while it has none."""

    def __init__(self, pool: Pool, seeds: Sequence[str], first_attempt: int) -> None:
        self.cluster = ""
        self._kills = 0
        self._pool = pool
        self._seeds = seeds
        self._attempts = itertools.count(first_attempt)
        self._worker = Worker(pool, self._attempts)
        self._copies = Copies(self._proposed)
        self._senders: dict[str, Send] = {}
        self._unsent: defaultdict[str, list[ToServer]] = defaultdict(list)
        self._due_at: dict[str, float] = {}
        """By URL: when its next frame must go."""
        self._heard: set[str] = set()
        self._reconnection = Reconnection(Random(first_attempt))
        self._loop = asyncio.get_running_loop()
        self._advance_is_due = self._exchange_is_due = self._has_left = False
        self._exchanged_at = -math.inf

    async def run(self, converse: Callable[[str], Coroutine[None, None, None]]) -> None:
        """`converse` holds one connection to a URL, and returns when it is lost."""
        links: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                wanted, now = dict.fromkeys(self._wanted()), self._loop.time()
                for url in [url for url, link in links.items() if link.done() or url not in wanted]:
                    links.pop(url).cancel()
                for url in self._reconnection.due((url for url in wanted if url not in links), now):
                    links[url] = group.create_task(converse(url))
                self._worker.tick(now)
                self._advance()
                await asyncio.sleep(_TICK_S)

    async def idle_for(self, seconds: float) -> None:
        """Return once it has had no task and no piece for so long."""
        began, seconds = self._loop.time(), max(_LEAST_IDLE_S, seconds)
        while (left_s := max(began, self._worker.worked_at) + seconds - self._loop.time()) > 0:
            await asyncio.sleep(min(left_s, _LEAST_IDLE_S) + _TICK_S)
            self._advance()  # It may have been paused with work in hand.

    async def leave(self) -> None:
        """Stop all work, let finished scores be saved, and have the rest given to others."""
        self._worker.resign(began := self._loop.time())
        self._exchange()
        while self._heard and self._worker.has_work and self._loop.time() < began + _LAST_ANSWERS_S:
            await asyncio.sleep(_TICK_S)
        if self._heard:
            self._worker.outgoing += [(url, Leave()) for url in self._senders]
            self._exchange()
            self._has_left = True
            await asyncio.sleep(2 * _TICK_S)  # Closing at once could lose those frames.

    @contextlib.contextmanager
    def connected(self, url: str, send: Send) -> Iterator[None]:
        self._senders[url] = send
        try:
            yield
        finally:
            del self._senders[url]
            if url in self._heard:
                self._heard.remove(url)
                self._reconnection.lost(url, self._loop.time())
            self._worker.connection(url, False, self._loop.time())

    def receive(self, url: str, frame: WorkerFrame) -> None:
        now = self._loop.time()
        if frame.cluster != self.cluster:
            if self._heard:
                return  # One cluster at a time.
            log.info("working for cluster %s", frame.cluster)
            self._worker.resign(now)
            self._unsent.clear()
            self._copies.keep_only(())
            self.cluster, self._worker = frame.cluster, Worker(self._pool, self._attempts)
        if url not in self._heard:
            self._heard.add(url)
            self._reconnection.opened(url)
            self._worker.connection(url, True, now)
        routes = self._worker.routes
        for message in frame.messages:
            if isinstance(message, Order):
                self._copies.receive(url, message)
            else:
                self._worker.receive(url, message, now)
        if self._worker.routes is not routes:
            self._reconnection.routed(self._worker.routes)
            self._copies.keep_only(self._worker.routes.campaigns)
        self._advance_soon()

    def waits(self, idle: int) -> dict[str, int]:
        return self._worker.waits(idle)

    def frame(self, messages: list[ToServer]) -> ServerFrame:
        return ServerFrame(self.cluster, messages, self._kills)

    def evaluated(self, event: Event) -> None:
        self._worker.evaluated(event, self._loop.time())
        self._advance_soon()

    def _proposed(self, url: str, proposed: Proposed) -> None:
        self._worker.outgoing.append((url, proposed))
        self._advance_soon()

    def _wanted(self) -> Sequence[str]:
        servers = self._worker.routes.servers
        return servers if self._heard.intersection(servers) else [*servers, *self._seeds]

    def _advance_soon(self) -> None:
        if not self._advance_is_due:
            self._advance_is_due = True
            self._loop.call_soon(self._advance)

    def _advance(self) -> None:
        """After a quiet spell the next exchange is at once. Otherwise news is gathered for it."""
        self._advance_is_due = False
        self._worker.advance(self._loop.time())
        if not self._exchange_is_due:
            self._exchange_is_due = True
            due_at = self._exchanged_at + self._worker.routes.exchange_s
            self._loop.call_later(max(0, due_at - self._loop.time()), self._exchange)

    def _exchange(self) -> None:
        self._exchange_is_due, now = False, self._loop.time()
        self._worker.ask(now)
        worker, unsent, due_at = self._worker, self._unsent, self._due_at
        if self._kills != self._pool.kills:
            self._kills = self._pool.kills
            due_at |= dict.fromkeys(self._senders, now)
        for url, message in worker.unhurried:
            unsent[url].append(message)
            exchanges = _REPORT_EXCHANGES if isinstance(message, Report) else _UNHURRIED_EXCHANGES
            due_at[url] = min(due_at.get(url, math.inf), now + exchanges * worker.routes.exchange_s)
        for url, message in worker.outgoing:
            unsent[url].append(message)
            due_at[url] = now
        worker.unhurried.clear()
        worker.outgoing.clear()
        for url in [url for url, at in due_at.items() if at <= now]:
            messages = unsent.pop(url, [])
            del due_at[url]
            if url in self._heard and not self._has_left:
                self._exchanged_at = now
                self._senders[url](messages)
