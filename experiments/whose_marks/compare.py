"""What a commit costs on five real nodes if it waits for no mark, asks all, or asks a majority.

python -m experiments.whose_marks.compare
"""

import asyncio
import contextlib
import os
import statistics
import tempfile
import time
from pathlib import Path
from random import Random
from unittest.mock import patch

import psutil
import uvloop
from msgspec.structs import replace

from fabricsearch.store import etcd_links
from fabricsearch.store.base import Transaction
from fabricsearch.store.etcd import EtcdStore
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently

SERVERS, COMMITS_PER_S, SECONDS, VALUE_BYTES = 16, 240, 8, 20_000


async def write(store, number, waits_s):
    random, value, due = Random(number), os.urandom(VALUE_BYTES), time.monotonic()
    for _ in range(SECONDS * COMMITS_PER_S // SERVERS):
        due += random.uniform(0.5, 1.5) * SERVERS / COMMITS_PER_S
        await asyncio.sleep(due - time.monotonic())
        began = time.monotonic()
        await patiently(lambda: store.commit(Transaction(puts=[(b"x/%d" % number, value)])))
        waits_s.append(time.monotonic() - began)


def seconds_used(nodes):
    supervisors = [psutil.Process(process.pid) for process in nodes.processes.values()]
    members = [child for each in supervisors for child in each.children() if child.name() == "etcd"]
    groups = supervisors, members, [psutil.Process()]
    return [sum(sum(each.cpu_times()[:2]) for each in group) for group in groups]


async def trial(nodes, asked):
    config, waits_s = nodes.plan.etcd_config(nodes.folder), []
    async with contextlib.AsyncExitStack() as stack:
        if asked == "all":
            stack.enter_context(patch.object(etcd_links.Link, "is_prompt", lambda _: False))
        config = replace(config, marks=None) if asked == "none" else config
        stores = [EtcdStore(config) for _ in range(SERVERS)]
        for store in stores:
            stack.push_async_callback(store.close)
            await patiently(store.read)
        before, began = seconds_used(nodes), time.monotonic()
        await asyncio.gather(*(write(store, n, waits_s) for n, store in enumerate(stores)))
        took_s = time.monotonic() - began
        cores = [(b - a) / took_s for a, b in zip(before, seconds_used(nodes), strict=True)]
    median, worst = statistics.median(waits_s), statistics.quantiles(waits_s, n=100)[-1]
    print(
        f"{asked:8} {1e3 * median:5.1f} ms, p99 {1e3 * worst:3.0f}; cores in supervisors, etcd and"
        f" callers: {', '.join(f'{each:.2f}' for each in cores)}"
    )


async def main(folder):
    nodes = Nodes.create(folder, 5, tls=True)
    try:
        nodes.start()
        await nodes.serving()
        for asked in ("none", "all", "majority") * 3:
            await trial(nodes, asked)
    finally:
        nodes.kill()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch, "cluster")))
