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


async def _measure(cluster):
    members = [psutil.Process(process.pid) for process in cluster.processes]
    small, large = _commit(600), _commit(6000)
    async with cluster.store() as store:
        calls = {
            "read of one key": lambda: store.read(Span(b"none")),
            "commit of 6 kB": lambda: store.commit(small),
            "commit of 60 kB": lambda: store.commit(large),
            "read of 60 kB": lambda: store.read(prefix(b"d/")),
        }
        for name, call in calls.items():
            taken_s, own_s = [], -time.process_time()
            etcd_s = -sum(sum(member.cpu_times()[:2]) for member in members)
            for _ in range(CALLS):
                began = time.monotonic()
                await call()
                taken_s.append(time.monotonic() - began)
            own_s += time.process_time()
            etcd_s += sum(sum(member.cpu_times()[:2]) for member in members)
            print(
                f"{name:16} caller {own_s / CALLS * 1e6:5.0f}  etcd {etcd_s / CALLS * 1e6:5.0f}"
                f"  median {median(taken_s) * 1e3:.2f} ms"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tls", action="store_true")
    tls = parser.parse_args().tls
    with (
        tempfile.TemporaryDirectory() as scratch,
        contextlib.closing(EtcdCluster(Path(scratch) / "cluster", 3, tls=tls)) as cluster,
    ):
        uvloop.run(_measure(cluster))


if __name__ == "__main__":
    main()
