"""The ways to make one link: a cable, or a fibre with a module or built-in optics at each end."""

from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from itertools import product
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.parts import Fibre, Module, Nic, Switch
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.pricing.catalogue import Catalogue, Kind, Part
from fabricsearch.kernels.portable import Int32s

_KEPT = 2**14


class Medium(NamedTuple):
    """What all the links in one cage have in common: a speed, and a cable or a kind of fibre."""

    gbps: int
    name: str
    is_cable: bool
    is_splitter_cable: bool = False
    """A cable with `ends` is laid as a fibre is, so it is not marked `is_cable`."""


class Line(NamedTuple):
    """A part to order. `steps` is the length of a fibre, or of a cable sold by the metre."""

    kind: Kind
    part: Part
    steps: int = 0


class Plug(NamedTuple):
    """What fills a cage: `connectors` of up to `width` links each. Cables have no `module`."""

    medium: Medium
    reach: int
    connectors: int
    width: int
    module: Line | None = None
    is_built_in: bool = False

    def serves(self, need: "Need") -> bool:
        return self.medium == need.medium and self.width >= need.width and self.reach >= need.steps


class Need(NamedTuple):
    """What one connector asks of its device: room for `width` links, and a reach of `steps`."""

    medium: Medium
    width: int
    steps: int
    is_to_host: bool = False


class Way(NamedTuple):
    """A link's cable or fibre, which is up to `steps` long. Each pair has its low end first.

    An assembly has so many `legs` on each side, and each leg's connector carries up to `widths`
    links. A leg has at most one link for each leg of the other side. Only a *straight* fibre, with
    one leg a side, carries all that both its connectors can.
    """

    medium: Medium
    steps: int
    line: Line
    legs: tuple[int, int] = (1, 1)
    widths: tuple[int, int] = (1, 1)

    @property
    def is_shuffle(self) -> bool:
        return self.legs[0] > 1 < self.legs[1]

    @property
    def is_straight(self) -> bool:
        return self.legs == (1, 1) != self.widths

    def need(self, side: int, is_to_host: bool = False) -> Need:
        steps = 0 if self.medium.is_cable else self.steps
        return Need(self.medium, self.widths[side], steps, is_to_host)


Plugs = tuple[Plug, ...]


class Ways:
    """Those of one protocol's catalogue. Each list of them is made once."""

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self._fibres: dict[str, dict[tuple[int, ...], list[Line]]] = defaultdict(dict)
        for part, fibre in catalogue.fibres:
            stock = self._fibres[fibre.medium].setdefault(tuple(sorted(fibre.ends)), [])
            stock.append(Line("fibre", part, int(fibre.metres * STEPS_PER_M)))
        self._cables = {part.name: part for own in catalogue.cables.values() for part, _ in own}
        self.splitters = {
            Medium(cable.gbps, part.name, False, True): (part, cable)
            for part, cable in catalogue.splitters
        }
        widths = [_use(module, gbps)[1] for _, module in catalogue.modules for gbps in module.ports]
        self.widest = max([1, *widths, *(cable.links for _, cable in catalogue.splitters)])
        """The most links that any connector carries."""
        self._wide = {
            Medium(gbps, module.medium, False)
            for _, module in catalogue.modules
            for gbps in module.ports
            if _use(module, gbps)[1] > 1
        }
        self.has_shuffles = any(min(fibre.ends) > 1 for _, fibre in catalogue.fibres)
        kept = lru_cache(_KEPT)
        self.in_switch, self.in_host = kept(self._in_switch), kept(self._in_host)
        self.between, self.bands = kept(self._between), lru_cache(256)(self._bands)

    def _bands(self, longest: int) -> Int32s:
        """For each length up to this, the longest that takes the same parts at the same price."""
        cables = [each for own in self._catalogue.cables.values() for each in own]
        metered = max((reach for part, reach in cables if part.cost_per_step), default=0)
        lengths = {int(fibre.metres * STEPS_PER_M) for _, fibre in self._catalogue.fibres}
        lengths |= {int(cable.max_m * STEPS_PER_M) for _, cable in self._catalogue.splitters}
        lengths |= {*(reach for _, reach in cables), *range(min(metered, longest) + 1)}
        ends = np.array(sorted({*lengths, max(longest, *lengths)}), np.int32)
        return ends[ends.searchsorted(np.arange(longest + 1))]

    def _in_switch(self, model: str, gbps: int) -> Plugs:
        lanes, found = self._catalogue.cages[model].lanes[gbps], []
        for plug in self._plugs(self._catalogue.products["switch", model], gbps, lanes):
            width, singly = min(plug.width, lanes), min(plug.connectors, lanes)
            found.append(plug._replace(connectors=min(singly, lanes // width), width=width))
            if singly > found[-1].connectors:
                found.append(plug._replace(connectors=singly, width=1))
        return tuple(found)

    def held(self, model: str, need: Need) -> int:
        """The most connectors with this need that one of a switch's cages takes."""
        if need.medium.gbps not in self._catalogue.cages[model].lanes:
            return 0
        plugs = self.in_switch(model, need.medium.gbps)
        return max((plug.connectors for plug in plugs if plug.serves(need)), default=0)

    def _in_host(self, nic: str, gbps: int, links: int) -> Plugs:
        """For a cage with so many links, which fill a plug's connectors in turn."""
        found = []
        for plug in self._plugs(self._catalogue.products["nic", nic], gbps, links):
            if plug.connectors * plug.width >= links:
                found.append(plug)
            if plug.connectors >= links > 1 < plug.width:
                found.append(plug._replace(width=1))
        return tuple(found)

    def _plugs(self, device: object, gbps: int, lanes: int) -> Iterator[Plug]:
        assert isinstance(device, Switch | Nic)
        modules = [pair for pair in self._catalogue.modules if pair[1].goes_in(device)]
        built_in = [pair for pair in modules if pair[1].built_in]
        for part, reach in () if built_in else self._catalogue.cables.get(gbps, ()):
            yield Plug(Medium(gbps, part.name, True), reach, lanes, 1)
        for medium, (_, cable) in () if built_in else self.splitters.items():
            if medium.gbps == gbps:
                yield Plug(medium, int(cable.max_m * STEPS_PER_M), 1, cable.links)
        for part, module in built_in or modules:
            if gbps in module.ports:
                medium, reach = Medium(gbps, module.medium, False), int(module.max_m * STEPS_PER_M)
                yield Plug(medium, reach, *_use(module, gbps), Line("module", part), bool(built_in))

    def _between(
        self,
        low: Plugs,
        high: Plugs,
        steps: int,
        parallel: int,
        held: int,
        is_whole: bool,
        keeps_shuffles: bool = False,
    ) -> list[Way]:
        """For a link that is one of so many in `parallel`, between ends that may have these plugs.

        If its low end is a host's connector, that has `held` links, and otherwise `held` is 0.
        If it `keeps_shuffles`, none is left out for being dearer than straight fibres.
        """
        found = []
        for medium in sorted({plug.medium for plug in low} & {plug.medium for plug in high}):
            ends = [[plug for plug in end if plug.medium == medium] for end in (low, high)]
            if medium.is_cable:
                part, reach = self._cables[medium.name], ends[0][0].reach
                line = Line("cable", part, steps if part.cost_per_step else 0)
                found += [Way(medium, line.steps or reach, line)] * (steps <= reach)
                continue
            if medium.is_splitter_cable:
                found += self._split(medium, ends, held) if steps <= ends[0][0].reach else []
                continue
            for shape, stock in sorted(self._fibres[medium.name].items()):
                for line in self._worth_buying(stock, steps, is_whole, shape != (1, 1)):
                    may_drop = shape != (1, 1) and not (keeps_shuffles and min(shape) > 1)
                    if may_drop and self._is_only_dearer(medium, line, steps, is_whole):
                        continue
                    a, b = ({p.width for p in end if p.reach >= line.steps} for end in ends)
                    for legs in sorted({(shape[0], shape[1]), (shape[1], shape[0])}):
                        pairs = _widths(legs, a, b, parallel, held) if a and b else ()
                        found += [Way(medium, line.steps, line, legs, each) for each in pairs]
        return found

    def _split(self, medium: Medium, ends: list[list[Plug]], held: int) -> list[Way]:
        """Return the ways of a cable with `ends`, whose one plug may be at either end of a link."""
        (part, cable), reach = self.splitters[medium], ends[0][0].reach
        low, high = ({plug.width for plug in end} for end in ends)
        return [
            Way(medium, reach, Line("cable", part), legs, widths)
            for legs in sorted({(1, cable.links), (cable.links, 1)})
            for widths in _widths(legs, low, high, 1, held)
        ]

    def _is_only_dearer(self, medium: Medium, line: Line, steps: int, is_whole: bool) -> bool:
        """Whether no connector can share a splitter or shuffle, and straight fibres cost less."""
        catalogue = self._catalogue
        own = catalogue.products["fibre", line.part.name]
        assert isinstance(own, Fibre)
        if medium in self._wide or any(d.least for d in catalogue.discounts):
            return False
        lends = min(own.ends) > 1 and not is_whole  # In shares, a longer shuffle lends its legs.
        stock = self._fibres[medium.name][tuple(sorted(own.ends))] if lends else [line]
        like = [catalogue.products["fibre", e.part.name] for e in stock if e.steps >= line.steps]
        if any(each.discounts for each in like):
            return False
        rivals = (
            catalogue.products["fibre", each.part.name]
            for each in self._fibres[medium.name].get((1, 1), ())
            if steps <= each.steps <= line.steps
        )
        return any(
            rival.price * (1 + rival.spares) * min(own.ends) <= min(e.price for e in like)
            and not (is_whole and rival.spares)
            for rival in rivals
        )

    def _worth_buying(
        self, stock: list[Line], steps: int, is_whole: bool, is_shared: bool
    ) -> Iterator[Line]:
        """The fibres that reach, less those that a shorter and cheaper one always beats.

        A longer one may win by filling a connector, by saving a spare, or by reaching a discount.
        """
        catalogue, least = self._catalogue, None
        keeps_all = (is_whole and is_shared) or any(each.least for each in catalogue.discounts)
        for line in sorted(stock, key=lambda each: (each.steps, each.part)):
            if line.steps >= steps:
                fibre = catalogue.products["fibre", line.part.name]
                if keeps_all or fibre.discounts or least is None or fibre.price < least:
                    yield line
                    if not (is_whole and fibre.spares):
                        price = fibre.price * (1 + fibre.spares)
                        least = price if least is None else min(least, price)


def _use(module: Module, gbps: int) -> tuple[int, int]:
    """Its connectors at that speed, and the links that each carries."""
    connectors = min(module.connectors or module.ports[gbps], module.ports[gbps])
    return connectors, module.ports[gbps] // connectors


def _widths(
    legs: tuple[int, int], low: set[int], high: set[int], parallel: int, held: int
) -> list[tuple[int, int]]:
    """The most links that a fibre's connectors carry at each end, in plugs of these widths."""
    if legs == (1, 1):
        if held:
            return [(held, held)] * (held <= min(parallel, max(high)))
        return [(n, n) for n in sorted({1, *(min(a, b, parallel) for a, b in product(low, high))})]
    near, far = min(max(low), legs[1]), min(max(high), legs[0])
    # A splitter that has one link at its low end is stated only the other way round.
    return [(held or near, far)] * (held <= near and (held or near) * legs[0] > 1)
