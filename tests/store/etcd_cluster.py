"""Real etcd members, with the product's flags and no supervisor."""

import asyncio
import base64
import contextlib
import subprocess
from functools import partial

from msgspec.structs import replace

from fabricsearch.service.node.deploy import layout
from fabricsearch.service.node.deploy.local import free_addresses
from fabricsearch.service.node.host import etcd_command
from fabricsearch.service.node.host.bundle import founders
from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.store.base import Span, Unavailable
from fabricsearch.store.etcd import EtcdStore
from fabricsearch.store.etcd_gateway import Reply


class _Found(Reply):
    kvs: list[dict[str, str]]


class EtcdCluster:
    def __init__(self, folder, members=1, **settings):
        self.folder = folder
        self.plan = plan = layout.create(
            folder, free_addresses(members, 1), layout.Settings(servers=1, **settings)
        )
        self.config = self.config_for()
        self.members = founders(plan.cluster, plan.nodes, plan.tls)
        self.processes = [self.start(member) for member in self.members]

    def config_for(self, *addresses):
        return replace(self.plan.etcd_config(self.folder, addresses), marks=None)

    def start(self, member, *flags):
        home = self.folder / member.name
        tls = self.plan.tls_files(home)
        command = [
            etcd_command.find_program("etcd"),
            *etcd_command.membership(home / "etcd", member, self.members, self.plan),
            *etcd_command.serving(member, member.address, self.plan, tls, new=True),
            *flags,
        ]
        return subprocess.Popen(command, env=etcd_command.ENVIRONMENT)

    @contextlib.asynccontextmanager
    async def store(self, *members):
        """It calls those members, or else all."""
        addresses = [member.address for member in members]
        store = EtcdStore(self.config_for(*addresses) if members else self.config)
        try:
            await patiently(lambda: store.read(Span(b"any")))
            yield store
        finally:
            await store.close()

    def remote(self):
        return contextlib.aclosing(Remote(self.plan, self.folder))

    async def leader(self):
        async with self.remote() as remote:
            while True:
                for member in self.members:
                    status = await patiently(partial(remote.status, member.address))
                    if status.leader == status.header.member_id:
                        return member

    async def plain_read(self, member, key):
        """The value by etcd's own kind of linearizable read."""
        async with self.remote() as remote:
            found = await remote.etcd(member.address, "kv/range", {"key": key}, _Found, 3)
        return base64.b64decode(found.kvs[0]["value"])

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
