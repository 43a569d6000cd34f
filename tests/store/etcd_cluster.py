"""Real etcd members, with the product's flags and no supervisor."""

import asyncio
import contextlib
import subprocess

from fabricsearch.service.deploy import layout
from fabricsearch.service.deploy.local import free_addresses
from fabricsearch.service.node import etcd_command
from fabricsearch.service.node.bundle import founders
from fabricsearch.store.base import Span, Unavailable
from fabricsearch.store.etcd import EtcdStore


class EtcdCluster:
    def __init__(self, folder, members=1, **settings):
        self.folder = folder
        self.plan = plan = layout.create(
            folder, free_addresses(members, 1), layout.Settings(servers=1, **settings)
        )
        self.config = plan.etcd_config(folder)
        self.members = founders(plan.cluster, plan.nodes, plan.tls)
        self.processes = [self.start(member) for member in self.members]

    def start(self, member):
        home = self.folder / member.name
        tls = self.plan.tls_files(home)
        command = [
            etcd_command.find_program("etcd"),
            *etcd_command.membership(home / "etcd", member, self.members, self.plan),
            *etcd_command.serving(member, member.address, self.plan, tls, new=True),
        ]
        return subprocess.Popen(command, env=etcd_command.ENVIRONMENT)

    @contextlib.asynccontextmanager
    async def store(self):
        store = EtcdStore(self.config)
        try:
            await patiently(lambda: store.read(Span(b"any")))
            yield store
        finally:
            await store.close()

    def close(self):
        for process in self.processes:
            process.kill()
            process.wait()


async def patiently(call):
    """Repeat a call until the store answers it."""
    async with asyncio.timeout(90):
        while True:
            with contextlib.suppress(Unavailable):
                return await call()
            await asyncio.sleep(0.05)
