"""What is not read must not look like cables, counts or a status."""

import re
from collections import defaultdict
from collections.abc import Iterable
from functools import cache

from fabricsearch.fabric.cable_evidence import family, without_domain
from fabricsearch.fabric.cable_list import plain_name, plain_port, some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.fabric.sheets.columns import Role, is_inventory
from fabricsearch.fabric.sheets.mapping import Mapping, mapping_line, question
from fabricsearch.fabric.sheets.marks import is_gone, is_other_network, unknown_words
from fabricsearch.fabric.sheets.tables import (
    Cable,
    Contents,
    Line,
    Table,
    cables_in,
    likely_columns,
)

_FREE: tuple[Role, ...] = ("unknown", "harmless", "part", "network", "status", "device")
_TOKEN = re.compile(r"[^\s,;:|\"'()<>=]+")
_COUNT = re.compile(
    r"(?<![\w.])([2-9]|[1-9][0-9]) ?(x(?![a-z])|\xd7|pcs|(up)?links|cables|runs|times)"
    r"|(?<!\w)([x\xd7]|qty:?) ?([2-9]|[1-9][0-9])(?!\w)",
    re.I,
)
_PANEL = re.compile(r"dcim\.(front|rear)port")
_LEAST_SERIALS = 8
_MOST_MARKS = 6


class Accounts:
    """Holds the file's other sheets, rows and columns against the cables that are kept."""

    def __init__(self, contents: Contents, cables: list[Cable], mapping: Mapping) -> None:
        self._contents, self._mapping = contents, mapping
        self._name, self._key = cache(plain_name), cache(_key)
        self._tables: dict[Table, list[Cable]] = defaultdict(list)
        for cable in cables:
            self._tables[cable.table].append(cable)
        names = {device for cable in cables for device in (cable.a, cable.b)}
        self._devices = {self._key(name) for name in names if any(map(str.isalpha, name))}
        self._shapes = {_shape(key) for key in self._devices if _shape(key) != key}
        self._named_in = cache(self._devices_in)

    def check(self) -> list[str]:
        """Refuses what may belong to the wiring, and returns a note on the sheets, if any."""
        self._check_tables()
        for sheet, lines in self._contents.loose.items():
            self._check_loose(sheet, lines)
        for table in self._contents.tables:
            self._check_beside(table)
        for table, cables in self._tables.items():
            self._check_counts(table, cables)
            self._check_marks(table, cables)
        self._check_headings()
        read = self._sheets()
        others = [*self._contents.unread, *self._contents.loose]
        if unread := [name for name in dict.fromkeys(others) if name not in read]:
            return [f"Read: {some([*map(shown, read)])}. Not read: {some([*map(shown, unread)])}."]
        return []

    def _sheets(self, but: str | None = None) -> list[str]:
        sheets = (table.sheet for table in self._contents.tables if table.sheet != but)
        return list(dict.fromkeys(sheets))

    def _devices_in(self, cell: str) -> frozenset[str]:
        words = [cell, *_TOKEN.findall(cell[:2000])]
        words += [word.partition("/")[0] for word in words if "/" in word]
        return frozenset(self._devices.intersection(map(self._key, words)))

    def _check_tables(self) -> None:
        """A table without ports may sum up another, and a hidden one may be needed."""
        pairs: dict[frozenset[str], list[Table]] = defaultdict(list)
        homes: dict[str, set[Table]] = defaultdict(set)
        for table, cables in self._tables.items() if len(self._tables) > 1 else ():
            for pair in {self._pair(cable) for cable in cables}:
                pairs[pair].append(table)
                for device in pair:
                    homes[device].add(table)
        for table, cables in self._tables.items() if pairs else ():
            if len(self._mapping.sheets) > 1 and self._is_alone_on_its_sheet(table):
                continue
            unported = [cable for cable in cables if not (cable.a_port and cable.b_port)]
            for cable in unported:
                others = [each for each in pairs[self._pair(cable)] if each is not table]
                if others and (not table.header.has_ports or others[0].header.has_ports):
                    raise self._ask_table(
                        table,
                        f"line {cable.line} and {others[-1]} both join {shown(cable.a)} to "
                        f"{shown(cable.b)}, and no ports tell whether by the same cables",
                    )
            is_bare = not table.header.has_ports and not table.header.having("speed", "quantity")
            if is_bare and all(len(homes[d]) > 1 for cable in cables for d in self._pair(cable)):
                raise self._ask_table(table, f"{table} has no ports, speeds or devices of its own")
        if self._contents.hidden:
            used = {end for each in self._tables.values() for end in self._plugs(each)}
            for table in self._contents.hidden:
                cables = [cable for cable in cables_in(table) if cable.a and cable.b]
                is_ours = any(self._named_in(c.a) or self._named_in(c.b) for c in cables)
                if is_ours and not used.issuperset(_lower_ends(self._plugs(cables), used)):
                    raise self._ask_table(table, f"{table} is hidden, and has cables of its own")

    def _is_alone_on_its_sheet(self, table: Table) -> bool:
        return sum(each.sheet == table.sheet for each in self._tables) == 1

    def _pair(self, cable: Cable) -> frozenset[str]:
        return frozenset((self._name(cable.a), self._name(cable.b)))

    def _plugs(self, cables: Iterable[Cable]) -> list[tuple[str, str]]:
        return [(self._name(device), plain_port(at)) for c in cables for device, at in c.ends]

    def _ask_table(self, table: Table, problem: str) -> Unbuildable:
        if not table.sheet or not (others := self._sheets(but=table.sheet)):
            return refusal(f"{problem}. Give its ports if it has cables, and delete it if not")
        return question(
            f"{problem}. If the sheet {shown(table.sheet)} has further cables, give "
            f"`{mapping_line('sheets', [*others, table.sheet])}`. If not, leave it out",
            "sheets",
            others,
        )

    def _check_loose(self, sheet: str, lines: list[Line]) -> None:
        """Rows under no header may name devices only in passing, or in a list of devices."""
        skipped = {plain_name(entry) for entry in self._mapping.skip_rows}
        lists_devices = False
        for line in lines:
            cells = [cell.strip() for cell in line.cells if cell.strip()]
            lists_devices |= is_inventory(cells)
            named = [self._named_in(cell) for cell in cells]
            if not any(named) or plain_name(f"line={line.place}") in skipped:
                continue
            kinds = {family(device) for each in named for device in each}
            whole = [cell for cell in cells if self._key(cell.partition(":")[0]) in self._devices]
            numbered = sum(any(map(str.isdigit, cell)) for cell in cells)
            is_short = len(cells) == 1 and len(re.findall(r"\w*[0-9]\w*", cells[0])) > 2
            if len(kinds) > 1 or len(set(whole)) > 1 or (whole and numbered > 1 > lists_devices):
                raise self._ask_loose(sheet, lines, line)
            if is_short and sheet not in self._sheets():
                raise self._ask_loose(sheet, lines, line)

    def _ask_loose(self, sheet: str, lines: list[Line], line: Line) -> Unbuildable:
        if sheet in self._sheets():
            return question(
                f"line {line.place} seems to have cables, but is not in a table's columns. Put it "
                "under a header, a value to a cell, or leave it out",
                "skip_rows",
                [*self._mapping.skip_rows, f"line={line.place}"],
            )
        problem = (
            f"the sheet {shown(sheet)} seems to have cables, as on line {line.place}, but no "
            "header that is known"
        )
        if not self._mapping.columns and (columns := likely_columns(lines)):
            return question(f"{problem}. Its columns may have other names", "columns", columns)
        return refusal(
            f"{problem}. Give it one, such as `Leaf, Port, Spine, Port`, with one row a cable. "
            "Only if it has no cables, leave it out with "
            f"`{mapping_line('sheets', self._sheets())}` in a mapping, the file NAME.mapping.yaml"
        )

    def _check_beside(self, table: Table) -> None:
        """Other columns may name no device but the row's own."""
        header = table.header
        for column in header.having(*_FREE, "of a port"):
            role, seen = header.roles[column], set()
            for line in table.lines:
                if not (cell := line.cell(column)) or cell in seen or cell == line.heading:
                    continue
                if "\n" in line.cells[column] or "\r" in line.cells[column]:
                    self._check_quotes(line, cell)
                key = self._key(cell)
                is_like = role in ("unknown", "device") and _shape(key) in self._shapes
                if not (
                    is_like or key in self._devices or (role == "device" and key != _shape(key))
                ):
                    seen.add(cell)
                elif key not in (self._key(line.cell(end)) for end in header.ends):
                    raise self._ask_column(
                        Cable("", "", "", "", "", line, table),
                        column,
                        "so there may be a second table or further cables. Give them a table of "
                        "their own, under a header such as `Leaf, Port, Spine, Port`. If the "
                        "column has no cables, leave it out",
                    )

    def _check_quotes(self, line: Line, cell: str) -> None:
        if any(
            len(self._named_in(part)) > 1 and re.search("[,;\t|]", part)
            for part in cell.splitlines()
        ):
            raise refusal(
                f"line {line.place} has a cell that runs on over a cable's row, {shown(cell)}; "
                "check its quotation marks"
            )

    def _check_counts(self, table: Table, cables: list[Cable]) -> None:
        """A port holds one cable, so only a row without ports may stand for several."""
        header = table.header
        unported = [cable for cable in cables if not (cable.a_port or cable.b_port)]
        uncounted = [cable for cable in unported if not cable.quantity]
        for column in header.having(*_FREE, "odd quantity", "of a port", "lanes"):
            role = header.roles[column]
            among = cables if role == "odd quantity" else uncounted
            cells = {cable.row.cell(column): cable for cable in reversed(among)}
            is_serial = len(cells) == len(among) >= _LEAST_SERIALS and role == "unknown"
            for cell, cable in reversed(cells.items()):
                is_number = cell != "1" and bool(re.search(r"[0-9]", cell))
                is_doubtful = role in ("unknown", "odd quantity", "of a port") and not is_serial
                is_count = re.fullmatch(r"[0-9.,]+", cell) or _is_ports(cell, role)
                if role == "part" or header.name(column).lower().endswith("label"):
                    is_doubtful, is_count = len(cells) < _LEAST_SERIALS, cell.isdigit()
                if (is_number and is_doubtful and is_count) or (
                    role != "lanes" and _COUNT.search(cell)
                ):
                    name = header.name(column)
                    raise self._ask_column(
                        cable,
                        column,
                        "which may be the row's quantity or its ports. If it is the number of "
                        f"links, give `{mapping_line('quantity', [name])}`; if ports, name all "
                        "four `columns`. If neither, leave it out",
                    )

    def _check_marks(self, table: Table, cables: list[Cable]) -> None:
        """Rows of one kind must not differ in a mark whose meaning is unknown."""
        header = table.header
        for column in header.having(*_FREE):
            role = header.roles[column]
            cells = {cable.row.cell(column): cable for cable in reversed(cables)}
            for cell, cable in reversed(cells.items()):
                if _PANEL.match(cell):
                    raise refusal(
                        f"{cable.said(column)}, so it ends at a patch panel. Give each link once, "
                        "from one device's interface to the other's"
                    )
                if len(cells) > 1 and (is_gone(cell) or is_other_network(cell)):
                    raise self._ask_mark(cable, column)
            is_few = len(cells) <= _MOST_MARKS and not any(map(_has_number, cells))
            is_flag = role != "harmless" and set(cells) <= {"0", "1", ""} and "0" in cells
            if role == "status" and is_flag and len(cells) > 1:
                raise self._ask_mark(cells["0"], column)
            if role in ("status", "network") or (role == "unknown" and is_few):
                self._check_alike(cables, column)
        commented = [cable for cable in cables if cable.row.cell(0).startswith(("#", "//"))]
        if commented and len(commented) < len(cables) and not self._mapping.switches:
            raise refusal(
                f"line {commented[0].line} begins {shown(commented[0].row.cell(0))}, as if it were "
                "commented out. Delete the row, or the mark"
            )

    def _check_alike(self, cables: list[Cable], column: int) -> None:
        kinds: dict[object, dict[str, list[Cable]]] = defaultdict(lambda: defaultdict(list))
        role = cables[0].table.header.roles[column]
        for cable in cables:
            kind = role == "status" or frozenset(map(family, self._pair(cable)))
            kinds[kind][unknown_words(cable.row.cell(column))].append(cable)
        for marks in kinds.values():
            blank = [cable for cable in marks.get("", ()) if not cable.row.cell(column)]
            if role == "network" and 2 * len(blank) < sum(map(len, marks.values())):
                marks[""] = [cable for cable in marks[""] if cable.row.cell(column)]
            if sum(map(bool, marks.values())) > 1:
                rarest = min((each for mark, each in marks.items() if mark), key=len)
                raise self._ask_mark(rarest[0], column)

    def _ask_mark(self, cable: Cable, column: int) -> Unbuildable:
        entry = f"{cable.table.header.name(column)}={cable.row.cell(column)}"
        line = mapping_line("skip_columns", [*self._mapping.skip_columns, entry.split("=")[0]])
        return question(
            f"{cable.said(column)}, unlike other rows, which may be a status or another network. "
            f"If all these rows are cables of the fabric, give `{line}`. If not, leave them out",
            "skip_rows",
            [*self._mapping.skip_rows, entry],
        )

    def _ask_column(self, cable: Cable, column: int, problem: str) -> Unbuildable:
        names = [*self._mapping.skip_columns, cable.table.header.name(column)]
        return refusal(
            f"{cable.said(column)}, {problem} with `{mapping_line('skip_columns', names)}` in a "
            "mapping, the file NAME.mapping.yaml"
        )

    def _check_headings(self) -> None:
        """A sheet's name or a heading may say what a column would."""
        sheets = {table.sheet: table for table in self._tables}
        for sheet, table in sheets.items() if len(sheets) > 1 and not self._mapping.sheets else ():
            if is_gone(sheet) or is_other_network(sheet):
                raise self._ask_table(
                    table, f"{table} may not be this fabric's, by the sheet's name"
                )
        if "heading" in map(plain_name, self._mapping.skip_columns):
            return
        for sheet in sheets:
            cables = (
                c for table, each in self._tables.items() if table.sheet == sheet for c in each
            )
            headings = {cable.row.heading: cable for cable in reversed([*cables])}
            for heading, cable in headings.items() if len(headings) > 1 else ():
                if is_gone(heading) or is_other_network(heading):
                    raise question(
                        f"line {cable.line} is under the heading {shown(heading)}. If those rows "
                        "are cables of the fabric, give `skip_columns: [heading]`. If not, leave "
                        "them out",
                        "skip_rows",
                        [*self._mapping.skip_rows, f"heading={heading}"],
                    )


def _lower_ends(ends: list[tuple[str, str]], used: set[tuple[str, str]]) -> list[tuple[str, str]]:
    """Of each cable one end, which is in use if either is."""
    pairs = zip(ends[::2], ends[1::2], strict=True)
    return [one if one in used and one[1] else other for one, other in pairs]


def _key(cell: str) -> str:
    """What the spellings of a name share: `leaf 1` for Leaf-01.example.net."""
    name = without_domain(plain_name(cell[:200]))
    return " ".join(part.lstrip("0") or "0" for part in re.findall(r"\d+|[^\W\d_]+", name))


def _shape(key: str) -> str:
    return re.sub(r"\d+", "*", key)


def _has_number(cell: str) -> bool:
    return any(map(str.isdigit, cell))


def _is_ports(cell: str, role: Role) -> bool:
    return role != "unknown" or bool(re.search(r"[0-9] ?[-\u2013,;+&] ?\w*[0-9]", cell))
