"""An upgrade is stop, install, start. Servers of two releases never share a store."""

import asyncio
import itertools
import json
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from fabricsearch import __version__
from fabricsearch.decision.filters import Question
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.service.common.errors import Conflict, OtherRelease
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.common.versions import is_older, is_outdated
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.server import migrations
from fabricsearch.service.server.api.origins import origin_in
from fabricsearch.service.server.assembly import running
from fabricsearch.service.server.migrations import Format, check_release, migrate
from fabricsearch.service.server.standings import note_standing
from fabricsearch.simulate.result import SIMULATOR, STAGES
from fabricsearch.store.base import Span, Transaction, Unavailable
from fabricsearch.store.sqlite import SqliteStore
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_reuse import quote
from tests.service.core.worlds import simulated
from tests.service.simulation import checks, users
from tests.service.simulation.world import campaign_named


def test_only_the_stages_that_a_campaign_is_pinned_to_can_outdate_it():
    newer, fewer = SIMULATOR | {"fine": "fine-100"}, {"screen": SIMULATOR["screen"]}
    assert is_older(SIMULATOR, newer) and is_outdated(newer)
    assert not (is_older(newer, SIMULATOR) or is_older(SIMULATOR, SIMULATOR))
    assert not (is_outdated(fewer) or is_older(fewer, SIMULATOR) or is_older(SIMULATOR, fewer))


@pytest.mark.parametrize("after_s", [0.3, 2, 5.1])
def test_a_campaign_that_is_stopped_under_load_keeps_its_results_and_says_why_it_ended(after_s):
    @simulated(servers=3, screen_s=0.05)
    async def scenario(world):
        campaign, old = await world.submit(campaign_named("overtaken", 20_000)), SIMULATOR["fine"]
        world.set_trouble(0.05)
        await world.until(lambda: world.acknowledged)
        await asyncio.sleep(after_s)
        await world.upgrade()
        world.set_trouble(0)
        await world.finished(campaign, 10)
        for name in world.servers:
            status = await api_of(world, name).status(None, campaign)
            assert (status.state, status.stopped_because) == ("failed", "upgrade")
            assert all(word in status.message for word in (old, SIMULATOR["fine"], "--from"))
            assert status.spent >= len({each for each in world.acknowledged if "screen" in each})
        with pytest.raises(Conflict, match="--from"):
            await api_of(world).extend(None, campaign, 30_000)
        await checks.check_results(world, campaign)
        assert (await api_of(world).archive(None, campaign, world.copy_of(campaign))).archived
        await checks.check_front(world, campaign, "screen")
        new = await world.submit(campaign_named("new", 30))
        assert (await world.finished(new)).state == "done"

    scenario()


@simulated(servers=3, screen_s=0.2)
async def test_a_campaign_goes_on_if_the_simulators_are_the_same(world):
    campaign = await world.submit(campaign_named("goes on", 200))
    await asyncio.sleep(3)
    assert 0 < (await world.status(campaign)).spent < 200
    await world.upgrade(has_new_scores=False)
    status = await world.finished(campaign)
    assert (status.state, status.spent) == ("done", 200)
    await checks.check_results(world, campaign)
    for stage in STAGES:
        await checks.check_front(world, campaign, stage)


@simulated()
async def test_an_old_campaign_answers_for_what_it_holds_and_refuses_the_rest(world):
    campaign = await put_away(world)
    await world.upgrade()
    await asyncio.sleep(2)
    api = api_of(world)
    saved = next(result for result in world.store.results[campaign] if result["stage"] == "screen")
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
async def test_what_was_settled_before_archiving_is_not_settled_under_a_newer_simulator(world):
    campaign, api = await put_away(world, 30), api_of(world)
    standing = await users.settle(api, campaign, Question())
    await note_standing(api._store, campaign, Question(), standing, [])
    await api.archive(None, campaign, world.copy_of(campaign))
    assert (await users.settle(api, campaign, Question())).settled
    await world.upgrade()
    standing = await users.settle(api_of(world), campaign, Question())
    assert not standing.settled and "older simulator" in standing.problem


def beat_as_0_5_0(world, beat):
    presence = {"owner": "old/1", "url": "old", "simulators": {}, "workers": 0, "beat": beat}
    world.store.apply(Transaction(puts=[(layout.named(layout.SERVERS, "old"), encode(presence))]))


@simulated()
async def test_a_server_is_refused_beside_one_of_another_release_but_not_its_last_heartbeat(world):
    async def keep_beating():
        for beat in itertools.count():
            beat_as_0_5_0(world, beat)
            await asyncio.sleep(0.25)

    store, beating = world.servers["server-0"].store, asyncio.create_task(keep_beating())
    await asyncio.sleep(5)
    with pytest.raises(OtherRelease, match=f"0.5.0 or earlier is running.* {__version__}: stop"):
        await check_release(store, "new")
    homes = world.servers["server-0"].server.homes
    assert "old" not in {homes.home_of(f"{number:012x}") for number in range(30)}
    beating.cancel()
    await check_release(store, "new")


@simulated()
async def test_a_server_is_refused_once_a_later_release_has_had_the_store(world):
    world.store.apply(Transaction(puts=[(layout.FORMAT, encode(Format("0.100.0", 99)))]))
    with pytest.raises(OtherRelease, match=r"install 0\.100\.0 or later"):
        await check_release(world.servers["server-0"].store, "server-0")


@pytest.mark.parametrize("other", ["a later store", "a running server"])
async def test_a_server_that_will_be_refused_takes_no_request_first(other, tmp_path):
    store = SqliteStore(tmp_path / "store.db")
    presence = {"owner": "old/1", "url": "old", "simulators": {}, "workers": 0, "beat": 0}
    entries = {
        "a later store": (layout.FORMAT, encode(Format("0.100.0", 99))),
        "a running server": (layout.named(layout.SERVERS, "old"), encode(presence)),
    }
    await store.commit(Transaction(puts=[entries[other]]))
    before = await store.read(Span(b"\0", b"\xff"))
    settings = Settings(cluster="first", name="s", url="s", partitions=2)
    with mock.patch(
        "fabricsearch.service.server.assembly._take_part", lambda *_: asyncio.sleep(60)
    ):
        async with running(store, settings) as server:
            with pytest.raises(Unavailable, match="release"):
                await server.campaigns.submit("team", campaign_named("early", 10))
    assert await store.read(Span(b"\0", b"\xff")) == before
    await store.close()


@simulated()
async def test_each_migration_runs_once_and_is_recorded_only_when_it_is_complete(world):
    store, known = world.servers["server-0"].store, [*migrations.MIGRATIONS]
    assert decode(world.store.entries[layout.FORMAT], Format) == Format(__version__, len(known))
    earlier, added = mock.AsyncMock(), mock.AsyncMock(side_effect=[ConnectionError, None])
    with (
        mock.patch.object(migrations, "MIGRATIONS", [*[earlier] * len(known), added]),
        mock.patch.object(migrations, "__version__", "0.100.0"),
    ):
        with pytest.raises(ConnectionError):
            await migrate(store)
        await migrate(store)
        await migrate(store)
    assert (earlier.await_count, added.await_count) == (0, 2)


@simulated()
async def test_a_quote_that_an_upgrade_ended_before_it_reused_anything_passes_on_the_front(world):
    first, new = await put_away(world, 40), campaign_named("quote", 40)
    for worker in world.workers:
        worker.kill()
    waiting = await quote(world, first)
    await world.upgrade()
    api = api_of(world)
    backend = SimpleNamespace(campaigns=api, store=api._store)
    call = SimpleNamespace(team=None, campaigns=api, backend=backend)
    direct, passed_on = [(await origin_in(call, each, new)).seeds for each in (first, waiting)]
    assert direct and {seed.design for seed in direct} <= {seed.design for seed in passed_on}


@simulated()
async def test_a_quote_says_so_if_the_front_that_it_passes_on_has_been_deleted(world):
    first, new = await put_away(world, 40), campaign_named("quote", 40)
    for worker in world.workers:
        worker.kill()
    waiting = await quote(world, first)
    await world.upgrade()
    await world.finished(waiting)
    await (api := api_of(world)).delete(None, first)
    backend = SimpleNamespace(campaigns=api, store=api._store)
    origin = await origin_in(
        SimpleNamespace(team=None, campaigns=api, backend=backend), waiting, new
    )
    assert f"campaign {first}, since that has been deleted" in origin[0]
