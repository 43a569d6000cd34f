"""Describe a wiring by a few numbers, so that those whose screens err alike lie near each other."""

from functools import lru_cache
from math import log, log2

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.result import Result

Row = tuple[float, ...]
_NO_TIER = Upper(parent=0, gbps=50, uplinks=1, switches=1)
_CABLE_LIST = Genome((Attached(gbps=1, group=1),))
_WORKLOADS = 3
_LEAST_LOSS, _MOST_OVERSUBSCRIBED = 0.01, 100


def traits_of(result: Result) -> Row:
    """They tell how the wiring is built, and where its screen or bound loses time."""
    oversubscription = min(_MOST_OVERSUBSCRIBED, result.oversubscription or _MOST_OVERSUBSCRIBED)
    sizes = result.switches or 1, result.links or 1, oversubscription
    return *_of_losses(result), *map(log2, sizes), *_of_design(result.design)


def _of_losses(result: Result) -> Row:
    """What drained hosts, scattering and the worst failure add, and the first workloads' steps."""
    drained = scattered = 0.0
    steps = [0.0] * _WORKLOADS
    for place, score in enumerate(result.workloads.values()):
        drained += (score.drained_s or score.packed_s) / score.packed_s - 1
        scattered += (score.scattered_s or score.packed_s) / score.packed_s - 1
        if place < _WORKLOADS:
            steps[place] = log(score.packed_s / (result.step_time_s or 1))
    losses = drained, scattered, (result.failure_slowdown or 1) - 1
    return *(log(_LEAST_LOSS + max(0, loss)) for loss in losses), *steps


@lru_cache(maxsize=16)
def _of_design(design: Design) -> Row:
    """They describe its GPUs' ports, its widest tier at each of two heights, and its side links.

    The first tells whether a leaf's ranks are a power of two, as jobs' groups are.
    """
    genome = design if isinstance(design, Genome) else _CABLE_LIST
    attached = [tier for tier in genome.tiers if isinstance(tier, Attached)]
    uppers = [tier for tier in genome.tiers if isinstance(tier, Upper)]
    return (
        sum((t.group // t.fold).bit_count() == 1 for t in attached) / len(attached),
        len(attached),
        len(uppers),
        len(genome.bundles),
        *_of_leaves(attached),
        *_of_widest([tier for tier in uppers if tier.parent < len(attached)]),
        *_of_widest([tier for tier in uppers if tier.parent >= len(attached)]),
        *_of_side_links([one for tier in genome.tiers for one in tier.dimensions]),
    )


def _of_leaves(tiers: list[Attached]) -> Row:
    ranked = sorted(tiers, key=lambda tier: tier.gbps * tier.copies)
    least, most = ranked[0], ranked[-1]
    ranks = most.group // most.fold * most.stride
    ports, gbps = sum(t.copies for t in tiers), sum(t.copies * t.gbps for t in tiers)
    genes = most.group, most.stride, most.fold, least.stride, least.fold
    return tuple(map(log2, (ports, gbps, ranks, ranks & -ranks, *genes)))


def _of_widest(tiers: list[Upper]) -> Row:
    tier = max(tiers, key=lambda tier: tier.gbps * tier.uplinks, default=_NO_TIER)
    genes = tier.gbps, tier.uplinks, tier.switches, tier.planes, tier.plane_stride
    return *map(log2, genes), log2(1 + tier.pod_size), tier.uplinks % tier.switches == 0


def _of_side_links(dimensions: list[Dimension]) -> Row:
    links = dict.fromkeys(("mesh", "ring", "global"), 1)
    for one in dimensions:
        links[one.kind] += one.links * (one.size if one.kind == "mesh" else 1)
    shape = (dimensions[0].size, dimensions[0].stride) if dimensions else (1, 1)
    return tuple(map(log2, (*links.values(), *shape)))


TRAITS = 3 + _WORKLOADS + 3 + len(_of_design(_CABLE_LIST))
"""How many a wiring has."""
