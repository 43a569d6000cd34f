"""Columns that are not read must not look like cables, counts or a status."""

import re
from collections import Counter, defaultdict
from functools import cache
from itertools import groupby, pairwise

from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.cable_evidence import family
from fabricsearch.importing.columns import Role, words_of
from fabricsearch.importing.known import KnownDevices, has_number, key_of
from fabricsearch.importing.mapping import Mapping, mapping_line, question
from fabricsearch.importing.marks import (
    is_a_way,
    is_gone,
    is_other_network,
    is_undecided,
    only_of_a_few,
    set_apart,
    singled_out,
    unknown_words,
)
from fabricsearch.importing.places import PLACES
from fabricsearch.importing.ports import SWITCH_PORT
from fabricsearch.importing.tables import Cable, Line, Table, by_table

_MARKS: tuple[Role, ...] = ("unknown", "note", "part", "network", "status")
_FREE: tuple[Role, ...] = (*_MARKS, "harmless", "device")
_MANY = r"([2-9]|[1-9][0-9])"
_COUNT = re.compile(
    rf"(?<![\w.]){_MANY} ?(?:x(?![a-z])|\xd7|pcs|(?:up)?links|cables|runs|times|each)"
    rf"|(?<!\w)(?:[x\xd7]|qty:?) ?{_MANY}(?!\w)|\({_MANY}\)",
    re.I,
)
_PORTS = re.compile(r"[0-9] ?[-\u2013,;+&] ?[a-z]*[0-9]", re.I)
_A_PORT = re.compile(rf"(?<![a-z])(?:{SWITCH_PORT.pattern})", re.I)
_FURTHER_NUMBER = re.compile(r"[0-9](?: ?[-\u2013~,;+&] ?|\s+(?:[a-z]+ )?|\.\.)[a-z]*[0-9]", re.I)
_LAST_NUMBER = re.compile(r"([^0-9]*|.*[^0-9])([0-9]{1,9})")
_LINES = re.compile(r"[#\w]+(:[#\w]+)+")
"""DOT draws an edge with such a colour as several side by side."""
_PANEL = re.compile(r"dcim\.(front|rear)port")
_VOID = re.compile(r"[-\u2013\u2014]+|none|n/?a|0", re.I)
_INDEX = re.compile(r"(lag |link |cable |uplink )?(member|index|#|no\.?|number)|link|lane", re.I)
"""Titles under which parallel cables are numbered."""
_OF_THE_WORK = {"installer", "technician", "engineer", "crew", "team", "contractor", "by"}
_OF_THE_WORK |= {"checked", "tested", "labelled", "labeled"}
"""Titles that follow the work on site, which is shared out and done spine by spine."""
_OF_A_CABLE = re.compile(
    r"\b(short|medium|long|m|ft|met(re|er)s|yellow|aqua|blue|green|orange|violet|purple|magenta|"
    r"white|black|red|gr[ae]y|pink|brown|lime|cyan|teal|erika|lc|sc|mtp|[sdflv]r|auto|lpo|mm|sm|"
    r"trunk|patch|cord|transceiver)\b",
    re.I,
)
"""Its length, colour or kind."""
_KNOWN = re.compile(r"[1-9][0-9.,]* ?(m|ft)|om[345]|os2", re.I)
"""A length or a grade of fibre, under any title."""
_CODE = re.compile(r"(?=.*[a-z])(?=.*[0-9])[a-z0-9./_-]{2,100}", re.I)
_OF_CODES = re.compile(r"\b(cab|loc|tray|panel|p/n|artikel\w*|teile\w*)\b", re.I)
"""Titles of places and parts. Under any other, a code such as `OPT-01` may be a status."""
_DAY = re.compile(r"(20[0-9]{2}-[0-9]{2})-[0-9]{2}( 00:00:00)?")
_LEAST_SERIALS = 8
_MOST_MARKS = 6


class OtherColumns:
    """Judges each column that is not read by what it holds."""

    def __init__(self, cables: list[Cable], known: KnownDevices, mapping: Mapping) -> None:
        self._tables, self._known, self._mapping = by_table(cables), known, mapping
        self._name = cache(plain_name)

    def check(self, tables: list[Table], is_plain: bool) -> None:
        """`tables` includes those of which no cable is kept."""
        for table in tables:
            for column in table.header.having(*_FREE, "of a port"):
                self._check_beside(table, column)
        for table, cables in self._tables.items():
            self._check_counts(table, cables)
            self._check_steps(table, cables)
            if not is_plain:
                self._check_unread_ports(table, cables)
                self._check_third_port(table, cables)
            for column in table.header.having(*_FREE):
                self._check_marks(cables, column)
            commented = [cable for cable in cables if cable.row.cell(0).startswith(("#", "//"))]
            if 0 < len(commented) < len(cables) and not self._mapping.switches:
                raise refusal(
                    f"line {commented[0].line} begins {shown(commented[0].row.cell(0))}, as if it "
                    "were commented out. Delete the row, or the mark"
                )

    def check_switches(self, upper: set[str]) -> None:
        """No mark may set apart some `upper` switches, which have no GPU, or their last links."""
        for table, cables in self._tables.items():
            for column in table.header.having(
                *_MARKS, "harmless", "speed", "quantity", "of a port"
            ):
                role, cells = table.header.roles[column], [c.row.cell(column) for c in cables]
                if not (odd := _odd_cable(cables, cells, role, table.header.name(column), upper)):
                    continue
                if role in ("speed", "quantity"):
                    raise refusal(
                        f"{odd.said(column)}, unlike other rows, so it may be no cable. Fill in "
                        "such cells, or delete their rows"
                    )
                raise self._ask_mark(odd, column)

    def _check_beside(self, table: Table, column: int) -> None:
        """It may name no device but the row's own."""
        role, known, seen = table.header.roles[column], self._known, set()
        for line in table.lines:
            if not (cell := line.cell(column)) or cell in seen or cell == line.heading:
                continue
            if "\n" in line.cells[column] or "\r" in line.cells[column]:
                self._check_quotes(line, cell)
            is_like = (
                has_number(cell) if role == "device" else role == "unknown" and known.has_like(cell)
            )
            if not (is_like or known.has(cell)):
                seen.add(cell)
            elif key_of(cell) not in (key_of(line.cell(end)) for end in table.header.ends):
                raise _ask(
                    Cable("", "", "", "", "", line, table),
                    column,
                    self._mapping,
                    "so there may be a second table or further cables. Give them a table of their "
                    "own, under a header such as `Leaf, Port, Spine, Port`. If the column has no "
                    "cables, leave it out",
                )

    def _check_quotes(self, line: Line, cell: str) -> None:
        for part in cell.splitlines():
            if len(self._known.named_in(part)) > 1 and re.search("[,;\t|]", part):
                raise refusal(
                    f"line {line.place} has a cell that runs on over a cable's row, {shown(cell)}; "
                    "check its quotation marks"
                )

    def _check_counts(self, table: Table, cables: list[Cable]) -> None:
        """A row without ports may stand for several cables."""
        header = table.header
        uncounted = _uncounted(cables)
        if uncounted and (first := _quantity_shown_once(cables)):
            raise refusal(
                f"line {first.line} has no quantity, and the row above has one, as if their cells "
                "had been merged. Give each row its own"
            )
        if first := _quantity_on_each_row(cables):
            raise refusal(
                f"line {first.line} has the quantity {shown(first.quantity)}, and as many rows "
                "join its devices, so it may be their sum. Give the pair one row, or each row a 1"
            )
        for column in header.having(*_FREE, "odd quantity", "of a port", "lanes"):
            role, title = header.roles[column], header.name(column).lower()
            among = cables if role == "odd quantity" else uncounted
            cells = {cable.row.cell(column): cable for cable in reversed(among)}
            if role == "unknown" and len(cells) == len(among) >= _LEAST_SERIALS:
                continue
            if title in ("rail", "tray") and len(cells) > 1 and "".join(cells).isdigit():
                continue
            for cell, cable in reversed(cells.items()):
                if (title == "color" and _LINES.fullmatch(cell)) or _may_count(
                    cell, "unknown" if title.endswith("label") and len(cells) < len(among) else role
                ):
                    raise ask_count(cable, column, self._mapping)

    def _check_unread_ports(self, table: Table, cables: list[Cable]) -> None:
        """One cable has two ports. If its pair has other rows, both in a cell are its label."""
        header, count = table.header, cache(_ports_in)
        columns = {
            column: header.roles[column] in ("unknown", "status") and _is_of_ports(words)
            for column in header.having(*_FREE)
            if PLACES.isdisjoint(words := words_of(header.name(column)))
        }
        uncounted = _uncounted(cables) if columns else []
        rows = Counter((cable.a, cable.b) for cable in uncounted)
        for cable in uncounted:
            ports = {at: count(cable.row.cell(at), is_titled) for at, is_titled in columns.items()}
            is_a_range = max(ports.values()) > 1 and rows[cable.a, cable.b] == 1
            if is_a_range or [*ports.values()].count(1) > 2:
                raise ask_count(cable, max(ports, key=ports.__getitem__), self._mapping)

    def _check_third_port(self, table: Table, cables: list[Cable]) -> None:
        """`Port 1` and `Port 2` are not a cable's two ends if there is a `Port 3`."""
        header = table.header
        read = {_last_number(header.name(at)) for at in header.ends[1::2] if at >= 0}
        for column in header.having(*_FREE, "of a port"):
            title = _last_number(header.name(column))
            is_third = title and read == {(title[0], 1), (title[0], 2)}
            for cable in cables if is_third else ():
                if has_number(cable.row.cell(column)):
                    raise ask_count(cable, column, self._mapping)

    def _check_steps(self, table: Table, cables: list[Cable]) -> None:
        """Ports 1, 5, 9 beside a 4, or beside 4, 8, 12, are the first of each row's four."""
        if not (columns := table.header.having("unknown", "note", "part", "of a port")):
            return
        number = cache(_last_number)
        ports: dict[tuple[str, str], set[int]] = defaultdict(set)
        for device, at in (end for cable in cables for end in cable.ends):
            if found := number(at):
                ports[self._name(device), found[0]].add(found[1])
        ends: dict[tuple[str, str, int], int] = {}
        for each, numbers in ports.items():
            ends |= {(*each, low): high - low for low, high in pairwise(sorted(numbers))}
        for column in columns:
            fits, misfits = [], 0
            for cable in cables:
                said = _number_in(cable.row.cell(column))
                firsts = [(self._name(d), *found) for d, at in cable.ends if (found := number(at))]
                steps = [(ends[first], first[2]) for first in firsts if ends.get(first, 0) > 1]
                if said and said > 1 and steps:
                    is_fit = any(said in (step, first + step - 1) for step, first in steps)
                    is_taken = any(ends.get(first) == 1 for first in firsts)
                    fits += [cable] * (is_fit and not is_taken)
                    misfits += not is_fit or is_taken
            if len(fits) > 3 * misfits + 1 and not _is_constant(cables, column):
                raise ask_count(fits[0], column, self._mapping)

    def _check_marks(self, cables: list[Cable], column: int) -> None:
        """Rows of one kind must not differ in a mark whose meaning is unknown."""
        role = cables[0].table.header.roles[column]
        cells = {cable.row.cell(column): cable for cable in reversed(cables)}
        for cell, cable in reversed(cells.items()):
            if _PANEL.match(cell):
                raise refusal(
                    f"{cable.said(column)}, so it ends at a patch panel. Give each link once, "
                    "from one device's interface to the other's"
                )
            if len(cells) > 1 and (is_gone(cell) or is_other_network(cell)):
                raise self._ask_mark(cable, column)
        if role == "status" and len(cells) > 1 and "0" in cells:
            raise self._ask_mark(cells["0"], column)
        if "" in cells and len(cells) > 1 and is_gone(cables[0].table.header.name(column)):
            raise self._ask_mark(next(cable for cell, cable in cells.items() if cell), column)
        is_few = len(cells) <= _MOST_MARKS and not any(map(has_number, cells))
        if role in ("status", "network") or (role == "unknown" and is_few):
            self._check_alike(cables, column, role)

    def _check_alike(self, cables: list[Cable], column: int, role: Role) -> None:
        kinds: dict[object, dict[str, list[Cable]]] = defaultdict(lambda: defaultdict(list))
        for cable in cables:
            kind = role == "status" or frozenset(family(self._name(d)) for d in (cable.a, cable.b))
            cell, title = cable.row.cell(column), cable.table.header.name(column)
            says_nothing = role == "unknown" and is_a_way(cell, title)
            kinds[kind]["" if says_nothing else unknown_words(cell)].append(cable)
        for marks in kinds.values():
            blank = [cable for cable in marks.get("", ()) if not cable.row.cell(column)]
            if role == "network" and 2 * len(blank) < sum(map(len, marks.values())):
                marks[""] = [cable for cable in marks[""] if cable.row.cell(column)]
            if sum(map(bool, marks.values())) > 1:
                rarest = min((each for mark, each in marks.items() if mark), key=len)
                raise self._ask_mark(rarest[0], column)

    def _ask_mark(self, cable: Cable, column: int) -> Unbuildable:
        title = cable.table.header.name(column)
        line = mapping_line("skip_columns", [*self._mapping.skip_columns, title])
        return question(
            f"{cable.said(column)}, unlike other rows, which may be a status or another network. "
            f"If all these rows are cables of the fabric, give `{line}`. If not, leave them out",
            "skip_rows",
            [*self._mapping.skip_rows, f"{title}={cable.row.cell(column)}"],
        )


def ask_count(cable: Cable, column: int, mapping: Mapping) -> Unbuildable:
    how = "If it is the number of links, write it in digits in a column Quantity"
    if cable.row.cell(column).isdigit():
        line = mapping_line("quantity", [cable.table.header.name(column)])
        how = f"If it is the number of links, give `{line}`"
    return _ask(
        cable,
        column,
        mapping,
        f"which may be the row's quantity or its ports. {how}. If ports, give each cable a row. "
        "If neither, leave it out",
    )


def _ask(cable: Cable, column: int, mapping: Mapping, problem: str) -> Unbuildable:
    names = [*mapping.skip_columns, cable.table.header.name(column)]
    return refusal(
        f"{cable.said(column)}, {problem} with `{mapping_line('skip_columns', names)}` in a "
        "mapping, the file NAME.mapping.yaml"
    )


def _odd_cable(
    cables: list[Cable], cells: list[str], role: Role, title: str, upper: set[str]
) -> Cable | None:
    """One whose cell sets it apart, and is not explained by the column's title."""
    said = _marks(set(cells), role, title)
    odd = set_apart(cables, [said[cell] for cell in cells], upper)
    if odd and said[cells[cables.index(odd)]]:
        return odd
    if role in ("speed", "quantity"):
        return None
    words = _own_words(set(cells), role, title)
    if any(words.values()) and (odd := only_of_a_few(cables, [words[c] for c in cells], upper)):
        return odd
    folded = [cell.casefold() for cell in cells] if role in ("harmless", "part") else []
    if folded and (odd := singled_out(cables, folded, upper, only_few=True)):
        cell, names = cells[cables.index(odd)], words_of(title)
        others = {
            words[each]
            for cable, each in zip(cables, cells, strict=True)
            if each.casefold() != cell.casefold()
            or upper.isdisjoint(map(plain_name, (cable.a, cable.b)))
        }
        is_its_own = words[cell] and words[cell] not in others
        if is_its_own or "vlan" in names or not (cell or _is_of_the_work(title)):
            return odd
    return None


def _marks(cells: set[str], role: Role, title: str) -> dict[str, str]:
    """For each cell of a column. Among numbers and blanks, the only words may be a status."""
    if role == "of a port" or _INDEX.fullmatch(title):
        marks = dict.fromkeys(cells, "")
    elif role == "part" and "" not in cells:  # Every row names its own.
        return {cell: _mark(cell, "harmless") for cell in cells}
    else:
        marks = {cell: _mark(cell, role, title) for cell in cells}
    codes = [*filter(_CODE.fullmatch, cells)] if role == "unknown" else []
    if len(codes) > 1 and _OF_CODES.search(title):
        marks |= dict.fromkeys(codes, "")
    words = [cell for cell in cells if len(cell) > 1 and not has_number(cell)]
    if len(words) == 1 and role not in ("speed", "quantity"):
        marks[words[0]] = marks[words[0]] or _mark(words[0], "note", title)
    return marks


def _own_words(cells: set[str], role: Role, title: str) -> dict[str, str]:
    """Each cell's unknown words. A switch has a place of its own, and its own installer."""
    is_place, are_numbered = words_of(title) & PLACES, sum(not has_number(c) for c in cells) == 1
    is_named = role == "harmless" and _is_of_the_work(title) and len(set(map(_form, cells))) == 1
    words = {}
    for cell in cells:
        own = " ".join(word for word in cell.split() if not has_number(word))
        is_lone = are_numbered and own == cell
        is_a_sign = cell.lower() == "x" or (len(cell) == 1 and not cell.isalnum())
        is_said = is_lone or is_a_sign or (len(own) > 1 and not (is_place or is_named))
        own = _OF_A_CABLE.sub(" ", own).strip() if role != "status" else own
        is_mark = (is_said and not is_a_way(cell, title)) or is_undecided(cell)
        words[cell] = unknown_words(own) * is_mark
    return words


def _is_of_the_work(title: str) -> bool:
    return bool(words_of(title) & _OF_THE_WORK)


def _form(cell: str) -> tuple[bool, ...]:
    return cell.istitle(), cell.islower(), cell.isupper(), " " in cell, has_number(cell)


def _mark(cell: str, role: Role, title: str = "") -> str:
    """What a cell says that may concern whether its cable is there."""
    if role in ("harmless", "speed"):
        is_void = _VOID.fullmatch(cell) and (
            cell != "0" or re.search("len|price|cost", title, re.I)
        )
        return "none" * bool(is_void or is_other_network(cell))
    if role == "quantity":
        return "none" * (not cell)
    if _VOID.fullmatch(cell) or (role == "status" and not cell):
        return "none"
    if role != "status" and (is_a_way(cell, title) or _KNOWN.fullmatch(cell)):
        return ""
    if day := _DAY.fullmatch(cell):  # The work takes days.
        return day[1]
    return cell if unknown_words(cell) or has_number(cell) else ""


def _may_count(cell: str, role: Role) -> bool:
    if role == "lanes":
        return cell.isdigit() and cell != "1"
    if cell == "1" or _COUNT.search(cell[:200]):
        return cell != "1"
    if role == "unknown":
        return bool(re.fullmatch(r"[0-9.,]+( [^\W\d]{2,}\.?)?", cell) or _PORTS.search(cell))
    return (
        cell.isdigit()
        if role in ("part", "note", "status")
        else role in ("odd quantity", "of a port") and has_number(cell)
    )


def _uncounted(cables: list[Cable]) -> list[Cable]:
    return [each for each in cables if not (each.a_port or each.b_port or each.quantity)]


def _is_of_ports(title: frozenset[str]) -> bool:
    return bool(title & {"port", "ports"}) and not title & {"type", "description", "panel"}


def _ports_in(cell: str, is_titled: bool) -> int:
    """0, 1, or 2 for several. Under a title that speaks of ports, any number may be one."""
    cell = cell[:200]
    named = len(_A_PORT.findall(cell))
    if is_titled and has_number(cell):
        return 2 if named > 1 or _FURTHER_NUMBER.search(cell) else 1
    return min(named, 2)


def _quantity_shown_once(cables: list[Cable]) -> Cable | None:
    """A row with no quantity, if each device of several has one above 1 on its first row alone."""
    runs = ([*run] for _, run in groupby(cables, lambda cable: cable.a))
    counted = [run for run in runs if any(cable.quantity not in ("", "1") for cable in run)]
    are_once = all(run[1:] and not any(cable.quantity for cable in run[1:]) for run in counted)
    return counted[0][1] if are_once and len(counted) > 1 else None


def _quantity_on_each_row(cables: list[Cable]) -> Cable | None:
    """A row of a bundle, if every bundle has as many rows as its quantity says."""
    bundles = [cable for cable in cables if cable.quantity not in ("", "1")]
    rows = Counter((cable.a, cable.b, cable.quantity) for cable in bundles)
    are_sums = all(str(count) == quantity for (*_, quantity), count in rows.items())
    return bundles[0] if bundles and are_sums else None


def _is_constant(cables: list[Cable], column: int) -> bool:
    """As a number of lanes is, where ports are named for their first lane."""
    return len({cable.row.cell(column) for cable in cables}) == 1


def _last_number(cell: str) -> tuple[str, int] | None:
    return (found[1], int(found[2])) if (found := _LAST_NUMBER.fullmatch(cell[:100])) else None


def _number_in(cell: str) -> int | None:
    if count := _COUNT.search(cell[:200]):
        return int(next(filter(None, count.groups())))
    return found[1] if (found := _last_number(cell)) else None
