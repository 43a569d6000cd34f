"""The ports of a wiring's GPUs, and the cages of their NICs that those share."""

from collections import Counter, defaultdict
from functools import lru_cache
from typing import NamedTuple

from fabricsearch.fabric.compact import Compact
from fabricsearch.fabric.positions import leaf_order, most_ports, sorted_port_rows
from fabricsearch.fabric.pricing.catalogue import Cards, Catalogue, Ports
from fabricsearch.fabric.pricing.wanted import Wanted
from fabricsearch.fabric.shape import ceil_div
from fabricsearch.fabric.trunks import Trunks, speed_index
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, inner, zeros


class HostPorts(NamedTuple):
    """Like servers that are neighbours in a rack form a run. Each row is one GPU of a run."""

    trunk: Int32s
    """By row and port number, the trunk that has its link, or -1 past its last."""
    kind: Int32s
    """Each row's kind of GPU."""
    copies: Int32s
    """The servers in each row's run."""
    rack: Int32s


class HostCage(NamedTuple):
    """A cage of a NIC, and its `ports`, each as a GPU among its neighbours and a port's number."""

    nic: str
    gbps: int
    ports: tuple[tuple[int, int], ...]


def host_ports(wanted: Wanted, catalogue: Catalogue) -> HostPorts:
    """A GPU's ports go by speed, and then by their positions."""
    compact, width = wanted.compact, most_ports(wanted.compact)
    order = leaf_order(compact, catalogue.pairs_by_position) if width > 1 else None
    rows, by_rack = sorted_port_rows(compact, order), (wanted.plan.trunks, catalogue.speeds)
    ports = _host_ports(compact, rows, wanted.gpus.kind, catalogue.floor.gpus_per_rack, *by_rack)
    return ports._replace(trunk=ports.trunk.reshape(-1, width))


@lru_cache(maxsize=2**10)
def host_cages(catalogue: Catalogue, gpus: tuple[tuple[Ports, Cards], ...]) -> list[HostCage]:
    """Those of some neighbouring GPUs, each with its cards. Ports fill their cages in turn."""
    cages: dict[tuple[str, int, int, int], list[tuple[int, int]]] = defaultdict(list)
    for gpu, (ports, cards) in enumerate(gpus):
        port, used = 0, Counter[str]()
        nics = [dict(catalogue.nics)[card] for card in cards]
        for gbps, left in ports:
            for nic in (each for each in nics if each.gbps == gbps):
                sharing, lanes = catalogue.cage_of(nic)
                for own in range(min(left, nic.ports)):
                    cage = used[nic.name] + own // lanes
                    cages[nic.name, gbps, gpu // sharing, cage].append((gpu, port))
                    port, left = port + 1, left - 1
                used[nic.name] += ceil_div(nic.ports, lanes)
    return [HostCage(nic, gbps, tuple(own)) for (nic, gbps, *_), own in cages.items()]


@lru_cache(maxsize=2**10)
def joint_cages(catalogue: Catalogue, gpus: tuple[tuple[Ports, Cards], ...]) -> list[HostCage]:
    """Of those, the ones of the NICs whose cages several GPUs share."""
    joint = {nic.name for _, nic in catalogue.nics if catalogue.cage_of(nic)[0] > 1}
    return [cage for cage in host_cages(catalogue, gpus) if cage.nic in joint]


@lru_cache(maxsize=2**10)
def card_sorts(
    catalogue: Catalogue, kinds: tuple[Ports, ...], gpu: int
) -> list[list[tuple[Cards, list[HostCage]]]]:
    """The sets of cards for one of some neighbours, each with the cages that it has to itself.

    Those of one sort put the same ports in the same `joint_cages`.
    """
    sorts = defaultdict[tuple[HostCage, ...], list[tuple[Cards, list[HostCage]]]](list)
    for cards in catalogue.every_nics_for(kinds[gpu]):
        alone = (((), ()),) * gpu + ((kinds[gpu], cards),)
        joint = joint_cages(catalogue, alone)
        own = [cage for cage in host_cages(catalogue, alone) if cage not in joint]
        sorts[(*joint,)].append((cards, own))
    return [*sorts.values()]


@lru_cache(maxsize=2**10)
def shared_cages(
    catalogue: Catalogue, ports: Ports, cards: Cards = ()
) -> list[tuple[int, list[int]]]:
    """The speed and ports of each cage that has several, on these `cards` or the usual ones."""
    cages = host_cages(catalogue, ((ports, cards or catalogue.nics_for(ports)),))
    return [(cage.gbps, [port for _, port in cage.ports]) for cage in cages if cage.ports[1:]]


@loop
def any_gpu_is_mixed(
    compact: Compact, by_rack: Trunks, rack_gpus: int, kind_of: Int32s, band: Int32s
) -> bool:
    """Whether one has two links of a speed and unlike kinds. Trunk t is of `kind_of[band[t]]`."""
    size, (class_of, _, first_row, leaf, gbps) = compact.server_gpus, compact.servers[:5]
    rack_size, racks = rack_gpus // size, (compact.gpus - 1) // rack_gpus + 1
    kind, read = zeros(len(compact.tier)), 0
    for rack in range(racks):
        start, unlike = read, False
        while read < len(by_rack.low) and by_rack.low[read] == rack:
            kind[by_rack.high[read] - racks] = kind_of[band[read]]
            unlike, read = unlike or kind_of[band[read]] != kind_of[band[start]], read + 1
        for trunk in range(start, read if unlike else 0):
            if kind[by_rack.high[trunk] - racks] != kind_of[band[trunk]]:
                return True  # A leaf with two speeds is rare, and is left to the full count.
        for server in range(rack * rack_size, min((rack + 1) * rack_size, len(class_of)) * unlike):
            if server == rack * rack_size or class_of[server] != class_of[server - 1]:
                for gpu in range(class_of[server] * size, (class_of[server] + 1) * size):
                    for row in range(first_row[gpu] + 1, first_row[gpu + 1]):
                        for other in range(first_row[gpu], row):
                            if kind[leaf[row]] != kind[leaf[other]] and gbps[row] == gbps[other]:
                                return True
    return False


@inner
def _runs(class_of: Int32s, rack_size: int) -> Int32s:
    """The first of each run of like servers within a rack, and then the number of servers."""
    first: Int32s = zeros(len(class_of) + 1)
    runs = 0
    for start in range(0, len(class_of), rack_size):
        for server in range(start, min(start + rack_size, len(class_of))):
            if server == start or class_of[server] != class_of[server - 1]:
                first[runs], runs = server, runs + 1
    first[runs] = len(class_of)
    return first[: runs + 1]


@loop
def _host_ports(
    compact: Compact,
    port_rows: Int32s,
    kind_of: Int32s,
    rack_gpus: int,
    trunks: Trunks,
    speeds: Int32s,
) -> HostPorts:
    """Its table of trunks is flat."""
    servers, size, racks = compact.servers, compact.server_gpus, (compact.gpus - 1) // rack_gpus + 1
    first, ports = _runs(servers.class_of, rack_gpus // size), len(port_rows) // len(servers.size)
    runs, read, speed = len(first) - 1, 0, 0
    found = HostPorts(
        zeros(runs * ports), zeros(runs * size), zeros(runs * size), zeros(runs * size)
    )
    trunk_to, slot = zeros(1 + len(compact.tier) * len(speeds)), zeros(len(port_rows))
    trunk_to[0] = -1  # A port with no link keeps the slot 0.
    for port in range(len(port_rows)):
        if port_rows[port] >= 0:
            speed = speed_index(speeds, servers.gbps[port_rows[port]], speed)
            slot[port] = 1 + servers.leaf[port_rows[port]] * len(speeds) + speed
    for run in range(runs):
        own, rack = servers.class_of[first[run]], first[run] * size // rack_gpus
        while read < len(trunks.low) and trunks.low[read] <= rack:
            trunk_to[1 + (trunks.high[read] - racks) * len(speeds) + trunks.speed[read]] = read
            read += 1
        for port in range(ports):
            found.trunk[run * ports + port] = trunk_to[slot[own * ports + port]]
        for gpu in range(size):
            row = run * size + gpu
            found.kind[row], found.rack[row] = kind_of[own * size + gpu], rack
            found.copies[row] = first[run + 1] - first[run]
    return found
