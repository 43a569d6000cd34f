"""What an operator does to a running cluster, from the folder that holds its plan."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Iterator, Sequence
from pathlib import Path
from typing import TypeVar

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.deploy import layout
from fabricsearch.service.node import children
from fabricsearch.service.node.address import Address
from fabricsearch.service.node.bundle import Plan
from fabricsearch.service.node.ledger import Ledger
from fabricsearch.service.node.remote import Agreement, Remote
from fabricsearch.service.node.report import majority_of
from fabricsearch.store.base import Unavailable
from fabricsearch.store.jumps import jumped

PATIENCE_S = 4.0
LOCK_PATIENCE_S = 60.0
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
        self.plan = Plan.load(folder)

    def status(self) -> ClusterStatus:
        return self._run(self._status)

    def agreement(self) -> Agreement:
        """A node that holds everything saved so far."""
        return self._run(lambda remote: self._agreement(remote, self.plan))

    def trust(self, name: str) -> None:
        """Let the nodes in sight of a waiting one go on from the newest of their logs."""
        layout.check_name(self.plan, name)
        address = self.plan.nodes[name]
        self._run(lambda remote: remote.supervisor(address, "POST", "trust"))

    def add(self, address: Address) -> str:
        """Write a new node's folder, and return its name. The node joins when it is started."""
        with self._changing():
            layout.with_node(self.plan, address)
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
            self._run(lambda remote: self._remove(remote, name, plan, len(plan.nodes)))
            self._adopt(plan)

    def replace(self, name: str, address: Address) -> str:
        """`remove` and then `add`, with the majority of the full number throughout."""
        with self._changing(name):
            rest, size = layout.without_node(self.plan, name), len(self.plan.nodes)
            layout.with_node(rest, address)
            if not rest.nodes:
                raise InputError(f"{name} is the only node: add the new one, and then remove it")
            self._run(lambda remote: self._remove(remote, name, rest, size))
            self._run(self._allot)
            plan, new_name = layout.with_node(layout.without_node(self.plan, name), address)
            self._adopt(plan, new_name)
        return new_name

    @contextlib.contextmanager
    def _changing(self, leaving: str = "") -> Iterator[None]:
        """One change at a time, made to the cluster as it is and not as this folder has it."""
        with children.locked(self.folder, LOCK_PATIENCE_S):
            self.plan = Plan.load(self.folder)
            layout.check_authority(self.folder, self.plan)
            self.plan = self._run(lambda remote: self._current_plan(remote, leaving))
            yield

    async def _current_plan(self, remote: Remote, leaving: str = "") -> Plan:
        """A node that is `leaving` stays, so that a removal which was cut short can be repeated."""
        via, roster, *_ = await self._agreement(remote, self.plan)
        ledger = Ledger(remote, self.plan.cluster, via)
        retired = await ledger.retired(roster.retired)
        listed = {member.name: member.address for member in roster.members}
        planned = self.plan.nodes.items()
        nodes = {name: at for name, at in planned if name not in retired or name == leaving}
        names = [*retired, *listed, *await ledger.allotted()]
        return msgspec.structs.replace(
            self.plan,
            nodes=dict(sorted((nodes | listed).items(), key=lambda node: _number(node[0]))),
            names_used=max(self.plan.names_used, *map(_number, names)),
        )

    async def _allot(self, remote: Remote) -> None:
        """Take the name that follows `names_used`."""
        used = (await self._current_plan(remote)).names_used
        via = (await self._agreement(remote, self.plan)).via
        await Ledger(remote, self.plan.cluster, via).allot(f"n{used + 1}")
        self.plan = msgspec.structs.replace(self.plan, names_used=used)

    def _adopt(self, plan: Plan, added: str = "") -> None:
        layout.update(self.folder, plan, added)
        self.plan = plan

    def _run(self, work: Callable[[Remote], Awaitable[Value]]) -> Value:
        """Do work that is safe to repeat, and try for long enough to outlast an election."""

        async def connected() -> Value:
            give_up = time.monotonic() + PATIENCE_S
            async with contextlib.aclosing(Remote(self.plan, self.folder)) as remote:
                while time.monotonic() < give_up:
                    with contextlib.suppress(Unavailable):
                        return await work(remote)
                    await asyncio.sleep(0.2)
                return await work(remote)

        return asyncio.run(connected())

    async def _agreement(self, remote: Remote, among: Plan) -> Agreement:
        if agreement := await remote.agreement(among.nodes.values()):
            layout.drop_seeds(self.folder)
            return agreement
        raise Unavailable("no majority of the nodes is working: see `fabricsearch cluster status`")

    async def _remove(self, remote: Remote, name: str, rest: Plan, size: int) -> None:
        """`size` is the number of nodes that the operator means to have afterwards."""
        via, roster, *_ = await self._agreement(remote, rest)
        if roster.find(name) in roster.voters:
            left = [voter.address for voter in roster.voters if voter.name != name]
            await self._check_enough(remote, name, left, size)
        await Ledger(remote, self.plan.cluster, via).retire(name)
        while member := (await remote.confirm(via)).roster.find(name):  # It may just have joined.
            await remote.remove(via, member)

    async def _check_enough(
        self, remote: Remote, name: str, left: Sequence[Address], size: int
    ) -> None:
        """A majority of the other voters must hold all that is saved, and be one of `size`."""
        if majority_of(len(left)) < majority_of(size):
            raise InputError(
                f"without {name}, too few nodes would be working: start or remove the nodes that "
                "were added, and wait until `fabricsearch cluster status` shows them serving"
            )
        working = await asyncio.gather(*(remote.agreement([address]) for address in left))
        if len([*filter(None, working)]) < majority_of(len(left)):
            raise Unavailable(
                f"without {name}, too few nodes would be working: mend the others first"
            )

    async def _status(self, remote: Remote) -> ClusterStatus:
        async def look_at(nodes: dict[str, Address]) -> list[NodeStatus]:
            return await asyncio.gather(*(self._node_status(remote, *x) for x in nodes.items()))

        planned = self.plan.nodes
        nodes = await look_at(planned)
        agreement = await remote.agreement(planned[node.name] for node in nodes if node.position)
        if agreement:
            layout.drop_seeds(self.folder)
            roster = agreement.roster
            nodes = [x for x in nodes if x.name not in roster.retired or roster.find(x.name)]
            nodes += await look_at(
                {each.name: each.address for each in roster.members if each.name not in planned}
            )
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
            report = await remote.supervisor(address, "GET", "report")
            node.state, node.awaiting = "waiting", report.awaiting
            if report.name != name:
                node.awaiting = f"its own folder: that of {report.name} runs at its address"
                return node
            node.short_of_disk = report.short_of_disk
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


def _number(name: str) -> int:
    return int(name.removeprefix("n"))
