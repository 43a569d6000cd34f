"""Score a wiring in the fine stage: every workload, placement and failure, over enough seeds."""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import cache, partial
from itertools import zip_longest
from typing import NamedTuple, TypeVar

from fabricsearch.campaign.model import Campaign
from fabricsearch.simulate.fine.lengths import Lengths, step_lengths
from fabricsearch.simulate.fine.routes.loads import RoutedJob, Transfers
from fabricsearch.simulate.fine.routes.resources import RoutedFabric
from fabricsearch.simulate.fine.runs import MOST_SEEDS, Aim, Run
from fabricsearch.simulate.memory import give_back
from fabricsearch.simulate.pieces import Spread, divisible, in_turn
from fabricsearch.simulate.result import WorkloadScore
from fabricsearch.simulate.routing.network import NONE, Network
from fabricsearch.simulate.routing.ports import Ports
from fabricsearch.simulate.workload.job import SCATTERED, place_job
from fabricsearch.simulate.workload.traffic import shuffled_gpus

T = TypeVar("T")

HEALTHY, FAILED = Aim(0.001, 0.3, 0.8), Aim(0.002, 0.05, 0.3)
"""For the step time, and for that with a switch down."""
WORST, _WORST_ROUNDS = Aim(0.002, 1.0, 2.0), 2
"""For the worst failure, where resilience rests on it, and for the next if that then looks worse.
A few seeds can all miss its rare collisions, and then show too small an error."""
_AS_BAD = 0.003
"""A failure that is not worse than the likeliest by this share, over the root of its workload's
weight, is not looked into."""
_LEAST_PACKED = 0.25
"""Of its workload's weight: the least that a packed run counts for, as failures meet it."""
_RUN_S, _MESSAGE_S = 0.08, 1.5e-8
_MANY_LEAVES = 3000
"""With more, a run needs the memory that the screen and earlier runs have left."""


class FineTimes(NamedTuple):
    """The scores of each workload, in the campaign's order."""

    workloads: tuple[WorkloadScore, ...]
    relative_error: float
    """The standard error of their geometric mean, over that mean."""
    failure_error: float
    """The same, each with its worst switch down."""


class Part(NamedTuple):
    """One run. Jobs are the workloads packed, and then the same scattered."""

    node: int
    """The one that is down, or NONE."""
    job: int
    least_paced_s: float = 0.0
    """If pacing is below this, the run is of no interest."""
    is_worst: bool = False
    """Whether it gets the seeds of `WORST`."""


class Outcome(NamedTuple):
    """A run's mean time, which is 0 if it was of no interest."""

    step_s: float
    paced_s: float
    error: float = 0.0
    """Of its seeds."""
    short_cut_error: float = 0.0


def _error_of_mean(weights: Sequence[float], outcomes: Sequence[Outcome]) -> float:
    weighed = list(zip(weights, outcomes, strict=True))
    errors = [weight * outcome.error for weight, outcome in weighed]
    # Short cuts nearly always err the same way, so theirs do not cancel between runs.
    errors.append(math.fsum(weight * outcome.short_cut_error for weight, outcome in weighed))
    return math.sqrt(math.fsum(error * error for error in errors))


class FineStage:
    """Build one for a campaign, and score any number of wirings with it."""

    def __init__(self, campaign: Campaign, shuffle: int = SCATTERED, spread: Spread = in_turn):
        self.campaign, self._shuffle, self.spread = campaign, shuffle, spread
        share, workloads = campaign.cluster.scattered_share, campaign.workloads
        total = math.fsum(workload.weight for workload in workloads)
        self.workload_weights = [workload.weight / total for workload in workloads]
        parts = [1 - share, share][: 2 if share else 1]
        self.weights = [part * weight for part in parts for weight in self.workload_weights]
        # A machine that helps with one run plans only that job.
        self.planned = cache(self._planned)

    def times(
        self,
        network: Network,
        ports: Ports,
        key: str,
        failures: Sequence[Mapping[int, float]],
        survives: bool = True,
    ) -> FineTimes:
        """`failures` has the network nodes to fail for each workload. None may cut GPUs off.

        Each comes with the slowdown expected of it, and is skipped if the first with the greatest
        proves as bad. The seeds follow from `key`. Resilience rests on the worst failure only if
        the wiring `survives` any switch.
        """
        site, count = Recheck(self, network, ports, key), len(failures)
        healthy = [Part(NONE, job) for job in range(len(self.weights))]
        likeliest = [
            Part(max(by, key=by.__getitem__), job) for job, by in enumerate(failures) if by
        ]
        found = self._outcomes(site, healthy + likeliest)
        means_s, others = [found[part].step_s for part in healthy], []
        for part in likeliest:
            step_s, paced_s = found[part][:2]
            # Where replays correct pacing by much, it may also rank failures wrongly.
            as_bad = 1 + _AS_BAD / math.sqrt(self.workload_weights[part.job])
            least_s = as_bad * (paced_s - abs(step_s - paced_s) / 2)
            others += [
                Part(node, part.job, least_s)
                for node, slowdown in failures[part.job].items()
                if node != part.node and slowdown * means_s[part.job] > as_bad * step_s
            ]
        found |= self._outcomes(site, others)
        worst = self._worst(site, found, _WORST_ROUNDS * survives)
        failure_s = {part.job: worst[part.job].step_s for part in likeliest}
        pairs_s = enumerate(zip_longest(means_s[:count], means_s[count:]))
        scores = tuple(WorkloadScore(*pair_s, failure_s.get(job)) for job, pair_s in pairs_s)
        error = _error_of_mean(self.weights, [found[part] for part in healthy])
        return FineTimes(scores, error, _error_of_mean(self.workload_weights, worst))

    def _worst(self, site: "Recheck", found: dict[Part, Outcome], rounds: int) -> list[Outcome]:
        """Each workload's slowest packed run. One that missed its aim is run with more seeds."""
        worst = [found[Part(NONE, job)] for job in range(len(self.workload_weights))]
        left = sorted((p for p in found if p.node != NONE), key=found.__getitem__)
        for _ in range(max(1, rounds)):
            slowest, again = {part.job: part for part in left}, []
            for job, part in slowest.items():
                left.remove(part)
                is_rough = found[part].error * math.sqrt(self.workload_weights[job]) > WORST.error
                if rounds and is_rough and found[part] > worst[job]:
                    again.append(Part(part.node, job, is_worst=True))
                else:
                    worst[job] = max(worst[job], found[part])
            for part, outcome in self._outcomes(site, again).items():
                worst[part.job] = max(worst[part.job], outcome)
        return worst

    def _outcomes(self, site: "Recheck", parts: list[Part]) -> dict[Part, Outcome]:
        """Parts with the same node down follow each other, and so share its paths."""
        workloads, parts = self.campaign.workloads, sorted(parts)
        each_s = _RUN_S + _MESSAGE_S * max(one.gpus * one.parallel.ep for one in workloads)
        return dict(zip(parts, self.spread(site.run, parts, each_s), strict=True))

    def _planned(self, job: int) -> tuple[Lengths, Transfers]:
        cluster, workloads = self.campaign.cluster, self.campaign.workloads
        if job < len(workloads):
            packed = place_job(workloads[job], cluster)
            return step_lengths(packed), Transfers(packed)
        (lengths, transfers), size = self.planned(job - len(workloads)), cluster.gpus_per_server
        return lengths, transfers.shuffled(shuffled_gpus(cluster, self._shuffle)[::size] // size)


class Recheck:
    """One wiring's runs. Each depends only on the wiring, its key and its `Part`."""

    def __init__(self, stage: FineStage, network: Network, ports: Ports, key: str) -> None:
        self._stage, self._network, self._ports, self._key = stage, network, ports, key
        self._fabric: RoutedFabric | None = None

    @divisible
    def run(self, part: Part) -> Outcome:
        """Route a job, and add seeds until its error is small enough."""
        stage, (node, job, least_paced_s, is_worst) = self._stage, part
        workload = job % len(stage.campaign.workloads)
        aim, weight = WORST if is_worst else FAILED, stage.workload_weights[workload]
        if node == NONE:
            aim, weight = (
                HEALTHY,
                max(stage.weights[job], _LEAST_PACKED * weight * (job == workload)),
            )
        if self._network.leaves > _MANY_LEAVES:
            give_back()
        lengths, transfers = stage.planned(job)
        routed = self._marked(lambda: RoutedJob(self._without(node), transfers))
        seed = int(self._key[:12], 16) + job * MOST_SEEDS
        begin = partial(self._marked, lambda: Run(lengths, routed, seed, weight))
        if least_paced_s and begin().refine(aim, least_paced_s).mean_s < least_paced_s:
            return Outcome(0.0, 0.0)
        run = begin()  # Afresh, since that look may have spent all the seeds' work on pacing.
        self._marked(run.replay_first)
        found = run.refine(aim)
        return Outcome(found.mean_s, run.paced().mean_s, found.error, run.short_cut_error())

    def _marked(self, step: Callable[[], T]) -> T:
        """The end of a part shows that a long run is getting on."""
        [outcome] = self._stage.spread(lambda _: step(), [None])
        return outcome

    def _without(self, node: int) -> RoutedFabric:
        if not self._fabric or self._fabric.failed != node:
            self._fabric, campaign = None, self._stage.campaign
            hashed = campaign.routing == "ecmp"
            self._fabric = RoutedFabric(self._network, self._ports, campaign.cluster, hashed, node)
        return self._fabric
