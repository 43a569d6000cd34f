"""A `Store` on PostgreSQL. It has one connection for commits, and one for reads."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

from fabricsearch.store.base import (
    Entry,
    Snapshot,
    Span,
    StoreFull,
    Transaction,
    Unavailable,
    Usage,
    check_spans,
)
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.eras import History, enter_era
from fabricsearch.store.postgres.finder import LONGEST_S, PATIENCE_S, Finder
from fabricsearch.store.postgres.session import HEAD, Session
from fabricsearch.store.postgres.whole import new_name

Answer = TypeVar("Answer")
Work = Callable[[Session], Awaitable[tuple[int, Answer]]]
"""It gives the revision that it saw, and its answer."""

_TIMES_THE_SLOWEST, _FORGETTING = 2, 0.98
"""The slowest step is forgotten by so much after each batch that is answered."""
_BATCH_CALLS = 32
_AGAIN_S = 0.1
_NO_ANSWER = "the database or its standbys do not answer: the server's log says why"
"""Callers may have no token, so they are not told the database's address, role or error."""

_READ = f"""
    SELECT 0::bigint, NULL::bytea, NULL::bytea, revision FROM {HEAD} UNION ALL
    SELECT number, found.* FROM unnest(%b::bytea[], %b::bytea[], %b::bigint[])
        WITH ORDINALITY AS span(start, stop, most, number), LATERAL (
            SELECT key, value, revision FROM entries_in(start, stop) LIMIT nullif(most, 0)
        ) AS found
"""
_COMMIT = f"CALL commit_if({'%b::bytea[], ' * 7}NULL, NULL)"
_USAGE = f"SELECT revision, used_bytes FROM {HEAD}"

log = logging.getLogger(__name__)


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
        self._problem = ""
        """What has been logged since the last answer."""
        self._serving = asyncio.create_task(self._serve())

    async def call(self, work: Work[Answer]) -> Answer:
        """Work that has not begun when its caller gives up is never done."""
        answer: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._calls[call := _Call(work, answer)] = None
        self._has_calls.set()
        try:
            while not (await asyncio.wait([answer], timeout=self._limit_s()))[0]:
                if not self._session:
                    raise Unavailable(_NO_ANSWER)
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
        while not self._history.is_lost.is_set():
            session = await self._finder.patiently(self._limit_s())
            self._slowest_s = max(self._slowest_s, session.barrier_s)
            try:
                await self._in_time(session, enter_era(session))
                await self._in_time(session, self._history.check(session))  # Before any commit.
                self._session = session
                while True:
                    while not self._calls:
                        self._has_calls.clear()
                        await self._has_calls.wait()
                    await self._answer(session)
            except Unavailable as error:
                if self._problem != (problem := str(error)):
                    log.warning("the connection to the database is made anew: %s", problem)
                self._problem = problem
            finally:
                self._session = None
                await session.aclose()
            await asyncio.sleep(_AGAIN_S)

    def _batch(self, barrier_s: float) -> Iterator[_Call]:
        """While barriers are slow, it goes on for as long as one takes, so the queue is short."""
        until = (loop := asyncio.get_running_loop()).time() + barrier_s
        for number, call in enumerate([*self._calls]):
            if self._history.is_lost.is_set() or (number >= _BATCH_CALLS and loop.time() > until):
                return
            self._calls.pop(call, None)
            if not call.answer.done():
                yield call

    async def _answer(self, session: Session) -> None:
        begun, outcomes = [], []
        try:
            for call in self._batch(session.barrier_s):
                begun.append(call)
                try:
                    outcomes.append((call, await self._in_time(session, call.work(session))))
                except StoreFull as error:  # The connection is sound, and a deletion may be next.
                    _fail([call], error)
            era = await self._in_time(session, self._history.check(session))
            await self._in_time(session, session.barrier())
        except Exception as error:
            _fail(begun, Unavailable(_NO_ANSWER) if isinstance(error, Unavailable) else error)
            raise Unavailable(str(error)) from error
        self._problem = ""
        self._slowest_s *= _FORGETTING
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
            self._slowest_s = max(self._slowest_s, loop.time() - began)


def _fail(calls: list[_Call], error: Exception) -> None:
    for call in calls:
        if not call.answer.done():
            call.answer.set_exception(error)


class PostgresStore:
    """Make it inside a running event loop. It connects, and connects again, by itself."""

    def __init__(self, database: Database, quota_bytes: int) -> None:
        self._quota_bytes, history = quota_bytes, History()
        self.has_gone_back = history.is_lost
        """Once this is set it does nothing, since its users hold what is no longer true."""
        self._is_writing = True
        """Whether the last commit that tried to put anything was taken."""
        name = new_name()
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
            try:
                [(holds, latest)] = await session.rows(
                    _COMMIT, *guarded, *_bounds(deletes), *written
                )
            except Unavailable:
                self._is_writing = False
                raise
            self._is_writing |= holds and bool(puts)
            return latest, latest if holds else None

        return await self._commits.call(work)

    async def can_commit(self) -> bool:
        """A commit that changes nothing tries the lock, and heartbeats have tried the rest."""
        try:
            await asyncio.gather(self.commit(Transaction()), self.usage())
        except Unavailable:
            return False
        return self._is_writing

    async def usage(self) -> Usage:
        """The database does not tell how full its disk is, so only the quota counts."""

        async def work(session: Session) -> tuple[int, Usage]:
            [(revision, used_bytes)] = await session.rows(_USAGE)
            return revision, Usage(used_bytes, self._quota_bytes, 2**50)

        return await self._reads.call(work)

    async def close(self) -> None:
        await asyncio.gather(self._reads.close(), self._commits.close())


def _bounds(spans: Sequence[Span]) -> tuple[list[bytes], list[bytes]]:
    return [span.start for span in spans], [span.end or span.start + b"\0" for span in spans]
