"""From each workload's step times to the objectives."""

import math
from collections.abc import Iterable, Sequence
from functools import lru_cache

from msgspec.structs import replace

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.layout import Placement
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.traffic import AnyWorkload
from fabricsearch.simulate.result import WorkloadScore

_LN_2, _ROOT_HALF = 0.6931471805599453, 0.7071067811865476
_ODD_INVERSES = [1 / n for n in range(21, 0, -2)]
_FACTORIAL_INVERSES = [1 / math.factorial(n) for n in range(14, -1, -1)]


def geometric_mean(weighted: Iterable[tuple[float, float]]) -> float:
    """Of (value, weight) pairs. It has the same bits everywhere, which libm does not promise."""
    pairs = list(weighted)
    first = pairs[0][0]
    total = math.fsum(weight * _ln(value / first) for value, weight in pairs[1:])
    return first * _exp(total / math.fsum(weight for _, weight in pairs)) if total else first


def over_workloads(campaign: Campaign, values: Iterable[float]) -> float:
    """The weighted geometric mean of one value for each workload."""
    return geometric_mean(zip(values, (w.weight for w in campaign.workloads), strict=True))


def placement_shares(cluster: Cluster) -> dict[Placement, float]:
    """The weight in step time of the packed placement, which may be 0, and of each that has any."""
    drained = cluster.drained_share if cluster.hosts_out else 0.0
    others: dict[Placement, float] = {"scattered": cluster.scattered_share, "drained": drained}
    packed = max(0.0, 1 - cluster.scattered_share - drained)
    return {"packed": packed, **{kind: share for kind, share in others.items() if share}}


def steps_by_placement(score: WorkloadScore) -> dict[Placement, float]:
    """A placement that was not scored has the packed step."""
    packed_s = score.packed_s
    scattered_s, drained_s = score.scattered_s or packed_s, score.drained_s or packed_s
    return {"packed": packed_s, "scattered": scattered_s, "drained": drained_s}


def mean_step_s(campaign: Campaign, scores: Sequence[WorkloadScore]) -> float:
    """The step time objective: over the workloads, and over the placements."""
    shares = placement_shares(campaign.cluster)
    return geometric_mean(
        (steps_by_placement(score)[kind], workload.weight * share)
        for workload, score in zip(campaign.workloads, scores, strict=True)
        for kind, share in shares.items()
    )


def named_scores(campaign: Campaign, scores: Sequence[WorkloadScore]) -> dict[str, WorkloadScore]:
    """As a result has them, for a campaign `with_tenants`. A mix is the mean of its tenants."""
    jobs = list(zip(campaign.workloads, scores, strict=True))
    named, shares = {job.name: score for job, score in jobs}, placement_shares(campaign.cluster)
    if not any(job.tenancy for job in campaign.workloads):
        return named

    def step_s(score: WorkloadScore) -> float:
        return geometric_mean((steps_by_placement(score)[kind], shares[kind]) for kind in shares)

    found: dict[str, WorkloadScore] = {}
    for index, (job, score) in enumerate(jobs):
        if not (tenancy := job.tenancy):
            found[job.name] = score
            continue
        if not tenancy.place:
            found[tenancy.mix] = _mean_of(jobs[index : index + len(tenancy.shares)])
        for name, member in tenancy.members.items():
            found[name] = replace(score, slowdown=step_s(score) / step_s(named[member]))
    return found


def _mean_of(tenants: Sequence[tuple[AnyWorkload, WorkloadScore]]) -> WorkloadScore:
    weights = [job.gpus for job, _ in tenants]
    rows = ((s.packed_s, s.scattered_s, s.failure_s, s.drained_s) for _, s in tenants)
    packed_s, *others_s = (
        geometric_mean(zip(own_s, weights, strict=True)) if all(own_s) else None
        for own_s in zip(*rows, strict=True)
    )
    return WorkloadScore(packed_s or 0.0, others_s[0], others_s[1], others_s[2])


@lru_cache(maxsize=64)
def _ln(value: float) -> float:
    """By the series of 2 atanh((m - 1) / (m + 1)), for the mantissa m that is nearest 1.

    A screen asks again as it learns more of a wiring, mostly for the same values.
    """
    mantissa, exponent = math.frexp(value)
    if mantissa < _ROOT_HALF:
        mantissa, exponent = 2 * mantissa, exponent - 1
    ratio = (mantissa - 1) / (mantissa + 1)
    return exponent * _LN_2 + 2 * ratio * _polynomial(_ODD_INVERSES, ratio * ratio)


def _exp(value: float) -> float:
    exponent = round(value / _LN_2)
    return math.ldexp(_polynomial(_FACTORIAL_INVERSES, value - exponent * _LN_2), exponent)


def _polynomial(highest_first: list[float], value: float) -> float:
    total = 0.0
    for coefficient in highest_first:
        total = total * value + coefficient
    return total
