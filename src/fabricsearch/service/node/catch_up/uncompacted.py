"""Tell an entry that one store has compacted from one that it has lost, by a store that has it.

A compaction drops deletions, and the entries that a later one of the same key replaces. It goes
from the oldest on, so a store that still has a replaced entry also has the one that replaced it.
"""

from collections.abc import Awaitable, Callable

from fabricsearch.service.node.etcd_files.bolt import Pair
from fabricsearch.service.node.etcd_files.contents import Contents
from fabricsearch.service.node.etcd_files.revisions import is_deletion, revision_in

KeysOf = Callable[[list[bytes]], Awaitable[list[Pair]]]
"""The key that each of these entries wrote, of those that the store still has."""
_AT_ONCE = 500


async def unreplaced(holder: Contents, keys_of: KeysOf, other: Contents) -> set[bytes]:
    """What `other` lacks, and `holder` would keep if it had compacted as far.

    It is empty if the lists alone show that, or if `holder` lags too far to tell.
    """
    done, goal = holder.compaction_finished, other.compaction_begun
    if not done < goal <= revision_in(holder.last):
        return set()
    names, last = [name for name in holder.sizes if revision_in(name) <= goal], other.last
    lacked = {name for name in names if name <= last and name not in other.sizes}
    lacked -= {name for name in lacked if is_deletion(name)}
    if not lacked:
        return lacked
    names = [name for name in names if name in lacked or revision_in(name) >= done]
    newest: dict[bytes, bytes] = {}
    # Backwards, so that a compaction meanwhile cannot make a replaced entry seem the newest.
    for end in range(len(names), 0, -_AT_ONCE):
        for name, key in reversed(await keys_of(names[max(0, end - _AT_ONCE) : end])):
            newest.setdefault(key, name)
    return lacked.intersection(newest.values())
