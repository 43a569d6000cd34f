"""The moves that redesign a network, with all the genes that must agree.

A family of wirings may lead a front although all but its best-proportioned members are far behind.
Steps never reach such a family, and with thousands of proposals in flight they cross it too slowly.
"""

from collections.abc import Iterator
from itertools import islice, product

from msgspec.structs import replace

from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.shape import attached_size, ceil_div, dimension_ports
from fabricsearch.fabric.space.legal import unit_of
from fabricsearch.fabric.space.regular import MOST_FOLD, top_switches
from fabricsearch.fabric.space.space import plane_count
from fabricsearch.fabric.space.values import MOST, divisors
from fabricsearch.search.edits import (
    attached_count,
    networks_of,
    side_by_side,
    swapped,
)
from fabricsearch.search.genes import refilled
from fabricsearch.search.neighbours import Neighbours
from fabricsearch.search.steps import Move, round_counts, scaled, with_dimensions
from fabricsearch.search.tops import (
    Base,
    Top,
    linked_planes,
    linked_pods,
    spines,
    three_tiers,
    times,
)

_FACTORS = (0.12, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.9, 1.1, 1.2, 1.35, 1.5, 1.75, 2, 2.5, 3.2)


class Redesigns(Neighbours):
    """Most begin from the `Base` of a network: its leaves, and the links that they have."""

    def _topped(self, top: Top) -> Move:
        """The same leaves and ports, under another structure: in each network, and in all."""

        def move(genome: Genome) -> Iterator[Genome]:
            networks = [each.tiers for each in networks_of(genome)]
            bases = [self._base(genome, index) for index in range(len(networks))]
            options = [dict(top(base)) if base else {} for base in bases]
            for choices in self._some(options[0]):
                if all(choices in each for each in options):
                    yield side_by_side(*(each[choices] for each in options))
            for index, own in enumerate(options * (len(networks) > 1)):
                for tiers in self._some(own.values()):
                    yield side_by_side(*networks[:index], tiers, *networks[index + 1 :])

        return move

    def _base(self, genome: Genome, index: int) -> Base | None:
        leaves, links = genome.tiers[index], list(self._switch_links(genome, index))
        if not links or not isinstance(leaves, Attached):
            return None
        _, gbps = max(links, key=lambda each: each[0] * each[1])
        cuts = [t.planes for t in genome.tiers if isinstance(t, Upper) and t.parent == index]
        planes = min([self._planes(leaves), *cuts])
        return Base(
            replace(leaves, dimensions=()),
            gbps,
            max(1, sum(count * speed for count, speed in links) // gbps),
            planes,
            ceil_div(self._sizes(genome)[index], planes),
            self._radixes(gbps),
        )

    def _radixes(self, gbps: int) -> list[int]:
        return sorted({model[gbps] for model in self._space.regular.models if gbps in model})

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
            for top in (spines, *(linked_pods, linked_planes, three_tiers) * is_wide):
                yield from (Genome(tiers) for _, tiers in islice(top(other), 2))

    def _all_links(self, genome: Genome) -> Iterator[Genome]:
        """Every set of links from the leaves grows or shrinks by one factor."""
        return (self._with_links_times(genome, factor) for factor in self._some(_FACTORS))

    def _with_links_times(self, genome: Genome, factor: float) -> Genome:
        sizes, networks = self._sizes(genome), attached_count(genome)
        bundles = [replace(b, uplinks=times(b.uplinks, factor)) for b in genome.bundles]
        wish = Genome(genome.tiers, tuple(bundles))
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and old.parent < networks:
                tier, size = replace(old, uplinks=times(old.uplinks, factor)), sizes[old.parent]
                scaled = swapped(wish, index, refilled(tier, old, size, size))
                wish = self._follow(wish, scaled, index, "sizes")
            elif index < networks and old.dimensions:
                sides = [replace(d, links=times(d.links, factor)) for d in old.dimensions]
                wish = swapped(wish, index, replace(old, dimensions=tuple(sides)))
        return wish

    def _far_links(self, old: Dimension) -> Iterator[Dimension]:
        return (replace(old, links=links) for links in _multiples(old.links))

    def _every_group(self, old: Attached) -> Iterator[Attached]:
        """Where leaves and pods end among a job's ranks can matter more than their sizes."""
        run = old.group // old.fold
        runs = range(run - 3, run * 7 // 8 - 1, -1 - run // 160)
        return (replace(old, group=max(1, each) * old.fold) for each in runs)

    def _round_groups(self, old: Attached) -> Iterator[Attached]:
        """Such leaves end where racks and jobs' groups do."""
        run = old.group // old.fold
        return (replace(old, group=n * old.fold) for n in round_counts(run // 2, run * 3 // 2))

    def _with_all_leaves(self, genome: Genome, tiers: list[Attached]) -> Genome:
        for index, tier in enumerate(tiers):
            genome = self._with_leaves(genome, index, tier)
        return genome

    def _all_groups(self, genome: Genome) -> Iterator[Genome]:
        """The leaves of several networks, even joined ones, grow or shrink by one factor."""
        leaves = [tier for tier in genome.tiers if isinstance(tier, Attached)]
        for eighths in (5, 6, 7, 9, 10, 12) * (len(leaves) > 1):
            tiers = [
                replace(t, group=times(t.group // t.fold, eighths / 8) * t.fold) for t in leaves
            ]
            yield self._with_all_leaves(genome, tiers)

    def _port_speeds(self, genome: Genome) -> Iterator[Genome]:
        """Each network's bandwidth on ports of another speed, with as full leaves or as wide."""
        leaves = [tier for tier in genome.tiers if isinstance(tier, Attached)]
        speeds = sorted({gbps for ((gbps, _),) in self._space.regular.ways(1)})
        for gbps, power in product(speeds, (1, 0)):
            tiers = []
            for old in leaves:
                ratio = old.gbps / gbps
                group = times(old.group // old.fold, ratio**power) * old.fold
                tiers.append(replace(old, gbps=gbps, copies=times(old.copies, ratio), group=group))
            yield self._with_all_leaves(genome, tiers)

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
                    strides = sorted({base.planes, self._planes(base.leaves)})
                    for stride, parts, more in product(strides, (2, 3, 4), (-1, 0, 1)):
                        apart = max(2, ceil_div(size, stride * parts) + more)
                        chord = Dimension("global", top.gbps, apart, stride, links)
                        yield with_dimensions(wish, top.parent, 1, chord)

    def _wider_pods(self, genome: Genome) -> Iterator[Genome]:
        """Linked pods get more or fewer spines, whose spare ports all go to other pods."""
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and old.pod_size and len(old.dimensions) == 1:
                side, block = old.dimensions[0], old.pod_size // old.planes
                peers = dimension_ports(replace(side, links=1), self._sizes(genome)[index]) or 1
                counts = sorted({times(old.uplinks, factor) for factor in (1, 1.1, 1.2, 1.35, 1.5)})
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

    def _core_cuts(self, genome: Genome) -> Iterator[Genome]:
        """A core serves several of a pod's spines, which may be of different planes."""
        sizes = self._sizes(genome)
        for index, old in enumerate(genome.tiers):
            if isinstance(old, Upper) and isinstance(below := genome.tiers[old.parent], Upper):
                unit, size = unit_of(below), old.pod_size or sizes[old.parent]
                radix = max(model.get(old.gbps, 0) for model in self._space.regular.models)
                for served in divisors(unit):
                    if (block := ceil_div(size, unit) * served) <= 2 * radix:
                        switches = top_switches(block, old.uplinks, radix)
                        cut = replace(old, planes=unit // served, switches=switches)
                        for stride in sorted({1, served}):
                            yield swapped(genome, index, replace(cut, plane_stride=stride))

    def _cores_across_rails(self, network: Genome) -> Iterator[Genome]:
        """Three tiers whose cores each serve two rails, so that traffic can pass a failed leaf."""
        base = self._base(network, 0)
        if base and base.planes % (2 * (copies := base.leaves.copies)) == 0:
            for _, tiers in self._some(three_tiers(base)):
                *below, old = tiers
                assert isinstance(old, Upper)
                block = 2 * copies * ceil_div(self._space.sizes(tiers)[1], old.planes)
                switches = ceil_div(block * old.uplinks, base.radixes[-1])
                cut = replace(old, planes=old.planes // (2 * copies), plane_stride=2 * copies)
                yield Genome((*below, replace(cut, switches=switches)))

    def _bypasses(self, genome: Genome) -> Iterator[Genome]:
        """One more uplink goes to two thin tiers that join all rails, for when a leaf fails."""
        if attached_count(genome) == 1 and (base := self._base(genome, 0)) and base.planes > 2:
            _, gbps, _, planes, members, radixes = base
            pods = ceil_div(members, max(1, radixes[-1] // 2))
            block, place = ceil_div(members, pods), len(genome.tiers)
            middle = Upper(0, gbps, 1, 1, block * planes * (pods > 1), planes)
            for share, parts in product((2, 4), (1, 2)):
                up = max(1, block // share)
                cores = ceil_div(ceil_div(pods * planes, parts) * up, radixes[-1])
                top = Upper(place, gbps, up, cores, planes=parts)
                yield Genome((*genome.tiers, middle, top), genome.bundles)

    def _slower_networks(self, genome: Genome) -> Iterator[Genome]:
        """A further, slower port has its own two tiers, with as many GPUs a leaf or twice that."""
        if attached_count(genome) == 1 and (base := self._base(genome, 0)):
            old, ways = base.leaves, self._space.regular.ways(1)
            speeds = sorted({gbps for ((gbps, _),) in ways if gbps < old.gbps})
            for gbps, more in product(speeds, (1, 2)):
                leaves = replace(old, gbps=gbps, copies=1, group=more * old.group)
                planes = max(1, base.planes // old.copies)
                other = base._replace(
                    leaves=leaves,
                    links=times(base.links, more * gbps / old.gbps),
                    planes=planes,
                    members=ceil_div(attached_size(leaves, self._space.gpus), planes),
                )
                yield from (side_by_side(genome.tiers, tiers) for _, tiers in spines(other))

    def _slower_ports(self, genome: Genome) -> Iterator[Genome]:
        """One network has twice the ports at half the speed, on leaves that two tiers can join."""
        networks = [each.tiers for each in networks_of(genome)] * (not genome.bundles)
        for index, base in enumerate(self._base(genome, n) for n in range(len(networks))):
            if not base:
                continue
            old, gbps, planes = base.leaves, base.gbps // 2, 2 * base.planes
            leaves = replace(old, gbps=old.gbps // 2, copies=2 * old.copies, group=2 * old.group)
            members = ceil_div(attached_size(leaves, self._space.gpus), planes)
            for links in base.links, 2 * base.links:
                other = Base(leaves, gbps, links, planes, members, self._radixes(gbps))
                for _, tiers in spines(other):
                    yield side_by_side(*networks[:index], tiers, *networks[index + 1 :])

    def _shares(self, genome: Genome) -> Iterator[tuple[Genome, Genome]]:
        """A single network's planes in two halves, and one port's apart from the rest."""
        old = genome.tiers[0]
        if attached_count(genome) == 1 and isinstance(old, Attached) and old.copies > 1:
            for copies in sorted({1, old.copies // 2, ceil_div(old.copies, 2)}):
                first, second = (replace(old, copies=n) for n in (old.copies - copies, copies))
                yield self._with_leaves(genome, 0, first), self._with_leaves(genome, 0, second)

    def _patterns(self, old: Attached) -> Iterator[Attached]:
        """On the same rails, leaves that have other GPUs."""
        for stride, fold in product((1, 2, 4, 8), (1, 2, 4, 8, 16, 32)):
            if 2 * fold <= old.group and (stride == 1 or old.stride % self._space.server == 0):
                group = old.group // fold * fold
                yield replace(old, stride=stride * old.stride, fold=fold, group=group)

    def _twinned(self, change: Move) -> Move:
        """A network is parted in two, and one of them is changed."""

        def move(genome: Genome) -> Iterator[Genome]:
            for first, second in self._shares(genome):
                for other in self._some(change(second)):
                    yield side_by_side(first.tiers, other.tiers)

        return move

    def _local_networks(self, network: Genome) -> Iterator[Genome]:
        """Its leaves alone, in pairs, in rings or in pods, where it need not join all servers."""
        if self._space.may_cross and (base := self._base(network, 0)):
            leaves, gbps, links, planes, members, radixes = base
            pair = Dimension("mesh", gbps, 2, planes, links)
            ring = Dimension("ring", gbps, MOST, planes, ceil_div(links, 2))
            for sides in ((), (pair,), (replace(pair, gbps=leaves.gbps, links=MOST),), (ring,)):
                yield Genome((replace(leaves, dimensions=sides),))
            fewest = {ceil_div(members, radix) for radix in radixes}
            for pods in sorted({2, 4, *fewest} - {1}):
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

    def _in_twice_the_planes(self, network: Genome, share: float) -> Iterator[Genome]:
        """Neighbouring leaves get different spines, and keep that share of their uplinks."""
        match network.tiers:
            case (Attached(), Upper() as old, *_):
                size = self._sizes(network)[0]
                top = replace(old, planes=2 * old.planes, uplinks=times(old.uplinks, share))
                top = refilled(top, old, size, size)
                for tier in (top, replace(top, switches=top.uplinks, pod_size=2 * old.pod_size)):
                    yield self._follow(network, swapped(network, 1, tier), 1, "sizes")

    def _paired_leaves(self, genome: Genome) -> Iterator[Genome]:
        """Under any structure, half of a leaf's uplinks go to a neighbour that has other spines."""
        if base := self._base(genome, 0):
            for wish, share in product(self._in_twice_the_planes(genome, 0.5), (0.5, 0.85)):
                pair = Dimension("mesh", base.gbps, 2, base.planes, times(base.links, share))
                yield with_dimensions(wish, 0, 0, pair)

    def _bridged_leaves(self, genome: Genome) -> Iterator[Genome]:
        """Two such neighbours are joined instead by a leaf with no links, on other ports."""
        for first, second in self._shares(genome) if self._space.may_cross else ():
            bare = replace(second.tiers[0], dimensions=())
            assert isinstance(bare, Attached)
            smaller, _ = self._of_leaves(self._halves)(first)
            for network, leaves in (smaller, bare), (first, replace(bare, group=2 * bare.group)):
                for rest in self._in_twice_the_planes(network, 1):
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


def _multiples(count: int) -> list[int]:
    return sorted({times(count, factor) for factor in _FACTORS})
