"""The entries that a crash left on no note, made again from the log that wrote them.

A lone node's notes end with a *bookmark*: the store's last entry and its place in the log, as of
one commit. Replaying the log from there gives every later entry, byte for byte.
"""

import struct
from collections.abc import Mapping
from functools import partial
from itertools import takewhile
from pathlib import Path

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Entry, Tree
from fabricsearch.service.node.etcd_files.replay import Live, Replay, alarms_before, logged_after
from fabricsearch.service.node.etcd_files.revisions import is_deletion, key_in, revision_in
from fabricsearch.service.node.etcd_files.tables import compacted_in, place_in, tables_in

_PLACE = struct.Struct("=Q4x")
"""The name of the last entry follows."""
OF_A_NEW_STORE = _PLACE.pack(0)


def bookmark_of(tree: Tree) -> bytes:
    ending = [each.key for node in tree.nodes(HISTORY, b"\xff") for each in node.entries]
    return _PLACE.pack(place_in(tables_in(tree))) + max(ending, default=b"")


def changed_after(
    bookmark: bytes, tree: Tree, heads: Mapping[Entry, bytes], etcd_folder: Path
) -> dict[Entry, bytes]:
    """The later entries that are not as the log wrote them, with their right bytes.

    `heads` has all of the store's entries, in order. Raises as `errors.UNREADABLE` lists, if the
    log does not give just those.
    """
    (place,), name = _PLACE.unpack_from(bookmark), bookmark[_PLACE.size :]
    if not (later := [entry for entry in heads if entry.key > name]):
        return {}
    revision, last, tables = max(1, revision_in(name)), revision_in(later[-1].key), tables_in(tree)
    if compacted_in(tables) > revision:
        raise ValueError("the store has been compacted past its last note")
    logged, problem = logged_after(etcd_folder, place)
    live = _live(tree, {entry: head for entry, head in heads.items() if entry.key <= name})
    for alarms in alarms_before(logged, tables):
        replayed = Replay(revision, live, alarms).run(logged)
        made = list(takewhile(lambda each: revision_in(each.name) <= last, replayed))
        if [(x.name, len(x.data)) for x in made] == [(x.key, x.size) for x in later]:
            pairs = zip(later, made, strict=True)
            return {entry: new.data for entry, new in pairs if tree.value(entry) != new.data}
    raise ValueError(problem or "the log does not give the store's last entries")


def _live(tree: Tree, heads: Mapping[Entry, bytes]) -> Live:
    last = {key_in(head): entry for entry, head in heads.items()}
    return {key: partial(tree.value, x) for key, x in last.items() if not is_deletion(x.key)}
