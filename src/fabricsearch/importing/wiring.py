"""The steps from a file's tables to a wiring, each of which may add questions."""

import re
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from fabricsearch.fabric.cable_list import GPU, NOTHING, OTHER_GPUS, graph_of, some
from fabricsearch.fabric.cable_rows import Row, refusal, shown
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph
from fabricsearch.importing import rows as from_rows
from fabricsearch.importing import speeds as from_speeds
from fabricsearch.importing.apart import Place, ask_about_rows
from fabricsearch.importing.cells import check_values, single_ports, with_one_spelling
from fabricsearch.importing.dumps import with_node_descriptions
from fabricsearch.importing.exported import check_labels, is_export, with_gpus
from fabricsearch.importing.files import check_rows
from fabricsearch.importing.hosts import Hosts, find_hosts, names_gpus
from fabricsearch.importing.links import NewLinks
from fabricsearch.importing.mapping import Outdated
from fabricsearch.importing.mentions import (
    ask_about_lanes,
    ask_about_lower_speeds,
    ask_about_other_speeds,
    mentions,
)
from fabricsearch.importing.namesakes import ask_about_namesakes
from fabricsearch.importing.nics import check_order
from fabricsearch.importing.pairing import swapped_rows
from fabricsearch.importing.reading import Reading
from fabricsearch.importing.remarks import ask_about_remarks
from fabricsearch.importing.switches import Switches, report_odd
from fabricsearch.importing.tables import Cable, Contents, cables_in

_LIKE_A_GPU = re.compile(r"gpu[\W_]*[0-9]+")
_MOST_GPUS = 2**19
"""Without a campaign. A graph has room for twice as many nodes."""


class Wiring(NamedTuple):
    """`rows` are those of its plain list."""

    rows: list[Row]
    graph: Graph
    switches: Switches
    is_plain: bool
    """Whether its file gives GPUs by rank."""


def wiring_of(contents: Contents, reading: Reading) -> Wiring:
    """Under the answers that `reading` proposes. Raises Unbuildable if the file must be mended."""
    _settle_roles(contents, reading)
    ask_about_lanes(contents, reading)
    cables, speeds, is_plain = _cables(contents, reading)
    ask_about_remarks(contents, cables, reading)
    ask_about_other_speeds(cables, speeds, reading)
    ask_about_lower_speeds(contents, cables, speeds, reading)
    try:
        hosts = None if is_plain else find_hosts(cables, speeds, reading)
    except Unbuildable:
        ask_about_rows(cables, None, set(), reading)
        raise
    speed_of = {id(cable): gbps for cable, gbps in zip(cables, speeds, strict=True)}
    cables, places = _placed(cables, hosts, contents, reading)
    ask_about_rows(cables, places, set(hosts.names if hosts else ()), reading)
    if hosts:
        ask_about_namesakes(cables, places, set(hosts.names), reading)

    rows = list(_rows(cables, [speed_of[id(cable)] for cable in cables], hosts, reading))
    bare = [Row(0, gpu, NOTHING, "") for gpu in _bare_gpus(contents, hosts, reading)]
    gpus = min(max(place.gpu for place in places) + 1, _MOST_GPUS)
    gpus = len(hosts.names) * hosts.gpus if hosts else gpus
    checker = NewLinks(reading.campaign.cluster.gpus if reading.campaign else gpus, hosts, reading)
    kept = list(checker.read([*rows, *bare]))
    links, graph = [link for _, link in kept], checker.graph()
    if any(link.gbps == from_speeds.UNSTATED for link in links):
        is_settled = reading.mapping.gbps and not isinstance(reading.mapping, Outdated)
        said = {} if is_settled else mentions(contents, cables, reading)
        links = from_speeds.with_speeds(links, graph, said, reading)
        graph = graph_of(links, graph.gpus)
    kept = [
        (row._replace(gbps=str(new.gbps)), new) for (row, _), new in zip(kept, links, strict=True)
    ]
    checker.report_uneven(graph)
    switches = Switches(graph, checker.switch_names)
    report_odd(switches, is_plain, contents.was_read or is_export(cables), reading)
    if hosts and hosts.unproven_nics and reading.campaign:
        check_order(hosts.unproven_nics, graph, reading.campaign.cluster.gpus_per_server, reading)
    return Wiring([*swapped_rows(kept, graph, hosts, reading), *bare], graph, switches, is_plain)


def _settle_roles(contents: Contents, reading: Reading) -> None:
    """Write down what the hints made of the headers, so that the mapping needs none."""
    headers = [table.header for table in contents.tables]
    reading.settle("columns", list(dict.fromkeys(header.as_columns() for header in headers)))
    for key, role in ("quantity", "quantity"), ("labels", "label"):
        titles = (header.name(at) for header in headers for at in header.having(role))
        reading.settle(key, list(dict.fromkeys(titles)))
    reading.notes += contents.notes


def _cables(contents: Contents, reading: Reading) -> tuple[list[Cable], list[int], bool]:
    """Each once, with its speed or 0, and whether the file gives GPUs by rank."""
    tables = {t: [c for c in cables_in(t) if any(c[:5])] for t in contents.tables}
    check_rows(sum(map(len, tables.values())))
    cables = from_rows.not_ignored(from_rows.chosen_tables(tables, reading), reading)
    for cable in cables:
        if NOTHING in (ends := (reading.name(cable.a), reading.name(cable.b))):
            contents.bare_gpus += [end for end in ends if end == OTHER_GPUS or GPU.fullmatch(end)]
    cables = from_rows.two_ended(cables, contents, reading)
    if not cables:
        raise refusal("no row joins a GPU or a host to a switch")
    check_values(cables)
    if not (reading.mapping.hosts or reading.mapping.nics):
        cluster = reading.campaign and reading.campaign.cluster
        cables = with_gpus(cables, cluster.gpus_per_server if cluster else _MOST_GPUS)
    if is_plain := names_gpus(cables, reading):
        if reading.campaign:
            check_labels(cables, reading.campaign.cluster.gpus_per_server)
    else:
        cables = with_one_spelling(with_node_descriptions(cables), reading.notes)
        cables = from_rows.only_devices(cables, reading)
    cables, again = from_rows.without_repeats(list(single_ports(cables)), reading)
    cables = from_rows.with_quantities(cables, is_plain, reading)
    speeds, asked = from_speeds.stated_speeds(cables, again, reading), len(reading.questions)
    if not is_plain:
        from_speeds.ask_about_slow_rows(cables, speeds, reading)
    if len(reading.questions) > asked:
        cables = from_rows.not_ignored(cables, reading)
        speeds = from_speeds.stated_speeds(cables, again, reading)
    return cables, speeds, is_plain


def _placed(
    cables: list[Cable], hosts: Hosts | None, contents: Contents, reading: Reading
) -> tuple[list[Cable], list[Place]]:
    """The cables that some GPU reaches, and where each is."""
    name, port = reading.name, reading.port
    first = {host: at * hosts.gpus for at, host in enumerate(hosts.names)} if hosts else {}
    others = {*map(name, contents.no_switches)} & reading.devices(cables) - first.keys()
    if others:
        listed = some([*map(shown, sorted(others))])
        text = f"These are adapters, but not among the hosts: {listed}. Are they left out?"
        reading.ask(text, "ignore", sorted(others))

    @cache
    def gpu_at(device: str, at: str) -> int | None:
        """-1 for a host's port that serves none, and None for a switch's."""
        if not hosts:
            return int(found[1]) if (found := GPU.fullmatch(name(device))) else None
        if name(device) not in first:
            return None
        own = hosts.gpu_of_port.get((name(device), port(at)))
        return -1 if own is None else first[name(device)] + own

    is_skipped = from_rows.has_skipped_ports(reading)

    def why(cable: Cable) -> str:
        ends = gpu_at(cable.a, cable.a_port), gpu_at(cable.b, cable.b_port)
        is_other = others and not others.isdisjoint(map(name, cable[:3:2]))
        if is_other or (ends == (None, None) and is_skipped(cable)):
            return "the mapping leaves them out"
        return "their ports are not among the mapping's nics" * (-1 in ends)

    is_whole = not (reading.proposed.ignore or "skip" in reading.proposed.choices().values())
    kept = reading.without(cables, why)
    is_whole &= len(kept) == len(cables)
    gpus = [gpu_at(c.b, c.b_port) if (g := gpu_at(c.a, c.a_port)) is None else g for c in kept]
    tiers = _tiers(kept, gpus, reading)
    if is_whole and (stranded := sorted(reading.devices(kept) - tiers.keys())):
        listed = some([*map(shown, stranded)])
        text = f"{len(stranded):,} switches have no path to any GPU: {listed}. Are they left out?"
        reading.ask(text, "ignore", stranded)
    places = {
        id(cable): Place(0, gpu) if gpu is not None else Place(min(tiers[a], tiers[name(cable.b)]))
        for cable, gpu in zip(kept, gpus, strict=True)
        if (a := name(cable.a)) in tiers
    }
    kept = reading.without(kept, lambda cable: "no GPU reaches them" * (id(cable) not in places))
    if not kept:
        raise refusal("no row joins a GPU or a host to a switch")
    return kept, list(places.values())


def _tiers(cables: list[Cable], gpus: list[int | None], reading: Reading) -> dict[str, int]:
    """The tier of each device that some GPU reaches. Both ends of a GPU's cable count as 1."""
    peers, newest = defaultdict(set), set()
    for cable, gpu in zip(cables, gpus, strict=True):
        a, b = reading.name(cable.a), reading.name(cable.b)
        if gpu is None:
            peers[a].add(b)
            peers[b].add(a)
        else:
            newest |= {a, b}
    tiers, tier = dict[str, int](), 1
    while newest:
        tiers |= dict.fromkeys(newest, tier)
        newest = {peer for each in newest for peer in peers.get(each, ()) if peer not in tiers}
        tier += 1
    return tiers


def _bare_gpus(contents: Contents, hosts: Hosts | None, reading: Reading) -> list[str]:
    """The GPUs that the file or its mapping says have no cable."""
    bare = [end for end in contents.bare_gpus if end == OTHER_GPUS or not hosts]
    if hosts:
        served = set(hosts.gpu_of_port.values())
        bare += [
            f"gpu{number * hosts.gpus + gpu}"
            for number, host in enumerate(hosts.names)
            for gpu in range(hosts.gpus)
            if host == NOTHING or (reading.proposed.nics and gpu not in served)
        ]
    return list(dict.fromkeys(bare + [OTHER_GPUS] * reading.mapping.uncabled_gpus))


def _rows(
    cables: list[Cable], speeds: list[int], hosts: Hosts | None, reading: Reading
) -> Iterator[Row]:
    """The plain cable list's rows, with GPUs in place of hosts, whose names become labels."""
    name, port = reading.name, reading.port
    first_gpu = {host: at * hosts.gpus for at, host in enumerate(hosts.names)} if hosts else {}
    labels = cache(lambda table: [table.header.having(f"{end}_label")[:1] for end in "ab"])

    @cache
    def rank_of(device: str) -> int | None:
        if hosts and name(device) not in first_gpu and _LIKE_A_GPU.fullmatch(name(device)):
            raise refusal(
                f"{shown(device)} is named like a GPU, but is not among the hosts. Add it to a "
                "mapping's `hosts` or `ignore`"
            )
        return first_gpu.get(name(device))

    def end(device: str, at: str, label: str) -> tuple[str, str]:
        if (first := rank_of(device)) is None or not hosts:
            return device, label
        return f"gpu{first + hosts.gpu_of_port[name(device), port(at)]}", f"{device}:{at}"

    for cable, gbps in zip(cables, speeds, strict=True):
        one, other = map(cable.row.joined, labels(cable.table))
        a, a_label = end(cable.a, cable.a_port, cable.a_label or one)
        b, b_label = end(cable.b, cable.b_port, other)
        rest = cable.a_port, cable.b_port, cable.quantity, a_label, b_label
        yield Row(cable.line, a, b, str(gbps or from_speeds.UNSTATED), *rest)
