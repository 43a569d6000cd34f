"""A server can be alive, and yet unfit to own a campaign. Another must then take it."""

import asyncio
import errno
from functools import partial
from unittest.mock import patch

import pytest

from fabricsearch.fabric.design import CableList
from fabricsearch.service.common.tries import Tries
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Assignment, Presence, decode
from fabricsearch.service.server.ownership.plan import ALONE_S, Reach, sample_of, samples_of
from fabricsearch.store.base import Unavailable, prefix
from tests.service.core.test_campaigns import api_of, put_away
from tests.service.core.worlds import simulated
from tests.service.simulation.world import campaign_named


async def _all_finish(world):
    """One campaign for each server, so that every server is given one."""
    campaigns = [await world.submit(campaign_named(name, 60)) for name in world.servers]
    for campaign in campaigns:
        assert (await world.finished(campaign, within_s=90)).state == "done"


@simulated(servers=3, partitions=3)
async def test_a_campaign_leaves_a_server_that_cannot_start_a_breeder(world):
    sound = world._breeder

    def breeder(process, start):
        if process is world.servers["server-0"]:
            raise OSError(errno.EMFILE, "Too many open files")
        return sound(process, start)

    for name in list(world.servers):
        world.servers[name].kill()
    world._breeder = breeder
    for name in list(world.servers):
        world.start_server(name)
    await _all_finish(world)


@simulated(servers=3, partitions=3, screen_s=0.5)
async def test_a_server_that_can_write_but_confirm_nothing_loses_all_that_it_owns(world):
    campaigns = [await world.submit(campaign_named(name, 60)) for name in world.servers]

    def owns():
        assignments = (e for x in (layout.PARTITIONS, layout.BREEDERS) for e in select(prefix(x)))
        return any(decode(each, Assignment).owner.startswith("server-0") for each in assignments)

    select, link = world.store.select, world.servers["server-0"].store
    await asyncio.sleep(3)
    assert owns()
    link.reaches_one_member = True
    await world.until(lambda: not owns(), within_s=5)
    for campaign in campaigns:
        assert (await world.finished(campaign)).state == "done"
    link.reaches_one_member = False
    await world.until(owns)


@simulated(servers=3, partitions=3)
async def test_campaigns_finish_while_each_worker_lacks_one_server(world):
    for worker, server in zip(world.workers, world.servers, strict=False):
        worker.cannot_reach.add(server)
        worker.hang_up()
    await _all_finish(world)


def _split_the_workers(world):
    """One reaches only the first server, and the other only the rest."""
    first, *others = world.servers
    for worker, servers in zip(world.workers, [[first], others], strict=True):
        worker.cannot_reach.update(servers)
        worker.hang_up()


@simulated(servers=3, partitions=3)
async def test_campaigns_finish_while_the_workers_share_no_server(world):
    _split_the_workers(world)
    await _all_finish(world)


@simulated(servers=3, partitions=3)
async def test_a_server_whose_workers_can_save_nothing_leaves_an_evaluation_to_another(world):
    campaign, design = await put_away(world), CableList(csv="own")
    _split_the_workers(world)
    await asyncio.sleep(3 * ALONE_S)
    async with asyncio.timeout(20):
        with pytest.raises(Unavailable, match="could not reach"):
            await api_of(world, "server-0").evaluate(None, campaign, design, "screen")
        assert await api_of(world, "server-1").evaluate(None, campaign, design, "screen")


@simulated(servers=3, partitions=3)
async def test_so_does_one_whose_workers_are_cut_off_during_an_evaluations_trials(world):
    campaign, design = await put_away(world), CableList(csv="own")
    with patch.object(Tries, "next_workers", return_value=[]):
        _split_the_workers(world)
        await asyncio.sleep(3 * ALONE_S)
        async with asyncio.timeout(40):
            with pytest.raises(Unavailable, match="could not reach"):
                await api_of(world, "server-0").evaluate(None, campaign, design, "screen")


@simulated(servers=3, workers=3, partitions=3)
async def test_campaigns_finish_while_no_worker_reaches_every_server(world):
    for worker, server in zip(world.workers, world.servers, strict=True):
        worker.cannot_reach.add(server)
        worker.hang_up()
    await _all_finish(world)


@pytest.mark.parametrize("size", [1, 7, 300])
@pytest.mark.parametrize(
    ("teams", "owners"),
    [
        ({"a": "xy", "b": "xy", "c": "xy"}, "abc"),
        ({"a": "x", "b": "y", "c": "y"}, "bc"),
        ({"a": "x", "b": "x", "c": "y", "d": "y", "e": "x"}, "abe"),
        ({"a": "x", "b": "x", "c": ""}, "ab"),
        ({"a": "", "b": ""}, "ab"),
    ],
)
def test_the_most_servers_that_share_a_worker_are_owners(teams, owners, size):
    """Each letter stands for that many workers."""
    live = []
    for server, letters in teams.items():
        workers = [f"{letter}{number}" for letter in letters for number in range(size)]
        live.append(Presence(server, "", len(workers), sampled_workers=sample_of(workers)))
    reach = Reach()
    assert reach.observe(live, 0) == list(teams)
    assert reach.observe(live, ALONE_S + 1) == list(owners)


def test_each_team_s_sample_is_of_the_workers_that_serve_it():
    rights = [frozenset(teams) for teams in ("", "a", "ab", "c")]
    by_rights = {only: [f"{sorted(only)}/{n}" for n in range(40)] for only in rights}
    everyone, by_team = samples_of(by_rights, "abd")
    assert everyone == sample_of(name for names in by_rights.values() for name in names)
    for team, groups in ("a", [0, 1, 2]), ("b", [0, 2]), ("d", [0]):
        assert by_team[team] == sample_of(name for n in groups for name in by_rights[rights[n]])


@simulated(servers=3, partitions=3)
async def test_a_server_that_can_commit_but_not_read_loses_its_partition_until_it_can(world):
    def owners():
        return [each.url for each in world.workers[0].agent._worker.routes.partitions]

    async def hang(*spans, **how):
        await mended.wait()
        return await read(*spans, **how)

    await asyncio.sleep(30)
    link, mended = world.servers[blind := owners()[0]].store, asyncio.Event()
    read, link.read = link.read, hang
    await world.until(lambda: blind not in owners(), within_s=40)
    mended.set()
    await world.until(lambda: blind in owners())
    await _all_finish(world)


@simulated(servers=3, partitions=3)
async def test_no_server_loses_its_partition_while_all_read_equally_slowly(world):
    async def slowly(read, *spans, **how):
        await asyncio.sleep(45)
        return await read(*spans, **how)

    await asyncio.sleep(30)
    before = world.store.select(prefix(layout.PARTITIONS))
    for server in world.servers.values():
        server.store.read = partial(slowly, server.store.read)
    await asyncio.sleep(600)
    assert world.store.select(prefix(layout.PARTITIONS)) == before
