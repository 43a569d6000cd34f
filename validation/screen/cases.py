"""Small random campaigns and wirings, regular and not, that every GPU can cross."""

import json
from itertools import product
from random import Random
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.load import parse_campaign
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.graph import Graph, gpu_rows, node_tiers
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.damage import is_routable, with_links_down
from fabricsearch.simulate.screen.jobs import Loads
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.stranded import check_routed, stranded
from fabricsearch.simulate.workload.drained import SCREEN_DRAW
from fabricsearch.simulate.workload.job import place_job
from validation.screen.rules import is_crossed

HARDWARE = {
    "switches": [{"name": "switch", "price": 9000, "ports": {"200": 512, "400": 512}}],
    "nics": [{"name": f"nic-{g}", "ports": 4, "gbps": g, "price": 900} for g in (200, 400)],
    "cables": [{"name": f"optic-{g}", "gbps": g, "max_m": 500, "price": g} for g in (200, 400)],
}
WITHOUT_PXN = 1_000_000
"""From this seed on, no all-to-all is relayed."""


class Case(NamedTuple):
    campaign: Campaign
    graph: Graph


def campaign_of(cluster, workload, **rest):
    """A checked campaign of one workload, with a catalogue that can build nearly anything."""
    cluster = {"host_gbps": 1600, **cluster}
    document = {"name": "case", "cluster": cluster, "hardware": HARDWARE, "workloads": [workload]}
    return parse_campaign(json.dumps(document | rest).encode())


def has_routes(campaign, graph, forwarding):
    """Whether every message of every workload has a route, packed and scattered."""
    loads, cluster = Loads(campaign), campaign.cluster
    placed = product(campaign.workloads, (None, SCREEN_DRAW))
    jobs = (loads.screened(place_job(workload, cluster, shuffle)) for workload, shuffle in placed)
    return not stranded(graph, cluster, forwarding, jobs)


def is_accepted(campaign, graph, forwarding):
    """Whether the evaluator's check of routes passes, which covers the drained placement too."""
    try:
        check_routed(
            compact_of(graph, campaign.cluster.gpus_per_server), Placed(campaign), forwarding
        )
    except Unbuildable:
        return False
    return True


def random_case(seed, routed=True):
    """Half have each `nic_failover`, and two in three must survive any switch.

    Unless it is `routed`, the job may have a message with no route. Six in seven pair their ports
    by position, if that leaves the rest true.
    """
    random, failover = Random(seed), ("server", "port")[seed // 2 % 2]
    regular, must_survive, forwarding = random.random() < 0.5, seed % 3 != 0, seed % 5 == 0
    while True:
        try:
            campaign = _campaign(random, regular, ("ecmp", "spray")[seed % 2], forwarding, failover)
            if seed >= WITHOUT_PXN:
                job = campaign.workloads[0].varied(dispatcher="alltoall")
                campaign = campaign.varied(cluster={"pxn": False}, workloads=[job])
            graph = build_graph(_genome(random, campaign, regular), campaign.cluster.gpus)
        except InputError:
            continue
        if random.random() < 0.15:
            graph = with_links_down(graph, 0.03, np.random.default_rng(seed), failover == "port")
        size = campaign.cluster.gpus_per_server
        if graph.switches > 48 or np.bincount(graph.a[: gpu_rows(graph)]).max() > 4:
            continue
        if not {*node_tiers(graph)[graph.gpus :]} <= {1, 2, 3, 4} or not is_routable(
            graph, size, forwarding
        ):
            continue
        forwards, cut_off = connectivity(graph, campaign)
        if forwards != forwarding or (must_survive and cut_off.any()):
            continue
        if not routed or is_accepted(campaign, graph, forwarding):
            cluster = campaign.cluster.model_copy(update={"port_pairing": "position"})
            stock = campaign.model_copy(update={"cluster": cluster})
            loses = must_survive and connectivity(graph, stock).gpus_cut_off.any()
            crossed = not forwarding and is_crossed(graph, size)
            return Case(campaign if seed % 7 == 6 or loses or crossed else stock, graph)


def _divisors(number):
    return [divisor for divisor in range(1, number + 1) if number % divisor == 0]


def _campaign(random, regular, routing, forwarding, failover):
    size = random.choice([1, 2, 4, 4, 8] if regular else [2, 3, 4, 6])
    gpus = random.choice([16, 32, 64]) if regular else size * random.randint(4, 13)
    used = gpus - random.choice([0, 0, 0, 0, size, gpus // 3, gpus // 4])
    copies = random.choice([1, 1, 1, 2])
    tp, pp = random.choice([1, *_divisors(size)]), random.choice([1, 2, 2, 3, 4])
    ep = random.choice([n for n in _divisors(max(1, used // copies // pp)) if n <= 16])
    model = {"layers": 12, "hidden": 2048, "seq_len": 1024}
    parallel = {"tp": tp, "pp": pp, "ep": ep, "virtual_stages": random.choice([1, 1, 2])}
    parallel["etp"] = random.choice([1, 1, 2, tp]) if ep > 1 else 1
    parallel["order"] = random.choice([["tp", "dp", "pp"]] * 3 + [["tp", "pp", "dp"]])
    workload = {
        "name": "job",
        "gpus": used,
        "copies": copies,
        "model": model | ({"experts": 2 * ep, "top_k": 2} if ep > 1 else {}),
        "parallel": parallel,
        "global_batch": 4 * used,
        "collective": random.choice(["ring", "ring", "halving-doubling"]),
        "dp_overlap": random.choice([0, 0, 0.6]),
        "flows_per_pair": random.choice([1, 1, 4]),
    }
    cluster = {"gpus": gpus, "gpus_per_server": size, "host_gbps": random.choice([400, 1600])}
    cluster["scale_up_gbps"] = random.choice([300, 3600, 3600])
    cluster |= {"nic_failover": failover, "port_pairing": "best"}
    cluster |= {"gpus_per_host": _divisors(size)[-2:][0], "hosts_out": 0.1}
    limits = {"gpu_forwarding": forwarding, "max_nics_per_gpu": 2, "max_tiers": 4}
    limits["lossless_classes"] = 0
    return campaign_of(cluster, workload, routing=routing, limits=limits)


def _genome(random, campaign, regular):
    """Where GPUs may forward, tiers are left apart more often, so that they have to."""
    cluster, apart = campaign.cluster, campaign.limits.gpu_forwarding

    def count(least, most):
        counts = range(least, most + 1)
        return random.choice([n for n in counts if not regular or n & (n - 1) == 0])

    def speed():
        return random.choice([200, 200, 400])

    def dimensions():
        kind = random.choice(["mesh", "ring", "global"])
        return (Dimension(kind, speed(), count(2, 8), count(1, 2), count(1, 2)),) * (
            random.random() < 0.2
        )

    tiers = []
    for _ in range(random.choice([2, 2, 3] if apart else [1, 1, 2, 2, 3])):
        group, copies = count(3, 8 if apart else 16), random.choice([1, 1, 2])
        stride = random.choice([1, cluster.gpus_per_server, group, count(1, 4)])
        tiers.append(Attached(speed(), group, copies, stride, count(1, 2), dimensions()))
    attached = len(tiers)
    for _ in range(random.choice([0, 0, 1] if apart else [0, 1, 1, 2, 2, 3])):
        parent = random.choice([len(tiers) - 1, random.randrange(len(tiers))])
        blocks = random.choice([0, 0, count(2, 6)]), count(1, 2), count(1, 2)
        tiers.append(Upper(parent, speed(), count(1, 8), count(1, 6), *blocks, dimensions()))
    bundles = ()
    if len(tiers) > 1 and random.random() < (0.6 if attached > 1 and not apart else 0.1):
        bundles = (Bundle(*sorted(random.sample(range(len(tiers)), 2)), speed(), count(1, 8)),)
    return Genome(tuple(tiers), bundles)
