"""Create the tables, and copy all of their entries in or out."""

import contextlib
import secrets
from collections.abc import AsyncIterator, Iterable
from importlib.resources import files

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import Entry
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.session import LONGEST_S, Session, explained, first_primary

FORMAT = 1
_CATCHING_UP_S = 300.0
"""For the standbys to receive the last of a restore."""
_TYPES = ["bytea", "bytea", "bigint"]
_SUM_UP = """
    UPDATE head SET revision = %s,
        used_bytes = (SELECT coalesce(sum(octet_length(key) + octet_length(value)), 0) FROM entries)
"""


@contextlib.asynccontextmanager
async def primary(database: Database) -> AsyncIterator[Session]:
    """A command's connection."""
    session = await first_primary(database, f"fabricsearch {secrets.token_hex(6)}")
    try:
        yield session
    finally:
        await session.close()


async def has_tables(session: Session) -> bool:
    return bool(await session.rows("SELECT FROM pg_namespace WHERE nspname = 'fabricsearch'"))


async def create(session: Session, settings: str, revision: int, entries: Iterable[Entry]) -> None:
    """All of it lands or none. `settings` is what every server is to know."""
    connection = session.connection
    with explained():
        async with connection.transaction(), connection.cursor() as cursor:
            await cursor.execute(files(__package__).joinpath("schema.sql").read_bytes())
            await cursor.execute("INSERT INTO cluster VALUES (%s, %s)", (FORMAT, settings))
            async with cursor.copy("COPY entries (key, value, revision) FROM STDIN BINARY") as copy:
                copy.set_types(_TYPES)
                for entry in entries:
                    await copy.write_row(entry)
            await cursor.execute(_SUM_UP, (revision,))
            await cursor.execute("SET LOCAL synchronous_commit = off")
    with session.within(_CATCHING_UP_S):
        await session.barrier()


async def settings_in(session: Session) -> str:
    """Raises InputError unless the database has this release's tables."""
    if not await has_tables(session):
        raise InputError(
            "the database has no fabricsearch schema: run `fabricsearch cluster init --store`"
        )
    [(found, settings)] = await session.rows("SELECT format, settings FROM cluster")
    if found != FORMAT:
        raise InputError(
            f"the database's schema has version {found}, and this release reads {FORMAT}"
        )
    return str(settings)


@contextlib.asynccontextmanager
async def snapshot(session: Session) -> AsyncIterator[tuple[int, AsyncIterator[Entry]]]:
    """A revision, and all its entries in the order of theirs. They are safe once this has ended."""
    connection, query = session.connection, "SELECT key, value, revision FROM entries ORDER BY 3, 1"
    with explained():
        async with connection.transaction(), connection.cursor() as cursor:
            await cursor.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            [(revision,)] = await session.rows("SELECT revision FROM head")
            async with cursor.copy(f"COPY ({query}) TO STDOUT BINARY") as copy:
                copy.set_types(_TYPES)
                yield revision, (Entry(*row) async for row in copy.rows())
    with session.within(LONGEST_S):
        await session.barrier()
