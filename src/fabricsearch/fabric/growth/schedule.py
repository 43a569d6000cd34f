"""When each rack, switch and link of the final wiring is first needed."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact, Links, ServerClasses, switch_links
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.placing import PlacedWiring
from fabricsearch.fabric.positions import Unfinished
from fabricsearch.fabric.trunks import Trunks
from fabricsearch.kernels.portable import Int32s


class Schedule(NamedTuple):
    """Phases count from 0."""

    of_rack: Int32s
    of_switch: Int32s
    """The first phase in which it has links."""
    of_trunk: Int32s
    home: Int32s
    """By phase and switch, the switch that its links are plugged into: itself, or a twin."""

    def bought(self) -> Integers:
        """The phase in which each switch is installed."""
        lodged = self.home != self.home[-1]
        return np.asarray(np.maximum(self.of_switch, lodged.sum(axis=0)))

    def numbers(self, phase: int) -> Int32s:
        """For each switch that has links, the number of its home among that phase's switches."""
        numbers: Int32s = np.cumsum(self.bought() <= phase, dtype=np.int32)[self.home[phase]] - 1
        return numbers


def schedule_of(tier: Int32s, plan: PlacedWiring, racks: list[int]) -> Schedule:
    """With no cable moved. Each phase has so many `racks` of servers in all.

    A switch comes with its first neighbour below, but a switch with no GPUs waits for a second
    neighbour, as it would carry nothing before.
    """
    (low, high, *_), (first, members), last = plan.trunks, plan.by_high_end, len(racks) - 1
    phase = np.searchsorted(racks, np.arange(racks[-1] + len(tier)), "right").astype(np.int32)
    tiers = np.split(racks[-1] + np.arange(len(tier)), np.flatnonzero(np.diff(tier)) + 1)
    for nodes in tiers:  # Each tier is in the order of its first GPUs.
        phase[nodes] = phase[low[members[first[nodes]]]]
    for nodes in tiers[:0:-1]:
        second = np.full_like(phase, last)
        joining = nodes[first[nodes + 1] - first[nodes] > 1]
        second[joining] = phase[low[members[first[joining] + 1]]]
        if (second[nodes] > phase[nodes]).any():
            np.minimum.at(second, low, phase[high])
            phase[nodes] = np.maximum(phase[nodes], second[nodes])
    of_rack, of_switch = np.split(phase, racks[-1:])
    home = np.tile(np.arange(len(tier), dtype=np.int32), (len(racks), 1))
    return Schedule(of_rack, of_switch, np.maximum(phase.take(low), phase.take(high)), home)


def wiring_in(
    phase: int, gpus: int, final: Compact, trunks: Trunks, speeds: Int32s, schedule: Schedule
) -> Compact:
    """The wiring of a phase that has so many GPUs. Its switches keep their order."""
    built, number = np.flatnonzero(schedule.bought() <= phase), schedule.numbers(phase)
    first = len(trunks.low) - len(final.switches.peer) // 2
    laid, racks = first + np.flatnonzero(schedule.of_trunk[first:] <= phase), len(schedule.of_rack)
    a, b = (number.take(end.take(laid) - racks) for end in (trunks.low, trunks.high))
    links = Links(a, b, speeds.take(trunks.speed.take(laid)), trunks.links.take(laid))
    servers = _first_servers(final.servers, gpus // final.server_gpus, final.server_gpus, number)
    between = switch_links(links, len(built))
    wiring = Unfinished(gpus, final.server_gpus, final.tier[built], servers, between)
    wiring.final, wiring.switches_built = final, built
    return wiring


def _first_servers(servers: ServerClasses, count: int, size: int, number: Int32s) -> ServerClasses:
    """They have the first classes, as those go by their first servers."""
    sizes = np.bincount(servers.class_of[:count]).astype(np.int32)
    first_row, first_place = servers.first_row[: len(sizes) * size + 1], servers.first_place
    leaf, gbps, links, place = (column[: first_row[-1]] for column in servers[3:7])
    places = (
        first_place[: len(sizes) + 1],
        number.take(servers.place_leaf[: first_place[len(sizes)]]),
    )
    rows = first_row, number.take(leaf), gbps, links, place
    return ServerClasses(servers.class_of[:count], sizes, *rows, *places)
