"""The keys that a crash left on no note, checked against the log that wrote them.

A lone node's notes end with a *bookmark*: the store's last entry and its place in the log, as of
one commit. Every later entry was written by the log after that place, and in the log's order. The
log also has writes that changed nothing, as a failed transaction's, so it may leave a key in doubt.
"""

import contextlib
import hashlib
import logging
import os
import struct
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import google_crc32c
from google.protobuf.message import DecodeError

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Entry, Tree, tree_in
from fabricsearch.service.node.etcd_files.etcd_log import CHANGE, field, store_file
from fabricsearch.service.node.etcd_files.log_entries import entries_after, request_in
from fabricsearch.service.node.etcd_files.revisions import is_deletion
from fabricsearch.service.node.etcd_files.tables import PLACE
from fabricsearch.store.etcd_messages import CLASSES

_BOOKMARK = struct.Struct("=QI")
"""The place, and a checksum of the last entry but for its key. That entry's name follows."""
OF_A_NEW_STORE = _BOOKMARK.pack(0, 0)
log = logging.getLogger(__name__)


class _Write(NamedTuple):
    key: bytes
    digest: bytes
    """Of the value. A deletion's is empty."""

    @property
    def shape(self) -> tuple[int, bytes]:
        """What stays as it was when bits of the key change."""
        return len(self.key), self.digest


def bookmark_of(tree: Tree) -> bytes:
    """Empty if the store does not tell."""
    with contextlib.suppress(DecodeError, KeyError):
        ending = [each for node in tree.nodes(HISTORY, b"\xff") for each in node.entries]
        if ending:
            return _BOOKMARK.pack(_place(tree), _checksum(tree, ending[-1])) + ending[-1].key
    return b""


def mend_after(bookmark: bytes, etcd_folder: Path) -> None:
    """The member must be stopped. Raises as `Tree` and `entries_after` do, and DecodeError."""
    (start, checksum), name = _BOOKMARK.unpack_from(bookmark), bookmark[_BOOKMARK.size :]
    with store_file(etcd_folder).open("r+b", buffering=0) as file:
        tree = tree_in(file)
        entries = [x for node in tree.nodes(HISTORY, name) for x in node.entries if x.key >= name]
        if name and (entries[0].key, _checksum(tree, entries.pop(0))) != (name, checksum):
            return
        if not entries or not (found := _logged(etcd_folder, start, _place(tree))):
            return
        applied, later, has_ranges = found
        shapes = {each.shape for each in applied}
        # Those left out have a damaged value, or may be of a range, whose keys the log lacks.
        stored = {x: _stored(tree, x) for x in entries if not (has_ranges and is_deletion(x.key))}
        stored = {entry: write for entry, write in stored.items() if write.shape in shapes}
        rest = iter(applied + later)
        if all(write in rest for write in stored.values()):
            return
        entries = list(stored)
        for at, keys in _candidates(list(stored.values()), applied).items():
            entry, key = entries[at], stored[entries[at]].key
            if len(keys) == 1 and tree.value(entry).startswith(field(1, key)):
                log.error("a key had changed on disk, and is put back from the log: %r", *keys)
                os.pwrite(file.fileno(), field(1, *keys), entry.offset)
                os.fsync(file.fileno())
            else:
                log.error("the key %r may have changed on disk, and the log cannot settle it", key)


def _candidates(stored: Sequence[_Write], logged: Sequence[_Write]) -> dict[int, set[bytes]]:
    """For each write that may have changed, the keys that it may have had, if that is known."""
    known = set(logged)

    def passed(writes: Sequence[_Write], among: Sequence[_Write]) -> list[int]:
        """How much of the log the first n writes need at least. More than all, if they fail."""
        rest, needed = enumerate(among, 1), [0]
        for write in writes:
            if write in known:
                fitting = (at for at, each in rest if each == write)
            else:
                fitting = (at for at, each in rest if each.shape == write.shape)
            needed.append(next(fitting, len(among) + 1))
        return needed

    before, after = passed(stored, logged), passed(stored[::-1], logged[::-1])[::-1]
    is_in_order = before[-1] <= len(logged)
    found = {}
    for at, write in enumerate(stored):
        if not (is_in_order and write in known):
            between = logged[before[at] : max(0, len(logged) - after[at + 1])]
            if keys := {each.key for each in between if each.shape == write.shape}:
                found[at] = keys
    # Otherwise a key has become another of the log's, and each of these would explain it.
    return found if is_in_order or len(found) == 1 else {at: set() for at in found}


def _logged(
    etcd_folder: Path, start: int, place: int
) -> tuple[list[_Write], list[_Write], bool] | None:
    """The writes up to `place`, those after it, and whether any deletes a range.

    None unless this member alone wrote that stretch of the log, and still has all of it.
    """
    applied: list[_Write] = []
    later: list[_Write] = []
    position, has_ranges = start, False
    for entry in entries_after(etcd_folder, start):
        if entry.index != position + 1 or (entry.type == CHANGE and position):
            return None
        position, request = entry.index, request_in(entry)
        writes = applied if position <= place else later
        for each in (request, *request.txn.success, *request.txn.failure):
            has_ranges |= bool(each.delete.range_end)
            if each.HasField("put"):
                writes.append(_Write(each.put.key, hashlib.sha256(each.put.value).digest()))
            elif each.HasField("delete"):
                writes.append(_Write(each.delete.key, b""))
    return (applied, later, has_ranges) if position >= place else None


def _stored(tree: Tree, entry: Entry) -> _Write:
    pair = CLASSES["KeyValue"].FromString(tree.value(entry))
    return _Write(pair.key, b"" if is_deletion(entry.key) else hashlib.sha256(pair.value).digest())


def _place(tree: Tree) -> int:
    return int.from_bytes(dict(tree.pairs(b"meta"))[PLACE])


def _checksum(tree: Tree, entry: Entry) -> int:
    pair = CLASSES["KeyValue"].FromString(tree.value(entry))
    pair.ClearField("key")
    return int(google_crc32c.value(pair.SerializeToString()))
