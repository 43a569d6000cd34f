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
async def end_unwanted_reads(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Or a slow server falls ever further behind, as callers give up and ask again.

    It takes no task of its own, which would cost every read turns of the event loop.
    """
    if request.method not in (hdrs.METH_GET, hdrs.METH_HEAD) or request.path == PATH:
        return await handler(request)
    loop, limit = asyncio.get_running_loop(), asyncio.timeout(None)
    looking: asyncio.TimerHandle

    def look() -> None:
        nonlocal looking
        if has_left(request):
            limit.reschedule(0)
        else:
            looking = loop.call_later(LOOK_S, look)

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
    """The work's outcome. With `Prefer: processing`, the caller is sent a 102 every second."""
    is_told = "processing" in request.headers.get("Prefer", "") and request.version == HttpVersion11
    working = asyncio.create_task(work)
    try:
        while not (await asyncio.wait([working], timeout=LOOK_S))[0]:
            if has_left(request):
                raise ConnectionResetError
            if is_told and request.transport:
                request.transport.write(_PROCESSING)
        return working.result()
    finally:
        working.cancel()
