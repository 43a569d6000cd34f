"""A worker can save a result that nobody asked of it. That is an open bug."""

import pytest

from fabricsearch.service.wire.protocol import Stored
from tests.service.core.test_workers_rights import answers_to
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


@pytest.mark.xfail(
    strict=True, raises=pytest.RaisesGroup(AssertionError), reason="results need no lease"
)
@simulated(servers=1)
async def test_it_saves_nothing_in_a_running_campaign_that_gave_it_no_task(world):
    campaign = await world.submit(campaign_named("running", 10**6))
    await world.until(lambda: world.store.results[campaign])
    invented = world.store.results[campaign][0] | {"key": "f" * 32}
    assert Stored not in await answers_to(world, campaign, invented)
