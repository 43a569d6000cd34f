"""Keep this server's heartbeat up, take what falls to it, and run what it owns."""

import asyncio
import itertools
import logging
import math
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from fabricsearch import __version__
from fabricsearch.service.common.context import Context
from fabricsearch.service.common.errors import OWNER_FAILS, TRANSIENT, Damaged
from fabricsearch.service.common.timing import wait
from fabricsearch.service.log import layout
from fabricsearch.service.log.damage import note_damage
from fabricsearch.service.log.records import Head, Presence, encode, unchanged
from fabricsearch.service.log.writes import Ratchet, until_answered
from fabricsearch.service.server.breeder.shell import BreederShell
from fabricsearch.service.server.breeder.steps import Breeders
from fabricsearch.service.server.ownership.directory import (
    Directory,
    GuardedAssignment,
    read_directory,
)
from fabricsearch.service.server.ownership.owned import Owned
from fabricsearch.service.server.ownership.plan import (
    CAMPAIGNS_A_SERVER,
    Failures,
    Liveness,
    Probation,
    Reach,
    Turns,
    node_of,
    plan_campaigns,
    plan_partitions,
    samples_of,
    tie_break,
)
from fabricsearch.service.server.ownership.respite import PROVEN_S, Respite, is_starved, relieved
from fabricsearch.service.server.partition.shell import PartitionShell
from fabricsearch.service.server.reader.view import Views
from fabricsearch.service.wire.protocol import Owner, Routes
from fabricsearch.store.base import Guard, Span, StoreFull, Transaction

log = logging.getLogger(__name__)

ROUND_S = 0.25
_CALM_ROUND_S = 0.5
"""Outside a failover: between heartbeats, and between the rounds of a server that has work."""
_MOST_COUNTED_S = 0.75
"""Of the time between two rounds. If we could not write a heartbeat, nor may others have."""
_FRESH_READ_S = 1.0
"""For so long after a round's read, heartbeats do without a quorum's confirmation.

A server that reaches only one working member can still write, but can neither read nor acknowledge.
Its heartbeats must stop, or it would keep partitions that it cannot serve.
"""
_BLIND_S = 30.0
"""So long after its last round's read, a server stops beating, though its commits may work."""
_OVERDUE_S = 0.7
"""Then anyone takes a campaign. Its planned owner may be too new to know that it is vacant.

Each takes one a round, or the quickest would get them all. Those that own more wait a few rounds
longer: a server with a partition and two logs to replay can fall silent, and lose all three.
"""
_MOST_ROUNDS_BEHIND = 4
_SETTLING_S = 20.0
"""A new server waits this long to take a partition only to even the nodes out.

After an outage its lanes would be read twice, just when the nodes are busiest.
"""
_FORGET_S = 300.0
_ROUTES_AGAIN_ROUNDS = 12
_TELLERS = 7
_NODE_LATE_S, _NODE_SILENT_S = 0.15, 0.5
"""After the first, no read is relayed to that node. After the second, its servers are in doubt."""

Silences = Callable[[], Mapping[str, float]]
"""By name, for how many seconds nodes have not answered this server."""


class OwnershipManager:
    """Goes round: read the directory, and act on it. The heartbeat never waits for a round."""

    def __init__(
        self, context: Context, breeders: Breeders, views: Views, silences: Silences
    ) -> None:
        owner = context.settings.owner
        self.partitions: Owned[int, PartitionShell] = Owned(owner, self._partition_shell)
        self.campaigns: Owned[str, BreederShell] = Owned(owner, self._breeder_shell, self._failed)
        self.routes = Routes(0, [], [], {})
        self.hurry = asyncio.Event()
        """Set this to begin the next round now."""
        self._context = context
        self._breeders = breeders
        self._views = views
        self._liveness = Liveness()
        self._silences = silences
        self._probation = Probation()
        self._reach, self._turns = Reach(), Turns()
        self._respite, self._is_starved = Respite(), False
        self._relieved_since = math.inf
        self._own_share = 0
        """Of the partitions, when last no server was relieved."""
        self._failures, self._errors = Failures(), Failures()
        self._watched_s = self._watched_at = 0.0
        self._read_at = -math.inf
        self._has_beaten = False
        self._has_orphans = False
        """Whether a partition's owner has been given up, and has no successor yet."""
        self._beats = itertools.count(1)
        self._last_beat: Guard | None = None
        self._arriving = Ratchet(context.store, f"{context.settings.name} arrives")
        self._rounds = itertools.count(tie_break(context.settings.name)[0])
        self._vacant_since: dict[str, float] = {}
        self._peers: list[Presence] = []
        self._busy_teams: list[str] = []

    def peer_urls(self) -> list[str]:
        """The URLs of the live servers whose nodes answer."""
        late = self._silent_nodes(_NODE_LATE_S)
        return [each.url for each in self._peers if not (late and node_of(each.owner) in late)]

    def relieved_urls(self) -> set[str]:
        """Those of the servers that are to be given no work."""
        slow = relieved(self._peers) if any(each.stands_aside for each in self._peers) else ()
        return {each.url for each in self._peers if each.owner in slow} if slow else set()

    @property
    def _stands_aside(self) -> bool:
        return self._respite.stands_aside or self._is_starved

    async def run(self) -> None:
        await until_answered(self._beat)
        async with asyncio.TaskGroup() as group:
            group.create_task(self._keep_beating())
            while True:
                await until_answered(lambda: self._round(group))
                owns = self.partitions.shells or self.campaigns.shells
                await wait(
                    self.hurry, self._rest_s() if owns and self.routes.campaigns else ROUND_S
                )

    def _silent_nodes(self, least_s: float) -> set[str]:
        return {node for node, silent_s in self._silences().items() if silent_s > least_s}

    def _rest_s(self) -> float:
        is_calm = len(self.peer_urls()) == len(self._peers) and not self._has_orphans
        return _CALM_ROUND_S if is_calm else ROUND_S

    async def _keep_beating(self) -> None:
        began_at = (clock := self._context.clock).now()
        while True:
            await asyncio.sleep(self._rest_s())
            if clock.now() < max(began_at, self._read_at) + _BLIND_S:
                await until_answered(self._beat)

    async def _beat(self) -> None:
        try:
            await self._write_heartbeat()
        except StoreFull:
            self._context.room.refuses_writes = True
            raise
        self._has_beaten, self._context.room.refuses_writes = True, False
        if self._context.clock.now() > self._watched_at + _MOST_COUNTED_S:
            self.hurry.set()  # An election may have ended, and the old leader's node be gone.

    async def _write_heartbeat(self) -> None:
        """Only over the last one, or a dead run's late heartbeat would unseat its successor."""
        settings, store = self._context.settings, self._context.store
        key = layout.named(layout.SERVERS, settings.name)
        workers, beat = self._context.counters.workers_connected, next(self._beats)
        unfit_for = self._failures.unfit_for(self._context.clock.now())
        sampled, samples = samples_of(self._context.workers.by_rights(), self._busy_teams)
        presence = Presence(
            *(settings.owner, settings.url, workers, beat, unfit_for, sampled, __version__),
            sampled_for={team: own for team, own in samples.items() if own != sampled},
            users_backlog=self._context.workers.users_backlog(self._context.clock.now()),
            to_archive=sorted(self._context.queue.to_announce),
            lag_s=self._context.workers.usual_wait_s(self._context.clock.now()),
            stands_aside=self._stands_aside,
            stolen_share=self._context.counters.stolen_share,
            turn=self._turns.ready_for,
        )
        self._context.queue.to_announce.clear()
        puts = [(key, encode(presence))]
        while not await self._replace_heartbeat(puts):
            self._last_beat = unchanged(key, (await store.read(Span(key))).spans[0])
        self._last_beat = Guard(*puts[0])

    async def _replace_heartbeat(self, puts: list[tuple[bytes, bytes]]) -> bool:
        if self._last_beat is None:
            return False
        beat = Transaction([self._last_beat], puts)
        if self._last_beat.value is None:  # It will be absent again, once it is forgotten.
            return await self._arriving.landed(beat)
        has_quorum = self._context.clock.now() < self._read_at + _FRESH_READ_S
        return await self._context.store.commit(beat._replace(is_advisory=has_quorum)) is not None

    async def _round(self, group: asyncio.TaskGroup) -> None:
        settings, store, counters = (
            self._context.settings,
            self._context.store,
            self._context.counters,
        )
        directory = await read_directory(store, settings.partitions)
        self._read_at = self._context.clock.now()
        self._publish(directory.routes())
        had_some = bool(self.partitions.shells)
        self.partitions.follow(dict(enumerate(directory.partitions)), group)
        stands_aside = settings.owner in relieved(self._peers) or self._stands_aside
        if had_some and not (self.partitions.shells or stands_aside):
            self._probation.begin(self._watched_s)
        self.campaigns.follow(directory.campaigns, group)
        self._context.pace.campaigns = len(directory.campaigns)
        lanes = layout.MOST_LANES * len(directory.campaigns)
        self._context.pace.busy_partitions = min(settings.partitions, lanes)
        counters.partitions_owned = len(self.partitions.shells)
        counters.campaigns_owned = len(self.campaigns.shells)
        now = self._context.clock.now()
        if self._has_beaten:
            self._watched_s += min(now - self._watched_at, _MOST_COUNTED_S)
            self._watched_at, self._has_beaten = now, False
        heartbeats = {owner: entry.revision for owner, (_, entry) in directory.servers.items()}
        live = self._liveness.observe(
            heartbeats, self._watched_s, self._silent_nodes(_NODE_SILENT_S)
        )
        owners = {held.assignment.owner for held in directory.partitions}
        self._has_orphans = not (owners <= {*live} or self._context.room.refuses_writes)
        presences = [directory.servers[owner][0] for owner in live]
        self._peers = [each for each in presences if each.release == __version__]
        self._context.room.servers = max(1, len(self._peers))
        self._context.queue.awaited = {name for each in self._peers for name in each.to_archive}
        teams = {active.team for active in self.routes.campaigns.values()}
        self._busy_teams = sorted(teams.union(*(each.users_backlog for each in self._peers)))
        is_reading = any(shell.is_reading for shell in self.campaigns.shells.values())
        turn = self._turns.observe(self._peers, is_reading, self._watched_s)
        able = self._reach.observe(self._peers, self._watched_s, self._busy_teams, turn)
        quick = self._relieve_the_slow(directory, able)
        if settings.owner not in able:
            return
        changes = self._takeovers(directory, able, quick) + self._removals(directory)
        outcomes = await asyncio.gather(*map(store.commit, changes), return_exceptions=True)
        if any(isinstance(outcome, int) for outcome in outcomes):
            self.hurry.set()

    def _relieve_the_slow(self, directory: Directory, able: list[str]) -> list[str]:
        """Returns the rest. Partitions move at once, and breeders once that has helped."""
        me, now = self._context.settings.owner, self._watched_s
        peers = [each for each in self._peers if each.owner in able]
        lag_s = self._context.workers.usual_wait_s(self._context.clock.now())
        slow = relieved(peers)
        owned = len(self.partitions.shells)
        self._own_share = self._own_share if slow else owned
        others = [each for each in peers if each.owner not in {me, *slow}]
        self._respite.observe(lag_s, others, now, stands_in=owned > self._own_share)
        elsewhere = [each for each in peers if node_of(each.owner) != node_of(me)]
        stolen_share = self._context.counters.stolen_share
        self._is_starved = is_starved(stolen_share, elsewhere, self._is_starved)
        quick = [owner for owner in able if owner not in slow]
        self._relieved_since = min(self._relieved_since, now) if me in slow else math.inf
        have_room = len(directory.campaigns) <= CAMPAIGNS_A_SERVER * len(quick)
        for shell in self.campaigns.shells.values():
            shell.wind_down(have_room and now > self._relieved_since + PROVEN_S)
        return quick

    def _takeovers(
        self, directory: Directory, live: list[str], quick: list[str]
    ) -> list[Transaction]:
        me = self._context.settings.owner
        takeovers = []
        owners = [held.assignment.owner for held in directory.partitions]
        is_settling = self._watched_s < _SETTLING_S
        is_on_probation = self._probation.holds(self._watched_s)
        next_owners = plan_partitions(owners, quick)
        for number, planned in enumerate(next_owners):
            owner = owners[number]
            hangs_back = is_on_probation or (is_settling and owners.count(owner) == 1)
            can_wait = hangs_back and owner in quick and directory.campaigns
            if (planned == me != owner and not can_wait) or self.partitions.has_ended(number):
                head = (layout.head(number), encode(Head(directory.revision, 0)))
                takeovers.append(self._take(directory.partitions[number], directory.revision, head))
        assigned = directory.campaigns
        able = {
            campaign: [s for s in live if campaign not in directory.servers[s][0].unfit_for] or live
            for campaign in assigned
        }
        if quick != live:
            for campaign, (held_by, _) in assigned.items():
                kept = [s for s in able[campaign] if s in quick or s == held_by.owner]
                able[campaign] = kept or able[campaign]
        plan = plan_campaigns(
            {c: held.assignment for c, held in assigned.items()}, able, next_owners
        )
        self._context.queue.teams = {
            campaign: each.team
            for campaign, (each, _) in assigned.items()
            if campaign not in plan and each.owner not in able[campaign]
        }
        self._vacant_since = {c: self._vacant_since.get(c, self._watched_s) for c in plan}
        load = len(self.campaigns.shells) + 2 * next_owners.count(me)
        patience_s = _OVERDUE_S + ROUND_S * min(load, _MOST_ROUNDS_BEHIND)
        overdue = [
            campaign
            for campaign, since in self._vacant_since.items()
            if me in able[campaign] and self._watched_s > since + patience_s
        ]
        if overdue and len(self.campaigns.shells) < CAMPAIGNS_A_SERVER:
            plan[min(overdue, key=lambda campaign: tie_break(me + campaign))] = me
        plan |= {c: me for c in self._context.queue.take_those_to_archive() if me in able[c]}
        for campaign, held in assigned.items():
            goes_on_here = campaign not in plan and self.campaigns.has_ended(campaign)
            if plan.get(campaign) == me or goes_on_here:
                takeovers.append(self._take(held, directory.revision))
            elif (shell := self.campaigns.shells.get(campaign)) and shell.has_wound_down:
                takeovers.append(_assigning(held, "", directory.revision))
        return takeovers

    def _take(self, held: GuardedAssignment, epoch: int, *more: tuple[bytes, bytes]) -> Transaction:
        if held.assignment.owner:
            self._context.counters.takeovers += 1
            log.info("taking %s over from %s", held.guard.key.decode(), held.assignment.owner)
        return _assigning(held, self._context.settings.owner, epoch, *more)

    def _removals(self, directory: Directory) -> list[Transaction]:
        return [
            Transaction([Guard(entry.key, entry.value)], deletes=[Span(entry.key)])
            for owner, (_, entry) in directory.servers.items()
            if self._liveness.silent_for(owner, self._watched_s) > _FORGET_S
        ]

    def _publish(self, routes: Routes) -> None:
        """Every worker hears what this server has taken, and other news from a few servers each.

        Otherwise a few are reminded, so that no round takes long.
        """
        url, before, self.routes = self._context.settings.url, self.routes, routes
        stride = max(_ROUTES_AGAIN_ROUNDS, len(routes.servers))
        if _owned_by(url, routes) != _owned_by(url, before) or routes.servers != before.servers:
            stride = 1
        elif replace(before, revision=routes.revision) != routes:
            stride = max(1, len(self._peers) // _TELLERS)
        connections = list(self._context.workers.connections.values())
        for connection in connections[next(self._rounds) % stride :: stride]:
            connection.send_routes(routes)

    async def _failed(self, campaign: str, held: GuardedAssignment, error: Exception) -> None:
        """A failure of the machine passes the campaign on. Any other would recur anywhere."""
        now = self._context.clock.now()
        if isinstance(error, TRANSIENT):
            self._failures.note(campaign, now)
            return
        if not isinstance(error, Damaged):
            self._errors.note(campaign, now)
            if campaign not in self._errors.unfit_for(now):
                return
            error = Damaged(f"{OWNER_FAILS}, with {error!r:.300}")
        await note_damage(self._context.store, campaign, error, held.guard)

    def _partition_shell(self, number: int, held: GuardedAssignment) -> PartitionShell:
        return PartitionShell(self._context, number, held.assignment.epoch)

    def _breeder_shell(self, campaign: str, held: GuardedAssignment) -> BreederShell:
        epoch = held.assignment.epoch
        return BreederShell(self._context, campaign, epoch, held.guard, self._breeders, self._views)


def _assigning(
    held: GuardedAssignment, owner: str, epoch: int, *more: tuple[bytes, bytes]
) -> Transaction:
    assignment = replace(held.assignment, owner=owner, epoch=epoch)
    return Transaction([held.guard], [(held.guard.key, encode(assignment)), *more])


def _owned_by(url: str, routes: Routes) -> list[Owner]:
    breeders = (active.breeder for active in routes.campaigns.values())
    return [owner for owner in (*routes.partitions, *breeders) if owner.url == url]
