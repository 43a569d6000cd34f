"""Describe a genome by the numbers from which the surrogate learns, without building its graph.

Beside the genes they hold what a designer would work out first: each set of links' bandwidth for a
GPU, how evenly it divides, and a rough cost.
"""

import struct
from collections.abc import Iterable
from functools import lru_cache
from math import gcd, log, log2

import numpy as np

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.genome import Attached, Bundle, Dimension, Genome, Upper
from fabricsearch.fabric.pricing.floors import price_floor
from fabricsearch.fabric.shape import ceil_div, dimension_ports, pod_count
from fabricsearch.fabric.space.layout import REMEMBERED
from fabricsearch.fabric.space.space import Space
from fabricsearch.search.perceptron import Rows

Links = tuple[tuple[int, int], ...]
"""The speed and the number of each set of a device's ports."""

_LEAVES, _UPPER, _SIDE, _BUNDLE, _TOTAL = 17, 16, 15, 12, 17
"""The numbers that describe each kind of part, and the whole."""
_NETWORK = _LEAVES + 2 * _UPPER + 3 * _SIDE
_COMPARED = _LEAVES + _UPPER + 1
_BLANK = [bytes(4 * width) for width in (_LEAVES, _UPPER, _SIDE, _UPPER, _SIDE, _SIDE)]
"""A network's leaves, spines, their side links, its cores, and two sets of its leaves' links."""
_TOTALS = struct.Struct(f"{_TOTAL}f")
WIDTH = _TOTAL + _BUNDLE + _NETWORK + _COMPARED
LOG_COST, PARTS, PODS = 0, 1, _TOTAL + _BUNDLE + _LEAVES + 7
"""The columns of the rough cost, of the parts of a network, and of the pods above its leaves."""


class Features:
    """Each part is described once, as children repeat most of their parents' parts."""

    def __init__(self, space: Space) -> None:
        self._space, self._gpus = space, space.gpus
        self._rack = space.server * space.campaign.cluster.servers_per_rack
        hardware = price_floor(space.campaign.hardware)
        per_watt = space.campaign.price_per_watt
        self._switches = sorted(
            ((each.price + per_watt * each.watts, each.ports) for each in hardware.switches),
            key=lambda switch: switch[0],
        )
        by_reach = sorted(hardware.cables, key=lambda cable: cable.max_m)
        self._cables = {each.gbps: each.price + per_watt * each.watts for each in by_reach}
        for name in ("_attached", "_upper", "_dimension", "_bundle", "_switch", "_gpu", "_overlap"):
            setattr(self, name, lru_cache(REMEMBERED)(getattr(self, name)))

    def of(self, genomes: Iterable[Genome]) -> Rows:
        """A row for each, with the mean of its first and last networks, and how they differ.

        So twin networks look much like the one from which they were parted.
        """
        rows = np.frombuffer(b"".join(map(self._row, genomes)), np.float32)
        rows = rows.reshape(-1, _TOTAL + _BUNDLE + 2 * _NETWORK)
        whole, first, last = np.hsplit(rows, [-2 * _NETWORK, -_NETWORK])
        return np.hstack([whole, (first + last) / 2, abs(first - last)[:, :_COMPARED]])

    def _row(self, genome: Genome) -> bytes:
        sizes, cables = self._space.sizes(genome.tiers), self._cables
        networks: list[list[bytes]] = []
        loads: list[Links] = []
        widths: list[int] = []
        leaves: list[Attached] = []
        gpu: Links = ()
        sides, bundles = 0, bytes(4 * _BUNDLE)
        for tier, size in zip(genome.tiers, sizes, strict=True):
            if isinstance(tier, Attached):
                parts, slots = [self._attached(tier, size), *_BLANK[1:]], (4, 5)
                load: Links = ((tier.gbps, tier.group),)
                widths.append(tier.copies * gcd(tier.stride, self._space.server))
                leaves.append(tier)
                gpu += ((tier.gbps, tier.copies),)
            else:
                parts, slots = networks[below := tier.parent], (2, 5)
                row, ports = self._upper(tier, sizes[below], widths[below])
                if parts[slot := 1 if below < len(gpu) else 3] is _BLANK[slot]:
                    parts[slot] = row
                loads[below] += ((tier.gbps, tier.uplinks),)
                load = ((tier.gbps, ports),)
                widths.append(tier.planes * tier.switches)
            for slot, dimension in zip(slots, tier.dimensions, strict=False):
                parts[slot], ports = self._dimension(dimension, size, widths[-1], slots[0] == 2)
                load += ((dimension.gbps, ports),)
                sides += 1
            loads.append(load)
            networks.append(parts)
        for bundle in reversed(genome.bundles):
            lower, upper = bundle.lower, bundle.upper
            bundles, ports = self._bundle(
                bundle, sizes[lower], sizes[upper], widths[lower], len(gpu)
            )
            loads[lower] += ((bundle.gbps, bundle.uplinks),)
            loads[upper] += ((bundle.gbps, ports),)
        gpu_cost, gpu_gbps, gpu_ports, largest_port = self._gpu(gpu)
        switch_cost = cable_cost = 0.0
        up_gbps, up_shares = 0, []
        for index, (load, size) in enumerate(zip(loads, sizes, strict=True)):
            price, ends, gbps, share = self._switch(load)
            switch_cost += size * price
            cable_cost += size * ends
            if index < len(gpu):
                cable_cost -= (size * load[0][1] - 2 * self._gpus * gpu[index][1]) * (
                    cables.get(load[0][0], 0) / 2
                )
                up_gbps += size * gbps
                up_shares.append(share)
        cost = 1 + gpu_cost + switch_cost + cable_cost
        totals = _TOTALS.pack(
            log(cost),
            (len(sizes) + sides) / len(gpu) + len(genome.bundles) + (len(gpu) - 1) / 2,
            switch_cost / cost,
            cable_cost / cost,
            gpu_gbps,
            gpu_ports,
            largest_port,
            log2(1 + up_gbps / self._gpus),
            min(up_shares),
            max(up_shares),
            log2(sum(sizes)),
            len(gpu) > 2,
            *(self._overlap(leaves[0], leaves[1]) if len(gpu) > 1 else (1, 1)),
            sides / len(gpu),
            len(genome.bundles),
            max([load[0][1] for load in loads[: len(gpu)]]) / self._gpus * (not gpu_ports),
        )
        return b"".join([totals, bundles, *networks[0], *networks[len(gpu) - 1]])

    def _overlap(self, one: Attached, other: Attached) -> tuple[float, float]:
        """Roughly, the share of a leaf's GPUs that are together in the other tier too.

        Also whether the two tiers' leaves begin at the same ranks.
        """
        spans = sorted(tier.group // tier.fold * tier.stride for tier in (one, other))
        shared = spans[0] / max(one.stride, other.stride) * gcd(one.fold, other.fold)
        return max(1, shared) / max(one.group, other.group), spans[1] % spans[0] == 0

    def _gpu(self, links: Links) -> tuple[float, float, float, float]:
        """All NICs' cost, the logs of a GPU's bandwidth and ports, and its largest port's share."""
        gbps, ports = sum(speed * n for speed, n in links), sum(n for _, n in links)
        try:
            cost = self._space.nics_cost(links)
        except Unbuildable:  # A saved design is not checked against the catalogue.
            cost = 0
        return cost, log2(gbps), log2(ports), max(links)[0] / gbps

    def _switch(self, links: Links) -> tuple[float, float, int, float]:
        """Its price, half its cables', and its bandwidth up, also as a log of that down."""
        fitting = (
            price
            for price, ports in self._switches
            if sum(n / ports.get(gbps, 1e-9) for gbps, n in links) <= 1 + 1e-9
        )
        down, *others = [gbps * n for gbps, n in links]
        ends = sum(n * self._cables.get(gbps, 0) for gbps, n in links) / 2
        return (
            next(fitting, self._switches[-1][0]),
            ends,
            sum(others),
            log2(0.01 + sum(others) / down),
        )

    def _attached(self, tier: Attached, size: int) -> bytes:
        run = tier.group // tier.fold
        span, rails = run * tier.stride, gcd(tier.stride, self._space.server)
        counts = (
            tier.gbps / 50,
            tier.gbps * tier.group / 1000,
            tier.group,
            rails,
            tier.stride / rails,
            tier.fold,
        )
        return _packed(
            1,
            *map(log2, (*counts, span, size / rails / tier.copies, gcd(span, self._gpus))),
            self._gpus % span == 0,
            span % self._space.server == 0,
            span % self._rack == 0 or self._rack % span == 0,
            min(1, 3 * self._rack / (span * tier.fold**2)),
            tier.fold > 1,
            rails == self._space.server,
            self._gpus * tier.copies / (size * tier.group),
        )

    def _upper(self, tier: Upper, below: int, width: int) -> tuple[bytes, int]:
        """Also the ports that it takes on each of its switches."""
        block, pods = (
            ceil_div(tier.pod_size or below, tier.planes),
            pod_count(tier.pod_size, below, tier.restarts),
        )
        links, switches = tier.uplinks, tier.switches
        row = _packed(
            *self._links(tier.gbps, links, below),
            *map(log2, (switches, tier.planes / width, tier.plane_stride, pods, block)),
            pods > 1,
            width % (tier.planes * tier.plane_stride) == 0,
            below / (pods * (tier.pod_size or below)),
            *_evenness(links, switches),
        )
        return row, ceil_div(block * links, switches)

    def _dimension(
        self, side: Dimension, size: int, width: int, is_high: bool
    ) -> tuple[bytes, int]:
        ports, members = dimension_ports(side, size), ceil_div(size, side.stride)
        groups = ceil_div(members, side.size)
        row = _packed(
            *self._links(side.gbps, ports, size),
            side.kind == "mesh",
            side.kind == "ring",
            is_high,
            *map(log2, (side.size, side.links, side.stride / width, groups)),
            groups == 1,
            side.stride % width == 0,
            width % side.stride == 0,
            members / (groups * side.size),
        )
        return row, ports

    def _bundle(
        self, bundle: Bundle, lower: int, upper: int, width: int, networks: int
    ) -> tuple[bytes, int]:
        pods = pod_count(bundle.pod_size, lower)
        row = _packed(
            *self._links(bundle.gbps, bundle.uplinks, lower),
            max(bundle.lower, bundle.upper) < networks,
            *map(
                log2, (bundle.planes / width, bundle.plane_stride * bundle.upper_plane_stride, pods)
            ),
            *_evenness(bundle.uplinks, ceil_div(upper, pods * bundle.planes)),
        )
        return row, ceil_div(lower * bundle.uplinks, upper)

    def _links(self, gbps: int, ports: int, switches: int) -> tuple[float, ...]:
        return 1, log2(gbps / 50), log2(1 + ports), log2(1 + gbps * ports * switches / self._gpus)


def _evenness(links: int, peers: int) -> tuple[float, ...]:
    """Of so many links from one switch to so many others."""
    least, most = links // peers, ceil_div(links, peers)
    return least == most, least * peers / links, links / (most * peers), most / links


def _packed(*numbers: float) -> bytes:
    return struct.pack(f"{len(numbers)}f", *numbers)
