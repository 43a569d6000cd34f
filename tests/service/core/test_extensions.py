"""Only a user raises a campaign's limits, by what that user asks."""

import asyncio
from random import Random

import pytest

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.model import MAX_EVALUATIONS
from fabricsearch.service.pool.events import OUT_OF_MEMORY
from tests.service.core.test_campaigns import api_of
from tests.service.core.test_until_settled import FIRST, _campaign
from tests.service.core.test_until_settled import _settles_soon as _settles_soon
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named

SLACK_S = 12
"""Screens under way and re-checks finish after a limit."""


@pytest.mark.parametrize("seed", range(8))
def test_random_cancels_and_extensions_allow_only_the_time_that_was_asked_for(seed, monkeypatch):
    """The model's limit grows as the largest budget does, unless the search has raised that."""
    monkeypatch.setattr("tests.service.core.test_until_settled.SETTLES_AT", 10**6)

    @simulated(workers=1, evaluators=2, screen_s=0.2)
    async def run(world):
        dice, api, allowed_s, largest = Random(seed), api_of(world), 60.0, FIRST
        campaign = await world.submit(_campaign(max_minutes=1))
        for _ in range(4):
            await asyncio.sleep(dice.uniform(5, 10))
            status = await api.cancel(None, campaign)
            largest = max(largest, status.budget)
            budget = dice.choice([largest, largest + 1, largest + 30, status.spent])
            await api.extend(None, campaign, max(budget, status.spent))
            allowed_s *= max(1, budget / largest)
            largest = max(largest, budget)
        status = await api.cancel(None, campaign)
        largest = max(largest, status.budget)
        await api.extend(None, campaign, largest + 1)
        allowed_s *= 1 + 1 / largest
        while (status := await world.status(campaign)).active and status.limit_share < 1:
            await asyncio.sleep(0.2)
        assert allowed_s - 1 < status.ran_s < allowed_s + SLACK_S

    run()


@simulated(workers=1, evaluators=2, screen_s=0.2)
async def test_a_search_that_would_carry_on_can_be_finished_early_and_then_resumed(world):
    api, campaign = api_of(world), await world.submit(_campaign())
    while (await world.status(campaign)).spent <= FIRST + 5:
        await asyncio.sleep(0.2)
    spent = (await api.cancel(None, campaign)).spent
    await api.extend(None, campaign, spent)
    status = await world.finished(campaign)
    assert (status.state, status.spent, status.budget) == ("done", spent, spent)
    assert status.saved["fine"] and not status.search.unchecked
    await api.extend_by(None, campaign, 1)
    assert (await world.finished(campaign)).search.verdict == "settled"


@pytest.mark.parametrize("budget", [MAX_EVALUATIONS, 600_000])
def test_a_timed_campaign_gets_as_long_again_at_the_largest_budget(budget):
    @simulated(workers=1, evaluators=2, screen_s=0.2)
    async def run(world):
        timed = campaign_named("timed", budget).varied(search={"max_minutes": 0.5})
        first = await world.finished(campaign := await world.submit(timed))
        with pytest.raises(InputError, match="at most"):
            await api_of(world).extend_by(None, campaign, budget + 1)
        assert (await api_of(world).extend_by(None, campaign, budget)).budget == MAX_EVALUATIONS
        second = await world.finished(campaign)
        assert (first.stopped_because, second.stopped_because) == ("minutes", "minutes")
        assert second.spent == pytest.approx(2 * first.spent, rel=0.25)

    run()


@pytest.mark.parametrize("step", ["fine", "screen"])
def test_extending_a_running_campaign_tries_again_what_was_left_out(step):
    @simulated(workers=1, screen_s=0.2)
    async def run(world):
        [small] = world.workers
        campaign = await world.submit(campaign_named("long", 2000))
        await world.until(lambda: len(world.store.results[campaign]) > 20)
        small.pool.crashes_in = {step: OUT_OF_MEMORY}
        while not ((search := (await world.status(campaign)).search) and search.left_out):
            await asyncio.sleep(0.2)
        small.pool.crashes_in = {}
        await asyncio.sleep(5)
        assert (await world.status(campaign)).active
        await api_of(world).extend_by(None, campaign, 1)
        assert (await world.finished(campaign, 2000)).search.left_out == []

    run()


@simulated(workers=1, evaluators=2, screen_s=0.2)
async def test_an_extension_that_gets_no_more_time_says_what_would(world):
    timed = campaign_named("timed", 10**5).varied(search={"max_minutes": 0.2})
    api, campaign = api_of(world), await world.submit(timed)
    while (await world.status(campaign)).limit_share < 1:
        await asyncio.sleep(0.01)
    await api.extend(None, campaign, (await api.cancel(None, campaign)).spent)
    spent = (await world.finished(campaign)).spent
    await api.extend_by(None, campaign, 500)
    status = await world.finished(campaign)
    assert status.spent == spent and "only with a budget over 100,000" in status.message


@simulated(workers=1, evaluators=2, screen_s=0.2)
async def test_a_campaign_that_no_worker_serves_has_no_time_left(world):
    campaign = await world.submit(campaign_named("stalled", 1000))
    while not (await world.status(campaign)).left_s:
        await asyncio.sleep(0.2)
    for worker in world.workers:
        worker.kill()
    while "waiting for a worker" not in ((status := await world.status(campaign)).message or ""):
        await asyncio.sleep(0.2)
    assert status.left_s is None
