"""A note that a campaign's own pick is settled, for when archiving has dropped the evidence."""

from msgspec import Struct

from fabricsearch.report.own import as_weighed
from fabricsearch.report.records import Proposal, Standing
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import decode, encode, unchanged
from fabricsearch.service.log.writes import landed
from fabricsearch.service.reader.view import read_header
from fabricsearch.store.base import Entry, Span, Store, Transaction


class StandingNote(Struct, frozen=True):
    standing: Standing
    proposals: list[tuple[str, bool]]
    as_of: int
    """The revision just before it was written, so that no two are alike."""


async def note_standing(
    store: Store, campaign: str, standing: Standing, proposals: list[Proposal]
) -> None:
    """Unless that of a longer log is there already."""
    key = layout.standing(campaign)
    while True:
        exists = (await read_header(store, campaign)).exists(campaign)
        revision, [found] = await store.read(Span(key))
        is_outdated = any(
            decode(each, StandingNote).standing.upto > standing.upto for each in found
        )
        if is_outdated or _standing_in(found, standing.upto, proposals):
            return
        put = key, encode(StandingNote(standing, sorted(as_weighed(proposals)), revision))
        if await landed(store, Transaction([exists, unchanged(key, found)], [put])):
            return


async def noted_standing(
    store: Store, campaign: str, upto: int, proposals: list[Proposal]
) -> Standing | None:
    """If it was worked out from just those results and proposals."""
    [found] = (await store.read(Span(layout.standing(campaign)))).spans
    return _standing_in(found, upto, proposals)


def _standing_in(found: list[Entry], upto: int, proposals: list[Proposal]) -> Standing | None:
    for note in (decode(entry, StandingNote) for entry in found):
        if note.standing.upto == upto and set(note.proposals) == as_weighed(proposals):
            return note.standing
    return None
