"""Which devices are hosts, in what order, and which GPU each of their ports serves."""

import re
from collections import Counter, defaultdict
from functools import cache
from itertools import groupby
from typing import NamedTuple

from fabricsearch.campaign.hardware import Cluster
from fabricsearch.fabric.cable_list import GPU, NOTHING, plain_name, plain_port, some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.textbook import host_sizes
from fabricsearch.importing.cable_evidence import HOST_WORD, family
from fabricsearch.importing.mapping import Mapping, mapping_line, pattern_of, question
from fabricsearch.importing.ranks import (
    Plugs,
    briefly,
    groups,
    in_order,
    natural,
    shape,
    varying,
    with_gaps,
)
from fabricsearch.importing.stated_ranks import Column, Port, columns_of, unusable
from fabricsearch.importing.stated_speeds import StatedSpeeds
from fabricsearch.importing.tables import Cable

_SWITCH_NAME = re.compile(r"spine|leaf|switch|(?<![a-z])(lf|sp|tor|sw)(?![a-z])")
_SWITCH_PORT = re.compile(r"swp\d|sw\d+p\d|ethernet\d|et-\d")
_BUS_ADDRESS = re.compile(r"(?:pcie?[\W_]*)?((?:(?:[0-9a-f]{1,8}[:._-]){1,3}|0x)[0-9a-f]{1,2})")

_Host = dict[str, tuple[str, float]]


class Hosts(NamedTuple):
    """Host i has the ranks from i * `gpus`. Names have their plain spelling."""

    names: list[str]
    gpus: int
    gpu_of_port: dict[Port, int]


def find_hosts(
    cables: list[Cable], cluster: Cluster, mapping: Mapping, speeds: StatedSpeeds, notes: list[str]
) -> Hosts | None:
    """The one reading that fits the cluster, or None if the file names GPUs themselves."""
    name, port = cache(plain_name), cache(plain_port)
    plugs: Plugs = defaultdict(dict)
    for cable in cables:
        gbps = float(speeds.roughly(cable) or 0)
        plugs[name(cable.a)][port(cable.a_port)] = name(cable.b), gbps
        plugs[name(cable.b)][port(cable.b_port)] = name(cable.a), gbps
    sizes = _host_sizes(cluster, mapping)
    if mapping.hosts:
        names, how = _mapped_hosts(plugs, mapping), "by the mapping"
        size = _mapped_size(names, plugs, cluster.gpus, sizes, mapping)
    elif _names_gpus(plugs, cluster.gpus // sizes[-1], sizes[-1]):
        return None
    else:
        names, how = _hosts_that_fit(plugs, cluster, sizes, mapping), ""
        size = cluster.gpus // len(names)
    real = [host for host in names if host != NOTHING]
    if mapping.nics:
        nics = _mapped_nics([plugs[host] for host in real], mapping)
        kept = {at for ports in nics for at in ports}
        cables = [each for each in cables if kept & {port(each.a_port), port(each.b_port)}]
    is_settled = mapping.hosts and mapping.nics
    columns = [] if is_settled else list(columns_of(cables, set(real)))
    stated = [column for column in columns if column.is_stated]
    if not how:
        names, how = _ranked(names, plugs, stated, cluster.gpus_per_server // size)
    notes.append(
        f"{len(names):,} hosts of {size} GPUs, from {shown(names[0])} to {shown(names[-1])}, are "
        f"ranked {how}."
    )
    by_column = next((column for column in stated if column.gpus(size)), None)
    if by_column and not mapping.nics:
        notes.append(f"Each port's GPU is in the column {shown(by_column.title)}.")
        hosts = Hosts(names, size, by_column.gpus(size) or {})
    else:
        nics = nics if mapping.nics else _nics_that_fit(real, plugs, size)
        listed = [" + ".join(at[:60] for at in ports) or NOTHING for ports in nics]
        notes.append(
            "Ports of a host's GPUs, in order: "
            f"{', '.join(listed) if size <= 16 else some(listed)}."
        )
        gpus = {at: gpu for gpu, ports in enumerate(nics) for at in ports}
        hosts = Hosts(names, size, {(host, at): gpus[at] for host in real for at in gpus})
    for column in columns:
        _check_column(column, hosts, plugs, mapping)
    return hosts


def _ranked(
    hosts: list[str], plugs: Plugs, stated: list[Column], in_server: int
) -> tuple[list[str], str]:
    for column in stated:
        if order := column.host_order():
            return order, f"by the column {shown(column.title)}"
    return in_order(hosts, plugs, in_server), "in the order of their names"


def _check_column(column: Column, hosts: Hosts, plugs: Plugs, mapping: Mapping) -> None:
    """Numbers that may be ranks or GPUs must give the order that is scored, or an equal one."""
    order, gpus = column.host_order(), column.gpus(hosts.gpus)
    names = [host for host in hosts.names if host != NOTHING]
    # Numbers that differ on every row are the rows' own, as in a sheet that is sorted by switch.
    is_hosts = order and (column.is_stated or max(map(len, column.of_hosts().values())) == 1)
    is_gpus = gpus and (column.is_stated or not order)
    if column.is_stated and not (order or gpus):
        raise unusable(column, mapping)
    if (
        is_hosts
        and not mapping.hosts
        and [plugs[h] for h in order or ()] != [plugs[h] for h in names]
    ):
        raise unusable(column, mapping)
    if is_gpus and not mapping.nics and not (gpus or {}).items() <= hosts.gpu_of_port.items():
        raise unusable(column, mapping)


def _host_sizes(cluster: Cluster, mapping: Mapping) -> list[int]:
    server = cluster.gpus_per_server
    if mapping.nics and server % len(mapping.nics):
        raise refusal(
            f"the mapping's nics are for {len(mapping.nics)} GPUs, and a server has {server}. Put "
            "the ports of one GPU in brackets, as in [[ib0, ib1], [ib2, ib3]]"
        )
    return [len(mapping.nics)] if mapping.nics else host_sizes(server)


def _names_gpus(plugs: Plugs, most_hosts: int, least_size: int) -> bool:
    """Hosts are often called gpu01 too. But they are fewer, and have a port for each GPU."""
    ports = [len(ports) for device, ports in plugs.items() if GPU.fullmatch(device)]
    if least_size == 1:
        return "gpu0" in plugs
    return len(ports) > most_hosts or 0 < max(ports, default=0) < min(least_size, 3)


def _mapped_size(
    names: list[str], plugs: Plugs, gpus: int, sizes: list[int], mapping: Mapping
) -> int:
    ports = {port for host in names for port in plugs.get(host, ())}
    size = sizes[0] if len(ports) >= sizes[0] and len(names) * sizes[0] <= gpus else sizes[-1]
    said = f"the mapping's {len(names):,} hosts of {size} GPUs have"
    if len(names) * size > gpus:
        raise refusal(f"{said} more than the campaign's {gpus:,}")
    if len(names) * size < gpus and any("*" in entry for entry in mapping.hosts):
        problem = f"{said} fewer than the campaign's {gpus:,}, so some are missing"
        raise _ask_gaps(problem, [name for name in names if name != NOTHING], gpus // size)
    return size


def _ask_gaps(problem: str, names: list[str], count: int) -> Exception:
    problem += ". List the hosts in rank order, with `none` in the place of each that is missing"
    if whole := with_gaps(names, count):
        return question(problem, "hosts", briefly(whole))
    return refusal(f"{problem}, under `hosts` in a mapping, the file NAME.mapping.yaml")


def _mapped_hosts(plugs: Plugs, mapping: Mapping) -> list[str]:
    names, ordered = [], sorted(plugs, key=natural)
    for entry in map(plain_name, mapping.hosts):
        if entry == NOTHING or entry in plugs:
            names.append(entry)
        elif "*" in entry and (found := [*filter(pattern_of([entry]).match, ordered)]):
            names += found
        else:
            raise refusal(f"no device is called {shown(entry)}, as a host is in the mapping")
        if len(names) > 2 * len(plugs) + len(mapping.hosts):
            break
    for name, times in Counter(names).items():
        if times > 1 and name != NOTHING:
            raise refusal(f"the mapping's hosts have {shown(name)} twice")
    return names


def _hosts_that_fit(
    plugs: Plugs, cluster: Cluster, sizes: list[int], mapping: Mapping
) -> list[str]:
    """Hosts have like names or like ports, are as many as the cluster's, and join no other host."""
    is_switch, switch_port = pattern_of(mapping.switches).match, cache(_SWITCH_PORT.match)
    possible = [
        device
        for device, ports in plugs.items()
        if not (is_switch(device) or any(map(switch_port, ports)))
        and (HOST_WORD.search(device) or not _SWITCH_NAME.search(device))
    ]
    by_name = groups(possible, shape)
    sets = [possible, *by_name, *groups(possible, lambda device: frozenset(plugs[device]))]
    counts = [cluster.gpus // size for size in sizes]
    fits = [
        group
        for group in dict.fromkeys(frozenset(group) for group in sets if len(group) in counts)
        if not any(peer in group for host in group for peer, _ in plugs[host].values())
    ]
    named = [fit for fit in fits if all(HOST_WORD.search(host) or "gpu" in host for host in fit)]
    fits = (
        named
        or [fit for fit in fits if _has_hosts_ports(fit, plugs, cluster.gpus)]
        or [fit for fit in fits if not _are_leaves(fit, plugs, by_name)]
    )
    if len(fits) == 1:
        hosts = [device for device in plugs if device in fits[0]]
        _check_alike(hosts, plugs)
        return hosts
    kinds = sorted(by_name or groups(plugs, shape), key=len, reverse=True)
    problem = (
        f"the campaign has {' or '.join(f'{count:,}' for count in counts)} hosts, and "
        f"{'more than one' if fits else 'no'} set of devices fits that. The file has "
        + some([f"{len(kind):,} such as {shown(kind[0])}" for kind in kinds])
    )
    if not fits:
        raise _ask_gaps(f"{problem}, and may be for another cluster", kinds[0], counts[-1])
    likely = min(fits, key=lambda fit: sum(len(plugs[host]) for host in fit))
    raise question(
        f"{problem}. Which are the hosts, in rank order",
        "hosts",
        briefly(sorted(likely, key=natural)),
    )


def _has_hosts_ports(devices: frozenset[str], plugs: Plugs, gpus: int) -> bool:
    """One or two for each GPU, all of one speed."""
    kinds = {
        (len(plugs[each]), len({gbps for _, gbps in plugs[each].values()})) for each in devices
    }
    return max(kinds) in ((gpus // len(devices), 1), (2 * gpus // len(devices), 1))


def _are_leaves(devices: frozenset[str], plugs: Plugs, kinds: list[list[str]]) -> bool:
    """Of a larger cluster: a greater number of like devices are joined only to them."""
    return any(
        len(kind) > 2 * len(devices)
        and all(peer in devices for each in kind for peer, _ in plugs[each].values())
        for kind in kinds
    )


def _check_alike(hosts: list[str], plugs: Plugs) -> None:
    """A device that has neither the others' name nor their number of ports is not one of them."""
    usual = max(groups(hosts, family), key=len)
    ports = max(len(plugs[host]) for host in usual)
    for host in hosts:
        if family(host) != family(usual[0]) and len(plugs[host]) != ports:
            raise refusal(
                f"{shown(host)} has {len(plugs[host])} cables where hosts such as "
                f"{shown(usual[0])} have {ports}, so it may have no GPUs. If so, the file has "
                "fewer hosts than the campaign: mend `cluster.gpus`, and leave it out with a "
                "mapping's `ignore`. If it has GPUs, list all hosts under `hosts`"
            )


def _mapped_nics(hosts: list[_Host], mapping: Mapping) -> list[list[str]]:
    nics = mapping.gpu_ports()
    for port, times in Counter(port for ports in nics for port in ports).items():
        if times > 1 or not any(port in host for host in hosts):
            problem = "is there twice" if times > 1 else "is on no host"
            raise refusal(f"the port {shown(port)} of the mapping's nics {problem}")
    return nics


def _nics_that_fit(names: list[str], plugs: Plugs, size: int) -> list[list[str]]:
    named = {host: plugs[host] for host in names}
    hosts = list(named.values())
    ports = sorted({port for host in hosts for port in host}, key=natural)
    if "" in ports:
        raise refusal(
            "some of the hosts' cables have no port, so their GPU is not known. Give every host's "
            "port, in a column that is called Port or is among a mapping's `columns`, or name "
            "the GPUs by rank: gpu0, gpu1 and so on"
        )
    said = [int(gpu[1]) if (gpu := GPU.search(port)) else -1 for port in ports]
    first = int(size in said)
    if set(said) <= set(range(first, size + first)) and (first or 0 in said):
        pairs = list(zip(ports, said, strict=True))
        return [[port for port, gpu in pairs if gpu == first + at] for at in range(size)]
    each, places = max(len(ports) // size, 1), varying(ports)
    in_turn = [ports[gpu * each : (gpu + 1) * each] for gpu in range(size)]
    if len(ports) == each * size and (places is not None or size == 1):
        # As in ens1f0 and ens1f1, if the first number can count nothing but the GPUs.
        cards = Counter(natural(port)[places[0]] for port in ports) if places else Counter()
        by_card = each != size and list(cards.values()) == [each] * size
        dealt = [ports[gpu::size] for gpu in range(size)]
        if by_card or all(_links(host, in_turn) == _links(host, dealt) for host in hosts):
            _check_rails(named, in_turn)
            _check_listed_order(hosts, ports, size)
            return in_turn
    above = {
        name: frozenset(peer for peer, _ in own.values() if peer not in named)
        for name, own in plugs.items()
    }
    likely, other = ([*map(_as_entry, each)] for each in _likely_nics(hosts, ports, size, above))
    rival = f". It may also be `{mapping_line('nics', other)}`" * (other != likely)
    raise question(
        f"hosts have {size} GPUs and {len(ports)} ports ({some([*map(shown, ports)])}), which can "
        "be paired in more than one way. Which port or ports does each GPU have? Write `none` for "
        "a GPU without. Ports that you leave out, such as those for storage, are not scored"
        + rival,
        "nics",
        likely,
    )


def _as_entry(ports: list[str]) -> str | list[str]:
    return ports[0] if len(ports) == 1 else ports[:8] or NOTHING


def _likely_nics(
    hosts: list[_Host], ports: list[str], size: int, above: dict[str, frozenset[str]]
) -> list[list[list[str]]]:
    """Neighbouring ports for each GPU, and ports that are dealt round; the likelier first.

    The fabric's ports are the many that have one speed and go to one kind of switch. A GPU's own
    go to different leaves, or have the same last number, as `a3` and `b3` do, or go to leaves
    that have different switches `above` them.
    """
    plugs = {port: plug for host in hosts for port, plug in host.items()}
    usual = max(groups(ports, lambda port: (family(plugs[port][0]), plugs[port][1])), key=len)
    ports = ports if len(usual) % size else usual
    if all(map(_bus_address, ports)):
        ports = sorted(ports, key=_bus_address)
    each = max(len(ports) // size, 1)
    in_turn = [ports[gpu * each : (gpu + 1) * each] for gpu in range(size)]
    dealt = [ports[gpu::size] for gpu in range(size)] if len(ports) == each * size else in_turn

    def evidence(nics: list[list[str]]) -> tuple[int, bool, int]:
        leaves = sum(len({plugs[port][0] for port in own}) for own in nics)
        are_alike = all(len({str(natural(port)[-2:]) for port in own}) == 1 for own in nics)
        return leaves, are_alike, sum(len({above[plugs[port][0]] for port in own}) for own in nics)

    return sorted([in_turn, dealt], key=evidence, reverse=True)


def _bus_address(port: str) -> list[int]:
    """The numbers of a name such as `pci@0000:4b:00.0`, and none for any other."""
    found = _BUS_ADDRESS.fullmatch(port)
    return [int(each, 16) for each in re.split("[:._-]", found[1])] if found else []


def _check_rails(hosts: dict[str, _Host], nics: list[list[str]]) -> None:
    """A host that reaches its neighbours' leaves in another order may number its ports so."""
    first: dict[object, tuple[str, object]] = {}
    for name, host in hosts.items():
        links = _links(host, nics)
        other, usual = first.setdefault(tuple(sorted(map(tuple, links))), (name, links))
        if links != usual:
            raise question(
                f"{shown(name)} and {shown(other)} have the same leaves on different ports, so "
                "they are either cabled differently or number their ports differently. If the "
                "latter, add a column GPU. If a port has the same GPU on every host, list them",
                "nics",
                map(_as_entry, nics),
            )


def _check_listed_order(hosts: list[_Host], ports: list[str], size: int) -> None:
    """Every host's rows may have its ports in an order of their own, which may be the GPUs'."""
    listed = [*hosts[0]]
    if len(ports) != size or len(listed) != size or any([*host] != listed for host in hosts):
        return

    def sharing(order: list[str]) -> list[int]:
        leaves: dict[str, int] = {}
        return [leaves.setdefault(host[at][0], len(leaves)) for host in hosts for at in order]

    def runs(order: list[str]) -> int:
        return sum(1 for _ in groupby(hosts[0][at][0] for at in order))

    is_as_text = listed == sorted(listed) and runs(listed) >= runs(ports)
    if sharing(listed) != sharing(ports) and not is_as_text:
        raise question(
            "every host's rows have its ports in another order than their names, and which is "
            "that of the GPUs decides the wiring. List the ports by GPU. By their names they are "
            f"{some([*map(shown, ports)])}, and by the rows as below",
            "nics",
            listed,
        )


def _links(host: _Host, nics: list[list[str]]) -> list[list[tuple[str, float]]]:
    return [sorted(host[port] for port in ports if port in host) for ports in nics]
