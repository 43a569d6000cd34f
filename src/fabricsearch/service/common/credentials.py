"""Tokens' secrets, and the hashes that are kept in their place."""

import hashlib
import secrets

from msgspec import Struct

ID_DIGITS = 16
"""A token's id is the start of its hash."""


def new_secret() -> str:
    """A fresh token of 256 random bits."""
    return "fs_" + secrets.token_urlsafe(32)


def token_hash(secret: str) -> str:
    """Tokens are too long to guess, so a fast hash will do."""
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


class FirstTokens(Struct, frozen=True):
    """The hashes of the two tokens that a service begins with."""

    admin: str
    worker: str

    @classmethod
    def of(cls, admin_secret: str, worker_secret: str) -> "FirstTokens":
        return cls(token_hash(admin_secret), token_hash(worker_secret))
