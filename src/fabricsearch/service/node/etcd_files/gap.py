"""The records that a stopped member's log is to gain from a peer's.

Only committed entries are added, and none that the member has. So it loses nothing that it has
confirmed, wherever this is cut short. Nor is it ever left with two changes of members that it does
not know to be committed: it would count votes by the members before both.
"""

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.etcd_log import Record
from fabricsearch.service.node.etcd_files.raft_log import RaftLog
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd


class Gap:
    """Takes a peer's records in order, and gives those that `own` is to gain. No I/O."""

    def __init__(self, own: RaftLog) -> None:
        self._own, self._term, self._committed = own, own.term, own.committed
        self.settled = max(0, own.committed - 1)
        """At first the entry before its own last commit, which the peer must have too."""
        self.shared = own.committed
        """The last of its own entries that is known to be committed."""
        self._pending: list[tuple[LogEnd, bytes]] = []
        """The peer's entries after the settled ones. A later leader may have replaced them."""
        self._gained: list[Record] = []
        """Kept back while they would leave the log shorter, as an old disk's is."""

    def filling(self, records: list[Record]) -> list[Record]:
        """The records to append, from a peer's. Raises Withheld unless they continue the log."""
        for kind, data in records:
            numbers, _ = etcd_log.leading_numbers(data)
            if kind == etcd_log.STATE:
                self._gained += self._settle(numbers[3])
            elif kind == etcd_log.SNAPSHOT and numbers[1] > self.settled:
                if LogEnd(numbers[2], numbers[1]) not in dict(self._pending):
                    raise Withheld("the peer took a copy in place of those entries")
            elif kind == etcd_log.ENTRY and (at := numbers[3] - self.settled - 1) >= 0:
                if at > len(self._pending):
                    raise Withheld("the peer's log begins too late")
                self._pending[at:] = [(LogEnd(numbers[2], numbers[3]), data)]
        if not self._gained or self.settled < self._own.end.position:
            return []
        gained, self._gained = self._gained, []
        return [*gained, self._state(self.settled)]

    def _settle(self, committed: int) -> list[Record]:
        count = max(0, committed - self.settled)
        settled, self._pending = self._pending[:count], self._pending[count:]
        self.settled += len(settled)
        gained = []
        for entry, data in settled:
            if self._own.has(entry):
                self.shared = max(self.shared, entry.position)
                continue
            if entry.position <= self._own.committed:
                raise Withheld("the peer's log is of another history")
            is_change = etcd_log.leading_numbers(data)[0][1] == etcd_log.CHANGE
            if is_change or entry.term > self._term:
                self._term = max(self._term, entry.term)
                gained.append(self._state(entry.position - 1 if is_change else self._committed))
            gained.append((etcd_log.ENTRY, data))
        return gained

    def _state(self, committed: int) -> Record:
        """Few are written, since a torn write before one that commits looks like a damaged log."""
        self._committed = committed
        vote = self._own.vote if self._term == self._own.term else 0
        return etcd_log.STATE, etcd_log.numbers(self._term, vote, committed)
