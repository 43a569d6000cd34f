"""A store's small tables, and damage in them, which no checksum covers and no comparison reads.

A fetch takes them from one peer, so one node's damage would become that of two.
"""

from collections.abc import Iterable, Mapping, Sequence
from itertools import pairwise, starmap
from pathlib import Path

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Pair, Tree, tree_in
from fabricsearch.service.node.etcd_files.errors import UNREADABLE
from fabricsearch.service.node.etcd_files.etcd_log import field
from fabricsearch.service.node.etcd_files.revisions import (
    history_in,
    is_whole_history,
    name_of,
    revision_in,
)

ROLES = b"authRoles"
PLACE = b"consistent_index"
_BEGUN, _FINISHED = b"scheduledCompactRev", b"finishedCompactRev"
Tables = Mapping[bytes, Sequence[Pair]]
_Tables = dict[bytes, list[Pair]]
NO_TABLES: Tables = dict.fromkeys(
    b"auth authRoles authUsers cluster lease members members_removed".split(), ()
)
"""Those of a store that no member has run on."""


def tables_in(tree: Tree) -> _Tables:
    """All but the history."""
    return {name: tree.pairs(name) for name in tree.tables if name != HISTORY}


def place_in(tables: Tables) -> int:
    """How far the store has applied its log. etcd 3.4 saves that only at a write or a snapshot."""
    return _noted(tables, PLACE)


def compacted_in(tables: Tables, *, finished: bool = False) -> int:
    """The revision of the last compaction that was begun, or finished."""
    return _noted(tables, _FINISHED if finished else _BEGUN)


def as_compacted(tables: Tables, revision: int) -> Tables:
    """For a new store that keeps no history up to that revision, and has no alarm."""
    marks = dict.fromkeys((_BEGUN, _FINISHED), name_of(revision)) if revision > 0 else {}
    meta = sorted((dict(tables.get(b"meta", ())) | marks).items())
    return {**tables, b"alarm": [], b"meta": meta}


def _noted(tables: Tables, name: bytes) -> int:
    return int.from_bytes(dict(tables.get(b"meta", ())).get(name, b"")[:8])


def flaw_in(tables: Tables) -> str | None:
    """What no sound store has.

    etcd ends at a role that it cannot decode, and counts revisions on from a finished compaction.
    """
    if compacted_in(tables, finished=True) > compacted_in(tables):
        return "it has finished a compaction that it never began"
    for name, role in tables.get(ROLES, ()):
        named = field(1, name)
        if role != named and (name.startswith(b"~") or not role.startswith(named)):
            return f"its role {name!r} is garbled"  # The nodes' own have nothing but a name.
    return None


def with_roles_of(others: Iterable[_Tables], tables: _Tables) -> _Tables:
    """The tables, with the roles of every sound copy.

    No role is ever deleted, and adding one again does nothing. So none that any has is wrong.
    """
    sound = [each for each in (tables, *others) if not flaw_in(each)]
    roles = {name: role for each in sound for name, role in each.get(ROLES, ())}
    return tables | {ROLES: sorted(roles.items())} if roles else tables


def flaw_of(tree: Tree) -> str | None:
    """Describe any corruption in the small tables, or in the recent revisions.

    etcd counts on from those revisions. Only a compaction leaves gaps in them.
    """
    tables = tables_in(tree)
    compacted = dict(tables[b"meta"]).get(_BEGUN, b"")[:8]
    names = [each.key for leaf in tree.nodes(HISTORY, compacted) for each in leaf.entries]
    for earlier, later in pairwise(names):
        before, revision = revision_in(earlier), revision_in(later)
        is_leap = later == names[-1] and revision > max(before, int.from_bytes(compacted)) + 1
        if later <= earlier or is_leap:
            return f"its revision {revision} does not follow {before}"
    return flaw_in(tables)


def is_garbled(store: Path) -> bool:
    """Whether a stopped member's file shows damage anywhere. It reads all of it."""
    try:
        with store.open("rb") as file:
            tree = tree_in(file)
            return bool(flaw_of(tree)) or not all(starmap(is_whole_history, history_in(tree)))
    except UNREADABLE:
        return True
