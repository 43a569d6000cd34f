"""Tokens as they are stored: JSON with its checksum inside."""

import zlib
from typing import Literal

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.store.base import Entry

Role = Literal["admin", "team", "viewer", "worker", "monitor"]


class Token(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A token as users see it. The secret is shown once, when it is created."""

    id: str
    role: Role
    team: str
    note: str
    created_at: float
    only_teams: tuple[str, ...] = ()
    secret: str | None = None


class StoredToken(Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    format: Literal[1]
    hash: str
    token: Token
    checksum: int | None = None
    """The CRC-32 of the record without it. Releases up to 0.4.0 wrote none."""
    ends_with: str | None = None
    """The id of the team's token that made it, or empty. Releases up to 0.8.0 did not say."""

    def sealed(self) -> bytes:
        checksum = zlib.crc32(msgspec.json.encode(replace(self, checksum=None)))
        return msgspec.json.encode(replace(self, checksum=checksum))


def token_in(entry: Entry) -> StoredToken:
    try:
        stored = msgspec.json.decode(entry.value, type=StoredToken)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise Damaged(f"{entry.key!r} is no token's record") from error
    is_in_place = entry.key == layout.token(stored.token.id)
    if not is_in_place or (stored.checksum is not None and stored.sealed() != entry.value):
        raise Damaged(f"{entry.key!r} fails its checksum")
    return stored
