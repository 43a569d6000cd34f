"""What a store's file holds, in the forms in which nodes exchange it."""

from collections.abc import Sequence

import google_crc32c
import msgspec

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Pair, Tree
from fabricsearch.service.node.etcd_files.etcd_log import Snapshot
from fabricsearch.service.node.etcd_files.revisions import decoded
from fabricsearch.service.node.etcd_files.tables import compacted_in, place_in, tables_in
from fabricsearch.service.node.policy.report import LogEnd

Sum = tuple[bytes, int]
"""A key, and its value's checksum."""


class Contents(msgspec.Struct, frozen=True):
    """What a member's file holds, as of one commit."""

    sizes: dict[bytes, int]
    """Of the history's values, in order."""
    tables: dict[bytes, list[Pair]]
    """The others, whole."""
    snapshot: Snapshot | None
    """One of Raft's that is no later than the commit."""
    copied: bool = False
    """It may be another member's copy, so the two together outvote nobody."""
    origins: list[LogEnd] = []
    """If it is a copy, each term's last committed entry in its log as it first served."""

    @property
    def position(self) -> int:
        return place_in(self.tables)

    @property
    def last(self) -> bytes:
        return next(reversed(self.sizes), b"")

    @property
    def compaction_begun(self) -> int:
        return compacted_in(self.tables)

    @property
    def compaction_finished(self) -> int:
        return compacted_in(self.tables, finished=True)


def sums_of(pairs: Sequence[Pair]) -> list[Sum]:
    return [(key, google_crc32c.value(value)) for key, value in pairs]


def keys_of(pairs: Sequence[Pair]) -> list[Pair]:
    """The key that each entry wrote, of those that can be read."""
    return [(name, pair.key) for name, data in pairs if (pair := decoded(data)) is not None]


def contents_of(tree: Tree, snapshot: Snapshot | None) -> Contents:
    sizes = {key: size for node in tree.nodes(HISTORY) for key, _, size in node.entries}
    return Contents(sizes, tables_in(tree), snapshot)


def values_in(tree: Tree, keys: Sequence[bytes]) -> list[Pair]:
    wanted = set(keys)
    entries = (each for node in tree.nodes(HISTORY, keys[0], keys[-1]) for each in node.entries)
    return [(each.key, tree.value(each)) for each in entries if each.key in wanted]
