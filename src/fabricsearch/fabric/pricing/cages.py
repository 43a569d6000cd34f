"""Keep each switch within its cages, although a cage holds only one model of cable.

A full switch with 7 copper and 9 optical links, four to a cage, needs five cages where it has four.
So three of its copper links are *upgraded*: they take the cable of its longer links.
"""

from collections import Counter
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import Groups
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.bands import Banding, bands_of
from fabricsearch.fabric.pricing.catalogue import Cages, Catalogue, Ports
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.needs import Band, Needs
from fabricsearch.kernels.portable import Int32s, inner, loop, zeros


class Upgrades(NamedTuple):
    """Link `link[i]` of `trunk[i]` takes the cable that is cheapest at `reach[i]` half metres."""

    trunk: Integers
    link: Integers
    reach: Integers

    def bands(self, plan: Plan, catalogue: Catalogue) -> tuple[Band, ...]:
        """Those of the other links, and then one for each length and cable of these."""
        trunks = plan.trunks
        links = trunks.links - np.bincount(self.trunk, minlength=len(plan.steps)).astype(np.int32)
        others = bands_of(plan._replace(trunks=trunks._replace(links=links)), catalogue).bands
        columns = catalogue.speeds[trunks.speed[self.trunk]], plan.steps[self.trunk], self.reach
        counts = sorted(Counter(zip(*(each.tolist() for each in columns), strict=True)).items())
        return *others, *(Band(gbps, at, at, n, 0, reach) for (gbps, at, reach), n in counts)


class Room(NamedTuple):
    """Switch v is of `model[v]`, which has `cages[m]`, each of `lanes[m * kinds + k]` of kind k.

    A *kind* is a model of cable. Kinds go by `gbps`, and then by the longest of the wiring's
    lengths at which they are the cheapest.
    """

    model: Int32s
    cages: Int32s
    lanes: Int32s
    gbps: Int32s
    most_lanes: int


def upgrades_for(
    plan: Plan, cheapest: Banding, switches: Tally, catalogue: Catalogue
) -> Upgrades | None:
    """The links that cannot have their cheapest cable, if there are any."""
    parts = [catalogue.cable_for(band.gbps, band.longest) for band in cheapest.bands]
    reaches = {part: (b.gbps, b.longest) for part, b in zip(parts, cheapest.bands, strict=True)}
    kinds = sorted(reaches.values())
    speeds = [gbps for gbps, _ in kinds]
    at_speed = Counter(speeds)
    if all(always_fits(ports, at_speed, catalogue.cages_for(ports)) for ports in switches.ports):
        return None
    models = [catalogue.cages_for(ports) for ports in switches.ports]
    lanes = [model.lanes.get(gbps, 1) for model in models for gbps in speeds]
    columns = [model.number for model in models], lanes, speeds
    cages, each, gbps = (np.array(column, np.int32) for column in columns)
    room = Room(switches.kind, cages, each, gbps, max(lanes))
    of_band = np.array([kinds.index(reaches[part]) for part in parts], np.int32)
    kind, (low, high, _, links, _) = of_band.take(cheapest.of_trunk), plan.trunks
    trunk, link, new = rises(room, low, high, links, kind, plan.by_high_end)
    return Upgrades(trunk, link, np.array(kinds)[new, 1]) if len(trunk) else None


def rises(
    room: Room, low: Int32s, high: Int32s, links: Int32s, kind: Int32s, by_high_end: Groups
) -> tuple[Integers, Integers, Int32s]:
    """For each link that is upgraded: its trunk, its place in that, and its new kind."""
    first_link, rise = _mend(room, low, high, links, kind, by_high_end)
    link = np.flatnonzero(rise != 0)
    trunk = np.searchsorted(first_link, link.astype(np.int32), "right") - 1
    return trunk, link - first_link[trunk], kind[trunk] + rise[link]


def same_upgrades(needs: Needs, old: Catalogue, new: Catalogue) -> bool:
    """Whether `new` is sure to upgrade the same links as `old`, under which `needs` was found."""
    return _layout(needs, old) == _layout(needs, new)


def has_no_upgrades(needs: Needs, new: Catalogue) -> bool:
    """Whether the wiring had none, and is sure to need none under `new`."""
    models = {(band.gbps, new.cable_for(band.gbps, band.longest)) for band in needs.bands}
    kinds = Counter(gbps for gbps, _ in models)
    return not any(band.reach for band in needs.bands) and all(
        always_fits(ports, kinds, new.cages_for(ports)) for ports, _ in needs.switches
    )


def _layout(needs: Needs, catalogue: Catalogue) -> object:
    """Which bands share a cable, and each switch's cages. Upgrades depend on no more than this."""
    cables = [catalogue.cable_for(band.gbps, band.longest) for band in needs.bands]
    cages = [catalogue.cages_for(ports) for ports, _ in needs.switches]
    return [cables.index(cable) for cable in cables], cages


def always_fits(ports: Ports, kinds: Counter[int], model: Cages) -> bool:
    """Whether a switch has cages enough however its links divide between the kinds of cable."""
    cages, lanes = model
    most = (min(n, (n + kinds[gbps] * (lanes[gbps] - 1)) // lanes[gbps]) for gbps, n in ports)
    return sum(most) <= cages


@loop
def _mend(
    room: Room, low: Int32s, high: Int32s, links: Int32s, kind: Int32s, by_high_end: Groups
) -> tuple[Int32s, Int32s]:
    """Each trunk's first link, and by how many kinds each link rises.

    Switches are mended one at a time, from a stack. An upgrade between two switches may leave the
    other one short, so both go back on top.
    """
    nodes, kinds = len(by_high_end.first) - 1, len(room.gbps)
    racks, counts = nodes - len(room.model), zeros(nodes * kinds)
    first_link, first_upward = zeros(len(low) + 1), zeros(nodes)
    for trunk in range(len(low)):
        counts[low[trunk] * kinds + kind[trunk]] += links[trunk]
        counts[high[trunk] * kinds + kind[trunk]] += links[trunk]
        first_link[trunk + 1] = first_link[trunk] + links[trunk]
        first_upward[low[len(low) - 1 - trunk]] = len(low) - 1 - trunk
    rise, under, over = zeros(first_link[len(low)]), zeros(nodes + 1), zeros(nodes + 1)
    for node in range(racks, nodes + 1):
        under[node] = node + 1 if node < nodes else racks
        over[under[node]] = node
    moved = zeros(room.most_lanes)
    while under[nodes] != nodes:
        node = under[nodes]
        old, new, number = _next_move(room, counts, node, racks)
        at, end, moves = by_high_end.first[node], by_high_end.first[node + 1], 0
        while moves < number:  # A link to a GPU comes first, and disturbs no other switch.
            trunk = by_high_end.members[at] if at < end else first_upward[node] + at - end
            at += 1
            for link in range(first_link[trunk], first_link[trunk + 1]):
                if moves < number and kind[trunk] + rise[link] == old:
                    rise[link], moved[moves], moves = new - kind[trunk], trunk, moves + 1
        under[nodes], over[under[node]], over[node] = under[node], nodes, -1
        for move in range(2 * moves):
            node = low[moved[move]] if move < moves else high[moved[move - moves]]
            counts[node * kinds + old] -= 1
            counts[node * kinds + new] += 1
            if node >= racks:
                _put_on_top(under, over, node)
    return first_link, rise


@inner
def _put_on_top(under: Int32s, over: Int32s, node: int) -> None:
    """The stack is a ring through a last, spare node. A node outside it has -1 `over` it."""
    lid = len(under) - 1
    if over[node] >= 0:
        under[over[node]], over[under[node]] = under[node], over[node]
    under[node], over[node] = under[lid], lid
    over[under[lid]] = node
    under[lid] = node


@inner
def _next_move(room: Room, counts: Int32s, node: int, racks: int) -> tuple[int, int, int]:
    """A kind with a partly used cage, the next, and the links in that cage: 0 if it fits."""
    kinds, model = len(room.gbps), room.model[node - racks]
    cages, old, new, left, partly, loose = 0, 0, 0, 0, 0, 0
    for kind in range(kinds):
        count, lanes = counts[node * kinds + kind], room.lanes[model * kinds + kind]
        cages += (count + lanes - 1) // lanes
        if not left and count % lanes:
            old, new = (kind, new) if partly == 0 else (old, kind if partly == 1 else new)
            partly, loose = partly + 1, loose + count % lanes
        if not left and (kind == kinds - 1 or room.gbps[kind + 1] != room.gbps[kind]):
            if partly > 1 and (partly - 1) * room.lanes[model * kinds + new] >= loose:
                left = counts[node * kinds + old] % room.lanes[model * kinds + old]
            partly = loose = 0
    return old, new, left if cages > room.cages[model] else 0
