"""Give equal wirings equal scores.

A re-check sums its times in an order that depends on the wiring, which moves their last bits.
Fronts and shortlists compare scores exactly, so those bits would make a dearer equal look faster.
"""

from msgspec.structs import replace

from fabricsearch.simulate.result import RECHECKS, Result

_DIGITS, _SLOWDOWN_DECIMALS = 10, 12


def rounded(result: Result) -> Result:
    """A re-check with its objectives rounded, far below their errors. Other results are kept.

    A resilience that counts the GPUs that are cut off is exact already.
    """
    step_s, resilience, slowdown = result.step_time_s, result.resilience, result.failure_slowdown
    if result.stage not in RECHECKS or step_s is None or resilience is None:
        return result
    return replace(
        result,
        step_time_s=float(f"{step_s:.{_DIGITS}g}"),
        resilience=round(resilience, _DIGITS) if resilience > 0 else resilience,
        failure_slowdown=slowdown and round(slowdown, _SLOWDOWN_DECIMALS),
    )
