"""A server that keeps workers waiting hands on what it owns, if that helps."""

import asyncio

import pytest
from msgspec.structs import replace

from fabricsearch.service.common.workers import Workers
from fabricsearch.service.log.records import Presence
from fabricsearch.service.server.ownership.respite import Respite, relieved
from fabricsearch.service.wire.protocol import Ask
from tests.service.core.worlds import simulated
from tests.service.simulation import checks
from tests.service.simulation.world import campaign_named


def seconds_aside(own_s, others_s, others_meanwhile_s, for_s=600):
    """`own_s` gives its lag at a time. It has none while it stands aside."""
    respite, aside = Respite(), []
    for second in range(for_s):
        lag_s = others_meanwhile_s if respite.stands_aside else others_s
        others = [Presence(name, "", 1, lag_s=lag_s) for name in "bc"]
        respite.observe(None if respite.stands_aside else own_s(second), others, second)
        aside.append(respite.stands_aside)
    return sum(aside)


def test_a_server_stands_aside_only_while_that_helps():
    assert seconds_aside(lambda _: 1, 0.01, 0.1) > 560
    assert 0 < seconds_aside(lambda second: second < 10, 0.01, 0.1) <= 20
    assert seconds_aside(lambda _: 1, 0.01, 0.7) < 30, "the others had no time to spare"
    assert seconds_aside(lambda _: 1, 0.5, 0) == 0, "all are slow"
    assert seconds_aside(lambda second: 9 * (second % 10 < 3), 0.01, 0) == 0, "it only pauses"
    assert seconds_aside(lambda _: 1, None, None) == 0, "nothing shows that another is quicker"


@pytest.mark.parametrize(("slow_of_ten", "stands_aside"), [(4, True), (1, False)])
def test_a_server_that_runs_in_bursts_stands_aside(slow_of_ten, stands_aside):
    """A real one, stopped for 0.6 s of every 0.66, still answered most claims at once."""
    workers, respite, others = Workers(), Respite(), [Presence("b", "", 1, lag_s=0.008)]
    for claim in range(300):
        workers.note_wait(0.5 if claim % 10 < slow_of_ten else 0.015, now := claim / 30)
        respite.observe(workers.usual_wait_s(now), others, now)
    assert respite.stands_aside == stands_aside


@pytest.mark.parametrize(("lagged_s", "stands_aside"), [(0.01, False), (1, True)])
def test_a_lag_that_came_with_another_s_partition_is_not_passed_on(lagged_s, stands_aside):
    respite, others = Respite(), [Presence("b", "", 1, lag_s=0.01)]
    respite.observe(lagged_s, others, 0)
    for second in range(1, 10):
        respite.observe(2, others, second, stands_in=True)
    assert respite.stands_aside == stands_aside


@pytest.mark.parametrize(
    ("nodes", "slow", "spared"),
    [(3, "2", "2"), (3, "23", "2"), (5, "234", "23"), (4, "234", "23"), (2, "1", ""), (3, "", "")],
)
def test_whole_nodes_are_relieved_and_half_at_most(nodes, slow, spared):
    servers = [
        Presence(f"n{node}-{number}", "", 1, stands_aside=str(node) in slow and not number)
        for node in range(1, nodes + 1)
        for number in range(2)
    ]
    assert relieved(servers) == {f"n{node}-{number}" for node in spared for number in range(2)}


@simulated(servers=3, partitions=3, screen_s=0.3)
async def test_a_breeder_is_handed_on_with_the_budget_exact_and_the_server_returns(world):
    campaign = await world.submit(campaign_named("handed on", 300))
    await world.until(lambda: world.store.results[campaign])
    hubs, loop = (each.server.hub for each in world.servers.values()), asyncio.get_running_loop()
    [hub] = (each for each in hubs if each._ownership.campaigns.shells)
    receive, owned = hub.receive, hub._ownership
    hub.receive = lambda *arrival: loop.call_later(0.4, receive, *arrival)
    await world.until(lambda: not owned.partitions.shells, within_s=10)
    first_run = world.last_runs[campaign]
    await world.until(lambda: not owned.campaigns.shells, within_s=20)
    jobs = (job for worker in world.workers for job in worker.agent._worker._jobs.values())
    assert not [job for job in jobs if job.lease.startswith(f"{first_run}-")]
    assert world.store.states[campaign] == "running"
    hub.receive = receive
    assert (await world.finished(campaign)).repeated == 0
    await checks.check_done(world, campaign, exactly=True)
    await world.until(lambda: owned.partitions.shells, within_s=20)


@pytest.mark.xfail(strict=True, raises=pytest.RaisesGroup(AssertionError), reason="not timed")
@simulated(servers=3, partitions=3, screen_s=0.3)
async def test_a_breeder_is_handed_on_if_only_its_asks_wait(world):
    def with_late_asks(connection, frame):
        asks = [each for each in frame.messages if isinstance(each, Ask)]
        receive(connection, replace(frame, messages=[m for m in frame.messages if m not in asks]))
        loop.call_later(0.6, receive, connection, replace(frame, messages=asks))

    campaign = await world.submit(campaign_named("kept waiting", 3000))
    await world.until(lambda: world.store.results[campaign])
    hubs, loop = (each.server.hub for each in world.servers.values()), asyncio.get_running_loop()
    [hub] = (each for each in hubs if each._ownership.campaigns.shells)
    receive, hub.receive = hub.receive, with_late_asks
    first_run = world.last_runs[campaign]
    await asyncio.sleep(40)
    assert world.last_runs[campaign] != first_run


@simulated(servers=0, partitions=6)
async def test_a_node_whose_time_is_stolen_gets_no_work_until_that_ends(world):
    for name in "a-1", "a-2", "b-1", "b-2", "c-1", "c-2":
        world.start_server(name)
    await asyncio.sleep(5)
    servers = {name: each.server for name, each in world.servers.items()}

    async def owned_by_a(**stolen):
        for name, server in servers.items():
            server.counters.stolen_share = stolen[name[0]]
        await asyncio.sleep(30)
        return sum(servers[name].counters.partitions_owned for name in ("a-1", "a-2"))

    assert await owned_by_a(a=0.7, b=0.6, c=0.5), "all are starved"
    assert await owned_by_a(a=0.4, b=0, c=0)
    assert not await owned_by_a(a=0.7, b=0.1, c=0.3)
    mirrors = {servers["b-1"].homes.mirror_of(f"campaign {number}") for number in range(20)}
    assert not mirrors & {"a-1", "a-2"}
    assert not await owned_by_a(a=0.45, b=0.1, c=0.1), "it does not come and go"
    assert await owned_by_a(a=0.2, b=0.1, c=0.1)
