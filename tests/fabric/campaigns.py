"""Campaigns and random wirings for the fabric's tests."""

import json

import numpy as np

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.build import build_graph
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.graph import graph_of_links
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, from_units
from validation.quotes.properties import checked_order

NICS = [
    {"name": "1x400G", "ports": 1, "gbps": 400, "price": 1700, "watts": 25},
    {"name": "2x200G", "ports": 2, "gbps": 200, "price": 1800, "watts": 25},
]
CABLES = [
    {"name": "dac-200", "gbps": 200, "max_m": 3, "price": 90},
    {"name": "dac-400", "gbps": 400, "max_m": 3, "price": 160},
    {"name": "optic-200", "gbps": 200, "max_m": 500, "price": 700, "price_per_m": 1, "watts": 10},
    {"name": "optic-400", "gbps": 400, "max_m": 500, "price": 1300, "price_per_m": 1, "watts": 18},
]


def switch(radix, name="sw", price=12000):
    return {"name": name, "price": price, "watts": 600, "ports": {400: radix, 200: 2 * radix}}


def campaign(gpus, radix=32, cluster=(), hardware=(), **limits):
    workload = {
        "name": "small",
        "model": {"layers": 4, "hidden": 1024, "seq_len": 1024},
        "parallel": {},
        "global_batch": gpus,
    }
    host_gbps = max(nic["ports"] * nic["gbps"] for nic in dict(hardware).get("nics", NICS))
    document = {
        "name": "test",
        "cluster": {"gpus": gpus, "host_gbps": host_gbps, **dict(cluster)},
        "hardware": {"switches": [switch(radix)], "nics": NICS, "cables": CABLES, **dict(hardware)},
        "workloads": [workload],
        "limits": limits,
    }
    return parse_campaign(json.dumps(document).encode())


def growing(question, *sizes, sections=(), **growth):
    """The same campaign with a phase of each size, a year apart."""
    values = question.model_dump(mode="json") | {"growth": growth, **dict(sections)}
    values["cluster"]["phases"] = [{"gpus": n, "months": 12 * year} for year, n in enumerate(sizes)]
    return parse_campaign(json.dumps(values).encode())


def order_cost(design, question):
    """What its checked order costs, where a candidate's bill has its price."""
    return from_units(checked_order(design, question).cost, MONEY_UNITS)


def random_genome(rng):
    """A small genome that uses every gene, with no care for what divides what."""

    def pick(*values):
        return values[rng.integers(len(values))]

    def dimensions():
        return tuple(
            Dimension(
                pick("mesh", "ring", "global"),
                pick(200, 400),
                pick(1, 2, 3, 4, 5, 64),
                pick(1, 1, 2, 3),
                pick(1, 1, 2, 3),
            )
            for _ in range(pick(0, 0, 0, 1, 2))
        )

    def cut():
        return pick(0, 0, 2, 4, 5), pick(1, 1, 2, 3), pick(1, 1, 2)

    tiers = []
    for _ in range(pick(1, 1, 2)):
        fold = pick(1, 1, 1, 2, 3)
        genes = fold * pick(1, 2, 3, 4, 8), pick(1, 1, 2), pick(1, 1, 2, 4, 6), fold
        tiers.append(Attached(pick(200, 400), *genes, dimensions()))
    for _ in range(pick(0, 1, 1, 2)):
        genes = pick(*range(len(tiers))), pick(200, 400), pick(1, 2, 3, 4), pick(1, 2, 3, 4)
        tiers.append(Upper(*genes, *cut(), dimensions()))
    bundles = ()
    if len(tiers) > 1 and pick(False, True):
        lower, upper = rng.permutation(len(tiers))[:2].tolist()
        bundles = (Bundle(lower, upper, pick(200, 400), pick(1, 2, 4), *cut(), pick(1, 2)),)
    return Genome(tuple(tiers), bundles)


def single_links(graph):
    return [np.repeat(column, graph.links) for column in (graph.a, graph.b, graph.gbps)]


def random_graph(rng, gpus):
    """A random genome's graph, which one time in three has lost some links, as a user's may."""
    graph = build_graph(random_genome(rng), gpus)
    if rng.random() < 2 / 3:
        return graph
    columns = single_links(graph)
    keep = rng.random(len(columns[0])) > rng.choice([0.03, 0.2])
    keep[0] = True
    return graph_of_links(gpus, *(column[keep] for column in columns))


def renamed(graph, rng):
    """The same wiring with its switches renumbered and its rows shuffled."""
    node = np.concatenate((np.arange(graph.gpus), graph.gpus + rng.permutation(graph.switches)))
    a, b, gbps = single_links(graph)
    order = rng.permutation(len(a))
    return graph_of_links(graph.gpus, node[b[order]], node[a[order]], gbps[order])


def cable_list(graph):
    """A list that says that its GPUs with no cable are meant."""

    def name(node):
        return f"gpu{node}" if node < graph.gpus else f"s{node}"

    rows = zip(*single_links(graph), strict=True)
    lines = ["a,b,gbps", *(f"{name(a)},{name(b)},{gbps}" for a, b, gbps in rows)]
    lines += [f"gpu{gpu},none" for gpu in np.setdiff1d(np.arange(graph.gpus), graph.a)]
    return "\n".join(lines) + "\n"
