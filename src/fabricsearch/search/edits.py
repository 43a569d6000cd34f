"""What mutation and crossover share: changing one tier, and keeping the others in step."""

from collections.abc import Iterator
from math import gcd

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Genome, Upper
from fabricsearch.fabric.shape import ceil_div, dimension_ports, pod_count
from fabricsearch.fabric.space.legal import unit_of
from fabricsearch.fabric.space.regular import Model
from fabricsearch.fabric.space.space import Space, plane_count, rearranged
from fabricsearch.search.dice import Dice, Wheel
from fabricsearch.search.genes import refilled, refitted

Tier = Attached | Upper
_FOLLOWING = Wheel({"none": 1, "sizes": 1, "bandwidth": 2})


class Editor:
    """Makes wishes, which the space then snaps to legal genomes."""

    def __init__(self, space: Space, dice: Dice) -> None:
        self._space = space
        self._dice = dice

    def _sizes(self, genome: Genome) -> list[int]:
        return self._space.sizes(genome.tiers)

    def _any_tier(self, genome: Genome) -> int:
        return self._dice.below(len(genome.tiers))

    def _planes(self, tier: Tier) -> int:
        """The switches of an attached tier that one server reaches."""
        assert isinstance(tier, Attached)
        return tier.copies * gcd(tier.stride, self._space.server)

    def _with_leaves(self, genome: Genome, index: int, tier: Attached) -> Genome:
        old = genome.tiers[index]
        assert isinstance(old, Attached)
        wish = replaned(genome, index, self._planes(old), self._planes(tier))
        wish = swapped(wish, index, refitted(tier, old, self._space.gpus))
        return self._follow(genome, wish, index, "sizes")

    def _gpu_room(self, genome: Genome, index: int, model: Model) -> int:
        """The ports that such a switch has for GPUs, beside an attached tier's other links."""
        links = self._switch_links(genome, index)
        spare = 1 - sum([ports / model.get(gbps, 1) for ports, gbps in links])
        return int(spare * model.get(genome.tiers[index].gbps, 0) + 1e-6)

    def _switch_links(self, genome: Genome, index: int) -> Iterator[tuple[int, int]]:
        """The number and speed of each set of links from an attached switch to other switches."""
        sizes = self._sizes(genome)
        for dimension in genome.tiers[index].dimensions:
            yield dimension_ports(dimension, sizes[index]), dimension.gbps
        for tier in genome.tiers:
            if isinstance(tier, Upper) and tier.parent == index:
                yield tier.uplinks, tier.gbps
        for bundle in genome.bundles:
            if index in (bundle.lower, bundle.upper):
                yield ceil_div(bundle.uplinks * sizes[bundle.lower], sizes[index]), bundle.gbps

    def _follow(self, before: Genome, wish: Genome, index: int, keep: str = "") -> Genome:
        """Often, resize the tiers above `index` so that they keep their proportions."""
        wish = self._resized(before, wish, index, keep)
        for place, (old, tier) in enumerate(zip(before.tiers, wish.tiers, strict=False)):
            if old.dimensions and isinstance(old, Upper) and isinstance(tier, Upper):
                sizes = self._sizes(before)[place], self._sizes(wish)[place]
                wish = swapped(wish, place, _realigned(tier, old, *sizes))
        return wish

    def _resized(self, before: Genome, wish: Genome, index: int, keep: str) -> Genome:
        if isinstance(wish.tiers[-1], Attached) or index + 1 == len(wish.tiers):
            return wish
        if (keep := keep or self._dice.spin(_FOLLOWING)) == "none":
            return wish
        tiers, old_sizes = list(wish.tiers), self._sizes(before)
        for place in range(index + 1, len(tiers)):
            if isinstance(old := tiers[place], Upper):
                old_size = old_sizes[old.parent]
                size = self._space.sizes(tuple(tiers[: old.parent + 1]))[-1]
                uplinks, planes = old.uplinks, getattr(before.tiers[place], "planes", old.planes)
                if keep == "bandwidth" and size != old_size:
                    uplinks = self._dice.rounded(uplinks * old_size / size)
                tier = replace(old, uplinks=uplinks)
                below, was = tiers[old.parent], before.tiers[old.parent]
                if old.pod_size and size != old_size:
                    pods, unit = pod_count(old.pod_size, old_size), unit_of(below)
                    tier = replace(tier, pod_size=ceil_div(size, pods * unit) * unit)
                if isinstance(below, Upper) and old.planes == planes:
                    share, rest = divmod(unit_of(was), planes)
                    if not rest and planes > plane_count(was):
                        tier = replace(tier, planes=max(1, unit_of(below) // share))
                    elif planes == plane_count(was):
                        tier = replace(tier, planes=below.planes)
                tiers[place] = tier = refilled(tier, replace(old, planes=planes), size, old_size)
                if tier.switches > tier.uplinks and not tier.pod_size and not tier.dimensions:
                    tiers[place] = self._tightened(tier, size)
                elif old.dimensions and uplinks == old.switches and 1 < size / old_size < 1.15:
                    # A few more leaves take the ports of side links, which costs less than a spine.
                    tiers[place] = replace(tier, switches=uplinks)
        return Genome(tuple(tiers), wish.bundles)

    def _tightened(self, top: Upper, parent_size: int) -> Upper:
        """With the fewest switches of its model, but one at least for each uplink."""
        links = ceil_div(parent_size, top.planes) * top.uplinks
        radixes = [model.get(top.gbps, 0) for model in self._space.regular.models]
        if fitting := [radix for radix in radixes if radix * top.switches >= links]:
            return replace(top, switches=max(top.uplinks, ceil_div(links, min(fitting))))
        return top


def _realigned(tier: Upper, old: Upper, old_size: int, size: int) -> Upper:
    """Its side links still join like switches of each pod, or of each plane, and as far."""
    if tier.dimensions != old.dimensions:
        return tier
    units = (old.switches * old.planes, tier.switches * tier.planes), (old.planes, tier.planes)
    dimensions = []
    for each in old.dimensions:
        old_unit, unit = next((pair for pair in units if each.stride % pair[0] == 0), (1, 1))
        stride = each.stride // old_unit * unit
        members = ceil_div(each.size * ceil_div(size, stride), ceil_div(old_size, each.stride))
        dimensions.append(replace(each, stride=stride, size=members))
    return replace(tier, dimensions=tuple(dimensions))


def swapped(genome: Genome, index: int, tier: Tier) -> Genome:
    """The genome with another tier in that place."""
    return Genome((*genome.tiers[:index], tier, *genome.tiers[index + 1 :]), genome.bundles)


def replaned(genome: Genome, index: int, old: int, new: int) -> Genome:
    """The links from a tier keep to its planes, now that it has `new` of them and not `old`."""
    tiers = [
        replace(t, planes=max(1, t.planes * new // old))
        if isinstance(t, Upper) and t.parent == index
        else t
        for t in genome.tiers
    ]
    bundles = [
        replace(b, planes=max(1, b.planes * new // old)) if b.lower == index else b
        for b in genome.bundles
    ]
    return Genome(tuple(tiers), tuple(bundles))


def side_by_side(*networks: tuple[Tier, ...], bundles: tuple[Bundle, ...] = ()) -> Genome:
    """Each network is one attached tier with all above it."""
    if len(networks) == 1:
        return Genome(networks[0], bundles)
    tiers: list[Tier] = []
    for network in networks:
        shift = len(tiers)
        tiers += (
            replace(t, parent=t.parent + shift) if isinstance(t, Upper) else t for t in network
        )
    order = sorted(range(len(tiers)), key=lambda index: isinstance(tiers[index], Upper))
    return rearranged(Genome(tuple(tiers), bundles), order)


def networks_of(genome: Genome) -> list[Genome]:
    """Each attached tier with all above it. Bundles between two networks are left out."""
    if (attached := attached_count(genome)) == 1:
        return [genome]
    above = range(attached, len(genome.tiers))
    return [rearranged(genome, [index, *above]) for index in range(attached)]


def is_composed(genome: Genome) -> bool:
    """Whether it is several networks side by side, with no bundles."""
    return not genome.bundles and attached_count(genome) > 1


def has_twins(genome: Genome) -> bool:
    """Whether two networks are alike port for port, so that one with all their ports repeats it."""
    leaves = [(t.gbps, t.group, t.stride, t.fold) for t in genome.tiers if isinstance(t, Attached)]
    if genome.bundles or len(set(leaves)) == len(leaves):
        return False
    planes = list(filter(None, map(_of_one_port, networks_of(genome))))
    return len(set(planes)) < len(planes)


def _of_one_port(network: Genome) -> tuple[Tier, ...] | None:
    """The network that each of a GPU's ports has to itself, if no link joins two ports'."""
    leaves = network.tiers[0]
    assert isinstance(leaves, Attached)
    copies, tiers = leaves.copies, list[Tier]()
    for tier in network.tiers:
        if any(side.stride % copies for side in tier.dimensions):
            return None
        sides = tuple(replace(side, stride=side.stride // copies) for side in tier.dimensions)
        if isinstance(tier, Attached):
            tiers.append(replace(tier, copies=1, dimensions=sides))
        elif tier.plane_stride > 1 or gcd(tier.planes, tier.pod_size) % copies or tier.restarts:
            return None
        else:
            pod_size, planes = tier.pod_size // copies, tier.planes // copies
            tiers.append(replace(tier, pod_size=pod_size, planes=planes, dimensions=sides))
    return tuple(tiers)


def attached_count(genome: Genome) -> int:
    """The tiers that join GPUs, which come first."""
    return sum([isinstance(tier, Attached) for tier in genome.tiers])


def part_count(genome: Genome) -> int:
    """How many tiers, dimensions and bundles a genome has."""
    return len(genome.bundles) + sum([1 + len(tier.dimensions) for tier in genome.tiers])
