"""List the plain wirings whose leaves divide the cluster evenly, even if that leaves ports free.

Such leaves end where jobs' groups do, which can be worth far more than a full switch. Nothing in
the scores of slightly larger or smaller leaves shows that, so no search is led to them.
"""

from collections.abc import Iterator
from functools import cache

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Genome
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.pairs import Pairs
from fabricsearch.fabric.space.regular import Networks
from fabricsearch.fabric.space.structures import RATIOS, Leaf, links_of, mesh_of
from fabricsearch.fabric.space.values import divisors

_FOLDS, _WIDENINGS = (1, 2, 4, 8, 16), (1, 2, 8)


class Aligned(Pairs):
    """Each size of leaf is on the smallest switch that holds it, with that one's fastest links."""

    def aligned(self) -> list[Genome]:
        """Many snap to the same genome, or to none."""
        leaves = cache(self._aligned_leaves)
        singles = self._listed(self._on_all_rails, 1, leaves)
        return singles + self._listed(self._aligned_twins, 2, leaves)

    def _on_all_rails(self, networks: Networks, leaf: Leaf) -> Iterator[Genome]:
        [(gbps, copies)] = networks
        for rails in divisors(self._server):
            yield from self._on_aligned(leaf, Attached(gbps, leaf.group, copies, rails))

    def _aligned_leaves(self, gbps: int) -> list[Leaf]:
        """With from half of the GPUs that a switch could take to all of them."""
        leaves: dict[tuple[int, int], Leaf] = {}
        for leaf in sorted(filter(self._is_fastest, self._leaves(gbps)), key=lambda x: x.group):
            for group in divisors(self._gpus):
                if max(2, leaf.group / 2) <= group <= leaf.group and leaf.ratio != RATIOS[2]:
                    leaves.setdefault((group, leaf.ratio), leaf._replace(group=group))
        return list(leaves.values())

    def _on_aligned(self, leaf: Leaf, tier: Attached) -> Iterator[Genome]:
        planes = tier.copies * tier.stride
        for folded in _folded(tier) if leaf.ratio == 1 else [tier]:
            members = self._members(folded, planes)
            if members <= links_of(leaf, tier):
                yield self._mesh(leaf, folded, planes)
            if self._max_tiers == 1:
                continue
            if members <= (radix := self._legal.free_ports((), leaf.link_gbps)):
                yield self._clos(2, leaf, folded, planes)
            else:
                yield self._meshed_pods(leaf, folded, planes)
                yield from [self._clos(3, leaf, folded, planes)] * (self._max_tiers > 2)
            if leaf.model[leaf.link_gbps] < members <= 2 * radix and folded == tier:
                yield self._paired(leaf, tier, planes)

    def _paired(self, leaf: Leaf, tier: Attached, planes: int) -> Genome:
        """Two linked leaves have different spines, so that two tiers reach twice as many."""
        pair = mesh_of(leaf, 2, planes, ceil_div(links_of(leaf, tier), 2))
        thinner = leaf._replace(ratio=2 * leaf.ratio)
        return self._clos(2, thinner, replace(tier, dimensions=(pair,)), 2 * planes)

    def _aligned_twins(self, networks: Networks, leaf: Leaf) -> Iterator[Genome]:
        """Two tiers on the same rails are joined, and the second's leaves have other GPUs."""
        _, copies = networks[0]
        first = Attached(leaf.gbps, leaf.group, copies, self._server)
        across = Bundle(0, 1, leaf.link_gbps, links_of(leaf, first), planes=copies * self._server)
        for widening in _WIDENINGS * (leaf.ratio == 1 and networks[0] == networks[1]):
            for second in _folded(replace(first, stride=widening * self._server)):
                yield Genome((first, second), (across,))


def _folded(tier: Attached) -> list[Attached]:
    return [replace(tier, fold=fold) for fold in _FOLDS if fold in divisors(tier.group)[:-1]]
