"""Share out the parts that were chosen for the final wiring among the phases that install them."""

from collections import Counter
from functools import cached_property
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.growth.schedule import Schedule
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.catalogue import Kind, Part
from fabricsearch.fabric.pricing.devices import Tally
from fabricsearch.fabric.pricing.host_cages import CageTrunks, HostCages, rack_trunks
from fabricsearch.fabric.pricing.outfit import Outfit
from fabricsearch.fabric.pricing.packing import layout_of
from fabricsearch.fabric.pricing.purchase import Purchase, switch_models
from fabricsearch.fabric.pricing.seating import seating
from fabricsearch.fabric.pricing.terms import Item, extras_for

Quantities = Counter[tuple[Kind, Part, int]]
"""By kind, part and length."""


class Parts:
    """One purchase of the final wiring. Where a link is plugged in plays no part."""

    def __init__(
        self,
        compact: Compact,
        plan: Plan,
        tallies: tuple[Tally, Tally],
        purchase: Purchase,
        schedule: Schedule,
    ) -> None:
        self.plan, self.purchase, self._catalogue = plan, purchase, purchase.catalogue
        self._compact, (self._gpus, self._switches), self._schedule = compact, tallies, schedule
        self._phases = len(schedule.home)
        self.models, self.model_of = switch_models(purchase, self._switches)

    def switch_names(self) -> list[str]:
        """The name of each switch's model."""
        return [self.models[model].name for model in self.model_of.tolist()]

    def installed(self, bought: Integers) -> list[list[Item]]:
        """What each phase adds, if each switch is `bought` in that phase."""
        by_phase, links = [], self._fitted.links if self.purchase.outfit else self._cables
        for phase, (servers, nics) in enumerate(self._nics):
            new = bought == phase
            kinds = zip(self.model_of[new].tolist(), self._switches.kind[new].tolist(), strict=True)
            groups = [
                (self.models[model], self._switches.ports[kind], number)
                for (model, kind), number in Counter(kinds).items()
            ]
            switches = Quantities()
            for model, _, number in sorted(groups):
                switches["switch", model, 0] += number
            every = len(self._compact.servers.class_of)
            added = {per: n * servers // every for per, n in self._catalogue.in_cluster.items()}
            quantities = (switches + nics + links[phase]).items()
            items = [Item(kind, part, number, steps) for (kind, part, steps), number in quantities]
            items += extras_for(groups, self._catalogue, added | {"fabric": int(phase == 0)})
            by_phase.append(items)
        return by_phase

    def cages(self, switch: Integers) -> Integers:
        """By phase, the cages in use on these switches, whose peers all come before them."""
        if self.purchase.outfit:
            return self._fitted.cages[:, switch]
        (_, high, _, links, _), phase, cable, cables = self._plain
        models = sorted({part for part, _ in cables})
        model = np.take([models.index(part) for part, _ in cables], cable)
        shape = self._phases, len(models), int(high.max()) + 1
        table = _sums((phase, model, high), shape, links)[..., switch - len(self.model_of)]
        lanes = [
            [self._catalogue.cages[each.name].lanes.get(ports[0][0], 1) for each in self.models]
            for ports in self._switches.ports
        ]
        width = np.array(lanes)[self._switches.kind[switch], self.model_of[switch]]
        return np.asarray(-(-table.cumsum(axis=0) // width).sum(axis=1))

    @cached_property
    def _nics(self) -> list[tuple[int, Quantities]]:
        """Each phase's new servers, and their cards."""
        size, class_of = self._compact.server_gpus, self._compact.servers.class_of
        kind, ports = self._gpus.kind.reshape(-1, size)[class_of].ravel(), self._gpus.ports
        choices = list(map(self._catalogue.nics_for, ports))
        if mix := self.purchase.mix:
            choices, kind = (
                mix.devices("nic", (ports[k] for k in kind)),
                np.arange(len(kind), dtype=np.int32),
            )
        racks, found = np.bincount(self._schedule.of_rack).cumsum()[:-1], []
        for new in np.split(kind, racks * self._catalogue.floor.gpus_per_rack):
            cards = Quantities()
            for choice, number in zip(choices, np.bincount(new).tolist(), strict=False):
                for card in choice:
                    cards["nic", card, 0] += number
            found.append((len(new) // size, cards))
        return found

    @cached_property
    def _plain(self) -> "_Cabled":
        upgrades, speeds = self.purchase.upgrades, self._catalogue.speeds.tolist()
        trunks, phase = self._trunks(upgrades.hosts if upgrades else None)
        reach = trunks.steps
        if upgrades:
            rows = np.append(np.arange(len(phase)), upgrades.trunk)
            left = trunks.links - np.bincount(upgrades.trunk, minlength=len(phase))
            links = np.append(left, np.ones_like(upgrades.trunk))
            trunks = CageTrunks(*(column[rows] for column in trunks))._replace(links=links)
            phase, reach = phase[rows], np.append(reach, upgrades.reach)
        width = np.int64(reach.max() + 1)
        keys = (reach * width + trunks.steps) * len(speeds) + trunks.speed
        cable, example, _ = kinds_of_rows(keys.view(np.int32), 2)
        cables = []
        for at in example.tolist():
            part = self._catalogue.cable_for(speeds[trunks.speed[at]], int(reach[at]))
            cables.append((part, int(trunks.steps[at]) if part.cost_per_step else 0))
        return _Cabled(trunks, phase, cable, cables)

    @cached_property
    def _cables(self) -> list[Quantities]:
        trunks, phase, cable, cables = self._plain
        table = _sums((phase, cable), (self._phases, len(cables)), trunks.links).tolist()
        found = [Quantities() for _ in table]
        for own, numbers in zip(found, table, strict=True):
            for (part, steps), number in sorted(zip(cables, numbers, strict=True)):
                own["cable", part, steps] += number
        if mix := self.purchase.mix:
            trunk = np.repeat(np.arange(len(self.plan.steps)), self.plan.trunks.links)
            gbps, lengths = self._catalogue.speeds[self.plan.trunks.speed], self.plan.steps
            for link, mixed in mix.cables(trunk, gbps[trunk], lengths[trunk]).items():
                own, steps = found[self._schedule.of_trunk[trunk[link]]], int(lengths[trunk[link]])
                usual = self._catalogue.cable_for(int(gbps[trunk[link]]), steps)
                for part, change in (usual, -1), (mixed, 1):
                    own["cable", part, steps if part.cost_per_step else 0] += change
        return found

    @cached_property
    def _fitted(self) -> "_Fitted":
        outfit = self.purchase.outfit
        assert outfit
        return _fitted(outfit, self._trunks(outfit.hosts)[1], self._phases)

    def _trunks(self, hosts: HostCages | None) -> tuple[CageTrunks, Integers]:
        """The trunks, and the phase of each."""
        of_trunk = self._schedule.of_trunk
        if not hosts or not len(hosts.row):
            return rack_trunks(self.plan), of_trunk
        in_rack = self._catalogue.floor.gpus_per_rack // self._compact.server_gpus
        racks = hosts.server[hosts.trunks.low[: len(hosts.row)]] // in_rack
        between = of_trunk[len(of_trunk) - len(self._compact.switches.peer) // 2 :]
        return hosts.trunks, np.append(self._schedule.of_rack[racks], between)


class _Cabled(NamedTuple):
    """Trunk t has the model and length `cables[cable[t]]`. An upgraded link is a trunk itself."""

    trunks: CageTrunks
    phase: Integers
    cable: Integers
    cables: list[tuple[Part, int]]


class _Fitted(NamedTuple):
    """For each phase, the parts that its links add, and each switch's cages in use."""

    links: list[Quantities]
    cages: Integers


def _fitted(outfit: Outfit, phase: Integers, phases: int) -> _Fitted:
    """A module or a shared fibre comes with its first link. Like devices are seated once."""
    hosts, (assemblies, of_trunk, upgraded, _, upgrade) = outfit.hosts, outfit.cabling
    layout = layout_of(frozenset(assemblies))
    trunk: Integers = np.append(np.arange(len(phase)), upgraded)
    left = hosts.trunks.links - np.bincount(upgraded, minlength=len(phase))
    links, assembly = np.append(left, np.ones_like(upgraded)), np.append(of_trunk, upgrade)
    shape, phase = (len(hosts.end) + len(outfit.model_of), phases, len(layout.seats)), phase[trunk]
    seats = np.array([layout.seats_of[each] for each in assemblies]).T
    low, high = (
        _sums((end[trunk], phase, own[assembly]), shape, links)
        for end, own in zip(hosts.trunks[:2], seats, strict=True)
    )
    copies = np.ones(shape[0], np.int64)
    copies[: len(hosts.end)] = np.where(
        np.take([end.links for end in hosts.ends], hosts.end) > 1, hosts.copies, 1
    )
    table = ((low + high).reshape(len(copies), -1) // copies[:, None]).astype(np.int32)
    kind, example, _ = kinds_of_rows(table.ravel(), table.shape[1])
    cells = np.repeat(np.arange(table[example].size), table[example].ravel())
    device, laid, seat = np.unravel_index(cells, shape)
    seated = seating(device, laid, layout.seats, seat, laid)
    devices, cage = np.bincount(kind, copies)[device], device * len(device) + seated.cage
    width = np.take([each.plug.width for each in layout.seats], seat)
    connector = cage * len(device) + seated.lane // width

    def in_use(unit: Integers, column: Integers, columns: int, weight: Integers) -> Integers:
        """By phase, the units that have a link. Each counts in the first column of its ends."""
        order = np.argsort(unit)
        starts = np.flatnonzero(np.diff(unit[order], prepend=-1))
        firsts = tuple(np.minimum.reduceat(each[order], starts) for each in (laid, column))
        return _sums(firsts, (phases, columns), weight[order[starts]]).cumsum(axis=0)

    counts = (
        _sums((phase, assembly), (phases, len(assemblies)), links).cumsum(axis=0),
        in_use(connector, seat, len(layout.seats), devices),
        in_use(cage, layout.slot_of[seat], len(layout.modules), devices),
    )
    bought, added = Quantities(), []
    for own in zip(*counts, strict=True):
        needed = {(i.kind, i.part, i.steps): i.quantity for i in layout.items(assemblies, *own)}
        added.append(Quantities(needed) - bought)
        bought += added[-1]
    cages = in_use(cage, device, len(example), np.ones_like(device))
    return _Fitted(added, cages[:, kind[len(hosts.end) :]])


def _sums(index: tuple[Integers, ...], shape: tuple[int, ...], weight: Integers) -> Integers:
    """A table in which each weight is added at its index."""
    flat = index[0]
    for column, size in zip(index[1:], shape[1:], strict=True):
        flat = flat * size + column
    return np.bincount(flat, weight, np.prod(shape)).astype(np.int64).reshape(shape)
