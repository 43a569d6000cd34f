"""List the plain wirings of two networks."""

from collections.abc import Iterator
from math import isqrt

from fabricsearch.fabric.genome import Attached, Bundle, Genome
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.regular import Networks
from fabricsearch.fabric.space.structures import RATIOS, Leaf, Structures, links_of
from fabricsearch.fabric.space.values import divisors

_CROSSED_SHARES = ((1, 1), (1, 2), (2, 2))
"""Crossed tiers' links carry the traffic of both, so their leaves may have half the GPUs."""


class Pairs(Structures):
    """The two cross and are joined. The search composes those that lie side by side."""

    def _two_networks(self, networks: Networks, leaf: Leaf) -> Iterator[Genome]:
        """The second crosses the first, by its stride or by a fold."""
        if leaf.ratio not in RATIOS[:2]:
            return
        (gbps, copies), (other_gbps, other_copies) = networks
        least = isqrt(self._gpus - 1) + 1
        for side in sorted({least, ceil_div(least, self._server) * self._server}):
            square = Attached(gbps, side, copies), Attached(other_gbps, side, other_copies, side)
            yield Genome(square, (Bundle(0, 1, leaf.link_gbps, links_of(leaf, square[0])),))
        for rails in divisors(self._server) if other_gbps in leaf.model else ():
            for share, other_share in _CROSSED_SHARES if leaf.ratio == 1 else [(1, 1)]:
                group = max(2, leaf.group * gbps // other_gbps // other_share)
                other = leaf._replace(gbps=other_gbps, group=group)
                yield from self._crossed(leaf, share, other, networks, rails)

    def _racks_across_rails(self, networks: Networks, leaf: Leaf) -> Iterator[Genome]:
        """Top-of-rack leaves joined to leaves on rails, of any two switches."""
        if leaf.ratio not in RATIOS[:3] or not self._is_fastest(leaf):
            return
        (_, copies), (other_gbps, other_copies) = networks
        first = self._attached(leaf, copies, 1, 1)
        across = Bundle(0, 1, leaf.link_gbps, links_of(leaf, first))
        for other in self._leaves(other_gbps):
            if (leaf.ratio, leaf.link_gbps) == (other.ratio, other.link_gbps):
                for rails in divisors(self._server)[1:]:
                    yield Genome((first, self._attached(other, other_copies, rails, 1)), (across,))

    def _crossed(
        self, leaf: Leaf, share: int, other: Leaf, networks: Networks, rails: int
    ) -> Iterator[Genome]:
        """The first's leaves have one part in `share` of their GPUs, but all their links."""
        (_, copies), (_, other_copies) = networks
        first = self._attached(leaf._replace(group=max(2, leaf.group // share)), copies, rails, 1)
        links, planes = share * links_of(leaf, first), min(copies, other_copies) * rails
        across = ceil_div(self._gpus, rails * first.group)
        folds = {min(other.group // 2, fold) for fold in (across, 2 * across)}
        crossings = [(rails * first.group, 1), *((rails, fold) for fold in sorted(folds))]
        if self._server % (2 * rails) == 0 and self._is_fastest(leaf):
            crossings += [(2 * rails, 1), (2 * rails, max(1, min(folds) // 2))]
        for stride, fold in crossings:
            second = self._attached(other, other_copies, stride, fold)
            yield Genome((first, second), (Bundle(0, 1, leaf.link_gbps, links, planes=planes),))

    def _is_fastest(self, leaf: Leaf) -> bool:
        return leaf.link_gbps == self._fastest(leaf.model)
