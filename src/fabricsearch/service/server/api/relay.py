"""Pass the frequent reads of a campaign to its home, and those of its fronts to its mirror.

Any server can answer them, but only by following the campaign's log. If all did, the store would
send each result to every server. So this only saves work: on any trouble the server answers itself.
"""

import asyncio
import contextlib
import ssl
from collections.abc import Awaitable, Callable, Mapping
from functools import lru_cache, partial
from http import HTTPStatus
from typing import Literal

import aiohttp
import msgspec
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from fabricsearch.decision.records import Status
from fabricsearch.service.common.errors import Damaged, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.server.api.call import BACKEND, is_small, vouch_for
from fabricsearch.service.server.api.middleware import route_of
from fabricsearch.service.server.api.patience import while_wanted
from fabricsearch.service.server.api.peers import CLUSTER, Answer, Peers, Question
from fabricsearch.service.server.api.sending import (
    ANSWERS,
    BUFFERS_BYTES,
    SMALL_BYTES,
    codings_for,
    send_shared,
    send_stream,
)
from fabricsearch.service.server.ownership.homes import Homes
from fabricsearch.service.server.reader.coalesced import Coalesced
from fabricsearch.store.base import Unavailable

_Hop = Literal["mirror", "home"]
_Ask = Callable[[Question], Awaitable[Answer | None]]

_RELAYED = "X-Relayed"
"""Says as what a server is asked. A mirror may ask the home, and a home asks nobody."""
_COPIES = 16
_COPY_BYTES = 2 * 2**20
_STATUS = "GET", "/v1/campaigns/{id}"
_FRONT = "GET", "/v1/campaigns/{id}/front"
_PAGE = "GET", "/ui/campaigns/{id}"
_MIRRORED = {_FRONT, _PAGE}
_ROUTES = _MIRRORED | {
    _STATUS,
    ("GET", "/v1/campaigns/{id}/marked"),
    ("GET", "/v1/campaigns/{id}/contenders"),
    ("GET", "/v1/campaigns/{id}/verdicts"),
    ("GET", "/v1/campaigns/{id}/orders"),
    ("GET", "/v1/campaigns/{id}/results/{key}"),
    ("POST", "/v1/campaigns/{id}/evaluations"),
}
_PASSED_ON = (hdrs.AUTHORIZATION, hdrs.ACCEPT_ENCODING, hdrs.IF_NONE_MATCH, "Idempotency-Key")
_PASSED_BACK = (
    *(hdrs.CONTENT_TYPE, hdrs.CONTENT_ENCODING, hdrs.CONTENT_LENGTH),
    *(hdrs.ETAG, hdrs.VARY, hdrs.WWW_AUTHENTICATE),
)


class _Copy:
    """The last answer for one token's front in one coding. So a crowd fetches it only once."""

    def __init__(self, ask: _Ask, path: str, headers: dict[str, str]) -> None:
        self.refresh = Coalesced(partial(self._refresh, ask, path, headers))
        self.is_too_large = False
        self.status = 0
        self.headers: dict[str, str] = {}
        self.body: bytes | None = None

    async def _refresh(self, ask: _Ask, path: str, headers: dict[str, str]) -> None:
        if self.body and hdrs.ETAG in self.headers:
            headers = headers | {hdrs.IF_NONE_MATCH: self.headers[hdrs.ETAG]}
        if not (answer := await ask(Question("GET", path, headers))):
            self.body = None
            return
        async with answer:
            if answer.status != HTTPStatus.NOT_MODIFIED:
                self.is_too_large = (answer.content_length or 0) > _COPY_BYTES
                self.body = None if self.is_too_large else await answer.body()
                self.status, self.headers = answer.status, _among(answer.headers, _PASSED_BACK)


class Relay:
    """The server that answers checks the caller's token, so a relayed request gains no rights."""

    def __init__(self, homes: Homes, cluster: str, tls: ssl.SSLContext | None) -> None:
        self._homes, self._cluster = homes, cluster
        self._peers = Peers(homes.is_alive, cluster, tls)
        self._copy = lru_cache(_COPIES)(self._new_copy)

    @web.middleware
    async def pass_on(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Another server's answer if it gives one soon, and otherwise this server's."""
        if request.headers.get(CLUSTER, self._cluster) != self._cluster:
            raise Unavailable("This server belongs to another cluster.")
        response = await self._answer_of_another(request) if _may_be_relayed(request) else None
        if response is None:
            return await handler(request)
        if response.status < HTTPStatus.BAD_REQUEST:
            vouch_for(request)
        return response

    async def statuses(
        self, request: web.Request, team: str | None, futures: bool = False
    ) -> list[Status]:
        """An active campaign's is exact too, unless its home gives none."""
        campaigns, ask_home = request.app[BACKEND].campaigns, partial(self.status_at_home, request)

        async def is_empty(campaign: str) -> bool:
            first = layout.batches(campaign)._replace(limit=1)
            return not (await request.app[BACKEND].store.read(first)).spans[0]

        async def exact(noted: Status) -> Status:
            if not noted.active or (noted.state == "queued" and await is_empty(noted.id)):
                return noted
            if self._homes.home_of(noted.id):
                return await ask_home(noted.id) or noted
            with contextlib.suppress(NotFound, Damaged):
                return await campaigns.status(None, noted.id)
            return noted

        listed = await campaigns.statuses(team, ask_home)
        return await asyncio.gather(*(exact(s) for s in listed if futures or not s.is_a_future))

    async def aclose(self) -> None:
        """Close the connections to other servers."""
        await self._peers.aclose()

    def _new_copy(self, campaign: str, url: str, path: str, *headers: tuple[str, str]) -> _Copy:
        return _Copy(partial(self._ask_hedged, campaign, url), path, dict(headers))

    async def _ask_hedged(self, campaign: str, url: str, question: Question) -> Answer | None:
        """A slow server has a mirror stand in, so at most two more follow the log."""

        def hedge() -> tuple[str, Question] | None:
            stand_in = self._homes.stand_in_for(url, campaign)
            as_home = question._replace(headers={**question.headers, _RELAYED: "home"})
            return (stand_in, as_home) if stand_in else None

        return await self._peers.ask_hedged(url, question, hedge)

    async def status_at_home(self, request: web.Request, campaign: str) -> Status | None:
        """Return the exact status, unless this server is the home or the home gives none."""
        headers = _among(request.headers, (hdrs.AUTHORIZATION,)) | {_RELAYED: "home"}
        question = Question("GET", f"/v1/campaigns/{campaign}", headers)
        home = self._homes.home_of(campaign)
        if home and (answer := await self._peers.ask(home, question)):
            async with answer:
                if answer.status == HTTPStatus.OK and (body := await answer.body()):
                    return msgspec.json.decode(body, type=Status)
        return None

    async def _answer_of_another(self, request: web.Request) -> web.StreamResponse | None:
        """A mirror asks the home too, until readers are so many that it follows the log itself."""
        campaign, campaigns = request.match_info["id"], request.app[BACKEND].campaigns
        home = self._homes.home_of(campaign)
        if (request.method, route_of(request)) not in _MIRRORED:
            return await self._answer_of_home(campaign, request)
        mirror = None if _RELAYED in request.headers else self._homes.mirror_of(campaign)
        if mirror != home:
            if (response := await self._answer_of(mirror, "mirror", request)) is not None:
                return response
            if campaigns.is_following(campaign):
                return None
        response = await self._answer_of_home(campaign, request)
        if not mirror and response is not None and response.status < HTTPStatus.BAD_REQUEST:
            await campaigns.note_a_reader(campaign)
        return response

    async def _answer_of_home(
        self, campaign: str, request: web.Request
    ) -> web.StreamResponse | None:
        """If it dies meanwhile, its successor is asked. Or every server would read the log."""
        home = self._homes.home_of(campaign)
        response = await self._answer_of(home, "home", request)
        if response is None and (successor := self._homes.home_of(campaign)) != home:
            return await self._answer_of(successor, "home", request)
        return response

    async def _answer_of(
        self, url: str | None, hop: _Hop, request: web.Request
    ) -> web.StreamResponse | None:
        """None if it failed while this server could still answer in its place."""
        if not url:
            return None
        path, headers = request.rel_url.raw_path_qs, _among(request.headers, _PASSED_ON)
        campaign, headers[_RELAYED] = request.match_info["id"], hop
        if _wants_a_whole_front(request) and (codings := codings_for(request)):
            headers[hdrs.ACCEPT_ENCODING] = codings[0]
            copy = self._copy(campaign, url, path, *headers.items())
            if not copy.is_too_large:
                await copy.refresh()
            if not copy.is_too_large:
                return await _send_copy(request, copy)
        question = Question(request.method, path, headers, await request.read())
        if (request.method, route_of(request)) in (_STATUS, _FRONT) and not question.is_long:
            asking = self._ask_hedged(campaign, url, question)
        else:
            asking = self._peers.ask(url, question)
        if answer := await (asking if question.method == "GET" else while_wanted(request, asking)):
            async with answer:
                return await _pass_back(request, answer)
        return None


RELAY = web.AppKey("relay", Relay)


async def _send_copy(request: web.Request, copy: _Copy) -> web.StreamResponse | None:
    if copy.body is None:
        return None
    if copy.status != HTTPStatus.OK:
        return web.Response(body=copy.body, status=copy.status, headers=copy.headers)
    return await send_shared(request, id(copy.body), [copy.body], copy.headers)


async def _pass_back(request: web.Request, answer: Answer) -> web.StreamResponse | None:
    headers, size_bytes = _among(answer.headers, _PASSED_BACK), answer.content_length or 0
    if size_bytes <= SMALL_BYTES:
        body = await answer.body()
        return (
            None if body is None else web.Response(body=body, status=answer.status, headers=headers)
        )
    async with request.app[ANSWERS].hold(request, min(size_bytes, 2 * BUFFERS_BYTES)) as hold:
        try:
            return await send_stream(hold, answer.chunks(), answer.status, headers)
        except (aiohttp.ClientPayloadError, aiohttp.ServerConnectionError) as error:
            raise Unavailable("The server that had the answer broke it off.") from error


def _among(headers: Mapping[str, str], names: tuple[str, ...]) -> dict[str, str]:
    return {name: headers[name] for name in names if name in headers and headers[name].isascii()}


def _wants_a_whole_front(request: web.Request) -> bool:
    return (
        (request.method, route_of(request)) == _FRONT
        and hdrs.IF_NONE_MATCH not in request.headers
        and request.query.keys() <= {"stage"}
    )


def _may_be_relayed(request: web.Request) -> bool:
    headers = request.headers
    return (
        (request.method, route_of(request)) in _ROUTES
        and headers.get(_RELAYED) in (None, "mirror")
        and hdrs.AUTHORIZATION in headers
        and (headers[hdrs.AUTHORIZATION] + request.raw_path).isascii()
        and (not request.body_exists or is_small(request))
    )
