"""The parts that can make one link: a cable, or a fibre with a module at each end."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from itertools import product
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.parts import MAX_PARTS, Module
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.pricing.catalogue import Cages, Catalogue, Part, Ports
from fabricsearch.fabric.pricing.terms import extras_for
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.portable import Int32s

_KEPT_CHOICES, _KEPT_BANDS = 2**15, 256

Ladder = tuple[tuple[Part, int], ...]
"""Like parts, cheapest first, each with its reach or its length in half metres."""


class Medium(NamedTuple):
    """What all the links in one cage have in common: a speed, and a cable or a kind of fibre."""

    gbps: int
    name: str
    is_cable: bool


class End(NamedTuple):
    """A device's ports of one speed. A host's cage has so many `links`, and a switch has cages
    enough only if each takes as many."""

    model: str
    gbps: int
    links: int
    is_host: bool = False


class Policy(NamedTuple):
    """Choices that are made for a whole wiring. Its longest link has `span` half metres.

    Where hosts or switches are `straight`, each connector carries one link, which needs no
    splitter or shuffle. With `only`, a speed that has a medium of that name uses no other.
    """

    span: int
    straight_hosts: bool = False
    straight_switches: bool = False
    only: str | None = None


class Plug(NamedTuple):
    """What fills a cage: `connectors` of `width` links each. Cables and built-in optics have no
    `modules` to buy."""

    medium: Medium
    modules: Ladder
    connectors: int
    width: int
    reach: int

    def weight(self, end: End, steps: int = 0) -> int:
        """One link's share of a module. A host pays for the ports that it leaves unused."""
        links = end.links if end.is_host else self.connectors * self.width
        return rung(self.modules, steps)[0].weight // links if self.modules else 0


@dataclass(frozen=True, eq=False)
class Assembly:
    """One link. Its cable or fibre is the cheapest of `stock` that is `steps` long, and its
    modules must reach `module_steps`. A catalogue has one object for each."""

    low: Plug
    high: Plug
    stock: Ladder
    steps: int
    module_steps: int


class Weighed(NamedTuple):
    """An assembly, and one link's share of the weights of its parts."""

    weight: int
    assembly: Assembly


class Model(NamedTuple):
    """A switch for some ports, with its `weight` when they have their modules."""

    weight: int
    part: Part
    extras: int
    """The weight of its licences and support, which `weight` includes."""
    cages: int
    ends: dict[int, End]
    """By speed."""


def rung(ladder: Ladder, steps: int) -> tuple[Part, int]:
    """The cheapest that is long enough."""
    return next(each for each in ladder if each[1] >= steps)


class Assemblies:
    """Chooses link assemblies from one protocol's catalogue, and caches each choice."""

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self._switches = {switch.name: switch for _, switch in catalogue.switches}
        self._nics = {nic.name: nic for _, nic in catalogue.nics}
        self._cables = {
            Medium(gbps, part.name, True): (part, reach)
            for gbps, each in catalogue.cables.items()
            for part, reach in each
        }
        optical = {Medium(gbps, m.medium, False) for _, m in catalogue.modules for gbps in m.ports}
        self.media = sorted({*self._cables, *optical})
        self._names = [*dict.fromkeys("" if each.is_cable else each.name for each in self.media)]
        self._fibres: dict[tuple[object, ...], Ladder] = defaultdict(tuple)
        for part, fibre in sorted(catalogue.fibres, key=lambda pair: pair[0]):
            steps = int(fibre.metres * STEPS_PER_M)
            self._fibres[fibre.medium, *sorted(fibre.ends)] += ((part, steps),)
        ladders = [*self._fibres.values(), tuple(self._cables.values())]
        self._lengths = {steps for ladder in ladders for _, steps in ladder}
        """Those after which a link takes other parts."""
        self._by_the_metre = max((at for p, at in ladders[-1] if p.cost_per_step), default=0)
        """Up to this, every length has a price of its own."""
        self._has_shared_connectors = any(
            max(m.ports.values()) > m.connectors for _, m in catalogue.modules if m.connectors
        )
        kept = lru_cache(_KEPT_CHOICES)
        self.plug, self.assembly = kept(self._plug), kept(self._assembly)
        self.cheapest, self.switches_for = kept(self._by_policy), kept(self._switches_for)
        self.policies, self.bands = kept(self._policies), lru_cache(_KEPT_BANDS)(self._bands)
        self._interned, self._module_weights = kept(Assembly), kept(self._weights_by_medium)

    def _bands(self, longest: int) -> tuple[list[int], Int32s]:
        """For each length up to this, the end and the number of the band that has its parts."""
        metered = range(min(self._by_the_metre, longest) + 1)
        ends = np.array(sorted({*self._lengths, *metered, max(longest, *self._lengths)}))
        band = ends.searchsorted(np.arange(longest + 1)).astype(np.int32)
        return ends[band].tolist(), band

    def _policies(self, span: int, only: str | None = None) -> list[Policy]:
        """The policies that can give different assemblies."""
        straight = (False, True) if self._has_shared_connectors else (False,)
        return [Policy(span, *each, only) for each in product(straight, straight)]

    def _by_policy(
        self, low: End, high: End, steps: int, span: int, only: str | None = None
    ) -> list[Weighed | None]:
        """The cheapest under each of the `policies`. Where there is none, `lack` says why."""
        return [self._cheapest(low, high, steps, each) for each in self.policies(span, only)]

    def _cheapest(self, low: End, high: End, steps: int, policy: Policy) -> Weighed | None:
        media = self._media_at(low.gbps)
        media = [each for each in media if each.name == policy.only] or media
        found = (self.assembly(low, high, medium, steps, policy) for medium in media)
        return min(filter(None, found), key=lambda each: each.weight, default=None)

    def _assembly(
        self, low: End, high: End, medium: Medium, steps: int, policy: Policy
    ) -> Weighed | None:
        if not (a := self.plug(low, medium, policy)) or not (b := self.plug(high, medium, policy)):
            return None
        stock = tuple(each for each in self._stock(a, b) if each[1] <= min(a.reach, b.reach))
        if (longest := max((length for _, length in stock), default=0)) < steps:
            return None
        part, length = rung(stock, steps)
        if medium.is_cable:
            weight = part.weight + part.cost_per_step * steps
            return Weighed(weight, self._interned(a, b, stock, steps, 0))
        # A shared fibre is as long as the longest of its links needs.
        links = a.width * b.width
        reach = length if links == 1 else rung(stock, min(policy.span, longest))[1]
        weight = part.weight // links + a.weight(low, reach) + b.weight(high, reach)
        return Weighed(weight, self._interned(a, b, stock, length, reach))

    def _stock(self, a: Plug, b: Plug) -> Ladder:
        if a.medium.is_cable:
            return (self._cables[a.medium],)
        return self._fibres[a.medium.name, *sorted((a.width, b.width))]

    def _plug(self, end: End, medium: Medium, policy: Policy) -> Plug | None:
        """The cheapest that spans the wiring, and that has all the end's links in its cages."""
        device = self._nics[end.model] if end.is_host else self._switches[end.model]
        modules = [pair for pair in self._catalogue.modules if pair[1].goes_in(device)]
        built_in = [pair for pair in modules if pair[1].built_in]
        lanes = end.links if end.is_host else self._catalogue.cages[end.model].lanes[end.gbps]
        if medium.is_cable:
            return None if built_in else Plug(medium, (), lanes, 1, self._cables[medium][1])
        is_straight = policy.straight_hosts if end.is_host else policy.straight_switches
        ladders: dict[tuple[int, int], Ladder] = defaultdict(tuple)
        for part, module in sorted(built_in or modules, key=lambda pair: pair[0]):
            for connectors, width in _uses(module, medium):
                connectors = min(connectors, ceil_div(lanes, width))
                fits = end.is_host or connectors * width <= lanes
                if fits and connectors * width >= end.links and (width == 1 or not is_straight):
                    ladders[connectors, width] += ((part, int(module.max_m * STEPS_PER_M)),)
        plugs = [
            Plug(medium, () if built_in else ladder, *use, max(reach for _, reach in ladder))
            for use, ladder in ladders.items()
        ]
        return min(
            plugs,
            key=lambda plug: (-min(plug.reach, policy.span), plug.weight(end), plug.width),
            default=None,
        )

    def _switches_for(self, ports: Ports) -> list[list[Model]]:
        """The switches with these ports, best first: for cables, and for each optical medium."""
        ranked: list[list[tuple[int, Model]]] = [[] for _ in self._names]
        for part in self._catalogue.switches_with(ports):
            cages = self._catalogue.cages[part.name]
            ends = _ends_of(part.name, cages, ports)
            speeds = [(self._module_weights(ends[gbps]), links) for gbps, links in ports]
            licences = extras_for([(part, ports, 1)], self._catalogue, {})
            extras = sum(each.part.weight * each.quantity for each in licences)
            for name, own in enumerate(ranked):
                lacks, weight = 0, part.weight + extras
                for weights, links in speeds:
                    lacks, weight = lacks + weights[name][0], weight + links * weights[name][1]
                own.append((lacks, Model(weight, part, extras, cages.number, ends)))
        return [[model for _, model in sorted(own)] for own in ranked]

    def _weights_by_medium(self, end: End) -> list[tuple[int, int]]:
        """For each name: how badly the end lacks that medium, and a link's weight in any case."""
        plugs = self._plugs(end, Policy(0)).items()
        weights = {"" if each.is_cable else each.name: plug.weight(end) for each, plug in plugs}
        other = (1, min(weights.values())) if weights else (MAX_PARTS, 0)
        return [(0, weights[name]) if name in weights else other for name in self._names]

    def lack(self, low: End, high: End, steps: int) -> str:
        """The part that is missing for a link."""
        gbps, (a, b) = low.gbps, (self._plugs(end, Policy(steps)) for end in (low, high))
        for plugs, end in (a, low), (b, high):
            if not plugs:
                return f"no module that fits {end.model!r} carries {end.links} x {gbps}G in a cage"
        pair = f"{low.model!r} and {high.model!r}"
        if not (both := [medium for medium in a if medium in b]):
            return f"no {gbps}G modules of one medium fit both {pair}"
        reach, medium = max((min(a[each].reach, b[each].reach), each) for each in both)
        link = f"a {gbps}G link between {pair} is {steps / STEPS_PER_M:g} m long"
        if reach < steps:
            return f"{link}, and no cable or pair of modules that fits them reaches that far"
        few, many = sorted((a[medium].width, b[medium].width))
        what = "fibre" if many == 1 else "splitter" if few == 1 else "shuffle"
        ends = f" with ends: [{few}, {many}]" * (many > 1)
        return (
            f"{link}, and hardware.fibres has no {medium.name} {what}{ends} between that and the "
            f"modules' {reach / STEPS_PER_M:g} m"
        )

    def _plugs(self, end: End, policy: Policy) -> dict[Medium, Plug]:
        return {m: plug for m in self._media_at(end.gbps) if (plug := self.plug(end, m, policy))}

    def _media_at(self, gbps: int) -> list[Medium]:
        return [each for each in self.media if each.gbps == gbps]


def _ends_of(model: str, cages: Cages, ports: Ports) -> dict[int, End]:
    """Each speed has its share of the cages."""
    least = [ceil_div(links, cages.lanes[gbps]) for gbps, links in ports]
    return {
        gbps: End(model, gbps, ceil_div(links, cages.number * own // sum(least)))
        for (gbps, links), own in zip(ports, least, strict=True)
    }


def _uses(module: Module, medium: Medium) -> Iterator[tuple[int, int]]:
    """Its connectors and their width: with one link on each, and with all its ports."""
    if module.medium == medium.name and (ports := module.ports.get(medium.gbps)):
        connectors = min(module.connectors or ports, ports)
        yield from ((connectors, width) for width in sorted({1, ports // connectors}))
