"""The server that `run` starts over SQLite, configured on standard input."""

import socket
from pathlib import Path

import uvloop

from fabricsearch.service.common.config import EmbeddedConfig, from_stdin
from fabricsearch.service.common.settings import Settings
from fabricsearch.service.server.breeder.processes import BreederProcesses
from fabricsearch.service.server.main import serve_until_told
from fabricsearch.service.system.json_logs import configure_logging
from fabricsearch.service.system.resources import allow_more_open_files
from fabricsearch.store.sqlite import SqliteStore

_NAME = "embedded"
_PARTITIONS = 2


async def _serve(config: EmbeddedConfig) -> None:
    settings = Settings(
        cluster=_NAME, name=_NAME, url=config.url, partitions=_PARTITIONS, serves_a_folder=True
    )
    listener = socket.socket(fileno=config.listener)
    await serve_until_told(
        SqliteStore(Path(config.store)), settings, config, listener, BreederProcesses()
    )


if __name__ == "__main__":
    allow_more_open_files()
    configure_logging(_NAME)
    uvloop.run(_serve(from_stdin(EmbeddedConfig)))
