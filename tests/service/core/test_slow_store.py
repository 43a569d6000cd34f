"""On slow disks a read of the store takes seconds, so a repeated change must make few in a row."""

import asyncio

import pytest

from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

READ_S = 0.25
"""Far more than anything else takes here, and too little for a lease to lapse."""


async def reads_in_a_row(world, change):
    """Of its repeat, on a finished campaign that the server does not follow."""
    api, link = api_of(world), world.servers["server-0"].store
    await world.finished((await change(api)).id)
    await asyncio.sleep(30)

    async def slow(*spans, read=link.read):
        await asyncio.sleep(READ_S)
        return await read(*spans)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(link, "read", slow)
        began_s = now()
        assert (await change(api)).state == "done"
        return round((now() - began_s) / READ_S)


@simulated()
async def test_a_repeated_submission_makes_two_reads_in_a_row(world):
    text = campaign_named("repeated", 20)
    assert await reads_in_a_row(world, lambda api: api.submit("team", text, "key")) == 2


@simulated()
async def test_a_repeated_extension_makes_two_reads_in_a_row(world):
    campaign = await world.submit(campaign_named("extended", 20))
    assert await reads_in_a_row(world, lambda api: api.extend("team", campaign, 40)) == 2
