"""Describe a wiring by a few numbers, so that those whose screens err alike lie near each other."""

import struct
from functools import lru_cache
from math import log, log2

from fabricsearch.fabric.design import Design
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.simulate.result import Result

_NO_TIER = Upper(parent=0, gbps=50, uplinks=1, switches=1)
_CABLE_LIST = Genome((Attached(gbps=1, group=1),))
_WORKLOADS, _KEPT = 3, 8192
_LEAST_LOSS, _MOST_OVERSUBSCRIBED = 0.01, 100


def traits_of(result: Result) -> bytes:
    """They are 16-bit floats, which tell where its screen or bound loses time, and how it is built.

    A planner asks for every result, so the parts that recur are cached.
    """
    oversubscription = min(_MOST_OVERSUBSCRIBED, result.oversubscription or _MOST_OVERSUBSCRIBED)
    sizes = log2(result.switches or 1), log2(result.links or 1), log2(oversubscription)
    return _packed(*_of_losses(result), *sizes) + _of_design(result.design)


def _packed(*values: float) -> bytes:
    return struct.pack(f"<{len(values)}e", *values)


def _of_losses(result: Result) -> list[float]:
    """What drained hosts, scattering and the worst failure add, and the first workloads' steps."""
    drained = scattered = 0.0
    steps = [0.0] * _WORKLOADS
    for place, score in enumerate(result.workloads.values()):
        drained += (score.drained_s or score.packed_s) / score.packed_s - 1
        scattered += (score.scattered_s or score.packed_s) / score.packed_s - 1
        if place < _WORKLOADS:
            steps[place] = log(score.packed_s / (result.step_time_s or 1))
    losses = drained, scattered, (result.failure_slowdown or 1) - 1
    return [log(_LEAST_LOSS + max(0, loss)) for loss in losses] + steps


def _of_design(design: Design) -> bytes:
    """They describe its GPUs' ports, its widest tier at each of two heights, and its side links."""
    genome = design if isinstance(design, Genome) else _CABLE_LIST
    attached = tuple([tier for tier in genome.tiers if isinstance(tier, Attached)])
    uppers = [tier for tier in genome.tiers if isinstance(tier, Upper)]
    return (
        _of_leaves(attached, len(uppers), len(genome.bundles))
        + _of_widest(*[tier for tier in uppers if tier.parent < len(attached)])
        + _of_widest(*[tier for tier in uppers if tier.parent >= len(attached)])
        + _of_side_links(*[one for tier in genome.tiers for one in tier.dimensions])
    )


@lru_cache(maxsize=_KEPT)
def _of_leaves(tiers: tuple[Attached, ...], uppers: int, bundles: int) -> bytes:
    """The first tells whether a leaf's ranks are a power of two, as jobs' groups are."""
    aligned = sum((t.group // t.fold).bit_count() == 1 for t in tiers) / len(tiers)
    ranked = sorted(tiers, key=lambda tier: tier.gbps * tier.copies)
    least, most = ranked[0], ranked[-1]
    ranks = most.group // most.fold * most.stride
    ports, gbps = sum(t.copies for t in tiers), sum(t.copies * t.gbps for t in tiers)
    genes = most.group, most.stride, most.fold, least.stride, least.fold
    logs = map(log2, (ports, gbps, ranks, ranks & -ranks, *genes))
    return _packed(aligned, len(tiers), uppers, bundles, *logs)


@lru_cache(maxsize=_KEPT)
def _of_widest(*tiers: Upper) -> bytes:
    tier = max(tiers, key=lambda tier: tier.gbps * tier.uplinks, default=_NO_TIER)
    genes = tier.gbps, tier.uplinks, tier.switches, tier.planes, tier.plane_stride
    return _packed(*map(log2, genes), log2(1 + tier.pod_size), tier.uplinks % tier.switches == 0)


@lru_cache(maxsize=_KEPT)
def _of_side_links(*dimensions: Dimension) -> bytes:
    links = dict.fromkeys(("mesh", "ring", "global"), 1)
    for one in dimensions:
        links[one.kind] += one.links * (one.size if one.kind == "mesh" else 1)
    shape = (dimensions[0].size, dimensions[0].stride) if dimensions else (1, 1)
    return _packed(*map(log2, (*links.values(), *shape)))


TRAITS = 3 + _WORKLOADS + 3 + len(_of_design(_CABLE_LIST)) // 2
"""A wiring has so many."""
