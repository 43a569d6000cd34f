"""Servers share partitions and campaigns, and workers share their time."""

import asyncio
import re
from collections import Counter
from functools import partial

import pytest
from hypothesis import given
from hypothesis import strategies as st

from fabricsearch.service.common import timing
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Assignment
from fabricsearch.service.server.ownership.plan import (
    CAMPAIGNS_A_SERVER,
    CAMPAIGNS_A_TEAM,
    Liveness,
    node_of,
    plan_campaigns,
    plan_partitions,
)
from fabricsearch.service.wire.turnstile import MESSAGES_A_TURN, Turnstile
from tests.service.core.test_campaigns import api_of
from tests.service.core.worlds import simulated
from tests.service.simulation.loop import now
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


def _assigned(**owners):
    return {campaign: Assignment(owner, 1, "team") for campaign, owner in owners.items()}


def test_campaigns_go_to_the_least_busy_able_server_and_the_rest_queue():
    owners = _assigned(kept="a", orphan="dead", pinned="")
    able = {"kept": ["a", "b"], "orphan": ["a", "b"], "pinned": []}
    assert plan_campaigns(owners, able, []) == {"orphan": "b"}
    assert plan_campaigns(owners, able, ["a", "b", "b"]) == {"orphan": "a"}
    many = [str(number) for number in range(CAMPAIGNS_A_SERVER + 3)]
    vacant = _assigned(**dict.fromkeys(many, ""))
    assert list(plan_campaigns(vacant, {c: ["a"] for c in many}, [])) == many[:-3]


@given(st.lists(st.sampled_from("xyz"), max_size=100), st.integers(0, CAMPAIGNS_A_SERVER))
def test_each_team_gets_some_breeders_and_the_poorest_gets_the_next(teams, running):
    assigned = {str(n): Assignment("a" * (n < running), 1, team) for n, team in enumerate(teams)}
    plan = plan_campaigns(assigned, {campaign: ["a"] for campaign in assigned}, [])
    bred = Counter(each.team for name, each in assigned.items() if each.owner or name in plan)
    assert bred.total() >= min(len(teams), CAMPAIGNS_A_SERVER)
    for team, wanted in Counter(teams).items():
        assert bred[team] >= min(wanted, CAMPAIGNS_A_TEAM)
        if bred[team] < wanted:
            assert all(bred[assigned[name].team] <= bred[team] + 1 for name in plan)


@simulated(servers=1, workers=1, evaluators=8, partitions=1)
async def test_a_team_that_fills_the_servers_stalls_no_other_and_is_told_why_it_waits(world):
    many = [campaign_named(f"many-{n}", 5000) for n in range(CAMPAIGNS_A_SERVER + 2)]
    many = [await world.submit(campaign, "many") for campaign in many]
    lone = await world.submit(campaign_named("lone", 100), "lone")
    assert (await world.finished(lone, within_s=10)).state == "done"
    waiting = await world.status(many[-2])
    assert waiting.state == "queued" and "number 1 of your team's 2" in waiting.message
    await world.call(lambda api: api.cancel(None, many[0]))
    await asyncio.sleep(3)
    started = await world.status(many[-2])
    assert (started.state, started.message) == ("running", None)


@simulated(servers=1, workers=0, partitions=1)
async def test_a_campaign_that_was_cancelled_in_the_queue_can_be_archived(world):
    many = [campaign_named(f"many-{n}", 5000) for n in range(CAMPAIGNS_A_SERVER + 2)]
    *_, waiting, last = [await world.submit(campaign, "many") for campaign in many]
    api = api_of(world)
    await api.cancel(None, last)
    assert (await api.archive(None, last, world.copy_of(last, 0))).archived
    assert "number 1 of your team's 1" in (await world.status(waiting)).message


def given_up_after(*silences_s):
    """How long a server may be silent, after it has come back from these silences."""
    liveness, beat, now = Liveness(), 0, 0.0
    for silence_s in (*silences_s, 20):
        beat, began = beat + 1, now
        while (alive := liveness.observe({"a": beat}, now)) or silence_s != 20:
            now += 0.25
            if now >= began + silence_s:
                break
    assert not alive
    return now - began


def test_a_server_that_was_only_slow_is_given_longer_and_one_that_failed_is_not():
    usual_s = given_up_after(0.25)
    assert usual_s == 2
    assert given_up_after(0.25, 2.5) == 3.25
    assert given_up_after(0.25, 2.5, 3.5, 4.5) == 5.25
    assert given_up_after(0.25, 6, 6, 6) == usual_s
    assert given_up_after(0.25, 2.5, *[0.25] * 250) == usual_s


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


@pytest.mark.parametrize("cut_off", [1, 2])
def test_a_campaign_finishes_though_some_or_all_workers_cannot_reach_a_server(cut_off):
    @simulated()
    async def scenario(world):
        campaigns = [await world.submit(campaign_named(name, 150)) for name in "ab"]
        await asyncio.sleep(1)
        for worker in world.workers[:cut_off]:
            worker.cannot_reach.add("server-1")
            worker.hang_up()
        for campaign in campaigns:
            assert (await world.finished(campaign)).state == "done"

    scenario()


async def test_a_backlog_passes_the_turnstile_in_order_and_in_short_turns():
    turnstile, passed, most_a_turn = Turnstile(), [], 0

    for number in range(1000):
        if turnstile.passes(4):
            passed.append(number)
        else:
            turnstile.wait(4, partial(passed.append, number))
    while len(passed) < 1000:
        before = len(passed)
        await asyncio.sleep(0)
        most_a_turn = max(most_a_turn, len(passed) - before)
    assert passed == list(range(1000)) and 4 * most_a_turn == MESSAGES_A_TURN


@simulated(workers=1, evaluators=8, screen_s=0.1, partitions=1)
async def test_a_team_gains_nothing_by_having_long_tasks(world):
    world.physics.seconds_for = lambda key, stage: 8 if stage == "fine" else 1
    for number in range(3):
        await world.submit(campaign_named(f"long-{number}", 5000, known=True), "long")
    for number in range(7):
        await world.submit(campaign_named(f"short-{number}", 5000), f"short-{number}")
    await asyncio.sleep(250)
    used_s = world.workers[0].pool.used_s
    long_s = sum(seconds for text, seconds in used_s.items() if b"long-" in text)
    assert 0.9 < 8 * long_s / used_s.total() < 1.1


@simulated(workers=1)
async def test_cancelling_takes_a_campaigns_long_tasks_out_of_the_pool(world):
    world.physics.seconds_for = lambda key, stage: 20
    campaign = await world.submit(campaign_named("slow", 100))
    await asyncio.sleep(5)
    seats = world.workers[0].pool.evaluators
    assert sum(bool(seat.sent) for seat in seats) >= 2
    await world.servers["server-0"].server.campaigns.cancel(None, campaign)
    await asyncio.sleep(4)
    assert not any(seat.sent for seat in seats)
    await asyncio.sleep(26)
    assert not world.physics.computations


@simulated(workers=1, evaluators=8, screen_s=0.1, partitions=1)
async def test_a_team_that_had_idle_machines_to_itself_is_not_starved_when_others_come(world):
    await world.submit(campaign_named("first", 5000), "first")
    await asyncio.sleep(5)
    for number in range(9):
        await world.submit(campaign_named(f"later-{number}", 5000), f"later-{number}")
    await asyncio.sleep(3)
    used_s = world.workers[0].pool.used_s
    used_s.clear()
    await asyncio.sleep(10)
    first_s = sum(seconds for text, seconds in used_s.items() if b'"name":"first"' in text)
    assert 0.9 < 10 * first_s / used_s.total() < 1.1


@simulated(workers=1, evaluators=8, screen_s=0.2, partitions=1)
async def test_a_team_that_owes_much_for_its_rechecks_still_saves_screens(world):
    world.physics.seconds_for = lambda key, stage: 10 if stage == "fine" else 0.2
    for number in range(4):
        await world.submit(campaign_named(f"old-{number}", 5000), f"old-{number}")
    saved = world.store.results[await world.submit(campaign_named("young", 5000, known=True))]
    await asyncio.sleep(15)  # Its first re-checks fill every evaluator.
    for _ in range(4):
        before = len(saved)
        await asyncio.sleep(4)
        assert any(result["stage"] == "screen" for result in saved[before:])


@pytest.mark.parametrize(("screen_s", "times"), [(0.004, 40), (0.004, 200), (0.03, 25)])
def test_long_tasks_at_most_double_the_time_of_a_small_campaign_on_its_share(screen_s, times):
    def seconds(evaluators, beside):
        taken_s = []

        @simulated(workers=1, evaluators=evaluators, screen_s=screen_s, partitions=2)
        async def run(world):
            world.physics.size_of = lambda text: times if b'"name":"large"' in text else 1
            if beside:
                await world.submit(campaign_named("large", 5000), "large")
                await asyncio.sleep(5)
            began = now()
            await world.finished(await world.submit(campaign_named("small", 2000), "small"))
            taken_s.append(now() - began)

        run()
        return taken_s[0]

    assert seconds(8, beside=True) < 2 * seconds(4, beside=False)


def test_one_teams_long_rechecks_do_not_keep_anothers_from_being_asked_for():
    def seconds(evaluators, beside):
        taken_s = []

        @simulated(workers=1, evaluators=evaluators, screen_s=0.02, partitions=2)
        async def run(world):
            usual = world.physics.seconds_for
            world.physics.size_of = lambda text: 5 if b'"name":"large"' in text else 1
            world.physics.seconds_for = lambda key, stage: (
                usual(key, stage) * (1, 3)[stage == "fine"]
            )
            if beside:
                await world.submit(campaign_named("large", 5000, known=True), "large")
                await asyncio.sleep(3)
            began = now()
            await world.finished(await world.submit(campaign_named("small", 200), "small"))
            taken_s.append(now() - began)

        run()
        return taken_s[0]

    assert seconds(2, beside=True) < 2 * seconds(1, beside=False)


def test_partitions_and_campaigns_are_spread_over_nodes_whichever_started_first():
    servers = [f"n{node}-{number}/run" for node in range(5) for number in range(7)]
    owners = [""] * 12
    for arrived in range(1, len(servers) + 1):
        owners = plan_partitions(owners, servers[:arrived])
    assert sorted(Counter(map(node_of, owners)).values()) == [2, 2, 2, 3, 3]
    assert plan_partitions(owners, servers) == owners
    vacant = {f"c{number}": Assignment("", 1, f"t{number}") for number in range(10)}
    homes = plan_campaigns(vacant, dict.fromkeys(vacant, servers), owners).values()
    assert set(Counter(map(node_of, homes)).values()) == {2} and not set(homes) & set(owners)


def test_campaigns_that_are_submitted_together_share_the_partitions_evenly():
    @simulated(workers=0, partitions=12)
    async def test(world):
        names = [campaign_named(f"c{number}", 50) for number in range(12)]
        campaigns = await asyncio.gather(*map(world.submit, names))
        lanes = layout.lanes_for(12)
        held = [sum(layout.lane_in(c, p, 12) < lanes for c in campaigns) for p in range(12)]
        assert held == [lanes] * 12

    test()


def test_a_server_is_given_up_sooner_if_its_node_is_silent_too_but_not_if_it_beats_on():
    liveness, silent = Liveness(), {"dead", "cut"}
    for step in range(12):
        beats = {"dead-1": min(step, 1), "cut-1": min(step, 6), "slow-1": min(step, 6)}
        live = liveness.observe(beats, step / 4, silent)
        assert live == ["cut-1", *["dead-1"] * (step < 3), "slow-1"]


@simulated(servers=3, partitions=3, screen_s=1)
async def test_a_server_that_keeps_falling_silent_does_not_keep_taking_its_partition_back(world):
    await world.submit(campaign_named("running", 100_000))
    await asyncio.sleep(30)
    before = sum(each.server.counters.takeovers for each in world.servers.values())
    flaky = next(s for s in world.servers.values() if not s.server.counters.campaigns_owned)
    for _ in range(8):
        flaky.awake.clear()
        await asyncio.sleep(5)
        flaky.awake.set()
        await asyncio.sleep(5)
    after = sum(each.server.counters.takeovers for each in world.servers.values())
    assert after - before <= 3  # Without probation, each silence costs two.
    await world.until(lambda: flaky.server.counters.partitions_owned)


@pytest.mark.parametrize("exchange_s", [0.005, 0.025])
def test_a_team_of_quick_screens_in_batches_gets_no_more_than_slower_ones(monkeypatch, exchange_s):
    monkeypatch.setattr(timing, "_EXCHANGE_S", exchange_s)
    sizes = 1, 4, 8, 12, 20, 30

    @simulated(workers=1, evaluators=4, screen_s=0.01, partitions=1)
    async def run(world):
        world.physics.size_of = lambda text: int(re.search(rb'"name":"x(\d+)"', text)[1])
        for size in sizes:
            await world.submit(campaign_named(f"x{size}", 10**5), f"team-{size}")
        await asyncio.sleep(5)
        used_s = world.workers[0].pool.used_s
        used_s.clear()
        await asyncio.sleep(20)
        shares = [seconds * len(sizes) / (20 * 4) for seconds in used_s.values()]
        assert len(shares) == len(sizes) and 0.85 < min(shares) <= max(shares) < 1.15, shares

    run()
