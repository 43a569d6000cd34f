"""Who is alive, and who should own what. Every server works this out for itself."""

import hashlib
import heapq
import zlib
from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass
from itertools import chain

from fabricsearch.service.log.records import Assignment, Presence

SILENCE_S = 2.0
SILENCE_WITH_NODE_S = 0.7
"""Enough if its node's supervisor is silent too. An election takes about as long."""
BARELY_S = 1.0
MOST_SILENCE_S = 8.0
CALM_S = 60.0
"""A server that has kept its heartbeat up for this long is forgiven its late ones."""
PROBATION_S, MOST_PROBATION_S = 20.0, 600.0
ALONE_S = 5.0
TURN_S = 60.0
SAMPLED_WORKERS = 8
FAILURES_TO_YIELD = 3
UNFIT_S = 60.0
"""So many failures of a campaign's breeder in this time pass the campaign to another server."""
CAMPAIGNS_A_SERVER = 32
CAMPAIGNS_A_TEAM = 4
"""So many of each team's get a breeder even if all servers are full."""
PARTITION_LOAD = 8
"""In campaigns."""
_NODE_LOAD = 2
"""A busy campaign, with its breeder, takes as much of a node as this many partitions."""


@dataclass
class _Pulse:
    revision: int
    heard_at: float
    patience_s: float = SILENCE_S
    late_at: float = 0.0
    beats_without_node: int | None = None
    """While its node is silent. After a few, it is only the way to that node which is cut."""

    def is_alive(self, now: float) -> bool:
        is_suspect = self.beats_without_node in range(3) and self.patience_s == SILENCE_S
        if is_suspect and now - self.heard_at >= SILENCE_WITH_NODE_S:
            return False
        return now - self.heard_at <= self.patience_s


class Liveness:
    """Judges servers by their heartbeats, in time during which the store was answering.

    One that comes back just after being given up was only slow. It is given longer next time, so
    that overload does not turn into a storm of takeovers. One that comes back later had failed.
    """

    def __init__(self) -> None:
        self._pulses: dict[str, _Pulse] = {}
        self._observed_at = 0.0

    def observe(
        self, heartbeats: Mapping[str, int], now: float, silent_nodes: Collection[str] = ()
    ) -> list[str]:
        """The live ones, given the revision of each owner's last heartbeat.

        A new heartbeat may be as old as the last observation, and is taken to be.
        """
        self._pulses = {o: self._pulses.get(o) or _Pulse(r, now) for o, r in heartbeats.items()}
        for owner, pulse in self._pulses.items():
            has_beaten = pulse.revision != heartbeats[owner]
            beats = (pulse.beats_without_node or 0) + has_beaten
            pulse.beats_without_node = beats if node_of(owner) in silent_nodes else None
            if not has_beaten:
                continue
            silence_s = now - pulse.heard_at
            if SILENCE_S < silence_s <= pulse.patience_s + BARELY_S:
                pulse.patience_s = min(max(pulse.patience_s, silence_s + 0.5), MOST_SILENCE_S)
                pulse.late_at = now
            elif now > pulse.late_at + CALM_S:
                pulse.patience_s = SILENCE_S
            pulse.revision, pulse.heard_at = heartbeats[owner], self._observed_at
        self._observed_at = now
        return sorted(owner for owner, pulse in self._pulses.items() if pulse.is_alive(now))

    def silent_for(self, owner: str, now: float) -> float:
        return now - self._pulses[owner].heard_at


class Probation:
    """How long a server takes no partition from a live one, after it has lost all of its own.

    Behind a lossy network it would win and lose them again and again, and each time saving stops.
    """

    def __init__(self) -> None:
        self._for_s = self._until = 0.0

    def begin(self, now: float) -> None:
        """The wait doubles, unless the last one has long been over."""
        if now >= self._until:
            again_s = 2 * self._for_s if now < self._until + CALM_S else 0
            self._for_s = min(max(PROBATION_S, again_s), MOST_PROBATION_S)
        self._until = now + self._for_s

    def holds(self, now: float) -> bool:
        return now < self._until


class Reach:
    """Leaves servers out until some worker reaches all the rest, and so can save any task.

    The first to go are those that a team's own workers miss while it has work, and then those with
    at most half as many workers as the one with the most.
    """

    def __init__(self) -> None:
        self._alone_since: dict[str, float] = {}

    def observe(
        self, live: Sequence[Presence], now: float, teams: Iterable[str] = (), turn: int = 0
    ) -> list[str]:
        """Those that may own things, while these teams have work."""
        reached = _reached_for(teams, live, turn)
        most = max((each.workers for each in reached), default=0)
        kept = _sharing_a_worker([each for each in reached if not 0 < most >= 2 * each.workers])
        owners = [each.owner for each in live]
        alone = [owner for owner in owners if owner not in kept]
        self._alone_since = {owner: self._alone_since.get(owner, now) for owner in alone}
        return [owner for owner in owners if now - self._alone_since.get(owner, now) <= ALONE_S]


class Turns:
    """A count that all servers share, by which teams alternate if their workers share no server.

    A turn goes on until every server's breeders have read their logs and had time to search.
    """

    def __init__(self) -> None:
        self.ready_for: int | None = None
        self._turn: int | None = None
        self._searched_s = self._observed_at = 0.0

    def observe(self, live: Sequence[Presence], is_reading: bool, now: float) -> int:
        turn = min((each.turn for each in live if each.turn is not None), default=0)
        if turn != self._turn:
            self._turn, self._searched_s = turn, 0
        elif not is_reading:
            self._searched_s += now - self._observed_at
        self._observed_at, self.ready_for = now, turn + (self._searched_s >= TURN_S)
        return turn


def sample_of(workers: Iterable[str]) -> list[int]:
    """The lowest hashes of their names. So all servers sample the same workers."""
    hashes = (zlib.crc32(name.encode(errors="replace")) for name in workers)
    return heapq.nsmallest(SAMPLED_WORKERS, hashes)


def samples_of(
    by_rights: Mapping[frozenset[str], Iterable[str]], teams: Iterable[str]
) -> tuple[list[int], dict[str, list[int]]]:
    """The sample of all workers, and of those that serve each team. Each name is hashed once."""
    samples = {only_teams: sample_of(names) for only_teams, names in by_rights.items()}

    def merged(team: str | None) -> list[int]:
        fitting = (x for only, x in samples.items() if team is None or not only or team in only)
        return heapq.nsmallest(SAMPLED_WORKERS, chain.from_iterable(fitting))

    return merged(None), {team: merged(team) for team in teams}


def _sharing_a_worker(servers: Sequence[Presence]) -> list[str]:
    """The most that one sampled worker reaches. One that gives no sample counts as reached."""
    samples = {each.owner: each.sampled_workers for each in servers}
    return _most_reached(samples) + [owner for owner, sample in samples.items() if not sample]


def _reached_for(
    teams: Iterable[str], servers: Sequence[Presence], turn: int
) -> Sequence[Presence]:
    """Those that one worker of each team reaches. Teams that this leaves none go first in turn."""
    if not any(each.sampled_for for each in servers):
        return servers
    widest_first = sorted(teams, key=lambda team: (-len(_reach_of(team, servers)), team))
    choices = [_narrowed(servers, widest_first)]
    for team in widest_first:
        if _reach_of(team, servers) and not any(_reach_of(team, each) for each in choices):
            choices.append(_narrowed(servers, [team, *widest_first]))
    return choices[turn % len(choices)]


def _narrowed(servers: Sequence[Presence], teams: Iterable[str]) -> Sequence[Presence]:
    for team in teams:
        if owners := _reach_of(team, servers):
            servers = [each for each in servers if each.owner in owners]
    return servers


def _reach_of(team: str, servers: Sequence[Presence]) -> list[str]:
    return _most_reached({s.owner: s.sampled_for.get(team, s.sampled_workers) for s in servers})


def _most_reached(samples: Mapping[str, Sequence[int]]) -> list[str]:
    full = [sample for sample in samples.values() if len(sample) >= SAMPLED_WORKERS]
    known_to = min(map(max, full), default=2**32)
    reached = [
        [owner for owner, sample in samples.items() if worker in sample]
        for worker in set().union(*samples.values())
        if worker <= known_to
    ]
    return max(reached, key=lambda owners: (len(owners), owners), default=[])


class Failures:
    """The recent failures of breeders on this server."""

    def __init__(self) -> None:
        self._lately: list[tuple[float, str]] = []

    def note(self, campaign: str, now: float) -> None:
        self._lately.append((now, campaign))

    def unfit_for(self, now: float) -> list[str]:
        self._lately = [(at, campaign) for at, campaign in self._lately if now < at + UNFIT_S]
        counts = Counter(campaign for _, campaign in self._lately)
        return sorted(campaign for campaign, count in counts.items() if count >= FAILURES_TO_YIELD)


def plan_partitions(owners: Sequence[str], live: Sequence[str]) -> list[str]:
    """An owner for each partition: evenly over servers and over nodes, with the fewest moves."""
    held = Counter(owners)
    share, extra = divmod(len(owners), len(live))
    richest_first = sorted(live, key=lambda owner: (-held[owner], tie_break(owner)))
    turns, taken = {}, Counter[str]()
    for owner in richest_first:
        turns[owner] = taken[node_of(owner)]
        taken[node_of(owner)] += 1
    in_turn = sorted(richest_first, key=turns.__getitem__)
    room = {owner: share + (rank < extra) for rank, owner in enumerate(in_turn)}
    kept: list[str | None] = []
    for owner in owners:
        kept.append(owner if room.get(owner, 0) > 0 else None)
        if kept[-1]:
            room[owner] -= 1
    takers = (owner for owner in sorted(room) for _ in range(room[owner]))
    return [owner or next(takers) for owner in kept]


def plan_campaigns(
    assigned: Mapping[str, Assignment], able: Mapping[str, Sequence[str]], partitions: Sequence[str]
) -> dict[str, str]:
    """New owners for the campaigns whose owner is not among those able to run them.

    Teams take turns, each with its oldest. Campaigns go first to servers with no partition, where
    reads and repacking delay no acknowledgement, and then to the least loaded node. A live owner is
    never relieved: its leases would be lost, and the budget overshot.
    """
    held = Counter(each.owner for each in assigned.values())
    bred = Counter(each.team for name, each in assigned.items() if each.owner in able[name])
    turns = {}
    for campaign, each in assigned.items():
        if each.owner not in able[campaign] and able[campaign]:
            turns[campaign] = bred[each.team]
            bred[each.team] += 1
    slices = Counter(partitions)
    nodes = Counter(map(node_of, [*partitions, *_NODE_LOAD * list(held.elements())]))
    plan = {}
    for campaign in sorted(turns, key=turns.__getitem__):
        free = [server for server in able[campaign] if held[server] < CAMPAIGNS_A_SERVER]
        if free or turns[campaign] < CAMPAIGNS_A_TEAM:
            plan[campaign] = min(
                free or able[campaign],
                key=lambda s: (
                    held[s] + PARTITION_LOAD * slices[s],
                    nodes[node_of(s)],
                    tie_break(s + campaign),
                ),
            )
            held[plan[campaign]] += 1
            nodes[node_of(plan[campaign])] += _NODE_LOAD
    return plan


def node_of(owner: str) -> str:
    """A server's name is its node's, a hyphen and a number."""
    return owner.rpartition("-")[0]


def tie_break(text: str) -> bytes:
    """Breaks ties alike on every server."""
    return hashlib.blake2b(text.encode(errors="replace"), digest_size=8).digest()
