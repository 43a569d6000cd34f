"""Ways in which similar tools have failed their users."""

import asyncio
import json
import math

import pytest
from msgspec.structs import replace

from fabricsearch.store.base import prefix
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named


def screens(world, campaign):
    return [result for result in world.store.results[campaign] if result["stage"] == "screen"]


@simulated(wirings=12, screen_s=0.001, evaluators=8)
async def test_with_few_wirings_each_is_saved_once_and_the_search_ends(world):
    campaign = await world.submit(campaign_named("tiny", 1000))
    status = await world.finished(campaign, within_s=600)
    assert (status.state, status.stopped_because) == ("done", "stalled")
    assert status.wirings == 12 and status.duplicates > 100
    assert set(world.physics.computations.values()) == {1}


@simulated(screen_s=0.2)
async def test_killed_workers_tasks_are_run_again_and_only_saved_results_count(world):
    campaign = await world.submit(campaign_named("killed", 150))
    for number in range(3):
        await asyncio.sleep(2)
        world.workers[number].kill()
        world.start_worker()
    status = await world.finished(campaign)
    assert status.wirings == 150 and status.failed == 0
    assert status.repeated > 0
    await checks.check_results(world, campaign)


@simulated(screen_s=1, awkward_share=0.1, evaluators=8)
async def test_an_evaluation_forty_times_longer_than_usual_keeps_its_claim(world):
    world.physics.is_dear = lambda design: False
    campaign = await world.submit(campaign_named("slow", 60))
    status = await world.finished(campaign, within_s=600)
    assert any(world.physics.kind_of(r["key"]) == "slow" for r in screens(world, campaign))
    assert status.repeated == 0 and set(world.physics.computations.values()) == {1}


@simulated(screen_s=0.3)
async def test_a_worker_paused_past_expiry_is_given_the_stored_score_and_carries_on(world):
    campaign = await world.submit(campaign_named("paused", 300))
    paused = world.workers[0]
    await asyncio.sleep(3)
    paused.awake.clear()
    await asyncio.sleep(15)
    used_before_s = paused.pool.used_s.total()
    paused.awake.set()
    status = await world.finished(campaign)
    assert max(world.physics.computations.values()) == 2
    assert status.repeated > 0 and status.disagreements == 0 and status.wirings == 300
    assert paused.pool.used_s.total() > used_before_s + 5


@simulated(screen_s=0.3)
async def test_a_repeat_that_disagrees_raises_an_alarm_and_the_first_result_stands(world):
    campaign = await world.submit(campaign_named("disagree", 300))
    await asyncio.sleep(3)
    world.workers[0].awake.clear()
    await asyncio.sleep(15)
    honest = world.physics.result
    world.physics.result = lambda *arguments: replace(honest(*arguments), cost=7)
    world.workers[0].awake.set()
    status = await world.finished(campaign)
    assert status.disagreements > 0 and "disagreed" in status.message
    await checks.check_results(world, campaign)


@simulated(awkward_share=0.05)
async def test_only_a_candidate_that_itself_fails_is_set_aside_and_it_is_shown(world):
    for worker in world.workers:
        worker.pool.trouble = 0.5
    campaign = await world.submit(campaign_named("pre-empted", 100))
    status = await world.finished(campaign)
    left_out = status.search.left_out
    assert status.failed == 0 and f"no worker could score {len(left_out)} " in status.message
    assert {each.problem for each in left_out} == {
        "it killed its evaluator",
        "hung: it used up its processor time",
    }
    await checks.check_done(world, campaign, exactly=True)
    await checks.check_front(world, campaign, "screen")


@simulated(bounded_share=0)
async def test_scores_that_are_not_numbers_or_out_of_range_never_reach_the_log(world):
    await check_that_lies_are_refused(world, "screen")


@simulated(bounded_share=0.5)
async def test_bounds_that_are_not_numbers_or_out_of_range_never_reach_the_log(world):
    await check_that_lies_are_refused(world, "bound")


async def check_that_lies_are_refused(world, stage):
    honest = world.physics.result
    lies = [
        {"step_time_s": math.nan},
        {"step_time_s": 0},
        {"cost": math.inf},
        {"cost": -1},
        {"resilience": 1.5},
        {"simulator": "screen-0"},
    ]
    told = []

    def result(*arguments):
        if len(told) == len(lies) or arguments[1] != stage:
            return honest(*arguments)
        told.append(arguments[0])
        return replace(honest(*arguments), **lies[len(told) - 1])

    world.physics.result = result
    campaign = await world.submit(campaign_named("nan", 30))
    await world.finished(campaign)
    saved = [result for result in world.store.results[campaign] if result["key"] in told]
    text = campaign_named("nan", 30).model_dump_json().encode()
    assert len(told) == len(lies)
    assert {each["key"] for each in saved if each["stage"] in (stage, "screen")} == set(told)
    for each in saved:
        true = honest(each["key"], each["stage"], None, text)
        assert all(each[field] == getattr(true, field) for lie in lies for field in lie)
    await checks.check_front(world, campaign, "screen")


@simulated(evaluators=16, screen_s=0.005)
async def test_a_front_far_larger_than_any_population_is_exact(world):
    """Neighbours are 2% apart, so none matches another and all are re-checked."""
    honest, places = world.physics.result, {}

    def on_a_line(key, stage, *arguments):
        factor = 1.02 ** places.setdefault(key, len(places))
        result = replace(honest(key, stage, *arguments), cost=round(1e12 / factor))
        return result if stage == "order" else replace(result, step_time_s=factor, resilience=0.5)

    world.physics.result = on_a_line
    campaign = await world.submit(campaign_named("wide", 700))
    await world.finished(campaign)
    front = json.loads(await world.call(lambda api: api.front(None, campaign, "fine")))
    assert len(front["members"]) == 700
    await checks.check_front(world, campaign, "screen")
    await checks.check_front(world, campaign, "fine")
    await checks.check_done(world, campaign, exactly=True)


@simulated(wirings=1, awkward_share=1)
async def test_an_empty_front_names_the_limit_that_nothing_meets(world):
    world.physics.screen_s = 0.0001
    status = await world.finished(await world.submit(campaign_named("empty", 100)), within_s=900)
    assert status.stopped_because == "stalled" and "max_cost" in status.message


@simulated(screen_s=0.1)
async def test_breeding_goes_on_from_the_saved_results_after_every_server_dies(world):
    campaign = await world.submit(campaign_named("resumed", 300))
    await world.until(lambda: len(screens(world, campaign)) > 150)
    for name, server in list(world.servers.items()):
        server.kill()
        world.start_server(name)
    status = await world.finished(campaign)
    assert status.duplicates < 30, "a search that began again would propose the same designs"
    await checks.check_done(world, campaign, exactly=False)


@simulated(wirings=300)
async def test_interleaved_campaigns_share_no_scores(world):
    inputs = [campaign_named(name, 80) for name in ("one", "two")]
    campaigns = [await world.submit(each) for each in inputs]
    for campaign, each in zip(campaigns, inputs, strict=True):
        await world.finished(campaign)
        text = each.model_dump_json().encode()
        for result in await checks.all_results(world, campaign):
            expected = world.physics.result(result["key"], result["stage"], None, text)
            assert (result["cost"], result["step_time_s"]) == (expected.cost, expected.step_time_s)
    assert set.intersection(*({r["key"] for r in screens(world, c)} for c in campaigns))


@simulated(servers=3, workers=3, screen_s=0.1)
async def test_saving_resumes_in_every_partition_within_five_seconds_of_a_death(world):
    campaigns = [await world.submit(campaign_named(f"c{n}", 1000)) for n in range(3)]
    await asyncio.sleep(3)
    world.servers["server-1"].kill()
    world.store.has_majority = False
    await asyncio.sleep(1.5)
    world.store.has_majority, majority_back_at = True, world.store.revision
    await asyncio.sleep(3.5)
    dead = b"server-1/"
    assert not [
        e for kind in (b"o/", b"a/") for e in world.store.select(prefix(kind)) if dead in e.value
    ]
    for number in range(world.partitions):
        taken_at = world.store.entries[b"o/%d" % number].revision
        assert world.store.entries[b"h/%d" % number].revision > max(taken_at, majority_back_at)
    for campaign in campaigns:
        taken_at = world.store.entries[b"a/%b" % campaign.encode()].revision
        assert world.store.results[campaign][-1]["position"] > max(taken_at, majority_back_at)
    resumed_at = world.store.revision
    await asyncio.sleep(5)  # What was in flight is not enough: all must go on saving.
    assert all(head.revision > resumed_at for head in world.store.select(prefix(b"h/")))
    assert all(world.store.results[c][-1]["position"] > resumed_at for c in campaigns)


@pytest.mark.xfail(
    strict=True,
    raises=pytest.RaisesGroup(AssertionError),
    reason="a paused worker is taken for dead, and its work done again",
)
@simulated(screen_s=0.3)
async def test_no_wiring_is_computed_twice_after_a_fault(world):
    campaign = await world.submit(campaign_named("paused", 100))
    await asyncio.sleep(3)
    world.workers[0].awake.clear()
    await asyncio.sleep(15)
    world.workers[0].awake.set()
    await world.finished(campaign)
    assert set(world.physics.computations.values()) == {1}
