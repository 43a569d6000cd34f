"""A table of the resources that transfers could overload together, and checks of paces against it.

A transfer's pace is its rate over the rate that it has alone. Columns are read a vector at a time,
and most vectors not at all: if each transfer's greatest usage in one would overload nothing,
neither does any column of it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.kernels.jit import inner_kernel, kernel
from fabricsearch.kernels.lanes import (
    SINGLES,
    Lanes,
    greatest,
    higher,
    lanes_at,
    put,
    repeated,
)
from fabricsearch.kernels.tables import lowest_bit
from fabricsearch.simulate.fine.routes.loads import Loads
from fabricsearch.simulate.routing.keys import whole
from fabricsearch.simulate.routing.network import NONE, Indices
from fabricsearch.simulate.sharing.dense import Variables
from fabricsearch.simulate.sharing.problem import Uses
from fabricsearch.simulate.workload.costs import Floats

Singles = NDArray[np.float32]
OVERLOAD = 1.002
"""A resource is overloaded once the paces would load it this much."""
_MOST_USAGES = 1 << 23


class Contention(NamedTuple):
    """How the transfers load shared resources, under one hash seed."""

    alone_s: Floats
    """A step of each transfer, with the fabric to itself."""
    resource: NDArray[np.intp]
    """Of each column."""
    usage: Singles
    """At pace 1, indexed by transfer and column. Rows are padded to whole vectors."""
    most: Singles
    """The same, with the greatest usage of each vector in the place of a column."""
    pace: Singles
    """Room for those of the transfers under way, as is the next."""
    present: Variables
    """Those that use some of the columns at hand."""


def contention_of(loads: Loads) -> Contention:
    """If the table of usages would pass 32 MB, it keeps only the busiest resources."""
    transfers = len(loads.latency_s)
    alone_s, together = np.zeros(transfers), np.zeros(loads.resources, np.float32)
    _measure(loads.busy_s, alone_s, together)
    contended, most = np.flatnonzero(together > OVERLOAD), _MOST_USAGES // transfers
    if len(contended) > most:
        least = np.partition(together, -most)[-most]
        is_kept = together > least
        is_kept[np.flatnonzero(together == least)[: most - np.count_nonzero(is_kept)]] = True
        contended = np.flatnonzero(is_kept)
    vectors = -(-len(contended) // SINGLES)
    column = np.full(loads.resources, NONE, np.int32)
    column[contended] = np.arange(len(contended))
    usage = np.zeros((transfers, vectors * SINGLES), np.float32)
    greatest_usage = np.zeros((transfers, -(-vectors // SINGLES) * SINGLES), np.float32)
    room = np.empty(transfers, np.float32), np.empty(transfers, np.uint32)
    found = Contention(alone_s, contended, usage, greatest_usage, *room)
    _tabulate(loads.busy_s, column, found)
    return found


def peak_loads(loads: Loads, contention: Contention, checked: Singles) -> Floats:
    """Each resource's greatest load, under a lone transfer or as `checked` has it by column."""
    peak = np.zeros(loads.resources)
    peak[contention.resource] = checked[: len(contention.resource)]
    _raise_peaks(loads.busy_s, contention.alone_s, peak)
    return peak


@kernel
def _raise_peaks(busy_s: Uses, alone_s: Floats, peak: Floats) -> None:
    first, resource, seconds = busy_s
    for transfer in range(len(alone_s)):
        for use in range(np.uint32(first[transfer]), np.uint32(first[transfer + 1])):
            own = np.uint32(resource[use])
            peak[own] = max(peak[own], seconds[use] / alone_s[transfer])


@kernel
def _measure(busy_s: Uses, alone_s: Floats, together: Singles) -> None:
    """Find each transfer's time alone, and each resource's load if all ran at pace 1.

    Floats above 0 sort as their bits do, and only an integer maximum compiles to vector code.
    """
    first, resource, seconds = busy_s
    for transfer in range(len(alone_s)):
        uses, longest = (
            range(np.uint32(first[transfer]), np.uint32(first[transfer + 1])),
            np.int64(0),
        )
        for use in uses:
            longest = max(longest, np.float64(seconds[use]).view(np.int64))
        alone_s[transfer] = longest_s = np.int64(longest).view(np.float64)
        for use in uses:
            together[np.uint32(resource[use])] += np.float32(seconds[use] * (1 / longest_s))


@kernel
def _tabulate(busy_s: Uses, column: Indices, contention: Contention) -> None:
    first, resource, seconds = busy_s
    for transfer in range(len(contention.usage)):
        row, per_s = contention.usage[transfer], 1 / contention.alone_s[transfer]
        low, high = len(row), 0
        for use in range(np.uint32(first[transfer]), np.uint32(first[transfer + 1])):
            place = column[np.uint32(resource[use])]
            if place != NONE:
                row[np.uint32(place)] = seconds[use] * per_s
                low, high = min(low, place), place + 1
        for vector in range(low // SINGLES, -(-high // SINGLES)):
            contention.most[transfer, vector] = greatest(lanes_at(row, vector * SINGLES))


@kernel
def most_overloaded(
    contention: Contention, active: Variables, count: int, paces: Floats, peak: Singles
) -> tuple[int, int]:
    """The first column with the greatest overload or NONE, and the vectors that were read.

    If there is a `peak`, each column's is raised to its load instead.
    """
    (_, _, usage, most, pace, present), zero = contention, repeated(np.float32(0))
    worst, column, read = np.float32(0 if len(peak) else OVERLOAD), NONE, 0
    for group in range(0, most.shape[1], SINGLES):
        users, bounds = whole(0), zero
        for place in range(count):
            own = active[place]
            pace[np.uint32(users)], present[np.uint32(users)] = paces[own], own
            greatest_usage = lanes_at(most[own], group)
            bounds = bounds + repeated(np.float32(paces[own])) * greatest_usage
            users += (greatest_usage > zero) != 0
        doubted, read = bounds > repeated(worst), read + count
        while doubted:
            first, doubted = (group + lowest_bit(doubted)) * SINGLES, doubted & (doubted - 1)
            loads, read = _loads(usage, first, present, users, pace), read + count
            if len(peak):
                put(peak, first, higher(loads, lanes_at(peak, first)))
            elif loads > repeated(worst):
                worst = greatest(loads)
                column = first + lowest_bit(loads == repeated(worst))
    return column, read


@inner_kernel
def _loads(usage: Singles, first: int, active: Variables, count: int, pace: Singles) -> Lanes:
    loads = repeated(np.float32(0))
    for place in range(count):
        loads = loads + repeated(pace[place]) * lanes_at(usage[active[place]], first)
    return loads
