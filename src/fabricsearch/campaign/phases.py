"""What follows from a campaign's phases: their jobs, and the weights of their costs and times."""

from collections.abc import Iterable, Iterator
from decimal import Context, Decimal, localcontext
from functools import lru_cache
from itertools import islice, pairwise
from math import gcd
from operator import attrgetter
from typing import NamedTuple

from fabricsearch.campaign.checks import check_workload
from fabricsearch.campaign.derive import derive_job
from fabricsearch.campaign.errors import Problem
from fabricsearch.campaign.fields import MAX_COUNT
from fabricsearch.campaign.growth import Growth, Phase
from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.tenants import fits
from fabricsearch.campaign.traffic import AnyWorkload, Mix, kind_of
from fabricsearch.campaign.workload import Workload

_LEAST_RATE = Decimal("1e-15")
_SHORTEST_MONTHS = 0.01
_MOST_IDLE = 1 / 8
"""Of its replicas, what a job gives up to keep its stages' places in servers of several hosts."""
_TOO_LARGE = (
    "even with fewer replicas; raise it, or lower the workload's pp or ep",
    "whose random pairs take two hosts; raise it",
    "whose members each take whole servers; raise it",
)
"""By `kind_of` workload."""


class Weights(NamedTuple):
    """They are worked out in decimals, which have the same digits on every machine."""

    of_cost: tuple[Decimal, ...]
    """What one unit of money, paid at the start of each phase, is worth at the first."""
    of_time: tuple[float, ...]
    """Each phase's share of the discounted GPU-hours."""


def weights_of(campaign: Campaign) -> Weights:
    """The weights of a campaign's phases. It must have some."""
    return _weights(campaign.cluster.phases, campaign.growth)


@lru_cache(maxsize=256)
def _weights(phases: tuple[Phase, ...], growth: Growth) -> Weights:
    with localcontext(Context()):
        years = [
            Decimal(months) / 12 for months in (*(p.months for p in phases), growth.life_months)
        ]
        rate = Decimal(repr(growth.discount_rate))
        worth = [(1 + rate) ** -each for each in years]
        # The integral of the worth over a span is in proportion to its fall.
        spans = [
            abs(end - start) for start, end in pairwise(worth if rate > _LEAST_RATE else years)
        ]
        hours = [phase.gpus * span for phase, span in zip(phases, spans, strict=True)]
        return Weights(tuple(worth[:-1]), tuple(float(each / sum(hours)) for each in hours))


def discounted_gpus(campaign: Campaign) -> float:
    """The GPUs, each counted at the worth of the money that buys it. Without phases, all."""
    if not (phases := campaign.cluster.phases):
        return campaign.cluster.gpus
    added = (now - before for before, now in pairwise([0, *(phase.gpus for phase in phases)]))
    worth = weights_of(campaign).of_cost
    return float(sum(gpus * each for gpus, each in zip(added, worth, strict=True)))


def phase_campaigns(campaign: Campaign) -> list[Campaign]:
    """Each phase as a campaign of its own, with its GPUs and the jobs that fit them."""
    clusters = (_cluster_in(campaign.cluster, phase) for phase in campaign.cluster.phases)
    return [campaign.varied(cluster=own, workloads=_jobs_in(campaign, own)) for own in clusters]


def _jobs_in(
    campaign: Campaign, cluster: Cluster, is_stored: bool = True
) -> list[AnyWorkload | None]:
    """None stands for one that cannot fit. The members of a mix must fit side by side.

    One that `is_stored` may have been accepted with equal members that share servers.
    """
    final_gpus, crowded = campaign.cluster.gpus, set[str]()
    while True:
        jobs = [_fitted(w, final_gpus, cluster, w.name in crowded) for w in campaign.workloads]
        if not all(jobs) or not any(isinstance(job, Mix) for job in jobs):
            return jobs
        own = campaign.varied(cluster=cluster, workloads=jobs)
        tight = [job for job in jobs if isinstance(job, Mix) and not fits(job, own)]
        if (members := {name for mix in tight for name in mix.together}) <= crowded:
            unfit = [mix for mix in tight if not fits(mix, own, may_straddle=is_stored)]
            return [None if job in unfit else job for job in jobs]
        crowded |= members


def _cluster_in(cluster: Cluster, phase: Phase) -> Cluster:
    return cluster.varied(gpus=phase.gpus, phases=None)


def _fitted(
    workload: AnyWorkload, final_gpus: int, cluster: Cluster, must_shrink: bool = False
) -> AnyWorkload | None:
    """Unless it fits as it is, it keeps its share of the GPUs, with fewer copies or replicas."""
    sizes: Iterable[AnyWorkload]
    if isinstance(workload, Mix):
        return workload
    if isinstance(workload, Workload) and len(workload.rivals) > 1:
        alone = {each: workload.alone_in(each) for each in workload.rivals}
        fitted = {n: _fitted(job, final_gpus, cluster, must_shrink) for n, job in alone.items()}
        jobs = {layout: job for layout, job in fitted.items() if isinstance(job, Workload)}
        if len(jobs) < len(fitted):
            return None
        batch = max(job.global_batch for job in jobs.values())
        return _largest([_with_batch(jobs[each], batch, cluster) for each in workload.layouts])
    if isinstance(workload, Workload):
        most_gpus = workload.gpus * cluster.gpus // final_gpus
        sizes = _smaller(workload, most_gpus, cluster)
    else:
        sizes = workload, workload.scaled(cluster, final_gpus)
    sizes = islice(sizes, must_shrink, None)
    return next((job for job in sizes if not any(check_workload(0, job, cluster))), None)


def _with_batch(job: Workload, batch: int, cluster: Cluster) -> Workload:
    """A layout that leaves more GPUs idle than its rivals must still do as much work as they."""
    unit = job.parallel.dp * job.micro_batch * job.parallel.ways
    if (nearest := round(batch / unit) * unit) <= job.global_batch or batch == job.global_batch:
        return job
    busier = derive_job(job.varied(global_batch=min(nearest, MAX_COUNT)), job.gpus)
    return job if any(check_workload(0, busier, cluster)) else busier


def _largest(jobs: list[Workload]) -> Workload:
    """Layouts may shrink to unlike sizes. This has those that keep the most GPUs."""
    size = attrgetter("gpus", "copies", "global_batch")
    largest = max(jobs, key=size)
    layouts = [job.parallel for job in jobs if size(job) == size(largest)]
    return derive_job(largest.varied(parallel=layouts), largest.gpus)


def _smaller(workload: Workload, most_gpus: int, cluster: Cluster) -> Iterator[Workload]:
    """Each replica keeps its batch, so that all phases' steps have the same computation.

    Sizes come first at which stages begin where they did in a host, and so keep to their rails.
    Some wirings have a rail for each GPU of a rack, which is worth a few idle GPUs more.
    """
    yield workload
    parallel, of_copy = workload.parallel, workload.gpus // workload.copies
    if copies := most_gpus // of_copy:
        yield derive_job(workload.varied(copies=copies, gpus=copies * of_copy), most_gpus)
    of_replica, batch = of_copy // parallel.dp, workload.micro_batches * workload.micro_batch
    most = min(parallel.dp, most_gpus // of_replica)

    def shifts_in(gpus: int, dp: int) -> bool:
        return dp * parallel.tp * parallel.cp % gcd(of_copy // parallel.pp, gpus) > 0

    def drawbacks(dp: int) -> tuple[bool, bool]:
        in_server = shifts_in(cluster.gpus_per_server, dp) or dp < most * (1 - _MOST_IDLE)
        return shifts_in(cluster.gpus_per_host, dp), in_server

    for dp in sorted(range(most, 0, -1), key=drawbacks):
        fewer = {"dp": dp, "fsdp": min(parallel.fsdp, parallel.cp * dp)}
        sizes = {"copies": 1, "gpus": dp * of_replica, "global_batch": min(dp * batch, MAX_COUNT)}
        yield workload.varied(parallel=fewer, **sizes)


def check_phases(campaign: Campaign) -> Iterator[Problem]:
    """They grow by whole racks, end with the whole cluster, and can each run every workload."""
    cluster, phases, path = campaign.cluster, campaign.cluster.phases, ("cluster", "phases")
    rack = cluster.gpus_per_server * cluster.servers_per_rack
    if len(phases) < 2:
        yield from [Problem(path, "needs two or more phases; add one, or leave it out")] * len(
            phases
        )
        return
    last = len(phases) - 1
    if phases[0].months:
        yield Problem((*path, 0, "months"), "must be 0, as months count from the first phase")
    if phases[last].gpus != cluster.gpus:
        text = f"the last phase has the whole cluster; make it cluster.gpus ({cluster.gpus})"
        yield Problem((*path, last, "gpus"), text)
    if phases[last].months + _SHORTEST_MONTHS > (life := campaign.growth.life_months):
        yield Problem((*path, last, "months"), f"must be less than growth.life_months ({life:g})")
    for index, (phase, later) in enumerate(pairwise(phases)):
        if later.months < phase.months + _SHORTEST_MONTHS:
            text = f"must be given, and later than the phase before ({phase.months:g})"
            yield Problem((*path, index + 1, "months"), text)
        if phase.gpus >= min(later.gpus, cluster.gpus):
            yield Problem((*path, index, "gpus"), "must be fewer than the next phase's GPUs in all")
        elif phase.gpus % rack or phase.gpus < 2:
            text = f"{phase.gpus} must be whole racks of {rack} GPUs; the next is"
            yield Problem((*path, index, "gpus"), f"{text} {(phase.gpus // rack + 1) * rack}")
        else:
            jobs = _jobs_in(campaign, _cluster_in(cluster, phase), is_stored=False)
            for workload in (
                own for own, job in zip(campaign.workloads, jobs, strict=True) if not job
            ):
                text = f"{phase.gpus} is too few for workload {workload.name!r}, "
                yield Problem((*path, index, "gpus"), text + _TOO_LARGE[kind_of(workload)])
