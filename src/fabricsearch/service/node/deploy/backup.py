"""Backups: a zip file that holds an etcd snapshot and what a new cluster takes over with it.

An etcd snapshot is its database followed by that file's SHA-256.
"""

import asyncio
import contextlib
import errno
import hashlib
import shutil
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import IO, Literal, NamedTuple

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.errors import Damaged
from fabricsearch.service.log.layout import SERVERS, TOKENS
from fabricsearch.service.log.token_records import token_in
from fabricsearch.service.node.deploy import founding, layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.copying import copy_store
from fabricsearch.service.node.deploy.history import Agreed, Spool
from fabricsearch.service.node.deploy.salvage import read_disk
from fabricsearch.service.node.etcd_files.bolt import tree_in
from fabricsearch.service.node.etcd_files.draft import write_store
from fabricsearch.service.node.etcd_files.era_records import ERAS, EraRecord
from fabricsearch.service.node.etcd_files.errors import GARBLED
from fabricsearch.service.node.etcd_files.revisions import (
    KeyValue,
    history_in,
    is_deletion,
    name_of,
    revision_in,
)
from fabricsearch.service.node.etcd_files.tables import ROLES, tables_in
from fabricsearch.service.node.host.bundle import FORMAT, ClusterPlan
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.node.policy.eras import in_order
from fabricsearch.service.system.files import nameless
from fabricsearch.store.base import Entry
from fabricsearch.store.jumps import Jump, jumped, with_jump

_MANIFEST, _SNAPSHOT = "backup.json", "snapshot.db"
_FIRST_NAME_AT = 30
"""In a zip file."""
_OF_NODES = b"~"
"""How the keys of nodes' own records begin."""
_CHECKSUM_BYTES = 32
_READ_BYTES = 2**20


class Manifest(msgspec.Struct, kw_only=True):
    """What a backup says of itself."""

    format: Literal[1, 2, 3, 4, 5, 6, 7] = FORMAT
    """Up to 4 it is of 0.6.0 or earlier. Those would drop fields of today's records."""
    cluster: str
    partitions: int
    jumps: tuple[Jump, ...] = ()
    revision: int = 0
    """As etcd counts it, which goes back if the cluster is started from old disks."""
    position: int = 0
    """It holds all that was saved up to here. Backups of 0.4.0 and earlier do not say."""
    term: int = 0
    """Of two backups of one era, that of the later term holds all that the other saved."""
    era: str = ""
    """The era in which a database was at that position. Nodes' backups and 0.8.0's do not say."""
    last_kept: int | None = None
    """If set, what follows this revision of etcd's gets new positions in a restore."""
    doubts: list[str] = []
    """What no node could vouch for."""


class Made(NamedTuple):
    """A backup that has been written."""

    manifest: Manifest
    outvoted: list[str]
    """The nodes whose own copy is damaged."""
    jumps: tuple[Jump, ...]
    """Those of eras too. The store lacks whatever was saved at a position that they pass over."""
    eras: Mapping[str, int] = {}
    """How far each of a database's eras reaches. The store lacks whatever was saved beyond."""


class Origin(NamedTuple):
    """The cluster that is backed up."""

    cluster: str
    partitions: int
    jumps: tuple[Jump, ...]
    scratch: Path
    """A folder with room for two copies of its store."""

    @classmethod
    def of(cls, admin: Admin) -> "Origin":
        return cls(admin.plan.cluster, admin.plan.partitions, admin.plan.jumps, admin.folder)


def back_up(admin: Admin, out: IO[bytes]) -> Made:
    """Write all that was saved before this call, but not the cluster's own tokens or keys."""
    copying = partial(copy_store, admin.plan, admin.folder, admin.agreement())
    made = write(Origin.of(admin), lambda spool: asyncio.run(copying(spool)), out)
    layout.upgrade(admin.folder)
    return made


def salvage(admin: Admin, data: Path, out: IO[bytes]) -> Made:
    """Write all that one stopped node had received."""
    return write(Origin.of(admin), partial(read_disk, admin.plan, data), out)


def read_manifest(backup: Path) -> Manifest:
    with _opened(backup) as archive:
        return msgspec.json.decode(archive.read(_MANIFEST), type=Manifest)


def begins_like_one(file: IO[bytes]) -> bool:
    """Whether it is a backup, or the first part of one."""
    return file.read(_FIRST_NAME_AT + len(_MANIFEST))[_FIRST_NAME_AT:] == _MANIFEST.encode()


def read_position(backup: Path, scratch: Path) -> int:
    """How far it reaches. One of 0.4.0 or earlier has to be unpacked for that."""
    manifest = read_manifest(backup)
    if manifest.position:
        return manifest.position
    with nameless(scratch) as (file, _), _reading_the_store(backup):
        _unpack(backup, file.write)
        file.flush()
        names = (name for name, _ in history_in(tree_in(file)))
        return jumped(manifest.jumps, revision_in(max(names, default=b"")))


def check(backup: Path) -> None:
    """Raise InputError unless all of it reads back as it was written."""
    _unpack(backup, lambda _: None)


def restore(
    backup: Path, folder: Path, addresses: Sequence[Address], settings: layout.Settings
) -> ClusterPlan:
    """Write a new cluster, with a new identity, whose nodes start from a backup."""
    manifest = _manifest_to_restore(backup)
    folder.parent.mkdir(parents=True, exist_ok=True)
    with nameless(folder.parent) as (file, snapshot):
        _unpack(backup, file.write)
        file.flush()
        with _reading_the_store(backup):
            newest = _forget_the_cluster(file, snapshot)
        _append_checksum(snapshot)
        jumps = _new_jumps(manifest, newest)
        settings = replace(settings, partitions=manifest.partitions)
        plan = layout.create(folder, addresses, settings, snapshot, jumps)
    founding.await_command(folder, _described(backup))
    return plan


@contextlib.contextmanager
def entries_in(backup: Path, scratch: Path) -> Iterator[tuple[Manifest, int, Iterator[Entry]]]:
    """For another kind of store: the revision to go on from, and what a restore keeps."""
    manifest = _manifest_to_restore(backup)
    with nameless(scratch) as (file, _), _reading_the_store(backup):
        _unpack(backup, file.write)
        file.flush()
        tree, last_names, eras, newest = tree_in(file), {}, {}, 1
        for name, data in history_in(tree):
            stored, newest = KeyValue.FromString(data), revision_in(name)
            last_names[stored.key] = name
            if stored.key.startswith(ERAS.encode()):
                eras[stored.key] = data
        jumps = in_order([*_new_jumps(manifest, newest), *_jumps_of_eras(eras.values())])

        def kept() -> Iterator[Entry]:
            for name, data in history_in(tree):
                key, value = (stored := KeyValue.FromString(data)).key, stored.value
                is_live = last_names[key] == name and not is_deletion(name)
                if is_live and not (key.startswith(_OF_NODES) or _is_its_own(key, value)):
                    yield Entry(key, value, jumped(jumps, revision_in(name)))

        yield manifest, jumped(jumps, newest + 1), kept()


def _manifest_to_restore(backup: Path) -> Manifest:
    if backup.is_fifo():
        raise InputError(f"{backup} is a pipe. Save the backup to a file, and restore that.")
    return read_manifest(backup)


def _new_jumps(manifest: Manifest, newest: int) -> tuple[Jump, ...]:
    try:
        return with_jump(manifest.jumps, manifest.last_kept or newest, datetime.now(UTC))
    except ValueError as error:
        raise InputError(f"new positions come from the time, but {error}: set it") from error


def _described(backup: Path) -> str:
    with _opened(backup) as archive:
        made = "{}-{:02}-{:02} {:02}:{:02}".format(*archive.getinfo(_MANIFEST).date_time)
    return f"the backup of {made}"


def write(origin: Origin, read: Callable[[Spool], Agreed], out: IO[bytes]) -> Made:
    """Write a backup of what `read` gives."""
    with nameless(origin.scratch) as (database, path):
        with nameless(origin.scratch) as (scratch, _):
            agreed = read(spool := Spool(scratch))
            eras = (each for each in agreed.changes if each.key.startswith(ERAS.encode()))
            of_eras = list(_jumps_of_eras(map(spool.read, eras)))
            pairs = ((change.name, spool.read(change)) for change in agreed.changes)
            write_store(path, pairs, (c.name for c in agreed.changes), agreed.tables)
        written = history_in(tree_in(database))
        digests = [(name, hashlib.sha256(data).digest()) for name, data in written]
        if digests != [(change.name, change.digest) for change in agreed.changes]:
            raise OSError(errno.EIO, "the copy changed on this disk", origin.scratch)
        jumps = in_order([*origin.jumps, *of_eras])
        manifest = Manifest(
            cluster=origin.cluster,
            partitions=origin.partitions,
            jumps=origin.jumps,
            revision=agreed.revision,
            position=jumped(jumps, agreed.revision),
            term=agreed.term,
            era=next(reversed(agreed.eras), ""),
            last_kept=agreed.last_kept,
            doubts=agreed.doubts,
        )
        with zipfile.ZipFile(out, "w") as archive:  # Results are compressed already.
            archive.writestr(_MANIFEST, msgspec.json.encode(manifest))
            _append_checksum(path)
            database.seek(0)
            with archive.open(_SNAPSHOT, "w", force_zip64=True) as sink:
                shutil.copyfileobj(database, sink)
    return Made(manifest, agreed.outvoted, jumps, agreed.eras)


def _jumps_of_eras(entries: Iterable[bytes]) -> Iterator[Jump]:
    for record in map(KeyValue.FromString, entries):
        with contextlib.suppress(msgspec.DecodeError):
            if to := msgspec.json.decode(record.value, type=EraRecord).to:
                yield Jump(record.mod_revision - 1, to)


def _append_checksum(database: Path) -> None:
    with database.open("r+b") as file:
        file.seek(0)  # Some systems give each opener of a nameless file the same place in it.
        file.write(hashlib.file_digest(file, "sha256").digest())


@contextlib.contextmanager
def _opened(backup: Path) -> Iterator[zipfile.ZipFile]:
    try:
        with zipfile.ZipFile(backup) as archive:
            yield archive
    except (
        *(zipfile.BadZipFile, zlib.error, KeyError, EOFError, ValueError, RuntimeError),
        msgspec.DecodeError,
    ) as error:
        raise InputError(f"{backup} is not a whole backup of this format: {error}") from error


@contextlib.contextmanager
def _reading_the_store(backup: Path) -> Iterator[None]:
    try:
        yield
    except GARBLED as error:
        raise InputError(f"the store in {backup} is damaged: {error}") from error


def _unpack(backup: Path, write: Callable[[bytes], object]) -> None:
    """The database, without its checksum."""
    with _opened(backup) as archive, archive.open(_SNAPSHOT) as source:
        left, digest = archive.getinfo(_SNAPSHOT).file_size - _CHECKSUM_BYTES, hashlib.sha256()
        while left > 0 and (data := source.read(min(left, _READ_BYTES))):
            digest.update(data)
            write(data)
            left -= len(data)
        if source.read() != digest.digest():
            raise ValueError("its store fails its checksum")


def _forget_the_cluster(file: IO[bytes], path: Path) -> int:
    """Delete its heartbeats, its own tokens and its nodes' roles. Returns the revision before."""
    tree = tree_in(file)
    names, is_spent = [], {}
    for name, data in history_in(tree):
        names.append(name)
        stored = KeyValue.FromString(data)
        is_spent[stored.key] = bool(stored.version) and _is_its_own(stored.key, stored.value)
    last_kept = revision_in(names[-1]) if names else 1
    deletions = {
        name_of(last_kept + 1, number, deletes=True): KeyValue(key=key).SerializeToString()
        for number, key in enumerate(sorted(filter(is_spent.get, is_spent)))
    }
    tables = {**tables_in(tree), ROLES: []}
    write_store(path, deletions.items(), [*names, *deletions], tables)
    return last_kept


def _is_its_own(key: bytes, value: bytes) -> bool:
    if key.startswith(TOKENS):
        with contextlib.suppress(Damaged):  # Such a token allows nothing.
            return token_in(Entry(key, value, 0)).token.role in ("admin", "worker")
    return key.startswith(SERVERS)
