"""How much memory the requests under way may hold, and who gives way when it is used up."""

import asyncio
import contextlib
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable, Hashable, Iterator
from typing import TypeVar

from aiohttp import web

from fabricsearch.store.base import Unavailable

Key = TypeVar("Key")

STALLED_S = 2.0
WAIT_S = 0.5
_SLOWEST_BYTES_PER_S = 32 * 1024
_LOOK_S = 0.01
_ONE_OWNERS_SHARE = 0.75


class Hold:
    """One request's part of an allowance."""

    def __init__(self, request: web.Request, owner: str) -> None:
        self.request = request
        self.owner = owner
        self.size_bytes = 0
        self.waiting_since_s = math.inf
        self._behind_s = 0.0

    def moved(self, size_bytes: int) -> None:
        """A trickle does not make up for the time that it took."""
        self._behind_s = max(0, self._behind_s - size_bytes / _SLOWEST_BYTES_PER_S)

    @contextlib.contextmanager
    def waiting_for_caller(self) -> Iterator[None]:
        """If this takes long, and others need the room, the connection is closed."""
        self.waiting_since_s = time.monotonic() - self._behind_s
        try:
            yield
        finally:
            self._behind_s = min(STALLED_S, time.monotonic() - self.waiting_since_s)
            self.waiting_since_s = math.inf


class Allowance:
    """A request that finds no room waits a moment, and is then refused as `Unavailable`."""

    def __init__(self, most_bytes: int, owner_of: Callable[[web.Request], str]) -> None:
        self._owner_of = owner_of
        self._most_bytes = most_bytes
        self._share_bytes = int(_ONE_OWNERS_SHARE * most_bytes)
        self._holds: set[Hold] = set()
        self._used: Counter[str] = Counter()
        self._sharers: Counter[tuple[str, Hashable]] = Counter()
        self._cut_at_s = 0.0

    @contextlib.asynccontextmanager
    async def hold(
        self, request: web.Request, own_bytes: int, shared: Hashable = None, shared_bytes: int = 0
    ) -> AsyncIterator[Hold]:
        """Bytes that `shared` names count once for all of an owner's requests."""
        hold = Hold(request, self._owner_of(request))
        name = hold.owner, shared
        own_bytes = min(own_bytes, self._share_bytes)
        shared_bytes = min(shared_bytes, self._share_bytes - own_bytes)
        await self._room(hold.owner, own_bytes + shared_bytes * (name not in self._sharers))
        self._used[hold.owner] += own_bytes + shared_bytes * (name not in self._sharers)
        hold.size_bytes = own_bytes
        self._sharers[name] += 1
        self._holds.add(hold)
        try:
            yield hold
        finally:
            self._holds.remove(hold)
            _lower(self._sharers, name, 1)
            freed_bytes = hold.size_bytes + shared_bytes * (name not in self._sharers)
            _lower(self._used, hold.owner, freed_bytes)

    async def grow(self, hold: Hold, size_bytes: int) -> None:
        """For a request whose size shows only as it goes."""
        if (more_bytes := min(size_bytes, self._share_bytes) - hold.size_bytes) > 0:
            await self._room(hold.owner, more_bytes)
            self._used[hold.owner] += more_bytes
            hold.size_bytes += more_bytes

    def has_room(self, request: web.Request, size_bytes: int) -> bool:
        """Whether a hold of that size would not wait."""
        return self._fits(self._owner_of(request), min(size_bytes, self._share_bytes))

    def _fits(self, owner: str, size_bytes: int) -> bool:
        has_room = self._used.total() + size_bytes <= self._most_bytes
        return has_room and not self._is_over_share(owner, size_bytes)

    def _is_over_share(self, owner: str, size_bytes: int) -> bool:
        return self._used[owner] + size_bytes > self._share_bytes

    async def _room(self, owner: str, size_bytes: int) -> None:
        give_up_at_s = time.monotonic() + WAIT_S
        while not self._fits(owner, size_bytes):
            if time.monotonic() > give_up_at_s:
                raise Unavailable("This server holds as much as it can. Try again, or try another.")
            self._cut_off_the_stalled(owner if self._is_over_share(owner, size_bytes) else None)
            await asyncio.sleep(_LOOK_S)

    def _cut_off_the_stalled(self, owner: str | None) -> None:
        now_s = time.monotonic()
        if now_s < self._cut_at_s + _LOOK_S:
            return
        self._cut_at_s = now_s
        for hold in self._holds:
            is_stalled = now_s > hold.waiting_since_s + STALLED_S
            if is_stalled and owner in (None, hold.owner) and hold.request.transport:
                hold.request.transport.abort()


def _lower(counter: Counter[Key], key: Key, amount: int) -> None:
    counter[key] -= amount
    if not counter[key]:
        del counter[key]
