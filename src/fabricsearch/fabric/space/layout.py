"""Settle a wish's genes in order, each from the values that are still legal."""

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.catalogue import Ports
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import (
    attached_size,
    ceil_div,
    dimension_ports,
    pod_count,
    upper_size,
)
from fabricsearch.fabric.space.bounds import Bounds
from fabricsearch.fabric.space.legal import Legal, with_ports
from fabricsearch.fabric.space.values import Choose, DeadEnd, Values, counts

_ANY = 1 << 30
_LONGEST_RING = 32
_MOST_SPEED_UP = 4
"""No set of links has more than this many times the bandwidth of all the GPUs can have."""


class Layout:
    """One pass over one wish. The wish gives the structure, and `choose` gives the numbers."""

    def __init__(self, campaign: Campaign, legal: Legal, bounds: Bounds, choose: Choose) -> None:
        self._gpus = campaign.cluster.gpus
        self._server = campaign.cluster.gpus_per_server
        self._legal = legal
        self._bounds = bounds
        self._choose = choose
        self._gpu_load: Ports = ()
        self._spans: Values = ()
        self._tiers: list[Attached | Upper] = []
        self._sizes: list[int] = []
        self._units: list[int] = []
        """For each tier, the number of switches after which its pattern moves to other GPUs."""
        self._loads: list[Ports] = []
        """For each tier, the ports in use on its fullest switch."""

    def settle(self, wish: Genome, spanning: int | None) -> Genome:
        """The legal genome in which tier `spanning` joins all servers. Raises `DeadEnd`."""
        for index, tier in enumerate(wish.tiers):
            settled: Attached | Upper
            if isinstance(tier, Attached):
                settled = self._attached(tier, index == spanning)
            else:
                settled = self._upper(tier, index == spanning)
            self._tiers.append(settled)
            if limit := self._bounds.broken_limit(self._tiers):
                raise DeadEnd(limit)
            if tier.dimensions:
                dimensions = tuple([self._dimension(d, index) for d in tier.dimensions])
                self._tiers[index] = replace(settled, dimensions=dimensions)
        return Genome(tuple(self._tiers), tuple([self._bundle(b) for b in wish.bundles]))

    def _attached(self, wish: Attached, spanning: bool) -> Attached:
        legal, choose = self._legal, self._choose
        gbps = choose(legal.nic_speeds(self._gpu_load), wish.gbps)
        copies = choose(legal.copies(self._gpu_load, gbps), wish.copies)
        strides = legal.strides(self._spans)
        if spanning:
            # Every server must reach every switch of some plane, so one switch takes a whole rail.
            stride = choose(tuple([s for s in strides if s <= self._server]), wish.stride)
            fold, run = 1, ceil_div(self._gpus, stride)
            if run > legal.free_ports((), gbps):
                raise DeadEnd("max_tiers")
        else:
            stride = choose(strides, wish.stride)
            fold = choose(legal.folds(gbps, stride), wish.fold)
            run = choose(legal.runs(gbps, stride, fold), wish.group // fold)
        tier = Attached(gbps, run * fold, copies, stride, fold)
        self._gpu_load = with_ports(self._gpu_load, gbps, copies)
        self._spans += (run * stride,)
        self._open_tier(attached_size(tier, self._gpus), stride * copies, gbps, tier.group)
        return tier

    def _upper(self, wish: Upper, spanning: bool) -> Upper:
        legal, choose, parent = self._legal, self._choose, wish.parent
        gbps = choose(legal.link_speeds(self._loads[parent]), wish.gbps)
        pod_size, planes, plane_stride, block = self._blocks(wish, parent, spanning)
        uplinks = choose(counts(1, self._spare_ports(parent, gbps)), wish.uplinks)
        switches = choose(legal.upper_switches(gbps, block, uplinks), wish.switches)
        tier = Upper(parent, gbps, uplinks, switches, pod_size, planes, plane_stride)
        self._loads[parent] = with_ports(self._loads[parent], gbps, uplinks)
        size = upper_size(tier, self._sizes[parent])
        self._open_tier(size, planes * switches, gbps, ceil_div(block * uplinks, switches))
        return tier

    def _open_tier(self, size: int, unit: int, gbps: int, downlinks: int) -> None:
        self._sizes.append(size)
        self._units.append(unit)
        self._loads.append(((gbps, downlinks),))
        if sum(self._sizes) > self._legal.most_switches():
            raise DeadEnd

    def _spare_ports(self, tier: int, gbps: int) -> int:
        """Ports on each switch of a tier that one set of links may take."""
        useful = (
            _MOST_SPEED_UP * self._gpus * self._legal.most_gpu_gbps() // (gbps * self._sizes[tier])
        )
        return min(self._legal.free_ports(self._loads[tier], gbps), max(1, useful))

    def _blocks(
        self, wish: Upper | Bundle, lower: int, spanning: bool
    ) -> tuple[int, int, int, int]:
        """How tier `lower` is cut: pod size, planes, plane stride, and the switches in a block."""
        legal, choose, below = self._legal, self._choose, self._tiers[lower]
        pods = legal.pod_sizes(self._sizes[lower], self._units[lower])
        pod = choose(pods[-1:] if spanning else pods, wish.pod_size or _ANY)
        width = _ANY
        if spanning:
            # Every server must touch every plane.
            width = self._units[lower]
            if isinstance(below, Attached):
                width = min(width, self._server * below.copies)
        planes = choose(legal.planes(pod, width), wish.planes)
        plane_stride = choose(legal.plane_strides(pod, planes, width), wish.plane_stride)
        return (0 if pod == pods[-1] else pod), planes, plane_stride, pod // planes

    def _dimension(self, wish: Dimension, tier: int) -> Dimension:
        legal, choose, load = self._legal, self._choose, self._loads[tier]
        gbps = choose(legal.link_speeds(load), wish.gbps)
        stride = choose(legal.dimension_strides(self._sizes[tier], self._units[tier]), wish.stride)
        members = ceil_div(self._sizes[tier], stride)
        # A smaller ring is a mesh, and a global dimension of one group has nothing to join.
        if wish.kind == "mesh":
            sizes = counts(2, min(members, self._spare_ports(tier, gbps) + 1))
        elif wish.kind == "ring":
            sizes = counts(4, min(members, _LONGEST_RING))
        else:
            sizes = counts(2, members // 2)
        size = choose(sizes, wish.size)
        ports = dimension_ports(Dimension(wish.kind, gbps, size, stride), self._sizes[tier])
        # Too few global links would string the groups out in a long ring.
        least = ceil_div(members, size * size * _LONGEST_RING // 4) if wish.kind == "global" else 1
        links = choose(counts(least, self._spare_ports(tier, gbps) // ports), wish.links)
        self._loads[tier] = with_ports(load, gbps, links * ports)
        return Dimension(wish.kind, gbps, size, stride, links)

    def _bundle(self, wish: Bundle) -> Bundle:
        legal, choose, loads = self._legal, self._choose, self._loads
        lower, upper = wish.lower, wish.upper
        gbps = choose(legal.link_speeds(loads[lower], loads[upper]), wish.gbps)
        pod_size, planes, plane_stride, block = self._blocks(wish, lower, spanning=False)
        upper_pod = ceil_div(self._sizes[upper], pod_count(pod_size, self._sizes[lower]))
        upper_strides = legal.plane_strides(upper_pod, planes, _ANY) or (1,)
        upper_stride = choose(upper_strides, wish.upper_plane_stride)
        last_pod = self._sizes[upper] % upper_pod or upper_pod
        upper_block = last_pod // (planes * upper_stride) * upper_stride
        room = legal.free_ports(loads[upper], gbps) * upper_block // block
        most = min(room, self._spare_ports(lower, gbps))
        uplinks = choose(counts(1, most), wish.uplinks)
        loads[lower] = with_ports(loads[lower], gbps, uplinks)
        loads[upper] = with_ports(loads[upper], gbps, ceil_div(block * uplinks, upper_block))
        return Bundle(lower, upper, gbps, uplinks, pod_size, planes, plane_stride, upper_stride)


def spanning_tier(wish: Genome) -> int | None:
    """The tier that must join all servers by itself: the top of a plain stack."""
    tiers = wish.tiers
    if wish.bundles or tiers[0].dimensions:
        return None
    for index, tier in enumerate(tiers[1:]):
        if isinstance(tier, Attached) or tier.parent != index or tier.dimensions:
            return None
    return len(tiers) - 1
