"""Fit a binomial to the load on one kind of link, and find the steps of the busiest one's.

If flows of sizes w cross a link with chances p, a fitted flow has the size sum(w²p) / sum(wp) and
the chance sum(w²p²) / sum(w²p). Their number gives the right mean.
"""

import math

import numpy as np

from fabricsearch.kernels.arena import (
    Arena,
    bytes_in,
    copied,
    new_arena,
    release,
    table_of,
)
from fabricsearch.kernels.calls import helper, inlined, vectorised
from fabricsearch.kernels.lanes import DOUBLES, higher, lanes_at, put, repeated
from fabricsearch.kernels.structs import Struct, Vector, dtype_of
from fabricsearch.kernels.tables import bits_of, float_of, mix, plus
from fabricsearch.simulate.screen.peaks.tally import ROUNDING, Kind

RARE = 1e-9
"""What has a lower chance is left out."""
_MOST_VARIANCE, _MOST_COUNTS = 25.0, 96
_NOTHING = 1e-20
"""Lower chances are rounded up to it, before they are so small that arithmetic slows down."""
_NOISE_BITS = 14
"""A fit loses so many last bits. Then loads that differ by rounding error share their results."""
_MOST_BYTES, _ENTRIES = 1 << 19, 1 << 12
_ODD = 0x2545F4914F6CDD1D


class _Steps(Struct):
    key: int
    highest: int
    chances: Vector[float]


class StepCache(Struct):
    """The latest steps. It is small enough for the processor's cache."""

    arena: Arena
    bottom: int
    era: int
    """Steps that were found in an earlier one are gone."""
    known: Vector[_Steps]
    below: Vector[float]
    """Scratch space, like the next."""
    chances: Vector[float]


def new_step_cache() -> StepCache:
    """Allocate an empty cache of steps."""
    arena, (below, chances) = new_arena(), np.zeros((2, _MOST_COUNTS + DOUBLES + 1))
    known = np.zeros(_ENTRIES, dtype_of(_Steps))
    return StepCache(
        arena=arena, bottom=arena.top, era=1, known=known, below=below, chances=chances
    )


@inlined
def make_room(cache: StepCache) -> None:
    """Call it only while no steps are in use."""
    if bytes_in(cache.arena) > _MOST_BYTES:
        cache.era += 1
        release(cache.arena, cache.bottom)


@inlined
def rounded(value: float) -> float:
    """Round away the low bits, which rounding errors reach."""
    return float_of(bits_of(value) + (1 << _NOISE_BITS - 1) >> _NOISE_BITS << _NOISE_BITS)


@helper
def fit(kind: Kind) -> None:
    """A wide binomial gives way to a narrower one with the same mean, variance and skew."""
    sums, links = kind.sums, float(round(kind.links))
    size, chance = rounded(sums.square / sums.mean), rounded(sums.squared_mean / sums.square)
    mean, base = rounded(sums.mean / links), sums.certain / links
    base = rounded(base) if base > ROUNDING * mean else 0.0
    kind.token = mix(mix(bits_of(size), bits_of(chance)), mix(bits_of(mean), bits_of(base)))
    kind.token, variance = mix(kind.token, int(links)), mean / size * (1 - chance)
    if variance <= _MOST_VARIANCE:
        trials = mean / (size * chance)
    else:
        scale = math.sqrt(variance / _MOST_VARIANCE)
        size, chance = size * scale, (1 - (1 - 2 * chance) / scale) / 2
        trials = _MOST_VARIANCE / (chance * (1 - chance))
        base += mean - size * trials * chance
    margin, kind.era = _margin(trials, chance), 0
    kind.base, kind.size, kind.trials, kind.chance = base, size, trials, chance
    kind.lowest = base + size * max(0.0, trials * chance - margin)
    kind.highest = base + size * min(trials + 1, trials * chance + margin)


@inlined
def _margin(trials: float, chance: float) -> float:
    """A binomial is almost never farther than this from its mean."""
    return 6.5 * math.sqrt(trials * chance * (1 - chance)) + 9


@helper
def find_steps(cache: StepCache, kind: Kind) -> None:
    """Fill in those of a fitted kind."""
    links, whole = round(kind.links), int(kind.trials)
    key = mix(mix(bits_of(kind.trials), bits_of(kind.chance)), plus(links, cache.era, _ODD))
    steps = cache.known[key & _ENTRIES - 1]
    if steps.key != key:
        lowest = max(0, int(whole * kind.chance - _margin(whole, kind.chance)))
        end = _binomial(kind.trials, kind.chance, lowest, RARE / links, cache.below[1:])
        chances = cache.chances
        _reached(cache.below, end, links, chances)
        while chances[end - 1] < RARE:
            end -= 1
        first = end - 1
        while chances[first] <= 1 - RARE:
            first -= 1
        steps.key, steps.highest = key, lowest + end - 1
        steps.chances = copied(cache.arena, chances[first:end])
    kind.era, kind.chances = cache.era, steps.chances
    kind.top = kind.base + kind.size * steps.highest


@inlined
def _binomial(trials: float, chance: float, lowest: int, rare: float, below: Vector[float]) -> int:
    """Write a multiple of the distribution function, from a count on. Returns its length.

    The fraction of a trial is one more trial with that fraction of the chance.
    """
    whole = int(trials)
    without_last, odds = 1 - chance * (trials - whole), chance / (1 - chance)
    term, total, left, done = 1.0, 0.0, float(whole - lowest), lowest + 1.0
    for index in range(_MOST_COUNTS):
        below[index] = total + term * without_last
        total += term
        if term < total * rare:
            return index + 1
        term *= odds * left / done
        left, done = left - 1, done + 1
    return _MOST_COUNTS


@vectorised
def _reached(below: Vector[float], counts: int, links: int, chances: Vector[float]) -> None:
    """For each count, the chance that some link has it, given that none has more.

    That is 1 - (below[i] / below[i + 1]) ^ links, where `below` begins with 0.
    """
    sums, out = table_of(below, (1, len(below)))[0], table_of(chances, (1, len(chances)))[0]
    one, nothing = repeated(1.0), repeated(_NOTHING)
    for first in range(0, counts, DOUBLES):
        base, power, exponent = lanes_at(sums, first) / lanes_at(sums, first + 1), one, links
        while exponent:
            if exponent & 1:
                power = higher(power * base, nothing)
            base, exponent = higher(base * base, nothing), exponent >> 1
        put(out, first, one - power)
