"""Logs from made-up runs of Raft fill each other, and the write is cut short at every record."""

import random
from dataclasses import dataclass, field

import pytest

from fabricsearch.service.node.etcd_files.etcd_log import (
    CHANGE,
    ENTRY,
    STATE,
    leading_numbers,
    numbers,
)
from fabricsearch.service.node.etcd_files.gap import Gap
from fabricsearch.service.node.etcd_files.raft_log import RaftLog
from fabricsearch.service.node.policy.report import LogEnd


@dataclass
class Log:
    """As etcd reads its records. An entry is a type and a term."""

    records: list = field(default_factory=list)
    entries: list = field(default_factory=list)
    term: int = 0
    vote: int = 0
    committed: int = 0

    def add(self, kind, data):
        first, second, third = leading_numbers(data)[0].values()
        self.records.append((kind, data))
        if kind == STATE:
            self.term, self.vote, self.committed = first, second, third
        else:
            assert third <= len(self.entries) + 1
            self.entries[third - 1 :] = [(first, second)]

    def end(self):
        return LogEnd(self.entries[-1][1] if self.entries else 0, len(self.entries))

    def open_changes(self):
        return sum(kind == CHANGE for kind, _ in self.entries[self.committed :])

    def follow(self, leader, count):
        for at, entry in enumerate(leader.entries[:count]):
            if self.entries[at : at + 1] != [entry]:
                self.add(ENTRY, numbers(*entry, at + 1))
        vote = self.vote if self.term == leader.term else 0
        committed = max(self.committed, min(count, leader.committed))
        self.add(STATE, numbers(leader.term, vote, committed))

    def as_read(self):
        firsts = {term: at for at, (_, term) in reversed([*enumerate(self.entries, 1)])}
        return RaftLog(
            1, 1, self.end(), self.term, self.committed, None, firsts, (), None, self.vote
        )


def lead(dice, leader, logs):
    for _ in range(dice.randint(1, 6)):
        is_change = leader.committed == len(leader.entries) and dice.random() < 0.6
        leader.add(ENTRY, numbers(CHANGE * is_change, leader.term, len(leader.entries) + 1))
        end = len(leader.entries)
        for log in dice.sample(logs, dice.randint(0, 4)):
            log.follow(leader, dice.choice([end, end, dice.randint(0, end)]))
        if sum(log.end() == leader.end() for log in logs) >= 3:
            leader.add(STATE, numbers(leader.term, leader.vote, end))


def run(dice):
    logs = [Log() for _ in range(5)]
    for term in range(1, 12):
        voters = dice.sample(logs, 3)
        for voter in voters:
            voter.add(STATE, numbers(term, 100 + term, voter.committed))
        lead(dice, max(voters, key=Log.end), logs)
    return logs


def fill(dice, own, peer):
    before, gap = Log(**vars(own) | {"entries": [*own.entries]}), Gap(own.as_read())
    history, step = peer.entries[: peer.committed], dice.randint(1, 30)
    for first in range(0, len(peer.records), step):
        for record in gap.filling(peer.records[first : first + step]):
            term, committed = own.term, own.committed
            own.add(*record)
            assert own.term >= max(term, own.end().term)
            assert own.vote == (before.vote if own.term == before.term else 0)
            assert committed <= own.committed <= len(own.entries)
            assert own.entries == before.entries or own.entries == history[: len(own.entries)]
            assert own.entries[: own.committed] == history[: own.committed]
            assert own.open_changes() <= max(1, before.open_changes())
        assert len(own.entries) >= len(before.entries)
    assert own.entries == history


@pytest.mark.parametrize("seed", range(4))
def test_a_filled_log_keeps_the_rules_of_raft_wherever_it_is_cut_short(seed):
    dice, replaced = random.Random(seed), 0
    for _ in range(150):
        logs = run(dice)
        own, peer = min(logs, key=Log.end), max(logs, key=lambda log: log.committed)
        if peer.committed > len(own.entries):
            replaced += own.entries != peer.entries[: len(own.entries)]
            fill(dice, own, peer)
    assert replaced
