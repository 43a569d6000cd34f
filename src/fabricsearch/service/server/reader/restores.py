"""Refuse a cursor or a position that a client got from another history of the store."""

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.server.reader.prefix import Place, Prefix
from fabricsearch.store.jumps import was_jumped_over


def check_same(place: Place, own: Prefix | None) -> None:
    """Refuse a cursor unless it names `own`, which is this log's prefix at its position."""
    if isinstance(place, Prefix) and place != own:
        raise Conflict(
            f"the cursor {place.cursor} names other results than this campaign has, as after a"
            " restore from a backup: read the results again from the start"
        )


def check_position(settings: Settings, place: Place) -> None:
    """Refuse a bare position that may have meant other results where the caller read it."""
    if isinstance(place, int) and (
        0 < place <= settings.doubted_to or was_jumped_over(settings.jumps, place)
    ):
        raise Conflict(
            f"the bare position {place} may name other results, as after a restore from a"
            " backup or `cluster trust`: send a cursor in its place, or read the"
            " results again from the start"
        )
