"""Reads beside the whole job, nine in ten of them on three campaigns."""

import asyncio
import contextlib
import os
import ssl
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from multiprocessing.synchronize import Event
from random import Random
from types import SimpleNamespace

import aiohttp

from benchmarks.service.cluster import milliseconds, sleep_until
from fabricsearch.cli.client.transport import CONNECT_TIMEOUT_S, FIRST_SILENCE_S, Request

_HOT = 3
_PATHS = {"status": "", "screen front": "/front?stage=screen", "fine front": "/front"}


async def _read(tokens: dict[str, str], rate: float, ended: Event) -> dict[str, list[float]]:
    random, seconds = Random(0), defaultdict(list)
    servers, ca = os.environ["FABRICSEARCH_SERVERS"].split(","), os.environ.get("FABRICSEARCH_CA")
    connector = aiohttp.TCPConnector(limit=0, ssl=ssl.create_default_context(cafile=ca))
    first, later = (
        aiohttp.ClientTimeout(connect=CONNECT_TIMEOUT_S, sock_read=silence_s)
        for silence_s in (FIRST_SILENCE_S, Request.timeout_s)
    )

    async def one(campaign: str, kind: str, due_at: float) -> None:
        """It begins at any server. Like the client, it leaves a silent one for the next listed."""
        headers = {"Authorization": f"Bearer {tokens[campaign]}", "Accept-Encoding": "zstd"}
        at = random.randrange(len(servers))
        for tries, server in enumerate(servers[at:] + servers[:at]):
            try:
                url = f"{server}/v1/campaigns/{campaign}{_PATHS[kind]}"
                timeout = later if tries else first
                async with session.get(url, headers=headers, timeout=timeout) as reply:
                    await reply.read()
                break
            except (aiohttp.ClientError, TimeoutError):
                seconds["failed tries"].append(time.time() - due_at)
        seconds[kind].append(time.time() - due_at)

    session = aiohttp.ClientSession(
        connector=connector, raise_for_status=True, auto_decompress=False
    )
    async with session, asyncio.TaskGroup() as group:
        everyone, due_at = list(tokens), time.time()
        while not ended.is_set():
            await sleep_until(due_at := due_at + random.expovariate(rate))
            campaign = random.choice(everyone[:_HOT] if random.random() < 0.9 else everyone)
            group.create_task(one(campaign, random.choice(list(_PATHS)), due_at))
    return seconds


def read_until(tokens: dict[str, str], rate: float, ended: Event) -> dict[str, object]:
    """Each campaign has its team's token. Time counts from when a request was due."""
    seconds = asyncio.run(_read(tokens, rate, ended))
    seconds["all"] = [each for kind in _PATHS for each in seconds[kind]]
    return {kind: {"count": len(taken), **milliseconds(taken)} for kind, taken in seconds.items()}


def _read_during(cluster, rate, window):
    async def tokens():
        await sleep_until(window[0])
        async with cluster.api() as api:
            campaigns = await api.json("GET", "/v1/campaigns")
            return {each["id"]: await api.team(each["team"]) for each in campaigns}

    os.environ["FABRICSEARCH_SERVERS"] = ",".join(cluster.servers)
    os.environ.update({"FABRICSEARCH_CA": cluster.ca} if cluster.ca else {})
    ended = SimpleNamespace(is_set=lambda: time.time() > window[1])
    return read_until(asyncio.run(tokens()), rate, ended)


@contextlib.contextmanager
def uneven_reading(cluster, rate, window):
    """The same on a cluster of `benchmarks.service`. The dictionary is filled in at the end."""
    figures = {}
    with ProcessPoolExecutor(1) as pool:
        future = pool.submit(_read_during, cluster, rate, window)
        yield figures
        figures["read_ms"] = future.result()
