"""The parts that can make one link: a cable, or a fibre with a module at each end."""

from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache
from typing import NamedTuple

from fabricsearch.campaign.parts import Module, Nic, Switch
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, Ports, cages_of, ports_fit
from fabricsearch.fabric.shape import ceil_div

_KEPT_CHOICES = 2**15

Ladder = tuple[tuple[Part, int], ...]
"""Like parts, cheapest first, each with its reach or its length in half metres."""


class Medium(NamedTuple):
    """What all the links in one cage have in common: a speed, and a cable or a kind of fibre."""

    gbps: int
    name: str
    is_cable: bool


class End(NamedTuple):
    """A switch with its ports in use, or one cage of a host with the links in it."""

    model: str
    ports: Ports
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

    def weight(self, links: int, steps: int) -> int:
        """Of the whole modules for so many links."""
        cages = ceil_div(links, self.connectors * self.width)
        return cages * rung(self.modules, steps)[0].weight if self.modules else 0


class Assembly(NamedTuple):
    """One link. Its cable or fibre is the cheapest of `stock` that is `steps` long, and its
    modules must reach `module_steps`. `weight` is its share of all of these."""

    weight: int
    low: Plug
    high: Plug
    stock: Ladder
    steps: int
    module_steps: int

    @property
    def links(self) -> int:
        """Those that share its fibre."""
        return self.low.width * self.high.width


def rung(ladder: Ladder, steps: int) -> tuple[Part, int]:
    """The cheapest that is long enough."""
    return next(each for each in ladder if each[1] >= steps)


class Assemblies:
    """Those of one protocol's catalogue. Each choice is remembered."""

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
        self._fibres: dict[tuple[object, ...], Ladder] = defaultdict(tuple)
        for part, fibre in sorted(catalogue.fibres, key=lambda pair: pair[0]):
            steps = int(fibre.metres * STEPS_PER_M)
            self._fibres[fibre.medium, *sorted(fibre.ends)] += ((part, steps),)
        ladders = [*self._fibres.values(), tuple(self._cables.values())]
        self.lengths = {steps for ladder in ladders for _, steps in ladder}
        """Those after which a link takes other parts."""
        self.by_the_metre = max((at for p, at in ladders[-1] if p.cost_per_step), default=0)
        """Up to this, every length has a price of its own."""
        self.has_shared_connectors = any(
            max(m.ports.values()) > m.connectors for _, m in catalogue.modules if m.connectors
        )
        kept = lru_cache(_KEPT_CHOICES)
        self.plug, self.assembly = kept(self._plug), kept(self._assembly)
        self.cheapest, self.switches_for = kept(self._cheapest), kept(self._switches_for)

    def _cheapest(
        self, low: End, high: End, gbps: int, steps: int, policy: Policy
    ) -> Assembly | None:
        """None if there is none, and `lack` then says why."""
        media = self._media_at(gbps)
        media = [each for each in media if each.name == policy.only] or media
        found = (self.assembly(low, high, medium, steps, policy) for medium in media)
        return min(filter(None, found), default=None)

    def _assembly(
        self, low: End, high: End, medium: Medium, steps: int, policy: Policy
    ) -> Assembly | None:
        if not (a := self.plug(low, medium, policy)) or not (b := self.plug(high, medium, policy)):
            return None
        stock = tuple(each for each in self._stock(a, b) if each[1] <= min(a.reach, b.reach))
        if (longest := max((length for _, length in stock), default=0)) < steps:
            return None
        part, length = rung(stock, steps)
        if medium.is_cable:
            return Assembly(part.weight + part.cost_per_step * steps, a, b, stock, steps, 0)
        # A shared fibre is as long as the longest of its links needs.
        links = a.width * b.width
        reach = length if links == 1 else rung(stock, min(policy.span, longest))[1]
        weight = part.weight // links
        for plug, end in (a, low), (b, high):
            ports = dict(end.ports)[medium.gbps]
            weight += plug.weight(ports, reach) // ports
        return Assembly(weight, a, b, stock, length, reach)

    def _stock(self, a: Plug, b: Plug) -> Ladder:
        if a.medium.is_cable:
            return (self._cables[a.medium],)
        return self._fibres[a.medium.name, *sorted((a.width, b.width))]

    def _plug(self, end: End, medium: Medium, policy: Policy) -> Plug | None:
        """The cheapest that spans the wiring, and that has all the end's links in its cages."""
        device = self._nics[end.model] if end.is_host else self._switches[end.model]
        modules = [pair for pair in self._catalogue.modules if pair[1].goes_in(device)]
        built_in = [pair for pair in modules if pair[1].built_in]
        links = dict(end.ports)[medium.gbps]
        cages, lanes = (1, links) if isinstance(device, Nic) else _room(device, end, medium.gbps)
        if medium.is_cable:
            return None if built_in else Plug(medium, (), lanes, 1, self._cables[medium][1])
        is_straight = policy.straight_hosts if end.is_host else policy.straight_switches
        ladders: dict[tuple[int, int], Ladder] = defaultdict(tuple)
        for part, module in sorted(built_in or modules, key=lambda pair: pair[0]):
            for connectors, width in _uses(module, medium):
                connectors = min(connectors, ceil_div(lanes, width))
                fits = end.is_host or connectors * width <= lanes
                if fits and cages * connectors * width >= links and (width == 1 or not is_straight):
                    ladders[connectors, width] += ((part, int(module.max_m * STEPS_PER_M)),)
        plugs = [
            Plug(medium, () if built_in else ladder, *use, max(reach for _, reach in ladder))
            for use, ladder in ladders.items()
        ]
        return min(
            plugs,
            key=lambda plug: (-min(plug.reach, policy.span), plug.weight(links, 0), plug.width),
            default=None,
        )

    def _switches_for(self, ports: Ports) -> dict[str, list[tuple[int, Part]]]:
        """For each medium's name, the switches with these ports, best first if links are of it.

        Each comes with its weight, modules included.
        """
        ranked: dict[str, list[tuple[int, int, Part]]] = {each.name: [] for each in self.media}
        for part, switch in self._catalogue.switches:
            if not ports_fit(switch, ports):
                continue
            weights = [self._module_weights(End(switch.name, ports), *each) for each in ports]
            for name, own in ranked.items():
                lacks = sum(name not in at if at else len(ports) + 1 for at in weights)
                modules = sum(at.get(name, min(at.values(), default=0)) for at in weights)
                own.append((lacks, part.weight + modules, part))
        return {name: [each[1:] for each in sorted(own)] for name, own in ranked.items()}

    def _module_weights(self, end: End, gbps: int, links: int) -> dict[str, int]:
        plugs = self._plugs(end, gbps, Policy(0))
        return {medium.name: plug.weight(links, 0) for medium, plug in plugs.items()}

    def lack(self, low: End, high: End, gbps: int, steps: int) -> str:
        """The part that is missing for a link."""
        a, b = (self._plugs(end, gbps, Policy(steps)) for end in (low, high))
        for plugs, end in (a, low), (b, high):
            if not plugs:
                where = "in one cage" if end.is_host else "in its cages"
                links = dict(end.ports)[gbps]
                return f"no module that fits {end.model!r} carries {links} x {gbps}G {where}"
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

    def _plugs(self, end: End, gbps: int, policy: Policy) -> dict[Medium, Plug]:
        return {m: plug for m in self._media_at(gbps) if (plug := self.plug(end, m, policy))}

    def _media_at(self, gbps: int) -> list[Medium]:
        return [each for each in self.media if each.gbps == gbps]


def _room(switch: Switch, end: End, gbps: int) -> tuple[int, int]:
    """One speed's share of a switch's cages, and the ports that each gives."""
    cages, lanes = cages_of(switch)
    least = {speed: ceil_div(links, lanes[speed]) for speed, links in end.ports}
    return cages * least[gbps] // sum(least.values()), lanes[gbps]


def _uses(module: Module, medium: Medium) -> Iterator[tuple[int, int]]:
    """Its connectors and their width: with one link on each, and with all its ports."""
    if module.medium == medium.name and (ports := module.ports.get(medium.gbps)):
        connectors = min(module.connectors or ports, ports)
        yield from ((connectors, width) for width in sorted({1, ports // connectors}))
