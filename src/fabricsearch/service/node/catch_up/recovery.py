"""Give a held node a peer's store and log, under the identity that it has in the cluster."""

import asyncio
import contextlib
import errno
import logging
import time
from collections.abc import AsyncIterator, Iterable, Sequence
from pathlib import Path

from fabricsearch.service.node.catch_up.fetch import Fetcher
from fabricsearch.service.node.catch_up.later_writes import LaterWrites
from fabricsearch.service.node.catch_up.own_store import OwnStore
from fabricsearch.service.node.catch_up.second_opinion import Disputed
from fabricsearch.service.node.etcd_files.alarms import UnknownAlarms
from fabricsearch.service.node.etcd_files.errors import UNREADABLE
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.leadership import change_leader
from fabricsearch.service.node.peers.remote import Agreement, Remote
from fabricsearch.service.node.policy.address import Address, Member
from fabricsearch.service.node.policy.eras import era_of
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd, Report
from fabricsearch.service.node.storage.disk import Disk
from fabricsearch.store.base import Unavailable

FAR_ENTRIES = 2000
"""The leader keeps 5,000 entries at least, and goes on while the member opens its store."""
SHUNNED_S = 10.0
log = logging.getLogger(__name__)


class Recovery:
    """Works on the disk's draft. The member must be stopped."""

    def __init__(self, site: Site, remote: Remote, disk: Disk) -> None:
        self._site, self._remote, self._disk = site, remote, disk
        self._fetcher: Fetcher | None = None
        self._shunned_until: dict[Address, float] = {}
        self._disputes = 0
        self.is_at_work = False

    def is_deadlocked(self) -> bool:
        """Whether the peers still differ once their checksums have been looked at."""
        return self._disputes > 1

    def is_fresh(self) -> bool:
        return bool(self._fetcher and self._fetcher.is_fresh())

    async def fetch(
        self,
        agreement: Agreement | None,
        donor: Address | None,
        peers: Sequence[Report],
        everything: bool = False,
    ) -> None:
        """One round, from the majority that has agreed, or else from `donor`."""
        self.is_at_work, helpers = True, _of_one_history(donor, peers)
        if agreement:
            own = self._site.address
            helpers = [each.address for each in agreement.roster.voters if each.address != own]
            willing = [at for at in helpers if self._shunned_until.get(at, 0) < time.monotonic()]
            donor = agreement.via if agreement.via in willing or not willing else willing[0]
        assert donor
        async with self._drafting():
            if not self._fetcher:
                if agreement:
                    await self._remote.note_place(agreement.via)
                keeps = not agreement or (
                    not everything and await self._is_witness(agreement, peers)
                )
                in_place = not (keeps or self._disk.proven)
                draft, is_own = self._disk.draft, self._disk.may_build_on() and not everything
                folder = await asyncio.to_thread(draft, in_place=in_place, is_empty=everything)
                kept = await asyncio.to_thread(self._own_store) if keeps else None
                later = await asyncio.to_thread(self._later_writes, folder) if is_own else None
                self._fetcher = Fetcher(self._remote, folder, kept, later)
            try:
                await self._fetcher.go_round(donor, helpers, is_outage=not agreement)
            except Withheld as error:
                self._shunned_until[donor] = time.monotonic() + SHUNNED_S
                if isinstance(error, Disputed):
                    self._disputes += 1
                    raise
                raise Withheld(f"{error}: its data is damaged") from error

    async def _is_witness(self, agreement: Agreement, peers: Sequence[Report]) -> bool:
        """Whether the others may hold only one store and its copies, which this one must check."""
        disk = self._disk
        if disk.proven or not (disk.whole and disk.log and disk.has_room_for_a_copy()):
            return False
        if era_of(disk.log.end.term) != era_of(agreement.term) or _have_two_stores(peers):
            return False
        others = {each.address for each in agreement.roster.voters} - {self._site.address}
        return not _have_two_stores((await self._remote.reports(others)).values())

    def _own_store(self) -> OwnStore | None:
        """This node's own store, if it can serve as an independent copy.

        In an outage all fetch from one node, so its damage would leave no whole copy.
        """
        disk = self._disk
        with contextlib.suppress(*UNREADABLE):
            own = OwnStore(store_file(disk.etcd))
            is_own = disk.whole and not disk.gate.marked()
            if is_own and disk.log and own.contents.position <= disk.log.end.position:
                return own
        return None

    def _later_writes(self, draft: Path) -> LaterWrites | None:
        """Its store may just have become the draft."""
        held, etcd = self._disk.log, self._disk.etcd
        store = store_file(etcd if store_file(etcd).exists() else draft)
        with contextlib.suppress(*UNREADABLE):
            return LaterWrites(self._remote, store, etcd, held) if held else None
        return None

    async def inherit(
        self,
        member: Member,
        floor: LogEnd,
        agreement: Agreement | None,
        peers: Sequence[Report],
        was_outrun: bool,
    ) -> None:
        """Fetch the log, and adopt the fetched data. On success the disk is proven current."""
        assert self._fetcher
        had = self._disk.log.end.position if self._disk.log else 0
        async with self._drafting():
            await self._fetcher.fetch_log(member.id, self._site.plan.etcd_cluster_id)
            fetched = await asyncio.to_thread(self._disk.read_draft)
            if not (fetched and fetched.tail and fetched.end >= floor):
                raise Unavailable("the log that was fetched ends too soon")
            is_mended = not agreement or self._fetcher.keeps_own()
            self.close()
            try:  # A stopped node has mended its own, by a log that reaches further back.
                await asyncio.to_thread(self._disk.finish_draft, is_mended=is_mended)
            except UnknownAlarms as error:  # The next round begins with a write.
                raise Unavailable(str(error)) from error
            await asyncio.to_thread(self._disk.inherit, member, fetched)
            if not agreement:  # The other nodes may yet be compared with this one.
                await asyncio.to_thread(self._disk.find_eras)
        is_far = was_outrun or (floor.position - had > FAR_ENTRIES and not member.learner)
        if agreement and is_far and self._disk.proven:
            # A leader goes by where it last saw a member's log, and would send the whole store.
            with contextlib.suppress(Unavailable):
                await change_leader(self._remote, agreement, peers)

    def close(self) -> None:
        self.is_at_work, self._disputes = False, 0
        if self._fetcher:
            self._fetcher.close()
            self._fetcher = None

    @contextlib.asynccontextmanager
    async def _drafting(self) -> AsyncIterator[None]:
        """Deal with the failures that trying again would not mend."""
        try:
            yield
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                log.error("the disk failed, so what was fetched is given up: %s", error)
                self.close()
                await asyncio.to_thread(self._disk.drop_draft)
                await asyncio.to_thread(self._disk.examine, thoroughly=True)
            raise


def _have_two_stores(peers: Iterable[Report]) -> bool:
    return sum(not (each.copied or each.stopped) for each in peers) >= 2


def _of_one_history(donor: Address | None, peers: Sequence[Report]) -> list[Address]:
    """The stopped nodes whose stores can be compared with the donor's."""
    eras = {x.address: era_of(x.log.term) for x in peers if x.log and x.whole}
    return [at for at, era in eras.items() if donor and era == eras.get(donor)]
