"""A quote's cables, modules and fibres, each at every discount that it may get.

A set of rates is an integer with a bit for each. A choice that is `barred` from a part's best rate
weighs it at the next, and one that is barred from all does without the part.
"""

from collections.abc import Iterable, Iterator
from math import ceil
from typing import NamedTuple

from fabricsearch.fabric.pricing.catalogue import Catalogue, Kind, Part, PartKey, share_off


class Rate(NamedTuple):
    """A part, in an order of at `least` so many."""

    weight: int
    part: Part
    weight_per_step: int
    least: float
    bit: int


class Rates:
    """Those of one protocol's catalogue."""

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self.every: list[Rate] = []
        self.discounted = 0
        """Those of the parts whose price depends on their quantity."""
        self._of: dict[PartKey, list[Rate]] = {}
        for part, _ in (cable for each in catalogue.cables.values() for cable in each):
            self._add("cable", part)
        for part, _ in catalogue.modules:
            self._add("module", part)
        for part, _ in catalogue.fibres:
            self._add("fibre", part)
        self.sharing = 1 << len(self.every), 2 << len(self.every)
        """Two more, which bar several links from one connector: in switches, and in hosts."""
        self.sparse = 4 << len(self.every)
        """And one that bars a switch's cage from holding less than its even share of the links."""
        none = Part(0, 0, "", 0, 0)
        self.every += (Rate(0, none, 0, 0, bit) for bit in (*self.sharing, self.sparse))

    def _add(self, kind: Kind, part: Part) -> None:
        key, net = (kind, part.name), self._catalogue.net_price
        offered, own = self._catalogue.products[key].discounts, list[Rate]()
        volumes = sorted({0, *(each.least for each in offered)}, reverse=True)
        for off, least in {share_off(offered, volume): volume for volume in volumes}.items():
            weight = part.weight - net(key, part.price) + net(key, part.price, off)
            bit = 1 << len(self.every) + len(own)
            own.append(Rate(weight, part, net(key, part.cost_per_step, off), least, bit))
        self._of[key] = own
        self.every += own
        self.discounted |= sum(rate.bit for rate in own) * (len(own) > 1)

    def best(self, kind: Kind, part: Part, barred: int) -> Rate | None:
        """None if all of the part's are barred."""
        return next((rate for rate in self._of[kind, part.name] if not rate.bit & barred), None)

    def own(self, kind: Kind, part: Part) -> list[Rate]:
        """From the best to the worst."""
        return self._of[kind, part.name]

    def among(self, rates: int) -> Iterator[Rate]:
        return (rate for rate in self.every if rate.bit & rates)

    def of(self, kind: Kind, parts: Iterable[Part]) -> int:
        """All of these parts'."""
        return sum(rate.bit for part in parts for rate in self._of[kind, part.name])

    def rivals(self, rate: Rate) -> int:
        """Those that a link does without if it takes this one. A module and a fibre go together."""
        kinds = {each: kind for (kind, _), own in self._of.items() for each in own}
        others = (each for each in kinds if {kinds[each], kinds[rate]} != {"module", "fibre"})
        return sum(each.bit for each in others) - rate.bit

    def missed(self, key: PartKey, installed: int) -> int:
        """The part's that an order misses which installs so many."""
        bought = ceil(installed * (1 + self._catalogue.products[key].spares))
        return sum(rate.bit for rate in self._of[key] if rate.least > bought)

    def beyond(self, links: int) -> int:
        """Those that no order for so many links reaches."""
        return sum(self.missed(key, links * (1 + (key[0] == "module"))) for key in self._of)
