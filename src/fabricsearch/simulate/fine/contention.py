"""What the transfers ask of the fabric, and a table of the resources that they could overload."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.lanes import SINGLES
from fabricsearch.simulate.maxmin import Uses
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.workload.costs import Floats

OVERLOAD = 1.002
"""A resource is watched once the paces would load it this much."""
_MOST_USAGES = 1 << 23


class Loads(NamedTuple):
    """What one step of each transfer asks of the fabric, under one hash seed."""

    busy_s: Uses
    """How long it occupies each resource."""
    resources: int
    sender_bytes: Floats
    """All that one GPU sends."""
    latency_s: Floats


class Contention(NamedTuple):
    """The resources that transfers running together could overload."""

    alone_s: Floats
    """A step of each transfer, with the fabric to itself."""
    weight: Floats
    """Every sender weighs the same, so this is the pace at which each sends a byte a second."""
    usage: NDArray[np.float32]
    """At pace 1, indexed by transfer and contended resource. Rows are padded to whole vectors."""
    span: Indices
    """For each transfer, a range of columns outside which its usage is 0."""
    resource: NDArray[np.intp]
    """Of each column."""


def contention_of(loads: Loads) -> Contention:
    """If the table of usages would pass 32 MB, it keeps only the busiest resources."""
    transfers = len(loads.latency_s)
    alone_s, together = np.zeros(transfers), np.zeros(loads.resources)
    _measure(loads.busy_s, alone_s, together)
    contended, most = np.flatnonzero(together > OVERLOAD), _MOST_USAGES // transfers
    if len(contended) > most:
        contended = np.sort(np.argsort(-together, kind="stable")[:most])
    column = np.full(loads.resources, NONE, np.int32)
    column[contended] = np.arange(len(contended))
    contention = Contention(
        alone_s,
        alone_s / loads.sender_bytes,
        np.zeros((transfers, -(-len(contended) // SINGLES) * SINGLES), np.float32),
        np.empty((transfers, 2), np.int32),
        contended,
    )
    _tabulate(loads.busy_s, column, contention)
    return contention


@kernel
def peak_loads(loads: Loads, contention: Contention, checked: NDArray[np.float32]) -> Floats:
    """Each resource's greatest load, under a lone transfer or as `checked` has it by column."""
    (first, resource, seconds), peak = loads.busy_s, np.zeros(loads.resources)
    for column, contended in enumerate(contention.resource):
        peak[contended] = checked[column]
    for transfer, alone_s in enumerate(contention.alone_s):
        for use in range(first[transfer], first[transfer + 1]):
            peak[resource[use]] = max(peak[resource[use]], seconds[use] / alone_s)
    return peak


@kernel
def _measure(busy_s: Uses, alone_s: Floats, together: Floats) -> None:
    """Find each transfer's time alone, and each resource's load if all ran at pace 1.

    Floats above 0 sort as their bits do, and only an integer maximum compiles to vector code.
    """
    for transfer in range(len(alone_s)):
        own = slice(busy_s.first[transfer], busy_s.first[transfer + 1])
        resource, seconds = busy_s.resource[own], busy_s.usage[own]
        bits, longest = seconds.view(np.int64), np.int64(0)
        for use in range(len(bits)):
            longest = max(longest, bits[use])
        alone_s[transfer] = longest_s = np.int64(longest).view(np.float64)
        for use in range(len(seconds)):
            together[np.uint32(resource[use])] += seconds[use] * (1 / longest_s)


@kernel
def _tabulate(busy_s: Uses, column: Indices, contention: Contention) -> None:
    first, resource, seconds = busy_s
    usage = contention.usage
    for transfer, alone_s in enumerate(contention.alone_s):
        low, high = usage.shape[1], 0
        for use in range(first[transfer], first[transfer + 1]):
            place = column[resource[use]]
            if place != NONE:
                usage[transfer, place] = seconds[use] * (1 / alone_s)
                low, high = min(low, place), max(high, place + 1)
        contention.span[transfer, 0], contention.span[transfer, 1] = min(low, high), high
