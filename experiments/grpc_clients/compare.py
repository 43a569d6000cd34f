"""Four ways to call etcd, in turn on one cluster. It needs `pip install grpclib`.

    python -m experiments.grpc_clients.compare [--tls]

Processor time is in microseconds a call, of all the caller's threads and of the three members.
Each figure is the median of the rounds, and the caller's range follows it.
"""

import asyncio
import time
from collections import defaultdict
from statistics import median
from unittest.mock import patch

from benchmarks.store import calls_to, cost_of, run_on_a_cluster
from experiments.grpc_clients.with_gateway import GatewayMembers
from experiments.grpc_clients.with_grpclib import GrpclibMembers
from experiments.grpc_clients.with_h2 import H2Members
from fabricsearch.store import etcd
from fabricsearch.store.etcd_grpc import Members

CLIENTS = {
    "gateway": GatewayMembers,
    "h2": H2Members,
    "grpclib": GrpclibMembers,
    "grpcio": Members,
}
ROUNDS, CALLS = 5, 200
TURN_S = 0.01


async def _turns(call):
    """Turns of the event loop until the answer, if each takes as long as a busy server's."""
    calling, turns = asyncio.create_task(call()), 0
    while not calling.done():
        time.sleep(TURN_S)
        await asyncio.sleep(0)
        turns += 1
    calling.result()
    return turns


async def _measure(cluster):
    costs = defaultdict(list)
    for _ in range(ROUNDS):
        for client, members in CLIENTS.items():
            with patch.object(etcd, "Members", members):
                async with cluster.store() as store:
                    for name, call in calls_to(store).items():
                        cost = await cost_of(call, cluster, CALLS)
                        costs[name, client].append((*cost, await _turns(call)))
    for (name, client), rounds in sorted(costs.items(), key=lambda item: item[0][0]):
        own_us, etcd_us, median_ms, turns = zip(*rounds, strict=True)
        print(
            f"{name:16} {client:8} caller {median(own_us):5.0f}"
            f" ({min(own_us):.0f}-{max(own_us):.0f})"
            f"  etcd {median(etcd_us):5.0f}  median {median(median_ms):.2f} ms"
            f"  turns {median(turns)}"
        )


if __name__ == "__main__":
    run_on_a_cluster(_measure, __doc__)
