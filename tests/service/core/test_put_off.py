"""Wirings that the search has put off as too slow outlive its breeder."""

import asyncio
import contextlib
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.search.allowances import Allowances
from fabricsearch.service.log import layout
from fabricsearch.service.wire.protocol import Report
from fabricsearch.service.worker.unrecorded import Unrecorded
from fabricsearch.simulate.result import BestCase
from fabricsearch.store.base import prefix
from tests.open_bugs import open_bug
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.dividing import dividing
from tests.service.simulation.world import campaign_named


async def slow_campaign(world, budget=100):
    """A quarter of its wirings are over any allowance, and are the fastest."""
    physics, usual = world.physics, world.physics.result

    def result(key, *arguments):
        scored = usual(key, *arguments)
        return replace(scored, step_time_s=0.6) if physics.is_dear(scored.design) else scored

    physics.is_dear, physics.result = lambda design: physics.key_of(design)[5] < "4", result
    physics.is_over_allowance = lambda rivals: rivals.most_s is not None
    return await world.submit(campaign_named("slow", budget))


async def around_a_new_breeder(world):
    """The status's `search` before and after an extension, with too many to recall."""
    with mock.patch("fabricsearch.search.allowances.FEW_LEFT", 0):
        campaign = await slow_campaign(world)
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


def put_off(world):
    return sum(map(len, world.physics.put_off.values()))


@simulated()
async def test_workers_repeat_to_a_new_breeder_what_the_last_could_not_store(world):
    campaign = await slow_campaign(world)
    await world.until(lambda: put_off(world) >= 3)
    world.store.has_majority = False
    await world.until(lambda: put_off(world) >= 8)
    for server in world.servers.values():
        server.kill()
    await asyncio.sleep(1)
    world.store.has_majority = True
    for name in list(world.servers):
        world.start_server(name)
    assert (await world.finished(campaign)).search.too_slow == put_off(world)


@open_bug("put-off-dies-with-its-worker-and-breeder")
def test_a_put_off_wiring_is_counted_though_its_worker_and_breeder_die_together():
    counts = []

    @simulated()
    async def lose_both(world):
        campaign = await slow_campaign(world)
        await world.until(lambda: put_off(world) >= 3)
        world.store.has_majority = False
        await world.until(lambda: put_off(world) >= 8)
        for process in (*world.servers.values(), *world.workers):
            process.kill()
        world.store.has_majority = True
        for name in list(world.servers):
            world.start_server(name)
        world.start_worker()
        counts.extend([(await world.finished(campaign)).search.too_slow, put_off(world)])

    lose_both()
    assert counts[0] == counts[1]


@pytest.mark.parametrize("seen", range(1, 9))
def test_what_a_status_has_counted_outlives_the_breeder_and_every_worker(seen):
    @simulated(screen_s=0.2)
    async def lose_all(world):
        campaign = await slow_campaign(world)
        while (counted := await too_slow(world, campaign)) < 2 * seen:
            await asyncio.sleep(0.02)
        for process in (*world.servers.values(), *world.workers):
            process.kill()
        await asyncio.sleep(1)
        for name in list(world.servers):
            world.start_server(name)
        await asyncio.sleep(15)
        assert await too_slow(world, campaign) >= counted

    lose_all()


async def too_slow(world, campaign):
    search = (await world.status(campaign)).search
    return search.too_slow if search else 0


def test_a_put_off_wiring_that_dies_unstored_leaves_what_an_unfinished_screen_does():
    """No rule can tell the two apart, so a wiring counts as put off once it is stored."""
    stores = []

    def lose_all(has_reported):
        @simulated()
        async def run(world):
            campaign = await slow_campaign(world)
            await world.until(lambda: put_off(world) >= 3)
            world.store.has_majority, before = False, put_off(world)
            for worker in () if has_reported else world.workers:
                worker.awake.clear()
            await asyncio.sleep(2)
            assert (put_off(world) > before + 2) == has_reported
            stores.append(world.store.select(prefix(layout.data(campaign))))

        run()

    lose_all(has_reported=True)
    lose_all(has_reported=False)
    assert stores[0] == stores[1] != []


@pytest.mark.parametrize("proposers", [contextlib.nullcontext, dividing])
def test_a_search_returns_to_its_last_few_put_off_wirings(proposers):
    @simulated(bounded_share=0)
    async def search(world):
        campaign = await slow_campaign(world, 300)
        world.physics.is_dear = lambda design: world.physics.key_of(design)[5] == "0"
        world.physics.is_over_allowance = lambda rivals: (rivals.most_s or 1) < 1
        status = await world.finished(campaign)
        assert put_off(world) > 10 and status.search.too_slow == 0 and status.spent == 300

    with proposers(), mock.patch.object(Allowances, "review"):
        search()


@simulated()
async def test_put_off_wirings_fill_few_batches_which_archiving_deletes(world):
    with mock.patch("fabricsearch.service.server.breeder.put_off_log.BATCH_LINES", 8):
        before, after = await around_a_new_breeder(world)
    [campaign] = world.store.states
    assert 1 < len(world.store.select(layout.put_offs(campaign))) <= 1 + after.too_slow // 8
    assert before.too_slow <= after.too_slow == put_off(world)
    await asyncio.sleep(10)
    await api_of(world).archive("team", campaign, world.copy_of(campaign))
    assert not world.store.select(layout.put_offs(campaign))


@pytest.mark.parametrize("tiers", [(), (Upper(3, 400, 1, 1),), (Attached(400, 0, 0, 0, 0),)])
def test_a_report_of_a_meaningless_genome_is_acknowledged_and_fails_no_breeder(tiers):
    add = Unrecorded.add

    def add_a_garbled_one(unrecorded, report, url, now):
        add(unrecorded, report, url, now)
        add(unrecorded, replace(report, lease="lapsed", genome=Genome(tiers)), "", now)

    @simulated(screen_s=0.2)
    async def search(world):
        _, after = await around_a_new_breeder(world)
        assert set(world.store.states.values()) == {"done"} and after.too_slow == put_off(world)

    with mock.patch.object(Unrecorded, "add", add_a_garbled_one):
        search()


def test_a_report_of_a_wiring_that_was_put_off_for_no_work_is_malformed():
    report = Report("campaign", "lease", limit="effort", best_case=BestCase(1, 1, 1, work_s=0))
    with pytest.raises(msgspec.ValidationError, match="work_s"):
        msgspec.json.decode(msgspec.json.encode(report), type=Report)
