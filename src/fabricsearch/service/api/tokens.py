"""Tokens: who may call the service. Only their hashes are ever stored."""

import contextlib
import hashlib
import secrets
import time
from collections.abc import Mapping

import msgspec
from msgspec import Struct

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.token_records import Role, StoredToken, Token, token_in
from fabricsearch.service.log.writes import Ratchet
from fabricsearch.store.base import Entry, Span, Store, Transaction, prefix

_ID_DIGITS = 16


class Grant(Struct, frozen=True):
    """What a token allows.

    A team reaches its own campaigns. An admin reaches all campaigns and manages tokens. A worker
    takes work and submits scores, and a monitor reads metrics; neither does anything else.
    """

    role: Role
    team: str


def new_secret() -> str:
    """A fresh token of 256 random bits."""
    return "fs_" + secrets.token_urlsafe(32)


def token_hash(secret: str) -> str:
    """What is stored in a token's place. Tokens are too long to guess, so a fast hash will do."""
    return hashlib.sha256(secret.encode(errors="replace")).hexdigest()


class Tokens:
    """The tokens in the store, and those of the node's configuration, given by their hashes."""

    def __init__(self, store: Store, bootstrap: Mapping[str, Grant]) -> None:
        self._store = store
        self._bootstrap = bootstrap
        self._creating = Ratchet(store, "tokens")
        self._granted = dict(bootstrap)

    def last_grant(self, secret: str) -> Grant | None:
        """What `grant` last gave for it. A token's rights never change, but it may be revoked."""
        return self._granted.get(token_hash(secret))

    async def grant(self, secret: str) -> Grant | None:
        """What a token allows. The store is asked each time, so revoking takes effect at once."""
        digest = token_hash(secret)
        if digest in self._bootstrap:
            return self._bootstrap[digest]
        [entries] = (await self._store.read(Span(layout.token(digest[:_ID_DIGITS])))).spans
        with contextlib.suppress(Damaged):
            for stored in map(token_in, entries):
                if secrets.compare_digest(stored.hash, digest):
                    self._granted[digest] = Grant(stored.token.role, stored.token.team)
                    return self._granted[digest]
        self._granted.pop(digest, None)
        return None

    async def create(self, grant: Grant, note: str = "") -> Token:
        """A new token, with its secret."""
        while True:  # All servers share the ratchet, so another may come between.
            secret = new_secret()
            digest = token_hash(secret)
            token = Token(
                id=digest[:_ID_DIGITS],
                role=grant.role,
                team=grant.team,
                note=note,
                created_at=time.time(),
            )
            put = layout.token(token.id), StoredToken(1, digest, token).sealed()
            if await self._creating.landed(Transaction(puts=[put])):
                return msgspec.structs.replace(token, secret=secret)

    async def all(self) -> list[Token]:
        """Every stored token, oldest first. A damaged one shows its id, to revoke it by."""
        [entries] = (await self._store.read(prefix(layout.TOKENS))).spans
        return sorted(map(_listed, entries), key=lambda token: token.created_at)

    async def revoke(self, token_id: str) -> bool:
        """Whether there was such a token."""
        span = Span(layout.token(token_id))
        [found] = (await self._store.read(span)).spans
        if found:
            await self._store.commit(Transaction(deletes=[span]))
        return bool(found)


def _listed(entry: Entry) -> Token:
    try:
        return token_in(entry).token
    except Damaged:
        token_id = entry.key.removeprefix(layout.TOKENS).decode(errors="replace")
        note = "Its record is damaged, so it allows nothing. Revoke it."
        return Token(id=token_id, role="monitor", team="", note=note, created_at=0)
