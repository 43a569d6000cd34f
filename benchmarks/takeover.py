"""How soon every campaign saves again after a node's death, and after a total power loss.

    python -m benchmarks.takeover --results 100000

Ten campaigns begin with that many synthetic results of real size, which a real search proposed.
The agents are real, but their evaluators wait instead of working. For each fault it prints when the
last partition and the last campaign got to each stage, in seconds.
"""

import argparse
import asyncio
import contextlib
import json
import logging
import math
import os
import secrets
import shutil
import signal
import tempfile
import time
from collections import Counter, defaultdict
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path

import uvloop

from benchmarks.service import rig
from benchmarks.service.cluster import EXAMPLES
from benchmarks.service.fleet import WaitingPool
from benchmarks.service.synthetic import key_of, result_for
from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import MAX_EVALUATIONS
from fabricsearch.search.explorer import Explorer
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch, row_and_line
from fabricsearch.service.log.records import encode
from fabricsearch.service.log.writes import until_answered
from fabricsearch.service.node.deploy import local
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from fabricsearch.service.wire.protocol import Claim, Routes, Stored, Tasks
from fabricsearch.service.worker.agent import Agent
from fabricsearch.service.worker.link import Links
from fabricsearch.store.base import Transaction
from fabricsearch.store.etcd import EtcdStore
from faults.figures import SETTLE_S, TAKEOVER_S, _steady_from_s

RESULTS_A_COMMIT = 1500


def commits_of(results, partitions):
    """A search's log, as a chunk of each lane at a time. They are as small as a real campaign's."""
    explorer = Explorer(load_campaign(EXAMPLES / "16k.yaml"), results)
    commits, lanes = [], defaultdict(list)
    while tasks := list(islice(iter(lambda: explorer.ask(fine=False), None), RESULTS_A_COMMIT)):
        for task in tasks:
            explorer.tell(result := result_for(key_of(task.design), "screen", task.design))
            lanes[layout.lane_of(result.key, partitions)] += [row_and_line(result, 0)]
        if len(lanes) == partitions:
            commits.append({p: _chunk(len(commits) + 1, lanes[p]) for p in lanes})
            lanes.clear()
    return commits


def _chunk(sequence, results):
    rows, lines = zip(*results, strict=True)
    return encode(Batch.packed(sequence, b"".join(rows), lines))


async def stock(cluster, options):
    """No worker has spoken yet, so no partition has read these lanes."""
    commits = commits_of(options.results, layout.lanes_for(cluster.partitions))
    store = EtcdStore(cluster.etcd)
    async with cluster.api() as api:
        for name in (f"team-{number}" for number in range(options.campaigns)):
            campaign = await api.submit(name, MAX_EVALUATIONS, token=await api.team(name))
            for sequence, chunks in enumerate(commits, 1):
                puts = [(layout.batch(campaign, p, sequence), chunks[p]) for p in chunks]
                await until_answered(lambda puts=puts: store.commit(Transaction(puts=puts)))
    await store.close()


class Witness(Agent):
    """Adds to `seen`, by stage and by partition or team, when something began and ended."""

    def __init__(self, cluster, options, seen):
        pool = WaitingPool(options.evaluators, self.evaluated, options, Counter())
        super().__init__(pool, cluster.servers, secrets.randbits(62))
        self._seen, self._partitions, self._epochs, self._begun = seen, cluster.partitions, {}, {}

    def connected(self, url, send):
        def watch(messages):
            for claim in messages:
                if isinstance(claim, Claim):
                    partition = layout.partition_of(claim.campaign, claim.key, self._partitions)
                    self._begun.setdefault(claim.attempt, (time.time(), partition, claim.campaign))
            send(messages)

        return super().connected(url, watch)

    def receive(self, url, frame):
        now = time.time()
        for message in frame.messages:
            if isinstance(message, Routes):
                for campaign, active in message.campaigns.items():
                    if active.breeder.epoch > self._epochs.get(campaign, 0):
                        self._epochs[campaign] = active.breeder.epoch
                        self._seen["campaign taken over"][campaign].append((now, now))
            elif isinstance(message, Tasks) and message.tasks():
                self._seen["campaign gives work"][message.campaign].append((now, now))
            elif isinstance(message, Stored) and message.yours and message.attempt in self._begun:
                began, partition, campaign = self._begun.pop(message.attempt)
                self._seen["partition saves"][partition].append((began, now))
                self._seen["campaign saves"][campaign].append((began, now))
        super().receive(url, frame)


def stages_s(seen, since, window_s):
    """As in the fault harness, a silence that begins within the window puts the time off."""
    stages = {}
    for stage, things in seen.items():
        times = [
            [end - since for at, end in each if at > since + SETTLE_S] for each in things.values()
        ]
        if stage == "campaign taken over":
            times = [sorted(each)[:1] for each in times if each]
        patience_s = window_s if stage == "campaign saves" else 0
        stages[stage] = round(
            max((_steady_from_s(t, patience_s) for t in times), default=math.nan), 1
        )
    return stages


async def kill_a_breeding_node(cluster):
    """The one with the most campaigns."""
    async with cluster.api() as api:
        owned = {
            url: await api.metric(url, "fabricsearch_campaigns_owned") for url in cluster.servers
        }
    node = max(
        local.Running.load(cluster.folder).nodes, key=lambda n: sum(map(owned.get, n.servers))
    )
    os.killpg(node.pid, signal.SIGKILL)


def kill_all(cluster):
    """A node that finds no mark in memory takes itself for rebooted."""
    for node in local.Running.load(cluster.folder).nodes:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(node.pid, signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(os.environ[MARKS_VARIABLE])


async def measure(cluster, options):
    seen = defaultdict(lambda: defaultdict(list))

    async def report(name, since):
        await asyncio.sleep(since + options.watch_s - time.time())
        print(
            f"{datetime.fromtimestamp(since, UTC):%T.%f}"[:-3],
            name,
            json.dumps(stages_s(seen, since, TAKEOVER_S)),
            flush=True,
        )

    async def work(agent):
        async with contextlib.aclosing(Links(agent, cluster.worker_config(1))) as links:
            await agent.run(links.converse)

    await stock(cluster, options)
    agents = [Witness(cluster, options, seen) for _ in range(options.agents)]
    working = [asyncio.create_task(work(agent)) for agent in agents]
    await asyncio.sleep(options.settle_s)
    for _ in range(options.repeats):
        await report("no fault", time.time())
        await kill_a_breeding_node(cluster)
        await report("a node dies", time.time())
        await asyncio.to_thread(kill_all, cluster)
        since = time.time()
        await asyncio.to_thread(rig.start, cluster.folder)
        await report("all start after a power loss", since)
    for task in working:
        task.cancel()
    await asyncio.wait(working)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--results", type=int, default=100_000, help="in each campaign at first")
    parser.add_argument("--campaigns", type=int, default=10)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--servers", type=int, default=7, help="on each node")
    parser.add_argument("--agents", type=int, default=13)
    parser.add_argument("--evaluators", type=int, default=8, help="under each agent")
    parser.add_argument("--screen-s", type=float, default=0.1, help="a screen's mean time")
    parser.add_argument("--fine-s", type=float, default=2, help="a re-check's mean time")
    parser.add_argument("--settle-s", type=float, default=15, help="before the first measurement")
    parser.add_argument("--watch-s", type=float, default=20, help="after each fault")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--logs", type=Path, help="a folder for a copy of the nodes' logs")
    options = parser.parse_args()
    logging.disable(logging.WARNING)
    with tempfile.TemporaryDirectory() as scratch:
        os.environ[MARKS_VARIABLE] = str(Path(scratch) / "memory")
        with rig.local_cluster(options.nodes, servers=options.servers) as cluster:
            uvloop.run(measure(cluster, options))
            if options.logs:
                shutil.copytree(cluster.folder / "logs", options.logs, dirs_exist_ok=True)


if __name__ == "__main__":
    main()
