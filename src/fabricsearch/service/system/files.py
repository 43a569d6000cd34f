"""Write files that are whole or absent, whatever happens."""

import contextlib
import errno
import fcntl
import glob
import os
import secrets
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import IO

import msgspec

from fabricsearch.campaign.errors import InputError

_NAME_KEPT = 40
_NO_LOCKS = errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP


def can_be_locked(file: Path) -> bool:
    """Lustre and NFS may be mounted without locks."""
    descriptor = os.open(file, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    except OSError as error:
        return error.errno not in _NO_LOCKS
    finally:
        os.close(descriptor)
    return True


@contextlib.contextmanager
def locking_in(folder: Path) -> Iterator[None]:
    """Around the taking of a lock, to name a folder that has none."""
    try:
        yield
    except OSError as error:
        if error.errno not in _NO_LOCKS:
            raise
        raise InputError(
            f"The file system of {folder} has no file locks. Use a folder on a local disk."
        ) from None


@contextlib.contextmanager
def atomic_path(
    path: Path, private: bool = False, before_replacing: Callable[[Path], None] | None = None
) -> Iterator[Path]:
    """Where to write a file that takes its name only once all of it is on disk.

    Writers of one name share nothing. A private file is never readable by anyone but its owner.
    If the name is taken by then, `before_replacing` is shown the new file, and may raise.
    """
    if path.exists() and not path.is_file():  # Such as /dev/stdout, which must not be replaced.
        yield path
        return
    path = path.resolve()
    path.parent.mkdir(parents=True, exist_ok=True)
    partial = path.with_name(f".{path.name[:_NAME_KEPT]}.{secrets.token_hex(8)}.partial")
    partial.touch(0o600 if private else 0o666, exist_ok=False)
    try:
        yield partial
        sync(partial)
        if before_replacing is None:
            partial.replace(path)
        elif not _take_if_free(path, partial):
            before_replacing(partial)
            partial.replace(path)
    finally:
        partial.unlink(missing_ok=True)
    sync(path.parent)


@contextlib.contextmanager
def nameless(folder: Path | None = None) -> Iterator[tuple[IO[bytes], Path]]:
    """A file that nothing can leave behind, and a path by which this process may open it."""
    with tempfile.TemporaryFile(dir=folder) as file:
        yield file, Path(f"/dev/fd/{file.fileno()}")


def _take_if_free(path: Path, file: Path) -> bool:
    """Give the file this name, unless it is taken. Of several writers at once, one succeeds."""
    try:
        try:
            os.link(file, path)
        except OSError:  # Memory sticks and some network shares have no hard links.
            path.touch(exist_ok=False)
            file.replace(path)
    except FileExistsError:
        return False
    return True


def discard_unfinished(path: Path) -> None:
    """Delete what killed writers of this file left behind. No other may be at work on it."""
    for partial in unfinished_of(path):
        partial.unlink()


def unfinished_of(path: Path) -> list[Path]:
    """What writers of this file are at work on, or have left behind."""
    return list(path.parent.glob(f".{glob.escape(path.name[:_NAME_KEPT])}.*partial"))


@contextlib.contextmanager
def atomic_file(path: Path, private: bool = False) -> Iterator[IO[bytes]]:
    """An `atomic_path`, opened for writing."""
    with atomic_path(path, private) as partial, partial.open("wb") as file:
        yield file


def write_atomically(path: Path, data: bytes) -> None:
    """Replace a file's contents in one step."""
    with atomic_file(path) as file:
        file.write(data)


def write_private(path: Path, data: bytes) -> None:
    """The same, for a file that only its owner may read."""
    with atomic_file(path, private=True) as file:
        file.write(data)


def pretty_json(value: object) -> bytes:
    """Indented JSON with a final line end."""
    return msgspec.json.format(msgspec.json.encode(value)) + b"\n"


def sync(path: Path) -> None:
    """Put a file, or a folder's entries, on disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
