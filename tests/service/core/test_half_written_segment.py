"""A breeder that dies between the parts of a segment leaves nothing that stops its successor."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest

from fabricsearch.service.common.settings import Settings
from fabricsearch.service.log import layout
from fabricsearch.service.log.damage import note_damage
from fabricsearch.service.log.records import encode
from fabricsearch.service.server.assembly import new_context
from fabricsearch.service.server.breeder.segments import PART_BYTES, Segments
from fabricsearch.store.base import Guard, Transaction
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


@pytest.mark.parametrize("number", [0, 1])
def test_a_successor_replaces_a_full_part_of_a_half_written_segment(number):
    @simulated(workers=0)
    async def run(world):
        campaign, random = await world.submit(campaign_named("long", 100)), Random(0)
        left = encode((False, random.randbytes(PART_BYTES)))
        world.store.apply(Transaction(puts=[(layout.segment(campaign, 0, number), left)]))
        settings = Settings(cluster=world.cluster, name="new", url="new", partitions=4)
        context = new_context(world.servers["server-0"].store, settings)
        segments, own = (
            Segments(context, campaign, Guard(b"no fence", None)),
            random.randbytes(2 * PART_BYTES),
        )
        segments.add(own, "digest")
        writing = asyncio.create_task(
            segments.write(SimpleNamespace(cut=lambda: asyncio.sleep(0, b"")))
        )
        await asyncio.sleep(1)
        assert not writing.done(), writing.exception()
        writing.cancel()
        assert (await anext(segments.read())).of_the_search == own

    run()


@simulated(servers=3, screen_s=0.02)
async def test_the_counts_of_a_campaign_that_fails_on_a_sound_log_do_not_go_back(world):
    campaign = await world.submit(campaign_named("long", 1000))
    await world.until(lambda: len(world.store.results[campaign]) > 500)
    before = await world.status(campaign)
    await note_damage(world.servers["server-0"].store, campaign, ValueError("it keeps failing"))
    await asyncio.sleep(30)
    for each in world.servers.values():
        assert (await each.server.campaigns.status(None, campaign)).spent >= before.spent
