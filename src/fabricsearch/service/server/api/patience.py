"""Requests that take long: end one whose caller has left, and reassure one who waits."""

import asyncio
from collections.abc import Coroutine
from typing import TypeVar

from aiohttp import HttpVersion11, hdrs, web
from aiohttp.typedefs import Handler

from fabricsearch.service.wire.protocol import PATH

T = TypeVar("T")

LOOK_S = 1.0
_PROCESSING = b"HTTP/1.1 102 Processing\r\n\r\n"


def has_left(request: web.Request) -> bool:
    """Whether the caller has hung up."""
    return request.transport is None or request.transport.is_closing()


@web.middleware
async def mind_the_caller(request: web.Request, handler: Handler) -> web.StreamResponse:
    """With `Prefer: processing`, it is sent a 102 every second until its answer begins.

    A read ends once its caller has left. Or a slow server falls ever further behind, as callers
    give up and ask again. This takes no task, which would cost every read turns of the event loop.
    """
    if request.path == PATH:
        return await handler(request)
    is_told = "processing" in request.headers.get("Prefer", "") and request.version == HttpVersion11
    loop, limit = asyncio.get_running_loop(), asyncio.timeout(None)
    looking: asyncio.TimerHandle

    def look() -> None:
        nonlocal looking
        if request.transport and not has_left(request):
            if is_told and not request.writer.output_size:
                request.transport.write(_PROCESSING)
            looking = loop.call_later(LOOK_S, look)
        elif request.method in (hdrs.METH_GET, hdrs.METH_HEAD):
            limit.reschedule(0)

    looking = loop.call_later(LOOK_S, look)
    try:
        async with limit:
            return await handler(request)
    except TimeoutError:
        if limit.expired():
            raise ConnectionResetError from None
        raise
    finally:
        looking.cancel()


async def while_wanted(request: web.Request, work: Coroutine[None, None, T]) -> T:
    """The work's outcome. It is cancelled if the caller leaves, which a change otherwise is not."""
    working = asyncio.create_task(work)
    try:
        while not (await asyncio.wait([working], timeout=LOOK_S))[0]:
            if has_left(request):
                raise ConnectionResetError
        return working.result()
    finally:
        working.cancel()
