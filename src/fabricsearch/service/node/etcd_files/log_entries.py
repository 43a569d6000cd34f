"""The requests in a member's log."""

from collections.abc import Iterator
from pathlib import Path

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.store.etcd_messages import Message, classes_of

MESSAGES = classes_of(
    {
        "Entry": "int32 type=1, uint64 term=2, uint64 index=3, bytes data=4",
        "Request": "Put put=4, Span delete=5, Txn txn=6, Alarm alarm=10",
        "Announcement": "bytes path=3",
        "Put": "bytes key=1, bytes value=2",
        "Span": "bytes key=1, bytes range_end=2",
        "Txn": "Compare[] compare=1, Operation[] success=2, Operation[] failure=3",
        "Compare": "int32 result=1, int32 target=2, bytes key=3, int64 version=4,"
        " int64 create_revision=5, int64 mod_revision=6, bytes value=7, bytes range_end=64",
        "Operation": "Put put=2, Span delete=3",
        "Alarm": "int32 action=1, uint64 member=2",
        "Raised": "uint64 member=1",
    }
)
"""Numbered as in etcd's `raft.proto`, `raft_internal.proto` and `rpc.proto`."""
_NO_KEY = b"~"
"""Reads delete it, to go through the log."""


def entries_after(etcd_folder: Path, position: int) -> Iterator[Message]:
    """As they were written, so one replaces all earlier ones from its index on.

    Raises as `etcd_log.read_on` does.
    """
    place, has_more = etcd_log.LogPlace(position), True
    while has_more:
        records, place, has_more = etcd_log.read_on(etcd_folder, place)
        yield from (
            MESSAGES["Entry"].FromString(r) for kind, r in records if kind == etcd_log.ENTRY
        )


def request_in(entry: Message) -> Message:
    """Changes of members, and announcements in the manner of etcd 2, leave the store as it is."""
    is_for_the_store = not entry.type and not MESSAGES["Announcement"].FromString(entry.data).path
    return MESSAGES["Request"].FromString(entry.data if is_for_the_store else b"")


def may_change_keys(request: Message) -> bool:
    operations = request, *request.txn.success, *request.txn.failure
    return bool({key for x in operations for key in (x.put.key, x.delete.key)} - {b"", _NO_KEY})


def covers(span: Message, key: bytes) -> bool:
    """Whether a deletion or a comparison is of that key."""
    return bool(span.key <= key < span.range_end if span.range_end else span.key == key)
