"""One seed: users at work while faults strike, then calm, in which everything must finish."""

import asyncio
import contextlib
import json
import logging
from unittest import mock

from fabricsearch.fabric.design import CableList
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.service.common.errors import Conflict, NotFound
from fabricsearch.service.log import layout
from fabricsearch.simulate.result import STAGES
from fabricsearch.store.base import prefix
from tests.service.simulation import checks
from tests.service.simulation.loop import run_virtually
from tests.service.simulation.world import BreederKilled, World, campaign_named

STORM_S = 10


def simulate(seed):
    """Raises if a promise is broken. Every fifth seed has no faults. Returns its fingerprint."""
    world = World(seed, partitions=1 + seed % 4)
    world.replay_s = 0.02 * (seed % 2)
    with _no_errors_logged(), _small_limits() if seed % 2 else contextlib.nullcontext():
        run_virtually(_live_through(world, faulty=seed % 5 != 0))
    return world.fingerprint()


@contextlib.contextmanager
def _small_limits():
    """So that a short campaign already needs many pages, chunks and commits."""
    with (
        mock.patch("fabricsearch.service.log.repack.CHUNK_ROWS", 7),
        mock.patch("fabricsearch.service.log.batch._MANY_ROWS", 4),
        mock.patch("fabricsearch.service.breeder.machine._LEASES_A_SPARE", 2),
        mock.patch("fabricsearch.service.breeder.keeper.LOOSE_BATCHES", 4),
        mock.patch("fabricsearch.service.breeder.keeper.CHECKPOINT_RESULTS", 20),
        mock.patch("fabricsearch.service.breeder.shell.BOOKMARKED_RESULTS", 10),
        mock.patch("fabricsearch.service.log.cursor.PAGE_ROWS", 5),
        mock.patch("fabricsearch.service.log.lane._MOST_BATCHES", 3),
        mock.patch("fabricsearch.service.partition.machine.COMMIT_BYTES", 1500),
    ):
        yield


async def _live_through(world, faulty):
    random = world.random
    async with world.running(servers=random.choice([2, 3]), workers=random.choice([2, 3])):
        world.set_trouble(random.choice([0, 0.01, 0.05, 0.15]) * faulty)
        async with asyncio.TaskGroup() as group:
            storm = group.create_task(_storm(world) if faulty else _growth(world))
            users = [group.create_task(_user(world, f"user-{n}", storm)) for n in range(2)]
        kept = [user.result() for user in users if user.result()]
        await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)))
        for campaign in kept:
            await checks.check_done(world, campaign, exactly=not faulty)
            await checks.check_results(world, campaign)
            await checks.check_lookup(world, campaign)
            for stage in STAGES:
                await checks.check_front(world, campaign, stage)
            assert faulty or (await world.status(campaign)).repeated == 0
        assert faulty or set(world.physics.computations.values()) == {1}
        stored = {entry.key.split(b"/")[1].decode() for entry in world.store.select(prefix(b"d/"))}
        assert stored == set(kept)
        world.set_trouble(0.1 * faulty)
        for campaign in kept[:1]:
            await _archive_while_evaluating(world, campaign)


async def _archive_while_evaluating(world, campaign):
    """Either may be refused, but a result that the archiver has no copy of is never dropped."""

    async def evaluate():
        with contextlib.suppress(Conflict):
            await _evaluate(world, campaign, "fine")

    copied_to = checks.newest_position(world, campaign)
    evaluating = asyncio.create_task(evaluate())
    await asyncio.sleep(world.random.uniform(0, 0.3))
    with contextlib.suppress(Conflict):
        await world.call(lambda api: api.archive(None, campaign, copied_to))
    await evaluating
    if (await world.status(campaign)).archived:
        assert checks.newest_position(world, campaign) == copied_to
    await checks.check_front(world, campaign, "fine")


async def _user(world, name, storm):
    """Returns the campaign, unless the user deleted it."""
    random, budget = world.random, world.random.randint(30, 90)
    await asyncio.sleep(random.uniform(0, 3))
    campaign = await world.submit(campaign_named(name, budget, random.randrange(1000)), name)
    while not storm.done():
        await asyncio.sleep(random.uniform(0, 1.5))
        stage, dice = random.choice(STAGES), random.random()
        if dice < 0.3:
            await checks.check_front(world, campaign, stage)
        elif dice < 0.4:
            upto = random.randint(0, checks.newest_position(world, campaign))
            await checks.check_front(world, campaign, stage, upto)
        elif dice < 0.5:
            await checks.check_results(world, campaign)
        elif dice < 0.6:
            await checks.check_lookup(world, campaign)
        elif dice < 0.8:
            await _evaluate(world, campaign, stage)
        elif dice < 0.98:
            budget += 20
            await _extend(world, campaign, budget, cancel_first=dice > 0.94 and world.trouble > 0)
        elif world.trouble:
            with contextlib.suppress(NotFound):
                await world.call(lambda api: api.delete(name, campaign))
            return None
    await world.call(lambda api: api.extend(name, campaign, budget))
    return campaign


async def _extend(world, campaign, budget, cancel_first):
    if cancel_first:
        await world.call(lambda api: api.cancel(None, campaign))
        await asyncio.sleep(world.random.uniform(0, 1))
    await world.call(lambda api: api.extend(None, campaign, budget))


async def _evaluate(world, campaign, stage):
    design = CableList(csv=f"list {world.random.randrange(6)}\n" * world.random.choice([1, 2000]))
    with contextlib.suppress(Unbuildable):
        result = json.loads(
            await world.call(lambda api: api.evaluate(None, campaign, design, stage))
        )
        assert result in world.store.results[campaign]
        assert result["outcome"] == "failed" or result["key"] == world.physics.key_of(design)


async def _growth(world):
    """No fault: a server joins, so partitions move."""
    await asyncio.sleep(world.random.uniform(0, 4))
    world.start_server("server-9")
    await asyncio.sleep(STORM_S / 2)


async def _storm(world):
    faults = [
        *(_kill_server, _kill_everything, _kill_breeders, _kill_worker, _hang_up),
        *(_pause_server, _pause_worker, _cut_server_off, _lose_majority, _fill_store),
    ]
    async with asyncio.TaskGroup() as group:
        for _ in range(world.random.randint(1, 7)):
            group.create_task(_strike(world, world.random.choice(faults)))
        await asyncio.sleep(STORM_S)
    world.set_trouble(0)


async def _strike(world, fault):
    await asyncio.sleep(world.random.uniform(0, STORM_S))
    name = world.random.choice(list(world.servers))
    with fault(world, world.servers[name], world.random.choice(world.workers)):
        await asyncio.sleep(world.random.choice([0.1, 1, 3, 7]))
    for name, server in list(world.servers.items()):
        if not server.alive:
            world.start_server(name)


@contextlib.contextmanager
def _kill_server(world, server, worker):
    server.kill()
    yield


@contextlib.contextmanager
def _kill_everything(world, server, worker):
    for process in [*world.servers.values(), *world.workers]:
        process.kill()
    yield
    world.start_worker()
    world.start_worker()


@contextlib.contextmanager
def _kill_breeders(world, server, worker):
    for alive in server.breeders:
        alive.clear()
    yield


@contextlib.contextmanager
def _kill_worker(world, server, worker):
    worker.kill()
    yield
    world.start_worker()


@contextlib.contextmanager
def _hang_up(world, server, worker):
    world.random.choice([server, worker]).hang_up()
    yield


@contextlib.contextmanager
def _paused(process):
    process.awake.clear()
    yield
    process.awake.set()


def _pause_server(world, server, worker):
    return _paused(server)


def _pause_worker(world, server, worker):
    return _paused(worker)


@contextlib.contextmanager
def _meanwhile(thing, attribute, value):
    setattr(thing, attribute, value)
    yield
    setattr(thing, attribute, not value)


def _cut_server_off(world, server, worker):
    return _meanwhile(server.store, "is_cut", True)


def _lose_majority(world, server, worker):
    return _meanwhile(world.store, "has_majority", False)


def _fill_store(world, server, worker):
    return _meanwhile(world.store, "is_full", True)


@contextlib.contextmanager
def _no_errors_logged():
    """An owner that breaks is started again, which would hide the bug that broke it."""
    records = []
    handler = logging.Handler(logging.ERROR)
    handler.emit = records.append
    logger = logging.getLogger("fabricsearch")
    logger.addHandler(handler)
    try:
        yield
    finally:
        logger.removeHandler(handler)
        for record in records:
            assert record.exc_info, record.getMessage()
            if unexpected := ExceptionGroup("", [record.exc_info[1]]).split(BreederKilled)[1]:
                raise unexpected
