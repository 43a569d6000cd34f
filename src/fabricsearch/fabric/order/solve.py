"""Choose the parts of a wiring's order."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric.assemble import Candidate, bought
from fabricsearch.fabric.floor import Places
from fabricsearch.fabric.graph import Graph, Integers, components
from fabricsearch.fabric.order.record import Ends, Links, Order
from fabricsearch.fabric.placing import Plan
from fabricsearch.fabric.pricing.assemblies import Medium, Plug, rung
from fabricsearch.fabric.pricing.cages import Upgrades
from fabricsearch.fabric.pricing.catalogue import Catalogue, Kind, Part
from fabricsearch.fabric.pricing.deliveries import Wanted
from fabricsearch.fabric.pricing.devices import tally_ports
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.mixing import Mix
from fabricsearch.fabric.pricing.packing import Seat, seats_of
from fabricsearch.fabric.pricing.purchase import items_of, nic_models, switch_models
from fabricsearch.fabric.pricing.seating import Seating, seating, single_links
from fabricsearch.fabric.pricing.terms import Item, amounts_of_order, order_of


def solve_order(candidate: Candidate, catalogue: Catalogue, campaign: Campaign) -> Order:
    """The cheapest order that is found, for one offer's campaign and its catalogue.

    It keeps the candidate's halls and moves of cables, on which scores depend.
    """
    compact, graph, floor = candidate.wiring.compact, candidate.wiring.graph, catalogue.floor
    of_gpus, of_switches = tally_ports(compact, catalogue)
    if rollout := candidate.rollout:
        plan, parts = rollout.plan, rollout.purchase
    else:
        plan, parts, _ = bought(compact, of_gpus, of_switches, catalogue, campaign)
    catalogue, upgrades, *_, mix, outfit = parts
    gpu_kinds = of_gpus.kind.reshape(-1, compact.server_gpus)[compact.servers.class_of].ravel()
    node = np.append(
        np.arange(graph.gpus) // floor.gpus_per_rack, floor.racks + np.arange(graph.switches)
    )
    (kinds, kind), cards = switch_models(parts, of_switches), nic_models(parts, of_gpus)
    nics = [cards[each] for each in gpu_kinds.tolist()]
    if mix:
        nics = mix.devices("nic", [of_gpus.ports[each] for each in gpu_kinds.tolist()])
    switches = [kinds[each] for each in kind.tolist()]
    phase = rollout.schedule.of_trunk if rollout else np.zeros_like(plan.steps)
    runs = _runs(graph, node, plan, upgrades, catalogue, phase)
    if outfit:
        items = items_of(outfit, Wanted(compact, plan, of_gpus, of_switches), catalogue, mix)
        seated = _assembled_ends(outfit, runs, len(node))
    else:
        cables = _cables(runs, catalogue, mix)
        items = [
            *_device_items("switch", Counter(switches)),
            *_device_items("nic", Counter(card for cards in nics for card in cards)),
            *_cable_items(runs, cables),
        ]
        lanes = [catalogue.cages[switch.name].lanes for switch in switches]
        seated = _cabled_ends([cable.name for cable in cables], runs, graph.gpus, lanes)
    orders = [each.items for each in rollout.orders] if rollout else [order_of(items, catalogue)]
    cost = sum(amounts_of_order(each, catalogue).cost for each in orders)
    home = rollout.schedule.home if rollout else np.arange(graph.switches)[None]
    return Order(
        catalogue.protocol,
        Places(*(each[floor.racks :] for each in plan.places)),
        [switch.name for switch in switches],
        [tuple(card.name for card in cards) for cards in nics],
        *_columns(runs, seated, graph.gpus, catalogue),
        rollout.schedule.bought() if rollout else np.zeros(graph.switches, np.int32),
        home,
        orders,
        cost,
        floor=0,
        is_optimal=False,
    )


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
    holder: Integers
    """Its switch, or its host's cage."""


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
    seated = seating(device, peer, seats, np.array(seat), np.tile(runs.phase, 2))
    return _Ends(cables, seats, np.array(seat), seated, device)


def _assembled_ends(outfit: Outfit, runs: _Runs, nodes: int) -> _Ends:
    assemblies, (assembly, host_cage) = outfit.cabling.assemblies, single_links(outfit, runs.trunk)
    device, peer = np.append(runs.a, runs.b), np.append(runs.b, runs.a)
    device[: len(host_cage)] = nodes + host_cage
    seats = [seat for each in assemblies for seat in seats_of(each)]
    seat = np.append(2 * assembly, 2 * assembly + 1)
    seated = seating(device, peer, seats, seat, np.tile(runs.phase, 2))
    fibres = [assemblies[each].part.name for each in assembly.tolist()]
    return _Ends(fibres, seats, seat, seated, device)


def _columns(
    runs: _Runs, ends: _Ends, gpus: int, catalogue: Catalogue
) -> tuple[list[str], Links, Ends]:
    """Links whose connectors meet are in one assembly."""
    (cage, lane, reach), plugs, names = ends.seating, [s.plug for s in ends.seats], {"": -1}
    part = np.array([names.setdefault(name, len(names) - 1) for name in ends.cables])
    kinds, kind = np.unique([ends.seat, reach], axis=1, return_inverse=True)
    modules = (
        plugs[seat].modules and rung(plugs[seat].modules, at)[0].name for seat, at in kinds.T
    )
    module = np.take([names.setdefault(name or "", len(names) - 1) for name in modules], kind)
    shapes = [(each.connectors, each.width, each.medium.is_cable) for each in plugs]
    connectors, width, is_cable = np.array(shapes)[ends.seat].T
    connector = np.where(is_cable, 0, lane // width)
    _, unit = np.unique([ends.holder, cage, connector], axis=1, return_inverse=True)
    assembly = components(unit.max() + 1, *np.split(unit, 2))[unit]
    sides = {fibre.name: fibre.ends for _, fibre in catalogue.fibres}
    near, far = np.tile(np.array([sides.get(name, (1, 1)) for name in ends.cables]).T, 2)
    side = np.where(near == far, np.arange(len(unit)) >= len(part), width != far)
    legs, leg = np.unique([assembly, side, unit], axis=1, return_inverse=True)
    leg += near * side - np.searchsorted(2 * legs[0] + legs[1], 2 * assembly + side)
    cage = np.where(np.append(runs.a, runs.b) < gpus, 0, cage)
    lane = np.where(connectors * width > 1, lane, -1)
    columns = module, cage, lane, connector, np.where(is_cable, -1, leg)
    links = Links(part, runs.steps, runs.phase, np.where(is_cable, -1, assembly)[: len(part)])
    return [*names][1:], links, Ends(*(each.reshape(2, -1) for each in columns))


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
