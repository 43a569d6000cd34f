"""The table of operations, from which both the routes and the OpenAPI schema are made."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from typing import Any

from aiohttp import web

from fabricsearch.service.server.api.call import SMALL_BODY_BYTES, Call, decode_body
from fabricsearch.service.server.api.shapes import Nothing

CallHandler = Callable[[Call], Awaitable[web.StreamResponse]]

ONCE = {"Idempotency-Key": "A request that repeats this has no further effect."}


@dataclass(frozen=True)
class Operation:
    """A route. Its handler's name and docstring go into the schema too."""

    method: str
    path: str
    handler: CallHandler
    answer: Any
    """The type of a successful answer, or of each of its lines. None is 204 No Content."""
    query: Any = None
    body: Any = None
    media_type: str = "application/json"
    headers: dict[str, str] = field(default_factory=dict)
    """Optional request headers, and what each does."""

    async def handle(self, request: web.Request) -> web.StreamResponse:
        """The handler, as aiohttp calls it. It checks its own query and body, if it has any."""
        call = Call(request)
        if self.query is None:
            call.query(Nothing)
        if self.body is None and request.body_exists:
            async with call.upload(SMALL_BODY_BYTES) as body:
                decode_body(body.strip() or b"{}", Nothing)
        return await self.handler(call)
