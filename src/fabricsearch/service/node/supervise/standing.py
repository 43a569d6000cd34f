"""What a voting node keeps in step with the cluster: members, keys, and how revisions count."""

import asyncio
import contextlib
from collections.abc import Collection, Iterable, Sequence

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.catch_up.donor import OPEN_S
from fabricsearch.service.node.etcd_files.era_records import begun_in
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.host.withdrawn_keys import WithdrawnKeys
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.remote import Agreement, Remote
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.service.node.policy.decide import is_offshoot
from fabricsearch.service.node.policy.eras import Era, Numbering, era_of
from fabricsearch.service.node.policy.report import LogEnd, Report, Roster
from fabricsearch.service.node.scrub.lone_keys import LoneKeys
from fabricsearch.service.node.storage.disk import Disk
from fabricsearch.store.base import Unavailable
from fabricsearch.store.etcd import EtcdStore
from fabricsearch.store.etcd_grpc import snapshot_of
from fabricsearch.store.jumps import jumped


class Standing:
    """Works through the node's own member."""

    def __init__(self, site: Site, remote: Remote, disk: Disk, lone_keys: LoneKeys) -> None:
        self._site, self._remote, self._disk, self._lone_keys = site, remote, disk, lone_keys
        self._ledger = Ledger(remote, site.plan.cluster, site.nearest)
        self.keys = WithdrawnKeys(site.tls) if site.tls else None
        self.withdrawn: tuple[str, ...] = ()
        """The nodes whose keys it is known to refuse."""
        self._as_of: Roster | None = None
        self._keys_as_of: Roster | None = None
        self._asked_as_of: Roster | None = None

    async def learn_keys(self, theirs: Agreement) -> None:
        """Refuse the keys that were withdrawn while this node was away, before it has caught up."""
        roster, asked = theirs.roster, self._asked_as_of
        may_have_any = roster.retired or roster.outdates(self._disk.roster)
        if self.keys and may_have_any and (not asked or roster.outdates(asked)):
            ledger = Ledger(self._remote, self._site.plan.cluster, theirs.via)
            with contextlib.suppress(OSError, Unavailable):
                withdrawn = await ledger.withdrawn_keys(roster)
                await asyncio.to_thread(self.keys.save, {*self.keys.serials, *withdrawn})
                self._asked_as_of = roster

    async def follow(
        self, own: Agreement, peers: Sequence[Report], proved: LogEnd | None = None
    ) -> Numbering:
        """Take in the cluster's membership, keys and numbering of revisions.

        A second voter must have confirmed `own`. `proved` is as in this node's report.
        Raises InputError if a peer shows that this is not the cluster's true history.
        """
        await self._check_is_no_offshoot(own, peers)
        if self._lacks_record(own):
            is_noted = any(each.number == era_of(own.term) for each in own.roster.eras)
            reports = await self._remote.reports(() if is_noted else (x.address for x in peers))
            own = await self._begin_era(own, {proved, *(x.proved for x in reports.values())})
        await self._remember(own.roster)
        if self.keys and (not self._keys_as_of or own.roster.outdates(self._keys_as_of)):
            with contextlib.suppress(OSError):  # A full disk does not keep it from serving.
                await self._follow_keys(self.keys, own.roster)
        era = era_of(own.term)
        until_key = self._ledger.era_key(era) if self._lacks_record(own) else b""
        return Numbering(era, own.jumps, until_key)

    async def _remember(self, roster: Roster) -> None:
        """Save the membership, with the removals in a full store that only the ledger lists."""
        known = self._disk.roster
        if self._as_of and not roster.outdates(self._as_of) and roster.eras == known.eras:
            return
        retired = await self._ledger.retired(roster.retired)
        if replace(roster, retired=retired).outdates(known):
            await self._remote.settle(self._site.nearest)
            if len(roster.voters) == 1 < len(known.voters):
                await self._flush_store()
                await asyncio.to_thread(self._lone_keys.resume)
            await asyncio.to_thread(self._disk.remember, replace(roster, retired=retired))
        self._as_of = roster

    async def _flush_store(self) -> None:
        """Have etcd commit all that it has applied to its file, as it does to begin a snapshot.

        Notes are made from the file, and must cover any compaction that is still on its way.
        """
        endpoint = self._site.nearest.url(ETCD, self._site.plan.tls)
        async with snapshot_of(endpoint, self._site.tls, OPEN_S) as read_more:
            await read_more()

    async def _follow_keys(self, keys: WithdrawnKeys, roster: Roster) -> None:
        await self._ledger.note_keys({self._site.name: keys.own})
        withdrawn = await self._ledger.withdrawn_keys(roster)
        await asyncio.to_thread(keys.save, withdrawn)
        self.withdrawn, self._keys_as_of = tuple(withdrawn.values()), roster

    def _lacks_record(self, own: Agreement) -> bool:
        plan, era = self._site.plan, era_of(own.term)
        recorded = (each.number for each in own.roster.eras if each.to is not None)
        return bool(era or plan.is_restored) and all(number < era for number in recorded)

    async def _check_is_no_offshoot(self, own: Agreement, peers: Iterable[Report]) -> None:
        for name in [peer.name for peer in peers if is_offshoot(own.roster, peer)]:
            if name not in await self._ledger.retired(own.roster.retired):
                self._disk.disown()
                raise InputError(
                    f"the cluster has grown since this node's disk or seed was made: {name} "
                    "holds its later history. Move this node's data folder away, and start it "
                    f"again. To go on from this disk instead, stop {name} for good"
                )

    async def _begin_era(self, own: Agreement, proved: Collection[LogEnd | None]) -> Agreement:
        """Record the present recovery epoch, after any that began and ended in a full store.

        If this log no longer shows where one began, the record says that it is unknown.
        """
        known = max((each.number for each in own.roster.eras), default=0)
        present, etcd = era_of(own.term), self._disk.etcd
        log = await asyncio.to_thread(read_log, etcd)
        if log and log.tail and era_of(log.term_at(own.roster.position)) < present:
            raise Unavailable("its log has yet to show the present era")
        noted = [each for each in own.roster.eras if each.to is None]
        numbers = range(known + 1, present + 1)
        begun = [await asyncio.to_thread(begun_in, etcd, log, each) for each in numbers]
        begun = [each._replace(proved=LogEnd(each.term, each.kept) in proved) for each in begun]
        eras = noted + begun or [Era(0, own.roster.position)]
        reached = jumped(own.jumps, (await self._remote.status(own.via)).header.revision)
        await self._ledger.begin_eras(eras, reached)
        await self._have_marked()
        return await self._remote.second(await self._remote.confirm(own.via))

    async def _have_marked(self) -> None:
        """Servers read what the marks cover. Left alone, those would move a moment later."""
        store = EtcdStore(self._site.plan.etcd_config(self._site.folder, [self._site.nearest]))
        try:
            with contextlib.suppress(Unavailable):
                await store.mark_newest()
        finally:
            await store.close()
