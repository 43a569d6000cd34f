"""Give some of an outfit's like devices or links cooler models, to keep both limits.

A substitute fills cages as the part that it stands in for does, so the rest of the outfit holds.
"""

from collections import defaultdict
from collections.abc import Iterator, Sized
from itertools import product
from math import lcm
from typing import Any

import numpy as np

from fabricsearch.campaign.parts import Nic, Switch
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.pricing.assemblies import Assemblies, Assembly, Plug, rung, uses_of
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Part, Ports
from fabricsearch.fabric.pricing.deliveries import Wanted
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.knapsack import Amounts
from fabricsearch.fabric.pricing.mixing import Mix, shared_out
from fabricsearch.fabric.pricing.packing import Cabling, Nodes, whole_parts

_Bundle = tuple[int, range]
"""Parallel links that fill whole cages: their trunk, and their places in it."""


class Substitutes:
    """For each set of like jobs, the choices and what each takes. The first is the outfit's own."""

    def __init__(self, outfit: Outfit, wanted: Wanted, catalogue: Catalogue) -> None:
        self._outfit, self._catalogue, self._gpus = outfit, catalogue, wanted.gpus
        switches = defaultdict[tuple[Part, Ports, bool], list[int]](list)
        stock = defaultdict(int, catalogue.owned)
        for at, kind in enumerate(wanted.switches.kind.tolist()):
            model = outfit.models[outfit.model_of[at]]
            switches[model, wanted.switches.ports[kind], stock[model.name] > 0].append(at)
            stock[model.name] -= 1
        self._switches = [(own, self._for_switch(*key)) for key, own in switches.items()]
        self._nics = [
            *zip(
                map(range, self._gpus.size),
                map(self._for_cards, outfit.cards, self._gpus.ports),
                strict=True,
            )
        ]
        self._links = [(own, self._for_links(*key)) for key, own in self._bundles().items()]

    def within(self, room: Amounts) -> tuple[Outfit, Mix | None, Amounts] | None:
        """One that adds at most `room` at the best discounts, any mix of NICs, and what it adds."""
        every: tuple[tuple[Sized, dict[Any, Amounts]], ...]
        every = *self._switches, *self._nics, *self._links
        if not (found := shared_out([(len(own), [*each.values()]) for own, each in every], room)):
            return None
        outfit, picks = self._outfit, iter(found[0])
        models, model_of = tuple(dict(self._catalogue.switches)), outfit.model_of.copy()
        for own, parts in self._switches:
            model_of[own] = np.take([*map(models.index, parts)], next(picks))
        mix, keeps_nics = Mix({}, model_of[:0]), True
        for ports, (_, cards) in zip(self._gpus.ports, self._nics, strict=True):
            mix.choices["nic", ports] = [*map([*cards].__getitem__, chosen := next(picks))]
            keeps_nics &= not any(chosen)
        hosts, cabling = outfit.hosts, self._cabling(picks)
        cages = hosts.cages() + [self._catalogue.cages[each.name].number for each in models]
        end = np.concatenate((hosts.end, model_of + np.int32(len(hosts.ends))))
        nodes = Nodes(end, np.array(cages, np.int32), hosts.alike())
        if not (links := whole_parts(hosts.trunks, nodes, cabling)):
            return None
        outfit = outfit._replace(links=links, models=models, model_of=model_of, cabling=cabling)
        return outfit, None if keeps_nics else mix, found[1]

    def _cabling(self, picks: Iterator[list[int]]) -> Cabling:
        before = self._outfit.cabling
        assemblies, changes = [*before.assemblies], list[tuple[int, int, int]]()
        for (bundles, choices), chosen in zip(self._links, picks, strict=True):
            index = {at: len(assemblies) + n for n, at in enumerate(sorted({*chosen}))}
            assemblies += map([*choices].__getitem__, index)
            for (trunk, links), at in zip(bundles, chosen, strict=True):
                changes += ((trunk, link, index[at]) for link in links if at)
        columns = np.array(changes, np.int32).reshape(-1, 3).T
        return Cabling(assemblies, before.of_trunk, *map(np.append, before[2:], columns))

    def _bundles(self) -> dict[tuple[Assembly, int, bool], list[_Bundle]]:
        """By assembly, size, and whether a host's cage holds other links too."""
        hosts, cabling = self._outfit.hosts, self._outfit.cabling
        bundles = defaultdict[tuple[Assembly, int, bool], list[_Bundle]](list)
        for trunk in np.setdiff1d(np.arange(len(cabling.of_trunk)), cabling.trunk).tolist():
            own, node = cabling.assemblies[cabling.of_trunk[trunk]], hosts.trunks.low[trunk]
            is_shared = bool(node < len(hosts.end) and hosts.ends[hosts.end[node]].links > 1)
            size = lcm(*(plug.connectors * plug.width for plug in (own.low, own.high)))
            size = lcm(size, int(hosts.copies[node])) if is_shared else size
            for end in range(size, hosts.trunks.links[trunk] + 1, size):
                bundles[own, size, is_shared].append((trunk, range(end - size, end)))
        return bundles

    def _modules_in(self, device: Switch | Nic) -> set[Part]:
        return {part for part, module in self._catalogue.modules if module.goes_in(device)}

    def _for_switch(self, own: Part, ports: Ports, is_owned: bool) -> dict[Part, Amounts]:
        def fit(part: Part) -> object:
            lanes = self._catalogue.cages[part.name].lanes
            return [lanes[gbps] for gbps, _ in ports], self._modules_in(
                dict(self._catalogue.switches)[part]
            )

        others = (each for each in self._catalogue.switches_with(ports) if fit(each) == fit(own))
        return {
            p: Amounts(0 if is_owned and p == own else p.weight, p.milliwatts)
            for p in (own, *others)
        }

    def _for_cards(self, own: Cards, ports: Ports) -> dict[Cards, Amounts]:
        fits = {
            part: (nic.gbps, nic.ports, self._catalogue.cage_of(nic), self._modules_in(nic))
            for part, nic in self._catalogue.nics
        }
        others = (
            c
            for c in self._catalogue.every_nics_for(ports)
            if [*map(fits.get, c)] == [*map(fits.get, own)]
        )
        return {cards: _amounts([(card, 1) for card in cards]) for cards in (own, *others)}

    def _for_links(self, own: Assembly, size: int, is_shared: bool) -> dict[Assembly, Amounts]:
        made, steps, others = self._catalogue.derived(Assemblies).interned, own.steps, []
        if not own.low.medium.is_cable:
            lows = [own.low] if is_shared else self._for_plug(own.low, steps)
            others = [
                made(*ends, own.part, steps)
                for ends in product(lows, self._for_plug(own.high, steps))
            ]
        elif not is_shared:
            for part, reach in self._catalogue.cables[own.low.medium.gbps]:
                medium = own.low.medium._replace(name=part.name)
                low, high = (
                    plug._replace(medium=medium, reach=reach) for plug in (own.low, own.high)
                )
                others += [made(low, high, part, steps)] * (steps <= reach)
        return {each: _amounts([*_parts_of(each, size)], steps) for each in (own, *others)}

    def _for_plug(self, own: Plug, steps: int) -> list[Plug]:
        """With each module that goes in all the outfit's models that its own does."""
        if not own.modules:
            return [own]
        used = {*self._outfit.models, *(card for cards in self._outfit.cards for card in cards)}
        devices: list[tuple[Part, Switch | Nic]] = [
            *self._catalogue.switches,
            *self._catalogue.nics,
        ]
        fitting = (self._modules_in(each) for part, each in devices if part in used)
        parts = set.intersection(*(each for each in fitting if rung(own.modules, steps)[0] in each))
        plugs = [own]
        for part, module in self._catalogue.modules:
            reach = int(module.max_m * STEPS_PER_M)
            if part in parts and steps <= reach and own[2:4] in uses_of(module, own.medium):
                plugs.append(own._replace(modules=((part, reach),), reach=reach))
        return plugs


def _parts_of(assembly: Assembly, links: int) -> Iterator[tuple[Part, int]]:
    """The cables or the modules of so many. Their fibres do not change."""
    if assembly.low.medium.is_cable:
        yield assembly.part, links
    for plug in (each for each in (assembly.low, assembly.high) if each.modules):
        yield rung(plug.modules, assembly.steps)[0], links // (plug.connectors * plug.width)


def _amounts(parts: list[tuple[Part, int]], steps: int = 0) -> Amounts:
    weight = sum((part.weight + part.cost_per_step * steps) * number for part, number in parts)
    return Amounts(weight, sum(part.milliwatts * number for part, number in parts))
