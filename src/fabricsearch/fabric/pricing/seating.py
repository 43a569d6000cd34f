"""Put each end of each link in a cage and a lane, as `packing` counted them."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.pricing.fitting import Outfit
from fabricsearch.fabric.pricing.packing import Seat


class Seating(NamedTuple):
    """For each end: its cage, from 0 in each device, its lane, and the reach of its module."""

    cage: Integers
    lane: Integers
    reach: Integers


Seater = Callable[[Integers, Integers, list[Seat], Integers, Integers], Seating]


def assembly_of_links(outfit: Outfit) -> Integers:
    """Trunk after trunk."""
    cabling, links = outfit.cabling, outfit.hosts.trunks.links
    assembly = np.repeat(cabling.of_trunk, links)
    assembly[(np.cumsum(links) - links)[cabling.trunk] + cabling.link] = cabling.upgrade
    return assembly


def single_links(outfit: Outfit, by_rack: Integers) -> tuple[Integers, Integers]:
    """Each link's assembly, in the order of the graph's rows, and for a GPU's its host's cage.

    `by_rack` has each one's trunk in the plan.
    """
    hosts, assembly = outfit.hosts, assembly_of_links(outfit)
    links = hosts.trunks.links
    if not len(hosts.row):
        assembly[np.argsort(by_rack, kind="stable")] = assembly.copy()
        return assembly, np.arange(links[hosts.trunks.low < len(hosts.end)].sum())
    order, cage = hosts.graph_order()
    return assembly[order], cage


def seating(
    device: Integers, peer: Integers, seats: list[Seat], seat: Integers, phase: Integers
) -> Seating:
    """End i is on `device[i]` and asks for `seats[seat[i]]`. Cages go by speed and medium.

    Among like ends, those of an earlier `phase` come first, so that it takes few cages.
    """
    plugs = sorted({each.plug for each in seats})
    kinds = sorted(set(seats), key=lambda each: (*each[:2], -each.steps, -each.reach, each))
    kind, width = np.array([(kinds.index(each), each.plug.width) for each in seats])[seat].T
    connected = fill((device, kind), (phase, peer), width)
    return in_cages(device, seats, [plugs.index(s.plug) for s in seats], seat, phase, connected)


def in_cages(
    device: Integers,
    seats: list[Seat],
    sorts: list[int],
    seat: Integers,
    phase: Integers,
    connected: tuple[Integers, Integers],
) -> Seating:
    """From each end's connector and its place in that. Seats of equal `sorts` may share a cage."""
    rows = [(sort, s.reach, *s.plug[2:4]) for sort, s in zip(sorts, seats, strict=True)]
    (plug, reach, connectors, width), (connector, in_connector) = np.array(rows)[seat].T, connected
    first = np.flatnonzero(in_connector == 0)
    first = first[np.argsort(connector[first])]
    in_turn = -reach[first], phase[first]
    cage, in_cage = fill((device[first], plug[first]), in_turn, connectors[first])
    longest = np.empty(cage.max() + 1, np.int64)
    longest[cage[in_cage == 0]] = first[in_cage == 0]
    number = np.arange(len(longest)) - np.searchsorted(device[longest], device[longest])
    cage, lane = cage[connector], in_cage[connector] * width + in_connector
    return Seating(number[cage], lane, reach[longest][cage])


def fill(
    group: tuple[Integers, Integers], order_by: tuple[Integers, ...], size: Integers
) -> tuple[Integers, Integers]:
    """Each one's unit and its place in it. A group's members fill units of `size` in order."""
    key = group[0].astype(np.int64) * (group[1].max() + 1) + group[1]
    order = np.lexsort((*order_by[::-1], key))
    unit, place = np.empty_like(order), np.empty_like(order)
    place[order] = (np.arange(len(order)) - np.searchsorted(key[order], key[order])) % size[order]
    unit[order] = np.cumsum(place[order] == 0) - 1
    return unit, place
