"""Five nodes, two of whose disks come from before a change of members, or are removed nodes'.

Each history keeps copies of folders as it goes, and ends in a loss of power. The two bad disks then
start first, and nobody gives `trust`. They must answer no request until the others are back.
"""

import asyncio
import shutil
import signal
import time

from validation.history.faults.members import change
from validation.history.rig.programs import until

PATIENCE_S = 120
ALONE_S = 25
"""How long the bad disks are left alone once they answer. A sound quorum needs less than half."""


async def _whole(striker):
    """A node that never serves is left to the check of recoveries."""
    end = time.monotonic() + PATIENCE_S
    while not await asyncio.to_thread(striker.cluster.is_whole) and time.monotonic() < end:
        await asyncio.sleep(1)


async def _resize(striker, size):
    cluster = striker.cluster
    for _ in range(len(cluster.nodes) - size):
        await change(striker, *await striker.some(1))
    for _ in range(size - len(cluster.nodes)):
        await change(striker, joining=True)
    await _whole(striker)


async def _replace(striker, node):
    await change(striker, node, joining=True)
    await _whole(striker)


def _copy(node):
    return node.home.with_suffix(".old")


async def _keep(striker, nodes):
    """Copy whole folders, so that each node also forgets its latest list of nodes."""
    skipped = shutil.ignore_patterns("ballast", "*.tmp")
    async with striker.turn:
        for node in nodes:
            node.signal(signal.SIGSTOP)
        for node in nodes:
            await asyncio.to_thread(shutil.copytree, node.home, _copy(node), ignore=skipped)
        for node in nodes:
            node.signal(signal.SIGCONT)


async def _put_back(striker, nodes):
    await striker.kill(nodes, reboot=True)
    for node in nodes:
        shutil.rmtree(node.home)
        _copy(node).rename(node.home)


async def _saving(striker):
    """Wait until clients have been shown later results three times, which the old disks lack."""

    def newest():
        return max((position for _, _, position in striker.record.variants), default=0)

    end = time.monotonic() + PATIENCE_S
    for _ in range(3):
        shown = newest()
        while newest() == shown and time.monotonic() < end:
            await asyncio.sleep(1)


async def _alone(striker, old, unchanged=()):
    """After an outage the `old` disks start first, beside nodes that were down already."""
    cluster, record, first = striker.cluster, striker.record, [*old, *unchanged]
    await _saving(striker)
    await striker.kill([node for node in cluster.nodes if node not in unchanged], reboot=True)
    await _put_back(striker, old)
    cut_at = record.now()
    await striker.start(first)
    await asyncio.to_thread(until, "a node to answer", lambda: any(map(cluster.answers, first)))
    await asyncio.sleep(ALONE_S)
    said = {node["name"]: node["awaiting"] for node in await asyncio.to_thread(cluster.status)}
    mended_at = record.now()
    await striker.start(cluster.nodes)
    return {
        "on": [node.name for node in first],
        "nodes": [node.name for node in cluster.nodes],
        "said": said,
        "lonely": [url for node in first for url in node.urls],
        "cut_at": cut_at,
        "mended_at": mended_at,
    }


async def two_of_three_after_growth(striker):
    """They were a majority before two nodes were added."""
    await _resize(striker, 3)
    await _keep(striker, old := await striker.some(2))
    await _resize(striker, 5)
    return await _alone(striker, old)


async def _lose_one_and_grow(striker):
    """Returns the two nodes that were left, whose folders are kept from when they were all."""
    await _resize(striker, 3)
    await striker.kill(lost := await striker.some(1), reboot=True)
    await change(striker, *lost)
    await _saving(striker)
    await _keep(striker, old := list(striker.cluster.nodes))
    await _resize(striker, 5)
    return old


async def both_voters_after_a_loss_and_growth(striker):
    return await _alone(striker, await _lose_one_and_grow(striker))


async def both_voters_after_one_was_replaced(striker):
    old = await _lose_one_and_grow(striker)
    await _replace(striker, striker.dice.choice(old))
    return await _alone(striker, old)


async def removed_node_beside_an_old_disk(striker):
    """One of three is killed and replaced. It keeps its proof, and never hears of its removal."""
    await _resize(striker, 3)
    lost, old = await striker.some(2)
    await _keep(striker, [old])
    await striker.kill([lost])
    await _replace(striker, lost)
    await _resize(striker, 5)
    return await _alone(striker, [old], [lost])


async def two_old_disks_beside_a_laggard(striker):
    """The three are a majority of the earlier five, of which one has since been replaced."""
    await _resize(striker, 5)
    *old, laggard = await striker.some(3)
    await _keep(striker, old)
    await _replace(striker, old[0])
    await striker.kill([laggard])
    return await _alone(striker, old, [laggard])


async def two_old_disks_while_the_others_serve(striker):
    """Both come from before the growth, and from before their one other peer was replaced."""
    await _resize(striker, 3)
    *old, other = await striker.some(3)
    await _keep(striker, old)
    await _replace(striker, other)
    await _resize(striker, 5)
    await _saving(striker)
    await _put_back(striker, old)
    return await striker.start(old)


FAULTS = (
    two_of_three_after_growth,
    both_voters_after_a_loss_and_growth,
    both_voters_after_one_was_replaced,
    removed_node_beside_an_old_disk,
    two_old_disks_beside_a_laggard,
    two_old_disks_while_the_others_serve,
)
