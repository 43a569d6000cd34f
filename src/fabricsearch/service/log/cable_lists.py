"""Users' cable lists. A large one is stored once, and results name it by its hash."""

from fabricsearch.fabric.design import CableList, Design
from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log import layout
from fabricsearch.service.log.blobs import Blob, part_key, read_part
from fabricsearch.service.log.cursor import Archived
from fabricsearch.service.log.records import Control, decode, unchanged
from fabricsearch.store.base import Guard, Span, Store

INLINE_BYTES = 8 * 1024


async def stored_form(store: Store, campaign: str, exists: Guard, design: Design) -> Design:
    """The design as a result will hold it. Raises NotFound for a hash that names nothing."""
    if not isinstance(design, CableList):
        return design
    data = design.csv.encode()
    if design.sha256 and not data:
        await read_part(store, campaign, design.sha256, 0)  # That part is written last.
        return design
    if len(data) <= INLINE_BYTES:
        return CableList(csv=design.csv, offer=design.offer)
    blob = await Blob.of(data)
    while not await _is_stored(store, campaign, exists, blob):
        pass
    return CableList(sha256=blob.sha256, offer=design.offer)


async def _is_stored(store: Store, campaign: str, exists: Guard, blob: Blob) -> bool:
    """No part may land once the campaign is archived, since unfinished blobs are then deleted."""
    key = layout.named(layout.CONTROLS, campaign)
    spans = Span(exists.key), Span(key), Span(part_key(campaign, blob.sha256, 0))
    headers, controls, first_parts = (await store.read(*spans)).spans
    if unchanged(exists.key, headers) != exists:
        raise NotFound(f"there is no campaign {campaign}")
    if first_parts:
        return True
    if not controls or decode(controls[0], Control).archived:
        raise Archived(campaign)
    return await blob.write(store, campaign, [exists, unchanged(key, controls)])
