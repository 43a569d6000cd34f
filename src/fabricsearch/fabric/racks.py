"""An installation rack by rack: what each holds and draws, and what its loss cuts off."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.campaign.model import Campaign
from fabricsearch.campaign.site import Route
from fabricsearch.fabric.floor import Size
from fabricsearch.fabric.graph import Integers, components
from fabricsearch.fabric.installation import Installation, Place
from fabricsearch.fabric.pricing.catalogue import POWER_UNITS, Catalogue, from_units


class Rack(NamedTuple):
    """One that holds any GPU or switch."""

    name: str
    hall: str
    row: int
    column: int
    is_network_rack: bool
    """If not, it is for servers, though an early phase may have none in it yet."""
    gpus: int
    switches: dict[int, int]
    """Their nodes, from the top down, and the height of each."""
    room: Size
    watts: int | float
    """Of the fabric: switches, NICs and optics."""
    switch_watts: int | float
    """Of the switches and their optics, which `room` limits."""
    cable_ends: int
    gpus_cut_off: int
    """Those of the servers in other racks that are lost without this one."""


def racks_of(installation: Installation, campaign: Campaign) -> list[Rack]:
    """Hall by hall and row by row, for one offer's campaign. Their watts add up to the bill's."""
    catalogue, devices = Catalogue(campaign), installation.devices
    floor, nodes = catalogue.floor, dict[Place, list[int]]()
    for node, device in sorted(enumerate(devices), key=lambda each: each[1].place):
        nodes.setdefault(device.place, []).append(node)
    rack_of = np.empty(len(devices), np.intp)
    for rack, own in enumerate(nodes.values()):
        rack_of[own] = rack
    a, b = np.array([(link.a, link.b) for link in installation.cables]).T
    ends = np.bincount(rack_of[np.append(a, b)], minlength=len(nodes)).tolist()
    cut_off = _gpus_cut_off(
        rack_of, sum(not device.tier for device in devices), a, b, campaign.cluster
    )
    heights = {model.name: model.height_u or floor.switch_u for _, model in catalogue.switches}
    power, racks = _half_milliwatts(installation, catalogue), []
    for rack, ((row, column, hall, is_network_rack), own) in enumerate(nodes.items()):
        switches = {node: heights[devices[node].parts[0]] for node in own if devices[node].tier}
        watts, switch_watts = (
            from_units(sum(power[node] for node in some), 2 * POWER_UNITS)
            for some in (own, switches)
        )
        room = floor.network_rack if is_network_rack else floor.server_rack
        held = is_network_rack, len(own) - len(switches), switches, room, watts, switch_watts
        racks.append(
            Rack(devices[own[0]].rack, hall, row, column, *held, ends[rack], cut_off.get(rack, 0))
        )
    return racks


def links_on_routes(installation: Installation, campaign: Campaign) -> dict[Route, int]:
    """How many links run along each of the site's routes."""
    links: Counter[frozenset[str]] = Counter()
    for way, count in Counter(link.halls for link in installation.cables).items():
        links.update(dict.fromkeys(map(frozenset, pairwise(way)), count))
    routes = campaign.site.routes if campaign.site else ()
    return {route: links[frozenset(route.between)] for route in routes}


def _half_milliwatts(installation: Installation, catalogue: Catalogue) -> list[int]:
    """Each device's power with its optics. A cable is given half of its own at each plug."""
    switches, nics, modules = (
        {part.name: 2 * part.milliwatts for part, _ in parts}
        for parts in (catalogue.switches, catalogue.nics, catalogue.modules)
    )
    cables = {part.name: part.milliwatts for own in catalogue.cables.values() for part, _ in own}
    cables |= {part.name: part.milliwatts for part, _ in catalogue.splitters}
    devices, plugs = installation.devices, set[tuple[int, str]]()
    power = [sum((switches if d.tier else nics)[name] for name in d.parts) for d in devices]
    cages = dict[tuple[int, int], str]()
    for link in installation.cables:
        for node, socket in (link.a, link.a_socket), (link.b, link.b_socket):
            if link.medium.is_cable:
                power[node] += cables[link.cable] * ((link.assembly, socket.leg) not in plugs)
                plugs.update([(link.assembly, socket.leg)] if link.assembly else [])
            elif socket.module and devices[node].tier:
                cages[node, socket.cage] = socket.module
            elif socket.module and not socket.lane:  # GPUs may share one.
                power[node] += modules[socket.module]
    for (node, _), module in cages.items():
        power[node] += modules[module]
    return power


def _gpus_cut_off(
    rack_of: Integers, gpus: int, a: Integers, b: Integers, cluster: Cluster
) -> dict[int, int]:
    """For each rack that has switches. Of a plane that falls apart, the largest piece goes on.

    A server is lost with any of its GPUs, or with all if they relay for each other.
    """
    server_gpus = cluster.gpus_per_server
    unit = 1 if cluster.nic_failover == "port" else server_gpus
    gpu, leaf, of_switch = a[a < gpus], b[a < gpus] - gpus, rack_of[gpus:]
    count, found = len(of_switch), {}
    low, high = np.divmod(np.unique(((a - gpus) * count + b - gpus)[a >= gpus]), count)
    plane, served = components(count, low, high), np.bincount(leaf, minlength=count)
    links = np.bincount(gpu // unit)
    for rack, piece in _pieces(np.unique(of_switch), of_switch, np.arange(count), low, high):
        size = np.bincount(piece, served * (of_switch != rack), count)
        in_order = np.argsort(-size, kind="stable")
        goes_on = np.zeros(count, np.bool_)
        goes_on[in_order[np.unique(plane[in_order], return_index=True)[1]]] = True
        is_lost = ~goes_on[piece] | (of_switch == rack)
        harmed, lost = np.unique(gpu[is_lost[leaf]] // unit, return_counts=True)
        servers = np.unique(harmed[lost == links[harmed]] * unit // server_gpus)
        found[rack] = server_gpus * int((rack_of[servers * server_gpus] != rack).sum())
    return found


def _pieces(
    racks: Integers, rack_of: Integers, piece: Integers, a: Integers, b: Integers
) -> Iterator[tuple[int, Integers]]:
    """Each of the racks, with the lowest switch that each switch is joined to without it.

    Links that touch none of the racks are contracted once for them all.
    """
    touches = np.isin(rack_of[a], racks) | np.isin(rack_of[b], racks)
    ends, numbers = np.unique(piece[[a[~touches], b[~touches]]], return_inverse=True)
    joined = np.arange(len(piece))
    joined[ends] = ends[components(len(ends), *numbers.reshape(2, -1))]
    if len(racks) == 1:
        yield int(racks[0]), joined[piece]
        return
    for half in np.array_split(racks, 2):
        yield from _pieces(half, rack_of, joined[piece], a[touches], b[touches])
