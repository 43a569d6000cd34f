"""A pick outlives archiving, so no moment of archiving refuses it."""

from types import SimpleNamespace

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
