"""Copies of the search's screens and bounds of wirings that users had scored after its end.

Only those show that such a wiring is the search's too. A campaign's last summary lacks them, and a
full store has no room for another before the log is archived.
"""

from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Control, decode, encode, unchanged
from fabricsearch.service.log.writes import landed
from fabricsearch.simulate.result import Stage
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
    [kept] = (await store.read(Span(layout.first_find(campaign, stage, key)))).spans
    return decode(kept[0], bytes) if kept else None
