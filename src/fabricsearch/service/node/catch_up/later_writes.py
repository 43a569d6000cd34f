"""The writes that a stopped node's store has yet to apply, as logs have them under checksums."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from pathlib import Path

from fabricsearch.service.node.catch_up.log_tail import PATIENCE_S
from fabricsearch.service.node.etcd_files.bolt import HISTORY, Pair, Tree, tree_in
from fabricsearch.service.node.etcd_files.draft import Draft
from fabricsearch.service.node.etcd_files.errors import UNREADABLE
from fabricsearch.service.node.etcd_files.etcd_log import (
    ENTRY,
    SNAPSHOT,
    LogPlace,
    Record,
    Stretch,
    leading_numbers,
)
from fabricsearch.service.node.etcd_files.gap import Gap
from fabricsearch.service.node.etcd_files.log_entries import MESSAGES, request_in
from fabricsearch.service.node.etcd_files.raft_log import RaftLog
from fabricsearch.service.node.etcd_files.replay import Live, Replay, alarms_before, logged_after
from fabricsearch.service.node.etcd_files.revisions import decoded, is_deletion, revision_in
from fabricsearch.service.node.etcd_files.tables import PLACE, compacted_in, place_in, tables_in
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.store.base import Unavailable


class LaterWrites:
    """Make it before the store's file is fetched into. A damaged one raises as `bolt` does."""

    def __init__(self, remote: Remote, store: Path, etcd_folder: Path, log: RaftLog) -> None:
        self._remote, self._store, self._folder = remote, store, etcd_folder
        self._log, self._is_applied = log, False
        with store.open("rb", buffering=0) as file:
            tree = tree_in(file)
            self._meta, self._tables = tree.meta, tables_in(tree)
            last = [each.key for node in tree.nodes(HISTORY, b"\xff") for each in node.entries]
        self._revision = max(1, compacted_in(self._tables), *map(revision_in, last))

    async def apply(self, draft: Draft, peer: Address, origins: Iterable[LogEnd]) -> bool:
        """Add the committed ones in its own log, once. Returns whether there were any.

        The entries at `origins` are known to be committed, though the logs may be purged.
        """
        if self._is_applied:
            return False
        ends = (LogEnd(term, min(position, self._log.end.position)) for term, position in origins)
        shared = [end.position for end in ends if self._log.has(end)]
        committed, self._is_applied = max([await self._committed(peer), *shared]), True
        return await asyncio.to_thread(self._apply, draft, committed)

    async def written(
        self, peers: Sequence[Address], name: bytes, values: Iterable[bytes]
    ) -> bytes | None:
        """The only one of these versions of an entry that a peer's log puts.

        That log must have every later write, or it might lack the true one and have another's.
        """
        if revision_in(name) <= self._revision or is_deletion(name):
            return None
        versions = {x: (pair.key, pair.value) for x in values if (pair := decoded(x)) is not None}
        for peer in peers:
            with contextlib.suppress(Unavailable):
                logged = await self._logged_by(peer, {*versions.values()})
                found = [data for data, put in versions.items() if put in logged]
                return found[0] if len(found) == 1 else None
        return None

    async def _logged_by(self, peer: Address, puts: set[Pair]) -> set[Pair]:
        reached, found = place_in(self._tables), set[Pair]()
        place, has_more = LogPlace(reached), True
        while has_more:
            asking = self._remote.fetch(peer, "entries", place, Stretch, PATIENCE_S)
            records, place, has_more = await asking
            reached, more = await asyncio.to_thread(_puts_after, reached, records)
            found |= puts & more
        return found

    async def _committed(self, peer: Address) -> int:
        """A log notes a commit only with a later entry, so the peer's tells of its last writes."""
        gap = Gap(self._log)
        place, has_more = LogPlace(gap.settled), True
        with contextlib.suppress(Withheld):
            while has_more and gap.settled < self._log.last_write:
                asking = self._remote.fetch(peer, "entries", place, Stretch, PATIENCE_S)
                records, place, has_more = await asking
                await asyncio.to_thread(gap.filling, records)
        return gap.shared

    def _apply(self, draft: Draft, committed: int) -> bool:
        if pairs := self._replayed(committed):
            draft.add(pairs)
            meta = dict(self._tables[b"meta"]) | {PLACE: committed.to_bytes(8)}
            draft.save(sorted(draft.sizes()), self._tables | {b"meta": sorted(meta.items())})
        return bool(pairs)

    def _replayed(self, committed: int) -> list[Pair]:
        with contextlib.suppress(*UNREADABLE), self._store.open("rb", buffering=0) as file:
            logged, _ = logged_after(self._folder, place_in(self._tables))
            entries = [each for each in logged if each.index <= committed]
            alarms, *possible = alarms_before(logged, self._tables)
            if (tree := tree_in(file)).meta == self._meta and entries and not possible:
                replay = Replay(self._revision, _live_in(tree), alarms)
                return [(name, data) for _, name, data in replay.run(entries)]
        return []


def _live_in(tree: Tree) -> Live:
    live = dict[bytes, Callable[[], bytes]]()
    for entry in (each for node in tree.nodes(HISTORY) for each in node.entries):
        if (pair := decoded(tree.value(entry))) is None:
            raise ValueError("an entry is garbled")
        live[pair.key] = partial(tree.value, entry)
        if is_deletion(entry.key):
            del live[pair.key]
    return live


def _puts_after(reached: int, records: Sequence[Record]) -> tuple[int, set[Pair]]:
    """The position that they reach, and the keys and values that they may have put."""
    puts = set[Pair]()
    for kind, data in records:
        if kind == SNAPSHOT and leading_numbers(data)[0][1] > reached:
            raise Withheld("the peer's log begins too late")
        if kind == ENTRY:
            if (entry := MESSAGES["Entry"].FromString(data)).index > reached + 1:
                raise Withheld("the peer's log begins too late")
            reached, request = entry.index, request_in(entry)
            operations = request, *request.txn.success, *request.txn.failure
            puts |= {(each.put.key, each.put.value) for each in operations}
    return reached, puts
