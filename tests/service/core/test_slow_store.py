"""On slow disks a read of the store takes seconds, so a change must make few in a row."""

import asyncio
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from fabricsearch.service.server.reader import view
from tests.service.core.test_campaigns import api_of
from tests.service.core.test_closing import evaluate, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

READ_S = 0.25
"""Far more than anything else takes here, and too little for a lease to lapse."""


@pytest.fixture(autouse=True)
def views_age_in_virtual_time(monkeypatch):
    monkeypatch.setattr(view, "time", SimpleNamespace(monotonic=now))


async def reads_in_a_row(world, change, server="server-0"):
    link = world.servers[server].store

    async def slow(*spans, read=link.read):
        await asyncio.sleep(READ_S)
        return await read(*spans)

    with patch.object(link, "read", slow):
        began_s = now()
        await change(api_of(world, server))
        return round((now() - began_s) / READ_S)


async def reads_of_a_repeat(world, change):
    """Its campaign has finished, and the server does not follow it."""
    await world.finished((await change(api_of(world))).id)
    await asyncio.sleep(30)
    return await reads_in_a_row(world, change)


@simulated()
async def test_a_repeated_submission_makes_two_reads_in_a_row(world):
    text = campaign_named("repeated", 20)
    assert await reads_of_a_repeat(world, lambda api: api.submit("team", text, "key")) == 2


@simulated()
async def test_a_repeated_extension_makes_two_reads_in_a_row(world):
    campaign = await world.submit(campaign_named("extended", 20))
    assert await reads_of_a_repeat(world, lambda api: api.extend("team", campaign, 40)) == 2


@simulated(screen_s=0.2)
async def test_a_running_campaign_s_status_makes_one_read_on_every_server(world):
    campaign = await world.submit(campaign_named("running", 100_000))
    for name in world.servers:
        await api_of(world, name).status("team", campaign)
        await asyncio.sleep(5)
        assert await reads_in_a_row(world, lambda api: api.status("team", campaign), name) == 1


async def reads_of_archiving(world):
    """A user's evaluation has come after its summary, so that is written again."""
    campaign = await put_away(world, "archived")
    await evaluate(world, campaign, "a list")
    await asyncio.sleep(30)
    upto = (await api_of(world).extent("team", campaign))[0]
    return await reads_in_a_row(
        world, lambda api: api.archive("team", campaign, world.copy_of(campaign, upto))
    )


@simulated()
async def test_archiving_makes_as_few_reads_in_a_row_as_a_submission(world):
    assert await reads_of_archiving(world) <= 7
