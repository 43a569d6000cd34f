"""The store's file of a stopped member, brought up to date in place.

Leaves that are still right stay where they are. New ones go to pages that the last save does not
reach, so a draft that is cut short opens as that save left it.
"""

import contextlib
import errno
import logging
import mmap
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import chain
from pathlib import Path

from fabricsearch.service.node.etcd_files import bolt
from fabricsearch.service.node.etcd_files.bolt import HISTORY, Entry, Meta, Node, Pair, Tree
from fabricsearch.service.node.etcd_files.errors import GARBLED
from fabricsearch.service.node.etcd_files.tables import Tables

_LEAF_BYTES = 32 * 1024
"""A leaf is closed once it holds this much. On average, half of its last page is wasted."""
_CHILDREN = 100
_FREE, _USED = b"\0", b"\1"
log = logging.getLogger(__name__)


class Draft:
    """One thread at a time may use it, but any may `sync`.

    It stays sound after an OSError for lack of space, and after no other.
    """

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT, 0o600)
        self._read = partial(os.pread, self._file)
        self._held: dict[bytes, Entry] = {}
        self._leaves: dict[bytes, Node] = {}
        """By first key."""
        self._used = bytearray()
        self._searched: dict[int, int] = {}
        """For each length, the page before which no such run is free."""
        self._meta = Meta(0, mmap.PAGESIZE, 0, 2)
        try:
            self._load()
        except GARBLED as error:
            if os.fstat(self._file).st_size:
                log.warning("the old data is of no use: %s", error)
            os.ftruncate(self._file, 0)
            self._keep([], [])
        except OSError:
            self.close()
            raise

    def close(self) -> None:
        os.close(self._file)

    def sizes(self) -> dict[bytes, int]:
        return {key: entry.size for key, entry in self._held.items()}

    def lacking(self, sizes: Mapping[bytes, int]) -> list[bytes]:
        """The keys that the draft does not hold with these sizes."""
        held = self._held
        return [key for key, size in sizes.items() if key not in held or held[key].size != size]

    def values(self, keys: Iterable[bytes]) -> list[Pair]:
        """The keys and values that the draft holds among `keys`."""
        entries = (self._held[key] for key in keys if key in self._held)
        return [(key, self._read(size, offset)) for key, offset, size in entries]

    def add(self, pairs: Iterable[Pair]) -> None:
        """Write entries of the history, which are in order."""
        self._note(self._write_leaves(pairs))

    def sync(self) -> None:
        """Linux reports a lost write once, and goes on showing it from memory."""
        try:
            os.fdatasync(self._file)
        except OSError as error:
            raise OSError(errno.EIO, f"a write may be lost: {error.strerror}") from error

    def save(self, keys: Iterable[bytes], tables: Mapping[bytes, Sequence[Pair]]) -> None:
        """Make the file hold those of `keys` that it has, and the other tables. All else goes."""
        leaves = {HISTORY: list(self._leaves_of([key for key in keys if key in self._held]))}
        leaves |= {name: list(self._write_leaves(pairs)) for name, pairs in tables.items()}
        others = [node for name in tables for node in leaves[name]]
        roots = [(name, bolt.table(self._root(leaves[name], others))) for name in sorted(leaves)]
        others.append(top := self._write_leaf(roots, of_tables=True))
        pages = max(node.page + node.pages for node in chain(leaves[HISTORY], others))
        meta = Meta(self._meta.transaction + 1, self._meta.page_bytes, top.page, pages)
        self.sync()
        self._write(bolt.meta_page(meta, 0) + bolt.meta_page(meta, 1), 0)
        self.sync()
        os.ftruncate(self._file, pages * meta.page_bytes)
        self._meta = meta
        self._keep(leaves[HISTORY], others)

    def _load(self) -> None:
        tree = Tree(self._read, bolt.newest_meta(self._read))
        history = list(tree.nodes(HISTORY))
        others = [node for name in tree.tables if name != HISTORY for node in tree.nodes(name)]
        if os.fstat(self._file).st_size < tree.meta.pages * tree.meta.page_bytes:
            raise ValueError("its file was cut short")
        self._meta = tree.meta
        self._keep(history, [*tree.top, *others])

    def _keep(self, history: Sequence[Node], others: Sequence[Node]) -> None:
        self._used = bytearray(_USED * 2).ljust(self._meta.pages, _FREE)
        for page, pages, _ in chain(history, others):
            self._used[page : page + pages] = _USED * pages
        self._held, self._leaves, self._searched = {}, {}, {}
        self._note(history)

    def _note(self, leaves: Iterable[Node]) -> None:
        for node in leaves:
            self._held |= {entry.key: entry for entry in node.entries}
            if node.entries and node.pages:
                self._leaves[node.entries[0].key] = node

    def _leaves_of(self, keys: Sequence[bytes]) -> Iterator[Node]:
        """A leaf stays if it holds just the entries that come next. The others are written anew."""
        entries = [self._held[key] for key in keys]
        at = loose = 0
        while at < len(keys):
            node = self._leaves.get(keys[at])
            if node and node.entries == entries[at : at + len(node.entries)]:
                yield from self._move(entries[loose:at])
                yield node
                at = loose = at + len(node.entries)
            else:
                at += 1
        yield from self._move(entries[loose:])

    def _move(self, entries: Sequence[Entry]) -> Iterator[Node]:
        return self._write_leaves((key, self._read(size, offset)) for key, offset, size in entries)

    def _root(self, leaves: Sequence[Node], written: list[Node]) -> int:
        """Write the branches over `leaves`. bbolt needs each to have two children or more."""
        if not leaves:
            written.append(self._write_leaf([]))
            return written[-1].page
        level = [(node.entries[0].key, node.page) for node in leaves]
        while len(level) > 1:
            below, count, level = level, -(-len(level) // _CHILDREN), []
            for index in range(count):
                children = below[len(below) * index // count : len(below) * (index + 1) // count]
                written.append(self._place(bolt.branch(children), len(children), is_leaf=False))
                level.append((children[0][0], written[-1].page))
        return level[0][1]

    def _write_leaves(self, pairs: Iterable[Pair]) -> Iterator[Node]:
        run: list[Pair] = []
        size = 0
        for key, value in pairs:
            run.append((key, value))
            size += bolt.SLOT_BYTES + len(key) + len(value)
            if size >= _LEAF_BYTES:
                yield self._write_leaf(run)
                run, size = [], 0
        if run:
            yield self._write_leaf(run)

    def _write_leaf(self, pairs: Sequence[Pair], *, of_tables: bool = False) -> Node:
        body, entries = bolt.leaf(pairs, of_tables=of_tables)
        page, pages, _ = self._place(body, len(pairs), is_leaf=True)
        start = page * self._meta.page_bytes
        return Node(page, pages, [Entry(key, start + at, size) for key, at, size in entries])

    def _place(self, body: bytes, count: int, *, is_leaf: bool) -> Node:
        page_bytes = self._meta.page_bytes
        pages = bolt.pages_for(body, page_bytes)
        page = self._used.find(_FREE * pages, self._searched.get(pages, 0))
        page = len(self._used) if page < 0 else page
        self._used[page : page + pages] = _USED * pages
        self._searched[pages] = page + pages
        data = bolt.header(page, pages, count, is_leaf=is_leaf) + body
        self._write(data.ljust(pages * page_bytes, b"\0"), page * page_bytes)
        return Node(page, pages, [])

    def _write(self, data: bytes, offset: int) -> None:
        if os.pwrite(self._file, data, offset) < len(data):
            raise OSError(errno.ENOSPC, "the disk took only a part of a write")


def write_store(path: Path, pairs: Iterable[Pair], names: Iterable[bytes], tables: Tables) -> None:
    """Add entries to an etcd file, which may be empty, and make it hold just those named."""
    with contextlib.closing(Draft(path)) as draft:
        draft.add(pairs)
        draft.save(names, tables)
