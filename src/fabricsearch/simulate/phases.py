"""From the scores of a wiring's phases to its objectives. Servers import this: it loads no kernel.

Training costs what the GPUs and the fabric cost, over the steps that they run, with both
discounted. So the cost is the orders' present cost, and the step time is the harmonic mean of the
phases' own, weighted by their discounted GPU-hours. A front of these then holds the best buy at
any price of a GPU.
"""

import math
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.phases import weights_of
from fabricsearch.fabric.growth.orders import Order
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, from_units
from fabricsearch.simulate.result import PhaseScore, Result
from fabricsearch.simulate.rounding import rounded

Objectives = tuple[float, float]
"""A step time and a resilience."""
Overall = Callable[[Objectives], Objectives]
"""From one phase's to those of all."""


def overall(campaign: Campaign, phases: Sequence[Objectives]) -> Objectives:
    """No better if any phase's are worse."""
    weights = weights_of(campaign).of_time
    rate = math.fsum(weight / step_s for weight, (step_s, _) in zip(weights, phases, strict=True))
    return 1 / rate, min(resilience for _, resilience in phases)


def phase_score(result: Result, gpus: int) -> PhaseScore:
    """From the result of a phase's wiring in its own campaign, as yet with no order."""
    shared = set(PhaseScore.__struct_fields__).intersection(Result.__struct_fields__)
    return PhaseScore(gpus=gpus, moved_cables=0, **{name: getattr(result, name) for name in shared})


def with_phases(
    result: Result, campaign: Campaign, phases: Sequence[PhaseScore], orders: Sequence[Order]
) -> Result:
    """The last phase's result, with the scores of all. Failures are those of the worst phase."""
    step_s, resilience = overall(campaign, [(p.step_time_s, p.resilience) for p in phases])
    of_rates = [
        (weight * each.step_time_error_s / (each.step_time_s * each.step_time_s))
        for weight, each in zip(weights_of(campaign).of_time, phases, strict=True)
        if each.step_time_error_s is not None
    ]
    # Phases take the same short cuts and draws, so their errors do not cancel.
    error_s = step_s * step_s * math.fsum(of_rates)
    whole = replace(
        result,
        step_time_s=step_s,
        step_time_error_s=error_s if of_rates else None,
        resilience=resilience,
        failure_slowdown=max(filter(None, (p.failure_slowdown for p in phases)), default=None),
        gpus_cut_off=max(each.gpus_cut_off for each in phases),
        phases=tuple(
            replace(each, cost=from_units(order.cost, MONEY_UNITS), moved_cables=order.moved_cables)
            for each, order in zip(phases, orders, strict=True)
        ),
    )
    return rounded(whole)
