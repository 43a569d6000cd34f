"""Group a wiring's GPUs and switches by the ports that they use."""

from itertools import compress
from typing import NamedTuple

import numpy as np

from fabricsearch.fabric.compact import Compact, ServerClasses, SwitchLinks
from fabricsearch.fabric.numbering import Kinds, number_rows, rows_at
from fabricsearch.fabric.pricing.catalogue import Catalogue, Ports
from fabricsearch.fabric.pricing.needs import Devices
from fabricsearch.fabric.trunks import speed_index
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class Tally(NamedTuple):
    """Device d uses `ports[kind[d]]`, as do `size[kind[d]]` devices in all."""

    kind: Int32s
    ports: list[Ports]
    size: list[int]

    def devices(self) -> Devices:
        """Each kind of device with its count, in order of their fastest ports."""
        pairs = zip(self.ports, self.size, strict=True)
        return tuple(sorted(pairs, key=lambda pair: pair[0][::-1]))


class _Counted(NamedTuple):
    """Devices of kind k have row k of `ports`, which has a column for each speed."""

    kinds: Kinds
    ports: Int32s


def tally_ports(compact: Compact, catalogue: Catalogue) -> tuple[Tally, Tally]:
    """Of each class's GPUs, and of the switches. Raises Unbuildable for a speed with no cable."""
    speeds, servers = catalogue.speeds, compact.servers
    of_gpus, of_switches, unlisted = _count_ports(
        compact.server_gpus, servers, compact.switches, speeds
    )
    if unlisted:
        catalogue.cable_for(
            int(np.setdiff1d(np.append(servers.gbps, compact.switches.gbps), speeds)[0]), 0
        )
    gpus, counts = _tally(of_gpus, speeds), [compact.gpus]
    if gpus.size[1:]:
        counts = np.bincount(gpus.kind, servers.size.repeat(compact.server_gpus)).tolist()
    return Tally(gpus.kind, gpus.ports, list(map(int, counts))), _tally(of_switches, speeds)


def _tally(counted: _Counted, speeds: Int32s) -> Tally:
    kind, _, size = counted.kinds
    rows, names = counted.ports.reshape(-1, len(speeds)).tolist(), speeds.tolist()
    ports = [tuple(compress(zip(names, row, strict=True), row)) for row in rows]
    return Tally(kind, ports, size.tolist())


@loop
def _count_ports(
    size: int, servers: ServerClasses, switches: SwitchLinks, speeds: Int32s
) -> tuple[_Counted, _Counted, bool]:
    """Each GPU's and each switch's ports at each speed, and whether some speed is not listed."""
    first, width, speed, unlisted = switches.first, len(speeds), len(speeds) - 1, False
    of_gpus, of_switches = zeros(len(servers.size) * size * width), zeros((len(first) - 1) * width)
    for each in range(len(servers.size)):
        for gpu in range(each * size, (each + 1) * size):
            for row in range(servers.first_row[gpu], servers.first_row[gpu + 1]):
                speed, links = speed_index(speeds, servers.gbps[row], speed), servers.links[row]
                of_gpus[gpu * width + speed] += links
                of_switches[servers.leaf[row] * width + speed] += links * servers.size[each]
                unlisted |= speeds[speed] != servers.gbps[row]
    for switch in range(len(first) - 1):
        edge, end = first[switch], first[switch + 1]
        while edge < end:
            gbps, links = switches.gbps[edge], 0
            while edge < end and switches.gbps[edge] == gbps:
                links, edge = links + switches.links[edge], edge + 1
            speed = speed_index(speeds, gbps, speed)
            of_switches[switch * width + speed] += links
            unlisted |= speeds[speed] != gbps
    return _counted(of_gpus, width), _counted(of_switches, width), unlisted


@inner
def _counted(table: Int32s, width: int) -> _Counted:
    kinds = number_rows(table, width)
    return _Counted(kinds, rows_at(table, width, kinds.example))
