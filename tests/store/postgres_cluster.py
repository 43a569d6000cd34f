"""A real PostgreSQL primary and its synchronous standbys, on loopback."""

import asyncio
import contextlib
import os
import shutil
import signal
import socket
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psutil
import psycopg
import pytest

from fabricsearch.store.postgres import whole
from fabricsearch.store.postgres.database import Database
from fabricsearch.store.postgres.store import PostgresStore
from tests.waiting import ended, pause, until

PASSWORD = "not-to-be-shown"
_UNPACKED = Path(__file__).parents[2] / ".tools/postgresql"
_USER = "nobody" if os.geteuid() == 0 else None
"""PostgreSQL refuses to run as root."""


def programs():
    found = [
        path
        for root in (_UNPACKED, Path("/"))
        for path in root.glob("usr/lib/postgresql/*/bin/initdb")
    ]
    if not (path := next(iter(found), None) or shutil.which("initdb")):
        pytest.skip("PostgreSQL is not installed: run `make postgresql`")
    return Path(path).parent


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def url_of(*ports, hosts=None):
    places = zip(hosts or ["127.0.0.1"] * len(ports), ports, strict=True)
    listed = ",".join(f"{host}:{port}" for host, port in places)
    return f"postgresql://service:{PASSWORD}@{listed}/fabric"


@contextlib.asynccontextmanager
async def proxy(leads_to, passes=lambda data: data):
    """Gives a URL. `leads_to` gives each connection's port, and `passes` what of a call arrives."""

    async def pipe(reader, writer, arriving):
        with contextlib.suppress(OSError):
            while data := await reader.read(2**20):
                if (arrived := arriving(data)) != data:
                    writer.write(arrived)
                    return  # The link is silent from now on, and carries not even its end.
                writer.write(data)
        writer.close()

    async def forward(reader, writer):
        theirs, to_them = await asyncio.open_connection("127.0.0.1", leads_to())
        ends.extend([writer, to_them])
        await asyncio.gather(pipe(reader, to_them, passes), pipe(theirs, writer, bytes))

    ends = []
    async with await asyncio.start_server(forward, "127.0.0.1") as server:
        try:
            yield url_of(server.sockets[0].getsockname()[1])
        finally:
            for end in ends:
                end.close()


class PostgresCluster:
    """Each commit waits for any one standby. The service's role may also see their state.

    With the fault harness's `network`, each runs on one of its first hosts.
    """

    def __init__(self, standbys=2, settings="", network=None):
        self._programs, self.folder = programs(), Path(tempfile.mkdtemp(prefix="postgres-"))
        self._network, self._user = network, None if network else _USER
        if self._user:
            shutil.chown(self.folder, self._user)
        self.hosts = network.hosts[: 1 + standbys] if network else ["127.0.0.1"] * (1 + standbys)
        self.ports = [free_port() for _ in range(1 + standbys)]
        self.processes, self.primary = {}, 0
        self._run("initdb", "--no-sync", "--username=admin", "--auth=trust", self._data(0))
        (self._data(0) / "pg_hba.conf").write_text(
            "host all,replication admin all trust\nhost all all all scram-sha-256\n"
        )
        with (self._data(0) / "postgresql.conf").open("a") as file:
            file.write("unix_socket_directories = ''\n")
            file.write(f"wal_keep_size = 1GB\nwal_retrieve_retry_interval = 100ms\n{settings}\n")
        self.start(0)
        self.sql(f"CREATE ROLE service LOGIN PASSWORD '{PASSWORD}' IN ROLE pg_read_all_stats")
        self.sql("CREATE DATABASE fabric OWNER service")
        for number in range(1, 1 + standbys):
            self.rebuild(number)
        if standbys:
            self.set("synchronous_standby_names", "ANY 1 (*)")

    @property
    def url(self):
        return url_of(*self.ports, hosts=self.hosts)

    @contextlib.asynccontextmanager
    async def store(self, storage="standby", url=None):
        store = PostgresStore(Database.at(url or self.url, storage), 2**30)
        try:
            yield store
        finally:
            await store.close()

    def create_schema(self):
        async def create():
            async with whole.primary(Database.at(self.url, "one-copy")) as session:
                await whole.create(session, "{}", 1, ())

        with ThreadPoolExecutor() as thread:  # The caller's event loop may be running.
            thread.submit(asyncio.run, create()).result()

    def connect(self, number=None, database="postgres"):
        place = self._source(self.primary if number is None else number)
        return psycopg.connect(place, dbname=database, autocommit=True, client_encoding="utf8")

    def sql(self, query, number=None, database="postgres"):
        with self.connect(number, database) as connection:
            cursor = connection.execute(query)
            return cursor.fetchall() if cursor.description is not None else None

    def set(self, name, value, number=None):
        self.sql(f"ALTER SYSTEM SET {name} = '{value}'", number)
        self.sql("SELECT pg_reload_conf()", number)
        until(lambda: self.sql(f"SHOW {name}", number) == [(value,)])

    def start(self, number):
        place = "-h", self.hosts[number], "-p", self.ports[number]
        command = self._command(number, "postgres", "-D", self._data(number), *place)
        with (self.folder / f"{number}.log").open("ab") as log:
            self.processes[number] = subprocess.Popen(
                command, stdout=log, stderr=log, **self._as_its_user()
            )

        def answers():
            assert self.processes[number].poll() is None, Path(log.name).read_text()
            with contextlib.suppress(psycopg.OperationalError):
                return self.sql("SELECT 1", number)

        until(answers)

    def pause(self, number):
        pause(self.processes[number].pid)

    def resume(self, number):
        self._signal(number, signal.SIGCONT)

    def kill(self, number):
        self.pause(number)
        family = self._signal(number, signal.SIGKILL)
        self.processes.pop(number).wait()
        until(lambda: all(map(ended, family)))

    def copy_disk(self, number):
        self.pause(number)
        subprocess.run(["cp", "--archive", self._data(number), self.folder / "old"], check=True)
        self.resume(number)

    def roll_back(self, number):
        """Kill it, and start it on the disk that was copied."""
        self.kill(number)
        shutil.rmtree(self._data(number))
        (self.folder / "old").rename(self._data(number))
        (self._data(number) / "postmaster.pid").unlink()
        self.start(number)

    def detach(self, number):
        self.set("primary_conninfo", "", number)
        until(lambda: not self.sql("SELECT FROM pg_stat_wal_receiver", number))

    def attach(self, number):
        self.set("primary_conninfo", self._source(), number)

    def await_replay(self):
        """Return once every standby that follows has replayed all that the primary has now."""
        [(position,)] = self.sql("SELECT pg_current_wal_flush_lsn()::text")
        lagging = f"SELECT FROM pg_stat_replication WHERE (replay_lsn >= '{position}') IS NOT TRUE"
        until(lambda: not self.sql(lagging))

    def rebuild(self, number):
        """Make it a new standby of the primary."""
        if number in self.processes:
            self.kill(number)
        shutil.rmtree(self._data(number), ignore_errors=True)
        options = "--write-recovery-conf", "--checkpoint=fast", "--no-sync"
        self._run("pg_basebackup", "-d", self._source(), "-D", self._data(number), *options)
        self.start(number)

    def fail_over(self):
        """As an operator must: cut the standbys off, and promote the one that has the most."""
        standbys = [number for number in self.processes if number != self.primary]
        for number in standbys:
            self.detach(number)
        reach = "SELECT greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0'"
        self.promote(max(standbys, key=lambda number: self.sql(reach, number)))
        for number in set(standbys) - {self.primary}:
            self.attach(number)

    def promote(self, number):
        self.set("synchronous_standby_names", "ANY 1 (*)", number)
        self.sql("SELECT pg_promote()", number)
        self.primary = number

    def close(self):
        for number in list(self.processes):
            self.resume(number)
            self.processes[number].send_signal(signal.SIGQUIT)  # It frees its shared memory.
        for process in self.processes.values():
            process.wait()
        shutil.rmtree(self.folder)

    def family(self, number):
        return [top := psutil.Process(self.processes[number].pid), *top.children()]

    def _source(self, number=None):
        number = self.primary if number is None else number
        return f"host={self.hosts[number]} port={self.ports[number]} user=admin"

    def _command(self, number, program, *arguments):
        """The harness is root in its namespaces, so there PostgreSQL gets another, as nobody."""
        on_host = self._network.on(self.hosts[number]) if self._network else []
        prefix = on_host and [*on_host, "unshare", "--map-user=65534"]
        return list(map(str, (*prefix, self._programs / program, *arguments)))

    def _signal(self, number, which):
        for process in (family := self.family(number)):
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(which)
        return family

    def _data(self, number):
        return self.folder / str(number)

    def _run(self, program, *arguments):
        command = self._command(self.primary, program, *arguments)
        done = subprocess.run(command, capture_output=True, check=False, **self._as_its_user())
        assert not done.returncode, done.stderr

    def _as_its_user(self):
        libraries = ":".join(map(str, _UNPACKED.glob("usr/lib/*-linux-gnu")))
        settings = {"LD_LIBRARY_PATH": libraries, "LC_ALL": "C", "PATH": os.defpath}
        return {"user": self._user, "cwd": self.folder, "env": settings}
