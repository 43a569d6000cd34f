"""Group a wiring's GPUs and switches by the ports that they use."""

from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.numbering import kinds_of_rows
from fabricsearch.fabric.pricing.catalogue import Catalogue, Ports
from fabricsearch.fabric.pricing.needs import Devices
from fabricsearch.fabric.trunks import speed_index
from fabricsearch.kernels.portable import Int32s, loop, zeros


class Tally(NamedTuple):
    """Device d uses `ports[kind[d]]`, as do `size[kind[d]]` devices in all."""

    kind: Int32s
    ports: list[Ports]
    size: list[int]

    def devices(self) -> Devices:
        """In order of their fastest ports."""
        pairs = zip(self.ports, self.size, strict=True)
        return tuple(sorted(pairs, key=lambda pair: pair[0][::-1]))


def tally_ports(compact: Compact, catalogue: Catalogue) -> tuple[Tally, Tally]:
    """Of each class's GPUs, and of the switches. Raises Unbuildable for a speed with no cable."""
    _, size, _, servers, switches = compact
    speeds = catalogue.speeds
    of_gpus, of_switches = (
        _count_ports(first, gbps, links, speeds)
        for first, _, gbps, links in (servers[2:6], switches[:4])
    )
    if of_gpus[1] or of_switches[1]:
        catalogue.cable_for(int(np.setdiff1d(np.append(servers.gbps, switches.gbps), speeds)[0]), 0)
    _add_gpus(of_switches[0], size, servers.size, *servers[2:6], speeds)
    gpus = _tally(of_gpus[0], speeds)
    counts = (
        np.bincount(gpus.kind, servers.size.repeat(size)).tolist()
        if gpus.size[1:]
        else [compact.gpus]
    )
    return gpus._replace(size=list(map(int, counts))), _tally(of_switches[0], speeds)


def _tally(table: Int32s, speeds: Int32s) -> Tally:
    kind, example, size = kinds_of_rows(table, len(speeds))
    rows, names = table.reshape(-1, len(speeds))[example].tolist(), speeds.tolist()
    ports = [tuple(pair for pair in zip(names, row, strict=True) if pair[1]) for row in rows]
    return Tally(kind, ports, size.tolist())


@loop
def _count_ports(first: Int32s, gbps: Int32s, links: Int32s, speeds: Int32s) -> tuple[Int32s, bool]:
    """For each device, its ports at each speed; and whether some speed is not listed."""
    table, speed, unlisted = zeros((len(first) - 1) * len(speeds)), len(speeds) - 1, False
    for device in range(len(first) - 1):
        for row in range(first[device], first[device + 1]):
            speed = speed_index(speeds, gbps[row], speed)
            table[device * len(speeds) + speed] += links[row]
            unlisted |= speeds[speed] != gbps[row]
    return table, unlisted


@loop
def _add_gpus(
    table: Int32s,
    size: int,
    servers: Int32s,
    first_row: Int32s,
    leaf: Int32s,
    gbps: Int32s,
    links: Int32s,
    speeds: Int32s,
) -> None:
    speed = len(speeds) - 1
    for each in range(len(servers)):
        for row in range(first_row[each * size], first_row[(each + 1) * size]):
            speed = speed_index(speeds, gbps[row], speed)
            table[leaf[row] * len(speeds) + speed] += links[row] * servers[each]
