"""Fail only a sample of the switches, and compare that with the screen's exact worst failure.

python -m experiments.sampled_failures.compare [examples/1k.yaml] [--evaluations 500]

The wirings are those of a search that scores exactly, so none was bred to fool the sample.
"""

import argparse
import time
from itertools import islice
from pathlib import Path

import numpy as np
from fabricsearch.simulate.screen.failures.worst import worst_failures

from benchmarks.evaluator import searched
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.graph import node_tiers
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.job import place_job


def exact_s(screen, jobs):
    """Each job's step with its worst switch down."""
    return [found[0].step_s for found in worst_failures(screen, jobs)]


def sampled_s(screen, jobs, a_tier):
    """The same, of so many switches drawn from each tier."""
    graph, random = screen.fabric.graph, np.random.default_rng(0)
    tiers = node_tiers(graph)
    drawn = [
        random.permutation(np.flatnonzero(tiers == tier))[:a_tier]
        for tier in np.unique(tiers[graph.gpus :])
    ]
    nodes = np.sort(screen.fabric.network.node_of[np.concatenate(drawn)])
    places = np.arange(len(nodes), dtype=np.int32)
    wanted = {load: places for job in jobs for load in job.loads}
    paces = screen.paces_without(nodes, wanted)
    return [job.steps_s(paces.__getitem__, len(nodes)).max() for job in jobs]


METHODS = {"exact": exact_s} | {
    f"{count} a tier": lambda screen, jobs, count=count: sampled_s(screen, jobs, count)
    for count in (1, 4, 16)
}


def measured(campaign, graph, jobs):
    """For each method, its CPU time and then each job's worst step."""
    cluster, forwarding = campaign.cluster, connectivity(graph, campaign).forwarding
    for method in METHODS.values():
        screen = Screen(
            fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing), cluster
        )
        fitted, start_s = [job.on(screen.pace) for job in jobs], time.process_time()
        steps_s = method(screen, fitted)
        yield time.process_time() - start_s, *steps_s


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?", default=Path("examples/1k.yaml"))
    parser.add_argument("--evaluations", type=int, default=500)
    options = parser.parse_args()
    campaign = load_campaign(options.campaign)
    evaluator, loads = Evaluator(campaign), Loads(campaign)
    jobs = [loads.screened(place_job(w, campaign.cluster)) for w in campaign.workloads]
    rows = np.array(
        [
            list(measured(campaign, evaluator.prepare(result.design).wiring.graph, jobs))
            for result in islice(searched(evaluator, options.evaluations), options.evaluations)
            if not result.gpus_cut_off
        ]
    )
    print(f"{len(rows)} wirings that survive any switch")
    for name, row in zip(METHODS, rows.swapaxes(0, 1), strict=True):
        short = (1 - row[:, 1:] / rows[:, 0, 1:]).max(axis=1)
        print(
            f"{name}: mean {1000 * row[:, 0].mean():.1f} ms; the worst step is over 1% short on "
            f"{np.sum(short > 0.01)}, and at most {short.max():.1%}"
        )


if __name__ == "__main__":
    main()
