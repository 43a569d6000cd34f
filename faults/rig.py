"""A cluster with TLS on a private network, its workers, and ways to wait for it."""

import asyncio
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from itertools import chain
from pathlib import Path

from faults.access import NETWORK_ERRORS, Access
from faults.clients import Api, Clients
from faults.crowd import CALLERS
from faults.disks import Disk
from faults.machines import FABRICSEARCH, Node, Program
from faults.network import Network
from faults.record import DECODER, Acknowledged, Event, Fault, Stall, partition_of, partitions_of
from faults.worker import SLOTS

HARNESS = [sys.executable, "-m", "faults"]
CROWD = [sys.executable, "-m", "faults.crowd"]
PARTITIONS = 16
GREEDY_SLOTS = 400
LAPSE_S = 6
"""Longer than a lease or a claim lives without renewal."""
PATIENCE_S = 120
"""How long counts as never. It judges no speed: `figures` does that."""
UNAIDED_S = 20
"""Starved real agents may by chance get no task of a partition. After this, users give it some.

They do so only in a campaign that has saved work of its own, so they hide no stalled search.
"""


class StalledError(Exception):
    pass


@dataclass(frozen=True)
class Shape:
    nodes: int = 3
    servers: int = 1
    partitions: int = PARTITIONS
    workers: int = 2
    slots: int = SLOTS
    real_agents: bool = False
    fake_clocks: bool = False
    own_disks: bool = False
    large: bool = False
    """Campaigns have many thousands of results, which recording workers have to allow for."""
    hold_s: float = 0.0
    """The least time for which a fault stays in force, and for which calm follows."""
    callers: int = CALLERS
    """That keep calling a rebooted node."""


class Rig:
    clients: Clients
    api: Api

    def __init__(self, folder: Path, shape: Shape, seed: int, network: Network) -> None:
        self.shape, self.dice = shape, random.Random(seed)
        self.network = network
        self.cluster, self.records, logs = folder / "cluster", folder / "record", folder / "logs"
        logs.mkdir(parents=True)
        self.records.mkdir()
        sizes = f"--servers={shape.servers}", f"--partitions={shape.partitions}"
        self._logs, self._backup = logs, folder / "backup.zip"
        self.backed_up: tuple[float, float] | None = None
        """When the backup began and ended."""
        self._disks: list[Disk] = []
        self._deploy("init", *sizes)
        worker = self.cluster / "worker"
        self._relayed, self._acks = self.cluster / "relayed", self.records / "workers.jsonl"
        self._acks.touch()
        recording = [str(worker), f"--record={self._acks}"]
        self._relay = Program([*HARNESS, "relay", *recording, str(self._relayed)], logs / "relay")
        agent = [*FABRICSEARCH, "worker", str(self._relayed), "--workers=1"]
        self._inventor = [*HARNESS, "worker", *recording, *(["--large"] if shape.large else [])]
        command = agent if shape.real_agents else [*self._inventor, f"--slots={shape.slots}"]
        self.workers = [
            Program(command, logs / f"worker{number}.log") for number in range(shape.workers)
        ]

    async def start(self, clients: Clients) -> None:
        self.clients, self.api = clients, clients.api
        if self.shape.real_agents:
            self._relay.start()
            await self.until("the relay", (self._relayed / "worker.json").exists)
        await self._mend()

    async def dismantle(self) -> None:
        """Ends the programs and deletes the cluster's data. The record and the logs stay."""
        programs = [*self.workers, self._relay, *self.nodes, *(node.crowd for node in self.nodes)]
        await asyncio.gather(*(program.kill() for program in programs))
        for disk in self._disks:
            disk.detach()
        self._disks.clear()
        shutil.rmtree(self.cluster, ignore_errors=True)

    def others(self, nodes: Iterable[Node]) -> list[Node]:
        return [node for node in self.nodes if node not in nodes]

    async def leader(self) -> Node:
        async with self.patience("a leader"):
            while True:
                status = await asyncio.to_thread(self._fabricsearch, "status", "--json")
                nodes = json.loads(status.stdout)["nodes"]
                leaders = [node["name"] for node in nodes if node["leader"]]
                if len(leaders) == 1:
                    return next(node for node in self.nodes if node.name == leaders[0])

    async def minority(self) -> list[Node]:
        """The largest minority, with etcd's leader first."""
        leader = await self.leader()
        return [leader, *self.dice.sample(self.others([leader]), len(self.nodes) // 2 - 1)]

    async def remove(self, node: Node) -> None:
        """The operator's command, repeated while it is refused. The node is left to end."""
        await self._operate("remove", node.name)
        self.nodes.remove(node)

    async def add(self, host: str) -> None:
        """The operator's command. The node is started when everything is mended."""
        await self._operate("add", host)
        self.nodes.append(self._next_node(host))

    async def back_up(self) -> None:
        began = time.time()
        await self._operate("backup", f"--out={self._backup}")
        self.backed_up = began, time.time()

    async def restore(self) -> None:
        """Replaces the cluster by one made from the backup, which is left without workers."""
        await self.dismantle()
        self.workers = []
        self._deploy("restore", str(self._backup), f"--servers={self.shape.servers}")
        for node in self.nodes:
            node.start()
        await self._operate("found")

    def add_unrecorded_worker(self) -> None:
        """For a restored cluster, whose results the first one's log does not have."""
        aside = f"--record={self._logs / 'restored.jsonl'}"
        command = [*HARNESS, "worker", str(self.cluster / "worker"), aside]
        self.workers.append(Program(command, self._logs / "restored.log"))
        self.workers[-1].start()

    async def endure(
        self, name: str, until: Awaitable[None], cut_off: Iterable[Node] = (), began: float = 0.0
    ) -> None:
        """Records a fault, made just now if no time is given, waits, and mends everything."""
        began, hosts = began or time.time(), [node.host for node in cut_off]
        print(f"{began:.1f} {name}", flush=True)
        try:
            await asyncio.gather(until, asyncio.sleep(self.shape.hold_s))
        finally:
            self.api.record(Fault(began, time.time(), name, hosts, len(hosts) == len(self.nodes)))
        mended = time.time()
        await self._mend()
        print(f"{time.time():.1f}   all serve after {time.time() - mended:.1f} s", flush=True)
        await asyncio.gather(self.saving(), asyncio.sleep(self.shape.hold_s))

    async def saving(self, limit_s: float = PATIENCE_S) -> None:
        """Waits until each partition in use, and large endless campaign, saves work begun later."""
        campaigns = self.clients.endless if self.shape.large else ()
        since, saved, searching = time.time(), set[int | str](), set[str]()

        def waiting() -> bool:
            lanes = (partitions_of(name, self.shape.partitions) for name in self.clients.current)
            return not saved or not saved.issuperset(chain(campaigns, *lanes))

        def is_awaited(campaign: str, key: str) -> bool:
            partition = partition_of(campaign, key, self.shape.partitions)
            return campaign in searching and partition not in saved

        async with self.patience("saving", limit_s):
            with self.workers_news() as news:
                while waiting():
                    if self.shape.real_agents and time.time() > since + UNAIDED_S:
                        self.clients.is_awaited = is_awaited
                    await asyncio.sleep(0.1)
                    for event in news():
                        if isinstance(event, Acknowledged) and event.yours and event.sent > since:
                            saved |= {event.partition, event.campaign}
                            if event.source != "user":
                                searching.add(event.campaign)
        self.clients.is_awaited = None

    @contextmanager
    def workers_news(self) -> Iterator[Callable[[], list[Event]]]:
        """Gives a function for the events that workers have recorded since its last call."""
        rest = b""

        def news() -> list[Event]:
            nonlocal rest
            *lines, rest = (rest + record.read()).split(b"\n")
            return [DECODER.decode(line) for line in lines if line[:6] == b'{"type']

        with self._acks.open("rb") as record:
            record.seek(0, 2)
            yield news

    async def fill(self, results: int) -> None:
        """Adds greedy workers until each endless campaign has saved so many results."""
        command = [*self._inventor, f"--slots={GREEDY_SLOTS}"]
        count = 0 if self.shape.real_agents else max(2, len(os.sched_getaffinity(0)) // 4)
        greedy = [Program(command, self._logs / "greedy.log") for _ in range(count)]
        for worker in greedy:
            worker.start()
        for campaign in self.clients.endless:
            while self.api.spent[campaign] < results:
                await self.saving()
        await asyncio.gather(*(worker.kill() for worker in greedy))
        await asyncio.sleep(LAPSE_S)

    async def refusing(self, for_s: float = 0.0) -> None:
        """Waits for a 503 to a request that was sent at least that long after this call."""
        since = time.time() + for_s
        await self.until("a refusal", lambda: self.api.refused_at > since)

    async def until(self, awaited: str, condition: Callable[[], object]) -> None:
        async with self.patience(awaited):
            while not condition():
                await asyncio.sleep(0.1)

    @asynccontextmanager
    async def patience(self, awaited: str, limit_s: float = PATIENCE_S) -> AsyncIterator[None]:
        began = time.time()
        try:
            async with asyncio.timeout(limit_s):
                yield
        except TimeoutError:
            self.api.record(Stall(began, time.time(), awaited))
            raise StalledError(awaited) from None

    def heal(self) -> None:
        """Restores every link, and starts or wakes every program."""
        self.network.heal()
        for program in [*self.nodes, *self.workers]:
            program.start()
            program.signal(signal.SIGCONT)

    async def _mend(self) -> None:
        self.heal()
        for server in self.access.servers:
            async with self.patience(f"the health of {server}"):
                while not await self._healthy(server):
                    await asyncio.sleep(0.2)

    async def _healthy(self, server: str) -> bool:
        with suppress(*NETWORK_ERRORS):
            async with asyncio.timeout(3), self.api.session.get(f"{server}/healthz") as response:
                return response.ok
        return False

    def _deploy(self, *command: str) -> None:
        self._fabricsearch(*command, *self.network.hosts).check_returncode()
        self._names_used = 0
        self.nodes = [self._next_node(host) for host in self.network.hosts]
        self.access = Access.of_admin(self.cluster)

    def _next_node(self, host: str) -> Node:
        self._names_used += 1
        name = f"n{self._names_used}"
        folder, log = self.cluster / name, self._logs / f"{name}.log"
        calling = [*CROWD, str(self.cluster / "worker"), host, str(self.shape.callers), str(log)]
        crowd = Program(calling, self._logs / "crowd.log")
        node = Node(host, self.network.on(host), folder, log, self.shape.own_disks, crowd)
        self._disks += filter(None, [node.disk])
        if self.shape.fake_clocks:
            node.fake_clock()
        return node

    async def _operate(self, *arguments: str) -> None:
        async with self.patience(" ".join(arguments)):
            while (await asyncio.to_thread(self._fabricsearch, *arguments)).returncode:
                pass

    def _fabricsearch(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        command = [*FABRICSEARCH, "cluster", *arguments, f"--data={self.cluster}"]
        return subprocess.run(command, stdout=subprocess.PIPE, check=False)
