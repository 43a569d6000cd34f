"""Hold the fine stage against ns-3, packet by packet, on the same tasks, flows and paths.

NICs share a port between connections by their weights. Switches are first in, first out, with no
congestion control, unless `--fair` gives them the fair shares that congestion control aims at.

Needs g++ and Debian's libns3-dev. Each case takes one to five minutes of one core.
"""

import argparse
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import combinations, groupby, pairwise, product
from pathlib import Path
from typing import NamedTuple

from fabricsearch.simulate.fine.plan import ALL_TO_ALL
from validation.fine.cases import FAMILIES, Case, small_campaign, textbook
from validation.fine.flows import flows_of_transfers

TOLERANCE = 0.05
PACKET_BITS = 9000 * 8
WINDOW_BYTES = 1_000_000
LIBRARIES = ("core", "network", "internet", "point-to-point", "traffic-control")


class Row(NamedTuple):
    gpus: int
    traffic: str
    family: str
    fine_s: float
    packets_s: float


def workloads(gpus):
    """Each with its shuffle. The sizes come to a few GB, which ns-3 can do in minutes."""
    narrow = {"hidden": 1024, "seq_len": 1024, "vocab": 1024}
    one_layer = {"model": {"layers": 1, **narrow}, "global_batch": gpus}
    experts = {
        **narrow,
        "seq_len": 4096 if gpus == 64 else 2048,
        "ffn_hidden": 512,
        "experts": 32,
        "top_k": 2,
    }
    everyone = {
        "layers": 1,
        **narrow,
        "experts": 64,
        "top_k": 8,
        "seq_len": 4096 if gpus == 64 else 512,
    }
    reduce = {**one_layer, "parallel": {"tp": 8}, "gradient_bytes": 8 if gpus == 64 else 3}
    return {
        # Groups of 64, since ns-3 searches a list of a node's connections for every packet.
        "all-to-all": (
            {**one_layer, "model": everyone, "parallel": {"ep": 64}},
            None if gpus == 64 else 0,
        ),
        "ring all-reduce": (reduce, 0),
        "halving-doubling": ({**reduce, "collective": "halving-doubling"}, None),
        "dense step": (
            {
                "model": {"layers": 8, **narrow, "seq_len": 4096},
                "parallel": {"tp": 8, "pp": 4, "virtual_stages": 2},
                "global_batch": gpus // 8,
                "dp_overlap": 0.5,
            },
            0,
        ),
        "MoE step": (
            {
                "model": {"layers": 2, **experts},
                "parallel": {"tp": 2, "pp": 2, "ep": 32},
                "global_batch": gpus // 2,
                "ep_overlap": 0.5,
            },
            None,
        ),
    }


def build_driver(folder):
    driver = Path(folder) / "replay"
    source = Path(__file__).with_name("replay.cc")
    libraries = [f"-lns3-{name}" for name in LIBRARIES]
    subprocess.run(["g++", "-std=c++17", "-O2", source, "-o", driver, *libraries], check=True)
    return driver


def packets_s(case, driver, fair=False):
    """The time at which the case's last task ends in ns-3."""
    text = "\n".join(" ".join(map(str, line)) for line in _driver_input(case, fair))
    ends = subprocess.run([driver], input=text, stdout=subprocess.PIPE, text=True, check=True)
    return max(map(float, ends.stdout.split()))


def _driver_input(case, fair):
    """A link's delay and one packet's time on it add up to the campaign's latency of a hop."""
    nodes, cables, connections, transfers = {}, {}, [], []
    for flows in flows_of_transfers(case):
        transfers.append([len(flows)])
        for flow in flows:
            path = []
            for (tail, head, *kind), _ in flow.hops:
                ends = sorted(nodes.setdefault(node, len(nodes)) for node in (tail, head))
                scale_up = "server" in (tail[0], head[0])
                path.append(cables.setdefault((*ends, *kind, scale_up), len(cables)))
            transfers[-1] += [len(connections), flow.size_bytes]
            connections.append([flow.weight, nodes[flow.hops[0][0].tail], len(path), *path])
    plan, hop_ns = case.plan, 1000 * case.campaign.cluster.hop_latency_us
    yield len(nodes), len(cables), len(connections), len(transfers), len(plan.size), WINDOW_BYTES
    yield [int(fair or kind == "gpu") for kind, _ in nodes]
    for a, b, gbps, _, scale_up in cables:
        yield a, b, gbps * 10**9, 0 if scale_up else round(hop_ns - PACKET_BITS / gbps)
    yield from connections
    yield from transfers
    for task, (low, high) in enumerate(pairwise(plan.first_follower)):
        followers = plan.followers[low:high]
        yield plan.transfer[task], plan.size[task], plan.steps[task], len(followers), *followers


def compare(driver, fair, gpus, traffic, family):
    """The collective's time, or for a whole step its exposed communication."""
    workload, shuffle = workloads(gpus)[traffic]
    campaign = small_campaign(gpus, workload, radix=8 if gpus == 64 else 16)
    case = Case(campaign, textbook(family, campaign).graph, shuffle)
    if traffic == "all-to-all":
        case.only(ALL_TO_ALL)
    times_s = case.fine_s() - case.least_s, packets_s(case, driver, fair) - case.least_s
    return Row(gpus, traffic, family, *times_s)


def swapped_pairs(rows):
    """Pairs of wirings that ns-3 tells apart by more than the tolerance, and those we swap."""
    apart = []
    for _, alike in groupby(rows, key=lambda row: row[:2]):
        ranked = combinations(sorted(alike, key=lambda row: row.packets_s), 2)
        apart += [(a, b) for a, b in ranked if b.packets_s > a.packets_s * (1 + TOLERANCE)]
    return apart, [(a, b) for a, b in apart if a.fine_s >= b.fine_s]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gpus", type=int, nargs="+", default=[64, 256])
    parser.add_argument("--traffic", nargs="+", default=list(workloads(64)))
    parser.add_argument("--families", nargs="+", default=FAMILIES)
    parser.add_argument("--fair", action="store_true", help="fair queues in switches too")
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    cases = zip(*product(options.gpus, options.traffic, options.families), strict=True)
    rows = []
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(options.workers) as pool:
        print("GPUs | Traffic | Wiring | Fine, ms | ns-3, ms | Error")
        for row in pool.map(partial(compare, build_driver(folder), options.fair), *cases):
            rows.append(row)
            times = f"{row.fine_s * 1e3:.3f} | {row.packets_s * 1e3:.3f}"
            print(*row[:3], times, f"{row.fine_s / row.packets_s - 1:+.1%}", sep=" | ", flush=True)
    close = sum(abs(row.fine_s / row.packets_s - 1) <= TOLERANCE for row in rows)
    apart, swapped = swapped_pairs(rows)
    print(f"{close} of {len(rows)} within {TOLERANCE:.0%}")
    print(f"{len(swapped)} of {len(apart)} clear pairs of wirings in the wrong order")
    raise SystemExit(close < len(rows) or bool(swapped))


if __name__ == "__main__":
    main()
