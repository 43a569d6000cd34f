"""The faults. Each is made, endured and mended before the next.

While a majority is whole, saving must resume with the fault still in force.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable
from functools import partial
from itertools import chain
from signal import SIGCONT, SIGKILL, SIGSTOP, Signals

from psutil import Process

from faults import lost_pieces
from faults.lossy import Quality
from faults.machines import Node, send, slow_syncs
from faults.network import ROUTER
from faults.rig import LAPSE_S, PATIENCE_S, Rig

SLOW_SYNC_S, STALLED_SYNC_S = 0.2, 3.0
FLICKERS, STORM_BLOWS = 12, 20
STORM_KINDS = (
    "kill", "reboot", "pause", "kill etcd", "pause servers", "kill worker", "cut", "drop",
    "empty disk", "old disk",
)  # fmt: skip
SERVER, BREEDER, ETCD = "service.server.main", "breeder.process", "--data-dir"


def hosts(nodes: list[Node]) -> list[str]:
    return [node.host for node in nodes]


def hit(victims: list[Process], number: Signals) -> None:
    assert victims, "a fault that hits nothing proves nothing"
    send(victims, number)


async def kill_worker(rig: Rig) -> None:
    await rig.dice.choice(rig.workers).kill()
    await rig.endure("a worker killed", rig.saving())


async def pause_worker(rig: Rig) -> None:
    rig.dice.choice(rig.workers).signal(SIGSTOP)
    await rig.endure("a worker paused", asyncio.sleep(LAPSE_S))


async def kill_owner(rig: Rig) -> None:
    send([rig.dice.choice(rig.dice.choice(rig.nodes).processes(SERVER))], SIGKILL)
    await rig.endure("a server killed", rig.saving())


async def pause_owner(rig: Rig) -> None:
    send([rig.dice.choice(rig.dice.choice(rig.nodes).processes(SERVER))], SIGSTOP)
    await rig.endure("a server paused", rig.saving())


async def kill_breeders(rig: Rig) -> None:
    hit([breeder for node in rig.nodes for breeder in node.processes(BREEDER)], SIGKILL)
    await rig.endure("all breeders killed", rig.saving())


async def pause_breeders(rig: Rig) -> None:
    busiest = max(rig.nodes, key=lambda node: len(node.processes(BREEDER)))
    hit(busiest.processes(BREEDER), SIGSTOP)
    await rig.endure("a node's breeders paused", asyncio.sleep(LAPSE_S))


async def kill_etcd_leader(rig: Rig) -> None:
    hit((await rig.leader()).processes(ETCD), SIGKILL)
    await rig.endure("etcd's leader killed", rig.saving())


async def pause_etcd_leader(rig: Rig) -> None:
    hit((await rig.leader()).processes(ETCD), SIGSTOP)
    await rig.endure("etcd's leader paused", rig.saving())


async def kill_follower(rig: Rig) -> None:
    await rig.dice.choice(rig.others([await rig.leader()])).kill()
    await rig.endure("a follower's node killed", rig.saving())


async def kill_minority(rig: Rig) -> None:
    await asyncio.gather(*(node.kill() for node in await rig.minority()))
    await rig.endure("the leader's minority killed", rig.saving())


async def pause_minority(rig: Rig) -> None:
    for node in await rig.minority():
        node.signal(SIGSTOP)
    await rig.endure("the leader's minority paused", rig.saving())


async def split(rig: Rig) -> None:
    """Workers and clients still reach both sides, so the deposed owners stay busy."""
    side = await rig.minority()
    rig.network.cut(hosts(side), hosts(rig.others(side)))
    await rig.endure("the leader's minority cut from its peers", rig.saving(), side)


async def isolate(rig: Rig) -> None:
    """Also how a machine's death looks: nothing closes its connections."""
    side = await rig.minority()
    rig.network.cut(hosts(side), [*hosts(rig.others(side)), ROUTER])
    await rig.endure("the leader's minority cut from everything", rig.saving(), side)


async def deafen(rig: Rig) -> None:
    side = await rig.minority()
    rig.network.drop(hosts(rig.others(side)), hosts(side))
    await rig.endure("packets to the leader's minority lost", rig.saving(), side)


async def block_calls(rig: Rig) -> None:
    side = await rig.minority()
    rig.network.drop(hosts(side), hosts(rig.others(side)), calls=True)
    await rig.endure("the leader's minority can be called but not call", rig.saving())


async def cut_one_link(rig: Rig) -> None:
    leader = await rig.leader()
    rig.network.cut([leader.host], [rig.dice.choice(rig.others([leader])).host])
    await rig.endure("the leader cut from one follower", rig.saving())


async def shatter(rig: Rig) -> None:
    rig.network.drop(hosts(rig.nodes), hosts(rig.nodes))
    await rig.endure("every node cut from every other", rig.refusing(), rig.nodes)


async def kill_majority(rig: Rig) -> None:
    await asyncio.gather(*(node.kill() for node in rig.others(await rig.minority())))
    await rig.endure("a majority killed", rig.refusing(), rig.nodes)


async def kill_all(rig: Rig) -> None:
    await asyncio.gather(*(node.kill() for node in rig.nodes))
    await rig.endure("all nodes killed", asyncio.sleep(0), rig.nodes)


async def reboot_all(rig: Rig) -> None:
    await asyncio.gather(*(node.reboot() for node in rig.nodes))
    await rig.endure("all nodes rebooted", asyncio.sleep(0), rig.nodes)


async def empty_disk(rig: Rig) -> None:
    for node in await rig.minority():
        await node.reboot()
        node.empty_disk()
    await rig.endure("the leader's minority loses its disks", rig.saving())


async def old_disk(rig: Rig) -> None:
    node = await rig.leader()
    await node.copy_disk()
    await rig.saving()
    await node.kill()
    await node.roll_back_disk()
    await rig.endure("a disk rolled back", asyncio.sleep(0))


async def reboot_all_with_old_disk(rig: Rig) -> None:
    node = rig.dice.choice(rig.nodes)
    await node.copy_disk()
    await rig.saving()
    await asyncio.gather(*(each.reboot() for each in rig.nodes))
    await node.roll_back_disk()
    await rig.endure("all nodes rebooted, one on an old disk", asyncio.sleep(0), rig.nodes)


async def forgetful_majority(rig: Rig) -> None:
    """The case in which plain etcd loses acknowledged writes.

    A minority lags while a bare majority saves. That majority goes down, and one of it comes back
    on an old disk. With the laggards it could elect a leader that has none of those results.
    """
    lagging = await rig.minority()
    majority = rig.others(lagging)
    forgetful = rig.dice.choice(majority)
    await forgetful.copy_disk()
    rig.network.cut(hosts(lagging), hosts(majority))
    await rig.saving()
    await asyncio.gather(*(node.kill() for node in majority))
    await forgetful.roll_back_disk()
    rig.network.heal()
    forgetful.start()
    await rig.endure("an old disk and laggards form a majority", rig.refusing(LAPSE_S), rig.nodes)


async def cut_power(rig: Rig, nodes: list[Node]) -> float:
    """They fall silent first, so that nobody sees their connections close. Returns when."""
    rig.network.cut(hosts(nodes), [*hosts(rig.nodes), ROUTER])
    began = time.time()
    await asyncio.gather(*(node.reboot() for node in nodes))
    return began


async def power_follower(rig: Rig) -> None:
    followers = rig.others([await rig.leader()])
    began = await cut_power(rig, [max(followers, key=lambda node: len(node.processes(BREEDER)))])
    await rig.endure("the follower with most breeders loses power", rig.saving(), began=began)


async def power_minority(rig: Rig) -> None:
    began = await cut_power(rig, await rig.minority())
    await rig.endure("the leader's minority loses power", rig.saving(), began=began)


async def power_and_disk(rig: Rig) -> None:
    leader = await rig.leader()
    began = await cut_power(rig, [leader])
    leader.empty_disk()
    await rig.endure("the leader loses power, and gets a new disk", rig.saving(), began=began)


async def power_all(rig: Rig) -> None:
    began = await cut_power(rig, rig.nodes)
    await rig.endure("all lose power", asyncio.sleep(0), rig.nodes, began)


async def power_while_rejoining(rig: Rig) -> None:
    """A rebooted node's etcd starts only once it has set its data aside to copy the others'."""
    node = rig.dice.choice(rig.nodes)
    await cut_power(rig, [node])
    await rig.saving()
    rig.network.heal()
    node.start()
    await rig.until("a rejoining member", lambda: node.processes(ETCD))
    await asyncio.sleep(rig.dice.uniform(0, 1))
    began = await cut_power(rig, rig.nodes)
    await rig.endure("all lose power while one rejoins", asyncio.sleep(0), rig.nodes, began)


async def flicker(rig: Rig) -> None:
    """All nodes, or some, lose power again and again, at any step of their recovery."""

    async def flick() -> None:
        for _ in range(FLICKERS):
            some = rig.dice.sample(rig.nodes, rig.dice.randrange(1, len(rig.nodes)))
            nodes = rig.dice.choice((rig.nodes, some))
            print(f"{time.time():.1f}   {' '.join(node.name for node in nodes)}", flush=True)
            await cut_power(rig, nodes)
            rig.network.heal()
            for node in nodes:
                node.start()
            await asyncio.sleep(rig.dice.uniform(1, 8))

    await rig.endure("the power flickers", flick())


def members(nodes: list[Node]) -> list[Process]:
    return [member for node in nodes for member in node.processes(ETCD)]


async def power_on_slow_disks(rig: Rig) -> None:
    """Writes spend most of their time unsynced, so an answer that does not wait would show."""
    async with slow_syncs(members(rig.nodes), SLOW_SYNC_S):
        await rig.saving()
        await cut_power(rig, rig.nodes)
    await rig.endure("all lose power on slow disks", asyncio.sleep(0), rig.nodes)


async def slow_disks(rig: Rig) -> None:
    await _endure_slow_syncs(rig, "every sync takes 0.2 s", rig.nodes, SLOW_SYNC_S)


async def stall_leader_disk(rig: Rig) -> None:
    leader = await rig.leader()
    await _endure_slow_syncs(rig, "the leader's syncs take 3 s", [leader], STALLED_SYNC_S)


async def _endure_slow_syncs(rig: Rig, name: str, nodes: list[Node], delay_s: float) -> None:
    async def slowly() -> None:
        async with slow_syncs(members(nodes), delay_s):
            await asyncio.sleep(max(LAPSE_S, rig.shape.hold_s))
            await rig.saving()

    await rig.endure(name, slowly())


async def lossy_network(rig: Rig) -> None:
    name, quality = "packets take 25 ms, and 2% are lost", Quality(0.025, 0.02)
    await _endure_lossy(rig, name, rig.nodes, quality)


async def lossy_minority(rig: Rig) -> None:
    name, quality = "200 ms and 20% loss to the leader's minority", Quality(0.2, 0.2)
    await _endure_lossy(rig, name, await rig.minority(), quality)


async def lossy_leader(rig: Rig) -> None:
    """Too little is lost for an election, so the lead moves only if the node hands it over."""
    await _until_handed_over(rig, "200 ms and 2% loss to the leader", Quality(0.2, 0.02))


async def narrow_leader(rig: Rig) -> None:
    """Small messages still pass quickly."""
    await _until_handed_over(rig, "200 kB a second to the leader", Quality(0, 0, 200_000))


async def _until_handed_over(rig: Rig, name: str, quality: Quality) -> None:
    leader = await rig.leader()
    rig.network.degrade(hosts([leader]), quality)

    async def handed_over() -> None:
        async with rig.patience("another leader"):
            while await rig.leader() is leader:
                await asyncio.sleep(1)
        await rig.saving()

    await rig.endure(name, handed_over())


async def _endure_lossy(rig: Rig, name: str, nodes: list[Node], quality: Quality) -> None:
    lossy = rig.network.degrade(hosts(nodes), quality)

    async def linger() -> None:
        await asyncio.sleep(LAPSE_S)
        await rig.saving()

    await rig.endure(name, linger())
    assert lossy.packets, "a fault that hits nothing proves nothing"


async def replace_leader(rig: Rig) -> None:
    """Its machine is gone for good, and a new one is given its address."""
    node = await rig.leader()
    await node.kill()

    async def replace() -> None:
        await rig.remove(node)
        await rig.add(node.host)
        await rig.saving()

    await rig.endure("the leader's node killed and replaced", replace())


async def shrink_and_grow(rig: Rig) -> None:
    """A minority is removed while it works, and as many new nodes then join at once."""
    leaving = await rig.minority()

    async def change() -> None:
        for node in leaving:
            await rig.remove(node)
        await rig.saving()
        for node in leaving:
            await node.kill()
            await rig.add(node.host)

    await rig.endure("the leader's minority removed, and others added", change())


async def change_under_faults(rig: Rig) -> None:
    """Twice, a follower is replaced across a cut link, and the power fails as the new one joins."""
    for _ in range(2):
        leader = await rig.leader()
        leaving, *staying = rig.dice.sample(rig.others([leader]), len(rig.nodes) - 1)
        rig.network.cut([leader.host], [leaving.host])
        await rig.remove(leaving)
        await leaving.kill()
        await rig.add(leaving.host)
        rig.network.heal()
        unlucky, new = rig.dice.choice([leader, *staying]), rig.nodes[-1]
        await unlucky.copy_disk()
        await rig.saving()
        new.start()
        await rig.until("a joining member", partial(new.processes, ETCD))
        await asyncio.sleep(rig.dice.uniform(0, 1))
        began = await cut_power(rig, rig.nodes)
        await unlucky.roll_back_disk()
        name = "all lose power while a new node joins, and one disk is old"
        await rig.endure(name, asyncio.sleep(0), rig.nodes, began)


async def backup(rig: Rig) -> None:
    """The operator can reach the first nodes, whose data is stale. It is restored at the end."""
    side = rig.nodes[: len(rig.nodes) // 2]
    rig.network.cut(hosts(side), hosts(rig.others(side)))

    async def back_up() -> None:
        await rig.saving()
        await rig.back_up()

    await rig.endure("a backup while a minority is cut off", back_up())


async def jump_clocks(rig: Rig) -> None:
    """Forward by a month, then back past the true time, while another node goes the other way."""
    one, other = rig.dice.sample(rig.nodes, 2)
    for ahead, behind in ((one, other), (other, one)):
        ahead.set_clock(30 * 86400)
        behind.set_clock(-3600)
        await rig.endure("clocks jump", asyncio.sleep(2))


async def storm(rig: Rig) -> None:
    """Faults of every kind that overlap and cut recoveries short. Only one disk ever goes bad."""
    unlucky = rig.dice.choice(rig.nodes)
    await unlucky.copy_disk()

    async def blow() -> None:
        for _ in range(STORM_BLOWS):
            await _strike(rig, unlucky)
            await asyncio.sleep(rig.dice.uniform(0, 2))
            if rig.dice.random() < 0.4:
                rig.network.heal()
                for program in [*rig.nodes, *rig.workers]:
                    program.start()
                    program.signal(SIGCONT)
                await asyncio.sleep(rig.dice.uniform(0, 5))

    await rig.endure("a storm", blow())


async def _strike(rig: Rig, unlucky: Node) -> None:
    node, other = rig.dice.sample(rig.nodes, 2)
    worker = rig.dice.choice(rig.workers)
    kind = rig.dice.choice(STORM_KINDS)
    print(f"{time.time():.1f}   {kind}: {node.name}, {other.name} or {unlucky.name}", flush=True)
    match kind:
        case "kill":
            await node.kill()
        case "reboot":
            await node.reboot()
        case "pause":
            node.signal(SIGSTOP)
        case "kill etcd":
            send(node.processes(ETCD), SIGKILL)
        case "pause servers":
            send(node.processes(SERVER), SIGSTOP)
        case "kill worker":
            await worker.kill()
        case "cut":
            rig.network.cut([node.host], hosts(rig.nodes))
        case "drop":
            rig.network.drop([node.host], [other.host])
        case "empty disk":
            await unlucky.reboot()
            unlucky.empty_disk()
        case "old disk":
            await unlucky.kill()
            await unlucky.roll_back_disk()


async def hound_breeders(rig: Rig) -> None:
    """Until the campaigns have ended, so that takeovers meet their last screens and re-checks."""
    rig.clients.ending.set()
    async with rig.patience("the hounded campaigns' end", 5 * PATIENCE_S):
        while not rig.clients.ended.is_set():
            await asyncio.sleep(rig.dice.uniform(0, 4))
            node = rig.dice.choice(rig.nodes)
            victims = node.processes(rig.dice.choice((BREEDER, BREEDER, SERVER)))
            send(victims, rig.dice.choice((SIGKILL, SIGKILL, SIGSTOP)))
            await asyncio.sleep(rig.dice.uniform(0, 3))
            node.signal(SIGCONT)


async def calm(rig: Rig) -> None:
    """Ten campaigns with no fault, to time the next against."""
    rig.clients.ending.set()
    await rig.clients.ended.wait()


async def keep_killing_workers(rig: Rig) -> None:
    """Ten campaigns, while a worker is killed every 10 s and restarted a second later."""
    rig.clients.ending.set()
    await asyncio.sleep(5)
    while not rig.clients.ended.is_set():
        worker = rig.dice.choice(rig.workers)
        await worker.kill()
        await asyncio.sleep(1)
        worker.start()
        await asyncio.sleep(9)


Scenario = Callable[[Rig], Awaitable[None]]
GROUPS: dict[str, tuple[Scenario, ...]] = {
    "processes": (
        kill_worker, pause_worker, kill_owner, pause_owner, kill_breeders, pause_breeders,
        kill_etcd_leader, pause_etcd_leader,
    ),
    "nodes": (kill_follower, kill_minority, pause_minority, kill_majority, kill_all, reboot_all),
    "network": (split, isolate, deafen, block_calls, cut_one_link, shatter),
    "disks": (empty_disk, old_disk, reboot_all_with_old_disk, forgetful_majority),
    "members": (backup, replace_leader, shrink_and_grow),
    "clocks": (jump_clocks,),
    "power": (
        power_follower, power_minority, power_and_disk, power_all, power_while_rejoining,
        power_on_slow_disks, flicker,
    ),
    "slow": (slow_disks, stall_leader_disk, lossy_network, lossy_minority),
    "pieces": lost_pieces.SCENARIOS,
}  # fmt: skip
_UNGROUPED = (
    *(storm, change_under_faults, hound_breeders, calm, keep_killing_workers),
    *(lossy_leader, narrow_leader),
)
SCENARIOS = GROUPS | {
    scenario.__name__: (scenario,) for scenario in (*chain(*GROUPS.values()), *_UNGROUPED)
}
