"""The cluster under test, from the folder that `cluster up` or `cluster init` wrote."""

import asyncio
import contextlib
import gc
import itertools
import json
import ssl
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import numpy as np
import uvloop

from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import MAX_EVALUATIONS
from fabricsearch.service.common.config import WorkerConfig
from fabricsearch.service.node.host.bundle import ClusterPlan
from faults.access import Access

EXAMPLES = Path(__file__).parents[2] / "examples"


class Cluster:
    """One on PostgreSQL has neither `partitions` nor `etcd` here."""

    def __init__(self, folder):
        admin = Access.of_admin(folder)
        self.folder, self.servers = folder, admin.servers
        worker = Access.of_worker(folder / "worker")
        self.ca = worker.authority and str(worker.authority)
        self.admin_token, self._worker_token = admin.token, worker.token

    @property
    def partitions(self):
        return ClusterPlan.load(self.folder).partitions

    @property
    def etcd(self):
        return ClusterPlan.load(self.folder).etcd_config(self.folder)

    def worker_config(self, evaluators):
        servers = tuple(self.servers)
        return WorkerConfig(
            servers=servers, token=self._worker_token, ca=self.ca, evaluators=evaluators
        )

    @contextlib.asynccontextmanager
    async def api(self):
        tls = ssl.create_default_context(cafile=self.ca) if self.ca else True
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=tls, limit=0), read_bufsize=2**22
        ) as session:
            yield Api(session, self)

    async def campaigns(self, name, count):
        """The ids of campaigns that never run out of budget. They are submitted if need be."""
        async with self.api() as api:
            names = [f"{name}-{number}" for number in range(count)]
            return await asyncio.gather(*(api.submit(name, MAX_EVALUATIONS) for name in names))

    async def metrics(self, name):
        async with self.api() as api:
            return [await api.metric(url, name) for url in self.servers]

    async def used_bytes(self):
        return max(await self.metrics("fabricsearch_store_used_bytes"))


class Api:
    """Sends each request to the next server in turn."""

    def __init__(self, session, cluster):
        self._session, self.admin_token = session, cluster.admin_token
        self._servers = itertools.cycle(cluster.servers)

    async def request(self, method, path, body=None, token=None, server=None, key=None):
        headers = {"Authorization": f"Bearer {token or self.admin_token}"}
        headers |= {"Idempotency-Key": key} if key else {}
        url = (server or next(self._servers)) + path
        async with self._session.request(method, url, json=body, headers=headers) as reply:
            data = await reply.read()
            if not reply.ok:
                raise aiohttp.ClientError(f"{path}: {reply.status} {data[:200]}")
            return data

    async def json(self, *arguments, **options):
        return json.loads(await self.request(*arguments, **options))

    async def submit(self, name, evaluations, example="16k", token=None):
        """Machines that give the same name get the same campaign."""
        campaign = load_campaign(EXAMPLES / f"{example}.yaml").model_dump(
            mode="json", exclude_unset=True
        )
        campaign["name"] = name
        campaign["search"] = {"evaluations": evaluations, "seed": sum(name.encode())}
        return (await self.json("POST", "/v1/campaigns", campaign, token, key=name))["id"]

    def _get(self, path, token, **options):
        headers, url = {"Authorization": f"Bearer {token}"}, next(self._servers) + path
        return self._session.get(url, headers=headers, raise_for_status=True, **options)

    async def size_of(self, path, token):
        """As it is sent. Decompressing it would slow the load."""
        async with self._get(path, token, auto_decompress=False) as reply:
            return sum([len(chunk) async for chunk in reply.content.iter_any()])

    async def first_results(self, campaign, count):
        async with self._get(f"/v1/campaigns/{campaign}/results", self.admin_token) as reply:
            lines = [await reply.content.readline() for _ in range(count)]
        return [json.loads(line) for line in lines if line]

    async def team(self, name):
        return (await self.json("POST", "/v1/tokens", {"team": name}))["secret"]

    async def finished(self, campaign):
        while not (status := await self.json("GET", f"/v1/campaigns/{campaign}"))["finished_at"]:
            await asyncio.sleep(0.25)
        return status

    async def metric(self, server, name):
        lines = (await self.request("GET", "/metrics", server=server)).decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(name + " "))


def _run(function, arguments):
    gc.disable()  # The load's own pauses would count as the service's.
    return uvloop.run(function(*arguments))


@contextlib.contextmanager
def spread(processes, function, *arguments):
    """Futures of an async function that runs in each of several processes, and gets its number."""
    with ProcessPoolExecutor(processes) as pool:
        yield [pool.submit(_run, function, (number, *arguments)) for number in range(processes)]


async def sleep_until(unix_time):
    await asyncio.sleep(max(0, unix_time - time.time()))


def milliseconds(seconds):
    values = np.percentile(seconds, [50, 99, 100]) if len(seconds) else [0] * 3
    return {name: round(1000 * v) for name, v in zip(("p50", "p99", "max"), values, strict=True)}
