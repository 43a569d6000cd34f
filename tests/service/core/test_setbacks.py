"""What a machine fails at is never saved as a wiring's result, and never holds a campaign up."""

import asyncio
import json
from collections import Counter
from functools import partial

import msgspec
import pytest

from fabricsearch.cli.client.audit import _open_bounds
from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.search.evidence import LeftOut
from fabricsearch.search.task import Task
from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.common.tries import Tries
from fabricsearch.service.pool.events import OUT_OF_MEMORY
from fabricsearch.service.server.breeder.setbacks import Setbacks
from fabricsearch.service.wire.protocol import Report
from fabricsearch.simulate.result import Result
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.test_reuse import quote
from tests.service.core.worlds import simulated, wirings
from tests.service.simulation import checks, users
from tests.service.simulation.world import campaign_named

DESIGN = CableList(csv="mine")


@pytest.mark.parametrize(
    ("step", "reason", "faulty"),
    [("key", "raised EOFError", 2), ("screen", "hung", 2), ("fine", OUT_OF_MEMORY, 7)],
)
def test_one_sound_worker_scores_all_that_the_others_fail_at(step, reason, faulty):
    @simulated(workers=faulty + 1)
    async def scenario(world):
        for worker in world.workers[1:]:
            worker.pool.crashes_in = {step: reason}
        campaign = await world.submit(campaign_named("mixed", 100))
        status = await world.finished(campaign)
        assert (status.failed, status.search.left_out, status.message) == (0, [], None)
        await checks.check_done(world, campaign, exactly=True)
        for number in range(8):
            saved = await api_of(world).evaluate(None, campaign, CableList(str(number)), "fine")
            assert json.loads(saved)["outcome"] == "scored"

    scenario()


@simulated()
async def test_tasks_leave_a_worker_whose_evaluators_are_always_killed(world):
    world.workers[1].pool.trouble = 1
    campaign = await world.submit(campaign_named("crowded", 100))
    assert (await world.finished(campaign)).search.left_out == []
    await checks.check_done(world, campaign, exactly=True)


@simulated()
async def test_what_no_worker_can_score_is_named_and_an_extension_tries_it_again(world):
    for worker in world.workers:
        worker.pool.crashes_in = {"fine": OUT_OF_MEMORY}
    campaign = await world.submit(campaign_named("too large", 30))
    status = await world.finished(campaign)
    keys = {each.key for each in status.search.left_out}
    assert keys and status.saved["fine"] == 0 and OUT_OF_MEMORY in status.message
    assert "may lack them" in status.search.advice()
    with pytest.raises(Unbuildable, match=f"nothing is saved.*{OUT_OF_MEMORY}"):
        await api_of(world).evaluate(None, campaign, DESIGN, "fine")

    world.start_worker()
    await asyncio.sleep(1)
    await users.extend(world, campaign, 31, cancel_first=False)
    status = await world.finished(campaign)
    assert keys <= {r["key"] for r in world.store.results[campaign] if r["stage"] == "fine"}
    assert (status.search.left_out, status.message) == ([], None)
    assert b'"outcome":"scored"' in await api_of(world).evaluate(None, campaign, DESIGN, "fine")


@simulated()
async def test_a_campaign_that_no_worker_can_screen_says_so_and_stops_until_it_is_extended(world):
    for worker in world.workers:
        worker.pool.crashes_in = {"screen": OUT_OF_MEMORY}
    campaign = await world.submit(campaign_named("hopeless", 50))
    await asyncio.sleep(2)
    status = await world.status(campaign)
    assert status.state == "running" and OUT_OF_MEMORY in status.message
    status = await world.finished(campaign, within_s=600)
    assert (status.state, status.spent) == ("failed", 0) and OUT_OF_MEMORY in status.message
    for worker in world.workers:
        worker.pool.crashes_in = {}
    await users.extend(world, campaign, 50, cancel_first=False)
    assert (await world.finished(campaign)).spent == 50


@simulated()
async def test_the_status_says_that_a_search_keeps_dying(world):
    campaign = await world.submit(campaign_named("dying", 10**5))
    await asyncio.sleep(2)
    for _ in range(3000):
        for alive in (alive for server in world.servers.values() for alive in server.breeders):
            alive.clear()
        await asyncio.sleep(0.001)
    assert "died or was stuck" in (await world.status(campaign)).message
    await asyncio.sleep(5)
    assert (await world.status(campaign)).message is None


async def share_of_a_sweep(world, other_teams):
    async def sweep(caller):
        for number in range(10**6):
            await api_of(world).evaluate(None, swept, CableList(f"{caller} {number}"), "fine")

    swept = await world.submit(campaign_named("swept", 1), "red")
    await world.finished(swept)
    for team in other_teams:
        await world.submit(campaign_named(f"other {team}", 10**5), team)
    callers = [asyncio.create_task(sweep(caller)) for caller in range(64)]
    await asyncio.sleep(10 * len(other_teams))
    used = sum((worker.pool.used_s for worker in world.workers), start=Counter())
    for caller in callers:
        caller.cancel()
    return sum(s for text, s in used.items() if b"swept" in text) / used.total()


@simulated(screen_s=0.01)
async def test_a_teams_short_evaluations_take_its_share_and_no_more(world):
    assert 0.3 < await share_of_a_sweep(world, ["blue"]) < 0.6


@simulated(screen_s=0.05, workers=1, evaluators=1)
async def test_they_keep_to_a_share_that_is_less_than_an_evaluator(world):
    assert 0.15 < await share_of_a_sweep(world, "abcd") < 0.27


@simulated()
async def test_a_users_wiring_that_the_search_screened_first_is_rechecked(world):
    campaign = await world.submit(campaign_named("proposed", 200))
    saved = world.store.results[campaign]
    await world.until(lambda: len(saved) > 100)
    screens = (r for r in saved if r["stage"] == "screen")
    worst = max(screens, key=lambda r: (r["cost"], r["step_time_s"], -r["resilience"]))
    await users.propose(world, campaign, worst, "vendor")
    await world.finished(campaign)
    stages = [r["stage"] for r in saved if r["key"] == worst["key"]]
    assert stages[:2] == ["screen", "fine"] and sorted(stages[2:]) == ["final", "order"]


@simulated(screen_s=0.3, evaluators=8)
async def test_a_worker_that_slept_through_a_cancel_takes_no_campaign_past_its_budget(world):
    campaign, sleeper = await world.submit(campaign_named("slept", 200)), world.workers[0]
    await asyncio.sleep(2)
    sleeper.awake.clear()
    await api_of(world).cancel(None, campaign)
    await asyncio.sleep(8)
    await api_of(world).extend(None, campaign, 200)
    await world.until(lambda: len(wirings(world, campaign)) >= 200)
    sleeper.awake.set()
    assert (await world.finished(campaign)).spent == 200


@simulated(screen_s=0.1)
async def test_a_smaller_budget_holds_though_the_extension_follows_the_cancel_at_once(world):
    campaign = await world.submit(campaign_named("cut short", 5000))
    await world.until(lambda: len(world.store.results[campaign]) > 100)
    budget = (await api_of(world).cancel(None, campaign)).spent + 2
    await api_of(world).extend(None, campaign, budget)
    assert (await world.finished(campaign)).spent == budget


async def replace_workers_that_meet(world, step):
    """As where a lack of memory ends the whole agent, and something starts another."""
    while True:
        worker = world.start_worker()
        worker.pool.on_step = lambda job, worker=worker: job.step == step and worker.kill()
        await asyncio.wait([worker.task])


@simulated(workers=0)
async def test_a_task_that_takes_its_workers_down_is_told_of_and_left_out(world):
    replacing = asyncio.create_task(replace_workers_that_meet(world, "fine"))
    campaign = await world.submit(campaign_named("fatal", 1))
    await asyncio.sleep(20)
    assert "lost its worker" in (await world.status(campaign)).message
    status = await world.finished(campaign, within_s=600)
    assert [each.stage for each in status.search.left_out] == ["fine"]
    with pytest.raises(Unbuildable, match=r"nothing is saved.*lost its worker"):
        await api_of(world).evaluate(None, campaign, DESIGN, "fine")
    replacing.cancel()


async def priced_again_only_after_an_extension(world):
    """The new quote, and the stages and keys of the earlier results that it lacks."""
    old = await put_away(world, 10)
    for worker in world.workers:
        worker.pool.crashes_in = {"reprice": OUT_OF_MEMORY}
    new = await quote(world, old)
    status = await world.finished(new)
    assert "may be incomplete" in status.message and OUT_OF_MEMORY in status.message
    for worker in world.workers:
        worker.pool.crashes_in = {}
    await users.extend(world, new, status.budget + 1, cancel_first=False)
    assert status.reuse.startswith("0 of ") and "no worker could price" in status.reuse
    status = await world.finished(new)
    assert status.search.left_out == [] and status.reuse.startswith("All ")
    theirs, ours = ({(r["stage"], r["key"]) for r in world.store.results[c]} for c in (old, new))
    return new, theirs - ours


@simulated(bounded_share=0)
async def test_results_that_no_worker_can_price_again_are_named_and_not_lost(world):
    _, lacking = await priced_again_only_after_an_extension(world)
    assert not lacking


@simulated()
async def test_a_screen_that_could_not_be_priced_again_may_give_way_to_a_beaten_bound(world):
    new, lacking = await priced_again_only_after_an_extension(world)
    assert lacking <= {("screen", key) for key in wirings(world, new)}
    await checks.check_done(world, new, exactly=False)


@simulated()
async def test_a_recheck_is_not_left_out_once_its_wiring_is_saved_under_another_design(world):
    result = world.physics.result("ab" * 16, "fine", DESIGN, b"")
    task = Task("fine", CableList(csv="the same wiring"), key=result.key)
    setbacks = Setbacks([LeftOut.of(task, "hung")])
    setbacks.settle(result)
    assert setbacks.left_out == []


def test_a_crash_on_a_small_worker_keeps_no_task_from_a_larger_one():
    tries = Tries()
    for worker, setback in [("a", "memory"), ("b", "memory"), ("c", "crash")]:
        tries.add(worker, Report("", "", setback=setback))
    assert tries.next_workers("abcd") == ["d"]


@simulated(screen_s=0.05, workers=1, evaluators=1)
async def test_evaluations_on_an_idle_machine_leave_their_team_no_debt(world):
    swept, api = await world.submit(campaign_named("swept", 1), "red"), api_of(world)
    await world.finished(swept)
    for number in range(200):
        await api.evaluate(None, swept, CableList(str(number)), "fine")
    await world.submit(campaign_named("other", 10**5), "blue")
    await asyncio.sleep(1)
    async with asyncio.timeout(10):
        await api.evaluate(None, swept, DESIGN, "fine")
    before = len(saved := world.store.results[swept])
    await api.extend(None, swept, 10**5)
    await asyncio.sleep(10)
    assert len(saved) - before > 30


@simulated(workers=0)
async def test_a_sound_wiring_is_scored_once_workers_stop_being_killed(world):
    campaign = await world.submit(campaign_named("unlucky", 300))
    while not ((search := (await world.status(campaign)).search) and search.left_out):
        worker = world.start_worker()
        worker.pool.on_step = lambda job, worker=worker: job.step == "screen" and worker.kill()
        await asyncio.wait([worker.task])
    world.start_worker()
    assert not (await world.finished(campaign, within_s=600)).search.left_out


@pytest.mark.parametrize(("slow", "life_s"), [("screen", 1), ("fine", 1), ("fine", 9)])
def test_no_wiring_is_left_out_however_long_workers_are_killed(slow, life_s):
    @simulated(servers=1, workers=0)
    async def scenario(world):
        world.physics.seconds_for = lambda key, stage: 1.2 * life_s if stage == slow else 0.04
        campaign = await world.submit(campaign_named("unlucky", 3))
        await kill_workers(world, 150, life_s)
        status = await world.status(campaign)
        assert (status.state, status.search.left_out) == ("running", [])
        assert "a worker that has stayed up" in status.message
        world.start_worker()
        status = await world.finished(campaign, within_s=3600)
        assert (status.spent, status.search.left_out, status.message) == (3, [], None)
        await checks.check_done(world, campaign, exactly=True)

    scenario()


@simulated(workers=0, screen_s=0.3)
async def test_only_the_fatal_one_of_wirings_that_always_shared_a_worker_is_left_out(world):
    async def replace_workers():
        while True:
            worker = world.start_worker()
            worker.pool.on_step = partial(end_at_the_fatal_one, worker)
            await asyncio.wait([worker.task])

    def end_at_the_fatal_one(worker, job):
        if job.step == "screen":
            met.append(job.design)
            if job.design == met[0]:
                worker.kill()

    met, replacing = [], asyncio.create_task(replace_workers())
    status = await world.finished(await world.submit(campaign_named("mixed", 4)), within_s=900)
    replacing.cancel()
    assert (status.spent, [each.design for each in status.search.left_out]) == (4, met[:1])


@simulated(workers=0, evaluators=4, screen_s=0.3)
async def test_a_wiring_is_not_left_out_for_another_campaigns_fatal_one(world):
    def end_soon_in_a_fatal_recheck(worker, job):
        if job.step == "fine" and b"fatal" in job.campaign_json:
            asyncio.get_running_loop().call_later(0.3, worker.kill)

    async def replace_workers():
        while True:
            worker = world.start_worker()
            worker.pool.on_step = partial(end_soon_in_a_fatal_recheck, worker)
            await asyncio.wait([worker.task])

    fatal, sound = [await world.submit(campaign_named(n, 1), n) for n in ("fatal", "sound")]
    replacing = asyncio.create_task(replace_workers())
    assert (await world.finished(fatal, within_s=900)).search.left_out
    assert not (await world.finished(sound, within_s=900)).search.left_out
    replacing.cancel()


async def kill_workers(world, count, life_s):
    for _ in range(count):
        worker = world.start_worker()
        await asyncio.sleep(life_s)
        worker.kill()


@pytest.mark.parametrize("life_s", [1, 9])
def test_a_users_sound_wiring_is_not_refused_however_long_workers_are_killed(life_s):
    @simulated(servers=1, workers=1)
    async def scenario(world):
        campaign = await put_away(world, 3)
        world.workers[0].kill()
        world.physics.seconds_for = lambda key, stage: 1.2 * life_s
        request = asyncio.create_task(api_of(world).evaluate(None, campaign, DESIGN, "fine"))
        await kill_workers(world, 150, life_s)
        assert not request.done()
        world.start_worker()
        async with asyncio.timeout(3600):
            assert json.loads(await request) in world.store.results[campaign]

    scenario()


@simulated(servers=1, workers=1)
async def test_an_evaluation_that_waits_for_a_steady_worker_ends_with_its_campaign(world):
    campaign = await put_away(world, 3)
    world.workers[0].kill()
    world.physics.seconds_for = lambda key, stage: 2
    request = asyncio.create_task(api_of(world).evaluate(None, campaign, DESIGN, "fine"))
    await kill_workers(world, 150, 1)
    await api_of(world).delete(None, campaign)
    await kill_workers(world, 2, 1)
    with pytest.raises(NotFound):
        request.result()


async def kill_evaluators(world, count, life_s):
    for _ in range(count):
        await asyncio.sleep(life_s)
        for evaluator in world.workers[0].pool.evaluators.values():
            evaluator.kill()


@pytest.mark.parametrize(("life_s", "is_busy"), [(1, False), (1, True), (9, False)])
def test_no_wiring_is_left_out_however_long_evaluators_are_killed(life_s, is_busy):
    @simulated(servers=1, workers=1, screen_s=0.4 * life_s)
    async def scenario(world):
        campaign = await world.submit(campaign_named("unlucky", 1))
        if is_busy:
            other = await world.submit(campaign_named("other", 10**5), "other")
        await kill_evaluators(world, 300 if life_s == 1 else 170, life_s)
        if is_busy:
            await api_of(world).delete(None, other)
        status = await world.status(campaign)
        assert status.state == "running" and "a worker that has stayed up" in status.message
        assert not (await world.finished(campaign, within_s=3600)).search.left_out

    scenario()


@pytest.mark.parametrize("life_s", [1, 9])
def test_a_users_sound_wiring_is_not_refused_however_long_evaluators_are_killed(life_s):
    @simulated(servers=2, workers=1)
    async def scenario(world):
        campaign = await put_away(world, 3)
        world.physics.seconds_for = lambda key, stage: 1.2 * life_s
        request = asyncio.create_task(api_of(world).evaluate(None, campaign, DESIGN, "fine"))
        await kill_evaluators(world, 300 if life_s == 1 else 170, life_s)
        assert not request.done()
        async with asyncio.timeout(3600):
            assert json.loads(await request) in world.store.results[campaign]

    scenario()


@simulated(workers=1)
async def test_wirings_that_get_their_evaluators_killed_do_not_excuse_each_other(world):
    pool = world.workers[0].pool

    def kill_at_a_recheck(job):
        for seat, evaluator in pool.evaluators.items():
            if job.step == "fine" and seat.sent and seat.sent[0].job.task == job.task:
                evaluator.kill()

    pool.on_step = kill_at_a_recheck
    campaigns = [await world.submit(campaign_named(name, 1), name) for name in "abcd"]
    for campaign in campaigns:
        status = await world.finished(campaign, within_s=900)
        assert [each.stage for each in status.search.left_out] == ["fine"]


@simulated(workers=1)
async def test_a_machines_passing_fault_costs_no_sound_wiring(world):
    async def segfault_for_a_while(step):
        worker.pool.crashes_in = {step: "killed its evaluator with SIGSEGV"}
        await asyncio.sleep(2)
        worker.pool.crashes_in = {}

    [worker] = world.workers
    campaign = await world.submit(campaign_named("bad memory", 30))
    await world.until(lambda: world.store.results[campaign])
    await segfault_for_a_while("screen")
    assert (await world.finished(campaign)).search.left_out == []
    await checks.check_done(world, campaign, exactly=True)
    asked = api_of(world).evaluate(None, campaign, DESIGN, "fine")
    _, saved = await asyncio.gather(segfault_for_a_while("fine"), asked)
    assert json.loads(saved)["outcome"] == "scored"


@simulated()
async def test_a_wiring_that_always_segfaults_is_still_refused_and_not_saved(world):
    campaign = await world.submit(campaign_named("sound", 5))
    await world.finished(campaign)
    saved = len(world.store.results[campaign])
    for worker in world.workers:
        worker.pool.crashes_in = {"fine": "killed its evaluator with SIGSEGV"}
    with pytest.raises(Unbuildable, match=r"nothing is saved.*SIGSEGV"):
        await api_of(world).evaluate(None, campaign, DESIGN, "fine")
    assert len(world.store.results[campaign]) == saved


@simulated()
async def test_a_cancelled_campaign_is_not_said_to_be_trying_tasks_again(world):
    for worker in world.workers:
        worker.pool.trouble = 1
    campaign = await world.submit(campaign_named("given up", 50))
    await asyncio.sleep(5)
    assert "of its tasks" in (await world.status(campaign)).message
    await api_of(world).cancel(None, campaign)
    for _ in range(10):
        assert (await world.status(campaign)).message is None
        await asyncio.sleep(1)


@pytest.mark.parametrize("budget", [40, 400])
def test_a_quote_whose_bounds_no_worker_can_screen_ends_and_names_them(budget):
    @simulated(bounded_share=0.9)
    async def scenario(world):
        old = await put_away(world, budget)
        world.physics.result = partial(with_an_open_bound, world, old, world.physics.result)
        for worker in world.workers:
            worker.pool.on_step = partial(spare_new_wirings, world, old, worker.pool)
        status = await world.finished(new := await quote(world, old))
        results = msgspec.json.decode(json.dumps(world.store.results[new]), type=list[Result])
        unscreened = set(_open_bounds(results, status.final_position))
        assert status.state == "done" and "may be incomplete" in status.message
        assert unscreened and unscreened <= {each.key for each in status.search.left_out}

    def with_an_open_bound(world, old, usual, key, stage, *arguments):
        """The new prices make one bound the cheapest of all, whatever chance does to the rest."""
        stages = Counter(r["key"] for r in world.store.results[old])
        bounds = (r["key"] for r in world.store.results[old] if r["stage"] == "bound")
        first = next(k for k in bounds if stages[k] == 1 and world.physics.still_fits(k))
        result = usual(key, stage, *arguments)
        return msgspec.structs.replace(result, cost=1) if key == first else result

    def spare_new_wirings(world, old, pool, job):
        is_old = job.step == "screen" and world.physics.key_of(job.design) in wirings(world, old)
        pool.crashes_in = {"screen": OUT_OF_MEMORY} if is_old else {}

    scenario()
