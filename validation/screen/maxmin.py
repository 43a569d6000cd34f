"""Hold the max-min solver against SimGrid, on the same hashed flows and paths.

python -m validation.screen.maxmin [examples/1k.yaml] [--designs zcube hpn] [--most-flows 40000]

It needs Debian's python3-simgrid. With mixed sizes every flow's finishing time is compared. With
the phase's own sizes the last one is, and so are the CPU times: of the solver, with new rates
at every completion, and of the worst load over capacity, which is how the screen times a phase.
"""

import argparse
import json
import subprocess
import time
from itertools import islice, product
from pathlib import Path
from random import Random

import numba
import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.simulate.sharing.incremental import idle_shares, settle, start, stop
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from fabricsearch.simulate.workload.job import place_job
from validation.screen.naive import NaiveFabric

TOLERANCE = 1e-6
SIMGRID = ["/usr/bin/python3", str(Path(__file__).with_name("simgrid_replay.py"))]
MIXED_FLOWS = 1500


def finishing_times(paths, size, capacity):
    """Share equally, run until some flow ends, and share again. Also returns the CPU time."""
    first = np.cumsum([0, *map(len, paths)]).astype(np.int32)
    links = np.concatenate(paths).astype(np.int32)
    start_s = time.process_time()
    finished = _run(idle_shares(Uses(first, links, 1 / capacity[links]), len(capacity)), size)
    return finished, time.process_time() - start_s


@numba.njit
def _run(shares, size):
    for flow in range(len(size)):
        start(shares, flow)
    running, left, rate = np.arange(len(size)), size.copy(), shares.rate
    finished, now = np.zeros(len(size)), 0.0
    while len(running):
        settle(shares)
        step, kept = np.inf, 0
        for flow in running:
            if left[flow] < step * rate[flow]:
                step = left[flow] / rate[flow]
        now += step
        for flow in running:
            if left[flow] <= rate[flow] * step * (1 + 1e-9):
                finished[flow] = now
                stop(shares, flow)
            else:
                left[flow] -= rate[flow] * step
                running[kept], kept = flow, kept + 1
        running = running[:kept]
    return finished


def simgrid(paths, size, capacity, each):
    problem = {"paths": paths, "size": size.astype(int).tolist(), "capacity": capacity.tolist()}
    text = json.dumps(problem | {"each": each})
    return json.loads(
        subprocess.check_output(SIMGRID, input=text, text=True, stderr=subprocess.PIPE)
    )


def hashed_flows(fabric, traffic, random):
    """The links and bytes of each flow between servers, on a random shortest path."""
    size = fabric.cluster.gpus_per_server
    for senders, receivers, _, message_bytes in zip(*(x.tolist() for x in traffic), strict=True):
        group = frozenset(senders if len(senders) > 1 else ())
        for sender, receiver in product(senders, receivers):
            between = sender // size != receiver // size
            shares = fabric.route(sender, receiver, group)[2] if between else {}
            for (port, (gpu, leaf, *rest), share), chance in shares.items():
                path, distance = [port], fabric.distance_to(leaf)
                while (node := path[-1][1]) != leaf:
                    nearer = [x for x in fabric.onward(node) if distance[x[1]] < distance[node]]
                    path.append(random.choice(nearer))
                yield [*path, (leaf, gpu, *rest)], round(chance * share * message_bytes)


def compare(flows, random):
    """The largest relative difference, then the CPU times of SimGrid, the solver and the loads."""
    number = {}
    paths = [[number.setdefault(link, len(number)) for link in path] for path, _ in flows]
    capacity = np.array([link[2] * 1e9 / 8 for link in number])
    mixed = np.array([random.randint(10**6, 10**9) for _ in paths[:MIXED_FLOWS]], np.float64)
    ours, _ = finishing_times(paths[:MIXED_FLOWS], mixed, capacity)
    gap = np.abs(simgrid(paths[:MIXED_FLOWS], mixed, capacity, True)["finished"] / ours - 1).max()
    size = np.array([size_bytes for _, size_bytes in flows], np.float64)
    ours, solver_s = finishing_times(paths, size, capacity)
    theirs = simgrid(paths, size, capacity, False)
    links, amounts = np.concatenate(paths), np.repeat(size, list(map(len, paths)))
    start_s = time.process_time()
    last_s = (np.bincount(links, amounts) / capacity).max()
    load_s = time.process_time() - start_s
    lasts_s = [ours.max(), last_s] if (size == size[0]).all() else [ours.max()]
    gap = max(gap, *(abs(theirs["last"] / each - 1) for each in lasts_s))
    return gap, theirs["cpu_s"], solver_s, load_s


def _summary(rows):
    gap, (_, their_s, solver_s, load_s) = max(rows)[0], np.sum(rows, axis=0)
    return (
        f"differ by {gap:.1e}; SimGrid {their_s:.2f} s, the solver {their_s / solver_s:,.0f} times "
        f"faster, load over capacity {their_s / load_s:,.0f} times"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?", default=Path("examples/1k.yaml"))
    parser.add_argument("--designs", nargs="+", default=["rail-optimized", "hpn", "zcube"])
    parser.add_argument("--most-flows", type=int, default=40_000)
    options = parser.parse_args()
    campaign, random = load_campaign(options.campaign), Random(0)
    job = place_job(campaign.workloads[-1], campaign.cluster, SCREEN_DRAW)
    phases = {
        one.title: one.rounds[0].traffic
        for one in job.collectives
        if one.rounds and not one.mirrors
    }
    rows = []
    for design, (phase, traffic) in product(options.designs, phases.items()):
        graph = named_baseline(design, campaign).candidate.wiring.graph
        fabric = NaiveFabric(graph, campaign.cluster, forwarding=False)
        if flows := list(islice(hashed_flows(fabric, traffic, random), options.most_flows)):
            rows.append(compare(flows, random))
            print(f"{design:15} {phase} {len(flows):6} flows: {_summary(rows[-1:])}", flush=True)
    print(f"all: {_summary(rows)}")
    raise SystemExit(int(max(rows)[0] > TOLERANCE))


if __name__ == "__main__":
    main()
