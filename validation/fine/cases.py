"""Small campaigns, and one job on one wiring, ready to be simulated in more than one way."""

import json
from functools import cached_property
from typing import NamedTuple

import msgspec
import numpy as np

from fabricsearch.campaign.load import parse_campaign
from fabricsearch.fabric.baselines import named_baseline
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.fine.details import choices
from fabricsearch.simulate.fine.final import Finalist
from fabricsearch.simulate.fine.lengths import Length, Lengths, step_lengths
from fabricsearch.simulate.fine.plan import COMPUTE, TaskGraph, first_transfers, step_plan
from fabricsearch.simulate.fine.routes.loads import RoutedJob, Transfers
from fabricsearch.simulate.fine.routes.resources import RoutedFabric
from fabricsearch.simulate.fine.stage import FineStage, Recheck
from fabricsearch.simulate.fine.timing import Trial
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.workload.job import place_job

FAMILIES = ("fat-tree", "rail-optimized", "rail-only", "hpn", "zcube", "bcube", "dragonfly")


def small_campaign(gpus, workload, radix=16, routing="ecmp", nics=((1, 400), (2, 200)), **cluster):
    """One workload, 400G a GPU, and one switch model with `radix` ports of 400G."""
    speeds = sorted({200, 400, *(gbps for _, gbps in nics)})
    switch = {"name": "switch", "price": 1, "ports": {s: radix * 400 // s for s in speeds}}
    hardware = {
        "switches": [switch],
        "nics": [{"name": f"{n}x{s}G", "ports": n, "gbps": s, "price": n} for n, s in nics],
        "cables": [{"name": f"c{s}", "gbps": s, "max_m": 2000, "price": s} for s in speeds],
    }
    campaign = {
        "name": "check",
        "cluster": {"gpus": gpus, **cluster},
        "hardware": hardware,
        "workloads": [{"name": "job", **workload}],
        "routing": routing,
        "limits": {"gpu_forwarding": True, "max_tiers": 4},
    }
    return parse_campaign(json.dumps(campaign).encode())


def textbook(name, campaign):
    return named_baseline(name, campaign).candidate.wiring


def rechecked(folder):
    """The fine results that `fabricsearch run` left in a folder."""
    results = msgspec.json.Decoder(Result).decode_lines((folder / "results.jsonl").read_bytes())
    return [result for result in results if result.stage == "fine" and result.outcome == "scored"]


def network_and_ports(graph, campaign):
    cluster, forwarding = campaign.cluster, connectivity(graph, campaign).forwarding
    fabric = fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing)
    return fabric.network, fabric.ports


def site_of(campaign, graph, key="0"):
    return Recheck(FineStage(campaign), *network_and_ports(graph, campaign), key)


def finalist(campaign, graph, nodes=(), key="0"):
    """The graph in the final stage, with each of these nodes failed under every workload."""
    return Finalist(
        site_of(campaign, graph, key), [list(map(int, nodes))] * len(campaign.workloads)
    )


class Timing(NamedTuple):
    paced_s: float
    replayed_s: float
    work: float
    """It is 0 if there was no replay."""


class Case:
    """A workload on a wiring, in one placement, with one hash seed and at most one node down."""

    def __init__(self, campaign, graph, shuffle=None, failed=NONE, seed=1, workload=0, drain=None):
        """`shuffle` is a draw of the scattered placement, or `drain` one of the drained."""
        self.campaign, self.graph, self.failed, self.seed = campaign, graph, failed, seed
        self.workload = campaign.workloads[workload]
        self.job = place_job(self.workload, campaign.cluster, shuffle)
        if drain is not None:
            self.job = self.job.placed("drained", drain)
        self.lengths = step_lengths(self.job)
        self.plan = self._whole_plan = step_plan(self.job)
        self.least_s = self.lengths.least_s
        self.network, self.ports = network_and_ports(graph, campaign)
        hashed = campaign.routing == "ecmp"
        self.fabric = RoutedFabric(self.network, self.ports, campaign.cluster, hashed, failed)

    def only(self, transfer):
        """Run one step of one transfer, or of a named collective's first, instead of the plan."""
        self.least_s = 0.0
        self.plan = TaskGraph(
            np.array([COMPUTE, first_transfers(self.job).get(transfer, transfer)], np.int32),
            np.array([0.0, 1.0]),
            np.ones(2, np.int32),
            np.array([0, 2, 2], np.int32),
            np.ones(2, np.int32),
        )
        return self

    @cached_property
    def routed(self):
        return RoutedJob(self.fabric, Transfers(self.job))

    def timing(self, seed=None):
        """As for a run that weighs a tenth of the score, or more."""
        lengths = self.lengths
        if self.plan is not self._whole_plan:
            lengths = Lengths((Length(self.plan, self.least_s),), self.least_s, 0.0)
        trial = Trial(lengths, self.routed, self.seed if seed is None else seed)
        replayed_s = trial.replayed_s(choices(lengths, self.routed.transfers))
        return Timing(trial.paced_s(), replayed_s, trial.work_s if trial.choice else 0)

    def fine_s(self, seed=None):
        return self.timing(seed).replayed_s
