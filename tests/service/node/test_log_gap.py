"""Which of a peer's records a log that lags may take."""

import pytest

from fabricsearch.service.node.etcd_log import ENTRY, SNAPSHOT, STATE, LogEnd, numbers
from fabricsearch.service.node.log_gap import Gap
from fabricsearch.service.node.raft_log import RaftLog
from fabricsearch.service.node.remote import Withheld

OWN = RaftLog(1, 1, LogEnd(3, 7), 3, 5, None, {2: 1, 3: 7}, (), None)
"""Entries 1 to 6 are of term 2 and entry 7 of term 3. Five are known to be committed."""


def entries(term, first, last):
    return [(ENTRY, numbers(0, term, at)) for at in range(first, last + 1)]


def state(term, committed):
    return STATE, numbers(term, 0, committed)


def test_it_takes_only_committed_entries_that_it_lacks():
    gap = Gap(OWN)
    assert gap.filling([*entries(2, 5, 6), *entries(3, 7, 10), state(3, 8)]) == entries(3, 8, 8)
    later = [*entries(4, 9, 12), (SNAPSHOT, numbers(9, 4)), state(4, 11)]
    assert gap.filling(later) == [state(4, 5), *entries(4, 9, 11)]


def test_its_own_entry_that_was_never_committed_is_replaced():
    assert Gap(OWN).filling([*entries(2, 5, 8), state(4, 8)]) == entries(2, 7, 8)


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
