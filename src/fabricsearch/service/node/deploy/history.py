"""The history in etcd's file: what each member holds of it, and one sound file made from them all.

Every member holds the same bytes under the same name, until it compacts them. So copies can be
compared key by key, whenever each was last compacted.
"""

import hashlib
import os
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import IO, NamedTuple

from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.node.etcd_files.revisions import (
    decoded,
    is_deletion,
    is_name,
    name_of,
    number_in,
    revision_in,
)
from fabricsearch.service.node.etcd_files.tables import Tables, as_compacted, compacted_in


class Change(NamedTuple):
    """One key's write or deletion. Equal changes are the same bytes."""

    name: bytes
    key: bytes
    """Empty if the entry cannot be read."""
    digest: bytes = b""
    is_sound: bool = False
    created: int = 0
    """The revision at which its key was made."""

    @property
    def revision(self) -> int:
        return revision_in(self.name)

    @property
    def deletes(self) -> bool:
        return is_deletion(self.name)


class Spool:
    """Changes' bytes, each once, in a file that has no name and so ends with this process."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self._places: dict[bytes, tuple[int, int]] = {}

    def add(self, name: bytes, data: bytes) -> Change:
        change = _change_in(name, data)
        if change.key and change.digest not in self._places:
            self._places[change.digest] = len(data), self._file.tell()
            self._file.write(data)
        return change

    def read(self, change: Change) -> bytes:
        self._file.flush()
        return os.pread(self._file.fileno(), *self._places[change.digest])


def _change_in(name: bytes, data: bytes) -> Change:
    change = Change(name, b"")
    if not is_name(name) or (stored := decoded(data)) is None:
        return change
    if not change.deletes and stored.mod_revision != change.revision:
        return change
    sound = change.deletes or is_whole(stored.key, stored.value)
    return Change(name, stored.key, hashlib.sha256(data).digest(), sound, stored.create_revision)


class Copy(NamedTuple):
    """All that one node's file holds, as of one commit."""

    node: str
    changes: list[Change]
    """In order."""
    tables: Tables

    @property
    def revision(self) -> int:
        return max((change.revision for change in self.changes if change.key), default=1)

    @property
    def compacted(self) -> int:
        """The compacted revision. Up to it, only the last value of each key may be left."""
        return compacted_in(self.tables)

    def compacted_before(self, revision: int) -> dict[tuple[bytes, bool], Change]:
        """Each key's last value before a revision, and that revision's own changes."""
        kept = {}
        for change in self.changes:
            if change.key and change.revision <= revision:
                kept[change.key, change.revision == revision] = change
        return {slot: change for slot, change in kept.items() if slot[1] or not change.deletes}


class Agreed(NamedTuple):
    """The store as of one revision."""

    revision: int
    changes: list[Change]
    tables: Tables
    outvoted: list[str]
    """The nodes that hold something else."""
    doubts: list[str]
    """What no copy can vouch for."""
    term: int = 0
    """Raft's. A leader that was cut off may have gone further in an earlier one, to no effect."""
    last_kept: int | None = None
    """If later revisions were never acknowledged, so that others may have been given them."""
    eras: dict[str, int] = {}
    """A database's, with the last revision of each. The oldest is first."""


def agree(copies: Sequence[Copy]) -> Agreed:
    """Merge copies of the store.

    Each key gets a value that passes its checksum, and of those the one that most copies have.
    """
    revision = min(copy.revision for copy in copies)
    kept = [copy.compacted_before(revision) for copy in copies]
    spotless = [all(change.is_sound for change in copy.changes) for copy in copies]
    changes, outvoted, doubts = [], set(), []
    for slot in sorted({slot for each in kept for slot in each}):
        held = [each.get(slot) for each in kept]
        best, is_sure = _best(held, spotless)
        changes += [best] if best else []
        outvoted |= {copy.node for copy, own in zip(copies, held, strict=True) if own != best}
        if best and not best.is_sound:
            doubts.append(f"the record {slot[0]!r} fails its checksum")
        elif not is_sure:
            doubts.append(f"the nodes differ on the record {slot[0]!r}")
    unread = [{change.name for change in copy.changes if not change.key} for copy in copies]
    doubts += [f"the entry {name.hex()} cannot be read" for name in set.intersection(*unread)]
    tables = as_compacted(copies[0].tables, revision - 1)
    return Agreed(revision, _named_apart(changes), tables, sorted(outvoted), doubts)


def _named_apart(changes: Iterable[Change]) -> list[Change]:
    """Sort the changes, and rename any that share a name.

    If two copies give one entry different keys, either may be right, so both stay.
    """
    ordered = sorted(changes)
    last = {each.revision: number_in(each.name) for each in ordered}
    named: dict[bytes, Change] = {}
    for change in ordered:
        name = change.name
        if name in named:
            last[change.revision] += 1
            name = name_of(change.revision, last[change.revision], deletes=change.deletes)
        named[name] = change._replace(name=name)
    return sorted(named.values())


def _best(held: Sequence[Change | None], spotless: Sequence[bool]) -> tuple[Change | None, bool]:
    """And whether no other is as good. An absent key has no checksum, so it needs the votes."""
    votes = Counter(held)
    backing = Counter(each for each, is_spotless in zip(held, spotless, strict=True) if is_spotless)

    def rank(each: Change | None) -> tuple[bool, int, int]:
        sound = each.is_sound if each else votes[each] == max(votes.values())
        return sound, votes[each], backing[each]

    def order(each: Change | None) -> tuple[object, ...]:
        return rank(each), bool(each), bool(each and _is_its_last(each, filter(None, votes)))

    best, *others = sorted(votes, key=order, reverse=True)
    return best, not others or rank(others[0]) < rank(best)


def _is_its_last(change: Change, rivals: Iterable[Change]) -> bool:
    """Of two values of one key, the later holds only if it goes on from the earlier.

    Otherwise it is another key's, since both copies would have a deletion between the two.
    """
    return all(
        (change.name > other.name) == (change.created == other.created)
        for other in rivals
        if other.name != change.name
    )
