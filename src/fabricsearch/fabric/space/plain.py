"""List a catalogue's plain wirings in full, so that none of them is left to chance."""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import product
from math import isqrt
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import attached_size, ceil_div
from fabricsearch.fabric.space.legal import Legal
from fabricsearch.fabric.space.regular import MOST_FOLD, Model, Networks, Regular, top_switches
from fabricsearch.fabric.space.values import MOST, divisors, nearest

_RATIOS = (1, 2, 3, 7)
"""Of a leaf's bandwidth down to its bandwidth up. Folded and crossed tiers take the first two."""
_CROSSED_SHARES = ((1, 1), (1, 2), (2, 2))
"""Crossed tiers' links carry the traffic of both, so their leaves may have half the GPUs."""


class _Leaf(NamedTuple):
    """A switch whose ports are shared between GPUs and links of one speed to other switches."""

    model: Model
    gbps: int
    group: int
    link_gbps: int
    ratio: int


class Plain:
    """Every switch, ports, rails, oversubscription and fold, under each of the usual structures."""

    def __init__(self, campaign: Campaign, legal: Legal, regular: Regular) -> None:
        self._legal, self._regular = legal, regular
        self._gpus, self._server = campaign.cluster.gpus, campaign.cluster.gpus_per_server
        self._max_tiers = campaign.limits.max_tiers

    def wishes(self) -> list[Genome]:
        """Many snap to the same genome, or to none."""
        found: list[Genome] = []
        pairs = self._two_networks, self._side_by_side, self._two_meshes
        for count, listing in ((1, self._one_network), *((2, each) for each in pairs)):
            for networks in self._regular.ways(count):
                found += listing(networks)
        return list(dict.fromkeys(found))

    def _leaves(self, gbps: int) -> Iterator[_Leaf]:
        """Links between switches are as fast as the GPUs' ports, or the switch's fastest."""
        for model, ratio in product(self._regular.models, _RATIOS):
            if gbps in model:
                fastest = max(speed for speed in self._legal.speeds if speed in model)
                for link_gbps in sorted({gbps, fastest}):
                    group = max(2, model[gbps] * ratio // (ratio + 1))
                    yield _Leaf(model, gbps, group, link_gbps, ratio)

    def _folds(self, leaf: _Leaf, rails: int) -> list[int]:
        """Those other than 1."""
        folds = self._legal.folds(leaf.gbps, rails)[1:] * (leaf.ratio in _RATIOS[:2])
        return [fold for fold in folds if fold <= min(MOST_FOLD, leaf.group // 2)]

    def _one_network(self, networks: Networks) -> Iterator[Genome]:
        [(gbps, copies)] = networks
        stacks: list[Callable[[_Leaf, Attached, int], Genome]] = [
            partial(self._clos, depth) for depth in (2, 3) if depth <= self._max_tiers
        ]
        tops = [*stacks, self._mesh, self._grid, self._dragonfly]
        if stacks:
            tops += (self._meshed_pods, self._ringed_halves)
        is_fullest = copies == self._legal.copies((), gbps)[-1]
        for leaf, rails in product(self._leaves(gbps), divisors(self._server)):
            if leaf.ratio == 1:
                yield Genome((Attached(gbps, MOST, copies, rails),))
            tier, cuts = self._attached(leaf, copies, rails, 1), sorted({copies, copies * rails})
            for top, planes in product(tops, cuts):
                yield top(leaf, tier, planes)
            for top, planes in product(stacks, cuts):
                yield top(leaf, replace(tier, group=leaf.group), planes)
            for fold in self._folds(leaf, rails) * is_fullest:
                yield tops[0](leaf, self._attached(leaf, copies, rails, fold), copies)

    def _two_networks(self, networks: Networks) -> Iterator[Genome]:
        """The second crosses the first, by its stride or by a fold."""
        (gbps, copies), (other_gbps, other_copies) = networks
        leaves = [each for each in self._leaves(gbps) if each.ratio in _RATIOS[:2]]
        least = isqrt(self._gpus - 1) + 1
        for side in sorted({least, ceil_div(least, self._server) * self._server}):
            square = Attached(gbps, side, copies), Attached(other_gbps, side, other_copies, side)
            for leaf in leaves:
                yield Genome(square, (Bundle(0, 1, leaf.link_gbps, _links(leaf, square[0])),))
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
                (first, above), (second, beside) = (
                    self._clos(2, each, self._attached(each, n, rails, 1), n * rails).tiers
                    for each, (_, n) in zip((leaf, other), networks, strict=True)
                )
                yield Genome((first, second, above, replace(beside, parent=1)))

    def _two_meshes(self, networks: Networks) -> Iterator[Genome]:
        """A mesh over each rail on each of two speeds."""
        (gbps, copies), (other_gbps, other_copies) = networks
        leaves = product(self._leaves(gbps), self._leaves(other_gbps)) if gbps != other_gbps else ()
        for (leaf, other), rails in product(leaves, divisors(self._server)):
            if leaf.link_gbps == other.link_gbps != gbps and leaf.model == other.model:
                first = self._mesh(leaf, self._attached(leaf, copies, rails, 1), copies * rails)
                tier = self._attached(other, other_copies, rails, 1)
                yield Genome((*first.tiers, *self._mesh(other, tier, other_copies * rails).tiers))

    def _crossed(
        self, leaf: _Leaf, share: int, other: _Leaf, networks: Networks, rails: int
    ) -> Iterator[Genome]:
        """The first's leaves have one part in `share` of their GPUs, but all their links."""
        (_, copies), (_, other_copies) = networks
        first = self._attached(leaf._replace(group=max(2, leaf.group // share)), copies, rails, 1)
        links, planes = share * _links(leaf, first), min(copies, other_copies) * rails
        across = ceil_div(self._gpus, rails * first.group)
        folds = {min(other.group // 2, fold) for fold in (across, 2 * across)}
        for stride, fold in [(rails * first.group, 1), *((rails, f) for f in sorted(folds))]:
            second = self._attached(other, other_copies, stride, fold)
            yield Genome((first, second), (Bundle(0, 1, leaf.link_gbps, links, planes=planes),))

    def _attached(self, leaf: _Leaf, copies: int, stride: int, fold: int) -> Attached:
        """Its switches are about equally full."""
        rail = ceil_div(self._gpus, stride * fold)
        run = ceil_div(rail, ceil_div(rail, max(1, leaf.group // fold)))
        return Attached(leaf.gbps, run * fold, copies, stride, fold)

    def _clos(self, depth: int, leaf: _Leaf, tier: Attached, planes: int) -> Genome:
        """Upper tiers are of the leaves' switch, or of the largest if that would not do."""
        gbps, links = leaf.link_gbps, _links(leaf, tier)
        block = ceil_div(attached_size(tier, self._gpus), planes)
        radix, largest = leaf.model[gbps], self._legal.free_ports((), gbps)
        if depth == 2:
            switches = top_switches(block, links, radix if block <= radix else largest)
            return Genome((tier, Upper(0, gbps, links, switches, planes=planes)))
        rails = tier.stride * tier.copies // planes
        pod = max(1, min(radix // 2, block // 2))
        pod = pod // rails * rails or pod
        middle = Upper(0, gbps, links, links, pod * planes, planes)
        switches = top_switches(ceil_div(block, pod), pod, radix)
        return Genome((tier, middle, Upper(1, gbps, pod, switches, planes=planes * links)))

    def _meshed_pods(self, leaf: _Leaf, tier: Attached, planes: int) -> Genome:
        """Two tiers in each pod, and a mesh over the like spines of all pods, as in Dragonfly+."""
        gbps, links, members = leaf.link_gbps, _links(leaf, tier), self._members(tier, planes)
        radix = self._legal.free_ports((), gbps)
        pods = max(2, ceil_div(members, max(1, radix * 3 // 4)))
        block = ceil_div(members, pods)
        across = _mesh(leaf, pods, links * planes, min(block, radix - block))
        spines = Upper(0, gbps, links, links, block * planes, planes, dimensions=(across,))
        return Genome((tier, spines))

    def _ringed_halves(self, leaf: _Leaf, tier: Attached, planes: int) -> Genome:
        """Every other leaf of a plane shares spines, and rings of leaves join the two halves."""
        ring = Dimension("ring", leaf.link_gbps, 16, planes, ceil_div(_links(leaf, tier), 8))
        thinner = leaf._replace(ratio=2 * leaf.ratio)
        return self._clos(2, thinner, replace(tier, dimensions=(ring,)), 2 * planes)

    def _mesh(self, leaf: _Leaf, tier: Attached, planes: int) -> Genome:
        members = self._members(tier, planes)
        return _flat(tier, _mesh(leaf, members, planes, _links(leaf, tier)))

    def _grid(self, leaf: _Leaf, tier: Attached, planes: int) -> Genome:
        members, links = self._members(tier, planes), _links(leaf, tier) // 2
        side = nearest(divisors(members), round(members**0.5))
        rows = _mesh(leaf, side, planes, links)
        return _flat(tier, rows, _mesh(leaf, members // side, planes * side, links))

    def _dragonfly(self, leaf: _Leaf, tier: Attached, planes: int) -> Genome:
        members, links = self._members(tier, planes), _links(leaf, tier)
        size = max(2, ceil_div(members, max(2, ceil_div(members, links // 2 + 1))))
        far = Dimension("global", leaf.link_gbps, size, planes, max(1, links // 2))
        return _flat(tier, _mesh(leaf, size, planes, links // 2), far)

    def _members(self, tier: Attached, planes: int) -> int:
        return ceil_div(attached_size(tier, self._gpus), planes)


def _links(leaf: _Leaf, tier: Attached) -> int:
    """From one of the tier's switches to others."""
    return ceil_div(tier.group * tier.gbps, leaf.link_gbps * leaf.ratio)


def _mesh(leaf: _Leaf, size: int, stride: int, ports: int) -> Dimension:
    size = max(2, size)
    return Dimension("mesh", leaf.link_gbps, size, stride, max(1, ports // (size - 1)))


def _flat(tier: Attached, *dimensions: Dimension) -> Genome:
    return Genome((replace(tier, dimensions=dimensions),))
