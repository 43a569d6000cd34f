"""A starved server takes on only as many reads as it can answer before their callers give up."""

import asyncio
from collections import Counter

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from fabricsearch.service.server.api.access import is_a_frequent_read
from fabricsearch.service.system.strain import MOST_STRETCH, STRAIN
from fabricsearch.store.base import Unavailable

READS_AT_ONCE = 64
EARNED_S = 10.0
"""Each answer raises that limit by one for so long. Reads share their calls to the store, so a
server that keeps up answers more with more under way."""
READS_A_TOKEN = 2
"""So many need no turn, so that one team's crowd shuts no other out."""
WAIT_S = 2.0


class Admission:
    """A read that gets no turn within `WAIT_S` is refused, and its caller tries another server."""

    def __init__(self) -> None:
        self._turns = asyncio.Semaphore(READS_AT_ONCE)
        self._lapsed_turns = 0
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
        await self._take_a_turn()
        try:
            response = await handler(request)
        finally:
            self._turns.release()
        self._turns.release()
        asyncio.get_running_loop().call_later(EARNED_S, self._lapse)
        return response

    async def _take_a_turn(self) -> None:
        try:
            async with asyncio.timeout(WAIT_S):
                while await self._turns.acquire() and self._lapsed_turns:
                    self._lapsed_turns -= 1
        except TimeoutError:
            raise Unavailable("This server is short of processor time. Try another.") from None

    def _lapse(self) -> None:
        self._lapsed_turns += 1
