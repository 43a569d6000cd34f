"""A measured all-reduce test, which can be simulated with links of any efficiency."""

from copy import copy
from pathlib import Path
from statistics import fmean

import numpy as np

from fabricsearch.calibration.curves import MODEL_ERROR
from fabricsearch.calibration.nccl_tests import read_all_reduce
from fabricsearch.calibration.ranks import Seating
from fabricsearch.calibration.replica import Replica, file_in
from fabricsearch.campaign.errors import InputError
from fabricsearch.campaign.hardware import MAX_GPUS, Cluster
from fabricsearch.campaign.measurement import Measurement
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import Mix
from fabricsearch.campaign.workload import Model, Workload
from fabricsearch.fabric.floor import floor_of
from fabricsearch.fabric.reach import connectivity
from fabricsearch.fabric.site_names import site_names
from fabricsearch.importing.files import text_of
from fabricsearch.importing.resolve import read_file
from fabricsearch.simulate.fine.pacing.events import Pacer
from fabricsearch.simulate.fine.plan import TaskGraph, step_plan
from fabricsearch.simulate.fine.routes.loads import RoutedJob, Transfers
from fabricsearch.simulate.fine.routes.resources import RoutedFabric
from fabricsearch.simulate.routing.fabric import fabric_of
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.workload.job import Job, Program
from fabricsearch.simulate.workload.replicas import Reduction
from fabricsearch.simulate.workload.step import START, Draft, Send, Stretch, Work
from fabricsearch.simulate.workload.traffic import Gpus, Timing, most_in_a_server

MOST_GROUPS = 1024
_NAME = "all-reduce"
_MOST_TIMED = 32
"""Groups whose ends are timed. The others send all the same."""
_SEEDS, _HASHED_RANKS = (2, 64), 2**14
"""A larger test gets fewer hash seeds, since it averages its own luck."""
_ALIKE = 0.02
"""Sprayed times that differ by less than this share count as the same. Hashes have more luck."""
_TAIL_BYTES_PER_S = 1e5
"""No group is as slow as this."""


class AllReduceRun:
    """Each group of the test's ranks is a ring that goes at its own pace, and no other GPU sends.

    Its time is the mean over the groups, which is what nccl-tests prints.
    """

    def __init__(self, planned: Campaign, given: Measurement, folder: Path | None) -> None:
        text = given.nccl_tests or ""
        if "\n" not in text:
            text = text_of(read_file(file_in(folder, text), otherwise=""), text)
        self.test = test = read_all_reduce(text)
        if len(test.groups) > MOST_GROUPS:
            raise InputError(
                f"it has {len(test.groups):,} groups, and the limit is {MOST_GROUPS:,}"
            )
        domain_gpus = given.gpus_per_server or planned.cluster.gpus_per_server
        seating = Seating(test, planned.cluster, domain_gpus, given.gpus_per_machine)
        ranks = min(len(test.ranks), given.design_gpus or MAX_GPUS)
        model = Model(layers=1, hidden=1, seq_len=1)
        idle = Workload(name=_NAME, gpus=ranks, model=model, global_batch=ranks)
        self.replica = Replica(planned, given, idle, seating.fabric_gpus, folder)
        campaign, candidate = self.replica.campaign, self.replica.candidate
        seating.find_in(site_names(candidate.design, campaign).hosts, campaign.cluster.gpus)
        if seating.fabric_gpus > campaign.cluster.gpus:
            raise InputError(f"design_gpus must be at least {seating.fabric_gpus}, for its hosts")
        self._seating, self._other_cards = seating, seating.other_cards(candidate.wiring.graph)
        groups, size = seating.groups(), campaign.cluster.gpus_per_host
        in_domain = most_in_a_server(groups, seating.domain_gpus)
        self.is_open = (seating.is_uneven or not given.gpus_per_server) and bool(
            (in_domain > most_in_a_server(groups, size)).any()
        )
        """Whether its traffic depends on which hosts shared NVLink, which is not stated."""
        if (in_domain == groups.shape[1]).any():
            self.check_stated()
            raise InputError(
                f"each of its groups must have ranks on two or more servers of {domain_gpus} GPUs, "
                "to cross the fabric"
            )
        cluster = campaign.cluster.varied(
            gpus_per_server=seating.domain_gpus,
            gpus_per_host=size,
            host_gbps=campaign.cluster.host_gbps,
        )
        flows = _flows_per_pair(planned, given, campaign.routing == "ecmp")
        # Only stages send at their own pace, so each group is made one.
        self._staged = idle.varied(parallel={"pp": len(groups)}, flows_per_pair=flows)
        self._seat(groups, cluster)
        forwarding = connectivity(candidate.wiring.compact, campaign).forwarding
        self._fabric = fabric_of(
            candidate.wiring.graph, seating.domain_gpus, forwarding, cluster.port_pairing
        )

    def _seat(self, groups: Gpus, cluster: Cluster) -> None:
        held = groups[:, None], np.full(len(groups), float(self.test.message_bytes))
        self._reduction = Reduction([held], "ring", cluster, is_split=False)
        rings = self._reduction.collective(_NAME, _NAME, Timing.AFTER_PASSES)
        self._job = Job(self._staged, cluster, Program([], {}, 1), (rings,))
        self._transfers = Transfers(self._job, floor_of(self.replica.campaign))
        timed = min(len(groups), _MOST_TIMED)
        self._plans = [self._plan(index * len(groups) // timed) for index in range(timed)]

    def check_cards(self, link_efficiency: float, time_s: float) -> None:
        """Raise InputError if other cards that it may have had would not take that time."""
        alike = MODEL_ERROR if self.replica.campaign.routing == "ecmp" else _ALIKE
        for cards in self._other_cards:
            moved = copy(self)
            try:
                moved._seat(self._seating.groups(cards), self._job.cluster)
                moved_s = moved.time_s(link_efficiency)
            except InputError:
                continue  # The test could not have run on those.
            if abs(moved_s / time_s - 1) > alike:
                raise self._seating.unknown_cards("they share the fabric differently")

    def check_stated(self) -> None:
        """Raise InputError if it `is_open`."""
        if self.is_open:
            cluster = self.replica.campaign.cluster
            raise InputError(
                "its output does not say which hosts shared NVLink; state the test's "
                f"gpus_per_server: {cluster.gpus_per_server} if it filled whole servers, "
                f"{cluster.gpus_per_host} if it ran with NCCL_MNNVL_ENABLE=0, or else the GPUs of "
                "its hosts in each NVLink domain. If those differ, give a cable list that names "
                "its hosts too, or test as many hosts of each"
            )

    def with_latency(self, nccl_latency: float) -> "AllReduceRun":
        """The same test, if NCCL's steps have so many times their usual latency."""
        changed, cluster = copy(self), self._job.cluster.with_derived(nccl_latency=nccl_latency)
        changed._seat(self._seating.groups(), cluster)
        return changed

    def latency_s(self) -> float:
        """The slowest group waits so long for all its steps, whatever they carry."""
        [(_, steps)] = self._job.collectives[0].rounds
        return steps * float(self._routed(1.0).loads(0).latency_s.max())

    def time_s(self, link_efficiency: float) -> float:
        """The mean over its groups, and over hash seeds."""
        routed = self._routed(link_efficiency)
        seeds = max(_SEEDS[0], min(_SEEDS[1], _HASHED_RANKS // len(self.test.ranks)))
        pacers = map(Pacer, map(routed.loads, range(seeds if routed.hashed_hops.any() else 1)))
        ends_s = (pacer.pace(plan, self.test.time_s) for pacer in pacers for plan in self._plans)
        return fmean(each.step_s for each in ends_s) - self._tail_s

    def _routed(self, link_efficiency: float) -> RoutedJob:
        cluster, fabric = self._job.cluster.varied(link_efficiency=link_efficiency), self._fabric
        hashed, detours = self.replica.campaign.routing == "ecmp", self.replica.candidate.detours
        routed = RoutedJob(
            RoutedFabric(fabric.network, fabric.ports, cluster, hashed, NONE, detours),
            self._transfers,
        )
        if routed.stranded and cluster.nic_failover == "port":
            raise InputError("no switches of its design join two neighbours in one of its rings")
        return routed

    @property
    def _tail_s(self) -> float:
        return self.test.message_bytes / _TAIL_BYTES_PER_S

    def _plan(self, timed: int) -> TaskGraph:
        """All groups send. One then waits for so long that the step's end tells its own."""
        draft, groups = Draft(), range(len(self.test.groups))
        works = (Work(g, (self._reduction.stretch(g, Send(_NAME, _NAME)),)) for g in groups)
        ends = draft.add(draft.numbers(works), START)
        draft.add(draft.numbers([Work(timed, (Stretch(self._tail_s),))]), ends[timed])
        return step_plan(self._job, draft.step(ends))


def _flows_per_pair(planned: Campaign, given: Measurement, is_hashed: bool) -> int:
    """The test is taken to have had the settings of NCCL that its workload has, or all have."""
    jobs = [each for each in planned.workloads if not isinstance(each, Mix)]
    own = [each for each in jobs if each.name == given.workload] or jobs
    counts = {each.flows_per_pair for each in own}
    if is_hashed and len(counts) > 1:
        raise InputError("state the workload whose flows_per_pair the test had, since they differ")
    return min(counts)
