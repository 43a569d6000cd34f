"""Which of a peer's records a log that lags may take."""

import pytest

from fabricsearch.service.node.etcd_files.etcd_log import (
    CHANGE,
    ENTRY,
    SNAPSHOT,
    STATE,
    NewLog,
    numbers,
)
from fabricsearch.service.node.etcd_files.gap import Gap
from fabricsearch.service.node.etcd_files.raft_log import RaftLog, read_log
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.report import LogEnd

OWN = RaftLog(1, 1, LogEnd(3, 7), 3, 5, None, {2: 1, 3: 7}, (), None, vote=9)
"""Entries 1 to 6 are of term 2 and entry 7 of term 3. Five are known to be committed."""


def entries(term, first, last):
    return [(ENTRY, numbers(0, term, at)) for at in range(first, last + 1)]


def change(term, position):
    return ENTRY, numbers(CHANGE, term, position)


def state(term, committed, vote=0):
    return STATE, numbers(term, vote, committed)


def test_it_takes_only_committed_entries_that_it_lacks():
    gap = Gap(OWN)
    first = [*entries(2, 5, 6), *entries(3, 7, 10), state(3, 8)]
    assert gap.filling(first) == [*entries(3, 8, 8), state(3, 8, OWN.vote)]
    later = [*entries(4, 9, 12), (SNAPSHOT, numbers(9, 4)), state(4, 11)]
    assert gap.filling(later) == [state(4, 8), *entries(4, 9, 11), state(4, 11)]


def test_its_own_entry_that_was_never_committed_is_replaced():
    gained = Gap(OWN).filling([*entries(2, 5, 8), state(4, 8)])
    assert gained == [*entries(2, 7, 8), state(3, 8, OWN.vote)]


def test_its_log_is_never_left_shorter_than_it_was():
    """It would then pass for an old disk's."""
    gap = Gap(OWN._replace(end=LogEnd(3, 9)))
    assert gap.filling([*entries(2, 5, 8), state(4, 8)]) == []
    assert gap.filling([*entries(2, 9, 9), state(4, 9)]) == [*entries(2, 7, 9), state(3, 9, 9)]


def test_a_change_of_members_is_added_only_once_all_before_it_is_noted_as_committed():
    """A member counts votes by the changes that it has applied, and may lag by one at most."""
    theirs = [*entries(2, 5, 6), *entries(3, 7, 7), change(3, 8), change(3, 9), *entries(3, 10, 10)]
    assert Gap(OWN).filling([*theirs, state(3, 10)]) == [
        state(3, 7, OWN.vote),
        change(3, 8),
        state(3, 8, OWN.vote),
        change(3, 9),
        *entries(3, 10, 10),
        state(3, 10, OWN.vote),
    ]


def test_a_log_is_read_with_its_vote(tmp_path):
    new = NewLog(tmp_path, 1, 1, None)
    new.add([(SNAPSHOT, numbers(0, 0)), *entries(2, 1, 3), state(2, 3, vote=2**63 + 9)])
    assert read_log(tmp_path).vote == 2**63 + 9


@pytest.mark.parametrize(
    ("records", "words"),
    [
        (entries(2, 6, 9), "too late"),
        ([*entries(4, 5, 9), state(4, 9)], "another history"),
        ([*entries(2, 5, 9), (SNAPSHOT, numbers(9, 4)), state(4, 9)], "took a copy"),
    ],
)
def test_a_log_that_does_not_go_on_from_its_own_is_refused(records, words):
    with pytest.raises(Withheld, match=words):
        Gap(OWN).filling(records)
