"""What readers wait while campaigns run.

    python -m benchmarks.followers [--reads 400] [--fronts whole|changes|pages]

The cluster is the one that FABRICSEARCH_SERVERS names, and FABRICSEARCH_TOKEN must be an admin's.
Start it before or after `benchmarks.whole_job` or `benchmarks.service throughput`. It reads, from
any server, once every running campaign has a front, and until all have ended.

60% of the reads are for the screen fronts of two running campaigns, half in gzip and half in zstd.
When the first of the two ends, 300 more ask for its fine front at once. Time is counted from when a
request was due, so a slow server cannot slow the load. `late` is the part of it that passed before
the request was sent: if that is large, this machine is the limit. With several machines, give each
its share of --reads and --burst.
"""

import argparse
import asyncio
import contextlib
import json
import os
import re
import resource
import ssl
import time
from collections import defaultdict
from random import Random
from typing import NamedTuple

import aiohttp
import zstandard

from benchmarks.service.cluster import milliseconds, sleep_until, spread
from fabricsearch.client import Client

KINDS = {"front": 60, "status": 25, "lookup": 10, "marked": 4, "list": 1}
SET_UP_S = 1.0
_POLL_S = 0.1
_CURSOR = re.compile(r"\d+-[0-9a-f]{32}")
_VERSION = re.compile(rb'"version":"(\w+)"')


class Read(NamedTuple):
    kind: str
    due_at: float
    late_s: float
    headers_s: float
    taken_s: float
    size_bytes: int


def session_of(ca, token):
    """It leaves answers compressed, so that the load's own work is not counted."""
    tls = ssl.create_default_context(cafile=ca) if ca else True
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=tls, limit=0, keepalive_timeout=600),
        headers={"Authorization": f"Bearer {token}", "Accept-Encoding": "gzip"},
        auto_decompress=False,
        read_bufsize=2**22,
    )


class Follower:
    """One process's share of the readers. `keys` has some of each campaign's."""

    def __init__(self, number, session, keys, options):
        self.reads = []
        self._random, self._session, self._keys = Random(number), session, keys
        self._options = options
        self._servers = os.environ["FABRICSEARCH_SERVERS"].split(",")
        self._running = sorted(keys)
        self._hot = self._running[:2]
        self._burst = options.burst // options.processes
        self._held = defaultdict(str)

    async def connect(self):
        """Readers who follow a campaign have their connections already."""

        async def touch(url):
            async with self._session.get(f"{url}/healthz") as answer:
                await answer.read()

        await asyncio.gather(*map(touch, self._servers * (2 + self._burst // len(self._servers))))

    async def follow(self):
        due_at, end_at = time.time(), time.time() + self._options.seconds
        async with asyncio.TaskGroup() as group:
            watching = group.create_task(self._watch_for_ends(group))
            while self._running and due_at < end_at:
                due_at += self._random.expovariate(self._options.reads / self._options.processes)
                await sleep_until(due_at)
                group.create_task(self._read_any(due_at))
            watching.cancel()

    async def _watch_for_ends(self, group):
        while self._running:
            await asyncio.sleep(_POLL_S)
            for campaign in self._running[:2]:
                if await self._has_ended(campaign):
                    self._running.remove(campaign)
                    path, now = f"/v1/campaigns/{campaign}/front", time.time()
                    for _ in range(self._burst):
                        group.create_task(self._read("burst", path, now))
                    self._burst = 0
            self._hot = [*self._running, *self._hot][:2]

    async def _has_ended(self, campaign):
        url = f"{self._random.choice(self._servers)}/v1/campaigns/{campaign}"
        with contextlib.suppress(aiohttp.ClientError):
            async with self._session.get(url, headers={"Accept-Encoding": "identity"}) as answer:
                return answer.status == 404 or (await answer.json()).get("finished_at")
        return False

    async def _read_any(self, due_at):
        [kind] = self._random.choices(list(KINDS), list(KINDS.values()))
        campaign = self._random.choice(self._hot if kind == "front" else list(self._keys))
        path, key = f"/v1/campaigns/{campaign}", self._random.choice(self._keys[campaign])
        paths = {
            "status": path,
            "lookup": f"{path}/results/{key}?stage=screen",
            "marked": f"{path}/marked?stage=screen",
            "list": "/v1/campaigns",
        }
        if kind != "front":
            await self._read(kind, paths[kind], due_at)
        elif self._options.fronts == "pages":
            await self._poll_a_page(campaign, due_at)
        else:
            front = f"{path}/front?stage=screen{self._held[campaign]}"
            answer = await self._read(kind, front, due_at)
            if answer and self._options.fronts == "changes":
                self._held[campaign] = "&after=" + _CURSOR.search(answer[0]["ETag"])[0]

    async def _poll_a_page(self, campaign, due_at):
        """A browser stays with its server."""
        server = self._random.choice(self._servers)
        page = f"/ui/campaigns/{campaign}?stage=screen&poll=1&have={self._held[server, campaign]}"
        if answer := await self._read("front", page, due_at, "zstd", server):
            headers, body = answer
            body = zstandard.decompress(body) if "Content-Encoding" in headers else body
            self._held[server, campaign] = _VERSION.search(body)[1].decode()

    async def _read(self, kind, path, due_at, coding=None, server=None):
        """The answer's headers and body, unless it failed."""
        url = (server or self._random.choice(self._servers)) + path
        headers = {"Accept-Encoding": coding or self._random.choice(self._options.codings)}
        late_s = headers_s = time.time() - due_at
        got, body = None, b""
        try:
            async with self._session.get(url, headers=headers, raise_for_status=True) as answer:
                headers_s, body = time.time() - due_at, await answer.read()
            got = answer.headers, body
        except aiohttp.ClientError as error:
            kind = f"failed {getattr(error, 'status', '')}"
        self.reads.append(Read(kind, due_at, late_s, headers_s, time.time() - due_at, len(body)))
        return got


async def _follow(number, token, keys, begin_at, options):
    async with session_of(os.environ.get("FABRICSEARCH_CA"), token) as session:
        follower = Follower(number, session, keys, options)
        await follower.connect()
        await sleep_until(begin_at)
        await follower.follow()
    return follower.reads


def _keys_of_the_running(admin):
    keys = {}
    while not (keys and all(keys.values())):
        time.sleep(SET_UP_S)
        fronts = [admin.campaign(s.id).front("screen") for s in admin.campaigns() if s.active]
        keys = {front.campaign: [member.key for member in front.members] for front in fronts}
    return keys


def _figures(reads):
    groups = defaultdict(list)
    for read in sorted(reads, key=lambda read: read.due_at):
        groups[read.kind].append(read)
        groups[int(read.due_at)].append(read)
    figures = {
        "all": milliseconds([read.taken_s for read in reads]),
        "but_the_burst": milliseconds([read.taken_s for read in reads if read.kind != "burst"]),
        "late": milliseconds([read.late_s for read in reads]),
    }
    by_second = []
    for name, group in groups.items():
        taken = milliseconds([read.taken_s for read in group])
        if isinstance(name, int):
            by_second.append(taken["p99"])
            continue
        figures[name] = taken | {
            "headers_p99": milliseconds([read.headers_s for read in group])["p99"],
            "count": len(group),
            "kb": round(sum(read.size_bytes for read in group) / len(group) / 1000, 1),
        }
    return figures | {"p99_by_second": " ".join(map(str, by_second))}


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--reads", type=int, default=400, help="a second")
    parser.add_argument("--seconds", type=float, default=600, help="the longest to follow them")
    parser.add_argument("--burst", type=int, default=300)
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--codings", nargs="+", default=["gzip", "zstd"])
    parser.add_argument(
        "--fronts",
        choices=["whole", "changes", "pages"],
        default="whole",
        help="with no ETag, or as the Python client asks for them, or as the pages do",
    )
    options = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with Client() as admin:
        token = admin.create_token("readers", "admin").secret  # It is looked up, as a team's is.
        keys = _keys_of_the_running(admin)
    begin_at = time.time() + SET_UP_S
    with spread(options.processes, _follow, token, keys, begin_at, options) as futures:
        print(json.dumps(_figures([read for future in futures for read in future.result()])))


if __name__ == "__main__":
    main()
