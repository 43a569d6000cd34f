"""One wiring that gets nowhere holds its campaign for one limit at most, and is never lost."""

import asyncio

import pytest

from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.loop import now
from tests.service.simulation.world import campaign_named

BUDGET, LIMIT_S = 100, 60
HOPELESS, UNMATCHED = (1e9, 100, 0), (1, 0.1, 1)


@pytest.mark.parametrize(
    ("kind", "best_case", "limits", "outcomes"),
    [
        ("hangs in failures", HOPELESS, 0.2, []),
        ("hangs in failures", UNMATCHED, 1.3, ["failed"]),
        ("hangs in building", None, 1.2, ["failed"]),
        ("stalls", UNMATCHED, 1.3, ["scored"]),
        ("stalls in building", None, 1.2, ["scored"]),
    ],
)
def test_a_stuck_wiring_is_named_scored_or_failed_in_time(kind, best_case, limits, outcomes):
    @simulated(evaluators=4)
    async def scenario(world):
        physics, stuck = world.physics, []

        def kind_of(key):
            if not stuck and physics.computations.total() > BUDGET - 20 and key not in seen:
                stuck.append(key)
            seen.add(key)
            return kind if key in stuck else "plain"

        seen = set()
        physics.limit_s, physics.kind_of = LIMIT_S, kind_of
        physics.bound = lambda result: best_case
        campaign = await world.submit(campaign_named("stuck", BUDGET))
        await world.until(lambda: stuck)
        stuck_at = now()
        status = await world.finished(campaign, within_s=5 * LIMIT_S)
        assert now() - stuck_at < limits * LIMIT_S
        await checks.check_done(world, campaign, exactly=True)
        screens = [r for r in world.store.results[campaign] if r["stage"] == "screen"]
        its_own = [r for r in screens if r["key"] in stuck or r["outcome"] == "failed"]
        assert [result["outcome"] for result in its_own] == outcomes
        assert status.search.too_slow == (not outcomes)
        assert status.repeated == 0 and set(physics.computations.values()) == {1}

    scenario()


@simulated(workers=1, evaluators=4)
async def test_tries_that_crowd_each_other_out_of_memory_give_way_to_one(world):
    pool, physics = world.workers[0].pool, world.physics
    physics.limit_s, physics.kind_of = LIMIT_S, lambda key: "stalls in building"
    campaign = await world.submit(campaign_named("large", 1))
    for _ in range(4 * LIMIT_S):
        await asyncio.sleep(1)
        if len(pool.tasks) == 3:
            pool.interrupt(min(pool.tasks))  # The oldest has grown the largest.
    assert world.store.states[campaign] == "done"
    assert [result["outcome"] for result in world.store.results[campaign]] == ["scored"] * 2
