"""Keep each device within its cages, although a cage holds only one model of cable.

A full switch with 7 copper and 9 optical links, four to a cage, needs five cages where it has four.
So three of its copper links are *upgraded*: they take the cable of its longer links.
So is the shorter link of a twin-port NIC, whose ports share one cage.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import repeat
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import Groups, groups_of, kinds_of_rows
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.bands import Banding, bands_of
from fabricsearch.fabric.pricing.catalogue import Cages, Catalogue, Ports
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.host_cages import (
    HostCages,
    any_gpu_is_mixed,
    host_cages,
    rack_trunks,
    shared_cages,
)
from fabricsearch.fabric.pricing.needs import Band, Needs
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class Upgrades(NamedTuple):
    """Link `link[i]` of `trunk[i]` takes the cable that is cheapest at `reach[i]` half metres.

    The trunks are the plan's, or those of the `hosts` if their cages count too.
    """

    trunk: Integers
    link: Integers
    reach: Integers
    hosts: HostCages | None

    def in_plan(self, plan: Plan) -> Integers:
        """These trunks as the plan numbers them. Those of the `hosts` are left out."""
        if not self.hosts:
            return self.trunk
        shift = len(plan.steps) - len(self.hosts.trunks.steps)
        return self.trunk[self.trunk >= len(self.hosts.row)] + shift

    def bands(self, plan: Plan, catalogue: Catalogue) -> tuple[Band, ...]:
        """Those of the other links, and then one for each length and cable of these."""
        trunks = self.hosts.trunks if self.hosts else rack_trunks(plan)
        links = trunks.links - np.bincount(self.trunk, minlength=len(trunks.low)).astype(np.int32)
        others = bands_of(trunks._replace(links=links), catalogue).bands
        columns = catalogue.speeds[trunks.speed[self.trunk]], trunks.steps[self.trunk], self.reach
        rows = np.stack(columns, axis=1, dtype=np.int32)
        _, example, size = kinds_of_rows(rows.ravel(), 3)
        counts = sorted(zip(rows[example].tolist(), size.tolist(), strict=True))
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
    compact: Compact,
    plan: Plan,
    cheapest: Banding,
    gpus: Tally,
    switches: Tally,
    catalogue: Catalogue,
) -> Upgrades | None:
    """The links that cannot have their cheapest cable, if there are any."""
    parts = [catalogue.cable_for(band.gbps, band.longest) for band in cheapest.bands]
    reaches = {part: (b.gbps, b.longest) for part, b in zip(parts, cheapest.bands, strict=True)}
    kinds = sorted(reaches.values())
    speeds = [gbps for gbps, _ in kinds]
    at_speed = Counter(speeds)
    models = [catalogue.cages_for(ports) for ports in switches.ports]
    hosts_fit = _hosts_always_fit(gpus.ports, at_speed, catalogue)
    switches_fit = all(map(always_fits, switches.ports, repeat(at_speed), models))
    of_band = np.array([kinds.index(reaches[part]) for part in parts], np.int32)

    def upgrades(hosts: HostCages | None) -> Upgrades | None:
        model_of, cages = switches.kind, [model.number for model in models]
        lanes = [model.lanes.get(gbps, 1) for model in models for gbps in speeds]
        trunks, band = rack_trunks(plan), cheapest.of_trunk
        if hosts:
            trunks, band = hosts.trunks, bands_of(hosts.trunks, catalogue).of_trunk
            model_of = np.concatenate((hosts.end + np.int32(len(cages)), model_of))
            cages += hosts.cages()
            lanes += [each for each in hosts.lanes() for _ in speeds]
        number, each, gbps = (np.array(column, np.int32) for column in (cages, lanes, speeds))
        room = Room(model_of, number, each, gbps, max(lanes))
        (low, high, _, links, _), by_high_end = trunks, None if hosts else plan.by_high_end
        trunk, link, new = rises(room, low, high, links, of_band, band, by_high_end)
        return Upgrades(trunk, link, np.array(kinds, np.int32)[new, 1], hosts) if len(new) else None

    if hosts_fit or not any_gpu_is_mixed(
        compact, plan.trunks, catalogue.floor.gpus_per_rack, of_band, cheapest.of_trunk
    ):
        by_rack = None if switches_fit else upgrades(None)
        if hosts_fit or not by_rack:
            return by_rack
    cards = [*map(catalogue.nics_for, gpus.ports)]
    return upgrades(host_cages(compact, plan, gpus, catalogue, cards))


def rises(
    room: Room,
    low: Int32s,
    high: Int32s,
    links: Int32s,
    kind_of: Int32s,
    band: Int32s,
    by_high_end: Groups | None = None,
) -> tuple[Int32s, Int32s, Int32s]:
    """For each link that is upgraded: its trunk, its place in that, and its new kind.

    Trunk t starts as `kind_of[band[t]]`. Without `by_high_end`, every node is in the room.
    """
    nodes = len(by_high_end.first) - 1 if by_high_end else len(room.model)
    counts = np.zeros(nodes * len(room.gbps), np.int32)
    if not _any_is_short(room, counts, low, high, links, kind_of, band):
        return low[:0], low[:0], low[:0]
    by_high_end = by_high_end or groups_of(high, nodes)
    return _mend(room, counts, low, high, links, kind_of, band, by_high_end)


def same_upgrades(needs: Needs, old: Catalogue, new: Catalogue) -> bool:
    """Whether `new` is sure to upgrade the same links as `old`, under which `needs` was found."""
    return _layout(needs, old) == _layout(needs, new)


def has_no_upgrades(needs: Needs, new: Catalogue) -> bool:
    """Whether the wiring had none, and is sure to need none under `new`."""
    models = {(band.gbps, new.cable_for(band.gbps, band.longest)) for band in needs.bands}
    kinds = Counter(gbps for gbps, _ in models)
    return (
        not any(band.reach for band in needs.bands)
        and _hosts_always_fit(dict(needs.gpus), kinds, new)
        and all(always_fits(ports, kinds, new.cages_for(ports)) for ports, _ in needs.switches)
    )


def _layout(needs: Needs, catalogue: Catalogue) -> object:
    """Which bands share a cable, and each device's cages. Upgrades depend on no more than this."""
    cables = [catalogue.cable_for(band.gbps, band.longest) for band in needs.bands]
    cages = [catalogue.cages_for(ports) for ports, _ in needs.switches]
    shared = [shared_cages(catalogue, ports) for ports, _ in needs.gpus]
    return [cables.index(cable) for cable in cables], cages, shared


def _hosts_always_fit(gpus: Iterable[Ports], kinds: Counter[int], catalogue: Catalogue) -> bool:
    return all(kinds[gbps] == 1 for ports in gpus for gbps, _ in shared_cages(catalogue, ports))


def always_fits(ports: Ports, kinds: Counter[int], model: Cages) -> bool:
    """Whether a switch has cages enough however its links divide between the kinds of cable."""
    cages, lanes = model
    most = (min(n, (n + kinds[gbps] * (lanes[gbps] - 1)) // lanes[gbps]) for gbps, n in ports)
    return sum(most) <= cages


@loop
def _any_is_short(
    room: Room,
    counts: Int32s,
    low: Int32s,
    high: Int32s,
    links: Int32s,
    kind_of: Int32s,
    band: Int32s,
) -> bool:
    """Count each node's links by kind. Returns whether upgrades would help some node."""
    kinds = len(room.gbps)
    for trunk in range(len(low)):
        counts[low[trunk] * kinds + kind_of[band[trunk]]] += links[trunk]
        counts[high[trunk] * kinds + kind_of[band[trunk]]] += links[trunk]
    node = nodes = len(counts) // kinds
    racks = nodes - len(room.model)
    while node > racks and not _next_move(room, counts, node - 1, racks)[2]:
        node -= 1
    return node > racks


@loop
def _mend(
    room: Room,
    counts: Int32s,
    low: Int32s,
    high: Int32s,
    links: Int32s,
    kind_of: Int32s,
    band: Int32s,
    by_high_end: Groups,
) -> tuple[Int32s, Int32s, Int32s]:
    """Switches are mended one at a time, from a stack.

    An upgrade between two switches may leave the other one short, so both go back on top.
    """
    nodes, kinds = len(by_high_end.first) - 1, len(room.gbps)
    racks, first_upward, total = nodes - len(room.model), zeros(nodes), 0
    for trunk in range(len(low) - 1, -1, -1):
        first_upward[low[trunk]], total = trunk, total + links[trunk]
    # A trunk gets room in `rise` at its first upgrade, and `end_of` it is 0 until then.
    rise, end_of, touched, trunks, used = zeros(total), zeros(len(low)), zeros(len(low)), 0, 0
    under, over = zeros(nodes + 1), zeros(nodes + 1)
    for node in range(racks, nodes + 1):
        under[node] = node + 1 if node < nodes else racks
        over[under[node]] = node
    moved, passed = zeros(room.most_lanes), zeros(len(counts))
    # By node and kind, `passed` counts its first trunks that are known to have no such link.
    while under[nodes] != nodes:
        node = under[nodes]
        old, new, number = _next_move(room, counts, node, racks)
        first, end, moves = by_high_end.first[node], by_high_end.first[node + 1], 0
        at = first + passed[node * kinds + old]
        while moves < number:  # A link to a GPU comes first, and disturbs no other switch.
            trunk = by_high_end.members[at] if at < end else first_upward[node] + at - end
            passed[node * kinds + old], at = at - first, at + 1
            kind = kind_of[band[trunk]]
            if kind == old and not end_of[trunk]:
                used += links[trunk]
                end_of[trunk], touched[trunks], trunks = used, trunk, trunks + 1
            for link in range(max(0, end_of[trunk] - links[trunk]), end_of[trunk]):
                if moves < number and kind + rise[link] == old:
                    rise[link], moved[moves], moves = new - kind, trunk, moves + 1
        under[nodes], over[under[node]], over[node] = under[node], nodes, -1
        for move in range(2 * moves):
            node = low[moved[move]] if move < moves else high[moved[move - moves]]
            counts[node * kinds + old] -= 1
            counts[node * kinds + new] += 1
            passed[node * kinds + new] = 0
            if node >= racks:
                _put_on_top(under, over, node)
    return _raised(rise[:used], end_of, touched[:trunks], links, kind_of, band)


@inner
def _raised(
    rise: Int32s, end_of: Int32s, touched: Int32s, links: Int32s, kind_of: Int32s, band: Int32s
) -> tuple[Int32s, Int32s, Int32s]:
    count = raised = 0
    for link in range(len(rise)):
        count += rise[link] != 0
    of_trunk, place, new_kind = zeros(count), zeros(count), zeros(count)
    for at in range(len(touched)):
        trunk = touched[at]
        for link in range(links[trunk]):
            by = rise[end_of[trunk] - links[trunk] + link]
            if by:
                of_trunk[raised], place[raised] = trunk, link
                new_kind[raised], raised = kind_of[band[trunk]] + by, raised + 1
    return of_trunk, place, new_kind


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
    cages, old, new, left, partly, loose, in_use = 0, 0, 0, 0, 0, 0, 0
    for kind in range(kinds):
        in_use += counts[node * kinds + kind] > 0
    for kind in range(kinds if in_use > 1 else 0):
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
