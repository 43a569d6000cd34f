"""Whether a stored key and value are as they were written, as far as they alone can show.

Only batches and tokens vouch for their keys. Other changes to a key show when copies are compared.
"""

import msgspec

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch
from fabricsearch.service.log.records import FORMAT, body_of
from fabricsearch.service.log.token_records import token_in
from fabricsearch.store.base import Entry

_ARRAYS = range(0x90, 0xA0)
"""The first byte of a short one, in MessagePack."""
_BATCH = msgspec.msgpack.Decoder(Batch)


def is_whole(key: bytes, value: bytes) -> bool:
    """Whether a value, under any key of the store, passes its integrity checks."""
    entry = Entry(key, value, 0)
    try:
        if key.startswith(layout.TOKENS):
            token_in(entry)
        elif key[1:2] == b"/" or value.startswith(FORMAT):  # Nodes' own keys have no envelope.
            _check_if_a_batch(key, body_of(entry))
    except Damaged:
        return False
    return True


def _check_if_a_batch(key: bytes, body: memoryview) -> None:
    """Its value says so, since its key may have changed into that of another kind."""
    if not body or body[0] not in _ARRAYS:
        return
    try:
        batch = _BATCH.decode(body)
    except msgspec.DecodeError:
        return
    batch.check_place(key)
