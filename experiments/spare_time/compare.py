"""The share of a team with 40 campaigns, second by second, beside nine teams with one each.

python -m experiments.spare_time.compare [SEED]

Real agents' state machines run in virtual time against made-up breeders, which have the real cap on
screens in flight and a re-check for each textbook build. The workload is that of `service table
fairness`, on 50 agents in place of 125.

It patches the polling agent of release 0.5.0, so run it at commit cfd486f.
"""

import contextlib
import heapq
import itertools
import math
import sys
from collections import Counter, deque
from random import Random
from unittest import mock

from msgspec.structs import replace

from benchmarks.service.fleet import screen_seconds
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.explorer import most_in_flight
from fabricsearch.search.task import Task
from fabricsearch.service.common.shares import CREDIT_S, Shares
from fabricsearch.service.pool.events import Keyed, Scored
from fabricsearch.service.wire import protocol as wire
from fabricsearch.service.worker.demand import Demand
from fabricsearch.service.worker.machine import Worker
from fabricsearch.simulate.result import SIMULATOR, Result

AGENTS, EVALUATORS, SECONDS = 50, 8, 30
SHRUNK = 125 / AGENTS
TEAMS = {str(number): str(max(0, number - 39)) for number in range(49)}
GENOME, KEY = Genome((Attached(400, 8),)), "0" * 32
MEAN_S = {None: 0.01, "screen": 0.09, "fine": 2}


class World:
    def __init__(self, seed):
        self.random, self.now, self.numbers = Random(seed), 0, itertools.count()
        self.busy_s, self._agenda = Counter(), []
        self.breeders = {campaign: Breeder(self) for campaign in TEAMS}

    def later(self, seconds, *call):
        heapq.heappush(self._agenda, (self.now + seconds, next(self.numbers), call))

    def run(self):
        for _ in range(AGENTS):
            self.later(self.random.uniform(0, 0.04), Agent(self).tick)
        while self.now < SECONDS:
            self.now, _, (function, *arguments) = heapq.heappop(self._agenda)
            function(*arguments)

    def share(self, seconds):
        used_s = [sum(self.busy_s[second, str(team)] for second in seconds) for team in range(10)]
        return 10 * used_s[0] / sum(used_s)


class Breeder:
    def __init__(self, world):
        self._world, self._starts_at = world, world.random.uniform(0, 1.5)
        self._out = self._spent = self._rechecks = 0

    def lease(self, ask):
        count = ask.count * (self._world.now > self._starts_at)
        room = int(most_in_flight(int(self._spent * SHRUNK), 100_000) / SHRUNK) - self._out
        fine = min(count, ask.fine, self._rechecks)
        screens = min(count - fine, room)
        self._rechecks, self._out = self._rechecks - fine, self._out + screens
        stages = ["fine"] * fine + ["screen"] * screens
        return {str(next(self._world.numbers)): Task(stage, GENOME) for stage in stages}

    def screened(self):
        self._out, self._spent = self._out - 1, self._spent + 1
        self._rechecks += self._spent * SHRUNK <= 132


class Agent:
    """It is its worker's pool and its network."""

    processes = EVALUATORS

    def __init__(self, world):
        self._world, self._worker = world, Worker(self, world.numbers)
        self._idle, self._steps, self._teams = EVALUATORS, deque(), {}
        self.room = 2 * EVALUATORS
        owner = wire.Owner("server", 1)
        active = {name: wire.Active(team, SIMULATOR, owner) for name, team in TEAMS.items()}
        self._worker.connection("server", True, 0)
        self._worker.receive("server", wire.Routes(1, ["server"], [owner], active), 0)

    def is_backed_up(self, team):
        return False

    def drop(self, task):
        self.room += 1

    def key(self, task, campaign, design, urgent, team, overruns):
        self.room -= 1
        self._teams[task] = TEAMS[campaign.decode()]
        self._steps.append((task, None))
        self._dispatch()

    def score(self, task, stage, rivals, screened):
        self._steps.appendleft((task, stage))
        self._dispatch()

    def tick(self):
        self._worker.tick(self._world.now)
        self._flush()
        self._world.later(0.04, self.tick)

    def _dispatch(self):
        world, now = self._world, self._world.now
        while self._steps and self._idle:
            (task, stage), self._idle = self._steps.popleft(), self._idle - 1
            seconds = screen_seconds(world.random, MEAN_S[stage])
            world.later(seconds, self._end, task, stage, seconds)
            for second in range(int(now), int(now + seconds) + 1):
                overlap_s = min(now + seconds, second + 1) - max(now, second)
                world.busy_s[second, self._teams[task]] += overlap_s

    def _end(self, task, stage, seconds):
        self._idle += 1
        self._dispatch()
        result = stage and Result(key=KEY, stage=stage, simulator="", design=GENOME)
        event = Scored(task, seconds, result) if stage else Keyed(task, seconds, KEY)
        self._worker.evaluated(event, self._world.now)
        self._flush()

    def _receive(self, message):
        self._worker.receive("server", message, self._world.now)
        self._flush()

    def _flush(self):
        later = self._world.later
        self._worker.advance(self._world.now)
        self._worker.ask(self._world.now)
        for _, message in self._worker.outgoing:
            campaign, breeder = message.campaign, self._world.breeders[message.campaign]
            if isinstance(message, wire.Ask):
                tasks = wire.Tasks(campaign, TEAMS[campaign], message.ask, breeder.lease(message))
                later(0.02, self._receive, tasks)
            elif isinstance(message, wire.Need):
                later(0.01, self._receive, wire.Text(campaign, "", campaign))
            elif isinstance(message, wire.Claim):
                later(0.01, self._receive, wire.Go(message.attempt))
            elif isinstance(message, wire.Submit):
                later(0.05, self._receive, wire.Stored(message.attempt, 1, True, 1, 1, 1))
                if message.stage == "screen":
                    later(0.12, breeder.screened)
        self._worker.outgoing.clear()


def charge_for_spare_time(serve=Shares.serve):
    return mock.patch.object(Shares, "serve", lambda *arguments: serve(*arguments) and False)


def owe_the_whole_machine(divide=Shares.divide):
    def patched(self, accounts):
        divide(self, accounts)
        self._floor.credit_s = CREDIT_S * EVALUATORS

    return mock.patch.object(Shares, "divide", patched)


def one_recheck_an_ask(asks=Demand.asks):
    def patched(*arguments):
        return [(url, replace(ask, fine=min(ask.fine, 1))) for url, ask in asks(*arguments)]

    return mock.patch.object(Demand, "asks", patched)


def two_shares_of_rechecks_an_ask(ask=Demand._ask):
    def patched(self, supply, count, fine, *rest):
        return ask(self, supply, count, min(fine, math.ceil(2 * self.shares.share)), *rest)

    return mock.patch.object(Demand, "_ask", patched)


OPTIONS = {
    "owed 2 s of the machine": [charge_for_spare_time, owe_the_whole_machine],
    "owed 2 s of a share": [charge_for_spare_time],
    "that, and one re-check an ask": [charge_for_spare_time, one_recheck_an_ask],
    "that, and spare time is free (chosen)": [],
    "that, and two shares of re-checks an ask": [two_shares_of_rechecks_an_ask],
}


def main(seed):
    for name, patches in OPTIONS.items():
        with contextlib.ExitStack() as stack:
            for patch in patches:
                stack.enter_context(patch())
            world = World(seed)
            world.run()
        print(f"{name}: {world.share(range(10, 20)):.2f}, then {world.share(range(20, 30)):.2f}")
        print(*(f"{world.share([second]):.1f}" for second in range(SECONDS)), flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1)
