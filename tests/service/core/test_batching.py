"""Messages travel in batches, to few servers, and workers breed for a busy breeder."""

import asyncio
from collections import Counter
from unittest import mock

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fabricsearch.fabric.space.space import Space
from fabricsearch.search.climber import Climber
from fabricsearch.search.explorer import Explorer
from fabricsearch.search.proposer import Proposer
from fabricsearch.service.breeder import outsourcing
from fabricsearch.service.breeder.outsourcing import LEAST_STOCK, Outsourcing
from fabricsearch.service.log import layout
from fabricsearch.service.wire.protocol import Children, ServerFrame, Submit, Tasks
from fabricsearch.service.worker.nursery import Nursery
from tests.search.world import World, scored, small_campaign
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named

CAMPAIGN = small_campaign(search={"start_from_known": False})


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


@pytest.mark.parametrize(("climbs", "least_bred"), [(False, 120), (True, 40)])
def test_workers_breed_for_a_busy_breeder_and_the_budget_stays_exact(climbs, least_bred):
    """What the climber proposes is not bred, so the workers cannot supply it."""
    climbed, propose = set(), Climber.propose

    def climb(*arguments):
        climbed.add(genome := propose(*arguments) if climbs else None)
        return genome

    @simulated()
    async def test(world):
        frames = _watch(world)
        campaign = await world.submit(campaign_named("busy", 600))
        await world.finished(campaign)
        await checks.check_done(world, campaign, exactly=True)
        offered = {genome for each in _sent(frames, Children) for genome in each.genomes}
        leased = [task for each in _sent(frames, Tasks) for task in each.tasks().values()]
        screens = [task.design for task in leased if task.stage == "screen"]
        assert len(set(screens)) == len(screens)
        bred = offered.intersection(screens[-200:]) - climbed
        assert len(bred) > least_bred
        assert len(bred | climbed.intersection(screens[-200:])) > 120

    with (
        mock.patch.multiple(outsourcing, BUSY_SCREENS_PER_S=10, LEAST_RESULTS=150),
        mock.patch.object(Climber, "propose", climb),
    ):
        test()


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


def _proposer(results):
    proposer = Proposer(Space(CAMPAIGN), 1)
    for number in range(results):
        proposer.tell(scored(number, 1 + number % 7, 8 - number % 7, 1, design=proposer.propose()))
    return proposer


def test_only_a_busy_breeder_with_a_long_log_and_a_low_stock_sends_couples(monkeypatch):
    def couples(screens_per_s, workers=2):
        asker = Outsourcing(proposer)
        asks = [(f"w{ask % workers}", 10, 10 * ask / screens_per_s) for ask in range(200)]
        return [asker.couples(*ask) for ask in asks][-1]

    proposer = _proposer(200)
    assert not couples(4000)
    monkeypatch.setattr(outsourcing, "LEAST_RESULTS", 200)
    assert not couples(1000) and not couples(4000, workers=1)
    children = Nursery(1).children(CAMPAIGN.model_dump_json().encode(), couples(4000))
    assert len(children) > 10 and all(map(proposer.can_breed_from, children))
    Outsourcing(proposer).take(children * LEAST_STOCK)
    assert len(proposer.offered) == 2 * LEAST_STOCK and not couples(4000)


def test_children_that_repeat_are_dropped():
    proposer, twin = _proposer(200), Proposer(Space(CAMPAIGN), 2)
    offers = [twin.propose() for _ in range(300)]
    proposer.offered += offers[:20] + offers
    tasks = World(CAMPAIGN).run(Explorer(CAMPAIGN, 100, proposer=proposer), 10)
    screens = [task.design for task in tasks if task.stage == "screen"]
    assert len(set(screens)) == len(screens) and set(screens) & set(offers[:20])
