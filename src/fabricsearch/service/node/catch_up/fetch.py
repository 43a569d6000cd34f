"""Brings a stopped node's data up to date, from all of its peers at once.

It goes in rounds. Each asks one peer what it holds, fetches the values that are lacking here, and
commits. So a node that was away pays only for what changed, and a break loses one round at most.
"""

import asyncio
import contextlib
import logging
import time
from collections import deque
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from functools import partial
from itertools import combinations, starmap
from pathlib import Path

from msgspec.structs import replace

from fabricsearch.service.node.catch_up import second_opinion
from fabricsearch.service.node.catch_up.later_writes import LaterWrites
from fabricsearch.service.node.catch_up.log_tail import LogTail
from fabricsearch.service.node.catch_up.own_store import OwnStore
from fabricsearch.service.node.catch_up.second_opinion import Disputed
from fabricsearch.service.node.etcd_files.bolt import Pair
from fabricsearch.service.node.etcd_files.contents import Contents
from fabricsearch.service.node.etcd_files.draft import Draft
from fabricsearch.service.node.etcd_files.etcd_log import store_file
from fabricsearch.service.node.etcd_files.revisions import is_whole_history
from fabricsearch.service.node.etcd_files.tables import flaw_in, with_roles_of
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.service.node.storage.copy_gate import CopyGate
from fabricsearch.service.node.storage.disk import read_ahead
from fabricsearch.store.base import Unavailable

ROUND_S = 6.0
"""Values that are deleted meanwhile need not be fetched, and a new round finds that out."""
FRESH_S = 2.0
"""Applying the entries of so long a time is no slower than another round."""
NEAR_BYTES = 512 * 2**20
"""With less to fetch, the log is fetched beside it. Otherwise it would be outdated too soon."""
_SNAPSHOTS_APART = 5000
"""Members take theirs at nearly the same entries, so one that is less far ahead is no newer."""
PIECE_BYTES = 2 * 2**20
COMPARED_BYTES = 16 * 2**20
PIECE_KEYS = 4000
STREAMS = 2
"""From each peer."""
PATIENCE_S = 20.0
"""With a peer that sends nothing."""
LATE_S = 2.0
"""A peer that takes longer over a piece is left out for `SHUNNED_S`, unless it leads the round."""
SHUNNED_S = 10.0
SYNC_EVERY_S = 0.25
log = logging.getLogger(__name__)


class Fetcher:
    """Works on one folder, until it is closed.

    `own` is the store that the draft is a copy of, if that is to be kept wherever it can be.
    """

    def __init__(
        self,
        remote: Remote,
        folder: Path,
        own: OwnStore | None = None,
        later: LaterWrites | None = None,
    ) -> None:
        self._remote, self._folder, self._original = remote, folder, own
        self._own, self._later = own.contents if own else None, later
        self._opened: Draft | None = None
        self._tail: LogTail | None = None
        self._log_tried: Address | None = None
        """The peer whose log was fetched last. Any further round shows that it would not do."""
        self._shunned_until: dict[Address, float] = {}
        self._uncompared: deque[list[bytes]] | None = None
        self._broken: dict[Address, set[bytes]] = {}
        """The entries that fail their checksums, of the peers that have been in a dispute."""
        self._ends: dict[Address, bytes] = {}
        """The last entry that each peer has listed in this round."""
        self._was_whole = False
        self._fresh_until = 0.0

    @property
    def _draft(self) -> Draft:
        assert self._opened
        return self._opened

    def close(self) -> None:
        if self._opened:
            self._opened.close()
        if self._tail:
            self._tail.close()

    def is_fresh(self) -> bool:
        """Whether the file has just been made equal to a peer's."""
        return time.monotonic() < self._fresh_until

    def keeps_own(self) -> bool:
        return bool(self._own)

    async def go_round(
        self, via: Address, others: Sequence[Address], *, is_outage: bool = False
    ) -> None:
        """Fetch one round of what `via` lists, with `others` to help and to check it against."""
        if not self._opened:  # The tree is all over the file, and etcd will read all of it too.
            await asyncio.to_thread(read_ahead, store_file(self._folder))
            self._opened = await asyncio.to_thread(Draft, store_file(self._folder))
        began, self._fresh_until = time.monotonic(), 0.0
        theirs = await self._remote.fetch(via, "contents", None, Contents, PATIENCE_S)
        own = await asyncio.to_thread(self._own_if_enough, theirs)
        if not own and (flaw := flaw_in(theirs.tables)):
            raise Withheld(f"the store at {via} cannot be copied, as {flaw}")
        rest = [] if own else [at for at in others if at != via]
        witnesses = await self._witnesses(via, rest)
        lists = {via: theirs, **witnesses}
        self._ends = {peer: held.last for peer, held in lists.items()}
        unsound = second_opinion.least_sound(self._broken)
        is_the_sounder = bool(unsound) and via not in unsound and not _have_a_copy(lists)
        if not (own or is_the_sounder or _has_witness(lists, via, is_outage)):
            await asyncio.to_thread(CopyGate(self._folder).mark)
            origins = [] if is_outage else [end for x in lists.values() for end in x.origins]
            if self._later is not None and await self._later.apply(self._draft, via, origins):
                self._uncompared = None  # Its log may have had the only whole copy of those.
        try:
            contents = own or await self._agreed_list(via, lists)
            await self._compare_kept(contents, [via] if _have_a_copy(lists) else [*lists])
            await self._fetch_lacking(contents, via, witnesses, began)
        except Disputed:
            await self._look_for_damage(lists)
            raise

    async def _agreed_list(self, via: Address, lists: Mapping[Address, Contents]) -> Contents:
        missed = await second_opinion.unexplained(self._remote, via, lists)
        if self._original:  # It may be the only other store that is recent enough to tell.
            missed |= await self._original.missed_by(lists[via])
        witnesses = [held for peer, held in lists.items() if peer != via]
        if _have_a_copy(lists) and self._draft.sizes():  # The peers count as one against its own.
            drafted = await asyncio.to_thread(OwnStore, store_file(self._folder))
            if lost := await drafted.missed_by(lists[via]):
                missed, witnesses = missed | lost, []
        agreed = await asyncio.to_thread(
            second_opinion.agreed_list, lists[via], witnesses, self._draft.sizes(), missed
        )
        tables = with_roles_of((each.tables for each in lists.values()), agreed.tables)
        return replace(agreed, tables=tables)

    async def _witnesses(self, via: Address, others: Sequence[Address]) -> dict[Address, Contents]:
        """A peer whose checksums show it to be the damaged one has no say beside a sounder."""
        found = await second_opinion.witnesses_among(self._remote, others)
        unsound = second_opinion.least_sound(self._broken)
        sound = {peer: held for peer, held in found.items() if peer not in unsound}
        if via in unsound and sound:
            raise Withheld(f"the node at {via} has damaged entries that another has not")
        return sound

    async def _look_for_damage(self, peers: Mapping[Address, Contents]) -> None:
        """Find the corrupt values in each peer's store.

        It takes all of their values, and so is done once. What is in dispute is no evidence.
        """
        end = min(each.last for each in peers.values())
        lists = combinations(peers.values(), 2)
        disputed = set[bytes]().union(*starmap(second_opinion.contradictions, lists))
        for peer in peers.keys() - self._broken.keys():
            sizes, broken = peers[peer].sizes, set[bytes]()
            for keys in _pieces([key for key in sizes if key <= end], sizes, PIECE_BYTES):
                pairs = await self._remote.fetch(peer, "values", keys, list[Pair], PATIENCE_S)
                broken.update(await asyncio.to_thread(_damaged_in, pairs))
            self._broken[peer] = broken - disputed

    async def _compare_kept(self, contents: Contents, peers: Sequence[Address]) -> None:
        if self._uncompared is None:
            await asyncio.to_thread(self._drop_dead, contents)
        while self._uncompared:
            kept = await asyncio.to_thread(self._draft.values, self._uncompared[0])
            best = await second_opinion.agreed_values(self._remote, kept, peers, are_own=True)
            if cures := [new for new, old in zip(best, kept, strict=True) if new != old]:
                log.error("this node's data differs from the others' in %d values", len(cures))
                await asyncio.to_thread(self._draft.add, cures)
            self._uncompared.popleft()

    async def _fetch_lacking(
        self, contents: Contents, via: Address, others: Mapping[Address, Contents], began: float
    ) -> None:
        lacking = await asyncio.to_thread(self._draft.lacking, contents.sizes)
        lacking_bytes = sum(map(contents.sizes.__getitem__, lacking))
        self._follow(via, contents, others, is_near=lacking_bytes < NEAR_BYTES)
        listed = time.monotonic()
        async with self._syncing():
            await self._gather(via, [*others], deque(_pieces(lacking, contents.sizes, PIECE_BYTES)))
        gathered = time.monotonic()
        await asyncio.to_thread(self._draft.save, contents.sizes, contents.tables)
        left = await asyncio.to_thread(self._draft.lacking, contents.sizes)
        if not left and (self._was_whole or time.monotonic() < began + FRESH_S):
            self._fresh_until = time.monotonic() + FRESH_S
        self._was_whole = self._was_whole or not left
        log.info(
            "fetched %.0f of %.0f MB: %.1f s to list, %.1f s to fetch and %.1f s to commit",
            (lacking_bytes - sum(map(contents.sizes.__getitem__, left))) / 1e6,
            lacking_bytes / 1e6,
            listed - began,
            gathered - listed,
            time.monotonic() - gathered,
        )

    async def fetch_log(self, member_id: int, cluster_id: int) -> None:
        """The log that goes with the last round. After a failure, another round is due."""
        assert self._tail
        tail, self._tail, self._fresh_until = self._tail, None, 0.0
        self._log_tried = tail.peer
        await tail.write(self._folder, member_id, cluster_id)

    def _own_if_enough(self, theirs: Contents) -> Contents | None:
        """Its own store, if the peer's log goes on from that. No checksum covers a peer's list."""
        begins = _log_begins(theirs)
        if self._own and (self._own.position < begins or self._draft.lacking(self._own.sizes)):
            self._own = None
        return replace(self._own, snapshot=theirs.snapshot) if self._own else None

    def _drop_dead(self, contents: Contents) -> None:
        """Drop the entries that `contents` lacks at once, so that new values take their space."""
        lacking = {*self._draft.lacking(contents.sizes)}
        kept = [key for key in contents.sizes if key not in lacking]
        self._uncompared = deque(_pieces(kept, contents.sizes, COMPARED_BYTES))
        self._draft.save(contents.sizes, contents.tables)

    def _follow(
        self, via: Address, contents: Contents, others: Mapping[Address, Contents], *, is_near: bool
    ) -> None:
        """Keep to an earlier round's log, unless it is outdated or begins after this file ends."""
        outdated = _log_begins(contents) - _SNAPSHOTS_APART
        if self._tail and not outdated < self._tail.position <= contents.position:
            self._tail.close()
            self._tail = None
        fitting = [each for each in others.items() if _log_begins(each[1]) <= contents.position]
        peer, held = fitting[0] if fitting and via == self._log_tried else (via, contents)
        self._tail = self._tail or LogTail(self._remote, peer, held.snapshot)
        if is_near:
            self._tail.read_ahead()

    async def _gather(
        self, via: Address, others: Sequence[Address], pieces: deque[list[bytes]]
    ) -> None:
        """What another peer lacks or fails to give is left to `via`, which listed it."""
        now = time.monotonic()
        end_at, left_over = now + ROUND_S, deque[list[bytes]]()
        helpers = [at for at in others if self._shunned_until.get(at, 0) < now]
        idle = [via, *helpers] * STREAMS
        asked: dict[asyncio.Task[list[Pair]], tuple[Address, list[bytes]]] = {}
        try:
            while True:
                for peer in [*idle] if time.monotonic() < end_at else ():
                    if queue := (left_over or pieces) if peer == via else pieces:
                        idle.remove(peer)
                        keys, within_s = queue.popleft(), None if peer == via else LATE_S
                        rest = [at for at in (via, *others) if at != peer]
                        call = self._piece(peer, keys, within_s, rest)
                        asked[asyncio.create_task(call)] = peer, keys
                if not asked:
                    return
                done, _ = await asyncio.wait(asked, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    peer, keys = asked.pop(task)
                    if peer != via and task.exception():
                        self._shunned_until[peer] = time.monotonic() + SHUNNED_S
                        left_over.append(keys)
                        continue
                    if (pairs := task.result()) or peer == via:  # Otherwise it may be far behind.
                        idle.append(peer)
                    pairs = await self._checked(pairs, peer, {via, *others} - {peer})
                    await asyncio.to_thread(self._draft.add, pairs)
                    if peer != via and len(pairs) < len(keys):
                        left_over.append(sorted({*keys} - {key for key, _ in pairs}))
        finally:
            for task in asked:
                task.cancel()
            await asyncio.gather(*asked, return_exceptions=True)

    async def _piece(
        self, peer: Address, keys: list[bytes], within_s: float | None, others: Sequence[Address]
    ) -> list[Pair]:
        async with asyncio.timeout(within_s):
            pairs = await self._remote.fetch(peer, "values", keys, list[Pair], PATIENCE_S)
        judge = partial(self._later.written, [peer, *others]) if self._later else None
        return await second_opinion.agreed_values(self._remote, pairs, others, judge=judge)

    async def _checked(self, pairs: list[Pair], giver: Address, others: set[Address]) -> list[Pair]:
        """A value that fails its checksum is kept only if no other peer gives it whole."""
        if not (damaged := await asyncio.to_thread(_damaged_in, pairs)):
            return pairs
        held, cures, end = set[bytes](), dict[bytes, bytes](), b""
        for peer in [at for at in others if self._shunned_until.get(at, 0) < time.monotonic()]:
            try:
                found = await self._remote.fetch(peer, "values", damaged, list[Pair], LATE_S)
            except Unavailable:
                self._shunned_until[peer] = time.monotonic() + SHUNNED_S
            else:
                cures |= {key: value for key, value in found if is_whole_history(key, value)}
                held, end = held | {key for key, _ in found}, max(end, self._ends[peer])
        if cures:
            log.error("the store at %s is damaged: %d values come from others", giver, len(cures))
        if any(key <= end and key not in held for key in damaged):
            raise Withheld(f"the node at {giver} has a damaged entry that the others lack")
        return [(key, cures.get(key, value)) for key, value in pairs]

    @contextlib.asynccontextmanager
    async def _syncing(self) -> AsyncIterator[None]:
        """The disk works while the network does, so that little is left for the commit."""
        ended = asyncio.Future[None]()

        async def keep_syncing() -> None:
            while not ended.done():
                await asyncio.to_thread(self._draft.sync)
                await asyncio.wait([ended], timeout=SYNC_EVERY_S)

        task = asyncio.create_task(keep_syncing())
        try:
            yield
        finally:
            ended.set_result(None)
            await task


def _have_a_copy(lists: Mapping[Address, Contents]) -> bool:
    return any(each.copied for each in lists.values())


def _has_witness(lists: Mapping[Address, Contents], via: Address, is_outage: bool) -> bool:
    """Whether a second store can vouch for all of that peer's. A stopped one gets no further."""
    ends = [each.last for peer, each in lists.items() if peer != via]
    reaches = any(end >= lists[via].last or not is_outage for end in ends)
    return reaches and not _have_a_copy(lists)


def _log_begins(contents: Contents) -> int:
    return contents.snapshot.end.position if contents.snapshot else 0


def _damaged_in(pairs: Sequence[Pair]) -> list[bytes]:
    return [key for key, value in pairs if not is_whole_history(key, value)]


def _pieces(keys: Sequence[bytes], sizes: Mapping[bytes, int], most: int) -> Iterator[list[bytes]]:
    piece: list[bytes] = []
    size = 0
    for key in keys:
        piece.append(key)
        size += sizes[key]
        if size >= most or len(piece) == PIECE_KEYS:
            yield piece
            piece, size = [], 0
    if piece:
        yield piece
