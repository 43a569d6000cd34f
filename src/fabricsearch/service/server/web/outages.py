"""Operations on a saved wiring's outages, and their part of a page."""

from collections.abc import Callable
from functools import partial
from operator import methodcaller
from typing import TYPE_CHECKING, TypeVar, cast

from aiohttp import web
from msgspec import Struct

from fabricsearch.campaign.model import Campaign
from fabricsearch.report import pages
from fabricsearch.report.outage_sections import outage_section
from fabricsearch.service.server.api.call import Call, reply
from fabricsearch.service.server.api.operations import Operation
from fabricsearch.service.server.web.designs import DESIGNS
from fabricsearch.simulate.explanation import Outage, WorstPairs
from fabricsearch.simulate.result import Result, ScoredStage

if TYPE_CHECKING:
    from fabricsearch.report.trials import Trials

T = TypeVar("T")


class OutageQuery(Struct, frozen=True, forbid_unknown_fields=True):
    down: str
    stage: ScoredStage = "screen"


async def outage(call: Call) -> web.Response:
    """Each job's step in a saved wiring while some things are `down`, and any GPUs cut off.

    `down` lists them with commas, as `evaluate --down` does. Nothing is saved.
    """
    return reply(await _outage(call))


async def worst_pairs(call: Call) -> web.Response:
    """The worst two switches to lose together that are found, and how many pairs were tried."""
    return reply(
        await call.request.app[DESIGNS].simulated(
            call, partial(_tried, methodcaller("worst_pairs"))
        )
    )


async def outage_part(request: web.Request) -> web.Response:
    """The same as HTML."""
    section = outage_section(await _outage(Call(request)))
    return web.Response(text=pages.render("outage.html", section=section), content_type="text/html")


async def _outage(call: Call) -> Outage:
    await call.campaigns.header(call.team, call.id)
    query = call.query(OutageQuery)
    work = partial(_tried, methodcaller("outage", [query.down], query.stage))
    return cast(Outage, await call.request.app[DESIGNS].simulated(call, work))


def _tried(ask: Callable[["Trials"], T], campaign: Campaign, result: Result) -> T:
    from fabricsearch.report.trials import tried
    from fabricsearch.service.pool.kernels import with_kernels

    return with_kernels(partial(tried, ask, campaign, result), "final")


_WIRING = "/v1/campaigns/{id}/results/{key}"
OPERATIONS = [
    Operation("GET", f"{_WIRING}/outage", outage, Outage, OutageQuery),
    Operation("GET", f"{_WIRING}/worst-pairs", worst_pairs, WorstPairs),
]
