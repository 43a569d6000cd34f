"""A repeated request to archive goes on from what the last one had read."""

import contextlib
import itertools
from unittest import mock

from fabricsearch.fabric.design import CableList
from fabricsearch.store.base import Unavailable
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation.scenario import small_limits


@simulated(servers=1)
async def test_archiving_ends_though_no_request_lasts_to_the_logs_end(world):
    campaign, api = await put_away(world, 20), api_of(world)
    for number in range(150):
        await api.evaluate(None, campaign, CableList(f"mine {number}"), "screen")
    read = api._store.read

    async def fail_before_long(*spans):
        if next(reads) > 25:
            raise Unavailable("no majority")
        return await read(*spans)

    with small_limits(), mock.patch.object(api._store, "read", fail_before_long):
        for _ in range(40):
            reads = itertools.count()
            with contextlib.suppress(Unavailable):
                await api.archive(None, campaign, world.copy_of(campaign))
    assert (await world.status(campaign)).archived
