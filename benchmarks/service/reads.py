"""Front, status and score requests at a set rate, nine in ten of them on three campaigns."""

import asyncio
import contextlib
import time
from collections import defaultdict
from random import Random

import aiohttp
import msgspec

from benchmarks.service.cluster import milliseconds, sleep_until, spread
from benchmarks.service.synthetic import genomes

HOT = 3
_PROCESSES = 3
_WARM_UP_S = 2


async def _read(number, cluster, running, finished, rate, begin_at, end_at):
    random, seconds, front_bytes = Random(number), defaultdict(list), []

    async def one(campaign, due_at):
        kind, token = random.choice(["front", "status", "score"]), tokens[teams[campaign]]
        path, body = f"/v1/campaigns/{campaign}", {"design": random.choice(designs[campaign])}
        try:
            if kind == "score":
                await api.request("POST", f"{path}/evaluations", body, token)
            elif kind == "status":
                await api.request("GET", path, token=token)
            else:
                front_bytes.append(await api.size_of(f"{path}/front?stage=screen", token))
        except aiohttp.ClientError:
            kind = "refused"
        if due_at > begin_at:
            seconds[kind].append(time.time() - due_at)

    async with cluster.api() as api, asyncio.TaskGroup() as group:
        designs = dict.fromkeys(finished, msgspec.to_builtins(genomes()))
        await sleep_until(begin_at - _WARM_UP_S)
        teams = {each["id"]: each["team"] for each in await api.json("GET", "/v1/campaigns")}
        tokens = {team: await api.team(team) for team in set(teams.values())}
        running = running or list(teams)
        for campaign in running:
            designs[campaign] = [each["design"] for each in await api.first_results(campaign, 100)]
        everyone, due_at = list(designs), time.time()
        while (due_at := due_at + random.expovariate(rate)) < end_at:
            await sleep_until(due_at)
            campaign = random.choice(running[:HOT] if random.random() < 0.9 else everyone)
            group.create_task(one(campaign, due_at))
    return seconds, front_bytes


@contextlib.contextmanager
def reading(cluster, rate, window, running=(), finished=()):
    """Gives a dictionary that is filled in at the end. A team's token is checked on every request.

    Time is counted from when a request was due, so a slow server cannot slow the load.
    """
    figures, seconds, front_bytes = {}, defaultdict(list), []
    share = rate / _PROCESSES
    with spread(_PROCESSES, _read, cluster, running, finished, share, *window) as futures:
        yield figures
        for by_kind, sizes in (future.result() for future in futures):
            front_bytes += sizes
            for kind, taken in by_kind.items():
                seconds[kind] += taken
    figures["read_ms"] = milliseconds([each for taken in seconds.values() for each in taken])
    figures["read_p99_ms"] = {kind: milliseconds(taken)["p99"] for kind, taken in seconds.items()}
    figures["reads_refused"] = len(seconds["refused"])
    figures["front_mb"] = round(sum(front_bytes) / max(1, len(front_bytes)) / 1e6, 1)
