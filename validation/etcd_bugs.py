"""Provoke three bugs on the installed etcd: by its usual means, and then in the way that nodes use.

    python -m validation.etcd_bugs

It fails if the nodes' way goes wrong. The usual way goes wrong only on releases that have the bug.
"""

import asyncio
import contextlib
import math
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from fabricsearch.service.node.host import etcd_command
from fabricsearch.service.node.policy.address import ETCD
from fabricsearch.service.node.supervise.compaction import Compactor
from fabricsearch.store.base import Span, Transaction, Unavailable, prefix
from fabricsearch.store.etcd_gateway import Gateway, Reply
from tests.store.etcd_cluster import EtcdCluster, patiently
from tests.store.peer_links import LinkedCluster, read_from_a_deposed_leader, value_in

TRIES = 3


class Restartable(EtcdCluster):
    flags = ()

    def start(self, member):
        return super().start(member, *self.flags)

    def restart(self, member):
        number = self.members.index(member)
        self.processes[number].kill()
        self.processes[number].wait()
        self.processes[number] = self.start(member)
        return self.processes[number]


async def stale_read(folder, as_nodes_do, _):
    with contextlib.closing(LinkedCluster(folder)) as cluster:
        read = value_in if as_nodes_do else lambda _, leader: cluster.plain_read(leader, b"k")
        return await read_from_a_deposed_leader(cluster, read) != b"new"


class SnapshottingOften(Restartable):
    flags = ("--snapshot-count=500",)


async def defragmenting_meets_a_snapshot(folder, as_nodes_do, attempt):
    """A follower falls so far behind that it is sent the whole store, and is defragmented."""
    with contextlib.closing(SnapshottingOften(folder, 3, tls=False)) as cluster:
        leader = await cluster.leader()
        follower = next(member for member in cluster.members if member != leader)
        process = cluster.processes[cluster.members.index(follower)]
        async with cluster.store(leader) as store:
            await _put(store, range(300), 500_000)
            process.send_signal(signal.SIGSTOP)
            await asyncio.gather(*(_put(store, range(n, 9000, 30), 4000) for n in range(300, 330)))
        process.send_signal(signal.SIGCONT)
        data = folder / follower.name / "etcd"
        while _received_bytes(data) < (100 + 30 * attempt) * 10**6:
            await asyncio.sleep(0.002)
        if as_nodes_do:
            process.kill()
            process.wait()
            subprocess.run(etcd_command.defragment(data), env={}, check=True)
        else:
            await _defragment_live(follower)
        process = cluster.restart(follower)
        async with cluster.remote() as remote:
            while process.poll() is None:
                with contextlib.suppress(Unavailable):
                    await remote.confirm(follower.address)
                    async with cluster.store(follower) as store:
                        return len((await store.read(prefix(b"k/"))).spans[0]) != 9000
        return True


async def _put(store, numbers, size_bytes):
    for number in numbers:
        write = Transaction(puts=[(b"k/%d" % number, os.urandom(size_bytes))])
        await patiently(lambda write=write: store.commit(write))


def _received_bytes(data):
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in data.glob("member/snap/tmp*"))
    return math.inf


async def _defragment_live(member):
    gateway = Gateway(0, None)
    async with gateway.session:
        with contextlib.suppress(Unavailable):
            url = member.address.url(ETCD, False) + "/v3/maintenance/defragment"
            await gateway.post(url, {}, 30)
    await asyncio.sleep(2)


class SlowToFinishCompacting(Restartable):
    """Its note that a compaction has ended stays in memory, which it usually does for 35 ms."""

    flags = ("--experimental-compaction-batch-limit=1", "--backend-batch-interval=1h")


async def crash_in_compaction(folder, as_nodes_do, _):
    """A full store's newest revision is a deletion. It is compacted, and its member is killed."""
    etcd_command.ENVIRONMENT.pop("ETCD_EXPERIMENTAL_COMPACTION_BATCH_LIMIT", None)
    with contextlib.closing(SlowToFinishCompacting(folder, tls=False)) as cluster:
        [member] = cluster.members
        async with cluster.store() as store, cluster.remote() as remote:
            via, etcd = member.address, remote.etcd

            def without_the_last_sync(via, path, request, *rest):
                if path == "kv/compaction":
                    request |= {"physical": False}
                return etcd(via, path, request, *rest)

            remote.etcd, compactor = without_the_last_sync, Compactor(remote, via)
            await compactor.tend(status := await remote.status(via))
            await _put(store, range(3), 1)
            await remote.raise_alarm(via, status.header.member_id)
            newest = await store.commit(Transaction(deletes=[Span(b"k/0")]))
            if as_nodes_do:
                while not compactor.drained:
                    await compactor.tend(await remote.status(via))
                newest = compactor.drained
            else:
                await remote.etcd(via, "kv/compaction", {"revision": newest}, Reply, 3)
        await asyncio.sleep(3)
        cluster.restart(member)
        async with cluster.store() as store:
            return (await store.read()).revision < newest


async def main():
    failed = False
    for bug in stale_read, defragmenting_meets_a_snapshot, crash_in_compaction:
        for as_nodes_do in False, True:
            wrong = 0
            for attempt in range(TRIES):
                with tempfile.TemporaryDirectory() as scratch:
                    wrong += await bug(Path(scratch, "cluster"), as_nodes_do, attempt)
            way = "the nodes' way" if as_nodes_do else "the usual way"
            print(f"{bug.__name__}, {way}: wrong in {wrong} of {TRIES}", flush=True)
            failed |= as_nodes_do and wrong > 0
    return failed


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
