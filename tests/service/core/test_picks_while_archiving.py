"""A pick outlives archiving, so no moment of archiving refuses it."""

from contextlib import suppress
from copy import deepcopy
from types import SimpleNamespace

from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.server.reader.view import View, read_header
from fabricsearch.service.server.web.sources import WholeLogs, read_sources
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated


@simulated()
async def test_a_campaign_may_be_archived_between_two_reads_of_its_overview(world):
    api, campaign = api_of(world), await put_away(world)

    async def front(*arguments, read=api.front):
        await api.archive(None, campaign, world.copy_of(campaign))
        return await read(*arguments)

    api.front, backend = front, SimpleNamespace(campaigns=api, store=api._store)
    sources = await read_sources(backend, WholeLogs(backend), campaign, "fine")
    assert sources.status.archived and sources.overview().every_result


@simulated()
async def test_a_front_that_archiving_overtakes_is_exact_or_refused(world):
    """Orders bring beaten results back, which only the log and the archive's own tally hold."""
    api, campaign = api_of(world), await put_away(world)
    header = await read_header(api._store, campaign)
    early, late = (View(api._store, campaign, header) for _ in range(2))
    async for _ in late.follow():
        pass
    async for _ in early.follow():
        pass
    orders, tally = early.tally.overruling(early.tally.position), late.tally
    half = early.tally.overruling(sorted(o.position for o in orders.by_key.values())[-2])
    exact = {
        each.position: {*await early.payable_front("screen", deepcopy(tally), each)}
        for each in (orders, half)
    }
    assert exact[orders.position] - {*tally.stages["screen"].kept()}
    await api.archive(None, campaign, world.copy_of(campaign))
    assert {*await late.payable_front("screen", deepcopy(tally), orders)} == exact[orders.position]
    with suppress(Archived):
        assert {*await late.payable_front("screen", deepcopy(tally), half)} == exact[half.position]
