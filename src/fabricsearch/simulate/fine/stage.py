"""Score a wiring in the fine stage: every workload, placement and failure, over enough seeds."""

import math
from collections.abc import Sequence
from itertools import zip_longest
from typing import NamedTuple

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.workload import Workload
from fabricsearch.simulate.fine.blocks import Blocks, server_blocks
from fabricsearch.simulate.fine.events import simulate
from fabricsearch.simulate.fine.loads import RoutedFabric, RoutedJob
from fabricsearch.simulate.fine.plan import step_plan, transfers
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.routing.network import Network
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.workload.compose import step_time_s
from fabricsearch.simulate.workload.job import SCATTERED, place_job

TARGET_ERROR = 0.001
"""Seeds are added until the step time's standard error is below this share of it."""
FEWEST_SEEDS, FIRST_SEEDS, MOST_SEEDS = 3, 24, 256
# Work is counted in hashed flows, so that the number of seeds does not depend on the machine.
_FIRST_WORK, _MOST_WORK = 8_000_000, 80_000_000
_WORK_PER_TASK, _RESOURCES_PER_WORK = 30, 10


class FineTimes(NamedTuple):
    """The scores of each workload, in the campaign's order."""

    workloads: tuple[WorkloadScore, ...]
    relative_error: float
    """The standard error of their geometric mean, over that mean."""


class PlannedJob:
    """A placed workload as the fine stage needs it, whatever the wiring."""

    def __init__(self, workload: Workload, cluster: Cluster, shuffle: int | None = None) -> None:
        job = place_job(workload, cluster, shuffle)
        self.flows_per_pair = workload.flows_per_pair
        self.plan = step_plan(job)
        self.least_s = step_time_s(job)
        self.transfers: list[Blocks] = [
            server_blocks(traffic, cluster.gpus_per_server) for traffic in transfers(job)
        ]


class _Run:
    """One job on one fabric, and its step time under each seed so far."""

    def __init__(
        self, job: PlannedJob, fabric: RoutedFabric, campaign: Campaign, seed: int
    ) -> None:
        self._job, self._first_seed = job, seed
        self._routed = RoutedJob(fabric, job.transfers, campaign.routing, job.flows_per_pair)
        self.times_s: list[float] = []
        work = self._routed.hashed_flows + _WORK_PER_TASK * len(job.plan.size)
        work += len(job.transfers) * fabric.varying // _RESOURCES_PER_WORK
        first = min(max(FEWEST_SEEDS, _FIRST_WORK // work), FIRST_SEEDS)
        self._most = min(max(first, _MOST_WORK // work), MOST_SEEDS)
        self._add_seeds(first if self._routed.hashed_flows else 1)

    def refine(self, allowed_variance: float) -> None:
        """Add seeds, a half more at a time, until the mean is close enough or the cap is met."""
        while self.variance() > allowed_variance and len(self.times_s) < self._most:
            self._add_seeds(min(len(self.times_s) // 2, self._most - len(self.times_s)))

    def variance(self) -> float:
        """Of the mean, over its square."""
        count, mean_s = len(self.times_s), _mean(self.times_s)
        deviations = [(time_s - mean_s) / mean_s for time_s in self.times_s]
        return math.fsum(each * each for each in deviations) / (count * max(1, count - 1))

    def _add_seeds(self, count: int) -> None:
        for _ in range(count):
            loads = self._routed.loads(self._first_seed + len(self.times_s))
            self.times_s.append(simulate(self._job.plan, loads, self._job.least_s))


class FineStage:
    """Build one for a campaign, and score any number of wirings with it."""

    def __init__(self, campaign: Campaign, shuffle: int = SCATTERED) -> None:
        self._campaign = campaign
        share, total = campaign.cluster.scattered_share, sum(w.weight for w in campaign.workloads)
        placements = [(None, 1 - share), (shuffle, share)][: 2 if share else 1]
        self._jobs = [
            (PlannedJob(workload, campaign.cluster, placed), weight * workload.weight / total)
            for placed, weight in placements
            for workload in campaign.workloads
        ]

    def times(
        self, network: Network, ports: Ports, key: str, failures: Sequence[Sequence[int]]
    ) -> FineTimes:
        """`failures` has the network nodes to fail for each workload: none, if one cuts off.

        The seeds follow from `key`. Each run may add to the variance in proportion to its weight
        in the step time, and passes on what it does not need.
        """
        healthy = RoutedFabric(network, ports, self._campaign.cluster)
        seeds = [int(key[:12], 16) + index * MOST_SEEDS for index in range(len(self._jobs))]
        times_s, variance, weight_left = [], 0.0, 1.0
        for (job, weight), seed in zip(self._jobs, seeds, strict=True):
            run = _Run(job, healthy, self._campaign, seed)
            target = TARGET_ERROR * TARGET_ERROR
            if weight:
                run.refine(max(target, (target - variance) / max(weight, weight_left)) / weight)
            variance += weight * weight * run.variance()
            weight_left -= weight
            times_s.append(run.times_s)
            del run
        del healthy

        failure_s: dict[int, float] = {}
        for node in sorted({node for nodes in failures for node in nodes}):
            fabric = RoutedFabric(network, ports, self._campaign.cluster, node)
            for index in (index for index, nodes in enumerate(failures) if node in nodes):
                failed_s = _Run(self._jobs[index][0], fabric, self._campaign, seeds[index]).times_s
                failure_s[index] = max(failure_s.get(index, 0), _paired(failed_s, times_s[index]))
        means_s, count = [*map(_mean, times_s)], len(failures)
        scores = (
            WorkloadScore(packed_s, scattered_s, failure_s.get(index))
            for index, (packed_s, scattered_s) in enumerate(
                zip_longest(means_s[:count], means_s[count:])
            )
        )
        return FineTimes(tuple(scores), math.sqrt(variance))


def _paired(failed_s: list[float], healthy_s: list[float]) -> float:
    """The healthy mean, plus what the failure adds under the same seeds. It never helps."""
    added_s = _mean(failed_s) - _mean(healthy_s[: len(failed_s)])
    return _mean(healthy_s) + max(0.0, added_s)


def _mean(values: list[float]) -> float:
    return math.fsum(values) / len(values)
