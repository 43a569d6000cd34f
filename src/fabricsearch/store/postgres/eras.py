"""Tell whether a primary still has what a server, a backup or another host has seen."""

import asyncio
import contextlib
from typing import NamedTuple

from fabricsearch.store.base import Unavailable
from fabricsearch.store.postgres.database import name_of
from fabricsearch.store.postgres.session import HEAD, Session, went_back
from fabricsearch.store.postgres.standbys import Standbys

_COLUMNS = """
    name::text, split_part(run, '/', 3),
    coalesce(lead(began_after) OVER (ORDER BY number), revision)
"""
_ERAS = f"SELECT {_COLUMNS} FROM eras, head ORDER BY number"
_IS_PRESENT = "(SELECT run = this_run() FROM eras ORDER BY number DESC LIMIT 1)"
_ERAS_IF_PRESENT = f"SELECT {_COLUMNS}, {_IS_PRESENT} FROM eras, {HEAD} ORDER BY number"
_TIMELINE = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"
_FLUSHED = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint"
_RECEIVED = "SELECT coalesce(pg_last_wal_receive_lsn() - '0/0', 0)::bigint"
_IS_LOADED = "SELECT FROM head WHERE used_bytes = 0 OR EXISTS (SELECT FROM entries)"
# An era is entered even on a primary that is read-only, as no read is answered outside one.
_ENTER = "BEGIN READ WRITE; SET LOCAL synchronous_commit = off; SELECT enter_era(); COMMIT"
WITNESS_S = 5.0
"""How long another host may take to accept a connection, and again to answer."""
_AFTER_A_PROMOTION_S = 1.0
"""Then the replaced primary is likely to be silent, and every server waits for it."""


class Era(NamedTuple):
    """The time for which one run of one primary has had the tables."""

    name: str
    timeline: str
    """It sorts by age, and is empty in an era of 0.8.0."""
    last_revision: int


async def eras_in(session: Session) -> list[Era]:
    """The oldest is first."""
    return [Era(*row) for row in await session.rows(_ERAS)]


async def enter_era(session: Session) -> None:
    """A barrier must follow."""
    if not await _is_in_its_era(session):
        await session.run(_ENTER)


async def check_the_disk(session: Session, others: list[dict[str, str]], name: str) -> None:
    """Raise Unfit if a primary has restarted without commits that one of these hosts has.

    The primary may never hear of such a standby, and one that lags would follow it. A host on an
    earlier timeline does not count, since a promotion may leave unconfirmed commits behind.
    """
    if await _is_in_its_era(session):
        return
    await check_is_loaded(session)
    [(timeline,)], eras = await session.rows(_TIMELINE), await eras_in(session)
    is_promoted = bool(eras and "" < eras[-1].timeline < timeline)
    limit_s = _AFTER_A_PROMOTION_S if is_promoted else 2 * WITNESS_S
    seen = await asyncio.gather(*(_seen_at(session, host, name, limit_s) for host in others))
    ends = {era.name: era.last_revision for era in await eras_in(session)}
    [(flushed,)] = await session.rows(_FLUSHED)
    for host, (era, received) in zip(others, seen, strict=True):
        is_ahead = era and (era.last_revision > ends.get(era.name, 0) or received > flushed)
        if era and is_ahead and era.timeline >= timeline:
            raise went_back(name_of(host))


async def check_is_loaded(session: Session) -> None:
    """Raise Unavailable if the head counts entries that are not there.

    `pg_restore` fills each table in a transaction of its own, and `entries` takes longest.
    """
    if not await session.rows(_IS_LOADED):
        raise Unavailable(
            "its tables are only partly restored: wait for pg_restore, or run that again"
        )


async def _is_in_its_era(session: Session) -> bool:
    return bool(await session.rows(f"SELECT WHERE {_IS_PRESENT}"))


async def _seen_at(
    asking: Session, host: dict[str, str], name: str, limit_s: float
) -> tuple[Era | None, int]:
    """Ask a host for the last era that it has replayed, and for how much log it has received."""
    with contextlib.suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(limit_s):
            witness = await Session.open(asking.database, host, name, Standbys())
        async with contextlib.aclosing(witness):
            with witness.within(min(limit_s, WITNESS_S)):
                await witness.prepare()
                era = next(reversed(await eras_in(witness)), None)
                return era, (await witness.rows(_RECEIVED))[0][0]
    return None, 0


class History:
    """How far this process has seen the log, so that it never uses one which has gone back."""

    def __init__(self) -> None:
        self.is_lost = asyncio.Event()
        self._reached: dict[str, int] = {}
        """By era."""

    async def check(self, session: Session) -> str:
        """The present era. Raises Unavailable unless all that was seen before the call is there."""
        seen, eras = dict(self._reached), await session.rows(_ERAS_IF_PRESENT)
        ends = {name: end for name, _, end, _ in eras}
        if any(ends.get(era, 0) < revision for era, revision in seen.items()):
            await session.barrier()  # A primary that has been replaced only lags.
            self.is_lost.set()
        if self.is_lost.is_set():
            raise Unavailable("the database has gone back to an earlier state")
        if not (eras and eras[-1][-1]):
            raise Unavailable("the database's tables have been replaced")
        return str(eras[-1][0])

    def saw(self, era: str, revision: int) -> None:
        self._reached[era] = max(revision, self._reached.get(era, 0))
