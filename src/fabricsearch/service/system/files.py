"""Write files that are whole or absent, whatever happens."""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path
from typing import IO

import msgspec


@contextlib.contextmanager
def atomic_path(path: Path, private: bool = False) -> Iterator[Path]:
    """Where to write a file that takes its name only once all of it is on disk.

    A private one is never readable by anyone but its owner.
    """
    if path.exists() and not path.is_file():  # Such as /dev/stdout, which must not be replaced.
        yield path
        return
    path = path.resolve()
    path.parent.mkdir(parents=True, exist_ok=True)
    partial = path.with_name(f".{path.name}.partial")
    partial.unlink(missing_ok=True)
    partial.touch(0o600 if private else 0o666, exist_ok=False)
    try:
        yield partial
        sync(partial)
        partial.replace(path)
    finally:
        partial.unlink(missing_ok=True)
    sync(path.parent)


@contextlib.contextmanager
def atomic_file(path: Path, private: bool = False) -> Iterator[IO[bytes]]:
    """The same, opened."""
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
