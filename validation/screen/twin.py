"""Hold the screen against its naive twin: python -m validation.screen.twin [--wirings 1000]."""

import argparse
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.damage import with_switches_down, without_switch
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.screen.worst.search import worst_failures
from fabricsearch.simulate.stranded import stranded
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from fabricsearch.simulate.workload.job import place_job
from validation.screen.cases import random_case
from validation.screen.naive import naive_paces
from validation.screen.rules import servers_lost

TOLERANCE = 1e-7


def differences(case):
    """The largest relative difference in healthy paces, in failed paces, and in the worst step.

    Only the switches that cut no GPU off are failed.
    """
    (campaign, graph), cluster = case, case.campaign.cluster
    forwarding, cut_off = connectivity(graph, campaign)
    screen = Screen(
        fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing), cluster
    )
    loads = Loads(campaign)
    packed, scattered = (
        loads.screened(place_job(campaign.workloads[0], cluster, shuffle))
        for shuffle in (None, SCREEN_DRAW)
    )
    switches = (graph.gpus + np.flatnonzero(cut_off == 0)).tolist()
    naive = naive_paces(graph, cluster, forwarding, packed.loads, switches)
    drained = loads.screened(place_job(campaign.workloads[0], cluster).placed("drained"))
    jobs, shuffled = [packed, scattered, drained], place_job(campaign.workloads[0], cluster, 0)
    shared = Loads(campaign, many_servers=0).screened(shuffled)
    jobs += [] if stranded(graph, cluster, forwarding, [shared]) else [shared]
    every = {load for job in jobs for load in (*job.healthy, *job.whole)}
    unfailed = every - set(packed.loads)
    healthy = naive[None] | naive_paces(graph, cluster, forwarding, unfailed, [])[None]
    gaps = {"healthy": _gap([screen.pace(load) for load in healthy], list(healthy.values()))}
    if switches:
        nodes = screen.fabric.node_of[cut_off == 0]
        wanted = dict.fromkeys(packed.loads, np.zeros(1, np.int32))
        ours = [screen.paces_without(n, wanted) for n in nodes.reshape(-1, 1)]
        gaps["each failure"] = _gap(
            [paces[load][0] for paces in ours for load in packed.loads],
            [naive[switch][load] for switch in switches for load in packed.loads],
        )
        packed = packed.on(screen.pace)
        tabled = [switch for switch in switches if not _is_a_plane(screen.fabric, switch)]
        worst_s = max(
            (packed.step_s(naive[n].__getitem__) for n in tabled), default=packed.healthy_s
        )
        worst = worst_failures(screen, [packed], cut_off=cut_off)[0][0]
        gaps["worst failure"] = _gap([worst.step_s], [worst_s])
        if planes := sorted({*switches} - {*tabled}):
            gaps["whole planes"] = max(_plane_gap(case, screen, packed.loads, n) for n in planes)
    if cluster.nic_failover == "port":
        size, every = cluster.gpus_per_server, range(graph.gpus, graph.gpus + graph.switches)
        by_position = cluster.port_pairing == "position"
        lost = [
            size * servers_lost(graph, size, forwarding, switch, by_position) for switch in every
        ]
        gaps["cut off"] = float(cut_off.tolist() != lost)
    return gaps


def _is_a_plane(fabric, switch):
    """Such a leaf has a whole position of three or more, and is screened as an outage instead."""
    node, leaves = fabric.node_of[switch - fabric.compact.gpus], fabric.ports.leaf.T
    has_all = any(set(own[own >= 0].tolist()) == {node} for own in leaves)
    return has_all and fabric.by_position and len(leaves) > 2


def _plane_gap(case, screen, loads, switch):
    """Its outage must have the paces of the wiring that never had that switch's cables."""
    whole, graph = screen.fabric, with_switches_down(case.graph, [switch])
    outage = Screen(without_switch(whole, whole.node_of[switch - graph.gpus]), screen.cluster)
    naive = naive_paces(graph, screen.cluster, whole.forwarding, loads, [])[None]
    return _gap([outage.pace(load) for load in naive], list(naive.values()))


def _gap(ours, theirs):
    ours, theirs = np.hstack([0, *ours]), np.hstack([0, *theirs])
    return float(np.max(np.abs(np.subtract(ours, theirs)) / np.maximum(theirs, 1e-30), initial=0))


def _check(seed):
    campaign, graph = case = random_case(seed)
    leaves = np.unique(graph.b[graph.a < graph.gpus])
    features = {
        campaign.routing: True,
        campaign.cluster.nic_failover: True,
        campaign.cluster.port_pairing: True,
        "loses servers": connectivity(graph, campaign).gpus_cut_off.any(),
        "odd size": graph.gpus & (graph.gpus - 1) != 0,
        "several ports": np.sum(graph.a < graph.gpus) > graph.gpus,
        "forwarding": campaign.limits.gpu_forwarding,
        "links between leaves": (np.isin(graph.a, leaves) & np.isin(graph.b, leaves)).any(),
    }
    return differences(case), [name for name, present in features.items() if present]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--wirings", type=int, default=1000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--cores", type=int, default=None)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.wirings)
    _check(1)  # Forked processes inherit the kernels.
    largest, seen, wrong = Counter(), Counter(), 0
    with ProcessPoolExecutor(options.cores) as pool:
        for seed, (gaps, features) in zip(seeds, pool.map(_check, seeds), strict=True):
            largest |= Counter(gaps)
            seen.update([*features, *gaps])
            if max(gaps.values()) > TOLERANCE:
                wrong += 1
                print(f"seed {seed} differs: {gaps}", flush=True)
    print(f"{len(seeds) - wrong} of {len(seeds)} wirings agree within the tolerance")
    print("wirings with each feature:", dict(seen))
    print("largest relative differences:", dict(largest))
    raise SystemExit(wrong > 0)


if __name__ == "__main__":
    main()
