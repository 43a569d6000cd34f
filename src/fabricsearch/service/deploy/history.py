"""The history in etcd's file: what each member holds of it, and one sound file made from them all.

Every member holds the same bytes under the same name, until it compacts them. So copies can be
compared key by key, whenever each was last compacted.
"""

import contextlib
import hashlib
import os
import struct
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import IO, NamedTuple

from google.protobuf.message import DecodeError

from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.node.bolt import HISTORY, Pair, Tree
from fabricsearch.service.node.draft import Draft
from fabricsearch.store.etcd_messages import classes_of

Tables = Mapping[bytes, Sequence[Pair]]
KeyValue = classes_of(
    {
        "KeyValue": "bytes key=1, int64 create_revision=2, int64 mod_revision=3,"
        " int64 version=4, bytes value=5"
    }
)["KeyValue"]
_NAME = struct.Struct(">QcQ")
_DELETION = b"t"
_COMPACTED = b"scheduledCompactRev", b"finishedCompactRev"


def name_of(revision: int, number: int = 0, *, deletes: bool = False) -> bytes:
    """Of a commit's change with this number."""
    return _NAME.pack(revision, b"_", number) + _DELETION * deletes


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
        return int.from_bytes(self.name[:8])

    @property
    def deletes(self) -> bool:
        return len(self.name) > _NAME.size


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
    if name[8:9] != b"_" or name[_NAME.size :] not in (b"", _DELETION) or len(name) < _NAME.size:
        return change
    try:
        stored = KeyValue.FromString(data)
    except DecodeError:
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
        """Of this revision and earlier ones, only the last value of each key may be left."""
        return int.from_bytes(self.noted(_COMPACTED[0])[:8])

    def noted(self, name: bytes) -> bytes:
        return dict(self.tables.get(b"meta", ())).get(name, b"")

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


def agree(copies: Sequence[Copy]) -> Agreed:
    """Of each key, a value that passes its checksum, and then the one that most copies have."""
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
    tables = {**copies[0].tables, b"alarm": []}
    marks = dict.fromkeys(_COMPACTED, name_of(revision - 1)) if revision > 1 else {}
    tables[b"meta"] = sorted((dict(tables.get(b"meta", ())) | marks).items())
    return Agreed(revision, _named_apart(changes), tables, sorted(outvoted), doubts)


def _named_apart(changes: Iterable[Change]) -> list[Change]:
    """In order. If two copies give one entry different keys, either may be right, so both stay."""
    ordered = sorted(changes)
    last = {each.revision: _NAME.unpack_from(each.name)[2] for each in ordered}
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


def history_in(tree: Tree) -> Iterator[Pair]:
    return ((each.key, tree.value(each)) for node in tree.nodes(HISTORY) for each in node.entries)


def write_store(path: Path, pairs: Iterable[Pair], names: Iterable[bytes], tables: Tables) -> None:
    """Add entries to an etcd file, which may be empty, and make it hold just those named."""
    with contextlib.closing(Draft(path)) as draft:
        draft.add(pairs)
        draft.save(names, tables)
