"""The fields that we use of etcd's protocol buffers, numbered as in its `rpc.proto`.

A field that is zero or empty is left out, which matters: etcd would take a `range_end` that is
present but empty for "all later keys". Of a `oneof`, callers set one field at most.
"""

from collections.abc import Mapping, Sequence
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

from fabricsearch.store.base import Span

Message = Any
_FIELD = descriptor_pb2.FieldDescriptorProto

_MESSAGES = {
    "Header": "uint64 cluster_id=1, uint64 member_id=2, int64 revision=3, uint64 raft_term=4",
    "KeyValue": "bytes key=1, int64 create_revision=2, int64 mod_revision=3, int64 version=4,"
    " bytes value=5",
    "Range": "bytes key=1, bytes range_end=2, int64 limit=3, int64 revision=4, bool serializable=7,"
    " bool count_only=9",
    "Page": "KeyValue[] kvs=2, bool more=3, int64 count=4",
    "Put": "bytes key=1, bytes value=2",
    "Compare": "int32 target=2, bytes key=3, bytes value=7, bytes range_end=64",
    "Operation": "Range request_range=1, Put request_put=2, Range request_delete_range=3",
    "Outcome": "Page response_range=1",
    "TxnRequest": "Compare[] compare=1, Operation[] success=2, Operation[] failure=3",
    "TxnResponse": "Header header=1, bool succeeded=2, Outcome[] responses=3",
    "StatusRequest": "",
    "StatusResponse": "Header header=1, uint64 leader=4, uint64 raft_index=5, uint64 raft_term=6,"
    " uint64 raft_applied_index=7, string[] errors=8, int64 db_size_in_use=9",
    "Member": "uint64 id=1, string[] client_urls=4, bool is_learner=5",
    "MemberListRequest": "",
    "MemberListResponse": "Header header=1, Member[] members=2",
    "SnapshotResponse": "bytes blob=3",
}
VERSION, VALUE = 0, 3
"""A comparison's targets. The version of a key that does not exist is 0, which is the default."""


def bounds(span: Span) -> dict[str, object]:
    return {"key": span.start, "range_end": span.end}


def reading(
    spans: Sequence[Span], revision: int, serializable: bool, *, count_only: bool = False
) -> dict[str, object]:
    """A transaction that reads at that revision, or for 0 at the newest."""
    options = {"revision": revision, "serializable": serializable, "count_only": count_only}
    ranges = (bounds(span) | options | {"limit": span.limit} for span in spans)
    return {"success": [{"request_range": each} for each in ranges]}


def classes_of(messages: Mapping[str, str]) -> dict[str, Any]:
    """Each message is given as its fields, in the manner of those above."""
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto", syntax="proto3")
    for name, fields in messages.items():
        message = file.message_type.add(name=name)
        for text in filter(None, fields.split(", ")):
            kind, field_name, number = text.replace("=", " ").split()
            label = _FIELD.LABEL_REPEATED if kind.endswith("[]") else _FIELD.LABEL_OPTIONAL
            field = message.field.add(name=field_name, number=int(number), label=label)
            if (kind := kind.removesuffix("[]")) in messages:
                field.type, field.type_name = _FIELD.TYPE_MESSAGE, f".{kind}"
            else:
                field.type = _FIELD.Type.Value(f"TYPE_{kind.upper()}")
    return dict(message_factory.GetMessages([file], descriptor_pool.DescriptorPool()))


CLASSES = classes_of(_MESSAGES)
