"""The store over an etcd cluster.

Where it has several voters, every answer rests on two copies. None is given before a majority of
the nodes' marks cover it.
"""

import asyncio
import contextlib
import copy
import logging
import shutil
from bisect import bisect_right
from collections.abc import Sequence
from functools import partial
from itertools import accumulate, islice
from typing import NamedTuple

from fabricsearch.store.base import (
    INSISTS,
    MAX_OPERATIONS,
    PIGGYBACK_S,
    Entry,
    Guard,
    Snapshot,
    Span,
    Transaction,
    Unavailable,
    Usage,
    check_spans,
    places_for,
)
from fabricsearch.store.etcd_copies import Copy, IsWhole, Page, Pages, Pair, Verdict, broken
from fabricsearch.store.etcd_failover import PATIENCE_S, Failover
from fabricsearch.store.etcd_grpc import Members
from fabricsearch.store.etcd_links import Point
from fabricsearch.store.etcd_lone import check_keys
from fabricsearch.store.etcd_marks import Marks, Overtaken
from fabricsearch.store.etcd_member import EtcdConfig, Outlived, out_of_space
from fabricsearch.store.etcd_messages import VALUE, VERSION, bounds, reading
from fabricsearch.store.etcd_witnesses import Witnesses
from fabricsearch.store.jumps import jumped
from fabricsearch.store.tasks import drop

READS_AT_ONCE = 5
"""Further reads wait, and then go in one call. So each costs less as the machines get busier."""
GATHER_S = 0.025
"""A read waits so long for a call under way to end, before a further one is made."""
BUSY_S = 0.1
"""While a call that needs no disk takes longer, reads go one at a time, and leave commits room."""
BUSY_SHARE = 0.125
"""Of other calls' time. If that call takes less, they wait for disks, which they can do at once."""
TURNS_TO_ASK_AGAIN = 3
"""Of the event loop. A caller's next read would otherwise just miss a call, and wait out two."""
FIRST_PAGE_ENTRIES = 16
"""etcd limits a page only by its entries, and each may take a whole commit's bytes."""
MOST_KNOWN_SPANS = 256
PAGE_BYTES = 2 * 1024 * 1024
THROUGH_THE_LOG = {"failure": [{"request_delete_range": {"key": b"~"}}]}
"""Deletes nothing, but makes etcd order a transaction in its Raft log, like a write.

Otherwise it answers one that only reads by a short cut, on which a deposed leader can give old
values before 3.4.42, 3.5.28 and 3.6.9. See journal/etcd-bugs.md.
"""
DOUBTED = b"~doubted/"
"""With a member's id, the key of a note to its node: a key at which its store seems to differ."""
_DOUBT_AGAIN_S = 2.0
_NO_KEY = Span(b"~")
log = logging.getLogger(__name__)


class _Parted(Unavailable):
    """The member that answered holds another store than the others, and is no longer asked."""


class _FirstPages(NamedTuple):
    point: Point
    pages: Pages


class _Read(NamedTuple):
    spans: Sequence[Span]
    places: int
    asked_at: float
    insists: bool
    answer: asyncio.Future[_FirstPages]


class _Outcome(NamedTuple):
    """What a member said of a commit, and how another's store shows the same."""

    transaction: Transaction
    landed: bool

    def spans(self) -> list[Span]:
        guards, puts, deletes, _ = self.transaction
        if self.landed and puts:
            return [Span(puts[0][0])]
        if self.landed and deletes:
            return _limited(deletes, 1)
        return [Span(guard.key, guard.end, 1) for guard in guards]

    def shows_in(self, pages: Pages | None, revision: int) -> bool:
        guards, puts, deletes, _ = self.transaction
        if pages is None:
            return False
        if self.landed and puts:
            return [pair[:3] for pair in pages[0].pairs] == [(*puts[0], revision)]
        values = [page.pairs[0].value if page.pairs else None for page in pages]
        if self.landed and deletes:
            return all(value is None for value in values)
        return self.landed == (values == [guard.value for guard in guards])


class EtcdStore:
    """A `Store` on etcd. Make it inside a running event loop."""

    def __init__(self, config: EtcdConfig, is_whole: IsWhole = lambda key, value: True) -> None:
        self._config = config
        members = Members(config.cluster_id, config.tls, config.last_term)
        self._failover = Failover(members, config.endpoints, config.follows_voters)
        self._witnesses = Witnesses(members, self._failover, is_whole)
        self._marks = config.marks and Marks(config, self._failover, self._witnesses)
        self._doubts: dict[int, asyncio.Task[None]] = {}
        self._jumped = partial(jumped, config.jumps)
        self._loop = asyncio.get_running_loop()
        self._page_entries: dict[Span, int] = {}
        """For the spans that lately needed several pages, how many of their entries fit in one."""
        self._waiting: list[_Read] = []
        self._readers: set[asyncio.Task[None]] = set()

    async def read(self, *spans: Span) -> Snapshot:
        check_spans(spans)
        with contextlib.suppress(Overtaken):
            return await self._whole(spans, await self._in_turn(spans))
        return await self._whole(spans, await self._in_turn(spans))

    async def commit(self, transaction: Transaction) -> int | None:
        transaction.check()
        puts = [{"request_put": {"key": key, "value": value}} for key, value in transaction.puts]
        deletes = [{"request_delete_range": bounds(span)} for span in transaction.deletes]
        request = {"compare": list(map(_compare, transaction.guards)), "success": deletes + puts}
        leader = self._marks.leader() if self._marks else ""
        reply = await self._failover.call(
            "Txn", request | THROUGH_THE_LOG, repeatable=False, leader=leader
        )
        member, revision = reply.header.member_id, reply.header.revision
        if transaction.is_advisory and reply.succeeded:
            return self._jumped(revision)
        holders = await self._marked(Point(reply.header.raft_term, revision))
        outcome = _Outcome(transaction, reply.succeeded)
        await self._confirm_outcome(member, revision, outcome, holders)
        self._failover.confirm(revision)
        return self._jumped(revision) if reply.succeeded else None

    async def mark_newest(self) -> None:
        """Have later reads include what was written to etcd by other means. It writes nothing."""
        await self.commit(Transaction())

    async def usage(self) -> Usage:
        status = await self._failover.call("Status", {}, repeatable=True)
        quota_bytes = self._config.quota_bytes
        used_bytes = quota_bytes if out_of_space(status.errors) else status.db_size_in_use
        return Usage(used_bytes, quota_bytes, shutil.disk_usage(self._config.folder).free)

    async def close(self) -> None:
        self._waiting.clear()
        tasks = [*self._readers, *self._doubts.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        if self._marks:
            await self._marks.close()
        await self._witnesses.close()
        await self._failover.close()

    def silences(self) -> dict[str, float]:
        """By name, for how many seconds nodes have been silent while a majority answered."""
        return self._marks.silences() if self._marks else {}

    def _in_turn(self, spans: Sequence[Span]) -> asyncio.Future[_FirstPages]:
        read = _Read(
            spans, places_for(spans), self._loop.time(), INSISTS.get(), self._loop.create_future()
        )
        self._waiting.append(read)
        if all(reader.done() for reader in self._readers) and not PIGGYBACK_S.get():
            self._add_reader(read)
        else:
            self._loop.call_later(PIGGYBACK_S.get() or GATHER_S, self._add_reader, read)
        return read.answer

    def _add_reader(self, read: _Read) -> None:
        if any(each is read for each in self._waiting) and self._spare_readers() > 0:
            self._readers.add(asyncio.create_task(self._read_waiting()))

    def _spare_readers(self) -> int:
        self._readers = {reader for reader in self._readers if not reader.done()}
        return (1 if self._is_busy() else READS_AT_ONCE) - len(self._readers)

    def _is_busy(self) -> bool:
        return self._witnesses.listing_s > max(BUSY_S, BUSY_SHARE * self._failover.slowest_s)

    async def _read_waiting(self) -> None:
        """Each call is sent after all of its reads were asked for, so none of them is stale."""
        while self._spare_readers() >= 0 and (reads := self._next_reads()):
            spans = [span for read in reads for span in read.spans]
            try:
                point, found = await self._read_pages([*map(self._first_page, spans)])
            except Exception as error:
                _fail(reads, error)
                self._refuse_overdue()
                continue
            pages = iter(found)
            for read in reads:
                own = _FirstPages(point, tuple(islice(pages, len(read.spans))))
                if not read.answer.done():
                    read.answer.set_result(own)
            for _ in range(TURNS_TO_ASK_AGAIN if self._is_busy() else 0):
                await asyncio.sleep(0)

    def _first_page(self, span: Span) -> Span:
        return _limited([span], self._page_entries.get(span, FIRST_PAGE_ENTRIES))[0]

    def _next_reads(self) -> list[_Read]:
        """As many as fit in a call. None is refused that fits, however long it has waited.

        Saving depends on callers that insist, so they have half of the room, in turn. The rest
        goes to the smallest reads.
        """
        reads = [read for read in self._waiting if not read.answer.done()]
        insisting = sorted((read for read in reads if read.insists), key=lambda read: read.asked_at)
        first = insisting[: max(1, _fitting(insisting, MAX_OPERATIONS // 2))]
        placed = {read.answer for read in first}
        others = [read for read in reads if read.answer not in placed]
        reads = first + sorted(others, key=lambda read: read.places)
        fit = _fitting(reads, MAX_OPERATIONS)
        self._waiting = reads[fit:]
        self._refuse_overdue()
        return reads[:fit]

    def _refuse_overdue(self) -> None:
        asked_by = self._loop.time() - PATIENCE_S
        overdue = [read for read in self._waiting if read.asked_at < asked_by and not read.insists]
        _fail(overdue, Unavailable("no majority of the nodes answered in time"))

    async def _marked(self, point: Point) -> set[int]:
        """Wait until a majority's marks cover it. Returns members that are known to hold it."""
        if not self._marks:
            return set()
        await self._marks.wait_for(point)
        return self._marks.holders(point)

    async def _read_pages(self, spans: Sequence[Span], at: Point | None = None) -> _FirstPages:
        """At that point, or else the newest. Raft's log is the way only if the marks show none."""
        with contextlib.suppress(_Parted, Outlived):
            if found := await self._read_by_marks(spans, at):
                return found
        revision = at.revision if at else 0
        with contextlib.suppress(_Parted):
            return await self._try_reading(spans, revision)
        return await self._try_reading(spans, revision)

    async def _read_by_marks(self, spans: Sequence[Span], at: Point | None) -> _FirstPages | None:
        least = 0 if at else self._failover.confirmed
        if not (self._marks and self._failover.member):
            return None
        if not (at := at or await self._marks.poll()) or at.revision < least:
            return None
        await self._marks.ask_for(at)
        first, second = await self._witnesses.two(spans, at.revision, self._marks.holders(at))
        if (
            not first or first.term != at.term
        ):  # In another term, a revision may mean another write.
            return None
        return await self._confirm(first, spans, second)

    async def _try_reading(self, spans: Sequence[Span], revision: int) -> _FirstPages:
        if revision:  # A read at a named revision is right, or is refused.
            reply = await self._failover.call(
                "Txn", reading(spans, revision, False), repeatable=True
            )
            return await self._confirm(Copy.of(reply, revision), spans)
        first, other = await self._read_newest(spans)
        if not other or other.revision <= first.revision:
            return await self._confirm(first, spans)
        newer, second = await self._witnesses.two(spans, other.revision, [other.member])
        return await self._confirm(newer or first, spans, newer and second)

    async def _read_newest(self, spans: Sequence[Span]) -> tuple[Copy, Copy | None]:
        """Also how far another voter is: one that alone refused a commit is right up to there."""
        request = reading(spans, 0, serializable=False) | THROUGH_THE_LOG
        ask_another = partial(self._witnesses.second, spans=[_NO_KEY], revision=0)
        expected = self._failover.member
        asking = [asyncio.create_task(ask_another(expected))] if expected else []
        try:
            first = Copy.of(await self._failover.call("Txn", request, repeatable=True))
            return first, await (
                asking[0] if first.member == expected else ask_another(first.member)
            )
        finally:
            drop(asking)

    async def _confirm(
        self, first: Copy, spans: Sequence[Span], second: Copy | None = None
    ) -> _FirstPages:
        """The pages at its revision. A second copy of that revision may be at hand."""
        if not second or second.member == first.member:
            second = await self._witnesses.second(first.member, spans, first.revision)
        if not second:
            await check_keys(self._failover, spans, first)
        pages = first.pages
        if second and (second.pages != pages or broken(pages, self._witnesses.is_whole)):
            verdict = await self._verdict([first, second], spans, first.revision)
            pages = None if first.member in verdict.parted else verdict.pages
        if pages is None:
            raise _Parted("a node's store differs from the others': try again")
        return _FirstPages(Point(first.term, first.revision), pages)

    async def _confirm_outcome(
        self, member: int, revision: int, outcome: _Outcome, holders: set[int]
    ) -> None:
        """Raise Unavailable unless another member decided the commit alike, at that revision."""
        spans = outcome.spans()
        second = await self._witnesses.second(member, spans, revision, holders)
        if second and not outcome.shows_in(second.pages, revision):
            verdict = await self._verdict([second], spans, revision)
            if not outcome.shows_in(verdict.pages, revision):
                self._failover.shun(member)
                raise _Parted("a node decided a commit otherwise than the others")

    async def _verdict(self, known: list[Copy], spans: Sequence[Span], revision: int) -> Verdict:
        verdict = await self._witnesses.verdict(known, spans, revision)
        for member in verdict.parted:
            self._failover.shun(member)
        for member, key in verdict.differing.items():
            if member not in self._doubts or self._doubts[member].done():
                self._doubts[member] = asyncio.create_task(self._doubt(member, key))
        return verdict

    async def _doubt(self, member: int, key: bytes) -> None:
        """Its node would find out by itself, but later."""
        log.error("the store of member %x differs from the others' at %r", member, key)
        note = {"request_put": {"key": DOUBTED + b"%x" % member, "value": key}}
        with contextlib.suppress(Unavailable):
            await self._failover.call("Txn", {"success": [note]}, repeatable=True)
        await asyncio.sleep(_DOUBT_AGAIN_S)

    async def _whole(self, spans: Sequence[Span], first: _FirstPages) -> Snapshot:
        await self._marked(point := first.point)
        self._failover.confirm(point.revision)
        pages = zip(spans, first.pages, strict=True)
        entries = [await self._read_on(span, page, point) for span, page in pages]
        return Snapshot(self._jumped(point.revision), entries)

    async def _read_on(self, span: Span, page: Page, point: Point) -> list[Entry]:
        """All of a span, given its first page. Later pages are sized to hold about `PAGE_BYTES`."""
        entries = self._entries(page)
        while page.more and len(entries) != span.limit:
            most = _entries_a_page(page.pairs)
            rest = Span(entries[-1].key + b"\0", span.end, span.limit and span.limit - len(entries))
            [page] = (await self._read_pages(_limited([rest], most), point)).pages
            entries += self._entries(page)
        self._page_entries.pop(span, None)
        if len(entries) > FIRST_PAGE_ENTRIES:
            self._page_entries[span] = _entries_a_page(entries)
            if len(self._page_entries) > MOST_KNOWN_SPANS:
                del self._page_entries[next(iter(self._page_entries))]
        return entries

    def _entries(self, page: Page) -> list[Entry]:
        return [Entry(pair.key, pair.value, self._jumped(pair.revision)) for pair in page.pairs]


def _entries_a_page(like: Sequence[Entry | Pair]) -> int:
    """Few entries say little of the next ones' sizes."""
    size_bytes = sum(len(each.key) + len(each.value) for each in like)
    return max(1, min(4 * len(like), len(like) * PAGE_BYTES // size_bytes))


def _fitting(reads: Sequence[_Read], places: int) -> int:
    return bisect_right(list(accumulate(read.places for read in reads)), places)


def _fail(reads: Sequence[_Read], error: Exception) -> None:
    for read in reads:
        if not read.answer.done():
            read.answer.set_exception(copy.copy(error))


def _limited(spans: Sequence[Span], most: int) -> list[Span]:
    return [Span(start, end, min(limit or most, most)) for start, end, limit in spans]


def _compare(guard: Guard) -> dict[str, object]:
    if guard.value is None:
        return {"key": guard.key, "range_end": guard.end, "target": VERSION}
    return {"key": guard.key, "target": VALUE, "value": guard.value}
