"""A search that has not settled carries on by itself, within the user's limits."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from fabricsearch.search.explorer import Explorer
from fabricsearch.service.server.breeder import limits
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named

FIRST, LEAST, SETTLES_AT = 40, 100, 200


@pytest.fixture(autouse=True)
def _settles_soon(monkeypatch):
    """A real verdict takes 10,000 evaluations."""
    usual = Explorer.trust

    def trust(self):
        found = usual(self)
        return replace(found, verdict="settled" if found.evaluations >= SETTLES_AT else "moving")

    monkeypatch.setattr(Explorer, "trust", trust)
    monkeypatch.setattr(limits, "SETTLED_EVALUATIONS", LEAST)


def _campaign(**search):
    return campaign_named("patient", FIRST).varied(search={"until": "settled"} | search)


@pytest.mark.parametrize(
    ("search", "budgets", "verdict"),
    [
        ({"until": "budget"}, [40], "moving"),
        ({}, [40, 100, 150, 225], "settled"),
        ({"max_evaluations": 120}, [40, 100, 120], "moving"),
        ({"max_evaluations": 10}, [40], "moving"),
    ],
)
def test_it_is_done_only_when_settled_or_at_its_most(search, budgets, verdict):
    @simulated(workers=1, evaluators=2, screen_s=0.2)
    async def run(world):
        campaign, seen = await world.submit(_campaign(**search)), {}
        while (status := await world.status(campaign)).active:
            seen[status.budget] = None
            await asyncio.sleep(0.2)
        assert list(seen) == budgets and status.spent == status.budget == budgets[-1]
        assert (status.state, status.stopped_because) == ("done", "budget")
        assert status.search.verdict == verdict

    run()


def test_carrying_on_raises_no_limit_even_across_a_takeover_but_a_users_extension_does():
    @simulated(workers=1, evaluators=2, screen_s=0.2)
    async def run(world):
        campaign = await world.submit(_campaign(max_minutes=1))
        while (await world.status(campaign)).budget == FIRST:
            await asyncio.sleep(0.2)
        for name, server in list(world.servers.items()):
            server.kill()
            world.start_server(name)
        status = await world.finished(campaign)
        assert status.budget > 3 * FIRST and 60 <= status.ran_s < 90
        await api_of(world).extend(None, campaign, 2 * status.budget)
        assert (await world.finished(campaign, 1200)).spent > status.budget

    with mock.patch.dict(globals(), SETTLES_AT=10**6):
        run()


def test_it_ends_unsettled_if_the_store_takes_no_new_work():
    @simulated(workers=1, evaluators=2, screen_s=0.2)
    async def run(world):
        campaign = await world.submit(_campaign())
        with mock.patch("fabricsearch.service.common.room.NEW_WORK_SHARE", -1):
            status = await world.finished(campaign)
        assert (status.state, status.budget, status.search.verdict) == ("done", FIRST, "moving")

    run()
