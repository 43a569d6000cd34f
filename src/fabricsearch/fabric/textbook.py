"""The eight textbook families as genomes, from every switch and NIC that suit them.

This is arithmetic alone: a build's ports fit its switch, but it may still break a limit.
"""

from collections.abc import Callable, Iterator
from itertools import count, product
from math import gcd
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Nic, Switch
from fabricsearch.fabric.floor import Floor, floor_of
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import (
    MAX_GPU_PORTS,
    attached_size,
    ceil_div,
    pod_count,
    pod_restarts,
    stretches,
    tier_sizes,
)
from fabricsearch.fabric.space.values import divisors

_MAX_CLOS_TIERS = 4
_POD_TAPERS = (3, 7, 15)
_WORTH_SHARING = 7 / 8
"""Rails share planes only in a build that has at most this share of the switches."""
_LARGEST_CHASSIS = 16
"""A scale-up domain of more GPUs is a rack of trays, or several racks."""
_TRAY_GPUS = 4


def host_sizes(server_gpus: int) -> list[int]:
    """The GPUs that one host may have: a server's, and then a tray's if the server is a rack."""
    is_rack = server_gpus > _LARGEST_CHASSIS and not server_gpus % _TRAY_GPUS
    return [server_gpus, _TRAY_GPUS] if is_rack else [server_gpus]


class Build(NamedTuple):
    """One textbook design. Its `name` is FAMILY:SWITCH:NIC, then `:2:1` or `:4:1` if it blocks.

    A rail-only build whose planes carry several rails each ends with `:shared`, one with a rail for
    each GPU of a rack with `:per-gpu`, and a build whose leaves are filled with no regard to racks
    with `:packed`. One whose pods follow the halls, joined at 7:1, ends with `:halls-7`.
    """

    family: str
    name: str
    genome: Genome
    oversubscription: int
    gpu_gbps: int
    """What one GPU can send, within the host link."""
    variant: bool = False
    """Whether it has one of those endings."""

    @property
    def full_name(self) -> str:
        """Its name, and what tells it from the other builds of that name."""
        leaves = self.genome.tiers[0]
        assert isinstance(leaves, Attached)
        if self.family == "multi-plane":
            return f"{self.name}:{leaves.copies}-planes" + ":rails" * (leaves.stride > 1)
        return self.name + f":side-{leaves.group}" * (self.family in ("zcube", "bcube"))


class _Parts(NamedTuple):
    campaign: Campaign
    switch: Switch
    nic: Nic
    oversubscription: int
    floor: Floor
    packed: bool = False
    pod_taper: int = 0
    """If pods follow the halls, a spine's bandwidth down over its bandwidth up."""

    @property
    def gpu_ports(self) -> int:
        return min(self.nic.ports * self.campaign.limits.max_nics_per_gpu, MAX_GPU_PORTS)

    @property
    def radix(self) -> int:
        return self.switch.ports[self.nic.gbps]

    @property
    def is_rack(self) -> bool:
        return self.campaign.cluster.gpus_per_server > _LARGEST_CHASSIS

    @property
    def rails(self) -> int:
        """One for each GPU of a chassis, or of a rack's tray."""
        server = self.campaign.cluster.gpus_per_server
        return gcd(server, _TRAY_GPUS) if self.is_rack else server


def textbook_builds(campaign: Campaign, family: str | None = None) -> Iterator[Build]:
    """Every build of one family, or of all. Different parts often give the same genome."""
    hardware, floor = campaign.hardware, floor_of(campaign)
    for name in [family] if family else FAMILIES:
        ratios = (1, 2, 4) if name in _CLOS_FAMILIES else (1,)
        for ratio, switch, nic in product(ratios, hardware.switches, hardware.nics):
            if _work_together(switch, nic, nic.gbps, campaign):
                label = f"{name}:{switch.name}:{nic.name}" + (f":{ratio}:1" if ratio > 1 else "")
                yield from _builds(name, label, _Parts(campaign, switch, nic, ratio, floor))


def _work_together(switch: Switch, nic: Nic, gbps: int, campaign: Campaign) -> bool:
    """Whether they have one protocol, and the switch has ports and cables of that speed."""
    speeds = campaign.hardware.of_protocol(switch.protocol).link_speeds
    return nic.protocol in (switch.protocol, None) and gbps in switch.ports and gbps in speeds


def _builds(family: str, name: str, parts: _Parts) -> Iterator[Build]:
    usual, full_leaves = list(_RECIPES[family](parts)), parts._replace(packed=True)
    full = _RECIPES[family](full_leaves) if parts.is_rack else ()
    packed = [genome for genome in full if genome not in usual]
    own = list(_rail_for_each_gpu(parts)) if family == "rail-only" else []
    shared = _shared_rails(full_leaves, usual + own + packed) if family == "rail-only" else []
    variants = {"": usual, ":per-gpu": own, ":packed": packed, ":shared": shared}
    if parts.floor.hall_gpus and family in _CLOS_FAMILIES and parts.oversubscription == 1:
        for taper in _POD_TAPERS:
            variants[f":halls-{taper}"] = list(_RECIPES[family](parts._replace(pod_taper=taper)))
    for variant, genomes in variants.items():
        for genome in genomes:
            gbps = sum(t.gbps * t.copies for t in genome.tiers if isinstance(t, Attached))
            gbps = min(gbps, parts.campaign.cluster.host_gbps)
            yield Build(family, name + variant, genome, parts.oversubscription, gbps, bool(variant))


def _fat_tree(parts: _Parts) -> Iterator[Genome]:
    return _clos(parts, rails=1)


def _rail_optimized(parts: _Parts) -> Iterator[Genome]:
    return _clos(parts, parts.rails)


def _rail_only(parts: _Parts) -> Iterator[Genome]:
    if parts.rails > 1 or not parts.is_rack:
        yield from _clos(parts, parts.rails, separate_rails=True)


def _rail_for_each_gpu(parts: _Parts) -> Iterator[Genome]:
    """On racks this needs the fewest tiers, but fewer jobs have routes on it."""
    if parts.is_rack:
        yield from _clos(parts, parts.campaign.cluster.gpus_per_server, separate_rails=True)


def _shared_rails(parts: _Parts, separate: list[Genome]) -> list[Genome]:
    """Rail-only with the fewest switches. Many short rails would leave their own half empty."""
    cluster = parts.campaign.cluster
    planes = [n for n in range(cluster.gpus_per_server, 1, -1) if cluster.gpus_per_server % n == 0]
    genomes = (genome for n in planes for genome in _clos(parts, n, separate_rails=True))

    def switches(genome: Genome) -> int:
        return sum(tier_sizes(genome.tiers, cluster.gpus))

    most = _WORTH_SHARING * min(map(switches, separate), default=0)
    return [genome for genome in sorted(genomes, key=switches)[:1] if switches(genome) <= most]


def _multi_plane(parts: _Parts) -> Iterator[Genome]:
    """A separate Clos for each port of a GPU, with top-of-rack leaves or with rails."""
    for copies in range(parts.nic.ports, parts.gpu_ports + 1, parts.nic.ports):
        if copies > 1:
            for rails in sorted({1, parts.rails}):
                yield from _clos(parts, rails, copies)


def _hpn(parts: _Parts) -> Iterator[Genome]:
    """Two rail-optimized planes, whose uplinks are twice as fast as the GPUs' ports."""
    up_gbps = 2 * parts.nic.gbps
    if parts.gpu_ports >= 2 and _work_together(parts.switch, parts.nic, up_gbps, parts.campaign):
        yield from _clos(parts, parts.rails, copies=2, speed_up=2)


def _clos(
    parts: _Parts, rails: int, copies: int = 1, speed_up: int = 1, separate_rails: bool = False
) -> Iterator[Genome]:
    """A Clos of as few tiers as will do. Only its leaves are oversubscribed."""
    gpus, gbps, up_gbps = parts.campaign.cluster.gpus, parts.nic.gbps, parts.nic.gbps * speed_up
    planes = rails if separate_rails else copies
    plane_gpus = gpus // rails if separate_rails else gpus
    if plane_gpus <= parts.radix and parts.floor.keeps_leaves(gpus):
        if parts.oversubscription == 1 and not parts.pod_taper:
            yield Genome((Attached(gbps, plane_gpus, copies, stride=gpus // plane_gpus),))
        return
    per_uplink = parts.oversubscription * speed_up
    down_share, up_share = per_uplink * parts.switch.ports[up_gbps], parts.radix
    uplinks = parts.radix * parts.switch.ports[up_gbps] // (down_share + up_share)
    if uplinks == 0:
        return
    joined_rails = 1 if separate_rails else rails
    group = _leaf_group(parts, rails, min(uplinks * per_uplink, gpus // rails))
    tier = _in_halls(Attached(gbps, group, copies, rails), parts.floor)
    group, leaves = tier.group, attached_size(tier, gpus) // planes
    used, up_radix = ceil_div(group, per_uplink), parts.switch.ports[up_gbps]
    if group == gpus // rails and leaves <= up_radix:  # 31 servers get 32 uplinks, not 31 spines.
        used = min(range(used, uplinks + 1), key=lambda each: _top_switches(leaves, each, up_radix))
    level = Level(leaves, used, planes, joined_rails)
    if parts.pod_taper:
        starts = parts.floor.first_leaves(tier)
        above = pods_by_hall(level, up_gbps, up_radix, starts, parts.pod_taper)
    else:
        above = _tiers_above(level, up_gbps, up_radix, [])
    if above:
        yield Genome((tier, *above))


def _in_halls(tier: Attached, floor: Floor) -> Attached:
    """Its leaves begin again with each hall, unless as few leaves divide the halls evenly."""
    if floor.keeps_leaves(tier.group * tier.stride):
        return tier
    most = min(tier.group, floor.leaf_span // tier.stride)
    even = next(n for n in range(most, 0, -1) if floor.keeps_leaves(n * tier.stride))
    both = (floor.in_halls(replace(tier, group=group)) for group in (even, most))
    return min(both, key=lambda each: attached_size(each, floor.gpus))


def _top_switches(below: int, uplinks: int, radix: int) -> int:
    """Only a divisor of the uplinks gives every switch below the same links to each top one."""
    return next(n for n in count(1) if uplinks % n == 0 and below * uplinks // n <= radix)


def _leaf_group(parts: _Parts, rails: int, most: int) -> int:
    """GPUs on a leaf. With racks that is one rail of whole racks, or an even part of one rack's."""
    cluster = parts.campaign.cluster
    of_a_rack, racks = cluster.gpus_per_server // rails, cluster.gpus // cluster.gpus_per_server
    if parts.packed or not parts.is_rack or rails == 1 or of_a_rack == 1:
        return most
    if of_a_rack <= most:
        return of_a_rack * ceil_div(racks, ceil_div(racks, most // of_a_rack))
    return next((group for group in range(most, most // 2, -1) if of_a_rack % group == 0), most)


class Level(NamedTuple):
    """A tier of a Clos that still needs joining: `switches` in each of `planes`."""

    switches: int
    uplinks: int
    planes: int
    keep_together: int = 1
    """A pod holds a multiple of this many switches of a plane, if it can."""


def pods_by_hall(
    leaves: Level, gbps: int, radix: int, hall_starts: tuple[int, ...], taper: int
) -> list[Upper] | None:
    """A pod has a plane's leaves in the largest hall, or an even part that spines can join."""
    down, size = radix * taper // (taper + 1), leaves.switches * leaves.planes
    in_hall = max(map(len, stretches(hall_starts, size))) // leaves.planes * bool(hall_starts)
    if not (pod := next((n for n in range(down, 1, -1) if in_hall and in_hall % n == 0), 0)):
        return None
    spines = _top_switches(pod, leaves.uplinks, down)
    uplinks = ceil_div(pod * leaves.uplinks, spines * taper)
    restarts = pod_restarts(pod_size := pod * leaves.planes, size, hall_starts)
    level = Level(pod_count(pod_size, size, restarts), uplinks, leaves.planes * spines)
    first = Upper(0, gbps, leaves.uplinks, spines, pod_size, leaves.planes, restarts=restarts)
    # So few links leave a pod that one core switch may serve several spines of each.
    shared = max(n for n in divisors(spines) if n == 1 or n * level.switches * uplinks <= radix)
    level = Level(level.switches * shared, uplinks, level.planes // shared)
    return _tiers_above(level, gbps, radix, [first])


def _tiers_above(level: Level, gbps: int, radix: int, tiers: list[Upper]) -> list[Upper] | None:
    for parent in range(len(tiers), _MAX_CLOS_TIERS - 1):
        switches, uplinks, planes, together = level
        if switches <= radix:
            top = _top_switches(switches, uplinks, radix)
            return [*tiers, Upper(parent, gbps, uplinks, top, planes=planes)]
        pod = radix // 2 // together * together or radix // 2
        if pod == 0:
            break
        tiers.append(Upper(parent, gbps, uplinks, uplinks, pod * planes, planes))
        level = Level(ceil_div(switches, pod), pod, planes * uplinks)
    return None


def _zcube(parts: _Parts) -> Iterator[Genome]:
    for side, levels in _cubes(parts, lambda levels: min(levels, 3)):
        bundles = tuple(
            Bundle(
                lower=level,
                upper=level + 1,
                gbps=parts.nic.gbps,
                uplinks=side,
                pod_size=side ** (level + 1) if level + 2 < levels else 0,
                planes=side**level,
                upper_plane_stride=side if level else 1,
            )
            for level in range(levels - 1)
        )
        yield Genome(_cube_tiers(parts, side, levels), bundles)


def _bcube(parts: _Parts) -> Iterator[Genome]:
    if parts.campaign.limits.gpu_forwarding:
        for side, levels in _cubes(parts, lambda _: 1):
            yield Genome(_cube_tiers(parts, side, levels))


def _cubes(parts: _Parts, sides_a_switch: Callable[[int], int]) -> list[tuple[int, int]]:
    """(n, k) with the fewest levels k that fit: the least n, and the least in whole servers."""
    gpus, server = parts.campaign.cluster.gpus, parts.campaign.cluster.gpus_per_server
    for levels in range(2, min(parts.gpu_ports, _MAX_CLOS_TIERS) + 1):
        least = next(side for side in count(2) if side**levels >= gpus)
        sides = sorted({least, ceil_div(least, server) * server})
        if fitting := [
            (side, levels)
            for side in sides
            if side * sides_a_switch(levels) <= parts.radix and side ** (levels - 1) < gpus
        ]:
            return fitting
    return []


def _cube_tiers(parts: _Parts, side: int, levels: int) -> tuple[Attached, ...]:
    return tuple(Attached(parts.nic.gbps, side, stride=side**level) for level in range(levels))


def _dragonfly(parts: _Parts) -> Iterator[Genome]:
    """Balanced: p GPUs and p global links on each switch, in groups of 2p."""
    gbps, per_switch = parts.nic.gbps, (parts.radix + 1) // 4
    tier = parts.floor.in_halls(Attached(gbps, max(1, per_switch)))
    switches = attached_size(tier, parts.campaign.cluster.gpus)
    groups = ceil_div(switches, max(1, 2 * per_switch))
    size = ceil_div(switches, groups)
    if per_switch == 0 or switches == 1 or groups - 1 > size * per_switch:
        return
    dimensions = [Dimension("mesh", gbps, size, links=2 * per_switch // size)]
    if groups > 1:
        dimensions.append(Dimension("global", gbps, size, links=per_switch))
    yield Genome((replace(tier, dimensions=tuple(dimensions)),))


_RECIPES: dict[str, Callable[[_Parts], Iterator[Genome]]] = {
    "fat-tree": _fat_tree,
    "rail-optimized": _rail_optimized,
    "rail-only": _rail_only,
    "multi-plane": _multi_plane,
    "hpn": _hpn,
    "zcube": _zcube,
    "bcube": _bcube,
    "dragonfly": _dragonfly,
}
FAMILIES = tuple(_RECIPES)
_CLOS_FAMILIES = FAMILIES[:5]
