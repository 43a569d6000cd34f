"""Time a needed node that has missed so many MB, with and without `kept_logs.patch`.

python -m experiments.kept_logs.catch_up MB FIRST_PORT
"""

import asyncio
import contextlib
import os
import re
import sys
import tempfile
import time
from pathlib import Path

import psutil
from fabricsearch.service.deploy import layout

from fabricsearch.service.node.etcd_files.etcd_log import position_in, segments
from fabricsearch.service.node.policy.address import Address
from tests.service.node.nodes import Nodes
from tests.service.node.test_fetching import PAST_THE_LOG, leader_first, put
from tests.waiting import eventually

COMMIT_BYTES, WAIT_S = 20_000, 400


def peak_mb(pid):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) // 1000


async def measure(nodes, missed_mb):
    nodes.start()
    await nodes.serving()
    *_, late = await leader_first(nodes)
    nodes.kill(late)
    await put(nodes, PAST_THE_LOG, b"small")
    for _ in range(missed_mb // 10):
        value = os.urandom(COMMIT_BYTES)
        await asyncio.gather(*(put(nodes, 100, value, kind=b"%d" % n) for n in range(5)))
    await nodes.save()
    leader, absent = await leader_first(nodes)
    await eventually(lambda: position_in(segments(nodes.data(leader) / "etcd")[0]))
    await asyncio.sleep(15)
    nodes.kill(absent)
    nodes.start(late)
    began = time.monotonic()
    while not ((report := await nodes.report(late)) and report.serving):
        if time.monotonic() > began + WAIT_S or (report and "cluster trust" in report.awaiting):
            print("It waits:", report and report.awaiting, nodes.log(late)[-2000:])
            return
        await asyncio.sleep(1)
    node = psutil.Process(nodes.processes[late].pid)
    peaks = [peak_mb(each.pid) for each in (node, *node.children())]
    print(f"It serves after {time.monotonic() - began:.0f} s. Peaks of node and etcd: {peaks} MB")
    await nodes.check()


if __name__ == "__main__":
    missed_mb, port = map(int, sys.argv[1:])
    with tempfile.TemporaryDirectory() as top, contextlib.ExitStack() as stack:
        addresses = [Address("127.0.0.1", port + 10 * number) for number in range(3)]
        layout.create(Path(top, "c"), addresses, layout.Settings(tls=False, servers=1))
        stack.callback((nodes := Nodes(Path(top, "c"))).kill)
        asyncio.run(measure(nodes, missed_mb))
