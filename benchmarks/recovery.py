"""How long a three-node cluster takes to recover from each fault, under a stream of writes.

    python -m benchmarks.recovery --store-mib 2500 --repeats 5

The writes go straight to the store, so a stall here does not include a partition's takeover.
"""

import argparse
import asyncio
import contextlib
import itertools
import os
import shutil
import signal
import statistics
import tempfile
import time
from pathlib import Path

from fabricsearch.service.node.deploy import layout, local
from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.storage.disk import MARKS_VARIABLE
from fabricsearch.store.base import Transaction, Unavailable
from fabricsearch.store.etcd import EtcdStore
from tests.store.etcd_cluster import patiently

CHUNK_BYTES = 2**18


class Bench:
    def __init__(self, folder: Path) -> None:
        self.folder = folder / "cluster"
        self.marks = folder / "memory"
        os.environ[MARKS_VARIABLE] = str(self.marks)
        self.plan = local.prepare(
            self.folder, 3, None, layout.Settings(tls=False, local=True, servers=2)
        )
        self.acknowledged_at: list[float] = []

    async def up(self) -> float:
        """Seconds until every server is healthy."""
        began = time.monotonic()
        await asyncio.to_thread(local.up, self.folder, self.plan, 0, 600)
        while any(node.state != "serving" for node in await self.nodes()):
            await asyncio.to_thread(local.up, self.folder, self.plan, 0, 600)
        return time.monotonic() - began

    async def nodes(self):
        return (await asyncio.to_thread(Admin(self.folder).status)).nodes

    async def leader(self) -> str:
        while not (leaders := [node.name for node in await self.nodes() if node.leader]):
            await asyncio.sleep(0.1)
        return leaders[0]

    def signal(self, number: int, *names: str) -> None:
        for node in local.Running.load(self.folder).nodes:
            if node.name in names:
                os.killpg(node.pid, number)

    def store(self) -> EtcdStore:
        return EtcdStore(self.plan.etcd_config(self.folder))

    async def fill(self, store: EtcdStore, mib: int) -> None:
        for number in range(mib * 2**20 // CHUNK_BYTES):
            write = Transaction(puts=[(b"~filler/%d" % number, os.urandom(CHUNK_BYTES))])
            await patiently(lambda write=write: store.commit(write))

    async def write_for_ever(self, store: EtcdStore) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                await store.commit(Transaction(puts=[(b"~tick", bytes(2000))]))
                self.acknowledged_at.append(time.monotonic())
            await asyncio.sleep(0.01)

    async def stall(self, number: int, name: str) -> float:
        """The longest gap between acknowledgements in the six seconds after a signal."""
        del self.acknowledged_at[:-1]
        self.signal(number, name)
        await asyncio.sleep(6)
        times = [*self.acknowledged_at, time.monotonic()]
        return max(later - earlier for earlier, later in itertools.pairwise(times))

    async def restart(self, *names: str, reboot: bool) -> float:
        self.signal(signal.SIGKILL, *names)
        await asyncio.sleep(0.5)
        for name in names if reboot else ():
            (self.marks / f"{self.plan.cluster}-{name}").unlink()
        return await self.up()

    async def round(self) -> dict[str, float]:
        seconds = {
            "writes stall: leader killed": await self.stall(signal.SIGKILL, await self.leader())
        }
        seconds["serves: restarted node"] = await self.up()
        paused = await self.leader()
        seconds["writes stall: leader paused"] = await self.stall(signal.SIGSTOP, paused)
        self.signal(signal.SIGCONT, paused)
        await self.up()
        seconds["serves: rebooted node"] = await self.restart("n1", reboot=True)
        seconds["all serve: all killed"] = await self.restart(*self.plan.nodes, reboot=False)
        began = time.monotonic() + 0.5
        seconds["all serve: all rebooted"] = await self.restart(*self.plan.nodes, reboot=True)
        await asyncio.sleep(6)
        resumed = next(at for at in self.acknowledged_at if at > began)
        return seconds | {"writes resume: all rebooted": resumed - began}


async def measure(bench: Bench, store_mib: int, repeats: int) -> None:
    await bench.up()
    store = bench.store()
    await bench.fill(store, store_mib)
    writer = asyncio.create_task(bench.write_for_ever(store))
    await asyncio.sleep(1)
    rounds = [await bench.round() for _ in range(repeats)]
    writer.cancel()
    await store.close()
    print(f"{store_mib} MiB stored; load average {os.getloadavg()[0]:.0f}; median and worst:")
    for name in rounds[0]:
        seconds = [each[name] for each in rounds]
        print(f"{name:30} {statistics.median(seconds):5.1f} s {max(seconds):5.1f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--store-mib", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp())
    bench = Bench(folder)
    try:
        asyncio.run(measure(bench, options.store_mib, options.repeats))
    finally:
        local.down(bench.folder)
        shutil.rmtree(folder)


if __name__ == "__main__":
    main()
