"""Campaigns while servers of two simulator versions overlap, and after the old ones have gone."""

import asyncio
import json
from unittest import mock

import msgspec
import pytest

from fabricsearch.fabric.design import CableList, Design
from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.common.versions import is_older
from fabricsearch.service.ownership.plan import GONE_S
from fabricsearch.simulate.result import SIMULATOR, STAGES
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named

NEWER = {stage: f"{stage}-100" for stage in STAGES}
OLDER = {stage: f"{stage}-1" for stage in STAGES}


async def restart(world, name, simulators):
    world.servers[name].kill()
    await asyncio.sleep(1)
    with mock.patch("fabricsearch.service.assembly.SIMULATOR", simulators):
        world.start_server(name)
        await asyncio.sleep(3)


def test_versions_are_ordered_by_their_numbers():
    assert is_older(SIMULATOR, NEWER) and is_older(SIMULATOR | {"fine": "fine-1"}, SIMULATOR)
    assert not is_older(NEWER, SIMULATOR) and not is_older(SIMULATOR, SIMULATOR)


@simulated(servers=3, screen_s=0.2)
async def test_a_campaign_runs_until_its_last_server_is_upgraded_and_then_says_why_it_ended(world):
    campaign = await world.submit(campaign_named("overtaken", 20_000))
    for name in ("server-0", "server-1"):
        await restart(world, name, NEWER)
    before = await api_of(world).status(None, campaign)
    await asyncio.sleep(2 * GONE_S)
    after = await api_of(world).status(None, campaign)
    assert (after.state, after.message) == ("running", None) and after.spent > before.spent

    await restart(world, "server-2", NEWER)
    for name in world.servers:
        status = await api_of(world, name).status(None, campaign)
        assert (status.state, status.stopped_because) == ("failed", "upgrade")
        assert all(word in status.message for word in (SIMULATOR["fine"], NEWER["fine"], "--from"))
        assert status.spent >= after.spent and status.finished_at and status.final_position
    with pytest.raises(Conflict, match="--from"):
        await api_of(world).extend(None, campaign, 30_000)
    await checks.check_results(world, campaign)
    assert (await api_of(world).archive(None, campaign, world.store.revision)).archived
    await checks.check_front(world, campaign, "screen")


@simulated(screen_s=0.2)
async def test_a_campaign_outlasts_a_restart_of_its_last_server_but_not_its_loss(world):
    campaign = await world.submit(campaign_named("waits", 20_000))
    await restart(world, "server-0", NEWER)
    world.servers["server-1"].kill()
    await asyncio.sleep(GONE_S / 2)
    waiting = await api_of(world).status(None, campaign)
    assert waiting.state == "running" and waiting.screens_per_s is None
    assert "waiting for a server" in waiting.message
    await restart(world, "server-1", SIMULATOR)
    await asyncio.sleep(2 * GONE_S)
    assert (await api_of(world).status(None, campaign)).spent > waiting.spent
    world.servers["server-1"].kill()
    assert (await world.finished(campaign, GONE_S + 5)).stopped_because == "upgrade"

    await restart(world, "server-1", SIMULATOR)
    resumed = await api_of(world).extend(None, campaign, 20_000)
    await asyncio.sleep(5)
    status = await api_of(world).status(None, campaign)
    assert (status.state, status.message) == ("running", None) and status.spent > resumed.spent


@simulated(screen_s=0.2)
async def test_an_older_server_never_ends_a_campaign(world):
    campaign = await world.submit(campaign_named("ahead", 20_000))
    await asyncio.sleep(2)
    for name in world.servers:
        await restart(world, name, OLDER)
    await asyncio.sleep(4 * GONE_S)
    status = await world.status(campaign)
    assert status.state == "running" and "waiting for a server" in status.message


@simulated()
async def test_an_old_campaign_answers_for_what_it_holds_and_refuses_the_rest(world):
    campaign = await put_away(world)
    for name in world.servers:
        await restart(world, name, NEWER)
    api = api_of(world)
    assert await api.evaluate(None, campaign, CableList(csv="by an old worker"), "screen")
    for worker in world.workers:
        worker.kill()
    world.start_worker(simulators=NEWER)
    await asyncio.sleep(2)
    saved = world.store.results[campaign][0]
    design = msgspec.convert(saved["design"], Design)
    assert json.loads(await api.evaluate(None, campaign, design, "screen")) == saved
    for request in (
        api.evaluate(None, campaign, CableList(csv="new"), "screen"),
        api.extend(None, campaign, 500),
    ):
        with pytest.raises(Conflict, match="--from"):
            async with asyncio.timeout(2):
                await request
    assert (await api.status(None, campaign)).state == "done"


@simulated()
async def test_no_request_is_passed_to_a_server_of_another_release(world):
    """It would read an upload by its own rules, and make a page for its own scripts."""
    bred = await world.submit(campaign_named("old", 20_000))
    await asyncio.sleep(2)
    campaigns = [bred, *(f"{number:012x}" for number in range(30))]

    def asked(name):
        homes = world.servers[name].server.homes
        return {ask(each) for each in campaigns for ask in (homes.home_of, homes.mirror_of)}

    first, second, *_ = world.servers
    await restart(world, first, NEWER)
    await asyncio.sleep(GONE_S)
    assert asked(first) == {None}
    await restart(world, second, NEWER)
    await asyncio.sleep(GONE_S)
    assert {None} < asked(first) | asked(second) <= {None, first, second}
