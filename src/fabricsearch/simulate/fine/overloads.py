"""Find the resource that some paces overload the most.

Columns are read a vector at a time, and most vectors not at all: if each transfer's greatest usage
in one would overload nothing, neither does any column of it. Rounding keeps that order.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.fine.contention import OVERLOAD, Contention
from fabricsearch.simulate.fine.paces import Transfers
from fabricsearch.simulate.lanes import (
    SINGLES,
    Lanes,
    greatest,
    higher,
    load,
    lowest_bit,
    spread,
    store,
)
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.workload.costs import Floats

Singles = NDArray[np.float32]
_MOST_LOAD = np.float32(OVERLOAD)
if float(_MOST_LOAD) > OVERLOAD:
    _MOST_LOAD = np.nextafter(_MOST_LOAD, np.float32(0))


class Survey(NamedTuple):
    """The usages, with room to check paces against them."""

    usage: Singles
    """Indexed by transfer and column."""
    most: Singles
    """The same, with the greatest usage of each vector in the place of a column."""
    pace: Singles
    """Of each active transfer."""
    doubted: NDArray[np.uint32]
    """Room for the first columns of vectors."""


@kernel
def survey_of(contention: Contention) -> Survey:
    """Find each vector's greatest usage."""
    usage = contention.usage
    transfers, vectors = len(usage), usage.shape[1] // SINGLES
    most = np.zeros((transfers, -(-vectors // SINGLES) * SINGLES), np.float32)
    for transfer in range(transfers):
        (low, high), row, tops = contention.span[transfer], usage[transfer], most[transfer]
        for vector in range(np.uint32(low // SINGLES), np.uint32(-(-high // SINGLES))):
            tops[vector] = greatest(load(row, vector * SINGLES))
    return Survey(usage, most, np.empty(transfers, np.float32), np.empty(vectors, np.uint32))


@inner_kernel
def most_overloaded(survey: Survey, active: Transfers, paces: Floats) -> int:
    """The first column with the greatest load, or NONE if none is overloaded."""
    worst, column = _MOST_LOAD, NONE
    for place in range(_doubt(survey, active, paces, _MOST_LOAD)):
        loads = _loads(survey.usage, survey.doubted[place], active, survey.pace)
        if loads > spread(worst):
            worst = greatest(loads)
            column = survey.doubted[place] + lowest_bit(loads == spread(worst))
    return column


@inner_kernel
def raise_peaks(survey: Survey, active: Transfers, paces: Floats, peak: Singles) -> None:
    """Raise each column's peak to its load under these paces."""
    for place in range(_doubt(survey, active, paces, np.float32(0))):
        first = survey.doubted[place]
        loads = _loads(survey.usage, first, active, survey.pace)
        store(peak, first, higher(loads, load(peak, first)))


@inner_kernel
def _doubt(survey: Survey, active: Transfers, paces: Floats, limit: np.float32) -> int:
    """List the vectors in which a load may pass the limit, and count them."""
    for place, transfer in enumerate(active):
        survey.pace[place] = paces[transfer]
    count = 0
    for first in range(0, survey.most.shape[1], SINGLES):
        over = _loads(survey.most, first, active, survey.pace) > spread(limit)
        while over:
            survey.doubted[np.uint32(count)] = (first + lowest_bit(over)) * SINGLES
            count, over = count + 1, over & (over - 1)
    return count


@inner_kernel
def _loads(usage: Singles, first: int, active: Transfers, pace: Singles) -> Lanes:
    loads = spread(np.float32(0))
    for place in range(len(active)):
        loads = loads + spread(pace[place]) * load(usage[active[place]], first)
    return loads
