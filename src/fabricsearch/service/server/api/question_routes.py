"""Operations on a question about a campaign: a GPU price and filters."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator, Callable, Coroutine

import msgspec
from aiohttp import hdrs, web

from fabricsearch.decision.filters import Question
from fabricsearch.decision.records import Standing
from fabricsearch.service.server.api.answering import Answering
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.api.operations import Operation
from fabricsearch.service.server.api.patience import while_wanted
from fabricsearch.service.server.api.sending import ANSWERS, BUFFERS_BYTES, JSON_LINES, send_stream
from fabricsearch.service.server.api.shapes import QuestionQuery
from fabricsearch.service.server.questions import Questions
from fabricsearch.store.tasks import drop

QUESTIONS = web.AppKey("questions", Questions)
_PROGRESS_S = 0.5


def question_in(query: QuestionQuery) -> Question:
    """Its figures are read as the command line reads them."""
    return Question.read(**{name: getattr(query, name) for name in QuestionQuery.__struct_fields__})


def answering(call: Call, question: Question) -> Answering:
    """What puts that question to the call's campaign."""
    return Answering(call, call.request.app[QUESTIONS], question)


async def standing(call: Call) -> web.Response:
    """Whether the pick at a GPU price and within filters is settled. This scores nothing."""
    asked = answering(call, question_in(call.query(QuestionQuery)))
    return reply((await while_wanted(call.request, asked.standing()))[0])


async def settle(call: Call) -> web.StreamResponse:
    """Score the challengers and finalists that the pick lacks, as users' evaluations.

    A line tells the progress twice a second. The last is `settled`, or has a `problem`.
    The work ends if the caller leaves, and a repeat carries on from what was saved.
    """
    asked = answering(call, question_in(call.query(QuestionQuery)))
    await call.campaigns.status(call.team, call.id)  # A refusal gets its status.
    told = deque([Standing(settled=False)], maxlen=1)
    return await with_progress(call, asked.settle(told.append), lambda: told[0])


async def with_progress(
    call: Call, answering: Coroutine[None, None, object], progress: Callable[[], object]
) -> web.StreamResponse:
    """Send the progress as lines of JSON, and then the answer. The work ends with the request."""
    work = asyncio.create_task(answering)

    async def lines() -> AsyncIterator[bytes]:
        while not (await asyncio.wait([work], timeout=_PROGRESS_S))[0]:
            yield msgspec.json.encode(progress()) + b"\n"
        yield msgspec.json.encode(work.result()) + b"\n"

    try:
        async with call.request.app[ANSWERS].hold(call.request, BUFFERS_BYTES) as hold:
            return await send_stream(hold, lines(), 200, {hdrs.CONTENT_TYPE: JSON_LINES})
    finally:
        drop([work])


_PATH = "/v1/campaigns/{id}/question"
OPERATIONS = [
    Operation("GET", _PATH, standing, Standing, QuestionQuery),
    Operation("POST", _PATH, settle, Standing, QuestionQuery, media_type=JSON_LINES),
]
