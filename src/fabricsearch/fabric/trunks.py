"""A wiring's links by rack, which is all that the floor plan and the bill need of its GPUs."""

from typing import NamedTuple

from fabricsearch.fabric.compact import Compact, SwitchLinks, empty_columns, first_above
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class Trunks(NamedTuple):
    """A trunk is all the links of one speed between a switch and a lower switch or a server rack.

    The racks are the first nodes, and the switches follow. Trunks are sorted by their `low` end.
    """

    low: Int32s
    high: Int32s
    speed: Int32s
    """An index into the catalogue's speeds."""
    links: Int32s
    rows: Int32s
    """The GPUs at its low end, or 1 for a switch."""


def trunks_of(compact: Compact, gpus_per_rack: int, speeds: Int32s) -> Trunks:
    """A wiring's trunks. Those between switches come last, in the order of the graph's rows."""
    _, size, tier, servers, switches = compact
    per_rack, trunks = gpus_per_rack // size, Trunks(*empty_columns(5, compact.rows))
    racks = ceil_div(len(servers.class_of), per_rack)
    at = _from_racks(trunks, len(tier), per_rack, size, servers.class_of, *servers[2:6], speeds)
    at = _between_switches(trunks, at, racks, switches, speeds)
    return Trunks(*(column[:at] for column in trunks))


@inner
def speed_index(speeds: Int32s, gbps: int, guess: int) -> int:
    """Its place among the speeds, or the last if it has none. A wiring's rows come in runs."""
    if speeds[guess] != gbps:
        guess = 0
        while guess < len(speeds) - 1 and speeds[guess] != gbps:
            guess += 1
    return guess


@loop
def _from_racks(
    out: Trunks,
    switches: int,
    per_rack: int,
    size: int,
    class_of: Int32s,
    first_row: Int32s,
    leaf: Int32s,
    gbps: Int32s,
    links: Int32s,
    speeds: Int32s,
) -> int:
    racks, at, speed = (len(class_of) - 1) // per_rack + 1, 0, len(speeds) - 1
    latest = zeros(switches * len(speeds))
    for rack in range(racks):
        start, end, alike = at, min((rack + 1) * per_rack, len(class_of)), 0
        for server in range(rack * per_rack, end):
            own, alike = class_of[server], alike + 1
            if server + 1 < end and class_of[server + 1] == own:
                continue
            for row in range(first_row[own * size], first_row[(own + 1) * size]):
                speed = speed_index(speeds, gbps[row], speed)
                trunk = latest[leaf[row] * len(speeds) + speed] - 1
                if trunk < start:
                    trunk, latest[leaf[row] * len(speeds) + speed], at = at, at + 1, at + 1
                    out.low[trunk], out.high[trunk], out.speed[trunk] = (
                        rack,
                        racks + leaf[row],
                        speed,
                    )
                    out.links[trunk] = out.rows[trunk] = 0
                out.links[trunk] += alike * links[row]
                out.rows[trunk] += alike
            alike = 0
    return at


@loop
def _between_switches(
    out: Trunks, at: int, racks: int, switches: SwitchLinks, speeds: Int32s
) -> int:
    first_trunk = at
    for switch in range(len(switches.first) - 1):
        start = first_above(switches, switch)
        edges = switches.first[switch + 1] - start
        for edge in range(edges):
            out.low[at + edge] = racks + switch
            out.high[at + edge] = racks + switches.peer[start + edge]
        for edge in range(edges):
            out.rows[at + edge] = switches.gbps[start + edge]
            out.links[at + edge] = switches.links[start + edge]
        at += edges
    for speed in range(len(speeds) - 1, -1, -1):
        gbps, is_last = speeds[speed], speed == len(speeds) - 1
        for trunk in range(first_trunk, at):
            out.speed[trunk] = speed if is_last | (out.rows[trunk] == gbps) else out.speed[trunk]
    for trunk in range(first_trunk, at):
        out.rows[trunk] = 1
    return at
