"""Real servers, breeders and worker agents, joined by a network and a store that misbehave."""

import asyncio
import contextlib
import hashlib
import itertools
from collections import deque
from functools import cache
from pathlib import Path
from random import Random
from types import SimpleNamespace
from unittest import mock

import msgspec
from msgspec.structs import replace

from fabricsearch import __version__
from fabricsearch.campaign.load import load_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.search.explorer import Explorer
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import encode
from fabricsearch.service.server.archiving import Copy
from fabricsearch.service.server.assembly import running
from fabricsearch.service.server.breeder.machine import Breeder
from fabricsearch.service.server.breeder.planner import Planner
from fabricsearch.service.server.migrations import Format
from fabricsearch.service.server.reader.prefix import Prefix
from fabricsearch.service.wire.protocol import (
    VERSION,
    Hello,
    Stored,
    Submit,
    WorkerFrame,
)
from fabricsearch.service.worker.agent import Agent
from fabricsearch.simulate.result import SIMULATOR
from fabricsearch.store.base import Transaction, Unavailable
from tests.service.simulation.loop import now
from tests.service.simulation.pool import Physics, Pool
from tests.service.simulation.promises import Broken, require
from tests.service.simulation.store import MemoryStore, StoreLink


@cache
def _example():
    return load_campaign(Path(__file__).parents[3] / "examples" / "256.yaml")


def campaign_named(name, evaluations, seed=1, known=False):
    search = {"evaluations": evaluations, "seed": seed, "start_from_known": known}
    example = _example()
    return example.model_copy(
        update={"name": name, "search": example.search.model_copy(update=search)}
    )


class Process:
    """Something that can be paused and killed."""

    def __init__(self, awake):
        self.awake = awake
        self.task = None
        self.links = []

    @property
    def alive(self):
        return not (self.task.done() or self.task.cancelling())

    def kill(self):
        self.task.cancel()
        self.hang_up()

    def hang_up(self):
        while self.links:
            self.links.pop().set()


class World:
    """All its randomness comes from the seed. `trouble` is the chance of a message's mishap."""

    def __init__(self, seed, partitions=4, physics=None):
        self.random = Random(seed)
        self.physics = physics or Physics()
        self.store = MemoryStore()
        self.cluster = "simulated"
        self.servers = {}
        self.workers = []
        self.acknowledged = []
        """Each Stored that answered a submission: campaign, stage, key and position."""
        self.inheritances = {}
        """For each campaign that reuses another: that one, and its results at the submission."""
        self.cancelled = set()
        self.last_runs = {}
        """By campaign, what begins the leases of its last breeder."""
        self.trouble = 0.0
        self.partitions = partitions
        self.replay_s = 0.0
        """What a new breeder takes over each result of its predecessors."""
        self._submitted = {}
        self._runs = itertools.count()
        self._trace = hashlib.sha256()
        self.group = None

    @contextlib.asynccontextmanager
    async def running(self, servers=3, workers=2, evaluators=2):
        loop = asyncio.get_running_loop()
        loop.set_exception_handler(lambda _, context: self.store.problems.append(context))
        with (
            mock.patch("secrets.token_hex", lambda size: self.random.randbytes(size).hex()),
            mock.patch.dict(SIMULATOR),
        ):
            async with asyncio.TaskGroup() as self.group:
                for number in range(servers):
                    self.start_server(f"server-{number}")
                for _ in range(workers):
                    self.start_worker(evaluators)
                await asyncio.sleep(1)
                yield self
                for process in [*self.servers.values(), *self.workers]:
                    process.awake.set()
                    process.kill()
        assert not self.store.problems

    def fingerprint(self):
        """Of every frame so far, and of when it was sent."""
        return self._trace.hexdigest()

    def set_trouble(self, chance):
        self.trouble = chance
        for server in self.servers.values():
            server.store.trouble = chance
        for worker in self.workers:
            worker.pool.trouble = chance

    def start_server(self, name):
        awake = asyncio.Event()
        awake.set()
        process = self.servers[name] = Process(awake)
        process.store, process.server = StoreLink(self.store, self.random, awake), None
        process.store.trouble = self.trouble
        process.breeders = []
        process.task = self.group.create_task(self._serve(name, process))
        return process

    def start_worker(self, evaluators=2, release=__version__, only_teams=()):
        pool = Pool(self.physics, self.random, evaluators, lambda event: agent.evaluated(event))
        agent = Agent(pool, ["server-0", "server-1"], self.random.getrandbits(62))
        hello = Hello(VERSION, f"worker-{next(self._runs)}", evaluators, release)
        process = Process(pool.awake)
        process.pool, process.cannot_reach, process.only_teams = pool, set(), only_teams
        process.agent = agent

        async def work():
            async with asyncio.TaskGroup() as group:
                group.create_task(pool.run())
                await agent.run(lambda url: self._converse(process, agent, hello, url))

        process.task = self.group.create_task(work())
        self.workers.append(process)
        return process

    async def upgrade(self, has_new_scores=True):
        """Stop all servers and workers, and start them as the next release."""
        workers = [worker for worker in self.workers if worker.alive]
        for process in [*self.servers.values(), *workers]:
            process.awake.set()
            process.kill()
        earlier = Format(f"0.0.{next(self._runs)}")
        self.store.apply(Transaction(puts=[(layout.FORMAT, encode(earlier))]))
        if has_new_scores:
            SIMULATOR.update({stage: f"{stage}-100" for stage in SIMULATOR})
        for name in self.servers:
            self.start_server(name)
            await asyncio.sleep(self.random.uniform(0.01, 1))
        for _ in workers:
            self.start_worker()

    async def call(self, request):
        """Make a request of one server after another, as a client does, until one answers."""
        deadline = now() + 600
        while True:
            require(now() < deadline, "resumes", "no server answers")
            process = self.random.choice(list(self.servers.values()))
            if process.alive and process.server:
                with contextlib.suppress(Unavailable, TimeoutError):
                    async with asyncio.timeout(20):
                        return await request(process.server.campaigns)
            await asyncio.sleep(0.1)

    async def submit(self, campaign, team="team"):
        return (await self.call(lambda api: api.submit(team, campaign, campaign.name))).id

    async def status(self, campaign):
        return await self.call(lambda api: api.status(None, campaign))

    def copy_of(self, campaign, upto=None):
        """What one has who downloads all results up to a position or a prefix, or up to now."""
        upto = self.store.revision if upto is None else upto
        upto = upto if isinstance(upto, Prefix) else self.prefix_at(campaign, upto)
        log = self.store.results[campaign]
        return Copy(upto, sum(result["position"] <= upto.position for result in log))

    def prefix_at(self, campaign, position):
        """What the cursor names that one holds who has read up to there."""
        read = (r for r in self.store.results[campaign] if r["position"] <= position)
        scores = dict.fromkeys(("step_time_s", "resilience", "cost"))
        return Prefix().plus_results(SimpleNamespace(**scores | each) for each in read)

    async def until(self, condition, within_s=120):
        deadline = now() + within_s
        while not condition():
            require(now() < deadline, "resumes", "it did not happen in time")
            await asyncio.sleep(0.05)

    async def finished(self, campaign, within_s=120):
        await self.until(lambda: self.store.states[campaign] != "running", within_s)
        return await self.status(campaign)

    def make_breeder(self, start, campaign, budget):
        return Breeder(start, Explorer(campaign, budget))

    async def _serve(self, name, process):
        settings = Settings(cluster=self.cluster, name=name, url=name, partitions=self.partitions)
        breeders = contextlib.asynccontextmanager(self._breeder)
        async with running(process.store, settings, lambda s: breeders(process, s)) as server:
            process.server, process.cluster = server, settings.cluster
            await asyncio.Event().wait()

    async def _breeder(self, process, start):
        breeder, planner, advice, cuts, alive = None, None, [], deque(), [True]
        process.breeders.append(alive)
        self.last_runs[start.campaign] = start.run

        async def await_advice():
            await asyncio.sleep(self.random.choice([0.001, 0.01, 0.2]))
            if not alive:
                raise BreederKilled
            return advice.pop()

        async def step(step):
            nonlocal breeder, planner
            replayed = 0 if step.caught_up else len(step.results.splitlines())
            await asyncio.sleep(self.random.uniform(0, 0.004) + replayed * self.replay_s)
            if not alive:
                raise BreederKilled
            if breeder is None:
                campaign = Campaign.model_validate_json(start.campaign_json)
                breeder = self.make_breeder(start, campaign, step.budget)
                planner = Planner(campaign)
            outcome = breeder.step(step)
            cuts.extend(filter(None, [planner.hear_all(step.heard())]))
            for _ in range(self.random.randrange(3)):
                breeder.breed_ahead()
            return outcome

        step.brief = lambda brief: advice.append(planner.advise(brief))

        async def await_cut():
            await asyncio.sleep(0.01)
            if not alive:
                raise BreederKilled
            return cuts.popleft()

        step.advice, step.cut = await_advice, await_cut
        yield step

    async def _converse(self, worker, agent, hello, url):
        server = self.servers.get(url)
        if not (server and server.alive and server.server) or url in worker.cannot_reach:
            return
        closed = asyncio.Event()
        worker.links.append(closed)
        server.links.append(closed)
        hub = server.server.hub
        upward, downward = asyncio.Queue(), asyncio.Queue()
        with (
            contextlib.suppress(msgspec.ValidationError if hello.release != __version__ else ()),
            hub.connected(hello, downward.put_nowait, worker.only_teams) as connection,
            agent.connected(url, upward.put_nowait),
        ):

            async def carry(queue, frame_of, deliver, sender, receiver):
                while True:
                    frame = frame_of(await queue.get())
                    await sender.awake.wait()
                    self.witness(frame)
                    for delay_s, data in self._mishaps(frame):
                        self.group.create_task(
                            arrive(delay_s, data, type(frame), deliver, receiver)
                        )

            async def arrive(delay_s, data, kind, deliver, receiver):
                await asyncio.sleep(delay_s)
                await receiver.awake.wait()
                if not closed.is_set():
                    deliver(msgspec.json.decode(data, type=kind))

            up = (agent.frame, lambda f: hub.receive(connection, f))
            down = (lambda m: WorkerFrame(server.cluster, m), lambda f: agent.receive(url, f))
            tasks = [
                self.group.create_task(carry(upward, *up, worker, server)),
                self.group.create_task(carry(downward, *down, server, worker)),
            ]
            try:
                await closed.wait()
            finally:
                closed.set()
                for task in tasks:
                    task.cancel()

    def _mishaps(self, frame):
        """When each piece of the frame arrives: some never, some late and some twice."""
        random = self.random
        hit = [message for message in frame.messages if random.random() < self.trouble]
        rest = [message for message in frame.messages if not any(message is m for m in hit)]
        deliveries = [(random.uniform(0.001, 0.002) if self.trouble else 0.001, rest)]
        for message in hit:
            for _ in range(random.choice([0, 1, 2])):
                deliveries.append((random.choice([0.002, 0.05, random.uniform(0, 8)]), [message]))
        return [(s, msgspec.json.encode(replace(frame, messages=m))) for s, m in deliveries]

    def witness(self, frame):
        self._trace.update(b"%r %b" % (now(), msgspec.json.encode(frame)))
        for message in frame.messages:
            if isinstance(message, Submit):
                self._submitted[message.attempt] = (message.campaign, message.stage, message.key)
            elif isinstance(message, Stored) and message.attempt in self._submitted:
                campaign, stage, key = self._submitted[message.attempt]
                self.acknowledged.append((campaign, stage, key, message.position))
                saved = self.store.results[campaign]
                if not any(_is(r, stage, key, message.position) for r in reversed(saved)):
                    self.store.problems.append(Broken("durable", f"{key} is not saved as told"))


def _is(result, stage, key, position):
    """A saved screen answers for a bound."""
    stages = (stage, "screen") if stage == "bound" else (stage,)
    return result["key"] == key and result["stage"] in stages and result["position"] == position


class BreederKilled(ConnectionError):
    """A breeder's process has gone."""
