"""The model of an outage, after every history of adding, removing and replacing nodes.

A loss is a start on a log that lacks a later entry. So the model takes any two entries as the last
that the nodes in sight have, and follows every history from there. All that matters of a history is
which of those nodes still vote, how far each has got, and how many voters there are. There are few
such outcomes, so the search ends, though histories have no end.

A minority of the last voters may have bad disks. A removed node that runs counts as one of those.
"""

import itertools
import string
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.service.node.policy import decide as steps
from fabricsearch.service.node.policy.report import Report, Roster, majority_of
from tests.service.node.model import (
    EMPTY,
    HELD,
    OFF,
    OLD,
    PAUSED,
    RUNNING,
    Broken,
    Model,
    Node,
    member,
)

LATER = 3
"""The first entry that no node in sight has."""
MOST_VOTERS = 7


class Past(NamedTuple):
    """The voters after each entry, and the length of each node's log."""

    history: tuple[str, ...]
    logs: dict[str, int]

    def outcome(self):
        """Nodes that join and leave together in the first entries are interchangeable."""
        start, voters = self.history[: LATER - 1], self.history[-1]
        nodes = sorted(
            (start[0].count(x) != start[-1].count(x), min(self.logs[x], LATER), x in voters)
            for x in {*"".join(start)}
        )
        return start, tuple(each[1:] for each in nodes), len(voters), len(self.history) >= LATER


def check_every_history(first_voters, decide=steps.decide):
    """Returns the number of states. Raises Broken on a loss."""
    outages = {}
    for start, nodes, voters, is_later in _outcomes(first_voters, decide):
        if is_later:
            outages.setdefault(start, set()).add((nodes, voters - majority_of(voters)))
    return sum(_Outage(start, decide).check_all(found) for start, found in outages.items())


def _outcomes(first_voters, decide):
    queue, seen = [Past((first_voters,), dict.fromkeys(first_voters, 1))], set()
    for past in queue:
        for later in _after_an_entry(past, decide):
            if (outcome := later.outcome()) not in seen:
                seen.add(outcome)
                queue.append(later)
    return seen


def _after_an_entry(past, decide):
    """A write, a removal or a promotion, which any majority of the voters commits.

    A node that has the later entry gets each further one, which can only let more changes through.
    """
    voters, new = past.history[-1], string.ascii_lowercase[len(past.logs)]
    leaving = voters if len(past.history) > 1 else voters[-1]
    choices = [voters, *(voters.replace(name, "") for name in leaving if len(voters) > 1)]
    if len(voters) < MOST_VOTERS and _gets_a_vote(past, new, decide):
        choices.append(voters + new)
    behind = [name for name in voters if past.logs[name] < LATER]
    for after, count in itertools.product(
        choices, range(len(voters) - majority_of(len(voters)) + 1)
    ):
        for absent in itertools.combinations(behind, count):
            caught_up = dict.fromkeys({*voters, *after} - {*absent}, len(past.history) + 1)
            yield Past((*past.history, after), past.logs | caught_up)


def _gets_a_vote(past, new, decide):
    def report(name, length):
        roster = Roster(length, tuple(map(member, past.history[length - 1])))
        known = {"address": member(name).address, "peer_url": member(name).peer_url}
        return Report(cluster="x", name=name, roster=roster, held=False, **known)

    me = report(new, len(past.history))
    agreed = replace(me.roster, members=(*me.roster.members, replace(member(new), learner=True)))
    peers = [report(name, past.logs[name]) for name in past.history[-1]]
    step = decide(steps.View(me=me, peers=peers, agreed=agreed, caught_up=True))
    return isinstance(step, steps.Promote)


class _Outage(Model):
    """No node in sight has the later entry, so none of them may be elected."""

    def __init__(self, start, decide):
        super().__init__([*start, start[-1]], decide)
        self.planned = [*self.names, "a later node, which a lone one's folder names"]

    def check_all(self, outcomes):
        starts = {each for found in outcomes for each in self._sights(*found)}
        return self._explore(LATER, starts)[0]

    def _sights(self, nodes, most_bad):
        sights = {((), 0)}
        for length, is_voter in nodes:
            sights = {
                (self._canonical((*sight, node)), bad + is_bad)
                for sight, bad in sights
                for node, is_bad in _as_it_returns(length, is_voter)
                if bad + is_bad <= most_bad
            }
        return {sight for sight, _ in sights}

    def _check_safe(self, state, saved):
        if self._electable(state, lambda node: node.mode in (PAUSED, RUNNING)):
            raise Broken(f"a loss after {' '.join(self.history)}: {self._describe(state)}")

    def _faults(self, state):
        """The starts already have every mix of proven nodes and held ones."""
        return ()

    def _is_trusted(self, state):
        return False

    def _must_recover(self, state):
        return False


def _as_it_returns(length, is_voter):
    """Each state of a node whose log had that length, and whether it counts as a bad disk."""
    yield Node(0, 0, 0, OFF), False
    yield Node(0, 0, 0, harm=EMPTY), True
    for kept in range(1, min(length + 1, LATER)):
        for committed in {max(1, kept - 1), kept}:
            if kept < length:
                yield Node(kept, committed, committed, harm=OLD), True
            else:
                for mode in HELD, RUNNING:
                    yield Node(kept, committed, committed, mode), not is_voter
