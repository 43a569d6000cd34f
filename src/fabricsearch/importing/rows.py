"""From the tables' rows to the cables that they stand for."""

import re
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import cache

from fabricsearch.fabric.cable_list import NOTHING, some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing import hints
from fabricsearch.importing.cells import Merged, links_of, stem_of
from fabricsearch.importing.looks import traits_of
from fabricsearch.importing.mapping import pattern_of, selector
from fabricsearch.importing.names import groups, shape, without_domain
from fabricsearch.importing.number_formats import Formatted
from fabricsearch.importing.reading import Reading, rows_at
from fabricsearch.importing.tables import Cable, Contents, Remark, Table

_IGNORED = "the mapping leaves them out"


def chosen_tables(tables: dict[Table, list[Cable]], reading: Reading) -> list[Cable]:
    """The rows of the tables that count. Of several, the user says which those are."""
    choices, sheets = reading.mapping.choices(), Counter(table.sheet for table in tables)
    seen, answers, described = Counter[str](), {}, []
    joined: set[frozenset[str]] = set()
    cables = []
    for table, rows in tables.items():
        seen[table.sheet] += 1
        name = table.sheet if sheets[table.sheet] == 1 else f"{table.sheet} {seen[table.sheet]}"
        pairs = {frozenset(map(reading.name, (row.a, row.b))) for row in rows}
        choice = choices.get((key := selector("table", name)).casefold())
        if not choice and len(tables) > 1 and not (reading.mapping.sheets and name == table.sheet):
            is_summary = pairs <= joined and not any(row.a_port or row.b_port for row in rows)
            choice = answers[key] = "skip" if is_summary else "keep"
            described.append(f"{key}, with its header on line {table.place} and {len(rows):,} rows")
        if choice == "skip":
            reading.left_out[_IGNORED] += rows
        else:
            cables += rows
            joined |= pairs
    if answers:
        listed = some(described, "; ")
        reading.ask(f"There are several tables: {listed}. Which are cables?", "rows", answers)
    return cables


def port_shapes(cable: Cable, reading: Reading) -> str:
    """How a row's two ports are formed, as in `swp* and swp*s*`."""
    return _both_shapes(reading.port(cable.a_port), reading.port(cable.b_port))


def _both_shapes(one: str, other: str) -> str:
    return " and ".join(sorted(shape(port) or "blank" for port in (one, other)))


def not_ignored(cables: list[Cable], reading: Reading) -> list[Cable]:
    """The cables that the mapping keeps, as proposed so far."""
    name, ignore = reading.name, reading.proposed.ignore
    device_is = cache(pattern_of(ignore).match)
    port_is = pattern_of(entry for entry in ignore if ":" in entry).match
    skipped = {key for key, choice in reading.proposed.choices().items() if choice == "skip"}
    is_skipped = cache(lambda title, value: selector(title, value).casefold() in skipped)

    def why(cable: Cable) -> str:
        for device, port in cable.ends if ignore else ():
            if device_is(name(device)) or port_is(f"{name(device)}:{name(port)}"):
                return _IGNORED
        if not skipped:
            return ""
        row, header = cable.row, cable.table.header
        cells = [(header.name(at), row.cell(at)) for at in header.roles]
        cells += [("line", row.place), ("heading", row.heading)]
        cells += [("format", trait) for trait in traits_of(cable) if trait]
        return _IGNORED * any(is_skipped(*cell) for cell in cells)

    return reading.without(cables, why) if ignore or skipped else cables


def has_skipped_ports(reading: Reading) -> Callable[[Cable], bool]:
    """Whether the mapping skips a cable's form of ports. That is never asked of a host's."""
    skipped = {key for key, choice in reading.proposed.choices().items() if choice == "skip"}
    is_skipped = cache(lambda shapes: selector("ports", shapes).casefold() in skipped)
    return lambda cable: bool(skipped) and is_skipped(port_shapes(cable, reading))


def two_ended(cables: list[Cable], contents: Contents, reading: Reading) -> list[Cable]:
    """A row with one end is a free port if it has one, and otherwise a note."""
    is_blank = cache(lambda cell: not reading.port(cell) and not cell.startswith("#"))

    def why(cable: Cable) -> str:
        if NOTHING in (reading.name(cable.a), reading.name(cable.b)):
            return "they have one end"
        if not (is_blank(cable.a) or is_blank(cable.b)):
            return ""
        for (device, port), (other, _) in cable.ends, cable.ends[::-1]:
            if is_blank(device) and (reading.port(port) or cable.quantity):
                what = f"the port {shown(port)}" if port else f"the other end of {shown(other)}"
                raise refusal(
                    f"line {cable.line}: {what} has no device. Fill in the name on every row, or "
                    f"write {NOTHING} if there is no cable; a merged cell keeps it only in .xlsx"
                )
        if not (reading.port(cable.a_port) or reading.port(cable.b_port)):
            header = cable.table.header
            text = cable.row.joined(sorted([header.a, header.b, *header.roles]), " ")
            contents.remarks += [Remark(f"line {cable.line}", text)] * bool(text)
        return "they have one end"

    return reading.without(cables, why)


def only_devices(cables: list[Cable], reading: Reading) -> list[Cable]:
    """Ask about words for a free port, and about what a hint takes for a management network."""
    name, port, mapping = reading.name, reading.port, reading.mapping
    is_meant = pattern_of((*mapping.switches, *mapping.hosts)).match
    ends = {(name(device), port(at)) for cable in cables for device, at in cable.ends}
    with_ports = {device for device, at in ends if at}
    words = sorted(
        device
        for device in {device for device, _ in ends} - with_ports
        if (device.isdigit() or shape(device) == device) and not is_meant(device)
    )
    if with_ports and words:
        reading.ask(
            f"{some([*map(shown, words)])}: no row gives it a port, so it may stand for a free "
            "port. Is it left out? If it is a switch, move it to `switches`.",
            "ignore",
            words,
        )
    is_managing = cache(lambda text: hints.MANAGEMENT.search(without_domain(text)))
    nics = {at for ports in mapping.gpu_ports() for at in ports}
    managing = {
        (device, at): device if is_managing(device) else f"*:{at}"
        for device, at in (ends if mapping.needs_hints else ())
        if (is_managing(device) and not is_meant(device)) or (is_managing(at) and at not in nics)
    }
    if 0 < 4 * len(managing) < len(ends):
        entries = sorted(set(managing.values()))
        reading.ask(
            f"{some([*map(shown, entries)])} may be for management. Are those cables left out?",
            "ignore",
            entries,
        )
    is_changed = reading.proposed.ignore != mapping.ignore
    return not_ignored(cables, reading) if is_changed else cables


def without_repeats(cables: list[Cable], reading: Reading) -> tuple[list[Cable], dict[int, Cable]]:
    """A cable may be listed again from its other end, or in another table.

    Also returns the second row of each such cable, by the `id` of its first.
    """
    name, again = reading.name, {}
    tail = cache(lambda port: re.sub(r"^[^0-9]+(?=[0-9])", "", reading.port(port)))
    first: dict[tuple[object, ...], Cable] = {}

    def why(cable: Cable) -> str:
        if not (cable.a_port and cable.b_port):
            return ""
        one, other = (name(cable.a), tail(cable.a_port)), (name(cable.b), tail(cable.b_port))
        earlier, ports = first.get((other, one)), (cable.b_port, cable.a_port)
        if not earlier:
            earlier, ports = first.setdefault((one, other), cable), ports[::-1]
            if earlier.table is cable.table:
                return ""
        if not all(map(_may_be_one, ports, (earlier.a_port, earlier.b_port))):
            return ""
        again[id(earlier.row)] = cable
        return "they repeat a cable from its other end or in another table"

    return reading.without(cables, why), again


def _may_be_one(port: str, other: str) -> bool:
    """Whether two names with equal numbers may be one port, as Eth1/3 and Ethernet1/3 are."""
    short, long = sorted(map(stem_of, (port, other)), key=len)
    return long.startswith(short)


def with_quantities(cables: list[Cable], is_plain: bool, reading: Reading) -> list[Cable]:
    """A row with a port is one link. In a vendor's file, the user confirms any other's number."""
    counted: dict[str, list[Cable]] = defaultdict(list)
    cables = [_bare_quantity(cable) if cable.quantity else cable for cable in cables]
    for cable in (cable for cable in cables if cable.quantity and links_of(cable) != 1):
        [column] = cable.table.header.having("quantity")
        title = cable.table.header.name(column)
        said = f"line {cable.line} has {shown(cable.quantity)} in the column {shown(title)}"
        if links_of(cable) and (port := cable.a_port or cable.b_port):
            raise refusal(
                f"{said}, but its port {shown(port)} holds one cable. If the quantity sums up "
                "rows, name the column under a mapping's `skip_columns`. If the row is a bundle, "
                "give all its ports, as in 1-4, or none"
            )
        if isinstance(cable.row.cells[column], Merged):
            raise refusal(
                f"{said}, merged with the row above, so the quantity may be each row's or their "
                "sum. Give each row its own"
            )
        counted[title].append(cable)
    confirmed = set(map(reading.name, reading.mapping.quantity))
    for title, rows in () if is_plain else counted.items():
        if reading.name(title) not in confirmed:
            reading.ask(
                f"Is the column {shown(title)} each row's number of links, and not a sum? It is "
                f"{shown(rows[0].quantity)} on line {rows[0].line}. If it is no such number, move "
                "it to `skip_columns`.",
                "quantity",
                [title],
            )
    cables = reading.without(
        cables,
        lambda cable: "their quantity is 0" if cable.quantity and not links_of(cable) else "",
    )
    return cables if is_plain else _with_links_per_row(cables, reading)


def _bare_quantity(cable: Cable) -> Cable:
    """A number format's words, such as `pcs`, are dropped unless they hold another number."""
    [column] = cable.table.header.having("quantity")
    cell = cable.row.cells[column]
    if isinstance(cell, Formatted) and shape(cell.words) == cell.words:
        return cable._replace(quantity=cell.value)
    return cable


def _with_links_per_row(cables: list[Cable], reading: Reading) -> list[Cable]:
    bare = [cable for cable in cables if not (cable.a_port or cable.b_port or cable.quantity)]
    if bare and reading.mapping.links_per_row is None:
        titles = [
            shown(first.table.header.name(column))
            for first, *_ in groups(bare, lambda cable: cable.table)
            for column in first.table.header.having("unread", "label")
            if first.row.cell(column)
        ]
        advice = f" If a column such as {some(titles)} gives it, name that as `quantity`."
        reading.ask(
            f"Some rows have no ports and no quantity: {rows_at(bare)}. How many links is each?"
            + advice * bool(titles),
            "links_per_row",
            1,
        )
    if (links := reading.mapping.links_per_row or 1) == 1:
        return cables
    rows = set(map(id, bare))
    return [each._replace(quantity=str(links)) if id(each) in rows else each for each in cables]
