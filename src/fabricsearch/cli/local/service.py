"""One server on SQLite and one worker agent, as children that end with this process."""

import contextlib
import os
import resource
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec

from fabricsearch.cli.client.remote import Client
from fabricsearch.cli.errors import Failure, Unreachable
from fabricsearch.cli.local.folder import check_store
from fabricsearch.service.common.config import EmbeddedConfig, WorkerConfig
from fabricsearch.service.common.credentials import FirstTokens, new_secret
from fabricsearch.service.system.lifetime import die_with, end_within, module_command
from fabricsearch.store.base import StoreFull

T = TypeVar("T")

_SERVER = "embedded"
_PROGRAMS = {
    _SERVER: "fabricsearch.service.server.embedded",
    "agent": "fabricsearch.service.worker.main",
}
_OF_THE_OTHER = {_SERVER: '"process": "worker on ', "agent": f'"process": "{_SERVER}"'}
"""They share a log, in which each goes on to note that the other has gone."""
_POLL_S = 0.1
_STOP_S = 5
_PATIENCE_S = 10
_LEAST_OPEN_FILES = 64
"""The server needs about half of that to start a search, and would wait for ever with less."""


class LocalService:
    """The children, and a client with an admin's token. They talk over the loopback interface."""

    def __init__(self, store: Path, log: Path, listener: socket.socket) -> None:
        self.url = "http://{}:{}".format(*listener.getsockname())
        self.admin_token, self.worker_token = new_secret(), new_secret()
        self.client = Client(self.url, self.admin_token, patience_s=_PATIENCE_S)
        self._store, self._log = store, log
        self._children: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, module: str, config: msgspec.Struct, *descriptors: int) -> None:
        """Start one of the service's modules."""
        with self._log.open("ab") as log:
            child = self._children[module] = subprocess.Popen(
                module_command(_PROGRAMS[module]),
                stdin=subprocess.PIPE,
                stdout=log,
                stderr=log,
                pass_fds=descriptors,
                preexec_fn=partial(die_with, os.getpid()),
            )
        assert child.stdin
        with child.stdin:
            child.stdin.write(msgspec.json.encode(config))

    def check(self) -> None:
        """Raise if a child has ended."""
        for module, child in self._children.items():
            if (code := child.poll()) is not None:
                if module == _SERVER:  # Running again would not mend a damaged store.
                    with contextlib.suppress(StoreFull):
                        check_store(self._store)
                lines = self._log.read_text(errors="replace").splitlines()
                last_lines = [line for line in lines if _OF_THE_OTHER[module] not in line][-1:]
                ended = f"The {module} process ended with status {code}. {self._log} ends with:"
                raise Failure("\n".join([ended, *last_lines, "Run again to resume."]))

    def persist(self, call: Callable[[], T]) -> T:
        """Repeat a call for as long as the children live: a busy machine is no reason to stop."""
        while True:
            try:
                return call()
            except Unreachable:
                self.check()

    def wait_for_worker(self) -> None:
        """Return once the agent has passed its proof and connected, or raise if it has ended."""
        while not self.persist(self.client.metrics).get("fabricsearch_workers_connected"):
            self.check()
            time.sleep(_POLL_S)

    def stop(self) -> None:
        """End the children, and wait for them."""
        for child in self._children.values():
            child.terminate()
        for child in self._children.values():
            end_within(child, _STOP_S)


def _check_open_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    if most != resource.RLIM_INFINITY and most < _LEAST_OPEN_FILES:
        raise Failure(
            f"The hard limit on open files is {most}, and this needs at least {_LEAST_OPEN_FILES}."
            " Raise the limit that `ulimit -Hn` shows."
        )


@contextlib.contextmanager
def local_service(store: Path, log: Path, workers: int) -> Iterator[LocalService]:
    """A service that answers. Its worker, if it has one, may still be loading the kernels."""
    _check_open_files()
    listener = socket.create_server(("127.0.0.1", 0))
    service = LocalService(store, log, listener)
    server = EmbeddedConfig(
        store=str(store),
        listener=listener.fileno(),
        url=service.url,
        first_tokens=FirstTokens.of(service.admin_token, service.worker_token),
    )
    agent = WorkerConfig(
        servers=(service.url,), token=service.worker_token, ca=None, evaluators=workers
    )
    try:
        with listener:
            service.start(_SERVER, server, listener.fileno())
        if workers:
            service.start("agent", agent)
        with service.client:
            service.persist(service.client.whoami)
            yield service
    except Unreachable:
        service.check()
        raise
    finally:
        service.stop()
