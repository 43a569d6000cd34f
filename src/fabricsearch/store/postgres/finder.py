"""Find the one host that its standbys follow. All are tried at once, so none delays another."""

import asyncio
import logging
from collections.abc import Callable

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import Unavailable
from fabricsearch.store.postgres.database import Database, name_of
from fabricsearch.store.postgres.eras import WITNESS_S, check_the_disk
from fabricsearch.store.postgres.session import IsStandby, Late, Session, Unfit
from fabricsearch.store.postgres.standbys import Standbys
from fabricsearch.store.tasks import drop

PATIENCE_S, LONGEST_S = 2.5, 30.0
"""A silent primary is left after the first, or after longer if it has lately been slow."""
_AGAIN_S, _FAILOVER_S = 0.2, 60.0

log = logging.getLogger(__name__)


class Finder:
    """Finds the primary for one connection, as often as that is lost."""

    def __init__(self, database: Database, name: str) -> None:
        self._database, self._name = database, name
        self._standbys = [Standbys() for _ in database.hosts]
        self._problems: dict[int, Unavailable] = {}
        """Each host's latest, by its place in the list."""

    async def patiently(self, limit_s: float = PATIENCE_S) -> Session:
        """For a server. It waits for as long as it takes, and logs what is wrong with each host."""
        logged: dict[int, str] = {}

        def failed(number: int) -> None:
            if logged.get(number) != (line := self._line(number)):
                logged[number] = line
                is_usual = isinstance(self._problems[number], IsStandby)
                log.log(logging.INFO if is_usual else logging.WARNING, "cannot use %s", line)

        return await self._first(limit_s, failed)

    async def briefly(self) -> Session:
        """For a command. It tries for a minute while a failover or a standby may be on its way.

        Raises InputError if a primary's settings or disk are wrong, and otherwise Unavailable.
        """
        give_up_at = (loop := asyncio.get_running_loop()).time() + _FAILOVER_S

        def failed(_: int) -> None:
            kinds = set(map(type, self._problems.values()))
            may_pass = Late in kinds or (IsStandby in kinds and Unfit not in kinds)
            if len(self._problems) < len(self._database.hosts):
                return
            if not may_pass or loop.time() > give_up_at:
                lines = map(self._line, sorted(self._problems))
                said = "\n  ".join(["no primary of the database can be used:", *lines])
                raise InputError(said) if Unfit in kinds else Unavailable(said)

        return await self._first(LONGEST_S, failed)

    def _line(self, number: int) -> str:
        return f"{name_of(self._database.hosts[number])}: {self._problems[number]}"

    async def _first(self, limit_s: float, failed: Callable[[int], None]) -> Session:
        """`failed` is told of each try that fails, and may end all by raising."""
        opened, found = set[Session](), None
        tasks = [
            asyncio.create_task(self._keep_trying(number, limit_s, opened, failed))
            for number in range(len(self._database.hosts))
        ]
        try:
            ended, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            found = min(ended, key=lambda task: task.exception() is not None).result()
            return found
        finally:
            for session in (others := opened - {found}):
                session.cut()
            drop(tasks)
            await asyncio.wait(tasks)
            for session in others:
                await session.aclose()

    async def _keep_trying(
        self, number: int, limit_s: float, opened: set[Session], failed: Callable[[int], None]
    ) -> Session:
        """An address may lead to another primary by the next try, so no try waits for ever."""
        others = self._database.hosts.copy()
        host, name = others.pop(number), f"{self._name} {number}"  # Two hosts may be one server.
        while True:
            session = None
            try:
                session = await Session.open(self._database, host, name, self._standbys[number])
                opened.add(session)
                await _confirm(session, others, f"{name} asks", limit_s)
                return session
            except Unavailable as error:
                self._problems[number] = error
            if session:
                opened.remove(session)
                await session.aclose()
            if isinstance(self._problems[number], Late):
                limit_s = min(LONGEST_S, 2 * limit_s)
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError  # psycopg turns it into the cut's error.
            failed(number)
            await asyncio.sleep(_AGAIN_S)


async def _confirm(
    session: Session, others: list[dict[str, str]], name: str, limit_s: float
) -> None:
    with session.within(limit_s):
        await session.prepare()
        await session.await_standbys()
    with session.within(limit_s + 2 * WITNESS_S):
        if await session.rows("SELECT WHERE to_regclass('eras') IS NOT NULL"):
            await check_the_disk(session, others, name)
    with session.within(limit_s):
        await session.barrier()
