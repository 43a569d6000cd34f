"""What one call to the store costs its caller and the three members, and how long it takes.

    python -m benchmarks.store [--tls]

Calls are made one at a time. Processor time is in microseconds a call.
"""

import argparse
import contextlib
import os
import tempfile
import time
from pathlib import Path
from statistics import median

import psutil
import uvloop

from fabricsearch.store.base import Guard, Span, Transaction, prefix
from tests.store.etcd_cluster import EtcdCluster

CALLS = 1000


def _commit(size_bytes):
    """Like a partition's, of ten campaigns."""
    guards = [Guard(b"c/%d" % number, None) for number in range(11)]
    return Transaction(guards, [(b"d/%d" % number, os.urandom(size_bytes)) for number in range(10)])


def calls_to(store):
    small, large = _commit(600), _commit(6000)
    return {
        "read of one key": lambda: store.read(Span(b"none")),
        "commit of 6 kB": lambda: store.commit(small),
        "commit of 60 kB": lambda: store.commit(large),
        "read of 60 kB": lambda: store.read(prefix(b"d/")),
    }


async def cost_of(call, cluster, count):
    """The caller's and the members' microseconds a call, and the median milliseconds of waiting."""
    members = [psutil.Process(process.pid) for process in cluster.processes]
    taken_s, own_s = [], -time.process_time()
    etcd_s = -sum(sum(member.cpu_times()[:2]) for member in members)
    for _ in range(count):
        began = time.monotonic()
        await call()
        taken_s.append(time.monotonic() - began)
    own_s += time.process_time()
    etcd_s += sum(sum(member.cpu_times()[:2]) for member in members)
    return own_s / count * 1e6, etcd_s / count * 1e6, median(taken_s) * 1e3


async def _measure(cluster):
    async with cluster.store() as store:
        for name, call in calls_to(store).items():
            own_us, etcd_us, median_ms = await cost_of(call, cluster, CALLS)
            print(f"{name:16} caller {own_us:5.0f}  etcd {etcd_us:5.0f}  median {median_ms:.2f} ms")


def run_on_a_cluster(measure, description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--tls", action="store_true")
    tls = parser.parse_args().tls
    with (
        tempfile.TemporaryDirectory() as scratch,
        contextlib.closing(EtcdCluster(Path(scratch) / "cluster", 3, tls=tls)) as cluster,
    ):
        uvloop.run(measure(cluster))


if __name__ == "__main__":
    run_on_a_cluster(_measure, __doc__)
