"""Give some of an outfit's like devices, cables or modules other models, to keep the limits.

A substitute fills cages as the part that it stands in for does, so the rest of the outfit holds.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sized
from math import lcm
from typing import Any

import numpy as np

from fabricsearch.campaign.parts import Nic, Switch
from fabricsearch.fabric.pricing.assemblies import Assemblies, Assembly, End, Plug, rung
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Kind, Part, Ports, share_off
from fabricsearch.fabric.pricing.deliveries import Deliveries, Wanted
from fabricsearch.fabric.pricing.filled import Cage, FilledCages, recounted
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.knapsack import Amounts, cheapest_shares
from fabricsearch.fabric.pricing.mixing import Mix, shared_out
from fabricsearch.fabric.pricing.packing import Cabling
from fabricsearch.fabric.pricing.terms import extras_for

_Bundle = tuple[int, range]
"""Parallel cables that fill whole cages: their trunk, and their places in it."""


class Substitutes:
    """For each set of like jobs, the choices and what each takes. The first is the outfit's own."""

    def __init__(
        self, outfit: Outfit, wanted: Wanted, catalogue: Catalogue, is_hopeful: bool
    ) -> None:
        """If it `is_hopeful`, it counts on the best discounts, and on free cages for any mix."""
        self._outfit, self._catalogue, self._gpus = outfit, catalogue, wanted.gpus
        self._assemblies, self._is_hopeful = catalogue.derived(Assemblies), is_hopeful
        self._bought = Counter[Part](outfit.models[at] for at in outfit.model_of.tolist())
        for cards, number in zip(outfit.cards, self._gpus.size, strict=True):
            self._bought.update(cards * number)
        for item in outfit.links:
            self._bought[item.part] += item.quantity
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
        self.has_bundles = False
        """Whether some cables change only together, for their cages' sake."""
        self._links = [(own, self._for_cables(*key)) for key, own in self._bundles().items()]
        phase = Deliveries(wanted, catalogue).of_trunks(outfit.hosts)
        self._cages = FilledCages(outfit, phase, catalogue)
        self._modules = [(own, self._for_cage(cage)) for cage, own in self._cages.alike]
        every: tuple[tuple[Sized, dict[Any, Amounts]], ...]
        every = *self._switches, *self._nics, *self._links, *self._modules
        self._options = [(len(own), [*each.values()]) for own, each in every]
        self.has_choice = any(len(own) > 1 for _, own in self._options)

    @property
    def least_power(self) -> int:
        """What the coolest of all add."""
        return sum(
            jobs * (min(each.milliwatts for each in own) - own[0].milliwatts)
            for jobs, own in self._options
        )

    def within(self, room: Amounts) -> tuple[Outfit, Mix | None, Amounts] | None:
        """The cheapest that seems to add at most `room`, any mix of NICs, and what it adds."""
        if not (found := shared_out(self._options, room, cheapest_shares)):
            return None
        outfit, picks = self._outfit, iter(found[0])
        models, model_of = tuple(dict(self._catalogue.switches)), outfit.model_of.copy()
        for own, parts in self._switches:
            model_of[own] = np.take([*map(models.index, parts)], next(picks))
        mix, keeps_nics = Mix({}, model_of[:0]), True
        for ports, (_, cards) in zip(self._gpus.ports, self._nics, strict=True):
            mix.choices["nic", ports] = [*map([*cards].__getitem__, chosen := next(picks))]
            keeps_nics &= not any(chosen)
        cabling = self._cabling(picks)
        changes = (
            (plug, cages[np.equal(chosen, at)])
            for (cages, plugs), chosen in zip(self._modules, picks, strict=True)
            for at, plug in enumerate(plugs)
            if at
        )
        cabling = self._cages.cabling(changes, cabling)
        outfit = outfit._replace(models=models, model_of=model_of, cabling=cabling)
        if not (counted := recounted(outfit, self._catalogue)):
            return None
        return counted, None if keeps_nics else mix, found[1]

    def _cabling(self, picks: Iterator[list[int]]) -> Cabling:
        before = self._outfit.cabling
        assemblies, changes = [*before.assemblies], list[tuple[int, int, int]]()
        for (bundles, choices), chosen in zip(self._links, picks, strict=False):
            index = {at: len(assemblies) + n for n, at in enumerate(sorted({*chosen}))}
            assemblies += map([*choices].__getitem__, index)
            for (trunk, links), at in zip(bundles, chosen, strict=True):
                changes += ((trunk, link, index[at]) for link in links if at)
        columns = np.array(changes, np.int32).reshape(-1, 3).T
        return Cabling(assemblies, before.of_trunk, *map(np.append, before[2:], columns))

    def _bundles(self) -> dict[tuple[Assembly, int, End, End], list[_Bundle]]:
        """By assembly, size and ends. A host's cage that holds several links keeps its cables."""
        hosts, cabling = self._outfit.hosts, self._outfit.cabling
        devices = [hosts.ends[at] for at in hosts.end.tolist()]
        devices += (End(self._outfit.models[at].name, 0, 1) for at in self._outfit.model_of)
        bundles = defaultdict[tuple[Assembly, int, End, End], list[_Bundle]](list)
        for trunk in np.setdiff1d(np.arange(len(cabling.of_trunk)), cabling.trunk).tolist():
            own = cabling.assemblies[cabling.of_trunk[trunk]]
            low, high = devices[hosts.trunks.low[trunk]], devices[hosts.trunks.high[trunk]]
            if own.low.medium.is_cable and low.links == 1:
                size = 1 if self._is_hopeful else lcm(own.low.connectors, own.high.connectors)
                self.has_bundles |= size > 1
                for end in range(size, hosts.trunks.links[trunk] + 1, size):
                    bundles[own, size, low, high].append((trunk, range(end - size, end)))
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
        found, links = {}, sum(number for _, number in ports)
        for part in own, *others:
            extras = extras_for([(part, 1, links)], self._catalogue, {})
            cost = sum(each.part.weight * each.quantity for each in extras)
            if is_owned and part == own:
                cost += part.cost - part.price
            else:
                cost += self._amounts("switch", part).cost
            found[part] = Amounts(cost, part.milliwatts)
        return found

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
        return {
            cards: _total(self._amounts("nic", card) for card in cards) for cards in (own, *others)
        }

    def _for_cables(self, own: Assembly, size: int, *ends: End) -> dict[Assembly, Amounts]:
        """Other cables, and plain fibres with modules that hold as many links."""
        found, gbps = {own: self._amounts("cable", own.part, size, own.steps)}, own.low.medium.gbps
        for part, reach in self._catalogue.cables[gbps]:
            medium = own.low.medium._replace(name=part.name)
            low, high = (plug._replace(medium=medium, reach=reach) for plug in (own.low, own.high))
            if own.steps <= reach:
                other = self._assemblies.interned(low, high, part, own.steps)
                found[other] = self._amounts("cable", part, size, own.steps)
        a, b = (end._replace(gbps=gbps) for end in ends)
        shapes = [(1, 1) if self._is_hopeful else plug[2:4] for plug in (own.low, own.high)]
        for medium in (each for each in self._assemblies.media_at(gbps) if not each.is_cable):
            for _, _, other, _ in self._assemblies.in_medium(a, b, medium, own.steps, 0):
                plugs = other.low, other.high
                if [plug[2:4] for plug in plugs] == shapes and all(plug.modules for plug in plugs):
                    modules = (
                        self._amounts(
                            "module", rung(p.modules, other.steps)[0], size // p.connectors
                        )
                        for p in plugs
                    )
                    found[other] = _total([self._amounts("fibre", other.part, size), *modules])
        return found

    def _for_cage(self, cage: Cage) -> dict[Plug, Amounts]:
        own = cage.plug
        found = {own: rung(own.modules, cage.steps)[0]}
        for plug in self._assemblies.plugs(cage.end, own.medium, 0):
            for part, reach in plug.modules if plug[2:4] == own[2:4] else ():
                if cage.steps <= reach and part != found[own]:
                    found[own._replace(modules=((part, reach),), reach=reach)] = part
        return {plug: self._amounts("module", part, cage.copies) for plug, part in found.items()}

    def _amounts(self, kind: Kind, part: Part, number: int = 1, steps: int = 0) -> Amounts:
        """Unless it is hopeful, a part has the discount that the outfit reaches."""
        catalogue, key = self._catalogue, (kind, part.name)
        offered = catalogue.products[key].discounts
        off = None if self._is_hopeful else share_off(offered, self._bought[part])
        price = catalogue.net_price(key, part.price + part.cost_per_step * steps, off)
        return Amounts((price + part.cost - part.price) * number, part.milliwatts * number)


def _total(amounts: Iterable[Amounts]) -> Amounts:
    return Amounts(*map(sum, zip(Amounts(0, 0), *amounts, strict=True)))
