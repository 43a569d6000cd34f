"""What the nodes in sight show, when no majority is at work. No I/O.

A saved write is in the logs of a majority. So if fewer than a majority are out of sight or have a
bad disk, the newest of the other logs has every saved write. An old disk need not look bad. So
while a node is out of sight, every unproven disk counts as bad, and one does in any case.

The cluster may also have grown since these logs, to five nodes that allow for two old disks. Two
are no majority of four voters, and of any three the third knows of the growth. But they are all of
two voters, which so go on only if one has its proof, or beside a third node.
"""

from collections.abc import Sequence
from functools import cached_property

from msgspec.structs import replace

from fabricsearch.service.node.policy.address import Member
from fabricsearch.service.node.policy.eras import are_among, are_rivals, next_era_term
from fabricsearch.service.node.policy.report import LogEnd, Report, Roster

Finding = tuple[LogEnd, frozenset[str]]
"""A log that has every saved write, and the disks that show this."""


class Sight:
    """The reports of all nodes that answer, the asking one included."""

    def __init__(self, nodes: Sequence[Report]) -> None:
        self.nodes = {each.name: each for each in nodes}
        self._has_eras = any(each.roster.eras for each in nodes)

    def has_forked(self, node: Report) -> bool:
        if not self._has_eras:
            return False
        if rivals := self.rivals_of(node):  # Of two histories with as many nodes, neither goes on.
            allies = [x for x in self.rivals_of(rivals[0]) if x not in rivals]
            if len(allies) <= len(rivals):
                return True
        ours = (each for each in self.nodes.values() if each not in rivals)
        eras = [era for each in ours for era in each.roster.eras]
        return node.has_forked(eras)

    def rivals_of(self, node: Report) -> list[Report]:
        """The nodes that have another era in the place of one of its own."""
        own = node.eras
        return [each for each in self.nodes.values() if own and are_rivals(own, each.eras)]

    @cached_property
    def newest(self) -> Report | None:
        """The node whose data the others are to take."""
        whole = (each for each in self.nodes.values() if each.log and each.whole)
        donors = [each for each in whole if not self.has_forked(each)]
        return max(donors, key=_rank, default=None)

    @property
    def floor(self) -> LogEnd:
        return self.newest.log if self.newest and self.newest.log else LogEnd(0, 0)

    @cached_property
    def rosters(self) -> tuple[Roster, ...]:
        """Whose majorities may have saved a write. The newest log says, as it does to etcd."""
        sound = [each for each in self.nodes.values() if not self.has_forked(each)]
        remembered = (each.roster for each in sound or self.nodes.values())
        latest = max(remembered, key=lambda roster: roster.position)
        if self.newest and self.newest.rosters and self.floor.position >= latest.position:
            return self.newest.rosters
        return (latest,)

    @property
    def voters(self) -> list[str]:
        return sorted({voter.name for roster in self.rosters for voter in roster.voters})

    def member(self, name: str) -> Member | None:
        return next(filter(None, (roster.find(name) for roster in self.rosters)), None)

    @property
    def unseen(self) -> list[str]:
        return [name for name in self.voters if name not in self.nodes]

    @property
    def running(self) -> list[str]:
        """The nodes whose members have not stopped.

        Their logs may still grow, or lack what they have just been sent.
        """
        return [name for name, node in sorted(self.nodes.items()) if not node.stopped]

    @property
    def lost(self) -> list[str]:
        """The voters in sight whose logs are no evidence of what they have confirmed."""
        nodes = (self.nodes[name] for name in self.voters if name in self.nodes)
        return [each.name for each in nodes if each.stopped and not self._is_evidence(each)]

    @property
    def ahead(self) -> list[str]:
        """The nodes that have seen commits which the newest log lacks."""
        nodes = (each for each in self.nodes.values() if not self.has_forked(each))
        return [x.name for x in nodes if max(x.reached, x.committed) > self.floor.position]

    @property
    def unmatched(self) -> list[str]:
        """The nodes that may have saved writes which the newest log lacks, and would lose them."""
        nodes = (each for each in self.nodes.values() if not self.has_forked(each))
        return [each.name for each in nodes if not self._has_all_of(each)]

    @property
    def surely_ahead(self) -> list[str]:
        """The stopped ones that are ahead of running members too, whose stores are unexamined."""
        nodes, ended = (self.nodes[name] for name in self.ahead), self._running_end
        return [x.name for x in nodes if x.stopped and max(x.reached, x.committed) > ended]

    @property
    def surely_unmatched(self) -> list[str]:
        """Those that will be so once running members have stopped, too."""
        if not self.running:
            return self.unmatched
        nodes = (self.nodes[name] for name in self.unmatched if name not in self.running)
        return [x.name for x in nodes if x.is_cut or (not x.whole and x.saved > self._running_end)]

    @property
    def _running_end(self) -> int:
        logs = (log for name in self.running if (log := self.nodes[name].log))
        return max((log.position for log in logs), default=0)

    @property
    def is_conclusive(self) -> bool:
        """Whether the newest log has every saved write. A lone node has only its own word."""
        unproven = [name for name, node in self.nodes.items() if node.held] if self.unseen else []
        return not self.is_unproven_pair and all(
            self._count(roster, self.unseen)
            + max(self._count(roster, self.lost + unproven), len(roster.voters) > 1)
            < roster.majority
            for roster in self.rosters
        )

    @property
    def is_unproven_pair(self) -> bool:
        """Whether there are just two voters, both in sight, and nothing shows them to be today's.

        A proof would, and so would a node that was added to them and knows of no further one. Had
        they grown to five, that would know of it, or be a third bad disk.
        """
        pair = [self.nodes.get(name) for name in self.voters]
        if len(pair) != 2 or not all(each and each.held for each in pair):
            return False
        retired = {name for each in self.nodes.values() for name in each.roster.retired}
        added = (self.nodes[name] for name in self.nodes.keys() - {*self.voters} - retired)
        known = retired | self.nodes.keys()
        return not any(all(x.name in known for x in each.roster.members) for each in added)

    @property
    def finding(self) -> Finding | None:
        if self.running or len(self.voters) == 1 or self.is_trusted or not self.is_conclusive:
            return None
        return self.floor, frozenset(each.disk for each in self.nodes.values())

    @property
    def is_fenced(self) -> bool:
        """Whether any node has raised its term for the next era."""
        return any(each.term >= next_era_term(self.floor.term) for each in self.nodes.values())

    @property
    def is_newest_misplaced(self) -> bool:
        """Whether its store claims an entry that no log has, and the others have every commit."""
        if not self.newest or self.newest.place <= self.floor.position:
            return False
        without = self.nodes | {self.newest.name: replace(self.newest, log=None)}
        return Sight([*without.values()]).is_conclusive

    @property
    def has_majority(self) -> bool:
        return self._are_majority(list(self.nodes), self.rosters)

    @property
    def is_trusted(self) -> bool:
        """Whether every disk that the operator vouched for is here. More only add logs."""
        disks = {(each.name, each.disk) for each in self.nodes.values()}
        words = (each.trusted for each in self.nodes.values() if each.trusted)
        return self.has_majority and any(map(disks.issuperset, words))

    @property
    def can_elect(self) -> bool:
        """Whether the members that are able to run are a majority."""
        able = [each for each in self.nodes.values() if not (each.held or each.failing)]
        best = max(able, key=_rank, default=None)
        rosters = (*self.rosters, *(best.rosters if best else ()))  # It counts by its own log.
        return self._are_majority([each.name for each in able], rosters)

    def awaits_two_stores(self, node: Report) -> bool:
        """Whether it would rest on one peer's store, and a majority can form without it."""
        if not node.held or (node.log and node.whole) or self.is_trusted:
            return False
        whole = [
            x.name for x in self.nodes.values() if x.log and x.whole and not self.has_forked(x)
        ]
        return self._are_majority(whole, self.rosters)

    @property
    def needs_gathering(self) -> bool:
        """Whether members are to stay stopped, so that held nodes can take the newest log."""
        is_needed = not self.can_elect and any(
            self.nodes[name].held for name in self.voters if name in self.nodes
        )
        return is_needed and (self.is_conclusive or self.is_trusted)

    @property
    def needs_era(self) -> bool:
        """Whether a longer history may exist, or a leader that knows nothing of this gathering."""
        return bool(self.unseen) or not self.is_conclusive or len(self.voters) == 1

    def _has_all_of(self, node: Report) -> bool:
        if self.newest and not are_among(node.eras, self.newest.eras):
            return False
        log, floor = node.log, self.floor
        if self.is_conclusive or (node.whole and log == floor):
            return True
        if log and log.term == floor.term and not node.is_cut:
            return max(node.saved, node.place) <= floor.position
        return node.is_held_by(floor)

    def _is_evidence(self, node: Report) -> bool:
        if node.log is None or node.is_cut or node.is_old or self.has_forked(node):
            return False
        return node.whole or bool(self.running) or node.log <= self.floor

    def _are_majority(self, names: Sequence[str], rosters: Sequence[Roster]) -> bool:
        return all(self._count(roster, names) >= roster.majority for roster in rosters)

    @staticmethod
    def _count(roster: Roster, names: Sequence[str]) -> int:
        return sum(voter.name in names for voter in roster.voters)


def _rank(node: Report) -> tuple[LogEnd, int, str]:
    """The key that sorts nodes by how new their logs are.

    No two are level, so all nodes that see the same choose the same.
    """
    return node.log or LogEnd(0, 0), node.committed, node.name
