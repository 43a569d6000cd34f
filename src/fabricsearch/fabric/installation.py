"""A wiring as hardware: named devices in racks, cables port to port, and the bill of materials."""

from collections import Counter
from decimal import Decimal
from typing import Literal, NamedTuple

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate
from fabricsearch.fabric.floor import STEPS_PER_M, Floor, floor_of
from fabricsearch.fabric.graph import Graph, Integers
from fabricsearch.fabric.placing import Plan, place
from fabricsearch.fabric.positions import leaf_order
from fabricsearch.fabric.pricing.cages import Upgrades
from fabricsearch.fabric.pricing.catalogue import MONEY_UNITS, POWER_UNITS, Catalogue, Part, Ports
from fabricsearch.fabric.pricing.devices import tally_ports
from fabricsearch.fabric.pricing.mixing import Choice, Mix
from fabricsearch.fabric.pricing.purchase import purchase
from fabricsearch.fabric.trunks import trunks_of

Kind = Literal["switch", "nic", "cable", "power"]

_ROLES = ("gpu", "leaf", "spine", "core", "super")


class Device(NamedTuple):
    """A GPU (tier 0), whose `parts` are its NICs, or a switch, whose one part is its model."""

    name: str
    tier: int
    rack: str
    parts: tuple[str, ...]
    ports: Ports


class Link(NamedTuple):
    """One cable. `a` and `b` are nodes of the graph, and each device's ports count from 1."""

    a: int
    a_port: int
    b: int
    b_port: int
    gbps: int
    cable: str
    length_m: int | float


class Line(NamedTuple):
    """A line of the bill of materials. A cable priced by the metre has one for each length."""

    kind: Kind
    name: str
    quantity: Decimal
    unit_price: Decimal
    total: Decimal
    length_m: int | float | None = None


class Installation(NamedTuple):
    """`devices[n]` is node n of the graph, and `cables` follow the graph's rows.

    The totals of `lines` add up exactly to the cost.
    """

    devices: list[Device]
    cables: list[Link]
    lines: list[Line]
    protocol: str | None
    """That of every switch, if the catalogue names one."""


def install(candidate: Candidate, campaign: Campaign) -> Installation:
    """Everything that an order and its installers need. It depends on the wiring alone."""
    compact, graph = candidate.wiring.compact, candidate.wiring.graph
    floor, offered = floor_of(campaign.cluster), Catalogue(campaign)
    plan = place(trunks_of(compact, floor.gpus_per_rack, offered.speeds), compact.tier, floor)
    of_gpus, of_switches = tally_ports(compact, offered)
    catalogue, upgrades, *_, mix = purchase(
        plan, int(compact.tier.max()), of_gpus, of_switches, offered, campaign.limits
    )
    gpu_kinds = of_gpus.kind.reshape(-1, compact.server_gpus)[compact.servers.class_of].ravel()
    ports = [of_gpus.ports[kind] for kind in gpu_kinds.tolist()]
    ports += [of_switches.ports[kind] for kind in of_switches.kind.tolist()]
    tiers = np.append(np.zeros(graph.gpus, np.int32), compact.tier)
    node = np.append(
        np.arange(graph.gpus) // floor.gpus_per_rack, floor.racks + np.arange(graph.switches)
    )
    below, above = ports[: graph.gpus], ports[graph.gpus :]
    nics = [catalogue.nics_for(each) for each in below]
    switches: list[Choice] = [(catalogue.switch_for(each),) for each in above]
    if mix:
        nics, switches = mix.devices("nic", below), mix.devices("switch", above)
    models = [tuple(part.name for part in parts) for parts in nics + switches]
    places = zip(*(each[node].tolist() for each in plan.places), strict=True)
    racks = [_rack_name(row, column, floor) for row, column in places]
    runs = _runs(graph, node, plan, upgrades, catalogue)
    cables = _cables(runs, catalogue, mix)
    devices = list(map(Device, _device_names(tiers), tiers.tolist(), racks, models, ports))
    orders = [
        *_device_orders("switch", Counter(switch for [switch] in switches)),
        *_device_orders("nic", Counter(card for cards in nics for card in cards)),
        *_cable_orders(runs, cables),
    ]
    of_leaf = leaf_order(compact, campaign.cluster.port_pairing == "position")
    links = _links(compact.gpus, of_leaf, runs, [cable.name for cable in cables])
    return Installation(devices, links, _lines(orders, catalogue), catalogue.protocol)


def _device_names(tiers: Integers) -> list[str]:
    """`gpu0`, `gpu1`, ... and then `leaf001`, `spine001`, ... by tier."""
    gpus, *sizes = np.bincount(tiers).tolist()
    names = [f"gpu{rank}" for rank in range(gpus)]
    for role, size in zip(_ROLES[1:], sizes, strict=False):
        names += [f"{role}{number:0{max(3, len(str(size)))}}" for number in range(1, size + 1)]
    return names


def _rack_name(row: int, column: int, floor: Floor) -> str:
    """`row01-rack01` for servers; `row01-west01` and `row01-east01` outward from the row's ends."""
    if column < 0:
        return f"row{row + 1:02}-west{-column:02}"
    if column >= floor.racks_per_row:
        return f"row{row + 1:02}-east{column - floor.racks_per_row + 1:02}"
    return f"row{row + 1:02}-rack{column + 1:02}"


class _Runs(NamedTuple):
    """Every single link, which takes the cable that is cheapest at `reach` half metres."""

    a: Integers
    b: Integers
    gbps: Integers
    steps: Integers
    reach: Integers
    trunk: Integers


def _runs(
    graph: Graph, node: Integers, plan: Plan, upgrades: Upgrades | None, catalogue: Catalogue
) -> _Runs:
    """`node` has each of the graph's nodes as the trunks number it."""
    trunks, shape = plan.trunks, (len(plan.places.row),) * 2 + (len(catalogue.speeds),)
    names = np.ravel_multi_index((trunks.low, trunks.high, trunks.speed), shape)
    speed, by_name = np.searchsorted(catalogue.speeds, graph.gbps), np.argsort(names, kind="stable")
    wanted = np.ravel_multi_index((node[graph.a], node[graph.b], speed), shape)
    row = np.repeat(np.arange(len(graph.a)), graph.links)
    trunk = by_name[np.searchsorted(names, wanted, sorter=by_name)][row]
    reach = plan.steps[trunk]
    if upgrades:
        first_link = np.cumsum(trunks.links) - trunks.links
        link = np.argsort(trunk, kind="stable")[first_link[upgrades.trunk] + upgrades.link]
        # A row's upgraded links are its last.
        reach[2 * np.cumsum(graph.links)[row[link]] - graph.links[row[link]] - 1 - link] = (
            upgrades.reach
        )
    return _Runs(graph.a[row], graph.b[row], graph.gbps[row], plan.steps[trunk], reach, trunk)


def _cables(runs: _Runs, catalogue: Catalogue, mix: Mix | None) -> list[Part]:
    mixed = mix.cables(runs.trunk, runs.gbps, runs.steps) if mix else {}
    usual = map(catalogue.cable_for, runs.gbps.tolist(), runs.reach.tolist())
    return [mixed.get(link, cable) for link, cable in enumerate(usual)]


def _links(gpus: int, of_leaf: Integers, runs: _Runs, cables: list[str]) -> list[Link]:
    a, b, gbps, steps, *_ = runs
    a_port, b_port = _port_numbers(gpus, of_leaf, runs, np.unique(cables, return_inverse=True)[1])
    columns = (column.tolist() for column in (a, a_port, b, b_port, gbps))
    return list(map(Link, *columns, cables, map(_metres, steps.tolist())))


def _port_numbers(gpus: int, of_leaf: Integers, runs: _Runs, cable: Integers) -> list[Integers]:
    """A switch's ports go by speed and cable, so that the lanes of a cage adjoin, then by peer.

    A GPU has no cages, and its ports go by their `positions`.
    """
    device, peer = np.concatenate((runs.a, runs.b)), np.concatenate((runs.b, runs.a))
    of_node = np.append(np.zeros(gpus, np.int32), of_leaf)
    kind = np.where(device < gpus, of_node[peer], np.tile(cable, 2))
    order = np.lexsort((peer, kind, np.tile(runs.gbps, 2), device))
    port = np.empty_like(order)
    port[order] = np.arange(len(order)) - np.searchsorted(device[order], device[order]) + 1
    return np.split(port, 2)


def _metres(steps: int) -> int | float:
    return steps / STEPS_PER_M if steps % STEPS_PER_M else steps // STEPS_PER_M


class _Order(NamedTuple):
    kind: Kind
    part: Part
    quantity: int
    steps: int = 0


def _device_orders(kind: Kind, parts: Counter[Part]) -> list[_Order]:
    return [_Order(kind, part, quantity) for part, quantity in sorted(parts.items())]


def _cable_orders(runs: _Runs, parts: list[Part]) -> list[_Order]:
    """By speed and length, with the upgraded ones last."""
    columns = runs.reach != runs.steps, runs.gbps, runs.steps, runs.reach
    counts = Counter(zip(*(column.tolist() for column in columns), parts, strict=True))
    cables: Counter[tuple[Part, int]] = Counter()
    for (_, _, length, _, part), quantity in sorted(counts.items()):
        cables[part, length if part.cost_per_step else 0] += quantity
    return [_Order("cable", part, quantity, length) for (part, length), quantity in cables.items()]


def _lines(orders: list[_Order], catalogue: Catalogue) -> list[Line]:
    lines = []
    for kind, part, quantity, steps in orders:
        unit = part.price + part.cost_per_step * steps
        amounts = Decimal(quantity), _money(unit), _money(unit * quantity)
        lines.append(Line(kind, part.name, *amounts, _metres(steps) or None))
    milliwatts = sum(order.part.milliwatts * order.quantity for order in orders)
    if total := milliwatts * catalogue.cost_per_milliwatt:
        per_watt = _money(catalogue.cost_per_milliwatt * POWER_UNITS)
        lines.append(
            Line("power", "watts", Decimal(milliwatts) / POWER_UNITS, per_watt, _money(total))
        )
    return lines


def _money(units: int) -> Decimal:
    return Decimal(units) / MONEY_UNITS
