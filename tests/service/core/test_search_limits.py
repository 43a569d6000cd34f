"""A search ends at its limit of minutes or core-hours, if that comes before its count."""

import asyncio
from unittest import mock

import pytest

from fabricsearch.prose.text import duration
from fabricsearch.report.progress import progress_line
from fabricsearch.service.log import layout
from fabricsearch.store.base import Unavailable
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

BUDGET = 100_000


def _limited(**limits):
    campaign = campaign_named("limited", BUDGET)
    return campaign.model_copy(update={"search": campaign.search.model_copy(update=limits)})


@pytest.mark.parametrize(
    ("limit", "reason"),
    [({"max_minutes": 0.4}, "minutes"), ({"max_core_hours": 0.012}, "core_hours")],
)
def test_a_limit_holds_across_a_takeover_and_grows_with_an_extension(limit, reason):
    spent = []

    @simulated(workers=1, evaluators=2, screen_s=0.2)
    async def search(world):
        campaign = await world.submit(_limited(**limit))
        if spent:
            await asyncio.sleep(15)
            midway = await world.status(campaign)
            assert 0.4 < midway.limit_share < 0.7 and 6 < midway.limit_left_s < 16
            for name, server in list(world.servers.items()):
                server.kill()
                world.start_server(name)
        status = await world.finished(campaign)
        assert (status.state, status.stopped_because) == ("done", reason)
        assert status.saved["fine"] and status.budget == BUDGET
        spent.append(status.spent)
        if len(spent) == 1:
            await api_of(world).extend(None, campaign, 10 * BUDGET)
            await asyncio.sleep(10)
            assert (await api_of(world).status(None, campaign)).spent > status.spent + 20

    search()
    search()
    calm, taken_over = spent
    assert 50 < taken_over < 1.25 * calm < 1000


@pytest.mark.parametrize("off_s", [3600, -3600])
def test_a_new_owner_s_wall_clock_neither_adds_minutes_nor_forgets_them(off_s):
    @simulated(workers=1, evaluators=2, screen_s=0.2)
    async def search(world):
        with mock.patch("time.time", lambda: 1.8e9 + now()):
            campaign = await world.submit(_limited(max_minutes=1))
            await asyncio.sleep(30)
        with mock.patch("time.time", lambda: 1.8e9 + now() + off_s):
            for name, server in list(world.servers.items()):
                server.kill()
                world.start_server(name)
            await asyncio.sleep(15)
            assert 0.5 < (await world.status(campaign)).limit_share < 0.76
            status = await world.finished(campaign)
        assert status.stopped_because == "minutes" and 60 <= status.ran_s < now()
        assert progress_line(status).endswith(f"in {duration(status.ran_s)}")

    search()


@pytest.mark.parametrize("limit", [{"max_minutes": 0.05}, {"max_core_hours": 0.001}])
def test_an_extension_gets_its_share_though_rechecks_ran_far_past_the_limit(limit):
    @simulated(workers=1, evaluators=2, screen_s=0.2)
    @mock.patch("time.time", lambda: 1.8e9 + now())
    async def search(world):
        world.physics.seconds_for = lambda key, stage: 0.2 if stage == "screen" else 2
        status = await world.finished(campaign := await world.submit(_limited(**limit)))
        assert status.core_seconds["fine"] + status.core_seconds["final"] > 4
        await api_of(world).extend(None, campaign, 2 * BUDGET)
        assert (await world.finished(campaign)).spent > status.spent

    search()


@simulated(workers=1, evaluators=2, screen_s=0.2)
async def test_reading_the_log_takes_none_of_an_extension_s_minutes(world):
    status = await world.finished(campaign := await world.submit(_limited(max_minutes=0.1)))
    world.replay_s = 5 / len(world.store.results[campaign])
    await api_of(world).extend(None, campaign, BUDGET * 3 // 2)
    assert (await world.finished(campaign)).spent > status.spent + 10


@simulated()
async def test_extensions_by_an_amount_all_add_though_they_come_at_once_and_are_repeated(world):
    campaign = await world.submit(campaign_named("extended", 1000))
    await asyncio.gather(
        *(
            api_of(world, server).extend_by(None, campaign, 100, key)
            for key in "abc"
            for server in world.servers
        )
    )
    assert (await world.status(campaign)).budget == 1300


@pytest.mark.parametrize("has_landed", [False, True])
@pytest.mark.parametrize("key", ["mine", None])
def test_an_extension_adds_once_if_another_lands_while_its_commit_is_unanswered(key, has_landed):
    @simulated()
    async def scenario(world):
        api, campaign = api_of(world), await world.submit(campaign_named("extended", BUDGET))
        control, usual = layout.named(layout.CONTROLS, campaign), api._store.commit

        async def commit(transaction):
            if control not in dict(transaction.puts):
                return await usual(transaction)
            api._store.commit = usual
            if has_landed:
                await usual(transaction)
            await api_of(world, "server-1").extend_by(None, campaign, 100)
            raise Unavailable("the leader has gone")

        api._store.commit = commit
        assert (await api.extend_by(None, campaign, 100, key)).budget == BUDGET + 200

    scenario()
