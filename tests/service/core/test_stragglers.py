"""A starved worker holds up no campaign's end, and a pool that is all slow still works."""

import asyncio

import pytest

from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


async def seconds_of_a_campaign(world, name="first"):
    began = (clock := asyncio.get_running_loop().time)()
    status = await world.finished(await world.submit(campaign_named(name, 300)), within_s=3000)
    assert (status.state, status.spent, status.disagreements) == ("done", 300, 0)
    return clock() - began, status


@pytest.mark.parametrize("times_slower", [10, 100, 1000])
def test_a_starved_worker_holds_up_no_end(times_slower):
    @simulated(workers=4, evaluators=4, screen_s=0.2)
    async def scenario(world):
        slow = world.workers[0]
        slow.kill()
        without_s, _ = await seconds_of_a_campaign(world)
        world.start_worker(4).pool.times_slower = times_slower
        beside_s, status = await seconds_of_a_campaign(world, "second")
        assert without_s / 2 < beside_s < 1.2 * without_s + 3
        assert not status.search.left_out

    scenario()


@simulated(workers=3, screen_s=0.05)
async def test_nothing_is_taken_from_workers_that_are_all_slow(world):
    for worker in world.workers:
        worker.pool.times_slower = 10
    await seconds_of_a_campaign(world)
    assert max(worker.pool.pace for worker in world.workers) < 0.2
    assert max(world.physics.computations.values()) == 1


@simulated(workers=3, screen_s=0.2)
async def test_long_tasks_end_though_idle_workers_forget_that_they_are_slow_too(world):
    for worker in world.workers:
        worker.pool.times_slower = 200
    status = await world.finished(await world.submit(campaign_named("long", 3)), within_s=3000)
    assert status.state == "done"
