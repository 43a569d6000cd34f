"""All that a programme knows of a wiring: classes of switches and hosts, and cells of links.

*Pooled*, switches are classed by their ports, their phases and their longest link. No line of a
quote changes those classes, so a new line only adds choices. *Fine*, they are also classed by
how their long links fill cages, which gives a higher floor. *Exact*, each is a class of its own.
"""

from collections.abc import Sequence
from decimal import Decimal
from itertools import compress
from math import lcm
from typing import Literal, NamedTuple

import numpy as np

from fabricsearch.fabric.floor import STEPS_PER_M
from fabricsearch.fabric.graph import Integers
from fabricsearch.fabric.numbering import Kinds, kinds_of_rows
from fabricsearch.fabric.pricing.cards import Bought
from fabricsearch.fabric.pricing.catalogue import Catalogue, Part, Ports
from fabricsearch.fabric.pricing.hosts import HostPorts, host_ports
from fabricsearch.fabric.pricing.wanted import Wanted, sums
from fabricsearch.fabric.pricing.ways import Ways
from fabricsearch.kernels.loops import loop
from fabricsearch.kernels.portable import Int32s, zeros

Grain = Literal["pooled", "fine", "exact"]
_Beyond = dict[tuple[int, int, int], Integers]
"""Each switch's longer links, by speed, a plug's reach and a multiple of every cage's lanes."""
_FEW_TWINS = 8
"""Among more, one host that is left over costs too little to be worth further classes."""
_USUAL_REACHES = np.array([2, 3, 5, 7, 10, 30, 50, 100]) * STEPS_PER_M


class Models(NamedTuple):
    """Switch v may be any of `choices[of[v]]`."""

    of: Integers
    choices: Sequence[Sequence[Part]]


class Far(NamedTuple):
    """A class has so many `links` past a `reach`. A switch's fill whole cages, but for a `rest`."""

    gbps: int
    reach: int
    links: int
    rest: int


class SwitchClass(NamedTuple):
    number: int
    models: Sequence[Part]
    ports: Ports
    phase: int
    new_ports: list[int]
    """By phase, the ports of one switch that come into use."""
    longest: int = 0
    """Each has a link that is at least so long."""
    to_hosts: Ports = ()
    """Those of each one's ports that join GPUs, if a pooled class must tell them from the rest."""
    far: tuple[Far, ...] = ()
    caps: tuple[tuple[tuple[Part, ...], int], ...] = ()
    """Sets of its models, each with the number of its switches that have cages enough on any."""


class Cell(NamedTuple):
    """Links between two classes of switch, in trunks of `parallel`, that take the same parts."""

    low: int
    high: int
    gbps: int
    steps: int
    phase: int
    parallel: int
    is_level: int
    """Whether both ends are of one tier."""
    links: int


class Port(NamedTuple):
    """A host's link to a class of switch. Those with the same `peer` go to the same switch."""

    high: int
    steps: int
    peer: int


class HostClass(NamedTuple):
    """A host is as few neighbouring GPUs as share no cage with others. Most are one GPU."""

    number: int
    phase: int
    twins: int
    """The hosts that go to the same switches as each of these. If it is even, it may stand for any
    number that fills a connector."""
    gpus: tuple[tuple[Ports, tuple[Port, ...]], ...]


class Settled(NamedTuple):
    """Hosts that have chosen their parts outside the programme, and so need no classes."""

    bought: list[Bought]
    gpus: list[int]
    """These two are by phase."""
    links: dict[tuple[int, int, int], int]
    """By class of switch, speed and phase, the links that join them."""


class Demand(NamedTuple):
    switches: list[SwitchClass]
    cells: list[Cell]
    hosts: list[HostClass]
    worth: Sequence[Decimal]
    class_of: Int32s
    """For each switch."""
    cell_of: Int32s
    """For each trunk between switches."""
    host_of: Int32s
    """For each host, in the order of ranks."""
    settled: Settled | None = None


def fitting_models(wanted: Wanted, catalogue: Catalogue) -> Models:
    """All that have the ports."""
    choices = [sorted(catalogue.switches_with(ports)) for ports in wanted.switches.ports]
    return Models(wanted.switches.kind, choices)


def demand_of(
    wanted: Wanted,
    catalogue: Catalogue,
    models: Models,
    grain: Grain,
    bought: list[Bought] | None = None,
) -> Demand:
    """If the hosts' parts are already `bought`, it has no classes of hosts."""
    ways, (trunks, *_, steps), timing = catalogue.derived(Ways), wanted.plan, wanted.timed()
    longest = _longest(trunks.low, trunks.high, steps, len(wanted.plan.places.row))[wanted.racks :]
    classes, switches = _classes(wanted, catalogue, models, longest, grain)
    of_racks, between = np.zeros(wanted.racks, np.int32), slice(wanted.first_between, None)
    class_of, tier = np.append(of_racks, classes.of), np.append(of_racks, wanted.compact.tier)
    high, band = class_of.take(trunks.high), ways.bands(int(longest.max())).take(steps)
    a, b, speed, links, _ = (column[between] for column in trunks)
    cell, table = kinds_of(
        class_of.take(a),
        high[between],
        catalogue.speeds.take(speed),
        band[between],
        timing.of_trunk[between],
        links if ways.widest > 1 else np.ones_like(links),
        tier.take(a) == tier.take(b) if ways.has_shuffles else np.zeros_like(links),
    )
    counts = sums((cell.of,), (len(table),), links).tolist()
    cells = [Cell._make((*row, number)) for row, number in zip(table, counts, strict=True)]
    hosts, host_of = ([], of_racks[:0]) if bought else _hosts(wanted, catalogue, high, band)
    settled = _settled(wanted, catalogue, high, bought) if bought else None
    return Demand(switches, cells, hosts, timing.worth, classes.of, cell.of, host_of, settled)


def _settled(wanted: Wanted, catalogue: Catalogue, high: Int32s, bought: list[Bought]) -> Settled:
    trunks, own = wanted.plan.trunks, slice(wanted.first_between)
    speeds = catalogue.speeds.take(trunks.speed[own])
    kinds, table = kinds_of(high[own], speeds, wanted.timed().of_trunk[own])
    numbers = sums((kinds.of,), (len(table),), trunks.links[own]).tolist()
    links = {(at, gbps, phase): n for (at, gbps, phase), n in zip(table, numbers, strict=True)}
    return Settled(bought, [*map(sum, wanted.new_gpus(catalogue.floor))], links)


def _classes(
    wanted: Wanted, catalogue: Catalogue, models: Models, longest: Int32s, grain: Grain
) -> tuple[Kinds, list[SwitchClass]]:
    _, high, speed, links, _ = (column[: wanted.first_between] for column in wanted.plan.trunks)
    speeds = catalogue.speeds.tolist()
    to_hosts = sums((speed, high - wanted.racks), (len(speeds), len(longest)), links)
    beyond = {} if grain == "pooled" else _beyond(wanted, catalogue)
    rests = [far % lanes for (_, _, lanes), far in beyond.items()]
    reach = np.arange(len(longest)) if grain == "exact" else _USUAL_REACHES.searchsorted(longest)
    classes, switches = switch_classes(wanted, models, reach, *to_hosts, *rests)
    least = np.full(len(switches), longest.max())
    np.minimum.at(least, classes.of, longest)
    totals = [sums((classes.of,), least.shape, far) for far in beyond.values()]
    for at, example in enumerate(classes.example.tolist()):
        down = to_hosts[:, example].tolist() if switches[at].models[1:] and grain != "exact" else []
        switches[at] = switches[at]._replace(
            longest=int(least[at]),
            to_hosts=tuple(compress(zip(speeds, down, strict=False), down)),
            far=tuple(
                Far(gbps, steps, int(total[at]), int(rest[example]))
                for (gbps, steps, _), total, rest in zip(beyond, totals, rests, strict=True)
                if rest[example]
            ),
        )
    return classes, switches


def _beyond(wanted: Wanted, catalogue: Catalogue) -> _Beyond:
    (low, high, speed, links, _), steps, found = wanted.plan.trunks, wanted.plan.steps, _Beyond()
    ways, shape = catalogue.derived(Ways), wanted.plan.places.row.shape
    for at, gbps in enumerate(catalogue.speeds.tolist()):
        lanes = {name: own[gbps] for name, (_, own) in catalogue.cages.items() if gbps in own}
        for reach in sorted({plug.reach for name in lanes for plug in ways.in_switch(name, gbps)}):
            if (far := links * (speed == at) * (steps > reach)).any():
                both = sums((low,), shape, far) + sums((high,), shape, far)
                found[gbps, reach, lcm(*lanes.values())] = both[wanted.racks :]
    return found


def switch_classes(
    wanted: Wanted, models: Models, *others: Integers
) -> tuple[Kinds, list[SwitchClass]]:
    """By their ports, phases and models, by whether they are leaves, and by the other columns."""
    (low, high, _, links, _), timing, kind = (
        wanted.plan.trunks,
        wanted.timed(),
        wanted.switches.kind,
    )
    shape, every = (len(timing.worth), len(wanted.plan.places.row)), wanted.switches.ports
    if wanted.timing:
        laid = sum(sums((timing.of_trunk, end), shape, links) for end in (low, high))
        new_ports = np.asarray(laid)[:, wanted.racks :]
    else:
        new_ports = np.take([sum(dict(ports).values()) for ports in every], kind)[None]
    is_leaf = wanted.compact.tier == 1
    kinds, table = kinds_of(models.of, kind, timing.of_switch, *new_ports, is_leaf, *others)
    return kinds, [
        SwitchClass(number, models.choices[choice], every[ports], phase, rest[: shape[0]])
        for number, (choice, ports, phase, *rest) in zip(kinds.size.tolist(), table, strict=True)
    ]


def kinds_of(*columns: Integers) -> tuple[Kinds, list[list[int]]]:
    """The kinds of the rows that these columns make, and each kind's row."""
    table = np.stack(columns, axis=1, dtype=np.int32, casting="unsafe")
    kinds = kinds_of_rows(table.ravel(), len(columns))
    return kinds, table[kinds.example].tolist()


def gpus_per_host(wanted: Wanted, catalogue: Catalogue) -> int:
    size = wanted.compact.server_gpus
    sharing = lcm(*(catalogue.cage_of(nic)[0] for _, nic in catalogue.nics))
    return size if size % sharing else sharing


def _hosts(
    wanted: Wanted, catalogue: Catalogue, high: Int32s, band: Int32s
) -> tuple[list[HostClass], Int32s]:
    ports, size = host_ports(wanted, catalogue), gpus_per_host(wanted, catalogue)
    ways, width = catalogue.derived(Ways), ports.trunk.shape[1]
    trunk, copies = ports.trunk.reshape(-1, size * width).T, ports.copies[::size]
    peer = np.zeros_like(trunk)
    for port in range(1, len(trunk) if ways.widest > 1 else 0):
        peer[port] = (trunk[: port + 1] == trunk[port]).argmax(axis=0)
    of_ports = np.stack([high.take(trunk), band.take(trunk), peer], axis=1) * (trunk >= 0)[:, None]
    phase = wanted.timed().of_rack.take(ports.rack[::size])
    twins = _twins(wanted, ports, size, ways.widest) if ways.has_shuffles else np.ones_like(phase)
    of_gpus = ports.kind.reshape(-1, size).T
    kinds, table = kinds_of(phase, twins, *of_gpus, *of_ports.reshape(-1, len(phase)))
    numbers, hosts = sums((kinds.of,), (len(table),), copies).tolist(), []
    for number, row in zip(numbers, table, strict=True):
        rest, gpus = iter(row[2 + size :]), []
        for own in (wanted.gpus.ports[kind] for kind in row[2 : 2 + size]):
            every = [Port(next(rest), next(rest), next(rest)) for _ in range(width)]
            gpus.append((own, tuple(every[: sum(links for _, links in own)])))
        hosts.append(HostClass(number, row[0], row[1], tuple(gpus)))
    in_server = wanted.compact.server_gpus // size
    return hosts, kinds.of.reshape(-1, in_server).repeat(copies[::in_server], axis=0).ravel()


def _twins(wanted: Wanted, ports: HostPorts, size: int, most: int) -> Integers:
    leaves = np.append(wanted.plan.trunks.high, np.int32(-1)).take(ports.trunk)
    kind, example, _ = kinds_of_rows(leaves.ravel(), size * leaves.shape[1])
    twins = sums((kind,), example.shape, ports.copies[::size])
    is_odd = (twins % 2 == 1) & (twins < _FEW_TWINS)
    return np.where(is_odd, twins, np.minimum(twins + twins % 2, most + most % 2)).take(kind)


@loop
def _longest(low: Int32s, high: Int32s, steps: Int32s, nodes: int) -> Int32s:
    """Each node's longest trunk."""
    longest: Int32s = zeros(nodes)
    for trunk in range(len(low)):
        longest[low[trunk]] = max(longest[low[trunk]], steps[trunk])
        longest[high[trunk]] = max(longest[high[trunk]], steps[trunk])
    return longest
