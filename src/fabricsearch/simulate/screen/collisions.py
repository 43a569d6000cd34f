"""The expected load of the busiest link when each flow is hashed to one path.

A link carries its certain load and a binomial number of equal flows, with the mean and variance
that `links` found. Links are taken as independent. Only + - x / and square roots are used, so the
result is the same on every machine.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import NONE, Indices, Network
from fabricsearch.simulate.screen.access import raise_to
from fabricsearch.simulate.screen.held import uncounted
from fabricsearch.simulate.screen.keys import Keys, empty_table, mix
from fabricsearch.simulate.screen.links import CERTAIN, MEAN, SQUARE, SQUARED_MEAN
from fabricsearch.simulate.screen.rows import Rows, Table, at
from fabricsearch.simulate.workload.costs import Floats

_LINKS = 4
_ROUNDING = 1e-9
_NOTHING = 1e-20
"""A chance to be rounded to 0, before its square is so small that arithmetic slows down."""
_CELLS = 509
_MAX_VARIANCE = 25.0
_MAX_COUNTS = 96

_Fit = tuple[float, float, float, float]
_Load = tuple[float, float, float, float]
"""The four sums of one link, a Gbps."""


class Tally(NamedTuple):
    """Links with the same stages and nearly the same uncertain load, by kind."""

    floor: Floats
    """For each stage, the highest load a Gbps that one of its resources is sure to reach."""
    keys: Keys
    """Of the kind's rounded load."""
    stages: Indices
    sums: Floats
    """The four sums of `links`, a Gbps and added over the kind's links; then their number."""
    kind_of: Indices
    """For each row of the table that was last tallied, its edge's kind, or NONE."""


@kernel
def no_tally(lanes: int) -> Tally:
    """Of no links."""
    none = np.empty(0, np.int32)
    return Tally(np.zeros(lanes), np.empty(0, np.int64), none, np.empty((0, 5)), none)


@kernel
def retallied(
    tally: Tally, network: Network, leaf_gbps: Floats, old: Table, change: Rows, flows: int
) -> tuple[Tally, int]:
    """A tally after a change to some edges, and the stages of the kinds that changed.

    `old` is the table that was last tallied. Floors never fall, and no link loses a stage. Each
    message is `flows` flows, and 0 is spraying.
    """
    tally, network, old, change = uncounted((tally, network, old, change))
    room = len(tally.keys) + (change.used[0] if flows else 0)
    keys, stages, sums = np.empty(room, np.int64), np.empty(room, np.int32), np.empty((room, 5))
    kind_of = np.empty(change.used[0] if flows else 0, np.int32)
    new, table, count = Tally(tally.floor.copy(), keys, stages, sums, kind_of), empty_table(room), 0
    for row in range(len(tally.keys)):
        kind, count = _kind_for(new, table, count, tally.keys[row], tally.stages[row])
        for column in range(5):
            sums[kind, column] += tally.sums[row, column]
    count, changed = _retally(tally, new, table, count, network, leaf_gbps, old, change, flows)
    return Tally(new.floor, keys[:count], stages[:count], sums[:count], kind_of), changed


@inner_kernel
def _retally(
    before: Tally,
    tally: Tally,
    table: Indices,
    count: int,
    network: Network,
    leaf_gbps: Floats,
    old: Table,
    change: Rows,
    flows: int,
) -> tuple[int, int]:
    """Take out every changed edge's old load, and put in its new one.

    A flow must enter its last leaf by one of that leaf's links, which total `leaf_gbps`, so there
    its chance is at least the link's share of them.
    """
    changed, floor, floor_stages, last_key, last_stages, kind = 0, 0.0, 0, 0, 0, 0
    for row in range(change.used[0]):
        edge = at(change.items[row])
        kept, gbps = at(old.row_of[edge]), float(network.gbps[edge])
        stages, was, more = old.stages[kept] | change.stages[row], old.sums[kept], change.sums[row]
        certain, mean = was[CERTAIN] + more[CERTAIN], was[MEAN] + more[MEAN]
        if flows:
            head, links = at(network.head[edge]), float(network.links[edge])
            least = gbps / leaf_gbps[head] if head < network.leaves else 0.0
            scale, tally.kind_of[row] = (1 / gbps, 1 / (gbps * gbps * flows)), NONE
            if kept and before.kind_of[at(kept - 1)] != NONE:
                load = _scaled(
                    was[CERTAIN], was[MEAN], was[SQUARE], was[SQUARED_MEAN], least, scale
                )
                _add_links(tally, before.kind_of[at(kept - 1)], load, -links)
                changed |= old.stages[kept]
            square, squared_mean = (
                was[SQUARE] + more[SQUARE],
                was[SQUARED_MEAN] + more[SQUARED_MEAN],
            )
            if mean >= _ROUNDING and max(squared_mean, square * least) <= square * (1 - _ROUNDING):
                load = _scaled(certain, mean, square, squared_mean, least, scale)
                if _buckets(load) != last_key or stages != last_stages:
                    last_key, last_stages = _buckets(load), stages
                    kind, count = _kind_for(tally, table, count, last_key, stages)
                _add_links(tally, kind, load, links)
                tally.kind_of[row], changed = kind, changed | stages
                continue
        if stages != floor_stages or certain + mean > floor * gbps:
            floor, floor_stages = (certain + mean) / gbps, stages
            raise_to(tally.floor, stages, floor)
    return count, changed


@inner_kernel
def _scaled(
    certain: float,
    mean: float,
    square: float,
    squared_mean: float,
    least_chance: float,
    scale: tuple[float, float],
) -> _Load:
    squared_mean = max(squared_mean, square * least_chance)
    return certain * scale[0], mean * scale[0], square * scale[1], squared_mean * scale[1]


@inner_kernel
def _add_links(tally: Tally, kind: int, load: _Load, links: float) -> None:
    for column in range(_LINKS):
        tally.sums[at(kind), column] += links * load[column]
    tally.sums[at(kind), _LINKS] += links


@inner_kernel
def _buckets(load: _Load) -> int:
    certain, mean, square, squared_mean = load
    key = _bucket(certain + mean, 7) << 42 | _bucket(mean, 3) << 28
    return key | _bucket(square - squared_mean, 3) << 14 | _bucket(squared_mean, 2)


@inner_kernel
def _bucket(value: float, bits: int) -> int:
    """The value's exponent and first bits. The offset keeps round numbers off the boundaries."""
    return int(np.float64(abs(value) * 1.0031415926).view(np.int64) >> (52 - bits))


@inner_kernel
def _kind_for(tally: Tally, table: Indices, count: int, key: int, stages: int) -> tuple[int, int]:
    """The row of a key and some stages, and the count of rows now."""
    slot = mix(key, stages) & (len(table) - 1)
    while table[slot] and (
        tally.keys[table[slot] - 1] != key or tally.stages[table[slot] - 1] != stages
    ):
        slot = (slot + 1) & (len(table) - 1)
    if not table[slot]:
        tally.keys[count], tally.stages[count], table[slot] = key, stages, count + 1
        for column in range(5):
            tally.sums[count, column] = 0.0
        count += 1
    return table[slot] - 1, count


@kernel
def expected_peaks(tally: Tally, stages: int, growth: float) -> Floats:
    """For some stages, E[max(floor, its links' loads)] with `growth` times the uncertain flows.

    Other stages get their floor. Each count k of each kind is a step of the maximum's distribution
    function, by the factor (P(count < k) / P(count <= k)) ^ links. Steps are gathered into cells,
    from the lowest that the peak can be to the highest, rather than sorted.
    """
    tally = uncounted(tally)
    floor, ceiling = tally.floor.copy(), tally.floor.copy()
    for kind in range(len(tally.sums)):
        if tally.sums[kind, _LINKS] > 0.5 and tally.stages[kind] & stages:
            lowest, highest = _reach(_fit(tally.sums[kind], growth))
            raise_to(floor, tally.stages[kind] & stages, lowest)
            raise_to(ceiling, tally.stages[kind] & stages, highest)
    cells, steps = np.empty((len(floor), _CELLS + 1, 3)), np.empty(3 * _MAX_COUNTS)
    for lane in range(len(floor)):
        if ceiling[lane] > floor[lane]:
            cells[lane].reshape(-1)[:] = 0.0
    _gather_steps(tally, stages, growth, floor, ceiling, steps, cells)
    for lane in range(len(floor)):
        below = 1.0
        for cell in range(_CELLS if ceiling[lane] > floor[lane] else -1, -1, -1):
            if cells[lane, cell, 1] > 0:
                floor[lane] += (
                    below * cells[lane, cell, 0] * cells[lane, cell, 2] / cells[lane, cell, 1]
                )
                below *= 1 - cells[lane, cell, 0]
    return floor


@inner_kernel
def _gather_steps(
    tally: Tally,
    stages: int,
    growth: float,
    floor: Floats,
    ceiling: Floats,
    steps: Floats,
    cells: Floats,
) -> None:
    """A cell holds the chance that the maximum steps in it, and a weighted mean of where."""
    for kind in range(len(tally.sums)):
        lanes = tally.stages[kind] & stages
        if tally.sums[kind, _LINKS] < 0.5 or not lanes:
            continue
        fit, least = _fit(tally.sums[kind], growth), np.inf
        for lane in range(len(floor)):
            least = min(least, floor[lane]) if lanes >> lane & 1 else least
        if _reach(fit)[1] <= least:
            continue
        top, count = _steps(fit, round(tally.sums[kind, _LINKS]), least, steps)
        for lane in range(len(floor)):
            span = ceiling[lane] - floor[lane]
            for index in range(count if lanes >> lane & 1 and span > 0 else 0):
                height, step = top - index * fit[1] - floor[lane], steps[index]
                if height > span * _ROUNDING:
                    cell = cells[lane, at(min(_CELLS, int(height / span * _CELLS)))]
                    cell[0] += step * (1 - cell[0])
                    cell[1] += step
                    cell[2] += step * height


@inner_kernel
def _reach(fit: _Fit) -> tuple[float, float]:
    """Loads below and above which a link almost never is."""
    base, size, trials, chance = fit
    margin = 6.5 * np.sqrt(trials * chance * (1 - chance)) + 9
    lowest, highest = max(0.0, trials * chance - margin), min(trials + 1, trials * chance + margin)
    return base + size * lowest, base + size * highest


@inner_kernel
def _fit(sums: Floats, growth: float) -> _Fit:
    """The load as base + size x Binomial(trials, chance).

    A wide binomial gives way to a narrower one with the same mean, variance and skew.
    """
    size, chance = sums[SQUARE] / sums[MEAN], sums[SQUARED_MEAN] / sums[SQUARE]
    mean = growth * sums[MEAN] / sums[_LINKS]
    variance = mean / size * (1 - chance)
    if variance <= _MAX_VARIANCE:
        return sums[CERTAIN] / sums[_LINKS], size, mean / (size * chance), chance
    scale = np.sqrt(variance / _MAX_VARIANCE)
    size, chance = size * scale, (1 - (1 - 2 * chance) / scale) / 2
    trials = _MAX_VARIANCE / (chance * (1 - chance))
    return sums[CERTAIN] / sums[_LINKS] + mean - size * trials * chance, size, trials, chance


@inner_kernel
def _steps(fit: _Fit, links: int, floor: float, out: Floats) -> tuple[float, int]:
    """From the highest load down: the chance that some link has it, given that none has more.

    Returns the highest load and the number of chances written. The rest of `out` is scratch space.
    """
    base, size, trials, chance = fit
    below, ratio = out[_MAX_COUNTS : 2 * _MAX_COUNTS], out[2 * _MAX_COUNTS :]
    lowest, counts = _binomial(trials, chance, below)
    top, count = base + size * (lowest + counts - 1), 0
    while count < counts and top - count * size > floor:
        highest = counts - 1 - count
        ratio[count] = below[at(highest - 1)] / below[at(highest)] if highest else 0.0
        count += 1
    _powers(ratio[:count], links, out)
    for index in range(count):
        out[index] = 1 - out[index]
        if out[index] > 1 - _ROUNDING:
            return top, index + 1
    return top, count


@inner_kernel
def _binomial(trials: float, chance: float, out: Floats) -> tuple[int, int]:
    """Write a multiple of the distribution function; return its first count and its length.

    The fraction of a trial is one more trial with that fraction of the chance.
    """
    whole = int(trials)
    last = chance * (trials - whole)
    lowest = max(0, int(whole * chance - 6.5 * np.sqrt(whole * chance * (1 - chance)) - 9))
    odds, term, total = chance / (1 - chance), 1.0, 0.0
    for index in range(len(out)):
        out[index] = total + term * (1 - last)
        total += term
        if term < total * 1e-13:
            return lowest, index + 1
        term *= odds * (whole - lowest - index) / (lowest + index + 1)
    return lowest, len(out)


@inner_kernel
def _powers(bases: Floats, exponent: int, out: Floats) -> None:
    """All at once, which lets the processor overlap them. It spoils the bases."""
    for index in range(len(bases)):
        out[index] = 1.0
    while exponent:
        for index in range(len(bases)):
            out[index] *= bases[index] if exponent & 1 else 1.0
            bases[index] *= bases[index] if bases[index] > _NOTHING else 0.0
        exponent >>= 1
