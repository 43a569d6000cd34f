"""Hold what the service says against what the store really took."""

import json
from collections import Counter

import msgspec

from fabricsearch.fabric.genome import Genome
from tests.service.simulation.pool import FATAL


def naive_front(results):
    scored = [r for r in results if r["outcome"] == "scored"]
    points = [(r["cost"], r["step_time_s"], -r["resilience"]) for r in scored]
    beaten = {
        point
        for point in set(points)
        if any(
            o != point and all(a <= b for a, b in zip(o, point, strict=True)) for o in set(points)
        )
    }
    members = [r for r, point in zip(scored, points, strict=True) if point not in beaten]
    return sorted(members, key=lambda r: (r["cost"], r["step_time_s"], r["key"]))


def newest_position(world, campaign):
    return max((result["position"] for result in world.store.results[campaign]), default=0)


async def check_front(world, campaign, stage, upto=None):
    """It is exactly that of its prefix, which holds all that was saved before it was asked for."""
    before = newest_position(world, campaign)
    front = json.loads(await world.call(lambda api: api.front(None, campaign, stage, upto)))
    assert front["upto"] >= before if upto is None else front["upto"] == upto
    saved = world.store.results[campaign]
    prefix = [r for r in saved if r["stage"] == stage and r["position"] <= front["upto"]]
    assert front["saved"] == len(prefix)
    assert front["failed"] == sum(result["outcome"] == "failed" for result in prefix)
    assert front["members"] == naive_front(prefix)


async def all_results(world, campaign, stage=None, after=0):
    async def read(api):
        pages = [page async for page in api.results(None, campaign, stage, after)]
        return [json.loads(line) for page in pages for line in page.splitlines()]

    return await world.call(read)


async def check_results(world, campaign):
    """They are a whole prefix of the log, in order, and no key is there twice."""
    before = newest_position(world, campaign)
    results = await all_results(world, campaign)
    upto = max([before] + [result["position"] for result in results])
    assert results == [r for r in world.store.results[campaign] if r["position"] <= upto]
    assert set(Counter((r["stage"], r["key"]) for r in results).values()) <= {1}


async def check_lookup(world, campaign):
    if saved := world.store.results[campaign]:
        wanted = world.random.choice(saved)
        found = await world.call(
            lambda api: api.lookup(None, campaign, wanted["stage"], wanted["key"])
        )
        assert json.loads(found) == wanted


async def check_done(world, campaign, exactly):
    """The budget is met, the screen's front is re-checked, and no sound wiring has failed."""
    status = await world.status(campaign)
    assert (status.state, status.stopped_because) == ("done", "budget")
    saved = [r for r in world.store.results[campaign] if r["position"] <= status.final_position]
    screens = [result for result in saved if result["stage"] == "screen"]
    spent = sum(result["source"] != "user" for result in screens)
    assert spent == status.budget if exactly else spent >= status.budget
    rechecked = {result["key"] for result in saved if result["stage"] == "fine"}
    assert {member["key"] for member in naive_front(screens)} <= rechecked
    assert status.spent == spent
    assert all(row.matched for row in status.search.unscored)
    for result in saved:
        if result["outcome"] == "failed" and result["source"] != "user":
            design = msgspec.convert(result["design"], Genome)
            assert world.physics.kind_of(world.physics.key_of(design)) in FATAL
    assert status.disagreements == 0
    assert status.saved == Counter(screen=0, fine=0) | Counter(
        result["stage"] for result in world.store.results[campaign]
    )
