"""Max-min rates solved afresh: the plain twin of pacing's solver and of the replay's."""

import heapq
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.sharing.problem import TOLERANCE, Uses
from fabricsearch.simulate.workload.costs import Floats


class _Claims(NamedTuple):
    """The active variables of each resource, and the sum of their weighted usages."""

    first: NDArray[np.int32]
    variable: NDArray[np.int32]
    appetite: Floats


@kernel
def max_min_rates(uses: Uses, weight: Floats, capacity: Floats) -> Floats:
    """Each variable's rate: 0 if its weight is 0, and infinite if it uses nothing.

    A resource fills at the level (capacity left) / (appetite of its rising variables). Stopping a
    variable never lowers a level, so an entry of the heap is checked only when it comes to the top.
    """
    first, variables, appetite = _claims(uses, weight, len(capacity))
    left, rising = capacity.copy(), first[1:] - first[:-1]
    rate = np.empty(len(weight))
    for variable in range(len(weight)):
        rate[variable] = np.inf if weight[variable] > 0 else 0.0
    heap = [(left[r] / appetite[r], r) for r in range(len(capacity)) if rising[r]]
    heapq.heapify(heap)
    unsettled = len(variables)
    while unsettled:
        queued, full = heapq.heappop(heap)
        if rising[full] == 0:
            continue
        level = max(queued, left[full] / appetite[full])
        if level > queued * (1 + TOLERANCE) and appetite[full] > 0:
            heapq.heappush(heap, (level, full))
            continue
        for claim in range(first[full], first[full + 1]):
            variable = variables[claim]
            if rate[variable] == np.inf:
                rate[variable] = queued * weight[variable]
                for use in range(uses.first[variable], uses.first[variable + 1]):
                    resource = uses.resource[use]
                    left[resource] -= rate[variable] * uses.usage[use]
                    appetite[resource] -= weight[variable] * uses.usage[use]
                    rising[resource] -= 1
                    unsettled -= 1
    return rate


@kernel
def _claims(uses: Uses, weight: Floats, resources: int) -> _Claims:
    ends, appetite = np.zeros(resources + 2, np.int32), np.zeros(resources)
    for variable in range(len(weight)):
        if weight[variable] > 0:
            for use in range(uses.first[variable], uses.first[variable + 1]):
                ends[uses.resource[use] + 2] += 1
                appetite[uses.resource[use]] += weight[variable] * uses.usage[use]
    for resource in range(resources):
        ends[resource + 2] += ends[resource + 1]
    variables = np.empty(ends[-1], np.int32)
    for variable in range(len(weight)):
        if weight[variable] > 0:
            for use in range(uses.first[variable], uses.first[variable + 1]):
                variables[ends[uses.resource[use] + 1]] = variable
                ends[uses.resource[use] + 1] += 1
    return _Claims(ends[:-1], variables, appetite)
