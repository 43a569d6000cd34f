"""A breeder may leave while a reader looks a result up in its view."""

import json

from fabricsearch.service.server.reader.view import read_header
from tests.service.core.test_campaigns import fresh_api
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


@simulated()
async def test_a_saved_result_is_found_if_the_breeder_leaves_as_its_index_is_refreshed(world):
    campaign = await world.submit(campaign_named("long", 10**6))
    await world.until(lambda: len(world.store.results[campaign]) > 100)
    api = await fresh_api(world)
    saved = next(each for each in world.store.results[campaign] if each["stage"] == "bound")
    view = api._views.new(campaign, await read_header(api._store, campaign), is_indexed=True)
    refreshes = []

    async def refresh(usual=view.refresh):
        refreshes.append(await usual())
        if len(refreshes) == 2:
            api._views.withdraw(view)

    view.refresh = refresh
    api._views.share(view)
    found = await api.lookup(None, campaign, "bound", saved["key"])
    assert len(refreshes) >= 2
    assert found and json.loads(found)["position"] == saved["position"]
