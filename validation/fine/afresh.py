"""Score wirings as the final stage does, under draws and hash seeds that no stage uses."""

import math
import statistics

from msgspec.structs import replace

from fabricsearch.simulate.evaluator import Evaluator
from fabricsearch.simulate.fine.final import DRAWS


def score_afresh(evaluator, candidate, seed=0, repeats=1):
    """The mean of so many independent final results, with its errors. No two seeds share a draw.

    It is the failed result if any draw has no route. `workloads` is that of the first.
    """
    results = []
    for place in range(seed * repeats, (seed + 1) * repeats):
        moved = Evaluator(evaluator.campaign, evaluator._spread, (1 + place) * DRAWS)
        results.append(moved.score(candidate, "final"))
        if results[-1].outcome == "failed":
            return results[-1]

    def combined(how, *fields):
        columns = {field: [getattr(one, field) for one in results] for field in fields}
        return {field: how(own) for field, own in columns.items() if None not in own}

    means = combined(statistics.fmean, "step_time_s", "resilience", "failure_slowdown")
    errors = combined(lambda own: math.hypot(*own) / repeats, "step_time_error_s", "failure_error")
    return replace(results[0], **means, **errors)
