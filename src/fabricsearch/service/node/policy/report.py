"""What nodes tell each other and the operator."""

from collections.abc import Iterable
from typing import NamedTuple

import msgspec

from fabricsearch.service.node.policy.address import Address, Member
from fabricsearch.service.node.policy.eras import Era, era_of, eras_of

SLOW_S = 0.05

Version = tuple[int, ...]


class LogEnd(NamedTuple):
    """The last entry of a Raft log. The greater of two is the more up to date."""

    term: int
    position: int


class Roster(msgspec.Struct, frozen=True):
    """The cluster as of a committed position in Raft's log. At position 0 it has never run."""

    position: int
    members: tuple[Member, ...]
    retired: tuple[str, ...] = ()
    """The nodes that the operator has removed."""
    eras: tuple[Era, ...] = ()

    def find(self, name: str) -> Member | None:
        return next((each for each in self.members if each.name == name), None)

    def outdates(self, other: "Roster") -> bool:
        """Whether `other` is no longer to be remembered, given that this is the cluster now."""
        differs = msgspec.structs.replace(self, position=other.position) != other
        return differs or not 0 < other.position <= self.position

    @property
    def voters(self) -> list[Member]:
        return [each for each in self.members if not each.learner]

    @property
    def majority(self) -> int:
        return majority_of(len(self.voters))


def majority_of(count: int) -> int:
    return count // 2 + 1


def is_much_longer(time_s: float, other_s: float) -> bool:
    return time_s > max(SLOW_S, 4 * other_s)


class Report(msgspec.Struct, frozen=True, kw_only=True):
    """What a node says of itself."""

    cluster: str
    name: str
    roster: Roster
    """The latest that this node has seen."""
    address: Address
    """Where it takes itself to be."""
    run: str = ""
    """Tells this process from any other of the same name."""
    sees: tuple[str, ...] = ()
    """The runs that answer it at the other nodes' addresses."""
    links: tuple[Address, ...] = ()
    """If asked for, the voters whose Raft messages have just reached its member."""
    peer_url: str | None = None
    """The member whose data it has."""
    held: bool = True
    """Its member is stopped, and may not start on its disk as that is."""
    paused: bool = False
    """Its member is stopped, but may start."""
    log: LogEnd | None = None
    """Where its log ends, unless it is working."""
    term: int = 0
    """The latest that this log has heard of."""
    rosters: tuple[Roster, ...] = ()
    """The members by this log, and then those after its last change if that may not commit."""
    whole: bool = True
    """Neither the log nor the store that goes with it is known to be damaged or missing."""
    copied: bool = False
    """Its store may be one peer's copy, and has yet to be compared with the other voters'."""
    committed: int = 0
    """The position up to which this log is known to be committed."""
    last_write: int = 0
    """The position of a later write that may have been acknowledged, for all that it knows."""
    saved_term: int = 0
    """That of the later of those two entries."""
    heard: int = 0
    """The latest term that this log has heard of in its own era."""
    is_cut: bool = False
    """It has data, but its log cannot be read to the end. So nothing says how much it has saved."""
    place: int = 0
    """The position up to which its stopped store says that it has applied the log."""
    reached: int = 0
    """A position that this node has seen committed, whether or not its log still has it."""
    may_have_left: bool = False
    """Its member last ran under 0.4.0 or earlier, whose nodes left the cluster to rejoin it."""
    etcd: Version = ()
    """The version that is installed."""
    etcd_ran: Version = ()
    """The one that last ran on its disk, if any."""
    needs_founding: bool = False
    """It is a first node of a restored cluster, and waits for the operator's command."""
    bad_seed: bool = False
    """It waits so, and has not found its copy of the backup whole."""
    failing: bool = False
    """Its member keeps ending, and has lately been tried."""
    disk: str = ""
    """Changes with the process, and whenever its data folder may have been swapped."""
    trusted: tuple[tuple[str, str], ...] = ()
    """Each `name` and `disk` that was in sight when the operator said to wait for no others."""
    proved: LogEnd | None = None
    """The log from which it has just begun an era, if that was shown to have every saved write."""
    withdrawn: tuple[str, ...] = ()
    """The removed nodes whose keys it refuses."""
    serving: bool = False
    led: bool = False
    """Its member votes and has a leader. So a majority is at work, however slowly it answers."""
    joining: bool = False
    """It is fetching, and about to start its member."""
    sync_s: float = 0.0
    reach_s: tuple[float, float] = 0.0, 0.0
    """The least and the most that it has lately taken to hear from a majority of the voters."""
    awaiting: str = ""
    short_of_disk: bool = False
    wants_defragmenting: bool = False
    defragmenting: bool = False

    @property
    def stopped(self) -> bool:
        return self.held or self.paused

    @property
    def eras(self) -> tuple[Era, ...]:
        """Those of its own history. It may remember others from a disk that it has lost."""
        if self.log and not self.is_cut:
            return eras_of(self.log.term, self.roster.eras)
        return self.roster.eras if self.serving or self.is_cut else ()

    @property
    def era(self) -> int | None:
        """The last that its data has reached, if it shows any data."""
        if not (self.log or self.is_cut):
            return None
        return max([era_of(self.log.term) if self.log else 0, *(x.number for x in self.eras)])

    @property
    def saved(self) -> int:
        """The position of the last entry that it may have helped to acknowledge."""
        return max(self.committed, self.last_write)

    def is_held_by(self, end: LogEnd) -> bool:
        """Whether a log of its era that ends there surely has all that this one may have saved.

        Positions compare only within a term. Beyond that, a leader has all that was committed in
        earlier terms, and this node had no part in a commit of a term that it never heard of.
        """
        if self.is_cut or not self.log:
            return not self.is_cut
        if self.place > max(end.position, self.log.position):  # Its log has lost its end.
            return False
        if self.saved_term == end.term:
            return self.saved <= end.position
        return (max(self.heard, self.log.term), self.saved) <= end

    def has_forked(self, eras: Iterable[Era]) -> bool:
        """Whether it may have saved writes that a later era went on without."""
        own = self.era
        if own is None or not (later := [era for era in eras if era.number > own]):
            return False
        first = min(era.number for era in later)
        known = [era for era in later if era.number == first and era.term]
        return not known or not all(
            era_of(era.term) <= own
            and self.committed <= era.kept
            and (era.proved or self.is_held_by(LogEnd(era.term, era.kept)))
            for era in known
        )

    @property
    def is_old(self) -> bool:
        """Whether its log is known to have lost entries."""
        return self.log is not None and self.log.position < self.reached

    @property
    def best_commit_s(self) -> float:
        """What its own disk and links would add to each commit if it led, at their recent best."""
        return self.sync_s + min(self.reach_s)

    @property
    def worst_commit_s(self) -> float:
        return self.sync_s + max(self.reach_s)

    def is_much_slower_than(self, other: "Report") -> bool:
        """Whether this node's disk syncs much more slowly than the other's."""
        return is_much_longer(self.sync_s, other.sync_s)
