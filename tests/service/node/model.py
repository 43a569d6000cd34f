"""A small model of an outage, in which `decide` takes every step in every order.

There is one history, and each log is a prefix of it. Raft is the rule by which a member is elected:
by a majority of the voters in its own log, none of which has a longer one. A member that has just
started knows its last entry to be committed, or only the one before.

`memberships.py` extends it to every history of changing the nodes.
"""

import itertools
from collections import defaultdict
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.service.node.policy import decide as steps
from fabricsearch.service.node.policy.address import Address, Member
from fabricsearch.service.node.policy.eras import TERMS
from fabricsearch.service.node.policy.report import LogEnd, Report, Roster, majority_of

TERM = 2
OFF, HELD, PAUSED, RUNNING = "off", "held", "paused", "running"
SOUND = ""
OLD, EMPTY, DAMAGED = "old", "empty", "damaged"


class Node(NamedTuple):
    length: int
    committed: int
    remembered: int
    mode: str = HELD
    harm: str = SOUND
    fenced: bool = False


class Broken(AssertionError):
    pass


@cache
def member(name):
    return Member.of(name, "life", Address(name, 7400), tls=False)


class Model:
    """`history` has the voters after each entry. A repeat is a write, and any other a change."""

    def __init__(self, history, decide=steps.decide, bad_disks=1):
        self.history, self._decide, self._bad_disks = history, decide, bad_disks
        self.names = self.planned = sorted({*"".join(history)})
        self._kinds = [[name in voters for voters in history] for name in self.names]
        self._is_large = len(self.names) > 3 and len({*history}) > 1
        """Then all remember only the first members, one may be late, and all lose power at once."""
        self.report = cache(self._report)

    def check(self):
        """Returns the number of states. Raises Broken on a loss, or on a wait that has no end."""
        explored = [self._explore(saved, found) for saved, found in self._outages().items()]
        for state in (state for _, stuck in explored for state in stuck):
            raise Broken(f"a hang: {self._describe(state)}")
        return sum(count for count, _ in explored)

    def roster(self, length):
        return Roster(length, tuple(map(member, self.history[max(length, 1) - 1])))

    def _outages(self):
        """By how much was saved: all disks that a run can leave, with up to `bad_disks` harmed."""
        found, lengths = defaultdict(set), range(1, len(self.history) + 1)
        for logs in itertools.product(lengths, repeat=len(self.names)):
            saved = self._saved(logs)
            if max(logs) > saved + 1:
                continue
            for lag, is_stale in itertools.product((0, 1), {True, self._is_large}):
                nodes = [_node(length, saved, lag, is_stale) for length in logs]
                for disks in self._harmed(nodes, saved, self._bad_disks):
                    found[saved].update(map(self._canonical, self._as_they_return(disks)))
        return found

    def _saved(self, logs):
        """An entry is committed by a majority of the voters before it."""
        saved = 1
        while saved < len(self.history):
            voters = self.history[saved - 1]
            holders = [n for n, length in zip(self.names, logs, strict=True) if length > saved]
            if len({*holders} & {*voters}) < majority_of(len(voters)):
                break
            saved += 1
        return saved

    def _harmed(self, nodes, saved, most, first=0):
        yield nodes
        voters = self.history[saved - 1]
        for at in range(first, len(nodes)) if most else ():
            others = (n for i, n in enumerate(nodes) if i != at and self.names[i] in voters)
            if any(other.length >= saved and not other.harm for other in others):
                harmed = [Node(0, 0, 0, harm=EMPTY), nodes[at]._replace(harm=DAMAGED)]
                harmed += [Node(old, old, old, harm=OLD) for old in range(1, nodes[at].length)]
                for each in harmed:
                    disks = [*nodes[:at], each, *nodes[at + 1 :]]
                    yield from self._harmed(disks, saved, most - 1, at + 1)

    def _as_they_return(self, nodes):
        """All held with any two late, or all that can be proven running with any one late."""
        for count in range(2 if self._is_large else 3):
            for late in itertools.combinations(range(len(nodes)), count):
                yield [x._replace(mode=OFF) if at in late else x for at, x in enumerate(nodes)]
                if count < 2:
                    yield [
                        x._replace(mode=OFF if at in late else HELD if x.harm else RUNNING)
                        for at, x in enumerate(nodes)
                    ]

    def _canonical(self, nodes):
        """Nodes that join and leave together are interchangeable."""
        return tuple(node for _, node in self._in_kinds(nodes))

    def _in_kinds(self, nodes):
        for kind, group in itertools.groupby(zip(self._kinds, nodes, strict=False), lambda x: x[0]):
            yield from ((kind, node) for node in sorted(node for _, node in group))

    def _explore(self, saved, starts):
        seen, queue, leads_to, working = set(starts), list(starts), defaultdict(list), []
        while queue:
            state = queue.pop()
            self._check_safe(state, saved)
            if leaders := self._electable(state, lambda node: node.mode == RUNNING):
                self._check_rejoining(state, leaders[0], saved)
                working.append(state)
                continue
            decided = [self._canonical(each) for each in self._steps(state)]
            for each in decided:
                leads_to[each].append(state)
            for each in {*decided, *map(self._canonical, self._faults(state))} - seen:
                seen.add(each)
                queue.append(each)
        recovers = set(working)
        while working:
            found = {*leads_to[working.pop()]} - recovers
            recovers |= found
            working += found
        return len(seen), list(filter(self._must_recover, seen - recovers))

    def _must_recover(self, state):
        """With a node away, the others go on if all but one of them can prove their disks."""
        is_steady_five = {*map(len, self.history)} == {5}
        spare = is_steady_five and sum(node.mode == HELD for node in state) <= 1
        is_lone = any(len(self.history[x.committed - 1]) == 1 for x in state if x.length)
        may_be_only_copy = is_lone and any(node.harm for node in state)
        return sum(node.mode == OFF for node in state) <= spare and not may_be_only_copy

    def _check_safe(self, state, saved):
        """A node that is late may yet come with its proof."""

        def may_vote(node):
            return node.mode in (PAUSED, RUNNING) or (node.mode == OFF and not node.harm)

        if any(node.length < saved for node in self._electable(state, may_vote)):
            raise Broken(f"a loss: {saved} entries were saved; {self._describe(state)}")
        if not any(node.length >= saved and node.harm != DAMAGED for node in state):
            raise Broken(f"a loss: the last copy is gone; {self._describe(state)}")

    def _electable(self, state, may_vote):
        able = {
            name: node
            for name, node in zip(self.names, state, strict=True)
            if may_vote(node) and node.harm != DAMAGED
        }
        return [
            node
            for name, node in able.items()
            if name in (voters := self.history[max(node.committed, 1) - 1])
            and sum(each in able and able[each].length <= node.length for each in voters)
            >= majority_of(len(voters))
        ]

    def _check_rejoining(self, state, leader, saved):
        """Beside a majority, a held voter takes all that was saved, and changes no member."""
        agreed = Roster(leader.length + 1, self.roster(leader.length).members)
        for at, node in enumerate(state):
            if node.mode == HELD and agreed.find(self.names[at]):
                step = self._decide(self._view(state, at, agreed=agreed, agreed_term=TERM))
                if not (isinstance(step, steps.Inherit) and step.floor > (TERM, saved)):
                    raise Broken(f"{step} beside a majority: {self._describe(state)}")

    def _steps(self, state):
        for at, node in enumerate(state):
            if node.mode != OFF and (after := self._after_step(state, at)) != node:
                yield [*state[:at], after, *state[at + 1 :]]

    def _after_step(self, state, at):
        node = state[at]
        match self._decide(self._view(state, at)):
            case steps.Start():
                return node._replace(mode=RUNNING)
            case steps.Pause() | steps.Vouch():
                return node._replace(mode=PAUSED)
            case steps.Fence():
                return node._replace(fenced=True)
            case steps.Inherit(floor=floor):
                donors = [x for x in state if x.mode in (HELD, PAUSED) and x.harm != DAMAGED]
                donor = max(x for x in donors if x.length == floor.position)
                return donor._replace(mode=PAUSED, remembered=node.remembered, harm=SOUND)
            case steps.Wait():
                return node
            case step:
                raise Broken(f"{step} without a majority: {self._describe(state)}")

    def _faults(self, state):
        """Any node loses power and starts again, or one that was late arrives."""
        yield [node if node.mode == OFF else node._replace(mode=HELD) for node in state]
        for at, node in enumerate(state):
            if self._is_large and node.mode != OFF:
                continue
            modes = [HELD, PAUSED] if node.mode == OFF and not node.harm else [HELD]
            for mode in modes:
                yield [*state[:at], node._replace(mode=mode), *state[at + 1 :]]

    def _view(self, state, at, **more):
        shown = [self.report(n, x) for n, x in zip(self.names, state, strict=True) if x.mode != OFF]
        me = self.report(self.names[at], state[at])
        peers = [each for each in shown if each is not me]
        if self._is_trusted(state):
            me = replace(me, trusted=tuple((each.name, each.disk) for each in shown))
        known = {"planned": self.planned, "fetched": True, "waited_s": steps.PATIENCE_S}
        return steps.View(me=me, peers=peers, **known, **more)

    def _is_trusted(self, state):
        """The operator may be needed only by two voters that are both in sight without a proof."""
        logs = [node for node in state if node.mode != OFF and node.harm != DAMAGED]
        length, committed, *_ = max(logs, default=Node(0, 0, 0))
        voters = {*self.history[max(committed, 1) - 1], *self.history[max(length, 1) - 1]}
        modes = [node.mode for name, node in zip(self.names, state, strict=True) if name in voters]
        return modes == [HELD, HELD]

    def _report(self, name, node):
        shown = {}
        if node.length:
            certain, last = self.roster(node.committed), self.roster(node.length)
            shown = {
                "log": LogEnd(TERM, node.length),
                "term": TERMS if node.fenced else TERM,
                "committed": node.committed,
                "rosters": (last,) if certain.members == last.members else (certain, last),
                "whole": node.harm != DAMAGED,
            }
        return Report(
            cluster="x",
            name=name,
            address=member(name).address,
            roster=self.roster(node.remembered),
            reached=node.remembered,
            peer_url=member(name).peer_url if node.length else None,
            held=node.mode == HELD,
            paused=node.mode == PAUSED,
            **shown,
        )

    def _describe(self, state):
        return "; ".join(f"{name}: {node}" for name, node in zip(self.names, state, strict=True))


def _node(length, saved, lag, is_stale):
    committed = max(1, min(length - lag, saved))
    return Node(length, committed, 1 if is_stale else committed)
