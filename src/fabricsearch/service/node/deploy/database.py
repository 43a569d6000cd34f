"""Create, back up and restore a cluster whose store is a database, and which has no nodes."""

import asyncio
import secrets
import shutil
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import IO

import msgspec

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.common.config import StoredSettings
from fabricsearch.service.common.credentials import FirstTokens, new_secret
from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.node.deploy import backup, certificates, layout
from fabricsearch.service.node.deploy.history import Agreed, Change, Spool
from fabricsearch.service.node.etcd_files.revisions import KeyValue, name_of
from fabricsearch.service.node.etcd_files.tables import NO_TABLES, as_compacted
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.system.files import sync, write_private
from fabricsearch.store.base import Entry
from fabricsearch.store.postgres import whole
from fabricsearch.store.postgres.database import Database

SERVER_FOLDER = "server"
QUOTA_MIB = 100 * 1024
_MARK = "unfinished.json"
_WRITTEN = "ca.pem", "ca.key", SERVER_FOLDER, layout.WORKER_FOLDER, layout.CLIENT_FILE


@dataclass(frozen=True, kw_only=True)
class Settings:
    """The choices that are made once."""

    addresses: Sequence[Address]
    """Where clients and workers first call. Workers then learn of all servers."""
    names: Sequence[str] = ()
    """Further hosts on which servers may run, such as `*.example`."""
    tls: bool = True
    partitions: int = 12
    quota_mib: int = QUOTA_MIB


class _Unfinished(msgspec.Struct):
    """It marks a folder whose schema may or may not have landed."""

    request: str
    """What the command was asked for."""
    stored: StoredSettings | None = None
    """It is set once the folder is whole."""


def create(
    database: Database,
    folder: Path,
    settings: Settings,
    revision: int = 1,
    entries: Iterable[Entry] = (),
    source: str = "",
) -> None:
    """If it is interrupted, the same call finishes it. `source` tells backups apart.

    The folder is written just before the commit, so that no schema has tokens which nobody holds.
    """
    for address in settings.addresses:
        layout.check_address(address, settings.tls)
    mark, request = folder / _MARK, repr((settings, source))
    earlier = _taken_over(folder, request)
    tokens = new_secret(), new_secret()
    stored = earlier or StoredSettings(
        cluster=secrets.token_hex(8),
        partitions=settings.partitions,
        quota_bytes=settings.quota_mib * 2**20,
        first_tokens=FirstTokens.of(*tokens),
    )

    def write_the_folder() -> None:
        if not earlier:
            if _taken_over(folder, request):
                raise InputError(f"another command is writing {folder}")
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            write_private(mark, msgspec.json.encode(_Unfinished(request)))
            _write_folder(folder, settings, stored.cluster, *tokens)
            write_private(mark, msgspec.json.encode(_Unfinished(request, stored)))

    async def write() -> None:
        text = msgspec.json.encode(stored).decode()
        async with whole.primary(database) as session:
            if not await whole.has_tables(session):
                await whole.create(session, text, revision, entries, write_the_folder)
            elif earlier and await whole.settings_in(session) == text:
                await whole.catch_up(session)
            else:
                raise InputError("the database has a fabricsearch schema already: use another")

    asyncio.run(write())
    mark.unlink()
    sync(folder)


def restore(file: Path, database: Database, folder: Path, settings: Settings) -> None:
    """A new cluster, with a new identity, from a backup of either kind of store."""
    folder.parent.mkdir(parents=True, exist_ok=True)
    with backup.entries_in(file, folder.parent) as (manifest, revision, entries):
        settings = replace(settings, partitions=manifest.partitions)
        create(database, folder, settings, revision, entries, repr(manifest))


def back_up(database: Database, scratch: Path, out: IO[bytes]) -> backup.Made:
    """Write all that was saved before this call, in the format that nodes restore too."""

    async def read_settings() -> str:
        async with whole.primary(database) as session:
            return await whole.settings_in(session)

    stored = msgspec.json.decode(asyncio.run(read_settings()), type=StoredSettings)
    origin = backup.Origin(stored.cluster, stored.partitions, (), scratch)
    return backup.write(origin, lambda spool: asyncio.run(_as_history(database, spool)), out)


async def _as_history(database: Database, spool: Spool) -> Agreed:
    """etcd counts on from its last change, so the last is a deletion at the head's revision."""
    changes, doubts = list[Change](), []
    async with whole.primary(database) as session, whole.snapshot(session) as copy:
        async for key, value, at in copy.entries:
            pair = KeyValue(key=key, create_revision=at, mod_revision=at, version=1, value=value)
            changes.append(spool.add(name_of(at, len(changes)), pair.SerializeToString()))
            if not is_whole(key, value):
                doubts.append(f"the record {key!r} fails its checksum")
    if (revision := copy.revision) > 1:
        last = name_of(revision, len(changes), deletes=True)
        changes.append(spool.add(last, KeyValue(key=b"~").SerializeToString()))
    eras = {era.name: era.last_revision for era in copy.eras}
    return Agreed(revision, changes, as_compacted(NO_TABLES, revision - 1), [], doubts, eras=eras)


def _taken_over(folder: Path, request: str) -> StoredSettings | None:
    """The identity that an interrupted run gave the folder. Half of a folder is deleted."""
    written = [*filter(Path.exists, map(folder.joinpath, _WRITTEN))]
    if not (folder / _MARK).exists():
        for found in written:
            raise InputError(f"{found} is in the way: a new cluster needs a folder of its own")
        return None
    unfinished = msgspec.json.decode((folder / _MARK).read_bytes(), type=_Unfinished)
    if not unfinished.stored:
        for found in written:
            shutil.rmtree(found) if found.is_dir() else found.unlink()
    elif unfinished.request != request:
        raise InputError(
            f"{folder} is from an interrupted command with other arguments, whose schema may have"
            " landed. Run that command again, or name another folder."
        )
    return unfinished.stored


def _write_folder(
    folder: Path, settings: Settings, cluster: str, admin_token: str, worker_token: str
) -> None:
    if settings.tls:
        certificates.create_authority(folder, cluster)
        (servers := folder / SERVER_FOLDER).mkdir(mode=0o700)
        hosts = {*(each.host for each in settings.addresses), *settings.names, "127.0.0.1"}
        certificates.issue(folder, servers, "server", sorted(hosts))
        shutil.copy(folder / "ca.pem", servers)
    urls = [address.url(0, settings.tls) for address in settings.addresses]
    layout.publish(folder, urls, settings.tls, worker_token, [layout.token_line(admin_token)])
    for path in (*folder.glob(f"{SERVER_FOLDER}/*"), *folder.glob(f"{layout.WORKER_FOLDER}/*")):
        sync(path)
        sync(path.parent)
    sync(folder.resolve().parent)
