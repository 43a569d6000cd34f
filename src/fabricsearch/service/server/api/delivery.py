"""Answers whose size shows only once they are built. A request that waits holds none."""

import asyncio
from collections import defaultdict

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from fabricsearch.service.server.api.allowance import Hold
from fabricsearch.service.server.api.call import owner_of
from fabricsearch.service.server.api.codings import Coding, Encoder
from fabricsearch.service.server.api.middleware import route_of
from fabricsearch.service.server.api.packed import UNPACKING_BYTES, PackedResponse, send_packed
from fabricsearch.service.server.api.sending import (
    ANSWERS,
    BUFFERS_BYTES,
    SMALL_BYTES,
    codings_for,
    send_whole,
)

_WORTH_COMPRESSING_BYTES = 1024
_BUILT_BY_CHILDREN = {
    "/v1/campaigns/{id}/pick",
    "/v1/campaigns/{id}/question",
    "/v1/campaigns/{id}/results/{key}/bill",
    "/v1/campaigns/{id}/results/{key}/export",
    "/v1/campaigns/{id}/unpriced-report",
    "/ui/campaigns/{id}/answer",
    "/ui/campaigns/{id}/designs/{key}",
    "/ui/campaigns/{id}/designs/{key}/export",
    "/ui/campaigns/{id}/front.csv",
}
"""These reads hold what they are made from, such as a whole front, until a child is free."""
_TURNS = 3
"""For each team, at each of those. It has no more children."""


class Delivery:
    """Counts, compresses and sends any answer that its handler has left whole."""

    def __init__(self) -> None:
        self._turns = defaultdict[tuple[str, str], asyncio.Semaphore](
            lambda: asyncio.Semaphore(_TURNS)
        )

    @web.middleware
    async def deliver(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """A read that finds no room drops its answer, and builds it again once there is some."""
        is_read, answers = request.method in (hdrs.METH_GET, hdrs.METH_HEAD), request.app[ANSWERS]
        if is_read and route_of(request) in _BUILT_BY_CHILDREN:
            return await self._deliver_in_turn(request, handler)
        response: web.StreamResponse | None
        response = await handler(request)
        if not (size_bytes := _bytes_to_count(request, response)):
            return _compressed(request, response)
        if is_read and not answers.has_room(request, size_bytes):
            response = None
        async with answers.hold(request, size_bytes) as hold:
            if response is None:
                response = await handler(request)
                await answers.grow(hold, _bytes_to_count(request, response))
            return await _send(hold, response)

    async def _deliver_in_turn(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """The turn lasts until the answer is counted."""
        async with request.app[ANSWERS].hold(request, 0) as hold:
            async with self._turns[owner_of(request), route_of(request)]:
                response = await handler(request)
                await request.app[ANSWERS].grow(hold, _bytes_to_count(request, response))
            return await _send(hold, response)


def _unsent_body(request: web.Request, response: web.StreamResponse) -> bytes:
    body = response.body if isinstance(response, web.Response) else None
    return body if isinstance(body, bytes) and request.method != hdrs.METH_HEAD else b""


def _bytes_to_count(request: web.Request, response: web.StreamResponse) -> int:
    size_bytes = len(_unsent_body(request, response))
    if isinstance(response, PackedResponse):
        size_bytes += UNPACKING_BYTES
    return size_bytes + BUFFERS_BYTES if size_bytes > SMALL_BYTES else 0


def _negotiated(
    request: web.Request, response: web.StreamResponse
) -> tuple[Coding | None, dict[str, str]]:
    """The coding that the body is yet to get, and the headers that it then has."""
    headers = {**response.headers, hdrs.VARY: hdrs.ACCEPT_ENCODING}
    if hdrs.CONTENT_ENCODING in response.headers or not (codings := codings_for(request)):
        return None, headers
    return codings[0], headers | {hdrs.CONTENT_ENCODING: codings[0]}


def _compressed(request: web.Request, response: web.StreamResponse) -> web.StreamResponse:
    if len(body := _unsent_body(request, response)) < _WORTH_COMPRESSING_BYTES:
        return response
    coding, headers = _negotiated(request, response)
    body = Encoder(coding).encode([body]) if coding else body
    return web.Response(body=body, status=response.status, headers=headers)


async def _send(hold: Hold, response: web.StreamResponse) -> web.StreamResponse:
    body = _unsent_body(hold.request, response)
    if isinstance(response, PackedResponse):
        return await send_packed(hold, body, *_negotiated(hold.request, response))
    if len(body) <= SMALL_BYTES:
        return _compressed(hold.request, response)
    coding, headers = _negotiated(hold.request, response)
    if coding:
        body = await asyncio.to_thread(Encoder(coding).encode, [body])
    return await send_whole(hold, [body], response.status, headers)
