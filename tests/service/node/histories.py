"""Random histories of Raft, with disks that go back and an operator who trusts any majority.

Between outages the started nodes follow Raft, and lose messages. `decide` says who may start, and
whose data is replaced. A write is confirmed once a majority has applied it.
"""

import copy
import random
from collections import Counter
from dataclasses import dataclass, field
from itertools import count, pairwise
from typing import NamedTuple

from fabricsearch.service.node.policy.decide import Fence, Inherit, View, Vouch, decide
from fabricsearch.service.node.policy.eras import TERMS, Era, era_of
from fabricsearch.service.node.policy.outage import Sight
from fabricsearch.service.node.policy.report import LogEnd
from tests.service.node.model import Broken
from tests.service.node.test_decide import disks, empty, held, roster


class Entry(NamedTuple):
    term: int
    id: int
    writes: bool = False
    record: Era | None = None

    def __deepcopy__(self, _):
        return self


@dataclass(eq=False)
class Disk:
    log: list = field(default_factory=list)
    terms: set = field(default_factory=lambda: {0})
    applied: int = 0
    committed: int = 0
    """As noted on the disk, which happens only with a later entry."""
    purged: int = 0
    is_garbled: bool = False

    @property
    def term(self):
        return max(self.terms)

    @property
    def end(self):
        return LogEnd(self.log[-1].term, len(self.log))

    @property
    def eras(self):
        found = {number: Era(number, 0) for number in range(1, era_of(self.end.term) + 1)}
        for at, (one, later) in enumerate(pairwise(self.log), 1):
            for number in range(era_of(one.term) + 1, era_of(later.term) + 1):
                found |= {number: Era(number, at, None, one.term)} if at > self.purged else {}
            found |= {later.record.number: later.record} if later.record else {}
        return tuple(found.values())


class History:
    def __init__(self, seed, *, has_bad_disks=True):
        self._random, self._ids, self._has_bad_disks = random.Random(seed), count(1), has_bad_disks
        self._names = self._random.choice(["abc", "abc", "abcd", "abcde"])
        self._majority = roster(self._names).majority
        self._disks = {name: Disk([Entry(1, 0)], {1}, 1, 1) for name in self._names}
        self._copies = copy.deepcopy(self._disks)
        self._confirmed, self._running = set(), []
        self.seen = Counter()

    def run(self):
        """Raises Broken if a node drops a write that it helped to confirm, and the others lack."""
        self._running = [*self._names]
        for _ in range(5):
            for _ in range(self._random.randint(0, 5) * (len(self._running) >= self._majority)):
                self._lead()
            self._harm()
            self._gather()
        return self.seen

    def _some(self, names, least):
        return self._random.sample([*names], self._random.choice([least, least, len(names)]))

    def _lead(self):
        voters = [self._disks[name] for name in self._some(self._running, self._majority)]
        leader, term = max(voters, key=lambda x: x.end), max(x.term for x in voters) + 1
        for each in voters:
            each.terms.add(term)
        self._append(leader, Entry(term, next(self._ids)))
        reach = self._random.choice([0, 0.5, 0.9])
        for _ in range(self._random.randint(0, 8)):
            for disk in [*voters, self._disks[self._random.choice(self._running)]]:
                if disk is not leader and disk.term <= term and self._random.random() < reach:
                    self._send(leader, disk)
            if leader.log[leader.applied - 1].term == term:
                self._return(leader)
            self._propose(leader)
            if self._random.random() < 0.2:
                name = self._random.choice(self._names)
                self._copies[name] = copy.deepcopy(self._disks[name])

    def _append(self, disk, *entries):
        disk.log, disk.committed = [*disk.log, *entries], disk.applied

    def _propose(self, leader):
        """Nothing is written in an era before its record has been applied."""
        at, record = next(self._ids), next((x for x in leader.eras if x.to is None), None)
        may_write = not any(each.record for each in leader.log[leader.applied :])
        writes = bool(record) or (may_write and self._random.random() < 0.7)
        if not record or self._random.random() < 0.5:
            self._append(leader, Entry(leader.term, at, writes, record and record._replace(to=at)))
        else:
            self._append(leader, Entry(leader.term, at))

    def _send(self, leader, disk):
        shared = sum(ours == theirs for ours, theirs in zip(leader.log, disk.log, strict=False))
        upto = self._random.choice([len(leader.log), self._random.randint(shared, len(leader.log))])
        disk.terms.add(leader.term)
        disk.applied = max(disk.applied, min(leader.applied, upto))
        if upto > shared:
            disk.log = disk.log[:shared]
            self._append(disk, *leader.log[shared:upto])
        running, last = [self._disks[name] for name in self._running], leader.log[upto - 1]
        holders = sum(each.log[upto - 1 : upto] == [last] for each in running)
        if last.term == leader.term and holders >= self._majority:
            leader.applied = max(leader.applied, upto)
        marks = sorted(each.applied * (each.term == leader.term) for each in running)
        applied = leader.log[: marks[-self._majority]]
        if sum(bool(each.record) for each in applied) == era_of(leader.term):
            self._confirmed |= {each for each in applied if each.writes and not each.record}

    def _harm(self):
        for name, disk in self._disks.items() if self._has_bad_disks else ():
            chance = self._random.random()
            if chance < 0.2:
                self._disks[name] = copy.deepcopy(self._copies[name])
            elif chance < 0.3:
                self._disks[name], self._copies[name] = Disk(), Disk()
            elif chance < 0.4:
                disk.purged = disk.committed + 3
            elif chance < 0.43:
                disk.is_garbled = bool(disk.log)

    def _report(self, name, **fields):
        disk = self._disks[name]
        if not disk.log:
            return empty(name, roster(self._names), **fields)
        members = roster(self._names, 1, eras=disk.eras)
        if disk.is_garbled:
            return empty(name, roster=members, is_cut=True, whole=False, **fields)
        writes = [at for at, each in enumerate(disk.log, 1) if each.writes and at > disk.committed]
        return held(
            name,
            members=members,
            log=disk.end,
            term=disk.term,
            committed=disk.committed,
            last_write=max(writes, default=0),
            saved_term=disk.log[max([disk.committed, *writes]) - 1].term,
            heard=max(each for each in disk.terms if each // TERMS == disk.end.term // TERMS),
            **fields,
        )

    def _gather(self):
        """Some node is away. With all in sight no era begins, which allows for one bad disk."""
        size = self._random.randrange(self._majority, len(self._names))
        names, self._running = self._random.sample([*self._names], size), []
        for _ in range(2):
            reports = [self._report(name, trusted=disks(names)) for name in names]
            for me in reports:
                match decide(View(me=me, peers=[x for x in reports if x != me], fetched=True)):
                    case Fence(term):
                        self._disks[me.name].terms.add(term)
                    case Vouch() | Inherit():
                        self._replace(me.name, self._disks[Sight(reports).newest.name])

    def _return(self, leader):
        records = tuple(each.record for each in leader.log[: leader.applied] if each.record)
        agreed = roster(self._names, leader.applied, eras=records)
        for name in self._names:
            if name not in self._running and self._random.random() < 0.3:
                me = self._report(name)
                step = decide(View(me=me, agreed=agreed, agreed_term=leader.term, fetched=True))
                if isinstance(step, Inherit):
                    self.seen["rejoined"] += 1
                    self._replace(name, leader)
                elif "stays out" in step.reason:
                    self._note_why(self._disks[name], me, leader)

    def _note_why(self, disk, report, leader):
        last = max(each.term for each in leader.log if era_of(each.term) <= report.era)
        if self._lost(disk, leader):
            self.seen["kept a copy"] += 1
        elif disk.log[-1] in leader.log and report.heard <= last:
            self.seen["out, though only behind"] += 1

    def _lost(self, disk, donor):
        return self._confirmed.intersection(disk.log[: disk.applied]).difference(donor.log)

    def _replace(self, name, donor):
        if lost := self._lost(self._disks[name], donor):
            raise Broken(f"{lost} is dropped by {self._report(name)}")
        self._disks[name] = copy.deepcopy(donor)
        self._running = sorted({*self._running, name})
