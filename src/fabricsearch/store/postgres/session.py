"""One connection to the primary, and the barrier that makes its answers safe to use.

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

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import StoreFull, Unavailable
from fabricsearch.store.postgres.database import Database, name_of

Row = tuple[Any, ...]

PATIENCE_S, LONGEST_S = 2.5, 30.0
"""A silent primary is left after the first, or after longer if it has lately been slow."""
_AGAIN_S, _FAILOVER_S = 0.2, 60.0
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
    SET statement_timeout = 0; SET lock_timeout = 0
"""
_END_EARLIER = """
    SELECT pg_terminate_backend(pid) FROM pg_stat_activity
    WHERE application_name = %s AND usename = current_user AND pid <> pg_backend_pid()
"""
_DURABILITY = """
    current_setting('synchronous_standby_names'), current_setting('fsync'),
    pg_has_role('pg_read_all_stats', 'USAGE')
"""
_BARRIER = f"""
    INSERT INTO barriers VALUES (pg_backend_pid() %% 4096)
    ON CONFLICT (slot) DO UPDATE SET slot = excluded.slot
    RETURNING pg_current_wal_insert_lsn()::text, {_DURABILITY}
"""
_COPIES = """
    SELECT count(*) FROM pg_stat_replication
    WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= %s::text::pg_lsn
"""


class Unfit(Unavailable):
    """The primary answers, but must not be used as it is."""


class _Standby(Unavailable):
    """The host takes no writes, but may be promoted."""


class Session:
    """Its calls raise `Unavailable`, after which it must be closed."""

    def __init__(self, database: Database, connection: psycopg.AsyncConnection[Row]) -> None:
        self.connection, self._database = connection, database

    @classmethod
    async def open(
        cls, database: Database, host: dict[str, str], name: str, limit_s: float
    ) -> "Session":
        """It ends earlier ones of that name, which may be waiting for a standby."""
        settings: dict[str, Any] = _CONNECTING | host | {"application_name": name}
        try:
            connection = await psycopg.AsyncConnection.connect(autocommit=True, **settings)
        except psycopg.Error as error:
            raise Unavailable(f"{name_of(host)}: {_first_line(error)}") from None
        session = cls(database, connection)
        try:
            with session.within(limit_s), explained():
                await connection.execute(_SETTINGS)
                if await session.rows("SHOW transaction_read_only") == [("on",)]:
                    raise _Standby(f"{name_of(host)}: it is a standby")
                await session.rows(_END_EARLIER, name)
                session._copies_needed(*await session.rows(f"SELECT {_DURABILITY}"))
        except BaseException:
            await session.close()
            raise
        return session

    async def rows(self, query: str, *values: object) -> list[Row]:
        """Nothing may rest on them before the next `barrier`."""
        with explained():
            cursor = await self.connection.execute(query, values, binary=True)
            return await cursor.fetchall()

    async def barrier(self) -> None:
        """Return once all that this connection has written or seen is safe.

        A commit can succeed with no standby: if its wait is cancelled, or while the setting that
        names them changes. So only what the standbys have reported counts.
        """
        [(position, *settings)] = await self.rows(_BARRIER)
        if needed := self._copies_needed(settings):
            [(copies,)] = await self.rows(_COPIES, position)
            if copies < needed:
                raise Unavailable("the database's standbys did not confirm a commit")

    @contextlib.contextmanager
    def within(self, limit_s: float) -> Iterator[None]:
        """Calls that are not answered by then fail."""
        timer = (loop := asyncio.get_running_loop()).call_later(limit_s, self.cut)
        try:
            yield
        except Unavailable as error:
            if loop.time() < timer.when():
                raise
            late = f"the database or its standbys did not answer in {limit_s:.0f} s"
            raise Unavailable(late) from error
        finally:
            timer.cancel()

    def cut(self) -> None:
        """End a call at once. Cancelling it would wait for the primary, which may be silent."""
        with (
            contextlib.suppress(OSError, psycopg.Error),
            socket.socket(fileno=os.dup(self.connection.fileno())) as copy,
        ):
            copy.shutdown(socket.SHUT_RDWR)

    async def close(self) -> None:
        await self.connection.close()

    def _copies_needed(self, settings: Sequence[Any]) -> int:
        if weakness := self._database.weakness(*settings):
            raise Unfit(weakness)
        return self._database.standbys_needed(settings[0])


async def first_primary(database: Database, name: str) -> Session:
    """For a command: the first primary that its standbys follow. Raises InputError if none is.

    While a standby answers, a failover may be under way, so it tries for a minute.
    """
    give_up_at = (loop := asyncio.get_running_loop()).time() + _FAILOVER_S
    while True:
        problems = []
        for host in database.hosts:
            try:
                return await _confirmed(database, host, name)
            except Unfit as error:
                raise InputError(str(error)) from None
            except Unavailable as error:
                problems.append(error)
        if loop.time() > give_up_at or not any(isinstance(x, _Standby) for x in problems):
            lines = "no primary of the database can be used:", *map(str, problems)
            raise InputError("\n  ".join(lines))
        await asyncio.sleep(_AGAIN_S)


async def _confirmed(database: Database, host: dict[str, str], name: str) -> Session:
    async with contextlib.AsyncExitStack() as failing:
        session = await Session.open(database, host, name, LONGEST_S)
        failing.push_async_callback(session.close)
        with session.within(LONGEST_S):
            if await session.rows("SELECT WHERE to_regclass('barriers') IS NOT NULL"):
                await session.barrier()
        failing.pop_all()
        return session


class Finder:
    """Tries every host at once, so that a silent one delays no other."""

    def __init__(self, database: Database, name: str) -> None:
        self.problem = "no primary of the database has answered yet"
        self._database, self._name = database, name

    async def confirmed_primary(self) -> Session:
        """One that is in its era, and has passed a barrier. It waits for as long as it takes."""
        found = asyncio.get_running_loop().create_future()
        trying = set[Session]()
        hosts = enumerate(self._database.hosts)
        tasks = [asyncio.create_task(self._keep_trying(*each, trying, found)) for each in hosts]
        try:
            primary: Session = await found
            return primary
        finally:
            for session in trying:
                session.cut()
            for task in tasks:
                task.cancel()

    async def _keep_trying(
        self,
        number: int,
        host: dict[str, str],
        trying: set[Session],
        found: asyncio.Future[Session],
    ) -> None:
        """Two hosts may be one server, so each has a name of its own.

        An address may lead to another primary by the next try, so no try waits for ever.
        """
        name, limit_s = f"{self._name} {number}", PATIENCE_S
        while not found.done():
            session = None
            try:
                trying.add(session := await Session.open(self._database, host, name, limit_s))
                self.problem = "the database's standbys have not confirmed a commit"
                with session.within(limit_s):
                    limit_s = min(LONGEST_S, 1.5 * limit_s)
                    await session.rows("SELECT enter_era()")
                    await session.barrier()
                if not found.done():
                    trying.remove(session)
                    found.set_result(session)
                    return
            except _Standby:
                pass  # It would hide what is wrong with the primary.
            except Unavailable as error:
                self.problem = str(error)
            finally:
                if session in trying:
                    trying.remove(session)
                    await session.close()
            await asyncio.sleep(_AGAIN_S)


@contextlib.contextmanager
def explained() -> Iterator[None]:
    """Turn psycopg's errors into the store's."""
    try:
        yield
    except errors.DiskFull as error:
        raise StoreFull(f"the database's disk is full: {_first_line(error)}") from error
    except psycopg.Error as error:
        raise Unavailable(f"the database failed: {_first_line(error)}") from error


def _first_line(error: psycopg.Error) -> str:
    return str(error).strip().partition("\n")[0]
