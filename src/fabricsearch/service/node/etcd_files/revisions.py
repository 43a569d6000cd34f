"""The entries of a store's history. Each is one change of a key, named by its revision."""

import struct
from collections.abc import Iterator

from google.protobuf.message import DecodeError

from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.node.etcd_files.bolt import HISTORY, Pair, Tree
from fabricsearch.service.node.etcd_files.etcd_log import leading_numbers
from fabricsearch.store.etcd_copies import revision_of
from fabricsearch.store.etcd_messages import Message, classes_of

KeyValue = classes_of(
    {
        "KeyValue": "bytes key=1, int64 create_revision=2, int64 mod_revision=3,"
        " int64 version=4, bytes value=5"
    }
)["KeyValue"]

_NAME = struct.Struct(">QcQ")
_DELETION = b"t"


def name_of(revision: int, number: int = 0, *, deletes: bool = False) -> bytes:
    """The name under which etcd stores a commit's change with this number."""
    return _NAME.pack(revision, b"_", number) + _DELETION * deletes


def revision_in(name: bytes) -> int:
    return int.from_bytes(name[:8])


def number_in(name: bytes) -> int:
    """Among the changes of its revision."""
    return int.from_bytes(name[9 : _NAME.size])


def is_deletion(name: bytes) -> bool:
    return name[_NAME.size :] == _DELETION


def is_name(name: bytes) -> bool:
    return name == name_of(revision_in(name), number_in(name), deletes=is_deletion(name))


def decoded(data: bytes) -> Message | None:
    """An entry's key, revisions and value, unless it is garbled."""
    try:
        return KeyValue.FromString(data)
    except DecodeError:
        return None


def is_whole_history(name: bytes, data: bytes) -> bool:
    """Whether an entry is as it was written, as far as it alone can show."""
    if (pair := decoded(data)) is None:
        return False
    if is_deletion(name):
        return bool(pair.key) and not pair.mod_revision
    is_in_place = revision_of(pair) == revision_in(name) and pair.version > 0
    return is_in_place and is_whole(pair.key, pair.value)


def history_in(tree: Tree) -> Iterator[Pair]:
    return ((each.key, tree.value(each)) for node in tree.nodes(HISTORY) for each in node.entries)


def head_of(data: bytes) -> bytes:
    """An entry's key and revisions. The value is its last field."""
    pair = decoded(data)
    return b"" if pair is None else data[: len(data) - len(pair.value)]


def key_in(head: bytes) -> bytes:
    return leading_numbers(head)[1]
