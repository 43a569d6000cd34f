"""A campaign's heirs: those that have yet to take over its results. It stays while one runs."""

import contextlib
from collections.abc import Container

from fabricsearch.service.common.errors import Damaged, InUse, NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.records import (
    Control,
    Inheritance,
    Progress,
    decode,
    encode,
    unchanged,
)
from fabricsearch.service.server.reuse.own import NAMES, copy_all_names
from fabricsearch.store.base import Entry, Guard, Span, Store, StoreFull, prefix


async def naming_an_heir(
    store: Store, heir: str, inheritance: Inheritance
) -> tuple[list[Guard], list[tuple[bytes, bytes]]]:
    """Guards and writes for the commit that creates it. Raises if the nearest campaign has gone."""
    guards, put = await _naming_in(store, heir, inheritance)
    puts = [put]
    for link in inheritance.before:
        with contextlib.suppress(NotFound, Archived, Damaged):
            still_there, put = await _naming_in(store, heir, link)
            guards, puts = guards + still_there, [*puts, put]
    return guards, puts


async def _naming_in(
    store: Store, heir: str, inheritance: Inheritance
) -> tuple[list[Guard], tuple[bytes, bytes]]:
    earlier = inheritance.earlier
    keys = [layout.named(kind, earlier) for kind in (layout.HEADERS, layout.CONTROLS)]
    keys.append(layout.heirs(earlier))
    headers, controls, records = found = (await store.read(*map(Span, keys))).spans
    if not headers:
        raise NotFound(f"there is no campaign {earlier}")
    if inheritance.upto and (not controls or decode(controls[0], Control).archived):
        raise Archived(earlier)
    heirs = [*await _unfinished(store, records), heir]
    return list(map(unchanged, keys, found)), (layout.heirs(earlier), encode(heirs))


async def hand_down_names(store: Store, campaign: str, going: Container[str] = ()) -> None:
    """Before it is deleted. An heir that has stopped may still be showing names from it.

    The heirs that are `going` are deleted with it.
    """
    spans = Span(layout.heirs(campaign)), prefix(layout.proposals(campaign, NAMES), limit=1)
    records, names = (await store.read(*spans)).spans
    for heir in await _unfinished(store, records) if names else ():
        if heir in going:
            continue
        try:
            with contextlib.suppress(NotFound, Damaged):
                await copy_all_names(store, heir)
        except StoreFull:
            raise StoreFull(
                f"the store is too full to copy the names that campaign {heir} takes from"
                f" {campaign}: archive {campaign} to make room, or delete {heir} first"
            ) from None


async def no_running_heir(store: Store, campaign: str, going: Container[str] = ()) -> Guard:
    """A guard that holds until it gets another. Raises InUse if one runs that is not `going`."""
    [records] = (await store.read(Span(layout.heirs(campaign)))).spans
    for heir, control in (await _unfinished(store, records)).items():
        if control.state == "running" and heir not in going:
            raise InUse(
                f"campaign {heir} is still reusing the results of {campaign}:"
                " wait for that, or cancel or delete it"
            )
    return unchanged(layout.heirs(campaign), records)


async def _unfinished(store: Store, records: list[Entry]) -> dict[str, Control]:
    """Damage must not stop a campaign from being deleted."""
    heirs: list[str] = []
    with contextlib.suppress(Damaged):
        heirs = decode(records[0], list[str]) if records else []
    unfinished = {}
    for heir in heirs:
        keys = (layout.named(kind, heir) for kind in (layout.CONTROLS, layout.PROGRESS))
        spans = *map(Span, keys), Span(layout.stand_in(heir))
        controls, notes, stand_ins = (await store.read(*spans)).spans
        controls = controls or stand_ins
        with contextlib.suppress(Damaged):
            if controls and notes and decode(notes[0], Progress).inheritance:
                unfinished[heir] = decode(controls[0], Control)
    return unfinished
