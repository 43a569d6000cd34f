"""The pages of etcd's file, which is a bbolt database: a B+tree of tables, each itself a B+tree.

Whatever is not as it should be raises ValueError.
"""

import os
import struct
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import IO, NamedTuple

HISTORY = b"key"
"""The table of every value that the store holds, under the revision that wrote it.

Such an entry never changes, and is the same on every member. The other tables are tiny.
"""
HEAD_BYTES = 4096
"""A file's first bytes say how large its pages are."""

_BRANCH, _LEAF, _META = 1, 2, 4
_IS_TABLE = 1
_MAGIC, _VERSION = 0xED0CDAED, 2
_NO_FREE_LIST = 2**64 - 1
"""etcd keeps none. It takes whatever the tree does not reach to be free."""
_HEADER = struct.Struct("=QHHI")
_BRANCH_SLOT = struct.Struct("=IIQ")
_LEAF_SLOT = struct.Struct("=IIII")
_TABLE = struct.Struct("=QQ")
_META_FIELDS = struct.Struct("=IIIIQQQQQ")
_CHECKSUM = struct.Struct("=Q")
SLOT_BYTES = _LEAF_SLOT.size

Pair = tuple[bytes, bytes]
Read = Callable[[int, int], bytes]
"""So many bytes, from an offset."""


class Meta(NamedTuple):
    """One commit. The file begins with the last two."""

    transaction: int
    page_bytes: int
    root: int
    pages: int


class Entry(NamedTuple):
    """A key, and where in the file its value is."""

    key: bytes
    offset: int
    size: int


class Node(NamedTuple):
    """A run of pages. A branch has no entries."""

    page: int
    pages: int
    entries: list[Entry]


def newest_meta(read: Read) -> Meta:
    first = _meta(read(HEAD_BYTES, 0))
    second = _meta(read(HEAD_BYTES, first.page_bytes if first else HEAD_BYTES))
    if not (found := [each for each in (first, second) if each]):
        raise ValueError("it is not a bbolt file of version 2")
    return max(found)


class Tree:
    """The file as of one commit."""

    def __init__(self, read: Read, meta: Meta) -> None:
        self.meta = meta
        self._read = read
        self.top = list(self._walk(meta.root, b"", None, set()))
        self.tables = {each.key: each for node in self.top for each in node.entries}

    def nodes(self, table: bytes, first: bytes = b"", last: bytes | None = None) -> Iterator[Node]:
        """A table's nodes that may hold a key from `first` to `last`, in order."""
        _, offset, size = self.tables[table]
        head = self._exactly(size, offset)
        if root := _TABLE.unpack_from(head)[0]:
            yield from self._walk(root, first, last, set())
        else:
            yield Node(0, 0, self._entries(head[_TABLE.size :], offset + _TABLE.size, size))

    def pairs(self, table: bytes) -> list[Pair]:
        return [(each.key, self.value(each)) for node in self.nodes(table) for each in node.entries]

    def cluster_version(self) -> str:
        """The series of etcd that all members run at least, as in 3.4.0."""
        return dict(self.pairs(b"cluster"))[b"clusterVersion"].decode()

    def value(self, entry: Entry) -> bytes:
        return self._exactly(entry.size, entry.offset)

    def _walk(self, page: int, first: bytes, last: bytes | None, seen: set[int]) -> Iterator[Node]:
        offset = page * self.meta.page_bytes
        data = self._exactly(self.meta.page_bytes, offset)
        own, kind, count, overflow = _HEADER.unpack_from(data)
        if own != page or page in seen or page + overflow >= self.meta.pages:
            raise ValueError(f"page {page} is not the one that the tree names")
        seen.add(page)
        size = (1 + overflow) * self.meta.page_bytes
        if kind == _LEAF:
            yield Node(page, 1 + overflow, self._entries(data, offset, size))
            return
        if kind != _BRANCH:
            raise ValueError(f"page {page} is neither a leaf nor a branch")
        yield Node(page, 1 + overflow, [])
        data = self._exactly(size, offset) if overflow else data
        slots = list(_slots(_BRANCH_SLOT, data, count))
        keys = [data[at + skip : at + skip + length] for at, (skip, length, _) in slots]
        for index, (_, (_, _, child)) in enumerate(slots):
            if index and last is not None and keys[index] > last:
                return
            if index + 1 == count or keys[index + 1] > first:
                yield from self._walk(child, first, last, seen)

    def _entries(self, data: bytes, offset: int, size: int) -> list[Entry]:
        """The entries of the leaf that begins with `data`. Values are large, and are not read."""
        count = _HEADER.unpack_from(data)[2]
        if len(data) < _HEADER.size + count * SLOT_BYTES:
            data = self._exactly(size, offset)
        entries = []
        for at, (_, skip, key_bytes, value_bytes) in _slots(_LEAF_SLOT, data, count):
            start, end = at + skip, at + skip + key_bytes
            if end + value_bytes > size:
                raise ValueError(f"the leaf at byte {offset} ends before its entries do")
            key = data[start:end] if end <= len(data) else self._exactly(key_bytes, offset + start)
            entries.append(Entry(key, offset + end, value_bytes))
        return entries

    def _exactly(self, size: int, offset: int) -> bytes:
        is_inside = offset + size <= self.meta.pages * self.meta.page_bytes
        if not is_inside or len(data := self._read(size, offset)) < size:
            raise ValueError(f"the file ends before byte {offset + size}")
        return data


def tree_in(file: IO[bytes]) -> Tree:
    """The file's B+tree, as of its newest commit."""
    read = partial(os.pread, file.fileno())
    return Tree(read, newest_meta(read))


def leaf(pairs: Sequence[Pair], *, of_tables: bool = False) -> tuple[bytes, list[Entry]]:
    """What follows a leaf's header, and its entries, with offsets from the start of the page."""
    slots, entries = [], []
    end = _HEADER.size + len(pairs) * SLOT_BYTES
    for index, (key, value) in enumerate(pairs):
        skip = end - _HEADER.size - index * SLOT_BYTES
        slots.append(_LEAF_SLOT.pack(_IS_TABLE * of_tables, skip, len(key), len(value)))
        entries.append(Entry(key, end + len(key), len(value)))
        end += len(key) + len(value)
    return b"".join([*slots, *(part for pair in pairs for part in pair)]), entries


def branch(children: Sequence[tuple[bytes, int]]) -> bytes:
    """What follows a branch's header, given each child's first key and page."""
    slots, skip = [], len(children) * SLOT_BYTES
    for key, page in children:
        slots.append(_BRANCH_SLOT.pack(skip, len(key), page))
        skip += len(key) - SLOT_BYTES
    return b"".join([*slots, *(key for key, _ in children)])


def pages_for(body: bytes, page_bytes: int) -> int:
    return -(-(_HEADER.size + len(body)) // page_bytes)


def header(page: int, pages: int, count: int, *, is_leaf: bool) -> bytes:
    return _HEADER.pack(page, _LEAF if is_leaf else _BRANCH, count, pages - 1)


def table(root: int) -> bytes:
    """The value under a table's name."""
    return _TABLE.pack(root, 0)


def meta_page(meta: Meta, page: int) -> bytes:
    fields = _META_FIELDS.pack(
        *(_MAGIC, _VERSION, meta.page_bytes, 0),
        *(meta.root, 0, _NO_FREE_LIST, meta.pages, meta.transaction),
    )
    whole = _HEADER.pack(page, _META, 0, 0) + fields + _CHECKSUM.pack(_fnv1a(fields))
    return whole.ljust(meta.page_bytes, b"\0")


def _meta(page: bytes) -> Meta | None:
    end = _HEADER.size + _META_FIELDS.size
    fields = page[_HEADER.size : end]
    if page[end : end + _CHECKSUM.size] != _CHECKSUM.pack(_fnv1a(fields)):
        return None
    magic, version, page_bytes, _, root, _, _, pages, transaction = _META_FIELDS.unpack(fields)
    is_known = (magic, version) == (_MAGIC, _VERSION)
    return Meta(transaction, page_bytes, root, pages) if is_known else None


def _slots(slot: struct.Struct, page: bytes, count: int) -> Iterator[tuple[int, tuple[int, ...]]]:
    end = _HEADER.size + count * SLOT_BYTES
    if len(page) < end:
        raise ValueError("a page has more entries than fit in it")
    found = slot.iter_unpack(page[_HEADER.size : end])
    return zip(range(_HEADER.size, end, SLOT_BYTES), found, strict=True)


def _fnv1a(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value
