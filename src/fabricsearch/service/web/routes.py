"""The pages: one document that holds no data, and what its scripts ask for under /ui."""

from collections import OrderedDict
from collections.abc import AsyncIterator
from functools import cache
from pathlib import Path

import msgspec
from aiohttp import hdrs, web
from jinja2 import ChoiceLoader, PackageLoader

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.report import pages
from fabricsearch.report.exports.formats import export
from fabricsearch.report.exports.options import ExportFormat
from fabricsearch.report.front_csv import front_csv
from fabricsearch.report.overview import Overview
from fabricsearch.report.point import KEY_DIGITS
from fabricsearch.report.progress import progress_line, share_done
from fabricsearch.service.api.call import Call, reply
from fabricsearch.service.api.offload import Offload
from fabricsearch.service.api.shapes import StageQuery
from fabricsearch.simulate.result import Stage

_STUDY_PROCESSES = 2
_STUDIES_KEPT = 256
_STATIC = Path(__file__).with_name("static")
_ASSETS = {path.name: path for path in pages.ASSETS} | {
    name: _STATIC / name
    for name in ("app.css", "api.js", "campaigns.js", "campaign.js", "tokens.js", "app.js")
}
_POLICY = (
    "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)


class _Listed(msgspec.Struct, frozen=True):
    id: str
    name: str
    team: str
    submitted_at: float
    share_done: float
    progress: str


class _ExportQuery(StageQuery, frozen=True):
    format: ExportFormat = "bom"


def add_pages(app: web.Application) -> None:
    """Add the pages' routes to the API's application."""
    designs = _Designs()
    campaign = "/ui/campaigns/{id}"
    app.router.add_get("/", _index)
    app.router.add_get("/static/{name}", _asset)
    app.router.add_get("/ui/campaigns", _listing)
    app.router.add_get(campaign, _front_page)
    app.router.add_get(campaign + "/front.csv", _front_csv)
    app.router.add_get(campaign + "/designs/{key}", designs.page)
    app.router.add_get(campaign + "/designs/{key}/export", designs.export)
    app.cleanup_ctx.append(designs.lifetime)


@cache
def _document() -> str:
    loaders = [PackageLoader("fabricsearch.service.web"), PackageLoader("fabricsearch.report")]
    templates = pages.templates().overlay(loader=ChoiceLoader(loaders))
    return templates.get_template("index.html").render(assets=_ASSETS)


async def _index(request: web.Request) -> web.Response:
    headers = {"Content-Security-Policy": _POLICY}
    return web.Response(text=_document(), content_type="text/html", headers=headers)


async def _asset(request: web.Request) -> web.FileResponse:
    if path := _ASSETS.get(request.match_info["name"]):
        return web.FileResponse(path, headers={hdrs.CACHE_CONTROL: "no-cache"})
    raise web.HTTPNotFound


async def _listing(request: web.Request) -> web.Response:
    call = Call(request)
    statuses = sorted(await call.campaigns.statuses(call.team), key=lambda s: -s.submitted_at)
    return reply(
        [
            _Listed(s.id, s.name, s.team, s.submitted_at, share_done(s), progress_line(s))
            for s in statuses
        ]
    )


async def _front_page(request: web.Request) -> web.Response:
    """Unless a stage is asked for, the fine one as soon as it has a result."""
    call = Call(request)
    status = await call.campaigns.status(call.team, call.id)
    stage: Stage = "screen" if not status.saved["fine"] else "fine"
    if request.query:
        stage = call.query(StageQuery).stage
    front = await call.campaigns.front(call.team, call.id, stage)
    marked = await call.campaigns.marked(call.team, call.id, stage)
    overview = Overview(await call.campaign(), status, front, marked)
    return reply(pages.front_page(overview))


async def _front_csv(request: web.Request) -> web.Response:
    call = Call(request)
    front = await call.campaigns.front(call.team, call.id, call.query(StageQuery).stage)
    return _download("front.csv", front_csv(front).encode())


class _Designs:
    """Studies and exports take seconds, so they have processes of their own.

    They then delay neither the event loop nor a submission that waits for the API's processes.
    """

    def __init__(self) -> None:
        self._offload = Offload(_STUDY_PROCESSES)
        self._studied: OrderedDict[tuple[str, str], str] = OrderedDict()

    async def lifetime(self, app: web.Application) -> AsyncIterator[None]:
        yield
        self._offload.close()

    async def page(self, request: web.Request) -> web.Response:
        call = Call(request)
        design = await _design(call, call.query(StageQuery).stage)  # It checks the team, too.
        name = call.id, request.match_info["key"]
        if name not in self._studied:
            self._studied[name] = await self._offload.run(_study, await call.campaign(), design)
            if len(self._studied) > _STUDIES_KEPT:
                self._studied.popitem(last=False)
        return web.Response(text=self._studied[name], content_type="text/html")

    async def export(self, request: web.Request) -> web.Response:
        call = Call(request)
        query = call.query(_ExportQuery)
        design = await _design(call, query.stage)
        name, data = await self._offload.run(_export, await call.campaign(), design, query.format)
        return _download(f"{request.match_info['key'][:KEY_DIGITS]}-{name}", data)


async def _design(call: Call, stage: Stage) -> Design:
    key = call.request.match_info["key"]
    result = await call.campaigns.lookup(call.team, call.id, stage, key)
    if result is None:
        raise web.HTTPNotFound(text=f"The campaign has no {stage} result with the key {key}.")
    if isinstance(result.design, CableList) and not result.design.csv:
        return CableList(await call.campaigns.cable_list(call.team, call.id, result.design.sha256))
    return result.design


def _study(campaign: Campaign, design: Design) -> str:
    from fabricsearch.report.study import study  # Only the child process loads the simulator.

    return pages.render("design.html", dossier=study(campaign, design, stress=True), offline=False)


def _export(campaign: Campaign, design: Design, format: ExportFormat) -> tuple[str, bytes]:
    return export(campaign, design, format).packed()


def _download(filename: str, data: bytes) -> web.Response:
    disposition = {hdrs.CONTENT_DISPOSITION: f'attachment; filename="{filename}"'}
    return web.Response(body=data, content_type="application/octet-stream", headers=disposition)
