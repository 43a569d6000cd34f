"""Operations on a campaign's futures."""

from aiohttp import web

from fabricsearch.campaign.load import MAX_BYTES
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.futures.prices import at_its_own_price
from fabricsearch.decision.futures.records import WhatIf
from fabricsearch.prose.document import Section
from fabricsearch.report import pages
from fabricsearch.report.firmness import TITLE, firmness_section
from fabricsearch.service.common import versions
from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.api.call import Call, decode_body, reply
from fabricsearch.service.server.api.campaign_routes import PARSING, fitted
from fabricsearch.service.server.api.deriving import state_of
from fabricsearch.service.server.api.offload import Within
from fabricsearch.service.server.api.operations import Operation
from fabricsearch.service.server.api.proposals import proposals_of
from fabricsearch.service.server.api.question_routes import question_in, with_progress
from fabricsearch.service.server.api.sending import JSON_LINES
from fabricsearch.service.server.api.shapes import MAX_FUTURES, Futures, PickQuery, QuestionQuery
from fabricsearch.service.server.calibrating import parse_new_future
from fabricsearch.service.server.last_what_if import last_what_if
from fabricsearch.service.server.web.what_if import WhatIfRequest

_PARSE_FUTURE = Within(PARSING, parse_new_future)
_AT_ITS_OWN_PRICE = Within(PARSING, at_its_own_price)


async def what_if(call: Call) -> web.StreamResponse:
    """Find the best known wiring in each future, the pick's regret there, and the safest wiring.

    With no files it tries the usual futures. A line tells the progress twice a second. The last is
    `settled`, or has a `problem`. A repeat carries on from what was saved.
    """
    question = question_in(call.query(QuestionQuery))
    async with call.upload(MAX_FUTURES * MAX_BYTES) as body:
        asked = decode_body(body.strip() or b"{}", Futures)
        await _check_takes_results(call)
        today, futures = await call.campaign(), list[Campaign]()
        for file in asked.files:
            data = file.text.encode(errors="replace")
            future = await call.in_child(_PARSE_FUTURE, data, file.filename, today)
            name = _unique(future.name, futures)
            future = (await fitted(call, future, data, file.filename)).with_derived(name=name)
            futures.append(await call.in_child(_AT_ITS_OWN_PRICE, future, data, file.filename))
    request = WhatIfRequest(call, question, futures, asked.evaluations)
    return await with_progress(call, request.answer(), request.progress)


async def last_answer(call: Call) -> web.Response:
    """The answer to the last what-if, or null. This scores nothing."""
    await call.campaigns.header(call.team, call.id)
    return reply(await last_what_if(call.backend.store, call.id))


async def page_part(request: web.Request) -> web.Response:
    """The same in words, for a page that shows the pick with that key."""
    call = Call(request)
    proposals = await proposals_of(call.backend, call.team, call.id)
    section = Section(TITLE, ["That is not known until the pick is held against some futures."])
    if answer := await last_what_if(call.backend.store, call.id):
        _, basis = await state_of(call)
        section = firmness_section(answer, proposals, call.query(PickQuery).pick, basis.searched)
    html = pages.render("firmness.html", section=section)
    return web.Response(text=html, content_type="text/html")


async def _check_takes_results(call: Call) -> None:
    status = await call.campaigns.status(call.team, call.id)
    if status.active:
        raise Conflict(f"campaign {call.id} has not ended: wait for it, or cancel it")
    if status.archived:
        raise Archived(call.id)
    if versions.is_outdated(pinned := (await call.campaigns.header(None, call.id)).simulators):
        raise Conflict(versions.refusal(call.id, pinned))


def _unique(name: str, others: list[Campaign]) -> str:
    return f"{name} ({len(others) + 1})" if any(name == each.name for each in others) else name


_PATH = "/v1/campaigns/{id}/whatif"
OPERATIONS = [
    Operation("GET", _PATH, last_answer, WhatIf | None),
    Operation("POST", _PATH, what_if, WhatIf, QuestionQuery, Futures, JSON_LINES),
]
