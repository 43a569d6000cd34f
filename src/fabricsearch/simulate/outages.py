"""A wiring's packed jobs while any of its links are down.

What is left is routed afresh, as for a job that starts then. Ports keep their positions.
"""

from collections.abc import Callable
from functools import cached_property

import numpy as np

from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.compact import compact_of
from fabricsearch.fabric.cut_off import Flags, Parting
from fabricsearch.fabric.graph import Graph, Integers, gpu_rows
from fabricsearch.fabric.positions import EMPTY
from fabricsearch.fabric.reach import connectivity
from fabricsearch.simulate.damage import ports_of_gpus, with_switches_down
from fabricsearch.simulate.explanation import JobInOutage, Outage
from fabricsearch.simulate.pieces import Spread, in_turn
from fabricsearch.simulate.result import ScoredStage
from fabricsearch.simulate.routing.fabric import Fabric, fabric_of
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.scores import over_workloads
from fabricsearch.simulate.screen.jobs import ScreenedJob
from fabricsearch.simulate.screen.placed import Placed
from fabricsearch.simulate.screen.stage import Screen
from fabricsearch.simulate.stranded import stranded
from fabricsearch.simulate.survival import job_fails_over
from fabricsearch.simulate.workload.traffic import placement

Rerun = Callable[[Fabric, ScoredStage, list[int]], list[float]]
"""Gives the packed steps of some jobs on a fabric, by a later stage."""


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

    def of(self, damaged: Graph, stage: ScoredStage = "screen", may_cut_off: bool = True) -> Outage:
        """With only those links up. No job counts as faster for an outage."""
        campaign, whole = self.placed.campaign, self.wiring.graph
        size, cut_off = self.cluster.gpus_per_server, [0] * len(self.used)
        lost = np.zeros(whole.gpus // size, np.bool_)
        if may_cut_off and (lost := (parting := self.parting(damaged)).lost_servers()).any():
            # A job loses none of its own to GPUs that it does not use.
            cut_off = [int(own[parting.lost_servers(own).repeat(size)].sum()) for own in self.used]
        screen = self.screen(damaged) if not all(cut_off) else None
        steps_s = self._steps_s(screen, cut_off) if screen else {}
        healthy_s = [job.healthy_s for job in self.healthy[1]]
        if stage != "screen":
            healthy_s = self._rerun(self._whole, stage, [*range(len(healthy_s))])
            steps_s = self._rerun_s(screen, stage, steps_s, healthy_s)
        has_lost_ports, jobs = ports_of_gpus(damaged) < self._ports, {}
        for index, (job, used) in enumerate(zip(campaign.workloads, self.used, strict=True)):
            step_s = max(steps_s[index], healthy_s[index]) if index in steps_s else None
            restarts = bool(has_lost_ports[used].any()) and not job_fails_over(job, campaign)
            own = JobInOutage(healthy_s[index], step_s, cut_off[index], restarts or not step_s)
            jobs[job.name] = own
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
        return Parting(self.wiring.graph, damaged, self.cluster, self.reach.forwarding)

    def slowdown_without(self, switches: list[int]) -> float | None:
        """With some of the graph's nodes down. None if a running job stops."""
        return running_slowdown(self.of(with_switches_down(self.wiring.graph, switches)))

    def screen(self, damaged: Graph) -> Screen:
        """That of what is left of the wiring."""
        whole, cluster = self._whole, self.cluster
        size, leaves = cluster.gpus_per_server, damaged.b[: gpu_rows(damaged)]
        if np.count_nonzero(np.bincount(leaves)) < whole.compact.leaves:
            fabric = fabric_of(damaged, size, whole.forwarding, "best")
        else:
            is_whole = (ports_of_gpus(damaged) == self._ports).reshape(-1, size).all(axis=1)
            alike = np.where(is_whole, whole.compact.servers.class_of, NONE)
            fabric = Fabric(compact_of(damaged, size, alike), whole.forwarding, "best")
        fabric.detours = whole.detours
        if whole.by_position:
            fabric.port_rows = _in_their_positions(whole, fabric)
            fabric.by_position = fabric.port_rows.shape[1] > 1
        return Screen(fabric, cluster, self.spread)

    @cached_property
    def healthy(self) -> tuple[Screen, list[ScreenedJob]]:
        """The screen with every link up, and the jobs on it."""
        screen = Screen(self._whole, self.cluster, self.spread)
        return screen, fitted(screen, self.placed.packed)

    @cached_property
    def used(self) -> list[Flags]:
        """By job and GPU."""
        jobs = self.placed.campaign.workloads
        gpus = (placement(job, self.cluster)[: job.gpus] for job in jobs)
        return [np.bincount(own, minlength=self.cluster.gpus) > 0 for own in gpus]

    @cached_property
    def _ports(self) -> Integers:
        return ports_of_gpus(self.wiring.graph)

    def _steps_s(self, screen: Screen, cut_off: list[int]) -> dict[int, float]:
        """By the jobs that can run. A tenant that cannot leaves the fabric to the others."""
        compact, forwarding = screen.fabric.compact, self.reach.forwarding
        running = [
            index
            for index, job in enumerate(self.placed.packed)
            if not cut_off[index] and not stranded(compact, self.cluster, forwarding, [job])
        ]
        jobs = fitted(screen, self.placed.only(running))
        self.spent_s += screen.spent_s
        return {index: job.healthy_s for index, job in zip(running, jobs, strict=True)}

    def _rerun_s(
        self,
        screen: Screen | None,
        stage: ScoredStage,
        screened_s: dict[int, float],
        healthy_s: list[float],
    ) -> dict[int, float]:
        """A tenant whose neighbour cannot run keeps the slowdown that the screen gave it."""
        mixes = [job.tenancy and job.tenancy.mix for job in self.placed.campaign.workloads]
        broken = {mix for index, mix in enumerate(mixes) if mix and index not in screened_s}
        whole = [index for index in screened_s if mixes[index] not in broken]
        found = (
            dict(zip(whole, self._rerun(screen.fabric, stage, whole), strict=True))
            if screen
            else {}
        )
        scale = [
            own_s / job.healthy_s for own_s, job in zip(healthy_s, self.healthy[1], strict=True)
        ]
        return {index: step_s * scale[index] for index, step_s in screened_s.items()} | found


def running_slowdown(outage: Outage) -> float | None:
    """Its slowdown, unless it stops a job that is running."""
    return None if any(job.must_restart for job in outage.workloads.values()) else outage.slowdown


def fitted(screen: Screen, jobs: list[ScreenedJob]) -> list[ScreenedJob]:
    """The jobs on that screen's wiring."""
    return [screen.sketch(job).finished(screen.pace) for job in jobs]


def _in_their_positions(whole: Fabric, damaged: Fabric) -> Indices:
    """The damaged fabric's `port_rows`, less any position in which no GPU has a port left."""
    servers, size = damaged.compact.servers, damaged.compact.server_gpus
    gpus = (np.unique(servers.class_of, return_index=True)[1][:, None] * size + range(size)).ravel()
    leaf, gbps = whole.ports.leaf[gpus], whole.ports.gbps[gpus]

    def keys(member: Indices, leaf: Indices, gbps: Indices) -> Indices:
        return (member.astype(np.int64) << 20 | leaf) << 20 | gbps

    members = np.arange(len(gpus), dtype=np.int32)
    held = keys(members.repeat(np.diff(servers.first_row)), servers.leaf, servers.gbps)
    wanted = np.where(leaf == NONE, -1, keys(members[:, None], damaged.node_of[leaf], gbps))
    row = np.minimum(np.searchsorted(held, wanted), len(held) - 1)
    earlier = np.tril(wanted[:, :, None] == wanted[:, None], -1).sum(axis=2)
    is_up = (held[row] == wanted) & (earlier < servers.links[row])
    return np.ascontiguousarray(np.where(is_up, row, EMPTY)[:, is_up.any(axis=0)], np.int32)
