"""List the plain wirings of two networks."""

from collections.abc import Iterator
from functools import partial
from itertools import permutations, product
from math import isqrt

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Genome
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.space.regular import Networks
from fabricsearch.fabric.space.structures import RATIOS, Leaf, Structures, flat, links_of, mesh_of
from fabricsearch.fabric.space.values import MOST, divisors

_CROSSED_SHARES = ((1, 1), (1, 2), (2, 2))
"""Crossed tiers' links carry the traffic of both, so their leaves may have half the GPUs."""


class Pairs(Structures):
    """The two cross and are joined, or lie side by side."""

    def _pairs(self) -> Iterator[Genome]:
        for listing in (
            self._two_networks,
            self._side_by_side,
            self._two_meshes,
            self._unlike_pairs,
            self._beside_bare_rails,
            self._racks_across_rails,
        ):
            for networks in self._regular.ways(2):
                yield from listing(networks)

    def _two_networks(self, networks: Networks) -> Iterator[Genome]:
        """The second crosses the first, by its stride or by a fold."""
        (gbps, copies), (other_gbps, other_copies) = networks
        leaves = [each for each in self._leaves(gbps) if each.ratio in RATIOS[:2]]
        least = isqrt(self._gpus - 1) + 1
        for side in sorted({least, ceil_div(least, self._server) * self._server}):
            square = Attached(gbps, side, copies), Attached(other_gbps, side, other_copies, side)
            for leaf in leaves:
                yield Genome(square, (Bundle(0, 1, leaf.link_gbps, links_of(leaf, square[0])),))
        for leaf, rails in product(leaves, divisors(self._server)):
            if other_gbps in leaf.model:
                for share, other_share in _CROSSED_SHARES if leaf.ratio == 1 else [(1, 1)]:
                    group = max(2, leaf.group * gbps // other_gbps // other_share)
                    other = leaf._replace(gbps=other_gbps, group=group)
                    yield from self._crossed(leaf, share, other, networks, rails)

    def _side_by_side(self, networks: Networks) -> Iterator[Genome]:
        """Two tiers on each of two speeds, of the same switch and as oversubscribed."""
        (gbps, _), (other_gbps, _) = networks
        for leaf, rails in product(self._leaves(gbps), divisors(self._server)):
            if other_gbps != gbps and other_gbps in leaf.model:
                other = leaf._replace(gbps=other_gbps, group=leaf.group * gbps // other_gbps)
                first, second = (
                    self._clos(2, each, self._attached(each, n, rails, 1), n * rails)
                    for each, (_, n) in zip((leaf, other), networks, strict=True)
                )
                yield _beside(first, second)

    def _two_meshes(self, networks: Networks) -> Iterator[Genome]:
        """A mesh over each rail on each of two speeds. One may be at 1:2."""
        (gbps, copies), (other_gbps, other_copies) = networks
        leaves = product(self._leaves(gbps), self._leaves(other_gbps)) if gbps != other_gbps else ()
        for (leaf, other), rails in product(leaves, divisors(self._server)):
            if leaf.link_gbps == other.link_gbps != gbps and leaf.model == other.model:
                ours = self._meshes(leaf, copies, rails)
                theirs = self._meshes(other, other_copies, rails)
                yield from (_beside(mesh, theirs[0]) for mesh in ours)
                yield from (_beside(ours[0], mesh) for mesh in theirs[1:])

    def _meshes(self, leaf: Leaf, copies: int, rails: int) -> list[Genome]:
        """The leaf's own. One at 1:1 is followed by one at 1:2, with a third of it for GPUs."""
        tier, planes = self._attached(leaf, copies, rails, 1), copies * rails
        meshes = [self._mesh(leaf, tier, planes)]
        if leaf.ratio == 1:
            thin = leaf._replace(group=max(2, ceil_div(leaf.model[leaf.gbps], 3)))
            tier = self._attached(thin, copies, rails, 1)
            members, links = self._members(tier, planes), 2 * links_of(leaf, tier)
            meshes.append(flat(tier, mesh_of(leaf, members, planes, links)))
        return meshes

    def _unlike_pairs(self, networks: Networks) -> Iterator[Genome]:
        """Two tiers or a mesh on each, which differ in that or in whether they have rails."""
        (gbps, copies), (other_gbps, other_copies) = networks
        for leaf in self._leaves(gbps):
            if other_gbps in leaf.model and self._is_fastest(leaf):
                other = leaf._replace(gbps=other_gbps, group=leaf.group * gbps // other_gbps)
                ours, theirs = self._simplest(leaf, copies), self._simplest(other, other_copies)
                for one, another in permutations(range(len(ours)), 2):
                    yield _beside(ours[one], theirs[another])

    def _simplest(self, leaf: Leaf, copies: int) -> list[Genome]:
        return [
            top(leaf, self._attached(leaf, copies, rails, 1), copies * rails)
            for top in (partial(self._clos, 2), self._mesh)
            for rails in sorted({1, self._server})
        ]

    def _beside_bare_rails(self, networks: Networks) -> Iterator[Genome]:
        """Leaves with spines, in a mesh or in pairs, and a switch with no links on each rail."""
        for (gbps, copies), (other_gbps, other_copies) in permutations(networks):
            bare = Genome((Attached(other_gbps, MOST, other_copies, self._server),))
            for leaf, rails in product(self._leaves(gbps), divisors(self._server)):
                if self._is_fastest(leaf) and leaf.ratio in RATIOS[1:3]:
                    tier, planes = self._attached(leaf, copies, rails, 1), copies * rails
                    yield _beside(self._clos(2, leaf, tier, planes), bare)
                    yield _beside(self._mesh(leaf, tier, planes), bare)
                    yield _beside(flat(tier, mesh_of(leaf, 2, planes, links_of(leaf, tier))), bare)

    def _racks_across_rails(self, networks: Networks) -> Iterator[Genome]:
        """Top-of-rack leaves joined to leaves on rails, of any two switches."""
        (gbps, copies), (other_gbps, other_copies) = networks
        for leaf, other in product(self._leaves(gbps), self._leaves(other_gbps)):
            is_alike = (leaf.ratio, leaf.link_gbps) == (other.ratio, other.link_gbps)
            if is_alike and leaf.ratio in RATIOS[:3] and self._is_fastest(leaf):
                first = self._attached(leaf, copies, 1, 1)
                across = Bundle(0, 1, leaf.link_gbps, links_of(leaf, first))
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


def _beside(first: Genome, second: Genome) -> Genome:
    """Two networks of at most two tiers each."""
    above = (*first.tiers[1:], *(replace(tier, parent=1) for tier in second.tiers[1:]))
    return Genome((first.tiers[0], second.tiers[0], *above))
