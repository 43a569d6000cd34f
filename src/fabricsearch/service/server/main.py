"""A server process: `python -m fabricsearch.service.server.main`, configured on standard input."""

import asyncio
import contextlib
import gc
import logging
import signal
import socket
import sys
from functools import partial

import uvloop

from fabricsearch.service.common.config import (
    EmbeddedConfig,
    ServerConfig,
    StoredSettings,
    from_stdin,
)
from fabricsearch.service.common.errors import OtherRelease
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.log.integrity import is_whole
from fabricsearch.service.node.peers.readiness import why_not_ready
from fabricsearch.service.server.api.readiness import WhyNotReady, alone
from fabricsearch.service.server.app import serve_api
from fabricsearch.service.server.assembly import running
from fabricsearch.service.server.breeder.processes import BreederProcesses
from fabricsearch.service.server.ownership.manager import Silences
from fabricsearch.service.system.json_logs import configure_logging
from fabricsearch.service.system.resources import allow_more_open_files
from fabricsearch.service.system.stolen_time import watch_stolen_time
from fabricsearch.store.base import Store
from fabricsearch.store.etcd import EtcdStore
from fabricsearch.store.tls import Tls
from fabricsearch.store.until import UntilWritten


async def serve_until_told(
    store: Store,
    settings: Settings,
    config: ServerConfig | EmbeddedConfig | StoredSettings,
    listener: socket.socket,
    breeders: BreederProcesses,
    tls: Tls | None = None,
    silences: Silences = dict,
    why_not_ready: WhyNotReady = alone,
    stop: asyncio.Event | None = None,
) -> None:
    """Serve until SIGTERM or `stop`, and then close the store and the breeders."""
    stop = stop or asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(store.close)
        stack.push_async_callback(breeders.aclose)
        server = await stack.enter_async_context(running(store, settings, breeders, silences))
        stolen = watch_stolen_time(partial(setattr, server.counters, "stolen_share"))
        stack.callback(asyncio.create_task(stolen).cancel)
        async with serve_api(
            server,
            store,
            first_tokens=config.first_tokens,
            listener=listener,
            tls=tls,
            why_not_ready=why_not_ready,
            tokens_last=not settings.serves_a_folder,
        ):
            await stop.wait()


def listening_at(host: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family)


async def _serve(config: ServerConfig, breeders: BreederProcesses) -> None:
    settings = Settings(
        cluster=config.cluster,
        name=config.name,
        url=config.url,
        partitions=config.partitions,
    )
    listener = listening_at(config.listen_host, config.listen_port)
    etcd = EtcdStore(config.etcd, is_whole)
    store: Store = UntilWritten(etcd, config.until_key) if config.until_key else etcd
    readiness = partial(why_not_ready, *config.site)
    await serve_until_told(
        store, settings, config, listener, breeders, config.tls, etcd.silences, readiness
    )


def main() -> None:
    """Serve until SIGTERM."""
    allow_more_open_files()
    breeders = BreederProcesses()  # Its imports are done while the node waits for a majority.
    config = from_stdin(ServerConfig)
    configure_logging(config.name)
    gc.freeze()
    gc.set_threshold(20_000)
    try:
        uvloop.run(_serve(config, breeders))
    except OtherRelease as error:
        logging.getLogger(__name__).error(str(error))
        sys.exit(1)


if __name__ == "__main__":
    main()
