"""Keep room in the store: defragment members in turn, and raise and clear the no-space alarm."""

import asyncio
import contextlib
import logging
import shutil
import time
from collections.abc import Sequence

import msgspec

from fabricsearch.service.node.decide import Report
from fabricsearch.service.node.disk import SHORT_BYTES
from fabricsearch.service.node.member import MemberKeeper
from fabricsearch.service.node.remote import CHANGE_S, Remote
from fabricsearch.service.node.site import Site
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd_gateway import Reply, Status

ROUND_S = 1.0
ROOMY_SHARE = 0.9
"""Writes resume once every member's file is below this share of the quota."""
WASTE_BYTES = 256 * 2**20
log = logging.getLogger(__name__)


def is_wasteful(status: Status, quota_bytes: int) -> bool:
    """Whether the file is mostly free pages, or would be roomy again without them."""
    used, size = status.db_size_in_use, status.db_size
    roomy = ROOMY_SHARE * quota_bytes
    return size - used > max(WASTE_BYTES, used) or (size >= roomy and used < 0.95 * roomy)


def has_turn(me: Report, peers: Sequence[Report]) -> bool:
    """Whether this node is next to defragment, which stops its member's answers for a while."""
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
        self._compacted = 0
        self._retry_at = self._retry_pause_s = 0.0

    def report(self) -> Report:
        return msgspec.structs.replace(
            self._keeper.report(),
            wants_defragmenting=self._wants and self._keeper.serving,
            defragmenting=self._defragmenting,
        )

    async def run(self) -> None:
        while True:
            try:
                self._keeper.disk.mind_ballast()
                if self._keeper.serving:
                    await self._round()
            except (Unavailable, OSError) as error:
                log.info("upkeep is put off: %s", error)
            await asyncio.sleep(ROUND_S)

    async def _round(self) -> None:
        quota_bytes = self._site.plan.quota_bytes
        status = await self._remote.status(self._site.nearest)
        crowded = status.db_size >= ROOMY_SHARE * quota_bytes
        free_bytes = shutil.disk_usage(self._site.data).free
        has_space_to_copy = free_bytes > status.db_size_in_use + SHORT_BYTES // 4
        if status.out_of_space and status.header.revision > self._compacted:
            await self._compact(status.header.revision)
        # etcd counts freed pages only after later writes, so a stuck member has to try and see.
        stuck = bool(status.out_of_space) and crowded and time.monotonic() >= self._retry_at
        self._wants = (stuck or is_wasteful(status, quota_bytes)) and has_space_to_copy
        me = self.report()
        asks = self._wants or me.short_of_disk
        peers = [*(await self._remote.reports(self._keeper.others() if asks else ())).values()]
        await self._mind_alarms(status, must_stop_writes(me, peers), crowded)
        whole = sum(peer.serving for peer in peers) + 1 >= len(me.roster.voters)
        if self._wants and has_turn(me, peers) and (whole or status.out_of_space):
            await self._defragment()

    async def _mind_alarms(self, status: Status, disk_full: bool, crowded: bool) -> None:
        """etcd refuses writes while any member's alarm stands, even one that has since left."""
        own = status.header.member_id
        raised = status.out_of_space
        if disk_full and own not in raised:
            log.error("the disk is nearly full: writes are refused until there is room")
            await self._remote.alarm(self._site.nearest, "ACTIVATE", own)
        if crowded or disk_full:
            return
        for member_id in raised:
            if member_id == own or await self._is_absent(member_id):
                log.warning("there is room again: clearing the no-space alarm")
                await self._remote.alarm(self._site.nearest, "DEACTIVATE", member_id)

    async def _is_absent(self, member_id: int) -> bool:
        """Whether the member that raised an alarm cannot clear it."""
        members = self._keeper.disk.roster.members
        reports = await self._remote.reports(m.address for m in members if m.id == member_id)
        return not any(report.serving for report in reports.values())

    async def _compact(self, revision: int) -> None:
        """Drop deleted values now, without waiting for etcd's own compaction."""
        self._compacted, self._retry_at, self._retry_pause_s = revision, 0.0, 0.0
        with contextlib.suppress(Unavailable):
            request = {"revision": revision, "physical": True}
            await self._remote.etcd(self._site.nearest, "kv/compaction", request, Reply, CHANGE_S)

    async def _defragment(self) -> None:
        log.info("defragmenting this node's member")
        self._defragmenting, began = True, time.monotonic()
        try:
            await self._remote.defragment(self._site.nearest)
        finally:
            self._wants = self._defragmenting = False
            self._retry_pause_s = 2 * max(self._retry_pause_s, ROUND_S, time.monotonic() - began)
            self._retry_at = time.monotonic() + self._retry_pause_s
