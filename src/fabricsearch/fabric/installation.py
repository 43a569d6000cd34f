"""A wiring as hardware: named devices in racks, cables port to port, and the bill of materials."""

from collections import Counter
from decimal import Decimal
from functools import cache, partial
from itertools import cycle
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate, bought
from fabricsearch.fabric.floor import STEPS_PER_M, Floor
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.old_pricing.assemblies import Stocked
from fabricsearch.fabric.old_pricing.packing import OldLayout
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.positions import leaf_order
from fabricsearch.fabric.pricing.assemblies import Medium, Plug, rung
from fabricsearch.fabric.pricing.cages import Upgrades
from fabricsearch.fabric.pricing.catalogue import (
    MONEY_UNITS,
    POWER_UNITS,
    Catalogue,
    Kind,
    Part,
    PartKey,
    Ports,
)
from fabricsearch.fabric.pricing.deliveries import Wanted
from fabricsearch.fabric.pricing.devices import tally_ports
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.mixing import Choice, Mix
from fabricsearch.fabric.pricing.packing import Seat, seats_of
from fabricsearch.fabric.pricing.purchase import items_of, nic_models, switch_models
from fabricsearch.fabric.pricing.seating import Seating, seating, single_links
from fabricsearch.fabric.pricing.terms import Item, Status, amounts_of_order, order_of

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


class Socket(NamedTuple):
    """Where a link enters a device: its cage, from 0, its lane if that splits, and its module."""

    cage: int
    lane: int | None
    module: str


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
    """The part that a discount is on. None if it is on the whole order."""


class Installation(NamedTuple):
    """`devices[n]` is node n of the graph, and `cables` follow the graph's rows.

    The totals of `lines` add up exactly to the cost.
    """

    devices: list[Device]
    cables: list[Link]
    lines: list[Line]
    protocol: str | None
    """That of every switch, if the catalogue names one."""
    orders: tuple[list[Line], ...] = ()
    """If the cluster has phases, each one's share of the `lines`."""
    notes: tuple[str, ...] = ()
    """What is wrong with it. Only an earlier release's order can have any."""


def install(candidate: Candidate, campaign: Campaign) -> Installation:
    """Everything that an order and its installers need. It depends on the wiring alone."""
    compact, graph = candidate.wiring.compact, candidate.wiring.graph
    offered = Catalogue(campaign := campaign.for_offer(candidate.wiring.offer))
    of_gpus, of_switches = tally_ports(compact, offered)
    if rollout := candidate.rollout:
        plan, parts = rollout.plan, rollout.purchase
    else:
        plan, parts, _ = bought(compact, of_gpus, of_switches, offered, campaign)
    floor, (catalogue, upgrades, *_, mix, outfit) = offered.floor, parts
    gpu_kinds = of_gpus.kind.reshape(-1, compact.server_gpus)[compact.servers.class_of].ravel()
    ports = [of_gpus.ports[kind] for kind in gpu_kinds.tolist()]
    ports += [of_switches.ports[kind] for kind in of_switches.kind.tolist()]
    tiers = np.append(np.zeros(graph.gpus, np.int32), compact.tier)
    node = np.append(
        np.arange(graph.gpus) // floor.gpus_per_rack, floor.racks + np.arange(graph.switches)
    )
    below, (kinds, kind) = ports[: graph.gpus], switch_models(parts, of_switches)
    cards = nic_models(parts, of_gpus)
    nics = mix.devices("nic", below) if mix else [cards[each] for each in gpu_kinds.tolist()]
    switches: list[Choice] = [(kinds[each],) for each in kind.tolist()]
    models = [tuple(part.name for part in own) for own in nics + switches]
    rows, columns = (each[node].tolist() for each in plan.places)
    places = map(cache(partial(_place, floor)), rows, columns)
    racks = map(cache(partial(_rack_name, floor)), rows, columns)
    phase = rollout.schedule.of_trunk + 1 if rollout else np.zeros_like(plan.steps)
    runs = _runs(graph, node, plan, upgrades, catalogue, phase)
    devices = list(map(Device, _device_names(tiers), tiers.tolist(), racks, models, ports, places))
    if outfit:
        items = items_of(outfit, Wanted(compact, plan, of_gpus, of_switches), catalogue, mix)
        ends = _assembled_ends(outfit, runs, len(devices))
    else:
        cables = _cables(runs, catalogue, mix)
        items = [
            *_device_items("switch", Counter(switch for [switch] in switches)),
            *_device_items("nic", Counter(card for cards in nics for card in cards)),
            *_cable_items(runs, cables),
        ]
        lanes = [catalogue.cages[switch.name].lanes for [switch] in switches]
        ends = _cabled_ends([cable.name for cable in cables], runs, graph.gpus, lanes)
    links = _links(compact.gpus, leaf_order(compact, catalogue.pairs_by_position), runs, ends)
    _lay_on_routes(links, floor.grid.hall[plan.places.row[node]], runs, floor)
    if not rollout:
        lines = _lines(order_of(items, catalogue), catalogue)
        return Installation(devices, links, lines, catalogue.protocol, notes=ends.notes)
    orders = tuple(_lines(order.items, catalogue) for order in rollout.orders)
    return Installation(
        devices, links, _lines(rollout.items, catalogue), catalogue.protocol, orders, ends.notes
    )


def _device_names(tiers: Integers) -> list[str]:
    """`gpu0`, `gpu1`, ... and then `leaf001`, `spine001`, ... by tier."""
    gpus, *sizes = np.bincount(tiers).tolist()
    names = [f"gpu{rank}" for rank in range(gpus)]
    for role, size in zip(_ROLES[1:], sizes, strict=False):
        names += [f"{role}{number:0{max(3, len(str(size)))}}" for number in range(1, size + 1)]
    return names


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


class _Runs(NamedTuple):
    """Every single link, which takes the cable that is cheapest at `reach` half metres."""

    a: Integers
    b: Integers
    gbps: Integers
    steps: Integers
    reach: Integers
    trunk: Integers
    phase: Integers


def _runs(
    graph: Graph,
    node: Integers,
    plan: Plan,
    upgrades: Upgrades | None,
    catalogue: Catalogue,
    phase: Integers,
) -> _Runs:
    """`node` has each of the graph's nodes as the trunks number it."""
    trunks, shape = plan.trunks, (len(plan.places.row),) * 2 + (len(catalogue.speeds),)
    names = np.ravel_multi_index((trunks.low, trunks.high, trunks.speed), shape)
    speed, by_name = np.searchsorted(catalogue.speeds, graph.gbps), np.argsort(names, kind="stable")
    wanted = np.ravel_multi_index((node[graph.a], node[graph.b], speed), shape)
    row = np.repeat(np.arange(len(graph.a)), graph.links)
    trunk = by_name[np.searchsorted(names, wanted, sorter=by_name)][row]
    reach = plan.steps[trunk]
    if upgrades and (hosts := upgrades.hosts):
        links = hosts.trunks.links
        reach = np.repeat(hosts.trunks.steps, links)
        reach[(np.cumsum(links) - links)[upgrades.trunk] + upgrades.link] = upgrades.reach
        reach = reach[hosts.graph_order()[0]]
    elif upgrades:
        first_link = np.cumsum(trunks.links) - trunks.links
        link = np.argsort(trunk, kind="stable")[first_link[upgrades.trunk] + upgrades.link]
        # A row's upgraded links are its last.
        reach[2 * np.cumsum(graph.links)[row[link]] - graph.links[row[link]] - 1 - link] = (
            upgrades.reach
        )
    return _Runs(
        graph.a[row], graph.b[row], graph.gbps[row], plan.steps[trunk], reach, trunk, phase[trunk]
    )


def _lay_on_routes(links: list[Link], hall: Integers, runs: _Runs, floor: Floor) -> None:
    turns = {pair: cycle(ways) for pair, ways in floor.routes.ways.items()}
    for index in np.flatnonzero(hall[runs.a] != hall[runs.b]).tolist():
        a, b = hall[links[index].a], hall[links[index].b]
        way = next(turns[min(a, b), max(a, b)])[:: 1 if a < b else -1]
        links[index] = links[index]._replace(halls=tuple(floor.halls[each].name for each in way))


def _cables(runs: _Runs, catalogue: Catalogue, mix: Mix | None) -> list[Part]:
    mixed = mix.cables(runs.trunk, runs.gbps, runs.steps) if mix else {}
    usual = map(catalogue.cable_for, runs.gbps.tolist(), runs.reach.tolist())
    return [mixed.get(link, cable) for link, cable in enumerate(usual)]


class _Ends(NamedTuple):
    """Each link's cable or fibre. Then, for every `a` end and every `b` end, its seat and place."""

    cables: list[str]
    seats: list[Seat]
    seat: Integers
    seating: Seating
    notes: tuple[str, ...] = ()


def _cabled_ends(cables: list[str], runs: _Runs, gpus: int, lanes: list[dict[int, int]]) -> _Ends:
    device, peer = np.append(runs.a, runs.b), np.append(runs.b, runs.a)
    kinds: dict[tuple[int, str, int], int] = {}
    seat = [
        kinds.setdefault((gbps, name, 1 if node < gpus else lanes[node - gpus][gbps]), len(kinds))
        for node, gbps, name in zip(
            device.tolist(), runs.gbps.tolist() * 2, cables * 2, strict=True
        )
    ]
    seats = [Seat(Plug(Medium(*kind[:2], True), (), kind[2], 1, 0), 1, 0, 0) for kind in kinds]
    return _Ends(
        cables,
        seats,
        np.array(seat),
        seating(device, peer, seats, np.array(seat), np.tile(runs.phase, 2)),
    )


def _assembled_ends(outfit: Outfit, runs: _Runs, nodes: int) -> _Ends:
    assemblies, (assembly, host_cage) = outfit.cabling.assemblies, single_links(outfit, runs.trunk)
    device, peer = np.append(runs.a, runs.b), np.append(runs.b, runs.a)
    device[: len(host_cage)] = nodes + host_cage
    seats = [seat for each in assemblies for seat in seats_of(each)]
    seat = np.append(2 * assembly, 2 * assembly + 1)
    phase = np.tile(runs.phase, 2)
    if isinstance(assemblies[0], Stocked):
        listed = OldLayout(frozenset(assemblies)).listed(outfit, assembly, device, peer, phase)
        return _Ends(listed.names, seats, seat, listed.seating, listed.notes)
    seated = seating(device, peer, seats, seat, phase)
    return _Ends([assemblies[each].part.name for each in assembly.tolist()], seats, seat, seated)


def _links(gpus: int, of_leaf: Integers, runs: _Runs, ends: _Ends) -> list[Link]:
    @cache
    def socket(seat: int, cage: int, lane: int, reach: int) -> Socket:
        _, modules, connectors, width, _ = ends.seats[seat].plug
        module = rung(modules, reach)[0].name if modules else ""
        return Socket(cage, lane if connectors * width > 1 else None, module)

    (a, b, gbps, steps, *_), (cage, lane, reach) = runs, ends.seating
    a_port, b_port = _port_numbers(gpus, of_leaf, runs, cage * (lane.max() + 1) + lane)
    sockets = list(map(socket, *(column.tolist() for column in (ends.seat, cage, lane, reach))))
    media = [ends.seats[seat].plug.medium for seat in ends.seat[: len(a)].tolist()]
    columns = (column.tolist() for column in (a, a_port, b, b_port, gbps))
    lengths = map(_metres, steps.tolist())
    both = sockets, sockets[len(a) :]
    return list(map(Link, *columns, ends.cables, lengths, media, *both, runs.phase.tolist()))


def _port_numbers(gpus: int, of_leaf: Integers, runs: _Runs, lane: Integers) -> list[Integers]:
    """A switch's ports go by their cages' lanes, and a GPU's by their `positions`."""
    device, peer = np.concatenate((runs.a, runs.b)), np.concatenate((runs.b, runs.a))
    of_node = np.append(np.zeros(gpus, np.int32), of_leaf)
    kind = np.where(device < gpus, of_node[peer], lane)
    order = np.lexsort((peer, kind, np.tile(runs.gbps, 2), device))
    port = np.empty_like(order)
    port[order] = np.arange(len(order)) - np.searchsorted(device[order], device[order]) + 1
    return np.split(port, 2)


def _metres(steps: int) -> int | float:
    return steps / STEPS_PER_M if steps % STEPS_PER_M else steps // STEPS_PER_M


def _device_items(kind: Kind, parts: Counter[Part]) -> list[Item]:
    return [Item(kind, part, quantity) for part, quantity in sorted(parts.items())]


def _cable_items(runs: _Runs, parts: list[Part]) -> list[Item]:
    """By speed and length, with the upgraded ones last."""
    columns = runs.reach != runs.steps, runs.gbps, runs.steps, runs.reach
    counts = Counter(zip(*(column.tolist() for column in columns), parts, strict=True))
    cables: Counter[tuple[Part, int]] = Counter()
    for (_, _, length, _, part), quantity in sorted(counts.items()):
        cables[part, length if part.cost_per_step else 0] += quantity
    return [Item("cable", part, quantity, length) for (part, length), quantity in cables.items()]


def _lines(items: list[Item], catalogue: Catalogue) -> list[Line]:
    lines = []
    for item in items:
        kind, part, quantity, steps, status, key = item
        amounts = Decimal(quantity), _money(item.unit_price), _money(item.unit_price * quantity)
        sku = product.sku if (product := catalogue.products.get((kind, part.name))) else None
        lines.append(Line(kind, part.name, *amounts, _metres(steps) or None, sku, status, key))
    milliwatts = amounts_of_order(items, catalogue).milliwatts
    if total := milliwatts * catalogue.cost_per_milliwatt:
        per_watt = _money(catalogue.cost_per_milliwatt * POWER_UNITS)
        lines.append(
            Line("power", "watts", Decimal(milliwatts) / POWER_UNITS, per_watt, _money(total))
        )
    return lines


def _money(units: int) -> Decimal:
    return Decimal(units) / MONEY_UNITS
