"""Predict the published collectives with packets' headers, and with a latency in all-to-alls.

python -m experiments.headers_and_latency.compare

journal/published-network-runs.md derives both terms and has the figures.
"""

import statistics
from functools import partial
from unittest.mock import patch

from fabricsearch.simulate.workload.algorithms.nccl import SIMPLE
from fabricsearch.simulate.workload.parallelism.experts import Experts
from fabricsearch.simulate.workload.traffic import Waits
from validation.fine import network_runs
from validation.fine.cases import small_campaign

PAYLOAD = 4096
HEADERS = {"none": 0, "InfiniBand": 8 + 12 + 4 + 2, "RoCE": 8 + 14 + 20 + 8 + 12 + 4 + 4 + 12}
ROUND_S = (SIMPLE.launch_us + SIMPLE.between_us) / 1e6


def with_latency(experts, usual=Experts.collectives):
    [one] = usual(experts)
    return (one._replace(waits=(Waits(ROUND_S),) * len(one.rounds)),)


def errors(header, collectives):
    campaign = partial(small_campaign, link_efficiency=PAYLOAD / (PAYLOAD + header))
    with (
        patch.object(network_runs, "small_campaign", campaign),
        patch.object(Experts, "collectives", collectives),
    ):
        runs = network_runs.HELD_OUT
        return {r.name: network_runs.predicted_s(r, "screen") / r.measured_s - 1 for r in runs}


if __name__ == "__main__":
    print("Headers | Latency | Within 10% | Too fast | Median miss | All-to-alls of 64 MiB")
    for name, header in HEADERS.items():
        for collectives in Experts.collectives, with_latency:
            found = errors(header, collectives)
            misses, fast = [abs(e) for e in found.values()], sum(e < 0 for e in found.values())
            small = [f"{e:+.1%}" for run, e in found.items() if "all-to-all of 64 MiB" in run]
            figures = sum(miss <= 0.1 for miss in misses), fast, f"{statistics.median(misses):.1%}"
            print(name, collectives is with_latency, *figures, ", ".join(small), sep=" | ")
