"""Sheets and rows that are not read must not look like cables, and those that are must be."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from functools import cache

from fabricsearch.fabric.cable_list import plain_name, plain_port, some
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.cable_evidence import family
from fabricsearch.importing.columns import gives_ranks, is_inventory
from fabricsearch.importing.known import KnownDevices, has_number
from fabricsearch.importing.mapping import Mapping, mapping_line, question
from fabricsearch.importing.marks import (
    editions_in,
    is_a_way,
    is_gone,
    is_other_network,
    set_apart,
    unknown_words,
)
from fabricsearch.importing.places import PLACES
from fabricsearch.importing.tables import (
    Cable,
    Contents,
    Line,
    Table,
    by_table,
    cables_in,
    likely_columns,
)

_UPLINKS = re.compile(r"spine|uplink|inter-?switch", re.I)
_NAME = re.compile(r"[^\W\d_][\w.-]{0,60}[0-9]")
_GOES_ON = re.compile(r"\b(and|page|part|cont|continued)\b")
_PARTS = {"cab", "mda", "hda", "idf", "mdf", "sheet", "tab", "table", "tabelle", "blatt"}
_PARTS |= {"feuil", "feuille", "hoja", "foglio", "planilha", "blad", "arkusz", "лист"}
"""Short words for a place, and what spreadsheets call a sheet that has no name."""
_RACK = re.compile(r"(?<!\S)([a-z][0-9]{2,3}|([a-z]{1,3})[0-9]{2,3}-\2[0-9]{2,3})(?!\S)")
"""Its short name, or a range of such names."""
_A_PLACE = re.compile(rf"\b({'|'.join(sorted(PLACES))}) \S+")
_LEAST_ROWS = 8


class OtherRows:
    """Holds a file's tables against each other, and its other rows against the kept cables."""

    def __init__(
        self, contents: Contents, cables: list[Cable], known: KnownDevices, mapping: Mapping
    ) -> None:
        self._contents, self._known, self._mapping = contents, known, mapping
        self._tables, self._name = by_table(cables), cache(plain_name)
        skipped = set(map(plain_name, mapping.skip_rows))
        self._loose = {
            sheet: [line for line in lines if plain_name(f"line={line.place}") not in skipped]
            for sheet, lines in contents.loose.items()
        }

    def check(self) -> list[str]:
        """Refuses what may belong to the wiring, and returns a note on the sheets, if any."""
        if len(self._tables) > 1:
            self._check_tables()
        if self._contents.hidden:
            self._check_hidden()
        for sheet, lines in self._loose.items():
            if line := self._first_cable(sheet, lines) or _first_of_a_table(lines):
                raise self._ask_loose(sheet, line)
        read = self._sheets()
        others = dict.fromkeys([*self._contents.unread, *self._loose])
        if unread := [name for name in others if name not in read]:
            return [f"Read: {some([*map(shown, read)])}. Not read: {some([*map(shown, unread)])}."]
        return []

    def check_no_uplinks(self) -> None:
        """Leaves with no uplinks are a wiring too, so nothing else in the file may speak of any."""
        for sheet, lines in self._loose.items():
            for line in lines:
                text = " ".join(line.cells)
                if _UPLINKS.search(sheet) or (_UPLINKS.search(text) and has_number(text)):
                    raise self._ask_loose(sheet, line)

    def check_headings(self, upper: set[str]) -> None:
        """A sheet's name or a heading may say what a column would. `upper` switches have no GPU."""
        cables = [cable for each in self._tables.values() for cable in each]
        if not self._mapping.sheets and (
            cable := self._marked(cables, [cable.table.sheet for cable in cables], upper)
        ):
            problem = f"{cable.table} may not be this fabric's, by its sheet or its switches"
            raise self._ask_table(cable.table, problem)
        if self._mapping.skips("heading"):
            return
        for sheet in {table.sheet: 0 for table in self._tables}:
            own = [cable for cable in cables if cable.table.sheet == sheet]
            if cable := self._marked(own, [cable.row.heading for cable in own], upper):
                raise question(
                    f"line {cable.line} is under the heading {shown(cable.row.heading)}. If those "
                    "rows are cables of the fabric, give `skip_columns: [heading]`. If not, leave "
                    "them out",
                    "skip_rows",
                    [*self._mapping.skip_rows, f"heading={cable.row.heading}"],
                )

    def check_repeats(self, repeats: list[tuple[Cable, Cable]], upper: set[str]) -> None:
        """A table that repeats just some of every leaf's uplinks may be another offer."""
        again = {id(one.row): (one, two) for one, two in repeats if one.table is not two.table}
        leaves: dict[frozenset[str], set[bool]] = defaultdict(set)
        pair = None
        for cable in (cable for each in self._tables.values() for cable in each if again):
            if len(lower := self._pair(cable) - upper) == 1:
                leaves[lower].add(id(cable.row) in again)
                pair = again.get(id(cable.row), pair)
        if pair and not self._mapping.sheets and all(len(each) == 2 for each in leaves.values()):
            raise self._ask_table(
                pair[1].table,
                f"{pair[0].table} and {pair[1].table} share only some of each leaf's uplinks, so "
                "they may be two offers or revisions, of which either may be meant",
            )

    def _marked(self, cables: list[Cable], marks: list[str], upper: set[str]) -> Cable | None:
        if len(kinds := dict.fromkeys(marks)) < 2:
            return None
        odd = next((mark for mark in kinds if is_gone(mark) or is_other_network(mark)), None)
        if odd:
            return cables[marks.index(odd)]
        cable = set_apart(cables, marks, upper) or self._of_a_further_set(cables, marks, upper)
        return None if cable and is_a_way(marks[cables.index(cable)]) else cable

    def _of_a_further_set(
        self, cables: list[Cable], marks: list[str], upper: set[str]
    ) -> Cable | None:
        """Spines of the same leaves are in sets, whose marks do not show that all are built."""
        own: dict[str, dict[str, Cable]] = defaultdict(dict)
        below: dict[str, set[str]] = defaultdict(set)
        for cable, mark in zip(cables, marks, strict=True):
            if len(lower := (pair := self._pair(cable)) - upper) == 1:
                for spine in pair - lower:
                    own[spine].setdefault(mark, cable)
                    below[spine] |= lower
        peers: dict[frozenset[str], list[dict[str, Cable]]] = defaultdict(list)
        for spine, leaves in below.items():
            peers[frozenset(leaves)].append(own[spine])
        for spines in peers.values():
            sets = Counter(mark for each in spines for mark in each)
            if len(sets) > 1 and sets.total() == len(spines) and not _are_parts(sets, self._known):
                return [cable for each in spines for mark, cable in each.items() if mark][-1]
        return None

    def _sheets(self, but: str | None = None) -> list[str]:
        sheets = (table.sheet for table in self._contents.tables if table.sheet != but)
        return list(dict.fromkeys(sheets))

    def _check_tables(self) -> None:
        """A table without ports may sum up another."""
        pairs: dict[frozenset[str], list[Table]] = defaultdict(list)
        homes: dict[str, set[Table]] = defaultdict(set)
        for table, cables in self._tables.items():
            for pair in {self._pair(cable) for cable in cables}:
                pairs[pair].append(table)
                for device in pair:
                    homes[device].add(table)
        on_sheet = Counter(table.sheet for table in self._tables)
        for table, cables in self._tables.items():
            if self._mapping.sheets and on_sheet[table.sheet] == 1:
                continue
            for cable in (cable for cable in cables if not (cable.a_port and cable.b_port)):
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

    def _check_hidden(self) -> None:
        """A hidden table is an older one if each of its cables has a port that is in use."""
        used = {end for cables in self._tables.values() for end in self._plugs(cables)}
        for table in self._contents.hidden:
            for cable in cables_in(table):
                is_ours = self._known.has(cable.a) or self._known.has(cable.b)
                if is_ours and cable.a and cable.b and used.isdisjoint(self._plugs([cable])):
                    raise self._ask_table(table, f"{table} is hidden, and has cables of its own")

    def _pair(self, cable: Cable) -> frozenset[str]:
        return frozenset((self._name(cable.a), self._name(cable.b)))

    def _plugs(self, cables: Iterable[Cable]) -> list[tuple[str, str]]:
        ends = (end for cable in cables for end in cable.ends)
        return [(self._name(device), plain_port(at)) for device, at in ends if at]

    def _ask_table(self, table: Table, problem: str) -> Unbuildable:
        if not table.sheet or not (others := self._sheets(but=table.sheet)):
            return refusal(f"{problem}. Give its ports if it has cables, and delete it if not")
        return question(
            f"{problem}. If the sheet {shown(table.sheet)} has further cables, give "
            f"`{mapping_line('sheets', [*others, table.sheet])}`. If not, leave it out",
            "sheets",
            others,
        )

    def _first_cable(self, sheet: str, lines: list[Line]) -> Line | None:
        """Rows under no header may name devices only in passing, or in a list of devices."""
        lists_devices, is_read = False, sheet in self._sheets()
        for line in lines:
            cells = [cell.strip() for cell in line.cells if cell.strip()]
            lists_devices |= is_inventory(cells)
            if not is_read and gives_ranks(cells):
                return line
            if is_read and len(cells) == 1 and self._known.lacks_one_in(cells[0]):
                return line
            if not (named := frozenset().union(*map(self._known.named_in, cells))):
                continue
            whole = {cell for cell in cells if self._known.has(cell.partition(":")[0])}
            if len(set(map(family, named))) > 1 or len(whole) > 1:
                return line
            is_prose = all(cell.count(" ") > 2 for cell in cells if self._known.named_in(cell))
            if sum(map(has_number, cells)) > 1 and not (lists_devices or is_prose):
                return line
            is_row = not is_read or re.search(r"[,;\t|:]|--|->", cells[0])
            if len(cells) == 1 and is_row and len(re.findall(r"\d\b", cells[0][:2000])) > 2:
                return line
        return None

    def _ask_loose(self, sheet: str, line: Line) -> Unbuildable:
        if sheet in self._sheets():
            return question(
                f"line {line.place} seems to have cables, but is not in a table's columns. Put it "
                "under a header, a value to a cell. Only if it has none, leave it out",
                "skip_rows",
                [*self._mapping.skip_rows, f"line={line.place}"],
            )
        problem = (
            f"the sheet {shown(sheet)} seems to have cables or ranks, as on line {line.place}, but "
            "no header that is known"
        )
        if not self._mapping.columns and (columns := likely_columns(self._loose[sheet])):
            return question(f"{problem}. Its columns may have other names", "columns", columns)
        return refusal(
            f"{problem}. Give it one, such as `Leaf, Port, Spine, Port`, with one row a cable; "
            "ranks go in the cables' columns `Host rank` and `GPU`. Only if it has neither, leave "
            f"it out with `{mapping_line('sheets', self._sheets())}` in a mapping, the file "
            "NAME.mapping.yaml"
        )


def _are_parts(sets: Counter[str], known: KnownDevices) -> bool:
    """Whether marks, each of so many spines, only divide up a list, as `Rack 1` and `Rack 2` do."""
    texts = [plain_name(known.without(mark)) for mark in sets]
    if len({editions_in(_A_PLACE.sub("", text)) for text in texts}) > 1:
        return False
    names = {family(_GOES_ON.sub("", _RACK.sub("", text))) for text in texts}
    if len(names) > 1:
        return len(sets) == sets.total() > 2
    words = {word.removesuffix("s") for name in names for word in name} - PLACES - _PARTS
    return len(sets) == sets.total() or len(sets) > 2 or not unknown_words(" ".join(words))


def _first_of_a_table(lines: list[Line]) -> Line | None:
    """Whatever the devices are called, cables are many rows that pair two recurring names."""
    if any(is_inventory([cell for cell in line.cells if cell.strip()]) for line in lines[:20]):
        return None
    names = {
        at: {(column, cell) for column, cell in enumerate(line.cells) if _NAME.fullmatch(cell)}
        for at, line in enumerate(lines[:2000])
    }
    uses = Counter(name for each in names.values() for name in each)
    rows = [at for at, each in names.items() if sum(uses[name] > 1 for name in each) > 1]
    return lines[rows[0]] if len(rows) >= _LEAST_ROWS else None
