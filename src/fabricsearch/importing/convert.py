"""From any file of cables to the plain cable list that it means, or to a question.

A reading needs evidence. Each sheet, row and column is used, left out for a reason, or asked
about, and the result is checked as a wiring.
"""

import csv
import gc
import io
import re
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from functools import cache
from itertools import takewhile

import numpy as np

from fabricsearch.campaign.harmless import inert, printable
from fabricsearch.campaign.model import Campaign
from fabricsearch.fabric import cable_list
from fabricsearch.fabric.cable_list import (
    GPU,
    NOTHING,
    OTHER_GPUS,
    plain_name,
    plain_port,
    read_cable_list,
    spare_gpus,
)
from fabricsearch.fabric.cable_rows import (
    LINES_BEFORE_HEADER,
    Row,
    cable_rows,
    has_header,
    refusal,
    shown,
)
from fabricsearch.fabric.design import CableList, Design
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.graph import Graph
from fabricsearch.fabric.textbook import host_sizes
from fabricsearch.importing.cells import check_values, single_ports, with_one_spelling
from fabricsearch.importing.copies import check_copies
from fabricsearch.importing.exported import check_labels, with_gpus
from fabricsearch.importing.files import (
    ZIP_MARK,
    Upload,
    check_rows,
    contents_of_text,
    contents_of_zip,
    text_of,
)
from fabricsearch.importing.hosts import Hosts, find_hosts
from fabricsearch.importing.known import KnownDevices
from fabricsearch.importing.leaving_out import LeftOut
from fabricsearch.importing.links import LACKING, NewLinks
from fabricsearch.importing.looks import check_colours, check_struck_or_hidden
from fabricsearch.importing.mapping import Mapping, pattern_of, read_mapping
from fabricsearch.importing.omissions import (
    check_listed_switches,
    check_no_ellipsis,
    check_numbering,
    check_totals,
)
from fabricsearch.importing.other_columns import OtherColumns
from fabricsearch.importing.other_rows import OtherRows
from fabricsearch.importing.places import check_places
from fabricsearch.importing.ports import odd_ports, physical_cables
from fabricsearch.importing.remarks import Remarks
from fabricsearch.importing.speeds import UNSTATED, speeds_of
from fabricsearch.importing.stated_speeds import StatedSpeeds
from fabricsearch.importing.tables import Cable, Contents, cables_in
from fabricsearch.importing.uplinks import Uplinks

_NOTE = "# Inferred: "
_LIKE_A_GPU = re.compile(r"gpu[\W_]*[0-9]+")


def as_cable_list(upload: Upload, campaign: Campaign) -> CableList:
    """A plain list stays as it is. Any other is rewritten, below lines on what was inferred."""
    if max(len(upload.csv), len(upload.file)) > (most := cable_list.MAX_CABLE_LIST_BYTES):
        raise refusal(f"it is larger than {most // 2**20} MiB")
    mapping = read_mapping(upload.mapping)
    with ExitStack() as afterwards:
        if gc.isenabled():  # Rows form no cycles, and collections took a quarter of the time.
            afterwards.callback(gc.enable)
        gc.disable()
        if upload.file.startswith(ZIP_MARK):
            return CableList(_converted(contents_of_zip(upload.file, mapping), campaign, mapping))
        text = text_of(upload.file, "the file") if upload.file else upload.csv
        if upload.sha256 and not text:
            return CableList(text, upload.sha256)
        if mapping == Mapping() and _is_plain(text, campaign):
            return _plain(CableList(text, upload.sha256), campaign)
        return CableList(_converted(contents_of_text(text, mapping), campaign, mapping))


def inferred(design: Design) -> list[str]:
    """What was worked out when a vendor's file became this design."""
    if not isinstance(design, CableList) or not design.csv.startswith(f'"{_NOTE}'):
        return []
    rows = csv.reader(design.csv[: 2**16].splitlines()[:LINES_BEFORE_HEADER])
    notes = takewhile(lambda row: len(row) == 1 and row[0].startswith(_NOTE), rows)
    return [printable(row[0].removeprefix(_NOTE)) for row in notes]


def _is_plain(text: str, campaign: Campaign) -> bool:
    """Hosts may be called gpu01 too, but each then has several ports."""
    if not has_header(text):
        return False
    rows = cable_rows(text, literal=True)
    ends = [
        name for row in rows for end in (row.a, row.b) if GPU.fullmatch(name := plain_name(end))
    ]
    size = host_sizes(campaign.cluster.gpus_per_server)[-1]
    are_hosts = len(set(ends)) * size <= min(len(ends), campaign.cluster.gpus) and size > 1
    return bool(ends) and not are_hosts


def _plain(given: CableList, campaign: Campaign) -> CableList:
    """It is rewritten only to name missing cables, or if it would be misread once it is stored."""

    def graph_of(text: str) -> Graph:
        return read_cable_list(text, campaign.cluster.gpus, spare_gpus=spare_gpus(campaign))

    as_stored = None
    with suppress(Unbuildable):
        as_stored = graph_of(given.csv)
    try:
        meant = _converted(contents_of_text(given.csv, Mapping()), campaign, Mapping(), True)
    except Unbuildable:
        if as_stored:
            raise
        return given  # It is refused when it is built, as a genome that cannot be built is.
    is_same = as_stored and all(map(np.array_equal, as_stored[2:], graph_of(meant)[2:]))
    is_named = any(note.startswith(LACKING) for note in inferred(CableList(meant)))
    return given if is_same and not is_named else CableList(meant)


def _converted(
    contents: Contents, campaign: Campaign, mapping: Mapping, is_plain: bool = False
) -> str:
    for lines in contents.loose.values():
        lines[:] = [line for line in lines if not line.cell(0).startswith(_NOTE)]
    found = [cable for table in contents.tables for cable in cables_in(table)]
    check_rows(len(found))
    speeds = StatedSpeeds(campaign, mapping)
    left_out, notes = LeftOut(mapping, speeds), list[str]()
    wanted = left_out.not_ignored([cable for cable in found if any(cable[:4])])
    check_no_ellipsis(wanted, mapping)
    cables = left_out.only_fabric(with_one_spelling(wanted, notes))
    check_values(cables)
    check_struck_or_hidden(cables, mapping)
    cables = physical_cables(list(single_ports(cables)), left_out)
    if not cables:
        raise refusal("no row joins a GPU or a host to a switch")
    known = KnownDevices({device for cable in cables for device in (cable.a, cable.b)})
    other_rows = OtherRows(contents, cables, known, mapping)
    other_columns = OtherColumns(cables, known, mapping)
    notes[:0] = other_rows.check()
    other_columns.check(contents.tables, is_plain)

    cables = cables if mapping.hosts or mapping.nics else with_gpus(cables)
    check_labels(cables, campaign.cluster.gpus_per_server)
    hosts = None if is_plain else find_hosts(cables, campaign.cluster, mapping, speeds, notes)
    name = cache(plain_name)
    devices = {name(device) for cable in cables for device in (cable.a, cable.b)}
    ends = set(hosts.names if hosts else filter(GPU.fullmatch, devices))
    cables = left_out.only_joined(_only_to_gpus(cables, hosts, left_out), ends)
    pairs = {(name(cable.a), name(cable.b)) for cable in cables}
    lower = {device for pair in pairs if not ends.isdisjoint(pair) for device in pair}
    has_uplinks = any(map(ends.isdisjoint, pairs))
    if not has_uplinks:
        other_rows.check_no_uplinks()
    left_out.check(
        {device for pair in pairs for device in pair}, set() if has_uplinks else lower - ends
    )
    upper = {device for pair in pairs for device in pair} - lower
    other_rows.check_headings(upper)
    other_rows.check_repeats(left_out.repeats, upper)
    check_copies(cables, ends, speeds, is_plain)
    check_places(cables, ends, upper, mapping)
    check_colours(cables, upper, mapping)
    other_columns.check_switches(upper)
    check_listed_switches(contents, found, upper, mapping)
    remarks = Remarks(contents, mapping)
    remarks.check_counts(cables, ends, known)
    remarks.check_switches(upper)
    remarks.check_sizes(cables, sum(bool(each.a and each.b) for each in wanted), ends, upper)

    stated = _stated_rows(contents, found, cables, hosts, mapping)
    dropped = {name(end) for cable in found for end in (cable.a, cable.b)} - devices
    like = sorted(each for each in dropped if known.has_like(each) and not known.has(each))
    stated += [Row(0, each, NOTHING, "") for each in like if not GPU.fullmatch(each)]
    given = speeds.of_all(cables, left_out.repeats, ends)
    rows = list(_rows(cables, given, hosts))

    doubts = Uplinks(cables, given, ends, upper).doubts(found) | odd_ports(cables, given, ends)
    links = NewLinks(campaign, hosts, doubts, is_plain)
    kept = {id(row): link for row, link in links.read([*rows, *stated])}
    chosen = iter(speeds_of(list(kept.values()), links.graph(), campaign, mapping, notes))
    final = []
    for cable, row, gbps in zip(cables, rows, given, strict=True):
        if id(row) in kept:
            speeds.check(cable, speed := next(chosen), is_inferred=not gbps and not mapping.gbps)
            final.append(row._replace(gbps=str(speed)))
    check_totals(contents, wanted, sum(link.quantity for link in kept.values()), mapping)
    check_numbering(contents, wanted, cables, upper, mapping)
    if not (all(given) or mapping.gbps):
        remarks.check_speeds({int(row.gbps) for row in final})
    return _text(notes + links.notes + left_out.notes(), [*final, *stated])


def _only_to_gpus(cables: list[Cable], hosts: Hosts | None, left_out: LeftOut) -> list[Cable]:
    if not hosts:
        return cables
    name, port, names = cache(plain_name), cache(plain_port), set(hosts.names)

    def why(cable: Cable) -> str:
        for device, at in cable.ends:
            if name(device) in names and (name(device), port(at)) not in hosts.gpu_of_port:
                return "their ports are not among the mapping's nics"
        return ""

    return left_out.without(cables, why)


def _stated_rows(
    contents: Contents,
    found: list[Cable],
    kept: list[Cable],
    hosts: Hosts | None,
    mapping: Mapping,
) -> list[Row]:
    """For the GPUs that are said to have no cable, and the devices said to be switches."""
    columns = {table: table.header.having("known_switch") for table in contents.tables}
    known = contents.switches + [c.row.cell(at) for c in found for at in columns[c.table]]
    is_known, name = pattern_of(mapping.switches).match, cache(plain_name)
    devices = {device for cable in kept for device in (cable.a, cable.b)}
    known += sorted(device for device in devices if is_known(name(device)))
    pairs = ((name(cable.a), name(cable.b)) for cable in found)
    said = [end for pair in pairs if NOTHING in pair for end in pair] + contents.bare_gpus
    bare = [end for end in said if end == OTHER_GPUS or (GPU.fullmatch(end) and not hosts)]
    if hosts:
        served = set(hosts.gpu_of_port.values())
        bare += [
            f"gpu{number * hosts.gpus + gpu}"
            for number, host in enumerate(hosts.names)
            for gpu in range(hosts.gpus)
            if host == NOTHING or (mapping.nics and gpu not in served)
        ]
    bare += [OTHER_GPUS] * mapping.uncabled_gpus
    return [
        *(Row(0, gpu, NOTHING, "") for gpu in dict.fromkeys(bare)),
        *(Row(0, "", NOTHING, "", known_switch=each) for each in dict.fromkeys(known) if each),
    ]


def _rows(cables: list[Cable], speeds: list[int | None], hosts: Hosts | None) -> Iterator[Row]:
    """With GPUs in place of hosts, whose names become labels."""
    first_gpu = {host: at * hosts.gpus for at, host in enumerate(hosts.names)} if hosts else {}
    name, port = cache(plain_name), cache(plain_port)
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
        one, other = ("".join(map(cable.row.cell, each)) for each in labels(cable.table))
        a, a_label = end(cable.a, cable.a_port, cable.a_label or one)
        b, b_label = end(cable.b, cable.b_port, other)
        rest = cable.a_port, cable.b_port, cable.quantity, "", a_label, b_label
        yield Row(cable.line, a, b, str(gbps or UNSTATED), *rest)


def _text(notes: list[str], rows: list[Row]) -> str:
    text, safe = io.StringIO(), cache(inert)
    quoted = csv.writer(text, lineterminator="\n", quoting=csv.QUOTE_ALL)
    quoted.writerows([_NOTE + printable(note)] for note in notes)
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(Row._fields[1:])
    writer.writerows(map(safe, row[1:]) for row in rows)
    return text.getvalue()
