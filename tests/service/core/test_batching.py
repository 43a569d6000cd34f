"""Messages travel in batches, and to few servers."""

import asyncio
from collections import Counter
from unittest import mock

from hypothesis import given
from hypothesis import strategies as st

from fabricsearch.search.explorer import Explorer
from fabricsearch.service.log import layout
from fabricsearch.service.wire.protocol import Claim, Routes, ServerFrame, Submit, Tasks
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


def _watch(world):
    frames, witness = [], world.witness
    world.witness = lambda frame: (frames.append(frame), witness(frame))
    return frames


def _sent(frames, kind):
    return [message for frame in frames for message in frame.messages if type(message) is kind]


@given(st.text("0123456789abcdef"), st.binary(min_size=16, max_size=16), st.integers(1, 64))
def test_a_key_goes_to_the_partition_that_writes_its_lane(campaign, key, partitions):
    partition = layout.partition_of(campaign, key.hex(), partitions)
    lane = layout.lane_of(key.hex(), layout.lanes_for(partitions))
    assert 0 <= partition < partitions and layout.lane_in(campaign, partition, partitions) == lane


@simulated(servers=6, partitions=6)
async def test_one_campaign_is_saved_by_three_servers(world):
    await world.finished(await world.submit(campaign_named("spread", 300)))
    saved = sorted(each.server.counters.results_saved for each in world.servers.values())
    assert saved[:3] == [0, 0, 0] and saved[3] > 75


@simulated(partitions=6)
async def test_a_log_with_other_lanes_takes_no_results(world):
    """Its keys were dealt to other partitions, so one could be saved twice."""
    with mock.patch.object(layout, "MOST_LANES", 6):
        campaign = await world.submit(campaign_named("older", 100))
    await asyncio.sleep(5)
    assert world.workers[0].pool.used_s and not world.store.results[campaign]


def test_frames_follow_the_exchanges_and_not_the_results():
    def count(evaluators):
        counts = Counter()

        @simulated(servers=3, workers=1, evaluators=evaluators, screen_s=0.02, partitions=3)
        async def measure(world):
            await world.submit(campaign_named("quick", 10**6))
            await asyncio.sleep(3)
            frames = _watch(world)
            await asyncio.sleep(1)
            counts["results"] = len(_sent(frames, Submit))
            counts["frames"] = sum(isinstance(frame, ServerFrame) for frame in frames)

        with mock.patch("fabricsearch.service.common.timing._EXCHANGE_S", 0.025):
            measure()
        return counts

    few, many = count(4), count(16)
    assert many["results"] > 3 * few["results"] and many["frames"] <= 3 * 41


def test_a_worker_is_sent_rivals_only_when_they_have_changed_yet_every_screen_has_them():
    @simulated()
    async def test(world):
        frames, scored_with = _watch(world), []
        tasks = Tasks.tasks
        with mock.patch.object(
            Tasks, "tasks", lambda *a: scored_with.append(tasks(*a)) or tasks(*a)
        ):
            await world.finished(await world.submit(campaign_named("busy", 600)))
        answers = [each for each in _sent(frames, Tasks) if each.screens]
        assert 0 < sum(bool(each.rivals) for each in answers) < len(answers) * 0.7
        short = {lease for each in answers for lease in each.screens}
        assert all(task.rivals for each in scored_with for n, task in each.items() if n in short)

    test()


@simulated(workers=1, evaluators=8, screen_s=0.02, partitions=1)
async def test_results_are_committed_in_bulk_unless_the_search_awaits_them(world):
    async def commits_in_a_second():
        await asyncio.sleep(0.5)
        before = sum(each.server.counters.commits for each in world.servers.values())
        await asyncio.sleep(1)
        return sum(each.server.counters.commits for each in world.servers.values()) - before

    campaign = await world.submit(campaign_named("long", 10**5))
    await world.until(lambda: len(world.store.results[campaign]) > 1000)
    in_bulk = await commits_in_a_second()
    with mock.patch.object(Explorer, "awaits_results", True):
        assert 0 < 2 * in_bulk < await commits_in_a_second()


@mock.patch("fabricsearch.service.common.timing._AGENTS_A_STEP", 1)
@simulated(workers=5, evaluators=2, screen_s=0.04)
async def test_many_agents_serve_a_campaign_for_a_quantum_each_and_are_fair_together(world):
    campaigns = [await world.submit(campaign_named(team, 10**5), team) for team in "abcd"]
    await asyncio.sleep(8)
    frames, logs = _watch(world), [world.store.results[campaign] for campaign in campaigns]
    before = list(map(len, logs))
    await asyncio.sleep(12)
    saved = [len(log) - count for log, count in zip(logs, before, strict=True)]
    assert max(saved) < 1.2 * min(saved) and sum(saved) > 0.97 * 12 * 10 / 0.044
    mixed = [{m.campaign for m in frame.messages if isinstance(m, Submit)} for frame in frames]
    assert sum(len(each) > 1 for each in mixed) < 0.15 * sum(map(bool, mixed))


@simulated(servers=21, workers=12, evaluators=1, screen_s=1)
async def test_each_worker_soon_hears_of_a_campaign_and_not_from_every_server(world):
    await asyncio.sleep(25)
    frames = _watch(world)
    await world.submit(campaign_named("news", 100))
    await asyncio.sleep(0.6)
    assert all(worker.pool.tasks for worker in world.workers)
    assert len(_sent(frames, Routes)) < 21 * 12 * 0.7


@mock.patch("fabricsearch.service.common.timing._EXCHANGE_S", 0.025)
@simulated(workers=1, evaluators=8, screen_s=0.08, partitions=1)
async def test_claims_share_frames_though_a_key_takes_nearly_as_long_as_a_score(world):
    world.physics.seconds_for = lambda key, stage: 0.001 * int(key[0], 16)
    campaign = await world.submit(campaign_named("dear keys", 10**5))
    await world.until(lambda: len(world.store.results[campaign]) > 1500)
    frames = _watch(world)
    await asyncio.sleep(2)
    assert len(_sent(frames, Claim)) > 900
    assert sum(bool(_sent([frame], Claim)) for frame in frames) < 2 / 0.025 / 2
