"""Which file a mapping is for, and whether the release that wrote it asked all that we do."""

import hashlib

import msgspec

from fabricsearch.importing import hints
from fabricsearch.importing.mapping import Mapping, Outdated

_VERSION = "v2-"
"""The digests of 0.6.0 lack it."""


def digest_of(file: bytes | str) -> str:
    """What binds a mapping to its file. Line ends do not count, since tools change them."""
    if isinstance(file, str):
        file = file.removeprefix("\ufeff").replace("\r\n", "\n").encode(errors="replace")
    return f"{_VERSION}sha256-{hashlib.sha256(file).hexdigest()[:16]}"


def is_for_another(mapping: Mapping, digest: str) -> bool:
    """Whether the file has changed since. One that names no file is for any."""
    return mapping.file not in ("", digest, digest.removeprefix(_VERSION))


def without_guesses(mapping: Mapping) -> Mapping:
    """0.6.0 put what it took for labels under `skip_columns`, as if a user had dismissed them."""
    if not mapping.file or mapping.file.startswith(_VERSION):
        return mapping
    guessed = [title for title in mapping.skip_columns if hints.role_of(title[:100]) == "label"]
    answered = tuple(title for title in mapping.skip_columns if title not in guessed)
    outdated = Outdated(**msgspec.structs.asdict(mapping))
    return outdated.answered("labels", guessed).answered("skip_columns", answered)
