"""One seed: users at work while faults strike, then calm, in which everything must finish."""

import asyncio
import contextlib
import logging
from unittest import mock

from fabricsearch.service.log import layout
from fabricsearch.simulate.result import ALL_STAGES
from fabricsearch.store.base import prefix
from tests.service.simulation import checks, endings, reusing, users
from tests.service.simulation.loop import now, run_virtually
from tests.service.simulation.promises import Broken, require
from tests.service.simulation.world import BreederKilled, World

STORM_S = 10


def simulate(seed):
    """Returns its fingerprint, or raises the first broken promise. A fifth have no faults."""
    world = World(seed, partitions=1 + seed % 4)
    world.replay_s = 0.02 * (seed % 2)
    try:
        with no_errors_logged(), small_limits() if seed % 2 else contextlib.nullcontext():
            run_virtually(_live_through(world, faulty=seed % 5 != 0))
    except (ExceptionGroup, AssertionError) as error:
        first = next(iter(world.store.problems), error)
        while isinstance(first, ExceptionGroup):
            first = first.exceptions[0]
        if isinstance(first, Broken) and first is not error:
            raise first from error
        raise
    return world.fingerprint()


@contextlib.contextmanager
def virtual_wall_clock():
    """So that old imports are abandoned, and views grow stale, by the simulation's time."""
    with (
        mock.patch("time.monotonic", asyncio.get_running_loop().time),
        mock.patch("time.time", lambda: 1.8e9 + now()),
    ):
        yield


@contextlib.contextmanager
def small_limits():
    """So that a short campaign already needs many pages, chunks and commits."""
    with (
        mock.patch("fabricsearch.service.log.repack.CHUNK_ROWS", 7),
        mock.patch("fabricsearch.service.log.batch._MANY_ROWS", 4),
        mock.patch("fabricsearch.service.server.breeder.machine._LEASES_A_SPARE", 2),
        mock.patch("fabricsearch.service.log.layout.MOST_LANES", 2),
        mock.patch("fabricsearch.service.server.breeder.compactor.LOOSE_BATCHES", 4),
        mock.patch("fabricsearch.service.server.breeder.compactor.CHECKPOINT_RESULTS", 20),
        mock.patch("fabricsearch.service.server.breeder.shell.BOOKMARKED_RESULTS", 10),
        mock.patch("fabricsearch.service.server.breeder.segments.SEGMENT_RESULTS", 15),
        mock.patch("fabricsearch.service.server.reader.view._FAR_BEHIND", 10),
        mock.patch("fabricsearch.service.log.cursor.PAGE_ROWS", 5),
        mock.patch("fabricsearch.service.log.lane._MOST_BATCHES", 3),
        mock.patch("fabricsearch.service.server.partition.machine.COMMIT_BYTES", 1500),
        mock.patch("fabricsearch.service.server.reuse.backlog.MOST_OUT", 4),
        mock.patch("fabricsearch.service.log.blobs.PART_BYTES", 6000),
        mock.patch("fabricsearch.service.server.ownership.manager._FORGET_S", 4),
    ):
        yield


async def _live_through(world, faulty):
    random = world.random
    with virtual_wall_clock():
        async with world.running(servers=random.choice([2, 3]), workers=random.choice([2, 3])):
            world.set_trouble(random.choice([0, 0.01, 0.05, 0.15]) * faulty)
            async with asyncio.TaskGroup() as group:
                faults = group.create_task(storm(world) if faulty else _growth(world))
                designers = [
                    group.create_task(users.designer(world, name, faults, reuses))
                    for name, reuses in [("first", False), ("second", random.random() < 0.5)]
                ]
                revoked = group.create_task(users.administrator(world))
            kept = [designer.result() for designer in designers if designer.result()]
            await _check_the_calm(world, kept, faulty)
            require(not await users.grant_of(world, revoked.result()), "private")
            await world.call(lambda api: users.revoke_a_first_token(api._store))
            for campaign in kept:
                await users.cancel_too_late(world, campaign)
            world.set_trouble(0.1 * faulty)
            if upgrades := len(kept) == 2 and random.random() < 0.15:
                await endings.upgrade(world, *kept)
            for campaign in kept[:1]:
                await endings.archive_while_evaluating(world, campaign, random.random() < 0.4)
                checks.check_summaries(world, campaign, users.CABLE_LISTS)
            if not upgrades and random.random() < 0.15:
                await endings.damage_an_input(world)
            if len(kept) == 2 and not upgrades:
                await endings.move_a_name(world, kept[1])
                if random.random() < 0.3:
                    await endings.wait_to_be_repacked(world, kept[1])
                    await checks.check_results(world, kept[1])
                    checks.check_summaries(world, kept[1], users.CABLE_LISTS)
            await world.call(lambda api: users.revoke_a_maker(api._store))


async def _check_the_calm(world, kept, faulty):
    await world.until(lambda: not world.store.select(prefix(layout.BREEDERS)))
    for campaign in kept:
        await checks.check_done(world, campaign, exactly=not faulty)
        await reusing.check_reused(world, campaign)
        standing = await users.ask(world, campaign)
        require(standing.settled, "settled", standing.problem)
        await checks.check_verdicts(world, campaign)
        await checks.check_results(world, campaign)
        await checks.check_lookup(world, campaign)
        for stage in ALL_STAGES:
            await checks.check_front(world, campaign, stage)
        checks.check_summaries(world, campaign, users.CABLE_LISTS)
        require(faulty or (await world.status(campaign)).repeated == 0, "no_waste")
    require(faulty or set(world.physics.computations.values()) == {1}, "no_waste")
    stored = {entry.key.split(b"/")[1].decode() for entry in world.store.select(prefix(b"d/"))}
    require(stored == set(kept), "stays_removed")


async def _growth(world):
    """No fault: a server joins, so partitions move."""
    await asyncio.sleep(world.random.uniform(0, 4))
    world.start_server("server-9")
    await asyncio.sleep(STORM_S / 2)


async def storm(world):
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
def no_errors_logged():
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
