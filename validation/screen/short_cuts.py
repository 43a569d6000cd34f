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
from fabricsearch.simulate.screen.stage import Screen
from validation.screen.twin import TOLERANCE


def plain_scores(placed, graph):
    """For each workload: its step times in each placement, and with the worst switch down."""
    cluster, (forwarding, cut_off) = placed.campaign.cluster, connectivity(graph, placed.campaign)
    fabric = fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing)
    screen, switches = (
        Screen(fabric, cluster, plain=True),
        np.arange(graph.switches, dtype=np.int32),
    )
    packed, failed_s = [job.on(screen.pace) for job in placed.packed], []
    for job in () if cut_off.any() else packed:
        paces = screen.paces_without(switches, dict.fromkeys(job.loads, switches))
        failed_s.append(job.steps_s(paces.__getitem__, len(switches)).max())
    moved_s = [job.on(screen.pace).step_s(screen.pace) for job in placed.moved]
    return placed.scores([job.step_s(screen.pace) for job in packed], moved_s, failed_s)


def _table(scores):
    return np.array([msgspec.structs.astuple(score)[:4] for score in scores], float)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?", default=Path("examples/1k.yaml"))
    parser.add_argument("--evaluations", type=int, default=1000)
    parser.add_argument("--every", type=int, default=1, help="check one result in this many")
    options = parser.parse_args()
    campaign = load_campaign(options.campaign)
    evaluator, gaps = Evaluator(campaign), []
    for saved in islice(searched(evaluator, options.evaluations), 0, None, options.every):
        candidate = evaluator.prepare(saved.design)
        graph, result = candidate.wiring.graph, evaluator.score(candidate, "screen")
        ours, plain = map(
            _table, (result.workloads.values(), plain_scores(evaluator.placed, graph))
        )
        gaps.append(np.nanmax(np.abs(ours / plain - 1)))
        if gaps[-1] > TOLERANCE:
            print(f"differs by {gaps[-1]:.1e}: {msgspec.json.encode(result.design)}", flush=True)
    print(f"{len(gaps)} wirings; largest relative difference {max(gaps):.1e}")
    raise SystemExit(int(max(gaps) > TOLERANCE))


if __name__ == "__main__":
    main()
