"""What an operator does to a running cluster, from the folder that holds its plan."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import founding, layout
from fabricsearch.service.node.host import children
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.readiness import ask_why_needed
from fabricsearch.service.node.peers.remote import Agreement, OtherRelease, Remote
from fabricsearch.service.node.peers.removal import remove_node
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.decide import unaware_voters
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.store.base import Unavailable
from fabricsearch.store.jumps import jumped

PATIENCE_S = 4.0
LOCK_PATIENCE_S = 60.0
WITHDRAWAL_S = 10.0
DOWN_S = 10.0
"""A node counts as down only if nobody hears from it for so long. A restart takes less."""
NOTICE_S = 15.0
"""Time for nodes to notice that they have lost their majority."""
_PAUSE_S = 0.2
Value = TypeVar("Value")


class NodeStatus(msgspec.Struct, kw_only=True):
    """One node, as the operator sees it."""

    name: str
    address: str
    state: str = "silent"
    """`serving`, `waiting`, or `silent` if its supervisor does not answer."""
    awaiting: str = ""
    servers_up: int = 0
    leader: bool = False
    position: int | None = None
    used_bytes: int | None = None
    file_bytes: int | None = None
    short_of_disk: bool = False
    old_disk: bool = False
    """It is stopped, and its disk lacks data that it had saved."""


class ClusterStatus(msgspec.Struct, kw_only=True):
    """The whole cluster."""

    cluster: str
    available: bool
    """Whether a majority answered."""
    quota_bytes: int
    nodes: list[NodeStatus]


class Admin:
    """The operator's calls. Each waits for its answer."""

    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.plan = ClusterPlan.load(folder)

    def status(self) -> ClusterStatus:
        return self._run(self._status)

    def agreement(self) -> Agreement:
        """A node that holds everything saved so far."""
        return self._run(self._agreement)

    def why_needed(self, name: str) -> str:
        """Why the others would not keep serving without a node, or nothing."""

        async def ask(remote: Remote) -> str:
            roster = (await self._agreement(remote)).roster
            layout.check_name(self.plan.known_nodes | self._unknown_in(roster), name)
            return await ask_why_needed(remote, roster, name, self.plan.servers)

        return self._run(ask)

    def trust(self, name: str) -> list[str]:
        """Let the nodes in sight of a waiting one go on from the newest of their logs.

        Returns their names. The word holds only for the disks that they have now.
        """
        address = self._address_of(name)

        async def tell(remote: Remote) -> list[str]:
            if trusted := (await remote.supervisor(address, "POST", "trust")).trusted:
                return [each for each, _ in trusted]
            if await remote.agreement({address, *self.plan.known_nodes.values()}):
                raise InputError("a majority of the nodes is working, so no disk was trusted")
            raise Unavailable(f"{name} still sees a majority, so no disk was trusted: try again")

        return self._run(tell, NOTICE_S)

    def await_trusted(self, name: str) -> None:
        """Wait until the word that this node has taken is used, or has lapsed."""
        address = self._address_of(name)
        while self._run(lambda remote: remote.supervisor(address, "GET", "report")).trusted:
            time.sleep(_PAUSE_S)
        try:
            self._run(self._agreement, NOTICE_S)
        except Unavailable as error:
            raise Unavailable(
                "the nodes have not gone on, and the trust has lapsed: one was restarted or its "
                "disk changed, or they took too long. See `fabricsearch cluster status`"
            ) from error

    def found(self, timeout_s: float, *, never_ran: bool = False) -> str | None:
        """Have a restored cluster's nodes start from its backup, and wait until they work.

        Returns words for that backup, unless they had started already.
        """
        facts = self.plan, self.folder, timeout_s, never_ran
        with children.locked(self.folder, LOCK_PATIENCE_S):
            return self._run(lambda remote: founding.found(remote, *facts), 0)

    def found_here(self) -> None:
        """For `cluster up`, whose nodes keep their disks in this very folder."""
        self._run(lambda remote: founding.tell(remote, self.plan))

    def add(self, address: Address) -> str:
        """Write a new node's folder, and return its name. The node joins when it is started."""
        with self._changing():
            layout.with_node(self.plan, address)
            layout.check_may_grow(self.folder, self.plan)
            self._run(self._allot)
            plan, name = layout.with_node(self.plan, address)
            self._adopt(plan, name)
        return name

    def remove(self, name: str) -> None:
        """Take a node out for good. If it is running, or is started again, it stops."""
        with self._changing(name):
            plan = layout.without_node(self.plan, name)
            if not plan.nodes:
                raise InputError(f"{name} is the only node")
            reprieved = self._run(lambda remote: self._predecessors(remote, name))
            self._run(lambda remote: self._remove(remote, name, len(plan.nodes)))
            self._adopt(plan)
            if reprieved:
                self._adopt(self._run(self._current_plan))

    def replace(self, name: str, address: Address) -> str:
        """`add`, and `remove`. A node that works keeps its vote until the new one has its own."""
        with self._changing(name):
            self._run(lambda remote: self._check_replaceable(remote, name))
            rest = layout.without_node(self.plan, name)
            layout.with_node(rest, address)
            succeeded = self._run(lambda remote: self._predecessors(remote, name))
            replaced = self.plan.replaced
            if self._run(lambda remote: self._can_stay(remote, name, address)):
                succeeded.append(name)
                replaced = replaced | {name: self.plan.nodes[name]}
            else:
                layout.check_may_grow(self.folder, rest)
                self._run(lambda remote: self._remove(remote, name, len(rest.nodes)))
            self._run(self._allot)
            plan, new_name = layout.with_node(layout.without_node(self.plan, name), address)
            self._run(lambda remote: self._note_successor(remote, succeeded, new_name))
            self._adopt(msgspec.structs.replace(plan, replaced=replaced), new_name)
        return new_name

    def absent(self) -> tuple[list[str], list[str]]:
        """The planned nodes that do not vote now, and the voters that hold back a new one's."""

        async def ask(remote: Remote) -> tuple[list[str], list[str]]:
            roster = (await self._agreement(remote)).roster
            reports = (await remote.reports(each.address for each in roster.voters)).values()
            working = {each.name for each in reports if not each.stopped}
            silent = unaware_voters(roster, reports) - {each.name for each in reports}
            return [name for name in self.plan.nodes if name not in working], sorted(silent)

        return self._run(ask)

    def _address_of(self, name: str) -> Address:
        nodes = self.plan.nodes
        if name not in nodes:
            nodes = self.plan.known_nodes | self._run(self._nodes_heard_of)
        layout.check_name(nodes, name)
        return nodes[name]

    @contextlib.contextmanager
    def _changing(self, leaving: str = "") -> Iterator[None]:
        """One change at a time, made to the cluster as it is and not as this folder has it."""
        with children.locked(self.folder, LOCK_PATIENCE_S):
            self.plan = ClusterPlan.load(self.folder)
            layout.check_authority(self.folder, self.plan)
            self.plan = self._run(lambda remote: self._current_plan(remote, leaving))
            self._run(self._note_keys)
            yield

    async def _note_keys(self, remote: Remote) -> None:
        """Each node notes its own too, once it serves. One that never has may yet be removed."""
        via = (await self._agreement(remote)).via
        await Ledger(remote, self.plan.cluster, via).note_keys(layout.serials_in(self.folder))

    async def _current_plan(self, remote: Remote, leaving: str = "") -> ClusterPlan:
        """A node that is `leaving` stays, so that a removal which was cut short can be repeated."""
        via, roster, *_ = await remote.second(await self._agreement(remote))
        ledger = Ledger(remote, self.plan.cluster, via)
        retired = await ledger.retired(roster.retired)
        known = {*self.plan.nodes, *(each.name for each in roster.members)} - {*retired}
        replaced = {old for old, new in await ledger.successions() if new in known}
        staying = (each for each in roster.members if each.name not in replaced - {leaving})
        listed = {member.name: member.address for member in staying}
        planned = [node for node in self.plan.nodes.items() if node[0] not in replaced - {leaving}]
        nodes = {name: at for name, at in planned if name not in retired or name == leaving}
        names = [*retired, *listed, *await ledger.allotted()]
        return msgspec.structs.replace(
            self.plan,
            nodes=dict(sorted((nodes | listed).items(), key=lambda node: _number(node[0]))),
            replaced={
                each.name: each.address for each in roster.members if each.name not in listed
            },
            names_used=max(self.plan.names_used, *map(_number, names)),
        )

    async def _allot(self, remote: Remote) -> None:
        """Take the name that follows `names_used`."""
        used = (await self._current_plan(remote)).names_used
        agreement = await self._agreement(remote)
        ledger = Ledger(remote, self.plan.cluster, agreement.via)
        await ledger.allot(f"n{used + 1}")
        self.plan = msgspec.structs.replace(self.plan, names_used=used)

    def _adopt(self, plan: ClusterPlan, added: str = "") -> None:
        layout.update(self.folder, plan, added)
        self.plan = plan

    def _run(
        self, work: Callable[[Remote], Awaitable[Value]], patience_s: float = PATIENCE_S
    ) -> Value:
        """Do work that is safe to repeat, and try for long enough to outlast an election."""

        async def connected() -> Value:
            give_up = time.monotonic() + patience_s
            async with contextlib.aclosing(Remote(self.plan, self.folder)) as remote:
                while time.monotonic() < give_up:
                    with contextlib.suppress(Unavailable):
                        return await work(remote)
                    await asyncio.sleep(_PAUSE_S)
                return await work(remote)

        return asyncio.run(connected())

    async def _agreement(self, remote: Remote, without: str = "") -> Agreement:
        def among(nodes: dict[str, Address]) -> Awaitable[Agreement | None]:
            return remote.agreement(at for name, at in nodes.items() if name != without)

        agreement = await among(self.plan.known_nodes)
        if agreement := agreement or await among(await self._nodes_heard_of(remote)):
            layout.drop_seeds(self.folder)
            return agreement
        raise Unavailable("no majority of the nodes is working: see `fabricsearch cluster status`")

    async def _nodes_heard_of(self, remote: Remote) -> dict[str, Address]:
        """The nodes that this folder lacks, according to those that it has."""
        return self._unknown_in(await _latest_roster(remote, self.plan.known_nodes.values()))

    def _unknown_in(self, roster: Roster) -> dict[str, Address]:
        return {x.name: x.address for x in roster.members if x.name not in self.plan.known_nodes}

    async def _remove(self, remote: Remote, name: str, size: int) -> None:
        await remove_node(
            remote, self.plan.cluster, await self._agreement(remote, without=name), name, size
        )
        with contextlib.suppress(TimeoutError, Unavailable):
            async with asyncio.timeout(WITHDRAWAL_S):
                await self._until_withdrawn(remote, name)

    async def _until_withdrawn(self, remote: Remote, name: str) -> None:
        """Wait until each working node has revoked a node's key. Others do so once they serve."""
        via, roster, *_ = await self._agreement(remote, without=name)
        waiting = [each.address for each in roster.voters]
        withdrawn = await Ledger(remote, self.plan.cluster, via).withdrawn_keys(roster)
        while waiting and name in withdrawn.values():
            reports = (await remote.reports(waiting)).items()
            waiting = [at for at, x in reports if not x.stopped and name not in x.withdrawn]
            await asyncio.sleep(0.1)

    async def _can_stay(self, remote: Remote, name: str, successor: Address) -> bool:
        """Whether a node to be replaced votes, and can run on. `cluster up` would stop it."""
        address = self.plan.nodes[name]
        if self.plan.local or successor.overlaps(address, self.plan.servers):
            return False
        roster = (await self._agreement(remote)).roster
        if roster.find(name) not in roster.voters:
            return False
        give_up = time.monotonic() + DOWN_S
        while time.monotonic() < give_up:
            reports = await remote.reports((x.address for x in roster.voters), with_links=True)
            if any(each.name == name or address in each.links for each in reports.values()):
                return True
            await asyncio.sleep(_PAUSE_S)
        if len(reports) < roster.majority:
            raise Unavailable(f"too few nodes answer to tell whether {name} is down")
        return False

    async def _check_replaceable(self, remote: Remote, name: str) -> None:
        via, roster, *_ = await self._agreement(remote)
        for old, new in await Ledger(remote, self.plan.cluster, via).successions():
            if old == name and new in self.plan.nodes:
                raise InputError(f"{new} is to take the place of {name}: start it, or remove it")
        if [*self.plan.known_nodes] == [name]:
            layout.check_may_grow(self.folder, self.plan)
        if not any(each.name in {*self.plan.nodes} - {name} for each in roster.voters):
            raise InputError(
                f"{name} is the only planned node that votes: start a new one before it goes"
            )

    async def _predecessors(self, remote: Remote, name: str) -> list[str]:
        """The members that still wait for this node to take their place."""
        via, roster, *_ = await self._agreement(remote)
        successions = await Ledger(remote, self.plan.cluster, via).successions()
        return [old for old, new in successions if new == name and roster.find(old)]

    async def _note_successor(self, remote: Remote, names: list[str], successor: str) -> None:
        for name in names:
            via = (await self._agreement(remote)).via
            await Ledger(remote, self.plan.cluster, via).note_successor(name, successor)

    async def _status(self, remote: Remote) -> ClusterStatus:
        async def look_at(nodes: dict[str, Address]) -> list[NodeStatus]:
            return await asyncio.gather(*(self._node_status(remote, *x) for x in nodes.items()))

        known = self.plan.known_nodes
        nodes = await look_at(known)
        agreement = await remote.agreement(known[node.name] for node in nodes if node.position)
        answering = (known[node.name] for node in nodes if node.state != "silent")
        roster = agreement.roster if agreement else await _latest_roster(remote, answering)
        further = await look_at(unknown := self._unknown_in(roster))
        working = (unknown[node.name] for node in further if node.position)
        if agreement := agreement or await remote.agreement(working):
            layout.drop_seeds(self.folder)
            roster = agreement.roster
        if any(node.position for node in nodes + further):
            layout.upgrade(self.folder)
        gone = {*roster.retired, *self.plan.replaced}
        nodes = [x for x in nodes + further if x.name not in gone or roster.find(x.name)]
        jumps = agreement.jumps if agreement else self.plan.jumps
        for node in nodes:
            node.position = node.position and jumped(jumps, node.position)
        return ClusterStatus(
            cluster=self.plan.cluster,
            nodes=nodes,
            available=agreement is not None,
            quota_bytes=self.plan.quota_bytes,
        )

    async def _node_status(self, remote: Remote, name: str, address: Address) -> NodeStatus:
        node = NodeStatus(name=name, address=str(address))
        with contextlib.suppress(Unavailable):
            try:
                report = await remote.supervisor(address, "GET", "report")
            except OtherRelease as error:
                node.state, node.awaiting = "waiting", f"another release: {error}"
                return node
            node.state, node.awaiting = "waiting", report.awaiting
            if report.name != name:
                node.awaiting = f"its own folder: that of {report.name} runs at its address"
                return node
            node.short_of_disk, node.old_disk = report.short_of_disk, report.held and report.is_old
            if not report.serving:
                return node
            node.awaiting = "its etcd member to answer"
            status = await remote.status(address)
            node.leader = status.leader == status.header.member_id
            node.position = status.header.revision
            node.used_bytes, node.file_bytes = status.db_size_in_use, status.db_size
            node.servers_up = await remote.servers_up(address)
            if node.servers_up == self.plan.servers:
                node.state, node.awaiting = "serving", ""
            else:
                node.awaiting = "its servers to start: see its log if they do not"
        return node


async def _latest_roster(remote: Remote, addresses: Iterable[Address]) -> Roster:
    rosters = (report.roster for report in (await remote.reports(addresses)).values())
    return max(rosters, key=lambda roster: roster.position, default=Roster(0, ()))


def _number(name: str) -> int:
    return int(name.removeprefix("n"))
