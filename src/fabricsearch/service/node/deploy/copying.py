"""Copy the store from running nodes, in short calls, so that a stalled copy holds nothing open."""

import asyncio
import contextlib
import math
from collections.abc import Sequence
from itertools import accumulate, groupby
from pathlib import Path

from fabricsearch.service.node.catch_up.fetch import PATIENCE_S, PIECE_BYTES, PIECE_KEYS
from fabricsearch.service.node.deploy.history import Agreed, Change, Copy, Spool, agree
from fabricsearch.service.node.etcd_files.bolt import Pair
from fabricsearch.service.node.etcd_files.contents import Contents
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.node.peers.remote import Agreement, Part, Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.store.base import Unavailable

_TRIES = 4
_PAUSE_S = 1.0
_FRUITLESS_ROUNDS = 10


class _Source:
    """One node, and what it has given so far."""

    def __init__(self, remote: Remote, name: str, address: Address, spool: Spool) -> None:
        self.name = name
        self.failures = 0
        """Since it last gave anything."""
        self.misfits = 0
        """Rounds in which it, or the link to it, was too slow."""
        self._remote, self._address, self._spool = remote, address, spool
        self._given: dict[bytes, Change] = {}
        self._withheld: set[bytes] = set()
        self._least_lacking, self._fruitless = math.inf, 0
        self._is_needed = False

    async def go_round(self) -> Copy | None:
        """Fetch what the copy still lacks of the node's store.

        None if the node compacted something that it had listed before it could be fetched.
        """
        listed = await self._fetch("contents", None, Contents)
        for name in self._withheld & listed.sizes.keys():  # So it was not compacted.
            self._given[name] = Change(name, b"")
        lacking = [name for name in listed.sizes if name not in self._given]
        ends = accumulate(max(listed.sizes[name], PIECE_BYTES // PIECE_KEYS) for name in lacking)
        for _, piece in groupby(zip(ends, lacking, strict=True), lambda at: at[0] // PIECE_BYTES):
            names = [name for _, name in piece]
            pairs = await self._fetch("values", names, list[Pair])
            self._given |= {name: self._spool.add(name, data) for name, data in pairs}
            self.failures *= not pairs
        self._withheld = {*lacking} - self._given.keys()
        if self._withheld:
            self._check_progress(sum(map(listed.sizes.__getitem__, lacking)))
            return None
        return Copy(self.name, [self._given[name] for name in listed.sizes], listed.tables)

    async def _fetch(self, path: str, request: object, answer: type[Part]) -> Part:
        """A node that reads slowly is waited for only once the others have done no better."""
        self._is_needed |= self.failures >= _TRIES // 2
        return await self._remote.fetch(
            self._address, path, request, answer, PATIENCE_S, self._is_needed
        )

    def _check_progress(self, lacking_bytes: int) -> None:
        self._fruitless += lacking_bytes >= self._least_lacking
        self._least_lacking = min(self._least_lacking, lacking_bytes)
        if self._fruitless >= _FRUITLESS_ROUNDS:
            self.misfits = _TRIES
            raise Unavailable(f"the node at {self._address} saves faster than this link can copy")


async def copy_store(plan: ClusterPlan, folder: Path, agreement: Agreement, spool: Spool) -> Agreed:
    """All that was saved by the agreement, from two voters, or from all if those two differ."""
    voters = sorted((member.name, member.address) for member in agreement.roster.voters)
    async with contextlib.aclosing(Remote(plan, folder)) as remote:
        begun = (await remote.status(agreement.via)).header
        sources = [_Source(remote, name, address, spool) for name, address in voters]
        problems: dict[str, str] = {}
        wanted = 2
        while sources := [each for each in sources if each.failures + each.misfits < _TRIES]:
            sources.sort(key=lambda each: each.failures + each.misfits)
            rounds = (_attempt(each, problems) for each in sources[:wanted])
            copies = [copy for copy in await asyncio.gather(*rounds) if copy]
            if len(copies) < len(sources[:wanted]):
                continue
            if misfit := _misfit(copies, begun.revision):
                next(each for each in sources if each.name == misfit).misfits += 1
                problems[misfit] = f"{misfit}: it is behind the others"
                await asyncio.sleep(_PAUSE_S)
                continue
            agreed = agree(copies)
            if (agreed.outvoted or agreed.doubts) and wanted < len(sources):
                wanted = len(sources)
                continue
            if len(copies) == 1 < len(voters):
                agreed.doubts.append(f"only {copies[0].node} gave a copy, so none was compared")
            return agreed._replace(term=begun.raft_term)
    raise Unavailable("\n".join(["no node gave a copy of the store", *problems.values()]))


async def _attempt(source: _Source, problems: dict[str, str]) -> Copy | None:
    try:
        return await source.go_round()
    except Unavailable as error:
        source.failures += 1
        problems[source.name] = f"{source.name}: {error}"
        await asyncio.sleep(_PAUSE_S)
        return None


def _misfit(copies: Sequence[Copy], since: int) -> str | None:
    """Each must have reached `since`, and a revision that no other has compacted."""
    for copy in copies:
        if copy.revision <= copy.compacted:
            return copy.node
    last = min(copies, key=lambda copy: copy.revision)
    is_behind = last.revision < since or last.revision <= max(copy.compacted for copy in copies)
    return last.node if is_behind else None
