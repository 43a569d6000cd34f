"""Sort every row of a sheet into a table of cables, or among the notes."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from itertools import combinations
from typing import NamedTuple

from fabricsearch.fabric.cable_list import NOTHING, plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.cable_speeds import USUAL_GBPS, amount_of
from fabricsearch.importing.columns import Header, header_of_format, headers_in
from fabricsearch.importing.mapping import Mapping
from fabricsearch.importing.names import shape

ROWS_BEFORE_HEADER = 100
MOST_CELLS = 2**25

_DIGIT = re.compile(r"[0-9]")
_MOST_COLUMNS = 256
_LONGEST_FOOTER = 20

Edge = tuple[str, str, str, str, dict[str, str]]
"""Two devices, each with its port, and a cable's other attributes."""


class Line(NamedTuple):
    """A row's cells, and how to find it: `7`, `7 of 'Links'`, or an edge's ends."""

    place: str
    cells: Sequence[str]
    heading: str = ""
    """The last row above it that was a note."""

    def cell(self, column: int) -> str:
        return self.cells[column].strip() if column < len(self.cells) else ""

    def joined(self, columns: Iterable[int], separator: str = "/") -> str:
        return separator.join(filter(None, map(self.cell, columns)))


@dataclass(eq=False)
class Table:
    """`sheet` is empty unless the file is a workbook."""

    sheet: str
    place: str
    header: Header
    lines: list[Line] = field(default_factory=list)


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


class Remark(NamedTuple):
    """Text that is in no cable's row. `sheet` is set if its sheet is not read at all."""

    place: str
    text: str
    sheet: str = ""


@dataclass
class Contents:
    """All that a file holds."""

    tables: list[Table] = field(default_factory=list)
    remarks: list[Remark] = field(default_factory=list)
    attributes: dict[tuple[str, str], set[str]] = field(default_factory=dict)
    """The values of those that belong to no cable, by their owner, such as `nodes`, and name."""
    nodes: list[str] = field(default_factory=list)
    """A graph's devices, with edges or without."""
    no_switches: set[str] = field(default_factory=set)
    """Devices that the format shows to be hosts of some kind."""
    bare_gpus: list[str] = field(default_factory=list)
    """GPUs that it declares to have no cable."""
    notes: list[str] = field(default_factory=list)
    """What the reader of its format has to say."""
    was_read: bool = False
    """Whether it begins with the lines of an earlier reading, whose questions were answered."""

    def add_attributes(self, owner: str, said: Iterable[tuple[str, str]]) -> None:
        """Names and values that a reader does not consume."""
        for name, value in said:
            if value := value.strip():
                self.attributes.setdefault((owner, name), set()).add(value)


def tables_in(
    rows: Sequence[Sequence[str]], sheet: str, mapping: Mapping
) -> tuple[list[Table], list[Line]]:
    """A sheet's tables, and its other rows. Each header ends the table above it."""
    of_sheet = f" of {shown(sheet)}" if sheet else ""
    width = max(map(len, rows), default=0)
    tables: list[Table] = []
    current: list[Table] = []
    loose: list[Line] = []
    heading, gaps = "", defaultdict[Table, set[int]](set)
    for number, cells in enumerate(rows, 1):
        if not (filled := [cell for cell in cells if cell and not cell.isspace()]):
            if len(current) == 1:
                gaps[current[0]].add(len(current[0].lines))
            continue
        if len(filled) > _MOST_COLUMNS and current:
            raise refusal(f"line {number}{of_sheet} has more than {_MOST_COLUMNS} cells")
        is_note = len(filled) == 1 or (len(filled) < 4 and _is_note(Line("", cells), current))
        heading = filled[0].strip() if is_note else heading
        line = Line(f"{number}{of_sheet}", cells, heading)
        may_head = _may_head(line, current) if current else len(loose) < ROWS_BEFORE_HEADER
        headers = headers_in(cells, width, mapping) if may_head else []
        if headers and not _is_cable(headers[0], rows):
            if [table.header for table in current] != headers:
                current = [Table(sheet, line.place, header) for header in headers]
                tables += current
        elif is_note or not current:
            loose.append(line)
        else:
            for table in current:
                table.lines.append(line)
    for table, starts in gaps.items():
        end = _footer_start(table, starts)
        loose += table.lines[end:]
        del table.lines[end:]
    return [table for table in tables if table.lines], loose


def _footer_start(table: Table, gaps: set[int]) -> int:
    """A footer is a few last rows, below an empty one, with no end formed like a cable's."""
    lines, ends = table.lines, table.header[1:3]

    def shapes(some: list[Line]) -> set[str]:
        cells = {line.cell(at).partition(":")[0] for line in some for at in ends}
        return {shape(plain_name(cell)) for cell in cells} - {""}

    starts = sorted(at for at in gaps if 0 < len(lines) - at <= min(_LONGEST_FOOTER, at))
    above = shapes(lines[: starts[0]]) if starts else set()
    for start in starts:
        if shapes(lines[start:]).isdisjoint(above | shapes(lines[starts[0] : start])):
            return start
    return len(lines)


def _is_note(line: Line, tables: list[Table]) -> bool:
    """Whether a row is a note, like `Removed, see rev B`: it has one end, with no digit in it."""
    if len(tables) != 1:
        return False
    header = tables[0].header
    far = line.joined([header.b, *header.having("b_port", "quantity")])
    return bool(line.cell(header.a)) and not (far or _DIGIT.search(line.cell(header.a)))


def _may_head(line: Line, tables: list[Table]) -> bool:
    """Nearly every cable has a number in a device's name, or a speed, and no header has."""
    return any(
        line.cells == table.header.cells
        or not _DIGIT.search(line.cell(table.header.a) + line.cell(table.header.b))
        for table in tables
    ) and not any(amount_of(cell) or plain_name(cell) == NOTHING for cell in line.cells)


def _is_cable(header: Header, rows: Sequence[Sequence[str]]) -> bool:
    """A row such as `leaf1, port1, spine1, port2` has names that other rows have too."""
    names = {header.cells[header.a], header.cells[header.b]}
    if not any(map(_DIGIT.search, names)):
        return False
    return any(row != header.cells and not names.isdisjoint(row) for row in rows)


def table_of_edges(edges: Sequence[tuple[str, Edge]], mapping: Mapping) -> Table:
    """A graph's edges as a table, with a column for each attribute.

    Each edge comes with its place in the file, or else is known by its ends.
    """
    names = list({name: None for _, edge in edges for name in edge[4]})
    if len(names) * len(edges) > MOST_CELLS:
        raise refusal(f"its edges have more than {MOST_CELLS:,} attributes")
    table = Table("", "", header_of_format(["a", "a_port", "b", "b_port", *names], mapping))
    for place, (a, a_port, b, b_port, said) in edges:
        place = place or f"{a[:60]!r}:{a_port[:60]!r} -- {b[:60]!r}:{b_port[:60]!r}"
        cells = [a, a_port, b, b_port, *(said.get(name, "") for name in names)]
        table.lines.append(Line(place, cells))
    return table


def cables_in(table: Table) -> Iterator[Cable]:
    """A cable for each row, even if it has only one end or none."""
    header = table.header
    counts, a_ports, b_ports = map(header.having, ("quantity", "a_port", "b_port"))
    if counts[1:]:
        raise refusal(
            f"line {table.place}: two columns may be the row's number of links; name the other "
            "under a mapping's `skip_columns`"
        )
    last = table.lines[-1] if table.lines else Line("", [])
    if len(last.cells) <= max(header.a, header.b, *b_ports) and last.joined(a_ports):
        raise refusal(f"line {last.place} stops short of a cable's two ends; is the file whole?")
    has_colons = not (a_ports or b_ports) and _ends_have_ports(table)
    for line in table.lines:
        a, b = line.cell(header.a), line.cell(header.b)
        a_port, b_port = line.joined(a_ports), line.joined(b_ports)
        if has_colons:
            (a, _, a_port), (b, _, b_port) = a.partition(":"), b.partition(":")
        yield Cable(a.strip(), a_port, b.strip(), b_port, line.joined(counts), line, table)


def _ends_have_ports(table: Table) -> bool:
    """Whether ends are written like `node01:mlx5_0`. No such cell may then be on over two rows."""
    ends = table.header.a, table.header.b
    cells = Counter(line.cell(at) for line in table.lines for at in ends)
    uses = [times for cell, times in cells.items() if ":" in cell]
    return 3 * len(uses) >= 2 * len(cells) and 0 < max(uses, default=0) <= 2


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
