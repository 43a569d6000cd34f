"""Workers come and go: one that is told to leave hands its work back, and an idle one goes."""

import asyncio
from random import Random

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.config import WorkerConfig
from fabricsearch.service.common.errors import NoWorker
from fabricsearch.service.server.reader.backlog import backlog_core_seconds
from fabricsearch.service.worker.job import Phase
from fabricsearch.service.worker.link import work
from tests.service.core.test_pieces import evaluation, finished_campaign, make_slow
from tests.service.core.test_sockets import serving, status_once
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.loop import now
from tests.service.simulation.pool import Physics, Pool
from tests.service.simulation.world import campaign_named


async def replace_worker(world, leaver):
    """The keys that it was scoring, and those that the next one scores within half a second."""
    begun = [task.job.design for task in leaver.pool.tasks.values() if task.job.step != "key"]
    successor, taken = world.start_worker(8), []
    successor.pool.on_step = lambda job: job.step != "key" and taken.append(job.design)
    await asyncio.sleep(1)
    await leaver.agent.leave()
    leaver.kill()
    await asyncio.sleep(0.5)
    return set(map(world.physics.key_of, begun)), set(map(world.physics.key_of, taken))


@pytest.mark.parametrize("whose", ["search", "user"])
def test_a_worker_that_leaves_hands_its_tasks_back_at_once(whose):
    @simulated(workers=1)
    async def scenario(world):
        campaign = await finished_campaign(world)
        world.physics.seconds_for = lambda key, stage: 4
        if whose == "user":
            ending = evaluation(world, campaign)
        else:
            ending = world.finished(campaign := await world.submit(campaign_named("slow", 2)))
        await asyncio.sleep(1)
        begun, taken = await replace_worker(world, world.workers[0])
        assert begun and begun <= taken
        await ending
        assert set(world.physics.computations.values()) == {1}

    scenario()


@simulated(workers=4)
async def test_workers_that_leave_under_load_lose_no_finished_score(world):
    campaign = await world.submit(campaign_named("busy", 600))
    for worker in world.workers[:3]:
        await asyncio.sleep(0.7)
        await worker.agent.leave()
        worker.kill()
    assert (await world.finished(campaign)).repeated == 0
    await checks.check_done(world, campaign, exactly=True)


@simulated()
async def test_a_worker_that_leaves_gives_back_a_claim_whose_answer_is_under_way(world):
    def is_claiming():
        jobs = leaver.agent._worker._jobs.values()
        return any(job.phase is Phase.CLAIMING and job.is_unread for job in jobs)

    campaign, leaver = await world.submit(campaign_named("busy", 300)), world.workers[0]
    await asyncio.sleep(1)
    async with asyncio.timeout(1):
        while not is_claiming():
            await asyncio.sleep(0.0001)
    await leaver.agent.leave()
    leaver.kill()
    assert (await world.finished(campaign)).repeated == 0


@simulated(workers=3, evaluators=4)
async def test_a_helper_that_leaves_gives_its_pieces_back(world):
    make_slow(world.physics, rounds=(12,))
    answer = evaluation(world, await finished_campaign(world))

    def helpers():
        return [w for w in world.workers if not any(seat.holds for seat in w.pool.evaluators)]

    await world.until(lambda: len(helpers()) == 2 and any(w.pool.tasks for w in helpers()))
    began, helper = now(), next(worker for worker in helpers() if worker.pool.tasks)
    await helper.agent.leave()
    await answer
    assert now() - began < 1.5


@simulated(workers=0)
async def test_the_backlog_follows_the_work_that_is_left(world):
    store = world.servers["server-0"].store
    assert await backlog_core_seconds(store) == 0
    campaign = await world.submit(campaign_named("some", 1000))
    assert await backlog_core_seconds(store) > 10
    used_s = world.start_worker(4).pool.used_s
    await world.until(lambda: len(world.store.results[campaign]) > 400)
    backlog_s, before_s = await backlog_core_seconds(store), used_s.total()
    await world.finished(campaign)
    assert 0.5 < backlog_s / (used_s.total() - before_s) < 2
    assert await backlog_core_seconds(store) == 0


async def test_a_worker_leaves_once_it_has_been_idle_and_not_before(tmp_path):
    physics = Physics(wirings=10**9, awkward_share=0, screen_s=0.02)
    async with serving(tmp_path) as (server, url):
        campaign = (await server.campaigns.submit("team", campaign_named("long", 10**5))).id
        await status_once(server, campaign, lambda status: status.state == "running")
        config = WorkerConfig(servers=(url,), token="any", ca=None, evaluators=2, idle_exit_s=2)
        working = asyncio.create_task(work(config, lambda told: Pool(physics, Random(1), 2, told)))
        await asyncio.sleep(3)
        assert not working.done()
        await server.campaigns.cancel(None, campaign)
        await working


async def test_a_worker_whose_cluster_has_gone_leaves_once_it_is_idle(tmp_path):
    physics = Physics(wirings=10**9, awkward_share=0, screen_s=0.02)
    async with serving(tmp_path) as (server, url):
        campaign = (await server.campaigns.submit("team", campaign_named("long", 10**5))).id
        await status_once(server, campaign, lambda status: status.state == "running")
        config = WorkerConfig(servers=(url,), token="any", ca=None, evaluators=4, idle_exit_s=2)
        working = asyncio.create_task(work(config, lambda told: Pool(physics, Random(1), 4, told)))
        await status_once(server, campaign, lambda status: status.spent > 100)
    await asyncio.wait_for(working, 20)


@simulated(workers=1)
async def test_a_worker_is_idle_while_its_servers_can_save_nothing(world):
    campaign = await world.submit(campaign_named("long", 10**6))
    idle = asyncio.create_task(world.workers[0].agent.idle_for(5))
    await world.until(lambda: len(world.store.results[campaign]) > 100)
    await asyncio.sleep(6)
    assert not idle.done()
    world.store.has_majority = False
    await asyncio.sleep(30)  # It first scores as many tasks as it may hold.
    assert idle.done()


@simulated(workers=1)
async def test_a_score_that_waits_or_found_no_worker_is_in_every_servers_backlog(world):
    await world.finished(campaign := await world.submit(campaign_named("ended", 5)))
    world.workers[0].kill()
    await asyncio.sleep(10)
    api, store = world.servers["server-0"].server.campaigns, world.servers["server-1"].store
    scoring = asyncio.create_task(api.evaluate(None, campaign, CableList("mine"), "screen"))
    await asyncio.sleep(2)
    assert await backlog_core_seconds(store) > 0
    with pytest.raises(NoWorker):
        await scoring
    await asyncio.sleep(60)
    assert await backlog_core_seconds(store) > 0
    world.start_worker(1)
    await asyncio.sleep(3)
    assert await backlog_core_seconds(store) == 0
