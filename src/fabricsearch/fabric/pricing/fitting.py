"""From a choice of devices and assemblies to whole parts, and to the least that it can cost.

Links with like ends, speed and length form a *cell*. A wiring has a few dozen, so a choice is
bounded on those, and only one that might be the cheapest is counted link by link.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import cached_property, reduce
from operator import and_, mul, or_
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.pricing.assemblies import Assemblies, End, Medium, Plug, Weighed
from fabricsearch.fabric.pricing.cages import Room, rises
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue
from fabricsearch.fabric.pricing.deliveries import Deliveries, Wanted, sums
from fabricsearch.fabric.pricing.host_cages import CageTrunks, HostCages, host_cages
from fabricsearch.fabric.pricing.knapsack import Amounts
from fabricsearch.fabric.pricing.lengthening import lengthened
from fabricsearch.fabric.pricing.models import Models, SwitchGroups
from fabricsearch.fabric.pricing.needs import Band
from fabricsearch.fabric.pricing.packing import Cabling, Nodes, whole_parts
from fabricsearch.fabric.pricing.sparse import CageBudget
from fabricsearch.fabric.pricing.terms import Item, least_paid, most_weight, order_of, weight_of
from fabricsearch.fabric.pricing.units import DeviceKinds
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, zeros

_WORTH_BITS = 40


class Outfit(NamedTuple):
    """All that is installed. Switch v is a `models[model_of[v]]`, and GPUs have `cards` by kind."""

    links: list[Item]
    """The cables, modules and fibres."""
    bands: tuple[Band, ...]
    models: Models
    model_of: Int32s
    cards: Sequence[Cards]
    hosts: HostCages
    cabling: Cabling


class Cell(NamedTuple):
    """Its ends count through the kinds of host's cage, and then the groups of switches."""

    low: int
    high: int
    gbps: int
    steps: int
    """No link is longer, and all up to this length take the same parts."""
    longest: int
    links: int


class Fitting:
    """One wiring's cells, if each kind of GPU has these `cards`."""

    def __init__(
        self,
        wanted: Wanted,
        catalogue: Catalogue,
        deliveries: Deliveries,
        groups: SwitchGroups,
        cards: Sequence[Cards],
    ) -> None:
        self._catalogue, self._assemblies = catalogue, catalogue.derived(Assemblies)
        self._deliveries, self._groups, self._cards = deliveries, groups, cards
        self._hosts = hosts = host_cages(*wanted[:3], catalogue, cards)
        self._end_of = np.concatenate((hosts.end, groups.of + np.int32(len(hosts.ends))))
        self._cells, self._cell_of = cells_of(hosts.trunks, self._end_of, catalogue)
        self.laid = [[cell.links for cell in self._cells]]
        """By phase, each cell's new links."""
        if (phases := deliveries.phases) > 1:
            index = deliveries.of_trunks(hosts), self._cell_of
            self.laid = sums(index, (phases, len(self._cells)), hosts.trunks.links).tolist()
        self.worth = [*map(float, deliveries.timing.worth)]
        self._worth = [int(each * 2**_WORTH_BITS) for each in deliveries.timing.worth]
        self._nics = [deliveries.nics(phase, cards) for phase in range(phases)]
        self._devices: dict[Models, list[Amounts]] = {}
        self._links: dict[Models, list[tuple[End, End, int]]] = {}

    def links(self, models: Models) -> list[tuple[End, End, int]]:
        """Each cell's ends and length."""
        if models not in self._links:
            ends = [{end.gbps: end} for end in self._hosts.ends]
            ends += map(self._assemblies.ends_of, (m.name for m in models), self._groups.ports)
            spare, links = self._spare_ports(ends), []

            def end(at: int, kind: int, gbps: int) -> End:
                """The cell's cages have its own ports, and at most all those that are spare."""
                if not (more := spare.get((kind, gbps))):
                    return ends[kind][gbps]
                even, own = ends[kind][gbps], self._most_links[at, kind]
                lanes = self._catalogue.cages[even.model].lanes[gbps]
                fewest = max(ceil_div(own * lanes, own + more), self._assemblies.sparsest(even))
                return even._replace(slack=max(0, even.links - fewest))

            for at, (low, high, gbps, steps, _, _) in enumerate(self._cells):
                links.append((end(at, low, gbps), end(at, high, gbps), steps))
            self._links[models] = links
        return self._links[models]

    @property
    def has_slack(self) -> bool:
        """Whether some models that were tried have room for sparse modules."""
        return any(
            any(a.slack or b.slack for a, b, _ in links) and self._may_fit(models)
            for models, links in self._links.items()
        )

    def _may_fit(self, models: Models) -> bool:
        media_at, in_medium = self._assemblies.media_at, self._assemblies.in_medium
        options = [
            [each for medium in media_at(a.gbps) for each in in_medium(a, b, medium, steps, 0)]
            for a, b, steps in self.links(models)
        ]
        return self._budget(models).may_fit(options)

    def _budget(self, models: Models) -> CageBudget:
        cages = np.take([self._catalogue.cages[m.name].number for m in models], self._groups.of)
        return CageBudget(self._hosts.trunks, self._cell_of, len(self._end_of), cages)

    def _spare_ports(self, ends: list[dict[int, End]]) -> dict[tuple[int, int], int]:
        """By kind of end and speed, where some module has less than a cage's even share."""
        spare = {}
        for kind, ports in enumerate(self._groups.ports, len(self._hosts.ends)):
            for gbps, links in ports:
                end = ends[kind][gbps]
                if end.links > 1 and self._assemblies.sparsest(end) < end.links:
                    cages, lanes = self._catalogue.cages[end.model]
                    cages -= sum(ceil_div(n, lanes[other]) for other, n in ports if other != gbps)
                    spare[kind, gbps] = cages * lanes[gbps] - links
        return spare

    @cached_property
    def _most_links(self) -> dict[tuple[int, int], int]:
        """By cell and kind of switch, the most of the cell's links that one switch has."""
        (low, high, _, links, _), nodes = self._hosts.trunks, len(self._end_of)
        named = np.tile(self._cell_of.astype(np.int64), 2) * nodes + np.append(low, high)
        names, of = np.unique(named, return_inverse=True)
        (cell, node), most = np.divmod(names, nodes), np.zeros((len(self._cells), 2), np.int64)
        is_high = self._end_of[node] == np.take([each.high for each in self._cells], cell)
        held = sums((of,), names.shape, np.tile(links, 2))
        np.maximum.at(most, (cell, is_high.astype(np.intp)), held)
        return {
            (at, kind): number
            for at, row in enumerate(most.tolist())
            for kind, number in zip(self._cells[at][:2], row, strict=True)
        }

    def bound(self, models: Models, usual: Sequence[Weighed]) -> int:
        """No outfit weighs less whose cells' assemblies each weigh as much as the `usual` ones."""
        paid = (least_paid(weight, self._catalogue) for weight in self._weights(models, usual))
        total: int = sum(map(mul, paid, self._worth))
        return total >> _WORTH_BITS

    def _weights(self, models: Models, usual: Sequence[Weighed]) -> list[int]:
        weights, phases = (
            [each.weight for each in usual],
            zip(self.devices(models), self.laid, strict=True),
        )
        return [devices.cost + sum(map(mul, weights, laid)) for devices, laid in phases]

    def devices(self, models: Models) -> list[Amounts]:
        """Each phase's switches, NICs and extras, weighed before its order's own discount."""
        if models not in self._devices:
            stock, self._devices[models] = Counter(self._catalogue.owned), []
            for phase, added in enumerate(self._groups.added):
                items = self._deliveries.with_switches(phase, models, added, self._nics[phase])
                order = order_of(items, self._catalogue, stock, phase)
                own = [each for each in order if each.kind != "discount" or each.applies_to]
                self._devices[models].append(weight_of(own, self._catalogue))
        return self._devices[models]

    @cached_property
    def pairs(self) -> list[list[int]]:
        """The cells of each pair of ends at each speed, from the most links to the fewest."""
        cells = defaultdict[object, list[int]](list)
        for at, cell in enumerate(self._cells):
            cells[cell[:3]].append(at)
        return sorted(cells.values(), key=lambda own: -sum(self._cells[at].links for at in own))

    @cached_property
    def device_kinds(self) -> DeviceKinds:
        """Its hosts' cages and its switches, by their links."""
        trunks, copies = self._hosts.trunks, np.ones_like(self._end_of)
        copies[: len(self._copies)] = self._copies
        column = self._deliveries.of_trunks(self._hosts) * len(self._cells) + self._cell_of
        return DeviceKinds(trunks, copies, column, self.laid)

    def room(self, models: Models, usual: Sequence[Weighed], ceiling: float) -> list[float]:
        """By phase, how much more the links can weigh before the bound passes the ceiling."""
        left, catalogue = ceiling - self.bound(models, usual), self._catalogue
        return [
            most_weight(
                least_paid(weight, catalogue) + left / max(worth, 2**-_WORTH_BITS), catalogue
            )
            - weight
            for weight, worth in zip(self._weights(models, usual), self.worth, strict=True)
        ]

    def outfits(
        self, models: Models, usual: Sequence[Weighed], barred: Sequence[int]
    ) -> tuple[list[Outfit], int]:
        """Those that give every device cages enough, and the rates that were tried for that.

        Each cell's upgrades do without its `barred` rates. If there is room for the sparse modules
        of only some cells, the others take dense ones.
        """
        found, used = self._outfits(models, usual, barred)
        sparse, links = self._assemblies.rates.sparse, self.links(models)
        if used & sparse and (not found or len(found[0].cabling.trunk)):
            dense = [
                (own.rates & sparse and self._assemblies.cheapest(*link, bar | sparse)) or own
                for own, link, bar in zip(usual, links, barred, strict=True)
            ]
            for each in self._budget(models).choices(usual, dense, [c.links for c in self._cells]):
                more, tried = self._outfits(models, each, barred)
                found, used = found + more, used | tried
                if more:
                    break
        return found, used

    def _outfits(
        self, models: Models, usual: Sequence[Weighed], barred: Sequence[int]
    ) -> tuple[list[Outfit], int]:
        none, cages = self._cell_of[:0], self._catalogue.cages
        number = self._hosts.cages() + [cages[model.name].number for model in models]
        nodes = Nodes(self._end_of, np.array(number, np.int32), self._copies)
        cabling = Cabling([each.assembly for each in usual], self._cell_of, none, none, none)
        if not (found := self._counted(models, nodes, cabling)):
            upgraded, tried = self._upgraded(models, nodes, cabling, barred)
            found = self._counted(models, nodes, upgraded) if upgraded else []
            usual = [*usual, *tried]
        used, for_all = reduce(or_, (each.rates for each in usual)), reduce(and_, barred)
        for kind, part, *_ in (item for each in found for item in each.links):
            if rate := self._assemblies.rates.best(kind, part, for_all):
                used |= rate.bit
        return found, used

    @cached_property
    def _copies(self) -> Int32s:
        return self._hosts.alike()

    def _counted(self, models: Models, nodes: Nodes, cabling: Cabling) -> list[Outfit]:
        """With each link in a fibre of its own length, and with the longer fibres filled."""
        hosts = self._hosts
        return [
            Outfit(parts, self._bands, models, self._groups.of, self._cards, hosts, each)
            for each in (cabling, lengthened(hosts.trunks, nodes, cabling, self._assemblies))
            if each and (parts := whole_parts(hosts.trunks, nodes, each))
        ]

    def _upgraded(
        self, models: Models, nodes: Nodes, usual: Cabling, barred: Sequence[int]
    ) -> tuple[Cabling | None, list[Weighed]]:
        """Links take the media of longer ones until their cages suffice. None if one cannot."""
        cells = [*zip(self._cells, usual.assemblies, strict=True)]
        reach, plugs = defaultdict[Medium, int](int), defaultdict[object, set[Plug]](set)
        for cell, own in cells:
            medium = own.low.medium
            reach[medium] = max(reach[medium], cell.longest)
            plugs[cell.low, medium].add(own.low)
            plugs[cell.high, medium].add(own.high)
        media, links = sorted(reach, key=lambda m: (m.gbps, reach[m], m)), self.links(models)
        if len(media) == len({medium.gbps for medium in media}):
            return None, []
        loosest: dict[tuple[int, int], End] = {}
        for cell, both in zip(self._cells, links, strict=True):
            for at, each in (cell.low, both[0]), (cell.high, both[1]):
                loosest[at, cell.gbps] = max(each, loosest.get((at, cell.gbps), each))

        def upgrade(at: int, medium: Medium) -> Weighed | None:
            """It shares a cage only with links that have the same plug."""
            (low, a), (high, b) = (
                (loosest[e, medium.gbps], plugs[e, medium]) for e in cells[at][0][:2]
            )
            return min(
                self._assemblies.in_medium(low, high, medium, links[at][2], barred[at]),
                key=lambda each: (each.assembly.low not in a) + (each.assembly.high not in b),
                default=None,
            )

        for at, (cell, own) in enumerate(cells):
            for medium in media[media.index(own.low.medium) + 1 :]:
                low, high = plugs[cell.low, medium], plugs[cell.high, medium]
                if medium.gbps == cell.gbps and not (low and high) and (to := upgrade(at, medium)):
                    low |= low or {to.assembly.low}
                    high |= high or {to.assembly.high}
        lanes = [each for each in self._hosts.lanes() for _ in media]
        lanes += [
            min((plug.connectors * plug.width for plug in plugs[end, medium]), default=1)
            for end in range(len(self._hosts.ends), len(nodes.cages))
            for medium in media
        ]
        gbps, trunks = np.array([medium.gbps for medium in media], np.int32), self._hosts.trunks
        room = Room(nodes.end, nodes.cages, np.array(lanes, np.int32), gbps, max(lanes))
        kind = np.array([media.index(own.low.medium) for _, own in cells], np.int32)
        trunk, link, new = rises(room, trunks.low, trunks.high, trunks.links, kind, self._cell_of)
        changes = self._cell_of[trunk] * np.int32(count := len(media)) + new
        of, example, _ = kinds_of_rows(changes, 1)
        wanted = [upgrade(each // count, media[each % count]) for each in changes[example].tolist()]
        if not (found := [*filter(None, wanted)]) or len(found) < len(wanted):
            return None, found
        every = [*usual.assemblies, *(each.assembly for each in found)]
        return Cabling(every, self._cell_of, trunk, link, of + np.int32(len(cells))), found

    @cached_property
    def _bands(self) -> tuple[Band, ...]:
        return counting_bands(self._cells)

    def refusal(self, models: Models) -> Unbuildable:
        """Why these models have no outfit."""
        links = zip(self._cells, self.links(models), strict=True)
        lacking = [(cell, link) for cell, link in links if not self._assemblies.cheapest(*link)]
        lacking.sort(key=lambda pair: -pair[0].longest)
        for cell, (a, b, steps) in lacking:
            low, high = (e if e.is_host else e._replace(links=1, slack=0) for e in (a, b))
            if not self._assemblies.cheapest(low, high, steps):
                return Unbuildable("cable_reach", self._assemblies.lack(low, high, cell.longest))
        text = "a switch has too few cages for the modules that fit it"
        for cell, (low, high, _) in lacking[:1]:
            text += f"; with more links to a cage, {self._assemblies.lack(low, high, cell.longest)}"
        return Unbuildable("switch_ports", text)


def cells_of(trunks: CageTrunks, end_of: Int32s, catalogue: Catalogue) -> tuple[list[Cell], Int32s]:
    """The cells, and each trunk's. Node n is an end of kind `end_of[n]`."""
    speeds = catalogue.speeds.tolist()
    limits, band = catalogue.derived(Assemblies).bands(int(trunks.steps.max()))
    cell_of, table = _cells(trunks, end_of, int(end_of.max()) + 1, len(speeds), band)
    return [
        Cell(low, high, speeds[speed], limits[steps], steps, links)
        for low, high, speed, steps, links in table.reshape(-1, 5).tolist()
    ], cell_of


def counting_bands(cells: list[Cell]) -> tuple[Band, ...]:
    """One for each speed. They count the links, and cannot be priced."""
    bands = []
    for gbps in sorted({cell.gbps for cell in cells}):
        own = [cell for cell in cells if cell.gbps == gbps]
        bands.append(Band(gbps, 0, max(c.longest for c in own), sum(c.links for c in own), 0))
    return tuple(bands)


@loop
def _cells(
    trunks: CageTrunks, end: Int32s, ends: int, speeds: int, band: Int32s
) -> tuple[Int32s, Int32s]:
    """Each trunk's cell, and each cell's two ends, speed, longest length and links."""
    bands, most_pairs = band[len(band) - 1] + 1, min(ends * ends * speeds, len(trunks.low))
    pair_at, cell_at = zeros(ends * ends * speeds), zeros((most_pairs + 1) * bands)
    table: Int32s = zeros(5 * min(most_pairs * bands, len(trunks.low)))
    cell_of, pairs, cells = zeros(len(trunks.low)), 0, 0
    for trunk in range(len(trunks.low)):
        low, high, steps = end[trunks.low[trunk]], end[trunks.high[trunk]], trunks.steps[trunk]
        pair = (low * ends + high) * speeds + trunks.speed[trunk]
        if not pair_at[pair]:
            pairs += 1
            pair_at[pair] = pairs * bands
        slot = pair_at[pair] + band[steps]
        if not cell_at[slot]:
            table[5 * cells], table[5 * cells + 1] = low, high
            table[5 * cells + 2] = trunks.speed[trunk]
            cell_at[slot] = cells = cells + 1
        cell_of[trunk] = cell = cell_at[slot] - 1
        if steps > table[5 * cell + 3]:
            table[5 * cell + 3] = steps
        table[5 * cell + 4] += trunks.links[trunk]
    return cell_of, table[: 5 * cells]
