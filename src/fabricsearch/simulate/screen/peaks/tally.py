"""Sort links into kinds that have the same stages and nearly the same uncertain load.

A link whose load is certain only raises its stages' floors. A failure's tally lies over the healthy
one, and has only the kinds that change.
"""

import numpy as np

from fabricsearch.kernels.arena import Arena, copied, empty, new, nones, zeros
from fabricsearch.kernels.calls import helper, inlined
from fabricsearch.kernels.moments import Moments, moments
from fabricsearch.kernels.structs import Int32, Struct, Vector
from fabricsearch.kernels.tables import (
    Groups,
    Numbering,
    bits_of,
    find,
    lowest_bit,
    new_numbering,
    number_of,
    plus,
)
from fabricsearch.simulate.routing.network import NONE

ROUNDING = 1e-9
_ODD = 0x2545F4914F6CDD1D


class Kind(Struct):
    """Some links. `binomials` fits each one's load as base + size x Binomial(trials, chance)."""

    sums: Moments
    """A Gbps, and added over the links."""
    links: float
    buckets: int
    stages: Int32
    replaces: Int32
    """The kind of the tally underneath that it stands for, or NONE."""
    base: float
    size: float
    trials: float
    chance: float
    lowest: float
    highest: float
    """Loads below and above which a link almost never is."""
    token: int
    """A key for the fit and the links."""
    era: int
    """The `StepCache`'s, if the rest is filled in."""
    chances: Vector[float]
    """For rising counts: the chance that some link has it, given that none has more."""
    top: float
    """The load at the last of those."""


class Tally(Struct):
    """Each message is `flows` hashed flows, or sprayed if that is 0."""

    flows: int
    per_flow: float
    floor: Vector[float]
    """For each lane, the highest load a Gbps that one of its resources is sure to reach."""
    floor_stages: int
    least_floor: float
    """Those stages' floors are all at least so high."""
    kinds: Vector[Kind]
    numbering: Numbering
    by_lane: Groups
    """Its kinds that replace none, once they are fitted."""
    under: "Tally"
    replacement: Vector[Int32]
    """By kind of the tally underneath, or NONE."""


@helper
def new_tally(arena: Arena, lanes: int, flows: int, most: int) -> Tally:
    """An empty tally, with room for `most` kinds."""
    tally, most = new(arena, Tally), most if flows else 0
    tally.flows, tally.floor = flows, zeros(arena, np.float64, lanes)
    tally.per_flow = 1 / max(flows, 1)
    tally.kinds, tally.numbering = empty(arena, Kind, most), new_numbering(arena, most)
    return tally


@helper
def tally_over(arena: Arena, under: Tally, most: int) -> Tally:
    """A tally that holds changes to the one `under` it. Floors never fall."""
    tally = new_tally(arena, 0, under.flows, most)
    tally.under, tally.floor = under, copied(arena, under.floor)
    tally.replacement = nones(arena, np.int32, under.numbering.count)
    return tally


@helper
def retallied(arena: Arena, old: Tally, growth: float) -> Tally:
    """A copy with `growth` times the uncertain flows."""
    tally = new_tally(arena, 0, old.flows, old.numbering.count)
    tally.floor = copied(arena, old.floor)
    for like in old.kinds[: old.numbering.count]:
        kind = _kind_for(tally, like.buckets, like.stages)
        kind.sums += like.sums * moments(1.0, growth, growth, growth)
        kind.links += like.links
    return tally


@inlined
def raise_floor(tally: Tally, stages: int, load: float) -> None:
    """Raise the floor to at least `load`, for each stage in a mask."""
    if stages != tally.floor_stages or load > tally.least_floor:
        tally.floor_stages, least = stages, np.inf
        while stages:
            lane, stages = lowest_bit(stages), stages & stages - 1
            tally.floor[lane] = max(tally.floor[lane], load)
            least = min(least, tally.floor[lane])
        tally.least_floor = least


@inlined
def count_links(
    tally: Tally, load: Moments, stages: int, links: float, per_gbps: float, least_chance: float
) -> None:
    """Add so many links that each have this load, or with a negative number take them out."""
    squared_mean = max(load.squared_mean, load.square * least_chance)
    if not tally.flows or load.mean < ROUNDING or squared_mean > load.square * (1 - ROUNDING):
        raise_floor(tally, stages, (load.certain + load.mean) * per_gbps)
        return
    twice = per_gbps * per_gbps * tally.per_flow
    load = moments(load.certain, load.mean, load.square, squared_mean)
    load *= moments(per_gbps, per_gbps, twice, twice)
    buckets = _bucket(load.certain + load.mean, 7) << 42 | _bucket(load.mean, 3) << 28
    buckets |= _bucket(load.square - load.squared_mean, 3) << 14 | _bucket(load.squared_mean, 2)
    kind = _kind_for(tally, buckets, stages)
    kind.sums, kind.links = kind.sums + load * links, kind.links + links


@inlined
def _bucket(value: float, bits: int) -> int:
    """The value's exponent and first bits. The offset keeps round numbers off the boundaries."""
    return bits_of(abs(value) * 1.0031415926) >> 52 - bits


@inlined
def _kind_for(tally: Tally, buckets: int, stages: int) -> Kind:
    key = plus(buckets, stages, _ODD)
    number = find(tally.numbering, key)
    return _new_kind(tally, key, buckets, stages) if number == NONE else tally.kinds[number]


@helper
def _new_kind(tally: Tally, key: int, buckets: int, stages: int) -> Kind:
    number = number_of(tally.numbering, key)
    kind = tally.kinds[number]
    kind.sums, kind.links = moments(0.0, 0.0, 0.0, 0.0), 0.0
    kind.buckets, kind.stages = buckets, stages
    kind.replaces = find(tally.under.numbering, key) if tally.under else NONE
    if kind.replaces != NONE:
        like, tally.replacement[kind.replaces] = tally.under.kinds[kind.replaces], number
        kind.sums, kind.links = like.sums, like.links
    return kind
