"""A step that gives no sign of progress gets longer at each try."""

import json

import pytest
from msgspec.structs import replace

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated, wirings
from tests.service.simulation import users
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

LIMIT_S = 3


async def search_with_one_step_of(limits, world):
    """The campaign, once it has ended, and that wiring's key."""
    physics, seen = world.physics, {}

    def kind_of(key):
        return "hangs in building" if seen.setdefault(key, len(seen)) == 10 else "plain"

    def result(key, *arguments, usual=physics.result):
        """It is far behind the front, or its re-check would build it again."""
        scored = usual(key, *arguments)
        return replace(scored, step_time_s=99, cost=10**6) if seen.get(key) == 10 else scored

    physics.limit_s, physics.building_hangs_s, physics.kind_of = LIMIT_S, limits * LIMIT_S, kind_of
    physics.result = result
    await world.finished(campaign := await world.submit(campaign_named("long step", 20)))
    return campaign, [*seen][10]


@pytest.mark.parametrize(
    "limits",
    [
        1.9,
        pytest.param(
            2.1,
            marks=pytest.mark.xfail(
                strict=True,
                raises=pytest.RaisesGroup(AssertionError),
                reason="it is taken for a step that hangs, until the campaign is extended",
            ),
        ),
    ],
)
def test_a_step_that_passes_the_limit_gets_its_score(limits):
    @simulated()
    async def scenario(world):
        campaign, key = await search_with_one_step_of(limits, world)
        assert key in wirings(world, campaign)
        assert not (await world.status(campaign)).search.left_out

    scenario()


@simulated()
async def test_each_extension_gives_it_one_longer_try(world):
    campaign, key = await search_with_one_step_of(4.5, world)
    for limits in 3, 4, 5:
        [left_out], began = (await world.status(campaign)).search.left_out, now()
        assert left_out.overruns == limits - 1
        await users.extend(world, campaign, 20 + limits, cancel_first=False)
        status = await world.finished(campaign)
        assert now() - began < (limits + 2) * LIMIT_S
    assert key in wirings(world, campaign) and not status.search.left_out


@simulated()
async def test_a_user_who_asks_again_gets_a_longer_try(world):
    campaign, physics, design = await put_away(world), world.physics, CableList(csv="own")
    physics.limit_s, physics.building_hangs_s = LIMIT_S, 2.5 * LIMIT_S
    physics.kind_of = lambda _: "hangs in building"
    with pytest.raises(Unbuildable, match="Try 2 hung"):
        await api_of(world).evaluate(None, campaign, design, "screen")
    saved = await api_of(world).evaluate(None, campaign, design, "screen")
    assert json.loads(saved)["outcome"] == "scored"
