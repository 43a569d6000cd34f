"""The pick at a GPU price and within filters, for programs and for a page."""

from collections.abc import Callable
from functools import partial
from typing import TypeVar

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fabricsearch.decision.claims import Claim
from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.records import Proposal, Standing
from fabricsearch.report import pages
from fabricsearch.report.claims import claims_section, has_claims, trials
from fabricsearch.report.diff import Diff, diff_of, held
from fabricsearch.report.overview import Overview
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.api.patience import while_wanted
from fabricsearch.service.server.api.question_routes import answering, question_in
from fabricsearch.service.server.api.shapes import DiffQuery, QuestionQuery
from fabricsearch.service.server.web.designs import DESIGNS, with_its_list
from fabricsearch.service.server.web.sources import LOGS, Sources, read_sources

T = TypeVar("T")
View = Callable[[Overview, Filters], T]


async def viewed(call: Call, view: View[T], question: Question, campaign: str = "") -> T:
    """A view of the saved results' answer to a question, made in a child. This scores nothing."""
    own = Call(call.request, campaign or call.id)

    async def work() -> T:
        # First, so that the results that are read include all that it has weighed.
        standing, proposals = await answering(own, question).standing()
        holder = standing.campaign or own.id
        read = partial(read_sources, call.backend, call.request.app[LOGS], stage="fine")
        sources, copied = await read(holder), await read(own.id) if standing.campaign else None
        arguments = view, sources, question, standing, proposals, copied
        return await call.backend.offload.run_for(call.grant.team, _viewed, *arguments)

    return await while_wanted(call.request, work())


async def answer(call: Call, view: View[object]) -> web.Response:
    """That view of the call's own question, as JSON."""
    question = question_in(call.query(QuestionQuery))
    return reply(await viewed(call, partial(_encoded, view), question))


async def weighed_claims(call: Call) -> list[Claim]:
    """The offers' claims, under the call's question."""
    question = question_in(call.query(QuestionQuery))
    if not has_claims(await call.campaign()):
        return []
    return await call.request.app[DESIGNS].claims(call, await viewed(call, trials, question))


async def differences(call: Call) -> Diff:
    """Between the call's campaign and the `other`, which must be the same team's."""
    await call.campaigns.header(call.team, call.id)
    query, designs = call.query(DiffQuery), call.request.app[DESIGNS]
    await call.campaigns.header(call.team, query.other)
    both = []
    for campaign in call.id, query.other:
        own = await viewed(call, held, question_in(query), campaign)
        pick = own.side.pick and await with_its_list(call, own.side.pick, campaign)
        both.append(own._replace(side=replace(own.side, pick=pick)))
    return diff_of(both[0], both[1], *await designs.sides(call, both))


async def diff_part(request: web.Request) -> web.Response:
    html = pages.render("sections.html", sections=(await differences(Call(request))).sections())
    return web.Response(text=html, content_type="text/html")


async def page_answer(request: web.Request) -> web.Response:
    return await answer(Call(request), pages.page_answer)


async def claims_part(request: web.Request) -> web.Response:
    section = claims_section(await weighed_claims(Call(request)))
    html = pages.render("section.html", section=section) if section else ""
    return web.Response(text=html, content_type="text/html")


def _viewed(
    view: View[T],
    sources: Sources,
    question: Question,
    standing: Standing,
    proposals: list[Proposal],
    copied: Sources | None = None,
) -> T:
    overview = sources.overview().as_of(standing, proposals)
    overview = overview.as_copy_of(copied.overview()) if copied else overview
    return view(overview.at_gpu_price(question.gpu_price), question.filters)


def _encoded(view: View[object], overview: Overview, filters: Filters) -> bytes:
    return msgspec.json.encode(view(overview, filters))
