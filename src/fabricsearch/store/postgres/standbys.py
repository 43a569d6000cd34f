"""Which standbys are copies of a primary, by what `pg_stat_replication` says of them.

PostgreSQL believes any position that a standby reports. One that holds another history reports its
own end as flushed, and then flushes the primary's log over its own, though it can never replay
that. This is so if the primary has an old disk, or if the standby is a primary that was replaced.
"""

from collections.abc import Iterable
from datetime import datetime
from typing import NamedTuple

REPORTS = """
    SELECT application_name, pid, backend_start, sync_state IN ('sync', 'quorum'),
        (sent_lsn - '0/0')::bigint, (flush_lsn - '0/0')::bigint, (replay_lsn - '0/0')::bigint,
        (pg_current_wal_flush_lsn() - '0/0')::bigint
    FROM pg_stat_replication
    WHERE sync_priority > 0 AND (sent_lsn, flush_lsn, replay_lsn) IS NOT NULL
"""


class Report(NamedTuple):
    """A row of `REPORTS`. Positions are in bytes of the log."""

    name: str
    pid: int
    connected_at: datetime
    is_synchronous: bool
    sent: int
    flushed: int
    replayed: int
    primary_flushed: int

    def was_sent(self, position: int) -> bool:
        """A standby on an earlier timeline is sent nothing beyond the fork."""
        return self.sent >= position

    def is_ahead(self) -> bool:
        return max(self.flushed, self.replayed) > self.primary_flushed


class Standbys:
    """Remembers how far each standby had replayed when its connection was first seen."""

    def __init__(self) -> None:
        self._first_replayed: dict[tuple[int, datetime], int] = {}

    def note(self, reports: Iterable[Report]) -> None:
        self._first_replayed = {
            (key := (each.pid, each.connected_at)): self._first_replayed.get(key, each.replayed)
            for each in reports
        }

    def copies(self, reports: list[Report], position: int) -> int:
        """How many synchronous standbys hold this primary's log up to there.

        A standby replays all of its own log before it connects. So if it replays more, that came
        from this primary and continues its own.
        """
        self.note(reports)
        return sum(
            each.is_synchronous
            and position <= each.flushed <= each.sent
            and each.replayed > self._first_replayed[each.pid, each.connected_at]
            for each in reports
        )
