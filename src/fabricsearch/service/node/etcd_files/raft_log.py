"""What a member's log says of the cluster, as etcd would find it on starting."""

import contextlib
import json
import os
from collections import deque
from collections.abc import Iterable, Iterator, Mapping
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c

from fabricsearch.service.node.etcd_files import etcd_log
from fabricsearch.service.node.etcd_files.errors import UNREADABLE
from fabricsearch.service.node.etcd_files.etcd_log import Record, Snapshot, segments
from fabricsearch.service.node.etcd_files.log_entries import MESSAGES, may_change_keys, request_in
from fabricsearch.service.node.etcd_files.tables import Tables, place_in
from fabricsearch.service.node.policy.address import Member
from fabricsearch.service.node.policy.eras import era_of
from fabricsearch.service.node.policy.report import LogEnd, Roster

_ADD, _REMOVE, _UPDATE, _ADD_LEARNER = range(4)
_SECTOR_BYTES = 512
_LARGEST_RECORD_BYTES = 10 * 2**20
_LARGEST_STATE_BYTES = 64
_STATE_BEGINS = etcd_log.numbers(etcd_log.STATE, 0)[:-1]
_NONE = LogEnd(0, 0)
RECENT_ENTRIES = 1024
"""So many before the snapshot are fingerprinted too, as far as the log's files have them."""
Prints = dict[int, tuple[int, int]]
"""Entries' terms and checksums, by position."""


class RaftLog(NamedTuple):
    """A log up to its first torn or garbled record."""

    member_id: int
    cluster_id: int
    end: LogEnd
    term: int
    committed: int
    snapshot: Snapshot | None
    """The one that the entries follow."""
    terms: dict[int, int]
    """The position of each term's first entry after the snapshot."""
    rosters: tuple[Roster, ...]
    """As committed, and then as at its end if that differs."""
    tail: tuple[Path, int, int] | None
    """The file, offset and checksum at which it goes on. None if it is garbled."""
    vote: int = 0
    """The member that it has voted for in `term`, if any."""
    changes: tuple[bytes, ...] = ()
    """Of the members, after the snapshot."""
    last_write: int = 0
    """Its position, if that is after `committed`. A commit is noted only with a later entry."""
    heard: int = 0
    """The latest term that it has heard of, in the era of its last entry."""
    prints: Mapping[int, tuple[int, int]] = {}

    def has(self, entry: LogEnd) -> bool:
        """Whether the log has this entry, which is the snapshot's or a later one."""
        return entry.position <= self.end.position and entry.term == self.term_at(entry.position)

    def term_at(self, position: int) -> int:
        terms = (term for term, first in self.terms.items() if first <= position)
        return max(terms, default=self.snapshot.end.term if self.snapshot else 0)

    def committed_ends(self) -> list[LogEnd]:
        """Each term's last committed entry, from the snapshot on."""
        ends = (first - 1 for first in self.terms.values() if first <= self.committed)
        return [LogEnd(self.term_at(at), at) for at in (*sorted(ends), self.committed)]


def read_log(etcd_folder: Path) -> RaftLog | None:
    """Read a member's Raft log. None if it has none, or it or its snapshot is unreadable."""
    try:
        for snapshot in _snapshots(etcd_folder):
            if found := _read_after(etcd_folder, snapshot):
                return found
    except (*UNREADABLE, TypeError):
        pass
    return None


def last_before(etcd_folder: Path, log: RaftLog, term: int) -> LogEnd | None:
    """The entry that comes just before the first of that term or a later one.

    None unless the log's files still have both. They reach back further than its snapshot.
    """
    if not log.snapshot or log.snapshot.end.term < term:
        first = min((at for each, at in log.terms.items() if each >= term), default=0)
        return LogEnd(log.term_at(first - 1), first - 1) if first else None
    terms, last = dict[int, int](), None
    with contextlib.suppress(*UNREADABLE):
        for kind, numbers in _headers(etcd_folder):
            if kind == etcd_log.STATE and last and numbers[3] > last.position:
                return last
            if kind == etcd_log.SNAPSHOT and terms.get(numbers[1]) != numbers[2]:
                # A leader's copy has replaced the entries so far.
                terms = {at: each for at, each in terms.items() if at > numbers[1]}
                terms[numbers[1]] = numbers[2]
                last = last if last and last.position > numbers[1] else None
            elif kind == etcd_log.ENTRY:
                terms[position := numbers[3]] = numbers[2]
                if not last or position <= last.position + 1:
                    before = LogEnd(terms.get(position - 1, term), position - 1)
                    last = before if before.term < term <= numbers[2] else None
    return None


def _headers(etcd_folder: Path) -> Iterator[tuple[int, dict[int, int]]]:
    """The kind and numbers of each record in all of the log's files, up to any break."""
    running = None
    for path in segments(etcd_folder):
        for at, (kind, data, checksum, _) in enumerate(etcd_log.records(path.read_bytes())):
            if not at and running not in (None, checksum):
                return
            running = checksum
            yield kind, etcd_log.leading_numbers(data)[0]


def note_print(
    prints: Prints, kind: int, numbers: dict[int, int], body: bytes, committed: int
) -> None:
    """Take in a log's next record. A later leader's entry or copy replaces what was there."""
    if kind == etcd_log.ENTRY:
        position = numbers[3]
        prints[position] = numbers[2], google_crc32c.value(body)
        while prints.pop(position := position + 1, None):
            pass
    elif kind == etcd_log.SNAPSHOT and prints.get(numbers[1], (0,))[0] != numbers[2]:
        for position in [at for at in prints if committed < at <= numbers[1]]:
            del prints[position]


def has_members_of(log: RaftLog, tables: Tables) -> bool:
    """Whether a store lists the members that its log has at some point, or is ahead of that log."""
    try:
        rows = (json.loads(row) for _, row in tables.get(b"members", ()))
        listed = {row["id"]: _member(row["id"], row) for row in rows}
    except (ValueError, LookupError, TypeError):
        return False
    members = _members_in(log.snapshot) if log.snapshot else {}
    for change in log.changes:
        if listed == members:
            break
        _apply(members, change)
    return listed == members or place_in(tables) > log.end.position


def raise_term(log: RaftLog, term: int) -> None:
    """Append a state of Raft's with that term and no vote."""
    assert term > log.term
    append(log, [(etcd_log.STATE, etcd_log.numbers(term, 0, log.committed))])


def note_commit(log: RaftLog, position: int) -> None:
    """Append the state of Raft's that a member which has applied that entry had yet to write."""
    assert log.committed < position <= log.end.position
    append(log, [(etcd_log.STATE, etcd_log.numbers(log.term, log.vote, position))])


def append(log: RaftLog, records: Iterable[Record]) -> None:
    """Append records to the log, in place of any torn one at its end."""
    assert log.tail
    path, offset, running = log.tail
    with path.open("r+b") as file:
        size = os.fstat(file.fileno()).st_size
        file.truncate(offset)
        file.seek(offset)
        for kind, data in records:
            running = google_crc32c.extend(running, data)
            file.write(etcd_log.frame(kind, running, data))
        file.flush()
        os.posix_fallocate(file.fileno(), 0, size)
        os.fsync(file.fileno())


def _snapshots(etcd_folder: Path) -> Iterator[Snapshot | None]:
    """Newest first. Like etcd, it passes over a garbled one."""
    for path in sorted(etcd_folder.glob("member/snap/*.snap"), reverse=True):
        snapshot = etcd_log.read_snapshot(path)
        try:
            checksum, data = etcd_log.leading_numbers(snapshot.data)
        except IndexError:
            continue
        if data and checksum.get(1) == google_crc32c.value(data):
            yield snapshot
    yield None


def _read_after(etcd_folder: Path, snapshot: Snapshot | None) -> RaftLog | None:
    """Read the log from a snapshot on.

    None unless the log has that snapshot as committed. A crash can leave its file alone.

    A crash in a first start can leave a log with no state of Raft's, which is as good as none.
    """
    start = snapshot.end if snapshot else _NONE
    paths = segments(etcd_folder)
    before = [at for at, path in enumerate(paths) if etcd_log.position_in(path) <= start.position]
    if not before:
        return None
    identity, state, is_noted = {1: 0, 2: 0}, {1: 0, 3: 0}, False
    terms: list[int] = []
    changes: dict[int, bytes] = {}
    unsettled = deque[bytes]()
    tail, running, heard, prints = None, 0, set[int](), Prints()
    for path in paths[before[-1] :]:
        content, offset, expected = path.read_bytes(), 0, running
        for kind, data, running, end in etcd_log.records(content):
            if not offset and tail and running != expected:
                raise ValueError(f"{path.name} does not continue the log")
            numbers, body = etcd_log.leading_numbers(data)
            offset = end
            if kind != etcd_log.ENTRY or numbers[3] > start.position - RECENT_ENTRIES:
                note_print(prints, kind, numbers, body, state[3])
            if kind == etcd_log.IDENTITY:
                identity = numbers
            elif kind == etcd_log.STATE:
                state = numbers
                heard.add(state[1])
                while len(unsettled) > max(0, start.position + len(terms) - state[3]):
                    unsettled.popleft()
            elif kind == etcd_log.SNAPSHOT:
                is_noted |= (numbers[2], numbers[1]) == start
            elif kind == etcd_log.ENTRY and (position := numbers[3]) > start.position:
                if position > start.position + len(terms) + 1:
                    raise ValueError("the log has a gap")
                if position <= start.position + len(terms):
                    changes = {at: each for at, each in changes.items() if at < position}
                    unsettled = deque([*unsettled][: position - start.position - len(terms) - 1])
                unsettled.append(data)
                terms[position - start.position - 1 :] = [numbers[2]]
                if numbers[1] == etcd_log.CHANGE:
                    changes[position] = body
        tail = path, offset, running
        is_at_end = _ends_at(content, offset, may_be_torn=path == paths[-1])
        if not is_at_end or _was_synced_past(content, offset, start.position + len(terms)):
            tail = None
            break
    if not is_noted or not state[1] or state[3] < start.position:
        return None
    last = LogEnd(terms[-1], start.position + len(terms)) if terms else start
    firsts = {term: at for at, term in reversed(list(enumerate(terms, start.position + 1)))}
    committed = min(state[3], last.position)
    rosters = _rosters(snapshot, changes, committed)
    term, vote = state[1], state.get(2, 0)
    entries = map(MESSAGES["Entry"].FromString, reversed(unsettled))
    last_write = next((each.index for each in entries if may_change_keys(request_in(each))), 0)
    latest = max((each for each in heard if era_of(each) == era_of(last.term)), default=0)
    return RaftLog(
        identity[1], identity[2], last, term, committed, snapshot, firsts, rosters, tail, vote
    )._replace(changes=tuple(changes.values()), last_write=last_write, heard=latest, prints=prints)


def _ends_at(content: bytes, offset: int, *, may_be_torn: bool) -> bool:
    """Whether the log may validly end at this offset.

    As etcd has it, a record is torn if it is cut short or has a sector of zeros.
    """
    size = etcd_log.record_size(content, offset)
    if not size or not offset:
        return bool(offset)
    start, end = offset + 8, offset + 8 + size + -size % 8
    if not may_be_torn or size >= _LARGEST_RECORD_BYTES:
        return False
    edges = [start, *range(start + -start % _SECTOR_BYTES, end, _SECTOR_BYTES), end]
    sectors = (content[low:high] for low, high in pairwise(edges) if low < high)
    return end > len(content) or any(not sector.strip(b"\0") for sector in sectors)


def _was_synced_past(content: bytes, offset: int, position: int) -> bool:
    """Whether what seems a torn end is a hole in what had been on disk.

    etcd writes entries and then a state, and syncs those before it writes more. So it is, if a
    state after the hole commits later entries, and another record follows that state.
    """
    while (offset := content.find(_STATE_BEGINS, offset + 1)) >= 0:
        end = offset + (size := etcd_log.record_size(content, offset - 8)) + -size % 8
        if offset % 8 == 0 and size < _LARGEST_STATE_BYTES:
            with contextlib.suppress(LookupError):
                fields, state = etcd_log.leading_numbers(content[offset : offset + size])
                if etcd_log.leading_numbers(state)[0][3] > position and any(
                    etcd_log.records(content[end : end + _LARGEST_RECORD_BYTES], fields[2])
                ):
                    return True
    return False


def _rosters(
    snapshot: Snapshot | None, changes: dict[int, bytes], committed: int
) -> tuple[Roster, ...]:
    """A leader proposes a change only once the one before it has committed."""
    members = _members_in(snapshot) if snapshot else {}
    certain = dict(members)
    for position, change in changes.items():
        certain = dict(members)
        _apply(members, change)
        if position <= committed:
            certain = members
    found = [certain] if certain == members else [certain, members]
    return tuple(Roster(committed, tuple(each.values())) for each in found)


def _members_in(snapshot: Snapshot) -> dict[int, Member]:
    """The members in a snapshot, whose data is a JSON tree with a folder for each."""
    _, data = etcd_log.leading_numbers(etcd_log.leading_numbers(snapshot.data)[1])
    folders = json.loads(data)["Root"]["Children"]["0"]["Children"]["members"]["Children"]
    return {
        int(key, 16): _member(int(key, 16), json.loads(each["Children"]["raftAttributes"]["Value"]))
        for key, each in folders.items()
    }


def _apply(members: dict[int, Member], change: bytes) -> None:
    """etcd commits a change first, and only then sees whether it can be made."""
    numbers, context = etcd_log.leading_numbers(change)
    kind, member_id = numbers[2], numbers[3]
    if kind == _REMOVE:
        members.pop(member_id, None)
    elif kind in (_ADD, _ADD_LEARNER):
        fields = json.loads(context)
        if fields.get("isPromote"):
            if member_id in members:
                members[member_id] = Member(members[member_id].peer_url, member_id)
            return
        new = _member(member_id, fields)
        if not any(
            each.id == new.id or each.peer_url == new.peer_url or (each.learner and new.learner)
            for each in members.values()
        ):
            members[member_id] = new


def _member(member_id: int, fields: dict[str, Any]) -> Member:
    return Member(fields["peerURLs"][0], member_id, fields.get("isLearner", False))
