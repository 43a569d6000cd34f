"""Bring a store up to this release, and keep servers of two releases from sharing one."""

import asyncio
import contextlib
from functools import partial

from msgspec import Struct

from fabricsearch import __version__
from fabricsearch.service.common.errors import Damaged, OtherRelease
from fabricsearch.service.log import layout
from fabricsearch.service.log.leaks import drop_leaked_summaries
from fabricsearch.service.log.records import Control, Presence, decode, encode, stand_in, unchanged
from fabricsearch.service.log.token_records import token_in
from fabricsearch.service.log.writes import landed, until_answered
from fabricsearch.service.server.ownership.plan import SILENCE_S
from fabricsearch.store.base import Entry, Guard, Span, Store, Transaction, prefix


class Format(Struct, frozen=True):
    """The newest release that has run on the store, and how many migrations are complete."""

    release: str = "0.5.0"
    migrations: int = 0


async def check_release(store: Store, own_name: str) -> None:
    """Raise OtherRelease if a later one has run on the store, or if any other still does."""
    look = partial(until_answered, partial(other_releases, store, own_name))
    if seen := await look():
        await asyncio.sleep(SILENCE_S)
        others = await look()
        if beating := others.keys() - seen.keys():
            raise OtherRelease(
                f"a server of release {others[beating.pop()]} is running, and this one is of"
                f" {__version__}: stop every node, install one release on all, and start them"
            )


async def other_releases(store: Store, own_name: str) -> dict[Entry, str]:
    """Find the heartbeats of other releases. Raise OtherRelease if a later one has the store."""
    formats, heartbeats = (await store.read(Span(layout.FORMAT), prefix(layout.SERVERS))).spans
    if _numbers(release := _format_in(formats).release) > _numbers(__version__):
        raise OtherRelease(
            f"this store has been upgraded to release {release}, and this server is of"
            f" {__version__}: install {release} or later"
        )
    return _of_other_releases(heartbeats, own_name)


async def migrate(store: Store) -> None:
    """Run those that are not recorded as complete. Any server may, and several may at once."""
    while True:
        [found] = (await until_answered(lambda: store.read(Span(layout.FORMAT)))).spans
        stored = _format_in(found)
        if _numbers(stored.release) >= _numbers(__version__):
            return
        for migration in MIGRATIONS[stored.migrations :]:
            await until_answered(partial(migration, store))
        done = layout.FORMAT, encode(Format(__version__, len(MIGRATIONS)))
        noting = Transaction([unchanged(layout.FORMAT, found)], [done])
        await until_answered(partial(store.commit, noting))


def _format_in(found: list[Entry]) -> Format:
    with contextlib.suppress(Damaged):  # The migrations can be run again.
        if found:
            return decode(found[0], Format)
    return Format()


def _numbers(release: str) -> list[int]:
    return [int(number) for number in release.split(".")]


def _of_other_releases(heartbeats: list[Entry], own_name: str) -> dict[Entry, str]:
    releases = {}
    for entry in heartbeats:
        with contextlib.suppress(Damaged):
            release = decode(entry, Presence).release
            if release != __version__ and entry.key != layout.named(layout.SERVERS, own_name):
                releases[entry] = release
    return releases


async def _all(store: Store, kind: bytes) -> list[Entry]:
    return (await store.read(prefix(kind))).spans[0]


async def _clear_imports(store: Store) -> None:
    """Up to 0.3.0, reused results were saved under a marker, before their campaign existed."""
    for entry in await _all(store, layout.IMPORTS):
        marker, campaign = Guard(entry.key, entry.value), layout.name_in(entry.key)
        unborn = Guard(layout.named(layout.HEADERS, campaign), None)
        everything = [Span(marker.key), prefix(layout.data(campaign))]
        if await store.commit(Transaction([marker, unborn], deletes=everything)) is None:
            await store.commit(Transaction([marker], deletes=[Span(marker.key)]))


async def _clear_leaks(store: Store) -> None:
    """Up to 0.3.0, a summary that was replaced could stay."""
    for entry in await _all(store, layout.HEADERS):
        await drop_leaked_summaries(store, layout.name_in(entry.key))


async def _add_stand_ins(store: Store) -> None:
    """Up to 0.3.0, a repacked campaign got none."""
    for entry in await _all(store, layout.CONTROLS):
        with contextlib.suppress(Damaged):
            control = decode(entry, Control)
            key, value = stand_in(layout.name_in(entry.key), control)
            [found] = (await store.read(Span(key))).spans
            if control.repacked and not control.archived and unchanged(key, found).value != value:
                await landed(store, Transaction([Guard(entry.key, entry.value)], [(key, value)]))


async def _seal_tokens(store: Store) -> None:
    """Up to 0.4.0, a token's record had no checksum."""
    for entry in await _all(store, layout.TOKENS):
        with contextlib.suppress(Damaged):
            if (stored := token_in(entry)).checksum is None:
                sealed = entry.key, stored.sealed()
                await landed(store, Transaction([Guard(entry.key, entry.value)], [sealed]))


MIGRATIONS = _clear_imports, _clear_leaks, _add_stand_ins, _seal_tokens
"""Add a new one at the end. Each can be repeated, and runs while the server is at work."""
