"""What the store keeps for its nodes: their names, keys and successors, and eras."""

from collections.abc import Iterable, Mapping, Sequence

import msgspec

from fabricsearch.service.node.etcd_files.era_records import ERAS, EraRecord, era_prefix, note_of
from fabricsearch.service.node.peers.remote import CHANGE_S, RETIRED, Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.eras import Era, jump_target
from fabricsearch.service.node.policy.report import Roster
from fabricsearch.store.base import StoreFull
from fabricsearch.store.etcd_gateway import Reply

_NAMED, _SUCCEEDED, _KEYS = "~named/", "~succeeded/", "~key/"


class Ledger:
    """Nodes must be replaceable while the store is full, when etcd refuses every new key.

    It still takes a new role, and only once. Roles have no other use here, as nobody logs in.
    """

    def __init__(self, remote: Remote, cluster: str, via: Address) -> None:
        self._remote, self._cluster, self._via = remote, cluster, via

    async def allot(self, name: str) -> None:
        """Reserve a node's name. Raises Unavailable if it is taken."""
        await self._add_role(_NAMED, name)

    async def allotted(self) -> list[str]:
        return await self._roles(_NAMED)

    async def note_successor(self, name: str, successor: str) -> None:
        """Record that a node is to be removed once another votes."""
        if (name, successor) not in await self.successions():
            await self._add_role(_SUCCEEDED, f"{name}/{successor}")

    async def successions(self) -> list[tuple[str, str]]:
        parts = (role.partition("/") for role in await self._roles(_SUCCEEDED))
        return [(name, successor) for name, _, successor in parts]

    async def retire(self, name: str) -> None:
        """Record that a node must not join again."""
        try:
            key = f"{RETIRED}{self._cluster}/{name}".encode()
            await self._call("kv/put", {"key": key})
        except StoreFull:
            if name not in await self._roles(RETIRED):
                await self._add_role(RETIRED, name)

    async def retired(self, with_keys: Iterable[str]) -> tuple[str, ...]:
        """All of them, given those that an agreement lists."""
        return tuple(sorted({*with_keys, *await self._roles(RETIRED)}))

    async def note_keys(self, serials: Mapping[str, int]) -> None:
        """Record certificates of these nodes, so that they can be withdrawn."""
        known = await self._roles(_KEYS)
        for role in {f"{name}/{serial}" for name, serial in serials.items()} - {*known}:
            await self._add_role(_KEYS, role)

    async def withdrawn_keys(self, roster: Roster) -> dict[int, str]:
        """The name under each serial number, of the retired nodes that are no longer members."""
        gone = {name for name in await self.retired(roster.retired) if not roster.find(name)}
        noted = (role.partition("/") for role in await self._roles(_KEYS))
        return {int(at): name for name, _, at in noted if name in gone and at.isdecimal()}

    def era_key(self, number: int) -> bytes:
        return f"{era_prefix(self._cluster)}{number}".encode()

    async def begin_eras(self, eras: Sequence[Era], reached: int) -> None:
        """Record where these recovery epochs began. The last is the present one.

        The first node to do so sets its jump. A full store takes only a note, and no result, so an
        era that is over by the time of its record needs no jump.
        """
        try:
            for era in eras:
                key, to = self.era_key(era.number), jump_target(reached) if era == eras[-1] else 0
                value = msgspec.json.encode(EraRecord.of(key, era._replace(to=to)))
                is_new, put = {"key": key, "target": "VERSION"}, {"key": key, "value": value}
                await self._call("kv/txn", {"compare": [is_new], "success": [{"request_put": put}]})
        except StoreFull:
            noted = {role.partition("/")[0] for role in await self._roles(ERAS)}
            for era in eras:
                if str(era.number) not in noted:
                    await self._add_role(ERAS, note_of(era))

    async def _add_role(self, kind: str, name: str) -> None:
        await self._call("auth/role/add", {"name": f"{kind}{self._cluster}/{name}"})

    async def _roles(self, kind: str) -> list[str]:
        roles = sorted(await self._remote.roles(self._via))
        start = f"{kind}{self._cluster}/"
        return [role.removeprefix(start) for role in roles if role.startswith(start)]

    async def _call(self, path: str, request: object) -> None:
        await self._remote.etcd(self._via, path, request, Reply, CHANGE_S)
