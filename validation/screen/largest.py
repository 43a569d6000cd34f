"""Check the screen at its largest size: python -m validation.screen.largest [CAMPAIGN].

Failing every switch with no short cuts would take hours there, so a sample is failed, which holds
the one that the screen calls the worst. A sprayed fat tree is also worked out by counting messages.
"""

import argparse
from itertools import product
from pathlib import Path

import numpy as np

from fabricsearch.campaign.load import load_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Genome, Upper
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.search import worst_failures
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from fabricsearch.simulate.workload.job import place_job
from validation.screen.twin import TOLERANCE

GBPS, LEAF_GPUS, LEAF_UPLINKS, POD_LEAVES, POD_UPLINKS = 400, 64, 32, 64, 1024
THIN_TREE = Genome(
    (
        Attached(GBPS, LEAF_GPUS),
        Upper(0, GBPS, LEAF_UPLINKS, LEAF_UPLINKS, pod_size=POD_LEAVES),
        Upper(1, GBPS, POD_UPLINKS // LEAF_UPLINKS, 8, planes=LEAF_UPLINKS),
    )
)
"""A fat tree that is oversubscribed 2:1 at its leaves, and again at its pods."""


def _jobs(campaign, shuffle):
    loads = Loads(campaign)
    return [loads.screened(place_job(w, campaign.cluster, shuffle)) for w in campaign.workloads]


def counted_pace(traffic, cluster):
    """The most messages for each Gbps that leave any GPU, leaf or pod of `THIN_TREE`."""

    def outside(gpus):
        """For each sender, the receivers of its row that are beyond its block of so many GPUs."""
        rows = np.arange(len(traffic.senders))[:, None] * cluster.gpus
        blocks = np.sort((rows + traffic.receivers // gpus).ravel())
        own = rows + traffic.senders // gpus
        inside = np.searchsorted(blocks, own, "right") - np.searchsorted(blocks, own)
        return (traffic.receivers.shape[1] - inside).ravel()

    exits = [
        (1, cluster.gpus_per_server, 1),
        (LEAF_GPUS, LEAF_GPUS, LEAF_UPLINKS),
        (LEAF_GPUS * POD_LEAVES, LEAF_GPUS * POD_LEAVES, POD_UPLINKS),
    ]
    return max(
        np.bincount(traffic.senders.ravel() // sharing, outside(beyond)).max() / (links * GBPS)
        for sharing, beyond, links in exits
    )


def counted_gaps(campaign):
    """How far each phase's pace on the sprayed `THIN_TREE` is from the counted one."""
    campaign, cluster = campaign.model_copy(update={"routing": "spray"}), campaign.cluster
    graph = build_graph(THIN_TREE, cluster.gpus)
    screen = Screen(fabric_of(graph, cluster.gpus_per_server, False, cluster.port_pairing), cluster)
    for workload, shuffle in product(campaign.workloads, (None, SCREEN_DRAW)):
        job = place_job(workload, cluster, shuffle)
        unshared = Loads(campaign, many_servers=cluster.gpus + 1).screened(job)
        loads = {each.collective: each.load for each in unshared.transfers}
        for index, collective in enumerate(job.collectives):
            if collective.rounds and not collective.mirrors:
                counted = counted_pace(collective.rounds[-1].traffic, cluster)
                yield screen.pace(loads[index])[:-1].max() / counted - 1


def plain_gaps(campaign, graph, failures):
    """How far the packed, scattered and worst failed steps are from those with no short cuts."""
    cluster, (forwarding, cut_off) = campaign.cluster, connectivity(graph, campaign)
    fabric = fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing)
    screen = Screen(fabric, cluster)
    plain = Screen(fabric, cluster, plain=True)
    packed = _jobs(campaign, None)
    for job in packed + _jobs(campaign, SCREEN_DRAW):
        yield job.on(screen.pace).step_s(screen.pace) / job.on(plain.pace).step_s(plain.pace) - 1
    sample = np.random.default_rng(0).choice(graph.switches, failures, replace=False)
    for job in () if cut_off.any() else packed:
        worst = worst_failures(screen, [job.on(screen.pace)])[0][0]
        nodes = np.union1d(sample, [worst.node]).astype(np.int32)
        wanted = dict.fromkeys(job.loads, np.arange(len(nodes), dtype=np.int32))
        steps_s = job.on(plain.pace).steps_s(plain.paces_without(nodes, wanted).get, len(nodes))
        yield worst.step_s / steps_s.max() - 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaign", type=Path, nargs="?", default=Path("benchmarks/128k.yaml"))
    parser.add_argument("--designs", nargs="*", default=["rail-optimized:51.2T:1x400G"])
    parser.add_argument("--failures", type=int, default=50)
    options = parser.parse_args()
    campaign = load_campaign(options.campaign)
    cluster = campaign.cluster.model_copy(update={"nic_failover": "server"})  # To fail leaves.
    campaign = campaign.model_copy(update={"cluster": cluster})
    checks = {"a thin fat tree, by counting": counted_gaps(campaign)}
    for name in options.designs:
        graph = named_baseline(name, campaign).candidate.wiring.graph
        checks[name] = plain_gaps(campaign, graph, options.failures)
    wrong = False
    for name, check in checks.items():
        gaps = np.abs(list(check))
        print(f"{name}: {len(gaps)} figures within {gaps.max():.1e}", flush=True)
        wrong |= not gaps.max() <= TOLERANCE
    raise SystemExit(int(wrong))


if __name__ == "__main__":
    main()
