"""A starved server works on few reads at once. Sharing it among all would answer none in time."""

import asyncio
from collections import Counter

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from fabricsearch.service.api.access import is_a_frequent_read
from fabricsearch.service.system.strain import MOST_STRETCH, STRAIN
from fabricsearch.store.base import Unavailable

READS_AT_ONCE = 24
READS_A_TOKEN = 2
"""So many need no turn, so that one team's crowd shuts no other out."""
WAIT_S = 2.0


class Admission:
    """A read that gets no turn within `WAIT_S` is refused, and its caller tries another server."""

    def __init__(self) -> None:
        self._turns = asyncio.Semaphore(READS_AT_ONCE)
        self._by_token = Counter[str]()

    @web.middleware
    async def admit(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if STRAIN.stretch() < MOST_STRETCH or not is_a_frequent_read(request):
            return await handler(request)
        token = request.headers.get(hdrs.AUTHORIZATION, "")
        if self._by_token[token] < READS_A_TOKEN:
            self._by_token[token] += 1
            try:
                return await handler(request)
            finally:
                self._by_token -= Counter([token])
        try:
            async with asyncio.timeout(WAIT_S):
                await self._turns.acquire()
        except TimeoutError:
            raise Unavailable("This server is short of processor time. Try another.") from None
        try:
            return await handler(request)
        finally:
            self._turns.release()
