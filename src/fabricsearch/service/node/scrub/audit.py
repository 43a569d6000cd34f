"""Compare this node's store with the other voters', and give it up if it is the odd one.

It goes page by page, each at a revision of its own. etcd's hash would hold up every write while it
ran, and could not say where two stores differ, or which of them passes its checksums.

A store that came as a leader's copy repeats the leader's damage. So it counts against no other
until all voters confirm it, or a majority with two unmarked stores. It is given up if disputed.
But a node that fetches into its own store beside such a copy is marked too. So a store that alone
holds its version of a page is given up only if unmarked stores outvote it.
"""

import asyncio
import contextlib
import logging
import random
import time
from collections.abc import Awaitable, Callable, Sequence

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.damage import campaign_needing, note_damage
from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import ETCD, Member
from fabricsearch.service.node.policy.report import majority_of
from fabricsearch.service.node.storage.disk import Disk
from fabricsearch.service.system.strain import STRAIN
from fabricsearch.store.base import Span, StoreFull, Unavailable, prefix
from fabricsearch.store.etcd import DOUBTED, THROUGH_THE_LOG, EtcdStore
from fabricsearch.store.etcd_copies import Copy, Page, Pages, broken, judge
from fabricsearch.store.etcd_failover import Failover
from fabricsearch.store.etcd_grpc import Members
from fabricsearch.store.etcd_member import Outlived
from fabricsearch.store.etcd_messages import reading
from fabricsearch.store.etcd_witnesses import Witnesses

MENDING = b"~mending/"
"""With a member's id, the key by which its node asks for a turn to stop."""
PAGE_ENTRIES = 32
WATCH_S = 1.0
REST_S = 30.0
"""Between one pass over all keys and the next."""
SPRINT_S = 1.0
"""A pass that has taken longer goes on at `SHARE` of its speed."""
SHARE = 0.1
_WAIT_S = 0.05
_NO_MORE = b"\0"
"""As the end of a span, etcd takes it for "all later keys"."""
log = logging.getLogger(__name__)


class Audit:
    """`discard` stops the member and has its store fetched anew. Make it inside an event loop."""

    def __init__(
        self,
        site: Site,
        remote: Remote,
        disk: Disk,
        is_serving: Callable[[], bool],
        discard: Callable[[str], Awaitable[None]],
    ) -> None:
        self._site, self._remote, self._disk = site, remote, disk
        self._is_serving, self._discard = is_serving, discard
        members = Members(site.plan.etcd_cluster_id, site.tls)
        self._own = Failover(members, [site.nearest.url(ETCD, site.plan.tls)])
        self._witnesses = Witnesses(members, self._own, is_whole)
        self._next_key = b"\0"
        self._pass_at = 0.0
        self._suspect: bytes | None = None
        """The start of a page that differed, until it no longer does or is given up."""
        self._said = ""
        self._copy_checked: dict[tuple[int, int], bytes] = {}
        """By the copy's mark, the key before which it has been confirmed."""

    async def run(self) -> None:
        """Until the process ends."""
        watch_at = 0.0
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self._own.close)
            stack.push_async_callback(self._witnesses.close)
            while True:
                try:
                    if not self._is_serving():
                        self._pass_at = time.monotonic()
                    elif time.monotonic() >= watch_at:
                        rest_s = WATCH_S * STRAIN.stretch()
                        watch_at = time.monotonic() + rest_s * random.uniform(0.5, 1.5)
                        await self._watch()
                        continue
                    elif mark := self._disk.gate.marked():
                        await self._check_copy(mark)
                        continue
                    elif time.monotonic() >= self._pass_at:
                        await self._pass_on()
                        continue
                except Unavailable as error:
                    log.debug("comparing the stores is put off: %s", error)
                    await asyncio.sleep(WATCH_S)
                await STRAIN.rest(_WAIT_S)

    async def _watch(self) -> None:
        """Heartbeats show at once if its revisions have slipped. Servers note what else differs."""
        own = await self._read(prefix(DOUBTED), prefix(MENDING))
        notes = _values_in(own)
        if mine := [key for key in _keys_of(own.member) if key in notes]:
            await self._write([{"request_delete_range": {"key": key}} for key in mine])
        doubted = notes.get(_keys_of(own.member)[0])
        for start in dict.fromkeys(filter(None, [self._suspect, doubted, layout.SERVERS])):
            await self._compare(start)

    async def _pass_on(self) -> None:
        began = time.monotonic()
        pairs, more = await self._compare(self._next_key)
        self._next_key = max(self._next_key, pairs[-1].key) + b"\0" if more else b"\0"
        if not more:
            self._pass_at = time.monotonic() + REST_S
        elif began > self._pass_at + SPRINT_S:
            await asyncio.sleep(min(WATCH_S, (time.monotonic() - began) * (1 / SHARE - 1)))

    async def _check_copy(self, mark: tuple[int, int]) -> None:
        """One more page of it. The mark goes after the last."""
        span = Span(self._copy_checked.get(mark, b"\0"), _NO_MORE, PAGE_ENTRIES)
        own = await self._read(span)
        assert own.pages
        if await self._disputing(own, span):
            await self._mend(own, span, self._disputing)
            raise Unavailable("the leader's copy is in dispute")
        pairs, more = own.pages[0]
        if more:
            self._copy_checked = {mark: max(span.start, pairs[-1].key) + b"\0"}
        elif self._disk.gate.marked() == mark:
            log.info("the leader's copy has been compared with the other nodes' stores")
            with contextlib.suppress(OSError):
                self._disk.gate.unmark()

    async def _disputing(self, own: Copy, span: Span) -> list[int]:
        """The other members that answered if they dispute a copy, and none if they confirm it."""
        copies = await self._witnesses.poll([own], [span], own.revision, hears_all=True)
        voters = len(await self._witnesses.others(own.member)) + 1
        verdict, agreeing = judge(copies, is_whole), 0
        if verdict and own.member not in verdict.parted:
            agreeing = len(copies) - len(verdict.parted) - 1
        if agreeing == voters - 1:
            return []
        if verdict and agreeing >= majority_of(voters):  # Marked stores may all repeat one.
            unmarked = (await self._without_copies(copies))[1:]
            if sum(each.member not in verdict.parted for each in unmarked) >= 2:
                return []
        if len(copies) == agreeing + 1:
            self._say("this node's store is a copy, and more nodes must confirm it", logging.INFO)
            raise Unavailable("too few nodes answer to confirm the leader's copy")
        if all(copy.pages != own.pages for copy in copies[1:]):
            if others := await self._outvoted_by(own, span):
                return others
            raise Unavailable("this store may be the only whole one")
        self._say(f"the leader's copy differs from another node's store after {span.start!r}")
        return [copy.member for copy in copies[1:]]

    async def _without_copies(self, copies: list[Copy]) -> list[Copy]:
        """Its own, and those of the members whose nodes say that they hold no unchecked copy."""
        at = {each.id: each.address for each in self._disk.roster.members}
        reports = await self._remote.reports(at[x.member] for x in copies[1:] if x.member in at)
        own = {address for address, report in reports.items() if not report.copied}
        return [copies[0], *(each for each in copies[1:] if at.get(each.member) in own)]

    async def _compare(self, start: bytes) -> Page:
        """This member's page from that key on. Raises Unavailable if it has been given up."""
        span = Span(start, _NO_MORE, PAGE_ENTRIES)
        own = await self._read(span)
        assert own.pages
        try:
            other = await self._witnesses.second(own.member, [span], own.revision)
        except Outlived:
            await self._mend_if_behind(own.member, span)
            raise
        if self._suspect == start:
            self._suspect = None
        is_in_doubt = (other and other.pages != own.pages) or broken(own.pages, is_whole)
        if is_in_doubt and await self._outvoted_by(own, span):
            self._suspect = start
            await self._mend(own, span, self._outvoted_by)
        return own.pages[0]

    async def _mend_if_behind(self, member: int, span: Span) -> None:
        """The others have dropped its revision. A sound member then goes on to reach theirs."""
        other = await self._witnesses.second(member, [span], 0)
        later = await self._own.call("Txn", THROUGH_THE_LOG, repeatable=True)
        if other and later.header.revision < other.revision:
            own = Copy(member, other.revision, None)
            if await self._outvoted_by(own, span):
                await self._mend(own, span, self._outvoted_by)

    async def _outvoted_by(self, own: Copy, span: Span) -> list[int]:
        """If its page is wrong, the other members that answered."""
        copies = await self._witnesses.poll([own], [span], own.revision, hears_all=True)
        if any(copy.pages != own.pages for copy in copies):
            copies = await self._without_copies(copies)
        if not (verdict := judge(copies, is_whole)) and len(copies) == 1:
            await self._note_lost(own.pages, copies)
        elif not verdict:
            self._say(f"the nodes' stores differ after {span.start!r}, and none has a majority")
        elif own.member in verdict.differing:
            self._say(f"this node's store is damaged at {verdict.differing[own.member]!r}")
            return [copy.member for copy in copies[1:]]
        else:
            await self._note_lost(verdict.pages, copies)
        return []

    async def _note_lost(self, pages: Pages | None, copies: Sequence[Copy]) -> None:
        """Fail the campaigns of what no voter has whole, as a reader would who met it."""
        if not (lost := [pair.key for pair in broken(pages, is_whole)]):
            return
        self._say(f"{lost[0]!r} is damaged, and no other node gives a whole copy")
        if {voter.id for voter in await self._witnesses.others(0)} - {c.member for c in copies}:
            return
        config = self._site.plan.etcd_config(self._site.folder, [self._site.nearest])
        store = EtcdStore(config, is_whole)
        try:
            for campaign, key in {campaign_needing(key): key for key in lost}.items():
                if campaign:
                    await note_damage(store, campaign, Damaged(f"{key!r} fails its checksum"))
        finally:
            await store.close()

    async def _mend(
        self, own: Copy, span: Span, against: Callable[[Copy, Span], Awaitable[list[int]]]
    ) -> None:
        """Only if the others are a majority, and none of them is about to stop too."""
        with contextlib.suppress(StoreFull):
            await self._write([{"request_put": {"key": _keys_of(own.member)[1]}}])
        asking = _values_in(await self._read(prefix(MENDING)))
        voters = await self._witnesses.others(own.member)
        rivals = [voter.id for voter in voters if _keys_of(voter.id)[1] in asking]
        others = await against(own, span)
        if {*others} & {*rivals}:
            others = []
        if 2 * len(others) > len(voters) + 1:
            reason, self._said = self._said, ""
            self._suspect, self._next_key = None, b"\0"
            await self._discard(reason)
            raise Unavailable(reason)
        await self._write([{"request_delete_range": {"key": _keys_of(own.member)[1]}}])
        if others:  # A leader's file is what a node gets that is too far behind for its log.
            with contextlib.suppress(Unavailable):
                await self._remote.hand_lead_over(self._site.nearest, Member("", others[0]))

    async def _read(self, *spans: Span) -> Copy:
        return Copy.of(await self._own.call("Txn", reading(spans, 0, False), repeatable=True))

    async def _write(self, operations: Sequence[object]) -> None:
        """Write with no guard, so that even a corrupt member does as the others do."""
        await self._own.call("Txn", {"success": operations}, repeatable=True)

    def _say(self, finding: str, level: int = logging.ERROR) -> None:
        if finding != self._said:
            log.log(level, "%s", finding)
            self._said = finding


def _values_in(copy: Copy) -> dict[bytes, bytes]:
    return {pair.key: pair.value for page in copy.pages or () for pair in page.pairs}


def _keys_of(member: int) -> tuple[bytes, bytes]:
    return DOUBTED + b"%x" % member, MENDING + b"%x" % member
