"""Keep the writes that a full store refused from being applied after all.

etcd 3.4 saves the end of an alarm in its file, but its place in the log only with the next write.
From that place on, a store without the alarm would take what it had refused.
"""

import contextlib
from collections.abc import Sequence
from pathlib import Path

from fabricsearch.service.node.etcd_files.bolt import HISTORY, Tree
from fabricsearch.service.node.etcd_files.etcd_log import position_in, segments
from fabricsearch.service.node.etcd_files.log_entries import entries_after, request_in
from fabricsearch.service.node.etcd_files.replay import (
    ACTIVATE,
    DEACTIVATE,
    alarms_in,
    logged_after,
    switch,
)
from fabricsearch.service.node.etcd_files.revisions import KeyValue, is_deletion
from fabricsearch.service.node.etcd_files.tables import tables_in
from fabricsearch.store.etcd_messages import Message


def past_cleared_alarms(place: int, tree: Tree, etcd_folder: Path) -> int:
    """The first place from this one on that goes with the store's alarms.

    A store that lacks an alarm which stood at its place has applied the entry that cleared it.
    """
    later = [(x.index, request_in(x).alarm) for x in logged_after(etcd_folder, place)[0]]
    if all(alarm.action != DEACTIVATE for _, alarm in later):
        return place
    stored = alarms_in(tables_in(tree))
    earlier = _requests_up_to(place, etcd_folder)
    standing = set[int]()
    if not _has_last_put(earlier, tree):  # So an alarm is older than these entries.
        for _, alarm in reversed(later):
            if stored or alarm.action == DEACTIVATE:  # One that stands may be raised again.
                switch(standing, alarm, raising=DEACTIVATE)
    for request in earlier:
        switch(standing, request.alarm, raising=ACTIVATE)
    reached = place
    for position, alarm in later:
        if standing <= stored:
            break
        switch(standing, alarm, raising=ACTIVATE)
        reached = position
    return reached if standing <= stored else place


def _requests_up_to(place: int, etcd_folder: Path) -> list[Message]:
    """Those of its log file, and of the one before, as far as those can be read."""
    starts = sorted(at for at in map(position_in, segments(etcd_folder)) if at <= place)
    for start in starts[-2:]:
        with contextlib.suppress(ValueError, FileNotFoundError):
            last = {x.index: x for x in entries_after(etcd_folder, start) if x.index <= place}
            return [request_in(last[position]) for position in sorted(last)]
    return []


def _has_last_put(requests: Sequence[Message], tree: Tree) -> bool:
    """Whether one of them put the store's newest value, at which time no alarm stood."""
    entries = (each for node in tree.nodes(HISTORY) for each in node.entries)
    puts = (each for each in entries if not is_deletion(each.key))
    if not (newest := max(puts, key=lambda each: each.key, default=None)):
        return True
    last = KeyValue.FromString(tree.value(newest))
    operations = (x for each in requests for x in (each, *each.txn.success, *each.txn.failure))
    return any(x.put.key == last.key and x.put.value == last.value for x in operations)
