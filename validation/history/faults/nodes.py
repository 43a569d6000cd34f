"""Faults of whole nodes."""

import asyncio
import signal

TRUST_TRIES = 30


async def kill_node(striker):
    return await striker.down(await striker.some())


async def stop_node(striker):
    return await striker.restart(*await striker.some(1))


async def pause_node(striker):
    return await striker.freeze(await striker.some())


async def reboot_node(striker):
    return await striker.down(await striker.some(), reboot=True)


async def kill_majority(striker):
    return await striker.down(await striker.majority())


async def pause_majority(striker):
    return await striker.freeze(await striker.majority())


async def reboot_majority(striker):
    return await striker.down(await striker.majority(), reboot=True)


async def kill_all(striker):
    return await striker.down(striker.cluster.nodes)


async def reboot_all(striker):
    return await striker.down(striker.cluster.nodes, reboot=True)


async def reboot_twice(striker):
    """A second loss of power, at some step of the node's rejoining."""
    nodes = await striker.some(1)
    await striker.down(nodes, reboot=True)
    await asyncio.sleep(striker.dice.uniform(0.5, 5))
    return await striker.down(nodes, reboot=True)


async def kill_beside_a_rejoin(striker):
    """Another node's processes die, at some step of a rebooted node's rejoining."""
    rebooted, other = await striker.some(2)
    await striker.down([rebooted], reboot=True)
    await asyncio.sleep(striker.dice.uniform(0.5, 5))
    await striker.down([other])
    return {"on": [rebooted.name, other.name]}


async def reboot_while_one_is_away(striker):
    """The others go on without it. They need the operator's word, which is true here."""
    cluster, dice = striker.cluster, striker.dice
    away, *rest = await striker.some(len(cluster.nodes))
    away.signal(dice.choice([signal.SIGSTOP, signal.SIGKILL]))
    await asyncio.sleep(dice.choice([0, 3]))
    rebooted = rest[: dice.randint(len(rest) // 2, len(rest))]
    await striker.down(rebooted, reboot=True)
    for _ in range(TRUST_TRIES):
        await asyncio.sleep(1)
        if not (await asyncio.to_thread(cluster.operate, "trust", rebooted[0].name)).returncode:
            break
    await asyncio.sleep(dice.choice([1, 8, 20]))
    away.signal(signal.SIGCONT)
    await asyncio.to_thread(away.start)
    return {"on": [node.name for node in rebooted], "away": away.name}


FAULTS = (
    kill_node,
    stop_node,
    pause_node,
    reboot_node,
    kill_majority,
    pause_majority,
    reboot_majority,
    kill_all,
    reboot_all,
    reboot_twice,
    kill_beside_a_rejoin,
    reboot_while_one_is_away,
)
