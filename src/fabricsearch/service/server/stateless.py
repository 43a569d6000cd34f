"""A server whose store is a database. Any number may run, and they find each other there."""

import asyncio
import gc
import signal
import socket

import msgspec
import uvloop
from aiohttp import hdrs, web

from fabricsearch.service.common.config import StoredSettings
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.node.policy.address import Address
from fabricsearch.service.server.api.call import reply
from fabricsearch.service.server.api.shapes import Error
from fabricsearch.service.server.app import encoded_schema
from fabricsearch.service.server.breeder.processes import BreederProcesses
from fabricsearch.service.server.main import listening_at, serve_until_told
from fabricsearch.service.system.doorway import doorway
from fabricsearch.service.system.json_logs import configure_logging
from fabricsearch.service.system.resources import allow_more_open_files
from fabricsearch.store.base import Unavailable
from fabricsearch.store.postgres import whole
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.store import PostgresStore
from fabricsearch.store.tasks import drop
from fabricsearch.store.tls import Tls


def run_server(database: Database, address: Address, listen: Address, tls: Tls | None) -> None:
    """Serve until SIGTERM. Raises Unavailable if the database has lost what this server saw."""
    name = f"{address.host}-{address.port}"
    with listening_at(listen.host, listen.port) as listener:
        allow_more_open_files()
        configure_logging(name)
        gc.freeze()
        gc.set_threshold(20_000)
        uvloop.run(_serve(database, name, address.url(0, bool(tls)), listener, tls))


async def _serve(
    database: Database, name: str, url: str, listener: socket.socket, tls: Tls | None
) -> None:
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    if not (stored := await _await_the_database(database, listener, tls, stop)):
        return
    settings = Settings(cluster=stored.cluster, name=name, url=url, partitions=stored.partitions)
    store = PostgresStore(database, stored.quota_bytes)

    async def why_not_ready() -> str:
        if await store.can_commit():
            return ""
        return "the database takes no commits: the server's log says why"

    breeders = BreederProcesses()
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


async def _await_the_database(
    database: Database, listener: socket.socket, tls: Tls | None, stop: asyncio.Event
) -> StoredSettings | None:
    """Until it answers, callers get 503, and the probe of liveness passes. None is a stop."""
    server = web.Server(_answer_early, access_log=None)
    tasks = [
        reading := asyncio.create_task(whole.settings_to_serve(database)),
        asyncio.create_task(stop.wait()),
    ]
    try:
        async with doorway(listener.dup(), server, tls.server_context() if tls else None):
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        return None if stop.is_set() else msgspec.json.decode(reading.result(), type=StoredSettings)
    finally:
        drop(tasks)
        await server.shutdown(0.5)


async def _answer_early(request: web.BaseRequest) -> web.Response:
    if request.path == "/openapi.json":
        response = reply(encoded_schema())
    else:
        response = reply(Error("the server waits for its database: its log says why"), 503)
        response.headers[hdrs.RETRY_AFTER] = "1"
    response.force_close()
    return response
