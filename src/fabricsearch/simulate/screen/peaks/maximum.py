"""The expected load of the busiest link when each flow is hashed to one path.

A link carries its certain load and a binomial number of equal flows, with the mean and variance of
its moments. Links are taken as independent. Each count k of each kind is then a step of the
maximum's distribution function, by the factor (P(count < k) / P(count <= k)) ^ links. Steps are
gathered into cells, from the lowest that the peak can be to the highest, rather than sorted. The
cells are added up from the top, until the maximum is all but sure to have been reached.

Only + - x / and square roots are used, so the result is the same on every machine.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, empty
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.structs import Struct, Vector, dtype_of
from fabricsearch.kernels.tables import (
    bits_of,
    grouped,
    lowest_bit,
    members_of,
    mix,
    plus,
    recall,
)
from fabricsearch.kernels.workspace import Workspace
from fabricsearch.simulate.routing.network import NONE
from fabricsearch.simulate.screen.peaks.binomials import (
    RARE,
    StepCache,
    find_steps,
    fit,
    make_room,
    new_step_cache,
    rounded,
)
from fabricsearch.simulate.screen.peaks.tally import ROUNDING, Kind, Tally

_CELLS, _SPARE_CELLS, _BAND_CELLS = 509, 12, 48
_ODD = 0x2545F4914F6CDD1D
_KIND_NS, _LANE_NS, _USE_NS = 60, 100, 10


class _Peak(Struct):
    key: int
    value: float
    deviation: float


class _Cell(Struct):
    chance: float
    """That the maximum steps in it."""
    weight: float
    moment: float
    """Over the weight, it is the mean height of those steps."""


class _Chosen(Struct):
    """A kind of the lane in hand, and its steps that are not yet in their cells."""

    kind: Kind
    chances: Vector[float]
    top: float
    """The height of the last of those above the floor. It is in cells, like the next."""
    size: float


class PeakCache(Struct):
    """The results that this process has worked out, and scratch space."""

    steps: StepCache
    peaks: Vector[_Peak]
    cells: Vector[_Cell]
    """All zeros between uses."""
    last_cell: int
    """Where the latest sum ended. The next will end near it, but does not depend on it."""


def new_peak_cache() -> PeakCache:
    """Allocate an empty cache of peaks."""
    peaks, cells = np.zeros(1 << 13, dtype_of(_Peak)), np.zeros(_CELLS + 1, dtype_of(_Cell))
    return PeakCache(steps=new_step_cache(), peaks=peaks, cells=cells)


@helper
def fit_kinds(arena: Arena, scratch: Arena, tally: Tally) -> int:
    """Make a tally ready for `raise_peaks`. Returns the stages of its kinds."""
    kinds, count, every = tally.kinds[: tally.numbering.count], 0, 0
    lanes = empty(scratch, np.int32, len(kinds) * len(tally.floor))
    numbers = empty(scratch, np.int32, len(lanes))
    for number, kind in enumerate(kinds):
        stages, every = kind.stages * (kind.replaces == NONE), every | kind.stages
        if kind.links > 0.5:
            fit(kind)
        while stages:
            lanes[count], numbers[count] = lowest_bit(stages), number
            stages, count = stages & stages - 1, count + 1
    tally.by_lane = grouped(arena, lanes[:count], numbers[:count], len(tally.floor))
    return every


@helper
def raise_peaks(
    workspace: Workspace, cache: PeakCache, tally: Tally, stages: int, pace: Vector[float]
) -> None:
    """Raise each lane's pace to its floor, and for some stages to E[max(floor, links' loads)]."""
    scratch, under = workspace.scratch, tally.under
    make_room(cache.steps)
    chosen = empty(scratch, _Chosen, tally.numbering.count + len(tally.replacement))
    workspace.work_ns += _KIND_NS * tally.numbering.count
    for lane, floor in enumerate(tally.floor):
        pace[lane], count = max(pace[lane], floor), 0
        if not stages >> lane & 1:
            continue
        if under:
            for number in members_of(under.by_lane, lane):
                own = tally.replacement[number]
                kind = chosen[count].kind = under.kinds[number] if own == NONE else tally.kinds[own]
                count += kind.links > 0.5
        for number in members_of(tally.by_lane, lane):
            chosen[count].kind = tally.kinds[number]
            count += tally.kinds[number].links > 0.5
        pace[lane] = max(pace[lane], _known_peak(cache, chosen[:count], floor)[0])
        workspace.work_ns += _LANE_NS + _USE_NS * count


@helper
def write_deviations(
    workspace: Workspace, cache: PeakCache, tally: Tally, deviations: Vector[float]
) -> None:
    """Each lane's standard deviation, as far as its links are its own.

    The tally must be fitted, and lie over no other. A link counts by how far it can pass the peak.
    """
    make_room(cache.steps)
    chosen = empty(workspace.scratch, _Chosen, tally.numbering.count)
    for lane, floor in enumerate(tally.floor):
        count = 0
        for number in members_of(tally.by_lane, lane):
            chosen[count].kind = tally.kinds[number]
            count += tally.kinds[number].links > 0.5
        peak, deviation = _known_peak(cache, chosen[:count], floor)
        own = every = 0.0
        for number in members_of(tally.by_lane, lane):
            kind = tally.kinds[number]
            weight = kind.links * max(0.0, kind.highest - peak) if kind.links > 0.5 else 0.0
            own, every = own + weight * _unshared(kind.stages, len(tally.floor)), every + weight
        deviations[lane] = deviation * own / every if every else 0.0
        workspace.work_ns += _LANE_NS + _USE_NS * count


@helper
def _unshared(stages: int, lanes: int) -> float:
    """Stages that share a link have the same luck, so the worst of them all is less unlucky.

    The greatest of n draws grows like the harmonic numbers. This is the share that is left of that.
    """
    left = every = 0.0
    for lane in range(2, lanes + 1):
        stages &= stages - 1
        left, every = left + (stages == 0) / lane, every + 1 / lane
    return left / every


@helper
def _known_peak(cache: PeakCache, chosen: Vector[_Chosen], floor: float) -> tuple[float, float]:
    """Its mean and its standard deviation."""
    key = 0
    floor = ceiling = rounded(floor)
    for each in chosen:
        floor, ceiling = max(floor, each.kind.lowest), max(ceiling, each.kind.highest)
        key = plus(each.kind.token, key, _ODD)
    if ceiling <= floor:
        return 0.0 if not len(chosen) else floor, 0.0
    key = mix(key, bits_of(floor))
    known = recall(cache.peaks, key)
    if known.key != key:
        known.key = key
        known.value, known.deviation = _peak(cache, chosen, floor, ceiling - floor)
    return known.value, known.deviation


@helper
def _peak(
    cache: PeakCache, chosen: Vector[_Chosen], floor: float, span: float
) -> tuple[float, float]:
    """Steps are put into their cells a band at a time, since the lowest play no part."""
    cells, per_height, count, top = cache.cells, _CELLS / span, 0, 0.0
    for each in chosen:
        kind, live = each.kind, chosen[count]
        if kind.highest > floor:
            if kind.era != cache.steps.era:
                find_steps(cache.steps, kind)
            live.chances, live.size = kind.chances, kind.size * per_height
            live.top = (kind.top - floor) * per_height
            count, top = count + (live.top > 0), max(top, live.top)
    end = min(_CELLS, int(top)) + 1
    first, height, square, below = min(end, cache.last_cell) - _SPARE_CELLS, 0.0, 0.0, 1.0
    while end and below > RARE:
        first = max(0, first)
        _fill_cells(cells, chosen[:count], max(first, _CELLS * ROUNDING))
        for place in range(end - 1, first - 1, -1):
            cell = cells[place]
            if cell.weight > 0:
                if below > RARE:
                    part = below * (cell.chance * cell.moment / cell.weight)
                    height, square = height + part, square + part * cell.moment / cell.weight
                    below, cache.last_cell = below * (1 - cell.chance), place
                cell.chance = cell.weight = cell.moment = 0.0
        first, end = first - _BAND_CELLS, first
    deviation = np.sqrt(max(0.0, square - height * height))
    return floor + height / per_height, deviation / per_height


@inlined
def _fill_cells(cells: Vector[_Cell], chosen: Vector[_Chosen], least: float) -> None:
    """With the steps down to a height."""
    for each in chosen:
        chances, height, size = each.chances, each.top, each.size
        left = len(chances)
        while left and height >= least:
            left -= 1
            chance, cell = chances[left], cells[min(_CELLS, int(height))]
            cell.chance += chance * (1 - cell.chance)
            cell.weight, cell.moment = cell.weight + chance, cell.moment + chance * height
            height -= size
        each.chances, each.top = chances[:left], height
