"""A record with real workers on PostgreSQL, in which any link can drop its packets.

    python -m tests.faults.postgres_hosts FOLDER

It must run under `faults.network.isolated`, as `test_real_processes.py` runs it.
"""

import asyncio
import contextlib
import sys
import time
from asyncio import to_thread
from pathlib import Path

from faults.access import Access
from faults.checker import PROMISES, same_scores, violations
from faults.clients import Load
from faults.figures import summary
from faults.history import History
from faults.lossy import Quality
from faults.machines import FABRICSEARCH, Program, slow_syncs
from faults.network import Network
from faults.record import Fault, read_record
from faults.rig import LAPSE_S, Rig, Shape, StalledError
from faults.scenarios import STALLED_SYNC_S, hosts
from faults.trial import run_trial, small_campaign
from tests.store.postgres_cluster import PostgresCluster

DATABASE_HOSTS, SERVERS = 3, 3


class Server(Program):
    def __init__(self, rig, host, log):
        options = f"--store={rig.database.url}", f"--address={host}", f"--tls={rig.cluster}/server"
        super().__init__([*rig.network.on(host), *FABRICSEARCH, "server", *options], log)
        self.host, self.crowd = host, Program([], log)


class HostsRig(Rig):
    def __init__(self, folder, database, network):
        self.database = database
        super().__init__(folder, Shape(partitions=4, real_agents=True), 1, network)

    def _deploy(self, *_):
        addresses = self.network.hosts[DATABASE_HOSTS:]
        options = f"--store={self.database.url}", f"--partitions={self.shape.partitions}"
        self._fabricsearch("init", *options, *addresses).check_returncode()
        self.nodes = [Server(self, host, self._logs / f"{host}.log") for host in addresses]
        self.access = Access.of_admin(self.cluster)

    @property
    def primary_host(self):
        return self.database.hosts[self.database.primary]


async def cut_off_a_server(rig):
    """Nothing closes its connections. Workers and clients still reach it, but it cannot relay."""
    side = [rig.dice.choice(rig.nodes)]
    rig.network.cut(hosts(side), [*rig.database.hosts, *hosts(rig.others(side))])
    await rig.endure("a server cut from the database and its peers", rig.saving(), side)


async def cut_a_server_from_the_database(rig):
    """It may still relay reads to its peers, so nobody must refuse."""
    rig.network.cut(hosts([rig.dice.choice(rig.nodes)]), rig.database.hosts)
    await rig.endure("a server cut from the database", rig.saving())


async def lose_packets(rig):
    lossy = rig.network.degrade(rig.database.hosts, Quality(0.025, 0.02))
    await rig.endure("packets to the database take 25 ms, and 2% are lost", rig.saving())
    assert lossy.packets, "a fault that hits nothing proves nothing"


async def cut_off_the_primary(rig):
    """It still lists its standbys and answers the servers, before and after the promotion."""
    old = rig.database.primary

    async def promote():
        await to_thread(rig.database.fail_over)
        await rig.saving()

    def cut():
        rig.network.cut([rig.primary_host], [*{*rig.database.hosts} - {rig.primary_host}])

    cut()
    await rig.endure("the primary cut from its standbys", rig.refusing(), rig.nodes)
    cut()
    await rig.endure("a promotion beside a primary that is cut off", promote())
    await to_thread(rig.database.rebuild, old)


async def stall_the_disk(rig):
    async def slowly():
        async with slow_syncs(rig.database.family(rig.database.primary), STALLED_SYNC_S):
            await rig.saving()

    await rig.endure("the primary's syncs take 3 s", slowly())


async def roll_back_the_disk(rig):
    """The servers restart too, so none remembers what the disk lacks."""
    database, old = rig.database, rig.database.primary
    await to_thread(database.copy_disk, old)
    await rig.saving()
    await asyncio.gather(*(node.kill() for node in rig.nodes))
    await to_thread(database.roll_back, old)
    rig.heal()
    began = time.time()
    await rig.refusing(LAPSE_S)
    rig.api.record(Fault(began, time.time(), "the primary on an old disk", hosts(rig.nodes), True))
    await to_thread(database.kill, old)
    await to_thread(database.fail_over)
    await rig.endure("a promotion after the old disk", rig.saving())


FAULTS = (
    cut_off_a_server,
    cut_a_server_from_the_database,
    lose_packets,
    cut_off_the_primary,
    stall_the_disk,
    roll_back_the_disk,
)


def main(folder):
    network = Network(DATABASE_HOSTS + SERVERS)
    with contextlib.closing(PostgresCluster(DATABASE_HOSTS - 1, network=network)) as database:
        rig = HostsRig(folder, database, network)
        with contextlib.suppress(StalledError):
            asyncio.run(
                run_trial(rig, Load(small_campaign(), 40, 4, seed=1, endless_teams=2), FAULTS, 0)
            )
        asyncio.run(rig.dismantle())
    history = History(read_record(rig.records))
    print(*summary(history), sep="\n")
    broken = violations(history, [*PROMISES, same_scores])
    for promise, evidence in broken.items():
        print(f"BROKEN {promise}, {len(evidence)} times:", *evidence[:5], sep="\n  ")
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve()))
