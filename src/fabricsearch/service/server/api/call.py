"""What a handler needs of its request: the caller, the service, and checked input."""

import asyncio
import contextlib
import io
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import TypeVar, TypeVarTuple

import msgspec
from aiohttp import hdrs, web

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import Campaign
from fabricsearch.service.common.errors import Revoked
from fabricsearch.service.server.api.allowance import Allowance, Hold
from fabricsearch.service.server.api.codings import Decoder
from fabricsearch.service.server.api.offload import Offload
from fabricsearch.service.server.api.patience import while_wanted
from fabricsearch.service.server.api.tokens import Grant, Tokens
from fabricsearch.service.server.campaigns import Campaigns
from fabricsearch.service.system.callers import Callers
from fabricsearch.store.base import Store

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

SMALL_BODY_BYTES = 16 * 1024
_MAX_IDEMPOTENCY_KEY = 200
_COPIES = 3
"""Of a large body, at most, while it goes to a child process and comes back."""


@dataclass(frozen=True)
class Backend:
    """Everything that stands behind the API."""

    campaigns: Campaigns
    store: Store
    tokens: Tokens
    offload: Offload
    fitting: Offload
    """A fit to measurements may take minutes, so no other work waits for its processes."""


BACKEND = web.AppKey("backend", Backend)
UPLOADS = web.AppKey("uploads", Allowance)
CALLERS = web.AppKey("callers", Callers)
GRANT = web.RequestKey("grant", Grant)


class Call:
    """One request."""

    def __init__(self, request: web.Request, campaign: str | None = None) -> None:
        """With a `campaign`, it is about that one in place of the path's."""
        self.request, self._campaign = request, campaign
        self.backend = request.app[BACKEND]
        self.campaigns = self.backend.campaigns

    @property
    def grant(self) -> Grant:
        """What the caller's token allows."""
        return self.request[GRANT]

    @property
    def team(self) -> str | None:
        """The team whose campaigns the caller may reach, or None for all."""
        return None if self.grant.role == "admin" else self.grant.team

    @property
    def id(self) -> str:
        """The campaign or token that the path names."""
        return self._campaign or self.request.match_info["id"]

    @property
    def idempotency_key(self) -> str | None:
        """What the caller sends again with each repeat of this request."""
        key = self.request.headers.get("Idempotency-Key")
        if key is not None and not (0 < len(key) <= _MAX_IDEMPOTENCY_KEY and key.isascii()):
            raise InputError(
                f"Idempotency-Key must be 1 to {_MAX_IDEMPOTENCY_KEY} ASCII characters."
            )
        return key

    async def in_child(self, function: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        """Call a module's function in a child process, which ends if the caller leaves."""
        work = self.backend.offload.run_for(self.grant.team, function, *arguments)
        del arguments
        return await while_wanted(self.request, work)

    async def campaign(self) -> Campaign:
        """The input of the campaign that the path names."""
        return await self.campaigns.campaign(self.team, self.id)

    def query(self, kind: type[T]) -> T:
        """The query string, as a struct."""
        query = self.request.query
        if repeated := next((name for name in query if len(query.getall(name)) > 1), None):
            raise InputError(f"In the query: `{repeated}` is given more than once")
        try:
            return msgspec.convert(dict(query), kind, strict=False)
        except (msgspec.ValidationError, UnicodeError) as error:
            raise InputError(f"In the query: {error}") from None

    async def body(self, kind: type[T]) -> T:
        """A small JSON body, as a struct."""
        async with self.upload(SMALL_BODY_BYTES) as body:
            return decode_body(body, kind)

    @contextlib.asynccontextmanager
    async def upload(self, max_bytes: int) -> AsyncIterator[bytes]:
        """The body, with room for its copies. One that is too large is not read to its end."""
        is_late = not self.request.content.is_eof()
        if is_small(self.request):  # `read` keeps it, in case the relay has read it.
            yield await self._if_still_allowed(await self.request.read(), is_late)
            return
        async with self.request.app[UPLOADS].hold(self.request, 0) as hold:
            yield await self._if_still_allowed(await self._read(hold, max_bytes), is_late)

    async def _if_still_allowed(self, body: bytes, is_late: bool) -> bytes:
        """The token was looked up when the headers came, and the body may come at any time."""
        tokens, has_token = self.backend.tokens, GRANT in self.request
        if is_late and has_token and not await tokens.look_up(secret_of(self.request)):
            raise Revoked("The token has been revoked.")
        return body

    async def _read(self, hold: Hold, max_bytes: int) -> bytes:
        body, stream = io.BytesIO(), self.request.content
        decoder = Decoder(", ".join(self.request.headers.getall(hdrs.CONTENT_ENCODING, ())))
        least_bytes = self.request.content_length or 0
        while (size := max(body.tell(), least_bytes, stream.total_bytes)) <= max_bytes:
            await self.request.app[UPLOADS].grow(hold, _COPIES * size)
            if decoded := decoder.take():
                body.write(decoded)
                await asyncio.sleep(0)
                continue
            try:
                with hold.waiting_for_caller():
                    chunk = await stream.readany()
            except web.RequestPayloadError:
                raise web.HTTPBadRequest(text="The body could not be decoded.") from None
            if not chunk:
                decoder.check_whole()
                return body.getvalue()
            hold.moved(len(chunk))
            decoder.give(chunk)
        message = f"The body is over the limit of {max_bytes:,} bytes."
        raise web.HTTPRequestEntityTooLarge(max_bytes, size, text=message)


def secret_of(request: web.Request) -> str:
    """The token, however its header is spelt."""
    scheme, _, secret = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    return secret.strip() if scheme.lower() == "bearer" else ""


def owner_of(request: web.Request) -> str:
    """Whose share it takes: its team's, or its token's if this server has only passed that on."""
    if GRANT in request:
        return request[GRANT].team
    seen = request.app[BACKEND].tokens.last_seen(secret := secret_of(request))
    return seen.grant.team if seen else secret


def vouch_for(request: web.Request) -> None:
    """Its connection has shown a valid token. A worker's is never closed to make room."""
    if request.transport:
        is_worker = GRANT in request and request[GRANT].role == "worker"
        request.app[CALLERS].vouch_for(request.transport, None if is_worker else owner_of(request))


def is_small(request: web.Request) -> bool:
    """Whether the headers show the body to be within every limit."""
    size = request.content_length
    plain = hdrs.CONTENT_ENCODING not in request.headers
    return plain and size is not None and size <= SMALL_BODY_BYTES


def decode_body(body: bytes, kind: type[T]) -> T:
    """A JSON body, as a struct."""
    try:
        return msgspec.json.decode(body, type=kind)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise InputError(f"In the body: {error}") from None


def reply(value: object, status: int = 200) -> web.Response:
    """A JSON response. Bytes are taken to be JSON already."""
    body = value if isinstance(value, bytes) else msgspec.json.encode(value)
    return web.Response(body=body, status=status, content_type="application/json")
