"""Front, status and score requests at a set rate, nine in ten of them on three campaigns."""

import asyncio
import time
from collections import defaultdict
from random import Random

import aiohttp
import uvloop

from benchmarks.service.cluster import milliseconds, sleep_until, spread
from benchmarks.service.flood import WARM_UP_S

HOT = 3


async def _read(number, cluster, hot, designs, rate, begin_at, end_at):
    random, seconds = Random(number), defaultdict(list)

    async def one(api, campaign, due_at):
        kind = random.choice(["front", "status", "score"])
        path = f"/v1/campaigns/{campaign}"
        try:
            if kind == "score":
                await api.request(
                    "POST", f"{path}/evaluations", {"design": random.choice(designs[campaign])}
                )
            elif kind == "status":
                await api.request("GET", path)
            else:
                await api.request("GET", f"{path}/front?stage=screen")
        except aiohttp.ClientError:
            kind = "refused"
        if due_at > begin_at + WARM_UP_S:
            seconds[kind].append(time.time() - due_at)

    async with cluster.api() as api, asyncio.TaskGroup() as group:
        everyone = list(designs)
        due_at = begin_at
        while (due_at := due_at + random.expovariate(rate)) < end_at:
            await sleep_until(due_at)
            campaign = random.choice(hot[:HOT] if random.random() < 0.9 else everyone)
            group.create_task(one(api, campaign, due_at))
    return seconds


async def _saved_designs(cluster):
    """Some of each campaign's first results, few of which are still on its front."""
    async with cluster.api() as api:
        campaigns = [status["id"] for status in await api.json("GET", "/v1/campaigns")]
        return {c: [r["design"] for r in await api.first_results(c, 200)] for c in campaigns}


def reads(cluster, campaigns, options):
    """Time is counted from when a request was due, so a slow server cannot slow the load."""
    designs = uvloop.run(_saved_designs(cluster))
    begin_at = options.at or time.time() + 0.5
    end_at, rate = begin_at + WARM_UP_S + options.seconds, options.rate / options.processes
    seconds = defaultdict(list)
    with spread(
        options.processes, _read, cluster, campaigns, designs, rate, begin_at, end_at
    ) as futures:
        for future in futures:
            for kind, times in future.result().items():
                seconds[kind] += times
                seconds["all"] += times
    return {kind: {"count": len(times)} | milliseconds(times) for kind, times in seconds.items()}
