"""The cheapest part for each job.

Money is counted in billionths and power in milliwatts, so that every sum is exact. "Cheapest"
includes the price of power and of replacements; ties go to fewer watts, and then to the first name.
"""

from bisect import bisect_right
from collections.abc import Callable, Container, Iterable
from decimal import Decimal
from functools import cache, cached_property, lru_cache, partial
from math import inf, lcm
from typing import Any, Literal, NamedTuple, TypeVar

import numpy as np

from fabricsearch.campaign.hardware import Hardware
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Discounts, Nic, Product, Switch
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.floor import STEPS_PER_M, floor_of
from fabricsearch.fabric.shape import MAX_GPU_PORTS, ceil_div
from fabricsearch.kernels.portable import Int32s

MONEY_UNITS = 10**9
POWER_UNITS = 10**3
ANY_LENGTH = 2**31 - 1
_KEPT_VARIANTS = 256
_KEPT_CARDS = 32
_USUAL_REACH_STEPS = [metres * STEPS_PER_M for metres in (2, 3, 5, 7, 30, 50, 100)]

T = TypeVar("T")
Unordered = Literal["power", "replacement", "move", "deferral"]
"""The kinds of line that a cost counts and no order has."""
Kind = Literal["switch", "nic", "cable", "module", "fibre", "extra", "discount", Unordered]
PartKey = tuple[Kind, str]
Ports = tuple[tuple[int, int], ...]
"""A device's ports in use, as (gbps, count) in order of speed."""


class Part(NamedTuple):
    """A priced model. Parts compare by `weight`: their `cost` with spares and discounts."""

    weight: int
    milliwatts: int
    name: str
    price: int
    cost: int
    """The price with that of its power and its replacements."""
    cost_per_step: int = 0
    """For a cable, what each half metre adds to `weight`, `price` and `cost`."""


Cards = tuple[Part, ...]
"""One GPU's NICs."""


class Cages(NamedTuple):
    """A switch's cages, and for each speed the ports that one cage gives."""

    number: int
    lanes: dict[int, int]


def to_units(amount: float, units: int) -> int:
    """An amount as the user wrote it, in whole units."""
    return round(Decimal(repr(amount)) * units)


def from_units(count: int, units: int) -> int | float:
    """The plain number that `count` stands for; an integer if it is whole."""
    return count / units if count % units else count // units


def share_off(offered: Discounts, volume: float = inf) -> float:
    """The largest discount that the volume reaches."""
    return max((each.off for each in offered if volume >= each.least), default=0)


def cages_of(switch: Switch) -> Cages:
    """Speeds with more ports than the switch has cages split them."""
    cages = switch.cages or min(switch.ports.values())
    return Cages(cages, {gbps: ceil_div(ports, cages) for gbps, ports in switch.ports.items()})


def ports_fit(switch: Switch, ports: Ports) -> bool:
    """Whether a switch has these ports. Speeds mix pro rata, but not within a cage."""
    return not ports or free_ports(switch, ports[1:], ports[0][0]) >= ports[0][1]


def free_ports(switch: Switch, used: Ports, gbps: int) -> int:
    """How many more ports of one speed a switch has."""
    if gbps not in switch.ports or any(speed not in switch.ports for speed, _ in used):
        return 0
    (cages, lanes), whole = cages_of(switch), lcm(*switch.ports.values())
    share = whole - sum(count * whole // switch.ports[speed] for speed, count in used)
    cages -= sum(ceil_div(count, lanes[speed]) for speed, count in used if speed != gbps)
    in_cages = cages * lanes[gbps] - dict(used).get(gbps, 0)
    return max(0, min(share * switch.ports[gbps] // whole, in_cages))


def describe_ports(ports: Ports) -> str:
    """For example, `64 x 200G + 32 x 400G`."""
    return " + ".join(f"{count} x {gbps}G" for gbps, count in ports)


class Catalogue:
    """A campaign's parts. Each choice is remembered, and raises Unbuildable if nothing will do.

    A wiring is bought from one of its `protocols`, each a catalogue of parts that work together.
    """

    def __init__(
        self,
        campaign: Campaign,
        hardware: Hardware | None = None,
        avoided: frozenset[str] = frozenset(),
    ) -> None:
        campaign = campaign.for_offer()
        hardware = hardware or campaign.hardware
        self._campaign, self._hardware, switches = campaign, hardware, hardware.switches
        per_watt = campaign.with_derived(hardware=hardware).price_per_watt
        self.cost_per_milliwatt = to_units(per_watt, MONEY_UNITS // POWER_UNITS)
        self.has_running_costs = bool(campaign.ownership or self.cost_per_milliwatt)
        self.failures, self.is_an_offer = campaign.failures, bool(campaign.offers)
        self._max_nics = campaign.limits.max_nics_per_gpu
        self.products: dict[PartKey, Product] = {}
        self.discounted: set[PartKey] = set()
        self.switches = [(self._part("switch", each), each) for each in switches]
        self.avoided = avoided
        """Switches that are bought only where no other has the ports."""
        self.cages = {switch.name: cages_of(switch) for switch in switches}
        self.modules = [(self._part("module", m), m) for m in hardware.modules]
        self.fibres = [(self._part("fibre", each), each) for each in hardware.fibres]
        self.extras = [(self._part("extra", each), each) for each in hardware.extras]
        self.nics = [(self._part("nic", nic), nic) for nic in hardware.nics]
        self.cables: dict[int, list[tuple[Part, int]]] = {}
        """For each speed, its cables without `ends`, and their reach in half metres."""
        self.splitters = [
            (self._part("cable", each), each) for each in hardware.cables if each.ends
        ]
        """The cables with `ends`. Each is an assembly whose plugs need no modules."""
        for cable in (each for each in hardware.cables if not each.ends):
            per_step = to_units(cable.price_per_m, MONEY_UNITS // STEPS_PER_M)
            part = self._part("cable", cable)._replace(cost_per_step=per_step)
            self.cables.setdefault(cable.gbps, []).append((part, int(cable.max_m * STEPS_PER_M)))
        self.copper = {cable.name for cable in hardware.cables if cable.is_copper}
        self.has_own_rates = any(
            getattr(each, "failures_per_year", None) is not None for each in self.products.values()
        )
        self.speeds = np.array(sorted(campaign.hardware.link_speeds), np.int32)
        """Those of the whole quote, so that a plan's trunks serve each protocol."""
        self._assembled_speeds = {gbps for module in hardware.modules for gbps in module.ports}
        self._assembled_speeds |= {cable.gbps for _, cable in self.splitters}
        self.is_plain = campaign.hardware.is_plain
        self.discounts = hardware.discounts
        self.owned = {each.name: each.owned for each in switches if each.owned}
        cluster = campaign.cluster
        self.floor, self.pairs_by_position = floor_of(campaign), cluster.port_pairing == "position"
        self.in_cluster = {
            "server": cluster.gpus // cluster.gpus_per_server,
            "host": cluster.gpus // cluster.gpus_per_host,
            "gpu": cluster.gpus,
            "fabric": 1,
        }
        self._derived: dict[object, Any] = {}
        self.switches_with = cache(self._switches_with)
        self.switch_for = cache(self._switch_for)
        self.nics_for = cache(self._nics_for)
        self.cable_for = cache(self._cable_for)
        self.cable_for_all = cache(self._cable_for_all)
        self._cards = cache(self._sets_of_cards)
        same = partial(Catalogue, campaign, hardware)
        self.avoiding = lru_cache(_KEPT_VARIANTS)(same)
        """The same parts, with these switches avoided."""
        self.without = lru_cache(_KEPT_VARIANTS)(partial(_without, campaign, hardware, avoided))
        """The same, less these cables and modules."""
        groups = hardware.by_protocol()
        self.protocol = switches[0].protocol if len(groups) == 1 else None
        whole = campaign.hardware.of_protocol(self.protocol) if len(groups) == 1 else hardware
        self._every_module = whole.modules
        """Those that it does `without` still tell what cages a NIC has."""
        self.protocols: list[Catalogue] = [self]
        if len(groups) > 1:
            self.protocols = [type(self)(campaign, own, avoided=avoided) for own in groups]

    @cached_property
    def by_power(self) -> "Catalogue":
        """The same plain quote, if only power had a price. Its cheapest parts are the coolest."""
        hardware = self._hardware
        free = hardware.with_derived(
            switches=tuple(each.with_derived(price=0) for each in hardware.switches),
            nics=tuple(each.with_derived(price=0) for each in hardware.nics),
            cables=tuple(each.with_derived(price=0, price_per_m=0) for each in hardware.cables),
            price_per_watt=1,
        )
        return Catalogue(self._campaign, free, self.avoided)

    @cached_property
    def by_price(self) -> "Catalogue":
        """The same quote, if it cost nothing to run. Its cheapest parts make the least order."""
        free = self._hardware.with_derived(price_per_watt=0)
        return Catalogue(self._campaign.with_derived(ownership=None), free, self.avoided)

    def upkeep(self, part: Part) -> int:
        """What the replacements of one installed part cost."""
        return part.cost - part.price - part.milliwatts * self.cost_per_milliwatt

    def only(self, parts: Container[PartKey]) -> "Catalogue":
        """The same, with just these switches, NICs, cables, modules and fibres."""
        kinds: dict[str, Kind] = {"switches": "switch", "nics": "nic", "cables": "cable"}
        kinds |= {"modules": "module", "fibres": "fibre"}
        kept = {
            listed: tuple(e for e in getattr(self._hardware, listed) if (kind, e.name) in parts)
            for listed, kind in kinds.items()
        }
        return Catalogue(self._campaign, self._hardware.with_derived(**kept), self.avoided)

    def with_higher_thresholds(self, share: float) -> "Catalogue":
        """The same, if each discount on the whole order began at a total higher by this share."""
        raised = tuple(d.with_derived(least=d.least * (1 + share)) for d in self.discounts)
        hardware = self._hardware.with_derived(discounts=raised)
        return Catalogue(self._campaign, hardware, self.avoided)

    def derived(self, make: Callable[["Catalogue"], T]) -> T:
        """What `make` gives for this catalogue, made once."""
        if make not in self._derived:
            self._derived[make] = make(self)
        made: T = self._derived[make]
        return made

    def cage_of(self, nic: Nic) -> tuple[int, int]:
        """The GPUs that share one of a NIC's cages, and the ports that each has in it."""
        own = [m for m in self._every_module if m.goes_in(nic) and nic.gbps in m.ports]
        gpus = own[0].gpus_per_cage if own else 1
        if nic.cages or not own:
            return gpus, ceil_div(nic.ports, nic.cages or 1)
        return gpus, max([1, *(module.ports[nic.gbps] // gpus for module in own)])

    def protocols_for(
        self,
        switches: Iterable[Ports],
        gpus: Iterable[Ports] = (),
        cables: Iterable[tuple[int, int]] = (),
    ) -> list["Catalogue"]:
        """The protocols that have parts for all of these; at least one.

        Each of the `cables` is a speed and a length. Every port of a switch needs a cable too.
        """
        switches, gpus = list(switches), list(gpus)
        cables = [*{(gbps, 0): None for ports in switches for gbps, _ in ports}, *cables]

        def check(catalogue: Catalogue) -> None:
            for ports in gpus:
                catalogue.nics_for(ports)
            for ports in switches:
                catalogue.switch_for(ports)
            for gbps, steps in cables:
                if gbps not in catalogue._assembled_speeds:
                    catalogue.cable_for(gbps, steps)

        check(self)
        if len(self.protocols) == 1:
            return self.protocols
        fitting, lacks = [], {}
        for each in self.protocols:
            try:
                check(each)
                fitting.append(each)
            except Unbuildable as lack:
                lacks[each.protocol] = lack
        if not fitting:
            reasons = "; ".join(f"for {name}, {lack}" for name, lack in lacks.items())
            raise Unbuildable("protocol", f"a wiring's parts have one protocol: {reasons}")
        return fitting

    def _part(self, kind: Kind, model: Product) -> Part:
        self.products[key := (kind, model.name)] = model
        if model.discounts:
            self.discounted.add(key)
        price = to_units(model.price, MONEY_UNITS)
        milliwatts = to_units(getattr(model, "watts", 0), POWER_UNITS)
        cost = price + milliwatts * self.cost_per_milliwatt
        if ownership := self._campaign.ownership:
            cost += int(price * ownership.replacements(model, self.failures))
        share = (1 + model.spares) * (1 - share_off(model.discounts))
        weight = price * round(share * MONEY_UNITS) // MONEY_UNITS + cost - price
        return Part(weight, milliwatts, model.name, price, cost)

    def _switches_with(self, ports: Ports) -> list[Part]:
        fitting = [part for part, switch in self.switches if ports_fit(switch, ports)]
        return [part for part in fitting if part.name not in self.avoided] or fitting

    def _switch_for(self, ports: Ports) -> Part:
        """The cheapest switch with these ports."""
        if fitting := self.switches_with(ports):
            return min(fitting)
        raise Unbuildable(
            "switch_ports", f"no switch in hardware.switches has {describe_ports(ports)} ports"
        )

    def _nics_for(self, ports: Ports) -> Cards:
        """The cheapest cards, within the limit on their number, that give one GPU these ports."""
        if sum(count for _, count in ports) > MAX_GPU_PORTS:
            raise Unbuildable(
                "nic_ports",
                f"a GPU has {describe_ports(ports)} ports, and the limit is {MAX_GPU_PORTS}",
            )
        for gbps, _ in ports:
            if all(nic.gbps != gbps for _, nic in self.nics):
                raise Unbuildable("nic_ports", f"no NIC in hardware.nics has a {gbps}G port")
        if not (cards := self.every_nics_for(ports)):
            raise Unbuildable(
                "max_nics_per_gpu",
                f"a GPU has {describe_ports(ports)} ports, which takes more NICs than "
                f"limits.max_nics_per_gpu ({self._max_nics})",
            )
        return cards[0]

    def every_nics_for(self, ports: Ports) -> list[Cards]:
        """Each set of cards that `nics_for` chooses among."""
        return self._cards(ports, self._max_nics)

    def _sets_of_cards(self, ports: Ports, most: int) -> list[Cards]:
        """In their order. Past the first few, only those that are cheaper or cooler than each."""
        if not ports:
            return [()]
        (gbps, count), others = ports[0], ports[1:]
        choices = set()
        for part, nic in self.nics:
            if nic.gbps == gbps and most > 0:
                left = ((gbps, count - nic.ports), *others) if count > nic.ports else others
                choices |= {tuple(sorted((part, *rest))) for rest in self._cards(left, most - 1)}
        kept: dict[Cards, tuple[int, int]] = {}
        for cards in sorted(choices, key=_cards_order):
            own = sum(card.cost for card in cards), sum(card.milliwatts for card in cards)
            is_beaten = any(cost <= own[0] and power <= own[1] for cost, power in kept.values())
            if len(kept) < _KEPT_CARDS or not is_beaten:
                kept[cards] = own
        return [*kept]

    def _cable_for(self, gbps: int, steps: int) -> Part:
        """The cheapest cable of a speed that is `steps` half metres long."""
        if gbps not in self.cables:
            raise Unbuildable("cable_reach", f"no cable in hardware.cables runs at {gbps}G")
        if reaching := [part for part, reach in self.cables[gbps] if steps <= reach]:
            return min(
                reaching, key=lambda part: (part.weight + part.cost_per_step * steps, part[1:])
            )
        raise Unbuildable(
            "cable_reach",
            f"a {gbps}G link is {steps / STEPS_PER_M:g} m long, "
            "and no cable in hardware.cables reaches that far "
            f"(the longest is {max(at for _, at in self.cables[gbps]) / STEPS_PER_M:g} m)",
        )

    @cached_property
    def band_ends(self) -> Int32s:
        """The lengths after which the cheapest cable changes, in this quote or a likely one.

        They go speed by speed, and each speed's last is `ANY_LENGTH`.
        """
        each = ([*self._band_ends(gbps), ANY_LENGTH] for gbps in self.speeds.tolist())
        return np.array([end for ends in each for end in ends], np.int32)

    def _band_ends(self, gbps: int) -> list[int]:
        reaches = [reach for _, reach in self.cables.get(gbps, ())] or [0]
        ends = [0]
        for reach in sorted(at for at in reaches + _USUAL_REACH_STEPS if at <= max(reaches)):
            while lengths := range(ends[-1] + 1, reach + 1):
                ends.append(ends[-1] + self._lengths_alike(gbps, lengths))
        return ends

    def _lengths_alike(self, gbps: int, lengths: range) -> int:
        """How many have the first one's cable. Prices are linear, so it never comes back."""
        part = self._cable_for(gbps, lengths[0])
        if self._cable_for(gbps, lengths[-1]) == part:
            return len(lengths)
        return bisect_right(lengths, False, key=lambda steps: self._cable_for(gbps, steps) != part)

    def _cable_for_all(self, gbps: int, shortest: int, longest: int) -> Part | None:
        """The cable that is cheapest at every length of a range, if there is one.

        Prices are linear in length, so only the range's ends and the cables' reaches need a look.
        """
        part = self.cable_for(gbps, longest)
        lengths = [shortest, *(at for _, at in self.cables[gbps] if shortest < at < longest)]
        return part if all(self.cable_for(gbps, steps) == part for steps in lengths) else None


def _without(
    campaign: Campaign, hardware: Hardware, avoided: frozenset[str], parts: frozenset[PartKey]
) -> Catalogue:
    cables = tuple(each for each in hardware.cables if ("cable", each.name) not in parts)
    modules = tuple(each for each in hardware.modules if ("module", each.name) not in parts)
    left = hardware.model_copy(update={"cables": cables, "modules": modules})
    return Catalogue(campaign, left, avoided=avoided)


def _cards_order(cards: Cards) -> tuple[int, int, Cards]:
    return sum(card.weight for card in cards), sum(card.milliwatts for card in cards), cards
