"""Keep room in the store: compact, defragment in turn, and raise and clear the no-space alarm."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Sequence

import msgspec

from fabricsearch.service.node.host import etcd_command
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.report import Report
from fabricsearch.service.node.storage.disk import SHORT_BYTES
from fabricsearch.service.node.supervise.compaction import Compactor
from fabricsearch.service.node.supervise.deposed import note_when_deposed
from fabricsearch.service.node.supervise.log_thinner import LogThinner
from fabricsearch.service.node.supervise.member import MemberKeeper
from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_gateway import Status

ROUND_S = 1.0
WAIT_S = 0.05
RESTART_S = RETRY_S = 60.0
ROOMY_SHARE = 0.9
"""Writes resume once every member's file is below this share of etcd's limit."""
WASTE_BYTES = 256 * 2**20
TIGHT_BYTES = 2 * 2**30
"""A disk is tight if a copy of the store would leave less than this free."""
SLOWEST_BYTES_PER_S = 2 * 2**20
"""Defragmenting that is slower than this is given up."""
log = logging.getLogger(__name__)


def is_wasteful(status: Status, quota_bytes: int, disk_free_bytes: int) -> bool:
    """Whether free pages crowd the quota or the disk. Otherwise etcd just uses them again."""
    used, size = status.db_size_in_use, status.db_size
    roomy = ROOMY_SHARE * quota_bytes
    crowds_disk = disk_free_bytes < used + TIGHT_BYTES and size - used > max(WASTE_BYTES, used / 4)
    return crowds_disk or (size >= roomy and used < 0.95 * roomy)


def has_turn(me: Report, peers: Sequence[Report]) -> bool:
    """Whether this node is next to defragment, which stops its member for a while."""
    return not any(
        peer.defragmenting or (peer.wants_defragmenting and peer.name < me.name) for peer in peers
    )


def must_stop_writes(me: Report, peers: Sequence[Report]) -> bool:
    """Whether full disks threaten the majority. A minority that fills up only loses itself."""
    with_room = sum(peer.serving and not peer.short_of_disk for peer in peers)
    return me.short_of_disk and with_room < me.roster.majority


class Upkeep:
    """Looks after one node's own member."""

    def __init__(self, site: Site, remote: Remote, keeper: MemberKeeper) -> None:
        self._site, self._remote, self._keeper = site, remote, keeper
        self._wants = self._defragmenting = False
        self._compactor = Compactor(remote, site.nearest, keeper.prepare_compaction)
        self._thinner = LogThinner(remote, site.nearest, keeper.disk.etcd)
        self._tried = 0
        self._retry_at = 0.0

    def report(self) -> Report:
        return msgspec.structs.replace(
            self._keeper.report(),
            wants_defragmenting=self._wants and self._keeper.serving,
            defragmenting=self._defragmenting,
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(note_when_deposed(self._site, self._remote, self._keeper.disk.etcd))
            await self._keep_room()

    async def _keep_room(self) -> None:
        while True:
            try:
                self._keeper.disk.mind_ballast()
                if self._keeper.serving:
                    await self._round()
            except (Unavailable, OSError) as error:
                log.info("upkeep is put off: %s", error)
            await STRAIN.rest(ROUND_S if self._keeper.serving else WAIT_S)

    async def _round(self) -> None:
        limit_bytes = etcd_command.limit_bytes(self._site.plan)
        status = await self._remote.status(self._site.nearest)
        self._thinner.tend(status)
        crowded = status.db_size >= ROOMY_SHARE * limit_bytes
        free_bytes = shutil.disk_usage(self._site.data).free
        has_space_to_copy = free_bytes > status.db_size_in_use + SHORT_BYTES // 4
        try:
            await self._compactor.tend(status)
        except Unavailable as error:
            log.info("compacting is put off: %s", error)
        # etcd counts freed pages only after later writes, so a full member has to try and see.
        may_gain = bool(status.out_of_space) and crowded and self._compactor.drained > self._tried
        is_needed = may_gain or is_wasteful(status, self._site.plan.quota_bytes, free_bytes)
        self._wants = is_needed and has_space_to_copy and time.monotonic() >= self._retry_at
        me = self.report()
        asks = self._wants or me.short_of_disk or status.out_of_space
        peers = [*(await self._remote.reports(self._keeper.others() if asks else ())).values()]
        unready = crowded or any(peer.wants_defragmenting or peer.defragmenting for peer in peers)
        await self._mind_alarms(status, must_stop_writes(me, peers), unready)
        whole = sum(peer.serving for peer in peers) + 1 >= len(me.roster.voters)
        if self._wants and has_turn(me, peers) and (whole or status.out_of_space):
            await self._defragment(status.db_size)

    async def _mind_alarms(self, status: Status, disk_full: bool, unready: bool) -> None:
        """etcd refuses writes while any member's alarm stands, even one that has since left."""
        own = status.header.member_id
        raised = status.out_of_space
        if disk_full and own not in raised:
            log.error("the disk is nearly full: writes are refused until there is room")
            await self._remote.raise_alarm(self._site.nearest, own)
        if unready or disk_full:
            return
        for member_id in raised:
            if member_id == own or await self._is_absent(member_id):
                log.warning("there is room again: clearing the no-space alarm")
                await self._remote.clear_alarm(self._site.nearest, member_id)

    async def _is_absent(self, member_id: int) -> bool:
        """Whether the member that raised an alarm cannot clear it."""
        members = self._keeper.disk.roster.members
        reports = await self._remote.reports(m.address for m in members if m.id == member_id)
        return not any(report.serving for report in reports.values())

    async def _defragment(self, size_bytes: int) -> None:
        """The turn lasts until the member votes again, so that no two are stopped at once."""
        log.info("defragmenting this node's member")
        self._defragmenting, drained = True, self._compactor.drained
        try:
            status = None
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(etcd_command.STALL_S + size_bytes / SLOWEST_BYTES_PER_S):
                    command = etcd_command.defragment(self._keeper.disk.etcd)
                    status = await self._keeper.while_stopped(command)
            if status != 0:
                log.error("defragmenting failed, and is put off for %.0f s", RETRY_S)
                self._retry_at = time.monotonic() + RETRY_S
            else:
                self._tried = drained
            give_up_at = time.monotonic() + RESTART_S
            while not self._keeper.serving and time.monotonic() < give_up_at:
                await asyncio.sleep(WAIT_S)
        finally:
            self._wants = self._defragmenting = False
