"""Sort every row of a sheet into a table of cables, or among the rows that are in none."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import combinations
from typing import NamedTuple

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.cable_speeds import USUAL_GBPS, amount_of
from fabricsearch.importing.columns import Header, headers_in
from fabricsearch.importing.mapping import Mapping

ROWS_BEFORE_HEADER = 100

_DIGIT = re.compile(r"[0-9]")
_MOST_COLUMNS = 256


class Line(NamedTuple):
    """A row's cells, and how to find it: `7`, `7 of 'Links'`, or an edge's ends."""

    place: str
    cells: Sequence[str]
    heading: str = ""
    """The last row above it that had only words."""

    def cell(self, column: int) -> str:
        return self.cells[column].strip() if 0 <= column < len(self.cells) else ""

    @property
    def text(self) -> str:
        return " ".join(cell for cell in self.cells if cell.strip())


@dataclass(eq=False)
class Table:
    """`sheet` is empty unless the file is a workbook."""

    sheet: str
    place: str
    header: Header
    lines: list[Line] = field(default_factory=list)
    as_written: list[tuple[str, str]] = field(default_factory=list)
    """Where `lines` have lost the file's order, the two devices of those that it shows."""

    def __str__(self) -> str:
        return f"the table under line {self.place}" if self.place else "the graph"


class Cable(NamedTuple):
    """A row of any file, as written. Its other cells are in `row`."""

    a: str
    a_port: str
    b: str
    b_port: str
    quantity: str
    row: Line
    table: Table
    a_label: str = ""

    @property
    def line(self) -> str:
        return self.row.place

    @property
    def ends(self) -> tuple[tuple[str, str], tuple[str, str]]:
        return (self.a, self.a_port), (self.b, self.b_port)

    def said(self, column: int) -> str:
        """A cell and its column, for a message."""
        name = shown(self.table.header.name(column))
        return f"line {self.line} has {shown(self.row.cell(column))} in the column {name}"


@dataclass
class Contents:
    """All that a file holds."""

    tables: list[Table] = field(default_factory=list)
    loose: dict[str, list[Line]] = field(default_factory=dict)
    """For each sheet, the rows that are under no header."""
    hidden: list[Table] = field(default_factory=list)
    unread: list[str] = field(default_factory=list)
    """The sheets that are hidden or that the mapping leaves out."""
    comments: list[tuple[str, str]] = field(default_factory=list)
    """Words that are in no row, each after its place."""
    nodes: list[str] = field(default_factory=list)
    """A graph's devices, with edges or without."""
    switches: list[str] = field(default_factory=list)
    """Devices that the file declares to be switches."""
    bare_gpus: list[str] = field(default_factory=list)
    """GPUs that it declares to have no cable."""


def tables_in(
    rows: Sequence[Sequence[str]], sheet: str, mapping: Mapping
) -> tuple[list[Table], list[Line]]:
    """A sheet's tables, and its other rows. Each header ends the table above it."""
    of_sheet = f" of {shown(sheet)}" if sheet else ""
    width = max(map(len, rows), default=0)
    tables: list[Table] = []
    current: list[Table] = []
    loose: list[Line] = []
    heading = ""
    for number, cells in enumerate(rows, 1):
        if not (filled := [cell for cell in cells if cell and not cell.isspace()]):
            continue
        if len(filled) > _MOST_COLUMNS and current:
            raise refusal(f"line {number}{of_sheet} has more than {_MOST_COLUMNS} cells")
        is_heading = len(filled) == 1 or (len(filled) < 4 and _is_heading(cells, current))
        heading = filled[0].strip() if is_heading else heading
        line = Line(f"{number}{of_sheet}", cells, heading)
        may_head = _may_head(line, current) if current else len(loose) < ROWS_BEFORE_HEADER
        headers = headers_in(cells, width, mapping) if may_head else []
        if headers and not _is_cable(headers[0], rows):
            if [table.header for table in current] != headers:
                current = [Table(sheet, line.place, header) for header in headers]
                tables += current
            continue
        if is_heading or not current:
            loose.append(line)
        for table in current:
            table.lines.append(line)
    return [table for table in tables if table.lines], loose


def _is_heading(cells: Sequence[str], tables: list[Table]) -> bool:
    """As `Removed, see rev B` is: it has one end, with no number, and that end has no port."""
    if len(tables) != 1:
        return False
    a, port, b, other = map(Line("", cells).cell, tables[0].header.ends)
    return bool(a) and not (b or other or _DIGIT.search(a) or port[-1:].isdigit())


def _may_head(line: Line, tables: list[Table]) -> bool:
    """Nearly every cable has a number in a device's name, and no title has."""
    return any(
        line.cells == table.header.cells
        or not _DIGIT.search(line.cell(table.header.ends[0]) + line.cell(table.header.ends[2]))
        for table in tables
    )


def _is_cable(header: Header, rows: Sequence[Sequence[str]]) -> bool:
    """A row such as `leaf1, port1, spine1, port2` has names that other rows have too."""
    names = {header.cells[column] for column in header.ends[::2]}
    if not any(map(_DIGIT.search, names)):
        return False
    return any(row != header.cells and not names.isdisjoint(row) for row in rows)


def by_table(cables: list[Cable]) -> dict[Table, list[Cable]]:
    tables: dict[Table, list[Cable]] = {}
    for cable in cables:
        tables.setdefault(cable.table, []).append(cable)
    return tables


def cables_in(table: Table) -> Iterator[Cable]:
    """A cable for each row, even if it has only one end or none."""
    header = table.header
    quantity, *others = header.having("quantity") or [-1]
    if others:
        raise refusal(
            f"line {table.place}: two columns may be the row's number of links; name the other "
            "under a mapping's `skip_columns`"
        )
    last = max(header.ends)
    joined = _port_columns(table)
    has_colons = not header.has_ports and _ends_have_ports(table)
    for line in table.lines:
        a, a_port, b, b_port = map(line.cell, header.ends)
        is_short = len(line.cells) <= last and (a_port or b_port) and line is table.lines[-1]
        if is_short and not a.lower().startswith("total"):
            raise refusal(
                f"line {line.place} stops short of a cable's two ends; is the file whole?"
            )
        if joined:
            a_port, b_port = ("/".join(filter(None, map(line.cell, each))) for each in joined)
        if has_colons:
            (a, _, a_port), (b, _, b_port) = a.partition(":"), b.partition(":")
        yield Cable(a.strip(), a_port, b.strip(), b_port, line.cell(quantity), line, table)


def _port_columns(table: Table) -> list[list[int]]:
    """Each end's port and the columns beside it, such as `Slot`, if it needs them to be one."""
    header, parts = table.header, table.header.having("of a port")
    if not parts or not header.has_ports:
        return []
    sides, is_needed = [], False
    for device, port in header.ends[:2], header.ends[2:]:
        both = sorted([port, *(at for at in parts if abs(at - port) == 1 and port >= 0)])
        alone, together = (
            len({tuple(map(line.cell, (device, *each))) for line in table.lines})
            for each in ([port], both)
        )
        sides.append(both)
        is_needed |= together > alone
    return sides if is_needed else []


def _ends_have_ports(table: Table) -> bool:
    """As in `node01:mlx5_0`, where no cell is on more rows than a cable's two."""
    cells = Counter(line.cell(at) for line in table.lines for at in table.header.ends[::2])
    uses = [times for cell, times in cells.items() if ":" in cell]
    return 2 * len(uses) >= len(cells) and 0 < max(uses, default=0) <= 2


def likely_columns(lines: Sequence[Line]) -> list[str]:
    """The titles of two devices, their ports and the speed, going by their rows; or none."""
    heads = (at for at, line in enumerate(lines[:ROWS_BEFORE_HEADER]) if _has_titles(line))
    if (top := next(heads, None)) is None:
        return []
    titles, rows = lines[top], [line for line in lines[top + 1 :][:2000] if _filled(line) > 3]
    columns = [at for at in range(min(len(titles.cells), _MOST_COLUMNS)) if titles.cell(at)]

    def kinds(*chosen: int) -> int:
        return len({tuple(plain_name(row.cell(at)) for at in chosen) for row in rows})

    def is_named(column: int) -> bool:
        return not any(row.cell(column).isdigit() for row in rows)

    pairs = [
        (at, at + 1)
        for at in columns
        if at + 1 in columns and is_named(at) and max(kinds(at), 1) < kinds(at, at + 1) == len(rows)
    ]
    ends = next((one + other for one, other in combinations(pairs, 2) if one[1] < other[0]), ())
    speeds = [at for at in columns if at not in ends and _are_speeds([r.cell(at) for r in rows])]
    return [*map(titles.cell, [*ends, *speeds[:1]])] if ends else []


def _are_speeds(cells: list[str]) -> bool:
    return any(cells) and all(amount_of(cell) in USUAL_GBPS for cell in cells if cell)


def _filled(line: Line) -> int:
    return sum(bool(cell.strip()) for cell in line.cells)


def _has_titles(line: Line) -> bool:
    return _filled(line) > 3 and not any(cell.strip()[-1:].isdigit() for cell in line.cells)
