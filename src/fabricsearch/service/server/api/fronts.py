"""Answer for a front: not at all if the caller has it, and otherwise from one shared encoding."""

import asyncio
import time
from functools import lru_cache

from aiohttp import hdrs, web

from fabricsearch.service.server.api.codings import Coding, Encoder
from fabricsearch.service.server.api.sending import codings_for, send_shared
from fabricsearch.service.server.reader.coalesced import Coalesced
from fabricsearch.service.server.reader.edition import Edition
from fabricsearch.simulate.result import Stage

_PRESSES = 32


class _Press:
    """Encodes one front in one coding. A newer edition serves whoever wanted an older one."""

    def __init__(self, coding: Coding) -> None:
        self._encoder = Encoder(coding)
        self._wanted: Edition | None = None
        self._upto, self._tag, self._body = -1, "", b""
        self._rest_until_s = 0.0
        self._catch_up = Coalesced(self._encode_the_newest)

    async def at_least(self, edition: Edition) -> tuple[str, bytes]:
        """The tag and the body of this edition, or of a later one."""
        if self._wanted is None or edition.upto > self._wanted.upto:
            self._wanted = edition
        if self._upto < edition.upto:
            await self._catch_up()
        return self._tag, self._body

    async def _encode_the_newest(self) -> None:
        """It rests for as long as it has worked, so that a busy front takes half a core at most."""
        assert self._wanted
        if self._upto < self._wanted.upto:
            await asyncio.sleep(self._rest_until_s - time.monotonic())
            edition = self._wanted
            body, worked_s = await asyncio.to_thread(self._encode, edition)
            self._upto, self._tag, self._body = edition.upto, _tag(edition), body
            self._rest_until_s = time.monotonic() + worked_s

    def _encode(self, edition: Edition) -> tuple[bytes, float]:
        began_s = time.thread_time()
        return self._encoder.encode(edition.parts), time.thread_time() - began_s


class Fronts:
    """It is given only editions that were just read for the caller, so it checks no rights."""

    def __init__(self) -> None:
        self._press = lru_cache(_PRESSES)(self._new_press)

    async def send_current(self, request: web.Request, edition: Edition) -> web.StreamResponse:
        """The whole front as it is now."""
        if _is_held(request, edition):
            return _unchanged(edition)
        tag, parts, coding = _tag(edition), edition.parts, None
        if codings := codings_for(request):
            coding = codings[0]
            tag, body = await self._press(edition.campaign, edition.stage, coding).at_least(edition)
            parts = [body]
        headers = _headers(tag) | {hdrs.CONTENT_TYPE: "application/json"}
        if coding:
            headers[hdrs.CONTENT_ENCODING] = coding
        return await send_shared(request, (edition.campaign, tag, coding), parts, headers)

    @staticmethod
    def _new_press(campaign: str, stage: Stage, coding: Coding) -> _Press:
        return _Press(coding)


FRONTS = web.AppKey("fronts", Fronts)


def reply_with(request: web.Request, edition: Edition) -> web.Response:
    """For a past front or a front's new members, which few callers share."""
    if _is_held(request, edition):
        return _unchanged(edition)
    headers = _headers(_tag(edition))
    return web.Response(body=edition.whole(), content_type="application/json", headers=headers)


def _is_held(request: web.Request, edition: Edition) -> bool:
    held = {tag.value for tag in request.if_none_match or ()}
    return bool(held & {"*", _tag(edition)})


def _unchanged(edition: Edition) -> web.Response:
    return web.Response(status=304, headers=_headers(_tag(edition)))


def _tag(edition: Edition) -> str:
    """A prefix has one front, so every server gives it the same tag."""
    return f"{edition.stage}-{edition.cursor or edition.upto}"


def _headers(tag: str) -> dict[str, str]:
    return {hdrs.ETAG: f'W/"{tag}"', hdrs.VARY: hdrs.ACCEPT_ENCODING}
