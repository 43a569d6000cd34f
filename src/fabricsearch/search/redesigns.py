"""The moves that redesign a network, with all the genes that must agree.

A family of wirings may lead a front although all but its best-proportioned members are far behind.
Steps never reach such a family, and with thousands of proposals in flight they cross it too slowly.
"""

from collections.abc import Callable, Iterator
from itertools import islice, product
from typing import NamedTuple

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import attached_size, ceil_div, dimension_ports
from fabricsearch.fabric.space.legal import unit_of
from fabricsearch.fabric.space.regular import MOST_FOLD, top_switches
from fabricsearch.fabric.space.space import Space, plane_count
from fabricsearch.fabric.space.values import MOST, divisors
from fabricsearch.search.dice import Dice
from fabricsearch.search.edits import (
    Tier,
    attached_count,
    networks_of,
    side_by_side,
    swapped,
)
from fabricsearch.search.genes import refilled
from fabricsearch.search.neighbours import Neighbours, on_every_network
from fabricsearch.search.steps import Move, scaled, with_dimensions

_FACTORS = (0.12, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1.1, 1.2, 1.35, 1.5, 1.75, 2, 2.5, 3.2)
_PODS = (2, 3, 4, 5, 6, 8)


class _Base(NamedTuple):
    """A network's leaves, the speed and number of their links, and each plane's leaves."""

    leaves: Attached
    gbps: int
    links: int
    planes: int
    members: int
    radixes: list[int]
    """The ports of that speed on each switch of the catalogue, rising."""


Top = Callable[[_Base], Iterator[tuple[object, tuple[Tier, ...]]]]
"""Gives networks on a base, each with the choices that made it."""


class Redesigns(Neighbours):
    """Its `moves` follow those of the neighbours."""

    def __init__(self, space: Space, dice: Dice) -> None:
        super().__init__(space, dice)
        self.moves += [
            *map(self._topped, (_spines, _linked_pods, _three_tiers, _linked_planes)),
            self._other_switches,
            self._all_links,
            self._of_dimensions(lambda d: (replace(d, links=n) for n in _multiples(d.links))),
            self._core_links,
            self._wider_pods,
            self._twinned(self._of_leaves(self._patterns)),
            self._twinned(self._of_leaves(self._far_groups)),
            self._twinned(self._of_leaves(self._every_group)),
            self._twinned(self._cuts),
            self._twinned(self._local_networks),
            self._bare_leaves,
            self._joined_planes,
            self._joined_twins,
            self._merged,
            self._of_leaves(self._every_group),
            self._uneven_pods,
            self._chords,
        ]
        leaves = map(self._of_leaves, (self._rails, self._folds, self._ports))
        self.moves += map(on_every_network, (*leaves, self._of_cuts(self._speeds), self._cuts))

    def _topped(self, top: Top) -> Move:
        """The same leaves and ports, under another structure: in each network, and in all."""

        def move(genome: Genome) -> Iterator[Genome]:
            networks = [each.tiers for each in networks_of(genome)]
            bases = [self._base(genome, index) for index in range(len(networks))]
            options = [dict(top(base)) if base else {} for base in bases]
            for choices in options[0]:
                if all(choices in each for each in options):
                    yield side_by_side(*(each[choices] for each in options))
            for index, own in enumerate(options * (len(networks) > 1)):
                for tiers in own.values():
                    yield side_by_side(*networks[:index], tiers, *networks[index + 1 :])

        return move

    def _base(self, genome: Genome, index: int) -> _Base | None:
        leaves, links = genome.tiers[index], list(self._switch_links(genome, index))
        if not links or not isinstance(leaves, Attached):
            return None
        _, gbps = max(links, key=lambda each: each[0] * each[1])
        cuts = [t.planes for t in genome.tiers if isinstance(t, Upper) and t.parent == index]
        planes = min([self._planes(leaves), *cuts])
        return _Base(
            replace(leaves, dimensions=()),
            gbps,
            max(1, sum(count * speed for count, speed in links) // gbps),
            planes,
            ceil_div(self._sizes(genome)[index], planes),
            sorted({model[gbps] for model in self._space.regular.models if gbps in model}),
        )

    def _other_switches(self, genome: Genome) -> Iterator[Genome]:
        """Leaves of each switch at the same oversubscription, under the simplest tops that fit."""
        if attached_count(genome) > 1 or not (base := self._base(genome, 0)):
            return
        old = base.leaves
        share = old.group * old.gbps / (old.group * old.gbps + base.links * base.gbps)
        models = [m for m in self._space.regular.models if old.gbps in m and base.gbps in m]
        for model, stride in product(models, sorted({old.stride, *scaled(old.stride)})):
            group = max(1, round(model[old.gbps] * share / old.fold / 2) * 2) * old.fold
            leaves = replace(old, group=group, stride=stride)
            planes = max(1, base.planes * self._planes(leaves) // self._planes(old))
            other = base._replace(
                leaves=leaves,
                links=max(1, (model[old.gbps] - group) * model[base.gbps] // model[old.gbps]),
                planes=planes,
                members=ceil_div(attached_size(leaves, self._space.gpus), planes),
            )
            is_wide = other.members > model[base.gbps]
            for top in (_spines, *(_linked_pods, _linked_planes, _three_tiers) * is_wide):
                yield from (Genome(tiers) for _, tiers in islice(top(other), 2))

    def _all_links(self, genome: Genome) -> Iterator[Genome]:
        """Every set of links from the leaves grows or shrinks by one factor."""
        sizes, networks = self._sizes(genome), attached_count(genome)
        for factor in _FACTORS:
            bundles = [replace(b, uplinks=_times(b.uplinks, factor)) for b in genome.bundles]
            wish = Genome(genome.tiers, tuple(bundles))
            for index, old in enumerate(genome.tiers):
                if isinstance(old, Upper) and old.parent < networks:
                    tier, size = (
                        replace(old, uplinks=_times(old.uplinks, factor)),
                        sizes[old.parent],
                    )
                    scaled = swapped(wish, index, refilled(tier, old, size, size))
                    wish = self._follow(wish, scaled, index, "sizes")
                elif index < networks and old.dimensions:
                    sides = [replace(d, links=_times(d.links, factor)) for d in old.dimensions]
                    wish = swapped(wish, index, replace(old, dimensions=tuple(sides)))
            yield wish

    def _every_group(self, old: Attached) -> Iterator[Attached]:
        """Where leaves and pods end among a job's ranks can matter more than their sizes."""
        run = old.group // old.fold
        runs = range(run - 3, run * 7 // 8 - 1, -1 - run // 160)
        return (replace(old, group=max(1, each) * old.fold) for each in runs)

    def _uneven_pods(self, genome: Genome) -> Iterator[Genome]:
        """Pods have a few leaves more or fewer, under the same switches."""
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and old.pod_size:
                unit = unit_of(genome.tiers[old.parent])
                for more in (-2, -1, 1, 2, 3):
                    pod_size = max(1, old.pod_size + more * unit)
                    yield swapped(genome, index, replace(old, pod_size=pod_size))

    def _chords(self, genome: Genome) -> Iterator[Genome]:
        """Some uplinks go to a leaf about a half, a third or a quarter of the plane away."""
        for place, top in enumerate(genome.tiers):
            if isinstance(top, Upper) and (base := self._base(genome, top.parent)):
                size = self._sizes(genome)[top.parent]
                for links in sorted({1, max(2, top.uplinks // 4)}):
                    fewer = replace(top, uplinks=max(1, top.uplinks - links * (links > 1)))
                    wish = swapped(genome, place, refilled(fewer, top, size, size))
                    wish = self._follow(genome, wish, place, "sizes")
                    for parts, more in product((2, 3, 4), (-1, 0, 1)):
                        apart = max(2, ceil_div(base.members, parts) + more)
                        chord = Dimension("global", top.gbps, apart, base.planes, links)
                        yield with_dimensions(wish, top.parent, 1, chord)

    def _wider_pods(self, genome: Genome) -> Iterator[Genome]:
        """Linked pods get more or fewer spines, whose spare ports all go to other pods."""
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and old.pod_size and len(old.dimensions) == 1:
                side, block = old.dimensions[0], old.pod_size // old.planes
                peers = dimension_ports(replace(side, links=1), self._sizes(genome)[index]) or 1
                counts = sorted(
                    {_times(old.uplinks, factor) for factor in (1, 1.1, 1.2, 1.35, 1.5)}
                )
                for switches, model in product(counts, self._space.regular.models):
                    down = ceil_div(block * old.uplinks, switches) / model.get(old.gbps, 1)
                    if (
                        down > 0.4
                        and (links := int((1 - down) * model.get(side.gbps, 0) / peers)) > 0
                    ):
                        across = replace(side, stride=switches * old.planes, links=links)
                        tier = replace(old, switches=switches, dimensions=(across,))
                        yield swapped(genome, index, tier)

    def _core_links(self, genome: Genome) -> Iterator[Genome]:
        sizes = self._sizes(genome)
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and isinstance(genome.tiers[old.parent], Upper):
                for uplinks in _multiples(old.uplinks):
                    tier, size = replace(old, uplinks=uplinks), sizes[old.parent]
                    yield swapped(genome, index, refilled(tier, old, size, size))

    def _shares(self, genome: Genome) -> Iterator[tuple[Genome, Genome]]:
        """A single network's planes in two halves, and one port's apart from the rest."""
        old = genome.tiers[0]
        if attached_count(genome) == 1 and isinstance(old, Attached) and old.copies > 1:
            for copies in sorted({1, old.copies // 2}):
                first, second = (replace(old, copies=n) for n in (old.copies - copies, copies))
                yield self._with_leaves(genome, 0, first), self._with_leaves(genome, 0, second)

    def _patterns(self, old: Attached) -> Iterator[Attached]:
        """On the same rails, leaves that have other GPUs."""
        for stride, fold in product((1, 2, 4), (1, 2, 4, 8, 16, 32)):
            if 2 * fold <= old.group and (stride == 1 or old.stride % self._space.server == 0):
                group = old.group // fold * fold
                yield replace(old, stride=stride * old.stride, fold=fold, group=group)

    def _twinned(self, change: Move) -> Move:
        """A network is parted in two, and one of them is changed."""

        def move(genome: Genome) -> Iterator[Genome]:
            for first, second in self._shares(genome):
                yield from (side_by_side(first.tiers, other.tiers) for other in change(second))

        return move

    def _local_networks(self, network: Genome) -> Iterator[Genome]:
        """Its leaves alone, in pairs, in rings or in pods, where it need not join all servers."""
        if self._space.may_cross and (base := self._base(network, 0)):
            leaves, gbps, links, planes, members, _ = base
            pair = Dimension("mesh", gbps, 2, planes, links)
            ring = Dimension("ring", gbps, MOST, planes, ceil_div(links, 2))
            for sides in ((), (pair,), (replace(pair, gbps=leaves.gbps, links=MOST),), (ring,)):
                yield Genome((replace(leaves, dimensions=sides),))
            for pods in (2, 4):
                pod_size = ceil_div(members, pods) * planes
                yield Genome((leaves, Upper(0, gbps, links, links, pod_size, planes)))

    def _bare_leaves(self, genome: Genome) -> Iterator[Genome]:
        """Some ports go to full leaves with no links, where a network need not join all servers."""
        space = self._space
        for first, second in self._shares(genome) if space.may_cross else ():
            old = second.tiers[0]
            assert isinstance(old, Attached)
            wider = self._of_leaves(lambda tier: [replace(tier, stride=2 * tier.stride)])(first)
            radixes = sorted(model[old.gbps] for model in space.regular.models if old.gbps in model)
            bare = [Attached(old.gbps, radixes[0], old.copies)]
            for stride, fold in product(divisors(space.server), (1, MOST_FOLD)):
                bare.append(Attached(old.gbps, radixes[-1], old.copies, stride, fold))
            for rest, leaves in product((first, *wider), bare):
                yield side_by_side(rest.tiers, (leaves,))

    def _joined_planes(self, genome: Genome) -> Iterator[Genome]:
        """Links from plane to plane, so that traffic can pass a failed switch."""
        for index, tier in enumerate(genome.tiers):
            if (planes := plane_count(tier)) > 1:
                for size, links in product(sorted({2, planes}), (2, 8, MOST)):
                    across = Dimension("mesh", self._link_gbps(genome), size, 1, links)
                    yield with_dimensions(genome, index, len(tier.dimensions), across)

    def _joined_twins(self, genome: Genome) -> Iterator[Genome]:
        for first, second in self._shares(genome):
            if first == second and (base := self._base(first, 0)):
                across = Bundle(0, 1, base.gbps, base.links, planes=base.planes)
                for other in self._patterns(base.leaves):
                    yield Genome((base.leaves, other), (across,))

    def _merged(self, genome: Genome) -> Iterator[Genome]:
        """One of several networks takes over all the ports, or is left alone."""
        total = sum(t.gbps * t.copies for t in genome.tiers if isinstance(t, Attached))
        for network in networks_of(genome):
            if isinstance(old := network.tiers[0], Attached) and network != genome:
                yield network
                yield self._with_leaves(network, 0, replace(old, copies=total // old.gbps))


def _spines(base: _Base) -> Iterator[tuple[object, tuple[Tier, ...]]]:
    leaves, gbps, links, planes, members, radixes = base
    for radix in radixes:
        if radix >= members or radix == radixes[-1] > members // 2:
            counts = ceil_div(members * links, radix), top_switches(members, links, radix)
            for rule, switches in enumerate(counts):
                yield (radix, rule), (leaves, Upper(0, gbps, links, switches, planes=planes))


def _linked_pods(base: _Base) -> Iterator[tuple[object, tuple[Tier, ...]]]:
    """Like spines of a few pods form a mesh or a ring, on the ports that the leaves leave them."""
    leaves, gbps, links, planes, members, radixes = base
    for pods, radix, eighths in product(_PODS, radixes, (5, 7)):
        block = ceil_div(members, pods)
        switches = top_switches(block, links, max(1, radix * eighths // 8))
        if switches < 2 * links and block > (1 if pods == 2 else radix // 4):
            spare = radix - ceil_div(block * links, switches)
            mesh = Dimension("mesh", gbps, pods, switches * planes)
            kinds = [(mesh, pods - 1), (replace(mesh, kind="ring"), 2)][: 1 + (3 < pods < 6)]
            for side, peers in kinds:
                across = replace(side, links=max(1, spare // peers))
                top = Upper(0, gbps, links, switches, block * planes, planes, 1, (across,))
                yield (pods, radix, peers, eighths), (leaves, top)


def _three_tiers(base: _Base) -> Iterator[tuple[object, tuple[Tier, ...]]]:
    """Pods are equal, or hold a power of two of leaves, and take a half or more of a spine."""
    leaves, gbps, links, planes, members, radixes = base
    for radix, quarters in product(radixes, (2, 3)):
        most = max(1, min(radix * quarters // 4, ceil_div(members, 2)))
        blocks = ceil_div(members, ceil_div(members, most)), 1 << most.bit_length() >> 1
        for (rule, block), share in product(enumerate(blocks), (1, 2)):
            if block > radix // 4:
                up = max(1, min(block, radix - block) // share)
                cores = top_switches(ceil_div(members, block), up, radix)
                middle = Upper(0, gbps, links, links, block * planes, planes)
                top = Upper(1, gbps, up, cores, planes=planes * links)
                yield (radix, quarters, rule, share), (leaves, middle, top)


def _linked_planes(base: _Base) -> Iterator[tuple[object, tuple[Tier, ...]]]:
    """Two or three times the planes of spines, which links between the leaves join."""
    leaves, gbps, links, planes, members, radixes = base
    for more, share in product((2, 3), (0.45, 0.2, 0.65)):
        block = ceil_div(members, more)
        radix = next((each for each in radixes if each >= block), block)
        rings = [(Dimension("ring", gbps, size, planes), 2) for size in (3 * more, 16, 32)]
        for side, peers in ((Dimension("mesh", gbps, more, planes), more - 1), *rings):
            across = replace(side, links=_times(links, share / peers))
            up = max(1, links - peers * across.links)
            top = Upper(0, gbps, up, top_switches(block, up, radix), planes=planes * more)
            yield (more, share, side.size), (replace(leaves, dimensions=(across,)), top)


def _times(count: int, factor: float) -> int:
    return max(1, round(count * factor))


def _multiples(count: int) -> list[int]:
    return sorted({_times(count, factor) for factor in _FACTORS})
