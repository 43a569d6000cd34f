"""Put a switch's free cages to use: a dense module gives way to sparser ones that cost less.

A choice gives all the links of a cell one assembly, so it has twins for all if singles do not fit.
"""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import product
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.assemblies import Assemblies, End, Plug, rung
from fabricsearch.fabric.pricing.catalogue import Catalogue
from fabricsearch.fabric.pricing.deliveries import Deliveries
from fabricsearch.fabric.pricing.filled import Cage, FilledCages, recounted
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.models import Models, SwitchGroups
from fabricsearch.fabric.shape import ceil_div


class _Swap(NamedTuple):
    """The links of one cage take `more` cages with this plug, and weigh less."""

    saved: int
    more: int
    plug: Plug

    @property
    def worth(self) -> tuple[bool, float]:
        return not self.more, self.saved / max(1, self.more)


class Thinner:
    """For one wiring. It does without the `barred` rates."""

    def __init__(self, catalogue: Catalogue, deliveries: Deliveries, barred: int) -> None:
        self._catalogue, self._deliveries, self._barred = catalogue, deliveries, barred
        self._assemblies = catalogue.derived(Assemblies)
        self._swaps: dict[Cage, _Swap | None] = {}

    def most_saved(self, groups: SwitchGroups, models: Models) -> int:
        """About the most for these switches, each of which may also have a partly used cage."""
        total, sizes = 0, Counter(groups.of.tolist())
        for group, (model, ports) in enumerate(zip(models, groups.ports, strict=True)):
            cages, lanes = self._catalogue.cages[model.name]
            free = cages - sum(ceil_div(links, lanes[gbps]) for gbps, links in ports)
            for gbps, links in ports:
                swaps = [*self._possible(End(model.name, gbps, 1))]
                each = max((swap.saved // swap.more for swap in swaps if swap.more), default=0)
                last = max((swap.saved for swap in swaps if not swap.more), default=0)
                has_room = free > 0 or links % lanes[gbps] > 0
                total += sizes[group] * (each * min(free, links // 2) + last * has_room)
        return total

    def _possible(self, end: End) -> Iterator[_Swap]:
        for medium in self._assemblies.media_at(end.gbps):
            for plug in self._assemblies.plugs(end, medium, self._barred):
                for (_, reach), held in product(plug.modules, range(1, plug.connectors + 1)):
                    if swap := self._swap(Cage(end, plug, reach, held, 1)):
                        yield swap

    def thinned(self, outfit: Outfit) -> Outfit | None:
        """Each switch's free cages go where they save most, and soonest. None if none saves."""
        plugs = {plug for each in outfit.cabling.assemblies for plug in (each.low, each.high)}
        if not any(plug.modules and plug.connectors > 1 for plug in plugs):
            return None
        filled = FilledCages(outfit, self._deliveries.of_trunks(outfit.hosts), self._catalogue)
        hosts = len(outfit.hosts.end)
        number = [self._catalogue.cages[model.name].number for model in outfit.models]
        free = np.append(np.zeros(hosts, np.int64), np.take(number, outfit.model_of))
        free -= np.bincount(filled.node, minlength=len(free))
        swaps, changes = defaultdict[_Swap, list[Integers]](list), list[tuple[Plug, Integers]]()
        for cage, cages in filled.alike:
            if swap := self._swap(cage):
                swaps[swap].append(cages)
        for swap in sorted(swaps, key=attrgetter("worth"), reverse=True):
            cages = np.concatenate(swaps[swap])
            cages = cages[np.lexsort((filled.phase[cages], filled.node[cages]))]
            node = filled.node[cages]
            fits = (np.arange(len(node)) - node.searchsorted(node) + 1) * swap.more <= free[node]
            free -= np.bincount(node[fits], minlength=len(free)) * swap.more
            changes += [(swap.plug, cages[fits])] * bool(fits.any())
        if not changes:
            return None
        cabling = filled.cabling(changes, outfit.cabling)
        found = recounted(outfit._replace(cabling=cabling), self._catalogue)
        return found and (self.thinned(found) or found)

    def _swap(self, cage: Cage) -> _Swap | None:
        if cage not in self._swaps:
            own, swaps = cage.plug, []
            others = self._assemblies.plugs(cage.end, own.medium, self._barred)
            for plug in () if cage.end.is_host else others:
                is_sparser = plug.width == own.width and plug.connectors < own.connectors
                if is_sparser and plug.modules and cage.steps <= plug.reach:
                    number = ceil_div(cage.connectors, plug.connectors)
                    saved = self._weight(own, cage.steps) - number * self._weight(plug, cage.steps)
                    swaps += [_Swap(saved, number - 1, plug)] * (saved > 0)
            self._swaps[cage] = max(swaps, key=attrgetter("worth"), default=None)
        return self._swaps[cage]

    def _weight(self, plug: Plug, steps: int) -> int:
        rate = self._assemblies.rates.best("module", rung(plug.modules, steps)[0], self._barred)
        assert rate
        return rate.weight
