"""Faults that overlap and interrupt recoveries. All are mended at the end, so no `trust` is due.

The exception is an outage of two voters in the middle of a replacement, which that command sees to.
"""

import asyncio
import shutil

from validation.history.faults import disks, members

REJOINING_S = 90


async def _gust(striker):
    """One fault of one node or link, or a loss of power. Returns what it was."""
    cluster, dice = striker.cluster, striker.dice
    node, other = dice.sample(cluster.nodes, 2)
    kinds = [
        "kill",
        "reboot",
        "reboot",
        "pause",
        "outage",
        *["link", "deaf"] * bool(cluster.network),
    ]
    match kind := dice.choice(kinds):
        case "kill" | "reboot":
            await striker.down([node], reboot=kind == "reboot")
        case "outage":
            await striker.down(cluster.nodes, reboot=True)
        case "pause":
            await striker.freeze([node])
        case _:
            pairs = [(other.host, node.host), *[(node.host, other.host)] * (kind == "link")]
            undo = cluster.network.block(
                pairs, (node.port, node.port + 19) if kind == "deaf" else None
            )
            await striker.hold()
            await striker.hold()
            undo()
    return f"{kind} {node.name} {other.name}"


async def storm(striker):
    async def lane():
        gusts = []
        for _ in range(3):
            await asyncio.sleep(striker.dice.uniform(0, 7))
            gusts.append((striker.record.now(), await _gust(striker)))
        return gusts

    first, second = await asyncio.gather(lane(), lane())
    return {"gusts": sorted(first + second)}


async def _in_a_storm(striker, fault):
    async def later():
        await asyncio.sleep(striker.dice.uniform(0, 10))
        return await fault(striker)

    gusts, facts = await asyncio.gather(storm(striker), later())
    return gusts | facts | {"beside": fault.__name__}


async def bad_disk_in_a_storm(striker):
    return await _in_a_storm(striker, striker.dice.choice(disks.FAULTS))


async def change_in_a_storm(striker):
    return await _in_a_storm(striker, striker.dice.choice([members.replace_node, members.resize]))


async def rejoin_across_a_cut(striker):
    """A node reaches the leader and no other. It must vote before the links are mended."""
    cluster, dice = striker.cluster, striker.dice
    if not (cluster.network and (leader := await asyncio.to_thread(cluster.leader))):
        return {}
    node, *others = dice.sample(
        [x for x in cluster.nodes if x is not leader], len(cluster.nodes) - 1
    )
    undo = cluster.network.cut([node.host], [each.host for each in others])
    await striker.down([node], True, dice.choice([None, lambda _: shutil.rmtree(node.data)]))
    began = striker.record.now()
    while not (served := await asyncio.to_thread(cluster.is_whole)):
        if striker.record.now() > began + REJOINING_S:
            break
    is_excused = await asyncio.to_thread(cluster.leader) is not leader
    undo()
    return {"on": [node.name], "stayed_out": not (served or is_excused)}


FAULTS = (storm, bad_disk_in_a_storm, change_in_a_storm, rejoin_across_a_cut)
