"""Peak load on a deployed cluster, to time its recovery from faults that you cause meanwhile.

    stock     store so many finished campaigns first. 43 are about 1 GiB.
    agents    on each worker machine: real agents, whose evaluators wait instead of working
    clients   ten teams with a large campaign each, and their reads. An eleventh team is the
              load of `faults`, and is recorded for `python -m faults check`.
    figures   from all that was written to --out, with a `Fault` line for each fault

--data is the folder that `cluster init` wrote.
"""

import argparse
import asyncio
import contextlib
import itertools
import logging
import random
import resource
import secrets
import time
from collections import Counter, defaultdict
from pathlib import Path

import aiohttp
import msgspec
import uvloop
from ruamel.yaml import YAML

from benchmarks.service.cluster import EXAMPLES, Cluster, milliseconds, sleep_until, spread
from benchmarks.service.fleet import WaitingPool
from benchmarks.service.stock import stock
from fabricsearch.campaign.model import MAX_EVALUATIONS
from fabricsearch.service.wire.protocol import Report, Tasks
from fabricsearch.service.worker.agent import Agent
from fabricsearch.service.worker.link import Links
from faults.access import REQUEST_TIMEOUT_S, Access
from faults.clients import Api, Clients, Load
from faults.figures import SILENCE_S
from faults.record import Fault, Recorder, read_record
from faults.witness import Witness

TEAMS, CHECKED_TEAM = 10, "checked"
TICK_S = 0.1
FRONT_SHARE = 0.05
"""A front is megabytes, and one machine reads them all."""


class WatchedAgent(Agent):
    """Records what concerns the checked team, and counts the others' saved results."""

    def __init__(self, cluster, options, record, saved):
        pool = WaitingPool(options.evaluators, self.evaluated, options, Counter())
        super().__init__(pool, cluster.servers, secrets.randbits(62))
        self._witness, self._saved = Witness(record), saved
        self._checked, self._checked_attempts = set(), set()

    def connected(self, url, send):
        def watch(messages):
            for message in messages:
                if message.campaign in self._checked:
                    self._checked_attempts.add(getattr(message, "attempt", None))
                    self._witness.sending(url, _plain(message))
                elif isinstance(message, Report):
                    self._saved[message.campaign] += message.yours
            send(messages)

        return super().connected(url, watch)

    def receive(self, url, frame):
        for message in frame.messages:
            if isinstance(message, Tasks) and message.team == CHECKED_TEAM:
                self._checked.add(message.campaign)
            elif getattr(message, "attempt", -1) in self._checked_attempts:
                self._witness.received(url, _plain(message))
        super().receive(url, frame)


def _plain(message):
    return msgspec.json.decode(msgspec.json.encode(message))


async def _agents(number, cluster, options):
    logging.disable(logging.WARNING)
    name, saved = secrets.token_hex(4), Counter()
    record = Recorder(options.out / f"agents-{name}.jsonl")

    async def work():
        agent = WatchedAgent(cluster, options, record, saved)
        async with contextlib.aclosing(Links(agent, cluster.worker_config(1))) as links:
            await agent.run(links.converse)

    async with asyncio.TaskGroup() as tasks:
        for _ in range(number, options.agents, options.processes):
            tasks.create_task(work())
        with (options.out / f"{name}.saves").open("w", buffering=1) as file:
            while True:
                await asyncio.sleep(TICK_S)
                file.write(msgspec.json.encode([time.time(), +saved]).decode() + "\n")
                saved.clear()


def agents(cluster, options):
    with spread(options.processes, _agents, cluster, options) as futures:
        return [future.result() for future in futures]


async def _tokens(cluster):
    async with cluster.api() as api:
        return [await api.team(name) for name in [CHECKED_TEAM, *map(str, range(TEAMS))]]


async def _insist(request, *arguments, **options):
    while True:
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with asyncio.timeout(5):
                return await request(*arguments, **options)
        await asyncio.sleep(0.3)


async def _read(api, path, token):
    """How long it took, or None if it failed."""
    began = time.time()
    with contextlib.suppress(aiohttp.ClientError, OSError):
        async with asyncio.timeout(5):
            await api.size_of(path, token)
            return time.time() - began


async def _team(api, token, options, end_at):
    """A campaign is replaced before it can end, so that any silence is a fault's doing."""
    reads = []

    async def keep_reading(path):
        due_at = time.time()
        while True:
            await sleep_until(due_at := due_at + random.expovariate(options.reads / TEAMS))
            tail = "/front?stage=screen" if random.random() < FRONT_SHARE else ""
            reads.append(asyncio.create_task(_read(api, path + tail, token)))

    size = options.evaluations * random.uniform(0.5, 1)
    while time.time() < end_at:
        campaign = await _insist(api.submit, secrets.token_hex(4), MAX_EVALUATIONS, token=token)
        path = f"/v1/campaigns/{campaign}"
        reading = asyncio.create_task(keep_reading(path))
        while time.time() < end_at and (await _insist(api.json, "GET", path))["spent"] < size:
            await asyncio.sleep(1)
        reading.cancel()
        while campaign in [each["id"] for each in await _list(api, token)]:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                await asyncio.wait_for(api.request("DELETE", path), 5)
        size = options.evaluations
    return await asyncio.gather(*reads)


async def _list(api, token):
    return await _insist(api.json, "GET", "/v1/campaigns", token=token)


async def _teams(number, cluster, tokens, options, end_at):
    async with cluster.api() as api:
        teams = (
            _team(api, token, options, end_at) for token in tokens[number :: options.processes]
        )
        return [seconds for reads in await asyncio.gather(*teams) for seconds in reads]


class TeamClients(Clients):
    async def _try_other_tokens(self):
        """Only the admin can make them, and the admin would list every team's campaigns."""


async def _check(cluster, token, options):
    access = Access(cluster.servers, token, cluster.folder / "ca.pem")
    async with access.session(REQUEST_TIMEOUT_S) as session:
        api = Api(session, Recorder(options.out / "clients.jsonl"))
        campaign = YAML(typ="safe").load(EXAMPLES / "16k.yaml")
        load = Load(campaign, budget=300, teams=13, endless_teams=10)
        clients = TeamClients(api, access.servers, load)
        asyncio.get_running_loop().call_later(options.seconds, clients.ending.set)
        await clients.run()
        await clients.read_everything()


def clients(cluster, options):
    checked, *tokens = uvloop.run(_tokens(cluster))
    end_at = time.time() + options.seconds
    with spread(options.processes, _teams, cluster, tokens, options, end_at) as futures:
        uvloop.run(_check(cluster, checked, options))
        reads_s = [seconds for future in futures for seconds in future.result()]
    answered_s = [seconds for seconds in reads_s if seconds]
    print(f"{len(answered_s)} of {len(reads_s)} reads answered, in ms: {milliseconds(answered_s)}")


def figures(_, options):
    """A silence counts if it begins before the next fault does, so also at a node's return."""
    times, by_second = defaultdict(list), Counter()
    for path in options.out.rglob("*.saves"):
        for at, counts in map(msgspec.json.decode, path.read_bytes().splitlines()):
            by_second[int(at)] += sum(counts.values())
            for campaign in counts:
                times[campaign].append(at)
    gaps = [gap for each in times.values() for gap in itertools.pairwise(sorted(each))]
    silences = [(start, end) for start, end in gaps if end - start > SILENCE_S]
    faults = [event for event in read_record(options.out / "faults") if isinstance(event, Fault)]
    for fault, until in zip(faults, [*(f.sent for f in faults[1:]), max(by_second)], strict=True):
        since = fault.answered if fault.stops_saving else fault.sent
        met = [(start, end) for start, end in silences if start < until - SILENCE_S and end > since]
        longest_s = max((end - max(start, since) for start, end in met), default=0)
        last_s = max((end - since for _, end in met), default=0)
        rate = sum(by_second[int(fault.sent) - back] for back in range(1, 6)) / 5
        print(
            f"{fault.name:44} at {rate:5.0f} a second: longest silence {longest_s:4.1f} s, "
            f"the last ended at {last_s:4.1f} s"
        )


def main():
    commands = {command.__name__: command for command in (stock, agents, clients, figures)}
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("command", choices=commands)
    parser.add_argument("--data", type=Path)
    parser.add_argument("--out", type=Path, help="a folder for the records")
    parser.add_argument("--processes", type=int, default=6)
    parser.add_argument("--campaigns", type=int, default=43, help="to stock")
    parser.add_argument("--evaluations", type=int, default=100_000, help="in each campaign")
    parser.add_argument("--agents", type=int, default=125)
    parser.add_argument("--evaluators", type=int, default=8, help="under each agent")
    parser.add_argument("--screen-s", type=float, default=0.054, help="a screen's mean time")
    parser.add_argument("--fine-s", type=float, default=1, help="a re-check's mean time")
    parser.add_argument("--reads", type=int, default=400, help="a second")
    parser.add_argument("--seconds", type=float, default=330)
    options = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    commands[options.command](options.data and Cluster(options.data), options)


if __name__ == "__main__":
    main()
