"""Small private files that are replaced whole."""

import os
from pathlib import Path

import msgspec


def write_private(path: Path, content: bytes) -> None:
    """Replace `path` durably, with a file that only its owner can read."""
    draft = path.with_name(f".{path.name}.new")
    with open(draft, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync(path.parent)


def write_json(path: Path, record: object) -> None:
    """`write_private`, for a record that people may read."""
    write_private(path, msgspec.json.format(msgspec.json.encode(record)) + b"\n")


def sync(path: Path) -> None:
    """Flush a file, or a folder's list of names, to the disk."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
