"""A design's part of a page, and its exports. Children do the work."""

import asyncio
import contextlib
import json
from collections import OrderedDict, defaultdict
from collections.abc import AsyncIterator, Callable, Hashable, Sequence
from functools import partial
from itertools import product
from typing import Any, TypeVar, cast

import msgspec
from aiohttp import hdrs, web
from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.decision.claims import Claim
from fabricsearch.decision.filters import Question
from fabricsearch.decision.orders import with_order
from fabricsearch.decision.point import KEY_DIGITS
from fabricsearch.fabric.design import CableList, is_list_reference
from fabricsearch.report import pages
from fabricsearch.report.as_saved import as_saved, saved_notes
from fabricsearch.report.claims import Trial, weighed
from fabricsearch.report.diff import Held, Side, with_both_picks
from fabricsearch.report.dossier import Dossier
from fabricsearch.report.exports.options import ExportFormat, ExportOptions, GpuType
from fabricsearch.report.recommendation import BillOfMaterials, bill_of_materials
from fabricsearch.service.common.errors import Conflict, NoWorker
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.api.call import Call
from fabricsearch.service.server.api.offload import Offload
from fabricsearch.service.server.api.packed import PackedResponse, packed
from fabricsearch.service.server.api.patience import has_left, while_wanted
from fabricsearch.service.server.api.proposals import proposals_of, with_its_one_design
from fabricsearch.service.server.api.question_routes import answering, question_in
from fabricsearch.service.server.api.shapes import QuestionQuery, StageQuery, StressQuery
from fabricsearch.service.server.questions import all_of
from fabricsearch.service.server.web.sources import Sources, WholeLogs, read_sources
from fabricsearch.service.system.limits import Limits
from fabricsearch.service.system.resources import default_memory_limit_bytes
from fabricsearch.simulate.result import SCORED_STAGES, SCREENS, Result, ScoredStage, Stage
from fabricsearch.store.base import StoreFull

T = TypeVar("T")

_STUDY_PROCESSES = 3
_STUDY_CPU_S = 3600
_STUDIES_KEPT = 256
_LONGEST_NOTE = 600
_USUAL = ExportOptions()


class ExportQuery(StageQuery, frozen=True):
    format: ExportFormat = "bom"
    server_name: str | None = None
    server_port: str | None = None
    nics: str = ""
    site: str = _USUAL.site
    manufacturer: str = _USUAL.manufacturer
    gpu_type: GpuType | None = None
    prices: bool = True
    phase: int | None = None


class UnpricedQuery(QuestionQuery, frozen=True):
    offer: str = ""
    stage: ScoredStage = "fine"


class Designs:
    """Studies and exports take seconds, so they have processes of their own.

    They then delay neither the event loop nor a submission that waits for the API's processes.
    One team's always leave a process to the others.
    """

    def __init__(self, logs: WholeLogs) -> None:
        self._logs = logs
        limits = Limits(default_memory_limit_bytes(), _STUDY_CPU_S)
        self._offload = Offload(_STUDY_PROCESSES, limits=limits)
        self._list_readers = asyncio.Semaphore(_STUDY_PROCESSES)
        self._teams_readers = defaultdict[str, asyncio.Semaphore](
            lambda: asyncio.Semaphore(_STUDY_PROCESSES - 1)
        )
        self._kept: OrderedDict[Hashable, Any] = OrderedDict()

    async def lifetime(self, app: web.Application) -> AsyncIterator[None]:
        yield
        self._offload.close()

    async def page(self, request: web.Request) -> web.Response:
        call = Call(request)
        stage = call.query(StageQuery).stage
        result = await _result(call, stage)  # It checks the team, too.
        with contextlib.suppress(web.HTTPNotFound, Archived):  # A finalist's card has final scores.
            result = await _result(call, "final") if stage == "fine" else result
        html = await self._studied(call, result, _as_html, stress=True)
        return web.Response(text=html, content_type="text/html")

    async def explanation(self, call: Call) -> bytes:
        """A `Dossier` as JSON, beside the wiring's most precise scores."""
        stress, result = call.query(StressQuery).stress, await _result(call, *SCORED_STAGES[::-1])
        return await self._studied(call, result, msgspec.json.encode, stress)

    async def _studied(
        self, call: Call, result: Result, write: Callable[[Dossier], T], stress: bool
    ) -> T:
        result, campaign = await _as_ordered(call, result, saves=False), await call.campaign()
        name = call.id, result.key, result.stage, bool(result.order), write, stress
        async with self._whole(call, [result]) as [whole]:
            return await self._once(call, name, partial(_study, campaign, whole, write, stress))

    async def sides(self, call: Call, both: Sequence[Held]) -> list[Side]:
        """Each of two campaigns, with the other's pick."""
        works = (partial(_with_kernels, with_both_picks, *pair) for pair in (both, both[::-1]))
        running = all_of([self._offload.run_for(call.grant.team, work) for work in works])
        return await while_wanted(call.request, running)

    async def export(self, request: web.Request) -> web.Response:
        call = Call(request)
        query = call.query(ExportQuery)
        result = await _result(call, query.stage, *SCORED_STAGES)
        async with self._whole(call, [await _as_ordered(call, result)]) as [whole]:
            work = partial(_export, await call.campaign(), whole, query)
            exporting = self._offload.run_for(call.grant.team, work)
            name, data, notes = await while_wanted(request, exporting)
        notes += saved_notes(result, await proposals_of(call.backend, call.team, call.id))
        name = f"phase{query.phase}-{name}" if query.phase else name
        answer = download(f"{request.match_info['key'][:KEY_DIGITS]}-{name}", data, PackedResponse)
        answer.headers["Export-Notes"] = json.dumps([note[:_LONGEST_NOTE] for note in notes])
        return answer

    async def unpriced(self, call: Call) -> web.Response:
        question = question_in(query := call.query(UnpricedQuery))
        await call.campaigns.header(call.team, call.id)
        standing, _ = await answering(call, question).standing()
        if query.stage != "screen":
            if standing.needs_copy:
                raise Conflict(
                    "other parts may bring better wirings under the cap on the order:"
                    " settle that question first"
                )
            call = Call(call.request, standing.campaign)
        sources = await read_sources(call.backend, self._logs, call.id, query.stage)
        sources = sources._replace(orders=await call.campaigns.orders(None, call.id, whole=True))
        wanted = sources, query.offer, question, await _firsts(call, sources)
        writing = self._offload.run_for(call.grant.team, _unpriced, *wanted)
        answer = download("report-without-prices.html", await while_wanted(call.request, writing))
        notes = ["The shortlist is provisional: its question is not settled."]
        answer.headers["Export-Notes"] = json.dumps([] if standing.settled else notes)
        return answer

    async def bill(self, call: Call) -> BillOfMaterials:
        """A key has one order, whatever the stage."""
        result = await _result(call, *SCORED_STAGES)
        notes = saved_notes(result, await proposals_of(call.backend, call.team, call.id))
        async with self._whole(call, [await _as_ordered(call, result)]) as [whole]:
            work = partial(bill_of_materials, await call.campaign(), whole, notes)
            return await while_wanted(call.request, self._offload.run_for(call.grant.team, work))

    async def claims(self, call: Call, trials: Sequence[Trial]) -> list[Claim]:
        """Each is weighed once for the same wirings and terms."""

        async def weigh(trial: Trial) -> Claim:
            terms = trial.claim, [(r.key, r.stage, r.cost) for r in trial.wirings], *trial[4:]
            name = call.id, msgspec.json.encode(terms, enc_hook=str)
            async with self._whole(call, trial.wirings) as whole:
                work = partial(_with_kernels, weighed, trial._replace(wirings=whole))
                return await self._once(call, name, work)

        return await all_of([*map(weigh, trials)])

    async def simulated(self, call: Call, work: Callable[[Campaign, Result], T]) -> T:
        """What some work makes of a saved wiring's result, which has any order that is saved."""
        result = await _as_ordered(call, await _result(call, *SCORED_STAGES), saves=False)
        async with self._whole(call, [result]) as [whole]:
            working = self._offload.run_for(call.grant.team, work, await call.campaign(), whole)
            return await while_wanted(call.request, working)

    @contextlib.asynccontextmanager
    async def _whole(self, call: Call, results: Sequence[Result]) -> AsyncIterator[list[Result]]:
        """With their stored cable lists. A request waits for its turn before it reads any."""
        async with contextlib.AsyncExitStack() as stack:
            if any(is_list_reference(each.design) for each in results):
                await stack.enter_async_context(self._teams_readers[call.grant.team])
                await stack.enter_async_context(self._list_readers)
                if has_left(call.request):
                    raise ConnectionResetError
            yield [await with_its_list(call, result, call.id) for result in results]

    async def _once(self, call: Call, name: Hashable, work: Callable[[], T]) -> T:
        if name not in self._kept:
            working = self._offload.run_for(call.grant.team, work)
            self._kept[name] = await while_wanted(call.request, working)
            if len(self._kept) > _STUDIES_KEPT:
                self._kept.popitem(last=False)
        return cast(T, self._kept[name])


DESIGNS = web.AppKey("designs", Designs)


async def _result(call: Call, *stages: Stage) -> Result:
    """That of the first of those stages which has one, for its design and its bill alone.

    So a bound does for a screen.
    """
    key = call.request.match_info["key"]
    tried = dict.fromkeys(stages + SCREENS * ("screen" in stages))
    if saved := await call.campaigns.lookup_first(call.team, call.id, tried, key):
        return await with_its_one_design(call, msgspec.json.decode(saved, type=Result))
    kind = "result" if stages[1:] else f"{stages[0]} result"
    raise web.HTTPNotFound(text=f"The campaign has no {kind} with the key {key}.")


async def _as_ordered(call: Call, result: Result, saves: bool = True) -> Result:
    """As `Source.as_ordered`. It is saved only for a token that may write."""
    saves &= result.may_cost_more and call.grant.role != "viewer"
    with contextlib.suppress(Archived, Conflict, NoWorker, StoreFull):
        if saves:
            saved = await while_wanted(call.request, call.campaigns.order(call.id, result))
        elif not (saved := await call.campaigns.saved(call.id, "order", result.key) or b""):
            return result
        return with_order(result, msgspec.json.decode(saved, type=Result))
    return result


async def with_its_list(call: Call, result: Result, campaign: str) -> Result:
    """With the text of its cable list, if that is stored apart."""
    if is_list_reference(result.design):
        text = await call.campaigns.cable_list(call.team, campaign, result.design.sha256)
        return replace(result, design=CableList(text, offer=result.design.offer))
    return result


def _with_kernels(work: Callable[..., T], *arguments: object) -> T:
    from fabricsearch.service.pool.kernels import with_kernels

    return with_kernels(partial(work, *arguments), "final")


def _study(campaign: Campaign, result: Result, write: Callable[[Dossier], T], stress: bool) -> T:
    from fabricsearch.report.study import study

    return write(_with_kernels(partial(study, *as_saved(campaign, result), stress, saved=result)))


def _as_html(dossier: Dossier) -> str:
    return pages.render("design.html", dossier=dossier, offline=False)


async def _firsts(call: Call, sources: Sources) -> list[Result]:
    """As `wirings_to_quote` takes them."""
    from fabricsearch.report.unpriced import own_keys

    lists = sources.marked, sources.other_marked, sources.verdicts
    marked = [r for each in lists for r in msgspec.json.decode(each, type=list[Result])]
    firsts = []
    for key, stage in product(own_keys(marked), SCREENS):
        with contextlib.suppress(Archived):
            if saved := await call.campaigns.lookup(call.team, call.id, stage, key):
                firsts.append(msgspec.json.decode(saved, type=Result))
    return firsts


def _unpriced(sources: Sources, offer: str, question: Question, firsts: list[Result]) -> bytes:
    from fabricsearch.report.unpriced import unpriced_html, wirings_to_quote

    overview = sources.overview().at_gpu_price(question.gpu_price)
    wirings = wirings_to_quote(overview, offer, question.filters, firsts)
    return unpriced_html(overview, wirings).encode()


def _export(campaign: Campaign, result: Result, query: ExportQuery) -> tuple[str, bytes, list[str]]:
    from fabricsearch.report.exports.formats import export

    nics = tuple(query.nics.replace(",", " ").split())
    options = ExportOptions(
        query.server_name,
        query.server_port,
        query.site,
        query.manufacturer,
        query.gpu_type,
        nics,
        query.prices,
        query.phase,
    )
    exported = export(*as_saved(campaign, result), query.format, options, result)
    name, data = exported.packed()
    if not query.prices and query.format in ("bom", "order"):
        name = name.replace(".", "-without-prices.")
    return name, packed(data), exported.notes


def download(filename: str, data: bytes, kind: type[web.Response] = web.Response) -> web.Response:
    """An answer that the browser saves as a file."""
    disposition = {hdrs.CONTENT_DISPOSITION: f'attachment; filename="{filename}"'}
    return kind(body=data, content_type="application/octet-stream", headers=disposition)
