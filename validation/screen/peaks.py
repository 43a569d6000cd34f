"""The screen's formula for an expected maximum, for links that are listed one by one."""

import numba
import numpy as np

from fabricsearch.kernels.arena import vector_of
from fabricsearch.kernels.moments import moments
from fabricsearch.kernels.workspace import Lease
from fabricsearch.simulate.screen.peaks.maximum import (
    fit_kinds,
    new_peak_cache,
    raise_peaks,
    write_deviations,
)
from fabricsearch.simulate.screen.peaks.tally import count_links, new_tally, retallied

CACHE = new_peak_cache()


def expected_peaks(links, floor, flows=1, growth=1.0, deviations=None):
    """Each lane's floor and its expected peak. Their `deviations` are written if they are given.

    A row of `links` has the four moments, the stages, the number of such links, their Gbps, and the
    least chance of a flow that crosses one.
    """
    lease, floor, peaks = Lease(), np.array(floor, float), np.zeros(len(floor))
    links = np.array(links, float).reshape(-1, 8)
    _raise(lease.workspace, CACHE, links, flows, float(growth), floor, peaks, deviations)
    return floor, peaks


def peak_deviations(links, floor, flows):
    """Each lane's standard deviation."""
    expected_peaks(links, floor, flows, deviations=(deviations := np.zeros(len(floor))))
    return deviations


@numba.njit(error_model="numpy")
def _raise(workspace, cache, links, flows, growth, floor, peaks, deviations):
    arena = workspace.scratch
    tally = new_tally(arena, len(floor), flows, len(links))
    tally.floor = vector_of(floor)
    for row in links:
        load = moments(row[0], row[1], row[2], row[3])
        count_links(tally, load, int(row[4]), row[5], 1 / row[6], row[7])
    tally = retallied(arena, tally, growth)
    raise_peaks(workspace, cache, tally, fit_kinds(arena, arena, tally), vector_of(peaks))
    if deviations is not None:
        write_deviations(workspace, cache, tally, vector_of(deviations))
