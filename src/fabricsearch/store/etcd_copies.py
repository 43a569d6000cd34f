"""What members hold of some spans, and which of them to believe. There is no input or output."""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from itertools import zip_longest
from typing import NamedTuple

from fabricsearch.store.etcd_messages import Message

IsWhole = Callable[[bytes, bytes], bool]
"""Whether a key and its value pass their checksums."""


class Pair(NamedTuple):
    """An entry as etcd has it. Guards depend on its version."""

    key: bytes
    value: bytes
    revision: int
    version: int


class Page(NamedTuple):
    """The first entries of a span."""

    pairs: tuple[Pair, ...]
    more: bool


Pages = tuple[Page, ...]


class Copy(NamedTuple):
    """One member's answer to a read."""

    member: int
    revision: int
    pages: Pages | None
    """None if it has applied all that was committed, and still has no such revision."""
    term: int = 0
    """That of the last entry that the member had applied."""

    @classmethod
    def of(cls, reply: Message, revision: int = 0) -> "Copy":
        """Of a transaction that read at that revision, or else at the member's newest."""
        pages = tuple(
            Page(
                tuple(Pair(kv.key, kv.value, revision_of(kv), kv.version) for kv in page.kvs),
                page.more,
            )
            for page in (outcome.response_range for outcome in reply.responses)
        )
        header = reply.header
        return cls(header.member_id, revision or header.revision, pages, header.raft_term)


class Verdict(NamedTuple):
    """What the store holds, by the copies of one revision."""

    pages: Pages | None
    parted: list[int]
    """The members that differ by more than values which fail their checksums."""
    differing: dict[int, bytes]
    """Every member that differs, and a key at or soon after which it does."""


def revision_of(stored: Message) -> int:
    """0 if it is damaged. A key that was written once has its revision twice, so that shows."""
    is_damaged = stored.version == 1 and stored.create_revision != stored.mod_revision
    return 0 if is_damaged else int(stored.mod_revision)


def broken(pages: Pages | None, is_whole: IsWhole) -> list[Pair]:
    return [pair for pair in _pairs(pages) if not is_whole(pair.key, pair.value)]


def judge(copies: Sequence[Copy], is_whole: IsWhole) -> Verdict | None:
    """None unless two agree, and outnumber any others that do.

    Checksums outrank counts: an entry that fails its own is first replaced by a whole one.
    """
    mended = {copy.member: _mended(copy, copies, is_whole) for copy in copies}
    ranked = [*Counter(mended.values()).most_common(2), (None, 0), (None, 0)]
    (pages, votes), (_, next_votes) = ranked[:2]
    if votes < 2 or votes == next_votes:
        return None
    differing = {c.member: _first_change(pages, c.pages) for c in copies if c.pages != pages}
    return Verdict(pages, [member for member in mended if mended[member] != pages], differing)


def _mended(copy: Copy, copies: Sequence[Copy], is_whole: IsWhole) -> Pages | None:
    """One changed bit leaves either the key or the value as it was."""
    cures = {
        bad: other
        for bad in broken(copy.pages, is_whole)
        for each in copies
        for other in _pairs(each.pages)
        if other.revision == bad.revision
        and (other.key == bad.key or other.value == bad.value)
        and is_whole(other.key, other.value)
    }
    if not (cures and copy.pages):
        return copy.pages
    return tuple(
        Page(tuple(cures.get(pair, pair) for pair in page.pairs), page.more) for page in copy.pages
    )


def _pairs(pages: Pages | None) -> Iterator[Pair]:
    return (pair for page in pages or () for pair in page.pairs)


def _first_change(right: Pages | None, wrong: Pages | None) -> bytes:
    both = zip_longest(_pairs(right), _pairs(wrong))
    return next(((ours or theirs).key for ours, theirs in both if ours != theirs), b"")
