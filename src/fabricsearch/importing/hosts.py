"""Which devices are hosts, and in what order."""

from collections import Counter, defaultdict
from typing import NamedTuple

from fabricsearch.fabric.cable_list import GPU, NOTHING, plain_name, some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.textbook import host_sizes
from fabricsearch.importing import hints
from fabricsearch.importing.mapping import pattern_of
from fabricsearch.importing.names import family, groups, in_order, shape
from fabricsearch.importing.nics import (
    Nics,
    ask_about_renumbered,
    ask_about_stated,
    likely_nics,
    mapped_nics,
    mapped_other_nics,
    renumbered,
)
from fabricsearch.importing.ranks import (
    CONTRADICTED,
    Numbering,
    Plugs,
    Port,
    briefly,
    likely_order,
    numberings,
    with_gaps,
)
from fabricsearch.importing.reading import Reading
from fabricsearch.importing.tables import Cable

_LARGEST_HOST = 8
"""Assumed without a campaign, if a host's ports are a multiple of it."""


class Hosts(NamedTuple):
    """Host i has the ranks from i * `gpus`. Names have their plain spelling."""

    names: list[str]
    gpus: int
    gpu_of_port: dict[Port, int]
    """Within its host. A port that is missing is left out."""
    unproven_nics: list[str]
    """The ports in the order of their names, if nothing else gave each its GPU."""


def names_gpus(cables: list[Cable], reading: Reading) -> bool:
    """Whether the file gives GPUs by rank. Hosts may be called gpu01 too, but have more ports."""
    uses = Counter(reading.name(device) for cable in cables for device in (cable.a, cable.b))
    rows = [times for device, times in uses.items() if GPU.fullmatch(device)]
    if reading.mapping.hosts or not rows:
        return False
    if not reading.campaign:
        return "gpu0" in uses or max(rows) < 3
    cluster = reading.campaign.cluster
    if (size := host_sizes(cluster.gpus_per_server)[-1]) == 1:
        return "gpu0" in uses
    return len(rows) > cluster.gpus // size or max(rows) < min(size, 3)


def find_hosts(cables: list[Cable], speeds: list[int], reading: Reading) -> Hosts:
    """`speeds` are the cables', or 0."""
    name, port, mapping = reading.name, reading.port, reading.mapping
    plugs: Plugs = defaultdict(dict)
    for cable, gbps in zip(cables, speeds, strict=True):
        plugs[name(cable.a)][port(cable.a_port)] = name(cable.b), gbps
        plugs[name(cable.b)][port(cable.b_port)] = name(cable.a), gbps
    doubt = ""
    if mapping.hosts:
        names = _mapped_hosts(mapping.hosts, plugs)
    else:
        names, doubt = _hosts_that_fit(plugs, reading)
    real = {host: plugs[host] for host in names if host != NOTHING}
    size = _size(names, plugs, reading)
    others = mapped_other_nics(real, size, mapping)
    odd = renumbered({host: own for host, own in real.items() if host not in others}, mapping)
    if nics := mapped_nics(real, mapping):
        kept = {at for own in (nics, *others.values()) for ports in own for at in ports}
        cables = [each for each in cables if kept & {port(each.a_port), port(each.b_port)}]
    columns = list(numberings(cables, set(real), reading))
    if mapping.hosts:
        names, how = _as_stated(names, plugs, columns, size, reading)
    else:
        names, how = _ranked(names, doubt, plugs, columns, size, reading)
    reading.notes.append(
        f"{len(names):,} hosts of {size} GPUs, from {shown(names[0])} to {shown(names[-1])}, are "
        f"ranked {how}."
    )
    for column in (column for column in columns if column.is_stated):
        if gpus := column.gpus(size):
            mapped = _gpus_of(real, nics, others)
            if any(mapped.get(end, gpu) != gpu for end, gpu in gpus.items()):
                ask_about_stated(column.title, gpus, size, reading)
            elif nics:
                break
            reading.notes.append(f"Each port's GPU is in the column {shown(column.title)}.")
            return Hosts(names, size, gpus, [])
        if nics and not column.host_order():
            reading.unread.append(f"the column {shown(column.title)}")
        elif not column.host_order():
            raise refusal(
                f"the column {shown(column.title)} counts neither the hosts nor each one's {size} "
                "GPUs. Mend it, or name it under a mapping's `skip_columns`"
            )
    usual = {host: own for host, own in real.items() if not (host in others or host in odd)} or real
    nics, unproven = (nics, []) if nics else likely_nics(usual, plugs, size, columns, reading)
    others |= ask_about_renumbered(odd, nics, reading)
    listed = [" + ".join(at[:60] for at in ports) or NOTHING for ports in nics]
    reading.notes.append(
        f"Ports of a host's GPUs, in order: {', '.join(listed) if size <= 16 else some(listed)}."
    )
    return Hosts(names, size, _gpus_of(real, nics, others), unproven)


def _gpus_of(hosts: Plugs, nics: Nics, others: dict[str, Nics]) -> dict[Port, int]:
    return {
        (host, at): gpu
        for host in hosts
        for gpu, ports in enumerate(others.get(host, nics))
        for at in ports
    }


def _as_stated(
    names: list[str], plugs: Plugs, columns: list[Numbering], size: int, reading: Reading
) -> tuple[list[str], str]:
    """The mapping's hosts, in the order of any column that contradicts it, and what gave that."""
    count = reading.campaign.cluster.gpus // size if reading.campaign else len(names)
    for column in (column for column in columns if column.is_stated):
        if (order := column.placed(names, count, size)) == names:
            break
        if order:
            title = shown(column.title)
            reading.ask(CONTRADICTED.format(title, "hosts"), "hosts", _entries(order, plugs))
            return order, f"by the column {title}"
    return names, "by the mapping"


def _entries(names: list[str], plugs: Plugs) -> list[str]:
    entries = briefly(names)
    return entries if _mapped_hosts(tuple(entries), plugs, is_strict=False) == names else names


def _ranked(
    names: list[str],
    doubt: str,
    plugs: Plugs,
    columns: list[Numbering],
    size: int,
    reading: Reading,
) -> tuple[list[str], str]:
    """The hosts in order, and what gave it."""
    orders = [(column, order) for column in columns if (order := column.host_order())]
    if stated := next((each for each in orders if each[0].is_stated), None):
        names = stated[0].placed(names, len(names), size) or names
        how = f"by the column {shown(stated[0].title)}"
    elif NOTHING in names:
        how = "in the order of their names"
    else:
        in_server = reading.campaign.cluster.gpus_per_server // size if reading.campaign else 1
        names, is_sure = likely_order(names, plugs, in_server)
        how = "in the order of their names" if is_sure else "as proposed"
        doubt = doubt or "The hosts' names may not be in rank order." * (not is_sure)
        for column, order in orders:
            is_per_host = len(set(column.numbers.values())) == len(order)
            if is_per_host and [plugs[h] for h in order] != [plugs.get(h) for h in names]:
                names, doubt = order, f"The column {shown(column.title)} may give the hosts' ranks."
    entries = _entries(names, plugs)
    if doubt:
        reading.ask(
            f"{doubt} Which are the hosts, in rank order? The names that one * matches keep their "
            "own order, and `none` stands for a missing host.",
            "hosts",
            entries,
        )
    elif not stated:
        reading.settle("hosts", entries)
    return names, how


def _sizes(reading: Reading) -> list[int]:
    """The GPUs that a host may have, the most first."""
    assert reading.campaign
    server, nics = reading.campaign.cluster.gpus_per_server, len(reading.mapping.nics)
    if nics and server % nics:
        raise refusal(
            f"the mapping's nics are for {nics} GPUs, and a server has {server}. Put the ports of "
            "one GPU in brackets, as in [[ib0, ib1], [ib2, ib3]]"
        )
    return [nics] if nics else host_sizes(server)


def _size(names: list[str], plugs: Plugs, reading: Reading) -> int:
    ports = len({port for host in names for port in plugs.get(host, ())})
    if not reading.campaign:
        return len(reading.mapping.nics) or min(ports, _LARGEST_HOST)
    gpus, sizes = reading.campaign.cluster.gpus, _sizes(reading)
    if not reading.mapping.hosts:
        return gpus // len(names)
    size = sizes[0] if ports >= sizes[0] and len(names) * sizes[0] <= gpus else sizes[-1]
    said = f"the mapping's {len(names):,} hosts of {size} GPUs have"
    if len(names) * size > gpus:
        raise refusal(f"{said} more than the campaign's {gpus:,}")
    if len(names) * size < gpus and any("*" in entry for entry in reading.mapping.hosts):
        raise refusal(
            f"{said} fewer than the campaign's {gpus:,}. List them in rank order, with `none` in "
            "the place of each that is missing"
        )
    return size


def _mapped_hosts(entries: tuple[str, ...], plugs: Plugs, is_strict: bool = True) -> list[str]:
    names = []
    for entry in map(plain_name, entries):
        if entry == NOTHING or entry in plugs:
            names.append(entry)
        elif "*" in entry and (found := [*filter(pattern_of([entry]).match, plugs)]):
            names += in_order(found)
        elif is_strict:
            raise refusal(f"no device is called {shown(entry)}, as a host is in the mapping")
        if len(names) > 2 * len(plugs) + len(entries):
            break
    for name, times in Counter(names).items() if is_strict else ():
        if times > 1 and name != NOTHING:
            raise refusal(f"the mapping's hosts have {shown(name)} twice")
    if not set(names) - {NOTHING} and is_strict:
        raise refusal("the mapping's hosts are all `none`")
    return names


def _hosts_that_fit(plugs: Plugs, reading: Reading) -> tuple[list[str], str]:
    """Hosts have like names or like ports, are as many as the cluster's, and join no other host.

    Returns them in the file's order, with any reason to doubt them.
    """
    is_switch = pattern_of(reading.mapping.switches).match
    possible = [device for device in plugs if not is_switch(device)]
    unnamed = [device for device in possible if not hints.SWITCH_NAME.search(device)]
    kinds = groups(possible, shape)
    sets = [unnamed, *kinds, *groups(possible, lambda device: frozenset(plugs[device]))]
    apart = [
        each for each in {frozenset(s): s for s in sets if s}.items() if _apart(each[0], plugs)
    ]
    if not reading.campaign:
        if not apart:
            raise refusal("no set of devices can be the hosts; list them as a mapping's `hosts`")
        hosts = max(apart, key=lambda each: (each[0] <= set(unnamed), len(each[0])))[1]
        return hosts, "No campaign says how many hosts there are."
    counts = [reading.campaign.cluster.gpus // size for size in _sizes(reading)]
    fits = [
        each for own, each in apart if len(own) in counts and not _are_leaves(own, plugs, kinds)
    ]
    problem = f"The campaign has {' or '.join(f'{count:,}' for count in counts)} hosts, and "
    listed = some([f"{len(kind):,} such as {shown(kind[0])}" for kind in kinds])
    likely = [fit for fit in fits if set(fit) <= set(unnamed)]
    if not likely and kinds and (whole := with_gaps(kinds[0], counts[-1])):
        return whole, f"{problem}the file has {listed}."
    if not (likely := likely or fits):
        raise refusal(
            f"t{problem[1:]}no set of devices fits that. The file has {listed}, and may be for "
            "another cluster. If not, list the hosts in rank order under a mapping's `hosts`, "
            "with `none` in the place of each that is missing"
        )
    hosts, *others = sorted(likely, key=lambda fit: _unlike_hosts(fit, plugs))
    if others or not set(hosts) <= set(unnamed):
        return hosts, f"{problem}it is not clear which they are. The file has {listed}."
    return hosts, _stranger(hosts, plugs)


def _unlike_hosts(devices: list[str], plugs: Plugs) -> tuple[bool, int]:
    """Hosts may have ports that are named for GPUs, and have fewer cables than their leaves."""
    ports = [port for each in devices for port in plugs[each]]
    return not any(map(GPU.search, ports)), len(ports)


def _apart(devices: frozenset[str], plugs: Plugs) -> bool:
    return not any(peer in devices for each in devices for peer, _ in plugs[each].values())


def _are_leaves(devices: frozenset[str], plugs: Plugs, kinds: list[list[str]]) -> bool:
    """Whether these look like leaves: over twice as many like devices are joined only to them."""
    return any(
        len(kind) > 2 * len(devices)
        and all(peer in devices for each in kind for peer, _ in plugs[each].values())
        for kind in kinds
    )


def _stranger(hosts: list[str], plugs: Plugs) -> str:
    """A device that has neither the others' name nor their number of ports may have no GPUs."""
    usual, *others = groups(hosts, family)
    ports = max(len(plugs[host]) for host in usual)
    for host in (host for kind in others for host in kind if len(plugs[host]) != ports):
        return (
            f"{shown(host)} has {len(plugs[host])} cables where hosts such as {shown(usual[0])} "
            f"have {ports}. If it has no GPUs, add it to `ignore`."
        )
    return ""
