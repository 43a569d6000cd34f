"""A table of the resources that transfers could overload together, and checks of paces against it.

A transfer's pace is its rate over the rate that it has alone. Columns are read a vector at a time,
and most vectors not at all: if each transfer's greatest usage in one would overload nothing,
neither does any column of it. Nor is a vector read unless one of its transfers has become faster.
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
    """Those of the transfers under way."""
    faster: Variables
    """Room for the transfers that have become faster."""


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


@inner_kernel
def set_paces(
    contention: Contention, active: Variables, count: int, paces: Floats, passed: Floats
) -> int:
    """Take these paces for the next checks. Returns how many are above those that last `passed`.

    Only a column that one of those transfers uses can now have a greater load than it had then.
    """
    faster = 0
    for place in range(count):
        own = contention.faster[np.uint32(faster)] = active[place]
        contention.pace[place], faster = paces[own], faster + (paces[own] > passed[own])
    return faster


@inner_kernel
def most_overloaded(
    contention: Contention, active: Variables, count: int, faster: int
) -> tuple[int, int]:
    """The first column with the greatest overload or NONE, and the vectors that were in doubt."""
    worst, column, read = np.float32(OVERLOAD), NONE, 0
    for group in range(0, contention.most.shape[1], SINGLES):
        doubted = _loads(contention.most, group, active, count, contention.pace) > repeated(worst)
        read += count * (1 + _bit_count(doubted))
        doubted &= _used_by_faster(contention, faster, group) if doubted else 0
        while doubted:
            first, doubted = (group + lowest_bit(doubted)) * SINGLES, doubted & (doubted - 1)
            loads = _loads(contention.usage, first, active, count, contention.pace)
            if loads > repeated(worst):
                worst = greatest(loads)
                column = first + lowest_bit(loads == repeated(worst))
    return column, read


@inner_kernel
def note_peaks(
    contention: Contention, active: Variables, count: int, faster: int, peak: Singles
) -> None:
    """Raise each column's to its load."""
    for group in range(0, contention.most.shape[1], SINGLES):
        used = _used_by_faster(contention, faster, group)
        while used:
            first, used = (group + lowest_bit(used)) * SINGLES, used & (used - 1)
            loads = _loads(contention.usage, first, active, count, contention.pace)
            put(peak, first, higher(loads, lanes_at(peak, first)))


@inner_kernel
def _used_by_faster(contention: Contention, faster: int, group: int) -> int:
    """A mask of a group's vectors."""
    used = 0
    for place in range(faster):
        own = contention.most[contention.faster[place]]
        used |= lanes_at(own, group) > repeated(np.float32(0))
    return used


@inner_kernel
def _bit_count(mask: int) -> int:
    count = 0
    while mask:
        mask, count = mask & mask - 1, count + 1
    return count


@inner_kernel
def _loads(usage: Singles, first: int, active: Variables, count: int, pace: Singles) -> Lanes:
    loads = repeated(np.float32(0))
    for place in range(count):
        loads = loads + repeated(pace[place]) * lanes_at(usage[active[place]], first)
    return loads
