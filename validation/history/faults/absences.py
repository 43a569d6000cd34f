"""A node is away until the leader's log no longer reaches back to its own."""

import asyncio
import signal

from validation.history.faults import nodes

BEHIND = 5000
"""The entries that a leader keeps from before its snapshot."""
LONGEST_S = 150


def _snapshot_at(node):
    snapshots = node.store_file.parent.glob("*.snap")
    return max((int(path.stem.partition("-")[2], 16) for path in snapshots), default=0)


async def leave_behind(striker, away):
    """Its log ends before its next snapshot was due, so two later ones are out of its reach."""
    rest = [node for node in striker.cluster.nodes if node not in away]
    goal, end = max(map(_snapshot_at, away)) + 3 * BEHIND, striker.record.now() + LONGEST_S
    while min(map(_snapshot_at, rest)) <= goal and striker.record.now() < end:
        await asyncio.sleep(0.5)


async def _away(striker):
    """A minority, and what brings it back."""
    away, network = await striker.some(), striker.cluster.network
    how = striker.dice.choice(["kill", "reboot", "pause", *["cut"] * bool(network)])
    undo = None
    if how == "cut":
        rest = [node.host for node in striker.cluster.nodes if node not in away]
        undo = network.cut([node.host for node in away], rest)
    elif how == "pause":
        for node in away:
            node.signal(signal.SIGSTOP)
    else:
        await striker.kill(away, reboot=how == "reboot")
    await leave_behind(striker, away)

    async def bring_back():
        if undo:
            undo()
        for node in away:
            node.signal(signal.SIGCONT)
        return await striker.start(away) | {"how": how}

    return bring_back


async def long_absence(striker):
    """Another fault comes at some step of its return."""
    facts = await (await _away(striker))()
    await asyncio.sleep(striker.dice.uniform(0, 4))
    fault = striker.dice.choice([nodes.kill_node, nodes.reboot_node, nodes.reboot_all])
    return facts | {"beside": fault.__name__, "then": await fault(striker)}


async def outage_in_an_absence(striker):
    bring_back = await _away(striker)
    await nodes.reboot_all(striker)
    return await bring_back()


FAULTS = (long_absence, outage_in_an_absence)
