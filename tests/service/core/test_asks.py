"""An ask is held until there is work, and a campaign that waits says why."""

import asyncio
import itertools
from types import SimpleNamespace
from unittest.mock import Mock, patch

from fabricsearch.service.server.breeder.asks import Asks
from fabricsearch.service.wire.protocol import Ask, Tasks, Text
from fabricsearch.service.worker.machine import Worker
from fabricsearch.service.worker.reserve import Reserve
from fabricsearch.service.worker.schedule import Schedule
from tests.search.world import GENOME
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


def dealt(asks, stock, now):
    """How many of so many tasks each worker gets."""
    left = iter(range(stock))

    def grant(worker, ask, now):
        screens = {str(n): GENOME for _, n in zip(range(ask.count), left, strict=False)}
        return Tasks("campaign", "team", ask.ask, {}, screens)

    return {worker: tasks.count for worker, tasks in asks.answers(grant, now)}


def test_scarce_tasks_are_spread_over_idle_workers_first():
    asks = Asks()
    for worker, idle in ("busy", 0), ("first", 8), ("second", 8):
        asks.add(worker, Ask("campaign", 1, 100, 0, idle=idle, is_patient=bool(idle)), 0)
    assert dealt(asks, 0, 0) == {"busy": 0}
    assert dealt(asks, 0, 0.1) == {}
    assert dealt(asks, 20, 0.2) == {"first": 16, "second": 4}
    assert dealt(asks, 1000, 0.3) == {"busy": 100}
    assert not asks


def test_rechecks_are_spread_over_idle_workers():
    def dealt(rechecks):
        asks, counts = Asks(), []

        def grant(worker, ask, now):
            counts.append(min(ask.fine, rechecks - sum(counts)))
            return SimpleNamespace(count=counts[-1])

        for worker in "abcd":
            asks.add(worker, Ask("campaign", 1, 8, 8, "", 8), 0)
        asks.answers(lambda *_: SimpleNamespace(count=0), 0)
        return [tasks.count for _, tasks in asks.answers(grant, 0, rechecks=rechecks)]

    assert [dealt(3), dealt(8), dealt(100)] == [[1] * 3, [2] * 4, [8] * 4]


def test_plenty_of_tasks_go_out_over_several_steps():
    asks, steps = Asks(), []
    for worker in map(str, range(40)):
        asks.add(worker, Ask("campaign", 1, 30, 0, is_patient=True), 0)
    while asks.has_more or not steps:
        steps.append(sum(dealt(asks, 10_000, 0).values()))
    assert sum(steps) == 1200 and max(steps) < 250


@simulated(workers=10, screen_s=0.1)
async def test_the_last_screens_soon_go_to_others_when_workers_fall_silent(world):
    def spent():
        return len({result["key"] for result in world.store.results[campaign]})

    def placed_screens(worker):
        jobs = worker.agent._worker._jobs.values()
        return sum(job.task.is_replaceable and not job.result for job in jobs)

    campaign = await world.submit(campaign_named("ending", 300))
    await world.until(lambda: len({key for _, _, key in world.physics.computations}) >= 280)
    holders = sorted(world.workers, key=lambda worker: -placed_screens(worker))[:3]
    assert placed_screens(holders[0])
    for worker in holders:
        worker.awake.clear()
    await asyncio.sleep(1.5)
    assert spent() < 300
    await world.until(lambda: spent() == 300, within_s=2.5)


def test_a_worker_that_has_gone_or_fallen_silent_is_given_nothing():
    asks = Asks()
    for worker, at in ("silent", 0), ("gone", 2), ("alive", 0), ("alive", 2):
        asks.add(worker, Ask("campaign", 1, 5, 0, is_patient=True), at)
    asks.drop("gone")
    assert dealt(asks, 100, 2) == {"alive": 5}


@simulated(workers=10)
async def test_idle_workers_hear_nothing_until_there_is_work(world):
    world.physics.seconds_for, answers = lambda key, stage: 8, []
    campaign = await world.submit(campaign_named("slow", 2))
    await asyncio.sleep(2)
    assert (await world.status(campaign)).message is None
    world.witness = lambda frame: answers.extend(m for m in frame.messages if type(m) is Tasks)
    await asyncio.sleep(4)
    assert not answers
    assert "tasks that workers already have" in (await world.status(campaign)).message
    await world.until(lambda: len(world.store.results[campaign]) >= 2)
    await world.until(lambda: answers, within_s=0.3)
    assert "waiting" not in ((await world.finished(campaign)).message or "")


@simulated(workers=1, evaluators=1, screen_s=30)
async def test_a_campaign_that_no_worker_has_room_for_says_so(world):
    await world.submit(campaign_named("first", 100))
    await asyncio.sleep(2)
    second = await world.submit(campaign_named("second", 100))
    await asyncio.sleep(6)
    assert "workers, which are all busy" in (await world.status(second)).message


def test_an_agent_fills_its_pool_from_many_campaigns_with_one_count_of_its_long_tasks():
    worker = Worker(
        Mock(pace=1, processes=64, room=64, is_backed_up=lambda _: False), itertools.count()
    )
    for campaign in map(str, range(50)):
        worker.receive("url", Tasks(campaign, "team", 1, {}, {"lease": GENOME}), 0)
        worker.receive("url", Text(campaign, "", "{}"), 0)
    with (
        patch.object(Reserve, "kept_from", return_value=24),
        patch.object(Schedule, "_steps_s", autospec=True, side_effect=Schedule._steps_s) as counts,
    ):
        worker.advance(0)
    assert (worker._pool.key.call_count, counts.call_count) == (40, 1)
