"""The readiness check, which needs no token and so must cost the nodes little."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from aiohttp import web

from fabricsearch import __version__
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.api.shapes import Health
from fabricsearch.service.server.reader.coalesced import Coalesced

_APART_S = 0.5

WhyNotReady = Callable[[], Awaitable[str]]


async def alone() -> str:
    return "this is the only server"


class Readiness:
    """Callers share a look at the nodes that begins after their call."""

    def __init__(self, why_not_ready: WhyNotReady) -> None:
        self._why_not_ready = why_not_ready
        self._refresh = Coalesced(self._look)
        self._why, self._next_at_s = "", 0.0

    async def why_not(self) -> str:
        await self._refresh()
        return self._why

    async def _look(self) -> None:
        await asyncio.sleep(self._next_at_s - time.monotonic())
        self._why = await self._why_not_ready()
        self._next_at_s = time.monotonic() + _APART_S


READINESS = web.AppKey("readiness", Readiness)


async def ready(call: Call) -> web.Response:
    """Whether this node serves, and the others would keep serving if it stopped."""
    if why := await call.request.app[READINESS].why_not():
        raise web.HTTPServiceUnavailable(text=why)
    return reply(Health(ok=True, version=__version__))
