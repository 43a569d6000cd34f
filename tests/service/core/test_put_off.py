"""Wirings that the search has put off as too slow outlive its breeder."""

import asyncio
from unittest import mock

import msgspec
import pytest
from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.service.log import layout
from fabricsearch.service.wire.protocol import Report
from fabricsearch.service.worker.unrecorded import Unrecorded
from fabricsearch.simulate.result import BestCase
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


async def slow_campaign(world):
    """A quarter of its wirings are over any allowance, and are the fastest."""
    physics, usual = world.physics, world.physics.result

    def result(key, *arguments):
        scored = usual(key, *arguments)
        return replace(scored, step_time_s=0.6) if physics.is_dear(scored.design) else scored

    physics.is_dear, physics.result = lambda design: physics.key_of(design)[5] < "4", result
    physics.is_over_allowance = lambda rivals: rivals.most_s is not None
    return await world.submit(campaign_named("slow", 100))


async def around_a_new_breeder(world):
    """The status's `search` before and after an extension."""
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


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/put-off-dies-with-its-worker-and-breeder.md",
)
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
