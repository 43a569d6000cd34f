"""Give every switch a model and every link an assembly, for a quote with more than plain cables.

Links with like ends, speed and length form a *cell*. A wiring has a few dozen, so the ways to
choose switches and modules are compared on those, and only the cheapest is counted link by link.
"""

from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.numbering import groups_of, kinds_of_rows
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.assemblies import Assemblies, Assembly, End, Policy
from fabricsearch.fabric.pricing.cages import Room, rises
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, Ports, cages_of
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.host_cages import CageTrunks, HostCages, host_cages
from fabricsearch.fabric.pricing.needs import Band
from fabricsearch.fabric.pricing.packing import Cabling, Nodes, whole_parts
from fabricsearch.fabric.pricing.terms import Item, extras_for
from fabricsearch.kernels.portable import Int32s, loop, zeros

_PLENTY = 2**30


class Outfit(NamedTuple):
    """All that is installed. Switch v is a `models[model_of[v]]`."""

    items: list[Item]
    bands: tuple[Band, ...]
    models: tuple[Part, ...]
    model_of: Int32s
    hosts: HostCages
    cabling: Cabling


class _Group(NamedTuple):
    """Switches that all get one model, which is the `owned` one if they come from the site."""

    ports: Ports
    is_leaf: bool
    owned: Part | None
    size: int


class _Cell(NamedTuple):
    """Its ends count through the kinds of host's cage, and then the groups of switches."""

    low: int
    high: int
    gbps: int
    steps: int
    """No link is longer, and all up to this length take the same parts."""
    longest: int
    links: int


def outfit(
    compact: Compact, plan: Plan, gpus: Tally, switches: Tally, catalogue: Catalogue
) -> Outfit:
    """Owned switches are used, unless their links cannot then be made. Raises Unbuildable."""
    hosts = host_cages(compact, plan, gpus, catalogue)
    nics: dict[Part, int] = {}
    for ports, number in zip(gpus.ports, gpus.size, strict=True):
        for card in catalogue.nics_for(ports):
            nics[card] = nics.get(card, 0) + number
    cards = [Item("nic", *each) for each in sorted(nics.items())]
    try:
        return _Fitting(hosts, compact, switches, catalogue, catalogue.owned).outfit(cards)
    except Unbuildable:
        if not catalogue.owned:
            raise
    return _Fitting(hosts, compact, switches, catalogue, {}).outfit(cards)


class _Fitting:
    """One wiring's cells."""

    def __init__(
        self,
        hosts: HostCages,
        compact: Compact,
        switches: Tally,
        catalogue: Catalogue,
        stock: dict[str, int],
    ) -> None:
        self._hosts, self._catalogue = hosts, catalogue
        self._assemblies = catalogue.derived(Assemblies)
        self._groups, self._group_of = self._grouped(switches, compact.tier == 1, stock)
        self._end_of = np.concatenate((hosts.end, self._group_of + np.int32(len(hosts.ends))))
        self._cells, self._cell_of = self._in_cells()

    def outfit(self, nics: list[Item]) -> Outfit:
        """If mixed media leave some device short of cages, a single medium is tried."""
        names = sorted({medium.name for medium in self._assemblies.media})
        for only in [None], names:
            for _, models, policy, usual in sorted(self._ways(only), key=lambda way: way[0]):
                ends = self._ends(models)
                nodes = self._nodes(ends, models)
                cabling = self._within_cages(ends, nodes, policy, usual)
                if cabling and (parts := whole_parts(self._hosts.trunks, nodes, cabling)):
                    items = self._with_switches(models, nics + parts)
                    return Outfit(
                        items, self._bands(), models, self._group_of, self._hosts, cabling
                    )
        raise self._refusal()

    def _grouped(
        self, switches: Tally, is_leaf: np.ndarray, stock: dict[str, int]
    ) -> tuple[list[_Group], Int32s]:
        """Owned switches go where they save most. A smaller model has the first choice."""
        owned: list[Part | None] = [None]
        source = np.zeros(len(switches.kind), np.int32)
        for name, left in stock.items():
            for _, kind, part in sorted(self._savings(name, switches.ports)):
                owned += [part] * (part not in owned)
                taken = np.flatnonzero((switches.kind == kind) & (source == 0))[:left]
                source[taken], left = len(owned) - 1, left - len(taken)
        of, example, size = kinds_of_rows((source * len(source) + switches.kind) * 2 + is_leaf, 1)
        columns = switches.kind[example], is_leaf[example], source[example], size
        return [
            _Group(switches.ports[kind], leaf, owned[model], number)
            for kind, leaf, model, number in zip(*(c.tolist() for c in columns), strict=True)
        ], of

    def _savings(self, name: str, kinds: list[Ports]) -> Iterator[tuple[int, int, Part]]:
        """For each kind of switch that is cheaper as an owned one, the change in its weight."""
        for kind, ports in enumerate(kinds):
            every = [each for own in self._assemblies.switches_for(ports).values() for each in own]
            if owned := [each for each in every if each[1].name == name]:
                weight, part = min(owned)
                if (change := weight - part.price - min(every)[0]) <= 0:
                    yield change, kind, part

    def _in_cells(self) -> tuple[list[_Cell], Int32s]:
        trunks, assemblies = self._hosts.trunks, self._assemblies
        speeds, longest = self._catalogue.speeds.tolist(), int(trunks.steps.max())
        metered = range(min(assemblies.by_the_metre, longest) + 1)
        limits = sorted({*assemblies.lengths, *metered, max(longest, *assemblies.lengths)})
        band = np.searchsorted(limits, np.arange(longest + 1)).astype(np.int32)
        ends = len(self._hosts.ends) + len(self._groups)
        cell_of, table = _cells(trunks, self._end_of, ends, len(speeds), band)
        return [
            _Cell(low, high, speeds[speed], limits[band[steps]], steps, links)
            for low, high, speed, steps, links in table.reshape(-1, 5).tolist()
        ], cell_of

    def _ways(
        self, media: list[None] | list[str]
    ) -> Iterator[tuple[int, tuple[Part, ...], Policy, list[Assembly]]]:
        """Each choice of models and policy that has an assembly for every cell, with its weight."""
        span, cheapest = max(cell.steps for cell in self._cells), self._assemblies.cheapest
        straight = (False, True) if self._assemblies.has_shared_connectors else (False,)
        policies = [Policy(span, *each) for each in product(straight, straight, media)]
        for models in self._models():
            ends = self._ends(models)
            base = sum(m.weight * each.size for m, each in zip(models, self._groups, strict=True))
            for policy in policies:
                weight, usual = base, []
                for low, high, gbps, steps, _, links in self._cells:
                    if not (own := cheapest(ends[low], ends[high], gbps, steps, policy)):
                        break
                    weight += own.weight * links
                    usual.append(own)
                else:
                    yield weight, models, policy, usual

    def _models(self) -> list[tuple[Part, ...]]:
        """The leaves' are the best for one medium, and the other switches' for one."""
        groups = self._groups
        ranked = [self._assemblies.switches_for(group.ports) for group in groups]
        best = dict.fromkeys(
            tuple(group.owned or own[name][0][1] for group, own in zip(groups, ranked, strict=True))
            for name in ranked[0]
        )
        mixed = (
            tuple(a if group.is_leaf else b for group, a, b in zip(groups, *pair, strict=True))
            for pair in product(best, best)
        )
        return [*dict.fromkeys(mixed)]

    def _ends(self, models: tuple[Part, ...]) -> list[End]:
        pairs = zip(models, self._groups, strict=True)
        return self._hosts.ends + [End(model.name, group.ports) for model, group in pairs]

    def _nodes(self, ends: list[End], models: tuple[Part, ...]) -> Nodes:
        """Cages with one link constrain nothing, so like servers may differ in those."""
        hosts, switches = self._hosts, dict(self._catalogue.switches)
        is_shared = [end.ports[0][1] > 1 for end in hosts.ends]
        cages = [1 if shared else _PLENTY for shared in is_shared]
        cages += [cages_of(switches[model]).number for model in models]
        copies = np.where(np.take(is_shared, hosts.end), hosts.copies, np.int32(1))
        return Nodes(self._end_of, np.array(cages, np.int32), copies)

    def _within_cages(
        self, ends: list[End], nodes: Nodes, policy: Policy, usual: list[Assembly]
    ) -> Cabling | None:
        """Upgrade links until each device has cages enough. None if one has no such assembly."""
        trunks, assemblies, none = self._hosts.trunks, self._assemblies, self._cell_of[:0]
        in_order = sorted(zip(self._cells, usual, strict=True), key=lambda pair: pair[0].longest)
        reach = {own.low.medium: cell.longest for cell, own in in_order}
        media = sorted(reach, key=lambda medium: (medium.gbps, reach[medium], medium))
        if len({medium.gbps for medium in media}) == len(media):
            return Cabling(usual, self._cell_of, none, none, none)

        def lanes(end: End, cages: int) -> list[int]:
            if end.is_host:  # One cage, which holds the links of all its copies.
                return [end.ports[0][1] * most_copies if cages == 1 else 1] * len(media)
            own = dict(end.ports)
            plugs = (m.gbps in own and assemblies.plug(end, m, policy) for m in media)
            return [plug.connectors * plug.width if plug else 1 for plug in plugs]

        most_copies = int(nodes.copies.max())
        table = np.array([*map(lanes, ends, nodes.cages.tolist())], np.int32).ravel()
        gbps = np.array([medium.gbps for medium in media], np.int32)
        room = Room(nodes.end, nodes.cages, table, gbps, int(table.max()))
        of_cell = np.array([media.index(own.low.medium) for own in usual], np.int32)
        kind, by_high_end = of_cell.take(self._cell_of), groups_of(trunks.high, len(nodes.end))
        trunk, link, new = rises(room, trunks.low, trunks.high, trunks.links, kind, by_high_end)
        changes = self._cell_of[trunk] * np.int32(len(media)) + new
        of, example, _ = kinds_of_rows(changes, 1)
        every = list(usual)
        for change in changes[example].tolist():
            cell, medium = self._cells[change // len(media)], media[change % len(media)]
            own = assemblies.assembly(ends[cell.low], ends[cell.high], medium, cell.steps, policy)
            if not own:
                return None
            every.append(own)
        columns = trunk.astype(np.int32), link.astype(np.int32), of + np.int32(len(usual))
        return Cabling(every, self._cell_of, *columns)

    def _with_switches(self, models: tuple[Part, ...], others: list[Item]) -> list[Item]:
        own = [(m, each.ports, each.size) for m, each in zip(models, self._groups, strict=True)]
        switches = [
            Item("switch", model, sum(size for part, _, size in own if part == model))
            for model in sorted({*models})
        ]
        return [*switches, *others, *extras_for(own, self._catalogue)]

    def _bands(self) -> tuple[Band, ...]:
        """One for each speed. They count the links, and cannot be priced."""
        bands = []
        for gbps in sorted({cell.gbps for cell in self._cells}):
            own = [cell for cell in self._cells if cell.gbps == gbps]
            bands.append(Band(gbps, 0, max(c.longest for c in own), sum(c.links for c in own), 0))
        return tuple(bands)

    def _refusal(self) -> Unbuildable:
        ends, policy = self._ends(self._models()[0]), Policy(max(c.steps for c in self._cells))
        for low, high, gbps, steps, longest, _ in sorted(self._cells, key=lambda c: -c.longest):
            if not self._assemblies.cheapest(ends[low], ends[high], gbps, steps, policy):
                lack = self._assemblies.lack(ends[low], ends[high], gbps, longest)
                return Unbuildable("cable_reach", lack)
        return Unbuildable("switch_ports", "a switch has too few cages for the modules that fit it")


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
