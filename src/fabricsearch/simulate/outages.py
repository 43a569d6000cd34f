"""A wiring's packed jobs while any of its links are down.

What is left is routed afresh, as for a job that starts then. Ports keep their positions.
"""

from collections.abc import Callable
from functools import cached_property

import numpy as np

from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.cut_off import Flags, Parting
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.connections import loses_a_route
from fabricsearch.simulate.damage import damaged_fabric, ports_of_gpus, with_switches_down
from fabricsearch.simulate.explanation import JobInOutage, Outage
from fabricsearch.simulate.pieces import Spread, in_turn
from fabricsearch.simulate.result import ScoredStage
from fabricsearch.simulate.routing.fabric import Fabric
from fabricsearch.simulate.scores import over_workloads
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.stranded import stranded
from fabricsearch.simulate.survival import job_fails_over
from fabricsearch.simulate.workload.traffic import placement

Rerun = Callable[[Fabric, ScoredStage, list[int]], list[float]]
"""Gives the packed steps of some jobs on a fabric, by a later stage. No other tenant runs."""


class Outages:
    """One wiring's, in its last phase."""

    def __init__(self, placed: Placed, candidate: Candidate, rerun: Rerun) -> None:
        self.placed, self.wiring, self._rerun = placed, candidate.wiring, rerun
        self.cluster = cluster = placed.campaign.cluster
        self.reach = connectivity(self.wiring.compact, placed.campaign)
        how = self.reach.forwarding, cluster.port_pairing, candidate.detours
        self._whole = Fabric(self.wiring.compact, *how)
        self.spread: Spread = in_turn
        """For its screens. It must keep to this machine, since no other has a damaged graph."""
        self.spent_s = 0.0
        """The counted work of screening the outages so far."""

    def of(
        self, damaged: Graph, stage: ScoredStage = "screen", dead: Flags | None = None
    ) -> Outage:
        """With only those links up, and without the `dead` GPUs. No job counts as faster for it."""
        campaign, whole = self.placed.campaign, self.wiring.graph
        size, cut_off = self.cluster.gpus_per_server, [0] * len(self.used)
        if (lost := (parting := self.parting(damaged)).lost_servers(dead=dead)).any():
            cut_off = [self._cut_off(parting, copies, dead) for copies in self.used]
        healthy_s = [job.healthy_s for job in self.healthy[1]]
        if stage != "screen":
            healthy_s = self._rerun(self._whole, stage, [*range(len(healthy_s))])
        steps_s = self._steps_s(damaged, stage, [n for n, own in enumerate(cut_off) if not own])
        has_lost_ports, jobs = ports_of_gpus(damaged) < self._ports, {}
        for index, job in enumerate(campaign.workloads):
            step_s = max(steps_s[index], healthy_s[index]) if index in steps_s else None
            restarts = not step_s or (
                self._leaves_servers[index]
                and not job_fails_over(job, campaign)
                and (
                    bool(has_lost_ports[self.used[index]].any())
                    or loses_a_route(job, self.cluster, parting)
                )
            )
            jobs[job.name] = JobInOutage(healthy_s[index], step_s, cut_off[index], restarts)
        slowdowns = [job.step_s / job.healthy_s for job in jobs.values() if job.step_s]
        ends = np.diff(lost, prepend=False, append=False)
        return Outage(
            key=self.wiring.key,
            stage=stage,
            links=int(whole.links.sum() - damaged.links.sum()),
            gpus_cut_off=size * int(lost.sum()),
            cut_off=[(a, b - 1) for a, b in (size * ends.nonzero()[0]).reshape(-1, 2).tolist()],
            slowdown=over_workloads(campaign, slowdowns) if len(slowdowns) == len(jobs) else None,
            workloads=jobs,
        )

    def parting(self, damaged: Graph) -> Parting:
        """Which GPUs still reach which."""
        return Parting(self.wiring, damaged, self.cluster, self.reach.forwarding)

    def slowdown_without(self, switches: list[int]) -> float | None:
        """With some of the graph's nodes down. None if a running job stops."""
        return running_slowdown(self.of(with_switches_down(self.wiring.graph, switches)))

    def screen(self, damaged: Graph) -> Screen:
        """That of what is left of the wiring."""
        return Screen(damaged_fabric(self._whole, damaged), self.cluster, self.spread)

    @cached_property
    def healthy(self) -> tuple[Screen, list[ScreenedJob]]:
        """The screen with every link up, and the jobs on it."""
        screen = Screen(self._whole, self.cluster, self.spread)
        return screen, fitted(screen, self.placed.packed)

    @cached_property
    def used(self) -> list[Integers]:
        """For each job, its GPUs by copy and rank."""
        jobs = self.placed.campaign.workloads
        return [placement(job, self.cluster)[: job.gpus].reshape(job.copies, -1) for job in jobs]

    @cached_property
    def _leaves_servers(self) -> list[bool]:
        """By job: whether any copy has several servers, and so needs the fabric."""
        servers = (gpus // self.cluster.gpus_per_server for gpus in self.used)
        return [bool((own[:, 0] != own[:, -1]).any()) for own in servers]

    @cached_property
    def _ports(self) -> Integers:
        return ports_of_gpus(self.wiring.graph)

    def _cut_off(self, parting: Parting, copies: Integers, dead: Flags | None) -> int:
        """A copy of a job loses none of its GPUs to those that it does not use."""
        size = self.cluster.gpus_per_server
        return sum(int(parting.lost_servers(own, dead)[own // size].sum()) for own in copies)

    def _steps_s(self, damaged: Graph, stage: ScoredStage, whole: list[int]) -> dict[int, float]:
        """For those of the jobs that are still `whole` and have their routes.

        A tenant that cannot run leaves the fabric to the others. A job that needs none has 0.
        """
        steps_s = {index: 0.0 for index in whole if not self._leaves_servers[index]}
        if len(steps_s) == len(whole):
            return steps_s
        screen = self.screen(damaged)
        compact, forwarding, packed = (
            screen.fabric.compact,
            self.reach.forwarding,
            self.placed.packed,
        )
        running = [n for n in whole if not stranded(compact, self.cluster, forwarding, [packed[n]])]
        if stage == "screen":
            found_s = [job.healthy_s for job in fitted(screen, self.placed.only(running))]
            self.spent_s += screen.spent_s
        else:
            found_s = self._rerun(screen.fabric, stage, running)
        return dict(zip(running, found_s, strict=True)) | steps_s


def running_slowdown(outage: Outage) -> float | None:
    """Its slowdown, unless it stops a job that is running."""
    return None if any(job.must_restart for job in outage.workloads.values()) else outage.slowdown


def fitted(screen: Screen, jobs: list[ScreenedJob]) -> list[ScreenedJob]:
    """The jobs on that screen's wiring."""
    return [screen.sketch(job).finished(screen.pace) for job in jobs]
