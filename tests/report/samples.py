"""Campaigns, results and fronts for the report's tests."""

import json
import random

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.decision.point import points
from fabricsearch.decision.ranking import Ranking
from fabricsearch.decision.records import Front, Status
from fabricsearch.fabric.genome import Attached, Genome
from fabricsearch.search.front import front_of
from fabricsearch.simulate.result import SIMULATOR, Result, SavedOrder

AWKWARD = '=1+1,"</script><script>alert(1)</script> [red]&\\ 交换机'


def campaign_text(prefix="", evaluations=100, **cluster):
    """64 GPUs, with prices in cents and a price on power. Every name begins with `prefix`."""
    switches = [("small", 7000.01, {400: 8, 200: 16}), ("large", 13000.1, {400: 32, 200: 64})]
    nics = [("1x400G", 1, 400, 1700.33), ("2x200G", 2, 200, 1800)]
    cables = [
        {"name": f"{prefix}{kind}-{gbps}", "gbps": gbps, **facts}
        for gbps in (200, 400)
        for kind, facts in {
            "dac": {"max_m": 2, "price": 0.3 * gbps},
            "optic": {"max_m": 500, "price": 3 * gbps, "price_per_m": 1.07, "watts": 10.5},
        }.items()
    ]
    return json.dumps(
        {
            "name": f"{prefix}sample",
            "cluster": {"gpus": 64, "servers_per_rack": 1, **cluster},
            "hardware": {
                "switches": [
                    {"name": prefix + name, "price": price, "watts": 350, "ports": ports}
                    for name, price, ports in switches
                ],
                "nics": [
                    {"name": prefix + name, "ports": ports, "gbps": gbps, "price": price}
                    for name, ports, gbps, price in nics
                ],
                "cables": cables,
                "price_per_watt": 4.37,
            },
            "workloads": [
                {
                    "name": f"{prefix}dense",
                    "model": {"layers": 8, "hidden": 4096, "seq_len": 1024},
                    "parallel": {"tp": 2, "pp": 2},
                    "global_batch": 128,
                }
            ],
            "limits": {"gpu_forwarding": True},
            "failures": {"port_failover": True},
            "search": {"evaluations": evaluations},
        }
    )


def campaign(prefix="", **cluster):
    return parse_campaign(campaign_text(prefix, **cluster).encode())


def result(number, cost, step_time_s, resilience, **fields):
    """A fine result with invented scores, whose key begins with `number`."""
    survives = resilience >= 0
    defaults = {
        "stage": "fine",
        "simulator": SIMULATOR["fine"],
        "failure_slowdown": 1.1 if survives else None,
        "gpus_cut_off": 0 if survives else 8,
        "switches": 2,
        "watts": cost / 10,
        "design": Genome((Attached(gbps=400, group=32),)),
    }
    scores = {"cost": cost, "step_time_s": step_time_s, "resilience": resilience}
    return Result(key=f"{number:08}".ljust(32, "f"), **scores, **defaults | fields)


def random_members(seed, results=200):
    draw = random.Random(seed)
    return front_of(
        result(n, cost, 1 + draw.uniform(100, 200) / cost, draw.uniform(-0.3, 1))
        for n, cost in enumerate(draw.choices(range(100, 1000), k=results))
    )


def front(members, **fields):
    defaults = {"campaign": "c1", "stage": "fine", "simulator": SIMULATOR["fine"], "upto": 9}
    return Front(saved=len(members), members=members, **defaults | fields)


def ranking(members, **cluster):
    return Ranking(campaign(**cluster), points(members))


def status(**fields):
    defaults = {"id": "c1", "name": "sample", "team": "a", "state": "done", "budget": 100}
    return Status(**defaults | {"saved": {"screen": 100, "fine": 10}, "spent": 100} | fields)


def order(scored, dearer=0.0, **fields):
    """The saved order of a result's wiring, which costs that share more than its price."""
    cost = scored.cost * (1 + dearer)
    fields = {"cost": cost, "watts": scored.watts, "design": scored.design} | fields
    saved = SavedOrder(scored.cost, not dearer, (cost,))
    return Result(
        key=scored.key, stage="order", simulator=SIMULATOR["order"], order=saved, **fields
    )
