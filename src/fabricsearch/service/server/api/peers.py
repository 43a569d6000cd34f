"""Requests from one server to another."""

import asyncio
import logging
import ssl
import time
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial
from http import HTTPStatus
from types import SimpleNamespace
from typing import NamedTuple, cast

import aiohttp
from aiohttp import hdrs
from aiohttp.connector import Connection
from aiohttp.http import HttpProcessingError
from yarl import URL

from fabricsearch.service.server.api.sending import BUFFERS_BYTES
from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.tasks import begin, drop

CLUSTER = "X-Relayed-Within"
"""Names the cluster that asks. A restored one has the same teams' tokens and campaigns."""
_LOOK_S = 0.1
_CONNECT_S = 1.5
_TIMEOUT_S = 5
"""Long, since answering in place of a server that is only busy would add to the store's load."""
_LONG_READ_S = 60
_STALLED_S = 0.5
"""A body that has stopped for so long is given up, if its node has fallen silent too."""
_SHUNNED_S = 15
_OPENING_AT_ONCE = 1
_KEPT_OPEN_S = 60
_LEAST_HEDGE_S, _TIMES_THE_USUAL, _READ_WEIGHT = 0.1, 2, 0.05
"""A read is hedged once it is so late. In a cluster that is slow all over, few are."""

_log = logging.getLogger(__name__)


class Question(NamedTuple):
    """A request that is passed on."""

    method: str
    path: str
    headers: Mapping[str, str]
    body: bytes = b""

    @property
    def is_long(self) -> bool:
        """Whether it is a read that may need a stretch of the log."""
        url = URL(self.path, encoded=True)
        return url.name == "contenders" or "upto" in url.query


Hedge = Callable[[], tuple[str, Question] | None]
"""Whom else to ask, and what."""


class Answer(aiohttp.ClientResponse):
    """It is another server's response, whose body is given up if that server falls silent."""

    is_alive: Callable[[], bool]
    """It says whether that server is alive."""

    async def chunks(self) -> AsyncIterator[bytes]:
        """Yield the body as it arrives. A machine that loses power closes no connection."""
        while not self.content.at_eof():
            try:
                async with asyncio.timeout(_STALLED_S) as limit:
                    chunk = await self.content.readany()
            except TimeoutError:
                if not limit.expired():
                    raise
                if not self.is_alive():
                    raise aiohttp.ServerDisconnectedError from None
            else:
                yield chunk

    async def body(self) -> bytes | None:
        """Return all of it, or None if it breaks off."""
        try:
            return b"".join([chunk async for chunk in self.chunks()])
        except (aiohttp.ClientError, TimeoutError):
            return None

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        """aiohttp would pass over a 102 too, but then wait for the next message without limit."""
        protocol = connection.protocol
        assert protocol is not None
        while True:
            async with asyncio.timeout(_TIMEOUT_S):
                message = await protocol.read()
            if message[0].code != HTTPStatus.PROCESSING:
                # Or reading a buffered body would start the timer of a connection that is idle.
                message[1].on_eof(partial(setattr, protocol, "read_timeout", None))
                protocol.feed_data(message, 0)
                return await super().start(connection)


class Peers:
    """One that fails a read is not asked again for a while."""

    def __init__(
        self, is_alive: Callable[[str], bool], cluster: str, tls: ssl.SSLContext | None
    ) -> None:
        self._is_alive = is_alive
        self._shunned_until_s: dict[str, float] = {}
        self._turns: dict[str, tuple[asyncio.Semaphore, float]] = {}
        self._usual_s = 0.0
        """A moving mean of the reads that could be hedged."""
        self._overtaken: set[asyncio.Task[None]] = set()
        tracing = aiohttp.TraceConfig()
        tracing.on_connection_create_end.append(_add_a_turn)
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                limit=0, ssl=tls or True, keepalive_timeout=_KEPT_OPEN_S
            ),
            read_bufsize=BUFFERS_BYTES // 4,
            headers={CLUSTER: cluster},
            auto_decompress=False,
            response_class=Answer,
            trace_configs=[tracing],
            skip_auto_headers=[hdrs.ACCEPT_ENCODING],
            cookie_jar=aiohttp.DummyCookieJar(),
            timeout=aiohttp.ClientTimeout(sock_read=_TIMEOUT_S, connect=_CONNECT_S),
        )

    async def ask(self, url: str, question: Question) -> Answer | None:
        """An answer whose body has yet to be read, or None on any trouble."""
        if not self._is_worth_asking(url):
            return None
        asking = asyncio.create_task(self._ask(url, question))
        try:
            while not (await asyncio.wait([asking], timeout=_LOOK_S))[0]:
                if not self._is_worth_asking(url):
                    return None
            if asking.result().status < 500:
                return asking.result()
            asking.result().release()
            return None
        except (aiohttp.ClientError, HttpProcessingError, TimeoutError) as error:
            if question.method == "GET":  # A server that is busy scoring may still be read.
                _log.warning("answering in place of %s: %r", url, error)
                self._shunned_until_s[url] = time.monotonic() + _SHUNNED_S
            return None
        finally:
            asking.cancel()

    async def ask_hedged(self, url: str, question: Question, hedge: Hedge) -> Answer | None:
        """The same for a quick read. If it is late, a second server is asked, and either answers.

        The slower answer is still read, since breaking it off would cost a busy server a handshake.
        """
        began_s, asked = time.monotonic(), {begin(self.ask(url, question))}
        try:
            late_s = max(_LEAST_HEDGE_S, _TIMES_THE_USUAL * self._usual_s)
            is_late = self._is_shunned(url) or not (await asyncio.wait(asked, timeout=late_s))[0]
            if is_late and STRAIN.stretch() == 1 and (second := hedge()):
                asked.add(begin(self.ask(*second)))
            while asked:
                done, _ = await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
                asked.remove(first := done.pop())
                if answer := first.result():
                    self._usual_s += _READ_WEIGHT * (time.monotonic() - began_s - self._usual_s)
                    return answer
            return None
        except asyncio.CancelledError:
            drop(asked)
            raise
        finally:
            for asking in asked:
                self._overtaken.add(task := begin(_discard(asking)))
                task.add_done_callback(self._overtaken.discard)

    async def aclose(self) -> None:
        """Close the connections."""
        drop(self._overtaken)
        await self._session.close()

    def _is_worth_asking(self, url: str) -> bool:
        return self._is_alive(url) and not self._is_shunned(url)

    def _is_shunned(self, url: str) -> bool:
        return time.monotonic() < self._shunned_until_s.get(url, 0)

    def _turns_at(self, url: str) -> asyncio.Semaphore:
        """One for each connection that has been opened, and one for opening the next.

        A busy server accepts few connections a second. A crowd of new ones would time out.
        """
        turns, used_at_s = self._turns.get(url, (None, 0))
        if turns is None or time.monotonic() > used_at_s + _KEPT_OPEN_S:
            turns = asyncio.Semaphore(_OPENING_AT_ONCE)
        self._turns[url] = turns, time.monotonic()
        return turns

    async def _ask(self, url: str, question: Question) -> Answer:
        """A server whose handler hangs gives signs of life too, so every read has a limit."""
        is_read = question.method == "GET"
        turns = self._turns_at(url) if is_read else asyncio.Semaphore()
        limit_s = _LONG_READ_S if question.is_long else _TIMEOUT_S
        async with turns, asyncio.timeout(limit_s if is_read else None):
            response = await self._session.request(
                question.method,
                URL(url + question.path, encoded=True),
                data=question.body or None,
                headers={**question.headers, "Prefer": "processing"},
                allow_redirects=False,
                trace_request_ctx=turns,
            )
        answer = cast(Answer, response)
        answer.is_alive = partial(self._is_alive, url)
        return answer


async def _add_a_turn(_: aiohttp.ClientSession, trace: SimpleNamespace, __: object) -> None:
    trace.trace_request_ctx.release()


async def _discard(asking: asyncio.Task[Answer | None]) -> None:
    if answer := await asking:
        async with answer:
            async for _ in answer.chunks():
                pass
