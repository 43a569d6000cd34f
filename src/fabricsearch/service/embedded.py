"""The service over SQLite: `python -m fabricsearch.service.embedded`, configured on its input."""

import asyncio
import contextlib
import signal
import socket
from pathlib import Path

import uvloop

from fabricsearch.service.api.app import serve_api
from fabricsearch.service.assembly import running
from fabricsearch.service.common.config import EmbeddedConfig, from_stdin
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.system.json_logs import configure_logging
from fabricsearch.store.sqlite import SqliteStore

_NAME = "embedded"
_PARTITIONS = 2


async def _serve_until_told(config: EmbeddedConfig) -> None:
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    store = SqliteStore(Path(config.store))
    settings = Settings(cluster=_NAME, name=_NAME, url=config.url, partitions=_PARTITIONS)
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(store.close)
        server = await stack.enter_async_context(running(store, settings))
        async with serve_api(
            server,
            store,
            admin_token=config.admin_token,
            worker_token=config.worker_token,
            listener=socket.socket(fileno=config.listener),
            tls=None,
        ):
            await stop.wait()


if __name__ == "__main__":
    configure_logging(_NAME)
    uvloop.run(_serve_until_told(from_stdin(EmbeddedConfig)))
