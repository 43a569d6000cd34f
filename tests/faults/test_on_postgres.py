"""Ten teams' record on stateless servers, while the database and the servers fail."""

import asyncio
import contextlib
import signal
import time
from asyncio import to_thread
from types import SimpleNamespace

import pytest

from faults import scenarios
from faults.access import Access
from faults.checker import PROMISES, violations
from faults.clients import Load
from faults.figures import summary
from faults.history import History
from faults.machines import FABRICSEARCH, Program
from faults.record import Fault, read_record
from faults.rig import LAPSE_S, Rig, Shape, StalledError
from faults.trial import run_trial, small_campaign
from tests.store.postgres_cluster import PostgresCluster, free_port


class Server(Program):
    def __init__(self, url, address, folder, log):
        options = f"--store={url}", f"--address={address}", f"--tls={folder / 'server'}"
        super().__init__([*FABRICSEARCH, "server", *options], log)
        self.host, self.crowd = "127.0.0.1", Program([], log)


class DatabaseRig(Rig):
    def __init__(self, folder, database):
        self.database = database
        super().__init__(folder, Shape(), 1, SimpleNamespace(heal=lambda: None))

    def _deploy(self, *_):
        url, addresses = self.database.url, [f"127.0.0.1:{free_port()}" for _ in range(3)]
        options = f"--store={url}", f"--partitions={self.shape.partitions}"
        self._fabricsearch("init", *options, *addresses).check_returncode()
        self.nodes = [
            Server(url, address, self.cluster, self._logs / f"server{number}.log")
            for number, address in enumerate(addresses)
        ]
        self.access = Access.of_admin(self.cluster)

    @property
    def standbys(self):
        return sorted(self.database.processes.keys() - {self.database.primary})


async def kill_server(rig):
    await rig.dice.choice(rig.nodes).kill()
    await rig.endure("a server killed", rig.saving())


async def pause_server(rig):
    rig.dice.choice(rig.nodes).signal(signal.SIGSTOP)
    await rig.endure("a server paused", rig.saving())


async def pause_standby(rig):
    await to_thread(rig.database.pause, standby := rig.standbys[0])
    await rig.endure("a standby paused", rig.saving())
    rig.database.resume(standby)


async def kill_standbys(rig):
    """Nothing may succeed until one is back."""
    for standby in (standbys := rig.standbys):
        await to_thread(rig.database.kill, standby)
    began = time.time()
    await rig.refusing(LAPSE_S)
    rig.api.record(Fault(began, time.time(), "all standbys killed", ["127.0.0.1"], True))
    for standby in standbys:
        await to_thread(rig.database.start, standby)
    await rig.saving()


async def restart_primary(rig):
    await to_thread(rig.database.kill, rig.database.primary)
    await to_thread(rig.database.start, rig.database.primary)
    await rig.endure("the primary restarted", rig.saving())


def promotion(how):
    """A primary that is only cut off from its standbys goes on answering the servers."""

    async def promote(rig):
        old = rig.database.primary
        if how != "cut off":
            await to_thread(getattr(rig.database, how), old)
        await to_thread(rig.database.fail_over)
        await rig.endure(f"a promotion after the primary's {how}", rig.saving())
        await to_thread(rig.database.rebuild, old)

    return promote


@pytest.mark.timeout(1500)
def test_promises_are_kept(tmp_path):
    faults = [kill_server, pause_server, scenarios.kill_worker, pause_standby, kill_standbys]
    faults += [restart_primary, *map(promotion, ["kill", "pause", "cut off"])]
    with contextlib.closing(PostgresCluster()) as database:
        rig = DatabaseRig(tmp_path, database)
        try:
            with contextlib.suppress(StalledError):
                asyncio.run(run_trial(rig, Load(small_campaign(), 150, 10, seed=1), faults, 0))
        finally:
            asyncio.run(rig.dismantle())
    history = History(read_record(rig.records))
    print(*summary(history), sep="\n")
    assert {name: found[:5] for name, found in violations(history, PROMISES).items()} == {}
