"""Two lanes of faults. One hits nodes, disks and links, and the other hits processes meanwhile."""

import asyncio
import time

from validation.history.faults import (
    absences,
    bits,
    disks,
    lasting,
    links,
    members,
    nodes,
    pasts,
    processes,
    storms,
    upgrades,
)

GROUPS = {
    "workers": processes.OF_WORKERS,
    "copies": processes.OF_COPIES,
    "processes": processes.OF_SERVERS,
    "nodes": nodes.FAULTS,
    "network": links.CUTS,
    "disks": disks.FAULTS,
    "members": members.FAULTS,
    "pasts": pasts.FAULTS,
    "storms": storms.FAULTS,
    "absences": absences.FAULTS,
    "lasting": (*lasting.HANGS, *lasting.CUTS),
    "bits": bits.FAULTS,
    "rot": (disks.rot_batches,),
}
USUAL = "workers,processes,nodes,network,disks,members"
BY_NAME = {fault.__name__: (fault,) for group in GROUPS.values() for fault in group} | GROUPS
SMALL = (*processes.OF_WORKERS, *processes.OF_COPIES, *processes.OF_SERVERS, links.cut_worker)
PATIENCE_S = 120


class Schedule:
    def __init__(self, striker, names):
        self.striker, self.cluster, self.record = striker, striker.cluster, striker.record
        self.faults = [fault for name in names for fault in BY_NAME[name]]
        if not self.cluster.network:
            cuts = (*links.CUTS, *lasting.CUTS)
            self.faults = [fault for fault in self.faults if fault not in cuts]
        self.stalled = False

    async def run(self, seconds):
        end = time.monotonic() + seconds
        await asyncio.sleep(min(6, seconds))
        if self.cluster.release:
            await asyncio.sleep(seconds / 4)
            await self._lane([upgrades.upgrade], time.monotonic() + 1, waits=True)
        await asyncio.gather(
            self._lane([fault for fault in self.faults if fault not in SMALL], end, waits=True),
            self._lane([fault for fault in self.faults if fault in SMALL], end, waits=False),
        )
        if not self.stalled:
            await asyncio.sleep(end - time.monotonic())
            await self._recover()

    async def strike(self, fault, waits=True):
        began = self.record.now()
        self._note("fault", began, name=fault.__name__, **await fault(self.striker))
        if waits:
            await self._recover()

    async def _lane(self, faults, end, waits):
        deck, dice = [], self.striker.dice
        while faults and time.monotonic() < end and not self.stalled:
            deck = deck or dice.sample(faults, len(faults))
            await self.strike(deck.pop(), waits)
            await asyncio.sleep(dice.uniform(1, 5))

    async def _recover(self):
        """Do what systemd would, and wait until every member serves and the removed have ended."""
        began, whole, lingering = self.record.now(), False, []
        while (not whole or lingering) and self.record.now() < began + PATIENCE_S:
            for node in self.cluster.nodes:
                if not node.running:
                    if node.process:
                        self._note("exit", began, node=node.name, code=node.process.returncode)
                    await asyncio.to_thread(node.start)
            whole = await asyncio.to_thread(self.cluster.is_whole)
            lingering = [node.name for node in self.cluster.removed if node.running]
            await asyncio.sleep(0 if whole and not lingering else 1)
        self.stalled |= not whole
        states = [] if whole else await asyncio.to_thread(self.cluster.status)
        self._note("recovery", began, whole=whole, nodes=states, lingering=lingering)
        for node in self.cluster.removed:
            await asyncio.to_thread(node.kill)

    def _note(self, op, began, **facts):
        self.record.add({"op": op, "t0": began, "t1": self.record.now(), **facts})
