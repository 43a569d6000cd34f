"""What the commands do for a cluster whose store is PostgreSQL."""

import shlex
import tempfile
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

import typer

from fabricsearch.campaign.errors import InputError
from fabricsearch.cli.errors import Failure, failing_if_unavailable
from fabricsearch.cli.output import say

_STORE = typer.Option(
    "--store", metavar="URL", help="postgresql://USER@HOST,HOST/DATABASE. PGPASSWORD is read too."
)
StoreOption = Annotated[str | None, _STORE]
Storage = Literal["standby", "replicated", "one-copy"]
# The other values allow a database with no synchronous standby. They are off because a failover may
# then lose saved results. Use `replicated` if the disks are, and `one-copy` for a trial. See
# journal/postgresql.md.
StorageOption = Annotated[
    Storage,
    typer.Option(help="What keeps the commits of --store, if not a synchronous standby."),
]
Names = Annotated[
    list[str] | None,
    typer.Option("--name", metavar="HOST", help="With --store: another server's, or *.DOMAIN."),
]


def server(
    store: Annotated[str, _STORE],
    address: Annotated[
        str, typer.Option(metavar="HOST[:PORT]", help="Where workers and other servers reach it.")
    ] = "127.0.0.1",
    tls: Annotated[
        Path | None,
        typer.Option(metavar="DIR", help="The `server` folder. Only loopback can do without."),
    ] = None,
    listen: Annotated[
        str | None,
        typer.Option(metavar="HOST[:PORT]", help="Where to bind.  [default: all of IPv4]"),
    ] = None,
    storage: StorageOption = "standby",
) -> None:
    """Run one stateless server over PostgreSQL."""
    from fabricsearch.service.common.errors import OtherRelease
    from fabricsearch.service.node.deploy import certificates, layout
    from fabricsearch.service.node.policy.address import Address
    from fabricsearch.service.server.stateless import run_server
    from fabricsearch.store.postgres.database import Database

    layout.check_address(own := Address.parse(address), bool(tls))
    bound = Address.parse(listen or (own.host if own.is_loopback else "0.0.0.0"), own.port)
    if not (tls or bound.is_loopback):
        raise InputError(f"{bound} is not a loopback address, so the server needs --tls.")
    keys, place = tls and certificates.serving(tls, own.host), Database.at(store, storage)
    try:
        with failing_if_unavailable():
            run_server(place, own, bound, keys or None)
    except OtherRelease as error:
        raise Failure(str(error)) from error


def create(
    store: str,
    storage: Storage,
    data: Path,
    hosts: list[str],
    names: list[str] | None,
    quota_mib: int | None,
    tls: bool = True,
    partitions: int = 12,
    backup: Path | None = None,
) -> None:
    """Write the schema and the folders, and say how to start."""
    from fabricsearch.service.node.deploy import database, layout
    from fabricsearch.service.node.policy.address import Address
    from fabricsearch.store.postgres.database import Database

    if not hosts:
        raise InputError("With --store, give at least one server's HOST[:PORT].")
    settings = database.Settings(
        addresses=list(map(Address.parse, hosts)),
        names=[
            "*." * name.startswith("*.") + Address.parse(name.removeprefix("*.")).host
            for name in names or ()
        ],
        tls=tls,
        partitions=partitions,
        quota_mib=quota_mib or database.QUOTA_MIB,
    )
    for name in settings.names:
        if name.startswith("*.") and name.count(".") < 2:
            raise InputError(f"TLS does not accept --name {name}: a * needs two labels after it.")
    write = partial(database.restore, backup) if backup else database.create
    with failing_if_unavailable():
        write(Database.at(store, storage), data, settings)
    options = f" --tls {shlex.quote(str(data / database.SERVER_FOLDER))}" * tls
    options += f" --storage {storage}" * (storage != "standby")
    say(f"Run each server as: fabricsearch server --store URL --address HOST:PORT{options}")
    say(f"Copy {data / layout.WORKER_FOLDER} to each worker, and run: fabricsearch worker worker")
    settings_file = shlex.quote(str(data / layout.CLIENT_FILE))
    say(f"Keep {data} private. To use the cluster from this shell: . {settings_file}")


def back_up(store: str, storage: Storage, out: Path, scratch: Path | None) -> None:
    """Its scratch files are in the cluster's folder, or else in the temporary one."""
    from fabricsearch.cli.local.backup import write_backup
    from fabricsearch.service.node.deploy import database
    from fabricsearch.store.postgres.database import Database

    scratch = scratch or Path(tempfile.gettempdir())
    with failing_if_unavailable():
        write_backup(partial(database.back_up, Database.at(store, storage), scratch), out, scratch)
