"""Seat every end of an order's links in its cage and connector, and every leg of its assemblies.

It goes by the quote's own lines, and shares no code with the pricing that chose the parts.
"""

from collections import Counter, defaultdict
from math import lcm
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Hardware
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.parts import Module, Nic, Switch
from fabricsearch.fabric.canonical import Wiring
from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.order.columns import Grouped, grouped, require, tallied
from fabricsearch.fabric.order.ports import port_numbers, single_links
from fabricsearch.fabric.order.record import Order
from fabricsearch.fabric.shape import ceil_div


class Seated(NamedTuple):
    """A column has every link's end at `a`, and then every end at `b`."""

    node: Integers
    cages: Grouped
    assemblies: Grouped
    """Of links. All the cables make one group."""


def seat(order: Order, wiring: Wiring, campaign: Campaign, quote: Hardware) -> Seated:
    """Raises FaultyOrder unless each link can be plugged in as the order says."""
    (a, b, speed), gpus, ends = single_links(wiring.graph), wiring.graph.gpus, order.ends
    node, gbps = np.append(a, b), np.tile(speed, 2)
    model = np.append(np.zeros(gpus, np.int64), models_of(order, quote))[node]
    holder, cage, in_gpu = node.copy(), ends.cage.flatten(), np.flatnonzero(node < gpus)
    port = port_numbers(wiring, order, campaign).ravel()[in_gpu] - 1
    card, holder[in_gpu], cage[in_gpu] = _host_cages(
        order, campaign, quote, node[in_gpu], port, gbps[in_gpu]
    )
    model[in_gpu] = len(quote.switches) + card
    cages = grouped(holder, model, cage)
    _check_switches(
        quote, node, model, gbps, cage, ends.lane.ravel(), cages, np.flatnonzero(node >= gpus)
    )
    reach, medium = _reach_and_media(order, quote, speed)
    module, connector = ends.module.ravel(), ends.connector.ravel()
    require(cages.agree(gbps), "a cage has links of two speeds")
    require(cages.agree(medium), "a cage has two models of cable, or two kinds of fibre")
    require(cages.agree(module), "a cage has two modules")
    connectors = grouped(cages.of, connector)
    fullest = cages.most(connectors.size()[connectors.of])
    loads = cages.size(), cages.most(connector), fullest, cages.most(reach)
    kinds = (each[cages.first] for each in (model, gbps, medium, module))
    devices: list[Switch | Nic] = [*quote.switches, *quote.nics]
    for device, *held, _ in tallied(*kinds, *loads):
        _check_cage(order, quote, devices[device], _Cage(*held))
    return Seated(node, cages, _check_assemblies(order, quote, connectors))


def models_of(order: Order, quote: Hardware) -> Integers:
    """Each switch's place among the quote's."""
    places = {switch.name: place for place, switch in enumerate(quote.switches)}
    require(places.keys() >= set(order.switches), "a switch is not on offer in its protocol")
    return np.array([places[name] for name in order.switches])


def cages_in(switch: Switch) -> int:
    return switch.cages or min(switch.ports.values())


def _host_cages(
    order: Order, campaign: Campaign, quote: Hardware, gpu: Integers, port: Integers, gbps: Integers
) -> tuple[Integers, Integers, Integers]:
    """For each port of a GPU: its NIC's model, the first GPU that shares its cage, and that cage.

    A GPU's ports of one speed fill its cards of that speed in turn.
    """
    nics, sets = {nic.name: nic for nic in quote.nics}, dict[tuple[str, ...], int]()
    cards_of = np.array([sets.setdefault(cards, len(sets)) for cards in order.nics])
    require(nics.keys() >= {name for cards in sets for name in cards}, "a NIC is not on offer")
    require(max(map(len, sets)) <= campaign.limits.max_nics_per_gpu, "a GPU has too many NICs")
    speeds = grouped(gpu, gbps)
    turn = port - speeds.least(port)[speeds.of]
    alike, rows, every_set = grouped(cards_of[gpu], gbps, turn), [], list(sets)
    for at in alike.first.tolist():
        ports, earlier = [], Counter[str]()
        for nic in (nics[name] for name in every_set[cards_of[gpu[at]]]):
            if nic.gbps == gbps[at]:
                (sharing, lanes), model = _cage_of(nic, quote), quote.nics.index(nic)
                ports += [
                    (model, sharing, earlier[nic.name] + n // lanes) for n in range(nic.ports)
                ]
                earlier[nic.name] += ceil_div(nic.ports, lanes)
        require(turn[at] < len(ports), f"gpu{gpu[at]} has too few ports of {gbps[at]}G")
        rows.append(ports[turn[at]])
    model_of, shared_by, cage = np.array(rows)[alike.of].T
    return model_of, gpu - gpu % campaign.cluster.gpus_per_server % shared_by, cage


def _cage_of(nic: Nic, quote: Hardware) -> tuple[int, int]:
    """The GPUs that share one of a NIC's cages, and the ports that each has in it."""
    own = [module for module in quote.modules if module.goes_in(nic) and nic.gbps in module.ports]
    gpus = own[0].gpus_per_cage if own else 1
    if own and not nic.cages:
        return gpus, max(1, max(module.ports[nic.gbps] for module in own) // gpus)
    return gpus, ceil_div(nic.ports, nic.cages or 1)


def _check_switches(
    quote: Hardware,
    node: Integers,
    model: Integers,
    gbps: Integers,
    cage: Integers,
    lane: Integers,
    cages: Grouped,
    in_switch: Integers,
) -> None:
    lanes = grouped(cages.of[in_switch], lane[in_switch])
    require(lanes.size() == 1, "two links have one port of a switch")
    node, model, gbps, cage, lane = (each[in_switch] for each in (node, model, gbps, cage, lane))
    ports, whole = grouped(node, gbps), lcm(*(n for s in quote.switches for n in s.ports.values()))
    columns = node[ports.first], model[ports.first], gbps[ports.first], ports.size()
    lasts = ports.most(cage), ports.most(np.maximum(lane, cages.size()[cages.of][in_switch] - 1))
    rows = zip(*(each.tolist() for each in (*columns, *lasts)), strict=True)
    shares, sizes = defaultdict[int, int](int), [*map(cages_in, quote.switches)]
    for switch, own, speed, links, last_cage, last_lane in rows:
        name, most = (each := quote.switches[own]).name, each.ports.get(speed, 0)
        if last_cage >= sizes[own] or last_lane >= ceil_div(most, sizes[own]):
            require(False, f"{name!r} has no lane {last_lane} of {speed}G in cage {last_cage + 1}")
        shares[switch] += links * whole // most
    require(max(shares.values()) <= whole, "a switch has too few ports")


def _reach_and_media(order: Order, quote: Hardware, gbps: Integers) -> tuple[Integers, Integers]:
    """For each end, how far its optics must reach, and its cable or the first like fibre.

    That is a place among the quote's cables, which its fibres follow.
    """
    (part, steps, _, assembly), rows = order.links, []
    kinds, cables = grouped(part, assembly.clip(max=0), gbps), [each.name for each in quote.cables]
    split = {cable.name for cable in quote.cables if cable.ends}
    fibres, media = [each.name for each in quote.fibres], [each.medium for each in quote.fibres]
    for at, longest in zip(kinds.first.tolist(), kinds.most(steps).tolist(), strict=True):
        name = order.names[part[at]]
        require(name not in split or assembly[at] >= 0, f"{name!r} is laid without its ends")
        is_cable = assembly[at] < 0 or name in split
        require(name in (cables if is_cable else fibres), f"{name!r} is not on offer")
        if is_cable:
            cable = quote.cables[medium := cables.index(name)]
            require(cable.gbps == gbps[at], f"{name!r} is no cable of {gbps[at]}G")
            metres = cable.max_m
        else:
            fibre = quote.fibres[fibres.index(name)]
            metres, medium = fibre.metres, len(cables) + media.index(fibre.medium)
        require(longest <= metres * STEPS_PER_M, f"{name!r} is too short")
        rows.append((int(metres * STEPS_PER_M), medium))
    reach, media_of = np.tile(np.array(rows)[kinds.of].T, 2)
    return reach, media_of


class _Cage(NamedTuple):
    gbps: int
    medium: int
    module: int
    links: int
    last_connector: int
    fullest_connector: int
    reach: int


def _check_cage(order: Order, quote: Hardware, device: Switch | Nic, cage: _Cage) -> None:
    modules = [module for module in quote.modules if module.goes_in(device)]
    built_in = [module for module in modules if module.built_in]
    if cage.medium < len(quote.cables):
        require(cage.module < 0 and not built_in, f"a cable is in optics of {device.name!r}")
        if (cable := quote.cables[cage.medium]).ends:
            is_one = cage.last_connector == 0 and cage.links <= cable.links
            require(is_one, f"a cage of {device.name!r} has two plugs of {cable.name!r}")
        return
    if cage.module >= 0:
        require(not built_in, f"{device.name!r} takes no module")
        modules = [module for module in modules if module.name == order.names[cage.module]]
    medium = quote.fibres[cage.medium - len(quote.cables)].medium

    def carries(module: Module) -> bool:
        ports = module.ports.get(cage.gbps, 0)
        connectors = min(module.connectors or ports, ports)
        return (
            module.medium == medium
            and module.max_m * STEPS_PER_M >= cage.reach
            and cage.last_connector < connectors
            and cage.fullest_connector <= ports // connectors
        )

    require(
        any(map(carries, modules if cage.module >= 0 else built_in)),
        f"the optics in a cage of {device.name!r} do not carry its {cage.links} x {cage.gbps}G"
        f" over {cage.reach / STEPS_PER_M:g} m of {medium}",
    )


def _check_assemblies(order: Order, quote: Hardware, connectors: Grouped) -> Grouped:
    """A shuffle is made to order, so any two legs on opposite sides may be joined."""
    part, _, _, assembly = order.links
    assemblies, is_fibre = grouped(assembly), assembly >= 0
    require(grouped(assembly[is_fibre]).agree(part[is_fibre]), "an assembly is of two parts")
    sides = {fibre.name: fibre.ends for fibre in quote.fibres}
    sides |= {cable.name: cable.ends for cable in quote.cables if cable.ends}
    near, far = np.array([sides.get(name, (0, 0)) for name in order.names])[part[is_fibre]].T
    leg, plugged = order.ends.leg[:, is_fibre], connectors.of.reshape(2, -1)[:, is_fibre].ravel()
    require((leg >= 0) & (leg < near + far), "an assembly has too few legs")
    require((is_near := leg < near).sum(axis=0) == 1, "a link joins two legs of one side")
    legs = grouped(np.tile(assembly[is_fibre], 2), leg.ravel())
    require(legs.agree(plugged), "a leg is plugged into two connectors")
    require(grouped(plugged).agree(legs.of), "two legs are plugged into one connector")
    is_straight, links = near + far == 2, legs.size()[legs.of].reshape(2, -1)
    require(is_straight | (links <= np.where(is_near, far, near)), "a leg has too many links")
    return assemblies
