"""Keep etcd from taking its leader's file unchecked, and mark a store that is one peer's copy.

A leader whose log no longer reaches back to a member sends its whole file, with any damage in it.
etcd has no setting against that. But it renames the file once that has arrived, before Raft hears
of it, and renames nothing else in that folder as it runs. So the kernel is told to kill it at a
rename there, which leaves its store and log as they were.
"""

import contextlib
import fcntl
import logging
import os
import signal
from pathlib import Path

import google_crc32c
import msgspec

from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.service.node.policy.report import LogEnd
from fabricsearch.service.node.storage.proof import identity
from fabricsearch.service.system.files import write_private

_ARRIVING, _ARRIVED = "tmp*", "*.snap.db"
log = logging.getLogger(__name__)


class CopyGate:
    """For one member's folder. The mark lies with the store, and goes wherever that does."""

    def __init__(self, etcd_folder: Path) -> None:
        self._folder, self._mark = store_file(etcd_folder).parent, etcd_folder / "copied"
        self._watched: int | None = None

    @property
    def is_shut(self) -> bool:
        return self._watched is not None

    def shut(self, pid: int) -> None:
        """Until `release`, that process dies before it can take a copy."""
        if self._watched is None:
            self._watched = os.open(self._folder, os.O_RDONLY)
            try:
                fcntl.fcntl(self._watched, fcntl.F_SETOWN, pid)
                fcntl.fcntl(self._watched, fcntl.F_SETSIG, signal.SIGKILL)
                fcntl.fcntl(self._watched, fcntl.F_NOTIFY, fcntl.DN_RENAME)
            except OSError as error:
                log.error("without dnotify, a small copy from the leader may pass: %s", error)

    def release(self) -> None:
        if self._watched is not None:
            os.close(self._watched)
            self._watched = None

    def is_receiving(self) -> bool:
        """Whether a copy is on its way in. etcd deletes a broken one."""
        return any(self._folder.glob(_ARRIVING))

    def was_sent_one(self) -> bool:
        return self.is_receiving() or any(self._folder.glob(_ARRIVED))

    def drop_leftovers(self) -> None:
        """The copies that a stopped member has not taken."""
        for path in [*self._folder.glob(_ARRIVING), *self._folder.glob(_ARRIVED)]:
            path.unlink()

    def mark(self) -> None:
        """Before it takes what no second peer vouches for. It outvotes none until compared."""
        write_private(self._mark, b"")

    def marked(self) -> tuple[int, int] | None:
        """What tells this mark from a later one."""
        try:
            return identity(self._mark)
        except OSError:
            return None

    def note_origins(self) -> None:
        """Once a copy serves, keep what its log shows to be committed. The log will be purged.

        Until then, a later leader may replace the last entries of the log that it took.
        """
        if self.marked() and not self.origins() and (held := read_log(self._mark.parent)):
            ends = msgspec.json.encode(held.committed_ends())
            with contextlib.suppress(OSError):
                write_private(self._mark, _checksum(ends) + ends)

    def origins(self) -> list[LogEnd]:
        with contextlib.suppress(OSError, msgspec.DecodeError):
            data = self._mark.read_bytes()
            if data[:4] == _checksum(data[4:]):
                return msgspec.json.decode(data[4:], type=list[LogEnd])
        return []

    def unmark(self) -> None:
        self._mark.unlink(missing_ok=True)


def _checksum(data: bytes) -> bytes:
    return int(google_crc32c.value(data)).to_bytes(4)
