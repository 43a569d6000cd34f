"""A worker keeps enough tasks coming, however long its breeders take to answer."""

import heapq
import itertools
from collections import Counter
from unittest.mock import Mock

import pytest

from fabricsearch.search.task import Task
from fabricsearch.service.common.shares import Account, Shares
from fabricsearch.service.wire.protocol import Active, Ask, Owner, Routes, Tasks, Text
from fabricsearch.service.worker.demand import Demand, Turn
from fabricsearch.service.worker.machine import Worker
from fabricsearch.simulate.result import SIMULATOR
from tests.search.world import GENOME

EVALUATORS = 8
SCREEN_S = 0.08
TICK_S = 0.002


def busy_share(answer_s, seconds=20):
    demand = Demand(EVALUATORS)
    supply = demand.supply("campaign", "team")
    supply.account.expected["screen"].add(SCREEN_S)
    supply.breeder = "server"
    answers, ends, busy = [], [], 0
    for tick in range(round(seconds / TICK_S)):
        now = tick * TICK_S
        while answers and answers[0][0] <= now:
            _, number, count = heapq.heappop(answers)
            demand.answered("campaign", number, count, now)
            supply.queue.extend([None] * count)
        ends = [end for end in ends if end > now]
        while supply.queue and len(ends) < EVALUATORS:
            supply.queue.popleft()
            ends.append(now + SCREEN_S)
        for _, ask in demand.asks(len(ends), {}, now):
            heapq.heappush(answers, (now + answer_s, ask.ask, ask.count))
        busy += len(ends)
    return busy * TICK_S / (EVALUATORS * seconds)


@pytest.mark.parametrize("answer_s", [0.005, 0.05, 0.15])
def test_slow_answers_leave_no_evaluator_idle(answer_s):
    assert busy_share(answer_s) > 0.95


def test_a_new_breeder_is_asked_at_once_though_the_last_was_silent():
    demand = Demand(EVALUATORS)
    demand.route({"campaign": ("team", "dead")})
    assert demand.asks(0, {}, 0)
    demand.tick(0.3)
    assert not demand.asks(0, {}, 0.3)
    demand.route({"campaign": ("team", "new")})
    assert {url for url, _ in demand.asks(0, {}, 0.3)} == {"new"}


def test_a_team_pays_for_time_that_another_wanted_but_not_for_spare_time():
    shares, busy, idle = Shares(EVALUATORS), Account("busy"), Account("idle")
    shares.divide([busy, idle])
    spare = []
    for _ in range(100):
        spare.append(shares.serve(busy))
        shares.charge(busy, 1, spare[-1])
    assert spare == [False] * 4 + [True] * 96
    assert shares.rank(busy)[0] - shares.rank(idle)[0] == 4 and busy.used_s == 100


def test_tasks_that_still_lack_their_campaign_when_it_stops_leave_room_for_others():
    def routes(revision, campaign, url):
        active = Active("team", SIMULATOR, Owner(url, 1))
        return Routes(revision, [url], [Owner(url, 1)], {campaign: active})

    def asks(now):
        worker.outgoing.clear()
        worker.tick(now)
        worker.ask(now)
        return [message for _, message in worker.outgoing if isinstance(message, Ask)]

    worker = Worker(Mock(pace=1, processes=EVALUATORS, room=2 * EVALUATORS), itertools.count())
    worker.connection("dead", True, 0)
    worker.receive("dead", routes(1, "cancelled", "dead"), 0)
    for ask in asks(0):
        leases = {f"{ask.ask}-{number}": Task("screen", GENOME) for number in range(ask.count)}
        worker.receive("dead", Tasks("cancelled", "team", ask.ask, leases), 0)
    worker.connection("dead", False, 1)
    worker.connection("live", True, 1)
    worker.receive("live", routes(2, "next", "live"), 1)
    assert {ask.campaign for ask in asks(2)} == {"next"}


@pytest.mark.parametrize(("are_last", "within_s"), [(True, 0), (False, 0.8)])
@pytest.mark.parametrize("backed_up", ["", "team"])
def test_an_awaited_screen_waits_for_none_of_its_team_s_rechecks(are_last, within_s, backed_up):
    pool = Mock(pace=1, processes=EVALUATORS, room=0, is_backed_up=lambda group: group == backed_up)
    worker, owner = Worker(pool, itertools.count()), Owner("url", 1)
    worker.connection("url", True, 0)
    worker.receive("url", Routes(1, ["url"], [owner], {"c": Active("team", SIMULATOR, owner)}), 0)
    worker.receive("url", Text("c", "", "{}"), 0)
    rechecks = {f"fine-{number}": Task("fine", GENOME) for number in range(EVALUATORS)}
    worker.receive("url", Tasks("c", "team", 1, rechecks, {"s": GENOME}, are_last=are_last), 0)
    worker.tick(within_s)
    worker.advance(within_s)
    assert [job.lease for job in worker._runs.jobs.values()] == ["s"]


def seconds_by_team(answer_s, screen_s=0.003, evaluators=2):
    """A campaign's name begins with its team's, and `answer_s` has its breeder's wait."""
    demand, answers, used_s, ends = Demand(evaluators), [], Counter(), [0] * evaluators
    demand.route({campaign: (campaign[0], "server") for campaign in answer_s})
    for supply in demand.supplies.values():
        supply.account.expected["screen"].add(screen_s)
        supply.text = b""
    for now in (tick * 0.01 for tick in range(6000)):
        demand.tick(now)
        while answers and answers[0][0] <= now:
            *_, ask = heapq.heappop(answers)
            supply = demand.supplies[ask.campaign]
            turn = demand.answered(ask.campaign, ask.ask, ask.count, now)
            demand.shares.charge(supply.account, ask.count * screen_s, turn is Turn.SPARE)
            supply.queue.extend([None] * ask.count)
        while ends[0] < now + 0.01 and (ready := demand.ready()):
            ready[0].queue.popleft()
            used_s[ready[0].account.team] += screen_s
            heapq.heapreplace(ends, max(now, ends[0]) + screen_s)
        for _, ask in demand.asks(sum(end > now for end in ends), {}, now):
            if all(number != ask.ask for _, number, _ in answers):
                heapq.heappush(answers, (now + answer_s[ask.campaign], ask.ask, ask))
    return used_s


one_ask = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it holds one ask at a time")


@pytest.mark.parametrize(
    ("of_four_s", "of_one_s"),
    [(0.05, 0.05), pytest.param(0.05, 0.15, marks=one_ask), pytest.param(0.3, 0.3, marks=one_ask)],
)
def test_a_team_gets_its_share_though_its_only_breeder_answers_slowly(of_four_s, of_one_s):
    answer_s = {f"a{number}": of_four_s for number in range(4)} | dict.fromkeys("bc", of_one_s)
    used_s = seconds_by_team(answer_s).values()
    assert max(used_s) < 1.1 * min(used_s)
