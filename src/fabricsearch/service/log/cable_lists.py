"""Users' cable lists. A large one is stored once, and results name it by its hash."""

from fabricsearch.fabric.design import CableList, Design
from fabricsearch.service.common.errors import NotFound
from fabricsearch.service.log.blobs import Blob, read_part
from fabricsearch.store.base import Guard, Store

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
        return CableList(csv=design.csv)
    blob = await Blob.of(data)
    if not await blob.write(store, campaign, [exists]):
        raise NotFound(f"there is no campaign {campaign}")
    return CableList(sha256=blob.sha256)
