"""Servers share partitions and campaigns, and workers share their time."""

import asyncio
from collections import Counter

from hypothesis import given
from hypothesis import strategies as st

from fabricsearch.service.ownership.plan import (
    CAMPAIGNS_A_SERVER,
    Liveness,
    plan_campaigns,
    plan_partitions,
)
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named

NAMES = st.sampled_from("abcdefgh")


@given(st.lists(NAMES, min_size=1, max_size=32), st.sets(NAMES, min_size=1).map(sorted))
def test_partitions_are_spread_evenly_and_then_stay_put(owners, live):
    plan = plan_partitions(owners, live)
    held = [plan.count(server) for server in live]
    assert sum(held) == len(owners) and max(held) - min(held) <= 1
    assert plan_partitions(plan, live) == plan
    moves = [(old, new) for old, new in zip(owners, plan, strict=True) if old != new]
    assert not {old for old, _ in moves} & {new for _, new in moves}


def test_campaigns_go_to_the_least_busy_able_server_and_the_rest_queue():
    owners = {"kept": "a", "orphan": "dead", "pinned": ""}
    able = {"kept": ["a", "b"], "orphan": ["a", "b"], "pinned": []}
    assert plan_campaigns(owners, able) == {"orphan": "b"}
    many = [str(number) for number in range(CAMPAIGNS_A_SERVER + 3)]
    assert list(plan_campaigns(dict.fromkeys(many, ""), {c: ["a"] for c in many})) == many[:-3]


def test_a_server_that_was_only_slow_is_given_longer_next_time():
    liveness = Liveness()
    assert liveness.observe({"a": 1}, 0) == ["a"]
    assert liveness.observe({"a": 1}, 2.5) == []
    assert liveness.observe({"a": 2}, 3) == ["a"]
    assert liveness.observe({"a": 2}, 6.5) == ["a"]
    for second in range(7, 80):
        liveness.observe({"a": second}, second)
    assert liveness.observe({"a": 79}, 81.5) == []


@simulated(servers=3)
async def test_a_store_without_a_majority_makes_no_server_look_dead(world):
    await asyncio.sleep(2)
    before = [server.server.counters.takeovers for server in world.servers.values()]
    world.store.has_majority = False
    await asyncio.sleep(20)
    world.store.has_majority = True
    await asyncio.sleep(5)
    assert [server.server.counters.takeovers for server in world.servers.values()] == before


@simulated(evaluators=4, screen_s=0.1, partitions=2)
async def test_a_team_with_many_campaigns_gets_one_share_and_evaluators_stay_busy(world):
    for number in range(8):
        await world.submit(campaign_named(f"many-{number}", 5000), "many")
    await world.submit(campaign_named("lone", 5000), "lone")
    await asyncio.sleep(3)
    for worker in world.workers:
        worker.pool.used_s.clear()
    await asyncio.sleep(20)
    used_s = sum((worker.pool.used_s for worker in world.workers), Counter())
    many = [seconds for text, seconds in used_s.items() if b"many-" in text]
    assert 0.45 < sum(many) / used_s.total() < 0.55
    assert len(many) == 8 and max(many) < 1.3 * min(many)
    assert used_s.total() > 0.97 * 20 * 8
