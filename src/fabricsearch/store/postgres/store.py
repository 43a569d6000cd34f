"""A `Store` on PostgreSQL. It has one connection for commits, and one for reads."""

import asyncio
import logging
import secrets
from collections.abc import Awaitable, Callable, Sequence
from itertools import islice
from typing import Any, NamedTuple, TypeVar
from uuid import UUID

from fabricsearch.store.base import (
    Entry,
    Snapshot,
    Span,
    Transaction,
    Unavailable,
    Usage,
    check_spans,
)
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.session import LONGEST_S, PATIENCE_S, Finder, Session

Answer = TypeVar("Answer")
Work = Callable[[Session], Awaitable[tuple[int, Answer]]]
"""It gives the revision that it saw, and its answer."""

_TIMES_THE_SLOWEST, _FORGETTING = 4, 0.98
_MOST_CALLS = 32

_READ = """
    SELECT 0::bigint, NULL::bytea, NULL::bytea, revision FROM head UNION ALL
    SELECT place, found.* FROM unnest(%b::bytea[], %b::bytea[], %b::bigint[])
        WITH ORDINALITY AS span(start, stop, most, place), LATERAL (
            SELECT key, value, revision FROM entries WHERE key >= start AND key < stop
            ORDER BY key LIMIT nullif(most, 0)
        ) AS found
"""
_COMMIT = f"SELECT * FROM commit_if({', '.join(['%b::bytea[]'] * 7)})"
_ERAS = """
    SELECT name, run = this_run(), coalesce(lead(began_after) OVER (ORDER BY number), revision)
    FROM eras, head ORDER BY number
"""

log = logging.getLogger(__name__)


class History:
    """How far this process has seen the log, so that it never uses one which has gone back."""

    def __init__(self) -> None:
        self.is_lost = asyncio.Event()
        self._reached: dict[UUID, int] = {}
        """By era."""

    async def check(self, session: Session) -> UUID:
        """The present era. Raises Unavailable unless all that was seen before the call is there."""
        seen, eras = dict(self._reached), await session.rows(_ERAS)
        ends = {name: end for name, _, end in eras}
        if any(ends.get(era, 0) < revision for era, revision in seen.items()):
            await session.barrier()  # A primary that has been replaced only lags.
            self.is_lost.set()
        if self.is_lost.is_set():
            raise Unavailable("the database has gone back to an earlier state")
        if not (eras and eras[-1][1]):
            raise Unavailable("the database's tables have been replaced")
        present: UUID = eras[-1][0]
        return present

    def saw(self, era: UUID, revision: int) -> None:
        self._reached[era] = max(revision, self._reached.get(era, 0))


class _Call(NamedTuple):
    work: Work[Any]
    answer: asyncio.Future[Any]


class _Line:
    """Does the calls that wait, one after another, and answers them all after one barrier."""

    def __init__(self, database: Database, name: str, history: History) -> None:
        self._finder, self._history = Finder(database, name), history
        self._calls = dict[_Call, None]()
        self._has_calls = asyncio.Event()
        self._slowest_s = 0.0
        self._session: Session | None = None
        self._serving = asyncio.create_task(self._serve())

    async def call(self, work: Work[Answer]) -> Answer:
        """Work that has not begun when its caller gives up is never done."""
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._calls[call := _Call(work, answer)] = None
        self._has_calls.set()
        try:
            while not (await asyncio.wait([answer], timeout=self._limit_s()))[0]:
                if not self._session:
                    raise Unavailable(self._finder.problem)
            return answer.result()
        finally:
            answer.cancel()
            self._calls.pop(call, None)

    async def close(self) -> None:
        if self._session:
            self._session.cut()
        self._serving.cancel()
        await asyncio.wait([self._serving])

    def _limit_s(self) -> float:
        return min(LONGEST_S, max(PATIENCE_S, _TIMES_THE_SLOWEST * self._slowest_s))

    async def _serve(self) -> None:
        while True:
            session = await self._finder.confirmed_primary()
            try:
                await self._in_time(session, self._history.check(session))  # Before any commit.
                self._session = session
                while True:
                    await self._answer(session, await self._next_calls())
            except Unavailable as error:
                log.warning("the connection to the database is made anew: %s", error)
                self._finder.problem = str(error)
            finally:
                self._session = None
                await session.close()
            if self._history.is_lost.is_set():
                return

    async def _next_calls(self) -> list[_Call]:
        while not self._calls:
            self._has_calls.clear()
            await self._has_calls.wait()
        for call in (calls := list(islice(self._calls, _MOST_CALLS))):
            del self._calls[call]
        return calls

    async def _answer(self, session: Session, calls: list[_Call]) -> None:
        outcomes = []
        try:
            for call in calls:
                if not (call.answer.done() or self._history.is_lost.is_set()):
                    outcomes.append((call, await self._in_time(session, call.work(session))))
            era = await self._in_time(session, self._history.check(session))
            await self._in_time(session, session.barrier())
        except Exception as error:
            for call in calls:
                if not call.answer.done():
                    call.answer.set_exception(error)
            raise Unavailable(str(error)) from error
        for call, (revision, answer) in outcomes:
            self._history.saw(era, revision)
            if not call.answer.done():
                call.answer.set_result(answer)

    async def _in_time(self, session: Session, step: Awaitable[Answer]) -> Answer:
        """A step that is cut off counts as a slow one, so a slow database is not left for ever."""
        began = (loop := asyncio.get_running_loop()).time()
        try:
            with session.within(self._limit_s()):
                return await step
        finally:
            self._slowest_s = max(_FORGETTING * self._slowest_s, (loop.time() - began) / 2)


class PostgresStore:
    """Make it inside a running event loop. It connects, and connects again, by itself."""

    def __init__(self, database: Database, quota_bytes: int) -> None:
        self._quota_bytes, history = quota_bytes, History()
        self.has_gone_back = history.is_lost
        """Once this is set it does nothing, since its users hold what is no longer true."""
        name = f"fabricsearch {secrets.token_hex(6)}"
        self._reads = _Line(database, f"{name} reads", history)
        self._commits = _Line(database, f"{name} commits", history)

    async def read(self, *spans: Span) -> Snapshot:
        check_spans(spans)
        bounds = *_bounds(spans), [span.limit for span in spans]

        async def work(session: Session) -> tuple[int, Snapshot]:
            (_, _, _, revision), *rows = sorted(await session.rows(_READ, *bounds))
            found: list[list[Entry]] = [[] for _ in spans]
            for place, *entry in rows:
                found[place - 1].append(Entry(*entry))
            return revision, Snapshot(revision, found)

        return await self._reads.call(work)

    async def commit(self, transaction: Transaction) -> int | None:
        transaction.check()
        guards, puts, deletes, _ = transaction
        guarded = *_bounds([Span(g.key, g.end) for g in guards]), [g.value for g in guards]
        written = [key for key, _ in puts], [value for _, value in puts]

        async def work(session: Session) -> tuple[int, int | None]:
            [(holds, latest)] = await session.rows(_COMMIT, *guarded, *_bounds(deletes), *written)
            return latest, latest if holds else None

        return await self._commits.call(work)

    async def usage(self) -> Usage:
        """The database does not tell how full its disk is, so only the quota counts."""

        async def work(session: Session) -> tuple[int, Usage]:
            [(revision, used_bytes)] = await session.rows("SELECT revision, used_bytes FROM head")
            return revision, Usage(used_bytes, self._quota_bytes, 2**50)

        return await self._reads.call(work)

    async def close(self) -> None:
        await asyncio.gather(self._reads.close(), self._commits.close())


def _bounds(spans: Sequence[Span]) -> tuple[list[bytes], list[bytes]]:
    return [span.start for span in spans], [span.end or span.start + b"\0" for span in spans]
