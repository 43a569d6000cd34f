"""Real etcd members whose messages to each other can be held back."""

import asyncio
import contextlib
import math
import re
import signal
import time

from fabricsearch.service.node.policy.address import PEER
from fabricsearch.store.base import Span, Transaction
from tests.store.etcd_cluster import EtcdCluster, patiently
from tests.waiting import pause


class LinkedCluster(EtcdCluster):
    """Each member listens on its node's spare port, behind a relay on the port that peers call."""

    def __init__(self, folder):
        super().__init__(folder, 3, tls=False)
        self._passing_until = {}
        self._relays = set()

    def start(self, member):
        return super().start(member, f"--listen-peer-urls={member.address.url(0, False)}")

    def hold(self, sender, receiver, since=None):
        """Keep back what one member has sent another since then, or from now on."""
        self._passing_until[sender.name, receiver.name] = since or time.monotonic()

    def release(self):
        self._passing_until.clear()

    @contextlib.asynccontextmanager
    async def linked(self):
        servers = [
            await asyncio.start_server(
                lambda *ends, member=member: self._relay(member, *ends),
                member.address.host,
                member.address.port + PEER,
            )
            for member in self.members
        ]
        try:
            yield
        finally:
            for server in servers:
                server.close()
            for relay in self._relays:
                relay.cancel()
            await asyncio.gather(*self._relays, return_exceptions=True)

    async def _relay(self, member, from_caller, to_caller):
        self._relays.add(asyncio.current_task())
        with (
            contextlib.suppress(OSError, EOFError, asyncio.CancelledError),
            contextlib.closing(to_caller),
        ):
            head = await from_caller.readuntil(b"\r\n\r\n")
            named = re.search(r"(?i)x-peerurls: http://(\w+)", head.decode())
            caller = named and named[1]
            from_member, to_member = await asyncio.open_connection(
                member.address.host, member.address.port
            )
            with contextlib.closing(to_member):
                to_member.write(head)
                await asyncio.gather(
                    self._carry(from_caller, to_member, (caller, member.name)),
                    self._carry(from_member, to_caller, (member.name, caller)),
                )

    async def _carry(self, reader, writer, link):
        waiting = asyncio.Queue()

        async def take():
            with contextlib.suppress(OSError):
                while data := await reader.read(2**16):
                    waiting.put_nowait((time.monotonic(), data))
            waiting.put_nowait(None)

        with contextlib.closing(writer):
            async with asyncio.TaskGroup() as group:
                group.create_task(take())
                while sent := await waiting.get():
                    while sent[0] > self._passing_until.get(link, math.inf):
                        await asyncio.sleep(0.005)
                    if not writer.is_closing():
                        writer.write(sent[1])


async def read_from_a_deposed_leader(cluster, read):
    """What `read(store, leader)` returns after b"new" has replaced b"old" under the key b"k".

    A follower asks twice under one name whether a read is current. The second question, and the
    follower's reply to the leader's check of the first, arrive only once that leader is deposed.
    etcd takes the reply to confirm every read that came before the second question.
    """
    async with cluster.linked(), cluster.store() as anywhere:
        await patiently(lambda: anywhere.commit(Transaction(puts=[(b"k", b"old")])))
        leader = await cluster.leader()
        follower, other = (member for member in cluster.members if member != leader)
        process = cluster.processes[cluster.members.index(leader)]
        async with cluster.store(leader) as deposed, cluster.store(follower, other) as majority:
            cluster.hold(leader, follower)
            asking = asyncio.create_task(cluster.plain_read(follower, b"k"))
            await asyncio.sleep(0.1)
            cluster.hold(follower, leader)
            await asyncio.sleep(0.5)  # The follower asks again.
            cluster.hold(leader, follower, since=math.inf)
            await asyncio.gather(asking, asyncio.sleep(0.1), return_exceptions=True)
            pause(process.pid)
            paused_at = time.monotonic()
            for link in (other, leader), (leader, other), (leader, follower):
                cluster.hold(*link)
            await patiently(lambda: majority.commit(Transaction(puts=[(b"k", b"new")])))
            process.send_signal(signal.SIGCONT)
            reading = asyncio.create_task(patiently(lambda: read(deposed, leader)))
            await asyncio.sleep(0.05)
            cluster.hold(follower, leader, since=paused_at)
            await asyncio.wait([reading], timeout=0.3)
            cluster.release()
            return await reading


async def value_in(store, _):
    return (await store.read(Span(b"k"))).spans[0][0].value
