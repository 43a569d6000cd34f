"""Operations on campaigns."""

import contextlib
import hashlib
from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple

import msgspec
from aiohttp import hdrs, web

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import MAX_BYTES
from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.proposed import needs_counts
from fabricsearch.decision.records import Front, Proposal, Status
from fabricsearch.fabric.cable_list import MAX_CABLE_LIST_BYTES
from fabricsearch.fabric.design import CableList, Design, is_list_reference
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Genome
from fabricsearch.importing.notes import checked_counts, inferred
from fabricsearch.importing.resolve import design_from_json, offered
from fabricsearch.service.common.errors import Conflict, NoWorker
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.api.call import Call, decode_body, is_small, reply
from fabricsearch.service.server.api.fronts import FRONTS, reply_with
from fabricsearch.service.server.api.offload import Within
from fabricsearch.service.server.api.operations import ONCE, Operation
from fabricsearch.service.server.api.origins import origin_in
from fabricsearch.service.server.api.patience import while_wanted
from fabricsearch.service.server.api.proposals import (
    Closed,
    is_listed,
    marked_results,
    note_proposal,
    proposals_of,
    with_its_one_design,
)
from fabricsearch.service.server.api.question_routes import QUESTIONS
from fabricsearch.service.server.api.relay import RELAY
from fabricsearch.service.server.api.sending import (
    ANSWERS,
    JSON_LINES,
    codings_for,
    in_zstd,
    send_stream,
)
from fabricsearch.service.server.api.shapes import (
    AnyStageQuery,
    Archival,
    Closing,
    Evaluated,
    Evaluation,
    Extension,
    FrontQuery,
    ListQuery,
    ResultsQuery,
    Streamed,
    SubmitQuery,
)
from fabricsearch.service.server.archiving import Copy
from fabricsearch.service.server.calibrating import calibrated, parse_new, submission_problems
from fabricsearch.service.server.reader.prefix import prefix_named
from fabricsearch.service.server.reader.readers import AskHome
from fabricsearch.service.server.submissions import Sent, digest_of, states_input
from fabricsearch.service.system.limits import Limits
from fabricsearch.simulate.result import ALL_STAGES, Result, Stage
from fabricsearch.store.base import StoreFull

MAX_EVALUATION_BYTES = MAX_CABLE_LIST_BYTES * 11 // 8  # With room for base64.
_LOG_READER_BYTES = 10 * 2**20
"""What a request holds while it reads a log."""
_CABLE_LIST_READER_BYTES = 48 * 2**20
PARSING = Limits(2**30, 120)
_PARSE_CAMPAIGN = Within(PARSING, parse_new)


async def submit(call: Call) -> web.Response:
    """Start a campaign. The body is the campaign file."""
    query, key = call.query(SubmitQuery), call.idempotency_key
    team, earlier = call.grant.team, query.earlier or ""
    async with call.upload(MAX_BYTES) as data:
        # On a retry, the file may no longer pass, and what it reused may have gone.
        sent = None if key is None else await _as_sent(call, data, query.filename)
        if sent and (made := await call.campaigns.submitted(team, sent, key, earlier)):
            return reply(made)
        campaign = await call.in_child(_PARSE_CAMPAIGN, data, query.filename, submission_problems)
        campaign = await fitted(call, campaign, data, query.filename)
    origin = None
    if earlier:
        origin = await while_wanted(call.request, origin_in(call, earlier, campaign))
    return reply(await call.campaigns.submit(team, campaign, key, origin, earlier, sent))


async def fitted(call: Call, campaign: Campaign, data: bytes, source: str) -> Campaign:
    """The campaign in that file, with the values that its measurements give."""
    if not campaign.measured:
        return campaign
    fit = call.backend.fitting.run_for(call.grant.team, calibrated, campaign, data, source)
    return await while_wanted(call.request, fit)


async def _as_sent(call: Call, data: bytes, source: str) -> Sent:
    async def states(stored_json: bytes) -> bool:
        return await call.in_child(Within(PARSING, states_input), data, source, stored_json)

    return Sent(await call.in_child(Within(PARSING, digest_of), data, source), states)


async def list_campaigns(call: Call) -> web.Response:
    """The status of each of the team's campaigns."""
    futures = call.query(ListQuery).futures
    return reply(await call.request.app[RELAY].statuses(call.request, call.team, futures))


async def status(call: Call) -> web.Response:
    """How far a campaign has got."""
    return reply(await call.campaigns.status(call.team, call.id))


async def campaign_input(call: Call) -> web.Response:
    """The campaign as it was submitted, with every default filled in."""
    return reply((await call.campaign()).model_dump_json().encode())


async def front(call: Call) -> web.StreamResponse:
    """The front, now or as it was.

    It is exactly the non-dominated set of the results up to its `upto`. With `after`, only the
    members that are newer are listed, or all if that cursor names other results than the campaign
    has.
    """
    query, request = call.query(FrontQuery), call.request
    upto, after = (
        None if query.upto is None else prefix_named(query.upto),
        prefix_named(query.after),
    )
    wanted = call.team, call.id, query.stage, upto, after
    if upto is not None:
        async with request.app[ANSWERS].hold(request, _LOG_READER_BYTES):
            return reply_with(request, await call.campaigns.edition(*wanted))
    edition = await call.campaigns.edition(*wanted)
    if after.position:
        return reply_with(request, edition)
    return await request.app[FRONTS].send_current(request, edition)


async def marked(call: Call) -> web.Response:
    """The results of the textbook designs and of users' own."""
    stage = call.query(AnyStageQuery).stage
    return reply(await marked_results(call.backend, call.team, call.id, stage))


async def contenders(call: Call) -> web.Response:
    """The results that some filters or some GPU price could make the recommended one."""
    lines = await call.campaigns.contenders(call.team, call.id, call.query(AnyStageQuery).stage)
    return reply(b"[%b]" % b",".join(lines))


async def segments(call: Call) -> web.Response:
    """The last position and the digest of each checkpoint of a running search, for audits."""
    return reply(msgspec.json.encode(await call.campaigns.segments(call.team, call.id)))


async def verdicts(call: Call) -> web.Response:
    """What overrules fine scores in a pick: every final result, and every failed re-check."""
    return reply(await call.campaigns.verdicts(call.team, call.id))


async def orders(call: Call) -> web.Response:
    """The totals of every saved order. In a pick they overrule the cost and power of scores."""
    return reply(await call.campaigns.orders(call.team, call.id))


async def order(call: Call) -> web.Response:
    """A saved wiring's order. If it has none yet, one is solved, checked and saved first."""
    key = call.request.match_info["key"]
    if not (found := await call.campaigns.lookup_first(call.team, call.id, ALL_STAGES[::-1], key)):
        raise web.HTTPNotFound(text=f"The campaign has no result with the key {key}.")
    scored = await with_its_one_design(call, msgspec.json.decode(found, type=Result))
    ordering = call.campaigns.order(call.id, scored)
    return reply(await while_wanted(call.request, ordering))


async def proposals(call: Call) -> web.Response:
    """The names under which users have had wirings scored, newest first."""
    return reply(await proposals_of(call.backend, call.team, call.id))


async def results(call: Call) -> web.StreamResponse:
    """Saved results, one a line, in position order and up to a whole position.

    If the server fails midway, the body ends without its last chunk, which HTTP clients report.
    """
    query = call.query(ResultsQuery)
    if call.request.version < (1, 1):
        raise web.HTTPVersionNotSupported(text="HTTP/1.0 could not show a broken stream.")
    pages = call.campaigns.results(call.team, call.id, query.stage, prefix_named(query.after))
    async with (
        call.request.app[ANSWERS].hold(call.request, _LOG_READER_BYTES) as hold,
        contextlib.aclosing(pages),
    ):
        chunks = _rejoined([await anext(pages, b"")], pages)  # An early failure gets its status.
        headers: dict[str, str] = {hdrs.CONTENT_TYPE: JSON_LINES, hdrs.VARY: hdrs.ACCEPT_ENCODING}
        if "zstd" in codings_for(call.request):  # gzip would be slower than the network.
            chunks, headers[hdrs.CONTENT_ENCODING] = in_zstd(chunks), "zstd"
        return await send_stream(hold, chunks, 200, headers)


async def _rejoined(taken: list[bytes], rest: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    yield taken.pop()
    async for chunk in rest:
        yield chunk


async def result(call: Call) -> web.Response:
    """The saved result for one key."""
    stage, key = call.query(AnyStageQuery).stage, call.request.match_info["key"]
    if found := await call.campaigns.lookup(call.team, call.id, stage, key):
        return reply(found)
    problem = f"The campaign has no {stage} result with the key {key}."
    if stage == "screen" and await call.campaigns.lookup(call.team, call.id, "bound", key):
        problem += " It has a bound: get that with stage=bound, and post it as an evaluation."
    raise web.HTTPNotFound(text=problem)


async def cable_list(call: Call) -> web.Response:
    """A user's cable list, which results name by its hash."""
    sha256 = call.request.match_info["sha256"]
    async with call.request.app[ANSWERS].hold(call.request, _CABLE_LIST_READER_BYTES):
        text = await call.campaigns.cable_list(call.team, call.id, sha256)
    return web.Response(text=text, content_type="text/csv")


async def evaluate(call: Call) -> web.Response:
    """A design's stored result. If it is new, it is scored and saved first."""
    design, stage, name, notes, digest = await _wanted(call)
    if call.idempotency_key is not None:
        await call.campaigns.note_evaluation(call.team, call.id, call.idempotency_key, digest)
    evaluation = call.campaigns.evaluate(call.team, call.id, design, stage)
    try:
        saved = await while_wanted(call.request, evaluation)
    except (Conflict, NoWorker, StoreFull):
        if not (found := await while_wanted(call.request, _saved_by_key(call, design, stage))):
            raise
        saved = found
    if name or isinstance(design, CableList):
        await _note(call, saved, name, bool(checked_counts(notes)) if notes else None)
    return reply(msgspec.json.decode(saved) | {"inferred": notes} if notes else saved)


async def _saved_by_key(call: Call, design: Design, stage: Stage) -> bytes | None:
    """A campaign that can get no new result may have the wiring, under another design."""
    async with contextlib.AsyncExitStack() as stack:
        if is_list_reference(design):
            room = call.request.app[ANSWERS].hold(call.request, _CABLE_LIST_READER_BYTES)
            await stack.enter_async_context(room)
            text = await call.campaigns.cable_list(call.team, call.id, design.sha256)
            design = CableList(text, offer=design.offer)
        key = await call.backend.offload.run_for(
            call.grant.team, _key, design, await call.campaign()
        )
    return await call.campaigns.saved(call.id, stage, key) if key else None


def _key(design: Design, campaign: Campaign) -> str | None:
    from fabricsearch.fabric.assemble import assemble

    with contextlib.suppress(Unbuildable):
        return assemble(design, campaign).wiring.key
    return None


async def _note(call: Call, saved: bytes, name: str, checked: bool | None) -> None:
    """A full store or a closed campaign gives a saved score, unless a name or check is new.

    A closed one also refuses whatever else its download would lack, but for a new order.
    """
    searched = not checked and await _is_searched(call, msgspec.json.decode(saved, type=Result))
    while True:
        try:
            call.campaigns.check_room()
            return await note_proposal(call, saved, name, checked, searched)
        except (StoreFull, Closed) as refusal:
            is_noted = await _is_noted(call, saved, name.strip(), checked)
            if not isinstance(refusal, Closed):
                if is_noted:
                    return None
                raise
            if is_noted and await is_listed(call, saved, name.strip()):
                return None
            await call.campaigns.closings.reopen(call.id, refusal.control)


async def _is_searched(call: Call, saved: Result) -> bool:
    """Whether it is an unchecked list, of a wiring that was first saved as a genome."""
    if not needs_counts(saved):
        return False
    stages: tuple[Stage, ...] = "bound", "screen"
    with contextlib.suppress(Archived):
        if first := await call.campaigns.lookup_first(call.team, call.id, stages, saved.key):
            return isinstance(msgspec.json.decode(first, type=Result).design, Genome)
    return False


async def _is_noted(call: Call, saved: bytes, name: str, checked: bool | None) -> bool:
    key = msgspec.json.decode(saved, type=Result).key
    known = await proposals_of(call.backend, call.team, call.id)
    own = [each for each in known if each.key == key]
    is_named = not name or any(each.name == name for each in own)
    return is_named and (not checked or any(each.counts_checked for each in own))


class _Wanted(NamedTuple):
    design: Design
    stage: Stage
    name: str
    notes: list[str]
    digest: str
    """Of the request as it was sent."""

    @classmethod
    def of(cls, sent: Evaluation, design: Design) -> "_Wanted":
        digest = hashlib.sha256(msgspec.json.encode(sent, order="sorted")).hexdigest()
        return cls(design, sent.stage, sent.name, inferred(design), digest[:32])


async def _wanted(call: Call) -> _Wanted:
    """A plain genome, the common request, is too quick to be worth another process."""
    if is_small(call.request):
        campaign = await call.campaigns.campaign_as_known(call.team, call.id)
        wanted = await call.body(Evaluation)
        with contextlib.suppress(msgspec.ValidationError):
            genome = offered(msgspec.convert(wanted.design, Genome), campaign)
            return _Wanted.of(wanted, genome)
    campaign = await call.campaign()
    async with call.upload(MAX_EVALUATION_BYTES) as body:
        # A large vendor's file takes longer to read than a caller waits without a sign of life.
        reading = call.in_child(_design, body, campaign)
        del body
        design = (read := await reading).design
        if await call.campaigns.takes_room(call.team, call.id, design):
            await call.in_child(_check, design, campaign)
        return read._replace(design=await call.campaigns.store_design(call.team, call.id, design))


def _design(body: bytes, campaign: Campaign) -> _Wanted:
    wanted = decode_body(body, Evaluation)
    return _Wanted.of(wanted, design_from_json(wanted.design, campaign))


def _check(design: Design, campaign: Campaign) -> None:
    """Refuse what a worker would, before it is stored for one to fetch."""
    from fabricsearch.simulate.evaluator import Evaluator

    try:
        Evaluator(campaign.for_offer(design.offer)).prepare(design)
    except Unbuildable as refusal:
        if len(campaign.offers) < 2:
            raise
        raise Unbuildable(refusal.limit, f"under offer {design.offer}, {refusal}") from None


async def extend(call: Call) -> web.Response:
    """Raise the budget, and search on from the saved results."""
    asked, key = await call.body(Extension), call.idempotency_key
    if asked.budget and not asked.by:
        return reply(
            await call.campaigns.extend(call.team, call.id, asked.budget, key, _ask_home(call))
        )
    if asked.by and not asked.budget:
        return reply(
            await call.campaigns.extend_by(call.team, call.id, asked.by, key, _ask_home(call))
        )
    raise InputError('Send either "budget", the new total, or "by", the evaluations to add.')


async def cancel(call: Call) -> web.Response:
    """Stop a campaign and its futures. What they have saved stays."""
    key = call.idempotency_key
    return reply(await call.campaigns.cancel(call.team, call.id, key, _ask_home(call)))


def _ask_home(call: Call) -> AskHome:
    return partial(call.request.app[RELAY].status_at_home, call.request)


async def close(call: Call) -> web.Response:
    """Keep new evaluations out of an ended campaign, so that a download of it stays whole."""
    for_s = (await call.body(Closing)).for_s
    return reply(await call.campaigns.close(call.team, call.id, for_s))


async def archive(call: Call) -> web.Response:
    """Drop a finished campaign's results, and keep its input and fronts.

    Download the results with `stage=all` first. It is refused unless that copy has them all.
    """
    asked = await call.body(Archival)
    if asked.results is None:
        raise InputError(
            "Nothing was dropped. Download results?stage=all, since the default stream leaves the"
            ' bounds out. Then send the number of lines that you kept as "results", beside "upto".'
        )
    copy = Copy(prefix_named(asked.upto), asked.results)
    await call.request.app[QUESTIONS].note_standings(call.team, call.id)
    return reply(await call.campaigns.archive(call.team, call.id, copy))


async def delete(call: Call) -> web.Response:
    """Delete a campaign and all that it has saved."""
    await call.campaigns.delete(call.team, call.id)
    return web.Response(status=204)


_ALL, _ONE = "/v1/campaigns", "/v1/campaigns/{id}"
_UNLESS_HELD = {"If-None-Match": "The ETag of an earlier answer. If it is current, this is a 304."}

OPERATIONS = [
    Operation("POST", _ALL, submit, Status, SubmitQuery, body=Campaign, headers=ONCE),
    Operation("GET", _ALL, list_campaigns, list[Status], ListQuery),
    Operation("GET", _ONE, status, Status),
    Operation("DELETE", _ONE, delete, None),
    Operation("GET", f"{_ONE}/campaign", campaign_input, Campaign),
    Operation("GET", f"{_ONE}/front", front, Front, FrontQuery, headers=_UNLESS_HELD),
    Operation("GET", f"{_ONE}/marked", marked, list[Result], AnyStageQuery),
    Operation("GET", f"{_ONE}/contenders", contenders, list[Result], AnyStageQuery),
    Operation("GET", f"{_ONE}/segments", segments, list[tuple[int, str]]),
    Operation("GET", f"{_ONE}/verdicts", verdicts, list[Result]),
    Operation("GET", f"{_ONE}/orders", orders, list[Result]),
    Operation("POST", f"{_ONE}/results/{{key}}/order", order, Result),
    Operation("GET", f"{_ONE}/proposals", proposals, list[Proposal]),
    Operation("GET", f"{_ONE}/results", results, Streamed, ResultsQuery, media_type=JSON_LINES),
    Operation("GET", f"{_ONE}/results/{{key}}", result, Result, AnyStageQuery),
    Operation("GET", f"{_ONE}/cables/{{sha256}}", cable_list, str, media_type="text/csv"),
    Operation("POST", f"{_ONE}/evaluations", evaluate, Evaluated, body=Evaluation, headers=ONCE),
    Operation("POST", f"{_ONE}/extend", extend, Status, body=Extension, headers=ONCE),
    Operation("POST", f"{_ONE}/cancel", cancel, Status, headers=ONCE),
    Operation("POST", f"{_ONE}/close", close, Status, body=Closing),
    Operation("POST", f"{_ONE}/archive", archive, Status, body=Archival),
]
