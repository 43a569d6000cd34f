"""One node's etcd member: gather a view, ask `decide` for a step, and take it.

Whatever syncs the disk runs in a thread, so that a node on a slow disk still answers its peers.
"""

import asyncio
import contextlib
import dataclasses
import logging
import secrets
import signal
import subprocess
import time
from collections.abc import Awaitable, Iterator, Sequence

from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.catch_up.forks import Forks
from fabricsearch.service.node.catch_up.log_gap import fill_gap
from fabricsearch.service.node.catch_up.recovery import Recovery
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.raft_log import RaftLog
from fabricsearch.service.node.etcd_files.tables import is_garbled
from fabricsearch.service.node.host import callers, children, etcd_command
from fabricsearch.service.node.host.bundle import DataFormat, NodeBundle, founders
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.link_timer import LinkTimer
from fabricsearch.service.node.peers.presence import Presence
from fabricsearch.service.node.peers.remote import Agreement, Remote
from fabricsearch.service.node.policy import decide
from fabricsearch.service.node.policy.address import ETCD, PEER, Address, Member
from fabricsearch.service.node.policy.decide import Step, View
from fabricsearch.service.node.policy.eras import Numbering
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.policy.outage import Finding, Sight
from fabricsearch.service.node.policy.report import LogEnd, Report, Roster
from fabricsearch.service.node.scrub.lone_keys import LoneKeys
from fabricsearch.service.node.storage.disk import Disk, read_ahead
from fabricsearch.service.node.storage.proof import identity
from fabricsearch.service.node.storage.sync_timer import SyncTimer
from fabricsearch.service.node.supervise.deposed import last_acknowledged
from fabricsearch.service.node.supervise.marker import Marker
from fabricsearch.service.node.supervise.standing import Standing
from fabricsearch.service.system.files import sync
from fabricsearch.store.base import Unavailable

TICK_S = 0.2
SERVING_TICK_S = 0.5
COPIES_S = 0.1
MEMBERS_S = 1.0
TRUST_S = 600.0
"""Time enough to fetch a store. The operator's word is not kept for some later outage."""
FAILURES_TO_REJOIN = 3
STEADY_S = 60.0
"""A damaged store may let etcd serve for a moment, so its failures count for this long."""
FAILING_S = 20.0
"""A failing member is then tried again, unless the others are stopped for a node that fetches."""
MOST_STARVED_S = 600.0
COPIES_TO_REFUSE = 8
"""A store may take so long to open that the leader's log outruns every fetch."""
CROWDED_SHARE = 0.75
"""Of the quota. No copy may take the leader's store on to where new campaigns are refused."""
log = logging.getLogger(__name__)


async def _change_members(call: Awaitable[None]) -> None:
    """Raft drops a change that meets another, and tells nobody. A slow one lands all the same."""
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(call, MEMBERS_S)


class MemberKeeper:
    """Keeps the member running, and lets it run only on a disk that it may vote with."""

    def __init__(self, site: Site, remote: Remote, lock: int) -> None:
        self._site, self._remote, self._lock = site, remote, lock
        self._founders = founders(site.plan.cluster, site.plan.nodes, site.plan.tls)
        self.disk = Disk(site, Roster(0, self._founders))
        self.marker = Marker(site, self.disk.proof, lambda: self._etcd)
        self.presence = Presence(site, remote)
        self._recovery = Recovery(site, remote, self.disk)
        self.forks = Forks(remote, self.disk)
        self._lone_keys = LoneKeys(self.disk.etcd)
        self._standing = Standing(site, remote, self.disk, self._lone_keys)
        self._unchecked_keys: str | None = None
        self._may_have_grown = site.may_have_grown()
        self.withdrawn_keys = self._standing.keys
        self.numbering: Numbering | None = None
        """How the store's revisions count, once this node has served."""
        self.serving = False
        self.may_found = False
        """The operator has told this process to start a restored cluster from its backup."""
        self._awaiting = "starting"
        self._etcd: subprocess.Popen[bytes] | None = None
        self._failures, self._refusals_left = 0, COPIES_TO_REFUSE
        self._is_in_upkeep = self._has_refetched = self._was_killed = False
        self._was_garbled: bool | None = None
        self._is_outrun = self._has_served = False
        """Since its member last started."""
        self._short_logs: set[Address] = set()
        self._refetching: decide.Refetch | None = None
        self._needs_restart = False
        """Nothing else would make its member refuse the withdrawn keys."""
        self._shut_out: frozenset[int] = frozenset()
        """The keys that can have no connection to its member."""
        self.connections: object | None = object()
        self._copying_since: float | None = None
        self._reading: asyncio.Task[None] | None = None
        self._timer = SyncTimer(site.data)
        self._links = LinkTimer(site.name, remote)
        self._learner: Member | None = None
        self._learner_since = self._learner_seen_at = self._trusted_until = 0.0
        self._trusted: tuple[tuple[str, str], ...] = ()
        self._serving_since = self._failing_until = 0.0
        self._checked_seed, self._is_seed_whole = (0, 0), False
        self._stepped_at = time.monotonic()
        self._view: View | None = None
        """The last one."""
        self._finding: Finding | None = None
        self._proved: LogEnd | None = None
        self._life = secrets.token_hex(4)
        self._turn = asyncio.Lock()

    def report(self) -> Report:
        disk, stopped = self.disk, self._etcd is None and not self._is_in_upkeep
        led = self.marker.has_leader and self._votes()  # A learner never misses its own.
        report = Report(
            cluster=self._site.plan.cluster,
            name=self._site.name,
            roster=replace(disk.roster, eras=disk.eras),
            address=self._site.address,
            run=self.presence.run_id,
            sees=tuple(peer.run for peer in self.presence.peers),
            peer_url=disk.peer_url,
            held=stopped and not disk.proven,
            paused=stopped and disk.proven,
            proved=self._proved,
            is_cut=stopped and disk.is_cut,
            copied=bool(disk.gate.marked()),
            reached=max(disk.proof.reached, disk.roster.position),
            may_have_left=disk.is_of_older_release,
            etcd=disk.etcd_version,
            etcd_ran=disk.etcd_ran if stopped else disk.etcd_version,
            needs_founding=self._needs_founding(),
            bad_seed=self._needs_founding() and not self._is_seed_whole,
            failing=self._failures >= FAILURES_TO_REJOIN and time.monotonic() < self._failing_until,
            disk=disk.id,
            trusted=self._trusted if time.monotonic() < self._trusted_until else (),
            withdrawn=() if self._may_have_removed_callers() else self._standing.withdrawn,
            serving=self.serving and led,
            led=led,
            joining=self._recovery.is_at_work,
            sync_s=self._timer.sync_s,
            reach_s=self._links.reach_s(disk.roster),
            awaiting=self._awaiting or ("" if led else "its member has no leader"),
            short_of_disk=disk.is_short(),
        )
        if self.serving or not (own := disk.log):
            return report
        if stopped and own.last_write:  # Each start notes the last commit in the log.
            most = last_acknowledged(disk.etcd, own.end.term) or own.last_write
            report = replace(report, last_write=min(own.last_write, most))
        saved_term = own.term_at(max(own.committed, report.last_write))
        report = replace(report, saved_term=saved_term, heard=own.heard)
        shown = {"term": own.term, "committed": own.committed, "rosters": own.rosters}
        return replace(report, log=own.end, whole=disk.whole, place=disk.place, **shown)

    def others(self) -> list[Address]:
        """Every other node that this one has heard of."""
        site, roster = self._site, self.disk.roster
        rosters = [roster, *(self.disk.log.rosters if self.disk.log and not self.serving else ())]
        listed = {member.address for each in rosters for member in each.members}
        planned = {at for name, at in site.plan.nodes.items() if name not in roster.retired}
        return sorted((listed | planned | self.presence.heard_of) - {site.address}, key=str)

    def is_of_majority_release(self) -> bool:
        """Whether a majority of the voters are in sight, and run this node's release."""
        roster, names = self.disk.roster, {self._site.name, *(x.name for x in self.presence.peers)}
        return sum(voter.name in names for voter in roster.voters) >= roster.majority

    def still_log(self) -> RaftLog | None:
        """The log, while the member is stopped in an outage and its files may be given out."""
        is_outage = self._view is not None and self._view.agreed is None
        is_still = self.report().stopped and self.disk.whole
        return self.disk.log if is_outage and is_still else None

    def trust(self) -> str | None:
        """The operator's word to go on with the newest log in sight. Returns any refusal.

        While a majority seems to work, the word is not taken, and the report shows that.
        """
        if self.serving:
            return None
        if self._view is None:
            return f"{self._site.name} has yet to hear from the other nodes"
        view = dataclasses.replace(self._view, me=self.report())
        if refusal := decide.refusal_of_trust(view):
            return refusal
        if not view.shows_a_majority:
            log.warning("going on without the nodes out of sight, as the operator asked")
            self._trusted = tuple(sorted((x.name, x.disk) for x in (view.me, *view.peers)))
            self._trusted_until = time.monotonic() + TRUST_S
        return None

    async def give_up_store(self, reason: str) -> None:
        """Stop the member, and fetch a whole new store from the others."""
        async with self._turn:
            log.error("this node's store is given up: %s", reason)
            await self._hold(damaged=True)

    async def examine_store(self) -> None:
        """Look closely at a stopped member's store, which a peer could not be given."""
        async with self._turn:
            if not self._etcd:
                await asyncio.to_thread(self.disk.examine, thoroughly=True)

    async def prepare_compaction(self, revision: int) -> None:
        """A lone node first notes its keys that far, since a replay needs the later history.

        The member is asked who votes, as the recorded roster may lag behind a removal.
        """
        is_lone = len((await self._remote.confirm(self._site.nearest)).roster.voters) == 1
        if is_lone and not await asyncio.to_thread(self._lone_keys.note_up_to, revision):
            raise Unavailable("this node could not note its last keys")

    async def while_stopped(self, command: Sequence[str]) -> int:
        """Run a tool on the store's file, and return its status. The log stays proven."""
        async with self._turn:
            self._await("its member is stopped for upkeep")
            self._is_in_upkeep = True
            try:
                await self._stop()
                status = await children.run(command, self._lock)
                await asyncio.to_thread(sync, self.disk.etcd / "member" / "snap")
            finally:
                self._is_in_upkeep = False
            return status

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.marker.run())
                tasks.create_task(self._watch_copies())
                tasks.create_task(self.forks.run(self._do_all_serve))
                tasks.create_task(self.presence.run(self.others))
                tasks.create_task(self._timer.run(self._loads_the_disk))
                tasks.create_task(self._links.run(self.report, lambda: self.presence.peers))
                tasks.create_task(self._lone_keys.run(self._serves_alone, self._restart))
                await self._keep()
        finally:
            await self._stop()
            self.disk.log = None  # Ends the reading ahead.

    def _other_releases(self) -> dict[Address, str]:
        return {at: x for at, x in self._remote.other_releases.items() if at in self.others()}

    def _is_seeded(self) -> bool:
        return self.disk.log is None and not self._etcd and self._site.seed.exists()

    def _needs_founding(self) -> bool:
        """Whether this node must wait for `cluster found`.

        Its seed may be an early copy's, and the cluster may have saved more on lost disks.
        """
        site = self._site
        with contextlib.suppress(OSError):
            if self._is_seeded() and not self.may_found:
                return bool(site.plan.jumps or site.seed.stat().st_size)
        return False

    def _do_all_serve(self) -> bool:
        serving = {each.name for each in (self.report(), *self.presence.peers) if each.serving}
        return all(voter.name in serving for voter in self.disk.roster.voters)

    def _serves_alone(self) -> bool:
        return self.serving and self._is_lone()

    def _is_lone(self) -> bool:
        return len(self.disk.roster.voters) == 1

    def _has_grown(self) -> bool:
        """Whether its log has committed other voters since the roster was recorded."""
        logged = self.disk.log.rosters[0] if self.disk.log else self.disk.roster
        return logged.position > self.disk.roster.position and len(logged.voters) > 1

    async def _restart(self) -> None:
        async with self._turn:
            await self._stop()

    async def _keep(self) -> None:
        if not self.disk.proven:
            await self.presence.call_home()
        while True:
            try:
                async with self._turn:
                    step = await self._tick()
                if not isinstance(step, decide.Wait | decide.Start | decide.Found | None):
                    continue
            except (Unavailable, OSError) as error:
                self._recovery.is_at_work = False
                self._await(f"trying again after: {error}")
            pause_s = TICK_S * (1 + min(self._failures, 10))
            await asyncio.sleep(SERVING_TICK_S if self.serving else pause_s)

    async def _tick(self) -> Step | None:
        await self._check_process()
        own = None
        is_mixed = self._other_releases() and not self.is_of_majority_release()
        if self._etcd and not (self._copying_since or is_mixed):
            own = await self._remote.agreement([self._site.nearest])
            if own:  # A log that has yet to be synced may be lost.
                self._site.seed.unlink(missing_ok=True)
        if own and await self._is_seconded_voter(own):
            await self._serve(own)
            return None
        self.serving = False
        view, agreement = await self._look()
        if not self._etcd and self.disk.changed():  # The view is of another disk.
            return None
        sources = decide.sources_of(step := decide.decide(view), view)
        if sources and await self.forks.is_lacked_by(
            agreement.via if agreement else sources[0], sources
        ):
            step = decide.on_a_fork(view)
        await self._take(step, view, agreement)
        return step

    async def _is_seconded_voter(self, own: Agreement) -> bool:
        """A store that goes on differing from the others' is fetched anew, like one that lags."""
        if any(voter.peer_url == self.disk.peer_url for voter in own.roster.voters):
            with contextlib.suppress(Unavailable):
                await self._remote.second(own)
                return True
        return False

    async def _check_process(self) -> None:
        if not self._etcd:
            await asyncio.to_thread(self.disk.watch)
            return
        if self.marker.is_touched or not self.disk.proof.has_same_files():
            log.error("the data folder was changed under a running member")
        elif self.disk.gate.is_shut and (self._copying_since or self.disk.gate.was_sent_one()):
            log.warning("the leader's log begins too late for this node, which refuses its copy")
            self._is_outrun, self._refusals_left = True, self._refusals_left - 1
            await self._stop()
            await asyncio.to_thread(self.disk.gate.drop_leftovers)
        elif self._needs_restart and (keys := self.withdrawn_keys) and keys.is_due():
            log.warning("the member is restarted, to refuse the keys of removed nodes")
        elif self._etcd.poll() is not None:
            log.warning("etcd ended with status %d", self._etcd.returncode)
            self._was_killed = self._etcd.returncode in (0, -signal.SIGKILL, -signal.SIGTERM)
            self._failures = 1 if self._was_killed and self._has_served else self._failures + 1
            self._awaiting = "its etcd member ended: the node's log says why"
        else:
            return
        await self._stop()
        self._failing_until = time.monotonic() + FAILING_S

    async def _serve(self, own: Agreement) -> None:
        assert self._etcd
        self.disk.gate.shut(self._etcd.pid)
        self._stepped_at, known = time.monotonic(), self.disk.roster
        self.numbering = await self._standing.follow(own, self.presence.peers, self._proved)
        self._finding = self._proved = None
        await self._shut_out_removed()
        if self.disk.roster != known:
            self.presence.heard_of.clear()
        if not self.serving:
            await asyncio.to_thread(self.disk.gate.note_origins)
            log.info("this node has caught up, and votes")
            self.serving, self.marker.has_leader, self._awaiting, self._view = True, True, "", None
            self._refusals_left, self._trusted_until = COPIES_TO_REFUSE, 0.0
            self._serving_since, self._has_served = time.monotonic(), True
            await asyncio.to_thread(self.disk.drop_old_data)
        if time.monotonic() > self._serving_since + STEADY_S:
            self._failures, self._has_refetched = 0, False

    def _may_have_removed_callers(self) -> bool:
        keys = self.withdrawn_keys
        return bool(self._etcd and keys and keys.serials - self._shut_out)

    async def _shut_out_removed(self) -> None:
        """Nothing tells whose a connection is, so all end, and the sound callers call again."""
        if self._may_have_removed_callers():
            assert self._etcd and self.withdrawn_keys
            ports = [self._site.listen.port + offset for offset in (ETCD, PEER)]
            try:
                with self._ending_connections():
                    await asyncio.to_thread(callers.hang_up, self._etcd.pid, ports)
                self._shut_out = self.withdrawn_keys.serials
            except OSError as error:
                log.info("the member's connections cannot be ended: %s", error)
                self._needs_restart = True

    @contextlib.contextmanager
    def _ending_connections(self) -> Iterator[None]:
        self.connections = None
        try:
            yield
        finally:
            self.connections = object()

    async def _look(self) -> tuple[View, Agreement | None]:
        is_garbled = await self._is_garbled()
        fetched = self._recovery.is_fresh()  # However long the survey takes.
        peers, agreement = await self._remote.survey(self.others())
        if self._needs_founding() and (seed := identity(self._site.seed)) != self._checked_seed:
            self._is_seed_whole = await asyncio.to_thread(self._site.plan.is_seed, self._site.seed)
            self._checked_seed = seed
        if any(peer.joining for peer in peers.values()):
            self._failing_until = time.monotonic() + FAILING_S
        for peer in peers.values():
            rosters = (peer.roster, *peer.rosters)
            self.presence.heard_of |= {each.address for one in rosters for each in one.members}
        if agreement:
            await self._standing.learn_keys(agreement)
            await self._shut_out_removed()
        agreed = await self._look_closer(agreement, peers) if agreement else None
        is_in_doubt = not agreed or agreed.eras != self.disk.roster.eras
        if self._etcd and is_in_doubt and self.disk.changed():
            await asyncio.to_thread(self.disk.peek)
        now, before = time.monotonic(), self._view.peers if self._view else ()
        if not agreed and {*(each.name for each in before)} != {*(p.name for p in peers.values())}:
            self._stepped_at = now
        if bool(agreed) != bool(self._view and self._view.agreed):
            self._stepped_at = now
        disks = {each.name: each.disk for each in (*peers.values(), self.report())}
        if any(disks.get(name, disk) != disk for name, disk in self._trusted):
            self._trusted = ()
        if self._recovery.is_deadlocked():  # Its own store may settle that.
            self._refetching = None
        self._view = View(
            me=self.report(),
            peers=list(peers.values()),
            other_releases=self._other_releases(),
            untimely=self._remote.untimely_among([self._site.address, *self.others()]),
            agreed=agreed,
            agreed_term=agreement.term if agreement else 0,
            planned=self._site.planned(),
            may_have_grown=self._may_have_grown and not self.numbering,
            at_home=self.presence.at_home or not self.others(),
            caught_up=bool(agreement) and await self._member_answers(),
            seeded=self._is_seeded(),
            unchecked_keys=self._unchecked_keys if self._is_lone() else None,
            fetched=fetched,
            outrun=self._is_outrun,
            short_logs=self._short_logs,
            refetching=self._refetching,
            is_cramped=not self._etcd and self.disk.is_cramped(),
            copying_s=now - self._copying_since if self._copying_since else 0.0,
            has_refetched=self._has_refetched,
            is_garbled=is_garbled,
            was_killed=self._was_killed,
            may_refuse_copy=self._refusals_left > 0,
            is_leader_crowded=bool(agreement and await self._is_leader_crowded(agreement)),
            waited_s=max(0.0, now - self._stepped_at - (self._starved_s() if agreed else 0.0)),
            learner_s=now - self._learner_since,
            learner_absent_s=now - self._learner_seen_at,
        )
        return self._view, agreement

    async def _is_garbled(self) -> bool:
        """A busy port or a killer ends a member too. The store is read once after each ending."""
        if self._etcd or not (self._has_refetched and self.report().failing):
            self._was_garbled = None
        elif self._was_garbled is None:
            self._was_garbled = await asyncio.to_thread(is_garbled, store_file(self.disk.etcd))
        return bool(self._was_garbled)

    def _starved_s(self) -> float:
        """A starting member's wait for a processor is no sign that its store is damaged."""
        if self._etcd and not self._has_served:
            return min(children.starved_s(self._etcd), MOST_STARVED_S)
        return 0.0

    async def _look_closer(self, agreement: Agreement, peers: dict[Address, Report]) -> Roster:
        """A node that has no vote also needs to know whether it is retired, and who else joins."""
        agreed, self._trusted_until = agreement.roster, 0.0
        if agreed.find(self._site.name) in agreed.voters:
            return agreed
        learner = next((member for member in agreed.members if member.learner), None)
        if learner != self._learner:
            self._learner = learner
            self._learner_since = self._learner_seen_at = time.monotonic()
        if learner and learner.name == self._site.name and self._etcd:
            peers |= await self._remote.reports(voter.address for voter in agreed.voters)
        elif learner and learner.name != self._site.name:
            peers |= await self._remote.reports([learner.address])
            if (found := peers.get(learner.address)) and (found.joining or not found.held):
                self._learner_seen_at = time.monotonic()
        ledger = Ledger(self._remote, self._site.plan.cluster, agreement.via)
        return replace(agreed, retired=await ledger.retired(agreed.retired))

    async def _is_leader_crowded(self, agreement: Agreement) -> bool:
        """While it sends a copy. A store that takes no writes cannot grow."""
        if self._copying_since:
            with contextlib.suppress(Unavailable, KeyError):
                addresses = {each.id: each.address for each in agreement.roster.voters}
                leader = addresses[(await self._remote.status(agreement.via)).leader]
                status = await self._remote.status(leader)
                most_bytes = CROWDED_SHARE * self._site.plan.quota_bytes
                return status.db_size_in_use >= most_bytes and not status.out_of_space
        return False

    async def _member_answers(self) -> bool:
        """etcd serves only once it has applied an entry that it proposed after starting."""
        if self._etcd and not self._copying_since:
            with contextlib.suppress(Unavailable):
                await self._remote.status(self._site.nearest)
                return True
        return False

    async def _take(self, step: Step, view: View, agreement: Agreement | None) -> None:
        if not isinstance(step, decide.Wait):
            log.info("step: %s", step)
            self._stepped_at = time.monotonic()
        if view.me.held and not view.shows_a_majority:
            self._note_proof(step, Sight([*view.peers, view.me]))
        match step, agreement:
            case decide.Wait(reason), _:
                self._recovery.is_at_work = False
                doubt = self._etcd and self._remote.doubts.get(self._site.nearest)
                self._await(f"{doubt}; {reason}" if doubt else reason)
                self._read_ahead()
            case decide.Start(takes_copy), _:
                await self._start(takes_copy=takes_copy)
            case decide.Found(), _:
                await self._found()
            case decide.Pause(), _:
                await self._stop()
            case decide.Hold(damaged), _:
                if agreement and view.is_cramped:
                    self._recovery.close()
                    await asyncio.to_thread(self.disk.drop_draft)
                await self._hold(damaged=damaged)
            case decide.Refetch() as refetch, _:
                await self._stop()
                self._refetching = refetch
            case decide.Fence(term), _:
                await asyncio.to_thread(self.disk.fence, term)
            case decide.Vouch(), _:
                await asyncio.to_thread(self.disk.vouch)
            case decide.Fetch(donor, everything), _:
                self._await("fetching what it lacks from the other nodes")
                await self._recovery.fetch(agreement, donor, view.peers, everything)
            case decide.Extend(donor), _:
                await self._extend(donor)
            case decide.Inherit(member, floor), _:
                was_outrun = self._refusals_left < COPIES_TO_REFUSE
                await self._recovery.inherit(member, floor, agreement, view.peers, was_outrun)
                if agreement and self.disk.proven:
                    await self._start()
            case decide.Leave(reason), _:
                raise InputError(reason)
            case decide.Join(), Agreement(via=via):
                site = self._site  # After a lost answer etcd is asked for the same, and refuses.
                me = Member.of(site.name, self._life, site.address, site.plan.tls)
                await _change_members(self._remote.add_learner(via, me))
            case decide.Promote(member), Agreement(via=via):
                await _change_members(self._remote.promote(via, member))
            case decide.Dismiss(member), Agreement(via=via):
                await _change_members(self._remote.remove(via, member))

    def _note_proof(self, step: Step, sight: Sight) -> None:
        """It must hold both before the terms are raised and after.

        Before, the old era could still go on. After, a disk may owe its proof to a `trust`.
        """
        if not sight.is_fenced:
            self._finding = sight.finding
        goes_on = isinstance(step, decide.Vouch | decide.Inherit)
        holds = goes_on and self._finding and self._finding == sight.finding
        self._proved = sight.floor if holds and sight.needs_era else None

    async def _extend(self, donor: Address) -> None:
        self._await("fetching the entries that its log lacks")
        try:
            await fill_gap(self._remote, donor, self.disk)
            self._is_outrun = False
        except Withheld as error:
            log.warning("the log at %s does not go on from this node's: %s", donor, error)
            self._short_logs.add(donor)

    async def _hold(self, *, damaged: bool) -> None:
        await self._stop()
        self._failures, self._has_refetched = 0, self.report().failing
        await asyncio.to_thread(self.disk.doubt, damaged=damaged)

    def _read_ahead(self) -> None:
        """A held node is likely to start on its data, so it uses the wait."""

        def is_held() -> bool:
            return bool(self.disk.log) and not self._etcd

        if is_held() and not self._reading:
            reading = asyncio.to_thread(read_ahead, store_file(self.disk.etcd), is_held)
            self._reading = asyncio.create_task(reading)

    def _loads_the_disk(self) -> bool:
        is_reading = self._reading is not None and not self._reading.done()
        is_catching_up = bool(self._etcd) and (bool(self._copying_since) or not self._votes())
        return is_reading or self._recovery.is_at_work or is_catching_up

    async def _found(self) -> None:
        site = self._site
        me = next(member for member in self._founders if member.name == site.name)
        if not await asyncio.to_thread(site.plan.is_seed, site.seed):
            raise Unavailable(f"{site.seed} is not whole: copy it from the operator's folder again")
        await asyncio.to_thread(self.disk.clear)
        await asyncio.to_thread(self.disk.become, me)
        if site.seed.stat().st_size:
            log.info("the cluster is formed from its backup")
            arguments = (site.seed, self.disk.etcd, me, self._founders, site.plan)
            await asyncio.to_thread(etcd_command.restore, *arguments)
        await self._start(self._founders)

    def _votes(self) -> bool:
        """Whether this node has been seen as a voter."""
        own = self.disk.log.rosters[:1] if self.disk.log else ()
        voters = (voter for roster in (self.disk.roster, *own) for voter in roster.voters)
        return any(voter.peer_url == self.disk.peer_url for voter in voters)

    async def _start(self, founders: Sequence[Member] = (), *, takes_copy: bool = False) -> None:
        site, default = self._site, self.disk.roster.find(self._site.name)
        me = Member(self.disk.peer_url) if self.disk.peer_url else default
        assert me
        command = [
            etcd_command.find_program("etcd"),
            *etcd_command.membership(self.disk.etcd, me, founders or [me], site.plan),
            *etcd_command.serving(me, site.listen, site.plan, site.tls, new=bool(founders)),
        ]
        if keys := self.withdrawn_keys:
            self._needs_restart = not await asyncio.to_thread(keys.prepare)
            self._shut_out = keys.serials
            command += [] if self._needs_restart else etcd_command.refusing(keys.path)
        self._recovery.close()
        await asyncio.to_thread(NodeBundle.upgrade, site.folder)
        await asyncio.to_thread(DataFormat.upgrade, site.data)
        await asyncio.to_thread(self.disk.prepare)
        await asyncio.to_thread(self.disk.check_members)
        if takes_copy:
            await asyncio.to_thread(self.disk.gate.mark)
        is_trusted = bool(self.report().trusted) or self._has_grown()  # Voters audit each other.
        self._unchecked_keys = await asyncio.to_thread(
            self._lone_keys.mend, is_lone=self._is_lone(), is_trusted=is_trusted
        )
        if self._unchecked_keys:
            return
        await asyncio.to_thread(self.disk.vouch)
        self._is_outrun = self._has_served = False
        self._short_logs, self._refetching = set(), None
        environment = etcd_command.environment(self.disk.etcd_version)
        self._etcd = children.spawn_relayed(command, self._lock, environment)
        if not takes_copy:
            self.disk.gate.shut(self._etcd.pid)

    async def _stop(self) -> None:
        """Stop the member. It counts as running until its log has been read again."""
        self.serving = False
        if self._etcd:
            with self._ending_connections():
                await children.stop(self._etcd)
            self.disk.gate.release()
            if self._is_lone():
                await asyncio.to_thread(self._lone_keys.note_new)
            self.marker.has_leader = self.marker.is_touched = False
            self._copying_since = None
            await asyncio.to_thread(self.disk.examine, seal=True, thoroughly=self._failures > 0)
            self._etcd = None

    async def _watch_copies(self) -> None:
        while True:
            await asyncio.sleep(COPIES_S)
            since = self._copying_since or time.monotonic()
            self._copying_since = since if self._etcd and self.disk.gate.is_receiving() else None

    def _await(self, reason: str) -> None:
        if reason != self._awaiting:
            log.info("waiting: %s", reason)
            self._awaiting = reason
