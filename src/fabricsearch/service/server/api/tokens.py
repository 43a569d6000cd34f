"""Tokens: who may call the service. Only their hashes are ever stored."""

import asyncio
import base64
import contextlib
import hashlib
import hmac
import math
import secrets
import time
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec import Struct

from fabricsearch.service.common.credentials import ID_DIGITS, new_secret, token_hash
from fabricsearch.service.common.errors import Conflict, Damaged
from fabricsearch.service.common.wall_clock import timestamp
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode
from fabricsearch.service.log.token_records import Role, StoredToken, Token, token_in
from fabricsearch.service.log.writes import Ratchet, landed, until_answered
from fabricsearch.store.base import (
    MAX_OPERATIONS,
    PIGGYBACK_S,
    Entry,
    Guard,
    Span,
    Store,
    StoreFull,
    Transaction,
    Unavailable,
    prefix,
)

_RECHECK_S = 0.35
TRUSTED_S = 3.0
"""How long a worker may save and read on one look at its token. Revoking one waits as long."""


class Grant(Struct, frozen=True, omit_defaults=True):
    """What a token allows.

    A team reaches its own campaigns, and manages the tokens of its viewers, who only read them. An
    admin reaches all campaigns and manages all tokens. A worker only takes work and submits scores,
    and a monitor reads metrics.
    """

    role: Role
    team: str
    only_teams: tuple[str, ...] = ()
    """If a worker's token has any, it reaches only the campaigns of these teams."""


class Valid(NamedTuple):
    """A token, as the store last showed it."""

    grant: Grant
    guard: Guard
    """Holds until it is revoked."""
    asked_at_s: float

    def covers(self, at_s: float) -> bool:
        """Whether a revocation that had been confirmed by then would have shown."""
        return at_s < self.asked_at_s + TRUSTED_S


class Tokens:
    """The tokens in the store, and the first ones: those of the configuration, by their hashes."""

    def __init__(self, store: Store, first: Mapping[str, Grant]) -> None:
        self._store = store
        self._first = first
        self._creating = Ratchet(store, "tokens")
        self._valid: dict[str, Valid] = {}
        self._revocation = asyncio.Event()
        self._assumed = {d: Valid(grant, _unrevoked(d), -math.inf) for d, grant in first.items()}

    def last_seen(self, secret: str) -> Valid | None:
        """A token's rights never change, but it may have been revoked since."""
        return self.last_seen_by_hash(token_hash(secret))

    def last_seen_by_hash(self, digest: str) -> Valid | None:
        return self._valid.get(digest) or self._assumed.get(digest)

    async def until_revoked(self, secret: str) -> None:
        while self.last_seen(secret):
            await self._revocation.wait()

    def trusted(self, secret: str) -> Valid | None:
        """A worker's token that needs no new look."""
        valid = self.last_seen(secret)
        is_trusted = valid and valid.grant.role == "worker" and valid.covers(time.monotonic())
        return valid if is_trusted else None

    async def look_up(self, secret: str) -> Valid | None:
        """The store is asked each time, so revoking takes effect at once."""
        [valid] = await self._look_up([token_hash(secret)])
        return valid

    async def grant(self, secret: str) -> Grant | None:
        """What a token allows."""
        valid = await self.look_up(secret)
        return valid.grant if valid else None

    async def keep_checking(self) -> None:
        """Workers' tokens are used between requests, and others while the store is down."""
        PIGGYBACK_S.set(_RECHECK_S)
        while True:
            await asyncio.sleep(_RECHECK_S)
            known = (self._assumed | self._valid).items()
            digests = [key for key, valid in known if valid.grant.role not in ("team", "viewer")]
            with contextlib.suppress(Unavailable, Damaged):
                for start in range(0, len(digests), MAX_OPERATIONS):
                    await self._look_up(digests[start : start + MAX_OPERATIONS])

    async def enrol_the_first(self) -> None:
        """Give each a key whose deletion revokes it, since a full store takes nothing else."""
        for digest in self._first:
            keys, value = _FirstKeys.of(digest), encode(digest[:ID_DIGITS])
            is_new = [_unrevoked(digest), Guard(keys.enrolled, None)]
            enrolling = Transaction(is_new, [(keys.enrolled, value), (keys.valid, value)])
            await until_answered(partial(self._store.commit, enrolling))

    async def create(
        self,
        grant: Grant,
        note: str = "",
        seed: str | None = None,
        most: int | None = None,
        ends_with: str = "",
    ) -> Token:
        """A new token, with its secret. A `seed` is not stored, and gives the same one again.

        Raises Conflict if the team has the `most` tokens of that role already. Revoking the token
        with the id `ends_with` revokes this one too.
        """
        place = layout.request("", seed) if seed else None
        kind = grant.role, grant.team
        asked = hashlib.sha256(msgspec.json.encode((grant, note))).digest()

        async def has_room() -> bool:
            return not most or [(t.role, t.team) for t in await self.all()].count(kind) < most

        is_full = False
        while True:  # All servers share the ratchet, so another may come between.
            if seed and place and (found := (await self._store.read(Span(place))).spans[0]):
                return await self._created_before(found[0], seed, asked)
            if is_full:  # And not by a repeat of this request.
                raise Conflict(f"The team has {most} {grant.role}s' tokens. Revoke one first.")
            salt = secrets.token_hex(32)
            secret = _derived(seed, salt) if seed else new_secret()
            digest = token_hash(secret)
            token = _token(digest, grant, note, timestamp())
            puts = [
                (layout.token(token.id), StoredToken(1, digest, token, None, ends_with).sealed())
            ]
            puts += [(place, encode((salt, asked)))] if place else []
            creating = Transaction([Guard(place, None)] if place else [], puts)
            if await self._creating.landed(creating, has_room):
                return msgspec.structs.replace(token, secret=secret)
            is_full = not await has_room()

    async def all(self) -> list[Token]:
        """Every token, oldest first. A damaged one shows its id, to revoke it by."""
        return [token for token, _ in await self._all()]

    async def revoke(self, token_id: str) -> Token | None:
        """The token, if there was one. Those that end with it are revoked too, even on a repeat.

        They go first, while the token's record still tells which of 0.8.0's it could have made.
        It may make more meanwhile, and a guard against that would let a thief put this off.
        """
        await self._revoke_what_ends_with(token_id)
        token = await self._revoke(token_id)
        await self._revoke_what_ends_with(token_id)
        return token

    async def _revoke_what_ends_with(self, token_id: str) -> None:
        [entries] = (await self._store.read(prefix(layout.TOKENS))).spans
        spans = [Span(layout.token(each.id)) for each in _ending_with(token_id, entries)]
        for start in range(0, len(spans), MAX_OPERATIONS):
            await landed(self._store, Transaction(deletes=spans[start : start + MAX_OPERATIONS]))

    async def _revoke(self, token_id: str) -> Token | None:
        token, is_full = None, False
        while True:
            tokens = {token.id: (token, guard) for token, guard in await self._all()}
            if token_id not in tokens:
                return token
            token, guard = tokens.pop(token_id)
            admins = [held for other, held in tokens.values() if other.role == "admin"]
            if token.role == "admin" and self._first and not admins:
                raise Conflict("This is the last admin token. Create another before revoking it.")
            guards = admins[:1] if token.role == "admin" else []
            if guard.key.startswith(layout.WITHDRAWN) and not is_full:
                keys = _FirstKeys.of(token_id)  # Requests from before its enrolment mind the flag.
                flag = keys.revoked, encode(token_id)
                revoking = Transaction([*guards, guard], [flag], [Span(keys.valid)])
            else:
                revoking = Transaction(guards, deletes=[Span(guard.key)])
            try:
                if await landed(self._store, revoking):
                    return token
            except StoreFull:
                if is_full or guard.value is None:
                    raise
                is_full = True

    async def _all(self) -> list[tuple[Token, Guard]]:
        spans = prefix(layout.TOKENS), prefix(layout.WITHDRAWN)
        stored, withdrawn = (await self._store.read(*spans)).spans
        first = [
            (_token(digest, grant, f"The first {grant.role} token.", 0), guard)
            for digest, grant in self._first.items()
            if (guard := _guard_of_first(digest, withdrawn))
        ]
        stored = sorted(stored, key=lambda entry: entry.revision)
        listed = [(_listed(entry), entry) for entry in stored]
        makers = {"", *(token.id for token, _ in (*first, *listed))}
        return first + [(t, Guard(e.key, e.value)) for t, e in listed if _maker_of(e) in makers]

    async def _look_up(self, digests: list[str]) -> list[Valid | None]:
        asked_at_s = time.monotonic()
        spans = (await self._store.read(*map(self._span_of, digests))).spans
        spans = [[] if await self._is_orphan(found) else found for found in spans]
        for digest, found in zip(digests, spans, strict=True):
            assumed = self._assumed.pop(digest, None)
            before = self._valid.pop(digest, None)
            if rights := self._rights_in(digest, found):
                newest_s = max(asked_at_s, before.asked_at_s) if before else asked_at_s
                self._valid[digest] = Valid(*rights, newest_s)
            elif assumed or before:
                self._revocation.set()
                self._revocation.clear()
        return [self._valid.get(digest) for digest in digests]

    async def _is_orphan(self, found: list[Entry]) -> bool:
        """A revocation that is cut short may leave a token which its own had only just made."""
        is_stored = found and found[0].key.startswith(layout.TOKENS)
        if not (is_stored and (maker := _maker_of(found[0]))):
            return False
        if first := next((digest for digest in self._first if digest.startswith(maker)), None):
            [withdrawn] = (await self._store.read(self._span_of(first))).spans
            return not _guard_of_first(first, withdrawn)
        return not (await self._store.read(Span(layout.token(maker)))).spans[0]

    def _span_of(self, digest: str) -> Span:
        if digest in self._first:
            return prefix(_FirstKeys.of(digest).revoked)
        return Span(layout.token(digest[:ID_DIGITS]))

    def _rights_in(self, digest: str, found: list[Entry]) -> tuple[Grant, Guard] | None:
        if digest in self._first:
            guard = _guard_of_first(digest, found)
            return (self._first[digest], guard) if guard else None
        with contextlib.suppress(Damaged):
            for entry in found:
                if secrets.compare_digest((stored := token_in(entry)).hash, digest):
                    grant = Grant(stored.token.role, stored.token.team, stored.token.only_teams)
                    return grant, Guard(entry.key, entry.value)
        return None

    async def _created_before(self, record: Entry, seed: str, asked: bytes) -> Token:
        salt, asked_then = decode(record, tuple[str, bytes])
        if asked != asked_then:
            raise Conflict("this Idempotency-Key was used for a different token")
        secret = _derived(seed, salt)
        token_id = token_hash(secret)[:ID_DIGITS]
        [found] = (await self._store.read(Span(layout.token(token_id)))).spans
        if not found:
            raise Conflict(f"this Idempotency-Key created token {token_id}, which has been revoked")
        return msgspec.structs.replace(token_in(found[0]).token, secret=secret)


class _FirstKeys(NamedTuple):
    """What the store may hold about a first token. The first key begins the others."""

    revoked: bytes
    enrolled: bytes
    valid: bytes

    @classmethod
    def of(cls, digest: str) -> "_FirstKeys":
        key = layout.named(layout.WITHDRAWN, digest[:ID_DIGITS])
        return cls(key, key + b".enrolled", key + b".valid")


def _ending_with(token_id: str, entries: list[Entry]) -> list[Token]:
    """Up to 0.8.0 no maker was noted, so any team's token of that time may have made a viewer's."""
    known = []
    for entry in entries:
        with contextlib.suppress(Damaged):
            known.append(token_in(entry))
    old = [each.token for each in known if each.ends_with is None]
    could_make = {("viewer", t.team) for t in old if (t.id, t.role) == (token_id, "team")}
    named = [each.token for each in known if token_id and each.ends_with == token_id]
    return named + [token for token in old if (token.role, token.team) in could_make]


def _maker_of(entry: Entry) -> str:
    """Return the id of the token with which a stored one ends, if it has one."""
    try:
        return token_in(entry).ends_with or ""
    except Damaged:
        return ""


def _unrevoked(digest: str) -> Guard:
    return Guard(_FirstKeys.of(digest).revoked, None)


def _guard_of_first(digest: str, found: list[Entry]) -> Guard | None:
    """None if the token is revoked."""
    keys, values = _FirstKeys.of(digest), {entry.key: entry.value for entry in found}
    if keys.revoked in values:
        return None
    if keys.valid in values:
        return Guard(keys.valid, values[keys.valid])
    return None if keys.enrolled in values else _unrevoked(digest)


def _token(digest: str, grant: Grant, note: str, created_at: float) -> Token:
    rights = msgspec.structs.asdict(grant)
    return Token(id=digest[:ID_DIGITS], note=note, created_at=created_at, **rights)


def _derived(seed: str, salt: str) -> str:
    """As random as the salt, which is stored. It can be made again only with the seed."""
    bits = hmac.digest(seed.encode(errors="replace"), salt.encode(), "sha256")
    return "fs_" + base64.urlsafe_b64encode(bits).decode().rstrip("=")


def _listed(entry: Entry) -> Token:
    try:
        return token_in(entry).token
    except Damaged:
        token_id = entry.key.removeprefix(layout.TOKENS).decode(errors="replace")
        note = "Its record is damaged, so it allows nothing. Revoke it."
        return Token(id=token_id, role="monitor", team="", note=note, created_at=0)
