"""End a campaign whose stored data is damaged, which the store shows only if every copy is."""

import contextlib
import logging
import re

from msgspec.structs import replace

from fabricsearch.service.common.errors import OWNER_FAILS, Damaged
from fabricsearch.service.common.wall_clock import timestamp
from fabricsearch.service.log import layout
from fabricsearch.service.log.records import Control, Progress, changed, decode, encode, unchanged
from fabricsearch.store.base import Guard, Span, Store, Transaction, Unavailable

_KINDS = layout.HEADERS, layout.CONTROLS, layout.PROGRESS, layout.BREEDERS
_VITAL = re.compile(rb"d/([\w-]+)/(b/.*|i)", re.DOTALL)
log = logging.getLogger(__name__)


def campaign_needing(key: bytes) -> str | None:
    """The campaign whose input or results it holds. Nothing can stand in for those."""
    found = _VITAL.fullmatch(key)
    return found[1].decode() if found else None


def why_failed(damage: str) -> str:
    """Put the reason that a campaign's notes give as a clause."""
    return damage if damage.startswith(OWNER_FAILS) else f"its stored data is damaged: {damage}"


async def note_damage(store: Store, campaign: str, error: Exception, *guards: Guard) -> None:
    """Stop it, free it of its owner and keep the reason in its notes, if the guards hold.

    It is tried once, since whoever next meets the damage tries again. A damaged record is left as
    it is, and is itself the reason that a list gives.
    """
    keys = [layout.named(kind, campaign) for kind in _KINDS]
    with contextlib.suppress(Unavailable):
        revision, found = await store.read(*map(Span, keys))
        headers, controls, notes, assignments = found
        puts = []
        with contextlib.suppress(Damaged):
            if controls and (control := decode(controls[0], Control)).state == "running":
                failed = changed(control, state="failed", finished_at=timestamp())
                puts.append((keys[1], encode(failed)))
        with contextlib.suppress(Damaged):
            progress = decode(notes[0], Progress) if notes else Progress()
            if headers and (puts or not progress.damage):
                puts.append((keys[2], encode(replace(progress, damage=str(error), as_of=revision))))
        if puts or assignments:
            ending = Transaction([*guards, *map(unchanged, keys, found)], puts, [Span(keys[3])])
            if await store.commit(ending) is not None:
                log.warning("campaign %s has failed, as %s", campaign, why_failed(str(error)))
