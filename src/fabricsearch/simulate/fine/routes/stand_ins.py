"""Let fewer flows be hashed in the place of a transfer's millions.

If one flow stands in for k, it is sqrt(k) times as large. So many count negatively that the rest
outnumber them by a share of 1 / sqrt(k), and what that leaves of the bytes is sprayed. Every link's
load then has the mean, the variance and the skew that it would with all flows hashed.
"""

import math
from typing import NamedTuple

import numpy as np

from fabricsearch.kernels.jit import kernel
from fabricsearch.simulate.fine.routes.bundles import Bundles, no_bundles
from fabricsearch.simulate.fine.routes.paths import Paths
from fabricsearch.simulate.fine.routes.spraying import most_sprayed_links
from fabricsearch.simulate.routing.keys import mix
from fabricsearch.simulate.routing.network import Indices

HASHED_FLOWS_PER_LINK, HASHED_FLOWS = 16, 1 << 16
"""If a transfer has over twice as many flows as both of these, fewer stand in for them. The links
are those that leave its senders' leaves."""
_USUAL_FLOWS, _FEWEST_HASHED = 2, 1 << 14
"""With more flows a leg, half as many a link suffice. In all, one a leg then does, but no fewer
than these. So more flows take about the time of the usual two. See journal/deepep-s-flows.md."""
_SPRAYED_A_HOP = 1
"""But only if spraying the rest takes at most so many links for each hop that it spares."""


class Split(NamedTuple):
    """How the bundles cross the switches."""

    hashed: Bundles
    sprayed: Bundles
    copies: Indices
    """For each transfer, how many flows a leg has in a replay."""


def split_bundles(legs: Bundles, paths: Paths, hops: Indices, flows_per_pair: int | None) -> Split:
    """Hash so many flows for each leg, or with None spray them. This overwrites `legs`.

    Each transfer's longest path has so many `hops`.
    """
    nothing = no_bundles(len(hops))
    if flows_per_pair is None:
        return Split(nothing, legs, np.ones_like(hops))
    totals, thinning = legs.totals * flows_per_pair, np.ones(len(hops), np.int64)
    per_link, least = HASHED_FLOWS_PER_LINK, np.full(len(hops), HASHED_FLOWS)
    if flows_per_pair > _USUAL_FLOWS:
        per_link, least = per_link // 2, np.clip(legs.totals, _FEWEST_HASHED, least)
    for transfer in np.flatnonzero(totals >= 2 * least):
        own, flows = slice(*legs.first[transfer : transfer + 2]), totals[transfer]
        links = _links_out_of(paths, legs.source[own])
        hashed = max(per_link * links, least[transfer])
        spared = _SPRAYED_A_HOP * (flows - hashed) * hops[transfer]
        if flows >= 2 * hashed and most_sprayed_links(paths, legs.target[own]) <= spared:
            thinning[transfer] = flows // hashed
    copies = np.where(thinning > 1, 1, flows_per_pair).astype(np.int32)
    if thinning.max() == 1:
        flows, share = legs.flows * np.int32(flows_per_pair), legs.share / flows_per_pair
        return Split(legs._replace(flows=flows, share=share), nothing, copies)
    out = no_bundles(len(hops), 2 * len(legs.flows))
    stand_in(legs, flows_per_pair, thinning, out)
    return Split(out.used(), legs.used(), copies)


def _links_out_of(paths: Paths, leaves: Indices) -> int:
    is_among = np.zeros(len(paths.links.first) - 1, np.bool_)
    is_among[leaves] = True
    return int(np.diff(paths.links.first)[is_among].sum())


@kernel
def stand_in(legs: Bundles, flows_per_pair: int, thinning: np.ndarray, hashed: Bundles) -> None:
    """What is to be sprayed is left in `legs`. Counts are rounded up or down by a fixed hash."""
    start = count = kept = 0
    for transfer in range(len(thinning)):
        each, growth, end = (
            thinning[transfer],
            math.sqrt(thinning[transfer]),
            legs.first[transfer + 1],
        )
        for bundle in range(start, end):
            source, target = legs.source[bundle], legs.target[bundle]
            flows, share = legs.flows[bundle] * flows_per_pair, legs.share[bundle] / flows_per_pair
            bits = mix(np.uint64(flows), target << 32 | source)
            fewer = int(flows / each + (bits >> np.uint64(32)) / 2**32)
            negative = int(fewer * (1 - 1 / growth) / 2 + np.uint32(bits) / 2**32)
            for number, sign in ((fewer - negative, 1), (negative, -1)):
                if number:
                    hashed.source[count], hashed.target[count] = source, target
                    hashed.flows[count], hashed.share[count] = number, sign * share * growth
                    count += 1
            if each > 1:
                legs.source[kept], legs.target[kept], legs.flows[kept] = source, target, 1
                legs.share[kept], kept = share * (flows - growth * (fewer - 2 * negative)), kept + 1
        start, hashed.first[transfer + 1], legs.first[transfer + 1] = end, count, kept
