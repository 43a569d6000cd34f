"""How many leaf failures would all of a wiring's automorphisms save, beyond rotations?

python -m experiments.all_automorphisms.count [TEAM...] [--every 20]

BLISS finds the whole group that keeps the wiring, the servers and each stage's ring all-reduce.
"""

import argparse
import time
from pathlib import Path

import numpy as np

from benchmarks.evaluator import HERE, sample_of
from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.assemble import assemble
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import components, plain_graph
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.workload.job import place_job


def leaf_orbits(graph, traffic, gpus_per_server):
    """A count that is too low if anything: speeds are ignored, and so is the order of a server."""
    nodes, messages = graph.gpus + graph.switches, len(traffic.stage)
    message, gpu = nodes + np.arange(messages), np.arange(graph.gpus)
    server = nodes + messages + gpu // gpus_per_server
    ends = [(graph.a, graph.b), (graph.b, graph.a), (gpu, server)]
    ends += [(traffic.senders.ravel(), message), (message, traffic.receivers.ravel())]
    colours = np.zeros(server[-1] + 1, np.int64)
    colours[graph.gpus : nodes], colours[server], colours[message] = 1, 2, 3 + traffic.stage
    whole = plain_graph(len(colours), *map(np.concatenate, zip(*ends, strict=True)), directed=True)
    leaves = np.unique(graph.b[graph.a < graph.gpus])
    images = [np.array(image)[leaves] for image in whole.automorphism_group(color=colours.tolist())]
    orbit = components(nodes, np.tile(leaves, len(images) + 1), np.concatenate([leaves, *images]))
    return len(np.unique(orbit[leaves]))


def counts(team, every):
    """For each wiring: its leaves, their orbits by rotations and by BLISS, and BLISS's time."""
    campaign = load_campaign(team)
    size, job = campaign.cluster.gpus_per_server, place_job(campaign.workloads[0], campaign.cluster)
    load = dict(Loads(campaign).screened(job).named_loads)["all-reduce"]
    for proposal in sample_of(team)[::every]:
        try:
            graph = assemble(proposal.design, campaign).wiring.graph
        except Unbuildable:
            continue
        screen = Screen(fabric_of(graph, size, False), campaign.cluster)
        orbits = screen.router.orbits(load)[: screen.fabric.network.leaves]
        start_s = time.process_time()
        fewest = leaf_orbits(graph, job.traffic("all_reduce"), size)
        yield len(orbits), len(np.unique(orbits)), fewest, 1000 * (time.process_time() - start_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("teams", type=Path, nargs="*", default=[*HERE.glob("teams/05*")])
    parser.add_argument("--every", type=int, default=20)
    options = parser.parse_args()
    for team in options.teams:
        rows = np.array(list(counts(team, options.every)))
        leaves, rotated, fewest, _ = rows.mean(axis=0)
        print(
            f"{team.stem}, {len(rows)} wirings: {leaves:.0f} leaves, {rotated:.0f} orbits by "
            f"rotations, {fewest:.0f} by BLISS, in a median of {np.median(rows[:, 3]):.0f} ms"
        )


if __name__ == "__main__":
    main()
