"""A campaign's page is made once for all who watch it, and each is sent what they lack."""

import hashlib
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from functools import lru_cache, partial
from typing import Any, NamedTuple, TypeVar, TypeVarTuple

import msgspec
from aiohttp import web

from fabricsearch.report import pages
from fabricsearch.service.server.api.call import Backend, Call, reply
from fabricsearch.service.server.reader.coalesced import Coalesced
from fabricsearch.service.server.web.sources import Sources, WholeLogs, read_sources
from fabricsearch.simulate.result import ScoredStage, Stage

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

_INLINE_BYTES = 100_000
_PAGES = 16
_VERSIONS = 16
_ANSWERS = 6
_REMAKE_S = 0.5
_LAG_S = 1.5
"""The most by which the answer to a poll is behind."""


class _Query(msgspec.Struct, frozen=True):
    stage: ScoredStage | None = None
    have: str = ""
    """The version that the caller is showing."""
    poll: bool = False
    """Nobody waits to see something that they did, so a recent page will do."""


class _Version(NamedTuple):
    """Enough of an earlier page to tell what has changed since."""

    marks: list[int]
    parts: dict[str, int]


class _Made(NamedTuple):
    fields: dict[str, object]
    marks: list[bytes]
    parts: dict[str, str]
    version: str
    """Made from the rest, so that it stands for the same page on every server."""


class _Page:
    """After `refresh`, it shows everything that was saved before the call."""

    def __init__(
        self, backend: Backend, logs: WholeLogs, campaign: str, stage: Stage | None
    ) -> None:
        self._logs = logs
        self.refresh = Coalesced(partial(self._refresh, backend, campaign, stage))
        self._made: _Made
        self._made_from = ""
        self._begun_at_s = self._current_at_s = -math.inf
        self._versions: OrderedDict[str, _Version] = OrderedDict()
        self._answers = lru_cache(_ANSWERS)(self._changes_since)

    async def refresh_for_a_poll(self, have: str) -> None:
        """Wait only if the page is old, or may be older than the caller's."""
        now_s = time.monotonic()
        if now_s > self._current_at_s + _LAG_S or (have and have not in self._versions):
            await self.refresh()
        elif now_s > self._begun_at_s + _REMAKE_S:
            self._begun_at_s = now_s
            self.refresh.begin()

    def since(self, have: str) -> bytes:
        """A `FrontPage` with its `version`, less the parts that the caller has, as JSON.

        A pair of numbers among its marks stands for that slice of the caller's.
        """
        return self._answers(have if have in self._versions else "")

    def _changes_since(self, have: str) -> bytes:
        new, old = self._versions[self._made.version], self._versions.get(have, _Version([], {}))
        places = {digest: place for place, digest in enumerate(old.marks)}
        marks: list[list[int] | msgspec.Raw] = []
        for digest, mark in zip(new.marks, self._made.marks, strict=True):
            if (place := places.get(digest)) is None:
                marks.append(msgspec.Raw(mark))
            elif marks and isinstance(last := marks[-1], list) and last[1] == place:
                last[1] += 1
            else:
                marks.append([place, place + 1])
        parts = {
            k: html for k, html in self._made.parts.items() if old.parts.get(k) != new.parts[k]
        }
        changes = {"version": self._made.version, "marks": marks, "parts": parts}
        return msgspec.json.encode(self._made.fields | changes)

    async def _refresh(self, backend: Backend, campaign: str, stage: Stage | None) -> None:
        began_s = self._begun_at_s = time.monotonic()
        await self._remake(backend, campaign, stage)
        self._current_at_s = began_s

    async def _remake(self, backend: Backend, campaign: str, stage: Stage | None) -> None:
        sources = await read_sources(backend, self._logs, campaign, stage)
        # Fronts are megabytes, and say at their start which prefix they are of.
        fronts = sources.front[:1000], sources.screen_front[:1000]
        prefixes = [each.partition(b'"members":')[0] for each in fronts]
        results = sources.marked, sources.other_marked, sources.every_result, sources.verdicts
        made_from = _digest(sources.status, sources.proposals, prefixes, *results, sources.orders)
        if made_from == self._made_from:
            return
        made = await in_proportion(backend, sources.status.team, _make, *sources)
        self._made, self._made_from = made, made_from
        self._answers.cache_clear()
        parts = {place: hash(html) for place, html in made.parts.items()}
        self._versions[made.version] = _Version(list(map(hash, made.marks)), parts)
        if len(self._versions) > _VERSIONS:
            self._versions.popitem(last=False)


class FrontPages:
    """The pages that were asked for last."""

    def __init__(self, backend: Backend, logs: WholeLogs) -> None:
        self._page = lru_cache(_PAGES)(partial(_Page, backend, logs))

    async def answer(self, request: web.Request) -> web.Response:
        call = Call(request)
        await call.campaigns.header(call.team, call.id)
        query = call.query(_Query)
        page = self._page(call.id, query.stage)
        await (page.refresh_for_a_poll(query.have) if query.poll else page.refresh())
        return reply(page.since(query.have))


async def in_proportion(
    backend: Backend, team: str, work: Callable[[*Arguments], T], *arguments: *Arguments
) -> T:
    """Do the work here if it is small, as starting a process would take longer."""
    if sum(len(argument) for argument in arguments if isinstance(argument, bytes)) > _INLINE_BYTES:
        return await backend.offload.run_for(team, work, *arguments)
    return work(*arguments)


def _make(*sources: Any) -> _Made:
    fields = msgspec.structs.asdict(pages.front_page(Sources(*sources).overview()))
    marks, parts = fields.pop("marks"), fields.pop("parts")
    contents = fields, list(map(msgspec.json.encode, marks)), parts
    return _Made(*contents, _digest(*contents))


def _digest(*values: object) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(values)).hexdigest()[:24]
