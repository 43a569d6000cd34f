"""Real agents, breeders and search, with evaluators that wait instead of working."""

import asyncio
import logging
import math
import multiprocessing
import time
from collections import Counter, deque
from random import Random

import msgspec
import uvloop

from benchmarks.service.synthetic import is_far_behind, key_of, result_for
from fabricsearch.service.pool.events import Keyed, Scored
from fabricsearch.service.worker.link import work

SPREAD = 40
FINES_A_FINAL = 10
KEY_SHARE = 0.35
LEAST_SIZE = 0.2
"""The smallest campaigns' tasks, as a share of those at 16,384 GPUs."""
HEAVY = 8
"""How many times longer a heavy campaign's screens take. For its re-checks, the root of that."""
SETTLE_S = 10
CLAIM_S = 0.05
"""As in the real pool, each evaluator has so much work waiting for its claims."""


def screen_seconds(random, mean_s):
    """Log-uniform, with the slowest SPREAD times the quickest."""
    return mean_s * math.log(SPREAD) / (SPREAD - 1) * SPREAD ** random.random()


class WaitingPool:
    """Adds each step's time to `busy_s`, by the second and the campaign's name."""

    def __init__(self, processes, on_event, options, busy_s):
        self.processes, self.kills, self.pace = processes, 0, 1
        self.capacity = processes * min(16, 1 + math.ceil(CLAIM_S / options.screen_s))
        self._on_event, self._busy_s = on_event, busy_s
        self._mean_s = {
            None: KEY_SHARE * options.screen_s,
            "screen": (1 - KEY_SHARE) * options.screen_s,
            "bound": (1 - KEY_SHARE) * options.screen_s,
            "fine": options.fine_s,
            "final": FINES_A_FINAL * options.fine_s,
            "order": options.fine_s,
        }
        self._idle, self._steps, self._tasks = processes, deque(), {}
        self._random = Random()
        self._campaigns, self._loads = {}, Counter()
        self._heavy = tuple(getattr(options, "heavy", ()))
        self._bounds = getattr(options, "bounds", 0)
        self._load_s = getattr(options, "load_s", 0)

    @property
    def room(self):
        return self.capacity - len(self._tasks)

    def is_backed_up(self, team):
        return False

    async def start(self):
        pass

    async def failure(self):
        await asyncio.Event().wait()

    async def close(self):
        self._tasks.clear()

    def key(self, task, campaign_json, design, urgent, team, overruns):
        if campaign_json not in self._campaigns:
            campaign = msgspec.json.decode(campaign_json)
            size = campaign["cluster"]["gpus"] / 16384
            size *= HEAVY if campaign["name"].startswith(self._heavy) else 1
            self._campaigns[campaign_json] = campaign["name"], max(LEAST_SIZE, size)
        self._tasks[task] = (*self._campaigns[campaign_json], design, urgent)
        (self._steps.appendleft if urgent else self._steps.append)((task, self._tasks[task], None))
        self._dispatch()

    def score(self, task, stage, rivals, screened):
        if rivals and is_far_behind(key_of(self._tasks[task][2]), self._bounds):
            stage = "bound"
        self._steps.appendleft((task, self._tasks[task], stage))
        self._dispatch()

    def reprice(self, task, campaign_json, design, earlier, team, overruns):
        """At once, and at the earlier prices."""
        result = msgspec.structs.replace(earlier.result, position=0, source="reused")
        asyncio.get_running_loop().call_soon(self._on_event, Scored(task, 0.0, result))

    def drop(self, task):
        self._tasks.pop(task, None)

    def _dispatch(self):
        """As in the real pool, there is a spare evaluator for urgent steps."""
        while self._steps and self._idle + self._steps[0][1][-1] > 0:
            task, held, stage = self._steps.popleft()
            if self._tasks.get(task) is held:
                self._idle -= 1
                size = min(held[1], HEAVY**0.5) if stage in ("fine", "final") else held[1]
                seconds = size * screen_seconds(self._random, self._mean_s[stage])
                self._loads[held[0]] += 1
                seconds += self._load_s * (self._loads[held[0]] <= self.processes)
                asyncio.get_running_loop().call_later(
                    seconds, self._end, task, held, stage, seconds
                )

    def _end(self, task, held, stage, seconds):
        name, _, design, _ = held
        ended_at = time.time()
        for second in range(int(ended_at - seconds), int(ended_at) + 1):
            self._busy_s[second, name] += min(ended_at, second + 1) - max(
                ended_at - seconds, second
            )
        self._idle += 1
        self._dispatch()
        if self._tasks.get(task) is not held:
            return
        if stage is None:
            self._on_event(Keyed(task, seconds, key_of(design)))
        else:
            del self._tasks[task]
            self._on_event(Scored(task, seconds, result_for(key_of(design), stage, design)))


async def _agents(cluster, agents, options, stop):
    busy_s = Counter()

    def make_pool(on_event):
        return WaitingPool(options.evaluators, on_event, options, busy_s)

    config = cluster.worker_config(options.evaluators)
    tasks = [asyncio.create_task(work(config, make_pool)) for _ in range(agents)]
    await asyncio.to_thread(stop.wait)
    for task in tasks:
        task.cancel()
    await asyncio.wait(tasks)
    return busy_s


def _process(outcomes, *arguments):
    logging.disable(logging.WARNING)
    outcomes.put(uvloop.run(_agents(*arguments)))


def with_fleet(cluster, options, scenario):
    """What `scenario(api)` returns, and the evaluators' busy time while it ran."""
    stop, outcomes = multiprocessing.Event(), multiprocessing.Queue()
    shares = [len(range(n, options.agents, options.processes)) for n in range(options.processes)]
    for agents in shares:
        arguments = (outcomes, cluster, agents, options, stop)
        multiprocessing.Process(target=_process, args=arguments).start()

    async def play():
        async with cluster.api() as api:
            for server in cluster.servers:
                while await api.metric(server, "fabricsearch_workers_connected") < options.agents:
                    await asyncio.sleep(0.2)
            return await scenario(api)

    try:
        outcome = uvloop.run(play())
    finally:
        stop.set()
        busy_s = sum((outcomes.get() for _ in shares), Counter())
    return outcome, busy_s


def busy(cluster, options):
    """How busy a number of campaigns keep the workers: in the middle, and from end to end."""

    async def scenario(api):
        began = time.time()
        names = [f"{options.name}-{number}" for number in range(options.campaigns)]
        campaigns = await asyncio.gather(*(api.submit(name, options.evaluations) for name in names))
        statuses = [await api.finished(campaign) for campaign in campaigns]
        return began, max(status["finished_at"] for status in statuses), statuses

    (began, ended, statuses), busy_s = with_fleet(cluster, options, scenario)
    workers, by_second = options.agents * options.evaluators, Counter()
    for (second, _), seconds in busy_s.items():
        by_second[second] += seconds / workers
    shares = [by_second[second] for second in range(int(began), int(ended) + 1)]
    return {
        "workers": workers,
        "seconds": round(ended - began, 1),
        "busy_share": round(sum(shares) / (ended - began), 3),
        "median_second_busy_share": round(sorted(shares)[len(shares) // 2], 3),
        "saved": dict(sum((Counter(status["saved"]) for status in statuses), Counter())),
        "repeated": sum(status["repeated"] for status in statuses),
        "percent_by_second": " ".join(_ends([f"{100 * share:.0f}" for share in shares])),
    }


def _ends(words, count=12):
    return words if len(words) <= 3 * count else [*words[:count], "...", *words[-count:]]


def fairness(cluster, options):
    """One team runs 40 campaigns and nine run one each. Then an eleventh submits a small one."""

    async def scenario(api):
        tokens = [await api.team(f"team-{number}") for number in range(11)]
        owners = [0] * 40 + list(range(1, 10))
        campaigns = await asyncio.gather(
            *(
                api.submit(f"{team} {options.name}-{number}", 100_000, token=tokens[team])
                for number, team in enumerate(owners)
            )
        )
        await asyncio.sleep(SETTLE_S)
        first = int(time.time())
        await asyncio.sleep(options.seconds)
        small_began = time.time()
        await api.finished(await api.submit(f"10 {options.name}", 5000, "256", tokens[10]))
        small_s = time.time() - small_began
        for campaign in campaigns:
            await api.request("DELETE", f"/v1/campaigns/{campaign}")
        return range(first, first + options.seconds), small_s

    (window, small_s), busy_s = with_fleet(cluster, options, scenario)
    teams = Counter()
    for (second, name), seconds in busy_s.items():
        teams[name.split()[0]] += seconds * (second in window)
    return {
        "busy_share": round(teams.total() / len(window) / options.agents / options.evaluators, 3),
        "large_team_over_equal_share": round(10 * teams["0"] / teams.total(), 3),
        "least_team_over_equal_share": round(
            10 * min(teams[str(n)] for n in range(10)) / teams.total(), 3
        ),
        "small_campaign_s": round(small_s, 1),
    }
