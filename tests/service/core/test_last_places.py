"""The end of a budget waits for no straggler, and the budget stays exact."""

import asyncio
import contextlib
from collections import Counter
from unittest import mock

import pytest
from msgspec.structs import replace

from fabricsearch.search.explorer import Explorer
from fabricsearch.service.wire.protocol import Placed
from fabricsearch.simulate.result import SCREENS
from tests.open_bugs import open_bug
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated, wirings
from tests.service.simulation import checks
from tests.service.simulation.dividing import dividing
from tests.service.simulation.loop import now
from tests.service.simulation.scenario import simulate
from tests.service.simulation.world import campaign_named

BUDGET, SLOW_S = 200, 10


@pytest.fixture(autouse=True)
def small_budgets_have_standbys():
    with mock.patch("fabricsearch.search.explorer.BUDGET_A_STANDBY", 10):
        yield


async def seconds_to_spend(world):
    """Three of the last screens to be leased take long."""
    physics, slow = world.physics, []

    def seconds_for(key, stage):
        if stage == "screen" and len(slow) < 3 and len(wirings(world, campaign)) > BUDGET - 30:
            slow.append(key)
            return SLOW_S
        return physics.screen_s

    physics.seconds_for, began = seconds_for, now()
    campaign = await world.submit(campaign_named("long", BUDGET))
    await world.until(lambda: len(wirings(world, campaign)) >= BUDGET)
    seconds = now() - began
    await world.finished(campaign)
    await checks.check_done(world, campaign, exactly=True)
    assert len(slow) == 3 and (await world.status(campaign)).repeated == 0
    return seconds


@simulated(evaluators=8)
async def test_a_slow_screen_gives_its_place_to_one_that_is_ready(world):
    assert await seconds_to_spend(world) < SLOW_S / 2


@simulated(evaluators=8)
async def test_without_standbys_the_end_waits_for_it(world):
    with mock.patch("fabricsearch.search.explorer.MOST_STANDBYS", 0):
        assert await seconds_to_spend(world) > SLOW_S


@simulated(evaluators=8)
async def test_a_place_whose_message_is_lost_goes_to_another(world):
    mishaps, lost = world._mishaps, []

    def lose_the_first(frame):
        if not lost and any(isinstance(each, Placed) for each in frame.messages):
            lost.append(frame)
            return mishaps(replace(frame, messages=[]))
        return mishaps(frame)

    world._mishaps = lose_the_first
    await seconds_to_spend(world)
    assert lost


@simulated(evaluators=8, wirings=1000)
async def test_an_extension_is_exact_too(world):
    campaign = await world.submit(campaign_named("long", BUDGET))
    await world.until(lambda: len(wirings(world, campaign)) >= BUDGET - 5)
    await api_of(world).extend("team", campaign, BUDGET + 7)
    await world.finished(campaign)
    await asyncio.sleep(10)
    await checks.check_done(world, campaign, exactly=True)


@pytest.mark.parametrize("seed", range(12))
def test_the_promises_hold_with_standbys(seed, monkeypatch):
    """A screen that is dropped may be made again, and is not known to be fatal until it crashes."""
    dropped, overtaken, set_aside, check_done = [], [], Explorer.set_aside, checks.check_done

    def note(explorer, task):
        overtaken.extend([] if task.is_firm else [task.design])
        dropped.append(task.design)
        set_aside(explorer, task)

    def check(world, campaign, exactly):
        for keys in world.physics.crashed.values():
            keys.difference_update(map(world.physics.key_of, overtaken))
        times, counts = Counter(map(world.physics.key_of, dropped)), world.physics.computations
        for (text, stage, key), count in counts.items():
            if stage in SCREENS and count <= 1 + times[key]:
                counts[text, stage, key] = 1
        return check_done(world, campaign, exactly)

    monkeypatch.setattr(Explorer, "set_aside", note)
    monkeypatch.setattr(checks, "check_done", check)
    with contextlib.nullcontext() if seed % 3 else dividing():
        simulate(seed)


@open_bug("surplus-screens-are-made-again")
def test_the_promises_hold_with_no_excuse_for_dropped_screens():
    for seed in range(12):
        with contextlib.nullcontext() if seed % 3 else dividing():
            try:
                simulate(seed)
            except* AssertionError as broken:
                raise AssertionError(f"seed {seed} broke a promise") from broken
