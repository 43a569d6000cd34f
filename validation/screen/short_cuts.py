"""Hold the screen against itself with no short cuts, on the wirings that a real search proposes.

python -m validation.screen.short_cuts [examples/1k.yaml] [--evaluations 1000]

The twin is too slow for these sizes. Here no switches are merged, no traffic is folded, and every
switch is failed in turn, with no automorphism and no bound.
"""

import argparse
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

from benchmarks.evaluator import searched
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.job import SCATTERED, place_job
from validation.screen.twin import TOLERANCE


def plain_scores(campaign, graph, packed, scattered):
    """For each workload: its packed, scattered and worst failed step times."""
    cluster, (forwarding, cut_off) = campaign.cluster, connectivity(graph, campaign)
    switches = np.arange(graph.switches, dtype=np.int32)
    screen = Screen(
        fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing),
        cluster,
        plain=True,
    )
    for job, shuffled in zip(packed, scattered, strict=True):
        job, failure_s = job.on(screen.pace), None
        if not cut_off.any():
            paces = screen.paces_without(switches, dict.fromkeys(job.loads, switches))
            failure_s = job.steps_s(paces.__getitem__, len(switches)).max()
        yield job.step_s(screen.pace), shuffled.on(screen.pace).step_s(screen.pace), failure_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?", default=Path("examples/1k.yaml"))
    parser.add_argument("--evaluations", type=int, default=1000)
    parser.add_argument("--every", type=int, default=1, help="check one result in this many")
    options = parser.parse_args()
    campaign = load_campaign(options.campaign)
    evaluator, loads, gaps = Evaluator(campaign), Loads(campaign), []
    jobs = [
        [loads.screened(place_job(w, campaign.cluster, shuffle)) for w in campaign.workloads]
        for shuffle in (None, SCATTERED)
    ]
    for result, _ in islice(searched(evaluator, options.evaluations), 0, None, options.every):
        graph = evaluator.prepare(result.design).wiring.graph
        ours = np.array(list(map(msgspec.structs.astuple, result.workloads.values())), float)
        plain = np.array(list(plain_scores(campaign, graph, *jobs)), float)
        gaps.append(np.nanmax(np.abs(ours / plain - 1)))
        if gaps[-1] > TOLERANCE:
            print(f"differs by {gaps[-1]:.1e}: {msgspec.json.encode(result.design)}", flush=True)
    print(f"{len(gaps)} wirings; largest relative difference {max(gaps):.1e}")
    raise SystemExit(int(max(gaps) > TOLERANCE))


if __name__ == "__main__":
    main()
