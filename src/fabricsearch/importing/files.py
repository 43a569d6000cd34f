"""Tell what kind of file was given, and take its cables out of it."""

import csv
import io
import lzma
import re
import zipfile
import zlib
from itertools import islice
from typing import cast

from msgspec import Struct

from fabricsearch.campaign.errors import InputError
from fabricsearch.fabric import cable_list
from fabricsearch.fabric.cable_list import plain_name
from fabricsearch.fabric.cable_rows import DELIMITERS, refusal, shown
from fabricsearch.fabric.cable_speeds import speeds_in
from fabricsearch.fabric.errors import Unbuildable
from fabricsearch.importing.columns import headers_in
from fabricsearch.importing.exported import spread_comments
from fabricsearch.importing.graphs import GRAPHML, dot_contents, graphml_contents, is_dot
from fabricsearch.importing.mapping import Mapping, question
from fabricsearch.importing.marks import is_gone
from fabricsearch.importing.number_formats import Formatted
from fabricsearch.importing.tables import (
    ROWS_BEFORE_HEADER,
    Contents,
    Line,
    Table,
    cables_in,
    likely_columns,
    tables_in,
)

ZIP_MARK = b"PK\x03\x04"
MAX_UNPACKED_BYTES = 512 * 2**20

_OLD_OFFICE_MARK = b"\xd0\xcf\x11\xe0"
_EXPORTED = ("cables.csv", ".dot", ".graphml")
_BADLY_PACKED = zipfile.BadZipFile, zlib.error, lzma.LZMAError, OSError
"""The last is bzip2's."""
_START = 2**16
_MOST_CELLS = 2**25
_COUNTS = re.compile(r"[0-9]|pair|twin|dual|double|quad|dozen|bundle|lane", re.I)
_NUMBERED = re.compile(r"[^\W\d_][-_]?[0-9]")


class Upload(
    Struct,
    frozen=True,
    tag_field="kind",
    tag="cables",
    omit_defaults=True,
    forbid_unknown_fields=True,
):
    """A cable list as a user sends it: any text as `csv`, or any file's bytes as `file`."""

    csv: str = ""
    sha256: str = ""
    file: bytes = b""
    mapping: str = ""
    literal: bool = False
    """A saved design may have this field. It has no effect on one that is sent."""


def text_of(data: bytes, name: str) -> str:
    """A file that is no zip, as text."""
    if data.startswith(_OLD_OFFICE_MARK):
        raise InputError(f"{name}: it is an .xls file or has a password; save it as plain .xlsx")
    try:
        return data.decode("utf-8-sig")
    except UnicodeDecodeError:
        raise InputError(f"{name}: it is not UTF-8 text; save it as CSV UTF-8") from None


def contents_of_text(text: str, mapping: Mapping) -> Contents:
    """Those of a CSV, DOT or GraphML file."""
    text = text.removeprefix("\ufeff")
    if is_dot(text):
        return dot_contents(text, mapping)
    if GRAPHML.search(text[:_START]):
        return graphml_contents(text, mapping)
    return _csv_contents(text, mapping)


def contents_of_zip(data: bytes, mapping: Mapping) -> Contents:
    """Those of a workbook, or of the files that `export` has zipped."""
    try:
        archive = zipfile.ZipFile(io.BytesIO(data))
        if sum(each.file_size for each in archive.infolist()) > MAX_UNPACKED_BYTES:
            raise refusal(f"unpacked, it is larger than {MAX_UNPACKED_BYTES // 2**20} MiB")
        if "xl/workbook.xml" in archive.namelist():
            return _workbook_contents(data, archive, mapping)
        if len(names := archive.namelist()) == 1 and names[0].endswith(_EXPORTED):
            if archive.getinfo(names[0]).file_size > (most := cable_list.MAX_CABLE_LIST_BYTES):
                raise refusal(f"unpacked, it is larger than {most // 2**20} MiB")
            return contents_of_text(text_of(archive.read(names[0]), shown(names[0])), mapping)
        if not {"cables.csv", "devices.csv"} <= set(archive.namelist()):
            raise refusal("it is a zip, but neither a workbook nor for NetBox; save it as .xlsx")
        contents = _csv_contents(text_of(archive.read("cables.csv"), "cables.csv"), mapping)
        devices = io.StringIO(text_of(archive.read("devices.csv"), "devices.csv"), newline="")
        for device in csv.DictReader(devices):
            if device.get("role") in ("leaf", "spine", "core", "super"):
                contents.switches.append(device.get("name") or "")
        return contents
    except (*_BADLY_PACKED, csv.Error, EOFError, RuntimeError, ValueError) as error:
        raise refusal(f"the file is damaged ({error}); save or send it again") from None


def check_rows(rows: int) -> None:
    if rows > cable_list.MAX_CABLE_LIST_LINKS:
        raise refusal(f"it has more than {cable_list.MAX_CABLE_LIST_LINKS:,} rows")


def _csv_contents(text: str, mapping: Mapping) -> Contents:
    check_rows(max(text.count("\n"), text.count("\r")))
    if sum(map(text.count, DELIMITERS)) > _MOST_CELLS:
        raise refusal(f"it has more than {_MOST_CELLS:,} cells")
    start = list(islice(io.StringIO(text[:_START], newline=""), ROWS_BEFORE_HEADER))
    splits = {
        each: [next(csv.reader([line], delimiter=each, skipinitialspace=True)) for line in start]
        for each in DELIMITERS
    }
    for delimiter, first_rows in splits.items():
        if any(headers_in(row, len(row), mapping) for row in first_rows):
            whole = io.StringIO(text, newline="")
            reader = csv.reader(whole, delimiter=delimiter, skipinitialspace=True, strict=True)
            try:
                rows = list(reader)
            except csv.Error as error:
                raise refusal(
                    f"at line {reader.line_num} it is not valid CSV ({error}); check its quotation "
                    "marks"
                ) from None
            contents = Contents()
            spread_comments(rows, contents)
            contents.tables, contents.loose[""] = tables_in(rows, "", mapping)
            return contents
    widest = max(splits.values(), key=lambda rows: sum(map(len, rows)))
    raise _no_header([Line("", row) for row in widest])


def _workbook_contents(data: bytes, archive: zipfile.ZipFile, mapping: Mapping) -> Contents:
    from fabricsearch.importing.workbook import sheets_of

    wanted, contents = set(map(plain_name, mapping.sheets)), Contents()
    missing, total = set(wanted), 0
    for sheet in sheets_of(data, archive):
        missing.discard(name := plain_name(sheet.name))
        if wanted and name not in wanted:
            contents.unread.append(sheet.name)
            continue
        check_rows(total := total + sum(map(any, sheet.rows)))
        spread_comments(sheet.rows, contents)
        tables, loose = tables_in(sheet.rows, sheet.name, mapping)
        for table in tables:
            _keep_numbers(table)
        if sheet.hidden and not wanted:
            contents.unread.append(sheet.name)
            contents.hidden += tables
        elif wanted and not tables:
            raise _no_header(loose, f"the sheet {shown(sheet.name)}")
        else:
            contents.tables += tables
            contents.comments += sheet.remarks({at for t in tables for at in t.header.ends[::2]})
        if loose:
            contents.loose[sheet.name] = loose
    if missing:
        raise refusal(f"the workbook has no sheet {shown(min(missing))}, which the mapping names")
    if not contents.tables:
        raise _no_header(max(contents.loose.values(), key=len, default=[]))
    if not wanted:
        _drop_covers(contents)
    return contents


def _keep_numbers(table: Table) -> None:
    """A column of numbers keeps them bare, unless a format's words change their meaning."""
    header = table.header
    for column in header.having("quantity", "gpu", "rank", "lanes", "speed", "harmless"):
        for line in table.lines:
            if isinstance(cell := (line.cells[column:] or [""])[0], Formatted):
                is_unit = header.roles[column] == "speed" and speeds_in(cell)
                is_count = _COUNTS.search(cell.words) or cell.value not in cell
                if not (is_unit or is_count or is_gone(cell.words)):
                    cast(list[str], line.cells)[column] = cell.value


def _drop_covers(contents: Contents) -> None:
    """`From` and `To` also head a letter, whose rows have no numbered names."""
    if not any(table.header.has_ports for table in contents.tables):
        return
    for table in [table for table in contents.tables if not table.header.has_ports]:
        cables = list(cables_in(table))
        if not any(cable.quantity or _NUMBERED.search(f"{cable.a} {cable.b}") for cable in cables):
            contents.tables.remove(table)
            contents.loose.setdefault(table.sheet, []).extend(table.lines)


def _no_header(lines: list[Line], what: str = "it") -> Unbuildable:
    first = next((",".join(line.cells) for line in lines if "".join(line.cells).strip()), "")
    problem = f"{what} needs a header row with the columns a, b and gbps"
    if not first:
        return refusal(f"{problem}, but it is empty")
    problem += (
        ", or with two devices and their ports as in `Host, Port, Switch, Port`, but it begins "
        f"{shown(first)}. Its columns may have other names"
    )
    if columns := likely_columns(lines):
        return question(problem, "columns", columns)
    return refusal(
        f"{problem}: list those of a device, its port, the other device and its port under "
        "`columns` in a mapping, the file NAME.mapping.yaml"
    )
