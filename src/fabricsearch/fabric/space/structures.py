"""The usual ways to join a tier of leaves, each sized from its switch alone."""

from collections.abc import Callable, Iterator, Sequence
from functools import cache
from itertools import chain, islice, product, starmap
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Dimension, Genome, Upper
from fabricsearch.fabric.shape import attached_size, ceil_div
from fabricsearch.fabric.space.legal import Legal
from fabricsearch.fabric.space.regular import Model, Networks, Regular, top_switches
from fabricsearch.fabric.space.values import divisors, nearest

RATIOS = (1, 2, 3, 7)
"""Of a leaf's bandwidth down to its bandwidth up. Folded and crossed tiers take the first two."""
MOST_WISHES = 65_000
"""No listing gives more, so that a long catalogue does not hold up the first proposal."""


class Leaf(NamedTuple):
    """A switch whose ports are shared between GPUs and links of one speed to other switches."""

    model: Model
    gbps: int
    group: int
    link_gbps: int
    ratio: int


Listing = Callable[[Networks, Leaf], Iterator[Genome]]
"""It gives some structures on one way of attaching the GPUs, and on one leaf."""


class Structures:
    """Makes the wishes that the lists of plain wirings consist of."""

    def __init__(self, campaign: Campaign, legal: Legal, regular: Regular) -> None:
        self._legal, self._regular = legal, regular
        self._gpus, self._server = campaign.cluster.gpus, campaign.cluster.gpus_per_server
        self._max_tiers = campaign.limits.max_tiers
        self._leaves = cache(self._all_leaves)

    def _listed(
        self, listing: Listing, networks: int, leaves: Callable[[int], Sequence[Leaf]]
    ) -> list[Genome]:
        """Its wishes on every way and leaf, or on a sample of those if that would be too many."""
        cases = [(way, leaf) for way in self._regular.ways(networks) for leaf in leaves(way[0][0])]
        Random(0).shuffle(cases)
        wishes = chain.from_iterable(starmap(listing, cases))
        return list(dict.fromkeys(islice(wishes, MOST_WISHES)))

    def _all_leaves(self, gbps: int) -> list[Leaf]:
        """Links between switches are as fast as the GPUs' ports, or the switch's fastest."""
        return [
            Leaf(model, gbps, max(2, model[gbps] * ratio // (ratio + 1)), link_gbps, ratio)
            for model, ratio in product(self._regular.models, RATIOS)
            if gbps in model
            for link_gbps in sorted({gbps, self._fastest(model)})
        ]

    def _fastest(self, model: Model) -> int:
        return max(speed for speed in self._legal.speeds if speed in model)

    def _attached(self, leaf: Leaf, copies: int, stride: int, fold: int) -> Attached:
        """A leaf tier whose switches are about equally full."""
        rail = ceil_div(self._legal.floor.leaf_span, stride * fold)
        run = ceil_div(rail, ceil_div(rail, max(1, leaf.group // fold)))
        return Attached(leaf.gbps, run * fold, copies, stride, fold)

    def _clos(self, depth: int, leaf: Leaf, tier: Attached, planes: int) -> Genome:
        """Upper tiers are of the leaves' switch, or of the largest if that would not do."""
        gbps, links = leaf.link_gbps, links_of(leaf, tier)
        block = self._members(tier, planes)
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

    def _joined_ports(self, leaf: Leaf, tier: Attached) -> Genome:
        """Two tiers whose planes are cut by rail alone, so that spines join a GPU's ports."""
        _, spines = self._clos(2, leaf, tier, tier.stride).tiers
        return Genome((tier, replace(spines, plane_stride=tier.copies)))

    def _meshed_pods(self, leaf: Leaf, tier: Attached, planes: int) -> Genome:
        """Two tiers in each pod, and a mesh over the like spines of all pods, as in Dragonfly+."""
        gbps, links, members = leaf.link_gbps, links_of(leaf, tier), self._members(tier, planes)
        radix = self._legal.free_ports((), gbps)
        pods = max(2, ceil_div(members, max(1, radix * 3 // 4)))
        block = ceil_div(members, pods)
        across = mesh_of(leaf, pods, links * planes, min(block, radix - block))
        spines = Upper(0, gbps, links, links, block * planes, planes, dimensions=(across,))
        return Genome((tier, spines))

    def _ringed_halves(self, leaf: Leaf, tier: Attached, planes: int) -> Genome:
        """Every other leaf of a plane shares spines, and rings of leaves join the two halves."""
        ring = Dimension("ring", leaf.link_gbps, 16, planes, ceil_div(links_of(leaf, tier), 8))
        thinner = leaf._replace(ratio=2 * leaf.ratio)
        return self._clos(2, thinner, replace(tier, dimensions=(ring,)), 2 * planes)

    def _mesh(self, leaf: Leaf, tier: Attached, planes: int) -> Genome:
        members = self._members(tier, planes)
        return flat(tier, mesh_of(leaf, members, planes, links_of(leaf, tier)))

    def _grid(self, leaf: Leaf, tier: Attached, planes: int) -> Genome:
        members, links = self._members(tier, planes), links_of(leaf, tier) // 2
        side = nearest(divisors(members), round(members**0.5))
        rows = mesh_of(leaf, side, planes, links)
        return flat(tier, rows, mesh_of(leaf, members // side, planes * side, links))

    def _dragonfly(self, leaf: Leaf, tier: Attached, planes: int) -> Genome:
        members, links = self._members(tier, planes), links_of(leaf, tier)
        size = max(2, ceil_div(members, max(2, ceil_div(members, links // 2 + 1))))
        far = Dimension("global", leaf.link_gbps, size, planes, max(1, links // 2))
        return flat(tier, mesh_of(leaf, size, planes, links // 2), far)

    def _members(self, tier: Attached, planes: int) -> int:
        return ceil_div(attached_size(self._legal.floor.in_halls(tier), self._gpus), planes)


def links_of(leaf: Leaf, tier: Attached) -> int:
    """How many links one of the tier's switches has to other switches."""
    return ceil_div(tier.group * tier.gbps, leaf.link_gbps * leaf.ratio)


def mesh_of(leaf: Leaf, size: int, stride: int, ports: int) -> Dimension:
    size = max(2, size)
    return Dimension("mesh", leaf.link_gbps, size, stride, max(1, ports // (size - 1)))


def flat(tier: Attached, *dimensions: Dimension) -> Genome:
    return Genome((replace(tier, dimensions=dimensions),))
