"""One connection to a host, and the barrier that makes a primary's answers safe to use.

PostgreSQL shows a commit that no standby has, if its wait was cancelled or the primary restarted.
A primary that has been replaced goes on answering reads. So no answer is used until a later write
on the same connection has been flushed by the synchronous standbys. The log is sequential, so
they then hold all that the answer rests on, and they still follow this primary.
"""

import asyncio
import contextlib
import os
import socket
from collections.abc import Iterator, Sequence
from typing import Any

import psycopg
from psycopg import errors

from fabricsearch.store.base import StoreFull, Unavailable
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.standbys import REPORTS, Report, Standbys

Row = tuple[Any, ...]

HEAD = "(SELECT * FROM head ORDER BY stretch DESC LIMIT 1) AS head"
"""It passes over the old rows that a long snapshot keeps. Format 1 has only the plain table."""
_CONNECTING = {
    "client_encoding": "utf8",
    "connect_timeout": "5",
    "tcp_user_timeout": "10000",
    "keepalives_idle": "5",
    "keepalives_interval": "1",
}
_SETTINGS = """
    SET search_path = fabricsearch; SET synchronous_commit = on; SET client_min_messages = warning;
    SET default_transaction_isolation = 'read committed'; SET enable_seqscan = off; SET jit = off;
    SET statement_timeout = 0; SET lock_timeout = 0; SET idle_in_transaction_session_timeout = 0;
    SET plan_cache_mode = force_generic_plan; SET enable_bitmapscan = off;
    SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 4
"""
_END_EARLIER = """
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = current_setting('application_name') AND usename = current_user
        AND pid <> pg_backend_pid()
"""
_DURABILITY = """
    current_setting('synchronous_standby_names'), current_setting('fsync'),
    pg_has_role('pg_read_all_stats', 'USAGE')
"""
_POSITION = f"SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint, {_DURABILITY}"
# It writes only to the log, so it passes on a primary that is read-only or whose tables are full.
_BARRIER = f"""
    SELECT (pg_logical_emit_message(true, 'fabricsearch', ''::text) - '0/0')::bigint, {_DURABILITY}
"""
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.001, 0.2


class Unfit(Unavailable):
    """The primary answers, but must not be used as it is."""


class Late(Unavailable):
    """The host has taken the connection, but a call has outlasted its limit."""


class IsStandby(Unavailable):
    """The host takes no writes, but may be promoted."""


class Session:
    """Its calls raise `Unavailable`, after which it must be closed."""

    def __init__(
        self, database: Database, connection: psycopg.AsyncConnection[Row], standbys: Standbys
    ) -> None:
        self.connection, self.database, self._standbys = connection, database, standbys
        self.barrier_s = 0.0
        """How long its last barrier took."""

    @classmethod
    async def open(
        cls, database: Database, host: dict[str, str], name: str, standbys: Standbys
    ) -> "Session":
        """Call `prepare` next."""
        settings: dict[str, Any] = _CONNECTING | host | {"application_name": name}
        try:
            connection = await psycopg.AsyncConnection.connect(autocommit=True, **settings)
        except psycopg.Error as error:
            raise Unavailable(_first_line(error)) from None
        return cls(database, connection, standbys)

    async def prepare(self) -> None:
        await self.run(_SETTINGS)

    async def await_standbys(self) -> None:
        """Return once enough of them follow this primary. Raises Unfit if it is behind any.

        It writes nothing, since a primary on an old disk would write over its standbys' logs. It
        ends earlier sessions of this name, which may be waiting for a standby.
        """
        if await self.rows("SELECT WHERE pg_is_in_recovery()"):
            raise IsStandby("it is a standby")
        await self.rows(_END_EARLIER)
        [(position, *settings)] = await self.rows(_POSITION)
        if not (needed := self._copies_needed(settings)):
            return
        for pause_s in _pauses_s():
            self._standbys.note(reports := await self._reports())
            following = [each for each in reports if each.was_sent(position)]
            for ahead in filter(Report.is_ahead, following):
                raise went_back(f"its standby {ahead.name}")
            if sum(each.is_synchronous for each in following) >= needed:
                return
            await asyncio.sleep(pause_s)

    async def rows(self, query: str, *values: object) -> list[Row]:
        """Nothing may rest on them before the next `barrier`."""
        with explained():
            cursor = await self.connection.execute(query, values, binary=True)
            return await cursor.fetchall()

    async def run(self, statements: str) -> None:
        """Send them as one message, so that the database never waits for the rest."""
        with explained():
            await self.connection.execute(statements.encode(), prepare=False)

    async def barrier(self) -> None:
        """Return once all that this connection has written or seen is safe. It has no limit.

        A commit can succeed with no standby: if its wait is cancelled, while the setting that names
        them changes, or on the word of one that has diverged. So the copies are counted.
        """
        began = (loop := asyncio.get_running_loop()).time()
        [(position, *settings)] = await self.rows(_BARRIER)
        for pause_s in _pauses_s():
            needed = self._copies_needed(settings)
            if not needed or self._standbys.copies(await self._reports(), position) >= needed:
                self.barrier_s = loop.time() - began
                return
            await asyncio.sleep(pause_s)
            [(_, *settings)] = await self.rows(_BARRIER)  # A new standby must replay something.

    @contextlib.contextmanager
    def within(self, limit_s: float) -> Iterator[None]:
        """Calls that are not answered by then fail."""
        timer = (loop := asyncio.get_running_loop()).call_later(limit_s, self.cut)
        try:
            yield
        except Unavailable as error:
            if loop.time() < timer.when():
                raise
            raise Late("it or its standbys did not answer in time") from error
        finally:
            timer.cancel()

    def cut(self) -> None:
        """End a call at once. Cancelling it would wait for the primary, which may be silent."""
        with (
            contextlib.suppress(OSError, psycopg.Error),
            socket.socket(fileno=os.dup(self.connection.fileno())) as copy,
        ):
            copy.shutdown(socket.SHUT_RDWR)

    async def aclose(self) -> None:
        await self.connection.close()

    async def _reports(self) -> list[Report]:
        return [Report(*row) for row in await self.rows(REPORTS)]

    def _copies_needed(self, settings: Sequence[Any]) -> int:
        if weakness := self.database.weakness(*settings):
            raise Unfit(weakness)
        return self.database.standbys_needed(settings[0])


def went_back(witness: str) -> Unfit:
    return Unfit(
        f"it lacks commits that {witness} has, so its disk is an old one. Stop it, and promote the"
        " standby that has the most"
    )


@contextlib.contextmanager
def explained() -> Iterator[None]:
    """Turn psycopg's errors into the store's."""
    try:
        yield
    except errors.DiskFull as error:
        raise StoreFull("the database's disk is full") from error
    except psycopg.Error as error:
        raise Unavailable(f"the database failed: {_first_line(error)}") from error


def _pauses_s() -> Iterator[float]:
    pause_s = _FIRST_PAUSE_S
    while True:
        yield pause_s
        pause_s = min(_LONGEST_PAUSE_S, 2 * pause_s)


def _first_line(error: psycopg.Error) -> str:
    return str(error).strip().partition("\n")[0]
