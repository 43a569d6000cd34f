"""Small files that only their owner may read, replaced whole."""

from pathlib import Path

import msgspec

from fabricsearch.service.system.files import write_atomically


def write_private(path: Path, content: bytes) -> None:
    write_atomically(path, content, private=True)


def write_json(path: Path, record: object) -> None:
    write_private(path, msgspec.json.format(msgspec.json.encode(record)) + b"\n")
