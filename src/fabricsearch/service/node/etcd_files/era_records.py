"""How a store records its eras, and which of them a member's own files show."""

import contextlib
from collections.abc import Iterable
from pathlib import Path

import google_crc32c
import msgspec

from fabricsearch.service.node.etcd_files.bolt import HISTORY, tree_in
from fabricsearch.service.node.etcd_files.errors import UNREADABLE
from fabricsearch.service.node.etcd_files.raft_log import RaftLog, last_before
from fabricsearch.service.node.etcd_files.replay import Replay, alarms_before, logged_after
from fabricsearch.service.node.etcd_files.revisions import decoded
from fabricsearch.service.node.etcd_files.tables import ROLES, place_in, tables_in
from fabricsearch.service.node.policy.eras import TERMS, Era, era_of

ERAS = "~era/"
"""Of keys, and of the roles that stand in for them in a full store."""
_LARGEST_BYTES = 512
"""More than a record's entry in the store's history."""


class EraRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """Its own revision is the first that counts on from `to`, unless that is 0."""

    kept: int
    to: int
    checksum: int
    """Every later position rests on this record, and a lone node has no second copy of it."""
    lone: bool = False
    """Only 0.7.0 set it, and its checksums cover it."""
    term: int = 0
    proved: bool = False

    @classmethod
    def of(cls, key: bytes, era: Era, lone: bool = False) -> "EraRecord":
        assert era.to is not None
        text = b"%b %d %d" % (key, era.kept, era.to) + b" lone" * lone
        text += b" term %d" % era.term * bool(era.term) + b" proved" * era.proved
        return cls(era.kept, era.to, google_crc32c.value(text), lone, era.term, era.proved)

    @classmethod
    def read(cls, key: bytes, value: bytes) -> "EraRecord":
        """Raises ValueError or msgspec's DecodeError if it is damaged."""
        record = msgspec.json.decode(value, type=cls)
        if record != cls.of(key, record.era(key), record.lone):
            raise ValueError(f"{key!r} fails its checksum")
        return record

    def era(self, key: bytes) -> Era:
        return Era(int(key.rpartition(b"/")[2]), self.kept, self.to, self.term, self.proved)


def era_prefix(cluster: str) -> str:
    return f"{ERAS}{cluster}/"


def note_of(era: Era) -> str:
    """How the name of its role ends."""
    return f"{era.number}/{era.kept}/{era.term}/{era.proved:d}"


def noted_eras(roles: Iterable[str], cluster: str) -> dict[int, Era]:
    """By their numbers. Of two notes, one that knows where the era began counts."""
    start, found = era_prefix(cluster), []
    for role in roles:
        if role.startswith(start):
            number, kept, term, proved = map(int, role.removeprefix(start).split("/"))
            found.append(Era(number, kept, None, term, proved == 1))
    return {era.number: era for era in sorted(found, key=lambda x: (x.number, x.term > 0, -x.kept))}


def begun_in(etcd_folder: Path, log: RaftLog | None, number: int) -> Era:
    """That era, with where it began if the log still shows that."""
    last = last_before(etcd_folder, log, number * TERMS) if log else None
    return Era(number, last.position, None, last.term) if last else Era(number, 0)


def eras_in(etcd_folder: Path, log: RaftLog, store: Path, cluster: str) -> dict[int, Era]:
    """Those that a stopped member has a record or note of, as far as its files can be read."""
    eras, history, tables = dict[int, Era](), list[bytes](), {}
    start = era_prefix(cluster).encode()
    with contextlib.suppress(*UNREADABLE), store.open("rb", buffering=0) as file:
        tables = tables_in(tree := tree_in(file))
        entries = (each for node in tree.nodes(HISTORY) for each in node.entries)
        values = (tree.value(each) for each in entries if each.size < _LARGEST_BYTES)
        history.extend(each for each in values if start in each)
        eras |= noted_eras((name.decode() for name, _ in tables[ROLES]), cluster)
    with contextlib.suppress(*UNREADABLE):
        applied = max(place_in(tables), log.snapshot.end.position if log.snapshot else 0)
        logged, _ = logged_after(etcd_folder, applied)
        replay = Replay(0, {}, alarms_before(logged, tables)[0])
        history.extend(each.data for each in replay.run(logged) if start in each.data)
    for pair in map(decoded, reversed(history)):  # Only the first put of a record takes effect.
        if pair is not None and pair.key.startswith(start):
            with contextlib.suppress(ValueError, msgspec.DecodeError):
                era = EraRecord.read(pair.key, pair.value).era(pair.key)
                eras[era.number] = era
    return {number: era for number, era in eras.items() if number <= era_of(log.end.term)}
