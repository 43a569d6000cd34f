"""Settle a wish's genes in order, each from the values that are still legal."""

from functools import lru_cache
from math import gcd, lcm
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.pricing.catalogue import Ports
from fabricsearch.fabric.shape import (
    attached_size,
    ceil_div,
    dimension_ports,
    pod_count,
    pod_restarts,
    upper_size,
)
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.fabric.space.legal import Legal, unit_of, with_ports
from fabricsearch.fabric.space.values import Choose, DeadEnd, Values, counts

_ANY = 1 << 30
_LONGEST_RING = 32
_MOST_SPEED_UP = 4
"""No set of links has more than this many times the bandwidth of all the GPUs can have."""
REMEMBERED = 1 << 15


class _Switches(NamedTuple):
    """All that later genes need to know of a tier."""

    size: int
    unit: int
    """The number of switches after which its pattern moves to other GPUs."""
    width: int
    """The number of neighbouring switches that one server reaches."""
    load: Ports
    """The ports in use on its fullest switch."""
    hall_starts: Values
    """Its first switch in each hall but the first, if it follows the halls."""

    def with_ports(self, gbps: int, ports: int) -> "_Switches":
        return _Switches(*self[:3], with_ports(self.load, gbps, ports), self.hall_starts)


class Layout:
    """Settles wishes. A wish gives the structure, and `choose` gives the numbers."""

    def __init__(self, campaign: Campaign, legal: Legal, bounds: Bounds, choose: Choose) -> None:
        self._gpus = campaign.cluster.gpus
        self._server = campaign.cluster.gpus_per_server
        self._legal = legal
        self._bounds = bounds
        self._broken_limit = bounds.broken_limit
        self._choose = choose

    def remember(self) -> None:
        """Settle each part once, as children repeat most of their parents' parts.

        The chooser must always give the same answer to the same question.
        """
        for name in (
            "_attached",
            "_upper",
            "_dimensions",
            "_dimension",
            "_bundle",
            "_broken_limit",
        ):
            setattr(self, name, lru_cache(REMEMBERED)(getattr(self, name)))

    def settle(self, wish: Genome, spanning: int | None) -> Genome:
        """The legal genome in which tier `spanning` joins all servers. Raises `DeadEnd`."""
        tiers: list[Attached | Upper] = []
        switches: list[_Switches] = []
        gpu_load: Ports = ()
        spans: Values = ()
        room = self._legal.most_switches()
        for index, wished in enumerate(wish.tiers):
            tier = replace(wished, dimensions=()) if wished.dimensions else wished
            if isinstance(tier, Attached):
                tier, own, gpu_load, spans = self._attached(
                    tier, gpu_load, spans, index == spanning
                )
            else:
                below = tier.parent
                tier, own, switches[below] = self._upper(tier, switches[below], index == spanning)
            if (room := room - own.size) < 0:
                raise DeadEnd
            if self._bounds.limited and (limit := self._broken_limit((*tiers, tier))):
                raise DeadEnd(limit)
            if wished.dimensions:
                dimensions, own = self._dimensions(wished.dimensions, own)
                tier = replace(tier, dimensions=dimensions)
            tiers.append(tier)
            switches.append(own)
        if (
            isinstance(tier, Attached)
            and not index
            and _falls_apart(tier, self._gpus, self._server)
        ):
            raise DeadEnd("connectivity")
        bundles = []
        for bundle in wish.bundles:
            lower, upper = bundle.lower, bundle.upper
            settled, switches[lower], switches[upper] = self._bundle(
                bundle, switches[lower], switches[upper]
            )
            bundles.append(settled)
        return Genome(tuple(tiers), tuple(bundles))

    def _attached(
        self, wish: Attached, gpu_load: Ports, spans: Values, spanning: bool
    ) -> tuple[Attached, _Switches, Ports, Values]:
        """The tier, its switches, and the GPUs' ports and the groups' spans with it."""
        legal, choose = self._legal, self._choose
        gbps = choose(legal.nic_speeds(gpu_load), wish.gbps)
        copies = choose(legal.copies(gpu_load, gbps), wish.copies)
        strides = legal.strides(spans)
        if spanning:
            # Every server must reach every switch of some plane, so one switch takes a whole rail.
            stride = choose(tuple([s for s in strides if s <= self._server]), wish.stride)
            fold, run = 1, ceil_div(self._gpus, stride)
            if run > legal.free_ports((), gbps):
                raise DeadEnd("max_tiers")
            if legal.floor.leaf_span < self._gpus:
                raise DeadEnd("leaves_stay_in_hall")
        else:
            stride = choose(strides, wish.stride)
            fold = choose(legal.folds(gbps, stride), wish.fold)
            run = choose(legal.runs(gbps, stride, fold), wish.group // fold)
        tier = legal.floor.in_halls(Attached(gbps, run * fold, copies, stride, fold))
        size, width = attached_size(tier, self._gpus), min(stride, self._server) * copies
        load = ((gbps, tier.group),)
        switches = _Switches(size, unit_of(tier), width, load, legal.floor.first_leaves(tier))
        return tier, switches, with_ports(gpu_load, gbps, copies), (*spans, run * stride)

    def _upper(
        self, wish: Upper, parent: _Switches, spanning: bool
    ) -> tuple[Upper, _Switches, _Switches]:
        """The tier, its switches, and its parent's with the uplinks."""
        legal, choose = self._legal, self._choose
        gbps = choose(legal.link_speeds(parent.load), wish.gbps)
        pod_size, planes, plane_stride, block = self._blocks(wish, parent, spanning)
        uplinks = choose(counts(1, self._spare_ports(parent, gbps)), wish.uplinks)
        switches = choose(legal.upper_switches(gbps, block, uplinks), wish.switches)
        cut, starts = (pod_size, planes, plane_stride), parent.hall_starts
        restarts = pod_restarts(pod_size, parent.size, starts)
        tier = Upper(wish.parent, gbps, uplinks, switches, *cut, restarts=restarts)
        follows = restarts or (pod_size and not gcd(*starts) % pod_size)
        starts = tuple(upper_size(tier, start) for start in starts if follows)
        load, unit = ((gbps, ceil_div(block * uplinks, switches)),), unit_of(tier)
        own = _Switches(upper_size(tier, parent.size), unit, unit, load, starts)
        return tier, own, parent.with_ports(gbps, uplinks)

    def _spare_ports(self, tier: _Switches, gbps: int) -> int:
        """Ports on each switch of a tier that one set of links may take."""
        useful = _MOST_SPEED_UP * self._gpus * self._legal.most_gpu_gbps() // (gbps * tier.size)
        return min(self._legal.free_ports(tier.load, gbps), max(1, useful))

    def _blocks(
        self, wish: Upper | Bundle, lower: _Switches, spanning: bool
    ) -> tuple[int, int, int, int]:
        """How a tier is cut: pod size, planes, plane stride, and the switches in a block."""
        legal, choose = self._legal, self._choose
        pods = legal.pod_sizes(lower.size, lower.unit)
        pod = choose(pods[-1:] if spanning else pods, wish.pod_size or _ANY)
        # Under a spanning tier, every server must touch every plane.
        width = lower.width if spanning else _ANY
        planes = choose(legal.planes(pod, width), wish.planes)
        plane_stride = choose(legal.plane_strides(pod, planes, width), wish.plane_stride)
        return (0 if pod == pods[-1] else pod), planes, plane_stride, pod // planes

    def _dimensions(
        self, wishes: tuple[Dimension, ...], tier: _Switches
    ) -> tuple[tuple[Dimension, ...], _Switches]:
        dimensions = []
        for wish in wishes:
            dimension, tier = self._dimension(wish, tier)
            dimensions.append(dimension)
        return tuple(dimensions), tier

    def _dimension(self, wish: Dimension, tier: _Switches) -> tuple[Dimension, _Switches]:
        legal, choose = self._legal, self._choose
        gbps = choose(legal.link_speeds(tier.load), wish.gbps)
        stride = choose(legal.dimension_strides(tier.size, tier.unit), wish.stride)
        members, spare = ceil_div(tier.size, stride), self._spare_ports(tier, gbps)
        # A smaller ring is a mesh, and a global dimension of one group has nothing to join.
        if wish.kind == "mesh":
            sizes = counts(2, min(members, spare + 1))
        elif wish.kind == "ring":
            sizes = counts(4, min(members, _LONGEST_RING))
        else:
            sizes = counts(2, ceil_div(members, 2))
        size = choose(sizes, wish.size)
        ports = dimension_ports(Dimension(wish.kind, gbps, size, stride), tier.size)
        # Too few global links would string the groups out in a long ring.
        least = ceil_div(members, size * size * _LONGEST_RING // 4) if wish.kind == "global" else 1
        links = choose(counts(least, spare // ports), wish.links)
        return Dimension(wish.kind, gbps, size, stride, links), tier.with_ports(gbps, links * ports)

    def _bundle(
        self, wish: Bundle, lower: _Switches, upper: _Switches
    ) -> tuple[Bundle, _Switches, _Switches]:
        legal, choose = self._legal, self._choose
        gbps = choose(legal.link_speeds(lower.load, upper.load), wish.gbps)
        pod_size, planes, plane_stride, block = self._blocks(wish, lower, spanning=False)
        upper_pod = ceil_div(upper.size, pod_count(pod_size, lower.size))
        upper_strides = legal.plane_strides(upper_pod, planes, _ANY) or (1,)
        upper_stride = choose(upper_strides, wish.upper_plane_stride)
        last_pod = upper.size % upper_pod or upper_pod
        upper_block = last_pod // (planes * upper_stride) * upper_stride
        room = legal.free_ports(upper.load, gbps) * upper_block // block
        uplinks = choose(counts(1, min(room, self._spare_ports(lower, gbps))), wish.uplinks)
        cut = pod_size, planes, plane_stride, upper_stride
        return (
            Bundle(wish.lower, wish.upper, gbps, uplinks, *cut),
            lower.with_ports(gbps, uplinks),
            upper.with_ports(gbps, ceil_div(block * uplinks, upper_block)),
        )


def _falls_apart(tier: Attached, gpus: int, server: int) -> bool:
    """Whether a lone tier is sure to leave two servers without a path between them.

    Its GPUs come in blocks, each with a unit of switches. It falls apart if no link leaves some
    first blocks, or if every link skips the same number of blocks.
    """
    span, unit = tier.group * tier.stride, tier.stride * tier.copies
    if tier.fold > 1 or span < 2 * server:
        return False
    stretch, step = unit, 0
    for dimension in tier.dimensions:
        reach = _ANY if dimension.kind == "global" else dimension.size * dimension.stride
        stretch, step = lcm(stretch, reach), gcd(step, dimension.stride)
    skips = step > unit and step % unit == 0 and gpus >= 2 * span
    return skips or stretch // unit * span + server <= gpus


def spanning_tier(wish: Genome) -> int | None:
    """The tier that must join all servers by itself: the top of a plain stack."""
    tiers = wish.tiers
    if wish.bundles or tiers[0].dimensions:
        return None
    for index, tier in enumerate(tiers[1:]):
        if isinstance(tier, Attached) or tier.parent != index or tier.dimensions:
            return None
    return len(tiers) - 1
