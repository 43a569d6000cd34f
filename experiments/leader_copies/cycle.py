"""A follower that the leader's log has outrun, on slow links: when does it catch up?

    python -m experiments.leader_copies.cycle [SECONDS]

Three nodes hold 150 MB and take 2 MB a second of writes. Each connection carries 3 MB a second,
which is the proportion of a large store to a busy network. Run it on commit 9921ead too, where the
leader's copy is the only way back. That needs this commit's `tests/service/node/`.
"""

import asyncio
import contextlib
import itertools
import sys
import tempfile
import time
from pathlib import Path

from fabricsearch.service.node.peers.remote import Remote
from fabricsearch.store.base import Transaction, Unavailable
from tests.service.node.links import relayed
from tests.service.node.nodes import Nodes
from tests.store.etcd_cluster import patiently

WRITERS, WRITES_A_SECOND, WRITE_BYTES = 20, 500, 4000


async def write(store, number):
    for due_at in itertools.count(time.monotonic(), WRITERS / WRITES_A_SECOND):
        await asyncio.sleep(due_at - time.monotonic())
        with contextlib.suppress(Unavailable):
            await store.commit(Transaction(puts=[(b"load/%d" % number, bytes(WRITE_BYTES))]))


async def watch(nodes, seconds):
    began = time.monotonic()
    async with contextlib.aclosing(Remote(nodes.plan, nodes.folder)) as remote:
        while (at_s := time.monotonic() - began) < seconds:
            statuses = [await remote.status(nodes.plan.nodes[name]) for name in ("n1", "n2")]
            sizes_mb = sorted(each.db_size >> 20 for each in statuses)
            copied_mb = [path.stat().st_size >> 20 for path in nodes.data("n3").rglob("snap/tmp*")]
            report = await nodes.report("n3")
            print(f"{at_s:3.0f} s: files {sizes_mb}, copied {copied_mb}", report and report.serving)
            if report and report.serving:
                return
            await asyncio.sleep(5)


async def main(folder, seconds):
    nodes, bytes_a_second = Nodes.create(folder, 3, tls=False), 1e12
    async with contextlib.AsyncExitStack() as stack:
        for name in nodes.plan.nodes:
            link = relayed(nodes, name, lambda _, piece: len(piece) / bytes_a_second)
            await stack.enter_async_context(link)
        stack.callback(nodes.kill)
        nodes.start()
        await nodes.serving()
        store = await stack.enter_async_context(nodes.store("n1", "n2"))
        for number in range(150):
            fill = Transaction(puts=[(b"fill/%d" % number, bytes(1_000_000))])
            await patiently(lambda fill=fill: store.commit(fill))
        nodes.kill("n3")
        for number in range(WRITERS):
            stack.callback(asyncio.create_task(write(store, number)).cancel)
        await asyncio.sleep(25)
        bytes_a_second = 3e6
        nodes.start("n3")
        await watch(nodes, seconds)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        asyncio.run(main(Path(scratch) / "cluster", float(sys.argv[1]) if sys.argv[1:] else 300))
