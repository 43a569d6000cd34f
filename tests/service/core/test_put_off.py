"""Wirings that the search has put off as too slow outlive its breeder."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


async def around_a_new_breeder(world):
    """The status's `search` before and after an extension, where the dear wirings are fastest."""
    physics, usual = world.physics, world.physics.result

    def result(key, *arguments):
        scored = usual(key, *arguments)
        return replace(scored, step_time_s=0.6) if physics.is_dear(scored.design) else scored

    physics.is_dear, physics.result = lambda design: physics.key_of(design)[5] < "4", result
    physics.is_over_allowance = lambda rivals: rivals.most_s is not None
    campaign = await world.submit(campaign_named("slow", 100))
    before = await world.finished(campaign)
    await asyncio.sleep(30)
    await api_of(world).extend("team", campaign, 101)
    return before.search, (await world.finished(campaign)).search


@simulated()
async def test_a_new_breeder_keeps_the_wirings_that_the_status_named(world):
    before, after = await around_a_new_breeder(world)
    assert after.too_slow >= len(before.unscored) > 1
    assert len({r.design for r in before.unscored} - {r.design for r in after.unscored}) <= 1


@simulated()
async def test_a_new_breeder_keeps_every_wiring_that_was_put_off(world):
    before, after = await around_a_new_breeder(world)
    assert after.too_slow >= before.too_slow
