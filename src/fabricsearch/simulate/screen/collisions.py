"""The expected load of the busiest link when each flow is hashed to one path.

A link carries its certain load and a binomial number of equal flows, with the mean and variance
that `links` found. Links are taken as independent. Only + - x / and square roots are used, so the
result is the same on every machine.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import inner_kernel, kernel
from fabricsearch.simulate.routing.network import Indices, Network
from fabricsearch.simulate.screen.keys import Keys, empty_table, mix
from fabricsearch.simulate.screen.links import CERTAIN, MEAN, SQUARE, SQUARED_MEAN
from fabricsearch.simulate.screen.rows import Rows
from fabricsearch.simulate.workload.costs import Floats

_LINKS = 4
_ROUNDING = 1e-9
_CELLS = 509
_MAX_VARIANCE = 25.0
_MAX_COUNTS = 96


class Tally(NamedTuple):
    """Links with nearly the same uncertain load, by kind."""

    floor: float
    """The highest load a Gbps that some link is sure to reach."""
    keys: Keys
    sums: Floats
    """The four sums of `links`, a Gbps and added over the kind's links; then their number."""


class _Kinds(NamedTuple):
    table: Indices
    keys: Keys
    sums: Floats


def no_tally() -> Tally:
    """Of no links."""
    return Tally(0.0, np.zeros(0, np.int64), np.zeros((0, 5)))


@kernel
def retallied(
    tally: Tally, network: Network, leaf_gbps: Floats, old: Floats, new: Rows, flows: int
) -> Tally:
    """A tally after some edges' loads have gone from `old` to `new`. The floor never falls.

    Each message is `flows` flows, and 0 is spraying. A flow must enter its last leaf by one of that
    leaf's links, which total `leaf_gbps`, so there its chance is at least the link's share of them.
    """
    room = len(tally.keys) + (2 * new.used[0] if flows else 0)
    kinds = _Kinds(empty_table(room), np.empty(room, np.int64), np.empty((room, 5)))
    count = 0
    for row in range(len(tally.keys)):
        kind, count = _kind_for(kinds, count, tally.keys[row])
        for column in range(5):
            kinds.sums[kind, column] = tally.sums[row, column]
    count, floor = _retally(kinds, count, network, leaf_gbps, old, new, flows)
    return Tally(max(floor, tally.floor), kinds.keys[:count], kinds.sums[:count])


@inner_kernel
def _retally(
    kinds: _Kinds,
    count: int,
    network: Network,
    leaf_gbps: Floats,
    old: Floats,
    new: Rows,
    flows: int,
) -> tuple[int, float]:
    floor = 0.0
    for change in range(2 * new.used[0]):
        edge, added = new.items[change >> 1], change & 1
        moments = new.sums[change >> 1] if added else old[edge]
        gbps, head = float(network.gbps[edge]), network.head[edge]
        square, squared_mean = moments[SQUARE], moments[SQUARED_MEAN]
        if flows and head < network.leaves:
            squared_mean = max(squared_mean, square * gbps / leaf_gbps[head])
        if flows == 0 or moments[MEAN] < _ROUNDING or squared_mean > square * (1 - _ROUNDING):
            if moments[CERTAIN] + moments[MEAN] > floor * gbps:
                floor = (moments[CERTAIN] + moments[MEAN]) / gbps
            continue
        scale, square_scale = 1 / gbps, 1 / (gbps * gbps * flows)
        certain, mean = moments[CERTAIN] * scale, moments[MEAN] * scale
        square, squared_mean = square * square_scale, squared_mean * square_scale
        key = _bucket(certain + mean, 7) << 42 | _bucket(mean, 3) << 28
        key |= _bucket(square - squared_mean, 3) << 14 | _bucket(squared_mean, 2)
        kind, count = _kind_for(kinds, count, key)
        links = network.links[edge] * (2.0 * added - 1)
        for column, value in enumerate((certain, mean, square, squared_mean, 1.0)):
            kinds.sums[kind, column] += links * value
    return count, floor


@inner_kernel
def _bucket(value: float, bits: int) -> int:
    """The value's exponent and first bits. The offset keeps round numbers off the boundaries."""
    return int(np.float64(abs(value) * 1.0031415926).view(np.int64) >> (52 - bits))


@inner_kernel
def _kind_for(kinds: _Kinds, count: int, key: int) -> tuple[int, int]:
    """The key's row, and the count of rows now."""
    table, mask = kinds.table, len(kinds.table) - 1
    slot = mix(key, key) & mask
    while table[slot] and kinds.keys[table[slot] - 1] != key:
        slot = (slot + 1) & mask
    if not table[slot]:
        kinds.keys[count], table[slot] = key, count + 1
        for column in range(5):
            kinds.sums[count, column] = 0.0
        count += 1
    return table[slot] - 1, count


@kernel
def expected_peak(sums: Floats, floor: float, growth: float) -> float:
    """E[max(floor, every link's load)], if there were `growth` times as many uncertain flows.

    Each count k of each kind is a step of the maximum's distribution function, by the factor
    (P(count < k) / P(count <= k)) ^ links. Steps are gathered into cells rather than sorted.
    """
    fits = np.zeros((len(sums), 5))
    ceiling = floor
    for kind in range(len(sums)):
        if sums[kind, _LINKS] > 0.5:
            base, size, trials, chance = _fit(sums[kind], growth)
            spread = np.sqrt(trials * chance * (1 - chance))
            top = base + size * min(trials + 1, trials * chance + 6.5 * spread + 9)
            fits[kind, 0], fits[kind, 1], fits[kind, 2], fits[kind, 3] = base, size, trials, chance
            fits[kind, 4], ceiling = top, max(ceiling, top)
            floor = max(floor, base + size * max(0.0, trials * chance - 6.5 * spread - 9))
    cells = np.zeros((_CELLS + 1, 3))
    chances = np.empty(_MAX_COUNTS)
    for kind in range(len(sums)):
        if fits[kind, 4] > floor:
            _add_steps(fits[kind], round(sums[kind, _LINKS]), floor, ceiling, chances, cells)
    peak, below = floor, 1.0
    for cell in range(_CELLS, -1, -1):
        if cells[cell, 1] > 0:
            peak += below * cells[cell, 0] * cells[cell, 2] / cells[cell, 1]
            below *= 1 - cells[cell, 0]
    return peak


@inner_kernel
def _fit(sums: Floats, growth: float) -> tuple[float, float, float, float]:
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
def _add_steps(
    fit: Floats, links: int, floor: float, ceiling: float, chances: Floats, cells: Floats
) -> None:
    """A cell holds the chance that the maximum steps in it, and a weighted mean of where."""
    base, size, trials, chance = fit[0], fit[1], fit[2], fit[3]
    lowest, counts = _binomial(trials, chance, chances)
    for index in range(counts - 1, -1, -1):
        height = base + size * (lowest + index) - floor
        if height <= 0:
            break
        step = 1 - _power(chances[index - 1] / chances[index], links) if index else 1.0
        cell = min(_CELLS, int(height / (ceiling - floor) * _CELLS))
        cells[cell, 0] += step * (1 - cells[cell, 0])
        cells[cell, 1] += step
        cells[cell, 2] += step * height
        if step > 1 - _ROUNDING:
            break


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
def _power(base: float, exponent: int) -> float:
    result = 1.0
    while exponent:
        if exponent & 1:
            result *= base
        base *= base
        exponent >>= 1
    return result
