"""Look up the wirings that a link or a button names, though the page does not plot them."""

import contextlib
from typing import Annotated

import msgspec
from aiohttp import web

from fabricsearch.report import pages
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.web.front_pages import in_proportion
from fabricsearch.service.server.web.sources import LOGS, Sources, read_sources
from fabricsearch.simulate.result import Result, ScoredStage


class _Query(msgspec.Struct, frozen=True):
    keys: Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}(-[0-9a-f]{32})?$")]
    stage: ScoredStage


async def linked_marks(request: web.Request) -> web.Response:
    """Return the marks of those wirings that have scores of the stage."""
    call = Call(request)
    query, saved = call.query(_Query), list[bytes]()
    for key in query.keys.split("-"):
        with contextlib.suppress(Archived):
            if line := await call.campaigns.lookup(call.team, call.id, query.stage, key):
                saved.append(line)
    if not saved:
        return reply([])
    sources = await read_sources(call.backend, request.app[LOGS], call.id, query.stage)
    return reply(await in_proportion(call.backend, call.grant.team, _marks, saved, *sources))


def _marks(saved: list[bytes], *sources: object) -> list[pages.Mark]:
    results = [msgspec.json.decode(line, type=Result) for line in saved]
    return pages.marks_of(Sources._make(sources).overview(), results)
