"""From each workload's step times to the objectives."""

from collections.abc import Iterable, Sequence
from decimal import Context, Decimal, localcontext

from fabricsearch.campaign.model import Campaign
from fabricsearch.simulate.result import WorkloadScore


def geometric_mean(weighted: Iterable[tuple[float, float]]) -> float:
    """Of (value, weight) pairs. Decimal's logarithms, unlike libm's, are the same everywhere."""
    with localcontext(Context(prec=24)):
        terms = [(Decimal(value), Decimal(weight)) for value, weight in weighted]
        total = sum((weight * value.ln() for value, weight in terms), Decimal())
        return float((total / sum(weight for _, weight in terms)).exp())


def over_workloads(campaign: Campaign, values: Iterable[float]) -> float:
    """The weighted geometric mean of one value for each workload."""
    return geometric_mean(zip(values, (w.weight for w in campaign.workloads), strict=True))


def mean_step_s(campaign: Campaign, scores: Sequence[WorkloadScore]) -> float:
    """The step time objective: over the workloads, and over both placements."""
    share = campaign.cluster.scattered_share
    terms = []
    for workload, score in zip(campaign.workloads, scores, strict=True):
        terms.append((score.packed_s, workload.weight * (1 - share)))
        if score.scattered_s is not None:
            terms.append((score.scattered_s, workload.weight * share))
    return geometric_mean(terms)
