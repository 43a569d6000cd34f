"""A workbook's sheets as rows of text."""

import io
import re
import zipfile
from collections import defaultdict
from collections.abc import Iterator
from datetime import date, time, timedelta
from functools import cache
from typing import NamedTuple
from xml.parsers import expat

from python_calamine import CalamineError, CalamineWorkbook, SheetTypeEnum, SheetVisibleEnum

from fabricsearch.fabric.cable_rows import refusal, shown
from fabricsearch.importing.cells import DATE_MARK, Merged
from fabricsearch.importing.looks import HIDDEN, PLAIN, Look, Styled, together
from fabricsearch.importing.number_formats import formatted
from fabricsearch.importing.styles import Styles, look_of_tag
from fabricsearch.importing.tables import Remark

MAX_CELLS = 2**24
"""In the rectangles from A1 that hold the sheets' values. The library keeps every one of them."""

_PLACE = re.compile(r"([A-Za-z]{1,7})([0-9]{1,10})")

_Looks = dict[int, dict[int, Look]]
"""By a row's number, and by its columns from 0."""


class _Shown(NamedTuple):
    """How a sheet shows its values. `formats` has a row's number, a column and a number format."""

    looks: _Looks
    formats: list[tuple[int, int, str]]


class Sheet(NamedTuple):
    """`rows` start at A1."""

    name: str
    hidden: bool
    rows: list[list[str]]
    comments: dict[str, str]
    margins: dict[str, str]

    def remarks(self, devices: set[int]) -> Iterator[Remark]:
        """A comment names its row's `devices`, which are columns."""
        for place, text in self.margins.items():
            yield Remark(f"{place} of {shown(self.name)}", text)
        for cell, text in self.comments.items():
            if (found := _PLACE.fullmatch(cell)) and 0 < int(found[2]) <= len(self.rows):
                row = enumerate(self.rows[int(found[2]) - 1])
                text += "".join(f" ({name})" for at, name in row if at in devices and name)
            yield Remark(f"the comment on {cell} of {shown(self.name)}", text)


def sheets_of(data: bytes, archive: zipfile.ZipFile) -> Iterator[Sheet]:
    """Formulas give their saved values, and a merged cell's value fills its first column.

    A value has the words that its number format shows.
    """
    styles = Styles(archive)
    of_parts = _Scan(styles).check(archive)
    try:
        with CalamineWorkbook.from_filelike(io.BytesIO(data)) as book:
            for each in book.sheets_metadata:
                if each.typ != SheetTypeEnum.WorkSheet:
                    continue
                sheet = book.get_sheet_by_name(each.name, load_merged_cells=True)
                cells = sheet.to_python(skip_empty_area=False, preserve_errors=True)
                rows = [[c if type(c) is str else _text(c) for c in row] for row in cells]
                part = styles.parts.get(each.name, "")
                looks, formats = of_parts.get(part) or (defaultdict(dict), [])
                for number, at, code in formats:
                    if 0 < number <= len(rows) and 0 <= at < len(row := rows[number - 1]):
                        row[at] = formatted(row[at], cells[number - 1][at], code)
                _fill(rows, sheet.merged_cell_ranges or [])
                for number, own in looks.items():
                    if 0 < number <= len(rows):
                        rows[number - 1] = row = Styled(rows[number - 1])
                        row.looks = own
                is_hidden = each.visible != SheetVisibleEnum.Visible
                words = styles.comments(each.name), styles.margins(each.name) | styles.rules(part)
                yield Sheet(each.name, is_hidden, rows, *words)
    except CalamineError as error:
        raise refusal(f"the workbook cannot be read ({error}); save it again as .xlsx") from None


def _fill(rows: list[list[str]], ranges: list[tuple[tuple[int, int], tuple[int, int]]]) -> None:
    if sum(max(min(bottom, len(rows)) - top, 0) for (top, _), (bottom, _) in ranges) > MAX_CELLS:
        raise refusal(f"the workbook's merged cells span more than {MAX_CELLS:,} cells")
    for (top, left), (bottom, _) in ranges:
        for row in rows[top + 1 : bottom + 1]:
            row[left : left + 1] = map(Merged, rows[top][left : left + 1])


def _add(looks: _Looks, row: int, column: int, look: Look) -> None:
    looks[row][column] = together(looks[row].get(column, PLAIN), look)


class _Scan:
    """The library would read a formula that was never worked out as a blank, or as 0.

    A sheet may be any part of the archive, so each that is XML is looked through.
    """

    def __init__(self, styles: Styles) -> None:
        self._styles, self._style, self._is_hidden, self._is_filtered = styles, "", False, False
        self._shown = _Shown({}, [])
        self._hidden: list[tuple[int, int]] = []
        self._is_stale, self._earlier_cells = False, 0
        self._row = self._column = self._rows = self._columns = 0
        self._place, self._type, self._is_formula = "", "", False
        self._value: str | None = None

    def check(self, archive: zipfile.ZipFile) -> dict[str, _Shown]:
        """Returns each part's. What a filter or a folded group hides is as any other row."""
        found: dict[str, _Shown] = {}
        for part in sorted(archive.infolist(), key=lambda part: part.filename != "xl/workbook.xml"):
            self._earlier_cells += self._rows * self._columns
            self._row = self._column = self._rows = self._columns = 0
            self._shown, self._hidden, self._is_filtered = _Shown(defaultdict(dict), []), [], False
            self._type, self._part = "", part.filename
            self._parser = expat.ParserCreate()
            self._parser.StartElementHandler = self._start
            try:
                with archive.open(part) as file:
                    self._parser.ParseFile(file)
            except expat.ExpatError as error:
                if _is_sheet(archive, part):
                    raise refusal(
                        f"the workbook is damaged ({error}); save it again as .xlsx"
                    ) from None
            is_filtered = self._is_filtered or self._styles.has_filtered_table(part.filename)
            for row, column in () if is_filtered else self._hidden:
                _add(self._shown.looks, row, column, Look(gone=HIDDEN))
            found[part.filename] = self._shown
        return found

    def _start(self, tag: str, attributes: dict[str, str]) -> None:
        match name := tag.rpartition(":")[2]:
            case "c":
                self._place, self._type = attributes.get("r", ""), attributes.get("t", "")
                self._column, self._style = self._column + 1, attributes.get("s", "")
                if place := _PLACE.fullmatch(self._place):
                    self._row, self._column = int(place[2]), _column_number(place[1])
            case "v" | "is":
                self._grow()
                self._note_style()
                if self._is_formula or (self._type == "s" and self._styles.strings):
                    self._value = ""
                    self._parser.CharacterDataHandler = self._add_text
                    self._parser.EndElementHandler = self._end
            case "strike" | "color" | "i" | "b" | "u" | "sz" if self._type == "inlineStr":
                self._mark(look_of_tag(name, attributes))
            case "conditionalFormatting" | "extLst":
                self._type = ""
            case "f" if self._column:
                self._is_formula, self._value = True, None
                self._parser.EndElementHandler = self._end
            case "row":
                number = attributes.get("r", "")[:10]
                self._row, self._column = int(number) if number.isdecimal() else self._row + 1, 0
                is_folded = attributes.get("outlineLevel", "0") != "0"
                is_flat = attributes.get("ht", "").partition(".")[0] in ("0", "1")
                is_hidden = is_flat or attributes.get("hidden") in ("1", "true")
                self._is_hidden = is_hidden and not is_folded
            case "oddHeader" | "oddFooter":
                self._styles.with_margins.add(self._part)
            case "filterColumn":
                self._is_filtered = True
            case "calcPr":
                self._is_stale = attributes.get("fullCalcOnLoad", "").strip() in ("1", "true")

    def _note_style(self) -> None:
        self._mark(self._styles.looks.get(self._style, PLAIN))
        if code := self._styles.number_formats.get(self._style):
            self._shown.formats.append((self._row, self._column - 1, code))
        if self._is_hidden:
            self._hidden.append((self._row, self._column - 1))

    def _mark(self, look: Look) -> None:
        if look is not PLAIN:
            _add(self._shown.looks, self._row, self._column - 1, look)

    def _add_text(self, text: str) -> None:
        self._value = (f"{self._value}{text}").strip()[:20]

    def _end(self, tag: str) -> None:
        self._parser.CharacterDataHandler = None
        if (name := tag.rpartition(":")[2]) not in ("f", "v", "is", "t"):
            was_formula, self._is_formula = self._is_formula, False
            self._parser.EndElementHandler = None
            if self._type == "s":
                self._mark(self._styles.strings.get(self._value or "", PLAIN))
            is_blank = self._value is None or not (self._value or self._type == "str")
            if (
                was_formula
                and name == "c"
                and (is_blank or (self._is_stale and self._value == "0"))
            ):
                place = self._place[:20] or f"{self._column} of row {self._row}"
                raise refusal(
                    f"the formula in cell {place} has no saved value; open the workbook in a "
                    "spreadsheet and save it"
                )

    def _grow(self) -> None:
        if self._row > self._rows or self._column > self._columns:
            self._rows, self._columns = max(self._row, self._rows), max(self._column, self._columns)
            if self._earlier_cells + self._rows * self._columns > MAX_CELLS:
                raise refusal(
                    f"a sheet has values as far as row {self._rows:,} and column "
                    f"{self._columns:,}, and the limit is {MAX_CELLS:,} cells in all; delete what "
                    "is not the table"
                )


def _is_sheet(archive: zipfile.ZipFile, part: zipfile.ZipInfo) -> bool:
    """Pictures and old drawings need not be XML."""
    with archive.open(part) as file:
        return any(b"sheetData" in block for block in iter(lambda: file.read(2**24), b""))


@cache
def _column_number(letters: str) -> int:
    return sum((ord(each) - ord("A") + 1) * 26**at for at, each in enumerate(letters.upper()[::-1]))


def _text(cell: object) -> str:
    """A port such as 1/3 that has become a date is lost, as if its formula had failed."""
    if isinstance(cell, float):
        return str(cell).removesuffix(".0")
    if isinstance(cell, date | time | timedelta):
        return DATE_MARK
    return str(getattr(cell, "value", cell))
