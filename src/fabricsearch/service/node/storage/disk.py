"""A node's data folder: its member's log and store, and the draft that may take their place."""

import contextlib
import errno
import logging
import os
import secrets
import shutil
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Literal

import google_crc32c
import msgspec
from msgspec.structs import replace

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.etcd_files import alarms, bolt
from fabricsearch.service.node.etcd_files.era_records import begun_in, eras_in
from fabricsearch.service.node.etcd_files.errors import GARBLED, UNREADABLE
from fabricsearch.service.node.etcd_files.etcd_log import Record, segments, store_file
from fabricsearch.service.node.etcd_files.place import mend_place
from fabricsearch.service.node.etcd_files.raft_log import (
    RaftLog,
    append,
    has_members_of,
    note_commit,
    raise_term,
    read_log,
)
from fabricsearch.service.node.etcd_files.tables import flaw_of, tables_in
from fabricsearch.service.node.host.bundle import MEMBERS, DataFormat
from fabricsearch.service.node.host.site import Site
from fabricsearch.service.node.policy.address import Member
from fabricsearch.service.node.policy.eras import Era, era_of, eras_of
from fabricsearch.service.node.policy.report import LogEnd, Roster, Version
from fabricsearch.service.node.policy.versions import READS_MEMBERS_FROM_STORE, refusal_by_own_disk
from fabricsearch.service.node.storage.copy_gate import CopyGate
from fabricsearch.service.node.storage.proof import MARKS_VARIABLE as MARKS_VARIABLE
from fabricsearch.service.node.storage.proof import Proof, identity
from fabricsearch.service.system.files import atomic_path, pretty_json, sync, write_private

SHORT_BYTES = 256 * 2**20
"""With less free space than this, a disk counts as full. etcd ends if a write fails."""
BALLAST_BYTES = 128 * 2**20
REREAD_S = 10.0
"""A read that has failed may succeed later, as on a network disk."""
_MOST_AHEAD = 50_000
"""A store can be some seconds ahead of its log. etcd applies no entry up to the place it notes."""
_READ_BYTES, _READERS = 8 * 2**20, 4
log = logging.getLogger(__name__)


class _Record(msgspec.Struct, frozen=True, kw_only=True):
    format: Literal[1] = 1
    cluster: str
    name: str
    peer_url: str | None = None
    roster: Roster
    etcd_version: Version = ()
    """The one that last ran on it. 0.4.0 wrote none."""
    checksum: int | None = None
    """Of the rest. 0.4.0 wrote none."""

    def sealed(self) -> "_Record":
        return replace(self, checksum=_checksum(msgspec.to_builtins(self)))


def _checksum(fields: dict[str, object]) -> int:
    return int(google_crc32c.value(msgspec.json.encode(fields | {"checksum": None})))


class Disk:
    """The folder that holds all that a node stores."""

    def __init__(self, site: Site, roster: Roster) -> None:
        """Raises InputError if the folder holds what is not this node's."""
        self.folder = folder = site.data
        self.etcd, self._draft, self._aside = member_folders(folder)
        self._damaged = self.etcd / "damaged"
        self.gate = CopyGate(self.etcd)
        self._ballast = folder / "ballast"
        self._record_path, self._spare_path = folder / "member.json", site.folder / MEMBERS
        self._record = _Record(cluster=site.plan.cluster, name=site.name, roster=roster)
        self._cluster_id = site.plan.etcd_cluster_id
        self.proof = Proof(folder, self.etcd, f"{site.plan.cluster}-{site.name}")
        self.log: RaftLog | None = None
        """As last examined. It stays while the store is taken for a draft."""
        self.whole = self.proven = False
        self.is_cut = False
        """It has a store or a log, but no log that can be read to its end."""
        self._is_restored = site.plan.is_restored
        self._found_eras: dict[int, Era] = {}
        """Those that its files show, if it has reached one that it does not remember."""
        self.id = secrets.token_hex(8)
        """The same for as long as nobody else is seen to change the folder."""
        self.place = 0
        """In the log, by the store as last examined. It is 0 for one that was just fetched."""
        self._examined: list[tuple[int, int]] = []
        self._reread_at: float | None = None
        """Set while the last thorough look has met an error of the disk's."""
        self.etcd_version: Version = ()
        """The one that is installed."""
        self._ran_before: Version = ()
        self._take_over()

    @property
    def peer_url(self) -> str | None:
        return self._record.peer_url

    @property
    def roster(self) -> Roster:
        return self._record.roster

    @property
    def eras(self) -> tuple[Era, ...]:
        """A member takes entries before its node has remembered their era."""
        remembered = {era.number: era for era in self.roster.eras}
        return tuple(sorted((remembered | self._found_eras).values()))

    @property
    def is_of_older_release(self) -> bool:
        return not self._record.etcd_version

    @property
    def etcd_ran(self) -> Version:
        """The one that last ran on its log, if that is known."""
        return (self._record.etcd_version or self._ran_before) if self.log else ()

    def examine(
        self, *, seal: bool = False, thoroughly: bool = False, is_new: bool = False
    ) -> None:
        """Read the log, and see whether it is proven current. The member must be stopped."""
        self.folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        if self._aside.exists() and segments(self._draft) and not self.etcd.exists():
            self._draft.rename(self.etcd)
        self._note(read_log(self.etcd))
        thoroughly, self._reread_at = thoroughly or self._reread_at is not None, None
        self.whole = self._is_whole(thoroughly)
        self.is_cut = not self.log.tail if self.log else store_file(self.etcd).exists()
        if is_new and self.log:  # What it remembers may be of another disk's history.
            later = (era for era in self.roster.eras if era.number > era_of(self.log.end.term))
            self._record = replace(self._record, roster=replace(self.roster, eras=(*later,)))
        self.find_eras()
        was_proven = self.proven
        self.proven = bool(self.log and self.whole and self.proof.holds_for(self.log.end))
        if was_proven and not self.proven:
            self.id = secrets.token_hex(8)
        if self.proven and self.log and seal:
            self.proof.seal(self.log.end)

    def find_eras(self) -> None:
        """Read those that it does not remember from a stopped member's files."""
        self._found_eras = self._unremembered_eras(self.log) if self.log else {}

    def watch(self) -> None:
        """Examine a stopped member's folder again, if it was touched or could not be read."""
        if self.changed():
            self.id = secrets.token_hex(8)
            self.examine(is_new=True)
        elif self._reread_at is not None and time.monotonic() >= self._reread_at:
            self.examine()

    def peek(self) -> None:
        """Read a running member's log, for who its voters are and where its era began."""
        self._note(read_log(self.etcd) or self.log)
        if self.log:
            begun = self._begun_after(self.log, self.eras).values()
            self._found_eras = self._found_eras | {era.number: era for era in begun if era.term}

    def changed(self) -> bool:
        """Whether the log was touched since it was read."""
        return self._log_files() != self._examined

    def vouch(self) -> None:
        """Take the disk as current from now on."""
        self.proof.renew(self.log.end if self.log else LogEnd(0, 0))
        self.proven = True
        if self._record.etcd_version != self.etcd_version:
            with contextlib.suppress(OSError):
                self._save(replace(self._record, etcd_version=self.etcd_version))

    def doubt(self, *, damaged: bool = False) -> None:
        """Forget the proof. A damaged store is never again started, given out or built on."""
        self.proof.void()
        self.proven = False
        if damaged and self.etcd.exists():
            self.whole = False
            write_private(self._damaged, b"")

    def disown(self) -> None:
        """Keep no trace of this history outside the data folder."""
        self.proof.forget()
        self._spare_path.unlink(missing_ok=True)

    def fence(self, term: int) -> None:
        assert self.log
        raise_term(self.log, term)
        self.examine()

    def extend_log(self, records: Sequence[Record]) -> None:
        assert self.log
        try:
            append(self.log, records)
        finally:
            self.examine(seal=True)
        if not self.proven:
            raise OSError(errno.EIO, "the log does not read back as it was written")

    def open_for(self, etcd_version: Version) -> None:
        """Refuse an etcd that cannot follow the one that last ran on this disk."""
        self._ran_before = self._series() if self.is_of_older_release else ()
        if refusal := refusal_by_own_disk(etcd_version, self.etcd_ran):
            raise InputError(refusal)
        self.etcd_version = etcd_version

    def check_members(self) -> None:
        """Refuse an etcd that would believe a store's wrong table of members."""
        if self.log and self.etcd_version >= READS_MEMBERS_FROM_STORE:
            with store_file(self.etcd).open("rb", buffering=0) as file:
                if not has_members_of(self.log, tables_in(bolt.tree_in(file))):
                    raise InputError(
                        "this node's store lists other members than its log, and etcd 3.6 would "
                        "believe it. Move its data folder away, so that it fetches the store. If "
                        "that does not help, restore a backup"
                    )

    def become(self, member: Member) -> None:
        self._save(replace(self._record, peer_url=member.peer_url))

    def may_build_on(self) -> bool:
        return self.whole and not self.gate.marked()

    def draft(self, *, in_place: bool, is_empty: bool = False) -> Path:
        """The folder to fetch into. It goes on from an earlier draft, or the node's own store."""
        ours, new = store_file(self.etcd), store_file(self._draft)
        _make_folders(self._draft)
        if self.may_build_on() and not (is_empty or new.exists()):
            if in_place:
                self.whole = False
                sync(ours.rename(new).parent)
                sync(ours.parent)
            else:
                with atomic_path(new, private=True) as copy:
                    shutil.copyfile(ours, copy)
        return self._draft

    def read_draft(self) -> RaftLog | None:
        return read_log(self._draft)

    def finish_draft(self, *, is_mended: bool) -> None:
        """A running member's alarms may be newer than its place. Raises UnknownAlarms."""
        (self._draft / alarms.NOTE).unlink(missing_ok=True)
        if not is_mended:
            with store_file(self._draft).open("rb", buffering=0) as file:
                mend_place(bolt.tree_in(file), self._draft, None)
        alarms.note_alarms(self._draft)

    def inherit(self, member: Member, fetched: RaftLog) -> None:
        """Put the draft in the place of the data, which is kept until the node serves."""
        self.doubt()
        own = eras_of(self.log.end.term, self.roster.eras) if self.log else ()
        self._record = replace(self._record, roster=replace(self.roster, eras=own))
        self.become(member)
        self.drop_old_data()
        self.etcd.mkdir(mode=0o700, exist_ok=True)
        self.etcd.rename(self._aside)
        sync(self._draft.rename(self.etcd).parent)
        assert fetched.tail
        path, offset, running = fetched.tail
        moved = self.etcd / path.relative_to(self._draft)
        self._note(fetched._replace(tail=(moved, offset, running)))
        self.whole, self.place, self._reread_at = True, 0, None
        self.is_cut, self._found_eras = False, {}
        self.vouch()

    def clear(self) -> None:
        """Make room for a founder's first data."""
        shutil.rmtree(self.etcd, ignore_errors=True)

    def prepare(self) -> None:
        """For a start of the member. A later era's leader may overwrite what is not committed."""
        held, committed = self.log, self.proof.committed
        if self.proven and held and held.last_write and held.committed < committed:
            note_commit(held, min(committed, held.end.position))
        self.drop_draft()
        self.gate.drop_leftovers()
        _make_folders(self.etcd)
        with contextlib.suppress(*UNREADABLE):  # A founder has no store, and a disk may be full.
            alarms.note_alarms(self.etcd)

    def drop_draft(self) -> None:
        shutil.rmtree(self._draft, ignore_errors=True)

    def drop_old_data(self) -> None:
        """Delete what was set aside."""
        shutil.rmtree(self._aside, ignore_errors=True)

    def remember(self, roster: Roster) -> None:
        """Keep the latest members. The node's own folder has them too, should its data be lost."""
        self._save(replace(self._record, roster=roster))
        self._found_eras = {}
        with contextlib.suppress(OSError):
            write_private(self._spare_path, pretty_json(self._record.sealed()))

    def is_short(self) -> bool:
        """Whether the disk is nearly full, not counting what the ballast gave back."""
        try:
            return self._spare_bytes() < 0
        except FileNotFoundError:
            return False

    def is_cramped(self) -> bool:
        """Whether the disk is short only by a copy of the store, which is begun or is to be."""
        with contextlib.suppress(OSError):  # The fetch deals with that.
            own_bytes = store_file(self.etcd).stat().st_size
            spare_bytes = self._spare_bytes()
            if not store_file(self._draft).exists():
                return self.proven and spare_bytes >= 0 and not self.has_room_for_a_copy()
            return self.may_build_on() and -own_bytes <= spare_bytes < 0
        return False

    def has_room_for_a_copy(self) -> bool:
        """Of the store, which must be there."""
        return self._spare_bytes() >= store_file(self.etcd).stat().st_size + BALLAST_BYTES

    def mind_ballast(self) -> None:
        """Hold space back, and free it when the disk fills, so that etcd lives to serve reads."""
        if self.is_short():
            self._ballast.unlink(missing_ok=True)
        elif not self._ballast.exists():
            with self._ballast.open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, BALLAST_BYTES)

    def _spare_bytes(self) -> int:
        kept_bytes = SHORT_BYTES + (0 if self._ballast.exists() else BALLAST_BYTES)
        return shutil.disk_usage(self.folder).free - kept_bytes

    def _series(self) -> Version:
        """The major and minor version of the cluster's oldest etcd, if the store has it."""
        with (
            contextlib.suppress(*UNREADABLE),
            store_file(self.etcd).open("rb", buffering=0) as file,
        ):
            version = bolt.tree_in(file).cluster_version()
            return tuple(map(int, version.split(".")[:2]))
        return ()

    def _take_over(self) -> None:
        DataFormat.check(self.folder)
        found, spare = map(_read_record, (self._record_path, self._spare_path))
        whose = self._record.cluster, self._record.name
        if found and (found.cluster, found.name) != whose:
            raise InputError(
                f"{self.folder} holds the data of node {found.name} of cluster {found.cluster}, "
                f"not of {self._record.name} of {self._record.cluster}: move it away"
            )
        if not self._record_path.exists():
            for folder in (self.etcd, self._draft, self._aside, self.etcd.with_suffix(".new")):
                self._check_is_ours(folder)
        self._record = found or self._record
        if (
            spare
            and (spare.cluster, spare.name) == whose
            and spare.roster.position > self.roster.position
        ):
            self._record = replace(self._record, roster=spare.roster)
        self.examine(is_new=self._record is not found)
        if not found:
            self._save(self._record)

    def _unremembered_eras(self, held: RaftLog) -> dict[int, Era]:
        last = era_of(held.end.term)
        recorded = {era.number for era in self.roster.eras if era.to is not None}
        if last in recorded or not (last or self._is_restored):
            return {}
        own = store_file(self.etcd)
        read_ahead(store := own if own.exists() else store_file(self._draft))
        found = eras_in(self.etcd, held, store, self._record.cluster)
        known = *found.values(), *eras_of(held.end.term, self.roster.eras)
        return found | self._begun_after(held, known)

    def _begun_after(self, held: RaftLog, known: Sequence[Era]) -> dict[int, Era]:
        first = max((era.number for era in known), default=0) + 1
        return {at: begun_in(self.etcd, held, at) for at in range(first, era_of(held.end.term) + 1)}

    def _check_is_ours(self, folder: Path) -> None:
        is_empty = not folder.exists() or (folder.is_dir() and not any(folder.iterdir()))
        if not is_empty and not ((held := read_log(folder)) and self._is_ours(held)):
            raise InputError(f"{folder} is not this node's: move it away, or name another --data")

    def _is_ours(self, held: RaftLog) -> bool:
        return held.cluster_id == self._cluster_id

    def _note(self, held: RaftLog | None) -> None:
        if held and not self._is_ours(held):
            raise InputError(f"{self.etcd} holds the data of another cluster: move it away")
        self.log, self._examined = held, self._log_files()
        members = [each for roster in held.rosters for each in roster.members] if held else []
        for member in members:
            if held and member.id == held.member_id:
                self._record = replace(self._record, peer_url=member.peer_url)

    def _is_whole(self, thoroughly: bool) -> bool:
        """Whether etcd could start on it. Only a thorough look reads the store's whole tree."""
        if not (self.log and self.log.tail) or self._damaged.exists():
            return False
        path = store_file(self.etcd)
        try:
            if self.log.snapshot:  # As etcd does, with a leader's copy that it has yet to take in.
                received = path.with_name(f"{self.log.snapshot.end.position:016x}.snap.db")
                if received.exists():
                    sync(received.replace(path).parent)
            with path.open("rb", buffering=0) as file:
                tree = bolt.tree_in(file)
                self.place = place = mend_place(tree, self.etcd, self.log)
                if place > self.log.end.position + _MOST_AHEAD:
                    raise ValueError(f"it claims entry {place}, far past the end of its log")
                is_lone = len(self.log.rosters[0].voters) == 1
                if place > self.log.end.position and is_lone:
                    # A lone member applies an entry only once that is in its log.
                    raise ValueError(f"it has applied entry {place}, which its log has lost")
                if flaw := flaw_of(tree):
                    raise ValueError(flaw)
                for table in tree.tables if thoroughly else ():
                    all(tree.nodes(table))
        except UNREADABLE as error:
            log.warning("the store cannot be used as it is: %s", error)
            if thoroughly and isinstance(error, GARBLED):
                with contextlib.suppress(OSError):
                    write_private(self._damaged, b"")
            elif thoroughly and not isinstance(error, FileNotFoundError):
                self._reread_at = time.monotonic() + REREAD_S
            return False
        return True

    def _log_files(self) -> list[tuple[int, int]]:
        try:
            return list(map(identity, segments(self.etcd)))
        except OSError:
            return []

    def _save(self, record: _Record) -> None:
        write_private(self._record_path, pretty_json(record.sealed()))
        self._record = record


def member_folders(data: Path) -> tuple[Path, Path, Path]:
    """The member's own, the draft that is fetched into, and the one that a draft has replaced."""
    return data / "etcd", data / "etcd.next", data / "etcd.old"


def _make_folders(etcd_folder: Path) -> None:
    for folder in reversed(store_file(etcd_folder).parents[:3]):
        folder.mkdir(mode=0o700, exist_ok=True)


def _read_record(path: Path) -> _Record | None:
    """Read the node's record, or None if it is missing or corrupt.

    The log and the other nodes can tell all that it does.
    """
    try:
        found = msgspec.json.decode(data := path.read_bytes(), type=_Record)
        checksum = _checksum(msgspec.json.decode(data))
        is_sound = all(member.address.port > 0 for member in found.roster.members)
    except (OSError, ValueError, msgspec.DecodeError):
        return None
    return found if is_sound and found.checksum in (None, checksum) else None


def read_ahead(path: Path, is_wanted: Callable[[], bool] = lambda: True) -> None:
    """Bring a store's file into memory. etcd reads all of it before it answers anyone."""

    def read_share(first: int) -> None:
        buffer, offset = bytearray(_READ_BYTES), first * _READ_BYTES
        with contextlib.suppress(OSError), path.open("rb", buffering=0) as file:
            while is_wanted() and os.preadv(file.fileno(), [buffer], offset):
                offset += _READERS * _READ_BYTES

    with ThreadPoolExecutor(_READERS) as readers:
        readers.map(read_share, range(_READERS))
