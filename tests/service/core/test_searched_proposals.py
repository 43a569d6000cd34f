"""The search notes that it has built the wiring of a list whose counts are not checked."""

import msgspec

from fabricsearch.fabric.design import CableList
from fabricsearch.report.point import points
from fabricsearch.report.proposed import given_names
from fabricsearch.service.reuse.own import read_proposals
from fabricsearch.simulate.result import Result
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation import users
from tests.service.simulation.world import campaign_named


@simulated(wirings=12)
async def test_a_list_that_came_first_can_be_picked_once_the_search_reaches_its_wiring(world):
    async def is_unchecked():
        names = given_names(await read_proposals(api._store, campaign))
        return points([msgspec.json.decode(saved, type=Result)], names)[0].is_unchecked

    api, campaign = api_of(world), await world.submit(campaign_named("early", 1))
    await world.finished(campaign)
    saved = await api.evaluate(None, campaign, CableList(csv="vendor"), "screen")
    await users.propose(world, campaign, msgspec.json.decode(saved), "vendor", False)
    assert await is_unchecked()
    await api.extend(None, campaign, 100)
    assert (await world.finished(campaign)).wirings == 12
    assert not await is_unchecked()
