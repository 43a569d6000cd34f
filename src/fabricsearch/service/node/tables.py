"""Damage in a store's small tables, which no checksum covers and no comparison reads.

A fetch takes them from one peer, so one node's damage would become that of two.
"""

from collections import deque
from collections.abc import Mapping, Sequence

from fabricsearch.service.node.bolt import HISTORY, Pair, Tree
from fabricsearch.service.node.etcd_log import field

ROLES = b"authRoles"
_BEGUN = b"scheduledCompactRev"


def tables_in(tree: Tree) -> dict[bytes, list[Pair]]:
    """All but the history."""
    return {name: tree.pairs(name) for name in tree.tables if name != HISTORY}


def flaw_in(tables: Mapping[bytes, Sequence[Pair]]) -> str | None:
    """What no sound store has.

    etcd ends at a role that it cannot decode, and counts revisions on from a finished compaction.
    """
    notes = dict(tables.get(b"meta", ()))
    if notes.get(b"finishedCompactRev", b"")[:8] > notes.get(_BEGUN, b"")[:8]:
        return "it has finished a compaction that it never began"
    for name, role in tables.get(ROLES, ()):
        named = field(1, name)
        if role != named and (name.startswith(b"~") or not role.startswith(named)):
            return f"its role {name!r} is garbled"  # The nodes' own have nothing but a name.
    return None


def flaw_of(tree: Tree) -> str | None:
    """Also in its last entry, from which etcd counts on. Only a compaction leaves gaps."""
    tables = tables_in(tree)
    compacted = dict(tables[b"meta"]).get(_BEGUN, b"")[:8]
    names = (each.key[:8] for leaf in tree.nodes(HISTORY, compacted) for each in leaf.entries)
    if len(last_two := deque(map(int.from_bytes, names), maxlen=2)) == 2:
        before, last = last_two
        if not before <= last <= max(before, int.from_bytes(compacted)) + 1:
            return f"its last revision, {last}, does not follow {before}"
    return flaw_in(tables)
