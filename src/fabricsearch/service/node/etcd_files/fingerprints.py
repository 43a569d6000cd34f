"""A checksum of each committed entry, kept after the log has been purged.

A machine that is rolled back with its memory can help the others to commit new entries in the place
of some that an absent node holds, even in the same term. Only the entries' contents show that.
"""

import contextlib
import logging
import os
import shutil
import struct
import threading
from collections.abc import Iterator
from pathlib import Path

import google_crc32c

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.errors import UNREADABLE
from fabricsearch.service.node.etcd_files.etcd_log import LogPlace, segments
from fabricsearch.service.node.etcd_files.raft_log import Prints, RaftLog, note_print

BLOCK_ENTRIES = 2**16
"""Each file has room for this many."""
NEWEST_BLOCKS = 3
MOST_BLOCKS = 64
"""While a voter is away the oldest stay too, since its log ends among those. They take 32 MiB."""
_SLOT = struct.Struct("<II")
"""A fingerprint, and a checksum of it and its position. So a damaged one is merely unknown."""
log = logging.getLogger(__name__)


class Fingerprints:
    """Those of one member's log. Its methods block, and any thread may call them."""

    def __init__(self, folder: Path, etcd_folder: Path) -> None:
        self._folder, self._etcd, self._turn = folder, etcd_folder, threading.Lock()
        self._begun_on: RaftLog | None = None
        self._place, self._pending, self._noted = LogPlace(0), Prints(), 0

    def catch_up(self, held: RaftLog | None, committed: int = 0) -> int:
        """Note what the log has committed, and return the last such position.

        `held` is the log as last read in full, and is known to be committed up to `committed`.
        """
        with self._turn:
            try:
                if held is not self._begun_on:
                    self._begin(held)
                if held:
                    self._settle(max(held.committed, min(committed, held.end.position)))
                self._follow()
            except UNREADABLE as error:
                log.debug("some entries get no fingerprint: %s", error)
            return self._noted

    def read(self, first: int, last: int) -> bytes:
        """The slots of these positions, with zeros for those that it lacks."""
        found = bytearray()
        for path, offset, count in self._spans(first, last):
            data = b""
            with contextlib.suppress(OSError), path.open("rb") as file:
                data = os.pread(file.fileno(), count * _SLOT.size, offset)
            found += data.ljust(count * _SLOT.size, b"\0")
        return bytes(found)

    def prune(self, *, is_a_voter_away: bool) -> None:
        with contextlib.suppress(OSError):
            older = sorted(self._folder.iterdir())[:-NEWEST_BLOCKS]
            for path in older[(MOST_BLOCKS - NEWEST_BLOCKS) * is_a_voter_away :]:
                path.unlink()

    def _begin(self, held: RaftLog | None) -> None:
        self._begun_on, self._noted = held, 0
        self._place, self._pending = LogPlace(0), Prints(held.prints if held else {})
        if held and held.tail:
            self._place = LogPlace(0, held.tail[0].name, *held.tail[1:])

    def _follow(self) -> None:
        if not (has_more := bool(paths := segments(self._etcd))):  # Its next may be another's.
            shutil.rmtree(self._folder, ignore_errors=True)
        elif self._place.segment < paths[0].name:  # Those in between are purged.
            self._place, self._pending = LogPlace(etcd_log.position_in(paths[0])), Prints()
        while has_more:
            records, self._place, has_more = etcd_log.read_on(self._etcd, self._place)
            committed = self._noted
            for kind, data in records:
                numbers, body = etcd_log.leading_numbers(data)
                committed = max(committed, numbers[3]) if kind == etcd_log.STATE else committed
                note_print(self._pending, kind, numbers, body, committed)
            self._settle(committed)

    def _settle(self, committed: int) -> None:
        self._noted = max(self._noted, committed)
        settled = {at: self._pending.pop(at) for at in [*self._pending] if at <= committed}
        if settled:
            self._folder.mkdir(mode=0o700, exist_ok=True)
            position = min(settled)
            for path, offset, count in self._spans(position, max(settled)):
                positions = range(position, position := position + count)
                data = b"".join(_slot(at, settled.get(at)) for at in positions)
                path.touch(0o600)
                with path.open("r+b") as file:
                    os.pwrite(file.fileno(), data, offset)

    def _spans(self, first: int, last: int) -> Iterator[tuple[Path, int, int]]:
        """The file, offset and number of slots of each block's share of these positions."""
        while first <= last:
            block, at = divmod(first, BLOCK_ENTRIES)
            count = min(BLOCK_ENTRIES - at, last + 1 - first)
            yield self._folder / f"{block:012x}", at * _SLOT.size, count
            first += count


def shared_by(first: int, ours: bytes, theirs: bytes) -> dict[int, bool]:
    """For each position from `first` on that both know, whether they have the same entry there."""
    slots = enumerate(zip(_SLOT.iter_unpack(ours), _SLOT.iter_unpack(theirs), strict=False), first)
    return {
        at: one == other
        for at, (one, other) in slots
        if all(_checksum(at, mark) == checksum for mark, checksum in (one, other))
    }


def _slot(position: int, entry: tuple[int, int] | None) -> bytes:
    if not entry:
        return bytes(_SLOT.size)
    mark = _checksum(*entry)
    return _SLOT.pack(mark, _checksum(position, mark))


def _checksum(*numbers: int) -> int:
    """It is never 0, which an empty slot has."""
    return int(google_crc32c.value(struct.pack("<QQ", *numbers))) or 1
