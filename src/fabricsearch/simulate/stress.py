"""Screen a wiring under conditions that the search did not see."""

from collections.abc import Callable
from functools import cache

import numpy as np

from fabricsearch.campaign.fields import Routing
from fabricsearch.campaign.layout import Placement
from fabricsearch.fabric.graph import Graph, gpu_rows
from fabricsearch.fabric.propagation import NO_DETOURS, Detours
from fabricsearch.simulate.damage import (
    is_routable,
    with_links_down,
    with_trunks_down,
)
from fabricsearch.simulate.explanation import LinksDown, Stress
from fabricsearch.simulate.outages import Outages, running_slowdown
from fabricsearch.simulate.result import Result
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.scores import over_workloads
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.stranded import stranded
from fabricsearch.simulate.workload.drained import SCREEN_DRAW

_SHARES_DOWN = 0.01, 0.05
_DRAWS = 3


class StressTest:
    """Other draws of the placements, and links down at random."""

    def __init__(self, placed: Placed) -> None:
        self._placed, self._campaign = placed, placed.campaign
        self._draws = cache(self._drawn)

    def of(self, outages: Outages, ours: Result, theirs: Result, other: Routing) -> Stress:
        """The two are the wiring's screen results, under the campaign's routing and the `other`."""
        assert ours.step_time_s and ours.resilience and theirs.step_time_s and theirs.resilience
        cluster, packed, wiring = self._campaign.cluster, self._placed.packed, outages.wiring
        forwarding, whole = outages.reach.forwarding, outages.healthy[0]
        random, packed_s = np.random.default_rng(int(wiring.key, 16)), self.mean_s(whole, packed)
        has_trunks = gpu_rows(wiring.graph) < len(wiring.graph.links)

        def damaged_s(graph: Graph) -> float | None:
            return (slowdown := running_slowdown(outages.of(graph))) and slowdown * packed_s

        def draws(damage: Callable[[Graph, float, np.random.Generator], Graph]) -> list[LinksDown]:
            return [
                LinksDown(s, [damaged_s(damage(wiring.graph, s, random)) for _ in range(_DRAWS)])
                for s in _SHARES_DOWN
            ]

        def placed_s(kind: Placement) -> list[float | None]:
            return [
                None
                if stranded(wiring.compact, cluster, forwarding, jobs)
                else self.mean_s(whole, jobs)
                for jobs in self._draws(kind)
            ]

        return Stress(
            step_time_s=ours.step_time_s,
            resilience=ours.resilience,
            packed_s=packed_s,
            scattered_s=placed_s("scattered"),
            drained_s=[s and max(s, packed_s) for s in placed_s("drained") if cluster.hosts_out],
            other_routing=other,
            other_routing_step_time_s=theirs.step_time_s,
            other_routing_resilience=theirs.resilience,
            links_down=draws(with_links_down),
            trunks_down=draws(with_trunks_down) if has_trunks else [],
        )

    def step_s(self, graph: Graph, forwarding: bool, detours: Detours = NO_DETOURS) -> float | None:
        """Of any graph, on packed servers. None if a job has no route on it."""
        cluster, packed = self._campaign.cluster, self._placed.packed
        routable = is_routable(graph, cluster.gpus_per_server, forwarding)
        if not routable or stranded(graph, cluster, forwarding, packed):
            return None
        return self.mean_s(self.screen(graph, forwarding, detours), packed)

    def screen(self, graph: Graph, forwarding: bool, detours: Detours = NO_DETOURS) -> Screen:
        """Of any graph. Its work is not divided, since no other machine has that graph."""
        cluster = self._campaign.cluster
        fabric = fabric_of(graph, cluster.gpus_per_server, forwarding, cluster.port_pairing)
        fabric.detours = detours
        return Screen(fabric, cluster)

    def mean_s(self, screen: Screen, jobs: list[ScreenedJob]) -> float:
        """The step time over the workloads, in one placement."""
        steps_s = (job.on(screen.pace, screen.fabric.detours).step_s(screen.pace) for job in jobs)
        return over_workloads(self._campaign, steps_s)

    def _drawn(self, kind: Placement) -> list[list[ScreenedJob]]:
        return [self._placed.drawn(kind, SCREEN_DRAW + other) for other in range(1 + _DRAWS)]
