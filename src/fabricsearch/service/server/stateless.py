"""A server whose store is a database. Any number may run, and they find each other there."""

import asyncio
import gc
import socket

import uvloop

from fabricsearch.service.common.config import StoredSettings
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.server.breeder.processes import BreederProcesses
from fabricsearch.service.server.main import listening_at, serve_until_told
from fabricsearch.service.system.json_logs import configure_logging
from fabricsearch.service.system.resources import allow_more_open_files
from fabricsearch.store.base import Span, Unavailable
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.store import PostgresStore
from fabricsearch.store.tls import Tls


def run_server(
    database: Database, stored: StoredSettings, address: Address, listen: Address, tls: Tls | None
) -> None:
    """Serve until SIGTERM. Raises Unavailable if the database has lost what this server saw."""
    name = f"{address.host}-{address.port}"
    settings = Settings(
        cluster=stored.cluster,
        name=name,
        url=address.url(0, bool(tls)),
        partitions=stored.partitions,
    )
    listener = listening_at(listen.host, listen.port)
    allow_more_open_files()
    configure_logging(name)
    gc.freeze()
    gc.set_threshold(20_000)
    uvloop.run(_serve(database, stored, settings, listener, tls))


async def _serve(
    database: Database,
    stored: StoredSettings,
    settings: Settings,
    listener: socket.socket,
    tls: Tls | None,
) -> None:
    store = PostgresStore(database, stored.quota_bytes)

    async def why_not_ready() -> str:
        try:
            await store.read(Span(b"health"))
        except Unavailable:
            return "the database does not answer: the server's log says why"
        return ""

    breeders, stop = BreederProcesses(), asyncio.Event()
    watching = asyncio.create_task(store.has_gone_back.wait())
    watching.add_done_callback(lambda _: stop.set())
    await serve_until_told(
        store, settings, stored, listener, breeders, tls, dict, why_not_ready, stop
    )
    if store.has_gone_back.is_set():
        raise Unavailable(
            "the database has lost commits that this server had seen, as after a restore or the"
            " promotion of a standby that lagged. Start the server again to go on from there"
        )
