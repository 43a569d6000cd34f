"""A real node is too far behind for its leader's memory, and takes a peer's log in an outage.

    python -m validation.filled_logs grown|tail|small_tail

With `grown`, the cluster grew from three nodes to five while it was away, and it must not lead
with two votes. With `tail`, it led before, and 22 MB take the place of entries that it never
committed. `small_tail` does that with small writes. It exits with 1 if a check fails.
"""

import asyncio
import contextlib
import os
import sys
import tempfile
from functools import partial
from pathlib import Path

from fabricsearch.service.node.deploy.admin import Admin
from fabricsearch.service.node.etcd_files.raft_log import read_log
from fabricsearch.store.base import Transaction, Unavailable
from tests.service.node.nodes import Nodes
from tests.service.node.test_fetching import PAST_THE_LOG, flush, leader_first, put, store_file

ELECTIONS_S = 15
SERVING_S = 45


def log_end(nodes, name):
    return read_log(nodes.data(name) / "etcd").end


async def kill_once_filled(nodes, name):
    """Once its disk is proven and its member is started, but before that hears from a leader."""
    async with asyncio.timeout(SERVING_S):
        while "pkg/flags" not in nodes.log(name).partition("step: Extend")[2]:
            await asyncio.sleep(0.01)
    nodes.kill(name)


async def add_one(nodes):
    name = await nodes.admin(Admin.add, nodes.spare_address())
    nodes.start(name)
    await nodes.serving(name)
    return name


async def grown(nodes):
    leader, old, late = await leader_first(nodes)
    nodes.kill(late)
    fourth, fifth = await add_one(nodes), await add_one(nodes)
    await put(nodes, PAST_THE_LOG, b"small")
    await flush(nodes, old)
    nodes.kill(old)
    await nodes.save()
    nodes.kill(fifth)
    nodes.start(late)
    await kill_once_filled(nodes, late)
    nodes.start(fifth)
    await nodes.serving(leader, fourth, fifth)
    await nodes.save()
    nodes.kill()
    end = log_end(nodes, late)
    nodes.start(late, old)
    await asyncio.sleep(ELECTIONS_S)
    assert not (await nodes.report(late)).stopped, "it stood for no election: run this again"
    assert log_end(nodes, late) == end, "two nodes of five have had a leader"
    nodes.start(leader, fourth, fifth)
    await nodes.check()


async def propose_in_vain(store, number):
    with contextlib.suppress(Unavailable, TimeoutError):
        await asyncio.wait_for(store.commit(Transaction(puts=[(b"lost/%d" % number, b"x")])), 3)


async def tail(nodes, value_bytes):
    late, donor, absent = await leader_first(nodes)
    async with nodes.store(late) as store:
        await store.commit(Transaction(puts=[(b"connected", b"x")]))
        nodes.kill(donor, absent)
        await asyncio.gather(*(propose_in_vain(store, number) for number in range(200)))
    nodes.kill(late)
    held = read_log(nodes.data(late) / "etcd")
    assert held.end.position > held.committed + 25, "too few writes reached its log"
    nodes.start(donor, absent)
    await nodes.serving(donor, absent)
    await put(nodes, 25, os.urandom(value_bytes), kind=b"big")
    await put(nodes, PAST_THE_LOG, b"small")
    await nodes.save()
    nodes.kill(absent)
    nodes.start(late)
    await asyncio.wait_for(nodes.check(), SERVING_S)
    assert "step: Extend" in nodes.log(late), "it took no log"
    assert b"lost/" not in store_file(nodes, late).read_bytes()


CASES = {
    "grown": grown,
    "tail": partial(tail, value_bytes=900_000),
    "small_tail": partial(tail, value_bytes=900),
}


async def main(case):
    with tempfile.TemporaryDirectory() as folder:
        nodes = Nodes.create(Path(folder) / "cluster", 3)
        try:
            nodes.start()
            await nodes.serving()
            await nodes.save()
            await CASES[case](nodes)
        finally:
            nodes.kill()
    print("ok")


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
