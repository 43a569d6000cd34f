"""Copies of the search's screens and bounds of wirings that users had scored after its end.

Only those show that such a wiring is the search's too. A campaign's last summary lacks them, and a
full store has no room for another before the log is archived. Where a copy is missing, as after a
crash, such a store spares the batch instead.
"""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from fabricsearch.service.log import layout
from fabricsearch.service.log.cursor import Cursor, Page
from fabricsearch.service.log.lane import Lane
from fabricsearch.service.log.records import Control, decode, encode, unchanged
from fabricsearch.service.log.writes import landed
from fabricsearch.simulate.result import ALL_STAGES, SCREENS, Stage
from fabricsearch.store.base import Span, Store, Transaction


async def keep_first_find(store: Store, campaign: str, stage: Stage, key: str, line: bytes) -> None:
    """Unless a summary is still to come, or the log has gone."""
    own, of_control = (
        layout.first_find(campaign, stage, key),
        layout.named(layout.CONTROLS, campaign),
    )
    while True:
        kept, controls = (await store.read(Span(own), Span(of_control))).spans
        control = decode(controls[0], Control) if controls else None
        if kept or not control or control.archived or control.state == "running":
            return
        guards = [unchanged(of_control, controls), unchanged(own, kept)]
        if await landed(store, Transaction(guards, [(own, encode(line))])):
            return


async def kept_first_find(store: Store, campaign: str, stage: Stage, key: str) -> bytes | None:
    """Its copy, or its line in a batch that archiving has spared."""
    copy = Span(layout.first_find(campaign, stage, key))
    kept, batches = (await store.read(copy, layout.batches(campaign))).spans
    if kept:
        return decode(kept[0], bytes)
    for entry in batches:
        [spared] = Lane(campaign, 0, layout.sequence_in(entry.key)).take([entry])
        page = Page.of([spared])
        if found := page[_holds(page, [stage], [key])]:
            return found.lines()[0]
    return None


async def batches_to_spare(store: Store, campaign: str, lanes: int, keys: set[str]) -> set[bytes]:
    """The store's keys of those that hold a screen or bound of these wirings that has no copy."""
    copies = (await store.read(layout.first_finds(campaign))).spans[0] if keys else []
    keys = keys - {entry.key.rpartition(b"-")[2].decode() for entry in copies}
    spared: set[bytes] = set()
    if keys:
        async for page in Cursor.at_start(store, campaign, lanes).catch_up():
            sources = page.sources[_holds(page, SCREENS, keys)]
            spared |= {layout.batch(campaign, each.partition, each.sequence) for each in sources}
    return spared


def _holds(page: Page, stages: Iterable[Stage], keys: Iterable[str]) -> NDArray[np.bool_]:
    wanted = np.array([bytes.fromhex(key) for key in keys], "V16")
    is_of_stage = np.isin(page.rows["stage"], [*map(ALL_STAGES.index, stages)])
    return is_of_stage & np.isin(page.rows["key"], wanted)
