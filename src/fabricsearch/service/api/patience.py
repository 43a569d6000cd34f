"""Requests that take long: end one whose caller has left, and reassure one who waits."""

import asyncio
from collections.abc import Coroutine
from typing import TypeVar

from aiohttp import HttpVersion11, web

T = TypeVar("T")

LOOK_S = 1.0
_PROCESSING = b"HTTP/1.1 102 Processing\r\n\r\n"


def has_left(request: web.Request) -> bool:
    """Whether the caller has hung up."""
    return request.transport is None or request.transport.is_closing()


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
