"""The expected load of the busiest link when each flow is hashed to one path.

A link carries its certain load and a binomial number of equal flows, with the mean and variance
that `links` found. Links are taken as independent. Only + - x / and square roots are used, so the
result is the same on every machine.
"""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.jit import kernel
from fabricsearch.simulate.routing.network import Indices, Network
from fabricsearch.simulate.screen.keys import Keys, mix, number_keys
from fabricsearch.simulate.screen.links import CERTAIN, MEAN, SQUARE, SQUARED_MEAN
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


@kernel
def tally_links(
    network: Network, leaf_gbps: Floats, edges: Indices, moments: Floats, flows: int, sign: float
) -> Tally:
    """Tally `sign` times the links of some edges. Each message is `flows` flows; 0 is spraying.

    A flow must enter its last leaf by one of that leaf's links, which total `leaf_gbps`, so there
    its chance is taken to be at least the link's share of them.
    """
    keys, sums = np.empty(len(edges), np.int64), np.empty((len(edges), 5))
    floor, count = 0.0, 0
    for row in range(len(edges)):
        gbps, head = float(network.gbps[edges[row]]), network.head[edges[row]]
        certain, mean = moments[row, CERTAIN] / gbps, moments[row, MEAN] / gbps
        square, squared_mean = moments[row, SQUARE], moments[row, SQUARED_MEAN]
        if head < network.leaves:
            squared_mean = max(squared_mean, square * gbps / leaf_gbps[head])
        if flows == 0 or moments[row, MEAN] < _ROUNDING or squared_mean > square * (1 - _ROUNDING):
            floor = max(floor, certain + mean)
            continue
        square, squared_mean = square / (gbps * gbps * flows), squared_mean / (gbps * gbps * flows)
        key = mix(_bucket(certain + mean, 7), _bucket(mean, 3))
        key = mix(mix(key, _bucket(square - squared_mean, 3)), _bucket(squared_mean, 2))
        if count == 0 or keys[count - 1] != key:
            keys[count] = key
            for column in range(5):
                sums[count, column] = 0.0
            count += 1
        links = sign * network.links[edges[row]]
        for column, value in enumerate((certain, mean, square, squared_mean, 1.0)):
            sums[count - 1, column] += links * value
    return Tally(floor, keys[:count], sums[:count])


@kernel
def _bucket(value: float, bits: int) -> int:
    """The value's exponent and first bits. The offset keeps round numbers off the boundaries."""
    return int(np.float64(value * 1.0031415926).view(np.int64) >> (52 - bits))


def combined(*tallies: Tally) -> Tally:
    """The sum of some tallies, with one row for each kind."""
    keys = np.concatenate([tally.keys for tally in tallies])
    sums = np.concatenate([tally.sums for tally in tallies])
    return Tally(max(tally.floor for tally in tallies), *_by_kind(keys, sums))


@kernel
def _by_kind(keys: Keys, sums: Floats) -> tuple[Keys, Floats]:
    kind, example = number_keys(keys)
    distinct, totals = np.empty(len(example), np.int64), np.zeros((len(example), 5))
    for row in range(len(keys)):
        distinct[kind[row]] = keys[row]
        for column in range(5):
            totals[kind[row], column] += sums[row, column]
    return distinct, totals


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


@kernel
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


@kernel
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


@kernel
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


@kernel
def _power(base: float, exponent: int) -> float:
    result = 1.0
    while exponent:
        if exponent & 1:
            result *= base
        base *= base
        exponent >>= 1
    return result
