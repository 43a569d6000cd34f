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
from fabricsearch.store.base import Entry
from fabricsearch.store.postgres import whole
from fabricsearch.store.postgres.database import Database

SERVER_FOLDER = "server"
QUOTA_MIB = 100 * 1024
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


def create(
    database: Database,
    folder: Path,
    settings: Settings,
    revision: int = 1,
    entries: Iterable[Entry] = (),
) -> None:
    """The folder is written first, so that no schema is left whose tokens nobody has."""
    for address in settings.addresses:
        layout.check_address(address, settings.tls)
    admin_token, worker_token = new_secret(), new_secret()
    stored = StoredSettings(
        cluster=secrets.token_hex(8),
        partitions=settings.partitions,
        quota_bytes=settings.quota_mib * 2**20,
        first_tokens=FirstTokens.of(admin_token, worker_token),
    )

    async def write() -> None:
        async with whole.primary(database) as session:
            if await whole.has_tables(session):
                raise InputError("the database has a fabricsearch schema already: use another")
            _write_folder(folder, settings, stored.cluster, admin_token, worker_token)
            await whole.create(session, msgspec.json.encode(stored).decode(), revision, entries)

    asyncio.run(write())


def restore(file: Path, database: Database, folder: Path, settings: Settings) -> None:
    """A new cluster, with a new identity, from a backup of either kind of store."""
    folder.parent.mkdir(parents=True, exist_ok=True)
    with backup.entries_in(file, folder.parent) as (manifest, revision, entries):
        settings = replace(settings, partitions=manifest.partitions)
        create(database, folder, settings, revision, entries)


def stored_settings(database: Database) -> StoredSettings:
    """Raises InputError unless a server can use the database."""

    async def read() -> str:
        async with whole.primary(database) as session:
            return await whole.settings_in(session)

    return msgspec.json.decode(asyncio.run(read()), type=StoredSettings)


def back_up(database: Database, scratch: Path, out: IO[bytes]) -> backup.Made:
    """Write all that was saved before this call, in the format that nodes restore too."""
    stored = stored_settings(database)
    origin = backup.Origin(stored.cluster, stored.partitions, (), scratch)
    return backup.write(origin, lambda spool: asyncio.run(_as_history(database, spool)), out)


async def _as_history(database: Database, spool: Spool) -> Agreed:
    """etcd counts on from its last change, so the last is a deletion at the head's revision."""
    changes, doubts = list[Change](), []
    async with whole.primary(database) as session, whole.snapshot(session) as (revision, entries):
        async for key, value, at in entries:
            pair = KeyValue(key=key, create_revision=at, mod_revision=at, version=1, value=value)
            changes.append(spool.add(name_of(at, len(changes)), pair.SerializeToString()))
            if not is_whole(key, value):
                doubts.append(f"the record {key!r} fails its checksum")
    if revision > 1:
        last = name_of(revision, len(changes), deletes=True)
        changes.append(spool.add(last, KeyValue(key=b"~").SerializeToString()))
    return Agreed(revision, changes, as_compacted(NO_TABLES, revision - 1), [], doubts)


def _write_folder(
    folder: Path, settings: Settings, cluster: str, admin_token: str, worker_token: str
) -> None:
    for found in filter(Path.exists, map(folder.joinpath, _WRITTEN)):
        raise InputError(f"{found} is in the way: a new cluster needs a folder of its own")
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if settings.tls:
        certificates.create_authority(folder, cluster)
        (servers := folder / SERVER_FOLDER).mkdir(mode=0o700)
        hosts = {*(each.host for each in settings.addresses), *settings.names, "127.0.0.1"}
        certificates.issue(folder, servers, "server", sorted(hosts))
        shutil.copy(folder / "ca.pem", servers)
    urls = [address.url(0, settings.tls) for address in settings.addresses]
    layout.publish(folder, urls, settings.tls, worker_token, [layout.token_line(admin_token)])
