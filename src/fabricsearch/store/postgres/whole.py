"""Create or upgrade the tables, and copy all of their entries in or out."""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import AsyncIterator, Callable, Iterable
from importlib.resources import files
from typing import NamedTuple

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import Entry, Unavailable
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.eras import Era, check_is_loaded, eras_in
from fabricsearch.store.postgres.finder import LONGEST_S, Finder
from fabricsearch.store.postgres.session import Session, explained

FORMAT = 2
"""0.8.0 wrote format 1, which a backup reads as it is and a server upgrades."""
_CATCHING_UP_S = 300.0
"""For the standbys to receive the last of a restore or an upgrade."""
_AGAIN_S = 1.0
_TYPES = ["bytea", "bytea", "bigint"]
_SUM_UP = """
    INSERT INTO head
    SELECT %s, coalesce(sum(octet_length(key) + octet_length(value)), 0), 0 FROM entries
"""
_FIRST_ERA = "INSERT INTO eras (number, run, began_after) VALUES (1, this_run(), %s)"
_SERVERS_OF_FORMAT_1 = """
    SELECT FROM pg_stat_activity WHERE datname = current_database()
        AND application_name ~ '^fabricsearch [0-9a-f]+ commits'
        AND state_change > now() - '30 s'::interval
"""

log = logging.getLogger(__name__)


class Copy(NamedTuple):
    """The store at one revision."""

    revision: int
    eras: list[Era]
    entries: AsyncIterator[Entry]
    """They are in the order of their revisions."""


def new_name() -> str:
    """What a process calls its connections."""
    return f"fabricsearch/{FORMAT} {secrets.token_hex(6)}"


@contextlib.asynccontextmanager
async def primary(database: Database) -> AsyncIterator[Session]:
    """A command's connection."""
    async with contextlib.aclosing(await Finder(database, new_name()).briefly()) as session:
        yield session


async def has_tables(session: Session) -> bool:
    return bool(await session.rows("SELECT FROM pg_namespace WHERE nspname = 'fabricsearch'"))


async def create(
    session: Session,
    settings: str,
    revision: int,
    entries: Iterable[Entry],
    before_committing: Callable[[], None] = lambda: None,
) -> None:
    """All of it lands or none. `settings` is what every server is to know."""
    connection = session.connection
    with explained():
        async with connection.transaction(), connection.cursor() as cursor:
            await session.run(_sql("schema", "routines"))
            await cursor.execute("INSERT INTO cluster VALUES (%s, %s)", (FORMAT, settings))
            async with cursor.copy("COPY entries (key, value, revision) FROM STDIN BINARY") as copy:
                copy.set_types(_TYPES)
                for entry in entries:
                    await copy.write_row(entry)
            await cursor.execute(_SUM_UP, (revision,))
            await cursor.execute(_FIRST_ERA, (revision,))
            await cursor.execute("SET LOCAL synchronous_commit = off")
            before_committing()
    await catch_up(session)


async def catch_up(session: Session) -> None:
    """A barrier after a large write."""
    with session.within(_CATCHING_UP_S):
        await session.barrier()


async def settings_in(session: Session) -> str:
    """Raises InputError unless the database has tables that this release reads."""
    with session.within(LONGEST_S):
        if not await has_tables(session):
            raise InputError(
                "the database has no fabricsearch schema: run `fabricsearch cluster init --store`"
            )
        [(found, settings)] = await session.rows("SELECT format, settings FROM cluster")
    if found > FORMAT:
        raise InputError(
            f"the database's schema has version {found}, and this release reads {FORMAT}"
        )
    return str(settings)


async def settings_to_serve(database: Database) -> str:
    """Wait for the database however long that takes, and bring its tables up to date."""
    finder, logged = Finder(database, new_name()), ""
    while True:
        async with contextlib.aclosing(await finder.patiently()) as session:
            try:
                settings = await settings_in(session)
                await _upgrade(session)
                await catch_up(session)
                return settings
            except Unavailable as error:
                if logged != str(error):
                    log.warning("cannot begin to serve: %s", logged := str(error))
        await asyncio.sleep(_AGAIN_S)


async def _upgrade(session: Session) -> None:
    """Of servers that do this at once, all but one fail, and find it done when they try again."""
    with session.within(LONGEST_S):
        if await session.rows("SELECT format FROM cluster") == [(FORMAT,)]:
            return
        if await session.rows(_SERVERS_OF_FORMAT_1):
            raise Unavailable("servers of 0.8.0 still run: stop them all")
    log.info("upgrading the database's tables, once no dump or backup reads them")
    await session.run(
        "BEGIN; SET LOCAL synchronous_commit = off;"
        f" {_sql('from_format_1', 'routines')} UPDATE cluster SET format = {FORMAT}; COMMIT"
    )


@contextlib.asynccontextmanager
async def snapshot(session: Session) -> AsyncIterator[Copy]:
    """It is safe once this has ended."""
    connection, query = session.connection, "SELECT key, value, revision FROM entries ORDER BY 3, 1"
    with explained():
        async with connection.transaction(), connection.cursor() as cursor:
            await cursor.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            await check_is_loaded(session)
            [(revision,)] = await session.rows("SELECT revision FROM head")
            eras = await eras_in(session)
            async with cursor.copy(f"COPY ({query}) TO STDOUT BINARY") as copy:
                copy.set_types(_TYPES)
                yield Copy(revision, eras, (Entry(*row) async for row in copy.rows()))
    with session.within(LONGEST_S):
        await session.barrier()


def _sql(*names: str) -> str:
    return "".join(files(__package__).joinpath(f"{name}.sql").read_text() for name in names)
