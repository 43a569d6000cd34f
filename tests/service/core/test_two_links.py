"""A worker may reach one server by two addresses, and then closes either connection."""

import asyncio

from fabricsearch.service.wire.protocol import Routes
from tests.service.core.test_workers_rights import idle_worker
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


def campaigns_in(heard):
    return [each for each in heard if isinstance(each, Routes)][-1].campaigns


@simulated(servers=1)
async def test_the_link_that_stays_open_hears_of_every_campaign(world):
    with idle_worker(world) as (_, heard):
        with idle_worker(world):
            missed = await world.submit(campaign_named("missed", 10**6))
            await asyncio.sleep(2)
        await asyncio.sleep(1)
        assert missed in campaigns_in(heard)
        later = await world.submit(campaign_named("later", 10**6))
        await asyncio.sleep(2)
        assert later in campaigns_in(heard)
    for campaign in missed, later:
        world.cancelled.add(campaign)
        await world.call(lambda api, campaign=campaign: api.cancel(None, campaign))
