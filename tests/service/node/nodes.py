"""Real supervisors and etcd members on loopback, with faults to inject."""

import asyncio
import contextlib
import os
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fabricsearch.campaign.errors import InputError
from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.host.bundle import ClusterPlan
from fabricsearch.service.node.peers.ledger import Ledger
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from fabricsearch.store.base import StoreFull, Transaction, Unavailable, prefix
from fabricsearch.store.etcd import EtcdStore
from tests.store.etcd_cluster import patiently
from tests.waiting import eventually, pause, wait_for_group


def make_all_odd(monkeypatch, oddity):
    """Nodes that start from now on have this oddity of `odd_node.py`."""
    monkeypatch.setenv("ODDITY", oddity)
    monkeypatch.setattr(Nodes, "module", "tests.service.node.odd_node")


class Nodes:
    """A cluster whose servers are left out, so that tests talk to the store themselves."""

    module = "tests.service.node.bare_node"

    def __init__(self, folder):
        self.folder = folder
        self.processes = {}
        self.saved = {}
        self.listen = {}

    @classmethod
    def create(cls, folder, count, **settings):
        settings = layout.Settings(**{"tls": False, "servers": 1} | settings)
        layout.create(folder, free_addresses(count, 1), settings)
        return cls(folder)

    @property
    def plan(self):
        return ClusterPlan.load(self.folder)

    def spare_address(self):
        return free_addresses(1, 1, taken=self.plan.nodes.values())[0]

    def data(self, name):
        return self.folder / name / "data"

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def start(self, *names):
        for name in names or self.plan.nodes:
            with (self.folder / f"{name}.log").open("wb") as log:
                self.processes[name] = subprocess.Popen(
                    [
                        sys.executable,
                        "-m",
                        self.module,
                        self.folder / name,
                        self.listen.get(name, ""),
                    ],
                    env=os.environ | {MARKS_VARIABLE: str(self.folder / f"{name}.memory")},
                    cwd=Path(__file__).parents[3],
                    stderr=log,
                    start_new_session=True,
                )

    def found(self):
        """Start a restored cluster, as its operator does."""
        self.start()
        with ThreadPoolExecutor() as thread:  # The caller's event loop may be running.
            thread.submit(Admin(self.folder).found, 120).result()

    def signal(self, number, *names):
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.processes[name].pid, number)

    def pause(self, *names):
        for name in names:
            pause(self.processes[name].pid)

    def resume(self, *names):
        self.signal(signal.SIGCONT, *names)

    def kill(self, *names):
        """Return once their etcd members have let go of their files and ports, too."""
        names = names or [*self.processes]
        self.signal(signal.SIGKILL, *names)
        for process in map(self.processes.pop, names):
            process.wait()
            wait_for_group(process.pid)

    def cut_power(self, *names):
        """Kill them, and lose what they kept in memory."""
        names = names or [*self.processes]
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.folder / f"{name}.memory", ignore_errors=True)

    def snapshot(self, name):
        """Copy a running node's disk, as of one instant."""
        self.pause(name)
        self.copy_disk(name)
        self.signal(signal.SIGCONT, name)

    def safe_copy(self, to):
        """The operator's files, without those that come and go while the nodes run."""
        skipped = shutil.ignore_patterns("data", "*.memory", "*.log", ".*")
        return shutil.copytree(self.folder, to, ignore=skipped)

    def copy_disk(self, name):
        skipped = shutil.ignore_patterns("ballast", "*.tmp")
        shutil.copytree(self.data(name), self.folder / f"{name}.copy", ignore=skipped)

    def roll_back(self, name):
        """Write the copy over the very same files."""
        shutil.copytree(self.folder / f"{name}.copy", self.data(name), dirs_exist_ok=True)

    def swap_disk(self, name):
        """Put the copy in the place of the data, with no trace of anything later."""
        shutil.rmtree(self.data(name))
        shutil.copytree(self.folder / f"{name}.copy", self.data(name))
        (self.folder / name / "members.json").unlink(missing_ok=True)

    async def waits(self, name, words):
        return await self.reaches(name, lambda report: report.stopped and words in report.awaiting)

    async def ends(self, name):
        """Wait until the node stops by itself, and return its log."""
        process = self.processes.pop(name)
        await eventually(lambda: process.poll() is not None)
        return self.log(name)

    async def agreement(self):
        async with contextlib.aclosing(Remote(self.plan, self.folder)) as remote:
            addresses = self.plan.nodes.values()
            return await eventually(lambda: remote.agreement(addresses))

    async def trust(self, name):
        """The node refuses until it has heard from a majority."""

        async def is_accepted():
            with contextlib.suppress(InputError):
                await self.admin(Admin.trust, name)
                return True

        await eventually(is_accepted)

    async def add_roles(self):
        """As nodes with certificates do."""
        via = (await self.agreement()).via
        async with contextlib.aclosing(Remote(self.plan, self.folder)) as remote:
            ledger = Ledger(remote, self.plan.cluster, via)
            await patiently(lambda: ledger.note_keys({"n1": 1, "n2": 2, "n3": 3}))

    async def grow(self, count):
        for _ in range(count):
            self.start(await self.admin(Admin.add, self.spare_address()))
        await self.serving()

    async def report(self, name):
        address = self.plan.nodes[name]
        async with contextlib.aclosing(Remote(self.plan, self.folder)) as remote:
            return (await remote.reports([address])).get(address)

    async def reaches(self, name, holds):
        async def reached():
            report = await self.report(name)
            return report if report and holds(report) else None

        return await eventually(reached)

    async def serving(self, *names):
        for name in names or self.plan.nodes:
            await self.reaches(name, lambda report: report.serving)

    async def admin(self, method, *arguments):
        return await patiently(lambda: asyncio.to_thread(method, Admin(self.folder), *arguments))

    @contextlib.asynccontextmanager
    async def store(self, *names):
        plan = self.plan
        addresses = [plan.nodes[name] for name in names or self.processes]
        store = EtcdStore(plan.etcd_config(self.folder, addresses))
        try:
            yield store
        finally:
            await store.close()

    async def save(self, count=20):
        """Write new keys, and note the revision at which each was acknowledged."""
        async with self.store() as store:
            for _ in range(count):
                key = b"t/%05d" % len(self.saved)
                write = Transaction(puts=[(key, key)])
                self.saved[key] = await patiently(lambda write=write: store.commit(write))

    async def fill(self):
        """Write under `big/` until the store refuses."""
        async with self.store() as store:

            async def is_full():
                try:
                    await store.commit(
                        Transaction(puts=[(b"big/" + os.urandom(8), bytes(500_000))])
                    )
                except Unavailable as error:
                    return isinstance(error, StoreFull)

            await eventually(is_full)

    async def check(self):
        """Every node serves, and has every acknowledged write."""
        await self.serving(*self.processes)
        for name in self.processes:
            async with self.store(name) as store:
                (entries,) = (await patiently(lambda: store.read(prefix(b"t/")))).spans
            assert [entry.key for entry in entries] == [*self.saved]
            assert all(entry.revision >= self.saved[entry.key] for entry in entries)
