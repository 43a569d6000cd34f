"""A wiring as hardware: named devices in racks, cables port to port, and the bill of materials."""

from collections import Counter
from decimal import Decimal
from functools import cache, partial
from itertools import chain, cycle, repeat
from typing import NamedTuple, get_args

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.floor import STEPS_PER_M, Floor, Places, floor_of
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.order.check import check_order
from fabricsearch.fabric.order.ports import port_numbers, single_links
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.order.recount import Totals
from fabricsearch.fabric.order.solve import solve_order
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Catalogue,
    Kind,
    Part,
    PartKey,
    Ports,
)
from fabricsearch.fabric.pricing.devices import tally_ports
from fabricsearch.fabric.pricing.terms import Item, Status, amounts_of_order

_ROLES = ("gpu", "leaf", "spine", "core", "super")


class Place(NamedTuple):
    """Where a rack stands. Rows are numbered through all the halls."""

    row: int
    column: int
    hall: str
    is_network_rack: bool


class Device(NamedTuple):
    """A GPU (tier 0), whose `parts` are its NICs, or a switch, whose one part is its model."""

    name: str
    tier: int
    rack: str
    parts: tuple[str, ...]
    ports: Ports
    place: Place


class Medium(NamedTuple):
    """What all the links in one cage have in common: a speed, and a cable or a kind of fibre."""

    gbps: int
    name: str
    is_cable: bool


class Socket(NamedTuple):
    """Where a link enters a device: its cage, from 0, its lane if that splits, and its module."""

    cage: int
    lane: int | None
    module: str
    leg: str = ""
    """That of its assembly: `A1`, `A2` and so on for the first of its `ends`, and `B1` on."""


class Link(NamedTuple):
    """One cable or fibre. `a` and `b` are nodes of the graph, whose ports count from 1."""

    a: int
    a_port: int
    b: int
    b_port: int
    gbps: int
    cable: str
    length_m: int | float
    medium: Medium
    a_socket: Socket
    b_socket: Socket
    phase: int
    """In which it is laid, from 1. 0 if the cluster has no phases."""
    halls: tuple[str, ...] = ()
    """Those along its way from `a` to `b`, if it leaves a hall."""
    assembly: int | None = None
    """The number of its fibre, splitter or shuffle, from 1 in the order of their first links."""


class Line(NamedTuple):
    """A line of the bill of materials. A cable priced by the metre has one for each length."""

    kind: Kind
    name: str
    quantity: Decimal
    unit_price: Decimal
    total: Decimal
    length_m: int | float | None = None
    sku: str | None = None
    status: Status = "new"
    applies_to: PartKey | None = None
    """The part that a discount is on, or that is replaced. None for the whole order."""


class Installation(NamedTuple):
    """`devices[n]` is node n of the graph, and `cables` follow the graph's rows.

    The totals of `lines` add up exactly to the cost.
    """

    devices: list[Device]
    cables: list[Link]
    lines: list[Line]
    protocol: str | None
    """That of every switch, if the catalogue names one."""
    totals: Totals
    """As the checker has counted them."""
    floor: Decimal
    """No order for these racks costs less. It is the cost if this one is proved the cheapest."""
    orders: tuple[list[Line], ...] = ()
    """If the cluster has phases, each one's share of the `lines`."""
    notes: tuple[str, ...] = ()
    """What whoever pays for it must know."""


def install(candidate: Candidate, campaign: Campaign, order: Order | None = None) -> Installation:
    """Everything that buyers and installers need. Unless it is given, the order is solved.

    Raises FaultyOrder unless the order passes its check.
    """
    compact, graph = candidate.wiring.compact, candidate.wiring.graph
    catalogue = Catalogue(campaign := campaign.for_offer(candidate.wiring.offer))
    order, floor = order or solve_order(candidate, catalogue, campaign), catalogue.floor
    totals = check_order(order, candidate.wiring, campaign)
    of_gpus, of_switches = tally_ports(compact, catalogue)
    gpu_kinds = of_gpus.kind.reshape(-1, compact.server_gpus)[compact.servers.class_of].ravel()
    ports = [of_gpus.ports[kind] for kind in gpu_kinds.tolist()]
    ports += [of_switches.ports[kind] for kind in of_switches.kind.tolist()]
    tiers = np.append(np.zeros(graph.gpus, np.int32), compact.tier)
    rows, columns = _racks_of_nodes(floor, order.places, graph.gpus)
    places = map(cache(partial(_place, floor)), rows, columns)
    racks = map(cache(partial(_rack_name, floor)), rows, columns)
    models = [*order.nics, *((model,) for model in order.switches)]
    devices = list(map(Device, device_names(compact), tiers.tolist(), racks, models, ports, places))
    numbers = port_numbers(candidate.wiring, order, campaign)
    links = _links(graph, order, numbers, campaign)
    _lay_on_routes(links, floor.grid.hall[rows], graph, floor)
    items = _as_one(order.items) if campaign.cluster.phases else order.items[0]
    return Installation(
        devices,
        links,
        _lines(items, catalogue),
        order.protocol,
        totals,
        _money(order.cost if order.is_optimal else order.floor),
        tuple(_lines(own, catalogue) for own in order.items if campaign.cluster.phases),
    )


def device_names(compact: Compact) -> list[str]:
    """`gpu0`, `gpu1`, ... and then `leaf001`, `spine001`, ... by tier."""
    names, sizes = [f"gpu{rank}" for rank in range(compact.gpus)], np.bincount(compact.tier)[1:]
    for role, size in zip(_ROLES[1:], sizes.tolist(), strict=False):
        names += [f"{role}{number:0{max(3, len(str(size)))}}" for number in range(1, size + 1)]
    return names


def rack_names(switches: Places, campaign: Campaign) -> list[str]:
    """The name of each node's rack, if the switches have these places."""
    racks = _racks_of_nodes(floor := floor_of(campaign), switches, campaign.cluster.gpus)
    return list(map(cache(partial(_rack_name, floor)), *racks))


def _racks_of_nodes(floor: Floor, switches: Places, gpus: int) -> list[list[int]]:
    """Their rows, and their columns."""
    rack = np.arange(gpus) // floor.gpus_per_rack
    both = zip(floor.server_racks, switches, strict=True)
    return [np.append(of_servers[rack], own).tolist() for of_servers, own in both]


def _place(floor: Floor, row: int, column: int) -> Place:
    hall = floor.halls[floor.grid.hall[row]].name
    return Place(row, column, hall, not 0 <= column < floor.racks_per_row)


def _rack_name(floor: Floor, row: int, column: int) -> str:
    """`row01-rack01` for servers; `row01-west01` and `row01-east01` outward from the row's ends."""
    hall = floor.grid.hall[row]
    start = f"{floor.halls[hall].name}-" if floor.site and floor.site.halls else ""
    start += f"row{row - floor.grid.first_row[hall] + 1:02}"
    if column < 0:
        return f"{start}-west{-column:02}"
    if column >= floor.racks_per_row:
        return f"{start}-east{column - floor.racks_per_row + 1:02}"
    return f"{start}-rack{column + 1:02}"


def _links(graph: Graph, order: Order, ports: Integers, campaign: Campaign) -> list[Link]:
    fibres, names = {each.name: each for each in campaign.hardware.fibres}, [*order.names, ""]
    split = {each.name: each.ends for each in campaign.hardware.cables if each.ends}

    @cache
    def socket(cage: int, lane: int, module: int, leg: int, part: str) -> Socket:
        near = (split.get(part) or fibres[part].ends)[0] if leg >= 0 else 0
        name = "" if leg < 0 else f"A{leg + 1}" if leg < near else f"B{leg - near + 1}"
        return Socket(cage, None if lane < 0 else lane, names[module], name)

    @cache
    def medium(gbps: int, part: str, is_cable: bool) -> Medium:
        is_cable |= part in split
        return Medium(gbps, part if is_cable else fibres[part].medium, is_cable)

    (part, steps, phase, assembly), ends = order.links, order.ends
    (a, b, gbps), (a_port, b_port) = (each.tolist() for each in single_links(graph)), ports.tolist()
    parts = [names[each] for each in part.tolist()]
    media = map(medium, gbps, parts, (assembly < 0).tolist())
    seats = (each.tolist() for each in (ends.cage, ends.lane, ends.module, ends.leg))
    sockets = map(partial(map, socket), *seats, (parts, parts))
    numbers = {-1: 0}
    assemblies = [numbers.setdefault(each, len(numbers)) or None for each in assembly.tolist()]
    lengths, phases = map(_metres, steps.tolist()), phase + bool(campaign.cluster.phases)
    columns = a, a_port, b, b_port, gbps, parts, lengths, media, *sockets, phases.tolist()
    return list(map(Link, *columns, repeat(()), assemblies))


def _lay_on_routes(links: list[Link], hall: Integers, graph: Graph, floor: Floor) -> None:
    turns = {pair: cycle(ways) for pair, ways in floor.routes.ways.items()}
    for index in np.flatnonzero((hall[graph.a] != hall[graph.b]).repeat(graph.links)).tolist():
        a, b = hall[links[index].a], hall[links[index].b]
        way = next(turns[min(a, b), max(a, b)])[:: 1 if a < b else -1]
        links[index] = links[index]._replace(halls=tuple(floor.halls[each].name for each in way))


def _metres(steps: int) -> int | float:
    return steps / STEPS_PER_M if steps % STEPS_PER_M else steps // STEPS_PER_M


def _as_one(orders: list[list[Item]]) -> list[Item]:
    totals = Counter[Item]()
    for item in chain(*orders):
        totals[item._replace(quantity=0)] += item.quantity
    items = (item._replace(quantity=quantity) for item, quantity in totals.items())
    return sorted(items, key=lambda item: (get_args(Kind).index(item.kind), item.part, item.steps))


def _lines(items: list[Item], catalogue: Catalogue) -> list[Line]:
    lines = []
    for item in items:
        kind, part, quantity, steps, status, key = item
        amounts = Decimal(quantity), _money(item.unit_price), _money(item.unit_price * quantity)
        sku = product.sku if (product := catalogue.products.get((kind, part.name))) else None
        lines.append(Line(kind, part.name, *amounts, _metres(steps) or None, sku, status, key))
    milliwatts = amounts_of_order(items).milliwatts
    if total := milliwatts * catalogue.cost_per_milliwatt:
        per_watt = _money(catalogue.cost_per_milliwatt * POWER_UNITS)
        lines.append(
            Line("power", "watts", Decimal(milliwatts) / POWER_UNITS, per_watt, _money(total))
        )
    running = Counter[tuple[Kind, Part]]()
    for item in items:
        running[item.kind, item.part] += item.quantity * (item.status != "spare")
    for (kind, part), number in running.items():
        if each := catalogue.upkeep(part):
            amounts = Decimal(number), _money(each), _money(each * number)
            lines.append(Line("replacement", part.name, *amounts, applies_to=(kind, part.name)))
    return lines


def _money(units: int) -> Decimal:
    return Decimal(units) / MONEY_UNITS
