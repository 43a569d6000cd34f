"""The parts that can make one link: a cable, or a fibre with a module at each end."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import product
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.parts import Module
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, Ports
from fabricsearch.fabric.pricing.rates import Rate, Rates
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.portable import Int32s

_KEPT_CHOICES, _KEPT_BANDS = 2**15, 256

Ladder = tuple[tuple[Part, int], ...]
"""Like modules, cheapest first, each with its reach in half metres."""


class Medium(NamedTuple):
    """What all the links in one cage have in common: a speed, and a cable or a kind of fibre."""

    gbps: int
    name: str
    is_cable: bool


class End(NamedTuple):
    """A device's ports of one speed. A host's cage has so many `links`, and a switch has cages
    enough if each takes as many."""

    model: str
    gbps: int
    links: int
    is_host: bool = False
    slack: int = 0
    """How many fewer a cage of these links may take, if the switch's other cages are full."""


class Plug(NamedTuple):
    """What fills a cage: `connectors` of `width` links each. Cables and built-in optics have no
    `modules` to buy."""

    medium: Medium
    modules: Ladder
    connectors: int
    width: int
    reach: int


@dataclass(frozen=True, eq=False)
class Assembly:
    """One link. Its cable or fibre is `part`, which is `steps` long, and its modules reach that
    far. A catalogue has one object for each."""

    low: Plug
    high: Plug
    part: Part
    steps: int

    @property
    def shape(self) -> tuple[object, ...]:
        """Links of one shape fill cages alike, whatever their lengths."""
        return self.low.medium, self.low[2:4], self.high[2:4]


class Weighed(NamedTuple):
    """An assembly, and one link's share of its parts at these `rates`. No link costs less."""

    weight: int
    milliwatts: int
    assembly: Assembly
    rates: int


def rung(ladder: Ladder, steps: int) -> tuple[Part, int]:
    """The cheapest that reaches."""
    return next(each for each in ladder if each[1] >= steps)


class Assemblies:
    """Chooses link assemblies from one protocol's catalogue, and caches each choice."""

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue, self.rates = catalogue, Rates(catalogue)
        self._switches = {switch.name: switch for _, switch in catalogue.switches}
        self._nics = {nic.name: nic for _, nic in catalogue.nics}
        self._cables = {
            Medium(gbps, part.name, True): (part, reach)
            for gbps, each in catalogue.cables.items()
            for part, reach in each
        }
        optical = {Medium(gbps, m.medium, False) for _, m in catalogue.modules for gbps in m.ports}
        self._media = {each: self._rates_of(each) for each in sorted({*self._cables, *optical})}
        of_cages = sum(self.rates.sharing) | self.rates.sparse
        self.of_plugs = self.rates.of("module", dict(catalogue.modules)) | of_cages
        self._fibres: dict[tuple[object, ...], list[tuple[Part, int]]] = defaultdict(list)
        for part, fibre in catalogue.fibres:
            steps = int(fibre.metres * STEPS_PER_M)
            self._fibres[fibre.medium, *sorted(fibre.ends)].append((part, steps))
        stocks = [*self._fibres.values(), [*self._cables.values()]]
        self._lengths = {steps for stock in stocks for _, steps in stock}
        """Those after which a link takes other parts."""
        self._by_the_metre = max((at for p, at in stocks[-1] if p.cost_per_step), default=0)
        """Up to this, every length has a price of its own."""
        kept = lru_cache(_KEPT_CHOICES)
        self.cheapest, self.ends_of = kept(self._cheapest), kept(self._ends_of)
        self.bands, self.interned = lru_cache(_KEPT_BANDS)(self._bands), kept(Assembly)
        self.plugs, self._weighed = kept(self._every_plug), kept(self._by_plugs)
        self.sparsest = kept(self._sparsest)

    def _rates_of(self, medium: Medium) -> int:
        if medium.is_cable:
            return self.rates.of("cable", self._cables[medium][:1])
        modules = (part for part, each in self._catalogue.modules if each.medium == medium.name)
        fibres = (part for part, each in self._catalogue.fibres if each.medium == medium.name)
        return (
            self.rates.of("module", modules)
            | self.rates.of("fibre", fibres)
            | sum(self.rates.sharing)
            | self.rates.sparse
        )

    def _bands(self, longest: int) -> tuple[list[int], Int32s]:
        """For each length up to this, the end and the number of the band that has its parts."""
        metered = range(min(self._by_the_metre, longest) + 1)
        ends = np.array(sorted({*self._lengths, *metered, max(longest, *self._lengths)}))
        band = ends.searchsorted(np.arange(longest + 1)).astype(np.int32)
        return ends[band].tolist(), band

    def _ends_of(self, model: str, ports: Ports) -> dict[int, End]:
        """By speed. Each has its share of the switch's cages."""
        cages = self._catalogue.cages[model]
        least = [ceil_div(links, cages.lanes[gbps]) for gbps, links in ports]
        return {
            gbps: End(model, gbps, ceil_div(links, cages.number * own // sum(least)))
            for (gbps, links), own in zip(ports, least, strict=True)
        }

    def _sparsest(self, end: End) -> int:
        """The fewest links that fill one of a switch's cages, up to its even share."""
        media, loose = self.media_at(end.gbps), end._replace(slack=end.links - 1)
        plugs = (plug for medium in media for plug in self.plugs(loose, medium, 0))
        return min([end.links, *(plug.connectors * plug.width for plug in plugs)])

    def _cheapest(self, low: End, high: End, steps: int, barred: int = 0) -> Weighed | None:
        """Where there is none, `lack` says why."""
        media = self.media_at(low.gbps)
        found = (each for m in media for each in self.in_medium(low, high, m, steps, barred))
        return min(found, key=rank, default=None)

    def in_medium(
        self, low: End, high: End, medium: Medium, steps: int, barred: int
    ) -> list[Weighed]:
        """The cheapest for each pair of plugs, cheapest first."""
        return self._weighed(low, high, medium, steps, barred & self._media[medium])

    def _by_plugs(
        self, low: End, high: End, medium: Medium, steps: int, barred: int
    ) -> list[Weighed]:
        plugs, found = (self.plugs(e, medium, barred & self.of_plugs) for e in (low, high)), []
        for a, b in product(*plugs):
            own = (
                self._link((low, a), (high, b), rate, length, barred)
                for part, length in self._stock(a, b, steps)
                if steps <= length <= min(a.reach, b.reach)
                and (rate := self.rates.best("cable" if medium.is_cable else "fibre", part, barred))
            )
            found += sorted(own, key=rank)[:1]
        return sorted(found, key=rank)

    def _stock(self, a: Plug, b: Plug, steps: int) -> list[tuple[Part, int]]:
        if a.medium.is_cable:
            return [(self._cables[a.medium][0], steps)]
        return self._fibres[a.medium.name, *sorted((a.width, b.width))]

    def _link(
        self, low: tuple[End, Plug], high: tuple[End, Plug], rate: Rate, steps: int, barred: int
    ) -> Weighed:
        """A host pays for the ports of a module that it leaves unused."""
        weight = (rate.weight + rate.weight_per_step * steps) // (low[1].width * high[1].width)
        milliwatts, rates = rate.part.milliwatts, rate.bit
        for end, plug in low, high:
            rates |= self.rates.sharing[end.is_host] * (plug.width > 1)
            rates |= self.rates.sparse * (plug.connectors * plug.width < end.links)
        for end, plug in (each for each in (low, high) if each[1].modules):
            module = self.rates.best("module", rung(plug.modules, steps)[0], barred)
            assert module
            links = end.links if end.is_host else plug.connectors * plug.width
            weight, rates = weight + module.weight // links, rates | module.bit
            milliwatts += module.part.milliwatts // links
        return Weighed(weight, milliwatts, self.interned(low[1], high[1], rate.part, steps), rates)

    def _every_plug(self, end: End, medium: Medium, barred: int) -> list[Plug]:
        """Those with which the end's cages may suffice."""
        device = self._nics[end.model] if end.is_host else self._switches[end.model]
        modules = [pair for pair in self._catalogue.modules if pair[1].goes_in(device)]
        built_in = [pair for pair in modules if pair[1].built_in]
        lanes = end.links if end.is_host else self._catalogue.cages[end.model].lanes[end.gbps]
        if medium.is_cable:
            return [] if built_in else [Plug(medium, (), lanes, 1, self._cables[medium][1])]
        rated = {self.rates.best("module", part, barred): m for part, m in built_in or modules}
        ladders: dict[tuple[int, int], Ladder] = defaultdict(tuple)
        fewest = end.links if barred & self.rates.sparse else end.links - end.slack
        for rate in sorted(filter(None, rated)):
            for connectors, width in uses_of(module := rated[rate], medium):
                connectors = min(connectors, ceil_div(lanes, width))
                fits = width == 1 or lanes > 1 if end.is_host else connectors * width <= lanes
                fits &= width == 1 or not barred & self.rates.sharing[end.is_host]
                if fits and connectors * width >= fewest:
                    ladders[connectors, width] += ((rate.part, int(module.max_m * STEPS_PER_M)),)
        return [
            Plug(medium, () if built_in else ladder, *use, max(reach for _, reach in ladder))
            for use, ladder in ladders.items()
        ]

    def lack(self, low: End, high: End, steps: int) -> str:
        """The part that is missing for a link."""
        gbps, media = low.gbps, self.media_at(low.gbps)
        plugs = [[plug for m in media for plug in self.plugs(end, m, 0)] for end in (low, high)]
        for own, end in zip(plugs, (low, high), strict=True):
            if not own:
                links = end.links - end.slack
                return f"no module that fits {end.model!r} carries {links} x {gbps}G in a cage"
        pair = f"{low.model!r} and {high.model!r}"
        if not (both := [(a, b) for a, b in product(*plugs) if a.medium == b.medium]):
            return f"no {gbps}G modules of one medium fit both {pair}"
        reach, medium, (few, many) = max(
            (min(a.reach, b.reach), a.medium, sorted((a.width, b.width))) for a, b in both
        )
        link = f"a {gbps}G link between {pair} is {steps / STEPS_PER_M:g} m long"
        if reach < steps:
            return f"{link}, and no cable or pair of modules that fits them reaches that far"
        what = "fibre" if many == 1 else "splitter" if few == 1 else "shuffle"
        ends = f" with ends: [{few}, {many}]" * (many > 1)
        return (
            f"{link}, and hardware.fibres has no {medium.name} {what}{ends} between that and the "
            f"modules' {reach / STEPS_PER_M:g} m"
        )

    def media_at(self, gbps: int) -> list[Medium]:
        return [each for each in self._media if each.gbps == gbps]


def rank(each: Weighed) -> tuple[int, int, int, int, int, str]:
    """Ties go to fewer watts, then to plain fibres and to fewer cages."""
    low, high = each.assembly.low, each.assembly.high
    shape = low.width, high.width, -low.connectors - high.connectors
    return each.weight, each.milliwatts, *shape, each.assembly.part.name


def uses_of(module: Module, medium: Medium) -> Iterator[tuple[int, int]]:
    """Its connectors and their width: with one link on each, and with all its ports."""
    if module.medium == medium.name and (ports := module.ports.get(medium.gbps)):
        connectors = min(module.connectors or ports, ports)
        yield from ((connectors, width) for width in sorted({1, ports // connectors}))
