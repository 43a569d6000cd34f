"""A new breeder gives out work long before it has read the log."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.server.breeder import segments
from fabricsearch.service.server.breeder.bookmark import Bookmark
from fabricsearch.store.base import Span, Transaction
from tests.service.core.worlds import simulated, wirings
from tests.service.simulation import checks
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

RESULTS, REPLAY_S = 400, 20


@pytest.fixture(autouse=True)
def short_logs_count_as_long():
    with (
        mock.patch("fabricsearch.service.server.breeder.shell.BOOKMARKED_RESULTS", 50),
        mock.patch("fabricsearch.service.log.cursor.PAGE_ROWS", 2),
    ):
        yield


async def _kill_everything_midway(world, budget):
    campaign = await world.submit(campaign_named("long", budget))
    await world.until(lambda: len(world.store.results[campaign]) >= RESULTS)
    for process in [*world.servers.values(), *world.workers]:
        process.kill()
    await asyncio.sleep(1)
    world.replay_s = REPLAY_S / RESULTS
    return campaign


async def _seconds_until_saving(world, campaign):
    began, saved = now(), len(world.store.results[campaign])
    for name in list(world.servers):
        world.start_server(name)
    world.start_worker()
    await world.until(lambda: len(world.store.results[campaign]) >= saved + 10)
    return now() - began


@simulated()
async def test_saving_resumes_at_once_and_ends_at_the_exact_budget(world):
    campaign = await _kill_everything_midway(world, RESULTS + 40)
    [entry] = world.store.select(Span(layout.bookmark(campaign)))
    assert decode(entry, Bookmark).spent < len(wirings(world, campaign))
    assert await _seconds_until_saving(world, campaign) < 5
    await world.finished(campaign)
    await checks.check_done(world, campaign, exactly=True)
    await world.until(lambda: not world.store.select(Span(entry.key)))


def _garbled(entry):
    return entry.value[:-1] + bytes([entry.value[-1] ^ 1])


def _of_another_release(entry):
    return encode(replace(decode(entry, Bookmark), handover=b"unknown"))


@pytest.mark.parametrize("spoil", [_garbled, _of_another_release, lambda _: encode("unknown")])
def test_a_spoilt_bookmark_costs_only_time(spoil):
    @simulated()
    async def test(world):
        campaign = await _kill_everything_midway(world, RESULTS + 40)
        [entry] = world.store.select(Span(layout.bookmark(campaign)))
        world.store.apply(Transaction(puts=[(entry.key, spoil(entry))]))
        assert await _seconds_until_saving(world, campaign) > REPLAY_S
        await world.finished(campaign)
        await checks.check_done(world, campaign, exactly=True)

    test()


@simulated()
async def test_a_bookmark_that_an_older_release_left_behind_serves_an_extension(world):
    campaign = await world.submit(campaign_named("long", RESULTS))
    span = Span(layout.bookmark(campaign))
    await world.until(lambda: world.store.select(span))
    [stale] = world.store.select(span)
    await world.until(lambda: not world.store.select(span))
    world.store.apply(Transaction(puts=[(stale.key, stale.value)]))
    world.replay_s, began = REPLAY_S / RESULTS, now()
    saved = len(world.store.results[campaign])
    await world.call(lambda api: api.extend(None, campaign, RESULTS + 10))
    await world.until(lambda: len(world.store.results[campaign]) > saved)
    assert now() - began < 5
    await world.finished(campaign)
    await checks.check_done(world, campaign, exactly=True)


@simulated(servers=1)
async def test_the_status_tells_of_reading_though_each_breeder_dies_with_its_server(world):
    campaign = await world.submit(campaign_named("long", RESULTS + 40))
    await world.until(lambda: len(world.store.results[campaign]) >= RESULTS)
    world.replay_s = REPLAY_S / RESULTS
    for _ in range(3):
        world.servers["server-0"].kill()
        world.start_server("server-0")
        await asyncio.sleep(REPLAY_S / 3)
        assert "reading its results" in (await world.status(campaign)).message
    assert (await world.finished(campaign)).message is None


@simulated()
async def test_a_cancelled_campaign_is_not_said_to_be_reading_its_results(world):
    campaign = await world.submit(campaign_named("long", 10**5))
    await world.until(lambda: len(world.store.results[campaign]) >= RESULTS)
    world.replay_s = REPLAY_S / RESULTS
    for alive in (alive for server in world.servers.values() for alive in server.breeders):
        alive.clear()
    await asyncio.sleep(REPLAY_S / 3)
    assert "reading its results" in (await world.status(campaign)).message
    await world.call(lambda api: api.cancel(None, campaign))
    assert (await world.status(campaign)).message is None
    for alive in (alive for server in world.servers.values() for alive in server.breeders):
        alive.clear()
    await asyncio.sleep(3 * REPLAY_S)
    assert (await world.status(campaign)).message is None


@simulated()
async def test_a_campaign_ends_though_each_breeder_dies_before_it_has_read_the_log(world):
    """Its first breeder leaves no segments, so each successor must add to them."""
    campaign = await world.submit(campaign_named("long", RESULTS + 40))
    await world.until(lambda: len(world.store.results[campaign]) >= RESULTS)
    world.replay_s = REPLAY_S / RESULTS
    with mock.patch.object(segments, "SEGMENT_RESULTS", 20):
        await _keep_killing_breeders(world)
    assert world.store.states[campaign] == "done"


async def _keep_killing_breeders(world):
    for _ in range(12):
        for alive in (alive for server in world.servers.values() for alive in server.breeders):
            alive.clear()
        await asyncio.sleep(REPLAY_S / 3)
