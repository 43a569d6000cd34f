"""Real workers and servers, where one server is slow to read, or drops what it is sent."""

import asyncio
import itertools
from collections import Counter
from types import SimpleNamespace
from unittest import mock

from fabricsearch.search.explorer import Explorer
from fabricsearch.service.common.timing import TERM_S, Terms
from fabricsearch.service.server import hub
from fabricsearch.service.wire.packing import packed
from fabricsearch.service.wire.protocol import Busy, Claim, Echo, ServerFrame, Submit
from fabricsearch.service.wire.turnstile import MESSAGES_A_TURN, Turnstile
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

MESSAGE_S = 0.01


def about_keys(frame):
    return [message for message in frame.messages if isinstance(message, Claim | Submit)]


def owner_of_the_partition(world):
    hubs = (process.server.hub for process in world.servers.values())
    return next(each for each in hubs if each._ownership.partitions.shells)


@simulated(servers=2, workers=1, evaluators=4, screen_s=0.005, partitions=1)
async def test_a_slow_partition_reads_each_message_once_and_has_a_short_queue(world):
    slow, queue, read = owner_of_the_partition(world), asyncio.Queue(), Counter()
    receive, waits_s = slow.receive, []
    slow.receive = lambda *arguments: queue.put_nowait((now(), *arguments))

    async def read_slowly():
        while True:
            came_at, connection, frame = await queue.get()
            waits_s.append(now() - came_at)
            await asyncio.sleep(MESSAGE_S * len(about_keys(frame)))
            read.update((type(each), each.attempt) for each in about_keys(frame))
            receive(connection, frame)

    reading = world.group.create_task(read_slowly())
    campaign = await world.submit(campaign_named("crowded", 100_000))
    await asyncio.sleep(seconds := 15)
    reading.cancel()
    assert len(world.store.results[campaign]) > 0.8 * seconds / (2 * MESSAGE_S)
    assert {count for (kind, _), count in read.items() if kind is Submit} == {1}
    assert max(waits_s) < 1


@simulated(servers=2, workers=1, partitions=1)
async def test_what_a_server_drops_is_answered_and_soon_sent_again(world):
    campaign = await world.submit(campaign_named("dropped", 5000))
    await asyncio.sleep(3)
    shells, answers = owner_of_the_partition(world)._ownership.partitions.shells, []
    world.witness = lambda frame: answers.extend(map(type, frame.messages))
    shell = shells.pop(0)
    await asyncio.sleep(0.5)
    shells[0], since = shell, now()
    await asyncio.sleep(0.4)
    jobs = world.workers[0].agent._worker._jobs.values()
    assert Busy in answers and world.store.results[campaign]
    assert not [job for job in jobs if job.key and job.sent_at < since]


async def test_a_renewal_that_waits_at_the_turnstile_keeps_its_lease(monkeypatch):
    channel = SimpleNamespace(is_open=True, hold=lambda: None, release=lambda: None)
    monkeypatch.setattr(hub, "Channel", lambda *_, **__: channel)
    clock, workers, terms = SimpleNamespace(now=lambda: 0), SimpleNamespace(), Terms()
    context = SimpleNamespace(settings=SimpleNamespace(cluster=""), clock=clock, workers=workers)
    server = SimpleNamespace(turnstile=Turnstile(), receive=lambda *_: None)
    conversation = hub._Conversation(server, context, None, lambda _: True)
    conversation._connection = "greeted"
    for _ in range(2):
        conversation._take(packed(ServerFrame("", [Echo(0)] * MESSAGES_A_TURN)))
    clock.now = lambda: 2 * TERM_S
    await asyncio.sleep(0)
    terms.lag_s = workers.lag_s
    assert not terms.lapsed("worker", 0, 2 * TERM_S)
    assert terms.lapsed("worker", 0, 3.1 * TERM_S)


@simulated(servers=2, workers=1, screen_s=0.5, partitions=1)
async def test_a_slow_breeder_does_not_take_back_the_leases_that_it_has_just_given(world):
    campaign = await world.submit(campaign_named("starved", 5000))
    await asyncio.sleep(3)
    owned = (each.server.hub._ownership.campaigns.shells for each in world.servers.values())
    [driver] = (shells[campaign]._driver for shells in owned if shells)
    stepper, before = driver._stepper, len(world.store.results[campaign])

    async def slowly(step):
        await asyncio.sleep(4)
        return await stepper(step)

    driver._stepper = slowly
    with mock.patch.object(Explorer, "lost") as lost:
        await asyncio.sleep(30)
    assert len(world.store.results[campaign]) > before + 5 and not lost.called


@simulated(servers=2, workers=1, evaluators=8, screen_s=0.01, partitions=1)
async def test_a_campaign_ends_though_it_has_more_families_than_its_notes_can_hold(world):
    names = (f"{number:2000}" for number in itertools.count())
    with (
        mock.patch("fabricsearch.search.ledger.family_of", lambda _: next(names)),
        mock.patch("fabricsearch.service.server.breeder.machine._MOST_FAMILIES", 50, create=True),
    ):
        status = await world.finished(await world.submit(campaign_named("varied", 600)))
    assert (status.state, len(status.search.families)) == ("done", 50)
