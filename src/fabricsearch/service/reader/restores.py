"""Refuse a cursor or a position that a client got from another history of the store."""

from collections.abc import Sequence

from fabricsearch.service.common.errors import Conflict
from fabricsearch.service.reader.prefix import Place, Prefix
from fabricsearch.store.jumps import LEAST_JUMP, Jump, was_jumped_over


def check_same(place: Place, own: Prefix | None) -> None:
    """Refuse a cursor unless it names `own`, which is this log's prefix at its position."""
    if isinstance(place, Prefix) and place != own:
        raise Conflict(
            f"the cursor {place.cursor} names other results than this campaign has, as after a"
            " restore from a backup: read the results again from the start"
        )


def check_kept(jumps: Sequence[Jump], place: Place) -> None:
    """Refuse a bare position that is not of this log."""
    if isinstance(place, int) and was_jumped_over(jumps, place):
        raise Conflict(
            f"position {place} was lost when this cluster was restored from a backup:"
            " read the results again from the start"
        )


def check_covers(jumps: Sequence[Jump], place: Place) -> None:
    """Refuse a bare position unless whoever has read up to it has all that this log has up to it.

    All restores go back to one first cluster, so any of its positions will do. A lost one of a
    restored cluster may have come from an older backup than this log did.
    """
    if isinstance(place, int) and place >= LEAST_JUMP:
        check_kept(jumps, place)
