"""A lone node's second copy of its keys, which no checksum in the store covers.

An entry of etcd's history never changes. So the node notes the *head* of each new one, which is
its key and revisions, with a checksum of the whole entry. A head is put back only if the entry
then passes that checksum, so a damaged or outdated note changes nothing. The entries after the
last note are checked against the log, by `last_keys`.
"""

import asyncio
import contextlib
import logging
import os
import struct
import threading
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple

import google_crc32c
from google.protobuf.message import DecodeError

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Entry, Tree, newest_meta
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.scrub import last_keys
from fabricsearch.service.system.files import write_private
from fabricsearch.store.etcd_messages import CLASSES

NOTE_S = 0.5
CHECK_S = 30.0
CHECK_SHARE = 0.02
"""Of the time, at most."""
_AT_ONCE = 32
_FILE = "keys"
_BOOKMARK = b"bookmark"
"""Its note has a checksum of itself."""
_SIZES = struct.Struct("=IHH")
_UNREADABLE = OSError, ValueError, LookupError, struct.error
log = logging.getLogger(__name__)


class _Note(NamedTuple):
    head: bytes
    checksum: int


class _Seen(NamedTuple):
    entry: Entry
    note: _Note
    is_changed: bool = False


class LoneKeys:
    """The notes lie with the store, so that they go wherever it does."""

    def __init__(self, etcd_folder: Path) -> None:
        self._path, self._store = etcd_folder / _FILE, store_file(etcd_folder)
        self._last = b""
        """The newest entry that has been noted."""
        self._bookmark = b""
        """As of the last look that came to the store's end."""
        self._turn = threading.Lock()

    def mend(self, *, is_lone: bool) -> None:
        """The member must be stopped. Damage to the file as a whole is for others to find."""
        if is_lone:
            with contextlib.suppress(*_UNREADABLE, DecodeError):
                self._mend_from_log()
        with contextlib.suppress(*_UNREADABLE):
            for entry, note, _ in self._check() if is_lone or self._path.exists() else ():
                log.error("a key or position had changed on disk, and is put back: %r", note.head)
                with self._store.open("r+b", buffering=0) as file:
                    os.pwrite(file.fileno(), note.head, entry.offset)
                    os.fsync(file.fileno())
            if not is_lone:
                self._path.unlink(missing_ok=True)
                self._last = b""

    def note_new(self) -> None:
        with self._turn, contextlib.suppress(*_UNREADABLE), self._path.open("ab") as file:
            last = self._last
            for entry, note, _ in self._look(last, {}):
                file.write(_packed(entry.key, note))
                self._last = entry.key
            if self._last != last:
                file.write(_packed_bookmark(self._bookmark))

    async def run(
        self, is_lone: Callable[[], bool], restart: Callable[[], Awaitable[None]]
    ) -> None:
        """Beside a running member, until the process ends."""
        check_at = time.monotonic() + CHECK_S
        while True:
            await asyncio.sleep(NOTE_S)
            if is_lone():
                await asyncio.to_thread(self.note_new)
            if is_lone() and (began := time.monotonic()) > check_at:
                with contextlib.suppress(*_UNREADABLE):
                    if await asyncio.to_thread(self._check):
                        await restart()
                check_at = began + max(CHECK_S, (time.monotonic() - began) / CHECK_SHARE)

    def _mend_from_log(self) -> None:
        """Before the entries that have no note get one as they are."""
        if not self._store.exists():
            write_private(self._path, _packed_bookmark(last_keys.OF_A_NEW_STORE))
            return
        found = (note for name, note in self._read() if name == _BOOKMARK and note.head)
        if whole := [x.head for x in found if google_crc32c.value(x.head) == x.checksum]:
            last_keys.mend_after(whole[-1], self._path.parent)

    def _check(self) -> list[_Seen]:
        """The entries that have changed. The notes of those that were compacted are dropped."""
        with self._turn:
            self._last = b""
            seen = list(self._look(b"", dict(self._read())))
            with contextlib.suppress(OSError):
                notes = b"".join(_packed(x.entry.key, x.note) for x in seen)
                write_private(self._path, notes + _packed_bookmark(self._bookmark))
                self._last = seen[-1].entry.key if seen else b""
            return [each for each in seen if each.is_changed]

    def _look(self, after: bytes, notes: Mapping[bytes, _Note]) -> Iterator[_Seen]:
        """A few at a time, since etcd leaves a commit's pages alone only while it is the newest."""
        with self._store.open("rb", buffering=0) as file:
            read = partial(os.pread, file.fileno())
            while True:
                meta = newest_meta(read)
                try:
                    tree = Tree(read, meta)
                    entries = (x for node in tree.nodes(HISTORY, after) for x in node.entries)
                    later = islice((x for x in entries if x.key > after), _AT_ONCE)
                    seen = [_compared(tree, each, notes.get(each.key)) for each in later]
                    bookmark = b"" if seen else last_keys.bookmark_of(tree)
                except _UNREADABLE:
                    if newest_meta(read) == meta:
                        raise
                if newest_meta(read) == meta:
                    if not seen:
                        self._bookmark = bookmark
                        return
                    yield from seen
                    after = seen[-1].entry.key

    def _read(self) -> Iterator[tuple[bytes, _Note]]:
        """Up to where a crash has torn it."""
        with contextlib.suppress(OSError, struct.error), self._path.open("rb") as file:
            while True:
                checksum, name_bytes, head_bytes = _SIZES.unpack(file.read(_SIZES.size))
                yield file.read(name_bytes), _Note(file.read(head_bytes), checksum)


def _compared(tree: Tree, entry: Entry, note: _Note | None) -> _Seen:
    if note and len(note.head) <= entry.size:
        if note.head and tree.value(entry._replace(size=len(note.head))) == note.head:
            return _Seen(entry, note)
        mended = note.head + (data := tree.value(entry))[len(note.head) :]
        if mended != data and google_crc32c.value(mended) == note.checksum:
            return _Seen(entry, note, is_changed=True)
    return _Seen(entry, _note_of(tree.value(entry)))


def _note_of(data: bytes) -> _Note:
    """The value is the last field."""
    try:
        value_bytes = len(CLASSES["KeyValue"].FromString(data).value)
    except DecodeError:
        value_bytes = len(data)
    return _Note(data[: len(data) - value_bytes], google_crc32c.value(data))


def _packed(name: bytes, note: _Note) -> bytes:
    return _SIZES.pack(note.checksum, len(name), len(note.head)) + name + note.head


def _packed_bookmark(bookmark: bytes) -> bytes:
    return _packed(_BOOKMARK, _Note(bookmark, google_crc32c.value(bookmark)))
