"""Give a stopped member the entries that its leader no longer has in memory, from a peer's disk.

With no majority, a copy of the store would have no second one to be checked against. A log has
checksums, and the member applies it to its own store, which so stays a witness.

Only committed entries are added, and none that the member has. So it loses nothing that it has
confirmed, wherever this is cut short.
"""

import asyncio

from fabricsearch.service.node import etcd_log
from fabricsearch.service.node.address import Address
from fabricsearch.service.node.disk import Disk
from fabricsearch.service.node.etcd_log import LogEnd, LogPlace, Record, Stretch
from fabricsearch.service.node.log_tail import PATIENCE_S
from fabricsearch.service.node.raft_log import RaftLog
from fabricsearch.service.node.remote import Remote, Withheld


class Gap:
    """Takes a peer's records in order, and gives those that `own` is to gain. No I/O."""

    def __init__(self, own: RaftLog) -> None:
        self._own, self._term = own, own.term
        self.settled = max(0, own.committed - 1)
        """At first the entry before its own last commit, which the peer must have too."""
        self._pending: list[tuple[LogEnd, bytes]] = []
        """The peer's entries after the settled ones. A later leader may have replaced them."""

    def filling(self, records: list[Record]) -> list[Record]:
        """Raises Withheld if they do not go on from its log."""
        gained = []
        for kind, data in records:
            numbers, _ = etcd_log.leading_numbers(data)
            if kind == etcd_log.STATE:
                gained += self._settle(numbers[3])
            elif kind == etcd_log.SNAPSHOT and numbers[1] > self.settled:
                if LogEnd(numbers[2], numbers[1]) not in dict(self._pending):
                    raise Withheld("the peer took a copy in place of those entries")
            elif kind == etcd_log.ENTRY and (at := numbers[3] - self.settled - 1) >= 0:
                if at > len(self._pending):
                    raise Withheld("the peer's log begins too late")
                self._pending[at:] = [(LogEnd(numbers[2], numbers[3]), data)]
        return gained

    def _settle(self, committed: int) -> list[Record]:
        count = max(0, committed - self.settled)
        settled, self._pending = self._pending[:count], self._pending[count:]
        self.settled += len(settled)
        gained = []
        for entry, data in settled:
            if self._own.has(entry):
                continue
            if entry.position <= self._own.committed:
                raise Withheld("the peer's log is of another history")
            if entry.term > self._term:  # It has given no vote in that term.
                self._term = entry.term
                state = etcd_log.numbers(entry.term, 0, self._own.committed)
                gained.append((etcd_log.STATE, state))
            gained.append((etcd_log.ENTRY, data))
        return gained


async def fill_gap(remote: Remote, peer: Address, disk: Disk) -> None:
    """Raises Withheld if that peer's log is of no use."""
    own = disk.log
    assert own
    gap = Gap(own)
    place, has_more = LogPlace(gap.settled), True
    while has_more:
        records, place, has_more = await remote.fetch(peer, "entries", place, Stretch, PATIENCE_S)
        if gained := await asyncio.to_thread(gap.filling, records):
            await asyncio.to_thread(disk.extend_log, gained)
    if not disk.log or disk.log.end == own.end:
        raise Withheld("the peer's log has nothing more")
