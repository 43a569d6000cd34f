"""A lone node's second copy of its keys, which no checksum in the store covers.

An entry of etcd's history never changes. So the node notes the *head* of each new one, which is
its key and revisions, with a checksum of the whole entry. A head is put back only if the entry
then passes that checksum, so a damaged or outdated note changes nothing. The entries after the
last note are made again from the log, by `last_keys`.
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

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Entry, Tree, newest_meta, tree_in
from fabricsearch.service.node.etcd_files.errors import UNREADABLE
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.revisions import head_of, key_in, revision_in
from fabricsearch.service.node.scrub import last_keys
from fabricsearch.service.system.files import write_private

NOTE_S = 0.5
CHECK_S = 30.0
CHECK_SHARE = 0.02
"""Of the time, at most."""
_AT_ONCE = 32
_FILE = "keys"
_KEPT = "keys.kept"
"""Shows that there were notes, should they be lost."""
_BOOKMARK = b"bookmark"
"""Its note has a checksum of itself."""
_SIZES = struct.Struct("=IHH")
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
        self._kept = etcd_folder / _KEPT
        self._last = b""
        """The newest entry that has been noted. Without one, the notes are to be written anew."""
        self._bookmark = b""
        """As of the last look that came to the store's end."""
        self._turn = threading.Lock()

    def mend(self, *, is_lone: bool, is_trusted: bool = False) -> str | None:
        """The member must be stopped. Returns why it may not start on these keys, if so.

        Damage to the file as a whole is for others to find.
        """
        with self._turn, contextlib.suppress(*UNREADABLE):
            self._last = b""
            if is_lone and not self._store.exists():
                self._rewrite([], last_keys.OF_A_NEW_STORE)
            elif is_lone or self._path.exists():
                seen = list(self._look(b"", dict(self._read())))
                self._put_back({x.entry: x.note.head for x in seen if x.is_changed}, "its note")
                if is_lone:
                    return self._mend_unnoted(seen, is_trusted)
            if not is_lone:
                self._kept.unlink(missing_ok=True)
                self._path.unlink(missing_ok=True)
        return None

    def note_new(self) -> None:
        """Note the store's new entries.

        The notes are synced, since a replay cannot begin before the store's last compaction.
        """
        with contextlib.suppress(*UNREADABLE):
            if not self._last:
                self._check()
                return
            with self._turn, self._path.open("ab") as file:
                last, before, self._last = self._last, self._bookmark, b""
                for entry, note, _ in self._look(last, {}):
                    file.write(_packed(last := entry.key, note))
                if self._bookmark != before:
                    file.write(_packed_bookmark(self._bookmark))
                    file.flush()
                    os.fdatasync(file.fileno())
                self._last = last

    def note_up_to(self, revision: int) -> bool:
        """Note the new entries. Returns whether the synced notes now reach that revision."""
        self.note_new()
        with self._turn:
            return revision_in(self._last) >= revision

    def resume(self) -> None:
        """Bring up to date any notes from an earlier time alone, which a start would rely on."""
        if self._kept.exists():
            self.note_new()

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
                with contextlib.suppress(*UNREADABLE):
                    if await asyncio.to_thread(self._check):
                        await restart()
                check_at = began + max(CHECK_S, (time.monotonic() - began) / CHECK_SHARE)

    def _mend_unnoted(self, seen: list[_Seen], is_trusted: bool) -> str | None:
        """Before they get a note as they are."""
        found = (note for name, note in self._read() if name == _BOOKMARK and note.head)
        bookmarks = [x.head for x in found if google_crc32c.value(x.head) == x.checksum]
        try:
            if not bookmarks:
                raise ValueError("its notes of them are lost")
            with self._store.open("rb", buffering=0) as file:
                heads = {each.entry: each.note.head for each in seen}
                changed = last_keys.changed_after(
                    bookmarks[-1], tree_in(file), heads, self._path.parent
                )
        except UNREADABLE as error:
            if self._kept.exists() and not is_trusted:
                return f"this node cannot check its last keys, as {error}"
            changed = {}
        self._put_back(changed, "the log")
        mended = {entry: _Seen(entry, _note_of(data)) for entry, data in changed.items()}
        self._rewrite([mended.get(each.entry, each) for each in seen], self._bookmark)
        return None

    def _put_back(self, starts: Mapping[Entry, bytes], source: str) -> None:
        for entry, start in starts.items():
            log.error("%r had changed on disk, and is put back from %s", key_in(start), source)
            with self._store.open("r+b", buffering=0) as file:
                os.pwrite(file.fileno(), start, entry.offset)
                os.fsync(file.fileno())

    def _check(self) -> list[_Seen]:
        """The entries that have changed. The notes of those that were compacted are dropped."""
        with self._turn:
            self._last = b""
            seen = list(self._look(b"", dict(self._read())))
            with contextlib.suppress(OSError):
                self._rewrite(seen, self._bookmark)
            return [each for each in seen if each.is_changed]

    def _rewrite(self, seen: list[_Seen], bookmark: bytes) -> None:
        notes = b"".join(_packed(each.entry.key, each.note) for each in seen)
        write_private(self._path, notes + _packed_bookmark(bookmark))
        if not self._kept.exists():
            write_private(self._kept, b"")
        self._last = seen[-1].entry.key if seen else b""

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
                except UNREADABLE:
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
    return _Note(head_of(data), google_crc32c.value(data))


def _packed(name: bytes, note: _Note) -> bytes:
    return _SIZES.pack(note.checksum, len(name), len(note.head)) + name + note.head


def _packed_bookmark(bookmark: bytes) -> bytes:
    return _packed(_BOOKMARK, _Note(bookmark, google_crc32c.value(bookmark)))
