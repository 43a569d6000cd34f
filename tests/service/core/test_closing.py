"""A campaign is closed to evaluations while it is downloaded, so that archiving it succeeds."""

import asyncio
import contextlib
import itertools
import json
import time
from unittest import mock

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.errors import Conflict, NotFound
from fabricsearch.service.server.archiving import Copy
from fabricsearch.service.server.reader.prefix import prefix_named
from tests.service.core.test_campaigns import api_of, fresh_api
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named


async def put_away(world, name):
    await world.finished(campaign := await world.submit(campaign_named(name, 40)))
    await asyncio.sleep(5)
    return campaign


def evaluate(world, campaign, text):
    return api_of(world, "server-1").evaluate(None, campaign, CableList(csv=text), "screen")


@simulated()
async def test_an_archive_succeeds_at_once_beside_users_who_never_stop(world):
    async def keep_evaluating(campaign, name):
        for number in itertools.count():
            with contextlib.suppress(Conflict):
                await evaluate(world, campaign, f"{name} {number}")

    for is_full in (False, True):
        campaign, api = await put_away(world, f"full {is_full}"), api_of(world)
        users = [asyncio.create_task(keep_evaluating(campaign, name)) for name in "abc"]
        await asyncio.sleep(3)
        closed = await api.close(None, campaign, 600)
        await asyncio.sleep(5)
        assert checks.newest_position(world, campaign) == prefix_named(closed.cursor).position
        world.store.is_full = is_full
        for user in users:
            user.cancel()
        assert (
            await api.archive(None, campaign, world.copy_of(campaign, prefix_named(closed.cursor)))
        ).archived


@simulated()
async def test_it_opens_again_when_told_when_extended_or_by_itself(world):
    campaign, api = await world.submit(campaign_named("closed", 20)), api_of(world)
    await api.close(None, campaign, 60)
    known = await evaluate(world, campaign, "while it runs")
    await world.finished(campaign)
    ways = {
        "told": lambda: api.close(None, campaign, 0),
        "lapsed": lambda: asyncio.sleep(60),
        "extended": lambda: api.extend(None, campaign, 30),
    }
    for name, reopen in ways.items():
        await api.close(None, campaign, 60)
        assert await evaluate(world, campaign, "while it runs") == known
        with pytest.raises(Conflict, match="again within 60 s"):
            await evaluate(world, campaign, name)
        await reopen()
        await asyncio.gather(*(evaluate(world, campaign, f"{name} {n}") for n in range(3)))
    assert (await world.finished(campaign)).spent == 30


@simulated()
async def test_a_copy_of_some_stages_is_refused_though_it_ends_where_the_log_does(world):
    campaign, api = await put_away(world, "an old program's"), await fresh_api(world)
    await evaluate(world, campaign, "the last result is a screen")

    async def copy_of(stage):
        lines = b"".join([page async for page in api.results(None, campaign, stage)]).splitlines()
        last = json.loads(lines[-1])
        assert last["position"] == checks.newest_position(world, campaign)
        return Copy(prefix_named(last["cursor"]), len(lines))

    partial, enough = [await copy_of(None), await copy_of("screen")], await copy_of("all")
    for is_archived in (False, True):
        for copy in partial:
            with pytest.raises(Conflict, match=f"but that copy has {copy.results}:"):
                await api.archive(None, campaign, copy)
        assert (await api.status(None, campaign)).archived == is_archived
        assert (await api.archive(None, campaign, enough)).archived


@simulated()
async def test_a_user_s_verdict_after_the_download_refuses_the_archive(world):
    campaign, api = await put_away(world, "asked again"), api_of(world)
    copied = prefix_named((await api.status(None, campaign)).cursor)
    await api.evaluate(None, campaign, CableList(csv="late"), "final")
    for upto in (copied, copied.position):
        with pytest.raises(Conflict, match="archive again"):
            await api.archive(None, campaign, world.copy_of(campaign, upto))


@pytest.mark.parametrize("off_s", [3600, -3600])
@pytest.mark.parametrize("closer", ["lives", "restarts", "dies"])
def test_a_closing_lasts_its_time_whatever_wall_clocks_say(off_s, closer):
    @simulated()
    async def close(world):
        campaign = await put_away(world, "closed")
        with mock.patch("time.time", lambda real=time.time: real() + off_s):
            await api_of(world, "server-0").close(None, campaign, 60)
        if closer != "lives":
            world.servers["server-0"].kill()
        if closer == "restarts":
            world.start_server("server-0")
        await asyncio.sleep(55)
        with pytest.raises(Conflict, match="again within 60 s"):
            await evaluate(world, campaign, "early")
        await asyncio.sleep(60 if closer == "dies" else 7)
        await evaluate(world, campaign, "late")

    close()


@simulated()
async def test_a_campaign_that_is_deleted_during_an_upload_is_not_called_archived(world):
    campaign, api = await put_away(world, "deleted"), api_of(world)
    await api.delete("team", campaign)
    with pytest.raises(NotFound):
        await api.takes_room(None, campaign, CableList(csv="a,b\n" * 5000))
