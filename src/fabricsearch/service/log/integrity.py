"""Whether a stored key and value are as they were written, as far as they alone can show.

Only batches and tokens vouch for their keys. Other changes to a key show when copies are compared.
"""

import msgspec
from google.protobuf.message import DecodeError

from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log import layout
from fabricsearch.service.log.batch import Batch
from fabricsearch.service.log.records import FORMAT, body_of
from fabricsearch.service.log.token_records import token_in
from fabricsearch.store.base import Entry
from fabricsearch.store.etcd_copies import revision_of
from fabricsearch.store.etcd_messages import CLASSES

_DELETION = b"t"
"""Ends the name of an entry of etcd's history, after the 17 bytes of its revision."""


def is_whole(key: bytes, value: bytes) -> bool:
    """For any key of the store."""
    entry = Entry(key, value, 0)
    try:
        if key.startswith(layout.TOKENS):
            token_in(entry)
        elif key[1:2] == b"/" or value.startswith(FORMAT):  # Nodes' own keys have no envelope.
            _check_if_a_batch(key, body_of(entry))
    except Damaged:
        return False
    return True


def is_deletion(name: bytes) -> bool:
    return name[17:] == _DELETION


def is_whole_history(name: bytes, data: bytes) -> bool:
    """For an entry of the table `key` in etcd's file: a revision, and what it wrote."""
    try:
        pair = CLASSES["KeyValue"].FromString(data)
    except DecodeError:
        return False
    if is_deletion(name):
        return bool(pair.key) and not pair.mod_revision
    is_in_place = revision_of(pair) == int.from_bytes(name[:8]) and pair.version > 0
    return is_in_place and is_whole(pair.key, pair.value)


def _check_if_a_batch(key: bytes, body: memoryview) -> None:
    """Its value says so, since its key may have changed into that of another kind."""
    try:
        batch = msgspec.msgpack.decode(body, type=Batch)
    except msgspec.DecodeError:
        return
    batch.check_place(key)
