"""The store in one SQLite file, for a service that runs in a single process."""

import asyncio
import contextlib
import fcntl
import shutil
import sqlite3
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import BinaryIO, TypeVar

from fabricsearch.campaign.errors import InputError
from fabricsearch.store.base import (
    Entry,
    Snapshot,
    Span,
    StoreFull,
    Transaction,
    Usage,
    check_spans,
)

FORMAT = 2
"""Format 1 has the same tables. Its releases would drop fields of today's records."""
_SCHEMA = f"""
    BEGIN;
    CREATE TABLE entries (key BLOB PRIMARY KEY, checksum INTEGER, revision INTEGER, value BLOB);
    CREATE TABLE head (revision INTEGER, checksum_total INTEGER);
    INSERT INTO head VALUES (1, 0);
    PRAGMA user_version = {FORMAT};
    COMMIT;
"""
_EXCLUSIVE = "locking_mode = EXCLUSIVE"
_PRAGMAS = (
    _EXCLUSIVE,
    "journal_mode = WAL",
    "synchronous = FULL",
    "wal_autocheckpoint = 1",
)
_IN_SPAN = "FROM entries WHERE key >= ? AND key < ?"
_PATIENCE_S, _TRIES = 1, 20
Value = TypeVar("Value")


class Damaged(InputError):
    """The store's files no longer hold what was written to them."""


class SqliteStore:
    """A `Store` at `path`, which is made if need be. One process at a time may have it open.

    SQLite drops everything after a bad frame of its write-ahead log, and does not check values.
    So each commit is copied from the log to the database before it returns, each entry has a
    checksum, the head has their total, and a file beside the database holds the last revision.
    """

    def __init__(self, path: Path, *, read_only: bool = False) -> None:
        """If it is `read_only` its files stay as they are, and the caller keeps new writers out."""
        self._path, self._read_only = path, read_only
        self._mark = path.with_name(f"{path.name}-mark")
        self._thread = ThreadPoolExecutor(1, "store")
        path.parent.mkdir(parents=True, exist_ok=True)
        with self._explained(), self._uri() as uri:
            self._db = sqlite3.connect(uri, timeout=_PATIENCE_S, check_same_thread=False, uri=True)
            try:
                self._open()
            except BaseException:
                self._db.close()
                raise

    async def read(self, *spans: Span) -> Snapshot:
        check_spans(spans)
        return await self._run(lambda: self._read(spans))

    async def commit(self, transaction: Transaction) -> int | None:
        transaction.check()
        return await self._run(lambda: self._commit(transaction))

    async def usage(self) -> Usage:
        disk = shutil.disk_usage(self._path)
        return Usage(self._path.stat().st_size, disk.total, disk.free)

    async def copy_to(self, file: Path) -> None:
        """Write all that it holds into an empty file."""

        def copy() -> None:
            try:
                self._db.execute("VACUUM INTO ?", [str(file)])
            except sqlite3.OperationalError as error:
                failure = f"{self._path} could not be copied to {file.parent}: {error}"
                raise OSError(failure) from error

        await self._run(copy)

    async def close(self) -> None:
        await self._run(self._db.close)
        self._thread.shutdown()

    async def _run(self, work: Callable[[], Value]) -> Value:
        with self._explained():
            return await asyncio.get_running_loop().run_in_executor(self._thread, work)

    @contextlib.contextmanager
    def _uri(self) -> Iterator[str]:
        """A reader gets a copy of a store that has a log, and keeps it only as open files.

        Even to read, SQLite would delete a log that is damaged at its start. If the store is
        `immutable` it makes no log, but also ignores one.
        """
        uri, real = self._path.absolute().as_uri(), self._path.resolve()
        log = real.with_name(f"{real.name}-wal")
        if not (self._read_only and log.exists()):
            yield f"{uri}?mode=ro&immutable=1" if self._read_only else uri
            return
        with real.open("rb") as file, tempfile.TemporaryDirectory() as folder:
            self._wait_for_writer(file)
            for each in filter(Path.exists, (log, real)):  # Closing `real` ends the lock.
                shutil.copyfile(each, Path(folder, each.name))
            yield f"{Path(folder, real.name).as_uri()}?mode=ro&vfs=unix-none"

    def _wait_for_writer(self, file: BinaryIO) -> None:
        """The server of a run that was just killed may still be closing the store."""
        for _ in range(_TRIES):
            with contextlib.suppress(BlockingIOError):
                fcntl.lockf(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                return
            time.sleep(_PATIENCE_S / _TRIES)
        raise self._in_use()

    def _open(self) -> None:
        for pragma in (_EXCLUSIVE,) if self._read_only else _PRAGMAS:
            self._db.execute(f"PRAGMA {pragma}")
        saved = int.from_bytes(self._mark.read_bytes()) if self._mark.exists() else 0
        (found,) = self._db.execute("PRAGMA user_version").fetchone()
        if found == 0 and self._read_only:  # It has no tables yet.
            self._db.close()
            self._db = sqlite3.connect(":memory:", check_same_thread=False)
        if found == 0:
            self._db.executescript(_SCHEMA)
        elif not 1 <= found <= FORMAT:
            raise InputError(f"{self._path} has format {found}, and this version reads {FORMAT}")
        self._verify(saved)
        if self._read_only:
            return
        if 0 < found < FORMAT:
            self._db.execute(f"PRAGMA user_version = {FORMAT}")
        self._mark.touch()
        if self._revision > saved:
            self._write_mark()

    def _verify(self, saved: int) -> None:
        (verdict,) = self._db.execute("PRAGMA integrity_check(1)").fetchone()
        if verdict != "ok":
            raise self._damaged(verdict)
        rows = self._db.execute("SELECT key, value, revision, checksum FROM entries")
        total = sum(_checksum(self._checked(row)) for row in rows)
        head = self._db.execute("SELECT revision, checksum_total FROM head").fetchone()
        if head is None or head[1] != total:
            raise self._damaged("entries are missing")
        self._revision: int = head[0]
        if self._revision < saved:
            raise self._damaged(f"it ends at position {self._revision}, but {saved} was saved")

    def _read(self, spans: Sequence[Span]) -> Snapshot:
        return Snapshot(self._revision, [self._select(span) for span in spans])

    def _select(self, span: Span) -> list[Entry]:
        query = f"SELECT key, value, revision, checksum {_IN_SPAN} ORDER BY key LIMIT ?"
        rows = self._db.execute(query, (*_bounds(span), span.limit or -1))
        return [self._checked(row) for row in rows]

    def _commit(self, transaction: Transaction) -> int | None:
        for key, expected, end in transaction.guards:
            if next((entry.value for entry in self._select(Span(key, end, 1))), None) != expected:
                return None
        revision = self._revision + 1
        written = [Entry(key, value, revision) for key, value in transaction.puts]
        with self._db:
            deleted = [each for span in transaction.deletes for each in self._delete(span)]
            replaced = [each for entry in written for each in self._delete(Span(entry.key))]
            if not written and not deleted:
                return self._revision
            rows = [(entry.key, _checksum(entry), revision, entry.value) for entry in written]
            self._db.executemany("INSERT INTO entries VALUES (?, ?, ?, ?)", rows)
            growth = sum(row[1] for row in rows) - sum(deleted + replaced)
            self._db.execute(
                "UPDATE head SET revision = ?, checksum_total = checksum_total + ?",
                (revision, growth),
            )
        self._revision = revision
        self._write_mark()
        return revision

    def _write_mark(self) -> None:
        with self._mark.open("r+b") as mark:
            mark.write(self._revision.to_bytes(8))

    def _delete(self, span: Span) -> list[int]:
        """Delete a span, and return its entries' checksums."""
        rows = self._db.execute(f"SELECT checksum {_IN_SPAN}", _bounds(span)).fetchall()
        if rows:
            self._db.execute(f"DELETE {_IN_SPAN}", _bounds(span))
        return [checksum for (checksum,) in rows]

    def _checked(self, row: tuple[bytes, bytes, int, int]) -> Entry:
        entry = Entry(*row[:3])
        if tuple(map(type, entry)) != (bytes, bytes, int) or _checksum(entry) != row[3]:
            raise self._damaged(f"the entry {entry.key!r} fails its checksum")
        return entry

    def _in_use(self) -> InputError:
        return InputError(f"{self._path} is in use by another process")

    def _damaged(self, how: str) -> Damaged:
        return Damaged(f"{self._path} is damaged: {how}. Restore a copy, or use a new folder")

    @contextlib.contextmanager
    def _explained(self) -> Iterator[None]:
        """Turn SQLite's errors into the store's."""
        try:
            yield
        except sqlite3.ProgrammingError:
            raise
        except (sqlite3.DatabaseError, UnicodeDecodeError) as error:
            code = getattr(error, "sqlite_errorcode", 0) & 0xFF
            if code == sqlite3.SQLITE_BUSY:
                raise self._in_use() from error
            if code == sqlite3.SQLITE_FULL:
                raise StoreFull(f"the disk that holds {self._path} is full") from error
            if code in (sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY, sqlite3.SQLITE_IOERR):
                raise InputError(f"{self._path} cannot be written: {error}") from error
            raise self._damaged(str(error)) from error


def _bounds(span: Span) -> tuple[bytes, bytes]:
    return span.start, span.end or span.start + b"\0"


def _checksum(entry: Entry) -> int:
    return zlib.crc32(entry.value, zlib.crc32(b"%d %b" % (entry.revision, entry.key)))
