"""The pick at a GPU price and within filters, for programs and for a page."""

from collections.abc import Callable

import msgspec
from aiohttp import web

from fabricsearch.decision.filters import Filters, Question
from fabricsearch.decision.records import Proposal, Standing
from fabricsearch.report import pages
from fabricsearch.report.overview import Overview
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.api.patience import while_wanted
from fabricsearch.service.server.api.question_routes import QUESTIONS, question_in
from fabricsearch.service.server.api.shapes import QuestionQuery
from fabricsearch.service.server.web.sources import LOGS, Sources, read_sources

View = Callable[[Overview, Filters], object]


async def answer(call: Call, view: View) -> web.Response:
    """A view of the saved results' answer to the call's question. This scores nothing."""
    question, app = question_in(call.query(QuestionQuery)), call.request.app

    async def work() -> bytes:
        # First, so that the results that are read include all that it has weighed.
        weighed = await app[QUESTIONS].standing_and_proposals(call.team, call.id, question)
        sources = await read_sources(call.backend, app[LOGS], call.id, "fine")
        arguments = view, sources, question, *weighed
        return await call.backend.offload.run_for(call.grant.team, _encoded, *arguments)

    return reply(await while_wanted(call.request, work()))


async def page_answer(request: web.Request) -> web.Response:
    return await answer(Call(request), pages.page_answer)


def _encoded(
    view: View, sources: Sources, question: Question, standing: Standing, proposals: list[Proposal]
) -> bytes:
    overview = sources.overview().as_of(standing, proposals)
    return msgspec.json.encode(view(overview.at_gpu_price(question.gpu_price), question.filters))
