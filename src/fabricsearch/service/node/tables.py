"""Damage in a store's small tables, which no checksum covers and no comparison reads.

A fetch takes them from one peer, so one node's damage would become that of two.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise

from fabricsearch.service.node.bolt import HISTORY, Pair, Tree
from fabricsearch.service.node.etcd_log import field

ROLES = b"authRoles"
_BEGUN = b"scheduledCompactRev"
_Tables = dict[bytes, list[Pair]]


def tables_in(tree: Tree) -> _Tables:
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


def with_roles_of(others: Iterable[_Tables], tables: _Tables) -> _Tables:
    """No role is ever deleted, and adding one again does nothing. So none that any has is wrong."""
    sound = [each for each in (tables, *others) if not flaw_in(each)]
    roles = {name: role for each in sound for name, role in each.get(ROLES, ())}
    return tables | {ROLES: sorted(roles.items())} if roles else tables


def flaw_of(tree: Tree) -> str | None:
    """Also in its recent revisions, from which etcd counts on. Only a compaction leaves gaps."""
    tables = tables_in(tree)
    compacted = dict(tables[b"meta"]).get(_BEGUN, b"")[:8]
    names = [each.key for leaf in tree.nodes(HISTORY, compacted) for each in leaf.entries]
    for earlier, later in pairwise(names):
        before, revision = int.from_bytes(earlier[:8]), int.from_bytes(later[:8])
        is_leap = later == names[-1] and revision > max(before, int.from_bytes(compacted)) + 1
        if later <= earlier or is_leap:
            return f"its revision {revision} does not follow {before}"
    return flaw_in(tables)
