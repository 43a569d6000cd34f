"""Check what goes into a draft against further peers, before its member votes on it.

No checksum covers most keys, or shows that an entry is missing. A node that took such damage from
one peer would side with it, and the two would outvote the whole copy. So where copies differ and
nothing says which is right, it takes neither.
"""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Awaitable, Callable, Mapping, Sequence, Set
from functools import partial

from msgspec.structs import replace

from fabricsearch.service.node.catch_up.uncompacted import unreplaced
from fabricsearch.service.node.etcd_files.bolt import Pair
from fabricsearch.service.node.etcd_files.contents import Contents, Sum, sums_of
from fabricsearch.service.node.etcd_files.revisions import (
    decoded,
    is_deletion,
    is_whole_history,
    revision_in,
)
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.errors import Withheld
from fabricsearch.store.base import Unavailable
from fabricsearch.store.tasks import drop

PATIENCE_S = 20.0
LATE_S = 2.0
"""The wait for a peer that another can stand in for."""
Judge = Callable[[bytes, list[bytes]], Awaitable[bytes | None]]
"""Given an entry's name and its versions, the true one if that can be shown."""
_Sizes = Mapping[bytes, int]
log = logging.getLogger(__name__)


class Disputed(Withheld):
    """Two peers hold different data, and nothing says which of them is right."""

    def __init__(self, name: bytes) -> None:
        super().__init__(
            f"the other nodes' stores differ at revision {revision_in(name)}, and nothing shows "
            "which is right, so this node takes neither. If that lasts, run `fabricsearch cluster "
            "backup`, which names the records, and restore it"
        )


async def witnesses_among(remote: Remote, peers: Sequence[Address]) -> dict[Address, Contents]:
    """What those hold that answer in time. Raises Unavailable if none does."""
    asked = {
        asyncio.create_task(remote.fetch(at, "contents", None, Contents, PATIENCE_S)): at
        for at in peers
    }
    found, is_answered = dict[Address, Contents](), not peers
    try:
        while asked:
            done, _ = await asyncio.wait(
                asked, timeout=LATE_S if found else None, return_when=asyncio.FIRST_COMPLETED
            )
            if not done:
                break
            for task in done:
                peer, error = asked.pop(task), task.exception()
                is_answered |= error is None or isinstance(error, Withheld)
                if not error:
                    found[peer] = task.result()
    finally:
        drop(asked)
    if not is_answered:
        raise Unavailable("no second node answers, to check the first against")
    return found


async def unexplained(
    remote: Remote, via: Address, lists: Mapping[Address, Contents]
) -> set[bytes]:
    """The entries that `via` or a witness lacks, which the other shows that no compaction took."""
    found = set[bytes]()
    for peer in lists.keys() - {via}:
        for holder, other in (peer, via), (via, peer):
            keys = partial(remote.fetch, holder, "keys", answer=list[Pair], silence_s=PATIENCE_S)
            found |= await unreplaced(lists[holder], keys, lists[other])
    return found


def agreed_list(
    given: Contents, witnesses: Sequence[Contents], own: _Sizes, missed: Set[bytes] = frozenset()
) -> Contents:
    """One peer's list, mended where another contradicts it and most copies side with that one.

    `missed` are in dispute too, though the lists do not show it. A node that has one of those keeps
    it in a tie, and so stays a witness.
    """
    found = [contradictions(given, each) for each in witnesses]
    if not (disputed := sorted(set[bytes]().union(missed, *found))):
        return given
    sizes = dict(given.sizes)
    ends = [(each, max(each, default=b"")) for each in (own, sizes, *(x.sizes for x in witnesses))]
    for name in disputed:
        votes = Counter(each.get(name) for each, last in ends if name <= last)
        (size, most), (_, fewer), *_ = *votes.most_common(), (None, 0)
        if most == fewer and not (name in missed and name in own and size == own[name]):
            raise Disputed(name)
        if size is None:
            sizes.pop(name, None)
        elif size != sizes.get(name) and (name in sizes or own.get(name) != size):
            raise Withheld(f"the peer's store differs from the others' at {revision_in(name)}")
        else:
            sizes[name] = size
    if sizes != given.sizes:
        log.error("the peer's list of its store is damaged, and is mended from the others'")
    return replace(given, sizes=dict(sorted(sizes.items())))


async def agreed_values(
    remote: Remote,
    pairs: list[Pair],
    peers: Sequence[Address],
    *,
    are_own: bool = False,
    judge: Judge | None = None,
) -> list[Pair]:
    """Each as it is, unless a peer differs. Then a whole value wins, then the one that most hold.

    `peers` are all but the one that gave them. `judge` may break a tie.
    """
    if not (doubted := await _doubted(remote, pairs, peers)):
        return pairs
    copies = [dict(pairs)]
    for peer in peers:
        with contextlib.suppress(Unavailable):
            copies.append(dict(await remote.fetch(peer, "values", doubted, list[Pair], PATIENCE_S)))
    if len(copies) == 1:
        raise Unavailable("the nodes' stores differ, and none gave its values")
    best = dict[bytes, bytes]()
    for name in doubted:
        values = [each[name] for each in copies if name in each]
        try:
            best[name] = _best(name, values, are_own)
        except Disputed:
            if not (judge and (written := await judge(name, values))):
                raise
            best[name] = written
    return [(name, best.get(name, value)) for name, value in pairs]


def least_sound(broken: Mapping[Address, set[bytes]]) -> set[Address]:
    """The peers that have all of another's broken entries, and more. They may have diverged."""
    return {peer for peer, own in broken.items() if any(own > each for each in broken.values())}


def contradictions(one: Contents, other: Contents) -> set[bytes]:
    """The entries on which they differ, other than by one's lagging or having compacted more."""
    end = min(one.last, other.last)
    found = set()
    for holder, rest in (one, other), (other, one):
        compacted = rest.compaction_begun
        is_as_far = holder.compaction_finished >= compacted
        for name, _ in holder.sizes.items() - rest.sizes.items():
            is_live = is_as_far and not is_deletion(name)
            if name <= end and (name in rest.sizes or is_live or revision_in(name) > compacted):
                found.add(name)
    return found


async def _doubted(remote: Remote, pairs: list[Pair], peers: Sequence[Address]) -> list[bytes]:
    """The keys whose checksums differ at the first peer that holds them."""
    left, doubted = dict(await asyncio.to_thread(sums_of, pairs)), list[bytes]()
    is_answered = not peers
    for peer in peers:
        if not left:
            return sorted(doubted)
        within_s = PATIENCE_S if peer == peers[-1] and not is_answered else LATE_S
        with contextlib.suppress(Unavailable):
            theirs = await remote.fetch(peer, "sums", [*left], list[Sum], within_s)
            doubted += [name for name, checksum in theirs if left.pop(name) != checksum]
            is_answered = True
    if not is_answered:
        raise Unavailable("no second node answers, to check the first against")
    return sorted(doubted)


def _best(name: bytes, values: list[bytes], is_first_own: bool) -> bytes:
    """A node keeps its own in a tie, and so stays a witness."""
    ranks = {x: (is_whole_history(name, x), values.count(x), _counters_fit(x)) for x in values}
    best, *tied = (value for value, rank in ranks.items() if rank == max(ranks.values()))
    if tied and ranks[best][0] and not is_first_own:
        raise Disputed(name)
    return best


def _counters_fit(data: bytes) -> bool:
    """A key gains at most one version with each revision."""
    pair = decoded(data)
    return pair is not None and pair.version - 1 <= pair.mod_revision - pair.create_revision
